// The frames that a Peer writes to its active connection. Acks and keepalives are piggybacked on any record;
// has_output says when one is worth a packet.
#include "session/peer.h"

namespace seqlink::session {
namespace {

constexpr auto has_unwritten_message = [](const ChannelState& channel) {
  return channel.sender.has_unwritten_message();
};
constexpr auto has_credited_message = [](const ChannelState& channel) {
  return channel.sender.has_credited_message();
};

}  // namespace

void Peer::update_replay_budget(TimePoint now) {
  if (active_.replay_limiter && active_.replay_limiter->is_poll_due(now))
    active_.replay_limiter->update_budget(host_.get_send_position(), now);
}

bool Peer::has_output() const {
  if (!is_streaming()) return false;
  if (active_.keepalive >= ActiveConnection::Keepalive::due || active_.is_observing != needs_observation() ||
      active_.is_ping_pending || active_.unanswered_ping)
    return true;
  const bool may_write = get_write_budget() > 0;
  return current_->channels.has_channel([&](const ChannelState& channel) {
    return (may_write && channel.sender.has_credited_message()) || channel.sender.has_request() ||
           channel.receiver.is_ack_urgent() || channel.receiver.is_selective_ack_urgent();
  });
}

void Peer::write_frames(wire::FrameWriter& writer, TimePoint now) {
  ChannelList& channels = current_->channels;
  write_control_frames(writer, now);
  for (ChannelState& channel : channels) channel.receiver.write_selective_acks(writer);
  std::size_t budget_bytes = get_write_budget();
  while (writer.get_free_size() >= SendChannel::kMinWriteBytes && budget_bytes > 0) {
    ChannelState* channel = channels.select_channel(Resource::connection, has_credited_message);
    if (channel == nullptr) break;
    current_->record_fragment_write(now);
    channel->sender.get_watchdog().record_write(now);
    const auto [cost, is_replay] = channel->sender.write_fragment(writer, now, budget_bytes);
    budget_bytes -= std::min(budget_bytes, cost);
    channels.charge_channel(Resource::connection, *channel, cost, settings_.channel_weights[channel->index]);
    if (is_replay) ++counters_.messages_replayed;
    if (active_.replay_limiter) active_.replay_limiter->record_write(cost);
  }
  if (active_.replay_limiter &&
      active_.replay_limiter->is_finished(channels.has_channel(has_unwritten_message), now))
    active_.replay_limiter.reset();
  // The frames that these messages have caused share their record if they fit.
  if (writer.get_free_size() >= SendChannel::kMinWriteBytes) {
    for (ChannelState& channel : channels) {
      if (channel.sender.has_request()) channel.sender.write_requests(writer);
    }
  }
  if (current_->connection.state == ConnectionState::replaying && !current_->is_replaying())
    set_connection_state(ConnectionState::connected, now);
}

void Peer::write_control_frames(wire::FrameWriter& writer, TimePoint now) {
  sample_delays(now);
  for (ChannelState& channel : current_->channels) {
    channel.receiver.write_ack(writer);
    channel.sender.write_requests(writer);
  }
  write_keepalive_frames(writer, now);
  if (active_.is_ping_pending) write_ping(writer, now);
  if (active_.unanswered_ping) {
    writer.write_frame(wire::Pong{std::exchange(active_.unanswered_ping, std::nullopt)->identifier,
                                  get_ready_channels(), wire::to_clock_ns(now)});
  }
}

void Peer::write_ping(wire::FrameWriter& writer, TimePoint now) {
  const wire::Ping ping = liveness_.make_ping(now);
  writer.write_frame(ping);
  active_.is_ping_pending = false;
}

}  // namespace seqlink::session
