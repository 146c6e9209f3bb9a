#include "bench/run/orchestrator.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <numeric>
#include <sstream>

#include "bench/run/cpu_affinity.h"
#include "bench/run/fault_injector.h"
#include "bench/run/progress.h"
#include "check/monitor_load.h"
#include "common/result.h"

namespace seqlink::bench {
namespace {

using namespace std::chrono_literals;

// Start-up fails after this long without a new connection.
constexpr Duration kConnectTimeout = 60s;
constexpr Duration kExitTimeout = 60s;
constexpr Duration kMonitorCatchUpTimeout = 30s;
// Time for the signal to reach every daemon before the warm-up starts.
constexpr Duration kStartDelay = 100ms;
constexpr Duration kStartDelayPerDaemon = 100us;
// These order the last steps of different machines, which cannot tell each other that they have finished.
constexpr Duration kClockTolerance = 1s;
constexpr Duration kConfirmationTime = 3s;
constexpr Duration kMultiHostCatchUpTime = 6s;
constexpr Duration kRestartDelay = 1s;
constexpr std::uint32_t kStartWindowSizePerCore = 8;  // A smaller window leaves cores idle.
constexpr std::uint32_t kCoresPerRelayThread = 2;
constexpr std::uint32_t kStartProgressInterval = 500;

double to_milliseconds(Duration duration) { return 1e3 * to_seconds(duration); }

// Without those of pinned daemons.
std::uint32_t count_usable_cores() { return static_cast<std::uint32_t>(list_usable_cores().size()); }

bool has_trimmed_log(const MonitorStatus& status) { return status.log_base_index > 0; }

Duration sum_cpu_time(std::span<ClusterProcess* const> processes) {
  Duration total{};
  for (const ClusterProcess* process : processes) total += process->process->get_cpu_time();
  return total;
}

std::uint64_t get_peak_resident_bytes(std::span<ClusterProcess* const> processes) {
  std::uint64_t peak = 0;
  for (const ClusterProcess* process : processes)
    peak = std::max(peak, process->process->get_peak_resident_bytes());
  return peak;
}

// Returns Tcp.OutSegs of this network namespace, which counts TCP's own acks too.
double read_sent_segment_count() {
  std::ifstream file("/proc/net/snmp");
  for (std::string names, values; std::getline(file, names) && std::getline(file, values);) {
    std::istringstream name_stream(names);
    std::istringstream value_stream(values);
    for (std::string name, value; name_stream >> name && value_stream >> value;) {
      if (name == "OutSegs") return std::stod(value);
    }
  }
  return 0;
}

struct CpuTicks {
  std::uint64_t total = 0;
  std::uint64_t idle = 0;
};

// Of the whole machine. Stolen time is not idle.
CpuTicks read_cpu_ticks() {
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  std::array<std::uint64_t, 8> fields{};  // user, nice, system, idle, iowait, irq, softirq, steal
  for (std::uint64_t& field : fields) file >> field;
  return {std::reduce(fields.begin(), fields.end()), fields[3] + fields[4]};
}

std::uint32_t count_spare_peers(const ClusterSpec& cluster, const TrafficSpec& traffic) {
  if (!traffic.has_failover || traffic.target_count < cluster.daemon_count) return 0;
  const std::uint32_t min_peer_count = cluster.peers_per_daemon - 1;  // See Topology.
  return min_peer_count - std::min(min_peer_count, std::max(traffic.fanout, traffic.replica_count));
}

check::RunManifest make_manifest(const RunConfig& config, TimePoint start_time) {
  const Workload& workload = config.workload;
  const char* security = config.security == Security::crc ? "crc" : "encrypted";
  check::RunManifest manifest{
      .workload = workload.name,
      .transport = config.transport,
      .security = config.transport == kDefaultTransport ? security : "none",
      .rate_scale = config.rate_scale,
      .seed = workload.seed,
      .daemon_count = workload.cluster.daemon_count,
      .session_count = Topology(workload.cluster, workload.seed).get_session_count(),
      .monitor_count = workload.cluster.monitor_count,
      .send_queue_limit_bytes = workload.application.send_queue_limit_bytes,
      .inbox_limit_bytes = workload.application.inbox_limit_bytes,
      .has_monitor_traffic = workload.monitor_traffic && workload.cluster.monitor_count > 0,
      .start_unix_s = check::to_unix_seconds(start_time),
      .duration_s = to_seconds(workload.duration),
      .host_index = config.placement.host_index,
      .core_count = count_usable_cores(),
      .local_daemons = list_local_indexes(config.placement.daemons),
      .local_monitors = list_local_indexes(config.placement.monitors),
  };
  for (const TrafficSpec& traffic : workload.traffic) {
    manifest.traffic_names.push_back(traffic.name);
    manifest.spare_peer_counts.push_back(count_spare_peers(workload.cluster, traffic));
    manifest.required_replica_counts.push_back(traffic.required_count);
  }
  for (const ProcessPlacement& daemon : config.placement.daemons)
    manifest.core_count += daemon.pinned_cores.size();
  return manifest;
}

class Orchestrator {
 public:
  Orchestrator(const RunConfig& config, LocalCluster& cluster) : config_(config), cluster_(cluster) {}

