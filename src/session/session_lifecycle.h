// Creates and ends a Peer's sessions, and keeps each ended one until the application has its reset notice.
// Guarded like its Peer.
#pragma once

#include "session/flow_controller.h"

namespace seqlink::session {

class SessionLifecycle {
 public:
  SessionLifecycle(PeerContext& context, LivenessTracker& liveness, FlowController& flow)
      : context_(context), liveness_(liveness), flow_(flow) {}
  SessionLifecycle(const SessionLifecycle&) = delete;
  SessionLifecycle& operator=(const SessionLifecycle&) = delete;
  ~SessionLifecycle() {
    if (context_.session) flow_.end_session(*context_.session);
  }

  // Precondition: there is no current session.
  void create_session(TimePoint now);
  // Precondition: there is one, and it has no active connection.
  void end_session(ResetReason reason, TimePoint now);

  // Oldest first. Their events come before those of the current session.
  [[nodiscard]] const RingQueue<std::shared_ptr<SessionState>>& get_ended_sessions() const { return ended_; }
  void remove_oldest_ended_session() { ended_.pop_front(); }
  [[nodiscard]] std::optional<ResetReason> get_last_reset_reason() const { return last_reset_reason_; }

 private:
  RingQueue<std::shared_ptr<SessionState>> ended_;
  PeerContext& context_;
  LivenessTracker& liveness_;
  FlowController& flow_;
  std::optional<ResetReason> last_reset_reason_;
};

}  // namespace seqlink::session
