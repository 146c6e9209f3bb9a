// What the probes of one messenger have found: the peers that do not answer, and the timeout. It also has the
// ReplyWatchdog. Thread-safe. Its mutex is taken after a Peer's and after that of ProbeTimers.
#pragma once

#include <atomic>
#include <functional>
#include <set>
#include <string>

#include "common/mutex.h"
#include "session/probe_timeout.h"
#include "session/reply_watchdog.h"

namespace seqlink::session {

class ProbeResults {
 public:
  // No probe is sent before this. Call it once. `on_change` follows each change of get_unanswered_peers and
  // is_hung, on any thread and with a Peer's mutex held.
  void enable_probes(std::function<void()> on_change) {
    on_change_ = std::move(on_change);
    is_enabled_.store(true, std::memory_order_release);
  }
  [[nodiscard]] bool is_enabled() const { return is_enabled_.load(std::memory_order_acquire); }

  [[nodiscard]] std::set<std::string> get_unanswered_peers() const {
    const MutexLock lock(mutex_);
    return unanswered_peers_;
  }
  [[nodiscard]] Duration get_timeout() const {
    const MutexLock lock(mutex_);
    return timeout_.get_timeout();
  }
  [[nodiscard]] bool is_hung() const {
    const MutexLock lock(mutex_);
    return watchdog_.has_expired();
  }

  void set_unanswered(const std::string& peer_name, bool is_unanswered) {
    {
      const MutexLock lock(mutex_);
      if (is_unanswered) {
        unanswered_peers_.insert(peer_name);
      } else {
        unanswered_peers_.erase(peer_name);
      }
    }
    on_change_();
  }
  void record_traffic(TimePoint now) {
    const MutexLock lock(mutex_);
    timeout_.record_traffic(now);
  }
  // For the answer to a probe. Call it before set_unanswered.
  void record_delay(const std::string& peer_name, Duration delay, std::size_t peer_count, TimePoint now) {
    const MutexLock lock(mutex_);
    if (unanswered_peers_.contains(peer_name) && !timeout_.record_outage(delay, now)) return;
    timeout_.record_delay(peer_name, delay, peer_count);
  }
  // Returns ReplyWatchdog::is_expiry_pending.
  [[nodiscard]] bool record_calls(const CallCounts& counts, TimePoint now) {
    if (!is_enabled()) return false;
    {
      const MutexLock lock(mutex_);
      const bool had_expired = watchdog_.has_expired();
      watchdog_.record_calls(counts, timeout_.get_timeout(), now);
      if (watchdog_.has_expired() == had_expired) return watchdog_.is_expiry_pending();
    }
    on_change_();
    return false;
  }
  void record_cpu_shortage(TimePoint now) {
    const MutexLock lock(mutex_);
    watchdog_.record_cpu_shortage(now);
  }
  // See ReplyWatchdog::end_stall. It does not call `on_change`.
  void end_hang() {
    const MutexLock lock(mutex_);
    watchdog_.end_stall();
  }

 private:
  std::function<void()> on_change_;
  std::atomic<bool> is_enabled_ = false;
  mutable Mutex mutex_;
  ProbeTimeout timeout_ ABSL_GUARDED_BY(mutex_);
  ReplyWatchdog watchdog_ ABSL_GUARDED_BY(mutex_);
  std::set<std::string> unanswered_peers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace seqlink::session