  Result<RunOutcome> run() {
    loop_.set_child_exit_handler([this] { return reap_processes(); });
    SEQLINK_RETURN_IF_ERROR(create_packet_relay());
    SEQLINK_RETURN_IF_ERROR(create_monitor_clients());
    injector_.emplace(config_, cluster_, loop_, monitor_client_.get(), relay_.get());
    SEQLINK_RETURN_IF_ERROR(config_.placement.is_multi_host ? start_at_given_time() : start_when_connected());
    SEQLINK_RETURN_IF_ERROR(run_load());
    SEQLINK_RETURN_IF_ERROR(drain_daemons());
    cluster_.set_phase(Phase::exiting);
    SEQLINK_RETURN_IF_ERROR(wait_for_exit(cluster_.get_local_daemons()));
    SEQLINK_RETURN_IF_ERROR(stop_monitors());
    if (relay_) outcome_.measurements["network"] = relay_->get_statistics();
    return std::move(outcome_);
  }

 private:
  [[nodiscard]] TimePoint get_end_time() const { return start_time_ + config_.workload.duration; }

  Result<void> create_packet_relay() {
    if (!config_.workload.needs_packet_relay()) return {};
    return PacketRelay::create(config_.workload, config_.placement,
                               std::max(1U, count_usable_cores() / kCoresPerRelayThread))
        .map([this](std::unique_ptr<PacketRelay> relay) { relay_ = std::move(relay); });
  }

  Result<void> create_monitor_clients() {
    if (cluster_.get_monitors().empty() ||
        (!config_.placement.has_client && cluster_.get_local_monitors().empty()))
      return {};
    const Result<ProcessConfig> client_config = cluster_.make_client_config();
    SEQLINK_RETURN_IF_ERROR(client_config);
    auto client = MonitorClient::create(*client_config);
    SEQLINK_RETURN_IF_ERROR(client);
    monitor_client_ = std::move(*client);
    if (!config_.placement.has_client) return {};

    const MonitorTrafficSpec traffic = config_.workload.monitor_traffic.value_or(MonitorTrafficSpec());
    auto load = check::MonitorLoad::create({.history_directory = config_.history_directory,
                                            .client_name = client_config->messenger.name,
                                            .credentials = client_config->messenger.credentials,
                                            .monitor_addresses = client_config->messenger.peer_addresses,
                                            .seed = config_.workload.seed,
                                            .preload_mib = traffic.preload_mib,
                                            .writes_per_s = traffic.writes_per_second,
                                            .reads_per_s = traffic.reads_per_second,
                                            .value_bytes = traffic.value_bytes,
                                            .key_count = traffic.key_count,
                                            .key_skew = traffic.key_skew,
                                            .lock_holder_count = traffic.lock_holder_count});
    SEQLINK_RETURN_IF_ERROR(load);
    monitor_load_ = std::move(*load);
    return {};
  }

