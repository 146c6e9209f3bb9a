#include "map/failure_detector.h"

#include <fmt/format.h>

#include <algorithm>

#include "map/daemon_requests.h"
#include "map/timing.h"

namespace seqlink::map {
namespace {

// A longer gap between two calls is a pause of this monitor, during which it could not have heard anyone.
constexpr Duration kMaxClockStep = 2 * kEvaluationInterval;
// Bounds the heartbeat that every daemon receives each second. Further daemons wait for a free entry.
constexpr std::size_t kMaxUnheardDaemons = 1000;
// A daemon that the leader hears is marked down only if at least 1 in this many of its peers report it.
constexpr std::size_t kMarkDownShareDivisor = 3;
// It stays down while 1 in this many do. The gap keeps a daemon near the threshold from alternating.
constexpr std::size_t kStayDownShareDivisor = 4;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

bool has_several_hosts(const Reporters& reporters) { return reporters.hosts.size() >= kRequiredHostCount; }

}  // namespace

void FailureDetector::advance_clock(TimePoint now) {
  clock_ += std::clamp(now - last_call_time_, Duration::zero(), kMaxClockStep);
  if (now - last_call_time_ > kStatusInterval) resume_time_ = clock_;
  last_call_time_ = now;
}

FailureDetector::Observation& FailureDetector::get_observation(const MapEntry& entry) {
  Observation& observation = observations_[&entry];
  if (observation.state_epoch != entry.state_epoch) {
    const bool is_same_process = observation.status && is_status_of_entry(*observation.status, entry);
    observation = {.state_epoch = entry.state_epoch,
                   .state_time = clock_,
                   .status_time = clock_,
                   .contact_time = observation.contact_time,
                   .map_progress_time = clock_,
                   .status = is_same_process ? std::move(observation.status) : std::nullopt,
                   .is_disconnected = is_same_process && observation.is_disconnected,
                   .report_expiry = observation.report_expiry,
                   .attribution_time = observation.attribution_time};
  }
  return observation;
}

bool FailureDetector::is_unheard(const Observation& observation) const {
  return clock_ - observation.status_time >= map_.get_settings().status_timeout;
}

void FailureDetector::record_status(const proto::DaemonStatus& status, TimePoint now) {
  advance_clock(now);
  const MapEntry* sender = map_.find_entry(status.name());
  if (sender == nullptr || !is_status_of_entry(status, *sender)) return;
  Observation& observation = get_observation(*sender);
  // The daemon has changed its monitor, and the previous one passed this on late.
  if (observation.status && status.sequence() < observation.status->sequence()) return;
  observation.is_disconnected = status.is_disconnected();
  if (status.is_disconnected()) return;
  if (!observation.status || status.map_epoch() != observation.status->map_epoch() ||
      status.map_epoch() >= map_.get_epoch().value || clock_ - observation.contact_time > kMaxStatusGap) {
    observation.map_progress_time = clock_;
  }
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

ReportTally FailureDetector::tally_reports() {
  ReportTally tally(map_);
  for (const auto& [name, reporter] : map_.get_entries()) {
    const Observation& observation = get_observation(reporter);
    if (observation.status && last_call_time_ <= observation.report_expiry)
      tally.add_status(reporter, *observation.status);
  }
  tally.attribute_failed_paths();
  return tally;
}

FailureDetector::ClusterCondition FailureDetector::assess_cluster(const ReportTally& tally) {
  const ClusterSettings& settings = map_.get_settings();
  std::size_t heard_up_count = 0;
  std::size_t unheard_up_count = 0;
  std::size_t heard_other_count = 0;
  std::size_t reported_count = 0;
  std::set<std::string_view> domains;
  for (const auto& [name, entry] : map_.get_entries()) {
    const Observation& observation = get_observation(entry);
    if (entry.state != DaemonState::retired && domains.size() <= kRequiredHostCount)
      domains.insert(get_failure_domain(entry));
    if (entry.state != DaemonState::up) {
      if (clock_ - observation.contact_time < settings.status_timeout) ++heard_other_count;
    } else if (is_unheard(observation)) {
      ++unheard_up_count;
    } else {
      ++heard_up_count;
      const DaemonReports& reports = tally.get_reports(entry);
      if (has_several_hosts(reports.silent_or_unreachable) || has_several_hosts(reports.no_progress))
        ++reported_count;
    }
  }
  // After a partition, the daemons return one by one, and none has seen the peer query yet.
  if (heard_up_count + heard_other_count < unheard_up_count) isolation_time_ = clock_;
  return {.is_hearing_most = clock_ - isolation_time_ >= settings.peer_query_timeout,
          .are_most_reported = 2 * reported_count > heard_up_count,
          .required_domain_count = std::max<std::size_t>(domains.size(), 1) - 1};
}

std::vector<Verdict> FailureDetector::evaluate_daemons(TimePoint now) {
  advance_clock(now);
  const ReportTally tally = tally_reports();
  const ClusterCondition cluster = assess_cluster(tally);
  unheard_daemons_.clear();

  std::vector<Verdict> verdicts;
  for (const auto& [name, entry] : map_.get_entries()) {
    if (entry.state == DaemonState::retired) continue;
    Observation& observation = get_observation(entry);
    const DaemonReports& reports = tally.get_reports(entry);
    observation.attribution_time = has_several_hosts(reports.no_progress)
                                       ? std::optional(observation.attribution_time.value_or(clock_))
                                       : std::nullopt;
    std::optional<Verdict> verdict = check_reports(entry, observation, reports, cluster);
    if (entry.state == DaemonState::up) {
      update_peer_query(entry, observation);
      if (!verdict)
        verdict =
            check_silence(entry, observation, cluster.is_hearing_most || reports.has_any_silence_report);
      if (!verdict) verdict = check_map_progress(entry, observation);
    } else if (!verdict) {
      verdict = check_recovery(entry, observation);
    } else if (entry.cause != StateCause::peer_reports || verdict->cause == entry.cause) {
      // Data that cannot pass also blocks keepalives, so silence can precede the evidence of the specific
      // cause. Only that refinement changes the cause of a daemon that stays down.
      verdict.reset();
    }
    if (!verdict && entry.state == DaemonState::down) verdict = check_retirement(entry, observation);
    if (verdict) verdicts.push_back(std::move(*verdict));
  }
  return verdicts;
}

void FailureDetector::update_peer_query(const MapEntry& entry, Observation& observation) {
  if (!is_unheard(observation) || unheard_daemons_.size() >= kMaxUnheardDaemons) {
    observation.query_time.reset();
    return;
  }
  if (!observation.query_time) observation.query_time = clock_;
  unheard_daemons_.push_back(entry.name);
}

std::optional<Verdict> FailureDetector::check_reports(const MapEntry& entry, const Observation& observation,
                                                      const DaemonReports& reports,
                                                      const ClusterCondition& cluster) const {
  const std::size_t peer_count = observation.status ? observation.status->peer_count() : 0;
  const std::size_t divisor = entry.state == DaemonState::up ? kMarkDownShareDivisor : kStayDownShareDivisor;
  const auto has_share = [&](const Reporters& reporters) { return reporters.count * divisor >= peer_count; };
  // Against the monitors' own view, reports must also exclude a fault of one rack or of the whole cluster.
  const auto outweighs_status = [&](const Reporters& reporters) {
    return has_several_hosts(reporters) &&
           reporters.failure_domains.size() >= cluster.required_domain_count && observation.status &&
           !cluster.are_most_reported;
  };
  const auto make_verdict = [&](StateCause cause, const Reporters& reporters, std::string_view finding) {
    return Verdict{
        entry.name, map_.get_epoch(), DaemonState::down, cause,
        fmt::format("in {} reports, peers on hosts including {} {}; its last status is {:.1f} s old",
                    reporters.count, fmt::join(reporters.hosts, " and "), finding,
                    to_seconds(clock_ - observation.status_time))};
  };

  if (has_several_hosts(reports.refusing) &&
      (is_unheard(observation) || (observation.is_disconnected && has_share(reports.refusing)))) {
    return make_verdict(StateCause::crash, reports.refusing, "have their dials refused");
  }
  if (has_several_hosts(reports.silent) && is_unheard(observation))
    return make_verdict(StateCause::peer_reports, reports.silent, "do not hear it");
  if (outweighs_status(reports.no_progress) &&
      clock_ - observation.attribution_time.value_or(clock_) >= kAttributionTime) {
    return make_verdict(
        StateCause::no_progress, reports.no_progress,
        "exchange handshakes with it but no message data, as on a path whose MTU is too small");
  }
  const Reporters& reporters = reports.silent_or_unreachable;
  if (!outweighs_status(reporters) || !has_share(reporters)) return std::nullopt;
  return 2 * reports.unreachable.count > reporters.count
             ? make_verdict(StateCause::unreachable_address, reporters, "cannot connect to its address")
             : make_verdict(StateCause::peer_reports, reporters, "do not hear it");
}

std::optional<Verdict> FailureDetector::check_silence(const MapEntry& entry, const Observation& observation,
                                                      bool is_corroborated) const {
  if (!observation.query_time || clock_ - observation.peer_heard_time < kHeardLifetime) return std::nullopt;
  // A leader that is cut off from the daemons would otherwise mark all of them down and then retire them,
  // which ends sessions that are working. A daemon without peers has no such sessions.
  const bool has_no_peers = observation.status && observation.status->peer_count() == 0;
  const ClusterSettings& settings = map_.get_settings();
  const Duration timeout = is_corroborated || has_no_peers
                               ? settings.peer_query_timeout
                               : std::max(settings.peer_query_timeout, settings.isolated_leader_timeout);
  if (clock_ - *observation.query_time < timeout) return std::nullopt;
  return Verdict{entry.name, map_.get_epoch(), DaemonState::down, StateCause::silence,
                 fmt::format("no status for {:.1f} s, and no peer hears it",
                             to_seconds(clock_ - observation.status_time))};
}

// The daemon's own status clears the flag, once it has the epoch that set it.
std::optional<Verdict> FailureDetector::check_map_progress(const MapEntry& entry,
                                                           const Observation& observation) const {
  const Duration stall = observation.contact_time - observation.map_progress_time;
  if (entry.is_stalled || stall < kMapProgressTimeout) return std::nullopt;
  return Verdict{
      entry.name,
      map_.get_epoch(),
      entry.state,
      entry.cause,
      fmt::format("it has sent statuses but received no map update for {:.0f} s", to_seconds(stall)),
      /*is_stalled=*/true};
}

std::optional<Verdict> FailureDetector::check_recovery(const MapEntry& entry,
                                                       const Observation& observation) const {
  if (!is_suspected(entry) || entry.is_held || clock_ - resume_time_ < kReportCollectionTime)
    return std::nullopt;
  if (!observation.status || observation.is_disconnected || last_call_time_ > observation.report_expiry)
    return std::nullopt;
  if (observation.status->request() != proto::DaemonStatus::MARK_UP ||
      observation.status->map_epoch() < entry.state_epoch.value) {
    return std::nullopt;
  }
  return Verdict{entry.name, map_.get_epoch(), DaemonState::up,
                 entry.cause == StateCause::boot ? StateCause::boot : StateCause::recovery};
}

std::optional<Verdict> FailureDetector::check_retirement(const MapEntry& entry,
                                                         Observation& observation) const {
  const ClusterSettings& settings = map_.get_settings();
  // A running daemon that is held, or that has not been up since its last retirement, would only boot again.
  const bool is_waiting = (entry.is_held || entry.cause == StateCause::boot) &&
                          clock_ - observation.contact_time < settings.status_timeout;
  if (is_waiting || is_in_maintenance(entry, settings)) observation.state_time = clock_;
  if (clock_ - observation.state_time < settings.retirement_timeout) return std::nullopt;
  if (clock_ - observation.remote_peer_heard_time < kRetirementHeardLifetime) return std::nullopt;
  return Verdict{entry.name, map_.get_epoch(), DaemonState::retired, StateCause::down_timeout,
                 fmt::format("down for {:.0f} s, and no peer on another host hears it",
                             to_seconds(clock_ - observation.state_time))};
}

}  // namespace seqlink::map
