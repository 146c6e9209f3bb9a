// For how long a probe may stay unanswered: a multiple of the longest delay of this process's recent answers.
// A fixed timeout is unsafe where ordinary delays exceed it. See journal/fast-failover.md.
//
// A few peers can raise it only to about a second. Longer delays of so few are their own fault, such as a
// saturated link. They must not hide it, nor slow the detection of other failures.
//
// A delay beyond the timeout is an outage, which must not slow the detection of the next one. It counts only
// if such delays are frequent. See journal/bug-923-outage-raises-the-probe-timeout.md.
//
// The history ages only while there is traffic, because a quiet period says nothing about the network.
// Sans-I/O, and not thread-safe.
#pragma once

#include <array>
#include <map>
#include <string>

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
  void record_traffic(TimePoint now);
  // For an answer after the timeout, which has taken `delay`. Returns true if it counts as a delay.
  [[nodiscard]] bool record_outage(Duration delay, TimePoint now);
  // The process has `peer_count` peers.
  void record_delay(const std::string& peer_name, Duration delay, std::size_t peer_count);

  [[nodiscard]] Duration get_timeout() const;

 private:
  using DelaysByPeriod = std::array<Duration, 3>;  // The longest of each.

  [[nodiscard]] std::size_t get_period_index() const;
  [[nodiscard]] Duration find_common_long_delay(std::size_t peer_count) const;

  TimePoint last_traffic_time_;
  Duration traffic_time_{};
  std::array<TimePoint, 3> outage_ends_{};  // Of the latest outages, the oldest first.
  DelaysByPeriod max_delays_{};
  std::map<std::string, DelaysByPeriod> long_delays_;  // By peer. Those above kMaxOutlierDelay.
};

}  // namespace seqlink::session
