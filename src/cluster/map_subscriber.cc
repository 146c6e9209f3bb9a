#include "cluster/map_subscriber.h"

#include <algorithm>
#include <limits>

#include "common/log.h"
#include "common/result.h"
#include "map/cluster_record.h"
#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// A monitor is replaced when it leaves two messages unanswered.
constexpr client::MonitorSelector::Timeouts kMonitorTimeouts{.silence = 2 * map::kStatusInterval,
                                                             .retry_delay = std::chrono::milliseconds(250)};
// A follower that lags for longer than kLeaderContactTimeout stops answering.
constexpr Duration kMaxMonitorLag = 5 * map::kLeaderContactTimeout;
// Between the requests to two monitors for an awaited epoch. The fourth request reaches the majority of
// seven.
constexpr Duration kFurtherRequestDelay = std::chrono::milliseconds(200);
static_assert(3 * kFurtherRequestDelay < std::chrono::seconds(1), "the bound for a delay by another's fault");
// After its last request. It outlasts the failover from a monitor that has stopped answering.
constexpr Duration kUpdateSourceLifetime = std::chrono::seconds(5);

// A recovery and a restore raise incarnation_floor, and nothing else changes it.
bool is_from_other_history(const map::proto::MapUpdate& update, const map::DaemonMap& known_map) {
  if (update.cluster_record().empty() || known_map.get_epoch() == MapEpoch{}) return false;
  const auto record = map::decode_cluster_record(update.cluster_record());
  return record && record->incarnation_floor != known_map.get_cluster_record().incarnation_floor;
}

// It identifies `epoch`, and is above every real epoch, so that the answer holds no command.
std::uint64_t get_barrier_after_epoch(MapEpoch epoch) {
  return std::numeric_limits<std::uint64_t>::max() - epoch.value;
}

}  // namespace

MapSubscriber::MapSubscriber(std::string name, std::string cluster_id,
                             const std::vector<std::string>& monitor_names, std::size_t first_monitor_index,
                             SubscriberHost& host)
    : name_(std::move(name)),
      cluster_id_(std::move(cluster_id)),
      host_(host),
      selector_(monitor_names, first_monitor_index, kMonitorTimeouts),
      monitor_names_(monitor_names),
      update_source_index_(first_monitor_index % monitor_names.size()) {}

void MapSubscriber::set_monitors(const std::vector<std::string>& names) {
  selector_.set_monitors(names);
  monitor_names_ = names;
}

MapSubscriber::Event MapSubscriber::handle_message(const std::string& monitor_name, const Message& message,
                                                   TimePoint now) {
  auto body = map::decode_map_message(message.payload.get_text());
  // Subscribers share the payload, so a daemon's own record travels beside it.
  if (body && body->has_update() && !message.metadata.empty())
    body->mutable_update()->add_records(std::string(message.metadata.get_text()));
  auto event = body ? handle_body(monitor_name, std::move(*body), now)
                    : Result<Event>(tl::make_unexpected(body.error()));
  if (event) return std::move(*event);
  SEQLINK_LOG(error, "{} ignores a message from {}: {}", name_, monitor_name, event.error().message);
  return {};
}

Result<MapSubscriber::Event> MapSubscriber::handle_body(const std::string& monitor_name,
                                                        map::proto::MapMessage body, TimePoint now) {
  if (cluster_id_.empty()) cluster_id_ = body.cluster_id();
  if (body.cluster_id() != cluster_id_) {
    return make_error(
        ErrorCode::permission_denied,
        fmt::format(R"(its cluster_id is "{:.80}", expected "{}")", body.cluster_id(), cluster_id_));
  }
  record_history_answer(monitor_name, body);
  if (const auto contact = contacted_monitors_.find(monitor_name);
      contact != contacted_monitors_.end() && contact->second.update_source_until && !body.has_update())
    return Event{};
  record_answer(monitor_name);
  if (body.has_probe_message()) return Event{.probe_message = std::move(*body.mutable_probe_message())};
  if (body.has_refusal()) return Event{.history_error = body.refusal().reason()};
  if (body.has_history_page()) host_.handle_history_page(body.history_page());
  if (body.has_quota_update()) host_.handle_quota_update(body.quota_update());
  if (body.has_crash_queries()) return Event{.crash_queries = std::move(*body.mutable_crash_queries())};
  if (body.has_update()) return handle_update(monitor_name, std::move(body));
  // Only a heartbeat shows that the monitor is in contact with the leader.
  if (!body.has_heartbeat() || !contacted_monitors_.contains(monitor_name)) return Event{};
  const std::uint64_t echo_time_ms = contacted_monitors_.at(monitor_name).heartbeat_time_ms;
  const std::chrono::milliseconds echo_age(
      static_cast<std::int64_t>(body.heartbeat().time_ms() - echo_time_ms));
  handle_heartbeat(monitor_name, body.heartbeat(), now);
  return Event{.heartbeat = std::move(*body.mutable_heartbeat()),
               .is_echo_outdated = echo_time_ms != 0 && echo_age >= map::kMaxEchoAge - map::kStatusInterval};
}

