// How a FailureDetector records statuses, and turns them into a PathGraph.
#include <algorithm>
#include <numeric>
#include <set>

#include "map/daemon_requests.h"
#include "map/failure_detector.h"
#include "map/timing.h"

namespace seqlink::map {
namespace {

// A longer gap between two calls is a pause of this monitor, during which it could not have heard anyone.
constexpr Duration kMaxClockStep = 2 * kEvaluationInterval;
// The whole cluster counts as overloaded if 1 in this many daemons is.
constexpr std::size_t kOverloadShareDivisor = 4;

struct Edge {
  DaemonIndex reporter = 0;
  DaemonIndex peer = 0;
  PathFlags flags = 0;
};

// Whether it is down for a cause that does not suggest the end of its process.
bool is_down_and_may_run(const MapEntry& entry) {
  return entry.state == DaemonState::down && entry.cause != StateCause::crash &&
         entry.cause != StateCause::shutdown && entry.cause != StateCause::silence &&
         entry.cause != StateCause::peer_reports;
}

// A counting sort, with one path for each end of an edge.
void set_paths(PathGraph& graph, const std::vector<Edge>& edges) {
  std::vector<std::size_t> offsets(graph.daemons.size() + 1);
  for (const Edge& edge : edges) {
    ++offsets[edge.reporter];
    ++offsets[edge.peer];
  }
  std::inclusive_scan(offsets.begin(), offsets.end(), offsets.begin());
  graph.paths.resize(offsets.back());
  for (const Edge& edge : edges) {
    graph.paths[--offsets[edge.reporter]] = {.peer = edge.peer, .outgoing = edge.flags};
    graph.paths[--offsets[edge.peer]] = {.peer = edge.reporter, .incoming = edge.flags};
  }
  for (DaemonIndex index = 0; index < graph.daemons.size(); ++index)
    graph.daemons[index].paths = std::span(graph.paths).first(offsets[index + 1]).subspan(offsets[index]);
}

// No work depends on a daemon's route to a client_address, so that counts only if no daemon has one.
void filter_client_report(Edge& edge, const DaemonNode& peer) {
  if ((edge.flags & kClientUnreachable) == 0) return;
  if ((peer.incoming_flags & kClientReachable) != 0) {
    edge.flags = 0;
  } else if (peer.is_up() && !peer.is_query_complete) {
    edge.flags = peer.entry->is_stalled ? kOverdue : 0;  // The stall must not end while a query restarts.
  }
}

}  // namespace

void FailureDetector::advance_clock(TimePoint now) {
  clock_ += std::clamp(now - last_call_time_, Duration::zero(), kMaxClockStep);
  if (now - last_call_time_ > kStatusInterval) resume_time_ = clock_;
  last_call_time_ = now;
}

void FailureDetector::follow_map() {
  const MapEpoch previous_epoch = std::exchange(observed_epoch_, map_.get_epoch());
  if (previous_epoch == map_.get_epoch()) return;
  for (const MapEntry* entry : map_.list_changed_entries(previous_epoch)) update_observation(*entry);
}

void FailureDetector::update_observation(const MapEntry& entry) {
  const auto [found, is_new] = indexes_.try_emplace(&entry, static_cast<DaemonIndex>(observations_.size()));
  if (is_new) {
    observations_.push_back({.entry = &entry});
    peer_keys_.add_key(get_peer_key(entry.name), found->second);
  }
  Observation& observation = observations_[found->second];
  if (observation.incarnation != entry.incarnation || observation.boot_nonce != entry.boot_nonce) {
    observation.incarnation = entry.incarnation;
    observation.boot_nonce = entry.boot_nonce;
    observation.status.reset();
    observation.disconnect_time.reset();
  }
  if (entry.state == DaemonState::up) observation.stalled_peers = entry.stalled_peers;
  observation.host =
      host_indexes_.try_emplace(entry.host, static_cast<HostIndex>(host_indexes_.size())).first->second;
  if (std::exchange(observation.address, entry.address) != entry.address)
    observation.address_epoch = entry.changed_epoch;
  if (observation.timers.epoch != entry.state_epoch) {
    observation.timers = {.epoch = entry.state_epoch,
                          .start_time = clock_,
                          .status_time = clock_,
                          .report_time = clock_,
                          .map_progress_time = clock_,
                          .last_stall_time = clock_};
  }
}

bool FailureDetector::is_unheard(const Observation& observation) const {
  return clock_ - observation.timers.status_time >= map_.get_settings().status_timeout;
}

bool FailureDetector::lacks_reports(const Observation& observation) const {
  return clock_ - observation.timers.report_time >= map_.get_settings().status_timeout;
}

bool FailureDetector::has_exited_without_peers(const Observation& observation) {
  return observation.disconnect_time && observation.status && !observation.status->has_peers;
}

// An answer does not prove that a session can work, so a peer's report of silence outweighs it.
Duration FailureDetector::get_answer_time(const Observation& observation, const DaemonNode& daemon) {
  return (daemon.incoming_flags & kSilent) != 0 ? kNever : observation.timers.answer_time;
}

bool FailureDetector::has_current_status(const Observation& observation) const {
  return observation.status && last_call_time_ <= observation.status->expiry &&
         observation.status->map_epoch >= observation.entry->state_epoch;
}

std::set<std::string> FailureDetector::list_heard_flagged_daemons() const {
  std::set<std::string> names;
  for (const Observation& observation : observations_) {
    const StateTimers& timers = observation.timers;
    if (has_probe_flag(*observation.entry) &&
        clock_ - std::max(timers.peer_heard_time, timers.answer_time) < kStatusInterval)
      names.insert(observation.entry->name);
  }
  return names;
}

void FailureDetector::record_status(const proto::DaemonStatus& status, TimePoint now) {
  advance_clock(now);
  const MapEntry* sender = map_.find_entry(status.name());
  if (sender == nullptr) return;
  follow_map();
  const DaemonIndex index = indexes_.at(sender);
  Observation& observation = observations_[index];
  if (!is_status_of_entry(status, *sender)) {
    if (status.ip().empty() || (status.ip() == sender->address.ip && status.port() == sender->address.port))
      observation.other_process_time = clock_;
    return;
  }
  // The daemon has changed its monitor, and the previous one passed this on late.
  if (observation.status && status.sequence() < observation.status->sequence) return;
  if (status.is_disconnected()) {
    // An answer has refuted only the earlier close.
    if (observation.disconnect_time && !observation.crash_evidence.has_result(proto::CrashReport::ALIVE))
      return;
    observation.disconnect_time = clock_;
    observation.crash_evidence = {.query_id = status.boot_nonce() +
                                              static_cast<std::uint64_t>(now.time_since_epoch().count())};
    return;
  }
  const MapEpoch map_epoch{status.map_epoch()};
  if (!observation.status || map_epoch != observation.status->map_epoch || map_epoch >= map_.get_epoch() ||
      clock_ - observation.contact_time > kMaxStatusGap) {
    observation.timers.map_progress_time = clock_;
  }
  Status previous = std::move(observation.status).value_or(Status());  // Its buffers are reused.
  observation.status = {.sequence = status.sequence(),
                        .map_epoch = map_epoch,
                        .requests_mark_up = status.request() == proto::DaemonStatus::MARK_UP,
                        .is_connecting = status.is_connecting(),
                        .has_peers = status.peer_count() > 0,
                        .peer_host_count = status.peer_host_count(),
                        .is_discounted = status.is_discounted(),
                        .is_overloaded = status.is_overloaded(),
                        .is_starved = status.is_overloaded() && !status.is_on_time(),
                        .impaired_reports = std::move(previous.impaired_reports),
                        .good_reports = std::move(previous.good_reports),
                        .neighbors = std::move(previous.neighbors),
                        .expiry = now + kReportLifetime};
  read_reports(status, index);
  read_neighbor_reports(status, *observation.status);
  read_address_checks(status, index);
  read_crash_reports(status, index);
  if (status.is_stalled() && status.stall_cause() != proto::NETWORK)
    observation.status->stall_cause = static_cast<StallCause>(status.stall_cause());
  observation.disconnect_time.reset();
  observation.timers.status_time = clock_;
  if (!status.is_late()) {
    if (clock_ - std::exchange(observation.last_report_time, clock_) >= map_.get_settings().status_timeout)
      observation.report_start_time = clock_;
    observation.timers.report_time = clock_;
  }
  observation.contact_time = clock_;
}

void FailureDetector::read_reports(const proto::DaemonStatus& message, DaemonIndex sender_index) {
  Status& status = *observations_[sender_index].status;
  status.impaired_reports.clear();
  status.good_reports.clear();
  visit_path_reports(message, [&](std::uint64_t peer_key, PathFlags flags) {
    const auto peer = peer_keys_.find_index(peer_key);
    if (!peer || peer == sender_index) return;
    ((flags & ~kGoodFlags) == 0 ? status.good_reports : status.impaired_reports).push_back({*peer, flags});
  });
  for (const std::string& name : message.queued_peers()) {
    if (const auto peer = peer_keys_.find_index(get_peer_key(name))) status.queued_peers.push_back(*peer);
  }
  const HostIndex sender_host = observations_[sender_index].host;
  for (const Report& report : status.good_reports) {
    Observation& peer = observations_[report.peer];
    if ((report.flags & kReachable) != 0) peer.timers.probe_times[0].success_time = clock_;
    if ((report.flags & kClientReachable) != 0) peer.timers.probe_times[1].success_time = clock_;
    if ((report.flags & kHeard) == 0) continue;
    peer.timers.peer_heard_time = clock_;
    if (peer.host != sender_host) peer.timers.remote_peer_heard_time = clock_;
  }
}

bool FailureDetector::is_current_about(const proto::DaemonStatus& message, const Observation& neighbor) {
  return !message.is_late() &&
         MapEpoch{message.map_epoch()} >= std::max(neighbor.timers.epoch, neighbor.address_epoch);
}

void FailureDetector::read_neighbor_reports(const proto::DaemonStatus& message, Status& status) {
  status.neighbors.clear();
  for (const proto::NeighborReport& report : message.neighbor_reports()) {
    const auto index = peer_keys_.find_index(get_peer_key(report.name()));
    if (!index) continue;
    if (!report.is_client_address()) status.neighbors.push_back(*index);
    Observation& neighbor = observations_[*index];
    StateTimers& timers = neighbor.timers;
    ProbeTimes& times = timers.probe_times.at(report.is_client_address() ? 1 : 0);
    if (report.result() == proto::NeighborReport::REACHED) {
      times.success_time = clock_;
      // An answer has no incarnation, so it may be that of a process that is retired, or cannot boot.
      if (report.has_trusted_keys() &&
          clock_ - neighbor.other_process_time >= map_.get_settings().status_timeout)
        timers.answer_time = clock_;
    }
    if (!is_current_about(message, neighbor)) continue;
    if (report.result() == proto::NeighborReport::FAILED) times.failure_time = clock_;
    if (report.result() == proto::NeighborReport::NO_ANSWER) times.no_answer_time = clock_;
    if (report.result() != proto::NeighborReport::REACHED) times.record_failure(clock_);
  }
}

FailureDetector::Evaluation FailureDetector::collect_evidence() {
  follow_map();
  Evaluation evaluation;
  add_daemons(evaluation);
  mark_overloaded_daemons(evaluation.graph, &Status::is_overloaded, &DaemonNode::is_overloaded);
  mark_overloaded_daemons(evaluation.graph, &Status::is_starved, &DaemonNode::is_starved);
  add_reports(evaluation.graph);
  evaluation.findings = locator_.locate_faults(evaluation.graph, clock_);
  return evaluation;
}

void FailureDetector::add_daemons(Evaluation& evaluation) {
  const ClusterSettings& settings = map_.get_settings();
  PathGraph& graph = evaluation.graph;
  graph.hosts.resize(host_indexes_.size());
  graph.daemons.reserve(observations_.size());
  std::size_t heard_count = 0;
  std::size_t unheard_up_count = 0;
  std::size_t unheard_down_count = 0;
  std::set<std::string_view> domains;
  for (const Observation& observation : observations_) {
    const MapEntry& entry = *observation.entry;
    const bool is_up = entry.state == DaemonState::up;
    const bool is_heard =
        is_up ? !is_unheard(observation) : clock_ - observation.contact_time < settings.status_timeout;
    const bool is_reporting = is_heard && !lacks_reports(observation);
    heard_count += is_reporting ? 1 : 0;
    unheard_up_count += is_up && !is_reporting ? 1 : 0;
    unheard_down_count += is_down_and_may_run(entry) && !is_reporting ? 1 : 0;
    if (is_up && !observation.disconnect_time) graph.hosts[observation.host].is_up = true;
    if (entry.state != DaemonState::retired && domains.size() <= kRequiredHostCount)
      domains.insert(get_failure_domain(entry));
    graph.daemons.push_back(
        {.entry = &entry,
         .host = observation.host,
         .zone = get_label(entry, "zone"),
         .peer_host_count = observation.status ? observation.status->peer_host_count : 0,
         .state = entry.state,
         .is_heard = is_heard && !observation.disconnect_time,
         .is_reporting = observation.status && last_call_time_ <= observation.status->expiry &&
                         !observation.disconnect_time,
         .is_discounted = !has_current_status(observation) || observation.status->is_discounted,
         .is_query_complete = clock_ - observation.timers.query_time.value_or(clock_) >= kAddressQueryTime});
  }
  graph.report_timeout = settings.report_timeout;
  graph.failure_domain_count = domains.size();
  graph.up_host_count = static_cast<std::size_t>(std::ranges::count(graph.hosts, true, &HostNode::is_up));
  // After a partition, the daemons return one by one, and none has seen the peer query yet.
  if (heard_count < unheard_up_count) isolation_time_ = clock_;
  evaluation.is_hearing_most = clock_ - isolation_time_ >= settings.peer_query_timeout;
  evaluation.is_hearing_most_running =
      heard_count > 0 && heard_count >= unheard_up_count + unheard_down_count;
}

// The daemons that wait longest for a CPU cannot say so, but those that share it with them can.
void FailureDetector::mark_overloaded_daemons(PathGraph& graph, bool Status::* reported_flag,
                                              bool DaemonNode::* flag) const {
  struct Counts {
    std::size_t total = 0;
    std::size_t overloaded = 0;
  };
  Counts cluster;
  std::vector<Counts> hosts(graph.hosts.size());
  for (DaemonIndex index = 0; index < observations_.size(); ++index) {
    const Observation& observation = observations_[index];
    if (!observation.status || clock_ - observation.contact_time > kOverloadTimeout) continue;
    graph.daemons[index].*flag = (*observation.status).*reported_flag;
    // The last status of a silent daemon can precede the shortage.
    if (!graph.daemons[index].is_heard && !(graph.daemons[index].*flag)) continue;
    for (Counts* counts : {&cluster, &hosts[observation.host]}) {
      ++counts->total;
      counts->overloaded += graph.daemons[index].*flag ? 1 : 0;
    }
  }
  const auto is_overloaded = [](const Counts& counts) {
    return counts.overloaded > 1 && counts.overloaded * kOverloadShareDivisor >= counts.total;
  };
  for (DaemonNode& daemon : graph.daemons)
    daemon.*flag |= is_overloaded(cluster) || is_overloaded(hosts[daemon.host]);
}

void FailureDetector::add_reports(PathGraph& graph) const {
  // What the reports about one daemon depend on. An Observation is too large to be read for each report.
  struct Subject {
    MapEpoch up_epoch;
    MapEpoch address_epoch;
  };
  std::vector<Subject> subjects;
  std::vector<DaemonIndex> reporters;
  for (DaemonIndex index = 0; index < observations_.size(); ++index) {
    const Observation& observation = observations_[index];
    subjects.push_back(
        {graph.daemons[index].is_up() ? observation.timers.epoch : MapEpoch(), observation.address_epoch});
    if (has_current_status(observation) && graph.daemons[index].state != DaemonState::retired)
      reporters.push_back(index);
  }
  // Only the receiver can tell whether its worker is stalled or has a long queue.
  const auto explains_slow_path = [&](const Observation& receiver, DaemonIndex sender) {
    return has_current_status(receiver) &&
           (receiver.status->stall_cause || std::ranges::count(receiver.status->queued_peers, sender) > 0);
  };
  const auto visit_reports = [&](std::vector<Report> Status::* reports, const auto& visit) {
    for (const DaemonIndex index : reporters) {
      const Status& status = *observations_[index].status;
      for (auto [peer_index, flags] : status.*reports) {
        const Subject& peer = subjects[peer_index];
        // A report made before the peer's latest boot or mark-up is about an earlier failure.
        if (peer.up_epoch > status.map_epoch) continue;
        if (peer.address_epoch > status.map_epoch)
          flags &= static_cast<PathFlags>(~(kUnreachable | kMisaddressed | kRefusing));
        if ((flags & kSlow) != 0 && explains_slow_path(observations_[peer_index], index))
          flags &= static_cast<PathFlags>(~kSlow);
        graph.daemons[peer_index].incoming_flags |= flags;
        if (flags != 0) visit(Edge{index, peer_index, flags});
      }
    }
  };
  std::vector<Edge> edges;
  // A dead daemon's peers cannot be blamed for their paths to it. After a power loss, they are the whole
  // cluster.
  std::vector<bool> may_be_blamed(observations_.size());
  visit_reports(&Status::impaired_reports, [&](const Edge& edge) {
    edges.push_back(edge);
    const bool is_reporter_active = graph.daemons[edge.reporter].is_active();
    const bool is_peer_active = graph.daemons[edge.peer].is_active();
    if (is_reporter_active || !is_peer_active) may_be_blamed[edge.peer] = true;
    if (is_peer_active || !is_reporter_active) may_be_blamed[edge.reporter] = true;
  });
  if (edges.empty()) return;

  visit_reports(&Status::good_reports, [&](const Edge& edge) {
    if (may_be_blamed[edge.reporter] || may_be_blamed[edge.peer]) edges.push_back(edge);
    const HostIndex reporter_host = graph.daemons[edge.reporter].host;
    const HostIndex peer_host = graph.daemons[edge.peer].host;
    if (reporter_host == peer_host) return;
    if ((edge.flags & kHeard) != 0 && graph.daemons[edge.reporter].zone != graph.daemons[edge.peer].zone)
      graph.heard_paths.push_back({edge.reporter, edge.peer});
    graph.hosts[reporter_host].outgoing.add_host(peer_host, edge.flags);
    graph.hosts[peer_host].incoming.add_host(reporter_host, edge.flags);
  });
  for (Edge& edge : edges) filter_client_report(edge, graph.daemons[edge.peer]);
  set_paths(graph, edges);
}

}  // namespace seqlink::map
