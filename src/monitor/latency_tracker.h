// Estimates the commit latency that a monitor would have as the leader, and decides when a leader that is
// alive but far slower than another voter resigns. Sans-I/O. Owned by the node's thread.
//
// The estimate is the sum of the round trip to the nearest majority, the time of a log write, and the mean
// wait for this process to be scheduled. An unfinished operation counts with its age.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "consensus/replica.h"
#include "monitor/environment.h"

namespace seqlink::monitor {

class LatencyTracker {
 public:
  static constexpr Duration kProbeInterval = std::chrono::seconds(1);
  // A leader resigns if its estimate exceeds kSlowFactor times a successor's plus kSlowMargin, in
  // kSlowIntervalCount consecutive probe intervals.
  static constexpr int kSlowFactor = 4;
  static constexpr Duration kSlowMargin = std::chrono::milliseconds(50);
  static constexpr int kSlowIntervalCount = 4;
  // A monitor that has resigned is no successor for this long, in case the load made it slow.
  static constexpr Duration kCooldown = std::chrono::minutes(10);
  // Load delays the lanes of the store, so only a longer wait counts.
  static constexpr Duration kLaneStallTimeout = std::chrono::seconds(3);
  // With more traffic in one interval, round trips and waits measure the load instead of the machine.
  static constexpr std::uint64_t kBusyLinkBytes = std::uint64_t{4} << 20;

  // Call on each tick. The tracker's clock leaves out the time in which this process was not scheduled.
  void advance_clock(TimePoint now);
  [[nodiscard]] Duration get_clock() const { return clock_; }

  // `send_clock` is the value of get_clock when the probe left.
  void record_echo(consensus::MonitorId peer, Duration send_clock);
  // Returns false if the lane's previous operation has not finished.
  bool start_operation(Lane lane);
  void finish_operation(Lane lane);

  // Ends a probe interval. `total_bytes` counts all data replicated or provided so far. Returns the voter in
  // whose favor the leader should resign, if there is one. `followers` is empty on other monitors.
  [[nodiscard]] std::optional<consensus::MonitorId> finish_interval(
      consensus::MonitorId own_id, const consensus::Membership& membership,
      const std::vector<consensus::FollowerStatus>& followers, std::uint64_t total_bytes);

  [[nodiscard]] Duration get_estimate() const { return estimate_; }
  // The estimate to report to peers. Empty during the cooldown.
  [[nodiscard]] std::optional<Duration> get_offer() const;
  void record_offer(consensus::MonitorId peer, std::optional<Duration> offer) { peers_[peer].offer = offer; }
  [[nodiscard]] bool is_disk_stalled() const { return get_stall_age() > Duration::zero(); }

 private:
  class Samples {
   public:
    void add_sample(Duration sample);
    // The highest recent sample apart from the `outlier_count` highest ones, or 0.
    [[nodiscard]] Duration get_maximum(std::size_t outlier_count) const;

   private:
    std::deque<Duration> samples_;
  };

  struct Peer {
    Samples round_trips;
    Duration echo_clock{};
    std::optional<Duration> offer;
  };

  // The age of the oldest unfinished operation, or 0 if it is below kLaneStallTimeout.
  [[nodiscard]] Duration get_stall_age() const;
  [[nodiscard]] Duration compute_majority_round_trip(consensus::MonitorId own_id,
                                                     const consensus::Membership& membership);

  std::optional<TimePoint> tick_time_;
  Duration clock_{};
  double squared_pause_seconds_ = 0;  // Summed over the current interval.
  std::map<consensus::MonitorId, Peer> peers_;
  std::map<Lane, Duration> operation_start_clocks_;
  Samples log_writes_;
  Duration estimate_{};
  std::uint64_t total_bytes_ = 0;
  int slow_interval_count_ = 0;
  Duration cooldown_end_clock_{};
};

}  // namespace seqlink::monitor
