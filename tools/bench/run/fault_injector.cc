#include "bench/run/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <set>

#include "bench/run/network.h"
#include "bench/run/progress.h"
#include "common/result.h"

namespace seqlink::bench {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kMaxRecoveryTime = 10s;
constexpr Duration kRoleTimeout = 5s;
constexpr Duration kStatusTimeout = 100ms;
constexpr Duration kStatusPeriod = 10ms;
// Between machines: lets every machine see the same leader before one of them kills it.
constexpr Duration kRoleAgreementDelay = 500ms;
// Between machines: a mark-down that another machine requests can end before its local start time.
constexpr Duration kClockTolerance = 100ms;

bool is_restart(FaultKind kind) {
  return kind == FaultKind::restart || kind == FaultKind::wipe || kind == FaultKind::rollback;
}

bool breaks_connections(const FaultSpec& spec) {
  if (spec.kind == FaultKind::pause || spec.kind == FaultKind::partition) {
    return spec.duration > MessengerConfig().connection_timeout;
  }
  return is_mark_down(spec.kind) ? is_rebind(spec.kind) : spec.kind != FaultKind::slow_consumer;
}

fs::path get_snapshot_path(const ClusterProcess& process) {
  return process.data_directory.string() + ".snapshot";
}

// RocksDB never changes a finished table file. Linking those keeps the stop of a large monitor short.
void copy_data_directory(const fs::path& source, const fs::path& destination) {
  fs::create_directories(destination);
  if (!fs::exists(source)) return;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(source)) {
    const fs::path path = destination / entry.path().lexically_relative(source);
    if (entry.is_directory()) {
      fs::create_directory(path);
    } else {
      fs::copy(entry, path,
               path.extension() == ".sst" ? fs::copy_options::create_hard_links : fs::copy_options::none);
    }
  }
}

// An overlapping fault may already have stored a later time. The value always changes, so that a daemon
// that is ending its recovery from the earlier fault fails its exchange.
void raise_time(std::atomic<TimePoint>& time, TimePoint minimum) {
  TimePoint current = time;
  while (!time.compare_exchange_weak(current, std::max(current + Duration(1), minimum))) {
  }
}

}  // namespace

FaultInjector::FaultInjector(const RunConfig& config, LocalCluster& cluster, EventLoop& loop,
                             MonitorClient* monitor_client)
    : config_(config),
      cluster_(cluster),
      loop_(loop),
      monitor_client_(monitor_client),
      topology_(config.workload.cluster, config.workload.seed),
      occurrences_(list_fault_occurrences(config.workload)),
      selector_(config.workload) {}

void FaultInjector::schedule_faults(TimePoint start_time) {
  start_time_ = start_time;
  end_time_ = start_time + config_.workload.duration;
  if (config_.placement.is_multi_host) replay_end_time_ = Clock::now();
  if (start_time >= replay_end_time_)
    loop_.schedule_event(start_time, [this] { return take_rollback_snapshots(); });
  schedule_fault(0);
}

// Faults are scheduled one at a time, so that an earlier fault's end precedes a start at the same time.
void FaultInjector::schedule_fault(std::size_t position) {
  if (position == occurrences_.size()) return;
  const FaultOccurrence& occurrence = occurrences_[position];
  const TimePoint time = start_time_ + occurrence.spec.start_time;
  loop_.schedule_event(time, [=, this, &occurrence]() -> Result<void> {
    const bool has_role =
        occurrence.spec.target == FaultTarget::leader || occurrence.spec.target == FaultTarget::sync_provider;
    if (has_role && monitor_client_ != nullptr && time >= replay_end_time_) {
      ++pending_request_count_;
      find_monitors_in_role(occurrence, std::min(time + kRoleTimeout, end_time_));
    } else {
      SEQLINK_RETURN_IF_ERROR(begin_fault(occurrence, {}));
    }
    schedule_fault(position + 1);
    return {};
  });
}

