#include "bench/run/rate_search.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seqlink::bench {
namespace {

constexpr double kMaxP99Milliseconds = 10;
constexpr double kMaxRefusedFraction = 0.001;
constexpr double kPrecision = 1.05;
constexpr double kMaxScaleDecrease = 64;
constexpr double kMaxScaleIncrease = 1 << 20;

}  // namespace

bool is_rate_sustained(const check::Report& report, const std::string& first_stream_name) {
  const check::Report& streams = report.at("traffic");
  return streams.at(first_stream_name).at("p99_ms").get<double>() <= kMaxP99Milliseconds &&
         std::all_of(streams.begin(), streams.end(), [](const check::Report& stream) {
           const auto refused_count = stream.at("refused").get<double>();
           const double total_count =
               refused_count + stream.at("completed").get<double>() + stream.at("reset").get<double>();
           return refused_count == 0 || refused_count < kMaxRefusedFraction * total_count;
         });
}

bool has_only_slow_operations(check::Report report) {
  return std::exchange(report["violations"]["slow_operation"], 0) != 0 &&
         check::get_exit_status(report) == 0 && report["process_failures"].empty();
}

std::optional<double> RateSearch::get_next_scale() const {
  if (highest_sustained_scale_ && lowest_failed_scale_) {
    if (*lowest_failed_scale_ <= *highest_sustained_scale_ * kPrecision) return std::nullopt;
    return std::sqrt(*highest_sustained_scale_ * *lowest_failed_scale_);
  }
  if (!highest_sustained_scale_ && !lowest_failed_scale_) return initial_scale_;
  const double scale = highest_sustained_scale_ ? *highest_sustained_scale_ * 2 : *lowest_failed_scale_ / 2;
  if (scale < initial_scale_ / kMaxScaleDecrease || scale > initial_scale_ * kMaxScaleIncrease)
    return std::nullopt;
  return scale;
}

void RateSearch::add_result(double scale, bool is_sustained) {
  (is_sustained ? highest_sustained_scale_ : lowest_failed_scale_) = scale;
}

}  // namespace seqlink::bench
