// Counts the bytes of payloads and queues that are freed to the heap, so that release_idle_payload_memory
// knows when to trim it. Each thread publishes its count in batches.
#pragma once

#include <atomic>
#include <cstddef>
#include <utility>

namespace seqlink {

class FreedByteCounter {
 public:
  static void add_bytes(std::size_t size) {
    thread_bytes += size;
    if (thread_bytes >= kBatchBytes) total_bytes += std::exchange(thread_bytes, 0);
  }
  [[nodiscard]] static std::size_t take_bytes() { return total_bytes.exchange(0); }

 private:
  static constexpr std::size_t kBatchBytes = std::size_t{256} << 10;
  static inline thread_local std::size_t thread_bytes = 0;
  static inline std::atomic<std::size_t> total_bytes = 0;
};

}  // namespace seqlink
