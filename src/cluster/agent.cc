#include "cluster/agent.h"

#include <algorithm>

#include "cluster/slow_peers.h"
#include "common/log.h"
#include "map/daemon_requests.h"
#include "map/timing.h"
#include "seqlink/version.h"

namespace seqlink::cluster {
namespace {

using map::proto::DaemonStatus;

// The limit keeps the recovery from a fault that has ended within 10 s.
constexpr Duration kMinRecoveryBackoff = std::chrono::seconds(1);
constexpr Duration kMaxRecoveryBackoff = std::chrono::seconds(4);
constexpr Duration kRecoveryBackoffLifetime = std::chrono::seconds(120);

// The leader must know of a queued peer before that peer reports its path as slow.
constexpr Duration kMinQueuedTime = std::chrono::seconds(3);
// That report outlasts the wait by the delay of an ack, and of the peer's next status.
constexpr Duration kQueuedPeerLifetime = std::chrono::seconds(5);
static_assert(map::kHeardThreshold + map::kStatusInterval + map::kForwardInterval < kQueuedPeerLifetime);

constexpr Duration kMinReachPollInterval = std::chrono::milliseconds(5);
constexpr Duration kMaxReachPollInterval = std::chrono::milliseconds(250);

// Each process keeps a random phase, so that no event synchronizes the statuses of many daemons.
TimePoint get_next_periodic_time(std::uint64_t random_number, TimePoint now) {
  const Duration phase(random_number % static_cast<std::uint64_t>(map::kStatusInterval.count()));
  return now + map::kStatusInterval - (now.time_since_epoch() + phase) % map::kStatusInterval;
}

DaemonInfo describe_self(const AgentConfig& config) {
  return {.name = config.name,
          .host = config.host,
          .version = std::string(kVersion),
          .labels = config.labels,
          .client_address = config.client_address};
}

}  // namespace

Agent::Agent(AgentConfig config, AgentHost& host, TimePoint now)
    : config_(std::move(config)),
      host_(host),
      map_(host.get_map()),
      observer_(map_, describe_self(config_), config_.stall_threshold),
      subscriber_(config_.name, config_.cluster_id, config_.monitor_names, config_.boot_nonce, host),
      boot_start_time_(now),
      next_status_time_(now) {}

void Agent::handle_message(const std::string& monitor_name, const Message& message, TimePoint now) {
  const MapSubscriber::Event event = subscriber_.handle_message(monitor_name, message, now);
  if (event.changes) handle_map_changes(*event.changes, now);
  while (const auto changes = subscriber_.apply_deferred_update()) handle_map_changes(*changes, now);
  // A monitor ignores the close of a connection whose latest echo is old, and so would miss a crash.
  if (event.is_echo_outdated) next_status_time_ = now;
  if (event.probe_message) {
    probe_reporter_.handle_message(*event.probe_message, now);
    get_address_checker().add_probes(probe_reporter_.take_neighbor_probes());
  }
  if (event.heartbeat) observer_.set_queried_daemons(*event.heartbeat);
  if (event.crash_queries && state_ == MemberState::up) {
    AddressChecker& checker = get_address_checker();
    checker.add_probes(checker.get_crash_checker().schedule_probes(*event.crash_queries, map_, config_.host,
                                                                   sample_sessions(), now));
  }
  if (event.history_error && state_ != MemberState::retired)
    end_incarnation(StateCause::history_lost, *event.history_error + ", so it can join only after a restart",
                    now);
}

void Agent::handle_map_changes(const MapChanges& changes, TimePoint now) {
  // This precedes mark_joined, so that the first handshake already refuses a peer's old incarnations.
  for (const map::DaemonRow* row : changes.contact_changes) {
    if (row->name == config_.name) continue;
    observer_.handle_contact_change(row->name);
    probe_reporter_.handle_peer_connection(row->name, now);
    host_.update_peer(row->name,
                      {row->get_address(), row->incarnation, row->get_state() == DaemonState::retired});
  }
  const map::MapEntry* own_entry = map_.find_entry(config_.name);
  const bool has_own_change = std::ranges::count(changes.rows, map_.get_table().find_row(config_.name)) > 0;
  if (has_own_change && (state_ == MemberState::booting || own_entry->address != config_.address ||
                         (recovery_ && own_entry->state == DaemonState::down) ||
                         (map::is_connecting(*own_entry) && !connection_wait_.is_waiting()))) {
    next_status_time_ = now;  // The leader ignores a request that precedes the entry's latest change.
  }
  if (has_own_change) probe_reporter_.repeat_report(now);
  host_.report_map_changes(changes);
  follow_own_entry(now);
}

void Agent::follow_own_entry(TimePoint now) {
  if (is_incarnation_ended_) advance_incarnation(now);
  if (is_incarnation_ended_ || state_ == MemberState::retired) return;
  const map::MapEntry* entry = map_.find_entry(config_.name);
  const bool is_own_entry = entry != nullptr && entry->incarnation == config_.incarnation &&
                            entry->boot_nonce == config_.boot_nonce;
  const bool is_member = is_own_entry && entry->state != DaemonState::retired;
  if (state_ == MemberState::booting && (is_member || entry == nullptr || !is_boot_superseded(*entry))) {
    continue_boot(is_member, now);
    if (!is_member) return;
  }
  if (entry == nullptr) return;

  const bool had_probe_flag = std::exchange(has_probe_flag_, map::has_probe_flag(*entry));
  const bool is_own_retirement =
      entry->boot_nonce == config_.boot_nonce && entry->state == DaemonState::retired;
  if (!is_own_entry && !is_own_retirement) {
    end_incarnation(StateCause::boot,
                    fmt::format("another process booted under this name at {}", to_string(entry->address)),
                    now);
  } else if (entry->state == DaemonState::retired) {
    end_incarnation(entry->cause, fmt::format("retired, cause {}", to_string(entry->cause)), now);
  } else if (entry->state == DaemonState::up) {
    if (recovery_ && recovery_->is_suspected) observer_.discard_evidence();
    recovery_.reset();
    set_state(MemberState::up);
    if (map::has_probe_flag(*entry) && !had_probe_flag) connection_wait_.start_after_outage(now);
  } else if (is_shutting_down_) {
    set_state(MemberState::down);
  } else if (!recovery_ || recovery_->down_epoch != entry->state_epoch) {
    start_recovery(*entry, now);
  }
}

void Agent::start_boot(TimePoint now) {
  // An automatic boot must not outrank a process that an operator has started since.
  if (!is_boot_automatic_) boot_start_time_ = now;
  connection_wait_ = {};
  set_state(MemberState::booting);
  next_status_time_ = now;
}

// The leader accepts BOOT only from a process that has seen the latest entry, so this decides every boot.
// Precondition: `entry` does not show this incarnation as a member.
bool Agent::is_boot_superseded(const map::MapEntry& entry) const {
  const bool is_own_process = entry.boot_nonce == config_.boot_nonce;
  if (is_boot_automatic_ && (!is_own_process || entry.cause != StateCause::down_timeout)) return true;
  // An entry of any other process is that of a predecessor, however late a lagging monitor shows it.
  return (is_own_process && entry.incarnation == config_.incarnation) ||
         map::has_superseded_boot(entry, config_.boot_nonce, config_.incarnation);
}

void Agent::continue_boot(bool is_committed, TimePoint now) {
  const Incarnation floor = map_.get_boot_floor(config_.name);
  if (is_committed) {
    SEQLINK_LOG(info, "{} joined with incarnation {} at map epoch {}", config_.name,
                config_.incarnation.value, map_.get_epoch().value);
    observer_.discard_evidence();
    host_.mark_joined();
    connection_wait_.start_after_boot(now);
    set_state(map_.find_entry(config_.name)->state == DaemonState::up ? MemberState::up : MemberState::down);
    host_.report_join(config_.incarnation);
  } else if (config_.incarnation <= floor) {
    // A restored cluster, or an old or empty disk with a clock that is behind.
    SEQLINK_LOG(warning, "{} replaces its incarnation {}, because the map already holds {}", config_.name,
                config_.incarnation.value, floor.value);
    advance_incarnation(now);
  }
}

void Agent::end_incarnation(StateCause cause, std::string_view explanation, TimePoint now) {
  // Two live processes of one name would displace each other forever if either booted by itself.
  const RetirementNotice notice{.incarnation = config_.incarnation,
                                .cause = cause,
                                .is_booting_again = config_.boot_after_down_timeout &&
                                                    cause == StateCause::down_timeout && !is_shutting_down_};
  SEQLINK_LOG(warning, "incarnation {} of {} ended at map epoch {}: {}; {}", notice.incarnation.value,
              config_.name, map_.get_epoch().value, explanation,
              notice.is_booting_again ? "booting again" : "waiting for the application");
  recovery_.reset();
  // This resets every session, and the messenger connects to no daemon until the next boot is committed.
  advance_incarnation(now, /*is_for_boot=*/false);
  is_boot_automatic_ = notice.is_booting_again;
  should_boot_again_ = notice.is_booting_again && is_incarnation_ended_;
  if (notice.is_booting_again && !is_incarnation_ended_) {
    start_boot(now);
  } else {
    set_state(MemberState::retired);
  }
  host_.report_retirement(notice);
}

// After a failure, the next status interval causes another attempt.
void Agent::advance_incarnation(TimePoint now, bool is_for_boot) {
  Incarnation floor = map_.get_boot_floor(config_.name);
  // After a forced recovery the floor is ahead of the clock, and a kept boot must not share its incarnation
  // with a boot of a history that was given up.
  if (map_.get_cluster_record().incarnation_floor != Incarnation{}) floor.value += config_.boot_nonce % 65535;
  const auto incarnation = host_.advance_incarnation(floor, is_for_boot);
  is_incarnation_ended_ = !incarnation;
  if (!incarnation) {
    SEQLINK_LOG(error, "{} cannot take a new incarnation: {}", config_.name, incarnation.error().message);
    return;
  }
  config_.incarnation = *incarnation;
  next_status_time_ = now;
  if (std::exchange(should_boot_again_, false) && !is_shutting_down_) start_boot(now);
}

void Agent::start_recovery(const map::MapEntry& entry, TimePoint now) {
  // These causes say nothing about this daemon's links, so they neither wait nor count.
  Duration delay{};
  if (entry.cause != StateCause::administrator && entry.cause != StateCause::hold &&
      entry.cause != StateCause::boot) {
    if (now - last_mark_down_time_ > kRecoveryBackoffLifetime) recovery_backoff_ = {};
    delay = recovery_backoff_;
    recovery_backoff_ = std::clamp(2 * recovery_backoff_, kMinRecoveryBackoff, kMaxRecoveryBackoff);
    last_mark_down_time_ = now;
  }
  recovery_ = Recovery{.down_epoch = entry.state_epoch,
                       .is_suspected = map::is_suspected(entry),
                       .next_step_time = now + delay,
                       .poll_interval = kMinReachPollInterval};
  set_state(MemberState::down);
  if (entry.cause == StateCause::boot) return;  // This incarnation has never been up.
  SEQLINK_LOG(
      warning, "{} was marked down at map epoch {}, cause {}; recovering {}", config_.name,
      entry.state_epoch.value, to_string(entry.cause),
      entry.is_held ? "after its release" : fmt::format("in {} ms", delay / std::chrono::milliseconds(1)));
  host_.report_mark_down(entry.cause);
}

void Agent::continue_recovery(TimePoint now) {
  recovery_->has_reached_peers =
      observer_.has_reached_peers(sample_sessions(), host_.get_thread_metrics().last_pause_end, now);
  if (recovery_->has_reached_peers) next_status_time_ = now;
  recovery_->next_step_time = now + recovery_->poll_interval;
  recovery_->poll_interval = std::min(recovery_->poll_interval * 5 / 4, kMaxReachPollInterval);
}

void Agent::continue_connection_wait(TimePoint now) {
  connection_wait_.check_sessions(sample_sessions(), map_, now);
  if (connection_wait_.is_waiting()) return;
  if (has_probe_flag_) {
    probe_reporter_.repeat_report(now);
  } else if (has_reported_connecting_) {
    schedule_urgent_status({}, now);
  }
}

void Agent::set_state(MemberState state) {
  if (std::exchange(state_, state) != state) host_.report_state(state);
}

void Agent::boot_again(TimePoint now) {
  if (state_ != MemberState::retired || is_shutting_down_) return;
  is_boot_automatic_ = should_boot_again_ = false;
  start_boot(now);
}

void Agent::set_address(const Address& address, TimePoint now) {
  if (std::exchange(config_.address, address) != address) next_status_time_ = now;
}

void Agent::announce_shutdown(TimePoint now) {
  is_shutting_down_ = true;
  recovery_.reset();
  next_status_time_ = now;
}

// The monitors take a closed connection as a sign of a crash until the next status arrives.
void Agent::handle_connection_change(const std::string& monitor_name, bool is_connected, TimePoint now) {
  if (is_connected) {
    connected_monitors_.insert(monitor_name);
    probe_reporter_.repeat_report(now);
  } else if (connected_monitors_.erase(monitor_name) > 0) {
    schedule_urgent_status({}, now + 2 * map::kLateDeliveryInterval);
  }
  subscriber_.handle_connection_change(monitor_name, is_connected, now);
}

void Agent::handle_refused_dial(std::string_view peer_name, Incarnation peer_incarnation, TimePoint now) {
  if (!observer_.handle_refused_dial(peer_name, peer_incarnation)) return;
  schedule_urgent_status(map::kRefusalStatusInterval, now);
  probe_reporter_.handle_refused_dial(peer_name, now);
  refusal_repeats_.push_back({now + map::kRefusalRepeatDelay, std::string(peer_name)});
}

// Returns whether a status is due. After most crashes the peer is already down, so none is.
bool Agent::poll_refusal_repeats(TimePoint now) {
  if (refusal_repeats_.empty() || now < refusal_repeats_.front().time) return false;
  bool is_status_due = false;
  while (!refusal_repeats_.empty() && refusal_repeats_.front().time <= now + map::kRefusalStatusInterval) {
    is_status_due |= observer_.is_up_and_refusing(refusal_repeats_.front().peer_name);
    refusal_repeats_.pop_front();
  }
  return is_status_due;
}

void Agent::handle_peer_connection(std::string_view peer_name, TimePoint now) {
  probe_reporter_.handle_peer_connection(peer_name, now);
  connection_wait_.record_connection(now);
  if (observer_.handle_connection(peer_name)) schedule_urgent_status(map::kRecoveryStatusInterval, now);
}

void Agent::handle_closed_session(ClosedSession session, TimePoint now) {
  if (state_ == MemberState::up || state_ == MemberState::down)
    observer_.handle_closed_session(std::move(session), now);
}

TimePoint Agent::get_urgent_status_time() const {
  if (!observer_.get_address_checker().get_crash_checker().has_new_result()) return urgent_status_time_;
  return std::min(urgent_status_time_, last_urgent_status_time_ + map::kRefusalStatusInterval);
}

void Agent::schedule_urgent_status(Duration min_interval, TimePoint now) {
  urgent_status_time_ = std::min(urgent_status_time_, std::max(now, last_urgent_status_time_ + min_interval));
}

void Agent::handle_timeout(TimePoint now) {
  const Duration lateness = now - next_status_time_;
  if (subscriber_.poll_monitor_change(now)) next_status_time_ = now;
  if (recovery_ && !recovery_->has_reached_peers && now >= recovery_->next_step_time) continue_recovery(now);
  // The leader can defer a mark-up for as long as the fault lasts, so the wait restarts with each request.
  if (recovery_ && recovery_->has_reached_peers && recovery_->is_suspected && now >= next_status_time_)
    connection_wait_.start_after_outage(now);
  if (now >= connection_wait_.get_next_deadline()) continue_connection_wait(now);
  for (const auto& [name, result, has_route] : get_address_checker().take_inquiry_results()) {
    const map::MapEntry* entry = map_.find_entry(name);
    if (result == ProbeResult::reached || has_route || (entry != nullptr && entry->host == config_.host))
      probe_reporter_.handle_neighbor_result(name, result, now);
  }
  if (now >= probe_reporter_.get_next_deadline()) send_probe_report(now);
  const bool is_repeat_due = poll_refusal_repeats(now);
  const bool is_urgent = now >= get_urgent_status_time();
  if (now >= next_status_time_) {
    follow_own_entry(now);
    next_status_time_ = get_next_periodic_time(config_.boot_nonce, now);
    // Also during the boot, so that the first status after it already reports the shortage of a cold start.
    overload_detector_.record_status(lateness, host_.read_run_queue_wait(), host_.read_run_time(),
                                     host_.get_thread_metrics(), now);
    if (state_ == MemberState::up || state_ == MemberState::down) measure_health(now);
  } else if (!is_urgent && !is_repeat_due) {
    return;
  }
  send_status(is_urgent, now);
}

TimePoint Agent::get_next_deadline() const {
  if (observer_.get_address_checker().has_inquiry_results()) return {};
  const TimePoint deadline =
      std::min({next_status_time_, get_urgent_status_time(), subscriber_.get_next_deadline(),
                connection_wait_.get_next_deadline(), probe_reporter_.get_next_deadline(),
                refusal_repeats_.empty() ? TimePoint::max() : refusal_repeats_.front().time});
  return recovery_ && !recovery_->has_reached_peers ? std::min(deadline, recovery_->next_step_time)
                                                    : deadline;
}

DaemonStatus::Request Agent::get_request() const {
  if (is_shutting_down_) return DaemonStatus::MARK_DOWN;
  if (is_incarnation_ended_ || config_.address.ip.empty()) return DaemonStatus::NONE;
  if (state_ == MemberState::booting) return DaemonStatus::BOOT;
  return recovery_ && recovery_->has_reached_peers ? DaemonStatus::MARK_UP : DaemonStatus::NONE;
}

const std::vector<SessionStatus>& Agent::sample_sessions(std::span<const std::string> timed_peers) {
  host_.update_sessions(timed_peers, sessions_);
  return sessions_;
}

void Agent::measure_health(TimePoint now) {
  const MessengerMetrics metrics = host_.get_thread_metrics();
  const std::vector<SessionStatus>& sessions = sample_sessions(observer_.list_timed_peers());
  for (const auto& [peer, is_observed] : observer_.measure_paths(sessions, metrics.last_pause_end, now))
    host_.set_closely_observed(peer->name, is_observed);

  measure_responses(sessions, metrics.dispatch_stall, now);
  probe_reporter_.check_dials(sessions, now);
  const Duration delivery_stall = stall_tracker_.measure_stall(sessions, now);
  std::erase_if(queued_peers_, [&](const auto& peer) { return now - peer.second >= kQueuedPeerLifetime; });
  for (const SessionStatus& session : sessions) {
    if (session.delivery_stall >= kMinQueuedTime && map_.find_entry(session.peer_name) != nullptr)
      queued_peers_[session.peer_name] = now;
  }
  stall_cause_.reset();
  if (metrics.dispatch_stall >= config_.stall_threshold) {
    stall_cause_ = map::proto::HANDLER;
  } else if (delivery_stall >= config_.stall_threshold) {
    stall_cause_ = map::proto::DELIVERY;
  }
}

void Agent::measure_responses(const std::vector<SessionStatus>& sessions, Duration dispatch_stall,
                              TimePoint now) {
  // An early status would have too few samples.
  if (now - response_sample_time_ < map::kStatusInterval * 3 / 4) return;
  response_sample_time_ = now;
  std::uint64_t count = 0;
  for (const SessionStatus& session : sessions) count += session.messages_delivered;
  // The end of a session lowers the sum.
  const std::uint64_t previous_count = std::exchange(delivered_count_, count);
  if (count == previous_count) return;
  const std::vector<session::PeerResponseSample> samples = host_.take_response_samples();
  // A blocked handler is no slowness, also while other threads deliver. The flag needs this report.
  if (dispatch_stall >= map::kStatusInterval) return;
  response_report_ =
      make_response_report(samples, count - std::min(count, previous_count), host_.get_probe_timeout());
  response_report_->set_stall_threshold_ms(
      static_cast<std::uint64_t>(config_.stall_threshold / std::chrono::milliseconds(1)));
}

void Agent::send_probe_report(TimePoint now) {
  const map::MapEntry* entry = map_.find_entry(config_.name);
  if (state_ != MemberState::up) return probe_reporter_.cancel_report();
  probe_reporter_.retain_refusals(
      [this](const std::string& name) { return observer_.is_up_and_refusing(name); });
  // The unanswered calls may have ended without a reply, or have been confirmed to wait for an event.
  if (host_.is_hung() &&
      std::ranges::none_of(sample_sessions(), std::identity(), &SessionStatus::inbox_bytes))
    host_.end_hang();
  probe_reporter_.send_report({entry, peer_count_, connection_wait_.is_waiting(), host_.is_hung()}, now);
}

void Agent::send_status(bool is_urgent, TimePoint now) {
  map::proto::MapMessage body;
  DaemonStatus& status = *body.mutable_status();
  if (is_urgent) {
    last_urgent_status_time_ = now;
    urgent_status_time_ = TimePoint::max();
  }
  if (state_ == MemberState::up || state_ == MemberState::down) {
    observer_.add_reports(status, now);
    peer_count_ = status.peer_count();
    if (response_report_) *status.mutable_response_report() = *std::exchange(response_report_, std::nullopt);
    status.set_probe_timeout_ms(
        static_cast<std::uint32_t>(host_.get_probe_timeout() / std::chrono::milliseconds(1)));
    for (const BadPath& path : host_.list_bad_paths()) {
      map::proto::BadPathReport& report = *status.add_bad_paths();
      report.set_peer_name(path.peer_name);
      report.set_replacement_count(static_cast<std::uint32_t>(path.replacement_count));
    }
    status.set_is_overloaded(overload_detector_.is_overloaded(now));
    status.set_is_on_time(!overload_detector_.is_starved(now));
    for (const auto& [name, time] : queued_peers_) status.add_queued_peers(name);
    status.set_is_stalled(stall_cause_.has_value());
    status.set_stall_cause(stall_cause_.value_or(map::proto::HANDLER));
  }
  get_address_checker().get_crash_checker().add_reports(status, now);
  status.set_checks_own_addresses(true);
  status.set_supports_flags(true);
  has_reported_connecting_ = connection_wait_.is_waiting();
  status.set_is_connecting(has_reported_connecting_);
  status.set_is_urgent(is_urgent);
  status.set_name(config_.name);
  status.set_incarnation(config_.incarnation.value);
  status.set_boot_nonce(config_.boot_nonce);
  status.set_boot_age_ms(static_cast<std::uint64_t>(std::max(now - boot_start_time_, Duration()) /
                                                    std::chrono::milliseconds(1)));
  status.set_sequence(++status_sequence_);
  status.set_map_epoch(map_.get_epoch().value);
  status.set_request(get_request());
  const bool is_boot = status.request() == DaemonStatus::BOOT;
  if (is_boot) {
    status.set_host(config_.host);
    status.set_stored_incarnation(config_.stored_incarnation.value);
    *status.mutable_metadata() = map::encode_metadata(describe_self(config_));
  }
  const map::MapEntry* own_entry = map_.find_entry(config_.name);
  if (is_boot || (own_entry != nullptr && own_entry->address != config_.address)) {
    status.set_ip(config_.address.ip);
    status.set_port(config_.address.port);
  }
  subscriber_.send_message(std::move(body), now);
}

}  // namespace seqlink::cluster
