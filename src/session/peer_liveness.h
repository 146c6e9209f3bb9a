// What pings have shown about a peer. Channels use it to decide how much memory they risk on that peer.
#pragma once

#include <algorithm>
#include <optional>

#include "session/peer_host.h"

namespace seqlink::session {

class PeerLiveness {
 public:
  explicit PeerLiveness(WakeupHandler& handler) : handler_(handler) {}

  // The identifier is the send time, so a Pong proves that the peer ran after that time.
  [[nodiscard]] wire::Ping make_ping(TimePoint now) {
    last_sent_at_ = std::max(now, last_sent_at_ + Duration(1));
    return {wire::to_clock_ns(last_sent_at_)};
  }
  // Returns false if no Ping had that identifier yet.
  [[nodiscard]] bool handle_pong(const wire::Pong& pong) {
    if (pong.identifier > wire::to_clock_ns(last_sent_at_)) return false;
    answered_at_ = TimePoint(Duration(pong.identifier));
    ready_channels_ = pong.ready_channels;
    is_responsive_ = true;
    return true;
  }
  // False while there is no connection, or a Pong is overdue.
  void set_responsive(bool is_responsive) { is_responsive_ = is_responsive; }
  // True while no frame has arrived for half of connection_timeout.
  void set_silent(bool is_silent) { is_silent_ = is_silent; }

  [[nodiscard]] bool is_responsive() const { return is_responsive_; }
  [[nodiscard]] bool is_silent() const { return is_silent_; }
  // These two return the send time of the last answered Ping, or nothing if the peer may be stuck.
  [[nodiscard]] std::optional<TimePoint> get_alive_time() const {
    return is_responsive_ ? std::optional(answered_at_) : std::nullopt;
  }
  [[nodiscard]] std::optional<TimePoint> get_ready_time(Channel channel) const {
    return (ready_channels_ >> channel & 1U) != 0 ? get_alive_time() : std::nullopt;
  }
  [[nodiscard]] WakeupHandler& get_wakeup_handler() const { return handler_; }

 private:
  bool is_responsive_ = false;
  bool is_silent_ = false;
  std::uint8_t ready_channels_ = 0;
  WakeupHandler& handler_;
  TimePoint last_sent_at_;
  TimePoint answered_at_;
};

}  // namespace seqlink::session
