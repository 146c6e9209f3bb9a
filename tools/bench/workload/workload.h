// The contents of a workload file. docs/reference/workloads.md describes each key.
//
// Times are offsets from the start of the measured interval, so the warm-up has negative times.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "seqlink/error.h"
#include "seqlink/types.h"

namespace seqlink::bench {

inline constexpr std::uint32_t kMaxDaemonCount = 60000;
inline constexpr std::uint32_t kMaxMonitorCount = 9;

struct ClusterSpec {
  std::uint32_t daemon_count = 0;
  std::uint32_t peers_per_daemon = 0;
  std::uint32_t monitor_count = 5;
  std::uint32_t daemons_per_host = 12;
  std::uint32_t hosts_per_rack = 0;  // 0: no process has a rack label.
  std::uint32_t zone_count = 0;      // 0: no process has a zone label.

  [[nodiscard]] std::uint32_t get_host_count() const {
    return (daemon_count + daemons_per_host - 1) / daemons_per_host;
  }
  // Without hosts_per_rack, each host counts as a rack.
  [[nodiscard]] std::uint32_t get_rack_count() const {
    return hosts_per_rack == 0 ? get_host_count() : (get_host_count() + hosts_per_rack - 1) / hosts_per_rack;
  }
};

// The conditions between two hosts.
struct NetworkSpec {
  Duration delay{};  // In each direction.
  Duration jitter{};
  double loss_percent = 0;
  double packets_per_second = 0;  // That one host can send. 0: no limit.
  double slow_host_fraction = 0;  // These hosts have the next limit instead.
  double slow_host_packets_per_second = 0;
  std::uint32_t queue_packet_count = 1000;
  Duration spike_duration{};
  Duration spike_period = std::chrono::seconds(20);
  std::uint32_t mtu_bytes = 65536;
};

struct ApplicationSpec {
  Duration handler_cpu_time{};
  std::uint32_t sender_thread_count = 0;
  std::uint32_t dispatch_thread_count = 1;
  std::size_t send_queue_limit_bytes = std::size_t{1} << 30;
  std::size_t inbox_limit_bytes = std::size_t{1} << 30;
  std::vector<std::size_t> channel_max_message_bytes;  // Empty unless the traffic exceeds the default maxima.
  Duration lock_hold_time{};
  Duration lock_period{};
  bool should_limit_wakeups = false;
  bool has_batch_scheduling = false;
  bool has_separate_handler_thread = false;
};

enum class TrafficPattern { replicate, request_reply, one_way, client_write };
inline constexpr Channel kClientWriteChannelCount = 4;

struct WeightedSize {
  std::size_t payload_bytes = 0;
  double weight = 0;
};

struct BurstSpec {
  Duration period{};
  double duty = 0;
  double factor = 1;
};

struct TrafficSpec {
  std::string name;
  TrafficPattern pattern = TrafficPattern::replicate;
  std::uint32_t fanout = 1;
  std::uint32_t replica_count = 0;   // Only for client_write.
  std::uint32_t required_count = 1;  // Of the `replica_count` replicas, or else of the `fanout` peers.
  double rate_per_daemon = 0;
  std::uint32_t concurrency = 0;  // 0 for open-loop traffic.
  std::vector<WeightedSize> sizes;
  std::size_t reply_bytes = 128;
  std::uint32_t source_count = 0;
  std::uint32_t target_count = 0;
  double daemon_skew = 0;
  double peer_skew = 0;
  Channel channel = 0;
  bool has_failover = false;
  bool has_hedging = false;  // Only with has_failover.
  Duration start_time{};
  Duration stop_time{};
  std::optional<BurstSpec> burst;

