#include "simulation/session/network.h"

namespace seqlink::session::simulation {

Socket& Network::create_connection(SocketOwner& dialer, SocketOwner& acceptor) {
  Socket& first = sockets_.emplace_back(Socket{.id = {sockets_.size() + 1}, .owner = &dialer});
  Socket& second =
      sockets_.emplace_back(Socket{.id = {sockets_.size() + 1}, .owner = &acceptor, .remote = &first});
  first.remote = &second;
  if (has_faults_ && scheduler_.draw_percent(options_.faulty_connection_percent)) {
    Socket& faulty = scheduler_.draw_percent(50) ? first : second;
    faulty.records_until_fault = 1 + scheduler_.draw_scaled(16, 3);
  }
  return first;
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
  return options_.latency / 4 + scheduler_.draw_duration(options_.latency);
}

Duration Network::enqueue_on_link(std::size_t source_index, std::size_t target_index, std::size_t bytes) {
  const bool is_uplink = source_index == 0;
  const std::size_t bytes_per_second =
      is_uplink ? options_.uplink_bytes_per_second : options_.downlink_bytes_per_second;
  if (!has_faults_ || bytes_per_second == 0 || (!is_uplink && target_index != 0)) return {};
  constexpr std::size_t kPacketOverheadBytes = 64;
  TimePoint& idle_at = is_uplink ? uplink_idle_at_ : downlink_idle_at_;
  idle_at = std::max(idle_at, scheduler_.get_time()) +
            Duration(1s) * static_cast<Duration::rep>(bytes + kPacketOverheadBytes) /
                static_cast<Duration::rep>(bytes_per_second);
  const Duration delay = idle_at - scheduler_.get_time();
  max_link_delay_ = std::max(max_link_delay_, delay);
  return delay;
}

void Network::send_record(Socket& socket, wire::Bytes frames) {
  check_that(!socket.is_closed, "host: write to the closed connection {}", socket.id.value);
  check_that(!frames.empty(), "host: has_output is true, but write_frames wrote nothing");
  ++record_count_;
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
  if (target.is_severed) return;
  const Duration latency = draw_latency() + enqueue_on_link(target.remote->owner->get_node_index(),
                                                            target.owner->get_node_index(), frames.size());
  target.inbound.push_back({scheduler_.get_time() + latency, {frames.begin(), frames.end()}});
  scheduler_.schedule_step(latency, [this, &target] { deliver_records(target); });
}

void Network::deliver_records(Socket& socket) {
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
  for (Socket& socket : sockets_) deliver_records(socket);
}

void Network::cut_connection(Socket& socket, bool is_silent) {
  scheduler_.write_trace("connection {}/{} is cut, is_silent {}", socket.id.value, socket.remote->id.value,
                         is_silent);
  for (Socket* end : {&socket, socket.remote}) {
    if (end->is_severed) continue;
    end->inbound.resize(scheduler_.draw_below(end->inbound.size() + 1));
    if (!is_silent || (end == &socket && scheduler_.draw_percent(50))) enqueue_record(*end, {});
    end->is_severed = true;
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
  for (Socket& socket : sockets_) {
    for (Socket::Record& record : socket.inbound) record.arrival_time = scheduler_.get_time();
  }
  deliver_all_records();
}

}  // namespace seqlink::session::simulation
