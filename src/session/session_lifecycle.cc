#include "session/session_lifecycle.h"

#include "common/log.h"

namespace seqlink::session {

void SessionLifecycle::create_session(TimePoint now) {
  context_.session = context_.host.create_session();
  if (context_.is_peer_client) {
    context_.session->channels.set_tenant(
        context_.settings.tenants->acquire_tenant(get_certificate_name(context_.peer_name)), context_.host);
  }
  context_.use_channel(*context_.session, 0);
  context_.session->connection.changed_at = context_.session->disconnected_at = now;
  // A stuck peer stays stuck if the application closes its session, as it may after a withdrawal.
  liveness_.start_session(/*keeps_probe=*/last_reset_reason_ == ResetReason::local_close, now);
  flow_.start_session(now);
}

void SessionLifecycle::end_session(ResetReason reason, TimePoint now) {
  context_.session->set_connection_state(ConnectionState::disconnected, now);
  std::shared_ptr<SessionState> session = std::move(context_.session);
  session->reset_reason = last_reset_reason_ = reason;
  ++context_.counters.session_resets;
  flow_.end_session(*session);
  liveness_.get_peer_probe().reset_state();
  for (ChannelState& channel : session->channels) {
    channel.sender.close_channel();
    channel.receiver.close_channel();
    if (reason == ResetReason::shutdown) channel.receiver.discard_undispatched();
    if (channel.receiver.get_oldest_waiting().value != 0)
      channel.receive_ages.record_last_message(channel.receiver.get_received().get_next(), now);
  }
  const std::size_t unconfirmed_count = session->get_unconfirmed_count();
  context_.counters.messages_returned += unconfirmed_count;
  session->has_lost_messages = unconfirmed_count + session->get_deferred_count() > 0;
  const bool is_requested = reason == ResetReason::local_close || reason == ResetReason::shutdown ||
                            reason == ResetReason::peer_closed;
  const auto describe_reset = [&] {
    return fmt::format("{}: session with {} reset: {}, {} messages unconfirmed", context_.settings.local_name,
                       context_.peer_name, to_string(reason), unconfirmed_count);
  };
  if (is_requested && context_.is_peer_client) {
    SEQLINK_LOG(debug, "{}", describe_reset());
  } else if (is_requested || reason == ResetReason::evicted) {
    SEQLINK_LOG(info, "{}", describe_reset());
  } else {
    SEQLINK_LOG(warning, "{}", describe_reset());
  }
  // A session that the application never saw, and that has no message for it, needs no notice.
  if (session->is_observed || session->channels.has_channel(can_dispatch)) {
    ended_.push_back(std::move(session));
  } else {
    for (ChannelState& channel : session->channels) channel.receiver.discard_undispatched();
  }
}

}  // namespace seqlink::session
