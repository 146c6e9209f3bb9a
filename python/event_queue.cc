#include "event_queue.h"

#include <sys/eventfd.h>

#include <ranges>

namespace seqlink::python {

QueuedDelivery::QueuedDelivery(Delivery& delivery, std::weak_ptr<EventQueue> queue)
    : session{std::move(delivery.session), std::move(queue)},
      peer_incarnation(delivery.peer_incarnation),
      sequence(delivery.sequence),
      message(std::move(delivery.message)),
      confirmation(delivery.defer_confirmation()) {}

std::size_t SessionReset::count_messages() const {
  std::size_t message_count = 0;
  for (const ResetNotice::ChannelNotice& channel : notice.channels)
    message_count += channel.unconfirmed.size();
  return message_count;
}

CallCallback make_call_callback(std::uint64_t call_id, const QueueSession& session,
                                std::weak_ptr<EventQueue> result_queue, bool confirms_reply) {
  return [=, result_queue = std::move(result_queue)](CallResult& result) {
    auto event = std::make_shared<QueuedCallResult>(QueuedCallResult{call_id, session});
    if (result) {
      event->reply = std::make_shared<QueuedDelivery>(*result, session.queue);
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
    signal_wakeup_descriptors();
  }
  event_available_.notify_all();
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
  signal_wakeup_descriptors();
  event_available_.notify_all();
}

bool EventQueue::pop_events(std::vector<Event>& events, std::size_t max_count) {
  const std::lock_guard lock(mutex_);
  if (!is_receivable()) return false;

  events.reserve(std::min(max_count, events_.size()));
  for (; events.size() < max_count && !events_.empty(); events_.pop_front()) {
    if (const auto* delivery = std::get_if<std::shared_ptr<QueuedDelivery>>(&events_.front())) {
      known_sessions_.try_emplace((*delivery)->session.get_peer_name(), (*delivery)->session);
    } else if (const auto* reset = std::get_if<std::shared_ptr<SessionReset>>(&events_.front())) {
      const Session& session = (*reset)->session;
      const auto entry = known_sessions_.find(session.get_peer_name());
      if (entry != known_sessions_.end() && entry->second == session) known_sessions_.erase(entry);
    }
    events.push_back(std::move(events_.front()));
  }
  return true;
}

void EventQueue::restore_events(std::vector<Event> events) {
  const std::lock_guard lock(mutex_);
  for (Event& event : events | std::views::reverse) {
    if (const auto* reset = std::get_if<std::shared_ptr<SessionReset>>(&event))
      known_sessions_.insert_or_assign((*reset)->session.get_peer_name(), (*reset)->session);
    events_.push_front(std::move(event));
  }
  signal_wakeup_descriptors();
  event_available_.notify_all();
}

void EventQueue::wait_for_event(Duration timeout) {
  std::unique_lock lock(mutex_);
  event_available_.wait_for(lock, timeout, [this] { return is_receivable(); });
}

void EventQueue::add_wakeup_descriptor(int descriptor) {
  const std::lock_guard lock(mutex_);
  wakeup_descriptors_.push_back(descriptor);
  if (is_receivable()) signal_wakeup_descriptors();
}

void EventQueue::remove_wakeup_descriptor(int descriptor) {
  const std::lock_guard lock(mutex_);
  std::erase(wakeup_descriptors_, descriptor);
}

void EventQueue::signal_wakeup_descriptors() {
  for (const int descriptor : wakeup_descriptors_) ::eventfd_write(descriptor, 1);
  wakeup_descriptors_.clear();
}

std::vector<Session> EventQueue::list_known_sessions() {
  const std::lock_guard lock(mutex_);
  std::vector<Session> sessions;
  sessions.reserve(known_sessions_.size());
  for (const auto& [peer_name, session] : known_sessions_) sessions.push_back(session);
  return sessions;
}

std::vector<std::shared_ptr<SessionReset>> EventQueue::list_resets_with_messages() {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<SessionReset>> resets;
  for (const Event& event : events_) {
    const auto* reset = std::get_if<std::shared_ptr<SessionReset>>(&event);
    if (reset != nullptr && (*reset)->count_messages() > 0) resets.push_back(*reset);
  }
  return resets;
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
