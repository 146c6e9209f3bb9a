// Which of one channel's received messages are ahead of this process's map, and for how long they have
// waited. Guarded like its Peer.
//
// Time advances only with ticks, so a pause of the process does not count. Each message records the time of
// its arrival, so those behind an expired one need no further timeout.
#pragma once

#include <algorithm>

#include "seqlink/message.h"

namespace seqlink::session {

class MapEpochWait {
 public:
  using Milliseconds = std::uint32_t;  // Wraps around.

  // Whether any message may be ahead of the map.
  [[nodiscard]] bool is_active() const { return awaited_epoch_ > known_epoch_; }
  [[nodiscard]] bool is_ahead(const Message& message) const {
    return is_active() && message.min_map_epoch > known_epoch_;
  }
  // The wait for the process's own on_map_change has no timeout.
  [[nodiscard]] bool has_expired(const Message& message, Milliseconds arrival_time) const {
    return message.min_map_epoch > received_epoch_ &&
           std::chrono::milliseconds(time_ - arrival_time) > kMapEpochTimeout;
  }
  [[nodiscard]] MapEpoch get_awaited_epoch() const { return awaited_epoch_; }

  // Returns the message's arrival time.
  Milliseconds add_message(MapEpoch min_map_epoch) {
    awaited_epoch_ = std::max(awaited_epoch_, min_map_epoch);
    return time_;
  }
  // See PeerHost::get_map_epoch and PeerHost::get_received_map_epoch.
  void set_epochs(MapEpoch known_epoch, MapEpoch received_epoch) {
    known_epoch_ = known_epoch;
    received_epoch_ = received_epoch;
  }
  void handle_tick(Duration elapsed, bool has_undispatched_message) {
    if (!has_undispatched_message) awaited_epoch_ = {};
    if (is_active()) time_ += static_cast<Milliseconds>(elapsed / std::chrono::milliseconds(1));
  }

 private:
  MapEpoch awaited_epoch_;  // No undispatched message needs a later one.
  MapEpoch known_epoch_;
  MapEpoch received_epoch_;
  Milliseconds time_ = 0;
};

}  // namespace seqlink::session
