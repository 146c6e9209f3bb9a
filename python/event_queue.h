// Carries deliveries and reset notices, in order, from a messenger's dispatch threads to Python threads.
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

// A Delivery that has left its handler.
struct QueuedDelivery {
  explicit QueuedDelivery(Delivery& delivery)
      : session(std::move(delivery.session)),
        peer_incarnation(delivery.peer_incarnation),
        sequence(delivery.sequence),
        message(std::move(delivery.message)),
        confirmation(delivery.defer_confirmation()) {}

  Session session;
  Incarnation peer_incarnation;
  SequenceNumber sequence;
  Message message;
  DeferredConfirmation confirmation;
};

struct SessionReset {
  Session session;
  ResetNotice notice;
};

// The rare and large alternative is indirect, so that a queued delivery stays small.
using Event = std::variant<QueuedDelivery, std::unique_ptr<SessionReset>>;

class EventQueue {
 public:
  void push_delivery(Delivery& delivery);
  void push_reset(const Session& session, ResetNotice notice);
  // Ends all waiting. The queued events remain available.
  void close();

  // Waits up to `timeout` for an event, then moves up to max_count events to `events`. Returns false if the
  // timeout expired. Returns true with no event if the queue is closed and empty.
  bool pop_events(std::vector<Event>& events, std::size_t max_count, Duration timeout);

  // Returns the session with `peer_name` that the application has a handle to and no reset notice for, or
  // else opens one. The messenger alone would open a new session while the notice is still queued, and let
  // the application send before it knows of the gap.
  [[nodiscard]] Result<Session> open_session(Messenger& messenger, const std::string& peer_name);

 private:
  std::mutex mutex_;  // Guards every member below.
  std::condition_variable event_available_;
  std::deque<Event> events_;
  std::unordered_map<std::string, Session> known_sessions_;  // By peer name. See open_session.
  bool is_closed_ = false;
};

}  // namespace seqlink::python
