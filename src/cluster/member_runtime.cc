#include "cluster/member_runtime.h"

#include <algorithm>
#include <random>

#include "client/protocol.h"
#include "cluster/session_report.h"
#include "common/log.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "map/session_query.h"
#include "transport/socket_limits.h"

namespace seqlink::cluster {
namespace {

constexpr Duration kShutdownAnnouncementTimeout = std::chrono::milliseconds(500);
// 200 peers, each with its old and its new connection during a rebind.
constexpr std::uint64_t kExpectedConnectionCount = 400;
constexpr Duration kFirstDialCheckDelay = std::chrono::milliseconds(50);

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
    : config_(std::move(config)), cluster_handlers_(std::move(cluster_handlers)) {}

MemberRuntime::~MemberRuntime() { shutdown(); }

Result<void> MemberRuntime::start(Handlers handlers) {
  transport::warn_about_low_limits(kExpectedConnectionCount);
  MessengerConfig messenger_config = config_.messenger;
  messenger_config.supersede_policy = SupersedePolicy::monitors;
  auto messenger =
      Messenger::create(std::move(messenger_config), wrap_application_handlers(std::move(handlers)));
  SEQLINK_RETURN_IF_ERROR(messenger);
  messenger_ = std::move(*messenger);
  SEQLINK_RETURN_IF_ERROR(create_monitor_messenger());
  if (config_.metrics_address) {
    auto server = metrics::MetricsServer::create(*config_.metrics_address, *messenger_,
                                                 [this] { return collect_metrics(); });
    SEQLINK_RETURN_IF_ERROR(server);
    metrics_server_ = std::move(*server);
  }
  config::start_config_reload(
      *monitor_messenger_, config_.source, {.on_credentials_change = [this](const Credentials& credentials) {
        if (const auto result = messenger_->replace_credentials(credentials); !result) {
          SEQLINK_LOG(error, "keeping the old credentials: {}", result.error().message);
        }
      }});
  is_started_ = true;
  monitor_messenger_->post_task([this] { start_agent(); });
  return {};
}

void MemberRuntime::shutdown() {
  std::unique_lock lock(mutex_);
  const bool should_announce = !std::exchange(is_shutting_down_, true) && state_ == MemberState::up;
  lock.unlock();
  state_changed_.notify_all();
  if (should_announce) {
    monitor_messenger_->post_task([this] {
      agent_->announce_shutdown(Clock::now());
      run_agent();
    });
    lock.lock();
    state_changed_.wait_for(lock, kShutdownAnnouncementTimeout, [&] { return state_ != MemberState::up; });
    lock.unlock();
  }
  if (monitor_messenger_) monitor_messenger_->shutdown();
  if (messenger_) messenger_->shutdown();
}

Handlers MemberRuntime::wrap_application_handlers(Handlers handlers) {
  handlers.on_message = [this, on_message = std::move(handlers.on_message)](Delivery& delivery) {
    if (is_admin_session(delivery.session)) [[unlikely]] {
      answer_session_query(delivery);
    } else if (on_message) {
      on_message(delivery);
    } else {
      std::ignore =
          delivery.defer_confirmation();  // Resets the session, as a messenger without on_message does.
    }
  };
  hide_admin_sessions(handlers.on_reset);
  hide_admin_sessions(handlers.on_writable);
  hide_admin_sessions(handlers.on_connection_change);
  return handlers;
}

Result<void> MemberRuntime::create_monitor_messenger() {
  const MessengerConfig& base = config_.messenger;
  auto messenger = Messenger::create(
      {.name = base.name,
       .credentials = base.credentials,
       .listen_address = {base.listen_address.ip, 0},
       .peer_addresses = config_.monitors,
       .is_client = true,
       .security = base.security},
      {.on_message = [this](Delivery& delivery) { handle_monitor_message(delivery); },
       .on_reset = [this](const Session& session,
                          ResetNotice&) { handle_monitor_connection(session, false); },
       .on_connection_change =
           [this](const Session& session, const ConnectionChange& change) {
             handle_monitor_connection(session, change.state != ConnectionState::disconnected);
           }});
  SEQLINK_RETURN_IF_ERROR(messenger);
  monitor_messenger_ = std::move(*messenger);
  return {};
}

void MemberRuntime::answer_session_query(const Delivery& delivery) const {
  if (!is_started_ || !map::is_session_query_message(delivery.message)) {
    SEQLINK_LOG(warning, "closing the session with {}: expected a session query after start-up",
                delivery.session.get_peer_name());
    delivery.session.close();
    return;
  }
  map::proto::SessionReport report = make_session_report(*messenger_);
  {
    const std::lock_guard lock(mutex_);
    report.set_member_state(std::string(to_string(state_)));
    report.set_map_epoch(map_.get_epoch().value);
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
           static_cast<double>(map_.get_epoch().value)},
          {"seqlink_cluster_mark_downs_total", "Times that the daemon saw itself marked down.",
           MetricType::counter, static_cast<double>(mark_down_count_)},
          {"seqlink_cluster_retirements_total", "Incarnations of this process that have ended.",
           MetricType::counter, static_cast<double>(retirement_count_)}};
}

void MemberRuntime::start_agent() {
  std::random_device random_device;
  AgentConfig agent_config{.name = config_.messenger.name,
                           .host = config_.host,
                           .address = {config_.advertised_ip, messenger_->get_listen_address().port},
                           .incarnation = messenger_->get_incarnation(),
                           .boot_nonce = std::uniform_int_distribution<std::uint64_t>()(random_device),
                           .boot_after_down_timeout = config_.boot_after_down_timeout,
                           .stall_threshold = config_.stall_threshold};
  for (const auto& [name, address] : config_.monitors) agent_config.monitor_names.push_back(name);
  // With one order for all, every daemon of a failed monitor would move to the same next one.
  std::ranges::shuffle(agent_config.monitor_names, random_device);
  agent_.emplace(std::move(agent_config), static_cast<AgentHost&>(*this), Clock::now());
  run_agent();
}

void MemberRuntime::handle_monitor_message(const Delivery& delivery) {
  if (map::is_map_message(delivery.message)) {
    agent_->handle_message(delivery.session.get_peer_name(), delivery.message, Clock::now());
    run_agent();
  } else if (const auto result = client::apply_monitor_addresses(*monitor_messenger_, delivery.message);
             !result) {
    SEQLINK_LOG(warning, "ignoring a message from {}: {}", delivery.session.get_peer_name(),
                result.error().message);
  }
}

void MemberRuntime::handle_monitor_connection(const Session& session, bool is_connected) {
  const auto found = monitor_sessions_.find(session.get_peer_name());
  if (found == monitor_sessions_.end() || found->second != session) return;
  agent_->handle_connection_change(session.get_peer_name(), is_connected, Clock::now());
  run_agent();
}

void MemberRuntime::run_agent() {
  if (const TimePoint now = Clock::now(); now >= agent_->get_next_deadline()) agent_->handle_timeout(now);
  const TimePoint deadline = agent_->get_next_deadline();
  if (!timer_times_.empty() && *timer_times_.begin() <= deadline) return;
  timer_times_.insert(deadline);
  monitor_messenger_->schedule_task(deadline, [this, deadline] {
    timer_times_.erase(deadline);
    run_agent();
  });
}

void MemberRuntime::send_to_monitor(const std::string& monitor_name, const Message& message) {
  const auto session = monitor_messenger_->open_session(monitor_name);
  if (!session) return;  // The messenger is shutting down.
  if (std::exchange(monitor_sessions_[monitor_name], *session) != *session) {
    // A failed dial is not a connection change, and the agent would wait for its silence timeout.
    monitor_messenger_->schedule_task(Clock::now() + kFirstDialCheckDelay, [this, session = *session] {
      const SessionStatus status = session.get_status();
      if (status.connection.connection_count == 0 && !status.last_connection_error.empty())
        handle_monitor_connection(session, false);
    });
  }
  const SessionStatus status = session->get_status();
  if (status.connection.state == ConnectionState::disconnected && status.queued_messages > 0) return;
  // The next status replaces a refused one.
  static_cast<void>(session->send(message));
}

void MemberRuntime::close_monitor_session(const std::string& monitor_name) {
  if (const auto node = monitor_sessions_.extract(monitor_name)) node.mapped().close();
}

Result<MapChanges> MemberRuntime::apply_map_update(const map::proto::MapUpdate& update) {
  const std::lock_guard lock(mutex_);
  return map_.apply_update(update);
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

// The entries are copied, because map_ may be at a later epoch when the handler runs.
void MemberRuntime::report_map_changes(const MapChanges& changes) {
  if (!cluster_handlers_.on_map_change || changes.empty()) return;
  std::unique_lock lock(mutex_);
  const bool is_task_posted = !unreported_changes_.empty();
  for (const map::MapEntry* entry : changes) {
    unreported_changes_.insert_or_assign(unreported_changes_.end(), entry->name, *entry);
    if (entry->name == config_.messenger.name) reported_own_entry_ = *entry;
  }
  reported_epoch_ = map_.get_epoch();
  lock.unlock();
  if (!is_task_posted) messenger_->post_task([this] { dispatch_map_changes(); });
}

void MemberRuntime::dispatch_map_changes() {
  std::unique_lock lock(mutex_);
  DaemonList changes{.epoch = reported_epoch_};
  auto entries = std::exchange(unreported_changes_, {});
  lock.unlock();
  changes.daemons.reserve(entries.size());
  for (auto& [name, entry] : entries) changes.daemons.push_back(std::move(entry));
  cluster_handlers_.on_map_change(changes);
}

template <typename Handler, typename Argument>
void MemberRuntime::post_notice(const Handler& handler, const Argument& argument) {
  if (!handler) return;
  messenger_->post_task([this, &handler, argument, epoch = map_.get_epoch()] {
    handler(argument);
    // An earlier task may have reported a later state of this daemon, and the latest state must come last.
    std::unique_lock lock(mutex_);
    if (reported_own_entry_.changed_epoch <= epoch) return;
    const bool is_task_posted = !unreported_changes_.empty();
    unreported_changes_.insert_or_assign(config_.messenger.name, reported_own_entry_);
    lock.unlock();
    if (!is_task_posted) messenger_->post_task([this] { dispatch_map_changes(); });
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