Result<MapSubscriber::Event> MapSubscriber::handle_update(const std::string& monitor_name,
                                                          map::proto::MapMessage body) {
  const bool is_first = !deferred_updates_.contains(monitor_name);
  if (is_first && !is_from_other_history(body.update(), host_.get_map())) return apply_update(body);
  deferred_updates_[monitor_name].messages.push_back(std::move(body));
  if (is_first && contacted_monitors_.contains(monitor_name)) {
    send_barrier(monitor_name);
    send_subscription(monitor_name);
  }
  return Event{};
}

Result<MapSubscriber::Event> MapSubscriber::apply_update(const map::proto::MapMessage& body) {
  // Another monitor may have been faster, or this one's send queue may have refused the previous update.
  const std::uint64_t epoch = host_.get_map().get_epoch().value;
  if (body.update().epoch() <= epoch || body.update().base_epoch() > epoch) return Event{};
  auto changes = host_.apply_map_update(body.update());
  SEQLINK_RETURN_IF_ERROR(changes);
  map_digest_ = body.map_digest();
  return Event{.changes = std::move(*changes)};
}

void MapSubscriber::send_barrier(const std::string& monitor_name) {
  map::proto::MapMessage body;
  body.mutable_history_request()->set_after_epoch(get_barrier_after_epoch(host_.get_map().get_epoch()));
  set_common_fields(body);
  host_.send_to_monitor(monitor_name, map::encode_map_message(std::move(body)));
}

void MapSubscriber::record_history_answer(const std::string& monitor_name,
                                          const map::proto::MapMessage& body) {
  const auto found = deferred_updates_.find(monitor_name);
  if (found == deferred_updates_.end()) return;
  DeferredUpdates& updates = found->second;
  const MapEpoch epoch = host_.get_map().get_epoch();
  if (body.has_refusal()) {
    deferred_updates_.erase(found);
  } else if (body.has_history_page() && body.history_page().after_epoch() == get_barrier_after_epoch(epoch)) {
    updates.echoed_epoch = epoch;
  } else if (body.has_heartbeat() && updates.echoed_epoch == epoch &&
             body.heartbeat().epoch() >= epoch.value) {
    updates.accepted_epoch = epoch;  // A monitor that is behind the map answers without a comparison.
  }
}

std::optional<MapChanges> MapSubscriber::apply_deferred_update() {
  for (auto& [name, updates] : deferred_updates_) {
    while (!updates.messages.empty() &&
           (updates.accepted_epoch == host_.get_map().get_epoch() ||
            !is_from_other_history(updates.messages.front().update(), host_.get_map()))) {
      auto event = apply_update(updates.messages.front());
      updates.messages.pop_front();
      if (event && event->changes) return std::move(event->changes);
      if (!event) SEQLINK_LOG(error, "{} ignores an update from {}: {}", name_, name, event.error().message);
    }
  }
  std::erase_if(deferred_updates_, [](const auto& item) { return item.second.messages.empty(); });
  return std::nullopt;
}

