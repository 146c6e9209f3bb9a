#include "check/statistics.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <set>
#include <utility>

namespace seqlink::check {
namespace {

constexpr std::int64_t kSecondUs = 1'000'000;

struct Usage {
  double message_count = 0;
  double payload_bytes = 0;
  double cpu_us = 0;

  void add_scaled(const SampleRecord& sample, double factor) {
    message_count += factor * static_cast<double>(sample.message_count);
    payload_bytes += factor * static_cast<double>(sample.payload_bytes);
    cpu_us += factor * static_cast<double>(sample.cpu_us);
  }
};

// Adds `sign` times the totals of `process` at `time_us`, interpolated between its samples.
void add_totals(Usage& usage, const ProcessHistory& process, std::int64_t time_us, double sign) {
  const auto next = std::ranges::upper_bound(process.samples, time_us, {}, &SampleRecord::time_us);
  const SampleRecord previous =
      next == process.samples.begin() ? SampleRecord{.time_us = process.record.start_us} : *std::prev(next);
  double fraction = 0;
  if (next != process.samples.end() && time_us > previous.time_us) {
    fraction = static_cast<double>(time_us - previous.time_us) /
               static_cast<double>(next->time_us - previous.time_us);
    usage.add_scaled(*next, sign * fraction);
  }
  usage.add_scaled(previous, sign * (1 - fraction));
}

void add_usage(Usage& usage, const std::vector<ProcessHistory>& processes, std::int64_t start_us,
               std::int64_t end_us) {
  for (const ProcessHistory& process : processes) {
    add_totals(usage, process, end_us, 1);
    add_totals(usage, process, start_us, -1);
  }
}

template <typename Predicate>
std::vector<bool> find_faulted_seconds(const History& history, const LivenessSummary& liveness,
                                       Predicate is_included) {
  std::vector<bool> is_faulted(count_seconds(history));
  for (std::size_t index = 0; index < history.faults.size(); ++index) {
    if (!is_included(history.faults[index])) continue;
    for (const std::size_t second : list_fault_seconds(history, liveness, index)) is_faulted[second] = true;
  }
  return is_faulted;
}

// A daemon cannot know about an external fault, so no operation of the affected seconds counts as healthy.
std::vector<bool> find_external_fault_seconds(const History& history, const LivenessSummary& liveness) {
  return find_faulted_seconds(history, liveness, [](const Fault& fault) {
    return fault.is_external && !fault.daemons.empty() && fault.kind != "clock_step";
  });
}

struct TrafficHistograms {
  LatencyHistogram all;
  LatencyHistogram healthy;
  LatencyHistogram quiet;
  std::vector<LatencyHistogram> all_by_second;
  std::vector<LatencyHistogram> healthy_by_second;
};

std::uint64_t count_completed(const LatencyHistogram& histogram) {
  return histogram.get_count() - histogram.get_refused_count() - histogram.get_reset_count();
}

std::vector<double> list_percentiles(const std::vector<LatencyHistogram>& histograms, double fraction) {
  std::vector<double> percentiles;
  percentiles.reserve(histograms.size());
  for (const LatencyHistogram& histogram : histograms)
    percentiles.push_back(histogram.compute_percentile_ms(fraction));
  return percentiles;
}

struct SessionRefusals {
  std::uint64_t count = 0;
  std::uint64_t quiet_count = 0;
  std::set<std::uint32_t> seconds;
};

// Null if the machine recorded none of `seconds`.
Report compute_mean_busy_percent(const History& history, std::uint32_t host_index,
                                 const std::set<std::uint32_t>& seconds) {
  const auto load = history.loads.find(host_index);
  if (load == history.loads.end()) return nullptr;
  double sum = 0;
  double count = 0;
  for (const auto& [second, percent] : load->second.busy_percents) {
    if (!seconds.contains(second)) continue;
    sum += percent;
    ++count;
  }
  return count > 0 ? Report(std::llround(sum / count)) : nullptr;
}

Report describe_daemon_load(const History& history, std::uint32_t daemon,
                            const std::set<std::uint32_t>& seconds) {
  Usage usage;
  for (const std::int64_t second : seconds) {
    const std::int64_t start_us = history.get_start_us() + second * kSecondUs;
    add_usage(usage, history.daemons[daemon], start_us, start_us + kSecondUs);
  }
  Report description = {{"daemon", daemon},
                        {"cores", round_figure(usage.cpu_us / 1e6 / static_cast<double>(seconds.size()))},
                        {"host", nullptr},
                        {"host_busy_percent", nullptr}};
  for (const auto& [host_index, manifest] : history.manifests) {
    if (std::ranges::count(manifest.local_daemons, daemon) == 0) continue;
    description["host"] = host_index;
    description["host_busy_percent"] = compute_mean_busy_percent(history, host_index, seconds);
  }
  return description;
}

void add_host_load(const History& history, const std::vector<bool>& is_faulted, Report& report) {
  std::set<std::uint32_t> quiet_seconds;
  for (std::uint32_t second = 0; second < is_faulted.size(); ++second) {
    if (!is_faulted[second]) quiet_seconds.insert(second);
  }
  std::vector<Report> percents;
  for (const auto& [host_index, manifest] : history.manifests) {
    Report percent = compute_mean_busy_percent(history, host_index, quiet_seconds);
    if (!manifest.local_daemons.empty() && !percent.is_null()) percents.push_back(std::move(percent));
  }
  if (percents.empty()) return;
  std::ranges::sort(percents, std::less());
  report["quiet_host_busy_percent"] = {{"median", percents[percents.size() / 2]}, {"max", percents.back()}};
}

}  // namespace

std::size_t count_seconds(const History& history) {
  return static_cast<std::size_t>(std::ceil(history.run.duration_s));
}

std::vector<std::size_t> list_fault_seconds(const History& history, const LivenessSummary& liveness,
                                            std::size_t fault_index) {
  const Fault& fault = history.faults[fault_index];
  const FaultRecovery& recovery = liveness.recoveries[fault_index];
  // A killed daemon has no recovery, but peers send to it until they have the verdict. The seconds of an
  // external fault excuse slow operations, so a late verdict must not extend them.
  const std::int64_t verdict_us = fault.is_external ? 0 : recovery.detection.unresponsive_us.value_or(0);
  const double end_s =
      static_cast<double>(recovery.backlog_second_count) +
      std::max(fault.end_unix_s + static_cast<double>(std::min(recovery.duration_us, kMaxRecoveryUs)) / 1e6,
               fault.start_unix_s + static_cast<double>(verdict_us) / 1e6) -
      history.run.start_unix_s;
  std::vector<std::size_t> seconds;
  for (std::size_t second = 0; second < count_seconds(history); ++second) {
    const auto start_s = static_cast<double>(second);
    if (start_s + 1 > fault.at_s && start_s <= std::max(end_s, fault.at_s)) seconds.push_back(second);
  }
  return seconds;
}

std::vector<bool> find_all_faulted_seconds(const History& history, const LivenessSummary& liveness) {
  return find_faulted_seconds(history, liveness, [](const Fault&) { return true; });
}

double round_figure(double value) { return std::round(value * 1000) / 1000; }

void LatencyHistogram::add_record(const LatencyRecord& record) {
  Octave& octave = octaves_[record.octave];
  octave.max_ns = std::max(octave.max_ns, record.max_ns);
  for (std::size_t index = 0; index < record.counts.size(); ++index) {
    octave.counts[index] += record.counts[index];
    count_ += record.counts[index];
  }
  refused_count_ += record.refused_count;
  reset_count_ += record.reset_count;
  retried_count_ += record.retried_count;
}

double LatencyHistogram::compute_percentile_ms(double fraction) const {
  // The subtraction keeps a product such as 0.99 * 100 from being rounded up to the next rank.
  const double rank = std::max(1.0, std::ceil(fraction * static_cast<double>(count_) - 1e-6));
  std::uint64_t cumulative_count = 0;
  for (const auto& [exponent, octave] : octaves_) {
    for (std::size_t index = 0; index < octave.counts.size(); ++index) {
      cumulative_count += octave.counts[index];
      if (static_cast<double>(cumulative_count) < rank) continue;
      return round_figure(static_cast<double>(octave.get_upper_bound_ns(exponent, index)) / 1e6);
    }
  }
  return 0;
}

std::uint64_t LatencyHistogram::count_above(std::chrono::nanoseconds latency) const {
  std::uint64_t count = 0;
  for (const auto& [exponent, octave] : octaves_) {
    for (std::size_t index = 0; index < octave.counts.size(); ++index) {
      if (std::cmp_greater(octave.get_upper_bound_ns(exponent, index), latency.count()))
        count += octave.counts[index];
    }
  }
  return count;
}

std::uint64_t count_slow_operations(const LatencyRecord& record, std::uint64_t min_latency_ns) {
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < record.counts.size(); ++index) {
    if ((record.counts.size() + index) << (record.octave - LatencyRecord::kBucketBits) >= min_latency_ns)
      count += record.counts[index];
  }
  return count - std::min<std::uint64_t>(count, record.refused_count);
}

