// Limits an application's retries to a share of its requests, so that they cannot multiply an overload.
//
// Call record_request for each first attempt, and try_acquire_retry before each further one. A failover from
// a daemon that the cluster map shows unavailable needs no budget, because the monitors limit those verdicts.
// Every function is safe from any thread.
#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <cstdint>
#include <mutex>

#include "seqlink/types.h"

namespace seqlink {

class RetryBudget {
 public:
  // Allows `retries_per_request` retries for each request, and `min_retries_per_second` besides. What is
  // unused expires after about 10 s. A negative value counts as 0.
  explicit RetryBudget(double retries_per_request = 0.1, double min_retries_per_second = 1,
                       TimePoint now = Clock::now())
      : retries_per_request_(std::max(0.0, retries_per_request)),
        min_retries_per_second_(std::max(0.0, min_retries_per_second)),
        balance_(min_retries_per_second_ * kLifetimeSeconds),
        update_time_(now) {}

  void record_request() { request_count_.fetch_add(1, std::memory_order_relaxed); }

  // Returns false if the request should fail, or wait, instead.
  [[nodiscard]] bool try_acquire_retry(TimePoint now = Clock::now()) {
    const std::lock_guard lock(mutex_);
    if (now > update_time_) {
      // record_request reads no clock, so its calls count as evenly spread since the last update.
      const double seconds = std::chrono::duration<double>(now - update_time_).count();
      const double retries_per_second =
          retries_per_request_ * static_cast<double>(request_count_.exchange(0)) / seconds +
          min_retries_per_second_;
      const double expired_share = -std::expm1(-seconds / kLifetimeSeconds);
      balance_ += (retries_per_second * kLifetimeSeconds - balance_) * expired_share;
      update_time_ = now;
    }
    if (balance_ < 1) return false;
    --balance_;
    return true;
  }

 private:
  static constexpr double kLifetimeSeconds = 10;

  const double retries_per_request_;
  const double min_retries_per_second_;
  std::atomic<std::uint64_t> request_count_ = 0;  // Since update_time_.
  std::mutex mutex_;                              // Guards the members below.
  double balance_;
  TimePoint update_time_;
};

}  // namespace seqlink
