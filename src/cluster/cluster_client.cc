#include "seqlink/cluster_client.h"

#include "client/monitor_client_state.h"
#include "cluster/map_runtime.h"
#include "common/allocation.h"
#include "common/log.h"
#include "common/result.h"
#include "map/timing.h"

namespace seqlink {
namespace cluster {
namespace {

void copy_limits_and_timeouts(const MessengerConfig& source, MessengerConfig& target) {
  target.send_queue_limit_bytes = source.send_queue_limit_bytes;
  target.inbox_limit_bytes = source.inbox_limit_bytes;
  target.max_message_bytes = source.max_message_bytes;
  target.channel_max_message_bytes = source.channel_max_message_bytes;
  target.handshake_timeout = source.handshake_timeout;
  target.connection_timeout = source.connection_timeout;
  target.session_timeout = source.session_timeout;
}

}  // namespace

class ClientRuntime final : public MapRuntime {
 public:
  ClientRuntime(ProcessConfig config, MapChangeHandler on_map_change, MonitorClientOptions monitor_options)
      : MapRuntime(std::move(config), std::move(on_map_change)), monitor_options_(monitor_options) {}
  ~ClientRuntime() override { shutdown(); }

  Result<void> start(MessengerConfig config, Handlers handlers) {
    config.peer_addresses.clear();
    application_config_ = config;
    SEQLINK_RETURN_IF_ERROR(start_application_messenger(std::move(config), std::move(handlers)));
    return start_monitor_messenger();
  }

  // The application's messenger waits for its handlers, so their waits for the map and the store end first.
  void shutdown() {
    if (router_) router_->close_router();
    stop_messengers();
  }

  [[nodiscard]] const std::shared_ptr<client::RequestRouter>& get_router() const { return router_; }

 private:
  // The router owns the messenger and its sessions, and configures it from a directory of its own.
  Result<std::shared_ptr<Messenger>> create_monitor_messenger(const ProcessConfig& config,
                                                              client::SubscriberHandlers handlers) override {
    ProcessConfig store_config = config;
    copy_limits_and_timeouts(*std::exchange(application_config_, {}), store_config.messenger);
    auto router = client::RequestRouter::create(store_config, monitor_options_, std::move(handlers));
    SEQLINK_RETURN_IF_ERROR(router);
    router_ = std::move(*router);
    return std::shared_ptr<Messenger>(router_, &router_->get_messenger());
  }
  void configure_monitor_messenger() override {}
  void handle_configured_monitors(const std::map<std::string, Address>& addresses) override {
    router_->apply_configured_monitors(addresses);
    MapRuntime::handle_configured_monitors(addresses);
  }
  Session hold_monitor_session(const std::string& name) override { return router_->hold_session(name); }
  void release_monitor_session(const Session& session) override {
    router_->release_session(session.get_peer_name());
  }

  void start_protocol(const std::vector<std::string>& monitor_names, const std::string& cluster_id) override {
    const auto home = std::ranges::find(monitor_names, router_->get_home_monitor());
    subscriber_.emplace(messenger_->get_name(), cluster_id, monitor_names,
                        static_cast<std::size_t>(home - monitor_names.begin()), *this);
    probe_reporter_.emplace(*this, *subscriber_);
  }

  MapSubscriber& get_subscriber() override { return *subscriber_; }
  ProbeReporter& get_probe_reporter() override { return *probe_reporter_; }

  void handle_map_message(const std::string& monitor_name, const Message& message) override {
    const MapSubscriber::Event event = subscriber_->handle_message(monitor_name, message, Clock::now());
    if (event.changes) handle_map_changes(*event.changes);
    while (const auto changes = subscriber_->apply_deferred_update()) handle_map_changes(*changes);
    // A cluster without daemons sends only heartbeats.
    if (event.heartbeat && event.heartbeat->epoch() == 0 && get_map().get_epoch() == MapEpoch{})
      queue_map_changes({});
    if (event.history_error) {
      SEQLINK_LOG(error, "the map no longer changes: {}", *event.history_error);
      fail_waits({ErrorCode::unavailable, *event.history_error});
    }
  }

