// Whether a peer runs and takes messages. Channels use it to decide how much memory they risk on that peer.
//
// A peer is probed by a Ping at each tick while a memory decision depends on it. Any frame answers a probe.
#pragma once

#include <algorithm>
#include <utility>

#include "session/peer_host.h"

namespace seqlink::session {

class PeerLiveness {
 public:
  explicit PeerLiveness(WakeupHandler& handler) : handler_(handler) {}

  [[nodiscard]] wire::Ping make_ping(TimePoint now) {
    last_sent_at_ = std::max(now, last_sent_at_ + Duration(1));
    return {wire::to_clock_ns(last_sent_at_)};
  }
  // Returns false if no Ping had that identifier yet.
  [[nodiscard]] bool handle_pong(const wire::Pong& pong) {
    if (pong.identifier > wire::to_clock_ns(last_sent_at_)) return false;
    ready_channels_ = pong.ready_channels;
    return true;
  }
  // A frame has arrived on a streaming connection. Returns true if the peer was unresponsive.
  [[nodiscard]] bool record_frame() {
    const bool was_responsive = is_responsive();
    is_connected_ = true;
    has_probe_ = false;
    unanswered_time_ = {};
    return !was_responsive;
  }
  void record_disconnection() { is_connected_ = false; }
  // `is_probing`: a Ping follows this tick. Its timeout runs even if a full socket keeps it from being
  // written.
  void handle_tick(bool is_probing, Duration elapsed) {
    if (has_probe_) unanswered_time_ += elapsed;
    has_probe_ |= is_probing || !is_connected_;
    if (!is_probing) ready_channels_ = kAllChannels;  // No Pong would report a change.
  }
  // True while no frame has arrived for half of connection_timeout.
  void set_silent(bool is_silent) { is_silent_ = is_silent; }

  [[nodiscard]] bool is_connected() const { return is_connected_; }
  [[nodiscard]] bool is_responsive() const { return is_connected_ && unanswered_time_ == Duration::zero(); }
  [[nodiscard]] bool is_ready(Channel channel) const {
    return is_responsive() && (ready_channels_ >> channel & 1U) != 0;
  }
  [[nodiscard]] bool is_silent() const { return is_silent_; }
  // Since the oldest unanswered probe or the disconnection, in whole ticks.
  [[nodiscard]] Duration get_unanswered_time() const { return unanswered_time_; }
  [[nodiscard]] WakeupHandler& get_wakeup_handler() const { return handler_; }

 private:
  static constexpr std::uint8_t kAllChannels = 0xff;

  bool is_connected_ = false;
  bool has_probe_ = false;
  bool is_silent_ = false;
  std::uint8_t ready_channels_ = kAllChannels;
  Duration unanswered_time_{};
  WakeupHandler& handler_;
  TimePoint last_sent_at_;
};

}  // namespace seqlink::session
