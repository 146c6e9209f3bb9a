// How a FailureDetector records statuses, and turns them into a PathGraph.
#include <algorithm>
#include <set>

#include "map/failure_detector.h"
#include "map/timing.h"

namespace seqlink::map {
namespace {

// A longer gap between two calls is a pause of this monitor, during which it could not have heard anyone.
constexpr Duration kMaxClockStep = 2 * kEvaluationInterval;
// The whole cluster counts as overloaded if 1 in this many daemons is.
constexpr std::size_t kOverloadShareDivisor = 4;

}  // namespace

void FailureDetector::advance_clock(TimePoint now) {
  clock_ += std::clamp(now - last_call_time_, Duration::zero(), kMaxClockStep);
  if (now - last_call_time_ > kStatusInterval) resume_time_ = clock_;
  last_call_time_ = now;
}

DaemonIndex FailureDetector::find_index(const MapEntry& entry) {
  const auto [found, is_new] = indexes_.try_emplace(&entry, static_cast<DaemonIndex>(observations_.size()));
  if (is_new) observations_.push_back({.entry = &entry});
  Observation& observation = observations_[found->second];
  if (std::exchange(observation.changed_epoch, entry.changed_epoch) == entry.changed_epoch)
    return found->second;

  if (observation.incarnation != entry.incarnation || observation.boot_nonce != entry.boot_nonce) {
    observation.incarnation = entry.incarnation;
    observation.boot_nonce = entry.boot_nonce;
    observation.status.reset();
    observation.disconnect_time.reset();
  }
  observation.host =
      host_indexes_.try_emplace(entry.host, static_cast<HostIndex>(host_indexes_.size())).first->second;
  if (std::exchange(observation.address, entry.address) != entry.address)
    observation.address_epoch = entry.changed_epoch;
  if (observation.timers.epoch != entry.state_epoch) {
    observation.timers = {.epoch = entry.state_epoch,
                          .start_time = clock_,
                          .status_time = clock_,
                          .map_progress_time = clock_,
                          .last_stall_time = clock_};
  }
  return found->second;
}

bool FailureDetector::is_unheard(const Observation& observation) const {
  return clock_ - observation.timers.status_time >= map_.get_settings().status_timeout;
}

bool FailureDetector::has_current_status(const Observation& observation) const {
  return observation.status && last_call_time_ <= observation.status->expiry &&
         observation.status->map_epoch >= observation.entry->state_epoch;
}

void FailureDetector::record_status(const proto::DaemonStatus& status, TimePoint now) {
  advance_clock(now);
  const MapEntry* sender = map_.find_entry(status.name());
  if (sender == nullptr || !is_status_of_entry(status, *sender)) return;
  Observation& observation = observations_[find_index(*sender)];
  // The daemon has changed its monitor, and the previous one passed this on late.
  if (observation.status && status.sequence() < observation.status->sequence) return;
  if (status.is_disconnected()) {
    observation.disconnect_time = observation.disconnect_time.value_or(clock_);
    return;
  }
  const MapEpoch map_epoch{status.map_epoch()};
  if (!observation.status || map_epoch != observation.status->map_epoch || map_epoch >= map_.get_epoch() ||
      clock_ - observation.contact_time > kMaxStatusGap) {
    observation.timers.map_progress_time = clock_;
  }
  observation.status = {.sequence = status.sequence(),
                        .map_epoch = map_epoch,
                        .requests_mark_up = status.request() == proto::DaemonStatus::MARK_UP,
                        .has_peers = status.peer_count() > 0,
                        .is_discounted = status.is_discounted(),
                        .is_overloaded = status.is_overloaded(),
                        .reports = read_reports(status, *sender),
                        .expiry = now + kReportLifetime};
  if (status.is_stalled() && status.stall_cause() != proto::NETWORK)
    observation.status->stall_cause = static_cast<StallCause>(status.stall_cause());
  observation.disconnect_time.reset();
  observation.timers.status_time = clock_;
  observation.contact_time = clock_;
}

std::vector<FailureDetector::Report> FailureDetector::read_reports(const proto::DaemonStatus& status,
                                                                   const MapEntry& sender) {
  std::vector<Report> reports;
  visit_path_reports(status, [&](const std::string& name, PathFlags flag) {
    const MapEntry* peer = map_.find_entry(name);
    if (peer == nullptr || peer == &sender) return;
    reports.push_back({find_index(*peer), flag});
    if (flag != kHeard) return;
    StateTimers& timers = observations_[reports.back().peer].timers;
    timers.peer_heard_time = clock_;
    if (peer->host != sender.host) timers.remote_peer_heard_time = clock_;
  });
  std::ranges::sort(reports, {}, &Report::peer);
  std::vector<Report> merged;
  for (const Report& report : reports) {
    if (merged.empty() || merged.back().peer != report.peer) merged.push_back({.peer = report.peer});
    merged.back().flags |= report.flags;
  }
  return merged;
}

FailureDetector::Evaluation FailureDetector::collect_evidence() {
  if (std::exchange(observed_epoch_, map_.get_epoch()) != map_.get_epoch()) {
    for (const auto& [name, entry] : map_.get_entries()) find_index(entry);
  }
  Evaluation evaluation;
  add_daemons(evaluation);
  mark_overloaded_daemons(evaluation.graph);
  add_reports(evaluation);
  evaluation.findings = locator_.locate_faults(evaluation.graph, clock_);
  return evaluation;
}

void FailureDetector::add_daemons(Evaluation& evaluation) {
  const ClusterSettings& settings = map_.get_settings();
  PathGraph& graph = evaluation.graph;
  graph.host_count = host_indexes_.size();
  graph.daemons.reserve(observations_.size());
  evaluation.is_host_up.resize(graph.host_count);
  std::size_t heard_count = 0;
  std::size_t unheard_up_count = 0;
  std::set<std::string_view> domains;
  for (const Observation& observation : observations_) {
    const MapEntry& entry = *observation.entry;
    const bool is_up = entry.state == DaemonState::up;
    const bool is_heard =
        is_up ? !is_unheard(observation) : clock_ - observation.contact_time < settings.status_timeout;
    heard_count += is_heard ? 1 : 0;
    unheard_up_count += is_up && !is_heard ? 1 : 0;
    if (is_up && !observation.disconnect_time) evaluation.is_host_up[observation.host] = true;
    if (entry.state != DaemonState::retired && domains.size() <= kRequiredHostCount)
      domains.insert(get_failure_domain(entry));
    graph.daemons.push_back(
        {.entry = &entry,
         .host = observation.host,
         .is_heard = is_heard && !observation.disconnect_time,
         .is_discounted = !has_current_status(observation) || observation.status->is_discounted,
         .is_query_complete = clock_ - observation.timers.query_time.value_or(clock_) >= kAddressQueryTime});
  }
  graph.failure_domain_count = domains.size();
  evaluation.up_host_count = static_cast<std::size_t>(std::ranges::count(evaluation.is_host_up, true));
  // After a partition, the daemons return one by one, and none has seen the peer query yet.
  if (heard_count < unheard_up_count) isolation_time_ = clock_;
  evaluation.is_hearing_most = clock_ - isolation_time_ >= settings.peer_query_timeout;
}

// The daemons that wait longest for a CPU cannot say so, but those that share it with them can.
void FailureDetector::mark_overloaded_daemons(PathGraph& graph) const {
  struct Counts {
    std::size_t total = 0;
    std::size_t overloaded = 0;
  };
  Counts cluster;
  std::vector<Counts> hosts(graph.host_count);
  for (DaemonIndex index = 0; index < observations_.size(); ++index) {
    const Observation& observation = observations_[index];
    if (!observation.status || clock_ - observation.contact_time > kOverloadTimeout) continue;
    graph.daemons[index].is_overloaded = observation.status->is_overloaded;
    for (Counts* counts : {&cluster, &hosts[observation.host]}) {
      ++counts->total;
      counts->overloaded += observation.status->is_overloaded ? 1 : 0;
    }
  }
  const auto is_overloaded = [](const Counts& counts) {
    return counts.overloaded > 1 && counts.overloaded * kOverloadShareDivisor >= counts.total;
  };
  for (DaemonNode& daemon : graph.daemons)
    daemon.is_overloaded |= is_overloaded(cluster) || is_overloaded(hosts[daemon.host]);
}

void FailureDetector::add_reports(Evaluation& evaluation) const {
  PathGraph& graph = evaluation.graph;
  const auto visit_reports = [&](const auto& visit) {
    for (DaemonIndex index = 0; index < observations_.size(); ++index) {
      const Observation& reporter = observations_[index];
      if (!has_current_status(reporter) || reporter.entry->state == DaemonState::retired) continue;
      for (auto [peer_index, flags] : reporter.status->reports) {
        const Observation& peer = observations_[peer_index];
        // A report made before the peer's latest boot or mark-up is about an earlier failure.
        if (graph.daemons[peer_index].is_up() && peer.timers.epoch > reporter.status->map_epoch) continue;
        if (peer.address_epoch > reporter.status->map_epoch)
          flags &= static_cast<PathFlags>(~(kUnreachable | kRefusing));
        // A handler or worker that is known to be stalled explains a slow path.
        if (peer.status && peer.status->stall_cause) flags &= static_cast<PathFlags>(~kSlow);
        visit(index, peer_index, flags);
      }
    }
  };
  std::vector<PathFlags> incoming_flags(observations_.size());
  std::vector<bool> has_impaired_path(graph.host_count);  // For each host.
  visit_reports([&](DaemonIndex reporter, DaemonIndex peer, PathFlags flags) {
    incoming_flags[peer] |= flags;
    if ((flags & kImpairedFlags) == 0) return;
    has_impaired_path[graph.daemons[reporter].host] = true;
    has_impaired_path[graph.daemons[peer].host] = true;
  });
  for (const PathFlags flags : incoming_flags)
    evaluation.has_address_report.push_back((flags & (kUnreachable | kClientUnreachable)) != 0);
  if (std::ranges::count(has_impaired_path, true) == 0) return;

  visit_reports([&](DaemonIndex reporter, DaemonIndex peer, PathFlags flags) {
    const DaemonNode& daemon = graph.daemons[peer];
    // A good path matters only to a host that may be accused, or be a witness.
    if (!has_impaired_path[daemon.host] && !has_impaired_path[graph.daemons[reporter].host]) return;
    // No work depends on a daemon's route to a client_address, so that counts only if no daemon has one.
    if ((incoming_flags[peer] & kClientReachable) != 0) flags &= static_cast<PathFlags>(~kClientUnreachable);
    if ((flags & kClientUnreachable) != 0 && daemon.is_up() && !daemon.is_query_complete) {
      flags ^= kClientUnreachable;
      if (daemon.entry->is_stalled) flags |= kOverdue;  // The stall must not end while a query restarts.
    }
    graph.add_report(reporter, peer, flags);
  });
}

}  // namespace seqlink::map
