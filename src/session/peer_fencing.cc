// What keeps a Peer's received messages from the application: a fence, a revocation, or a missing map epoch.
#include "session/peer.h"

namespace seqlink::session {

void Peer::fence_client(ResetReason reason, TimePoint now) {
  connections_.change_identity(std::nullopt, reason, now);
  discard_ended_sessions_messages();
}

void Peer::revoke_connection(TimePoint now) {
  // Only the Resume of a later connection can tell the peer to replay what is dropped here.
  if (connections_.has_active_connection()) {
    connections_.close_connection(get_active_connection(),
                                  {ErrorCode::permission_denied, "the peer's certificate is revoked"}, now);
  }
  discard_ended_sessions_messages();
  if (!context_.session) return;
  for (ChannelState& channel : context_.session->channels) channel.receiver.rewind_to_dispatched();
  update_dial();
}

void Peer::discard_ended_sessions_messages() {
  for (std::size_t index = 0; index < sessions_.get_ended_sessions().size(); ++index) {
    for (ChannelState& channel : sessions_.get_ended_sessions()[index]->channels)
      channel.receiver.discard_undispatched();
  }
}

void Peer::update_epoch_waits(TimePoint now) {
  const std::shared_ptr<SessionState>& session = context_.session;
  if (!session->channels.has_channel(
          [](const ChannelState& channel) { return channel.receiver.get_epoch_wait().is_active(); }))
    return;
  bool needs_reset = false;
  for (ChannelState& channel : session->channels) {
    context_.update_epoch_wait(channel.receiver.get_epoch_wait());
    needs_reset |= channel.receiver.needs_epoch_reset();
  }
  if (!needs_reset) return;
  connections_.reset_session(ResetReason::map_epoch_timeout, ConnectionManager::Disposal::keep_as_spare, now);
  update_dial();
}

}  // namespace seqlink::session
