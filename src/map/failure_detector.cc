#include "map/failure_detector.h"

#include <fmt/format.h>

#include <algorithm>

#include "map/timing.h"

namespace seqlink::map {
namespace {

// A longer gap between two calls is a pause of this monitor, during which it could not have heard anyone.
constexpr Duration kMaxClockStep = 2 * kEvaluationInterval;
// Bounds the heartbeat that every daemon receives each second. Further daemons wait for a free entry.
constexpr std::size_t kMaxUnheardDaemons = 1000;
// A daemon that the leader hears is marked down only if at least 1 in this many of its peers report it.
constexpr std::size_t kReporterShareDivisor = 3;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

void FailureDetector::advance_clock(TimePoint now) {
  clock_ += std::clamp(now - last_call_time_, Duration::zero(), kMaxClockStep);
  last_call_time_ = now;
}

FailureDetector::Observation& FailureDetector::get_observation(const MapEntry& entry) {
  Observation& observation = observations_[&entry];
  if (observation.state_epoch != entry.state_epoch) {
    observation = {.state_epoch = entry.state_epoch,
                   .state_time = clock_,
                   .status_time = clock_,
                   .contact_time = observation.contact_time};
  }
  return observation;
}

void FailureDetector::record_status(const proto::DaemonStatus& status, TimePoint now) {
  advance_clock(now);
  const MapEntry* sender = map_.find_entry(status.name());
  if (sender == nullptr || !is_status_of_entry(status, *sender)) return;
  Observation& observation = get_observation(*sender);
  observation.status = status;
  observation.status_time = clock_;
  observation.contact_time = clock_;
  observation.report_expiry = now + kReportLifetime;

  for (const std::string& name : status.heard_peers()) {
    const MapEntry* peer = map_.find_entry(name);
    if (peer == nullptr || peer == sender) continue;
    Observation& peer_observation = get_observation(*peer);
    peer_observation.peer_heard_time = clock_;
    if (peer->host != sender->host) peer_observation.remote_peer_heard_time = clock_;
  }
}

FailureDetector::ReportTallies FailureDetector::tally_reports() {
  ReportTallies tallies;
  for (const auto& [reporter_name, reporter] : map_.get_entries()) {
    const Observation& observation = get_observation(reporter);
    if (!observation.status || last_call_time_ > observation.report_expiry) continue;
    const bool is_credible = reporter.state == DaemonState::up && !observation.status->is_discounted();
    for (const std::string& name : observation.status->silent_peers()) {
      const MapEntry* target = map_.find_entry(name);
      // A report made before the target's latest boot or mark-up is about an earlier failure.
      if (target == nullptr || target->state_epoch.value > observation.status->map_epoch()) continue;
      ReportTally& tally = tallies[target];
      ++tally.report_count;
      if (!is_credible) continue;
      ++tally.credible_count;
      if (tally.credible_hosts.size() < kRequiredHostCount) tally.credible_hosts.insert(reporter.host);
    }
  }
  return tallies;
}

bool FailureDetector::is_hearing_most_daemons() {
  std::size_t heard_count = 0;
  std::size_t unheard_count = 0;
  for (const auto& [name, entry] : map_.get_entries()) {
    const Observation& observation = get_observation(entry);
    const bool is_up = entry.state == DaemonState::up;
    if (clock_ - (is_up ? observation.status_time : observation.contact_time) < kUnheardThreshold) {
      ++heard_count;
    } else if (is_up) {
      ++unheard_count;
    }
  }
  return heard_count >= unheard_count;
}

// A fault of some daemons or links leaves most daemons unreported. Overload of the whole cluster does not.
bool FailureDetector::are_most_heard_daemons_reported(const ReportTallies& tallies) {
  std::size_t heard_count = 0;
  std::size_t reported_count = 0;
  for (const auto& [name, entry] : map_.get_entries()) {
    if (entry.state != DaemonState::up || clock_ - get_observation(entry).status_time >= kUnheardThreshold)
      continue;
    ++heard_count;
    const auto tally = tallies.find(&entry);
    if (tally != tallies.end() && tally->second.credible_hosts.size() >= kRequiredHostCount) ++reported_count;
  }
  return 2 * reported_count > heard_count;
}

std::vector<Verdict> FailureDetector::evaluate_daemons(TimePoint now) {
  advance_clock(now);
  const auto tallies = tally_reports();
  // After a partition, the daemons return one by one, and none has seen the peer query yet.
  if (!is_hearing_most_daemons()) isolation_time_ = clock_;
  const bool is_hearing_most = clock_ - isolation_time_ >= kPeerQueryTimeout;
  const bool is_overloaded = !tallies.empty() && are_most_heard_daemons_reported(tallies);
  const ReportTally empty_tally;
  unheard_daemons_.clear();

  std::vector<Verdict> verdicts;
  for (const auto& [name, entry] : map_.get_entries()) {
    Observation& observation = get_observation(entry);
    std::optional<Verdict> verdict;
    if (entry.state == DaemonState::up) {
      const auto found = tallies.find(&entry);
      const ReportTally& tally = found == tallies.end() ? empty_tally : found->second;
      update_peer_query(entry, observation);
      verdict = check_reports(entry, observation, tally, is_overloaded);
      if (!verdict) verdict = check_silence(entry, observation, is_hearing_most || tally.report_count > 0);
    } else if (entry.state == DaemonState::down) {
      verdict = check_retirement(entry, observation);
    }
    if (verdict) verdicts.push_back(std::move(*verdict));
  }
  return verdicts;
}

void FailureDetector::update_peer_query(const MapEntry& entry, Observation& observation) {
  if (clock_ - observation.status_time < kUnheardThreshold || unheard_daemons_.size() >= kMaxUnheardDaemons) {
    observation.query_time.reset();
    return;
  }
  if (!observation.query_time) observation.query_time = clock_;
  unheard_daemons_.push_back(entry.name);
}

std::optional<Verdict> FailureDetector::check_reports(const MapEntry& entry, const Observation& observation,
                                                      const ReportTally& tally, bool is_overloaded) const {
  if (tally.credible_hosts.size() < kRequiredHostCount) return std::nullopt;
  const bool is_unheard = clock_ - observation.status_time >= kUnheardThreshold;
  const bool is_widely_reported =
      observation.status && tally.credible_count * kReporterShareDivisor >= observation.status->peer_count();
  if (!is_unheard && (!is_widely_reported || is_overloaded)) return std::nullopt;
  return Verdict{
      entry.name, entry.state_epoch, DaemonState::down, StateCause::peer_reports,
      fmt::format("{} peers, on hosts including {}, do not hear it; its last status is {:.1f} s old",
                  tally.credible_count, fmt::join(tally.credible_hosts, " and "),
                  to_seconds(clock_ - observation.status_time))};
}

std::optional<Verdict> FailureDetector::check_silence(const MapEntry& entry, const Observation& observation,
                                                      bool is_corroborated) const {
  if (!observation.query_time || clock_ - observation.peer_heard_time < kHeardLifetime) return std::nullopt;
  // A leader that is cut off from the daemons would otherwise mark all of them down and then retire them,
  // which ends sessions that are working. A daemon without peers has no such sessions.
  const bool has_no_peers = observation.status && observation.status->peer_count() == 0;
  const Duration timeout = is_corroborated || has_no_peers ? kPeerQueryTimeout : kIsolatedLeaderTimeout;
  if (clock_ - *observation.query_time < timeout) return std::nullopt;
  return Verdict{entry.name, entry.state_epoch, DaemonState::down, StateCause::silence,
                 fmt::format("no status for {:.1f} s, and no peer hears it",
                             to_seconds(clock_ - observation.status_time))};
}

std::optional<Verdict> FailureDetector::check_retirement(const MapEntry& entry,
                                                         const Observation& observation) const {
  if (clock_ - observation.state_time < kRetirementTimeout) return std::nullopt;
  // The longer lifetime lets the peer that hears it change its monitor.
  if (clock_ - observation.remote_peer_heard_time < kDetectionBound) return std::nullopt;
  return Verdict{entry.name, entry.state_epoch, DaemonState::retired, StateCause::down_timeout,
                 fmt::format("down for {:.0f} s, and no peer on another host hears it",
                             to_seconds(clock_ - observation.state_time))};
}

}  // namespace seqlink::map
