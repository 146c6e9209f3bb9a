// The timers of the PeerProbes and Paths that one thread polls, and the limit on the probes' Pings.
//
// Nearly every timer is stopped by an answer long before it expires. So starting one wakes no thread, and the
// polling thread scans the few that are running. Time counts only while that thread polls, so its own pauses
// and backlogs are no evidence against a peer.
//
// Sans-I/O and thread-safe. Its mutex is taken after a Peer's.
#pragma once

#include <atomic>
#include <limits>
#include <vector>

#include "flow/wakeup_handler.h"
#include "session/probe_results.h"

namespace seqlink::session {

class ProbeTimers {
 public:
  // A message waits this long for any frame before a Ping follows it.
  static constexpr Duration kPingDelay = std::chrono::milliseconds(20);

  enum class Kind : std::uint8_t {
    wait,          // Expires after kPingDelay, once the limit allows a Ping.
    one_way_wait,  // The same at a lower priority.
    ping,          // Expires after the timeout of the ProbeResults.
    ack,           // Of start_ack_timer.
  };

  // Only its ProbeTimers changes it.
  class Timer {
   public:
    [[nodiscard]] bool has_expired() const { return has_expired_.load(std::memory_order_relaxed); }

   private:
    friend class ProbeTimers;
    std::uint32_t index_ = kStopped;  // In entries_.
    std::atomic<bool> has_expired_ = false;
  };

  explicit ProbeTimers(ProbeResults& results) : results_(results) {}

  [[nodiscard]] ProbeResults& get_results() const { return results_; }
  // Each scan passes its counts to the ProbeResults.
  [[nodiscard]] CallCounter& get_call_counter() { return call_counter_; }

  // Restarts a timer that is running. Its expiry calls `handler`. Both must exist until then, or stop_timer.
  void start_timer(Timer& timer, Kind kind, flow::WakeupHandler& handler, TimePoint now);
  // The same for a Path. It also wakes the polling thread, unless that will poll in time anyway.
  void start_ack_timer(Timer& timer, flow::WakeupHandler& handler, TimePoint expiry);
  void stop_timer(Timer& timer);

  // These two are for the polling thread. It calls the first after each poll, once it has read its sockets.
  void expire_timers(TimePoint now) {
    if (now >= get_next_scan_time() || now - last_scan_time_ >= kScanInterval / 2) scan_timers(now);
  }
  // The polling thread has armed its deadline and runs other code. Until the next scan, it counts as another
  // thread.
  void detach_polling_thread();
  // A probe's timer that another thread starts waits for the next poll or tick, unless such timers are
  // frequent.
  [[nodiscard]] TimePoint get_next_deadline() const {
    return is_hang_pending_ || expects_foreign_wait_ || running_count_.load(std::memory_order_relaxed) > 0
               ? get_next_scan_time()
               : TimePoint::max();
  }

 private:
  static constexpr std::uint32_t kStopped = std::numeric_limits<std::uint32_t>::max();
  static constexpr Duration kScanInterval = std::chrono::milliseconds(20);
  static constexpr double kMaxPingBurst = 32;

  struct Entry {
    Timer* timer = nullptr;
    flow::WakeupHandler* handler = nullptr;
    TimePoint start_time;
    Kind kind = Kind::wait;
    bool is_limited = false;  // Only the limit on Pings keeps it from expiring.
  };

  [[nodiscard]] TimePoint get_next_scan_time() const {
    return next_scan_time_.load(std::memory_order_relaxed);
  }
  void scan_timers(TimePoint now);
  void add_entry(const Entry& entry) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void remove_entry(std::uint32_t index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void expire_entry(std::uint32_t index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void expire_waits(Kind kind, double min_ping_budget) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void add_running_count(int difference) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    running_count_.store(running_count_.load(std::memory_order_relaxed) + difference,
                         std::memory_order_relaxed);
  }

  ProbeResults& results_;
  CallCounter call_counter_;

  // Owned by the polling thread.
  TimePoint last_scan_time_;
  bool is_hang_pending_ = false;

  Mutex mutex_;
  // These three change only under mutex_.
  std::atomic<TimePoint> next_scan_time_{};
  std::atomic<bool> expects_foreign_wait_ = false;  // Other threads start waits in each interval.
  std::atomic<int> running_count_ = 0;              // The entries that are not limited.
  std::uint32_t new_wait_count_ ABSL_GUARDED_BY(mutex_) = 0;
  const void* polling_thread_ ABSL_GUARDED_BY(mutex_) = nullptr;  // Identifies the one of the last scan.
  bool has_new_foreign_wait_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<Entry> entries_ ABSL_GUARDED_BY(mutex_);
  double ping_budget_ ABSL_GUARDED_BY(mutex_) = kMaxPingBurst;
};

}  // namespace seqlink::session
