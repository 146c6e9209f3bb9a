#include "map/slow_detector.h"

#include <fmt/format.h>

#include <algorithm>

#include "map/path_report.h"
#include "map/timing.h"
#include "session/probe_timeout.h"

namespace seqlink::map {
namespace {

// Each witness counts with one period only, or those of a short stall would add up.
constexpr Duration kResponseReportLifetime = kStatusInterval + 2 * kForwardInterval;
constexpr std::uint64_t kMinResponseCount = 32;
// A very slow daemon answers fewer in one period, so they add up once the evidence has lasted for this long.
// A blocked handler cannot cause that, because its daemon's own report expires first.
constexpr Duration kMinSparseEvidenceDuration = 2 * kResponseReportLifetime;
// Each witness reports once in kStatusInterval. Few of them can agree by chance for one or two periods.
constexpr int kMinReportCount = 8;
// A daemon is busy if it handles this multiple of the median daemon's messages.
constexpr std::uint64_t kBusyMultiple = 3;
// A delay on its path also slows its own requests by this share, and a queue before its handlers does not.
constexpr double kMinPathDelayShare = 0.8;
constexpr std::size_t kMaxShareDivisor = 20;
constexpr Duration kMinFlagDuration = std::chrono::seconds(15);
constexpr Duration kMaxFlagDuration = std::chrono::minutes(4);
// Where long delays are common, the backlog after one looks like slowness. So the evidence must last for this
// multiple of the time that they have added to the probe timeout.
constexpr int kEvidenceDurationMultiple = 10;
// That backlog is shorter than the delay, and shrinks, whereas that of a saturated link grows. So a response
// time at the probe timeout has this weight, and a shorter one proportionally less, down to 1.
constexpr double kMaxEvidenceWeight = 5;
// One witness's calls can wait in its own send queue.
constexpr std::size_t kMinLongWaitCount = 2;

Duration get_stall_threshold(const proto::ResponseReport& report) {
  constexpr std::uint64_t kMaxThresholdMs = std::chrono::days(365) / std::chrono::milliseconds(1);
  return std::chrono::milliseconds(std::min(report.stall_threshold_ms(), kMaxThresholdMs));
}

double get_evidence_weight(const proto::ResponseReport::SlowPeer& peer, Duration probe_timeout) {
  const std::chrono::duration<double, std::micro> response_time(peer.min_response_time_us());
  const double ratio = response_time / std::max(probe_timeout, session::ProbeTimeout::kMinTimeout);
  return std::clamp(kMaxEvidenceWeight * ratio, 1.0, kMaxEvidenceWeight);
}

template <typename Value>
Value find_median(std::vector<Value>& values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, median);
  return *median;
}

}  // namespace

void SlowDetector::record_status(const proto::DaemonStatus& status, TimePoint now) {
  const MapEntry* entry = map_.find_entry(status.name());
  if (entry == nullptr || !is_status_of_entry(status, *entry) || status.is_late() ||
      (!status.has_response_report() && !entry->is_slow))
    return;
  Daemon& daemon = daemons_[get_peer_key(entry->name)];
  // A stall that an earlier leader has found lasts until this one has its own evidence.
  if (daemon.entry == nullptr && entry->is_stalled && entry->stall_cause == StallCause::delivery)
    daemon.evidence_time = daemon.long_wait_time = now;
  daemon.entry = entry;
  if (!status.has_response_report()) return;
  daemon.report = status.response_report();
  daemon.probe_timeout = std::chrono::milliseconds(status.probe_timeout_ms());
  daemon.is_overloaded = status.is_overloaded();
  daemon.report_expiry = now + kResponseReportLifetime;
}

void SlowDetector::follow_flag(Daemon& daemon, TimePoint now) {
  if (std::exchange(daemon.was_slow, daemon.entry->is_slow) || !daemon.entry->is_slow) return;
  if (now - daemon.flag_end_time > kMaxFlagDuration) daemon.flag_duration = {};
  daemon.flag_duration = std::clamp(2 * daemon.flag_duration, kMinFlagDuration, kMaxFlagDuration);
  daemon.flag_end_time = now + daemon.flag_duration;
}

SlowDetector::Evaluation SlowDetector::collect_evidence(TimePoint now) const {
  Evaluation evaluation;
  std::vector<std::uint64_t> message_counts;
  std::vector<Duration> probe_timeouts;
  for (const auto& [key, witness] : daemons_) {
    evaluation.has_several_hosts |= witness.entry->host != daemons_.begin()->second.entry->host;
    if (now > witness.report_expiry || !is_available(*witness.entry)) continue;
    probe_timeouts.push_back(witness.probe_timeout);
    message_counts.push_back(witness.report.message_count());
    for (const proto::ResponseReport::SlowPeer& peer : witness.report.slow_peers()) {
      Evidence& evidence = evaluation.evidence[peer.key()];
      if (evidence.witness_count++ == 0) evidence.witness_host = witness.entry->host;
      evidence.has_several_hosts |= evidence.witness_host != witness.entry->host;
      evidence.long_wait_count += is_long_wait(peer) ? 1 : 0;
      evidence.response_count += peer.response_count();
      evidence.response_time_sum_us += static_cast<double>(peer.min_response_time_us());
      evidence.weight_sum += get_evidence_weight(peer, witness.probe_timeout);
    }
  }
  if (message_counts.empty()) return evaluation;
  evaluation.median_message_count = find_median(message_counts);
  evaluation.median_probe_timeout = find_median(probe_timeouts);
  return evaluation;
}

