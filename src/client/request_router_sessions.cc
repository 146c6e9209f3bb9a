// The part of RequestRouter that opens and closes sessions, and shares them with the map's subscriber.
#include "client/request_router.h"
#include "common/allocation.h"

namespace seqlink::client {
namespace {

constexpr Duration kSessionUpdateInterval = std::chrono::milliseconds(500);
// A client that is not busy waits this long for its target to learn of a leader. An election usually ends
// sooner, and a search would cost each client a handshake with every monitor.
constexpr Duration kMaxRefusalDuration = std::chrono::milliseconds(500);
constexpr Duration kListRequestTimeout = std::chrono::seconds(3);

}  // namespace

void RequestRouter::open_session(const std::string& name) {
  MonitorLink& link = monitors_.at(name);
  if (link.session) return;
  Result<Session> session = messenger_->open_session(name);
  while (!session && session.error().code == ErrorCode::resource_exhausted) {
    handle_allocation_failure();
    session = messenger_->open_session(name);
  }
  if (!session) return;  // The name is valid, so the messenger is shutting down.
  link.session = std::move(*session);
  schedule_session_update();
}

void RequestRouter::forget_session(const std::string& name) {
  MonitorLink& link = monitors_.at(name);
  link = {
      .address = link.address, .direct_requests = std::move(link.direct_requests), .is_held = link.is_held};
  for (const auto& [deadline, number] : link.direct_requests.deadlines)
    link.direct_requests.unsent_numbers.insert(number);
  if (name == selector_.get_target()) is_target_leader_ = false;
  selector_.handle_connection_change(name, false, Clock::now());
}

// A majority on stale disks serves only while it has not heard the members that have a later list. Each of
// those sends its own list on a new session. Once is enough, because later lists are pushed to this client.
void RequestRouter::request_unconfirmed_lists(const proto::Directory& directory) {
  if (!policy_ || !directory.has_log_id() || std::exchange(has_requested_lists_, true)) return;
  for (const std::string& name : directory.unconfirmed_names()) request_list(name);
}

// The request keeps the session open until the monitor has sent its directory.
void RequestRouter::request_list(const std::string& name) {
  proto::Request request;
  request.mutable_get_status();
  add_request({.request = std::move(request),
               .deadline = Clock::now() + kListRequestTimeout,
               .completion = [](Result<proto::Response>&&) {},
               .monitor_name = name});
}

void RequestRouter::schedule_fallback() {
  if (!directory_.has_fallbacks() || std::exchange(is_fallback_scheduled_, true)) return;
  schedule_task(Clock::now() + ClusterDirectory::kFallbackInterval, [this] { advance_fallback(); });
}

void RequestRouter::schedule_session_update() {
  if (!policy_ || std::exchange(is_session_update_scheduled_, true)) return;
  messenger_->schedule_task(Clock::now() + kSessionUpdateInterval, [this] {
    const std::lock_guard lock(mutex_);
    is_session_update_scheduled_ = false;
    update_sessions();
  });
}

void RequestRouter::update_sessions() {
  if (!policy_ || is_closed_) return;
  // That session's silence is the reason for which the target forwards a busy client's requests.
  const std::string silent_leader_name =
      policy_->is_busy(Clock::now()) ? monitors_.at(selector_.get_target()).leader_name : "";
  std::vector<SessionPolicy::Link> links;
  for (const auto& [name, link] : monitors_) {
    using enum SessionPolicy::Connection;
    const bool is_rejected = link.is_of_another_cluster || directory_.find_conflict(name) != nullptr;
    const bool is_candidate = name == selector_.get_target() || !is_target_leader_;
    links.push_back({.name = name,
                     .connection = !link.session                                ? none
                                   : link.is_connected && !is_rejected          ? usable
                                   : is_rejected || has_connection_failed(link) ? failed
                                                                                : dialing,
                     .is_held = link.is_held,
                     .is_awaited = !link.direct_requests.deadlines.empty() || name == silent_leader_name ||
                                   (is_candidate && !leader_requests_.empty()),
                     .last_use_time = link.last_use_time});
  }
  const SessionPolicy::Changes changes = policy_->update_sessions(links, Clock::now());
  for (const std::string& name : changes.closed_names) {
    monitors_.at(name).session.close();
    forget_session(name);
  }
  if (changes.should_open_home) open_session(policy_->get_home());
  // The leader's count of this client's watches may have ended with a closed session.
  if (!changes.closed_names.empty() && open_watch_count_ > 0 &&
      monitors_.at(policy_->get_home()).is_connected)
    send_probe(policy_->get_home(), Clock::now());
  if (!changes.is_settled) schedule_session_update();
}

bool RequestRouter::prefers_forwarding(TimePoint now) const { return policy_ && !policy_->is_busy(now); }

std::string_view RequestRouter::choose_forwarding_leader(const MonitorLink& link, TimePoint now) const {
  return prefers_forwarding(now) ? link.leader_name : get_unreachable_leader(monitors_, link, now);
}

bool RequestRouter::keep_refusing_target(const std::string& name, bool has_new_leader, TimePoint now) {
  MonitorLink& link = monitors_.at(name);
  if (!prefers_forwarding(now) || link.is_of_another_cluster || directory_.find_conflict(name)) return false;
  if (!link.first_refusal_time) link.first_refusal_time = now;
  if (now - *link.first_refusal_time >= kMaxRefusalDuration) return false;
  // A monitor whose handshake has ended after the search went on is as good as the target.
  if (name != selector_.get_target() && (is_target_leader_ || !has_new_leader)) return false;
  selector_.select_target(name);
  next_probe_time_ = has_new_leader ? now : now + get_search_delay(now);
  return true;
}

std::string RequestRouter::get_home_monitor() const {
  const std::lock_guard lock(mutex_);
  return policy_->get_home();
}

Session RequestRouter::hold_session(const std::string& name) {
  const std::lock_guard lock(mutex_);
  const auto monitor = monitors_.find(name);
  if (is_closed_ || monitor == monitors_.end()) return {};
  if (!std::exchange(monitor->second.is_held, true)) schedule_session_update();
  open_session(name);
  return monitor->second.session;
}

void RequestRouter::record_subscribed_map(MapEpoch epoch, std::uint64_t digest) {
  const std::lock_guard lock(mutex_);
  subscribed_map_position_.set_epoch(epoch.value);
  subscribed_map_position_.set_digest(digest);
}

void RequestRouter::release_session(const std::string& name) {
  const std::lock_guard lock(mutex_);
  if (const auto monitor = monitors_.find(name); monitor != monitors_.end()) monitor->second.is_held = false;
  update_sessions();
}

}  // namespace seqlink::client