Result<void> FaultInjector::take_rollback_snapshots() {
  std::set<ClusterProcess*> processes;
  FaultTargetSelector selector(config_.workload);
  for (const FaultOccurrence& occurrence : occurrences_) {
    const std::vector<std::uint32_t> targets = selector.select_targets(occurrence);
    if (occurrence.spec.kind != FaultKind::rollback) continue;
    // Which monitors a fault hits depends on their roles at that time.
    if (is_monitor_target(occurrence.spec.target)) {
      processes.insert(cluster_.get_local_monitors().begin(), cluster_.get_local_monitors().end());
    } else {
      for (const std::uint32_t target : targets) processes.insert(&cluster_.get_daemons()[target]);
    }
  }
  for (const ClusterProcess* process : processes) {
    if (!process->process) continue;
    process->process->stop_and_wait();
    copy_data_directory(process->data_directory, get_snapshot_path(*process));
    process->process->send_signal(SIGCONT);
  }
  return {};
}

void FaultInjector::find_monitors_in_role(const FaultOccurrence& occurrence, TimePoint deadline) {
  const auto list_monitors_in_role = [this, target = occurrence.spec.target] {
    const auto statuses =
        monitor_client_->get_monitor_statuses(kStatusTimeout).value_or(std::vector<MonitorStatus>());
    std::uint64_t highest_term = 0;
    for (const MonitorStatus& status : statuses) highest_term = std::max(highest_term, status.term);
    std::vector<std::uint32_t> indexes;
    for (std::uint32_t index = 0; index < config_.workload.cluster.monitor_count; ++index) {
      const auto status = std::ranges::find(statuses, get_monitor_name(index), &MonitorStatus::name);
      if (status == statuses.end()) continue;
      const bool is_leader = status->state == "leader" && status->term == highest_term;
      if (target == FaultTarget::leader ? is_leader : !status->sync_requesters.empty())
        indexes.push_back(index);
    }
    return indexes;
  };
  loop_.run_in_background<std::vector<std::uint32_t>>(
      list_monitors_in_role, [=, this, &occurrence](const std::vector<std::uint32_t>& indexes) {
        const TimePoint now = Clock::now();
        const bool should_retry = indexes.empty() && now < deadline;
        const Duration delay = should_retry                      ? kStatusPeriod
                               : config_.placement.is_multi_host ? kRoleAgreementDelay
                                                                 : 0ms;
        loop_.schedule_event(now + delay, [=, this, &occurrence]() -> Result<void> {
          if (should_retry) {
            find_monitors_in_role(occurrence, deadline);
            return {};
          }
          --pending_request_count_;
          return begin_fault(occurrence, indexes);
        });
        return Result<void>();
      });
}

Result<void> FaultInjector::begin_fault(const FaultOccurrence& occurrence,
                                        std::span<const std::uint32_t> monitors_in_role) {
  const FaultSpec& spec = occurrence.spec;
  const TimePoint planned_time = start_time_ + spec.start_time;
  ActiveFault fault{.occurrence = occurrence, .is_replayed = planned_time < replay_end_time_};
  fault.start_time = fault.is_replayed ? planned_time : Clock::now();
  // A fault that waited for a monitor's role keeps its full duration.
  const TimePoint effective_time = monitors_in_role.empty() ? planned_time : fault.start_time;
  const TimePoint planned_end_time = std::min(effective_time + spec.duration, end_time_);
  fault.end_time = std::max(fault.start_time, planned_end_time);
  fault.occurrence.spec.duration += effective_time - planned_time;
  // Packets between machines are not ours to drop.
  if (spec.kind != FaultKind::partition || !config_.placement.is_multi_host) {
    fault.targets = selector_.select_targets(fault.occurrence, monitors_in_role);
  }

  std::vector<std::string> ips;
  for (const std::uint32_t index : fault.targets) {
    SEQLINK_RETURN_IF_ERROR(apply_fault(fault, get_target(spec, index)));
    ips.push_back(get_target(spec, index).ip);
  }
  if (spec.kind == FaultKind::partition && !ips.empty())
    SEQLINK_RETURN_IF_ERROR(add_partition(occurrence.number, ips, spec.is_one_way));
  if (is_restart(spec.kind) || spec.kind == FaultKind::pause || spec.kind == FaultKind::partition) {
    loop_.schedule_event(planned_end_time, [this, fault] { return end_fault(fault); });
  }
  if (is_mark_down(spec.kind) && monitor_client_ != nullptr && config_.placement.has_client &&
      !fault.is_replayed && !fault.targets.empty()) {
    request_mark_down(fault);
    return {};
  }
  notify_daemons(fault);
  // With monitors, only the machine that requests a mark-down knows whether it happened.
  if (is_mark_down(spec.kind) && config_.workload.cluster.monitor_count > 0 && !config_.placement.has_client)
    return {};
  record_fault(fault, list_local_targets(fault));
  return {};
}

