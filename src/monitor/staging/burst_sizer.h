// Chooses how many bytes of large entries one follower gets before it must answer, so that they occupy its
// link for about kTargetDuration. Sans-I/O. See journal/large-values.md.
//
// A long round trip alone does not lower the size: the cause may be distance or a shortage of CPU time, and
// smaller bursts would then only stop the transfer. It is compared with that of an empty burst, which the
// owner sends while no other follower has bytes in flight.
#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "seqlink/types.h"

namespace seqlink::monitor {

class BurstSizer {
 public:
  // It includes the wait behind the bursts of other followers that share the link.
  static constexpr Duration kTargetDuration = std::chrono::milliseconds(50);
  // On a long path, TCP needs further round trips for a burst that has grown, although the link is idle. So
  // the target is two round trips, up to this, which with a heartbeat interval is below the election timeout.
  static constexpr Duration kMaxTargetDuration = std::chrono::milliseconds(200);
  static constexpr std::size_t kMinBytes = std::size_t{1} << 10;
  static constexpr std::size_t kInitialBytes = std::size_t{4} << 10;
  static constexpr std::size_t kMaxBytes = std::size_t{2} << 20;
  // After this long without a burst, the link's rate counts as unknown.
  static constexpr Duration kIdleTimeout = std::chrono::seconds(10);

  [[nodiscard]] bool is_empty_burst_due() const { return slow_round_trip_.has_value(); }

  // Returns the limit of the burst that starts now. It is 0 for an empty one.
  [[nodiscard]] std::size_t start_burst(TimePoint now) {
    if (now - answer_time_ > kIdleTimeout) *this = {};
    start_time_ = now;
    return slow_round_trip_ ? 0 : limit_bytes_;
  }

  void finish_burst(std::size_t sent_bytes, TimePoint now) {
    answer_time_ = now;
    const Duration round_trip = now - start_time_;
    // The first burst may be the slow one.
    const Duration base_round_trip = min_round_trip_.value_or(Duration::zero());
    if (sent_bytes == 0) min_round_trip_ = std::min(min_round_trip_.value_or(round_trip), round_trip);
    if (slow_round_trip_) {
      adjust_limit(*std::exchange(slow_round_trip_, std::nullopt) - round_trip);
    } else if (round_trip - base_round_trip > get_target_duration()) {
      slow_round_trip_ = round_trip;
    } else if (sent_bytes == limit_bytes_) {
      adjust_limit(round_trip - base_round_trip);
    }
  }

 private:
  [[nodiscard]] Duration get_target_duration() const {
    return std::clamp(2 * min_round_trip_.value_or(Duration::zero()), kTargetDuration, kMaxTargetDuration);
  }

  void adjust_limit(Duration burst_duration) {
    const double factor =
        std::chrono::duration<double>(get_target_duration()) / std::max(burst_duration, Duration(1));
    const auto bytes =
        static_cast<std::size_t>(static_cast<double>(limit_bytes_) * std::clamp(factor, 0.5, 2.0));
    limit_bytes_ = std::clamp(bytes, kMinBytes, kMaxBytes);
  }

  std::size_t limit_bytes_ = kInitialBytes;
  TimePoint start_time_;
  TimePoint answer_time_;
  std::optional<Duration> min_round_trip_;   // Of the empty bursts.
  std::optional<Duration> slow_round_trip_;  // Of the last burst, until an empty one has followed it.
};

}  // namespace seqlink::monitor
