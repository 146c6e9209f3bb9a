// Carries events from a messenger's dispatch threads to Python threads, in the order of a FairQueue.
//
// A queued delivery is unconfirmed, so the inbox limit bounds the queue and the sender gets no confirmation
// before Python has the message. The messages that a reset returns count against no limit, so once they
// exceed 1/64 of the send limit, and fill 3/4 of it together with the send queues, the notices and their
// peers' earlier events go to the front. The result of a withdrawn call stops its channel, so it precedes
// every other event. Safe from any thread. Touches no Python object.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <unordered_map>
#include <unordered_set>
#include <variant>
#include <vector>

#include "fair_queue.h"
#include "seqlink/messenger.h"
#include "unreported_sends.h"
#include "withdrawal_holds.h"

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
  bool is_confirmed_by_receive = false;  // Guarded by the GIL.
};

struct SessionReset {
  [[nodiscard]] std::size_t count_messages() const;
  [[nodiscard]] std::size_t count_bytes() const;

  QueueSession session;
  ResetNotice notice;
};

// Created with its call, and filled by the callback.
struct QueuedCallResult {
  QueuedCallResult(QueueSession target, Channel request_channel);

  const std::uint64_t call_id;
  const QueueSession session;
  const Channel channel;
  std::shared_ptr<QueuedDelivery> reply;
  ErrorCode error{};  // Valid if there is no reply.
  std::string rejection_reason;
  bool is_never_sent = false;
  bool is_rejected = false;
  bool is_withdrawn = false;  // It has an entry in WithdrawalHolds.
  bool is_finished = false;   // Guarded by the queue's mutex.
};

struct Timer {
  TaskHandle task;
};

// Shared with its Python object, so that an event can return to the queue.
using Event = std::variant<std::shared_ptr<QueuedDelivery>, std::shared_ptr<SessionReset>,
                           std::shared_ptr<QueuedCallResult>, std::shared_ptr<Timer>>;

class EventQueue : public std::enable_shared_from_this<EventQueue> {
 public:
  explicit EventQueue(const MessengerConfig& config)
      : events_(config.channel_weights), send_limit_bytes_(config.send_queue_limit_bytes) {}

  void push_event(Event event);
  // Ends all waiting. The queued events remain available.
  void close();

  // Precedes pop_events, and returns its max_count. Beside large notices, the program answers one event at a
  // time, so that no further notice can form while the order is still fair.
  [[nodiscard]] std::size_t limit_returned_bytes(const Messenger& messenger, std::size_t max_count);

  // Moves up to max_count events to `events`. Returns false if the queue is empty and not closed. The result
  // of a withdrawn call is popped alone, and its hold is assigned to `ticket`.
  // A batch has deliveries of at most one client, and ends with a notice that returns messages. Otherwise the
  // replies to one evicted client after another would accumulate in notices while the batch is processed.
  bool pop_events(std::vector<Event>& events, std::size_t max_count, const ReceiveTicket& ticket);
  // Undoes pop_events.
  void restore_events(std::vector<Event> events);
  // Waits up to `timeout` until pop_events would return true.
  void wait_for_event(Duration timeout);
  // Writes to the eventfd `descriptor` once, as soon as pop_events would return true.
  void add_wakeup_descriptor(int descriptor);
  void remove_wakeup_descriptor(int descriptor);

  // For a thread that waits to defer a message on `channel` of `target`, for one of `source_channel`. A peer
  // may be waiting likewise for the program to receive a higher channel. If such events are queued, this
  // moves some to the front and returns true, and the thread defers without waiting. That happens once for
  // each advance of the target's confirmation, so the backlog does not grow. While those events are large
  // enough to have stopped their senders, it also happens until the target holds 2/3 of the send limit, or
  // all sessions together 3/4.
  [[nodiscard]] bool try_grant_overdraft(Channel source_channel, const Session& target, Channel channel);

  // Call after each reply. A deferred reply pauses its request's channel, but that stops no request which is
  // queued here already. So after each 1/16 of the send limit in replies to a session that has deferred
  // messages, its messages on the request's channel are held, until those messages are accepted or their
  // backlog stops shrinking. The next request then finds room for its replies, and need not wait for a peer
  // that waits likewise.
  void record_reply(const QueuedDelivery& request, const Message& reply);

  // Whether the last pop_events was on the calling thread.
  [[nodiscard]] bool is_caller_receiver();
  // Whether the peer's queued events up to `channel` are many beside the session's unconfirmed messages.
  // Those of higher channels may be the answers to them.
  [[nodiscard]] bool has_many_events(const Session& session, Channel channel);

  [[nodiscard]] WithdrawalHolds& get_withdrawal_holds() { return withdrawal_holds_; }

