// The virtual network between monitors. It loses, delays, duplicates and reorders messages, and delivers
// messages of an earlier run to a restarted monitor, so it is weaker than seqlink sessions.
#pragma once

#include <array>
#include <bitset>
#include <vector>

#include "consensus/message.h"
#include "simulation/monitor/scheduler.h"

namespace seqlink::monitor_simulation {

using consensus::MonitorId;
using MonitorSet = std::bitset<consensus::kMaxMonitors>;

// A consensus::MessageType, or one of the constants below.
using PacketKind = std::uint8_t;
constexpr PacketKind get_kind(consensus::MessageType type) { return static_cast<PacketKind>(type); }
inline constexpr PacketKind kSyncRequestKind = get_kind(consensus::MessageType::resign) + 1;
inline constexpr PacketKind kSyncManifestKind = kSyncRequestKind + 1;
inline constexpr PacketKind kSyncChunkKind = kSyncRequestKind + 2;
inline constexpr PacketKind kOtherKind = kSyncRequestKind + 3;
using KindSet = std::bitset<kOtherKind + 1>;

struct Packet {
  MonitorId sender = 0;  // Both are indexes of machines.
  MonitorId recipient = 0;
  PacketKind kind = kOtherKind;
  Message message;
};

struct NetworkConditions {
  Duration max_latency = std::chrono::milliseconds(1);
  int loss_per_mille = 0;
  int reorder_per_mille = 0;
  int duplicate_per_mille = 0;  // The duplicate is held.
};

// Applies to everything that one machine sends and receives.
struct PortConditions {
  Duration delay{};
  // A larger packet closes its link, as it would stall a TCP connection.
  std::size_t max_packet_bytes = SIZE_MAX;
  // What it sends takes this long for each byte, in one queue for all recipients.
  Duration send_time_per_byte{};
};

class Network {
 public:
  Network(Scheduler& scheduler, std::function<void(const Packet&)> deliver);

  void send_packet(Packet packet);

  // A packet is held if its link is closed, or its kind is in held_kinds, when it arrives.
  void set_link(MonitorId sender, MonitorId recipient, bool is_open) {
    open_links_[sender][recipient] = is_open;
  }
  // Opens the links within `group` and those within the rest, and closes all others.
  void partition_monitors(MonitorSet group);
  void heal_partitions() { partition_monitors({}); }
  // Sends each held packet on with the given chance, if nothing holds it any longer.
  void release_packets(int release_per_mille = 1000);
  void drop_held_packets() { held_packets_.clear(); }

  // Covers the time and the bytes of every packet sent.
  [[nodiscard]] std::uint64_t get_fingerprint() const { return fingerprint_; }

  NetworkConditions conditions;
  std::array<PortConditions, consensus::kMaxMonitors> ports;
  KindSet held_kinds;

 private:
  [[nodiscard]] bool is_blocked(const Packet& packet) const;
  void schedule_arrival(Packet packet);
  void hold_packet(Packet packet);

  Scheduler& scheduler_;
  std::function<void(const Packet&)> deliver_;
  std::array<MonitorSet, consensus::kMaxMonitors> open_links_;
  std::array<std::array<TimePoint, consensus::kMaxMonitors>, consensus::kMaxMonitors> arrival_times_{};
  std::array<TimePoint, consensus::kMaxMonitors> send_end_times_{};
  std::vector<Packet> held_packets_;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace seqlink::monitor_simulation