void check_operation_latency(const History& history, const LivenessSummary& liveness, Findings& findings) {
  constexpr std::uint64_t kSecondNs = 1'000'000'000;
  const std::vector<bool> has_external_fault = find_external_fault_seconds(history, liveness);
  for (const auto& processes : history.daemons) {
    for (const ProcessHistory& process : processes) {
      for (const LatencyRecord& record : process.latencies) {
        if (record.is_healthy == 0 || record.max_ns < kLatencyLimitNs ||
            record.traffic_index >= history.run.traffic_names.size() ||
            record.second >= has_external_fault.size())
          continue;
        // A fault that begins within the limit may have delayed the operations.
        const auto first = has_external_fault.begin() + record.second;
        const auto last = first + std::min<std::ptrdiff_t>(has_external_fault.end() - first,
                                                           kLatencyLimitNs / kSecondNs + 1);
        if (std::find(first, last, true) != last) continue;
        const std::uint64_t count = count_slow_operations(record, kLatencyLimitNs);
        findings.add_violation(Violation::slow_operation, count,
                               "{} operations of {} between healthy daemons, which daemon {} scheduled in "
                               "second {}, took over {} ms",
                               count, history.run.traffic_names[record.traffic_index],
                               process.record.daemon_index, record.second,
                               std::max(kLatencyLimitNs, std::uint64_t{1} << record.octave) / 1'000'000);
      }
    }
  }
}

