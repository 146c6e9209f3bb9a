// When one peer is dialed. Guarded like its Peer.
//
// A connection that a message waits for is made at once. Any other is made at a random time within a window,
// so that the reconnects after a fault do not take the CPU from the messages. See journal/urgency.md.
#pragma once

#include <atomic>
#include <memory>
#include <random>

#include "session/peer_host.h"

namespace seqlink::session {

// Shared by the peers of a process. The window grows with their count: a few dials need no spreading.
struct DialSpread {
  static constexpr Duration kMinWindow = std::chrono::milliseconds(200);
  static constexpr Duration kMaxWindow = std::chrono::seconds(2);

  Duration window_per_peer = kMaxWindow / 200;
  std::atomic<int> peer_count = 0;
  // Until then the process has just started for the first time. Set before any peer exists.
  TimePoint first_start_end_time = TimePoint::min();
  // Likewise after a restart. Its peers wait for its dials.
  TimePoint restart_end_time = TimePoint::min();
};

class DialScheduler {
 public:
  // Usually only the first side dials, because its connection cancels the dial of the second.
  // The last one waits for a peer that has just restarted, and dials at its own pace.
  // In its first start, a process has no traffic to protect, and dials without a delay.
  enum class Side { starting, first, second, last };

  DialScheduler(Dialer& host, std::minstd_rand& random, std::shared_ptr<DialSpread> spread);
  DialScheduler(const DialScheduler&) = delete;
  DialScheduler& operator=(const DialScheduler&) = delete;
  ~DialScheduler() { --spread_->peer_count; }

  // Starts a dial unless one is running. Returns its connection if that is ready at once.
  [[nodiscard]] std::optional<DialedConnection> request_dial(Side side, bool has_waiting_message);
  void cancel_dial();
  // Cancels the dial and the backoff, because the address has changed.
  void set_enabled(bool is_enabled);
  void handle_dial_failure();
  // Call after each dial failure that shows the session's peer process to be gone. All its peers are dialing
  // too, and would take the CPU that its successor needs to start. So this skips the short backoffs, and
  // with many peers allows longer ones while no message waits.
  void handle_peer_exit(bool can_peer_dial);
  // The peer lacks the resumption secret. The next dial is the same attempt with certificates, so it has no
  // delay. The backoff stays, or a peer that refuses this process for another reason would be dialed without
  // one.
  void handle_unknown_secret();
  void increase_backoff() {
    is_repeating_attempt_ = false;
    ++failure_count_;
    is_successor_awaited_ = false;
  }
  void reset_backoff() {
    failure_count_ = 0;
    is_repeating_attempt_ = false;
  }
  // Narrows the window until clear_delay_limit. With 0, a message counts as waiting.
  void limit_delay(Duration max_delay) { max_delay_ = std::min(max_delay_, max_delay); }
  // The next request also reschedules a dial that has not begun.
  void clear_delay_limit() {
    max_delay_ = Duration::max();
    is_outdated_ = true;
  }

  // For work that no message waits for.
  [[nodiscard]] Duration draw_idle_delay(Side side);
  [[nodiscard]] Duration draw_duration(Duration max) {
    return max * static_cast<int>(1 + random_() % 1024) / 1024;
  }
  [[nodiscard]] bool has_many_peers() const { return get_window() > DialSpread::kMinWindow; }
  [[nodiscard]] bool is_enabled() const { return is_enabled_; }
  [[nodiscard]] bool is_dialing() const { return is_dialing_; }

 private:
  static constexpr Duration kMaxBackoff = std::chrono::seconds(1);

  [[nodiscard]] Duration get_window() const;
  [[nodiscard]] Duration draw_backoff();

  Dialer& host_;
  std::minstd_rand& random_;
  const std::shared_ptr<DialSpread> spread_;
  Duration max_delay_ = Duration::max();
  unsigned failure_count_ = 0;
  bool is_successor_awaited_ = false;  // By the latest failure.
  bool is_repeating_attempt_ = false;  // The latest failure was an unknown secret.
  bool is_enabled_ = false;
  bool is_dialing_ = false;
  bool is_idle_ = false;  // The dial may be later than a waiting message allows.
  bool is_outdated_ = false;
};

}  // namespace seqlink::session