  // Whether a source's requests are the calls of a group, whose replies need the next channel. Otherwise they
  // are plain messages, which every transport can carry. The primary of a client_write always uses a group.
  [[nodiscard]] bool has_source_groups() const { return has_failover || required_count < fanout; }
};

// Gives each source or each target of a stream cores of its own.
struct PinSpec {
  std::uint32_t stream_index = 0;
  bool applies_to_targets = false;
  std::uint32_t core_count = 1;
  std::uint32_t dispatch_thread_count = 1;
};

struct MonitorTrafficSpec {
  double preload_mib = 0;
  double writes_per_second = 0;
  double reads_per_second = 0;
  std::size_t value_bytes = 1024;
  std::uint32_t key_count = 10000;
  double key_skew = 0;
  std::uint32_t lock_holder_count = 0;
  std::optional<std::int64_t> retained_log_mib;
  std::optional<std::int64_t> max_retained_log_mib;
};

enum class FaultKind {
  pause,
  kill,
  restart,
  wipe,
  rollback,
  mark_down,
  mark_down_reset,
  drop_connections,
  partition,
  slow_consumer,
  rebind,
  rebind_reset,
  power_loss,
  slow,
  shutdown,
  bad_path,
  firewall_flush,
};
[[nodiscard]] std::string_view to_string(FaultKind kind);

[[nodiscard]] inline bool is_restart(FaultKind kind) {
  return kind == FaultKind::restart || kind == FaultKind::wipe || kind == FaultKind::rollback ||
         kind == FaultKind::power_loss || kind == FaultKind::shutdown;
}

// Both ends stay alive, and a new connection can reach them. So the targets count as healthy.
[[nodiscard]] inline bool is_path_fault(FaultKind kind) {
  return kind == FaultKind::bad_path || kind == FaultKind::firewall_flush;
}

[[nodiscard]] inline bool needs_packet_filter(FaultKind kind) {
  return kind == FaultKind::partition || kind == FaultKind::power_loss || is_path_fault(kind);
}

[[nodiscard]] inline bool is_rebind(FaultKind kind) {
  return kind == FaultKind::rebind || kind == FaultKind::rebind_reset;
}

[[nodiscard]] inline bool is_mark_down(FaultKind kind) {
  return kind == FaultKind::mark_down || kind == FaultKind::mark_down_reset || is_rebind(kind);
}

[[nodiscard]] inline bool closes_sessions(FaultKind kind) {
  return kind == FaultKind::mark_down_reset || kind == FaultKind::rebind_reset;
}

enum class FaultTarget { daemons, hosts, racks, zones, monitors, leader, sync_provider };

[[nodiscard]] inline bool is_role_target(FaultTarget target) {
  return target == FaultTarget::leader || target == FaultTarget::sync_provider;
}

// Whether it includes no daemon.
[[nodiscard]] inline bool is_monitor_target(FaultTarget target) {
  return target == FaultTarget::monitors || is_role_target(target);
}

// One of several equal-cost paths drops packets. A hash of the addresses and ports selects a packet's path.
struct BadPathSpec {
  std::uint32_t path_count = 8;
  double loss_percent = 100;
  bool is_symmetric = false;  // Both directions of a connection take the same path.
};

struct FaultSpec {
  Duration start_time{};
  FaultKind kind = FaultKind::pause;
  FaultTarget target = FaultTarget::daemons;
  double fraction = 0;
  std::uint32_t count = 0;  // 0 if `fraction` applies.
  Duration duration{};
  Duration repeat_period{};  // 0: once.
  bool is_one_way = false;
  bool is_between_targets = false;      // A partition of only the link between its two targets.
  std::optional<bool> includes_leader;  // Empty: only if the leader is in a target rack or zone.
  Duration handler_delay{};
  Duration packet_delay{};
  std::optional<std::uint32_t> target_index;  // Replaces the draw: the first of `count` consecutive targets.
  BadPathSpec bad_path;
  bool is_rolling =
      false;  // Each repetition takes the next `count` targets, and the last one ends the series.
};

[[nodiscard]] inline bool can_hit_monitors(const FaultSpec& fault) {
  if (fault.kind == FaultKind::slow) return fault.packet_delay > Duration::zero();
  return !is_mark_down(fault.kind) && fault.kind != FaultKind::slow_consumer;
}

struct Workload {
  std::string name;
  std::uint64_t seed = 1;
  Duration warmup{};
  Duration duration{};
  Duration drain_time{};  // On one machine.
  ClusterSpec cluster;
  ApplicationSpec application;
  std::optional<NetworkSpec> network;
  std::vector<TrafficSpec> traffic;
  std::vector<PinSpec> pins;
  std::optional<MonitorTrafficSpec> monitor_traffic;
  std::vector<FaultSpec> faults;

  [[nodiscard]] bool needs_packet_relay() const;
};

// An error names the file, the line and the key.
[[nodiscard]] Result<Workload> parse_workload(std::string_view text, std::string file_name);
[[nodiscard]] Result<Workload> load_workload(const std::filesystem::path& path);

[[nodiscard]] inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

[[nodiscard]] inline Duration to_duration(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace seqlink::bench