Result<void> FaultInjector::apply_fault(const ActiveFault& fault, ClusterProcess& target) {
  const FaultSpec& spec = fault.occurrence.spec;
  if (DaemonSlot* slot = target.slot) {
    const TimePoint end_time = spec.kind == FaultKind::kill ? end_time_ + 24h : fault.end_time;
    raise_time(slot->fault_end_time, end_time);
    if (breaks_connections(spec)) raise_time(slot->reconnect_after_time, fault.start_time);
    if (is_mark_down(spec.kind) && config_.workload.cluster.monitor_count > 0) {
      raise_time(slot->mark_up_after_time,
                 fault.start_time - (config_.placement.is_multi_host ? kClockTolerance : 0ms));
    }
    raise_time(slot->unhealthy_until, end_time + kMaxRecoveryTime);
    if (spec.kind == FaultKind::kill) slot->is_dead = true;
    if (spec.kind == FaultKind::slow_consumer) raise_time(slot->handlers_blocked_until, fault.end_time);
    if (spec.kind == FaultKind::drop_connections) slot->abort_fault_number = fault.occurrence.number;
    if (is_rebind(spec.kind) && config_.workload.cluster.monitor_count == 0) {
      const std::uint16_t port = slot->address.port;
      slot->address.port = port == slot->last_port ? slot->first_port : port + 1;
    }
  }
  if (spec.kind == FaultKind::kill || is_restart(spec.kind)) target.is_held_down = true;
  if (!target.process) return {};
  if (target.is_held_down) target.process->request_kill();
  if (spec.kind == FaultKind::pause) target.process->send_signal(SIGSTOP);
  if (spec.kind == FaultKind::drop_connections && target.slot == nullptr)
    return target.process->abort_connections();
  return {};
}

Result<void> FaultInjector::end_fault(const ActiveFault& fault) {
  const FaultSpec& spec = fault.occurrence.spec;
  if (fault.targets.empty()) return {};
  if (spec.kind == FaultKind::partition) SEQLINK_RETURN_IF_ERROR(remove_partition(fault.occurrence.number));
  const TimePoint end_time = Clock::now();
  const bool is_end_replayed = fault.end_time < replay_end_time_;
  for (const std::uint32_t index : fault.targets) {
    ClusterProcess& target = get_target(spec, index);
    if (is_restart(spec.kind)) target.is_held_down = false;
    if (!target.process || is_end_replayed) continue;
    if (spec.kind == FaultKind::pause) target.process->send_signal(SIGCONT);
    if (!is_restart(spec.kind)) continue;
    target.process->kill_and_wait();
    if (spec.kind != FaultKind::restart) fs::remove_all(target.data_directory);
    if (spec.kind == FaultKind::rollback)
      copy_data_directory(get_snapshot_path(target), target.data_directory);
    SEQLINK_RETURN_IF_ERROR(start_process(target));
  }
  if (!fault.is_replayed) append_record(fault, list_local_targets(fault), end_time);
  return {};
}

