// The part of RequestRouter that uses followers: local reads, and the messages of the watch stream.
#include "client/request_router.h"

namespace seqlink::client {
namespace {

// After this time, a read that a follower has not answered goes to the leader.
constexpr Duration kOffloadedReadTimeout = std::chrono::milliseconds(250);
// The leader answers a client with more in batches, which cost it little.
constexpr std::size_t kMaxOffloadedReadCount = 32;
constexpr Duration kFollowerSearchTimeout = std::chrono::seconds(2);

}  // namespace

void RequestRouter::send_read(proto::Request request, Completion completion) {
  const TimePoint now = Clock::now();
  const TimePoint deadline = now + options_.request_timeout;
  std::string name;
  if (!fork_detector_.is_in_child()) {
    const std::lock_guard lock(mutex_);
    if (followers_.should_offload_reads(now) && abandoned_writes_.is_empty() &&
        direct_requests_.size() < kMaxOffloadedReadCount) {
      if (const auto* follower = choose_follower(); follower && follower->first != selector_.get_target())
        name = follower->first;
    }
  }
  if (name.empty()) return send_to_leader(std::move(request), deadline, std::move(completion));
  proto::Request local_request = request;
  local_request.mutable_local_read();
  send_to_monitor(name, std::move(local_request),
                  std::min(kOffloadedReadTimeout, options_.request_timeout / 4),
                  [this, name, deadline, request = std::move(request),
                   completion = std::move(completion)](Result<proto::Response>&& response) mutable {
                    if (response) return completion(std::move(response));
                    avoid_follower(name);
                    send_to_leader(std::move(request), deadline, std::move(completion));
                  });
}

void RequestRouter::send_to_followers(proto::Request request, Error error, Completion completion) {
  struct Search {
    Error error;
    Completion completion;
    std::atomic<std::size_t> remaining_count;  // The followers that have not failed.
    std::atomic<bool> is_answered = false;
  };
  std::vector<std::string> names;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [name, link] : monitors_) {
      if (!directory_.find_conflict(name)) names.push_back(name);
    }
  }
  if (names.empty()) return completion(tl::make_unexpected(std::move(error)));
  const auto search = std::make_shared<Search>(std::move(error), std::move(completion), names.size());
  request.mutable_local_read();
  for (const std::string& name : names) {
    send_to_monitor(name, request, std::min(kFollowerSearchTimeout, options_.request_timeout),
                    [search](Result<proto::Response>&& response) {
                      if (!response) {
                        if (--search->remaining_count == 0)
                          search->completion(tl::make_unexpected(search->error));
                      } else if (!search->is_answered.exchange(true)) {
                        search->completion(std::move(response));
                      }
                    });
  }
}

const MonitorLinks::value_type* RequestRouter::choose_follower() const {
  if (is_closed_) return nullptr;
  const auto* follower = policy_ ? &*monitors_.find(policy_->get_home())
                                 : followers_.choose_monitor(monitors_, selector_.get_target());
  return follower && can_serve_local_reads(follower->second) && !directory_.find_conflict(follower->first)
             ? follower
             : nullptr;
}

std::optional<Session> RequestRouter::choose_stream_monitor() const {
  const std::lock_guard lock(mutex_);
  const auto* follower = choose_follower();
  if (!follower ||
      get_max_store_bytes(kReadChannel) < kMaxStreamedChangeBytes + kMaxKeyBytes + kMaxResponseOverheadBytes)
    return std::nullopt;
  return follower->second.session;
}

void RequestRouter::avoid_follower(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (const auto* follower = choose_follower(); follower && follower->first == name)
    followers_.handle_failure(Clock::now());
}

void RequestRouter::set_stream_listener(std::weak_ptr<StreamListener> listener) {
  const std::lock_guard lock(mutex_);
  stream_listener_ = std::move(listener);
}

std::shared_ptr<StreamListener> RequestRouter::get_stream_listener() const {
  const std::lock_guard lock(mutex_);
  return stream_listener_.lock();
}

void RequestRouter::handle_watch_events(const Delivery& delivery) {
  proto::WatchEvents events;
  bool is_usable = decode_message(delivery.message, MessageType::watch_events, events).has_value();
  std::unique_lock lock(mutex_);
  is_usable = is_usable && !directory_.find_conflict(delivery.session.get_peer_name());
  if (is_usable) record_follower_position(events.position());
  const std::shared_ptr<StreamListener> listener = stream_listener_.lock();
  lock.unlock();
  if (!listener) return;
  if (!is_usable) return listener->handle_disconnect(delivery.session);
  listener->handle_events(delivery.session, events, delivery.message.payload.size());
}

void RequestRouter::record_follower_position(const proto::WritePosition& position) {
  if (position.index() > follower_position_.index()) follower_position_ = position;
}

const proto::WritePosition& RequestRouter::get_highest_position() const {
  return follower_position_.index() > seen_position_.index() ? follower_position_ : seen_position_;
}

}  // namespace seqlink::client
