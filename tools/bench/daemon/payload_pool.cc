#include "bench/daemon/payload_pool.h"

#include <cstring>

#include "check/stamp.h"

namespace seqlink::bench {
namespace {

constexpr std::size_t kVariantOffsetBytes = 64;

std::vector<double> list_weights(std::span<const WeightedSize> sizes) {
  std::vector<double> weights;
  weights.reserve(sizes.size());
  for (const WeightedSize& size : sizes) weights.push_back(size.weight);
  return weights;
}

Payload make_random_payload(std::size_t word_count, Random& random) {
  PayloadBuffer buffer(word_count * sizeof(std::uint64_t));
  for (std::size_t index = 0; index < word_count; ++index) {
    const std::uint64_t word = random.draw_bits();
    std::memcpy(buffer.get_bytes().data() + index * sizeof(word), &word, sizeof(word));
  }
  return std::move(buffer).to_payload();
}

}  // namespace

PayloadPool::PayloadPool(std::span<const WeightedSize> sizes, Random random)
    : size_sampler_(list_weights(sizes)) {
  const std::size_t max_bytes = std::ranges::max(sizes, {}, &WeightedSize::payload_bytes).payload_bytes;
  const Payload bytes =
      make_random_payload((max_bytes + kVariantCount * kVariantOffsetBytes) / sizeof(std::uint64_t), random);
  for (const WeightedSize& size : sizes) {
    auto& variants = payloads_.emplace_back();
    for (std::size_t index = 0; index < kVariantCount; ++index) {
      variants[index].payload = bytes.make_slice(index * kVariantOffsetBytes, size.payload_bytes);
      variants[index].checksum = check::compute_payload_checksum(variants[index].payload.get_bytes());
    }
  }
}

}  // namespace seqlink::bench
