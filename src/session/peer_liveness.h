// Whether a peer runs and takes messages. Channels use it to decide how much memory they risk on that peer.
//
// A peer is probed by Pings while a memory decision depends on it. Any frame answers a probe.
#pragma once

#include <algorithm>
#include <utility>

#include "session/peer_host.h"

namespace seqlink::session {

// For how long a peer has made no progress, or answered no probe. Nothing fails before kStuckTimeout for a
// peer that is connected and answers. Earlier steps only let other work pass.
//
// A peer that misses a probe gets no more memory, and held requests stop delaying later ones.
inline constexpr Duration kProbeTimeout = std::chrono::milliseconds(250);
// A holder's memory stops counting as active. By then, each waiter that stopped with it has missed a probe.
inline constexpr Duration kStallTimeout = 2 * kProbeTimeout;
// The rest of P3's 1 s is slack for the ticks and for the recovery.
inline constexpr Duration kStuckTimeout = 3 * kProbeTimeout;

// How this process has answered a peer's latest request. A new session may be the retry of a rejected one.
enum class Answer : std::uint8_t { reply, none, none_in_new_session, rejection };
inline constexpr std::size_t kAnswerCount = 4;

class PeerLiveness {
 public:
  explicit PeerLiveness(WakeupHandler& handler, bool is_client = false)
      : is_client_(is_client), handler_(handler) {}

  [[nodiscard]] wire::Ping make_ping(TimePoint now) {
    last_sent_at_ = std::max(now, last_sent_at_ + Duration(1));
    return {wire::to_clock_ns(last_sent_at_)};
  }
  // Returns false if no Ping had that identifier yet.
  [[nodiscard]] bool handle_pong(const wire::Pong& pong) {
    if (pong.identifier > wire::to_clock_ns(last_sent_at_)) return false;
    ready_channels_ = pong.ready_channels;
    has_recent_pong_ = true;
    clear_probe();  // The Peer acts on a Pong at once, before record_frame counts its record.
    return true;
  }
  // A frame has arrived on a streaming connection. Returns true if the peer was unresponsive.
  [[nodiscard]] bool record_frame() {
    const bool was_responsive = is_responsive();
    is_connected_ = true;
    clear_probe();
    return !was_responsive;
  }
  void clear_probe() {
    has_probe_ = false;
    unanswered_time_ = {};
  }
  void record_disconnection() { is_connected_ = false; }
  void handle_tick(Duration elapsed) {
    if (has_probe_) unanswered_time_ += elapsed;
    has_probe_ |= !is_connected_;
  }
  // Each tick ends with one of these two. Returns true if a Ping is due, `interval` after the last one. Its
  // timeout runs even if a full socket keeps it from being written.
  [[nodiscard]] bool continue_probing(Duration interval, TimePoint now) {
    if (now - probed_at_ < interval) return false;
    probed_at_ = now;
    return has_probe_ = true;
  }
  void stop_probing() {
    ready_channels_ = kAllChannels;  // No Pong would report a change.
    has_recent_pong_ = has_first_ping_ = false;
  }
  // Returns true if a Ping must not wait for the next tick, because the peer is not being probed yet.
  [[nodiscard]] bool try_start_probe() { return !has_recent_pong_ && !std::exchange(has_first_ping_, true); }
  void record_answer(Answer answer) { last_answer_ = answer; }
  // True while no frame has arrived for half of connection_timeout.
  void set_silent(bool is_silent) { is_silent_ = is_silent; }

  [[nodiscard]] bool is_client() const { return is_client_; }
  [[nodiscard]] bool is_connected() const { return is_connected_; }
  [[nodiscard]] bool is_responsive() const { return is_connected_ && unanswered_time_ < kProbeTimeout; }
  [[nodiscard]] bool is_ready(Channel channel) const {
    return is_responsive() && (ready_channels_ >> channel & 1U) != 0;
  }
  // Whether is_ready rests on an answer, and not merely on the absence of a probe.
  [[nodiscard]] bool has_recent_pong() const { return has_recent_pong_; }
  [[nodiscard]] bool is_silent() const { return is_silent_; }
  // Since the oldest unanswered probe or the disconnection, in whole ticks.
  [[nodiscard]] Duration get_unanswered_time() const { return unanswered_time_; }
  [[nodiscard]] Answer get_last_answer() const { return last_answer_; }
  [[nodiscard]] WakeupHandler& get_wakeup_handler() const { return handler_; }

 private:
  static constexpr std::uint8_t kAllChannels = 0xff;

  const bool is_client_;
  bool is_connected_ = false;
  bool has_probe_ = false;
  bool has_first_ping_ = false;
  bool has_recent_pong_ = false;
  bool is_silent_ = false;
  Answer last_answer_ = Answer::none;
  std::uint8_t ready_channels_ = kAllChannels;
  Duration unanswered_time_{};
  WakeupHandler& handler_;
  TimePoint last_sent_at_;
  TimePoint probed_at_;
};

}  // namespace seqlink::session
