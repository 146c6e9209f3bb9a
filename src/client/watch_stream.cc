#include "client/watch_stream.h"

#include <algorithm>

namespace seqlink::client {
namespace {

using proto::StreamControl;
using proto::WatchEvents;

constexpr Duration kHeartbeatTimeout = 3 * kStreamHeartbeatInterval;
// A stream that fails again soon, as on a link that is slower than the changes, only duplicates the polls.
constexpr Duration kMinReopenDelay = std::chrono::seconds(1);
constexpr Duration kMaxReopenDelay = std::chrono::seconds(60);
constexpr Duration kHealthyStreamAge = std::chrono::seconds(30);
constexpr std::size_t kMaxOutstandingSubscriptionCount = 256;

void poll_subscribers(const std::set<WatchStream::Subscriber*>& subscribers) {
  for (auto* subscriber : std::vector(subscribers.begin(), subscribers.end())) subscriber->poll_if_needed();
}

}  // namespace

void WatchStream::release_mutex(std::unique_lock<std::mutex> lock) {
  const auto actions = std::exchange(deferred_actions_, {});
  lock.unlock();
  const CallbackScope scope;
  for (const std::function<void()>& action : actions) action();
}

void WatchStream::add_subscriber(const std::string& prefix, Subscriber& subscriber) {
  const auto [topic, is_new] = topics_.try_emplace(prefix);
  topic->second.subscribers.insert(&subscriber);
  if (is_new && stream_) queue_subscription(topic);
}

void WatchStream::remove_subscriber(const std::string& prefix, Subscriber& subscriber) {
  const auto topic = topics_.find(prefix);
  topic->second.subscribers.erase(&subscriber);
  if (!topic->second.subscribers.empty()) return;
  if (stream_) stream_->unanswered_topics.erase(topic->second.subscription_id);
  topics_.erase(topic);
  if (!stream_) return;
  if (topics_.empty()) return close_stream();
  StreamControl control;
  control.set_prefix(prefix);
  send_request(StreamControl::UNSUBSCRIBE, std::move(control));
}

void WatchStream::open_if_due() {
  const TimePoint now = Clock::now();
  if (stream_ || topics_.empty() || now < next_open_time_) return;
  std::optional<Session> session = router_->choose_stream_monitor();
  if (!session) return;
  stream_ = OpenStream{.session = std::move(*session),
                       .id = ++last_id_,
                       .open_time = now,
                       .heartbeat_deadline = now + kHeartbeatTimeout};
  schedule_timeout(stream_->heartbeat_deadline);
  send_request(StreamControl::OPEN);
  for (auto topic = topics_.begin(); topic != topics_.end(); ++topic) queue_subscription(topic);
}

WatchStream::Coverage WatchStream::get_coverage(const std::string& prefix, std::uint64_t version) const {
  if (!stream_) return Coverage::none;
  return version >= topics_.at(prefix).resume_version.value_or(0) ? Coverage::complete : Coverage::behind;
}

void WatchStream::send_request(StreamControl::Kind kind, StreamControl control) {
  control.set_kind(kind);
  control.set_stream_id(stream_->id);
  proto::Request request;
  *request.mutable_stream_control() = std::move(control);
  if (stream_->session.send(encode_message(MessageType::request, request))) return;
  if (!std::exchange(stream_->has_failed, true)) schedule_timeout(Clock::now());
}

void WatchStream::queue_subscription(Topics::iterator topic) {
  topic->second.subscription_id = ++last_id_;
  topic->second.resume_version.reset();
  stream_->unanswered_topics[last_id_] = topic;
  send_subscriptions();
}

void WatchStream::send_subscriptions() {
  auto next = stream_->unanswered_topics.upper_bound(stream_->last_sent_subscription_id);
  for (; next != stream_->unanswered_topics.end() &&
         stream_->outstanding_subscription_count < kMaxOutstandingSubscriptionCount;
       ++next) {
    StreamControl control;
    control.set_subscription_id(next->first);
    control.set_prefix(next->second->first);
    send_request(StreamControl::SUBSCRIBE, std::move(control));
    stream_->last_sent_subscription_id = next->first;
    ++stream_->outstanding_subscription_count;
  }
}

void WatchStream::handle_events(const Session& session, const WatchEvents& events, std::size_t size_bytes) {
  std::unique_lock lock(mutex_);
  if (stream_ && stream_->session == session) apply_events(events, size_bytes);
  release_mutex(std::move(lock));
}

void WatchStream::apply_events(const WatchEvents& events, std::size_t size_bytes) {
  const WatchEvents::Kind kind = events.kind();
  if (kind == WatchEvents::END && events.stream_id() == stream_->id) return abandon_stream();
  if (kind == WatchEvents::SUBSCRIBED && events.subscription_id() > stream_->id)
    return confirm_subscription(events);
  if (!stream_->is_confirmed) return;
  if (kind == WatchEvents::CHANGES) return deliver_changes(events, size_bytes);
  if (kind != WatchEvents::HEARTBEAT && kind != WatchEvents::PROGRESS) return;
  if (kind == WatchEvents::HEARTBEAT) {
    stream_->heartbeat_deadline = Clock::now() + kHeartbeatTimeout;
    // Also at the first heartbeat, because the leader may have changed since this client's last request.
    if (std::exchange(stream_->count_generation, events.count_generation()) != events.count_generation())
      router_->schedule_watch_count_report(std::chrono::milliseconds(events.report_window_ms()));
  }
  for (const auto& [prefix, topic] : topics_) {
    if (!topic.resume_version) continue;
    for (Subscriber* subscriber : topic.subscribers)
      subscriber->add_streamed_changes(*topic.resume_version, {}, events.index());
  }
}

void WatchStream::confirm_subscription(const WatchEvents& events) {
  stream_->is_confirmed = true;
  --stream_->outstanding_subscription_count;
  send_subscriptions();
  const auto answered = stream_->unanswered_topics.extract(events.subscription_id());
  if (!answered) return;
  Topic& topic = answered.mapped()->second;
  topic.resume_version = events.resume_version();
  poll_subscribers(topic.subscribers);
}

void WatchStream::deliver_changes(const WatchEvents& events, std::size_t size_bytes) {
  stream_->received_bytes += size_bytes;
  if (stream_->received_bytes - stream_->acknowledged_bytes >= kStreamWindowBytes / 8) {
    stream_->acknowledged_bytes = stream_->received_bytes;
    StreamControl control;
    control.set_received_bytes(stream_->received_bytes);
    send_request(StreamControl::ACKNOWLEDGE, std::move(control));
  }
  const auto found = topics_.find(events.prefix());
  if (found == topics_.end() || !found->second.resume_version) return;
  Topic& topic = found->second;
  topic.resume_version = events.resume_version();
  for (Subscriber* subscriber : topic.subscribers)
    subscriber->add_streamed_changes(events.after_version(), events.entries(), events.index());
  poll_subscribers(topic.subscribers);
}

void WatchStream::handle_disconnect(const Session& session) {
  std::unique_lock lock(mutex_);
  if (stream_ && stream_->session == session) abandon_stream();
  release_mutex(std::move(lock));
}

void WatchStream::handle_close() {
  std::unique_lock lock(mutex_);
  if (stream_) abandon_stream();
  release_mutex(std::move(lock));
}

void WatchStream::schedule_timeout(TimePoint time) {
  stream_->timeout_task.cancel();
  stream_->timeout_task = router_->schedule_task(time, [weak_self = weak_from_this(), id = stream_->id] {
    if (const auto self = weak_self.lock()) self->handle_timeout(id);
  });
}

void WatchStream::handle_timeout(std::uint64_t stream_id) {
  std::unique_lock lock(mutex_);
  if (!stream_ || stream_->id != stream_id) return;
  if (!stream_->has_failed && Clock::now() < stream_->heartbeat_deadline)
    return schedule_timeout(stream_->heartbeat_deadline);
  abandon_stream();
  release_mutex(std::move(lock));
}

void WatchStream::close_stream() {
  send_request(StreamControl::CLOSE);
  stream_->timeout_task.cancel();
  stream_.reset();
}

void WatchStream::abandon_stream() {
  const TimePoint now = Clock::now();
  if (now - stream_->open_time >= kHealthyStreamAge) reopen_delay_ = {};
  next_open_time_ = now + reopen_delay_;
  reopen_delay_ = std::clamp(2 * reopen_delay_, kMinReopenDelay, kMaxReopenDelay);
  router_->avoid_follower(stream_->session.get_peer_name());
  close_stream();
  std::set<Subscriber*> subscribers;
  for (const auto& [prefix, topic] : topics_)
    subscribers.insert(topic.subscribers.begin(), topic.subscribers.end());
  poll_subscribers(subscribers);
}

}  // namespace seqlink::client
