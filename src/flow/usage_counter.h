// The bytes in use of one memory limit, and their peak. Thread-safe.
//
// Each message changes the count twice, and few decisions read it. So each shard has a part in a cache line
// of its own, and a reader adds the parts. See journal/datapath-tuning.md.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

namespace seqlink::flow {

class UsageCounter {
 public:
  // With several parts, the peak can miss this much of each.
  static constexpr std::size_t kPeakResolutionBytes = std::size_t{64} << 10;

  // Returns the index of the shard's part. Part 0 needs no call.
  [[nodiscard]] std::uint8_t use_part(std::size_t shard_index) {
    const auto part_index = static_cast<std::uint8_t>(shard_index % parts_.size());
    raise_to(part_count_, part_index + 1);
    return part_index;
  }

  void add_bytes(std::uint8_t part_index, std::size_t bytes) {
    Part& part = parts_[part_index];
    const std::size_t part_bytes = part.bytes.fetch_add(bytes, std::memory_order_relaxed) + bytes;
    if (part_count_.load(std::memory_order_relaxed) == 1) return raise_to(peak_bytes_, part_bytes);
    if (part_bytes <= part.sampled_bytes.load(std::memory_order_relaxed) + kPeakResolutionBytes) return;
    part.sampled_bytes.store(part_bytes, std::memory_order_relaxed);
    raise_to(peak_bytes_, get_bytes());
  }
  // Precondition: the bytes were added to the same part.
  void remove_bytes(std::uint8_t part_index, std::size_t bytes) {
    Part& part = parts_[part_index];
    const std::size_t part_bytes = part.bytes.fetch_sub(bytes, std::memory_order_relaxed) - bytes;
    if (part_bytes < part.sampled_bytes.load(std::memory_order_relaxed))
      part.sampled_bytes.store(part_bytes, std::memory_order_relaxed);
  }

  [[nodiscard]] std::size_t get_bytes() const {
    std::size_t bytes = 0;
    for (std::size_t index = part_count_.load(std::memory_order_relaxed); index-- > 0;)
      bytes += parts_[index].bytes.load(std::memory_order_relaxed);
    return bytes;
  }
  // At least every earlier result, and the present count.
  [[nodiscard]] std::size_t get_peak_bytes() const {
    raise_to(peak_bytes_, get_bytes());
    return peak_bytes_.load(std::memory_order_relaxed);
  }

 private:
  struct alignas(64) Part {
    std::atomic<std::size_t> bytes = 0;
    std::atomic<std::size_t> sampled_bytes = 0;  // The minimum of `bytes` since it last updated the peak.
  };

  static void raise_to(std::atomic<std::size_t>& maximum, std::size_t value) {
    std::size_t previous = maximum.load(std::memory_order_relaxed);
    while (value > previous && !maximum.compare_exchange_weak(previous, value, std::memory_order_relaxed)) {
    }
  }

  std::array<Part, 8> parts_;
  std::atomic<std::size_t> part_count_ = 1;
  mutable std::atomic<std::size_t> peak_bytes_ = 0;
};

}  // namespace seqlink::flow
