// For how long a probe may stay unanswered: a multiple of the longest delay of this process's recent answers.
// A fixed timeout is unsafe where ordinary delays exceed it. See journal/fast-failover.md.
//
// The history ages only while there is traffic, because a quiet period says nothing about the network.
// Sans-I/O, and not thread-safe.
#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "seqlink/types.h"

namespace seqlink::session {

class ProbeTimeout {
 public:
  // Exceeds the time until a standby thread answers beside a blocked handler.
  static constexpr Duration kMinTimeout = std::chrono::milliseconds(100);
  // Applies until traffic has been measured for kMinMeasurementTime.
  static constexpr Duration kInitialTimeout = std::chrono::milliseconds(600);
  static constexpr Duration kMinMeasurementTime = std::chrono::seconds(4);

  // Messages have expected an answer since the last call.
  void record_traffic(TimePoint now) {
    if (now <= last_traffic_time_) return;
    const std::size_t index = get_period_index();
    traffic_time_ += std::min(now - std::exchange(last_traffic_time_, now), kMaxTrafficGap);
    if (get_period_index() != index) max_delays_[get_period_index()] = {};
  }

  void record_delay(Duration delay) {
    if (delay > std::max(kMinOutage, kMultiple * get_timeout())) return;
    Duration& max_delay = max_delays_[get_period_index()];
    max_delay = std::max(max_delay, delay);
  }

  [[nodiscard]] Duration get_timeout() const {
    // A short history has probably missed the longest delays.
    const int multiple = traffic_time_ < kPeriod ? kMultiple + 1 : kMultiple;
    return std::clamp(multiple * std::ranges::max(max_delays_),
                      traffic_time_ < kMinMeasurementTime ? kInitialTimeout : kMinTimeout, kMaxTimeout);
  }

 private:
  static constexpr int kMultiple = 2;
  static constexpr Duration kMaxTimeout = std::chrono::seconds(10);  // The connection times out earlier.
  // The end of an outage must not slow the detection of the next one.
  static constexpr Duration kMinOutage = std::chrono::seconds(1);
  static constexpr Duration kMaxTrafficGap = std::chrono::milliseconds(250);
  static constexpr Duration kPeriod = std::chrono::seconds(10);

  [[nodiscard]] std::size_t get_period_index() const {
    return static_cast<std::size_t>(traffic_time_ / kPeriod) % max_delays_.size();
  }

  TimePoint last_traffic_time_;
  Duration traffic_time_{};
  std::array<Duration, 3> max_delays_{};  // By period.
};

}  // namespace seqlink::session
