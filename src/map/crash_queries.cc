// How a FailureDetector confirms a crash that no peer's refused dial shows: that of a daemon without peers,
// or behind a proxy that accepts the connections to its port.
//
// Safety: a running daemon is marked down only if its monitor connection has closed, it has sent no status
// for kCrashConfirmationTime, witnesses on several hosts find no process at its port, and none has contact
// with it. The leader itself is the witness of a cluster's only daemon.
#include <set>

#include "map/failure_detector.h"
#include "map/timing.h"

namespace seqlink::map {
namespace {

using proto::CrashReport;

// Each is on another host. Some may have failed together with the daemon, or have no route to it.
constexpr std::size_t kMaxWitnessCount = 6;
// Each query takes time linear in the cluster's size. Further ones wait for the next evaluation.
constexpr int kMaxQueriesPerEvaluation = 64;

}  // namespace

void FailureDetector::read_crash_reports(const proto::DaemonStatus& message, DaemonIndex sender_index) {
  if (message.is_late()) return;
  for (const CrashReport& report : message.crash_reports()) {
    const auto index = peer_keys_.find_index(get_peer_key(report.name()));
    if (!index) continue;
    CrashEvidence& evidence = observations_[*index].crash_evidence;
    if (report.query_id() == evidence.query_id) evidence.results[sender_index] = report.result();
  }
}

void FailureDetector::record_refused_connect(const proto::CrashQuery& query) {
  const auto index = peer_keys_.find_index(get_peer_key(query.name()));
  if (index && observations_[*index].crash_evidence.query_id == query.id())
    observations_[*index].crash_evidence.has_refused_leader = true;
}

bool FailureDetector::await_crash_step(Duration time) {
  if (clock_ < time) crash_step_time_ = std::min(crash_step_time_, time);
  return clock_ >= time;
}

void FailureDetector::start_crash_query(DaemonIndex index, const PathGraph& graph) {
  Observation& observation = observations_[index];
  // A refusal counts only from a daemon of the same host, or from one that has had an answer from that
  // network.
  enum class Rank { same_host, peer, neighbor, has_neighbors, other };
  const auto get_rank = [&](const Observation& witness) {
    const Status& status = *witness.status;
    if (witness.host == observation.host) return Rank::same_host;
    if (std::ranges::count(status.good_reports, index, &Report::peer) > 0 ||
        std::ranges::count(status.impaired_reports, index, &Report::peer) > 0)
      return Rank::peer;
    if (std::ranges::count(status.neighbors, index) > 0) return Rank::neighbor;
    return status.neighbors.empty() ? Rank::other : Rank::has_neighbors;
  };
  std::vector<std::tuple<Rank, std::uint64_t, DaemonIndex>> candidates;
  for (DaemonIndex witness = 0; witness < observations_.size(); ++witness) {
    const Observation& candidate = observations_[witness];
    if (graph.daemons[witness].is_active() && candidate.status)
      candidates.emplace_back(get_rank(candidate), mix_bits(observation.crash_evidence.query_id + witness),
                              witness);
  }
  std::ranges::sort(candidates);
  proto::CrashQuery& query = *crash_queries_.add_queries();
  query.set_name(observation.entry->name);
  query.set_id(observation.crash_evidence.query_id);
  query.set_address_epoch(observation.address_epoch.value);
  std::set<HostIndex> hosts;
  for (const auto& [rank, hash, witness] : candidates) {
    if (hosts.insert(graph.daemons[witness].host).second)
      query.add_witnesses(observations_[witness].entry->name);
    if (hosts.size() == kMaxWitnessCount) break;
  }
  observation.crash_evidence.query_time = clock_;
}

std::optional<Verdict> FailureDetector::check_crash_reports(DaemonIndex index, const Evaluation& evaluation) {
  const Observation& observation = observations_[index];
  const DaemonNode& daemon = evaluation.graph.daemons[index];
  const CrashEvidence& evidence = observation.crash_evidence;
  if (!observation.disconnect_time || !await_crash_step(*observation.disconnect_time + kCrashQueryDelay))
    return std::nullopt;
  if (!evidence.query_time) {
    if (crash_queries_.queries_size() == kMaxQueriesPerEvaluation) {
      crash_step_time_ = clock_;
      return std::nullopt;
    }
    start_crash_query(index, evaluation.graph);
  }
  if (!await_crash_step(*evidence.query_time + kCrashReportTime) || evidence.has_result(CrashReport::ALIVE) ||
      evidence.has_result(CrashReport::CONNECTED))
    return std::nullopt;
  // The daemon may have returned during a pause of this monitor.
  if (resume_time_ > *observation.disconnect_time && clock_ < resume_time_ + kReportCollectionTime)
    return std::nullopt;
  // A port that refused before the close proves nothing.
  if (observation.timers.unreachable_time) return std::nullopt;

  if (evidence.has_refused_leader) {
    return Verdict{observation.entry->name, map_.get_epoch(), DaemonState::down, StateCause::crash,
                   "its connection has closed, and its port refuses the leader"};
  }
  Blame blame{StateCause::crash, "find no process at its port"};
  for (const auto& [witness, result] : evidence.results) {
    // A listener that is short of CPU closes the connections that it has no time for.
    const bool is_absent =
        result == CrashReport::REFUSED || (result == CrashReport::CLOSED && !daemon.is_starved);
    if (is_absent && !evaluation.findings[witness].is_suspect) blame.witnesses.push_back(witness);
  }
  if (blame.witnesses.size() < evaluation.graph.count_required_witnesses(daemon.host)) return std::nullopt;
  return make_mark_down(observation, blame);
}

}  // namespace seqlink::map
