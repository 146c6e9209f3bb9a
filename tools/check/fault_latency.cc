#include "check/fault_latency.h"

#include <algorithm>
#include <set>

#include "check/statistics.h"

namespace seqlink::check {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::milliseconds kSlowLatency = 100ms;

using RecordsBySecond = std::vector<std::vector<const LatencyRecord*>>;

struct SurvivingLatency {
  LatencyHistogram total;
  std::map<std::uint32_t, LatencyHistogram> totals_by_source;
  std::optional<double> worst_second_p99_ms;
  std::optional<double> after_verdict_p99_ms;
  std::vector<std::pair<std::size_t, double>> p99_ms_by_second;
};

// Leaves out the records whose source is unknown.
RecordsBySecond index_records(const History& history) {
  RecordsBySecond records(count_seconds(history));
  for (const auto& processes : history.daemons) {
    for (const ProcessHistory& process : processes) {
      for (const LatencyRecord& record : process.latencies) {
        if (record.second < records.size() && record.source < history.daemons.size() &&
            record.traffic_index < history.run.traffic_names.size())
          records[record.second].push_back(&record);
      }
    }
  }
  return records;
}

// Whether, in some stream, the operations of the fault's targets are slow, and much slower than the others.
bool has_backlog(const History& history, const Fault& fault,
                 const std::vector<const LatencyRecord*>& records) {
  struct Stream {
    LatencyHistogram targets;
    LatencyHistogram others;
  };
  const std::set<std::uint32_t> targets(fault.daemons.begin(), fault.daemons.end());
  std::vector<Stream> streams(history.run.traffic_names.size());
  for (const LatencyRecord* record : records) {
    Stream& stream = streams[record->traffic_index];
    (targets.contains(record->source) ? stream.targets : stream.others).add_record(*record);
  }
  return std::ranges::any_of(streams, [](const Stream& stream) {
    return stream.targets.compute_percentile_ms(0.99) >
           std::max<double>(kSlowLatency.count(), 2 * stream.others.compute_percentile_ms(0.99));
  });
}

// Whether operations of `second` can meet a fault that covers `fault_seconds`. Those of the preceding second
// can be in flight when it starts.
bool is_exposed(const std::vector<std::size_t>& fault_seconds, std::size_t second) {
  return !fault_seconds.empty() && second + 1 >= fault_seconds.front() && second <= fault_seconds.back();
}

// A source survives unless it is a target of this fault, or of another one that stops it in that second. The
// wait of a paused source shows the length of its own pause. A target of a fault without a duration, such as
// a mark-down, keeps running, so it still counts for other faults.
std::vector<bool> find_surviving_sources(const History& history, const LivenessSummary& liveness,
                                         const std::vector<std::vector<std::size_t>>& seconds_by_fault,
                                         std::size_t fault_index, std::size_t second) {
  std::vector<bool> is_surviving(history.daemons.size(), true);
  for (std::size_t index = 0; index < history.faults.size(); ++index) {
    const Fault& fault = history.faults[index];
    if (fault.affects_only_paths()) continue;
    const bool stops_targets = !fault.is_transparent() && fault.end_unix_s > fault.start_unix_s;
    if (index != fault_index && !(stops_targets && is_exposed(seconds_by_fault[index], second))) continue;
    for (const std::uint32_t daemon :
         fault.is_transparent() ? fault.daemons : liveness.recoveries[index].detection.failed_daemons)
      is_surviving[daemon] = false;
  }
  return is_surviving;
}

// Whether `second` starts while the fault lasts and every live peer has the verdict.
bool is_after_verdict(const History& history, const LivenessSummary& liveness, std::size_t fault_index,
                      std::size_t second) {
  // A fault ends slightly after its planned time, which must not add a second of its recovery.
  constexpr std::int64_t kEndToleranceUs = 500'000;
  const Interval interval = get_interval(history.faults[fault_index]);
  const std::optional<std::int64_t> verdict_us = liveness.recoveries[fault_index].detection.unresponsive_us;
  const std::int64_t start_us = history.get_start_us() + to_microseconds(static_cast<double>(second));
  return verdict_us && start_us >= interval.start_us + *verdict_us &&
         start_us + kEndToleranceUs < interval.end_us;
}

// Returns one element for each stream.
std::vector<SurvivingLatency> measure_fault(const History& history, const LivenessSummary& liveness,
                                            const RecordsBySecond& records,
                                            const std::vector<std::vector<std::size_t>>& seconds_by_fault,
                                            std::size_t fault_index) {
  std::vector<SurvivingLatency> streams(history.run.traffic_names.size());
  const std::vector<std::size_t>& fault_seconds = seconds_by_fault[fault_index];
  for (std::size_t second = 0; second < records.size(); ++second) {
    if (!is_exposed(fault_seconds, second)) continue;
    // An earlier fault that covers the preceding second reports that second's operations itself.
    const auto covers_second = [&](const std::vector<std::size_t>& seconds) {
      return std::ranges::binary_search(seconds, second);
    };
    if (second < fault_seconds.front() && std::ranges::any_of(seconds_by_fault, covers_second)) continue;
    const std::vector<bool> is_surviving =
        find_surviving_sources(history, liveness, seconds_by_fault, fault_index, second);
    std::vector<LatencyHistogram> histograms(streams.size());
    for (const LatencyRecord* record : records[second]) {
      if (!is_surviving[record->source]) continue;
      streams[record->traffic_index].total.add_record(*record);
      streams[record->traffic_index].totals_by_source[record->source].add_record(*record);
      if (second >= fault_seconds.front()) histograms[record->traffic_index].add_record(*record);
    }
    for (std::size_t index = 0; index < streams.size(); ++index) {
      if (histograms[index].get_count() == 0) continue;
      const double p99_ms = histograms[index].compute_percentile_ms(0.99);
      SurvivingLatency& stream = streams[index];
      stream.p99_ms_by_second.emplace_back(second, p99_ms);
      stream.worst_second_p99_ms = std::max(stream.worst_second_p99_ms.value_or(0), p99_ms);
      if (is_after_verdict(history, liveness, fault_index, second))
        stream.after_verdict_p99_ms = std::max(stream.after_verdict_p99_ms.value_or(0), p99_ms);
    }
  }
  return streams;
}

// The time from which no fault excuses a wait of the operations of `record`. Empty if they may have had no
// verdict or no peer to fail over to, or if their source is a target. The record does not name its peers, so
// every fault of that time counts.
std::optional<std::int64_t> find_failover_us(const History& history, const LivenessSummary& liveness,
                                             const LatencyRecord& record) {
  const std::int64_t first_start_us = history.get_start_us() + to_microseconds(record.second);
  const std::int64_t last_start_us = first_start_us + to_microseconds(1);
  std::int64_t failover_us = last_start_us;
  std::size_t target_count = 0;
  for (std::size_t index = 0; index < history.faults.size(); ++index) {
    const Fault& fault = history.faults[index];
    const FaultRecovery& recovery = liveness.recoveries[index];
    const Interval interval = get_interval(fault);
    if (fault.daemons.empty() || interval.start_us > failover_us + std::int64_t{kLatencyLimitNs / 1000})
      continue;
    const std::int64_t recovery_us = interval.end_us + std::min(recovery.duration_us, kMaxRecoveryUs);
    if (recovery_us < first_start_us && !fault.ends_process()) continue;
    if (!recovery.detection.unresponsive_us || std::ranges::count(fault.daemons, record.source) > 0)
      return std::nullopt;
    target_count += fault.daemons.size();
    failover_us = std::max(failover_us, interval.start_us + *recovery.detection.unresponsive_us);
    // The verdict ends with the fault, so a later operation can wait for the target's recovery.
    if (interval.end_us < failover_us) failover_us = std::max(failover_us, recovery_us);
  }
  if (target_count == 0 || target_count > history.run.spare_peer_counts[record.traffic_index])
    return std::nullopt;
  return failover_us;
}

}  // namespace