  void add_call(const QueuedCallResult& result, CallHandle call);
  // Returns false if the call has ended.
  bool cancel_call(std::uint64_t call_id);

  [[nodiscard]] UnreportedSends& get_unreported_sends() { return unreported_sends_; }
  // The sessions that may have an unconfirmed message whose failure the application has not been told of.
  [[nodiscard]] std::vector<Session> list_sessions_to_flush();
  // The queued reset notices that may return such a message.
  [[nodiscard]] std::vector<std::shared_ptr<SessionReset>> list_unreported_resets();
  // The queued reset notices that return at least one message.
  [[nodiscard]] std::vector<std::shared_ptr<SessionReset>> list_resets_with_messages();

  // The queued messages that a receive has confirmed, before a signal handler discarded its result.
  [[nodiscard]] std::size_t count_confirmed_messages();

  // Counts on_writable calls, for any session.
  void record_writable(const Session& session);
  [[nodiscard]] std::uint64_t get_writable_count();
  // Waits up to `timeout` for the count to exceed `previous_count`, or for has_many_events.
  void wait_for_writable(std::uint64_t previous_count, Duration timeout, const Session* session = nullptr,
                         Channel channel = 0);

  // Returns the oldest session with `peer_name` whose reset notice the application has not received, or
  // else opens one. The messenger alone would open a new session while the notice is still queued, and let
  // the application send before it knows of the gap.
  [[nodiscard]] Result<Session> open_session(Messenger& messenger, const std::string& peer_name);

 private:
  [[nodiscard]] bool is_receivable() const {
    return is_closed_ || !events_.is_empty() || !withdrawals_.empty();
  }
  [[nodiscard]] bool has_many_events_locked(const Session& session, Channel channel) const;
  void insert_event(const Event& event);
  void signal_wakeup_descriptors();
  void record_popped_event(const Event& event);
  // The IDs of the sessions with a call that is unfinished, or whose failure is queued.
  [[nodiscard]] std::unordered_set<std::uint64_t> list_sessions_with_calls();

  struct ReplyBacklog {
    std::size_t unchecked_bytes = 0;  // Replied since the last check for deferred messages.
    Channel min_reply_channel = kChannelCount;
    // While requests are held: the time of the next check, and the session's bytes at the last one.
    std::optional<TimePoint> hold_check_time;
    std::size_t bytes = 0;
    // Of the replies' channel, at the start of the last hold. A peer that reads nothing gets no further one.
    std::optional<SequenceNumber> confirmed_sequence;
  };

  void schedule_hold_check(const Session& session, ReplyBacklog& backlog);
  void check_request_hold(const Session& session, TimePoint check_time);
  void end_request_hold(const Session& session, ReplyBacklog& backlog);

  struct UnfinishedCall {
    CallHandle handle;
    std::uint64_t session_id = 0;
  };

  UnreportedSends unreported_sends_;
  WithdrawalHolds withdrawal_holds_;
  std::mutex mutex_;  // Guards every member below.
  std::condition_variable event_available_;
  std::condition_variable session_writable_;
  FairQueue<Event> events_;
  const std::size_t send_limit_bytes_;
  std::size_t returned_bytes_ = 0;                          // Of the notices in events_.
  std::array<std::size_t, kChannelCount> message_bytes_{};  // Of the messages in events_.
  std::vector<const SessionReset*> waiting_notices_;  // Those that return messages, and wait for their turn.
  // By session ID and channel: the lowest confirmed sequence that allows another overdraft.
  std::unordered_map<std::uint64_t, std::array<std::uint64_t, kChannelCount>> overdraft_sequences_;
  std::unordered_map<std::uint64_t, ReplyBacklog> reply_backlogs_;  // By session ID.
  std::thread::id receiver_thread_id_;
  std::deque<std::shared_ptr<QueuedCallResult>> withdrawals_;
  std::vector<int> wakeup_descriptors_;
  std::unordered_map<std::uint64_t, UnfinishedCall> unfinished_calls_;  // By call_id.
  std::unordered_map<std::string, Session> known_sessions_;             // By peer name. See open_session.
  std::uint64_t writable_count_ = 0;
  bool is_closed_ = false;
};

// Returns the message that `event` carries, or null.
[[nodiscard]] QueuedDelivery* get_delivery(const Event& event);

// Returns handlers that push their events to `queue`, which must outlive the messenger.
[[nodiscard]] Handlers make_handlers(const std::shared_ptr<EventQueue>& queue);

// Returns a callback that fills `result`, and pushes it to `result_queue`.
[[nodiscard]] CallCallback make_call_callback(std::shared_ptr<QueuedCallResult> result,
                                              std::weak_ptr<EventQueue> result_queue, bool confirms_reply);

}  // namespace seqlink::python
