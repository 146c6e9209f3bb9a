// Two percentiles of the recent latencies, rounded up by at most a quarter. A histogram follows a change in
// either direction equally fast, which a stochastic estimate does not. Not thread-safe.
//
// It remembers a few hundred samples, and at least several round trips. A busy sender gets hundreds of
// replies at once from one peer, which alone would say nothing about the others.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "flow/peer_condition.h"

namespace seqlink::session {

class LatencyQuantiles {
 public:
  void add_sample(Duration latency, TimePoint now) {
    ++weights_[get_bucket_index(latency)];
    ++total_weight_;
    ++sample_count_;
    if (sample_count_ % kSamplesPerUpdate != 0 && sample_count_ > kSamplesPerUpdate) return;
    update_quantiles();
    const std::chrono::duration<float> elapsed = now - std::exchange(update_time_, now);
    if (total_weight_ <= kMinTotalWeight) return;
    const Duration lifetime = kRoundTripCount * std::min(p90_, flow::kProbeTimeout);
    const float retained_share =
        std::clamp(std::exp(-elapsed / lifetime), kMinTotalWeight / total_weight_, 1.0F);
    total_weight_ = 0;
    for (float& weight : weights_) {
      weight = weight < kMinWeight ? 0 : weight * retained_share;
      total_weight_ += weight;
    }
  }

  [[nodiscard]] bool has_sample() const { return sample_count_ > 0; }
  [[nodiscard]] Duration get_p90() const { return p90_; }
  [[nodiscard]] Duration get_p98() const { return p98_; }

 private:
  using Unit = std::chrono::duration<std::int64_t, std::ratio<16, 1'000'000>>;

  static constexpr std::size_t kSamplesPerUpdate = 32;
  static constexpr float kMinTotalWeight = 256;
  static constexpr int kRoundTripCount = 8;   // After that many, a sample has 1/e of its weight.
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

  void update_quantiles() {
    std::size_t index = 0;
    float weight = weights_[0];
    const auto find_quantile = [&](float share) {
      while (weight < share * total_weight_ && index + 1 < weights_.size()) weight += weights_[++index];
      return get_upper_bound(index);
    };
    p90_ = find_quantile(0.9F);
    p98_ = find_quantile(0.98F);
  }

  std::array<float, 80> weights_{};
  float total_weight_ = 0;
  std::uint64_t sample_count_ = 0;
  TimePoint update_time_{};
  Duration p90_{};
  Duration p98_{};
};

}  // namespace seqlink::session
