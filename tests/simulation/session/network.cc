#include "simulation/session/network.h"

namespace seqlink::session::simulation {

Socket& Network::create_connection(SocketOwner& dialer, SocketOwner& acceptor, std::uint64_t source_port) {
  Socket& first = sockets_.emplace_back(Socket{.id = {sockets_.size() + 1}, .owner = &dialer});
  Socket& second =
      sockets_.emplace_back(Socket{.id = {sockets_.size() + 1}, .owner = &acceptor, .remote = &first});
  first.remote = &second;
  first.is_dialer = true;
  first.source_port = second.source_port = source_port;
  first.min_round_trip_time = second.min_round_trip_time = get_min_round_trip_time();
  if (has_faults_ && scheduler_.draw_percent(options_.faulty_connection_percent)) {
    Socket& faulty = scheduler_.draw_percent(50) ? first : second;
    faulty.records_until_fault = 1 + scheduler_.draw_scaled(16, 3);
  }
  return first;
}

std::optional<std::uint64_t> Network::try_connect() {
  ++connect_count_;
  const std::uint64_t source_port = source_ports_.draw_number();
  if (draw_path_loss(source_port, true) || draw_path_loss(source_port, false)) return std::nullopt;
  return source_port;
}

bool Network::is_on_bad_path(std::uint64_t source_port, bool is_from_dialer) const {
  return (source_port >> (is_from_dialer ? 0U : 32U)) % bad_path_.path_count == bad_path_index_;
}

bool Network::draw_path_loss(std::uint64_t source_port, bool is_from_dialer) {
  return bad_path_.loss_percent > 0 && is_on_bad_path(source_port, is_from_dialer) &&
         scheduler_.draw_percent(bad_path_.loss_percent);
}

std::vector<Socket*> Network::list_open_sockets() {
  std::vector<Socket*> sockets;
  for (Socket& socket : sockets_) {
    if (!socket.is_closed) sockets.push_back(&socket);
  }
  return sockets;
}

bool Network::is_writable(const Socket& socket) const {
  return socket.remote->inbound_bytes < options_.socket_buffer_bytes;
}

bool Network::is_reachable(std::size_t source_index, std::size_t target_index) const {
  return !partitions_.contains({source_index, target_index});
}

Duration Network::draw_latency() {
  if (has_faults_ && scheduler_.draw_percent(options_.delayed_record_percent))
    return scheduler_.draw_duration(8s, 8);
  return added_latency_ + options_.latency / 4 + scheduler_.draw_duration(options_.latency);
}

TimePoint* Network::find_link_idle_time(std::size_t source_index, std::size_t target_index) {
  if (!has_faults_) return nullptr;
  if (source_index == 0) return options_.uplink_bytes_per_second > 0 ? &uplink_idle_at_ : nullptr;
  if (target_index >= options_.limited_downlink_count || options_.downlink_bytes_per_second == 0)
    return nullptr;
  return &downlink_idle_times_[target_index];
}

Duration Network::get_transmit_time(std::size_t source_index, std::size_t bytes) const {
  const std::size_t bytes_per_second =
      source_index == 0 ? options_.uplink_bytes_per_second : options_.downlink_bytes_per_second;
  return Duration(1s) * static_cast<Duration::rep>(bytes + options_.packet_overhead_bytes) /
         static_cast<Duration::rep>(bytes_per_second);
}

Duration Network::enqueue_on_link(std::size_t source_index, std::size_t target_index, std::size_t bytes) {
  TimePoint* const idle_time = find_link_idle_time(source_index, target_index);
  if (idle_time == nullptr) return {};
  TimePoint& idle_at = *idle_time;
  idle_at = std::max(idle_at, scheduler_.get_time()) + get_transmit_time(source_index, bytes);
  const Duration delay = idle_at - scheduler_.get_time();
  max_link_delay_ = std::max(max_link_delay_, delay);
  return delay;
}

void Network::send_record(Socket& socket, wire::Bytes frames) {
  check_that(!socket.is_closed, "host: write to the closed connection {}", socket.id.value);
  check_that(!frames.empty(), "host: has_output is true, but write_frames wrote nothing");
  ++record_count_;
  socket.last_written_at = scheduler_.get_time();
  if (has_faults_ && frames.size() > max_record_bytes_) socket.remote->is_severed = true;
  socket.remote->inbound_bytes += frames.size();
  enqueue_record(*socket.remote, frames);
  if (!has_faults_ || socket.records_until_fault == 0) return;
  if (--socket.records_until_fault == 0) {
    cut_connection(socket, scheduler_.draw_percent(30));
  }
}

void Network::close_socket(Socket& socket) {
  if (!std::exchange(socket.is_closed, true)) enqueue_record(*socket.remote, {});
}

void Network::enqueue_record(Socket& target, wire::Bytes frames) {
  const std::uint64_t end_offset = target.remote->written_bytes += std::max<std::size_t>(frames.size(), 1);
  target.remote->unacked_writes.push_back({scheduler_.get_time(), end_offset});
  if (target.is_severed) return;
  target.inbound.push_back(
      {TimePoint::max(), {frames.begin(), frames.end()}, end_offset, scheduler_.get_time()});
  transmit_record(target, end_offset, 200ms);
}

void Network::transmit_record(Socket& target, std::uint64_t end_offset, Duration retransmission_timeout) {
  const auto record = std::ranges::lower_bound(target.inbound, end_offset, {}, &Socket::Record::end_offset);
  if (record == target.inbound.end() || record->end_offset != end_offset) return;
  const std::size_t source_index = target.remote->owner->get_node_index();
  const std::size_t target_index = target.owner->get_node_index();
  const TimePoint now = scheduler_.get_time();
  ++target.remote->segment_count;
  if (draw_path_loss(target.source_port, !target.is_dialer)) {
    // Each timeout is as long as all earlier ones together.
    const Duration timeout =
        now - record->sent_at + target.remote->round_trip_time + kMinRetransmissionTimeout;
    return scheduler_.schedule_step(timeout, [=, this, &target] {
      ++target.remote->retransmission_count;
      transmit_record(target, end_offset, retransmission_timeout);
    });
  }
  const std::size_t fitted_bytes = drop_rule_ == DropRule::record_must_fit ? record->frames.size() : 0;
  if (const TimePoint* idle_at = find_link_idle_time(source_index, target_index);
      idle_at != nullptr &&
      (*idle_at + get_transmit_time(source_index, fitted_bytes) - now > options_.max_link_delay ||
       (loss_percent_ > 0 && scheduler_.draw_percent(loss_percent_)))) {
    ++drop_count_;
    // An empty queue has no later packet that would reveal the loss, so it takes Linux's whole timeout.
    if (loss_percent_ > 0 && *idle_at <= now)
      retransmission_timeout = std::max(retransmission_timeout, 200ms + 4 * options_.latency);
    return scheduler_.schedule_step(retransmission_timeout, [=, this, &target] {
      ++target.remote->retransmission_count;
      transmit_record(target, end_offset, 2 * retransmission_timeout);
    });
  }
  const Duration latency =
      draw_latency() + enqueue_on_link(source_index, target_index, record->frames.size());
  record->arrival_time = now + latency;
  scheduler_.schedule_step(latency, [this, &target, latency] {
    const Duration sample = latency + get_ack_delay(target);
    Duration& smoothed = target.remote->round_trip_time;
    Duration& deviation = target.remote->round_trip_deviation;
    deviation += smoothed == Duration::zero() ? sample / 2 : (abs(sample - smoothed) - deviation) / 4;
    smoothed = smoothed == Duration::zero() ? sample : smoothed + (sample - smoothed) / 8;
    deliver_records(target);
  });
  if (find_link_idle_time(source_index, target_index) == nullptr) return;
  constexpr Duration kMinPartialRecordTime = 200ms;
  if (get_transmit_time(source_index, record->frames.size()) < kMinPartialRecordTime) return;
  constexpr std::size_t kSegmentBytes = 1448;
  for (std::size_t bytes = kSegmentBytes; bytes < record->frames.size(); bytes += kSegmentBytes) {
    scheduler_.schedule_step(latency - get_transmit_time(source_index, bytes),
                             [=, this, &target] { deliver_partial_record(target, end_offset, bytes); });
  }
}

void Network::deliver_partial_record(Socket& target, std::uint64_t end_offset, std::size_t missing_bytes) {
  const std::size_t source_index = target.remote->owner->get_node_index();
  const std::size_t target_index = target.owner->get_node_index();
  if (target.inbound.empty() || target.inbound.front().end_offset != end_offset ||
      !is_reachable(source_index, target_index) || !is_reachable(target_index, source_index))
    return;
  target.remote->partially_acked_bytes = end_offset - missing_bytes;
  target.remote->last_ack_at = scheduler_.get_time();
  if (!target.is_closed && !target.owner->is_paused()) target.owner->handle_partial_record(target);
}

Duration Network::get_ack_delay(const Socket& target) {
  const TimePoint now = scheduler_.get_time();
  const TimePoint* idle_at =
      find_link_idle_time(target.owner->get_node_index(), target.remote->owner->get_node_index());
  const Duration kernel_delay = target.owner->get_node_index() < options_.slow_ack_node_count ? 44ms : 0ms;
  return std::max(now, idle_at != nullptr ? *idle_at : now) - now + added_latency_ + options_.latency / 2 +
         kernel_delay;
}

void Network::acknowledge_records(Socket& target, Duration retransmission_timeout) {
  const std::size_t source_index = target.remote->owner->get_node_index();
  const std::size_t target_index = target.owner->get_node_index();
  if (!is_reachable(source_index, target_index) || !is_reachable(target_index, source_index)) return;
  const TimePoint now = scheduler_.get_time();
  const TimePoint ack_time = now + get_ack_delay(target);
  for (const Socket::Record& record : target.inbound) {
    if (record.arrival_time > now) break;
    target.received_bytes = record.end_offset;
  }
  if (target.received_bytes >
      (target.acks.empty() ? target.remote->acked_bytes : target.acks.back().end_offset)) {
    if (!draw_path_loss(target.source_port, target.is_dialer)) {
      target.acks.push_back({ack_time, target.received_bytes});
    } else if (!target.remote->is_closed) {  // The sender's retransmission causes another ACK.
      scheduler_.schedule_step(retransmission_timeout, [=, this, &target] {
        acknowledge_records(target, 2 * retransmission_timeout);
      });
    }
  }
  update_acked_bytes(*target.remote);
}

std::uint64_t Network::count_sacked_bytes(const Socket& socket) const {
  const TimePoint acked_until = scheduler_.get_time() - added_latency_ - options_.latency / 2;
  std::uint64_t bytes = 0;
  for (const Socket::Record& record : socket.remote->inbound) {
    if (record.end_offset > socket.remote->received_bytes && record.arrival_time <= acked_until)
      bytes += record.frames.size();
  }
  return bytes;
}

Duration Network::get_round_trip_time(const Socket& socket) const {
  const TimePoint now = scheduler_.get_time();
  const auto& records = socket.remote->inbound;
  const auto oldest =
      std::ranges::find_if(records, [&](const auto& record) { return record.arrival_time > now; });
  const Duration age = oldest != records.end() ? now - oldest->sent_at : Duration::zero();
  return age > socket.round_trip_time + 200ms ? age : socket.round_trip_time;
}

void Network::update_acked_bytes(Socket& socket) const {
  socket.min_round_trip_time = std::min(socket.min_round_trip_time, get_min_round_trip_time());
  for (auto& acks = socket.remote->acks; !acks.empty() && acks.front().arrival_time <= scheduler_.get_time();
       acks.pop_front()) {
    socket.acked_bytes = acks.front().end_offset;
    socket.last_ack_at = std::max(socket.last_ack_at, acks.front().arrival_time);
  }
  while (!socket.unacked_writes.empty() && socket.unacked_writes.front().end_offset <= socket.acked_bytes)
    socket.unacked_writes.pop_front();
}

TcpSample Network::sample_tcp(Socket& socket) const {
  update_acked_bytes(socket);
  const TimePoint now = scheduler_.get_time();
  const std::uint64_t written_bytes =
      socket.unacked_writes.empty() ? socket.acked_bytes : socket.unacked_writes.back().end_offset;
  return {.acked_bytes = std::min(written_bytes, std::max(socket.acked_bytes, socket.partially_acked_bytes)),
          .written_bytes = written_bytes,
          .segment_count = socket.segment_count,
          .retransmission_count = socket.retransmission_count,
          .sacked_bytes = count_sacked_bytes(socket),
          .min_round_trip_time = socket.min_round_trip_time,
          .round_trip_time = socket.round_trip_time,
          .round_trip_deviation = socket.round_trip_deviation,
          .is_awaiting_ack = !socket.unacked_writes.empty(),
          .last_ack_age = now - socket.last_ack_at,
          .last_send_age = now - socket.last_written_at};
}

Duration Network::get_ack_stall(Socket& socket) const {
  update_acked_bytes(socket);
  if (socket.unacked_writes.empty()) return {};
  return scheduler_.get_time() - socket.unacked_writes.front().time;
}

void Network::deliver_records(Socket& socket) {
  acknowledge_records(socket);
  while (!socket.inbound.empty() && socket.inbound.front().arrival_time <= scheduler_.get_time() &&
         !socket.owner->is_paused() &&
         is_reachable(socket.remote->owner->get_node_index(), socket.owner->get_node_index())) {
    const std::vector<std::byte> frames = std::move(socket.inbound.front().frames);
    socket.inbound.pop_front();
    const bool was_writable = is_writable(*socket.remote);
    socket.inbound_bytes -= frames.size();
    if (frames.empty()) {
      socket.owner->handle_remote_close(socket);
    } else {
      socket.owner->handle_record(socket, frames);
    }
    if (!was_writable) socket.remote->owner->handle_writable(*socket.remote);
  }
}

void Network::deliver_all_records() {
  // A delivery can create a connection, which invalidates the iterators.
  for (std::size_t index = 0, count = sockets_.size(); index < count; ++index)
    deliver_records(sockets_[index]);
}

void Network::cut_connection(Socket& socket, bool is_silent) {
  scheduler_.write_trace("connection {}/{} is cut, is_silent {}", socket.id.value, socket.remote->id.value,
                         is_silent);
  for (Socket* end : {&socket, socket.remote}) {
    if (end->is_severed) continue;
    end->inbound.resize(scheduler_.draw_below(end->inbound.size() + 1));
    if (!is_silent || (end == &socket && scheduler_.draw_percent(50))) {
      enqueue_record(*end, {});
      end->remote->unacked_writes.pop_back();  // No process has written that end of the stream.
    }
    end->is_severed = true;
  }
}

void Network::set_bad_path(BadPath bad_path) {
  scheduler_.write_trace("one of {} paths loses {}%", bad_path.path_count, bad_path.loss_percent);
  bad_path_ = bad_path;
  bad_path_index_ = scheduler_.draw_below(bad_path.path_count);
}

void Network::flush_firewall() {
  scheduler_.write_trace("the firewall forgets its connections");
  for (Socket& socket : sockets_) {
    while (!socket.inbound.empty() && socket.inbound.back().end_offset > socket.received_bytes)
      socket.inbound.pop_back();
    socket.is_severed = true;
  }
}

void Network::set_partitioned(std::size_t source_index, std::size_t target_index, bool is_partitioned) {
  scheduler_.write_trace("node {} to node {}: is_partitioned {}", source_index, target_index, is_partitioned);
  if (is_partitioned) {
    partitions_.emplace(source_index, target_index);
  } else if (partitions_.erase({source_index, target_index}) > 0) {
    deliver_all_records();
  }
}

void Network::stop_faults() {
  has_faults_ = false;
  partitions_.clear();
  bad_path_ = {};
  for (Socket& socket : sockets_) {
    for (Socket::Record& record : socket.inbound) record.arrival_time = scheduler_.get_time();
  }
  deliver_all_records();
}

}  // namespace seqlink::session::simulation
