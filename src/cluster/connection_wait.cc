#include "cluster/connection_wait.h"

#include <algorithm>

namespace seqlink::cluster {
namespace {

// So few handshakes form no queue, and a first message starts its own at once.
constexpr std::size_t kMaxUnconnectedPercent = 5;
constexpr Duration kMaxCheckInterval = std::chrono::milliseconds(500);
// The application of a daemon that was paused needs this long to send what has waited for it.
constexpr Duration kBacklogGrowthTime = std::chrono::seconds(2);

}  // namespace

void ConnectionWait::start_wait(TimePoint now, Duration check_delay) {
  is_waiting_ = true;
  start_time_ = progress_time_ = now;
  backlog_count_ = missing_connection_count_ = 0;
  backlogged_peers_.reset();
  next_check_time_ = now + check_delay;
}

void ConnectionWait::record_connection(TimePoint now) {
  if (missing_connection_count_ > 0) --missing_connection_count_;
  if (missing_connection_count_ == 0 && is_awaiting_connection())
    next_check_time_ = std::min(next_check_time_, now);
}

// Only a new minimum is progress, because the backlog of a permanently saturated link also varies.
void ConnectionWait::record_backlog(std::uint64_t message_count, TimePoint now) {
  if (10 * message_count < 9 * backlog_count_) {
    backlog_count_ = message_count;
    progress_time_ = now;
  } else if (now - start_time_ <= kBacklogGrowthTime) {
    backlog_count_ = std::max(backlog_count_, message_count);
  }
}

void ConnectionWait::check_sessions(const std::vector<SessionStatus>& sessions, const map::DaemonMap& map,
                                    TimePoint now) {
  std::size_t peer_count = 0;
  std::size_t unconnected_count = 0;
  std::set<std::string> backlogged_peers;
  std::uint64_t message_count = 0;
  for (const SessionStatus& session : sessions) {
    const map::MapEntry* peer = map.find_entry(session.peer_name);
    if (peer == nullptr || !(is_available(*peer) || map::is_connecting(*peer))) continue;
    ++peer_count;
    message_count += session.unwritten_messages;
    if (session.connection.state == ConnectionState::disconnected) {
      ++unconnected_count;
    } else if (session.unwritten_messages > 0) {
      backlogged_peers.insert(session.peer_name);
    }
  }
  // The busiest sessions take longest, so none is left out. But a busy daemon always has some unwritten
  // message.
  const bool has_backlog = std::ranges::any_of(backlogged_peers, [this](const std::string& name) {
    return !backlogged_peers_ || backlogged_peers_->contains(name);
  });
  if (!backlogged_peers_ || 10 * unconnected_count < 9 * unconnected_count_) {
    if (backlogged_peers_) progress_time_ = now;
    unconnected_count_ = unconnected_count;
  }
  backlogged_peers_ = std::move(backlogged_peers);
  record_backlog(message_count, now);
  const TimePoint end_time = std::min(progress_time_ + kTimeout, start_time_ + kMaxDuration);
  missing_connection_count_ =
      unconnected_count - std::min(unconnected_count, kMaxUnconnectedPercent * peer_count / 100);
  is_waiting_ = (has_backlog || missing_connection_count_ > 0) && now < end_time;
  const Duration interval = std::clamp((now - start_time_) / 8, kMinCheckInterval, kMaxCheckInterval);
  next_check_time_ = is_waiting_ ? std::min(now + interval, end_time) : TimePoint::max();
}

}  // namespace seqlink::cluster
