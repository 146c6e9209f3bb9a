// The state that the public Session refers to: the protocol's state, and on top of it the deferred messages,
// the calls and the pauses. The link's mutex guards it.
//
// A deferred message connects two sessions: it waits in its target's queue, and holds a delivery of its
// source. No function holds both links' mutexes. Callbacks and deliveries are destroyed with no mutex held.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "common/fork.h"
#include "common/ring_queue.h"
#include "messenger/call_table.h"
#include "messenger/task_queue.h"
#include "seqlink/messenger.h"
#include "session/peer.h"

namespace seqlink::detail {

class PeerLink;

// The cycle between a link and its sessions ends when their reset notices are dispatched.
class SessionHandle : public session::SessionState, public std::enable_shared_from_this<SessionHandle> {
 public:
  ~SessionHandle();

  // These need the link's mutex.

  // One attempt of Session::send or Session::send_wait. A message does not overtake deferred ones.
  [[nodiscard]] SendResult try_send(session::Peer& peer, const Message& message);
  // A channel is paused while the application has paused it or its deferral count is not 0.
  void set_application_pause(session::Peer& peer, Channel channel, bool is_paused);
  void add_deferrals(session::Peer& peer, Channel channel, int count_change);
  // Deferred messages take the next sequence numbers of their channel.
  [[nodiscard]] std::size_t get_deferred_count(Channel channel) const {
    return deferred_queues_ ? (*deferred_queues_)[channel].size() : 0;
  }
  // Says what the oldest received message of `channel` waits for.
  [[nodiscard]] std::string_view describe_stall_cause(Channel channel) const;

  // These take the link's mutex.

  [[nodiscard]] Expected<void, ErrorCode> send_or_defer(const Message& message, PendingDelivery& source);
  // Without `source`, the request is not deferred.
  [[nodiscard]] Expected<void, ErrorCode> start_call(Message request, Duration timeout, CallCallback callback,
                                                     PendingDelivery* source);

  // These take the link's mutex, and run on its dispatch thread.

  void send_deferred_messages();
  // Appends the deferred messages to the notice of this session's reset.
  void return_deferred_messages(ResetNotice& notice);
  [[nodiscard]] CallCallback take_callback(CallId call_id);
  // Runs the callbacks whose deadline is at most `max_deadline`.
  void fail_calls(TimePoint max_deadline, ErrorCode error);

  std::shared_ptr<PeerLink> link;
  std::uint64_t id = 0;
  const ForkDetector fork_detector;

 private:
  struct DeferredMessage {
    Message message;
    std::shared_ptr<PendingDelivery> source;
  };
  struct PauseState {
    int deferral_count = 0;
    bool is_paused_by_application = false;
  };
  struct NewCall {
    TimePoint deadline;
    CallCallback callback;
  };
  using DeferredQueues = std::array<RingQueue<DeferredMessage>, kChannelCount>;

  // Sends `message`, or defers it if there is a `source`. On success, it also registers `call`, atomically.
  [[nodiscard]] Expected<void, ErrorCode> submit_message(Message& message, PendingDelivery* source,
                                                         NewCall* call);

  // These need the link's mutex.
  void update_pause(session::Peer& peer, Channel channel);
  void update_call_timer();

  std::unique_ptr<DeferredQueues> deferred_queues_;  // Null until the first deferral, and after the reset.
  std::array<PauseState, kChannelCount> pause_states_;
  CallTable calls_;
  // Due no later than the first deadline in calls_. A reply does not reschedule it, so a call costs no task.
  TaskKey call_timer_{.time = TimePoint::max()};
};

}  // namespace seqlink::detail