  void handle_map_changes(const MapChanges& changes) {
    router_->record_subscribed_map(get_map().get_epoch(), subscriber_->get_map_digest());
    for (const map::DaemonRow* row : changes.contact_changes) {
      messenger_->update_peer(row->name, {row->get_address_for_clients(), row->incarnation,
                                          row->get_state() == DaemonState::retired});
    }
    queue_map_changes(changes);
  }

  void handle_connection_change(const std::string& monitor_name, bool is_connected) override {
    subscriber_->handle_connection_change(monitor_name, is_connected, Clock::now());
    if (is_connected) probe_reporter_->repeat_report(Clock::now());
  }

  TimePoint run_timers(TimePoint now) override {
    if (subscriber_->poll_monitor_change(now) || now >= next_renewal_time_) {
      map::proto::MapMessage body;
      body.mutable_subscription()->set_map_epoch(get_map().get_epoch().value);
      subscriber_->send_message(std::move(body), now);
      next_renewal_time_ = now + map::kStatusInterval;
    }
    if (now >= probe_reporter_->get_next_deadline()) probe_reporter_->send_report({}, now);
    return std::min(
        {next_renewal_time_, subscriber_->get_next_deadline(), probe_reporter_->get_next_deadline()});
  }

  const MonitorClientOptions monitor_options_;
  std::optional<MessengerConfig> application_config_;  // Only during start.
  std::shared_ptr<client::RequestRouter> router_;

  // Owned by the protocol's thread.
  std::optional<MapSubscriber> subscriber_;
  std::optional<ProbeReporter> probe_reporter_;
  TimePoint next_renewal_time_;
};

}  // namespace cluster

Result<std::unique_ptr<ClusterClient>> ClusterClient::create(const ProcessConfig& config, Handlers handlers,
                                                             MapChangeHandler on_map_change,
                                                             MonitorClientOptions monitor_options) try {
  if (!config.messenger.is_client) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("messenger.is_client is not set for {}; a daemon uses ClusterMember",
                                  config.messenger.name));
  }
  if (config.messenger.peer_addresses.empty())
    return make_error(ErrorCode::invalid_argument, "messenger.peer_addresses lists no monitor");
  auto runtime = std::make_unique<cluster::ClientRuntime>(config, std::move(on_map_change), monitor_options);
  SEQLINK_RETURN_IF_ERROR(runtime->start(config.messenger, std::move(handlers)));
  return std::unique_ptr<ClusterClient>(new ClusterClient(std::move(runtime)));
} catch (const std::bad_alloc&) {
  return make_allocation_error();
}

ClusterClient::ClusterClient(std::unique_ptr<cluster::ClientRuntime> runtime)
    : runtime_(std::move(runtime)),
      monitor_client_(new MonitorClient(std::make_unique<MonitorClient::State>(runtime_->get_router()))) {}

ClusterClient::~ClusterClient() {
  shutdown();
  if (runtime_->get_fork_detector().is_in_child()) leak_object(std::move(runtime_));
}

Result<void> ClusterClient::wait_for_map(Duration timeout) const {
  return runtime_->wait_for_map_epoch({}, timeout);
}

Messenger& ClusterClient::get_messenger() const { return runtime_->get_messenger(); }
MapEpoch ClusterClient::get_map_epoch() const { return runtime_->get_map_epoch(); }
std::optional<DaemonInfo> ClusterClient::find_daemon(std::string_view name) const {
  return runtime_->find_daemon(name);
}
DaemonList ClusterClient::list_daemons() const { return runtime_->list_daemons(); }

std::optional<MapValue> ClusterClient::find_map_value(std::string_view key) const {
  return runtime_->find_map_value(key);
}

bool ClusterClient::is_blocklisted(std::string_view client_id) const {
  return runtime_->is_blocklisted(client_id);
}

Result<void> ClusterClient::wait_for_map_epoch(MapEpoch epoch, Duration timeout) const {
  return runtime_->wait_for_map_epoch(epoch, timeout);
}

Result<std::vector<MapChange>> ClusterClient::list_map_changes(MapEpoch after_epoch, Duration timeout) const {
  return runtime_->list_map_changes(after_epoch, timeout);
}

Result<void> ClusterClient::replace_credentials(const Credentials& credentials) {
  return runtime_->replace_credentials(credentials);
}

void ClusterClient::shutdown() {
  if (!runtime_->get_fork_detector().is_in_child()) runtime_->shutdown();
}

}  // namespace seqlink