  // Runs events, and so notices signals, until the blocking `function` returns.
  Result<void> run_blocking_call(std::function<Result<void>()> function) {
    const auto is_done = std::make_shared<bool>(false);
    loop_.run_in_background<Result<void>>(std::move(function), [is_done](Result<void> result) {
      *is_done = true;
      return result;
    });
    SEQLINK_RETURN_IF_ERROR(loop_.run_until([&] { return *is_done; }, TimePoint::max()));
    return {};
  }

  Result<void> preload_store() {
    const std::optional<MonitorTrafficSpec>& traffic = config_.workload.monitor_traffic;
    if (!monitor_load_ || !traffic || traffic->preload_mib == 0) return {};
    print_progress(fmt::format("writing {} MiB to the monitors", traffic->preload_mib));
    SEQLINK_RETURN_IF_ERROR(run_blocking_call([this] { return monitor_load_->preload_store(); }));
    if (!traffic->max_retained_log_mib ||
        2 * static_cast<double>(*traffic->max_retained_log_mib) > traffic->preload_mib)
      return {};
    return wait_for_trimmed_logs();
  }

  // A monitor trims its log only after a flush of its store. Until then, a wiped one could copy that log.
  Result<void> wait_for_trimmed_logs() {
    const Result<bool> is_trimmed = loop_.run_until(
        [this] {
          const auto statuses = monitor_client_->get_monitor_statuses();
          return statuses && std::ranges::all_of(*statuses, has_trimmed_log);
        },
        Clock::now() + kMonitorCatchUpTimeout);
    SEQLINK_RETURN_IF_ERROR(is_trimmed);
    if (*is_trimmed) return {};
    return make_error(ErrorCode::timed_out,
                      fmt::format("a monitor had not trimmed its log {} s after the preload",
                                  to_seconds(kMonitorCatchUpTimeout)));
  }

  Result<void> start_processes(std::span<ClusterProcess* const> processes) {
    for (ClusterProcess* process : processes) {
      SEQLINK_RETURN_IF_ERROR(start_process(*process));
      SEQLINK_RETURN_IF_ERROR(loop_.run_until(Clock::now()));
    }
    return {};
  }

  // Bounds the daemons that are still connecting to earlier ones, so that a cluster on one machine starts
  // without the CPU overload that `--start-all-at-once` tests.
  Result<void> start_daemons_in_window() {
    const Topology topology(config_.workload.cluster, config_.workload.seed);
    const std::span<ClusterProcess> daemons = cluster_.get_daemons();
    const std::uint32_t window_size = kStartWindowSizePerCore * count_usable_cores();
    for (std::uint32_t index = 0; index < daemons.size(); ++index) {
      if (index >= window_size) {
        const std::uint32_t oldest_index = index - window_size;
        const std::vector<std::uint32_t> peers = topology.get_peers(oldest_index);
        const auto earlier_peer_count = std::ranges::lower_bound(peers, oldest_index) - peers.begin();
        const Result<bool> is_connected = loop_.run_until(
            [&] { return daemons[oldest_index].slot->connected_peer_count >= earlier_peer_count; },
            Clock::now() + kConnectTimeout);
        SEQLINK_RETURN_IF_ERROR(is_connected);
        if (!*is_connected)
          return make_error(ErrorCode::timed_out,
                            fmt::format("{} did not connect to its peers", get_daemon_name(oldest_index)));
      }
      SEQLINK_RETURN_IF_ERROR(start_process(daemons[index]));
      if ((index + 1) % kStartProgressInterval == 0)
        print_progress(fmt::format("{} daemons started", index + 1));
    }
    return {};
  }

  Result<void> start_when_connected() {
    const ClusterSpec& spec = config_.workload.cluster;
    const std::uint64_t session_count = Topology(spec, config_.workload.seed).get_session_count();
    print_progress(fmt::format("starting {} monitors and {} daemons with {} sessions", spec.monitor_count,
                               spec.daemon_count, session_count));
    const TimePoint launch_time = Clock::now();
    cluster_.set_phase(Phase::connecting);
    SEQLINK_RETURN_IF_ERROR(start_processes(cluster_.get_local_monitors()));
    SEQLINK_RETURN_IF_ERROR(config_.should_start_all_at_once ? start_processes(cluster_.get_local_daemons())
                                                             : start_daemons_in_window());
    SEQLINK_RETURN_IF_ERROR(wait_for_sessions(session_count));
    outcome_.measurements["cold_start_ms"] = to_milliseconds(Clock::now() - launch_time);
    outcome_.measurements["cold_start_cpu_s"] = to_seconds(sum_cpu_time(cluster_.get_local_daemons()));
    print_progress(
        fmt::format("all sessions connected after {:.1f} s", to_seconds(Clock::now() - launch_time)));
    if (config_.idle_time > Duration::zero()) SEQLINK_RETURN_IF_ERROR(measure_idle_daemons());
    SEQLINK_RETURN_IF_ERROR(preload_store());
    return set_start_time(Clock::now() + kStartDelay + kStartDelayPerDaemon * spec.daemon_count);
  }

