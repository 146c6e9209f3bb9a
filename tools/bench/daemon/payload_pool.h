// Seeded payloads with their checksums, prepared once so that an operation copies and hashes nothing.
// Immutable after construction.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "bench/workload/random.h"
#include "bench/workload/workload.h"
#include "seqlink/message.h"

namespace seqlink::bench {

struct CheckedPayload {
  Payload payload;
  std::uint32_t checksum = 0;
};

class PayloadPool {
 public:
  PayloadPool(std::span<const WeightedSize> sizes, Random random);

  // The result lives as long as the pool.
  [[nodiscard]] const CheckedPayload& draw_payload(Random& random) const {
    return payloads_[size_sampler_.draw_index(random)][random.draw_index(kVariantCount)];
  }

 private:
  // Payloads of one size differ, so that a message delivered with another message's bytes is detected.
  static constexpr std::size_t kVariantCount = 16;

  WeightedSampler size_sampler_;
  std::vector<std::array<CheckedPayload, kVariantCount>> payloads_;
};

}  // namespace seqlink::bench
