// The frames that a Peer writes to its active connection. Acks and keepalives are piggybacked on any record;
// has_output says when one is worth a packet.
#include "session/peer.h"

namespace seqlink::session {
namespace {

constexpr auto has_credited_message = [](const ChannelState& channel) {
  return channel.sender.has_credited_message();
};

}  // namespace

void Peer::update_pacer() {
  using Backlog = ReplayPacer::Backlog;
  const ChannelList& channels = current_->channels;
  Backlog backlog = Backlog::empty;
  if (channels.has_channel(
          [](const ChannelState& channel) { return channel.sender.has_unwritten_message(); }))
    backlog = channels.has_channel(has_credited_message) ? Backlog::writable : Backlog::without_credit;
  active_.pacer->update_backlog(backlog);
  if (active_.pacer->is_finished()) active_.pacer.reset();
}

bool Peer::has_output() const {
  if (!is_streaming()) return false;
  if (active_.keepalive >= ActiveConnection::Keepalive::due || active_.is_observing != needs_observation() ||
      active_.is_ping_pending || active_.unanswered_ping)
    return true;
  if (active_.pacer && active_.pacer->needs_ping()) return true;
  const bool may_write = !active_.pacer || active_.pacer->may_write();
  return current_->channels.has_channel([&](const ChannelState& channel) {
    return (may_write && channel.sender.has_credited_message()) || channel.sender.has_request() ||
           channel.receiver.is_ack_urgent() ||
           (channel.receiver.is_selective_ack_urgent() && may_send_frame<wire::SelectiveAck>());
  });
}

void Peer::write_frames(wire::FrameWriter& writer, TimePoint now) {
  ChannelList& channels = current_->channels;
  write_control_frames(writer, now);
  if (may_send_frame<wire::SelectiveAck>()) {
    for (ChannelState& channel : channels) channel.receiver.write_selective_acks(writer);
  }
  while (writer.get_free_size() >= SendChannel::kMinWriteBytes &&
         (!active_.pacer || active_.pacer->may_write())) {
    ChannelState* channel = channels.select_channel(Resource::connection, has_credited_message);
    if (channel == nullptr) break;
    current_->record_fragment_write(now);
    const auto [cost, is_replay] =
        channel->sender.write_fragment(writer, now, may_send_frame<wire::CallData>());
    channels.charge_channel(Resource::connection, *channel, cost, settings_.channel_weights[channel->index]);
    if (is_replay) ++counters_.messages_replayed;
    if (active_.pacer) active_.pacer->add_written_bytes(cost);
  }
  if (active_.pacer) update_pacer();
  // The frames that these messages have caused share their record if they fit.
  if (writer.get_free_size() >= SendChannel::kMinWriteBytes) {
    for (ChannelState& channel : channels) {
      if (channel.sender.has_request()) channel.sender.write_requests(writer);
    }
    if (active_.pacer && active_.pacer->needs_ping()) write_ping(writer, now);
  }
  if (current_->connection.state == ConnectionState::replaying && !current_->is_replaying())
    set_connection_state(ConnectionState::connected, now);
}

void Peer::write_control_frames(wire::FrameWriter& writer, TimePoint now) {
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
  if (active_.pacer) active_.pacer->handle_ping_written(ping.identifier);
  start_pong_timer(now);
}

}  // namespace seqlink::session