void measure_backlogs(const History& history, LivenessSummary& liveness) {
  constexpr std::size_t kMaxSecondCount = kMaxRecoveryUs / 1'000'000;
  const RecordsBySecond records = index_records(history);
  for (std::size_t index = 0; index < history.faults.size(); ++index) {
    const Fault& fault = history.faults[index];
    const std::vector<std::size_t> seconds = list_fault_seconds(history, liveness, index);
    // The seconds of an external fault excuse slow operations, so those must not extend them.
    if (fault.is_external || seconds.empty()) continue;
    std::size_t& count = liveness.recoveries[index].backlog_second_count;
    for (std::size_t second = seconds.back() + 1;
         second < records.size() && count < kMaxSecondCount && has_backlog(history, fault, records[second]);
         ++second)
      ++count;
  }
}

void check_failover_latency(const History& history, const LivenessSummary& liveness, Findings& findings) {
  for (const auto& records : index_records(history)) {
    for (const LatencyRecord* record : records) {
      if (record->is_healthy != 0 || record->max_ns < kLatencyLimitNs ||
          record->traffic_index >= history.run.spare_peer_counts.size())
        continue;
      const std::optional<std::int64_t> failover_us = find_failover_us(history, liveness, *record);
      if (!failover_us) continue;
      const auto excused_us =
          static_cast<std::uint64_t>(*failover_us - history.get_start_us() - to_microseconds(record->second));
      const std::uint64_t count = count_slow_operations(*record, excused_us * 1000 + kLatencyLimitNs);
      findings.add_violation(Violation::slow_operation, count,
                             "{} operations of {}, which daemon {} scheduled in second {}, ended over {} ms "
                             "after the verdict to fail over",
                             count, history.run.traffic_names[record->traffic_index], record->source,
                             record->second, kLatencyLimitNs / 1'000'000);
    }
  }
}

