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

  [[nodiscard]] std::uint32_t get_host_count() const {
    return (daemon_count + daemons_per_host - 1) / daemons_per_host;
  }
};

struct ApplicationSpec {
  Duration handler_cpu_time{};
  std::uint32_t sender_thread_count = 0;
  std::size_t send_queue_limit_bytes = std::size_t{1} << 30;
  std::size_t inbox_limit_bytes = std::size_t{1} << 30;
  std::vector<std::size_t> channel_max_message_bytes;  // Empty unless the traffic exceeds the default maxima.
  Duration lock_hold_time{};
  Duration lock_period{};
  bool should_limit_wakeups = true;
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
  std::uint32_t replica_count = 0;  // Only for client_write.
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
  Duration start_time{};
  Duration stop_time{};
  std::optional<BurstSpec> burst;
};

struct MonitorTrafficSpec {
  double preload_mib = 0;
  double writes_per_second = 0;
  double reads_per_second = 0;
  std::size_t value_bytes = 1024;
  std::uint32_t key_count = 10000;
  double key_skew = 0;
  std::optional<std::int64_t> retained_log_mib;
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
};
[[nodiscard]] std::string_view to_string(FaultKind kind);

[[nodiscard]] inline bool is_rebind(FaultKind kind) {
  return kind == FaultKind::rebind || kind == FaultKind::rebind_reset;
}

[[nodiscard]] inline bool is_mark_down(FaultKind kind) {
  return kind == FaultKind::mark_down || kind == FaultKind::mark_down_reset || is_rebind(kind);
}

[[nodiscard]] inline bool closes_sessions(FaultKind kind) {
  return kind == FaultKind::mark_down_reset || kind == FaultKind::rebind_reset;
}

enum class FaultTarget { daemons, hosts, monitors, leader, sync_provider };

[[nodiscard]] inline bool is_monitor_target(FaultTarget target) {
  return target != FaultTarget::daemons && target != FaultTarget::hosts;
}

struct FaultSpec {
  Duration start_time{};
  FaultKind kind = FaultKind::pause;
  FaultTarget target = FaultTarget::daemons;
  double fraction = 0;
  std::uint32_t count = 0;  // 0 if `fraction` applies.
  Duration duration{};
  Duration repeat_period{};  // 0: once.
  bool is_one_way = false;
  std::optional<std::uint32_t> target_index;  // Replaces the draw.
};

struct Workload {
  std::string name;
  std::uint64_t seed = 1;
  Duration warmup{};
  Duration duration{};
  Duration drain_time{};  // On one machine.
  ClusterSpec cluster;
  ApplicationSpec application;
  std::vector<TrafficSpec> traffic;
  std::optional<MonitorTrafficSpec> monitor_traffic;
  std::vector<FaultSpec> faults;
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
