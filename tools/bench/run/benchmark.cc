#include "bench/run/benchmark.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "bench/run/cpu_affinity.h"
#include "bench/run/event_loop.h"
#include "bench/run/network.h"
#include "bench/run/orchestrator.h"
#include "bench/run/progress.h"
#include "bench/run/rate_search.h"
#include "bench/run/system_limits.h"
#include "bench/workload/fault_plan.h"
#include "bench/workload/traffic_plan.h"
#include "check/manifest.h"
#include "cli/standard_streams.h"
#include "common/file.h"
#include "common/result.h"

namespace seqlink::bench {
namespace {

namespace fs = std::filesystem;

constexpr int kExitViolation = 1;

bool has_fault(const Workload& workload, bool (*matches_kind)(FaultKind)) {
  return std::ranges::any_of(workload.faults, matches_kind, &FaultSpec::kind);
}

bool has_fault_kind(const Workload& workload, FaultKind kind) {
  return std::ranges::count(workload.faults, kind, &FaultSpec::kind) > 0;
}

Result<void> check_directory_is_empty(std::string_view option, const fs::path& directory) {
  if (!fs::exists(directory) || (fs::is_directory(directory) && fs::is_empty(directory))) return {};
  return make_error(ErrorCode::already_exists,
                    fmt::format("{} {} is not an empty directory", option, directory.string()));
}

Result<RunConfig> load_run_config(const BenchOptions& options) {
  auto workload = load_workload(options.workload_path);
  SEQLINK_RETURN_IF_ERROR(workload);
  auto text = read_file(options.workload_path);
  SEQLINK_RETURN_IF_ERROR(text);
  workload->seed = options.seed.value_or(workload->seed);
  workload->cluster.monitor_count = options.monitor_count.value_or(workload->cluster.monitor_count);
  if (!options.previous_program_directory.empty()) add_rolling_restart(*workload);
  if (options.transport != kDefaultTransport) {
    if (!workload->faults.empty() || options.monitor_count.value_or(0) > 0 ||
        std::ranges::count(workload->traffic, TrafficPattern::client_write, &TrafficSpec::pattern) > 0) {
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("--transport {} supports neither faults nor monitors nor client_write",
                                    options.transport));
    }
    workload->cluster.monitor_count = 0;
  }
  const Topology topology(workload->cluster, workload->seed);
  for (std::uint32_t index = 0; index < workload->traffic.size(); ++index) {
    if (TrafficPlan(*workload, topology, index).get_source_count() > 0) continue;
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("{}: traffic \"{}\": no daemon has fanout = {} peers among its targets",
                                  options.workload_path.string(), workload->traffic[index].name,
                                  workload->traffic[index].fanout));
  }
  return RunConfig{.workload_text = std::move(*text),
                   .workload = std::move(*workload),
                   .rate_scale = options.rate_scale,
                   .transport = options.transport,
                   .security = options.security == "crc" ? Security::crc : Security::encrypted,
                   .idle_time = to_duration(options.idle_seconds),
                   .should_start_all_at_once = options.should_start_all_at_once,
                   .previous_program_directory = options.previous_program_directory};
}

ResourceNeeds estimate_resource_needs(const RunConfig& config) {
  constexpr std::uint64_t kSpareDescriptorCount = 64;
  constexpr std::uint64_t kThreadsPerMessenger = 3;
  constexpr std::uint64_t kThreadsPerMonitor = 16;
  constexpr std::uint64_t kPrivateBytesPerDaemon = 2 << 20;
  constexpr std::uint64_t kBytesPerSocket = 8 << 10;
  const ClusterSpec& cluster = config.workload.cluster;
  const ApplicationSpec& application = config.workload.application;
  const std::uint64_t daemon_count = list_local_indexes(config.placement.daemons).size();
  const std::uint64_t monitor_count = list_local_indexes(config.placement.monitors).size();
  const std::uint64_t messenger_count = cluster.monitor_count > 0 ? 2 : 1;
  const std::uint64_t threads_per_daemon = 1 + messenger_count * kThreadsPerMessenger +
                                           application.sender_thread_count +
                                           (application.lock_hold_time > Duration::zero() ? 1 : 0);
  // During a rebind, a session has both its old and its new connection. One monitor may serve every daemon.
  const std::uint64_t connections_per_daemon = 2 * std::uint64_t{cluster.peers_per_daemon};
  const std::uint64_t connections_per_monitor = monitor_count > 0 ? cluster.daemon_count : 0;
  const std::uint64_t socket_count = daemon_count * (cluster.peers_per_daemon + 2 * messenger_count);
  return {.descriptors_per_process =
              std::max(connections_per_daemon, connections_per_monitor) + kSpareDescriptorCount,
          .thread_count = daemon_count * threads_per_daemon + monitor_count * kThreadsPerMonitor,
          .socket_count = socket_count,
          .outgoing_connections_per_address = connections_per_daemon,
          .memory_bytes = daemon_count * kPrivateBytesPerDaemon + socket_count * kBytesPerSocket};
}

