#include "check/call_group_check.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "check/statistics.h"

namespace seqlink::check {
namespace {

// Sender, its process, receiver, handle and channel.
using StreamKey = std::tuple<std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t>;

std::map<StreamKey, std::uint64_t> find_last_deliveries(const History& history) {
  std::map<StreamKey, std::uint64_t> counters;
  for (const auto& processes : history.daemons) {
    for (const ProcessHistory& process : processes) {
      for (const RunRecord& run : process.runs) {
        std::uint64_t& last =
            counters[{run.sender, run.process, process.record.daemon_index, run.handle, run.channel}];
        last = std::max(last, run.last);
      }
    }
  }
  return counters;
}

// check_streams shows that a stream has no gap but its withdrawn calls, whose only result is the withdrawal.
// So the last counted call stands for all earlier ones.
void check_call_streams(const History& history, const ProcessHistory& process,
                        const std::map<StreamKey, std::uint64_t>& last_deliveries, Findings& findings) {
  const ProcessRecord& sender = process.record;
  for (const CallStreamRecord& stream : process.call_streams) {
    const auto describe_stream = [&] {
      return fmt::format("daemon {} process {} to daemon {}, handle {} channel {}", sender.daemon_index,
                         sender.process, stream.peer, stream.handle, stream.channel);
    };
    if (sender.has_clean_exit != 0 &&
        (stream.reported_count != stream.started_count || stream.reported_digest != stream.started_digest)) {
      findings.add_violation(Violation::call_result, 1,
                             "{}: the {} reported results are not one for each of the {} calls",
                             describe_stream(), stream.reported_count, stream.started_count);
    }
    // A daemon without records is reported by check_completeness.
    if (stream.peer < history.daemons.size() && history.daemons[stream.peer].empty()) continue;
    const auto entry = last_deliveries.find(
        {sender.daemon_index, sender.process, stream.peer, stream.handle, stream.channel});
    const std::uint64_t last_delivery = entry != last_deliveries.end() ? entry->second : 0;
    if (stream.last_counted_call <= last_delivery) continue;
    findings.add_violation(Violation::missing_replica, 1,
                           "{}: call {} counted toward a write, but the last delivered counter is {}",
                           describe_stream(), stream.last_counted_call, last_delivery);
  }
}

std::uint64_t check_replier_counts(const History& history, const ProcessHistory& process,
                                   Findings& findings) {
  const RunManifest& run = history.run;
  std::uint64_t write_count = 0;
  for (const CallGroupRecord& record : process.call_groups) {
    if (record.has_succeeded == 0) continue;
    if (record.traffic_index >= run.required_replica_counts.size()) {
      findings.add_error(
          fmt::format("daemon {} has call groups of traffic_index {}, which the manifest lacks",
                      process.record.daemon_index, record.traffic_index));
      continue;
    }
    const std::uint32_t required_count =
        record.is_to_primary != 0 ? 1 : run.required_replica_counts[record.traffic_index];
    write_count += record.is_to_primary != 0 ? 0 : record.group_count;
    findings.add_violation(
        Violation::missing_replica, record.replier_count < required_count ? record.group_count : 0,
        "daemon {} completed {} writes of second {} with the replies of {} distinct peers, "
        "but {} are required",
        process.record.daemon_index, record.group_count, record.second, record.replier_count, required_count);
  }
  return write_count;
}

struct CallCounts {
  std::uint64_t target_count = 0;
  std::uint64_t hedge_count = 0;
  std::uint64_t failover_count = 0;

  void add_record(const CallGroupRecord& record) {
    target_count += record.target_count;
    hedge_count += record.hedge_count;
    failover_count += record.failover_count;
  }

  [[nodiscard]] Report compute_percent(std::uint64_t spare_count) const {
    if (target_count == 0) return nullptr;
    return round_figure(100 * static_cast<double>(spare_count) / static_cast<double>(target_count));
  }
};

struct SpareShares {
  CallCounts all;
  CallCounts quiet;

  void add_record(const CallGroupRecord& record, bool is_faulted) {
    all.add_record(record);
    if (!is_faulted) quiet.add_record(record);
  }

  void add_to_report(Report& report) const {
    report["hedged_percent"] = all.compute_percent(all.hedge_count);
    report["quiet_hedged_percent"] = quiet.compute_percent(quiet.hedge_count);
    report["failed_over_percent"] = all.compute_percent(all.failover_count);
  }
};

}  // namespace

std::uint64_t check_call_groups(const History& history, Findings& findings) {
  const std::map<StreamKey, std::uint64_t> last_deliveries = find_last_deliveries(history);
  std::uint64_t write_count = 0;
  for (const auto& processes : history.daemons) {
    for (const ProcessHistory& process : processes) {
      check_call_streams(history, process, last_deliveries, findings);
      write_count += check_replier_counts(history, process, findings);
    }
  }
  return write_count;
}

void add_spare_shares(const History& history, const LivenessSummary& liveness, Report& report) {
  const std::vector<bool> is_faulted = find_all_faulted_seconds(history, liveness);
  SpareShares total;
  std::vector<SpareShares> streams(history.run.traffic_names.size());
  for (const auto& processes : history.daemons) {
    for (const ProcessHistory& process : processes) {
      for (const CallGroupRecord& record : process.call_groups) {
        const auto second = static_cast<std::size_t>(record.second);
        if (record.second < 0 || second >= is_faulted.size() || record.traffic_index >= streams.size())
          continue;
        total.add_record(record, is_faulted[second]);
        streams[record.traffic_index].add_record(record, is_faulted[second]);
      }
    }
  }
  total.add_to_report(report);
  for (std::size_t index = 0; index < streams.size(); ++index)
    streams[index].add_to_report(report["traffic"][history.run.traffic_names[index]]);
}

}  // namespace seqlink::check
