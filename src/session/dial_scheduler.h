// When one peer is dialed. Guarded like its Peer.
//
// A session's first dial starts at once, and so does one that a message waits for. An idle session
// replaces a lost connection at a random time within a window, so that the redials of hundreds of processes
// after a fault do not take the CPU from the messages. See journal/urgency.md and journal/handshake-limit.md.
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
};

class DialScheduler {
 public:
  // Usually only one side dials, because its connection cancels the dial of the other.
  enum class Side {
    opening,  // Makes a session's first connection, without a delay.
    first,    // Replaces a lost connection, in the first part of the window.
    second,
    last,  // Waits for a later process, which makes all its first connections.
  };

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
  // The same for the next session on a connection that a reset has kept.
  [[nodiscard]] Duration draw_reopening_delay(Side side);
  [[nodiscard]] Duration draw_duration(Duration max) {
    return max * static_cast<int>(1 + random_() % 1024) / 1024;
  }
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
