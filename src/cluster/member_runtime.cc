#include "cluster/member_runtime.h"

#include <algorithm>
#include <random>

#include "cluster/advertised_ip.h"
#include "cluster/session_report.h"
#include "common/deadline.h"
#include "common/log.h"
#include "common/result.h"
#include "map/session_query.h"
#include "messenger/probe_access.h"
#include "transport/socket_limits.h"

namespace seqlink::cluster {
namespace {

constexpr Duration kIncarnationWriteTimeout = std::chrono::milliseconds(500);
// 200 peers, each with its old and its new connection during a rebind.
constexpr std::uint64_t kExpectedConnectionCount = 400;
// Exceeds the header, the frame and the record of a message.
constexpr std::size_t kMaxFramingBytes = 256;
// Below the status interval, so that the check runs with each status and needs no timer.
constexpr Duration kAddressCheckInterval = std::chrono::milliseconds(900);
constexpr Duration kBootWarningInterval = std::chrono::seconds(15);

ProcessConfig make_process_config(const ClusterConfig& config) {
  ProcessConfig process_config = config.source;
  process_config.messenger = config.messenger;
  process_config.messenger.peer_addresses = config.monitors;
  return process_config;
}

bool is_admin_session(const Session& session) {
  return session.get_peer_name().starts_with(map::kAdminPrefix);
}

template <typename... Arguments>
void hide_admin_sessions(std::function<void(const Session&, Arguments...)>& handler) {
  if (!handler) return;
  handler = [inner = std::move(handler)](const Session& session, Arguments... arguments) {
    if (!is_admin_session(session)) inner(session, arguments...);
  };
}

}  // namespace

MemberRuntime::MemberRuntime(ClusterConfig config, ClusterHandlers cluster_handlers)
    : MapRuntime(make_process_config(config), std::move(cluster_handlers.on_map_change)),
      config_(std::move(config)),
      cluster_handlers_(std::move(cluster_handlers)),
      prober_(config_.messenger.listen_address.ip, get_revoked_keys(), [this](const std::string& name) {
        return detail::ProbeAccess::find_session(*messenger_, name);
      }) {}

MemberRuntime::~MemberRuntime() { shutdown(); }

Result<void> MemberRuntime::start(Handlers handlers) {
  transport::warn_about_low_limits(kExpectedConnectionCount);
  SEQLINK_RETURN_IF_ERROR(
      start_application_messenger(config_.messenger, wrap_application_handlers(std::move(handlers))));
  messenger_->set_published_port(messenger_->get_listen_address().port);
  if (config_.client_address) {
    auto address = messenger_->add_listener(*config_.client_address);
    SEQLINK_RETURN_IF_ERROR(address);
    client_address_ = std::move(*address);
  }
  if (config_.metrics_address) {
    auto server = metrics::MetricsServer::create(*config_.metrics_address, *messenger_,
                                                 [this] { return collect_metrics(); });
    SEQLINK_RETURN_IF_ERROR(server);
    metrics_server_ = std::move(*server);
  }
  SEQLINK_RETURN_IF_ERROR(start_monitor_messenger());
  detail::ProbeAccess::enable_tick_skipping(*monitor_messenger_);
  is_started_ = true;
  return {};
}

// The drain precedes stop_messengers, which makes is_fenced true for every client.
void MemberRuntime::shutdown() {
  std::unique_lock lock(mutex_);
  const bool is_first_call = !std::exchange(is_shutting_down_, true);
  lock.unlock();
  state_changed_.notify_all();
  if (is_started_) {
    const TimePoint deadline = make_deadline(config_.drain_timeout);
    detail::Runtime& runtime = detail::ProbeAccess::get_runtime(*messenger_);
    detail::ServingWait wait(runtime);
    const MapEpoch epoch =
        is_first_call ? announce_shutdown(wait, make_deadline(config_.drain_timeout / 2)) : MapEpoch();
    // A drain would wait for the calling handler.
    if (!detail::ServingWait::is_in_handler() && !is_first_call) {
      wait.wait_until([this] { return is_drain_finished_.load(); }, deadline);
    } else if (!detail::ServingWait::is_in_handler()) {
      const std::size_t session_count = drain_.drain_sessions(
          runtime, wait, epoch, std::bind_front(&MemberRuntime::is_peer_responsive, this), deadline);
      if (session_count > 0) {
        SEQLINK_LOG(warning, "{} closes {} sessions with unfinished work after its drain_timeout of {} ms",
                    config_.messenger.name, session_count,
                    config_.drain_timeout / std::chrono::milliseconds(1));
      }
    }
  }
  is_drain_finished_ = true;
  monitor_client_.close_client();  // The messenger waits for its handlers, which may wait for the store.
  stop_messengers();
}

MapEpoch MemberRuntime::announce_shutdown(detail::ServingWait& wait, TimePoint deadline) {
  const auto is_member = [this] {
    const MemberState state = get_state();
    return state == MemberState::up || state == MemberState::down;
  };
  if (!is_member()) return {};
  post_protocol_task([this] { agent_->announce_shutdown(Clock::now()); });
  const auto is_announced = [&] {
    const std::optional<DaemonInfo> entry = find_daemon(config_.messenger.name);
    return !is_member() || (entry && entry->cause == StateCause::shutdown);
  };
  return wait.wait_until(is_announced, deadline) ? get_map_epoch() : MapEpoch();
}

// The daemons of a host shut down together, and each finishes the calls of the others.
bool MemberRuntime::is_peer_responsive(const std::string& peer_name) const {
  if (get_peer_role(peer_name) == PeerRole::admin) return false;
  const std::optional<DaemonInfo> peer = find_daemon(peer_name);
  if (!peer) return true;
  if (peer->state == DaemonState::up) return !peer->is_unresponsive || map::is_connecting(*peer);
  return peer->cause == StateCause::shutdown || peer->cause == StateCause::hold ||
         peer->cause == StateCause::administrator;
}

Result<void> MemberRuntime::wait_until_joined(Duration timeout) const {
  const std::string& name = config_.messenger.name;
  std::unique_lock lock(mutex_);
  state_changed_.wait_until(lock, make_deadline(timeout),
                            [&] { return state_ != MemberState::booting || is_shutting_down_; });
  if (is_shutting_down_) return make_error(ErrorCode::shutting_down, name + " is shutting down");
  if (state_ == MemberState::retired)
    return make_error(ErrorCode::unavailable, name + " is retired, and waits for boot_again");
  if (state_ != MemberState::booting) return {};
  lock.unlock();
  return make_error(ErrorCode::timed_out,
                    fmt::format("the boot of {} was not committed within {} ms{}", name,
                                timeout / std::chrono::milliseconds(1), describe_boot_wait()));
}

MemberState MemberRuntime::get_state() const {
  const std::lock_guard lock(mutex_);
  return state_;
}

void MemberRuntime::boot_again() {
  {
    // The state changes here, so that a wait_until_joined that follows waits for the new boot.
    const std::lock_guard lock(mutex_);
    if (state_ != MemberState::retired) return;
    state_ = MemberState::booting;
  }
  post_protocol_task([this] { agent_->boot_again(Clock::now()); });
}

Result<Address> MemberRuntime::rebind() {
  const auto port = rebind_listener();
  SEQLINK_RETURN_IF_ERROR(port);
  // The task reads the port again, so that the last of several concurrent calls wins.
  post_protocol_task([this] { update_address(Clock::now()); });
  const std::lock_guard lock(mutex_);
  return Address{advertised_ip_, *port};
}

Handlers MemberRuntime::wrap_application_handlers(Handlers handlers) {
  handlers.on_message = [this, on_message = std::move(handlers.on_message)](Delivery& delivery) {
    if (is_admin_session(delivery.session)) [[unlikely]] {
      answer_session_query(delivery);
    } else if (on_message) {
      if (drain_.admit_delivery(delivery)) on_message(delivery);
    } else {
      std::ignore =
          delivery.defer_confirmation();  // Resets the session, as a messenger without on_message does.
    }
  };
  handlers.on_reset = [this, inner = std::move(handlers.on_reset)](const Session& session,
                                                                   ResetNotice& notice) {
    record_closed_session(session, notice);
    if (inner) inner(session, notice);
  };
  hide_admin_sessions(handlers.on_reset);
  hide_admin_sessions(handlers.on_writable);
  handlers.on_connection_change = [this, inner = std::move(handlers.on_connection_change)](
                                      const Session& session, const ConnectionChange& change) {
    handle_peer_connection(session, change);
    if (inner && !is_admin_session(session)) inner(session, change);
  };
  return handlers;
}

// An ordinary reconnect does not wake the agent, nor does the refusal of a peer that is already down.
void MemberRuntime::handle_peer_connection(const Session& session, const ConnectionChange& change) {
  const bool is_connected = change.state != ConnectionState::disconnected;
  const AwaitedPeers awaited = awaited_peers_;
  const bool is_relevant_if_up = change.is_dial_refused || (is_connected && awaited.has_up_peer);
  const bool is_relevant_if_down = is_connected && awaited.has_down_peer;
  if ((!is_relevant_if_up && !is_relevant_if_down) || !is_started_) return;
  PeerEvent event{session.get_peer_name(),
                  change.is_dial_refused ? session.get_status().peer_incarnation : Incarnation(),
                  change.is_dial_refused};
  {
    const std::lock_guard lock(mutex_);
    const map::MapEntry* peer = get_map().find_entry(event.peer_name);
    if (peer == nullptr || !(peer->state == DaemonState::up ? is_relevant_if_up : is_relevant_if_down))
      return;
    peer_events_.push_back(std::move(event));
    if (peer_events_.size() > 1) return;
  }
  post_protocol_task([this] { pass_peer_events(); });
}

// The agent's next status takes these, so a close does not wake it.
void MemberRuntime::record_closed_session(const Session& session, const ResetNotice& notice) {
  if (notice.reason != ResetReason::local_close && notice.reason != ResetReason::peer_closed &&
      notice.reason != ResetReason::session_timeout)
    return;
  std::optional<std::size_t> message_bytes;
  for (const ResetNotice::ChannelNotice& channel : notice.channels) {
    for (const UnconfirmedMessage& unconfirmed : channel.unconfirmed) {
      message_bytes = message_bytes.value_or(0) + unconfirmed.message.payload.size() +
                      unconfirmed.message.metadata.size() + kMaxFramingBytes;
    }
  }
  if (!message_bytes || get_peer_role(session.get_peer_name()) != PeerRole::daemon) return;
  SessionStatus status = session.get_status();
  const std::lock_guard lock(mutex_);
  if (get_map().find_entry(session.get_peer_name()) == nullptr) return;
  ClosedSession& closed = closed_sessions_[session.get_peer_name()];
  closed = {std::move(status), std::max(closed.message_bytes, *message_bytes)};
}

void MemberRuntime::pass_closed_sessions(TimePoint now) {
  std::unique_lock lock(mutex_);
  auto closed_sessions = std::exchange(closed_sessions_, {});
  lock.unlock();
  for (auto& [peer_name, session] : closed_sessions) agent_->handle_closed_session(std::move(session), now);
}

void MemberRuntime::pass_peer_events() {
  std::unique_lock lock(mutex_);
  const std::vector<PeerEvent> events = std::exchange(peer_events_, {});
  lock.unlock();
  const TimePoint now = Clock::now();
  for (const PeerEvent& event : events) {
    if (event.is_dial_refused) {
      agent_->handle_refused_dial(event.peer_name, event.peer_incarnation, now);
    } else {
      agent_->handle_peer_connection(event.peer_name, now);
    }
  }
}

void MemberRuntime::handle_quota_update(const std::string& encoded) {
  std::optional<TenantLimitTable> table = quotas_.apply_update(encoded);
  if (!table) return;
  if (const Result<void> result = messenger_->set_tenant_limits(std::move(*table)); !result)
    SEQLINK_LOG(error, "keeping the old tenant limits: {}", result.error().message);
}

void MemberRuntime::answer_session_query(const Delivery& delivery) const {
  if (!is_started_ || !map::is_session_query_message(delivery.message)) {
    SEQLINK_LOG(warning, "closing the session with {}: expected a session query after start-up",
                delivery.session.get_peer_name());
    delivery.session.close();
    return;
  }
  map::proto::SessionReport report =
      delivery.message.payload.get_text() == map::kSlowCallQueryPayload
          ? make_slow_call_report(*messenger_, config_.messenger.slow_call_threshold)
          : make_session_report(*messenger_);
  {
    const std::lock_guard lock(mutex_);
    report.set_member_state(std::string(to_string(state_)));
    report.set_map_epoch(get_map().get_epoch().value);
  }
  const Message reply = map::make_session_query_message(Payload::adopt_string(report.SerializeAsString()));
  if (const auto sequence = delivery.session.send(reply); !sequence) {
    SEQLINK_LOG(warning, "cannot answer the session query of {}: {}", delivery.session.get_peer_name(),
                to_string(sequence.error()));
    delivery.session.close();
  }
}

std::vector<metrics::Metric> MemberRuntime::collect_metrics() const {
  using metrics::MetricType;
  const std::lock_guard lock(mutex_);
  return {{"seqlink_cluster_up", "1 if the daemon's map shows it up.", MetricType::gauge,
           state_ == MemberState::up ? 1.0 : 0.0},
          {"seqlink_cluster_map_epoch", "The epoch of the daemon's map.", MetricType::gauge,
           static_cast<double>(get_map().get_epoch().value)},
          {"seqlink_cluster_mark_downs_total", "Times that the daemon saw itself marked down.",
           MetricType::counter, static_cast<double>(mark_down_count_)},
          {"seqlink_cluster_retirements_total", "Incarnations of this process that have ended.",
           MetricType::counter, static_cast<double>(retirement_count_)}};
}

std::vector<BadPath> MemberRuntime::list_bad_paths() const {
  std::vector<BadPath> paths = detail::ProbeAccess::list_bad_paths(*monitor_messenger_);
  std::ranges::move(detail::ProbeAccess::list_bad_paths(*messenger_), std::back_inserter(paths));
  paths.resize(std::min(paths.size(), BadPath::kMaxListedCount));
  return paths;
}

void MemberRuntime::start_protocol(const std::vector<std::string>& monitor_names,
                                   const std::string& cluster_id) {
  delay_reader_.emplace();
  std::random_device random_device;
  agent_.emplace(
      AgentConfig{.name = config_.messenger.name,
                  .host = config_.host,
                  .incarnation = messenger_->get_incarnation(),
                  .boot_nonce = std::uniform_int_distribution<std::uint64_t>()(random_device),
                  .monitor_names = monitor_names,
                  .boot_after_down_timeout = config_.boot_after_down_timeout,
                  .stall_threshold = config_.stall_threshold,
                  .cluster_id = cluster_id,
                  .labels = config_.labels,
                  .client_address = client_address_,
                  .stored_incarnation = detail::ProbeAccess::get_previous_incarnation(*messenger_)},
      static_cast<AgentHost&>(*this), Clock::now());
}

TimePoint MemberRuntime::run_timers(TimePoint now) {
  const auto get_deadline = [this] {
    return std::min(agent_->get_next_deadline(), prober_.get_next_deadline());
  };
  // A map update reaches every daemon at the same moment, so it must cause none of this work.
  if (now < get_deadline() && !advertised_ip_.empty() && !agent_->get_address_checker().has_probes())
    return get_deadline();
  if (now >= next_address_check_time_ || advertised_ip_.empty()) update_address(now);
  prober_.run_probes(agent_->get_address_checker(), *messenger_, now);
  if (now >= agent_->get_next_deadline()) {
    pass_closed_sessions(now);
    agent_->handle_timeout(now);
    awaited_peers_ = agent_->get_awaited_peers();
    prober_.run_probes(agent_->get_address_checker(), *messenger_, now);
  }
  warn_about_slow_boot(now);
  return get_deadline();
}

// The entry of an ended session has no peer_name, because it is no evidence about a path.
void MemberRuntime::update_sessions(std::span<const std::string> timed_peers,
                                    std::vector<SessionStatus>& sessions) {
  session_sampler_.update_sessions(detail::ProbeAccess::get_runtime(*messenger_), timed_peers, sessions);
  for (SessionStatus& ended_session : messenger_->list_unfinished_sessions())
    sessions.emplace_back(std::move(ended_session)).peer_name.clear();
}

bool MemberRuntime::is_hung() const { return detail::ProbeAccess::get_results(*messenger_).is_hung(); }

void MemberRuntime::end_hang() { detail::ProbeAccess::get_results(*messenger_).end_hang(); }

std::vector<session::PeerResponseSample> MemberRuntime::take_response_samples() {
  return detail::ProbeAccess::take_response_samples(*messenger_);
}

void MemberRuntime::warn_about_slow_boot(TimePoint now) {
  if (agent_->get_state() != MemberState::booting) return boot_warning_time_.reset();
  if (boot_warning_time_ && now < *boot_warning_time_) return;
  if (!std::exchange(boot_warning_time_, now + kBootWarningInterval)) return;
  SEQLINK_LOG(warning, "the boot of {} is not committed yet{}", config_.messenger.name, describe_boot_wait());
}

std::string MemberRuntime::describe_boot_wait() const {
  std::unique_lock lock(mutex_);
  const bool has_address = !advertised_ip_.empty();
  lock.unlock();
  return (has_address ? "" : "; it has no usable advertised_ip") + describe_monitor_sessions();
}

void MemberRuntime::handle_connection_change(const std::string& monitor_name, bool is_connected) {
  const TimePoint now = Clock::now();
  if (const auto address = is_connected ? find_resolved_address(monitor_name) : std::nullopt) {
    update_address(now);
    ip_selector_.record_connection(*address, advertised_ip_);
  }
  agent_->handle_connection_change(monitor_name, is_connected, now);
}

void MemberRuntime::update_address(TimePoint now) {
  next_address_check_time_ = now + kAddressCheckInterval;
  const auto ip = ip_selector_.choose_ip(config_.advertised_ip, advertised_ip_, list_monitor_addresses());
  if (!ip && ip.error().code == ErrorCode::invalid_argument)
    SEQLINK_LOG(error, "{} cannot boot: {}", config_.messenger.name, ip.error().message);
  if (ip && *ip != advertised_ip_) {
    if (!advertised_ip_.empty()) {
      SEQLINK_LOG(warning, "the address of {} has changed from {} to {}", config_.messenger.name,
                  advertised_ip_, *ip);
      // Connections from the old address would otherwise fail only at connection_timeout.
      monitor_messenger_->abort_connections();
      messenger_->abort_connections();
    }
    const std::lock_guard lock(mutex_);
    advertised_ip_ = *ip;
  }
  agent_->set_address({advertised_ip_, messenger_->get_listen_address().port}, now);
  // Without a quorum, peers never learn the port of a rebind.
  if (const map::MapEntry* entry = get_map().find_entry(config_.messenger.name);
      entry != nullptr && entry->incarnation == messenger_->get_incarnation())
    messenger_->set_published_port(entry->address.port);
}

// The short wait lets the application open its next sessions in on_reset and on_retired, as long as the disk
// works. After it, the incarnation ends without the disk, and the agent's next attempts collect the result.
Result<Incarnation> MemberRuntime::advance_incarnation(Incarnation floor, bool is_for_boot) {
  const bool is_new_write = !incarnation_write_;
  if (is_new_write) {
    incarnation_write_ = {
        .previous_incarnation = messenger_->get_incarnation(),
        .result = std::async([=, this] { return messenger_->advance_incarnation(floor, is_for_boot); })};
  }
  IncarnationWrite& write = *incarnation_write_;
  const bool is_pending = write.result.wait_for(is_new_write ? kIncarnationWriteTimeout : Duration()) ==
                          std::future_status::timeout;
  if (!is_for_boot && (is_pending || !is_new_write)) {
    messenger_->end_incarnation();
    write.is_result_ended = messenger_->get_incarnation() != write.previous_incarnation;
  }
  if (is_pending) {
    return make_error(ErrorCode::timed_out,
                      fmt::format("the write of the incarnation file has taken over {} ms",
                                  kIncarnationWriteTimeout / std::chrono::milliseconds(1)));
  }
  Result<Incarnation> incarnation = write.result.get();
  const bool is_result_ended = write.is_result_ended;
  incarnation_write_.reset();
  if (!incarnation) messenger_->end_incarnation();
  if (incarnation && is_result_ended)
    return make_error(ErrorCode::unavailable, "it has ended during its write");
  return incarnation;
}

std::optional<Duration> MemberRuntime::read_run_queue_wait() const {
  const RunQueueDelay delay = delay_reader_->read_delay();
  return delay.wait_count > 0 ? std::optional(delay.wait_time) : std::nullopt;
}

Result<std::uint16_t> MemberRuntime::rebind_listener() {
  const auto get_port = [](const Address& address) { return address.port; };
  const auto [first, last] = config_.rebind_ports;
  if (first == 0) return messenger_->rebind().map(get_port);

  // The random start keeps the daemons of one host, which share the range, from trying the same ports.
  const unsigned port_count = last - first + 1U;
  const unsigned start_offset = std::random_device()() % port_count;
  std::string cause = "the daemon listens on the only port";
  for (unsigned attempt = 0; attempt < port_count; ++attempt) {
    const auto port = static_cast<std::uint16_t>(first + (start_offset + attempt) % port_count);
    if (port == messenger_->get_listen_address().port) continue;
    const auto address = messenger_->rebind(port);
    if (address) return address->port;
    cause = address.error().message;
  }
  return make_error(ErrorCode::io_error,
                    fmt::format("no port of rebind_ports [{}, {}] is free: {}", first, last, cause));
}

template <typename Handler, typename Argument>
void MemberRuntime::post_notice(const Handler& handler, const Argument& argument) {
  if (!handler) return;
  messenger_->post_task([this, &handler, argument, epoch = get_map().get_epoch()] {
    handler(argument);
    // An earlier task may have reported a later state of this daemon, and the latest state must come last.
    repeat_map_change(config_.messenger.name, epoch);
  });
}

void MemberRuntime::report_state(MemberState state) {
  const std::lock_guard lock(mutex_);
  state_ = state;
  state_changed_.notify_all();
}

void MemberRuntime::report_join(Incarnation incarnation) {
  post_notice(cluster_handlers_.on_joined, incarnation);
}

void MemberRuntime::report_mark_down(StateCause cause) {
  ++mark_down_count_;
  post_notice(cluster_handlers_.on_marked_down, cause);
}

void MemberRuntime::report_retirement(const RetirementNotice& notice) {
  ++retirement_count_;
  post_notice(cluster_handlers_.on_retired, notice);
}

}  // namespace seqlink::cluster
