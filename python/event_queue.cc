#include "event_queue.h"

namespace seqlink::python {

QueuedDelivery::QueuedDelivery(Delivery& delivery, std::weak_ptr<EventQueue> queue)
    : session{std::move(delivery.session), std::move(queue)},
      peer_incarnation(delivery.peer_incarnation),
      sequence(delivery.sequence),
      message(std::move(delivery.message)),
      confirmation(delivery.defer_confirmation()) {}

CallCallback make_call_callback(std::uint64_t call_id, const QueueSession& session,
                                std::weak_ptr<EventQueue> result_queue, bool confirms_reply) {
  return [=, result_queue = std::move(result_queue)](CallResult& result) {
    auto event = std::make_unique<QueuedCallResult>(QueuedCallResult{call_id, session});
    if (result) {
      event->reply.emplace(*result, session.queue);
      if (confirms_reply) event->reply->confirmation.confirm();
    } else {
      event->error = result.error();
    }
    if (const auto queue = result_queue.lock()) queue->push_event(std::move(event));
  };
}

void EventQueue::push_event(Event event) {
  {
    const std::lock_guard lock(mutex_);
    events_.push_back(std::move(event));
  }
  event_available_.notify_one();
}

void EventQueue::record_writable() {
  const std::lock_guard lock(mutex_);
  ++writable_count_;
  session_writable_.notify_all();
}

std::uint64_t EventQueue::get_writable_count() {
  const std::lock_guard lock(mutex_);
  return writable_count_;
}

void EventQueue::wait_for_writable(std::uint64_t previous_count, Duration timeout) {
  std::unique_lock lock(mutex_);
  session_writable_.wait_for(lock, timeout, [&] { return writable_count_ > previous_count; });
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
    } else if (const auto* reset = std::get_if<std::unique_ptr<SessionReset>>(&events_.front())) {
      const Session& session = (*reset)->session;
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
