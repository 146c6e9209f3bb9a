#include "messenger/unfinished_sessions.h"

#include "messenger/peer_link.h"

namespace seqlink::detail {
namespace {

// This includes a channel that only a deferred message has paused, whose deliveries count again after that.
bool has_unfinished_work(const SessionHandle& handle) {
  return handle.link->inspect_peer([&](const session::Peer&) {
    return handle.channels.has_channel(
        [](const session::ChannelState& channel) { return channel.receiver.get_work_number() != 0; });
  });
}

}  // namespace

void UnfinishedSessions::add_session(const std::shared_ptr<SessionHandle>& handle) {
  if (!has_unfinished_work(*handle)) return;
  const MutexLock lock(mutex_);
  sessions_.push_back(handle);
  // This bounds the memory of an application that never calls list_sessions.
  if (sessions_.size() < 2 * pruned_count_) return;
  std::erase_if(sessions_, [](const auto& session) { return session.expired(); });
  pruned_count_ = sessions_.size();
}

std::vector<SessionStatus> UnfinishedSessions::list_sessions() {
  std::vector<SessionStatus> statuses;
  const MutexLock lock(mutex_);
  std::erase_if(sessions_, [&](const std::weak_ptr<SessionHandle>& session) {
    const std::shared_ptr<SessionHandle> handle = session.lock();
    if (!handle || !has_unfinished_work(*handle)) return true;
    statuses.push_back(*handle->link->get_status(handle.get(), /*include_round_trip_time=*/false));
    return false;
  });
  pruned_count_ = sessions_.size();
  return statuses;
}

}  // namespace seqlink::detail
