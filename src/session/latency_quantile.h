// The 90th percentile of the last few hundred latencies, rounded up by at most a quarter. A histogram follows
// a change in either direction equally fast, which a stochastic estimate does not. Not thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

#include "seqlink/types.h"

namespace seqlink::session {

class LatencyQuantile {
 public:
  void add_sample(Duration latency) {
    ++weights_[get_bucket_index(latency)];
    ++total_weight_;
    if (++sample_count_ % kSamplesPerUpdate == 0) {
      update_quantile();
      for (float& weight : weights_) weight = weight < kMinWeight ? 0 : weight * kRetainedShare;
      total_weight_ *= kRetainedShare;
    } else if (sample_count_ < kSamplesPerUpdate) {
      update_quantile();
    }
  }

  // Empty before the first sample.
  [[nodiscard]] std::optional<Duration> get_quantile() const { return quantile_; }

 private:
  using Unit = std::chrono::duration<std::int64_t, std::ratio<16, 1'000'000>>;

  static constexpr std::size_t kSamplesPerUpdate = 32;
  static constexpr float kRetainedShare = 7.0F / 8;
  static constexpr float kMinWeight = 1e-3F;  // Arithmetic on denormal numbers is slow.

  // Four buckets for each power of two. The last one ends at 33 s.
  [[nodiscard]] std::size_t get_bucket_index(Duration latency) const {
    const auto units = static_cast<std::uint64_t>(std::max<std::int64_t>(0, latency / Unit(1)));
    const auto shift = static_cast<std::size_t>(std::bit_width(units >> 3U));
    return std::min<std::size_t>(4 * shift + (units >> shift), weights_.size() - 1);
  }
  [[nodiscard]] static Duration get_upper_bound(std::size_t index) {
    const std::size_t shift = index < 8 ? 0 : index / 4 - 1;
    return Unit((index - 4 * shift + 1) << shift);
  }

  void update_quantile() {
    std::size_t index = 0;
    for (float weight = weights_[0]; weight < 0.9F * total_weight_ && index + 1 < weights_.size();)
      weight += weights_[++index];
    quantile_ = get_upper_bound(index);
  }

  std::array<float, 80> weights_{};
  float total_weight_ = 0;
  std::uint64_t sample_count_ = 0;
  std::optional<Duration> quantile_;
};

}  // namespace seqlink::session
