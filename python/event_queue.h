// Carries events, in order, from a messenger's dispatch threads to Python threads.
//
// A queued delivery is unconfirmed, so the inbox limit bounds the queue and the sender gets no confirmation
// before Python has the message. Safe from any thread. Touches no Python object.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <unordered_map>
#include <variant>
#include <vector>

#include "seqlink/messenger.h"

namespace seqlink::python {

class EventQueue;

// A session, and the queue that receives the results of its calls.
struct QueueSession : Session {
  std::weak_ptr<EventQueue> queue;
};

// A Delivery that has left its handler.
struct QueuedDelivery {
  QueuedDelivery(Delivery& delivery, std::weak_ptr<EventQueue> queue);

  QueueSession session;
  Incarnation peer_incarnation;
  SequenceNumber sequence;
  Message message;
  DeferredConfirmation confirmation;
};

struct SessionReset {
  QueueSession session;
  ResetNotice notice;
};

struct QueuedCallResult {
  std::uint64_t call_id;
  QueueSession session;
  std::optional<QueuedDelivery> reply;
  ErrorCode error;  // Valid if there is no reply.
};

struct Timer {
  TaskHandle task;
};

// The rare and large alternatives are indirect, so that a queued delivery stays small.
using Event = std::variant<QueuedDelivery, std::unique_ptr<SessionReset>, std::unique_ptr<QueuedCallResult>,
                           std::shared_ptr<Timer>>;

class EventQueue {
 public:
  void push_event(Event event);
  // Ends all waiting. The queued events remain available.
  void close();

  // Waits up to `timeout` for an event, then moves up to max_count events to `events`. Returns false if the
  // timeout expired. Returns true with no event if the queue is closed and empty.
  bool pop_events(std::vector<Event>& events, std::size_t max_count, Duration timeout);

  // Counts on_writable calls, for any session.
  void record_writable();
  [[nodiscard]] std::uint64_t get_writable_count();
  // Waits up to `timeout` for the count to exceed `previous_count`.
  void wait_for_writable(std::uint64_t previous_count, Duration timeout);

  // Returns the session with `peer_name` that the application has a handle to and no reset notice for, or
  // else opens one. The messenger alone would open a new session while the notice is still queued, and let
  // the application send before it knows of the gap.
  [[nodiscard]] Result<Session> open_session(Messenger& messenger, const std::string& peer_name);

 private:
  std::mutex mutex_;  // Guards every member below.
  std::condition_variable event_available_;
  std::condition_variable session_writable_;
  std::deque<Event> events_;
  std::unordered_map<std::string, Session> known_sessions_;  // By peer name. See open_session.
  std::uint64_t writable_count_ = 0;
  bool is_closed_ = false;
};

// Returns a callback that pushes a QueuedCallResult with `call_id` to `result_queue`.
[[nodiscard]] CallCallback make_call_callback(std::uint64_t call_id, const QueueSession& session,
                                              std::weak_ptr<EventQueue> result_queue, bool confirms_reply);

}  // namespace seqlink::python
