// The dials that have not begun, at most one for each peer name. Sans-I/O; not thread-safe.
#pragma once

#include <array>
#include <map>
#include <string>

#include "common/connect_schedule.h"
#include "seqlink/types.h"

namespace seqlink::transport {

// In order of priority. An urgent dial has a waiting message.
enum class DialClass { resumption, urgent_certificates, idle_certificates };
inline constexpr std::array kDialClasses{DialClass::resumption, DialClass::urgent_certificates,
                                         DialClass::idle_certificates};

class DialQueue {
 public:
  struct Dial {
    std::string peer_name;
    Address address;
    Duration round_trip_time = kInitialRoundTripTime;
    bool has_yielded = false;  // To a handshake from that peer.
  };

  // Replaces the peer's queued dial.
  void add_dial(Dial dial, DialClass dial_class, TimePoint start_at) {
    remove_dial(dial.peer_name);
    Schedule& schedule = schedules_.at(static_cast<std::size_t>(dial_class));
    const auto position = schedule.emplace(start_at, std::move(dial));
    positions_[position->second.peer_name] = {&schedule, position};
  }

  void remove_dial(const std::string& peer_name) {
    if (const auto node = positions_.extract(peer_name)) node.mapped().first->erase(node.mapped().second);
  }

  // Makes the peer's dial due if it has yielded.
  void resume_dial(const std::string& peer_name, TimePoint now) {
    const auto found = positions_.find(peer_name);
    if (found == positions_.end()) return;
    auto& [schedule, position] = found->second;
    if (!position->second.has_yielded) return;
    auto node = schedule->extract(position);
    node.key() = now;
    position = schedule->insert(std::move(node));
  }

  // TimePoint::max() if the class has no dial.
  [[nodiscard]] TimePoint get_earliest_start(DialClass dial_class) const {
    const Schedule& schedule = schedules_.at(static_cast<std::size_t>(dial_class));
    return schedule.empty() ? TimePoint::max() : schedule.begin()->first;
  }

  // Precondition: the class has a dial.
  [[nodiscard]] Dial take_earliest_dial(DialClass dial_class) {
    Dial dial = schedules_.at(static_cast<std::size_t>(dial_class)).begin()->second;
    remove_dial(dial.peer_name);
    return dial;
  }

  [[nodiscard]] std::size_t get_dial_count() const { return positions_.size(); }
  [[nodiscard]] bool is_empty() const { return positions_.empty(); }

 private:
  using Schedule = std::multimap<TimePoint, Dial>;

  std::array<Schedule, kDialClasses.size()> schedules_;  // By DialClass.
  std::map<std::string, std::pair<Schedule*, Schedule::iterator>> positions_;
};

}  // namespace seqlink::transport