void FaultInjector::request_mark_down(const ActiveFault& fault) {
  std::vector<std::string> names;
  names.reserve(fault.targets.size());
  for (const std::uint32_t index : fault.targets) names.push_back(get_daemon_name(index));
  ++pending_request_count_;
  loop_.run_in_background<Result<MapEpoch>>(
      [this, names] { return monitor_client_->mark_daemons_down(names); },
      [this, fault](const Result<MapEpoch>& epoch) {
        --pending_request_count_;
        if (epoch)
          max_mark_down_commit_time_ = std::max(max_mark_down_commit_time_, Clock::now() - fault.start_time);
        if (!epoch)
          print_warning(fmt::format("mark down {} daemons: {}", fault.targets.size(), epoch.error().message));
        const bool was_applied = epoch || epoch.error().code == ErrorCode::outcome_unknown;
        if (was_applied) notify_daemons(fault);
        record_fault(fault, was_applied ? std::span(fault.targets) : std::span<const std::uint32_t>());
        return Result<void>();
      });
}

void FaultInjector::notify_daemons(const ActiveFault& fault) {
  const FaultSpec& spec = fault.occurrence.spec;
  if (is_monitor_target(spec.target)) return;
  const bool affects_peers =
      closes_sessions(spec.kind) || (is_rebind(spec.kind) && config_.workload.cluster.monitor_count == 0);
  const std::span<ClusterProcess> daemons = cluster_.get_daemons();
  std::vector<std::uint32_t> recipients = fault.targets;
  for (const std::uint32_t index : fault.targets) {
    if (is_rebind(spec.kind)) daemons[index].slot->rebind_fault_number = fault.occurrence.number;
    if (closes_sessions(spec.kind)) daemons[index].slot->reset_fault_number = fault.occurrence.number;
    if (affects_peers) std::ranges::copy(topology_.get_peers(index), std::back_inserter(recipients));
  }
  std::vector<bool> is_notified(daemons.size());
  for (const std::uint32_t index : recipients) {
    if (daemons[index].process && !is_notified[index]) daemons[index].process->send_signal(SIGUSR1);
    is_notified[index] = true;
  }
}

void FaultInjector::record_fault(const ActiveFault& fault, std::span<const std::uint32_t> hit_targets) {
  if (fault.is_replayed) return;
  const FaultSpec& spec = fault.occurrence.spec;
  print_progress(fmt::format("{:7.1f} s  fault: {} hit {} {}", to_seconds(fault.start_time - start_time_),
                             to_string(spec.kind), hit_targets.size(),
                             is_monitor_target(spec.target) ? "monitor(s)" : "daemon(s)"));
  append_record(fault, hit_targets, fault.end_time);
}

void FaultInjector::append_record(const ActiveFault& fault, std::span<const std::uint32_t> hit_targets,
                                  TimePoint end_time) const {
  const FaultSpec& spec = fault.occurrence.spec;
  check::FaultRecord record{.fault_index = fault.occurrence.number,
                            .kind = std::string(to_string(spec.kind)),
                            .at_s = to_seconds(spec.start_time),
                            .start_unix_s = check::to_unix_seconds(fault.start_time),
                            .end_unix_s = check::to_unix_seconds(end_time)};
  (is_monitor_target(spec.target) ? record.monitors : record.daemons)
      .assign(hit_targets.begin(), hit_targets.end());
  const Result<void> result =
      check::append_fault(config_.history_directory, config_.placement.host_index, record);
  if (!result) print_warning(result.error().message);
}

ClusterProcess& FaultInjector::get_target(const FaultSpec& spec, std::uint32_t index) const {
  return is_monitor_target(spec.target) ? cluster_.get_monitors()[index] : cluster_.get_daemons()[index];
}

std::vector<std::uint32_t> FaultInjector::list_local_targets(const ActiveFault& fault) const {
  std::vector<std::uint32_t> targets = fault.targets;
  std::erase_if(targets,
                [&](std::uint32_t index) { return !get_target(fault.occurrence.spec, index).process; });
  return targets;
}

}  // namespace seqlink::bench
