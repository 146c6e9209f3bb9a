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
#include "session/peer.h"

namespace seqlink::detail {

class PeerLink;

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
  // Plain messages of `channel` count as requests from now on.
  void record_reply(Channel channel);
  // Runs on the dispatch thread, at this session's reset.
  void handle_reset();

  std::shared_ptr<PeerLink> link;
  std::uint64_t id = 0;
  const ForkDetector fork_detector;
  std::atomic<bool> has_revoked_key = false;  // Among key_fingerprints.
  std::vector<std::string> key_fingerprints;  // Of the chain of its latest connection.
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

  std::array<PauseState, kChannelCount> pause_states_;
  std::atomic<std::uint8_t> replied_channels_ = 0;  // Bit c: record_reply has run for channel c.
  // Due no later than the first deadline of a call. A reply does not reschedule it, so a call costs no task.
  TaskKey call_timer_{.time = TimePoint::max()};
};

}  // namespace seqlink::detail