  Result<void> start_at_given_time() {
    const Duration remaining_time = *config_.warmup_start_time - Clock::now();
    print_progress(fmt::format("starting {} monitors and {} daemons, {:.1f} s {} the start time",
                               cluster_.get_local_monitors().size(), cluster_.get_local_daemons().size(),
                               std::abs(to_seconds(remaining_time)),
                               remaining_time > Duration::zero() ? "before" : "after"));
    SEQLINK_RETURN_IF_ERROR(set_start_time(*config_.warmup_start_time));
    SEQLINK_RETURN_IF_ERROR(loop_.run_until(Clock::now()));  // Replays the faults that this machine missed.
    if (Clock::now() >= get_end_time() + config_.placement.drain_time) return {};
    SEQLINK_RETURN_IF_ERROR(start_processes(cluster_.get_local_monitors()));
    SEQLINK_RETURN_IF_ERROR(start_processes(cluster_.get_local_daemons()));
    return remaining_time > Duration::zero() ? preload_store() : Result<void>();
  }

  Result<void> wait_for_sessions(std::uint64_t session_count) {
    const auto count_sessions = [&] {
      std::uint64_t end_count = 0;
      for (const ClusterProcess* daemon : cluster_.get_local_daemons())
        end_count += daemon->slot->connected_peer_count;
      return end_count / 2;
    };
    std::uint64_t previous_count = 0;
    for (TimePoint deadline = Clock::now() + kConnectTimeout; Clock::now() < deadline;) {
      const Result<bool> is_connected =
          loop_.run_until([&] { return count_sessions() == session_count; }, Clock::now() + 2s);
      SEQLINK_RETURN_IF_ERROR(is_connected);
      if (*is_connected) return {};
      const std::uint64_t count = count_sessions();
      print_progress(fmt::format("{} of {} sessions connected", count, session_count));
      if (std::exchange(previous_count, count) != count) deadline = Clock::now() + kConnectTimeout;
    }
    return make_error(ErrorCode::timed_out,
                      fmt::format("only {} of {} sessions connected", previous_count, session_count));
  }

  Result<void> measure_idle_daemons() {
    const auto daemons = cluster_.get_local_daemons();
    const Duration cpu_time = sum_cpu_time(daemons);
    const TimePoint time = Clock::now();
    SEQLINK_RETURN_IF_ERROR(loop_.run_until(time + config_.idle_time));
    const double cores = to_seconds(sum_cpu_time(daemons) - cpu_time) / to_seconds(Clock::now() - time);
    outcome_.measurements["idle_cores_per_daemon"] = cores / static_cast<double>(daemons.size());
    outcome_.measurements["idle_max_rss_bytes"] = get_peak_resident_bytes(daemons);
    return {};
  }

  Result<void> set_start_time(TimePoint warmup_start_time) {
    start_time_ = warmup_start_time + config_.workload.warmup;
    cluster_.get_control_header().start_time = start_time_;
    if (relay_) relay_->set_start_time(start_time_);
    cluster_.set_phase(Phase::running);
    injector_->schedule_faults(start_time_);
    return check::write_manifest(config_.history_directory, make_manifest(config_, start_time_));
  }