bool SlowDetector::is_long_wait(const proto::ResponseReport::SlowPeer& peer) const {
  const auto daemon = daemons_.find(peer.key());
  if (daemon == daemons_.end() || !peer.is_of_calls()) return false;
  const std::uint64_t threshold_ms = daemon->second.report.stall_threshold_ms();
  return threshold_ms > 0 && peer.min_response_time_us() / 1000 >= threshold_ms;
}

bool SlowDetector::is_only_busy(const Daemon& daemon, const Evidence& evidence,
                                const Evaluation& evaluation) {
  const double response_time_us = evidence.response_time_sum_us / static_cast<double>(evidence.witness_count);
  // A shortage of CPU delays both directions too.
  const bool has_slow_path =
      !daemon.is_overloaded &&
      static_cast<double>(daemon.report.typical_response_time_us()) >= kMinPathDelayShare * response_time_us;
  return daemon.report.message_count() > kBusyMultiple * evaluation.median_message_count && !has_slow_path;
}

bool SlowDetector::is_slow(const Daemon& daemon, const Evidence& evidence, const Evaluation& evaluation) {
  return (evidence.has_several_hosts || (!evaluation.has_several_hosts && evidence.witness_count > 1)) &&
         3 * evidence.witness_count >= std::size_t{2} * daemon.report.requester_count() &&
         !is_only_busy(daemon, evidence, evaluation);
}

bool SlowDetector::has_enough_responses(const Daemon& daemon, const Evidence& evidence, TimePoint now) {
  return evidence.response_count >= kMinResponseCount ||
         (now - daemon.evidence_start_time >= kMinSparseEvidenceDuration &&
          daemon.total_response_count >= kMinResponseCount);
}

std::vector<SlowVerdict> SlowDetector::evaluate_daemons(TimePoint now) {
  std::vector<SlowVerdict> verdicts;
  const Evaluation evaluation = collect_evidence(now);
  const Duration min_evidence_duration =
      kEvidenceDurationMultiple * (evaluation.median_probe_timeout - session::ProbeTimeout::kMinTimeout);
  const Duration elapsed = std::min(now - std::exchange(last_evaluation_time_, now), kStatusInterval);
  std::size_t slow_count = 0;
  for (auto& [key, daemon] : daemons_) {
    follow_flag(daemon, now);
    // A daemon that returns first works through the messages that have waited for it.
    if (!is_available(*daemon.entry)) daemon.unavailable_time = now;
    const auto evidence = evaluation.evidence.find(key);
    const bool has_evidence = evidence != evaluation.evidence.end() && now <= daemon.report_expiry &&
                              now - daemon.unavailable_time >= kMaxReconnectTime &&
                              is_slow(daemon, evidence->second, evaluation);
    if (has_evidence) daemon.evidence_time = now;
    if (has_evidence && evidence->second.long_wait_count >= kMinLongWaitCount) daemon.long_wait_time = now;
    if (!has_evidence) {
      daemon.evidence_duration.reset();
    } else if (!daemon.evidence_duration) {
      daemon.evidence_duration.emplace();
      daemon.evidence_start_time = now;
      daemon.total_response_count = 0;
    } else {
      const double weight = evidence->second.weight_sum / static_cast<double>(evidence->second.witness_count);
      *daemon.evidence_duration += std::chrono::duration_cast<Duration>(weight * elapsed);
      daemon.total_response_count += static_cast<double>(std::max<std::uint64_t>(
                                         evidence->second.response_count, evidence->second.witness_count)) *
                                     std::chrono::duration<double>(elapsed) / kStatusInterval;
    }
    const bool is_proven =
        has_evidence && has_enough_responses(daemon, evidence->second, now) &&
        *daemon.evidence_duration >= min_evidence_duration &&
        (*daemon.evidence_duration + kStatusInterval) * static_cast<int>(evidence->second.witness_count) >=
            kMinReportCount * kStatusInterval;
    slow_count += is_proven || daemon.entry->is_slow ? 1 : 0;
    if (is_proven && !daemon.entry->is_slow) {
      verdicts.push_back({daemon.entry->name, true,
                          fmt::format("it answers {} peers several times as slowly as their other peers do",
                                      evidence->second.witness_count)});
    } else if (!has_evidence && daemon.entry->is_slow && now >= daemon.flag_end_time && !is_stalled(daemon)) {
      verdicts.push_back({daemon.entry->name, false});
    }
  }
  if (verdicts.empty()) return verdicts;
  const auto up_count = static_cast<std::size_t>(
      std::ranges::count(map_.get_table().get_rows(), DaemonState::up, &DaemonRow::get_state));
  if (slow_count > std::max<std::size_t>(up_count / kMaxShareDivisor, 1))
    std::erase_if(verdicts, [](const SlowVerdict& verdict) { return verdict.is_slow; });
  return verdicts;
}

// A witness times one call at a time, so its reports are below the threshold while the next call ages.
bool SlowDetector::is_stalled(const Daemon& daemon) const {
  const auto is_recent = [this](TimePoint time, Duration age) {
    return time != TimePoint() && last_evaluation_time_ - time <= age + kMinSparseEvidenceDuration;
  };
  return daemon.entry->is_slow && is_recent(daemon.evidence_time, {}) &&
         is_recent(daemon.long_wait_time, get_stall_threshold(daemon.report));
}

std::set<std::string> SlowDetector::list_stalled_daemons() const {
  std::set<std::string> names;
  for (const auto& [key, daemon] : daemons_) {
    if (is_stalled(daemon)) names.insert(daemon.entry->name);
  }
  return names;
}

}  // namespace seqlink::map
