#include "event_queue.h"

namespace seqlink::python {

void EventQueue::push_delivery(Delivery delivery) {
  {
    const std::lock_guard lock(mutex_);
    events_.emplace_back(std::move(delivery));
  }
  event_available_.notify_one();
}

void EventQueue::push_reset(const Session& session, ResetNotice notice) {
  {
    const std::lock_guard lock(mutex_);
    unreported_resets_[session.get_peer_name()] = session;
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
    if (const auto* reset = std::get_if<std::unique_ptr<SessionReset>>(&events_.front())) {
      const auto entry = unreported_resets_.find((*reset)->session.get_peer_name());
      if (entry != unreported_resets_.end() && entry->second == (*reset)->session)
        unreported_resets_.erase(entry);
    }
    events.push_back(std::move(events_.front()));
  }
  return true;
}

Session EventQueue::find_unreported_reset(const std::string& peer_name) const {
  const std::lock_guard lock(mutex_);
  const auto entry = unreported_resets_.find(peer_name);
  return entry == unreported_resets_.end() ? Session{} : entry->second;
}

}  // namespace seqlink::python
