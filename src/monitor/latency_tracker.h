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
  // kSlowIntervalCount consecutive probe intervals. Unless the leader's disk is slow, the successor's highest
  // recent estimate counts: if all monitors suffer alike, one of them is still fast for a few intervals.
  static constexpr int kSlowFactor = 4;
  static constexpr Duration kSlowMargin = std::chrono::milliseconds(50);
  static constexpr int kSlowIntervalCount = 4;
  // The load may have made a leader slow. So for this long after it has resigned, it succeeds only a leader
  // whose disk is slow.
  static constexpr Duration kCooldown = std::chrono::minutes(10);
  // Load delays the lanes of the store, so only a longer wait counts.
  static constexpr Duration kLaneStallTimeout = std::chrono::seconds(3);
  // With more traffic in one interval, round trips and waits measure the load instead of the machine.
  static constexpr std::uint64_t kBusyLinkBytes = std::uint64_t{4} << 20;

  // So they do in an interval without a commit, if more than this waits for one: a slow link may be sending
  // it.
  static constexpr std::uint64_t kBacklogBytes = std::uint64_t{64} << 10;

  // What a peer's probe says about it.
  struct Offer {
    Duration estimate{};
    bool is_in_cooldown = false;
    bool is_disk_stalled = false;
  };

  struct Load {
    std::uint64_t total_bytes = 0;  // All data replicated or provided so far.
    consensus::LogIndex commit_index;
    std::uint64_t uncommitted_bytes = 0;
    bool has_staged_entries = false;  // In this interval. Their bursts lengthen the round trips.
  };

  // Call on each tick. The tracker's clock leaves out the time in which this process was not scheduled.
  void advance_clock(TimePoint now);
  [[nodiscard]] Duration get_clock() const { return clock_; }

  // `send_clock` is the value of get_clock when the probe left.
  void record_echo(consensus::MonitorId peer, Duration send_clock);
  // Returns false if the lane's previous operation has not finished.
  bool start_operation(Lane lane);
  void finish_operation(Lane lane);
  // While this is set, the disk counts as stalled.
  void set_apply_blocked(bool is_blocked) { is_apply_blocked_ = is_blocked; }
  [[nodiscard]] bool is_apply_blocked() const { return is_apply_blocked_; }

  // Ends a probe interval. Returns the voter in
  // whose favor the leader should resign, if there is one. `followers` is empty on other monitors.
  [[nodiscard]] std::optional<consensus::MonitorId> finish_interval(
      consensus::MonitorId own_id, const consensus::Membership& membership,
      const std::vector<consensus::FollowerStatus>& followers, const Load& load);

  [[nodiscard]] Duration get_estimate() const { return estimate_; }
  [[nodiscard]] bool is_in_cooldown() const { return clock_ < cooldown_end_clock_; }
  void record_offer(consensus::MonitorId peer, std::optional<Offer> offer);
  [[nodiscard]] bool is_disk_stalled() const { return get_stall_age() > Duration::zero(); }
  [[nodiscard]] bool is_peer_disk_stalled(consensus::MonitorId id) const {
    const auto peer = peers_.find(id);
    return peer != peers_.end() && peer->second.offer && peer->second.offer->is_disk_stalled;
  }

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
    std::optional<Offer> offer;
    Samples offered_estimates;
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
  bool is_apply_blocked_ = false;
  Samples log_writes_;
  Duration estimate_{};
  Load load_;                                                 // At the end of the last interval.
  Duration backlog_clock_{};                                  // When the last interval with a backlog ended.
  std::map<consensus::MonitorId, int> slow_interval_counts_;  // By the peer that was faster in all of them.
  Duration cooldown_end_clock_{};
};

}  // namespace seqlink::monitor
