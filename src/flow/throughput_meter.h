// An exponential moving average of completions per second, and its recent maximum.
#pragma once

#include <algorithm>
#include <cstdint>

#include "seqlink/types.h"

namespace seqlink::flow {

class ThroughputMeter {
 public:
  explicit ThroughputMeter(TimePoint now) : updated_at_(now) {}

  // `count` covers the time since the previous call.
  void record_completions(std::uint64_t count, TimePoint now) {
    now = std::max(now, updated_at_);  // Threads read the clock before they take the owner's lock.
    const double seconds = std::chrono::duration<double>(now - updated_at_).count();
    updated_at_ = now;
    const double decay = kAverageSeconds / (kAverageSeconds + seconds);
    count_ = decay * (count_ + static_cast<double>(count));
    seconds_ = decay * (seconds_ + seconds);
    peak_rate_ = std::max(get_rate(), peak_rate_ * kPeakSeconds / (kPeakSeconds + seconds));
  }

  [[nodiscard]] double get_rate() const { return count_ / std::max(seconds_, kMinSeconds); }
  [[nodiscard]] double get_peak_rate() const { return peak_rate_; }

 private:
  // Time constants.
  static constexpr double kAverageSeconds = 4;
  static constexpr double kPeakSeconds = 16;
  // A first batch of completions is no rate.
  static constexpr double kMinSeconds = 0.25;

  double count_ = 0;
  double seconds_ = 0;
  double peak_rate_ = 0;
  TimePoint updated_at_;
};

}  // namespace seqlink::flow