void MapSubscriber::handle_heartbeat(const std::string& monitor_name, const map::proto::Heartbeat& heartbeat,
                                     TimePoint now) {
  const std::uint64_t epoch = host_.get_map().get_epoch().value;
  behind_since_ = heartbeat.epoch() < epoch ? std::optional(behind_since_.value_or(now)) : std::nullopt;
  if (now - behind_since_.value_or(now) > kMaxMonitorLag) {
    // A slow monitor looks the same as one that was rolled back. Only a Refusal proves a loss.
    SEQLINK_LOG(warning, "{} has map epoch {}, and {} still reports epoch {}", name_, epoch, monitor_name,
                heartbeat.epoch());
  }
  contacted_monitors_[monitor_name].heartbeat_time_ms = heartbeat.time_ms();
  if (const auto request_time = std::exchange(unanswered_since_, std::nullopt))
    heartbeat_latency_ = now - *request_time;
  // Completing the change would cost another handshake, and another copy of the update.
  if (monitor_name != selector_.get_target()) selector_.select_target(monitor_name);
  selector_.handle_reply(monitor_name, false, now);
  record_answer(monitor_name);

  // Sessions stay open until a monitor answers, so an outage of all of them causes no repeated handshakes.
  std::erase_if(contacted_monitors_, [&](const auto& monitor) {
    const auto& [name, contact] = monitor;
    if (name == monitor_name || contact.update_source_until > now) return false;
    host_.close_monitor_session(name);
    selector_.handle_connection_change(name, false, now);
    return true;
  });
}

void MapSubscriber::handle_connection_change(const std::string& monitor_name, bool is_connected,
                                             TimePoint now) {
  const auto contact = contacted_monitors_.find(monitor_name);
  if (contact == contacted_monitors_.end()) return;
  contact->second.is_connected = is_connected;
  if (is_connected) record_answer(monitor_name);
  selector_.handle_connection_change(monitor_name, is_connected, now);
}

void MapSubscriber::handle_refused_dial(const std::string& monitor_name) {
  if (contacted_monitors_.erase(monitor_name) > 0) host_.close_monitor_session(monitor_name);
}

void MapSubscriber::await_answer(Duration timeout, TimePoint now) {
  if (answer_timeout_ != Duration::zero()) return;
  answer_timeout_ = timeout;
  answer_deadline_ = now + timeout;
}

void MapSubscriber::await_epoch(MapEpoch epoch, TimePoint now) { extend_wait(epoch_wait_, epoch, now); }

void MapSubscriber::await_next_epoch(TimePoint now) {
  extend_wait(change_wait_, host_.get_map().get_epoch().get_next(), now);
}

void MapSubscriber::extend_wait(std::optional<EpochWait>& wait, MapEpoch epoch, TimePoint now) {
  const MapEpoch own_epoch = host_.get_map().get_epoch();
  // Without a map, each further monitor would send all of it.
  if (epoch <= own_epoch || own_epoch == MapEpoch{}) return;
  if (!wait || wait->epoch <= own_epoch) wait = EpochWait{.next_request_time = now + kFurtherRequestDelay};
  wait->epoch = std::max(wait->epoch, epoch);
  wait->end_time = now + kMapEpochTimeout;
}

bool MapSubscriber::is_wait_finished(const EpochWait& wait, TimePoint now) const {
  return wait.epoch <= host_.get_map().get_epoch() || now >= wait.end_time || monitor_names_.size() == 1;
}

void MapSubscriber::continue_epoch_wait(TimePoint now) {
  if (is_wait_finished(*epoch_wait_, now)) return epoch_wait_.reset();
  epoch_wait_->next_request_time = now + kFurtherRequestDelay;
  add_update_source(now);
}

void MapSubscriber::continue_change_wait(TimePoint now) {
  if (is_wait_finished(*change_wait_, now)) return change_wait_.reset();
  const Duration answer_timeout = kFurtherRequestDelay + 2 * heartbeat_latency_;
  change_wait_->next_request_time = now + answer_timeout;
  if (!unanswered_since_) {
    // The owner's next message would reveal a paused monitor up to a second later.
    if (std::exchange(probed_epoch_, change_wait_->epoch) == change_wait_->epoch ||
        !contacted_monitors_.contains(selector_.get_target()))
      return;
    unanswered_since_ = now;
    return send_subscription(selector_.get_target());
  }
  // No monitor answers during an election, but one that has accepted a connection will send the next epoch.
  const bool has_update_source = std::ranges::any_of(contacted_monitors_, [&](const auto& monitor) {
    return monitor.first != selector_.get_target() && monitor.second.is_connected;
  });
  if (!has_update_source && now >= *unanswered_since_ + answer_timeout) add_update_source(now);
}

