#include "cluster/ended_session_tracker.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// A longer interval between two updates includes a pause of this process.
constexpr Duration kMaxUpdateInterval = 2 * map::kStatusInterval;

}  // namespace

void EndedSessionTracker::add_session(const Session& session) {
  const SessionStatus status = session.get_status();
  if (status.inbox_bytes == 0) return;
  const std::lock_guard lock(mutex_);
  added_sessions_.push_back({session, status.delivery_stall});
}

// The messenger records ages only for open sessions, and none for a short one, so they are counted here.
void EndedSessionTracker::update_ages(TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(update_time_, now), kMaxUpdateInterval);
  std::erase_if(sessions_,
                [](const EndedSession& ended) { return ended.session.get_status().inbox_bytes == 0; });
  delivery_stall_ = {};
  for (EndedSession& ended : sessions_) {
    ended.delivery_age += elapsed;
    delivery_stall_ = std::max(delivery_stall_, ended.delivery_age);
  }
  const std::lock_guard lock(mutex_);
  std::ranges::move(added_sessions_, std::back_inserter(sessions_));
  added_sessions_.clear();
}

}  // namespace seqlink::cluster
