// Limits a session's sends while the answers to them arrive faster than the dispatch thread handles them.
// Sans-I/O, and guarded like its link. See docs/internals/sessions.md#late-dispatch.
//
// The memory limits do not: the peer confirms each request promptly, and its small answers fill the inbox
// only after many seconds. Which messages are answers is unknown, so the throttle acts only while the session
// receives about as many messages as it sends, or while the senders take CPU time that the dispatch thread
// lacks. It counts only the sends that it may refuse.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "seqlink/types.h"

namespace seqlink::detail {

class SendThrottle {
 public:
  // The dispatch is late once a message has waited this long. The throttle keeps the wait near it.
  static constexpr Duration kWindow = std::chrono::milliseconds(500);

  // The received messages that wait only for the dispatch thread.
  struct Backlog {
    std::uint64_t message_count = 0;
    Channel highest_channel = 0;
  };

  // After false, take_writable_event reports when to retry.
  [[nodiscard]] bool admit_send(Channel channel) {
    // A higher channel may complete the work of the waiting messages.
    if (!is_active_ || channel > highest_channel_ || has_allowance()) return true;
    has_refusal_ = has_recent_refusal_ = true;
    return false;
  }
  void record_send() {
    ++send_count_;
    has_pass_ = false;
  }
  void record_dispatch() { ++dispatch_count_; }
  // The dispatch thread has left no event of the session.
  void record_empty_inbox() { has_emptied_ = true; }
  // Lets one message pass. A blocked handler stops no sender.
  void handle_tick(Duration dispatch_stall) {
    has_pass_ = true;
    if (dispatch_stall >= kWindow) is_active_ = false;
  }

  // Call after each dispatch turn that leaves events, and after each turn and tick while is_active().
  void update_window(Backlog backlog, bool is_cpu_short, TimePoint now) {
    if (has_emptied_ && !is_active_) {
      recent_send_count_ = recent_receive_count_ = 0;
      return start_window(backlog, now);
    }
    if (now < window_start_ + kWindow) return;
    const std::uint64_t end_count = dispatch_count_ + backlog.message_count;
    recent_send_count_ = recent_send_count_ * kDecay + static_cast<double>(send_count_);
    recent_receive_count_ =
        recent_receive_count_ * kDecay + static_cast<double>(end_count - std::min(end_count, backlog_count_));
    const bool receives_answers = recent_send_count_ < kMaxCountRatio * recent_receive_count_ &&
                                  recent_receive_count_ < kMaxCountRatio * recent_send_count_;
    const bool is_late = !has_emptied_ && backlog_count_ > dispatch_count_;
    is_active_ = end_count > 0 && (receives_answers || is_cpu_short) &&
                 (is_late || (is_active_ && has_recent_refusal_));
    if (backlog.message_count > 0) highest_channel_ = backlog.highest_channel;
    start_window(backlog, now);
  }

  [[nodiscard]] bool take_writable_event() {
    return (!is_active_ || has_allowance()) && std::exchange(has_refusal_, false);
  }
  [[nodiscard]] bool is_active() const { return is_active_; }

 private:
  static constexpr double kMaxCountRatio = 2;
  // Above kMaxCountRatio, so that the throttle ends if its limit does not reduce the input.
  static constexpr std::uint64_t kMaxDispatchesPerSend = 3;
  // For each window. Answers lag behind their requests, so the counts of one window differ.
  static constexpr double kDecay = 0.75;

  // The expected backlog stays below what one window dispatches.
  [[nodiscard]] bool has_allowance() const {
    return backlog_count_ + send_count_ < previous_dispatch_count_ + dispatch_count_ ||
           kMaxDispatchesPerSend * send_count_ < dispatch_count_ || has_pass_;
  }

  void start_window(Backlog backlog, TimePoint now) {
    window_start_ = now;
    backlog_count_ = backlog.message_count;
    send_count_ = 0;
    previous_dispatch_count_ = std::exchange(dispatch_count_, 0);
    has_emptied_ = false;
    has_recent_refusal_ = has_refusal_;
  }

  TimePoint window_start_;
  std::uint64_t backlog_count_ = 0;  // At window_start_.
  std::uint64_t send_count_ = 0;     // Since then.
  std::uint64_t dispatch_count_ = 0;
  std::uint64_t previous_dispatch_count_ = 0;
  double recent_send_count_ = 0;
  double recent_receive_count_ = 0;
  Channel highest_channel_ = 0;
  bool is_active_ = false;
  bool has_emptied_ = true;          // In the current window.
  bool has_recent_refusal_ = false;  // In the current window.
  bool has_refusal_ = false;         // Its writable event is due.
  bool has_pass_ = false;
};

}  // namespace seqlink::detail
