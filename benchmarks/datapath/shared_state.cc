#include "shared_state.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

namespace seqlink::datapath {
namespace {

constexpr double kBucketsPerDoubling = 32;

// A counter has one writer, so it needs no locked instruction.
void add_to_counter(std::atomic<std::uint64_t>& counter, std::uint64_t count) {
  counter.store(counter.load(std::memory_order_relaxed) + count, std::memory_order_relaxed);
}

}  // namespace

double get_percentile_us(const LatencyHistogram& histogram, double fraction) {
  LatencyHistogram cumulative;
  std::partial_sum(histogram.begin(), histogram.end(), cumulative.begin());
  if (cumulative.back() == 0) return 0;
  const auto rank = static_cast<std::uint64_t>(std::ceil(fraction * static_cast<double>(cumulative.back())));
  const auto index = std::ranges::lower_bound(cumulative, rank) - cumulative.begin();
  return std::exp2((static_cast<double>(index) + 0.5) / kBucketsPerDoubling) / 1e3;
}

SharedState::ThreadCounters& SharedState::get_thread_counters() {
  thread_local ThreadCounters& counters = counters_.at(thread_count_++);
  return counters;
}

void SharedState::record_write() { add_to_counter(get_thread_counters().write_count, 1); }

void SharedState::record_latency(Duration latency) {
  const double nanoseconds = std::max(1.0, std::chrono::duration<double, std::nano>(latency).count());
  const auto index = static_cast<std::size_t>(std::log2(nanoseconds) * kBucketsPerDoubling);
  add_to_counter(get_thread_counters().latencies[std::min(index, kLatencyBucketCount - 1)], 1);
}

void SharedState::record_socket_writes(std::uint64_t count) {
  add_to_counter(get_thread_counters().socket_write_count, count);
}

SharedState::Totals SharedState::sum_counters() const {
  Totals totals;
  for (const ThreadCounters& counters : std::span(counters_).first(thread_count_)) {
    totals.write_count += counters.write_count;
    totals.socket_write_count += counters.socket_write_count;
    for (std::size_t index = 0; index < kLatencyBucketCount; ++index)
      totals.latencies[index] += counters.latencies[index];
  }
  return totals;
}

}  // namespace seqlink::datapath
