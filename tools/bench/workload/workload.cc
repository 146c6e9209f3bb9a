#include "bench/workload/workload.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "bench/workload/failure_domain.h"
#include "common/result.h"
#include "config/toml_reader.h"
#include "flow/memory_budget.h"
#include "seqlink/config.h"

namespace seqlink::bench {
namespace {

using config::TomlTable;

constexpr std::int64_t kMebibyte = std::int64_t{1} << 20;
constexpr std::int64_t kMaxPayloadBytes = 64 * kMebibyte;
constexpr double kMaxSeconds = 86400;
constexpr double kMaxDelayMilliseconds = 10000;
constexpr double kMaxRate = 1e8;
constexpr double kMaxSkew = 16;
constexpr std::size_t kMaxStreamCount = 64;
constexpr std::uint32_t kMaxDispatchThreadCount = 64;
constexpr double kMaxFaultRepetitions = 100000;

// In the order of the enumerators.
const std::vector<std::string_view>& get_fault_kind_names() {
  static const std::vector<std::string_view> names{
      "pause",         "kill",          "restart",         "wipe",
      "rollback",      "mark_down",     "mark_down_reset", "drop_connections",
      "partition",     "slow_consumer", "rebind",          "rebind_reset",
      "power_loss",    "slow",          "shutdown",        "bad_path",
      "firewall_flush"};
  return names;
}

template <typename Enum>
Enum read_enumerator(const TomlTable& table, std::string_view key,
                     const std::vector<std::string_view>& names) {
  const std::optional<std::string> name = table.get_choice(key, names);
  return static_cast<Enum>(name ? std::ranges::find(names, *name) - names.begin() : 0);
}

std::uint32_t read_count(const TomlTable& table, std::string_view key, std::uint32_t minimum,
                         std::uint32_t maximum, std::uint32_t default_value) {
  return static_cast<std::uint32_t>(table.get_integer(key, minimum, maximum).value_or(default_value));
}

Duration read_seconds(const TomlTable& table, std::string_view key, double minimum, double maximum,
                      double default_value = 0) {
  return to_duration(table.get_number(key, minimum, maximum).value_or(default_value));
}

Duration read_delay(const TomlTable& table, std::string_view key, Duration default_value = {}) {
  const std::optional<double> milliseconds = table.get_number(key, 0, kMaxDelayMilliseconds);
  return milliseconds ? to_duration(*milliseconds / 1e3) : default_value;
}

void require_one_of(const TomlTable& table, std::string_view first_key, std::string_view second_key) {
  if (table.has_key(first_key) && table.has_key(second_key)) {
    table.report_error(second_key, fmt::format("cannot be combined with {}", first_key));
  } else if (!table.has_key(second_key)) {
    table.require_keys({first_key});
  }
}

ClusterSpec read_cluster(const TomlTable& table) {
  table.require_keys({"daemons", "peers_per_daemon"});
  ClusterSpec cluster;
  cluster.daemon_count = read_count(table, "daemons", 2, kMaxDaemonCount, kMaxDaemonCount);
  cluster.peers_per_daemon =
      read_count(table, "peers_per_daemon", 1, cluster.daemon_count - 1, cluster.daemon_count - 1);
  cluster.monitor_count = read_count(table, "monitors", 0, kMaxMonitorCount, cluster.monitor_count);
  cluster.daemons_per_host =
      read_count(table, "daemons_per_host", 1, kMaxDaemonCount, cluster.daemons_per_host);
  cluster.hosts_per_rack = read_count(table, "hosts_per_rack", 1, kMaxDaemonCount, 0);
  cluster.zone_count = read_count(table, "zones", 1, cluster.get_rack_count(), 0);
  return cluster;
}

NetworkSpec read_network(const TomlTable& table) {
  using namespace std::chrono_literals;
  // journal/network-emulation.md derives these values from runs on 200 machines.
  constexpr NetworkSpec kFleetProfile{.delay = 1500us,
                                      .jitter = 8ms,
                                      .packets_per_second = 35000,
                                      .queue_packet_count = 10000,
                                      .spike_duration = 300ms,
                                      .spike_period = 20s,
                                      .mtu_bytes = 60000};
  const NetworkSpec base = table.get_choice("profile", {"fleet"}) ? kFleetProfile : NetworkSpec();
  const NetworkSpec network{
      .delay = read_delay(table, "delay_ms", base.delay),
      .jitter = read_delay(table, "jitter_ms", base.jitter),
      .loss_percent = table.get_number("loss_percent", 0, 50).value_or(base.loss_percent),
      .packets_per_second = table.get_number("packets_per_s", 1, kMaxRate).value_or(base.packets_per_second),
      .slow_host_fraction = table.get_number("slow_host_fraction", 0, 1).value_or(0),
      .slow_host_packets_per_second = table.get_number("slow_host_packets_per_s", 1, kMaxRate).value_or(0),
      .queue_packet_count = read_count(table, "queue_packets", 1, 100000, base.queue_packet_count),
      .spike_duration = read_delay(table, "spike_ms", base.spike_duration),
      .spike_period = read_seconds(table, "spike_period_s", 1e-3, kMaxSeconds, to_seconds(base.spike_period)),
      .mtu_bytes = read_count(table, "mtu", 1280, 65536, base.mtu_bytes),
  };
  if (2 * network.spike_duration > network.spike_period)
    table.report_error("spike_ms", "exceeds half of spike_period_s");
  if ((network.slow_host_fraction > 0) != (network.slow_host_packets_per_second > 0))
    table.report_error("slow_host_fraction", "and slow_host_packets_per_s must be set together");
  return network;
}

ApplicationSpec read_application(const TomlTable& table) {
  const auto read_limit_bytes = [&](std::string_view key) {
    return static_cast<std::size_t>(table.get_number(key, 1, 1 << 20).value_or(1024) * kMebibyte);
  };
  const ApplicationSpec application{
      .handler_cpu_time = to_duration(table.get_number("handler_cpu_us", 0, 1e8).value_or(0) / 1e6),
      .sender_thread_count = read_count(table, "sender_threads", 0, 256, 0),
      .dispatch_thread_count = read_count(table, "dispatch_threads", 1, kMaxDispatchThreadCount, 1),
      .send_queue_limit_bytes = read_limit_bytes("send_queue_limit_mib"),
      .inbox_limit_bytes = read_limit_bytes("inbox_limit_mib"),
      .lock_hold_time = to_duration(table.get_number("lock_hold_ms", 0, 1e3 * kMaxSeconds).value_or(0) / 1e3),
      .lock_period = to_duration(table.get_number("lock_period_ms", 0, 1e3 * kMaxSeconds).value_or(0) / 1e3),
      .should_limit_wakeups = table.get_boolean("limit_wakeups").value_or(MessengerConfig().limit_wakeups),
      .has_batch_scheduling = table.get_boolean("batch_scheduling").value_or(false),
      .has_separate_handler_thread = table.get_boolean("separate_handler_thread").value_or(false),
  };
  if (application.lock_hold_time > application.lock_period)
    table.report_error("lock_hold_ms", "exceeds lock_period_ms");
  return application;
}

std::vector<WeightedSize> read_sizes(const TomlTable& table, std::int64_t max_bytes) {
  std::vector<WeightedSize> sizes;
  const toml::array* entries = table.get_array("sizes");
  if (entries == nullptr) return sizes;
  for (const toml::node& entry : *entries) {
    const toml::array* pair = entry.as_array();
    if (pair == nullptr || pair->size() != 2 || !(*pair)[0].is_integer() || !(*pair)[1].is_number()) {
      table.report_error("sizes", "expected a list of [payload bytes, weight] pairs");
      return {};
    }
    const auto payload_bytes = (*pair)[0].value_or<std::int64_t>(-1);
    const double weight = (*pair)[1].value_or(-1.0);
    if (payload_bytes < 0 || payload_bytes > max_bytes) {
      table.report_error(
          "sizes", fmt::format("payload size {} is out of range 0 to {} (64 MiB, or half of the smaller "
                               "queue limit)",
                               payload_bytes, max_bytes));
    } else if (!(weight >= 0 && weight <= 1e12)) {
      table.report_error("sizes", fmt::format("weight {} is out of range 0 to 1e12", weight));
    } else if (weight > 0) {
      sizes.push_back({static_cast<std::size_t>(payload_bytes), weight});
    }
  }
  if (sizes.empty()) table.report_error("sizes", "needs a size with a positive weight");
  return sizes;
}

BurstSpec read_burst(const TomlTable& table) {
  table.require_keys({"period_s", "duty", "factor"});
  return {.period = read_seconds(table, "period_s", 1e-3, kMaxSeconds, 1),
          .duty = table.get_number("duty", 0, 1).value_or(0),
          .factor = table.get_number("factor", 0, 1e6).value_or(1)};
}

int count_channels(const TrafficSpec& traffic) {
  if (traffic.pattern == TrafficPattern::client_write) return kClientWriteChannelCount;
  return traffic.has_source_groups() ? 2 : 1;
}

TrafficSpec read_traffic(const TomlTable& table, const Workload& workload) {
  table.require_keys({"name", "pattern", "sizes"});
  require_one_of(table, "rate_per_daemon", "concurrency");
  const std::uint32_t daemon_count = workload.cluster.daemon_count;
  const std::size_t smaller_limit =
      std::min(workload.application.send_queue_limit_bytes, workload.application.inbox_limit_bytes);
  const std::int64_t max_bytes = std::min(kMaxPayloadBytes, static_cast<std::int64_t>(smaller_limit / 2));
  const double warmup_start = -to_seconds(workload.warmup);

  TrafficSpec traffic;
  traffic.name = table.get_string("name").value_or("");
  traffic.pattern = read_enumerator<TrafficPattern>(
      table, "pattern", {"replicate", "request_reply", "one_way", "client_write"});
  const bool is_replicate = traffic.pattern == TrafficPattern::replicate;
  const std::uint32_t max_fanout = is_replicate ? workload.cluster.peers_per_daemon : 1;
  traffic.fanout = read_count(table, "fanout", 1, max_fanout, std::min(2U, max_fanout));
  const bool is_client_write = traffic.pattern == TrafficPattern::client_write;
  const std::uint32_t max_replica_count = is_client_write ? workload.cluster.peers_per_daemon : 0;
  traffic.replica_count = read_count(table, "replicas", std::min(1U, max_replica_count), max_replica_count,
                                     std::min(2U, max_replica_count));
  const std::uint32_t copy_count = std::max(traffic.fanout, traffic.replica_count);
  traffic.required_count = read_count(table, "required", 1, copy_count, copy_count);
  traffic.rate_per_daemon = table.get_number("rate_per_daemon", 0, kMaxRate).value_or(0);
  traffic.concurrency = read_count(table, "concurrency", 1, 1000000, 0);
  traffic.sizes = read_sizes(table, max_bytes);
  traffic.reply_bytes =
      static_cast<std::size_t>(table.get_integer("reply_bytes", 0, max_bytes).value_or(128));
  traffic.source_count = read_count(table, "sources", 1, daemon_count, daemon_count);
  traffic.target_count = read_count(table, "targets", traffic.fanout, daemon_count, daemon_count);
  traffic.daemon_skew = table.get_number("daemon_skew", 0, kMaxSkew).value_or(0);
  traffic.peer_skew = table.get_number("peer_skew", 0, kMaxSkew).value_or(0);
  traffic.has_failover = table.get_boolean("failover").value_or(false);
  if (traffic.has_failover && traffic.pattern == TrafficPattern::one_way)
    table.report_error("failover", "cannot be combined with the pattern one_way, which has no reply");
  traffic.has_hedging = table.get_boolean("hedging").value_or(traffic.has_failover);
  if (traffic.has_hedging && !traffic.has_failover) table.report_error("hedging", "needs failover = true");
  // The library's rejections take sequence numbers of the highest channel, which the checker cannot see.
  traffic.channel =
      static_cast<Channel>(read_count(table, "channel", 0, kChannelCount - 1 - count_channels(traffic), 0));
  traffic.start_time =
      read_seconds(table, "start_s", warmup_start, to_seconds(workload.duration), warmup_start);
  traffic.stop_time =
      std::min(workload.duration,
               read_seconds(table, "stop_s", to_seconds(traffic.start_time), kMaxSeconds, kMaxSeconds));
  if (table.has_key("burst")) {
    traffic.burst = read_burst(table.get_table("burst"));
    if (traffic.concurrency > 0) table.report_error("burst", "cannot be combined with concurrency");
  }
  if (std::ranges::count(workload.traffic, traffic.name, &TrafficSpec::name) > 0 && table.has_key("name")) {
    table.report_error("name", "an earlier [[traffic]] has the same name");
  }
  return traffic;
}

// Gives each channel a maximum that carries its traffic, and raises a queue limit that cannot hold those.
void fit_channel_maxima(const std::vector<TrafficSpec>& streams, ApplicationSpec& application) {
  std::vector<std::size_t> maxima(kChannelCount);
  for (const TrafficSpec& traffic : streams) {
    const int hop_count = count_channels(traffic);
    for (int hop = 0; hop < hop_count; ++hop) {
      std::size_t& max_bytes = maxima[traffic.channel + hop];
      max_bytes = std::max(max_bytes, traffic.reply_bytes);
      if (2 * hop >= hop_count) continue;  // These carry only replies.
      for (const WeightedSize& size : traffic.sizes) max_bytes = std::max(max_bytes, size.payload_bytes);
    }
  }
  const auto defaults =
      flow::derive_message_limits(std::min(application.send_queue_limit_bytes, application.inbox_limit_bytes),
                                  kMaxPayloadBytes)
          .payload_bytes;
  if (std::ranges::equal(maxima, defaults, std::less_equal())) return;
  for (std::size_t& max_bytes : maxima) max_bytes = std::max<std::size_t>(max_bytes, defaults.back());
  // The cluster map uses channel 0.
  maxima[0] = std::max(maxima[0], std::min<std::size_t>(defaults[0], 1 << 20));
  for (std::size_t* limit_bytes : {&application.send_queue_limit_bytes, &application.inbox_limit_bytes})
    *limit_bytes = flow::get_sufficient_limit(*limit_bytes, kMaxPayloadBytes, maxima);
  application.channel_max_message_bytes = std::move(maxima);
}

PinSpec read_pin(const TomlTable& table, const Workload& workload) {
  table.require_keys({"traffic", "role", "cores"});
  std::vector<std::string_view> names;
  std::ranges::transform(workload.traffic, std::back_inserter(names), &TrafficSpec::name);
  const std::uint32_t core_count = read_count(table, "cores", 1, kMaxDispatchThreadCount, 1);
  return {
      .stream_index = read_enumerator<std::uint32_t>(table, "traffic", names),
      .applies_to_targets = table.get_choice("role", {"sources", "targets"}) == "targets",
      .core_count = core_count,
      .dispatch_thread_count = read_count(table, "dispatch_threads", 1, kMaxDispatchThreadCount, core_count)};
}

MonitorTrafficSpec read_monitor_traffic(const TomlTable& table) {
  const MonitorTrafficSpec traffic{
      .preload_mib = table.get_number("preload_mib", 0, 1 << 20).value_or(0),
      .writes_per_second = table.get_number("writes_per_s", 0, kMaxRate).value_or(0),
      .reads_per_second = table.get_number("reads_per_s", 0, kMaxRate).value_or(0),
      .value_bytes = read_count(table, "value_bytes", 0, 16 * kMebibyte, 1024),
      .key_count = read_count(table, "keys", 1, 100000000, 10000),
      .key_skew = table.get_number("key_skew", 0, kMaxSkew).value_or(0),
      .lock_holder_count = read_count(table, "lock_holders", 0, 64, 0),
      .retained_log_mib = table.get_integer("retained_log_mib", 1, 4096),
      .max_retained_log_mib = table.get_integer("max_retained_log_mib", 1, 4096),
  };
  if (traffic.max_retained_log_mib &&
      traffic.retained_log_mib.value_or(INT64_MAX) > *traffic.max_retained_log_mib)
    table.report_error("max_retained_log_mib", "needs a retained_log_mib that is at most as large");
  if (traffic.preload_mib > 0 && traffic.value_bytes == 0)
    table.report_error("preload_mib", "needs a positive value_bytes");
  return traffic;
}

void check_fault_keys(const TomlTable& table, const FaultSpec& fault) {
  const FaultKind kind = fault.kind;
  const auto report_inapplicable = [&](std::string_view key) {
    table.report_error(key, fmt::format("this value does not apply to kind \"{}\"", to_string(kind)));
  };
  if (kind == FaultKind::pause || kind == FaultKind::slow_consumer || kind == FaultKind::slow ||
      needs_packet_filter(kind)) {
    table.require_keys({"duration_s"});
  }
  if ((is_mark_down(kind) || kind == FaultKind::kill || kind == FaultKind::drop_connections) &&
      fault.duration > Duration::zero()) {
    report_inapplicable("duration_s");
  }
  if (fault.is_one_way && kind != FaultKind::partition) report_inapplicable("one_way");
  if ((is_mark_down(kind) || kind == FaultKind::slow_consumer) && is_monitor_target(fault.target))
    report_inapplicable("target");
  if (fault.is_between_targets && kind != FaultKind::partition) report_inapplicable("between_targets");
  if (fault.includes_leader && !can_hit_monitors(fault)) report_inapplicable("with_leader");
  for (const char* key : {"handler_delay_ms", "packet_delay_ms"}) {
    if (table.has_key(key) && kind != FaultKind::slow) report_inapplicable(key);
  }
  for (const char* key : {"paths", "loss_percent", "symmetric"}) {
    if (table.has_key(key) && kind != FaultKind::bad_path) report_inapplicable(key);
  }
  if (fault.bad_path.loss_percent == 0) table.report_error("loss_percent", "must be positive");
  if (fault.is_rolling &&
      (fault.count == 0 || fault.repeat_period == Duration::zero() || is_role_target(fault.target)))
    table.report_error("rolling",
                       "needs count, repeat_every_s, and a target other than leader or sync_provider");
  if (kind == FaultKind::slow && fault.handler_delay + fault.packet_delay == Duration::zero())
    table.report_error("kind", "\"slow\" needs a positive handler_delay_ms or packet_delay_ms");
}

void check_fault_target(const TomlTable& table, const FaultSpec& fault, const ClusterSpec& cluster) {
  if (fault.target == FaultTarget::racks && cluster.hosts_per_rack == 0)
    table.report_error("target", "\"racks\" needs cluster.hosts_per_rack");
  if (fault.target == FaultTarget::zones && cluster.zone_count == 0)
    table.report_error("target", "\"zones\" needs cluster.zones");
  for (const char* key : {"between_targets", "with_leader", "handler_delay_ms"}) {
    if (table.has_key(key) && is_monitor_target(fault.target))
      table.report_error(key, "needs the target daemons, hosts, racks or zones");
  }
  if (!fault.is_between_targets) return;
  if (fault.count != 2 || count_domains(cluster, fault.target) < 2)
    table.report_error("between_targets", "needs count = 2, and a cluster with at least two such targets");
  if (fault.is_one_way || fault.includes_leader)
    table.report_error("between_targets", "cannot be combined with one_way or with_leader");
}

FaultSpec read_fault(const TomlTable& table, const Workload& workload) {
  table.require_keys({"at_s", "kind", "target"});
  FaultSpec fault{
      .start_time = read_seconds(table, "at_s", 0, to_seconds(workload.duration)),
      .kind = read_enumerator<FaultKind>(table, "kind", get_fault_kind_names()),
      .target = read_enumerator<FaultTarget>(
          table, "target", {"daemons", "hosts", "racks", "zones", "monitors", "leader", "sync_provider"}),
      .fraction = table.get_number("fraction", 0, 1).value_or(1),
      .count = read_count(table, "count", 1, 1000000, 0),
      .duration = read_seconds(table, "duration_s", 0, kMaxSeconds),
      .repeat_period = read_seconds(table, "repeat_every_s", 0, kMaxSeconds),
      .is_one_way = table.get_boolean("one_way").value_or(false),
      .is_between_targets = table.get_boolean("between_targets").value_or(false),
      .includes_leader = table.get_boolean("with_leader"),
      .handler_delay = read_delay(table, "handler_delay_ms"),
      .packet_delay = read_delay(table, "packet_delay_ms"),
      .bad_path = {.path_count = read_count(table, "paths", 1, 65536, BadPathSpec().path_count),
                   .loss_percent = table.get_number("loss_percent", 0, 100).value_or(100),
                   .is_symmetric = table.get_boolean("symmetric").value_or(false)},
      .is_rolling = table.get_boolean("rolling").value_or(false),
  };
  if (is_role_target(fault.target) && !table.has_key("count") && !table.has_key("fraction")) {
    fault.count = 1;
  } else {
    require_one_of(table, "count", "fraction");
  }
  if (fault.fraction == 0) table.report_error("fraction", "must be positive");
  if (fault.repeat_period > Duration::zero() &&
      to_seconds(workload.duration) > kMaxFaultRepetitions * to_seconds(fault.repeat_period)) {
    table.report_error("repeat_every_s", fmt::format("gives more than {} repetitions", kMaxFaultRepetitions));
  }
  check_fault_keys(table, fault);
  check_fault_target(table, fault, workload.cluster);
  return fault;
}

Result<Workload> read_workload(const TomlTable& root) {
  root.require_keys({"name", "duration_s", "cluster", "traffic"});
  Workload workload;
  workload.name = root.get_string("name").value_or("");
  workload.seed = static_cast<std::uint64_t>(root.get_integer("seed", 0, INT64_MAX).value_or(1));
  workload.warmup = read_seconds(root, "warmup_s", 0, kMaxSeconds, 3);
  workload.duration = read_seconds(root, "duration_s", 1e-3, kMaxSeconds, kMaxSeconds);
  workload.drain_time = read_seconds(root, "drain_s", 4, 3600, 30);
  workload.cluster = read_cluster(root.get_table("cluster"));
  workload.application = read_application(root.get_table("application"));
  if (root.has_key("network")) workload.network = read_network(root.get_table("network"));
  for (const TomlTable& table : root.get_table_array("traffic"))
    workload.traffic.push_back(read_traffic(table, workload));
  if (workload.traffic.empty() || workload.traffic.size() > kMaxStreamCount) {
    root.report_error("traffic", fmt::format("expected 1 to {} tables, found {}", kMaxStreamCount,
                                             workload.traffic.size()));
  }
  fit_channel_maxima(workload.traffic, workload.application);
  for (const TomlTable& table : root.get_table_array("pin"))
    workload.pins.push_back(read_pin(table, workload));
  if (root.has_key("monitor_traffic"))
    workload.monitor_traffic = read_monitor_traffic(root.get_table("monitor_traffic"));
  for (const TomlTable& table : root.get_table_array("fault"))
    workload.faults.push_back(read_fault(table, workload));
  SEQLINK_RETURN_IF_ERROR(root.finish());
  return workload;
}

}  // namespace

std::string_view to_string(FaultKind kind) { return get_fault_kind_names()[static_cast<std::size_t>(kind)]; }

bool Workload::needs_packet_relay() const {
  return network || std::ranges::any_of(
                        faults, [](const FaultSpec& fault) { return fault.packet_delay > Duration::zero(); });
}

Result<Workload> parse_workload(std::string_view text, std::string file_name) {
  return TomlTable::parse_text(text, std::move(file_name)).and_then(read_workload);
}

Result<Workload> load_workload(const std::filesystem::path& path) {
  return TomlTable::parse_file(path).and_then(read_workload);
}

}  // namespace seqlink::bench
