// The state that the public Session refers to: the protocol's state, and on top of it the pauses and the
// timer of the calls. The link's mutex guards it.
//
// A deferred message connects two sessions: it waits in its target's queue, and holds a delivery of its
// source. No function holds both links' mutexes. Callbacks and deliveries are destroyed with no mutex held.
#pragma once

#include <array>
#include <memory>

#include "common/fork.h"
#include "messenger/deferral_holds.h"
#include "messenger/task_queue.h"
#include "seqlink/messenger.h"
#include "session/late_channels.h"
#include "session/peer.h"

namespace seqlink::detail {

class PeerLink;

// A call that has not started. A start that fails leaves it usable for another one.
struct CallAttempt {
  // Takes the mutex of the source's link.
  CallAttempt(Message call_request, TimePoint start_time, TimePoint call_deadline, CallCallback call_callback,
              PendingDelivery* call_source);

  Message request;
  const TimePoint deadline;
  CallCallback callback;
  PendingDelivery* const source;
  std::weak_ptr<const flow::MessageSource> message_source;
  bool is_source_waiting = true;  // False if other calls can complete the source's work.

  // As of the start.
  bool is_session_connected = true;
  Duration stall_time{};  // Zero unless a source waits.
};

using CallIdResult = Expected<session::CallId, ErrorCode>;

// The cycle between a link and its sessions ends when their reset notices are dispatched.
class SessionHandle : public session::SessionState, public std::enable_shared_from_this<SessionHandle> {
 public:
  ~SessionHandle();

  // These need the link's mutex.

  // A channel is paused while the application has paused it or a PauseHold exists.
  void set_application_pause(session::Peer& peer, Channel channel, bool is_paused);
  void add_pause_holds(session::Peer& peer, Channel channel, PauseOwner owner, int count_change);
  // Precedes the start of a call with that `deadline`.
  void advance_call_timer(TimePoint deadline);

  // These take the link's mutex. Only a thread that is not a dispatch thread waits, for up to `max_wait`.

  [[nodiscard]] Expected<void, ErrorCode> send_or_defer(const Message& message, PendingDelivery& source,
                                                        Duration max_wait);
  // Without `source`, the request is not deferred.
  [[nodiscard]] CallHandle start_call(Message request, Duration timeout, CallCallback callback,
                                      PendingDelivery* source, Duration max_wait);
  // The two steps of start_call. defer_call follows a refusal, and keeps `acceptance_hold` until the call is
  // accepted, its holds are released, or its callback has run.
  [[nodiscard]] CallIdResult try_start_call(CallAttempt& attempt);
  [[nodiscard]] CallIdResult defer_call(CallAttempt& attempt, Duration max_wait,
                                        const std::shared_ptr<void>& acceptance_hold = nullptr);
  // In place of defer_call, for a call that nothing waits for. See Peer::release_call_holds.
  [[nodiscard]] CallIdResult defer_optional_call(CallAttempt& attempt);
  // Peer::try_admit_call. It takes the mutex only from a record_refusal until the channel has recovered.
  [[nodiscard]] bool try_admit_call(const Message& request);
  void record_refusal(Channel channel) { refusing_channels_ |= 1U << channel; }
  // Plain messages of `channel` count as requests from now on.
  void record_reply(Channel channel);
  // Runs on the dispatch thread, at this session's reset.
  void handle_reset();

  std::shared_ptr<PeerLink> link;
  std::uint64_t id = 0;
  const ForkDetector fork_detector;
  std::atomic<bool> has_revoked_key = false;  // Among key_fingerprints.
  std::vector<std::string> key_fingerprints;  // Of the chain of its latest connection.
  session::LateChannels late_channels;
  ConfirmationHold::List confirmation_holds;  // Of the messages that this session has received.

 private:
  struct PauseState {
    int deferral_count = 0;
    int application_hold_count = 0;
    bool is_paused_by_application = false;
  };

  // These need the link's mutex.
  void update_pause(session::Peer& peer, Channel channel);
  void cancel_call_timer();
  [[nodiscard]] CallIdResult start_call(session::Peer& peer, CallAttempt& attempt,
                                        const session::DeferralHolds* holds, session::Overdraft overdraft);

  std::array<PauseState, kChannelCount> pause_states_;
  std::atomic<std::uint8_t> replied_channels_ = 0;   // Bit c: record_reply has run for channel c.
  std::atomic<std::uint8_t> refusing_channels_ = 0;  // A bitmask. See try_admit_call.
  // Due no later than the first deadline of a call. A reply does not reschedule it, so a call costs no task.
  TaskKey call_timer_{.time = TimePoint::max()};
};

}  // namespace seqlink::detail
