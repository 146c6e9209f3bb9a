// Rates, CPU cost and latency percentiles of a run, for the measured interval and for each of its seconds.
#pragma once

#include <algorithm>
#include <chrono>
#include <map>

#include "check/findings.h"
#include "check/history.h"
#include "check/liveness_check.h"
#include "check/report.h"

namespace seqlink::check {

// Merges latency records. A percentile is the upper bound of its bucket: at most 3.2% above the true value.
class LatencyHistogram {
 public:
  void add_record(const LatencyRecord& record);
  // `fraction` is in (0, 1]. Returns 0 for an empty histogram.
  [[nodiscard]] double compute_percentile_ms(double fraction) const;
  // Includes the bucket that contains `latency`, so an operation that is up to 3.2% faster can count.
  [[nodiscard]] std::uint64_t count_above(std::chrono::nanoseconds latency) const;

  [[nodiscard]] std::uint64_t get_count() const { return count_; }
  [[nodiscard]] std::uint64_t get_refused_count() const { return refused_count_; }
  [[nodiscard]] std::uint64_t get_reset_count() const { return reset_count_; }
  [[nodiscard]] std::uint64_t get_retried_count() const { return retried_count_; }

 private:
  struct Octave {
    [[nodiscard]] std::uint64_t get_upper_bound_ns(unsigned exponent, std::size_t index) const {
      return std::min<std::uint64_t>((counts.size() + index + 1) << (exponent - LatencyRecord::kBucketBits),
                                     max_ns);
    }

    std::uint64_t max_ns = 0;
    std::array<std::uint64_t, 1U << LatencyRecord::kBucketBits> counts{};
  };

  std::map<unsigned, Octave> octaves_;
  std::uint64_t count_ = 0;
  std::uint64_t refused_count_ = 0;
  std::uint64_t reset_count_ = 0;
  std::uint64_t retried_count_ = 0;
};

// Of the measured interval, rounded up.
[[nodiscard]] std::size_t count_seconds(const History& history);
// The seconds from the start of a fault until its recovery, its last verdict and the end of its targets'
// backlog, in ascending order.
[[nodiscard]] std::vector<std::size_t> list_fault_seconds(const History& history,
                                                          const LivenessSummary& liveness,
                                                          std::size_t fault_index);
// For each second, whether it is among those of any fault.
[[nodiscard]] std::vector<bool> find_all_faulted_seconds(const History& history,
                                                         const LivenessSummary& liveness);

// Rounds to three decimal places.
[[nodiscard]] double round_figure(double value);

// P3's bound. It presumes spare CPU time, so the report counts its misses, and only those of kLatencyLimitNs
// fail a run.
inline constexpr std::chrono::seconds kPromisedDelay{1};
inline constexpr std::uint64_t kLatencyLimitNs = 5'000'000'000;

// Refused operations, which are recorded with a nominal latency, do not count.
[[nodiscard]] std::uint64_t count_slow_operations(const LatencyRecord& record, std::uint64_t min_latency_ns);

// P3 for whole operations: a session can confirm messages all the time while its queue is many seconds long.
void check_operation_latency(const History& history, const LivenessSummary& liveness, Findings& findings);

// Each adds its keys to `report`, and its series to `timeline`.
void add_throughput(const History& history, Report& report, Report& timeline);
void add_traffic(const History& history, const LivenessSummary& liveness, Report& report, Report& timeline);
// Adds the sessions that refused the most operations, and the load of the machines.
void add_refusing_sessions(const History& history, const LivenessSummary& liveness, Report& report);

}  // namespace seqlink::check
