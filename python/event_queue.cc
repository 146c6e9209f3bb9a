#include "event_queue.h"

namespace seqlink::python {

void EventQueue::push_delivery(Delivery& delivery) {
  {
    const std::lock_guard lock(mutex_);
    events_.emplace_back(QueuedDelivery(delivery));
  }
  event_available_.notify_one();
}

void EventQueue::push_reset(const Session& session, ResetNotice notice) {
  {
    const std::lock_guard lock(mutex_);
    events_.emplace_back(std::make_unique<SessionReset>(SessionReset{session, std::move(notice)}));
  }
  event_available_.notify_one();
}

void EventQueue::close() {
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  event_available_.notify_all();
}

bool EventQueue::pop_events(std::vector<Event>& events, std::size_t max_count, Duration timeout) {
  std::unique_lock lock(mutex_);
  const auto is_ready = [&] { return is_closed_ || !events_.empty(); };
  if (timeout == Duration::zero() ? !is_ready() : !event_available_.wait_for(lock, timeout, is_ready))
    return false;

  events.reserve(std::min(max_count, events_.size()));
  for (; events.size() < max_count && !events_.empty(); events_.pop_front()) {
    if (const auto* delivery = std::get_if<QueuedDelivery>(&events_.front())) {
      known_sessions_.try_emplace(delivery->session.get_peer_name(), delivery->session);
    } else {
      const Session& session = std::get<std::unique_ptr<SessionReset>>(events_.front())->session;
      const auto entry = known_sessions_.find(session.get_peer_name());
      if (entry != known_sessions_.end() && entry->second == session) known_sessions_.erase(entry);
    }
    events.push_back(std::move(events_.front()));
  }
  return true;
}

Result<Session> EventQueue::open_session(Messenger& messenger, const std::string& peer_name) {
  // Held during the call, so that the new session's reset cannot be popped before the session is recorded.
  const std::lock_guard lock(mutex_);
  if (const auto entry = known_sessions_.find(peer_name); entry != known_sessions_.end())
    return entry->second;
  Result<Session> session = messenger.open_session(peer_name);
  if (session) known_sessions_.emplace(peer_name, *session);
  return session;
}

}  // namespace seqlink::python