  Result<void> run_load() {
    const TimePoint warmup_start_time = start_time_ - config_.workload.warmup;
    if (monitor_load_)
      monitor_load_->start_traffic(std::max(Clock::now(), warmup_start_time), get_end_time());
    // Each daemon publishes its counts once a second, at its own offset below 950 ms.
    schedule_progress(
        start_time_ +
            std::chrono::ceil<std::chrono::seconds>(std::max(Clock::now(), warmup_start_time) - start_time_) +
            1000ms,
        0);
    SEQLINK_RETURN_IF_ERROR(loop_.run_until(start_time_));
    const auto monitors = cluster_.get_local_monitors();
    const Duration monitor_cpu_time = sum_cpu_time(monitors);
    const double segment_count = read_sent_segment_count();
    SEQLINK_RETURN_IF_ERROR(record_machine_load());
    outcome_.measurements["tcp_segments_per_s"] =
        std::round((read_sent_segment_count() - segment_count) / to_seconds(config_.workload.duration));
    if (!monitors.empty()) {
      outcome_.measurements["monitor_cores"] =
          to_seconds(sum_cpu_time(monitors) - monitor_cpu_time) / to_seconds(config_.workload.duration);
      outcome_.measurements["monitor_max_rss_bytes"] = get_peak_resident_bytes(monitors);
    }
    SEQLINK_RETURN_IF_ERROR(loop_.run_until([&] { return !injector_->is_busy(); }, TimePoint::max()));
    if (const Duration time = injector_->get_max_mark_down_commit_time(); time > Duration::zero()) {
      outcome_.measurements["max_mark_down_commit_ms"] = to_milliseconds(time);
    }
    return {};
  }

  // Runs events until the end of the measured interval.
  Result<void> record_machine_load() {
    check::LoadRecord load{.host_index = config_.placement.host_index};
    for (CpuTicks ticks = read_cpu_ticks(); Clock::now() < get_end_time();) {
      const auto second = std::chrono::floor<std::chrono::seconds>(Clock::now() - start_time_);
      SEQLINK_RETURN_IF_ERROR(loop_.run_until(std::min(start_time_ + second + 1s, get_end_time())));
      const CpuTicks previous = std::exchange(ticks, read_cpu_ticks());
      if (ticks.total <= previous.total || ticks.idle < previous.idle) continue;
      const std::uint64_t idle_percent = 100 * (ticks.idle - previous.idle) / (ticks.total - previous.total);
      load.busy_percents[static_cast<std::uint32_t>(second.count())] =
          static_cast<std::uint32_t>(100 - std::min<std::uint64_t>(100, idle_percent));
    }
    return check::write_load(config_.history_directory, load);
  }

  void schedule_progress(TimePoint time, std::uint64_t previous_count) {
    if (time > get_end_time() || cluster_.get_local_daemons().empty()) return;
    loop_.schedule_event(time, [=, this] {
      std::uint64_t completed_count = 0;
      std::uint64_t refused_count = 0;
      std::uint64_t reset_count = 0;
      for (const ClusterProcess* daemon : cluster_.get_local_daemons()) {
        completed_count += daemon->slot->completed_operation_count;
        refused_count += daemon->slot->refused_operation_count;
        reset_count += daemon->slot->reset_operation_count;
      }
      print_progress(fmt::format("{:7.1f} s  {:>9} operations completed (+{}), {} refused, {} reset",
                                 std::floor(to_seconds(time - start_time_)), completed_count,
                                 completed_count - previous_count, refused_count, reset_count));
      schedule_progress(time + 1s, completed_count);
      return Result<void>();
    });
  }

  Result<void> complete_phase(Phase phase, TimePoint deadline) {
    cluster_.set_phase(phase);
    const auto is_pending = [&](const ClusterProcess* daemon) {
      return daemon->process->is_running() && daemon->slot->completed_phase != phase;
    };
    const auto daemons = cluster_.get_local_daemons();
    const Result<bool> is_complete =
        loop_.run_until([&] { return std::ranges::none_of(daemons, is_pending); }, deadline);
    SEQLINK_RETURN_IF_ERROR(is_complete);
    if (!*is_complete) {
      print_warning(fmt::format("{} daemons still have {}", std::ranges::count_if(daemons, is_pending),
                                phase == Phase::draining ? "unfinished operations" : "unconfirmed messages"));
    }
    return {};
  }

