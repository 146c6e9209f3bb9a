#include "cluster/agent.h"

#include <algorithm>

#include "common/log.h"
#include "map/timing.h"

namespace seqlink::cluster {
namespace {

using map::proto::DaemonStatus;

// A monitor is replaced when it leaves two statuses unanswered.
constexpr client::MonitorSelector::Timeouts kMonitorTimeouts{.silence = 2 * map::kStatusInterval,
                                                             .retry_delay = std::chrono::milliseconds(250)};

// The limit keeps the recovery from a fault that has ended within 10 s.
constexpr Duration kMinRecoveryBackoff = std::chrono::seconds(1);
constexpr Duration kMaxRecoveryBackoff = std::chrono::seconds(4);
constexpr Duration kRecoveryBackoffLifetime = std::chrono::seconds(120);

constexpr Duration kMinReachPollInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxReachPollInterval = std::chrono::milliseconds(250);

}  // namespace

Agent::Agent(AgentConfig config, AgentHost& host, TimePoint now)
    : config_(std::move(config)),
      host_(host),
      map_(host.get_map()),
      observer_(map_, config_.host),
      selector_(config_.monitor_names, config_.boot_nonce, kMonitorTimeouts),
      next_status_time_(now) {}

void Agent::handle_message(const std::string& monitor_name, const Message& message, TimePoint now) {
  const auto body = map::decode_map_message(message.payload.get_text());
  if (!body) {
    SEQLINK_LOG(warning, "{} ignores a message from {}: {}", config_.name, monitor_name,
                body.error().message);
    return;
  }
  if (body->has_update()) handle_update(body->update(), now);
  // Only a heartbeat shows that the monitor passes this daemon's status on to the leader.
  if (!body->has_heartbeat() || !contacted_monitors_.contains(monitor_name)) return;
  contacted_monitors_[monitor_name].heartbeat_time_ms = body->heartbeat().time_ms();
  observer_.set_unheard_daemons(body->heartbeat());
  selector_.handle_reply(monitor_name, false, now);
  if (monitor_name != selector_.get_target()) return;

  // Sessions stay open until a monitor answers, so an outage of all of them causes no repeated handshakes.
  std::erase_if(contacted_monitors_, [&](const auto& monitor) {
    const std::string& name = monitor.first;
    if (name == monitor_name) return false;
    host_.close_monitor_session(name);
    selector_.handle_connection_change(name, false, now);
    return true;
  });
}

void Agent::handle_connection_change(const std::string& monitor_name, bool is_connected, TimePoint now) {
  const auto contact = contacted_monitors_.find(monitor_name);
  if (contact == contacted_monitors_.end()) return;
  contact->second.is_connected = is_connected;
  selector_.handle_connection_change(monitor_name, is_connected, now);
}

void Agent::handle_update(const map::proto::MapUpdate& update, TimePoint now) {
  if (update.epoch() <= map_.get_epoch().value) return;  // Another monitor was faster.
  const auto changes = host_.apply_map_update(update);
  if (!changes) {
    SEQLINK_LOG(warning, "{} ignores a map update: {}", config_.name, changes.error().message);
    return;
  }
  observer_.record_epoch(now);
  // This precedes mark_joined, so that the first handshake already refuses a peer's old incarnations.
  for (const map::MapEntry* entry : *changes) {
    if (entry->name == config_.name) continue;
    host_.update_peer(entry->name,
                      {entry->address, entry->incarnation, entry->state == DaemonState::retired});
  }
  host_.report_map_changes(*changes);
  follow_own_entry(now);
  // The leader ignores an address from a status that precedes the entry's latest change.
  const auto own_entry = std::ranges::find(*changes, config_.name, &map::MapEntry::name);
  if (own_entry != changes->end() && (*own_entry)->address != config_.address) next_status_time_ = now;
}

void Agent::follow_own_entry(TimePoint now) {
  const map::MapEntry* entry = map_.find_entry(config_.name);
  if (entry == nullptr || state_ == MemberState::retired) return;
  const bool is_own_entry =
      entry->incarnation == config_.incarnation && entry->boot_nonce == config_.boot_nonce;
  if (state_ == MemberState::booting) continue_boot(*entry, is_own_entry, now);
  if (state_ == MemberState::booting) return;

  if (!is_own_entry || entry->state == DaemonState::retired) {
    end_incarnation(*entry, is_own_entry, now);
  } else if (entry->state == DaemonState::up) {
    recovery_.reset();
    set_state(MemberState::up);
  } else if (is_shutting_down_) {
    set_state(MemberState::down);
  } else if (!recovery_ || recovery_->down_epoch != entry->state_epoch) {
    start_recovery(*entry, now);
  }
}

void Agent::continue_boot(const map::MapEntry& entry, bool is_own_entry, TimePoint now) {
  if (is_own_entry && entry.state != DaemonState::retired) {
    SEQLINK_LOG(info, "{} joined with incarnation {} at map epoch {}", config_.name,
                config_.incarnation.value, map_.get_epoch().value);
    observer_.record_join(now);
    host_.mark_joined();
    set_state(MemberState::up);
    host_.report_join(config_.incarnation);
  } else if (config_.incarnation <= map::get_boot_floor(entry) && advance_incarnation(entry, now)) {
    // An old or empty disk, with a clock that is behind.
    SEQLINK_LOG(warning, "{} boots with incarnation {}, because the map already holds {}", config_.name,
                config_.incarnation.value, entry.incarnation.value);
  }
}

void Agent::end_incarnation(const map::MapEntry& entry, bool is_own_entry, TimePoint now) {
  const StateCause cause = is_own_entry ? entry.cause : StateCause::boot;
  // Two live processes of one name would displace each other forever if either booted by itself.
  const RetirementNotice notice{.incarnation = config_.incarnation,
                                .cause = cause,
                                .is_booting_again = config_.boot_after_down_timeout &&
                                                    cause == StateCause::down_timeout && !is_shutting_down_};
  // This resets every session, and the messenger connects to no daemon until the next boot is committed.
  if (!advance_incarnation(entry, now)) return;
  SEQLINK_LOG(warning, "incarnation {} of {} ended at map epoch {}: {}; {}", notice.incarnation.value,
              config_.name, entry.state_epoch.value,
              is_own_entry
                  ? fmt::format("retired, cause {}", to_string(cause))
                  : fmt::format("another process booted under this name at {}", to_string(entry.address)),
              notice.is_booting_again ? "booting again" : "waiting for the application");
  recovery_.reset();
  set_state(notice.is_booting_again ? MemberState::booting : MemberState::retired);
  host_.report_retirement(notice);
}

// After a failure, the next status interval causes another attempt.
bool Agent::advance_incarnation(const map::MapEntry& entry, TimePoint now) {
  const auto incarnation = host_.advance_incarnation(map::get_boot_floor(entry));
  if (!incarnation) {
    SEQLINK_LOG(error, "{} cannot take a new incarnation: {}", config_.name, incarnation.error().message);
    return false;
  }
  config_.incarnation = *incarnation;
  next_status_time_ = now;
  return true;
}

void Agent::start_recovery(const map::MapEntry& entry, TimePoint now) {
  // An administrator's mark-down says nothing about this daemon's links, so it neither waits nor counts.
  Duration delay{};
  if (entry.cause != StateCause::administrator) {
    if (now - last_mark_down_time_ > kRecoveryBackoffLifetime) recovery_backoff_ = {};
    delay = recovery_backoff_;
    recovery_backoff_ = std::clamp(2 * recovery_backoff_, kMinRecoveryBackoff, kMaxRecoveryBackoff);
    last_mark_down_time_ = now;
  }
  SEQLINK_LOG(warning, "{} was marked down at map epoch {}, cause {}; recovering in {} ms", config_.name,
              entry.state_epoch.value, to_string(entry.cause), delay / std::chrono::milliseconds(1));
  recovery_ = Recovery{.down_epoch = entry.state_epoch,
                       .heard_since = entry.cause == StateCause::administrator ? TimePoint::min() : now,
                       .next_step_time = now + delay,
                       .poll_interval = kMinReachPollInterval};
  set_state(MemberState::down);
  host_.report_mark_down(entry.cause);
}

void Agent::continue_recovery(TimePoint now) {
  const TimePoint since = std::max(recovery_->heard_since, host_.get_metrics().last_pause_end);
  recovery_->has_reached_peers = observer_.has_reached_peers(host_.list_sessions(), since, now);
  if (recovery_->has_reached_peers) next_status_time_ = now;
  recovery_->next_step_time = now + recovery_->poll_interval;
  recovery_->poll_interval = std::min(recovery_->poll_interval * 5 / 4, kMaxReachPollInterval);
}

void Agent::set_state(MemberState state) {
  if (std::exchange(state_, state) != state) host_.report_state(state);
}

void Agent::boot_again(TimePoint now) {
  if (state_ != MemberState::retired || is_shutting_down_) return;
  set_state(MemberState::booting);
  next_status_time_ = now;
}

void Agent::set_address(Address address, TimePoint now) {
  config_.address = std::move(address);
  next_status_time_ = now;
}

void Agent::announce_shutdown(TimePoint now) {
  is_shutting_down_ = true;
  recovery_.reset();
  next_status_time_ = now;
}

void Agent::handle_timeout(TimePoint now) {
  if (selector_.poll_target_change(now)) {
    SEQLINK_LOG(info, "{} changes to {}", config_.name, selector_.get_target());
    next_status_time_ = now;
  }
  if (recovery_ && !recovery_->has_reached_peers && now >= recovery_->next_step_time) continue_recovery(now);
  if (now < next_status_time_) return;
  follow_own_entry(now);
  send_status(now);
}

TimePoint Agent::get_next_deadline() const {
  const TimePoint deadline =
      std::min(next_status_time_, selector_.get_next_deadline().value_or(TimePoint::max()));
  return recovery_ && !recovery_->has_reached_peers ? std::min(deadline, recovery_->next_step_time)
                                                    : deadline;
}

DaemonStatus::Request Agent::get_request() const {
  if (is_shutting_down_) return DaemonStatus::MARK_DOWN;
  if (state_ == MemberState::booting) return DaemonStatus::BOOT;
  return recovery_ && recovery_->has_reached_peers ? DaemonStatus::MARK_UP : DaemonStatus::NONE;
}

void Agent::send_status(TimePoint now) {
  map::proto::MapMessage body;
  DaemonStatus& status = *body.mutable_status();
  status.set_name(config_.name);
  status.set_incarnation(config_.incarnation.value);
  status.set_boot_nonce(config_.boot_nonce);
  status.set_map_epoch(map_.get_epoch().value);
  status.set_request(get_request());
  const map::MapEntry* own_entry = map_.find_entry(config_.name);
  if (status.request() != DaemonStatus::NONE ||
      (own_entry != nullptr && own_entry->address != config_.address)) {
    status.set_host(config_.host);
    status.set_ip(config_.address.ip);
    status.set_port(config_.address.port);
  }
  if (state_ == MemberState::up || state_ == MemberState::down) {
    const MessengerMetrics metrics = host_.get_metrics();
    status.set_is_stalled(metrics.dispatch_stall >= config_.stall_threshold);
    observer_.add_reports(host_.list_sessions(), metrics.last_pause_end, now, status);
  }
  next_status_time_ = now + map::kStatusInterval;
  selector_.handle_request_sent(now);
  // A monitor whose answers are late may still pass statuses on, and under overload the handshakes with the
  // others can take longer than the leader waits.
  const bool is_target_connected = contacted_monitors_[selector_.get_target()].is_connected;
  for (const auto& [name, contact] : contacted_monitors_) {
    if (name != selector_.get_target() && (is_target_connected || !contact.is_connected)) continue;
    status.set_echoed_time_ms(contact.heartbeat_time_ms);
    host_.send_to_monitor(name, map::encode_map_message(body));
  }
}

}  // namespace seqlink::cluster
