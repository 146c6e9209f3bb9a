// The application's side of a Peer: its sessions and their ordered events.
#include "session/peer.h"

namespace seqlink::session {

std::shared_ptr<SessionState> Peer::open_session(TimePoint now) {
  for (std::size_t index = 0; index < sessions_.get_ended_sessions().size(); ++index) {
    if (sessions_.get_ended_sessions()[index]->is_observed) return sessions_.get_ended_sessions()[index];
  }
  if (!context_.session) {
    if (connections_.is_stopped() || context_.is_peer_client) return nullptr;
    sessions_.create_session(now);
    update_dial();
  }
  context_.session->is_observed = true;
  return context_.session;
}

void Peer::set_paused(SessionState& session, Channel channel, bool is_paused, bool is_for_deferral_only) {
  ChannelState& state = context_.use_channel(session, channel);
  state.is_paused_for_deferral = is_paused && is_for_deferral_only;
  ReceiveChannel& receiver = state.receiver;
  receiver.set_paused(is_paused);
  if (!session.reset_reason) flow_.update_receiver(receiver);
}

std::unique_ptr<ResetNotice> Peer::make_reset_notice(SessionState& session) {
  auto notice = std::make_unique<ResetNotice>(ResetNotice{.reason = *session.reset_reason});
  for (ChannelState& channel : session.channels) {
    channel.receiver.discard_undispatched();  // What remains is paused, limited, or waits for a gate.
    const SequenceNumber last_accepted = channel.sender.get_last_accepted();
    notice->channels[channel.index] = channel.sender.take_unconfirmed();
    calls_.return_deferred_messages(session, channel.index, last_accepted,
                                    notice->channels[channel.index].unconfirmed);
  }
  calls_.end_calls(session, *notice);
  return notice;
}

bool Peer::has_event() const {
  if (!sessions_.get_ended_sessions().empty()) return true;
  const SessionState* session = context_.session.get();
  if (session == nullptr) return false;
  return session->has_connection_event || session->has_writable_event || session->completions ||
         session->channels.has_changed_channel(
             Scan::dispatch, can_dispatch,
             [this](const ChannelState& channel) { return flow_.may_dispatch(channel); });
}

Holds Peer::take_ended_holds() {
  std::unique_ptr<Completions>& completions = context_.session->completions;
  Holds holds = std::exchange(completions->ended_holds, {});
  if (completions->is_empty()) completions.reset();
  return holds;
}

Event Peer::take_event() {
  const bool has_ended = !sessions_.get_ended_sessions().empty();
  Event event{.session = has_ended ? sessions_.get_ended_sessions()[0] : context_.session};
  SessionState& session = *event.session;
  const auto select_channel = [&] {
    const flow::DeferralGate& gate = context_.settings.send_budget->get_deferral_gate();
    ChannelState* selected =
        session.channels.select_channel(Resource::dispatch, [&](const ChannelState& channel) {
          return can_dispatch(channel) && !gate.is_closed(channel.index) &&
                 flow_.try_acquire_turn(session, channel);
        });
    // An ended session does not wait for the gate: its sender's notice lists the undispatched messages.
    if (selected != nullptr || has_ended) return selected;
    // Another thread has closed the gate, or taken the last ticket, since has_event.
    return session.channels.select_channel(Resource::dispatch, can_dispatch);
  };
  session.is_observed = true;
  if (session.completions) {
    event.kind = Event::Kind::completions;
    event.completions = std::move(session.completions);
  } else if (!has_ended && std::exchange(session.has_connection_event, false)) {
    event.kind = Event::Kind::connection_change;
    event.connection = session.connection;
  } else if (!has_ended && std::exchange(session.has_writable_event, false)) {
    event.kind = Event::Kind::writable;
  } else if (ChannelState* channel = select_channel()) {
    event.lacks_map_epoch = channel->receiver.is_next_ahead_of_map();
    event.sequence = flow_.take_message(session, *channel, event.message, event.tenant_verdict);
    // fence_client precedes the fence's epoch, and no message follows it. So no entry exists in this epoch.
    if (context_.is_peer_client) {
      event.message.origin = {context_.client_key, context_.host.get_received_map_epoch(),
                              event.message.min_map_epoch};
    }
    if (event.tenant_verdict.reached_limit != flow::TenantQuota::Limit::none) [[unlikely]]
      context_.settings.tenants->record_refusal(*session.channels.get_tenant());
    if (is_reply_tag(event.message.call_tag))
      event.callback = calls_.take_reply_callback(session, event.message.call_tag);
    session.channels.charge_channel(Resource::dispatch, *channel, 1,
                                    context_.settings.channel_weights[channel->index]);
    ++context_.counters.messages_delivered;
    context_.counters.payload_bytes_delivered += event.message.payload.size();
  } else {
    SEQLINK_ASSERT(has_ended, "peer {} has no event", context_.peer_name);
    event.kind = Event::Kind::reset;
    event.notice = make_reset_notice(session);
    event.completions = std::move(session.completions);
    sessions_.remove_oldest_ended_session();
  }
  return event;
}

void Peer::release_message(SessionState& session, Channel channel, SequenceNumber sequence,
                           ReleasedBy released_by) {
  flow_.release_message(session, channel, sequence, released_by);
}

bool Peer::is_removable() const {
  return context_.is_peer_client && !context_.session && sessions_.get_ended_sessions().empty() &&
         !connections_.has_candidates();
}

}  // namespace seqlink::session