  Result<void> drain_daemons() {
    print_progress("draining");
    const TimePoint close_time = get_end_time() + config_.placement.drain_time;
    SEQLINK_RETURN_IF_ERROR(complete_phase(Phase::draining, close_time - kConfirmationTime));
    SEQLINK_RETURN_IF_ERROR(complete_phase(Phase::confirming, close_time - kClockTolerance));
    if (!config_.placement.is_multi_host) return {};
    SEQLINK_RETURN_IF_ERROR(loop_.run_until(close_time - kClockTolerance));
    cluster_.set_phase(Phase::closing);
    return loop_.run_until(close_time);
  }

  Result<void> wait_for_exit(std::span<ClusterProcess* const> processes) {
    const auto is_running = [](const ClusterProcess* process) { return process->process->is_running(); };
    SEQLINK_RETURN_IF_ERROR(loop_.run_until([&] { return std::ranges::none_of(processes, is_running); },
                                            Clock::now() + kExitTimeout));
    for (const ClusterProcess* process : processes) {
      if (!is_running(process)) continue;
      add_process_failure(
          fmt::format("{} did not exit within {} s", process->process->get_name(), to_seconds(kExitTimeout)));
      process->process->kill_and_wait();
    }
    return {};
  }

  Result<void> stop_monitors() {
    const bool is_multi_host = config_.placement.is_multi_host;
    if (monitor_load_) {
      SEQLINK_RETURN_IF_ERROR(run_blocking_call([=, this] {
        monitor_load_->finish_traffic(is_multi_host ? kMultiHostCatchUpTime - 2 * kClockTolerance
                                                    : kMonitorCatchUpTimeout);
        return Result<void>();
      }));
    }
    if (is_multi_host && !cluster_.get_local_monitors().empty()) {
      SEQLINK_RETURN_IF_ERROR(
          loop_.run_until(get_end_time() + config_.placement.drain_time + kMultiHostCatchUpTime));
    }
    // A monitor that stops in order flushes its store. After SIGKILL, the latest writes are only in its log.
    for (const ClusterProcess* monitor : cluster_.get_local_monitors())
      monitor->process->send_signal(SIGTERM);
    SEQLINK_RETURN_IF_ERROR(wait_for_exit(cluster_.get_local_monitors()));
    cluster_.dump_monitors();
    return {};
  }

  Result<void> reap_processes() {
    for (const auto processes : {cluster_.get_local_monitors(), cluster_.get_local_daemons()}) {
      if (!has_ended_child()) break;
      for (ClusterProcess* process : processes) {
        const Result<void> status = process->process->check_exit_status(false);
        if (status) continue;
        const Phase phase = cluster_.get_control_header().phase;
        if (phase < Phase::running) return status;
        add_process_failure(status.error().message);
        // Between machines, a fault from outside may have ended it, so it is restarted like a service.
        if (config_.placement.is_multi_host) {
          loop_.schedule_event(Clock::now() + kRestartDelay, [this, process] {
            return cluster_.get_control_header().phase < Phase::closing ? start_process(*process)
                                                                        : Result<void>();
          });
        } else if (process->slot != nullptr) {
          process->slot->is_dead = true;
        }
      }
    }
    return {};
  }

  void add_process_failure(std::string text) {
    print_warning(text);
    outcome_.process_failures.push_back(std::move(text));
    outcome_.failure_times_unix_s.push_back(check::to_unix_seconds(Clock::now()));
  }

  const RunConfig& config_;
  LocalCluster& cluster_;
  std::unique_ptr<PacketRelay> relay_;
  std::unique_ptr<MonitorClient> monitor_client_;
  std::unique_ptr<check::MonitorLoad> monitor_load_;
  std::optional<FaultInjector> injector_;
  EventLoop loop_;  // Its destructor waits for background calls, which use the members above.
  TimePoint start_time_;
  RunOutcome outcome_{.measurements = check::Report::object()};
};

}  // namespace

Result<RunOutcome> run_workload(const RunConfig& config) {
  const auto cluster = LocalCluster::create(config);
  SEQLINK_RETURN_IF_ERROR(cluster);
  return Orchestrator(config, **cluster).run();
}

}  // namespace seqlink::bench