void add_fault_latencies(const History& history, const LivenessSummary& liveness, Report& report) {
  const RecordsBySecond records = index_records(history);
  std::vector<std::vector<std::size_t>> seconds_by_fault(history.faults.size());
  for (std::size_t index = 0; index < history.faults.size(); ++index)
    seconds_by_fault[index] = list_fault_seconds(history, liveness, index);
  for (std::size_t fault_index = 0; fault_index < history.faults.size(); ++fault_index) {
    const std::vector<SurvivingLatency> streams =
        measure_fault(history, liveness, records, seconds_by_fault, fault_index);
    Report& fault = report["faults"][fault_index];
    for (std::size_t index = 0; index < streams.size(); ++index) {
      const std::string& name = history.run.traffic_names[index];
      const auto& [total, totals_by_source, p99_ms, after_verdict_p99_ms, p99_ms_by_second] = streams[index];
      // Null, not 0, so that a stream without a surviving source cannot seem to meet a target.
      const bool has_operations = total.get_count() > 0;
      fault["surviving_worst_second_p99_ms"][name] = p99_ms ? Report(*p99_ms) : Report();
      fault["surviving_after_verdict_p99_ms"][name] =
          after_verdict_p99_ms ? Report(*after_verdict_p99_ms) : Report();
      fault["surviving_p99_ms_by_second"][name] = p99_ms_by_second;
      fault["surviving_max_ms"][name] = has_operations ? Report(total.compute_percentile_ms(1)) : Report();
      fault["surviving_refused"][name] = has_operations ? Report(total.get_refused_count()) : Report();
      fault["surviving_reset"][name] = has_operations ? Report(total.get_reset_count()) : Report();
      fault["surviving_over_100_ms"][name] =
          has_operations ? Report(total.count_above(kSlowLatency)) : Report();
      fault["surviving_over_1_s"][name] = has_operations ? Report(total.count_above(1s)) : Report();
      const auto worst_source = std::ranges::max_element(
          totals_by_source, {}, [](const auto& entry) { return entry.second.compute_percentile_ms(0.99); });
      fault["surviving_worst_source"][name] = has_operations ? Report(worst_source->first) : Report();
      fault["surviving_worst_source_p99_ms"][name] =
          has_operations ? Report(worst_source->second.compute_percentile_ms(0.99)) : Report();
    }
  }
}

}  // namespace seqlink::check