void add_throughput(const History& history, Report& report, Report& timeline) {
  Usage total;
  Usage hottest;
  std::vector<Usage> seconds(count_seconds(history));
  const auto get_boundary_us = [&](std::size_t second) {
    return std::min(history.get_start_us() + static_cast<std::int64_t>(second) * kSecondUs,
                    history.get_end_us());
  };
  for (const auto& processes : history.daemons) {
    Usage usage;
    add_usage(usage, processes, history.get_start_us(), history.get_end_us());
    add_usage(total, processes, history.get_start_us(), history.get_end_us());
    if (usage.message_count > hottest.message_count) hottest = usage;
    for (std::size_t second = 0; second < seconds.size(); ++second) {
      add_usage(seconds[second], processes, get_boundary_us(second), get_boundary_us(second + 1));
    }
  }
  const double duration_s = history.run.duration_s;
  report["messages_per_s"] = std::llround(total.message_count / duration_s);
  report["payload_bytes_per_s"] = std::llround(total.payload_bytes / duration_s);
  report["hottest_daemon_messages_per_s"] = std::llround(hottest.message_count / duration_s);
  report["cpu_us_per_message"] =
      round_figure(total.message_count >= 1 ? total.cpu_us / total.message_count : 0);
  report["hottest_daemon_cores"] = round_figure(hottest.cpu_us / 1e6 / duration_s);
  report["total_daemon_cores"] = round_figure(total.cpu_us / 1e6 / duration_s);
  for (std::size_t second = 0; second < seconds.size(); ++second) {
    const double length_s = std::min(1.0, duration_s - static_cast<double>(second));
    timeline["messages_per_s"].push_back(std::llround(seconds[second].message_count / length_s));
    timeline["daemon_cores"].push_back(round_figure(seconds[second].cpu_us / 1e6 / length_s));
  }
}

