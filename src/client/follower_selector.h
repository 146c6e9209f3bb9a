// Chooses the follower that serves a client's watch stream and, while the leader is busy, its reads.
// Sans-I/O; the owner serializes all calls.
#pragma once

#include "client/monitor_link.h"

namespace seqlink::client {

[[nodiscard]] inline bool can_serve_local_reads(const MonitorLink& link) {
  return link.is_connected && link.serves_local_reads;
}

class FollowerSelector {
 public:
  // How long one hint of the leader lasts. Its load then rises again, until it repeats the hint.
  static constexpr Duration kOffloadDuration = std::chrono::seconds(1);
  static constexpr Duration kFailurePause = std::chrono::seconds(5);

  // `first_index` is random, so that the clients spread evenly.
  explicit FollowerSelector(std::size_t first_index) : index_(first_index) {}

  // Returns a usable monitor, which is the leader only if there is no other, or null.
  [[nodiscard]] const MonitorLinks::value_type* choose_monitor(const MonitorLinks& links,
                                                               const std::string& leader_name) const {
    std::vector<const MonitorLinks::value_type*> usable;
    for (const auto& item : links) {
      if (can_serve_local_reads(item.second)) usable.push_back(&item);
    }
    if (usable.size() > 1)
      std::erase_if(usable, [&](const auto* item) { return item->first == leader_name; });
    return usable.empty() ? nullptr : usable[index_ % usable.size()];
  }

  void handle_busy_leader(TimePoint now) {
    if (now >= pause_end_time_) offload_end_time_ = now + kOffloadDuration;
  }
  // Otherwise reads go to the leader, which saves them a round trip.
  [[nodiscard]] bool should_offload_reads(TimePoint now) const { return now < offload_end_time_; }

  // The chosen monitor has failed a read or a stream.
  void handle_failure(TimePoint now) {
    ++index_;
    offload_end_time_ = now;
    pause_end_time_ = now + kFailurePause;
  }

 private:
  std::size_t index_;
  TimePoint offload_end_time_;
  TimePoint pause_end_time_;
};

}  // namespace seqlink::client
