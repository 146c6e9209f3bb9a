// A FailureDetector's verdicts. See docs/concepts/failure-detection.md.
#include "map/failure_detector.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "map/daemon_requests.h"
#include "map/timing.h"

namespace seqlink::map {
namespace {

// Bounds the heartbeat that every daemon receives each second. Further daemons wait for a free entry.
constexpr std::size_t kMaxQueriedDaemons = 1000;
// Refusals from this many hosts, or from all of a daemon's peers' hosts, need no kCrashConfirmationTime.
constexpr std::size_t kImmediateCrashHostCount = 5;

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

// Returns how long the condition has held.
Duration track_condition(std::optional<Duration>& start_time, bool holds, Duration clock) {
  start_time = holds ? std::optional(start_time.value_or(clock)) : std::nullopt;
  return clock - start_time.value_or(clock);
}

}  // namespace

std::vector<Verdict> FailureDetector::evaluate_daemons(TimePoint now) {
  advance_clock(now);
  const Evaluation evaluation = collect_evidence();
  update_queries(evaluation);
  is_awaiting_refusal_ = false;
  crash_step_time_ = Duration::max();
  std::vector<Verdict> verdicts;
  for (DaemonIndex index = 0; index < observations_.size(); ++index) {
    Observation& observation = observations_[index];
    std::optional<Verdict> verdict;
    if (observation.entry->state == DaemonState::up) {
      verdict = check_up_daemon(index, evaluation);
    } else if (observation.entry->state == DaemonState::down) {
      if (!evaluation.findings[index].blame)
        verdict = check_recovery(observation, evaluation.graph.daemons[index]);
      if (!verdict) verdict = check_retirement(index, evaluation);
    }
    if (verdict) verdicts.push_back(std::move(*verdict));
  }
  return verdicts;
}

std::optional<Verdict> FailureDetector::check_up_daemon(DaemonIndex index, const Evaluation& evaluation) {
  Observation& observation = observations_[index];
  const Finding& finding = evaluation.findings[index];
  const Duration blame_duration =
      track_condition(observation.timers.blame_time, finding.blame.has_value(), clock_);
  if (auto verdict = check_crash(index, evaluation)) return verdict;
  if (auto verdict = check_crash_reports(index, evaluation)) return verdict;
  if (auto verdict = check_silence(index, evaluation)) return verdict;
  if (finding.blame && blame_duration >= kAttributionTime) return make_mark_down(observation, *finding.blame);
  return check_stall(observation, evaluation.graph.daemons[index], finding);
}

// The order is that of urgency, because late statuses and reports of addresses can last indefinitely.
void FailureDetector::update_queries(const Evaluation& evaluation) {
  enum class Reason { silence, late_statuses, address };
  const auto get_reason = [&](const Observation& observation) {
    if (is_unheard(observation)) return Reason::silence;
    return lacks_reports(observation) ? Reason::late_statuses : Reason::address;
  };
  queries_.names.clear();
  for (const Reason reason : {Reason::silence, Reason::late_statuses, Reason::address}) {
    if (reason == Reason::address) queries_.unheard_count = queries_.names.size();
    for (DaemonIndex index = 0; index < observations_.size(); ++index) {
      const DaemonNode& daemon = evaluation.graph.daemons[index];
      Observation& observation = observations_[index];
      if (!daemon.is_up() || get_reason(observation) != reason) continue;
      const bool has_address_report = (daemon.incoming_flags & (kUnreachable | kClientUnreachable)) != 0;
      const bool is_queried =
          (reason != Reason::address || has_address_report) && queries_.names.size() < kMaxQueriedDaemons;
      if (is_queried) queries_.names.push_back(observation.entry->name);
      track_condition(observation.timers.query_time, is_queried, clock_);
      track_condition(observation.timers.silence_query_time, is_queried && reason == Reason::silence, clock_);
    }
  }
}

Verdict FailureDetector::make_mark_down(const Observation& observation, const Blame& blame) const {
  return {observation.entry->name, map_.get_epoch(), DaemonState::down, blame.cause,
          fmt::format("peers on {} hosts, such as {}, {}; its last status is {:.1f} s old",
                      blame.witnesses.size(), observations_[blame.witnesses.front()].entry->name,
                      blame.symptom, to_seconds(clock_ - observation.timers.status_time))};
}

// The closed connection is one witness, so fewer peers are needed. A daemon that is only unheard is not
// enough: a fault of the monitors, and a firewall on the reporters' hosts, give the same evidence.
std::optional<Verdict> FailureDetector::check_crash(DaemonIndex index, const Evaluation& evaluation) {
  Observation& observation = observations_[index];
  const DaemonNode& daemon = evaluation.graph.daemons[index];
  // A process that has answered after the close did not end at it.
  if (!observation.disconnect_time || observation.crash_evidence.has_result(proto::CrashReport::ALIVE)) {
    observation.timers.crash_time.reset();
    return std::nullopt;
  }
  const Duration min_repeat_time = *observation.disconnect_time + kMinRepeatedRefusalDelay;
  const auto is_refused = [&](const Path& path) {
    return (path.incoming & kRefusing) != 0 && !evaluation.findings[path.peer].is_suspect;
  };
  const auto is_refusal_repeated = [&](const Path& path) {
    return is_refused(path) && observations_[path.peer].last_report_time >= min_repeat_time;
  };
  // Only a peer with a session dials. The daemon's own count includes the peers whose reports do not arrive.
  std::size_t possible_host_count = evaluation.graph.count_other_up_hosts(daemon.host);
  if (observation.status && observation.status->has_peers)
    possible_host_count = std::min(possible_host_count, observation.status->peer_host_count);
  const auto list_witnesses = [&](const auto& is_witness) {
    const auto local = std::ranges::find_if(daemon.paths, is_witness);
    return possible_host_count == 0 && local != daemon.paths.end()
               ? std::vector{local->peer}
               : list_peers_by_host(evaluation.graph, daemon, is_witness);
  };
  const Blame blame{StateCause::crash, "have their dials refused", list_witnesses(is_refused)};
  const std::size_t peer_host_count = list_peers_by_host(evaluation.graph, daemon, [&](const Path& path) {
                                        return !evaluation.findings[path.peer].is_suspect;
                                      }).size();
  const bool is_immediate =
      blame.witnesses.size() >= std::clamp(peer_host_count, kRequiredHostCount, kImmediateCrashHostCount);
  const std::size_t required_count = std::clamp<std::size_t>(possible_host_count, 1, kRequiredHostCount);
  const Duration duration =
      track_condition(observation.timers.crash_time, blame.witnesses.size() >= required_count, clock_);
  if (is_immediate) return make_mark_down(observation, blame);
  if (!observation.timers.crash_time || !await_crash_step(clock_ - duration + kCrashConfirmationTime))
    return std::nullopt;
  if (list_witnesses(is_refusal_repeated).size() >= required_count) return make_mark_down(observation, blame);
  is_awaiting_refusal_ = true;
  return std::nullopt;
}

std::optional<Verdict> FailureDetector::check_silence(DaemonIndex index, const Evaluation& evaluation) const {
  const Observation& observation = observations_[index];
  const DaemonNode& daemon = evaluation.graph.daemons[index];
  const Duration status_age = clock_ - observation.timers.status_time;
  // A shortage of CPU does not explain a refused dial, nor silence while the other daemons' statuses are on
  // time.
  const bool may_wait_for_cpu = daemon.is_starved && (daemon.incoming_flags & kRefusing) == 0;
  if (!is_unheard(observation) || (may_wait_for_cpu && status_age < kOverloadTimeout)) return std::nullopt;

  const auto is_reported = [](const Path& path) { return (path.incoming & kSilent) != 0; };
  const Blame blame{StateCause::peer_reports, "do not hear it",
                    list_peers_by_host(evaluation.graph, daemon, [&](const Path& path) {
                      return is_reported(path) && !evaluation.findings[path.peer].is_suspect &&
                             !evaluation.graph.daemons[path.peer].is_discounted;
                    })};
  if (blame.witnesses.size() >= evaluation.graph.count_required_witnesses(daemon.host)) {
    return make_mark_down(observation, blame);
  }

  const StateTimers& timers = observation.timers;
  if (!timers.silence_query_time || clock_ - timers.peer_heard_time < kHeardLifetime) return std::nullopt;
  if (clock_ - get_answer_time(observation, daemon) < kHeardLifetime) return std::nullopt;
  // The daemon may have returned during a pause of this monitor.
  if (clock_ < resume_time_ + kReportCollectionTime) return std::nullopt;
  // A leader that is cut off from the daemons would otherwise mark all of them down and then retire them,
  // which ends sessions that are working.
  const ClusterSettings& settings = map_.get_settings();
  // After such a cut, a reporter can return before the daemon and the peers that hear it.
  const auto is_reported_after_return = [&](const Path& path) {
    // A reporter whose path may be congested reports silence as both slow and overdue.
    const auto is_overdue = [&](const Path& other) {
      return other.peer == path.peer && (other.incoming & kOverdue) != 0;
    };
    return (is_reported(path) ||
            ((path.incoming & kSlow) != 0 && std::ranges::any_of(daemon.paths, is_overdue))) &&
           clock_ - observations_[path.peer].report_start_time >= settings.peer_query_timeout;
  };
  // Its kernel has received a neighbor's query, so no partition explains the silence.
  const bool is_hung = clock_ - timers.probe_times[0].no_answer_time < kReportLifetime;
  const bool is_corroborated = evaluation.is_hearing_most || is_hung ||
                               std::ranges::any_of(daemon.paths, is_reported_after_return) ||
                               has_exited_without_peers(observation);
  const Duration timeout = is_corroborated
                               ? settings.peer_query_timeout
                               : std::max(settings.peer_query_timeout, settings.isolated_leader_timeout);
  if (clock_ - *timers.silence_query_time < timeout) return std::nullopt;
  return Verdict{observation.entry->name, map_.get_epoch(), DaemonState::down, StateCause::silence,
                 fmt::format("no status for {:.1f} s, and no peer hears it", to_seconds(status_age))};
}

// One host's success refutes every failure, because the others may not need their paths.
bool FailureDetector::has_unreachable_address(const Observation& observation,
                                              const DaemonNode& daemon) const {
  return std::ranges::any_of(observation.timers.probe_times, [&](const ProbeTimes& times) {
    // A shortage of CPU that delays the statuses also delays an answer, and does not fail a connect.
    const Duration failure_time =
        std::max(times.failure_time, daemon.is_starved ? kNever : times.no_answer_time);
    return clock_ - failure_time < kReportLifetime && clock_ - times.success_time >= kHeardLifetime;
  });
}

std::optional<Verdict> FailureDetector::check_stall(Observation& observation, const DaemonNode& daemon,
                                                    const Finding& finding) const {
  const MapEntry& entry = *observation.entry;
  StateTimers& timers = observation.timers;
  const Duration map_delay = observation.contact_time - timers.map_progress_time;
  const bool has_old_map = map_delay >= kMapProgressTimeout;
  const bool is_unreachable = has_unreachable_address(observation, daemon);
  // After a pause or an outage, the neighbors' next probes end within kAddressQueryTime.
  const bool stays_unreachable = track_condition(timers.unreachable_time, is_unreachable && daemon.is_heard,
                                                 clock_) >= kAddressQueryTime;
  const bool is_cut_off = has_old_map || stays_unreachable;
  if (has_old_map || is_unreachable || finding.has_impaired_path) timers.last_stall_time = clock_;
  // A second fault can make a bad path only overdue for a while, which must not restart the hysteresis.
  const bool is_stall_pending =
      !finding.stalled_peers.empty() || (timers.stall_time && finding.has_impaired_path);
  const Duration duration = track_condition(timers.stall_time, is_stall_pending, clock_);
  const auto make_verdict = [&](std::optional<StallCause> cause) {
    return Verdict{entry.name, map_.get_epoch(), entry.state, entry.cause, {}, cause};
  };
  const bool has_own_cause = entry.is_stalled && entry.stall_cause != StallCause::network;
  if (has_own_cause && !observation.status) return std::nullopt;
  if (const auto cause = observation.status ? observation.status->stall_cause : std::nullopt) {
    if (entry.is_stalled && entry.stall_cause == cause) return std::nullopt;
    return make_verdict(cause);
  }
  const bool has_no_bad_path = !is_cut_off && finding.stalled_peers.empty();
  const bool has_ended =
      has_own_cause || (entry.is_stalled && clock_ - timers.last_stall_time >= kStallHysteresis);
  // A bad path also delays the calls, and is the more exact cause.
  if (stalled_slow_names_.contains(entry.name) && has_no_bad_path && (!entry.is_stalled || has_ended)) {
    if (entry.is_stalled && entry.stall_cause == StallCause::delivery) return std::nullopt;
    Verdict verdict = make_verdict(StallCause::delivery);
    verdict.evidence = "it is slow, and its peers' calls wait for longer than its stall_threshold_s";
    return verdict;
  }

  if (has_no_bad_path) return has_ended ? std::optional(make_verdict({})) : std::nullopt;
  if (!entry.is_stalled && !is_cut_off && !finding.has_lasting_stall && duration < kStallHysteresis)
    return std::nullopt;
  // Each change costs an epoch, so the names stay while one of them is right.
  const auto is_listed = [&](DaemonIndex peer) {
    return std::ranges::count(entry.stalled_peers, observations_[peer].entry->name) > 0;
  };
  if (entry.is_stalled && !has_own_cause &&
      (finding.stalled_peers.empty() || std::ranges::any_of(finding.stalled_peers, is_listed)))
    return std::nullopt;

  std::set<std::string_view> names;
  for (const DaemonIndex peer : finding.stalled_peers) names.insert(observations_[peer].entry->name);
  Verdict verdict = make_verdict(StallCause::network);
  for (const std::string_view name : names) {
    if (verdict.stalled_peers.size() < kMaxStalledPeers) verdict.stalled_peers.emplace_back(name);
  }
  if (!names.empty()) {
    verdict.evidence = fmt::format("its paths to {} peers are bad, such as {}", names.size(),
                                   fmt::join(verdict.stalled_peers, ", "));
  } else if (has_old_map) {
    verdict.evidence =
        fmt::format("it has sent statuses but received no map update for {:.0f} s", to_seconds(map_delay));
  } else {
    verdict.evidence = "no other host gets an answer at its address, or at its client_address";
  }
  return verdict;
}

std::optional<Verdict> FailureDetector::check_recovery(const Observation& observation,
                                                       const DaemonNode& daemon) const {
  const MapEntry& entry = *observation.entry;
  if (!is_suspected(entry) || entry.is_held || clock_ - resume_time_ < kReportCollectionTime)
    return std::nullopt;
  if (!has_current_status(observation) || observation.disconnect_time ||
      !observation.status->requests_mark_up)
    return std::nullopt;
  Verdict verdict{.name = entry.name,
                  .map_epoch = map_.get_epoch(),
                  .state = DaemonState::up,
                  .cause = entry.cause == StateCause::boot ? StateCause::boot : StateCause::recovery,
                  .is_connecting = observation.status->is_connecting};
  // Its peers' timeouts restart with the mark-up, which must not end a stall that preceded the outage.
  for (const std::string& name : observation.stalled_peers) {
    const auto is_still_bad = [&](const Path& path) {
      const MapEntry& peer = *observations_[path.peer].entry;
      return (path.incoming & (kSilent | kNoProgress)) != 0 && peer.state == DaemonState::up &&
             peer.name == name;
    };
    if (std::ranges::none_of(daemon.paths, is_still_bad)) continue;
    verdict.stall_cause = StallCause::network;
    verdict.stalled_peers.push_back(name);
    verdict.evidence = fmt::format("its path to {} is still bad", name);
  }
  return verdict;
}

std::optional<Verdict> FailureDetector::check_retirement(DaemonIndex index, const Evaluation& evaluation) {
  Observation& observation = observations_[index];
  const MapEntry& entry = *observation.entry;
  const ClusterSettings& settings = map_.get_settings();
  StateTimers& timers = observation.timers;
  // A running daemon that is held, or that has not been up since its last retirement, would only boot again.
  const bool is_waiting = (entry.is_held || entry.cause == StateCause::boot) &&
                          clock_ - observation.contact_time < settings.status_timeout;
  if (is_waiting || is_in_maintenance(entry, settings)) timers.start_time = clock_;
  const bool has_exited = entry.cause == StateCause::crash || entry.cause == StateCause::shutdown ||
                          has_exited_without_peers(observation);
  if (!has_exited && !(evaluation.is_hearing_most && evaluation.is_hearing_most_running))
    timers.unobserved_time = clock_;
  if (clock_ - timers.start_time < settings.retirement_timeout) return std::nullopt;
  const Duration contact_time =
      std::max(timers.remote_peer_heard_time, get_answer_time(observation, evaluation.graph.daemons[index]));
  // A pause closes no connection. A daemon that was heard long after the close has not exited at it.
  const bool is_silent_since_close =
      observation.disconnect_time && contact_time <= *observation.disconnect_time + kHeardLifetime;
  const Duration heard_lifetime =
      is_silent_since_close
          ? kMinRetirementHeardLifetime
          : std::clamp(settings.retirement_timeout, kMinRetirementHeardLifetime, kMaxRetirementHeardLifetime);
  if (clock_ - contact_time < heard_lifetime) return std::nullopt;
  // A leader that is cut off from the daemons gets no report of a contact, whether or not there is one.
  if (clock_ - timers.unobserved_time < kMinRetirementHeardLifetime &&
      clock_ - std::max(timers.start_time, contact_time) < settings.isolated_leader_timeout)
    return std::nullopt;
  return Verdict{entry.name, map_.get_epoch(), DaemonState::retired, StateCause::down_timeout,
                 fmt::format("down for {:.0f} s, and no peer on another host hears it",
                             to_seconds(clock_ - timers.start_time))};
}

}  // namespace seqlink::map
