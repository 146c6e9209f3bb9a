// What the processes of a trial report to their parent, through shared memory.
#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "options.h"
#include "seqlink/types.h"

namespace seqlink::datapath {

inline constexpr std::size_t kLatencyBucketCount = 1152;
using LatencyHistogram = std::array<std::uint64_t, kLatencyBucketCount>;

// Returns 0 for an empty histogram.
[[nodiscard]] double get_percentile_us(const LatencyHistogram& histogram, double fraction);

class SharedState {
 public:
  // These three update counters of the calling thread.
  void record_write();
  void record_latency(Duration latency);
  void record_socket_writes(std::uint64_t count);

  struct Totals {
    std::uint64_t write_count = 0;
    std::uint64_t socket_write_count = 0;  // Of the daemon.
    LatencyHistogram latencies{};
  };
  [[nodiscard]] Totals sum_counters() const;

  std::atomic<std::uint32_t> listening_peer_count = 0;
  std::atomic<std::uint32_t> connected_peer_count = 0;

 private:
  struct alignas(128) ThreadCounters {
    std::atomic<std::uint64_t> write_count;
    std::atomic<std::uint64_t> socket_write_count;
    std::array<std::atomic<std::uint64_t>, kLatencyBucketCount> latencies;
  };

  ThreadCounters& get_thread_counters();

  std::atomic<std::size_t> thread_count_ = 0;
  std::array<ThreadCounters, kMaxPeerCount + 2 * kMaxThreadCount> counters_;
};

// What a back end gets. It exists until the process is killed, and so do a back end's objects and threads.
struct TrialContext {
  Options options;
  // Unused addresses: one for each peer, then one for each of the daemon's threads.
  std::vector<Address> addresses;
  SharedState& shared;
};

}  // namespace seqlink::datapath
