// The search of --find-max-rate.
#pragma once

#include <optional>

#include "check/report.h"

namespace seqlink::bench {

// Whether the first stream's p99 is at most 10 ms and every stream has under 0.1% refused.
[[nodiscard]] bool is_rate_sustained(const check::Report& report, const std::string& first_stream_name);

// Whether slow operations are the run's only failure. That is the expected result of a rate that is too high.
[[nodiscard]] bool has_only_slow_operations(check::Report report);

// Doubles or halves the scale until the limit is bracketed, then bisects until it is known within 5%.
class RateSearch {
 public:
  explicit RateSearch(double initial_scale) : initial_scale_(initial_scale) {}

  // Returns nothing when the search is over.
  [[nodiscard]] std::optional<double> get_next_scale() const;
  void add_result(double scale, bool is_sustained);

 private:
  double initial_scale_;
  std::optional<double> highest_sustained_scale_;
  std::optional<double> lowest_failed_scale_;
};

}  // namespace seqlink::bench
