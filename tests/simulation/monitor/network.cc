#include "simulation/monitor/network.h"

#include <bit>
#include <utility>

namespace seqlink::monitor_simulation {
namespace {

// Beyond this many, a random held packet is lost.
constexpr std::size_t kMaxHeldPackets = 150;

}  // namespace

Network::Network(Scheduler& scheduler, std::function<void(const Packet&)> deliver)
    : scheduler_(scheduler), deliver_(std::move(deliver)) {
  heal_partitions();
}

void Network::partition_monitors(MonitorSet group) {
  for (MonitorId id = 0; id < consensus::kMaxMonitors; ++id) open_links_[id] = group[id] ? group : ~group;
}

bool Network::is_blocked(const Packet& packet) const {
  return !open_links_[packet.sender][packet.recipient] || held_kinds[packet.kind];
}

void Network::send_packet(Packet packet) {
  fingerprint_ = std::rotl(fingerprint_, 7) +
                 std::hash<std::string_view>()(packet.message.payload.get_text()) +
                 static_cast<std::uint64_t>(scheduler_.get_time().time_since_epoch().count());
  if (scheduler_.draw_chance(conditions.loss_per_mille)) return;
  if (scheduler_.draw_chance(conditions.duplicate_per_mille)) hold_packet(packet);
  schedule_arrival(std::move(packet));
}

void Network::schedule_arrival(Packet packet) {
  constexpr std::size_t kFramingBytes = 100;
  TimePoint& send_end_time = send_end_times_[packet.sender];
  send_end_time = std::max(send_end_time, scheduler_.get_time()) +
                  ports[packet.sender].send_time_per_byte *
                      static_cast<Duration::rep>(packet.message.payload.size() + kFramingBytes);
  TimePoint time = send_end_time + scheduler_.draw_duration(conditions.max_latency);
  for (const MonitorId id : {packet.sender, packet.recipient}) {
    time += ports[id].delay;
    if (packet.message.payload.size() > ports[id].max_packet_bytes)
      set_link(packet.sender, packet.recipient, false);
  }
  if (scheduler_.draw_chance(conditions.reorder_per_mille)) {
    time += scheduler_.draw_duration(20 * conditions.max_latency);
  } else {
    TimePoint& last_time = arrival_times_[packet.sender][packet.recipient];
    last_time = time = std::max(time, last_time);
  }
  scheduler_.schedule_at(time, [this, packet = std::move(packet)]() mutable {
    if (is_blocked(packet)) return hold_packet(std::move(packet));
    deliver_(packet);
  });
}

void Network::hold_packet(Packet packet) {
  if (held_packets_.size() == kMaxHeldPackets) {
    held_packets_.erase(held_packets_.begin() + scheduler_.draw_below(kMaxHeldPackets));
  }
  held_packets_.push_back(std::move(packet));
}

void Network::release_packets(int release_per_mille) {
  for (Packet& packet : std::exchange(held_packets_, {})) {
    if (!is_blocked(packet) && scheduler_.draw_chance(release_per_mille)) {
      schedule_arrival(std::move(packet));
    } else {
      held_packets_.push_back(std::move(packet));
    }
  }
}

}  // namespace seqlink::monitor_simulation