void add_traffic(const History& history, const LivenessSummary& liveness, Report& report, Report& timeline) {
  const std::vector<bool> has_external_fault = find_external_fault_seconds(history, liveness);
  const std::vector<bool> is_faulted = find_all_faulted_seconds(history, liveness);
  const std::vector<LatencyHistogram> empty_seconds(is_faulted.size());
  std::vector<TrafficHistograms> traffics(history.run.traffic_names.size(),
                                          {{}, {}, {}, empty_seconds, empty_seconds});
  for (const auto& processes : history.daemons) {
    for (const ProcessHistory& process : processes) {
      for (const LatencyRecord& record : process.latencies) {
        if (record.traffic_index >= traffics.size() || record.second >= is_faulted.size()) continue;
        TrafficHistograms& traffic = traffics[record.traffic_index];
        traffic.all.add_record(record);
        traffic.all_by_second[record.second].add_record(record);
        if (!is_faulted[record.second]) traffic.quiet.add_record(record);
        if (record.is_healthy == 0 || has_external_fault[record.second]) continue;
        traffic.healthy.add_record(record);
        traffic.healthy_by_second[record.second].add_record(record);
      }
    }
  }
  report["traffic"] = timeline["traffic"] = Report::object();
  std::uint64_t retried_count = 0;
  const auto get_retry_figure = [&](std::uint64_t count) {
    return history.has_operation_details() ? Report(count) : Report();
  };
  std::uint64_t healthy_late_count = 0;
  for (std::size_t index = 0; index < traffics.size(); ++index) {
    const auto& [all, healthy, quiet, all_by_second, healthy_by_second] = traffics[index];
    const std::vector<double> p99_by_second = list_percentiles(all_by_second, 0.99);
    // The refused operations have the highest latencies.
    const double admitted_fraction = 1 - static_cast<double>(all.get_refused_count()) /
                                             std::max(1.0, static_cast<double>(all.get_count()));
    const std::uint64_t late_count = healthy.count_above(kPromisedDelay) - healthy.get_refused_count();
    healthy_late_count += late_count;
    const std::string& name = history.run.traffic_names[index];
    report["traffic"][name] = {{"completed", count_completed(all)},
                               {"refused", all.get_refused_count()},
                               {"reset", all.get_reset_count()},
                               {"retried", get_retry_figure(all.get_retried_count())},
                               {"p50_ms", all.compute_percentile_ms(0.5)},
                               {"p99_ms", all.compute_percentile_ms(0.99)},
                               {"p999_ms", all.compute_percentile_ms(0.999)},
                               {"max_ms", all.compute_percentile_ms(1)},
                               {"worst_second_p99_ms", std::ranges::max(p99_by_second)},
                               {"admitted_p99_ms", all.compute_percentile_ms(0.99 * admitted_fraction)},
                               {"healthy_p99_ms", healthy.compute_percentile_ms(0.99)},
                               {"healthy_max_ms", healthy.compute_percentile_ms(1)},
                               {"healthy_over_1_s", late_count},
                               {"healthy_refused", healthy.get_refused_count()},
                               {"quiet_p99_ms", quiet.compute_percentile_ms(0.99)},
                               {"quiet_refused", quiet.get_refused_count()},
                               {"quiet_reset", quiet.get_reset_count()}};
    retried_count += all.get_retried_count();
    timeline["traffic"][name] = {{"p50_ms", list_percentiles(all_by_second, 0.5)},
                                 {"p99_ms", p99_by_second},
                                 {"healthy_p99_ms", list_percentiles(healthy_by_second, 0.99)}};
    for (const LatencyHistogram& second : all_by_second) {
      timeline["traffic"][name]["completed"].push_back(count_completed(second));
      timeline["traffic"][name]["refused"].push_back(second.get_refused_count());
    }
    for (std::size_t fault_index = 0; fault_index < history.faults.size(); ++fault_index) {
      double p99_ms = 0;
      std::uint64_t reset_count = 0;
      for (const std::size_t second : list_fault_seconds(history, liveness, fault_index)) {
        p99_ms = std::max(p99_ms, p99_by_second[second]);
        reset_count += all_by_second[second].get_reset_count();
      }
      report["faults"][fault_index]["worst_second_p99_ms"][name] = p99_ms;
      report["faults"][fault_index]["reset"][name] = reset_count;
    }
  }
  report["retried_operations"] = get_retry_figure(retried_count);
  report["healthy_operations_over_1_s"] = healthy_late_count;
}

void add_refusing_sessions(const History& history, const LivenessSummary& liveness, Report& report) {
  constexpr std::size_t kMaxSessionCount = 20;
  const std::vector<bool> is_faulted = find_all_faulted_seconds(history, liveness);
  using SenderAndReceiver = std::pair<std::uint32_t, std::uint32_t>;
  std::map<SenderAndReceiver, SessionRefusals> sessions;
  for (std::uint32_t daemon = 0; daemon < history.daemons.size(); ++daemon) {
    for (const ProcessHistory& process : history.daemons[daemon]) {
      for (const EventRecord& event : process.events) {
        if (event.kind != EventKind::refusal || event.peer >= history.daemons.size() ||
            event.time_us < history.get_start_us() || event.time_us >= history.get_end_us())
          continue;
        const auto second = static_cast<std::uint32_t>((event.time_us - history.get_start_us()) / kSecondUs);
        SessionRefusals& refusals = sessions[{daemon, event.peer}];
        refusals.count += event.value;
        refusals.quiet_count += second < is_faulted.size() && !is_faulted[second] ? event.value : 0;
        refusals.seconds.insert(second);
      }
    }
  }
  std::vector<std::pair<SenderAndReceiver, SessionRefusals>> ranking(sessions.begin(), sessions.end());
  std::ranges::stable_sort(ranking, std::greater(), [](const auto& entry) {
    return std::pair(entry.second.quiet_count, entry.second.count);
  });
  ranking.resize(std::min(ranking.size(), kMaxSessionCount));
  report["refusing_session_count"] = sessions.size();
  Report& entries = report["refusing_sessions"] = Report::array();
  for (const auto& [daemons, refusals] : ranking) {
    entries.push_back({{"refused", refusals.count},
                       {"quiet_refused", refusals.quiet_count},
                       {"first_second", *refusals.seconds.begin()},
                       {"last_second", *refusals.seconds.rbegin()},
                       {"sender", describe_daemon_load(history, daemons.first, refusals.seconds)},
                       {"receiver", describe_daemon_load(history, daemons.second, refusals.seconds)}});
  }
  add_host_load(history, is_faulted, report);
}

}  // namespace seqlink::check
