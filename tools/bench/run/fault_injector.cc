#include "bench/run/fault_injector.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <set>

#include "bench/run/network.h"
#include "bench/run/progress.h"
#include "bench/workload/failure_domain.h"
#include "common/result.h"

namespace seqlink::bench {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr Duration kMaxRecoveryTime = 10s;
constexpr Duration kShutdownTimeout = 30s;
constexpr Duration kRoleTimeout = 5s;
constexpr Duration kStatusTimeout = 100ms;
constexpr Duration kStatusPeriod = 10ms;
// Between machines: lets every machine see the same leader before one of them kills it.
constexpr Duration kRoleAgreementDelay = 500ms;
// Between machines: a mark-down that another machine requests can end before its local start time.
constexpr Duration kClockTolerance = 100ms;

// Whether every connection of a target is replaced.
bool breaks_connections(const FaultSpec& spec) {
  if (spec.kind == FaultKind::slow || spec.is_between_targets) return false;
  if (spec.kind == FaultKind::pause || spec.kind == FaultKind::partition) {
    return spec.duration > MessengerConfig().connection_timeout;
  }
  return is_mark_down(spec.kind) ? is_rebind(spec.kind) : spec.kind != FaultKind::slow_consumer;
}

std::vector<std::string> list_ips(const std::vector<ClusterProcess*>& processes) {
  std::vector<std::string> ips;
  std::ranges::transform(processes, std::back_inserter(ips), &ClusterProcess::ip);
  return ips;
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
                             MonitorClient* monitor_client, PacketRelay* relay)
    : config_(config),
      cluster_(cluster),
      loop_(loop),
      monitor_client_(monitor_client),
      relay_(relay),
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
        is_role_target(occurrence.spec.target) || occurrence.spec.includes_leader.has_value();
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
  for (const FaultOccurrence& occurrence : occurrences_) {
    const FaultSpec& spec = occurrence.spec;
    if (spec.kind != FaultKind::rollback) continue;
    // Which monitors a fault hits depends on their roles at that time.
    if ((spec.target != FaultTarget::daemons && spec.target != FaultTarget::hosts) || spec.includes_leader)
      processes.insert(cluster_.get_local_monitors().begin(), cluster_.get_local_monitors().end());
    for (const std::uint32_t target : occurrence.daemons) processes.insert(&cluster_.get_daemons()[target]);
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
      if (target == FaultTarget::sync_provider ? !status->sync_requesters.empty() : is_leader)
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
  // A fault on monitors that waited for a role keeps its full duration. One on daemons keeps its planned end,
  // on which the targets of later faults depend.
  const TimePoint effective_time =
      monitors_in_role.empty() || !is_monitor_target(spec.target) ? planned_time : fault.start_time;
  const TimePoint planned_end_time = std::min(effective_time + spec.duration, end_time_);
  fault.end_time = std::max(fault.start_time, planned_end_time);
  fault.occurrence.spec.duration += effective_time - planned_time;
  if (spec.kind == FaultKind::partition && config_.placement.is_multi_host) {
    // Packets between machines are not ours to drop.
  } else if (is_monitor_target(spec.target)) {
    fault.targets.monitors = selector_.select_targets(fault.occurrence, monitors_in_role);
  } else {
    fault.targets = {occurrence.daemons,
                     selector_.select_accompanying_monitors(occurrence, monitors_in_role)};
  }
  // Earlier faults have stopped every daemon of all other candidates.
  if (spec.is_between_targets && list_side(fault, false).daemons.empty()) fault.targets = {};

  if (const std::vector<ClusterProcess*> processes = list_processes(fault.targets); !processes.empty()) {
    if (!is_path_fault(spec.kind)) {
      for (ClusterProcess* process : processes) SEQLINK_RETURN_IF_ERROR(apply_fault(fault, *process));
    }
    SEQLINK_RETURN_IF_ERROR(apply_network_fault(fault));
    if (spec.kind == FaultKind::power_loss) schedule_power_off(fault, planned_end_time);
    if (is_restart(spec.kind) || spec.kind == FaultKind::pause || spec.kind == FaultKind::slow ||
        needs_packet_filter(spec.kind))
      loop_.schedule_event(planned_end_time, [this, fault] { return end_fault(fault); });
  }
  if (is_mark_down(spec.kind) && monitor_client_ != nullptr && config_.placement.has_client &&
      !fault.is_replayed && !fault.targets.daemons.empty()) {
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
    slot->handler_delay = slot->handler_delay.load() + spec.handler_delay;
    if (spec.kind == FaultKind::drop_connections) slot->abort_fault_number = fault.occurrence.number;
    if (is_rebind(spec.kind) && config_.workload.cluster.monitor_count == 0) {
      const std::uint16_t port = slot->address.port;
      slot->address.port = port == slot->last_port ? slot->first_port : port + 1;
    }
  }
  if (spec.kind == FaultKind::kill || is_restart(spec.kind)) target.is_held_down = true;
  if (!target.process) return {};
  if (spec.kind == FaultKind::pause || spec.kind == FaultKind::power_loss) {
    target.process->send_signal(SIGSTOP);
  } else if (spec.kind == FaultKind::shutdown) {
    target.process->send_signal(SIGTERM);
  } else if (target.is_held_down) {
    target.process->request_kill();
  } else if (spec.kind == FaultKind::drop_connections && target.slot == nullptr) {
    SEQLINK_RETURN_IF_ERROR(target.process->stop_and_abort_connections());
    target.process->send_signal(SIGCONT);
  }
  return {};
}

Result<void> FaultInjector::apply_network_fault(const ActiveFault& fault) {
  const FaultSpec& spec = fault.occurrence.spec;
  const std::uint32_t number = fault.occurrence.number;
  const std::vector<std::string> ips = list_ips(list_processes(fault.targets));
  if (spec.packet_delay > Duration::zero()) return relay_->add_delay(ips, spec.packet_delay);
  if (spec.kind == FaultKind::power_loss) return add_total_partition(number, ips);
  if (spec.kind == FaultKind::bad_path) return add_bad_path(number, ips, spec.bad_path);
  if (spec.kind == FaultKind::firewall_flush) return add_flushed_firewall(number, ips);
  if (spec.kind != FaultKind::partition) return {};
  if (!spec.is_between_targets) return add_partition(number, ips, spec.is_one_way);
  return add_link_partition(number, list_ips(list_processes(list_side(fault, true))),
                            list_ips(list_processes(list_side(fault, false))));
}

// The targets are stopped and cut off already. Ending them takes CPU time that a real power loss would not
// take from the survivors, so it is spread over the second half of the fault. Without the abort, their
// sockets would outlive them, and send their data and a FIN once the partition has ended.
void FaultInjector::schedule_power_off(const ActiveFault& fault, TimePoint end_time) {
  const std::vector<ClusterProcess*> targets = list_processes(fault.targets);
  const Duration interval = (fault.end_time - fault.start_time) / (2 * std::ssize(targets));
  TimePoint time = end_time;
  for (ClusterProcess* target : targets) {
    time -= interval;
    loop_.schedule_event(time, [target] {
      return target->process->stop_and_abort_connections().map([&] { target->process->kill_and_wait(); });
    });
  }
}

Result<void> FaultInjector::end_fault(const ActiveFault& fault) {
  const FaultSpec& spec = fault.occurrence.spec;
  const std::vector<ClusterProcess*> processes = list_processes(fault.targets);
  // The orchestrator reaps the targets. One that has to be killed fails the run, because it has no clean
  // exit.
  const auto is_running = [](const ClusterProcess* target) {
    return target->process && target->process->is_running();
  };
  if (spec.kind == FaultKind::shutdown && Clock::now() < fault.start_time + kShutdownTimeout &&
      !fault.is_replayed && std::ranges::any_of(processes, is_running)) {
    ++pending_request_count_;
    loop_.schedule_event(Clock::now() + kStatusPeriod, [this, fault] {
      --pending_request_count_;
      return end_fault(fault);
    });
    return {};
  }
  if (spec.packet_delay > Duration::zero())
    SEQLINK_RETURN_IF_ERROR(relay_->add_delay(list_ips(processes), -spec.packet_delay));
  if (needs_packet_filter(spec.kind)) SEQLINK_RETURN_IF_ERROR(remove_partition(fault.occurrence.number));
  const TimePoint end_time = Clock::now();
  const bool is_end_replayed = fault.end_time < replay_end_time_;
  for (ClusterProcess* process : processes) {
    ClusterProcess& target = *process;
    if (target.slot != nullptr)
      target.slot->handler_delay = target.slot->handler_delay.load() - spec.handler_delay;
    if (target.slot != nullptr && spec.kind == FaultKind::shutdown)
      raise_time(target.slot->fault_end_time, end_time);
    if (is_restart(spec.kind)) target.is_held_down = false;
    if (!target.process || is_end_replayed) continue;
    if (spec.kind == FaultKind::pause) target.process->send_signal(SIGCONT);
    if (!is_restart(spec.kind)) continue;
    target.process->kill_and_wait();
    if (spec.kind == FaultKind::wipe || spec.kind == FaultKind::rollback)
      fs::remove_all(target.data_directory);
    if (spec.kind == FaultKind::rollback)
      copy_data_directory(get_snapshot_path(target), target.data_directory);
    SEQLINK_RETURN_IF_ERROR(start_process(target));
  }
  if (!fault.is_replayed) append_record(fault, list_local_targets(fault), end_time);
  return {};
}

void FaultInjector::request_mark_down(const ActiveFault& fault) {
  std::vector<std::string> names;
  names.reserve(fault.targets.daemons.size());
  for (const std::uint32_t index : fault.targets.daemons) names.push_back(get_daemon_name(index));
  ++pending_request_count_;
  loop_.run_in_background<Result<MapEpoch>>(
      [this, names] { return monitor_client_->mark_daemons_down(names); },
      [this, fault](const Result<MapEpoch>& epoch) {
        --pending_request_count_;
        if (epoch)
          max_mark_down_commit_time_ = std::max(max_mark_down_commit_time_, Clock::now() - fault.start_time);
        if (!epoch)
          print_warning(
              fmt::format("mark down {} daemons: {}", fault.targets.daemons.size(), epoch.error().message));
        const bool was_applied = epoch || epoch.error().code == ErrorCode::outcome_unknown;
        if (was_applied) notify_daemons(fault);
        record_fault(fault, was_applied ? fault.targets : Targets());
        return Result<void>();
      });
}

void FaultInjector::notify_daemons(const ActiveFault& fault) {
  const FaultSpec& spec = fault.occurrence.spec;
  if (is_monitor_target(spec.target) || is_path_fault(spec.kind)) return;
  const bool affects_peers =
      closes_sessions(spec.kind) || (is_rebind(spec.kind) && config_.workload.cluster.monitor_count == 0);
  const std::span<ClusterProcess> daemons = cluster_.get_daemons();
  std::vector<std::uint32_t> recipients = fault.targets.daemons;
  for (const std::uint32_t index : fault.targets.daemons) {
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

void FaultInjector::record_fault(const ActiveFault& fault, const Targets& hit_targets) {
  if (fault.is_replayed) return;
  const FaultSpec& spec = fault.occurrence.spec;
  std::vector<std::string> counts;
  if (!is_monitor_target(spec.target))
    counts.push_back(fmt::format("{} daemon(s)", hit_targets.daemons.size()));
  if (is_monitor_target(spec.target) || !hit_targets.monitors.empty())
    counts.push_back(fmt::format("{} monitor(s)", hit_targets.monitors.size()));
  print_progress(fmt::format("{:7.1f} s  fault: {} hit {}", to_seconds(fault.start_time - start_time_),
                             to_string(spec.kind), fmt::join(counts, " and ")));
  append_record(fault, hit_targets, fault.end_time);
}

void FaultInjector::append_record(const ActiveFault& fault, const Targets& hit_targets,
                                  TimePoint end_time) const {
  const FaultSpec& spec = fault.occurrence.spec;
  check::FaultRecord record{.fault_index = fault.occurrence.number,
                            .kind = std::string(to_string(spec.kind)),
                            .at_s = to_seconds(spec.start_time),
                            .start_unix_s = check::to_unix_seconds(fault.start_time),
                            .end_unix_s = check::to_unix_seconds(end_time),
                            .daemons = hit_targets.daemons,
                            .monitors = hit_targets.monitors};
  if (spec.is_between_targets) record.first_side = list_side(fault, true).daemons;
  const Result<void> result =
      check::append_fault(config_.history_directory, config_.placement.host_index, record);
  if (!result) print_warning(result.error().message);
}

std::vector<ClusterProcess*> FaultInjector::list_processes(const Targets& targets) const {
  std::vector<ClusterProcess*> processes;
  processes.reserve(targets.monitors.size() + targets.daemons.size());
  for (const std::uint32_t index : targets.monitors) processes.push_back(&cluster_.get_monitors()[index]);
  for (const std::uint32_t index : targets.daemons) processes.push_back(&cluster_.get_daemons()[index]);
  return processes;
}

FaultInjector::Targets FaultInjector::list_side(const ActiveFault& fault, bool is_first) const {
  Targets side = fault.targets;
  if (side.daemons.empty()) return side;
  const ClusterSpec& cluster = config_.workload.cluster;
  const FaultTarget level = fault.occurrence.spec.target;
  const std::uint32_t first_domain = get_daemon_domain(cluster, level, side.daemons.front());
  std::erase_if(side.daemons, [&](std::uint32_t index) {
    return (get_daemon_domain(cluster, level, index) == first_domain) != is_first;
  });
  std::erase_if(side.monitors, [&](std::uint32_t index) {
    return (get_monitor_domain(cluster, level, index) == first_domain) != is_first;
  });
  return side;
}

FaultInjector::Targets FaultInjector::list_local_targets(const ActiveFault& fault) const {
  Targets targets = fault.targets;
  std::erase_if(targets.daemons, [&](std::uint32_t index) { return !cluster_.get_daemons()[index].process; });
  std::erase_if(targets.monitors,
                [&](std::uint32_t index) { return !cluster_.get_monitors()[index].process; });
  return targets;
}

}  // namespace seqlink::bench
