// The sessions that a monitor has refused or evicted at the limit of a peer group, for its status and its
// metrics. Thread-safe, so that the connector's thread never waits for the node.
#pragma once

#include <mutex>
#include <string>

#include "seqlink/types.h"

namespace seqlink::monitor {

class SessionRefusals {
 public:
  // A refused peer dials again well within this time, so the report lasts as long as the shortage.
  static constexpr Duration kReportLifetime = std::chrono::seconds(10);

  void record_refusal(std::string description) {
    const std::lock_guard lock(mutex_);
    ++refusal_count_;
    description_ = std::move(description);
    expiry_time_ = Clock::now() + kReportLifetime;
  }

  // Empty if there was none within kReportLifetime.
  [[nodiscard]] std::string describe_last_refusal() const {
    const std::lock_guard lock(mutex_);
    return Clock::now() < expiry_time_ ? description_ : "";
  }

  [[nodiscard]] std::uint64_t get_refusal_count() const {
    const std::lock_guard lock(mutex_);
    return refusal_count_;
  }

 private:
  mutable std::mutex mutex_;
  std::uint64_t refusal_count_ = 0;
  std::string description_;
  TimePoint expiry_time_;
};

}  // namespace seqlink::monitor
