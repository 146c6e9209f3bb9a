// Seeded random numbers. The results do not depend on the standard library's distributions, so every
// machine derives the same plan from a seed.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <numeric>
#include <span>
#include <vector>

namespace seqlink::bench {

// Separates the sequences that derive from one workload seed.
enum class SeedDomain : std::uint64_t {
  topology,
  traffic,
  peer_ranks,
  arrivals,
  faults,
  closing_side,
  lock,
  payloads,
  packets,
  delay_spikes
};

// SplitMix64.
class Random {
 public:
  Random(std::uint64_t seed, SeedDomain domain, std::initializer_list<std::uint64_t> keys = {})
      : state_(seed) {
    state_ = draw_bits() ^ static_cast<std::uint64_t>(domain);
    for (const std::uint64_t key : keys) state_ = draw_bits() ^ key;
  }

  std::uint64_t draw_bits() {
    std::uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  // Uniform in [0, count).
  std::uint32_t draw_index(std::size_t count) { return static_cast<std::uint32_t>(draw_bits() % count); }

  // Uniform in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }

  // Exponential with mean 1.
  double draw_exponential() { return -std::log1p(-draw_fraction()); }

  void shuffle_values(std::span<std::uint32_t> values) {
    for (std::size_t count = values.size(); count > 1; --count) {
      std::swap(values[count - 1], values[draw_index(count)]);
    }
  }

  std::vector<std::uint32_t> draw_permutation(std::uint32_t count) {
    std::vector<std::uint32_t> values(count);
    std::iota(values.begin(), values.end(), 0);
    shuffle_values(values);
    return values;
  }

 private:
  std::uint64_t state_;
};

// Draws an index with probability proportional to its weight. Precondition: some weight is positive.
class WeightedSampler {
 public:
  explicit WeightedSampler(std::vector<double> weights) : cumulative_weights_(std::move(weights)) {
    std::partial_sum(cumulative_weights_.begin(), cumulative_weights_.end(), cumulative_weights_.begin());
  }

  std::uint32_t draw_index(Random& random) const {
    const double point = random.draw_fraction() * cumulative_weights_.back();
    const auto found = std::upper_bound(cumulative_weights_.begin(), cumulative_weights_.end() - 1, point);
    return static_cast<std::uint32_t>(found - cumulative_weights_.begin());
  }

 private:
  std::vector<double> cumulative_weights_;
};

// The weight of rank r, from 0, is (r + 1) ^ -exponent.
inline std::vector<double> make_zipf_weights(std::size_t count, double exponent) {
  std::vector<double> weights(count);
  for (std::size_t rank = 0; rank < count; ++rank) {
    weights[rank] = std::pow(static_cast<double>(rank + 1), -exponent);
  }
  return weights;
}

}  // namespace seqlink::bench
