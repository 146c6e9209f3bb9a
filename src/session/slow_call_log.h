// The recent slow calls of a peer group. Thread-safe; its mutex is a leaf.
//
// A fast call costs one comparison. Under overload every call is slow, so only the slowest of each second
// are kept, and the others are only counted, without the mutex.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <vector>

#include "seqlink/slow_call.h"

namespace seqlink::session {

class SlowCallLog {
 public:
  static constexpr std::size_t kMaxCallsPerInterval = 16;
  static constexpr Duration kInterval = std::chrono::seconds(1);

  explicit SlowCallLog(Duration threshold) : threshold_(threshold) {}

  [[nodiscard]] bool is_slow(TimePoint start_time, TimePoint now) const {
    return now - start_time >= threshold_;
  }
  // Takes `call` without its peer_name. Precondition: is_slow.
  void record_call(std::string_view peer_name, SlowCall call);

  // Oldest interval first.
  [[nodiscard]] std::vector<SlowCall> list_calls() const;
  [[nodiscard]] std::uint64_t get_call_count() const { return call_count_.load(std::memory_order_relaxed); }

 private:
  const Duration threshold_;
  // On a cache line apart from threshold_, which every call reads.
  alignas(64) std::atomic<std::uint64_t> call_count_ = 0;
  // These two change only under the mutex. Until interval_end_, a call must exceed min_time_ to be kept.
  std::atomic<TimePoint> interval_end_{TimePoint::min()};
  std::atomic<Duration> min_time_{};
  mutable std::mutex mutex_;
  std::deque<SlowCall> calls_;
  std::size_t interval_call_count_ = 0;  // The last of calls_.
};

}  // namespace seqlink::session