void MapSubscriber::add_update_source(TimePoint now) {
  do {
    update_source_index_ = (update_source_index_ + 1) % monitor_names_.size();
  } while (monitor_names_[update_source_index_] == selector_.get_target());
  const std::string& name = monitor_names_[update_source_index_];
  // A former target keeps its role, because the subscriber returns to it if it answers first.
  if (const auto [contact, is_new] = contacted_monitors_.try_emplace(name);
      is_new || contact->second.update_source_until)
    contact->second.update_source_until = now + kUpdateSourceLifetime;
  send_subscription(name);
}

void MapSubscriber::send_subscription(const std::string& monitor_name) {
  map::proto::MapMessage body;
  body.mutable_subscription()->set_map_epoch(host_.get_map().get_epoch().value);
  set_common_fields(body);
  host_.send_to_monitor(monitor_name, map::encode_map_message(std::move(body)));
}

void MapSubscriber::record_answer(const std::string& monitor_name) {
  if (monitor_name != selector_.get_target()) return;
  answer_timeout_ = {};
  answer_deadline_ = TimePoint::max();
}

void MapSubscriber::send_probe_message(std::string probe_message) {
  // A session without a connection queues only one message, which must be the subscription.
  const auto contact = contacted_monitors_.find(selector_.get_target());
  if (contact == contacted_monitors_.end() || !contact->second.is_connected) return;
  map::proto::MapMessage body;
  body.set_cluster_id(cluster_id_);
  body.set_probe_message(std::move(probe_message));
  host_.send_to_monitor(contact->first, map::encode_map_message(std::move(body)));
}

bool MapSubscriber::poll_monitor_change(TimePoint now) {
  if (epoch_wait_ && now >= epoch_wait_->next_request_time) continue_epoch_wait(now);
  if (change_wait_ && now >= change_wait_->next_request_time) continue_change_wait(now);
  if (now >= answer_deadline_) {
    selector_.expire_silence_timeout(now);
    answer_timeout_ *= 2;
    answer_deadline_ = answer_timeout_ < kMonitorTimeouts.silence ? now + answer_timeout_ : TimePoint::max();
  }
  if (!selector_.poll_target_change(now)) return false;
  SEQLINK_LOG(info, "{} changes to {}", name_, selector_.get_target());
  return true;
}

void MapSubscriber::set_common_fields(map::proto::MapMessage& body) const {
  body.set_cluster_id(cluster_id_);
  body.set_map_digest(map_digest_);
  body.set_accepts_compact_records(true);
}

void MapSubscriber::send_request(map::proto::MapMessage body) {
  if (!contacted_monitors_.contains(selector_.get_target())) return;
  set_common_fields(body);
  host_.send_to_monitor(selector_.get_target(), map::encode_map_message(std::move(body)));
}

void MapSubscriber::send_message(map::proto::MapMessage body, TimePoint now) {
  set_common_fields(body);
  if (const std::optional<std::uint64_t> version = host_.get_quota_version())
    body.set_quota_version(*version);
  selector_.handle_request_sent(now);
  if (!unanswered_since_) unanswered_since_ = now;
  // A monitor whose answers are late may still pass statuses on, and under overload the handshakes with the
  // others can take longer than the leader waits.
  MonitorContact& target = contacted_monitors_[selector_.get_target()];
  target.update_source_until.reset();
  for (const auto& [name, contact] : contacted_monitors_) {
    // A monitor ignores a barrier while it has no leader, and the map can have advanced since the last one.
    if (contact.is_connected && deferred_updates_.contains(name)) send_barrier(name);
    if (contact.update_source_until) {
      if (contact.is_connected) send_subscription(name);  // A renewal, which also confirms its updates.
      continue;
    }
    if (name != selector_.get_target() && (target.is_connected || !contact.is_connected)) continue;
    if (body.has_status()) body.mutable_status()->set_echoed_time_ms(contact.heartbeat_time_ms);
    host_.send_to_monitor(name, map::encode_map_message(body));
  }
}

}  // namespace seqlink::cluster
