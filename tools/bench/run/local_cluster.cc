#include "bench/run/local_cluster.h"

#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <map>

#include "bench/run/progress.h"
#include "bench/workload/failure_domain.h"
#include "bench/workload/fault_plan.h"
#include "bench/workload/topology.h"
#include "check/manifest.h"
#include "cli/deploy/child_process.h"
#include "common/file.h"
#include "common/result.h"

namespace seqlink::bench {
namespace {

constexpr const char* kClientName = "admin.bench";
constexpr const char* kMonitorProgram = "seqlink-monitor";
constexpr const char* kMonitorConfigFileName = "seqlink.toml";

// An empty `directory` is that of this program.
Result<std::filesystem::path> find_program(const std::string& name,
                                           const std::filesystem::path& directory = {}) {
  std::filesystem::path path = directory.empty() ? deploy::get_sibling_program_path(name)
                                                 : std::filesystem::absolute(directory / name);
  if (::access(path.c_str(), X_OK) != 0) return make_system_error(fmt::format("run {}", path.string()));
  return path;
}

// Every machine of a run has the same authority, and so derives the same identifier.
std::string derive_cluster_id(const CertificateAuthority& authority) {
  return fmt::format("bench-{:016x}", std::hash<std::string>{}(authority.certificate_pem));
}

// For each daemon, itself. On several machines, the first daemon of its machine that is the target of exactly
// the same faults, and on the same side of each cut link.
std::vector<std::uint32_t> list_recorded_sources(const RunConfig& config) {
  std::vector<std::vector<std::uint32_t>> fault_keys(config.workload.cluster.daemon_count);
  for (const FaultOccurrence& fault : list_fault_occurrences(config.workload)) {
    for (const std::uint32_t daemon : fault.daemons) {
      fault_keys[daemon].push_back(fault.number);
      if (fault.spec.is_between_targets)
        fault_keys[daemon].push_back(get_daemon_domain(config.workload.cluster, fault.spec.target, daemon));
    }
  }
  std::map<std::pair<std::string, std::vector<std::uint32_t>>, std::uint32_t> first_daemons;
  std::vector<std::uint32_t> sources(fault_keys.size());
  for (std::uint32_t daemon = 0; daemon < sources.size(); ++daemon) {
    sources[daemon] = daemon;
    if (!config.placement.is_multi_host) continue;
    const std::string& machine = config.placement.daemons[daemon].address.ip;
    sources[daemon] = first_daemons.try_emplace({machine, fault_keys[daemon]}, daemon).first->second;
  }
  return sources;
}

}  // namespace

LocalCluster::LocalCluster(const RunConfig& config, ControlBlock control)
    : config_(config),
      control_(std::move(control)),
      daemons_(config.placement.daemons.size()),
      monitors_(config.placement.monitors.size()) {}

LocalCluster::~LocalCluster() {
  // The processes end in parallel, and the members' destructors wait for them.
  for (const ClusterProcess* daemon : local_daemons_) daemon->process->request_kill();
  for (const ClusterProcess* monitor : local_monitors_) monitor->process->request_kill();
}

Result<std::unique_ptr<LocalCluster>> LocalCluster::create(const RunConfig& config) {
  auto authority = load_certificate_authority(config.authority_directory);
  SEQLINK_RETURN_IF_ERROR(authority);
  SEQLINK_RETURN_IF_ERROR(
      write_file_atomically(config.run_directory / kWorkloadFileName, config.workload_text));
  std::filesystem::create_directories(config.run_directory / "logs");
  std::filesystem::create_directories(config.history_directory);
  auto control = ControlBlock::create(config.run_directory / kControlFileName,
                                      {.seed = config.workload.seed,
                                       .rate_scale = config.rate_scale,
                                       .security = config.security,
                                       .monitor_count = config.workload.cluster.monitor_count,
                                       .daemon_count = config.workload.cluster.daemon_count});
  SEQLINK_RETURN_IF_ERROR(control);
  auto cluster = std::make_unique<LocalCluster>(config, std::move(*control));
  cluster->authority_ = std::move(*authority);
  SEQLINK_RETURN_IF_ERROR(cluster->add_daemons());
  if (!cluster->monitors_.empty()) SEQLINK_RETURN_IF_ERROR(cluster->add_monitors());
  return cluster;
}

Result<void> LocalCluster::add_daemons() {
  const auto program = find_program(
      config_.transport == kDefaultTransport ? "seqlink-load" : "seqlink-load-" + config_.transport);
  SEQLINK_RETURN_IF_ERROR(program);
  const auto first_program = find_program(program->filename(), config_.previous_program_directory);
  SEQLINK_RETURN_IF_ERROR(first_program);
  const std::vector<std::uint32_t> recorded_sources = list_recorded_sources(config_);
  for (std::uint32_t index = 0; index < daemons_.size(); ++index) {
    const ProcessPlacement& placement = config_.placement.daemons[index];
    ClusterProcess& daemon = daemons_[index];
    daemon.ip = placement.address.ip;
    daemon.slot = &control_.get_slots()[index];
    daemon.slot->address.store_address(placement.address);
    daemon.slot->first_port = placement.address.port;
    daemon.slot->last_port = placement.last_port;
    daemon.slot->host_index = index / config_.workload.cluster.daemons_per_host;
    daemon.slot->recorded_source = recorded_sources[index];
    daemon.slot->listens_on_any_ip = placement.listens_on_any_ip;
    if (!placement.is_local) continue;

    const std::string name = get_daemon_name(index);
    daemon.data_directory = config_.run_directory / "data" / name;
    daemon.process = std::make_unique<SupervisedProcess>(
        name,
        std::vector<std::string>{*program, "--daemon-index", std::to_string(index), "--run-directory",
                                 config_.run_directory, "--history", config_.history_directory, "--authority",
                                 config_.authority_directory, "--data-directory", daemon.data_directory},
        config_.run_directory / "logs" / name);
    daemon.process->set_first_program(*first_program);
    daemon.process->set_cores(placement.pinned_cores);
    local_daemons_.push_back(&daemon);
  }
  return {};
}

Result<void> LocalCluster::add_monitors() {
  const auto program = find_program(kMonitorProgram);
  SEQLINK_RETURN_IF_ERROR(program);
  const auto first_program = find_program(program->filename(), config_.previous_program_directory);
  SEQLINK_RETURN_IF_ERROR(first_program);
  // Once the run has begun, a missing disk was lost, and its monitor must recover as one with an empty disk.
  const bool is_new_cluster = !config_.warmup_start_time || Clock::now() < *config_.warmup_start_time;
  for (std::uint32_t index = 0; index < monitors_.size(); ++index) {
    const ProcessPlacement& placement = config_.placement.monitors[index];
    get_control_header().monitor_addresses[index].store_address(placement.address);
    ClusterProcess& monitor = monitors_[index];
    monitor.ip = placement.address.ip;
    if (!placement.is_local) continue;

    const std::string name = get_monitor_name(index);
    const std::filesystem::path config_path = config_.run_directory / name / kMonitorConfigFileName;
    const std::filesystem::path log_path = config_.run_directory / "logs" / name;
    monitor.data_directory = config_.run_directory / "data" / name;
    if (!std::filesystem::exists(config_path)) {
      SupervisedProcess init(name,
                             {*first_program, "init", "--data-directory", monitor.data_directory,
                              "--cluster-id", derive_cluster_id(authority_), "--name", name},
                             log_path);
      if (is_new_cluster) {
        SEQLINK_RETURN_IF_ERROR(init.start());
      } else {
        print_warning(
            fmt::format("{} starts after --start-at with no data directory, so it must recover from the "
                        "others. If they are late too, no quorum forms: stop, and choose a later --start-at",
                        name));
      }
      SEQLINK_RETURN_IF_ERROR(init.check_exit_status(true));
      SEQLINK_RETURN_IF_ERROR(write_monitor_files(index));
    }
    monitor.process = std::make_unique<SupervisedProcess>(
        name, std::vector<std::string>{*program, "run", "--config", config_path}, log_path);
    monitor.process->set_first_program(*first_program);
    local_monitors_.push_back(&monitor);
  }
  return {};
}

Result<void> LocalCluster::write_monitor_files(std::uint32_t monitor_index) const {
  const std::string name = get_monitor_name(monitor_index);
  const std::filesystem::path directory = config_.run_directory / name;
  const auto credentials = issue_credentials(authority_, name);
  SEQLINK_RETURN_IF_ERROR(credentials);
  SEQLINK_RETURN_IF_ERROR(save_credentials(directory, name, *credentials));

  const std::vector<ProcessPlacement>& monitors = config_.placement.monitors;
  const ProcessPlacement& placement = monitors[monitor_index];
  std::string text = fmt::format(
      "cluster_id = \"{0}\"\nname = \"{1}\"\ncredentials_directory = \".\"\ndata_directory = "
      "\"../data/{1}\"\n"
      "listen_address = \"{2}\"\nsecurity = \"{3}\"\n",
      derive_cluster_id(authority_), name,
      to_string(get_listen_address(placement.address, placement.listens_on_any_ip)),
      config_.security == Security::crc ? "crc" : "encrypted");
  if (const auto& traffic = config_.workload.monitor_traffic; traffic && traffic->retained_log_mib) {
    text += fmt::format("\n[monitor]\nretained_log_mib = {}\n", *traffic->retained_log_mib);
    if (traffic->max_retained_log_mib)
      text += fmt::format("max_retained_log_mib = {}\n", *traffic->max_retained_log_mib);
  }
  for (std::uint32_t index = 0; index < monitors.size(); ++index) {
    text += fmt::format("\n[[monitors]]\nname = \"{}\"\naddress = \"{}\"\n", get_monitor_name(index),
                        to_string(monitors[index].address));
  }
  return write_file_atomically(directory / kMonitorConfigFileName, text);
}

Result<ProcessConfig> LocalCluster::make_client_config() const {
  auto credentials = issue_credentials(authority_, kClientName);
  SEQLINK_RETURN_IF_ERROR(credentials);
  ProcessConfig config{.cluster_id = derive_cluster_id(authority_),
                       .messenger = {.name = kClientName,
                                     .credentials = std::move(*credentials),
                                     .is_client = true,
                                     .security = config_.security}};
  for (std::uint32_t index = 0; index < monitors_.size(); ++index) {
    config.messenger.peer_addresses.emplace(get_monitor_name(index),
                                            config_.placement.monitors[index].address);
  }
  return config;
}

void LocalCluster::set_phase(Phase phase) {
  get_control_header().phase = phase;
  for (const ClusterProcess* daemon : local_daemons_) daemon->process->send_signal(SIGUSR1);
}

void LocalCluster::dump_monitors() {
  std::vector<std::pair<std::unique_ptr<SupervisedProcess>, std::filesystem::path>> dumps;
  for (const std::uint32_t index : list_local_indexes(config_.placement.monitors)) {
    const std::filesystem::path path = check::get_monitor_dump_path(config_.history_directory, index);
    std::filesystem::remove(path);
    // The shell separates the dump from standard error, which names any uncommitted log entries.
    auto dump = std::make_unique<SupervisedProcess>(
        "the dump of " + get_monitor_name(index),
        std::vector<std::string>{"/bin/sh", "-c", R"(exec "$@" >"$0")", path,
                                 deploy::get_sibling_program_path(kMonitorProgram), "dump", "--hash-values",
                                 "--data-directory", monitors_[index].data_directory},
        config_.run_directory / "logs" / (get_monitor_name(index) + ".dump"));
    if (const Result<void> started = dump->start(); !started) print_warning(started.error().message);
    dumps.emplace_back(std::move(dump), path);
  }
  // A monitor that was killed during a sync has no store to dump. The checker reports missing dumps.
  for (const auto& [dump, path] : dumps) {
    if (const Result<void> status = dump->check_exit_status(true); !status) {
      print_warning(status.error().message);
      std::filesystem::remove(path);
    }
  }
}

Result<void> start_process(ClusterProcess& process) {
  if (!process.process || process.process->is_running() || process.is_held_down) return {};
  return process.process->start();
}

}  // namespace seqlink::bench