// Keeps the logs for diagnosis, and removes the data directories, which can be large.
void keep_logs(const fs::path& run_directory) {
  std::error_code ignored;
  fs::remove_all(run_directory / "data", ignored);
  print_progress(fmt::format("the processes' logs are in {}", (run_directory / "logs").string()));
}

// The processes of a killed command end after it, and hold their data directories' locks until then.
Result<void> wait_for_previous_processes(const fs::path& run_directory) {
  constexpr auto kTimeout = std::chrono::seconds(10);
  const TimePoint deadline = Clock::now() + kTimeout;
  std::error_code ignored;  // The directory is missing until a process has started.
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(run_directory / "data", ignored)) {
    // A daemon locks its directory, and a monitor a file in its directory.
    const FileDescriptor file(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    while (::flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
      if (Clock::now() >= deadline) {
        return make_error(ErrorCode::already_exists,
                          fmt::format("{} is still locked after {} s: is this --host-index already running?",
                                      entry.path().string(), kTimeout.count()));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }
  return {};
}

Result<int> run_on_one_of_many_hosts(const BenchOptions& options, RunConfig config) {
  if (config.workload.needs_packet_relay() || has_fault_kind(config.workload, FaultKind::power_loss) ||
      has_fault(config.workload, is_path_fault)) {
    return make_error(ErrorCode::invalid_argument,
                      "--hosts supports neither [network] nor packet_delay_ms nor power_loss, bad_path or "
                      "firewall_flush: inject them from outside");
  }
  auto placement = load_multi_host_placement(options.hosts_path, config.workload.cluster, options.host_index);
  SEQLINK_RETURN_IF_ERROR(placement);
  config.placement = std::move(*placement);
  SEQLINK_RETURN_IF_ERROR(reserve_pinned_cores(config.workload, config.placement));
  SEQLINK_RETURN_IF_ERROR(
      check_system_limits(raise_and_read_system_limits(), estimate_resource_needs(config)));
  if (has_fault_kind(config.workload, FaultKind::partition))
    print_warning("a multi-host run injects no partition faults");

  const TimePoint now = Clock::now();
  config.warmup_start_time = now + to_duration(options.start_unix_seconds - check::to_unix_seconds(now));
  config.run_directory = fs::absolute(options.data_directory) /
                         fmt::format("run-{:.0f}-host-{}", options.start_unix_seconds, options.host_index);
  config.history_directory = fs::absolute(options.history_directory);
  config.authority_directory = fs::absolute(options.credentials_directory);
  // An existing run directory means that this machine rejoins its run.
  if (!fs::exists(config.run_directory)) {
    SEQLINK_RETURN_IF_ERROR(check_directory_is_empty("--history", config.history_directory));
    if (now >= *config.warmup_start_time + config.workload.warmup + config.workload.duration) {
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("the run of --start-at {} has ended", options.start_unix_seconds));
    }
  }
  SEQLINK_RETURN_IF_ERROR(wait_for_previous_processes(config.run_directory));
  const Result<RunOutcome> outcome = run_workload(config);
  SEQLINK_RETURN_IF_ERROR(outcome);
  SEQLINK_RETURN_IF_ERROR(
      check::append_failures(config.history_directory,
                             {options.host_index, outcome->process_failures, outcome->failure_times_unix_s}));
  SEQLINK_RETURN_IF_ERROR(check::pack_history(config.history_directory));
  keep_logs(config.run_directory);
  print_progress(fmt::format("pass {} to `seqlink report`, with the histories of the other machines",
                             config.history_directory.string()));
  SEQLINK_RETURN_IF_ERROR(cli::write_standard_output(outcome->measurements.dump() + "\n"));
  return outcome->process_failures.empty() ? 0 : kExitViolation;
}

struct CheckedRun {
  check::Report report;
  int exit_status = 0;
};

// Runs in a temporary directory. If `should_keep_history` accepts the run, its history replaces that in
// options.history_directory.
Result<CheckedRun> run_and_check(const BenchOptions& options, RunConfig config,
                                 const std::function<bool(const CheckedRun&)>& should_keep_history) {
  const fs::path parent =
      options.data_directory.empty() ? fs::temp_directory_path() : fs::absolute(options.data_directory);
  fs::create_directories(parent);
  std::string directory = parent / "seqlink-bench-XXXXXX";
  if (::mkdtemp(directory.data()) == nullptr) return make_system_error(fmt::format("create {}", directory));
  config.run_directory = directory;
  config.history_directory = config.run_directory / "history";
  config.authority_directory = config.run_directory / "authority";

  Result<CheckedRun> run = create_benchmark_credentials(config.authority_directory)
                               .and_then([&] { return run_workload(config); })
                               .and_then([&](const RunOutcome& outcome) -> Result<CheckedRun> {
                                 print_progress("checking the history");
                                 auto report = check::build_report({config.history_directory});
                                 SEQLINK_RETURN_IF_ERROR(report);
                                 report->update(outcome.measurements);
                                 (*report)["process_failures"] = outcome.process_failures;
                                 const int exit_status = outcome.process_failures.empty()
                                                             ? check::get_exit_status(*report)
                                                             : kExitViolation;
                                 return CheckedRun{std::move(*report), exit_status};
                               });
  if (run && !options.history_directory.empty() && should_keep_history(*run)) {
    SEQLINK_RETURN_IF_ERROR(check::pack_history(config.history_directory));
    fs::copy(config.history_directory, options.history_directory,
             fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }
  if (run ? run->exit_status == 0 : run.error().code == ErrorCode::shutting_down) {
    fs::remove_all(config.run_directory);
  } else {
    keep_logs(config.run_directory);
  }
  return run;
}

Result<CheckedRun> find_max_rate(const BenchOptions& options, RunConfig config) {
  const TrafficSpec& first_stream = config.workload.traffic.front();
  if (std::ranges::none_of(config.workload.traffic,
                           [](const TrafficSpec& traffic) { return traffic.rate_per_daemon > 0; })) {
    return make_error(ErrorCode::invalid_argument,
                      "--find-max-rate needs a [[traffic]] with rate_per_daemon");
  }
  const auto is_reported = [&](const CheckedRun& run) {
    if (has_only_slow_operations(run.report)) return false;
    return run.exit_status != 0 || is_rate_sustained(run.report, first_stream.name);
  };
  RateSearch search(options.rate_scale);
  std::optional<CheckedRun> best_run;
  while (const std::optional<double> scale = search.get_next_scale()) {
    config.rate_scale = *scale;
    Result<CheckedRun> run = run_and_check(options, config, is_reported);
    if (!run || (run->exit_status != 0 && !has_only_slow_operations(run->report))) return run;
    const bool is_sustained = is_reported(*run);
    print_progress(fmt::format("rate scale {:.3f}: {:.0f} messages/s, p99 {:.2f} ms: {}", *scale,
                               run->report["messages_per_s"].get<double>(),
                               run->report["traffic"][first_stream.name]["p99_ms"].get<double>(),
                               is_sustained ? "sustained" : "not sustained"));
    search.add_result(*scale, is_sustained);
    if (is_sustained) best_run = std::move(*run);
  }
  if (best_run) return std::move(*best_run);
  return make_error(ErrorCode::unavailable, fmt::format("no rate scale from {} down to {} was sustained",
                                                        options.rate_scale, config.rate_scale));
}

Result<int> run_on_this_host(const BenchOptions& options, RunConfig config) {
  if (!options.history_directory.empty())
    SEQLINK_RETURN_IF_ERROR(check_directory_is_empty("--history", options.history_directory));
  const Result<void> isolation = enter_network_namespace();
  if (has_fault(config.workload, needs_packet_filter) || config.workload.needs_packet_relay()) {
    SEQLINK_RETURN_IF_ERROR(isolation.and_then(check_partition_support).map_error([](Error error) {
      error.message = "network faults and conditions: " + error.message;
      return error;
    }));
  }
  // Without a namespace, concurrent runs share the loopback interface, and differ in their network number.
  config.placement = make_local_placement(config.workload.cluster,
                                          static_cast<std::uint8_t>(isolation ? 1 : 2 + ::getpid() % 250));
  config.placement.drain_time = config.workload.drain_time;
  SEQLINK_RETURN_IF_ERROR(reserve_pinned_cores(config.workload, config.placement));
  SEQLINK_RETURN_IF_ERROR(
      check_system_limits(raise_and_read_system_limits(), estimate_resource_needs(config)));

  const Result<CheckedRun> run = options.should_find_max_rate
                                     ? find_max_rate(options, config)
                                     : run_and_check(options, config, [](const CheckedRun&) { return true; });
  SEQLINK_RETURN_IF_ERROR(run);
  SEQLINK_RETURN_IF_ERROR(cli::write_standard_output(
      options.is_json ? check::format_report_json(run->report) : check::format_report_table(run->report)));
  if (!options.html_path.empty()) {
    SEQLINK_RETURN_IF_ERROR(
        write_file_atomically(fs::absolute(options.html_path), check::format_report_html(run->report)));
  }
  return run->exit_status;
}

}  // namespace

Result<int> run_benchmark(const BenchOptions& options) {
  try {
    auto config = load_run_config(options);
    SEQLINK_RETURN_IF_ERROR(config);
    EventLoop::block_handled_signals();
    return options.hosts_path.empty() ? run_on_this_host(options, std::move(*config))
                                      : run_on_one_of_many_hosts(options, std::move(*config));
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::io_error, error.what());
  }
}

Result<void> create_benchmark_credentials(const fs::path& directory) {
  if (load_certificate_authority(directory)) {
    return make_error(ErrorCode::already_exists,
                      fmt::format("{} already holds a certificate authority", directory.string()));
  }
  return create_certificate_authority("bench").and_then([&](const CertificateAuthority& authority) {
    return save_certificate_authority(directory, authority);
  });
}

}  // namespace seqlink::bench
