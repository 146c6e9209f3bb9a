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

// An ended session's delivery_stall includes the pauses of this process, so it rises here by at most
// `elapsed`.
void EndedSessionTracker::update_ages(TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(update_time_, now), kMaxUpdateInterval);
  delivery_stall_ = {};
  std::vector<EndedSession> remaining_sessions;
  for (EndedSession& ended : sessions_) {
    const SessionStatus status = ended.session.get_status();
    if (status.inbox_bytes == 0) continue;
    ended.max_delivery_age += elapsed;
    delivery_stall_ = std::max(delivery_stall_, std::min(ended.max_delivery_age, status.delivery_stall));
    remaining_sessions.push_back(std::move(ended));
  }
  sessions_ = std::move(remaining_sessions);
  const std::lock_guard lock(mutex_);
  std::ranges::move(added_sessions_, std::back_inserter(sessions_));
  added_sessions_.clear();
}

}  // namespace seqlink::cluster
