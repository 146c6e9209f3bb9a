// One share of the map's epochs: a sustained rate and a burst. Sans-I/O, and owned by a MapLeader.
#pragma once

#include <algorithm>
#include <chrono>

#include "seqlink/types.h"

namespace seqlink::map {

class EpochPacer {
 public:
  explicit EpochPacer(TimePoint now) : next_epoch_time_(now), budget_time_(now) {}

  [[nodiscard]] bool is_epoch_due(TimePoint now) const { return now >= next_epoch_time_; }

  void record_epoch(std::size_t daemon_count, TimePoint now) {
    const Duration interval = kIntervalPerDaemon * static_cast<Duration::rep>(daemon_count);
    // Urgent epochs exceed the budget, and must leave no debt that delays the others.
    budget_time_ = std::min(std::max(budget_time_, now) + interval, now + kBurstCount * interval);
    next_epoch_time_ = std::max(now + kMinInterval, budget_time_ - (kBurstCount - 1) * interval);
  }

 private:
  // An epoch can wake every daemon, so the sustained interval grows with the cluster: one share causes at
  // most 10,000 updates a second. A burst covers processes that crash together, whose sockets close tens of
  // milliseconds apart.
  static constexpr Duration kMinInterval = std::chrono::milliseconds(10);
  static constexpr Duration kIntervalPerDaemon = std::chrono::microseconds(100);
  static constexpr int kBurstCount = 6;

  TimePoint next_epoch_time_;
  TimePoint budget_time_;  // When the epochs so far would have ended at the sustained rate.
};

}  // namespace seqlink::map
