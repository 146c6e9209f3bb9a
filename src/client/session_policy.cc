#include "client/session_policy.h"

#include <algorithm>

namespace seqlink::client {

void SessionPolicy::record_message(std::size_t size_bytes, TimePoint now) {
  constexpr Duration kBurstDuration = std::chrono::seconds(1);
  const auto charged_bytes = static_cast<Duration::rep>(std::max(size_bytes, kMinMessageBytes));
  drain_time_ = std::max(drain_time_, now) + kBurstDuration * charged_bytes / Duration::rep{kBurstBytes};
  if (drain_time_ <= now + kBurstDuration) return;
  drain_time_ = now + kBurstDuration;
  busy_end_time_ = now + kIdleTimeout;
}

void SessionPolicy::handle_serving_monitor(const std::string& name, TimePoint now) {
  if (name == home_ || is_busy(now)) return;
  home_ = name;
  home_time_ = now;
  held_pause_end_time_ = now + kHeldSessionPause;
}

void SessionPolicy::update_home(const std::vector<Link>& links, TimePoint now) {
  const auto is_usable = [](const Link& link) { return link.connection == Connection::usable; };
  const auto home = std::ranges::find(links, home_, &Link::name);
  const bool is_home_usable = home != links.end() && is_usable(*home);
  auto next = std::ranges::find_if(links, [&](const Link& link) { return link.is_held && is_usable(link); });
  if (is_home_usable) {
    if (next == links.end() || home->is_held || now < held_pause_end_time_) next = home;
  } else if (next == links.end()) {
    const bool has_failed = home != links.end() && home->connection == Connection::failed;
    if (home != links.end() && now - home_time_ < (has_failed ? kFailedDialTimeout : kDialTimeout)) return;
    next = std::ranges::find_if(links, is_usable);
    // The clients of a failed monitor must not all move to the same one.
    const auto home_index = static_cast<std::size_t>(home - links.begin());
    const std::size_t offset =
        1 + static_cast<std::size_t>(now.time_since_epoch() / std::chrono::microseconds(1)) %
                std::max<std::size_t>(links.size() - 1, 1);
    if (next == links.end())
      next = links.begin() + static_cast<std::ptrdiff_t>((home_index + offset) % links.size());
  }
  home_ = next->name;
  home_time_ = now;
}

SessionPolicy::Changes SessionPolicy::update_sessions(const std::vector<Link>& links, TimePoint now) {
  update_home(links, now);
  Changes changes{.is_settled = true};
  for (const Link& link : links) {
    const bool is_home = link.name == home_;
    const bool is_usable = link.connection == Connection::usable;
    if (link.connection == Connection::none) {
      changes.should_open_home |= is_home && !has_subscriber_;
      changes.is_settled &= !is_home;
    } else if (link.is_held || (is_home && (is_usable || !has_subscriber_))) {
      changes.is_settled &= is_home && is_usable;
    } else if (link.is_awaited || (is_usable && now - link.last_use_time < kIdleTimeout)) {
      changes.is_settled = false;
    } else {
      // A dial that nothing waits for would cost an overloaded monitor a handshake.
      changes.closed_names.push_back(link.name);
    }
  }
  return changes;
}

}  // namespace seqlink::client
