#include "monitor/server.h"

#include <random>
#include <unordered_map>

#include "common/log.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "monitor/lane_thread.h"
#include "monitor/node_metrics.h"
#include "monitor/outbox.h"
#include "monitor/rocksdb_disk.h"

namespace seqlink::monitor {
namespace {

constexpr auto kTickInterval = std::chrono::milliseconds(10);
constexpr std::array<const char*, kLaneCount> kLaneNames = {
    "monitor-log", "monitor-apply", "monitor-read", "monitor-provide", "monitor-stage", "monitor-maint"};
// Log lines that share this many leading characters share a rate limit.
constexpr std::size_t kLogTopicLength = 8;

class MessengerServer final : public Server, Environment {
 public:
  MessengerServer(ServerConfig config, std::function<void()> on_failure)
      : config_(std::move(config)), on_failure_(std::move(on_failure)) {}
  ~MessengerServer() override { stop_threads(); }

  Result<void> start_server() {
    auto disk = open_rocksdb_disk(config_.process.messenger.data_directory, OpenMode::create);
    SEQLINK_RETURN_IF_ERROR(disk);
    disk_ = std::move(*disk);
    auto node = Node::create(config_.node, *disk_, *this);
    SEQLINK_RETURN_IF_ERROR(node);
    node_ = std::move(*node);
    for (std::size_t index = 0; index < kLaneCount; ++index) lanes_[index].emplace(kLaneNames[index]);
    SEQLINK_RETURN_IF_ERROR(start_messenger());
    if (!config_.process.metrics_address) return {};
    auto metrics_server =
        metrics::MetricsServer::create(*config_.process.metrics_address, *messenger_, [this] {
          const std::lock_guard lock(mutex_);
          return collect_metrics(*node_);
        });
    SEQLINK_RETURN_IF_ERROR(metrics_server);
    metrics_server_ = std::move(*metrics_server);
    return {};
  }

  Result<void> stop_server() override {
    stop_threads();
    if (failure_) return tl::make_unexpected(*failure_);
    return node_->get_store()->sync_writes();
  }

 private:
  Result<void> start_messenger() {
    MessengerConfig messenger_config = config_.process.messenger;
    messenger_config.join_policy = JoinPolicy::manual;
    // A commit takes several hops through this loop, and each would wait for a poll.
    messenger_config.limit_wakeups = false;
    addresses_message_ = client::encode_monitor_addresses(messenger_config.peer_addresses);
    messenger_config.peer_addresses.erase(messenger_config.name);
    // Handlers may start before create returns. They wait here until messenger_ is set.
    const std::lock_guard lock(mutex_);
    auto messenger = Messenger::create(std::move(messenger_config), make_handlers());
    SEQLINK_RETURN_IF_ERROR(messenger);
    messenger_ = std::move(*messenger);
    const auto announce_addresses = [this](const std::map<std::string, Address>& addresses) {
      run_node_input([&] {
        addresses_message_ = client::encode_monitor_addresses(addresses);
        for (auto& [name, outbox] : clients_) outbox.send_message(addresses_message_);
      });
    };
    config::start_config_reload(*messenger_, config_.process,
                                {.on_monitor_address_change = announce_addresses});
    schedule_tick();
    SEQLINK_LOG(info, "{} of cluster {} listens on {}", config_.node.name, config_.node.cluster_id,
                to_string(messenger_->get_listen_address()));
    return {};
  }

  void stop_threads() {
    metrics_server_.reset();
    std::unique_lock lock(mutex_);
    is_stopping_ = true;
    lock.unlock();
    if (messenger_) messenger_->shutdown();
    for (std::optional<LaneThread>& lane : lanes_) lane.reset();
  }

  Handlers make_handlers() {
    return {
        .on_message = [this](Delivery& delivery) { run_node_input([&] { handle_delivery(delivery); }); },
        .on_reset = [this](const Session& session,
                           ResetNotice&) { run_node_input([&] { handle_reset(session); }); },
        .on_writable =
            [this](const Session& session) {
              run_node_input([&] {
                if (Outbox* outbox = find_outbox(session)) outbox->handle_writable();
              });
            },
        .on_connection_change =
            [this](const Session& session, const ConnectionChange& change) {
              if (change.state != ConnectionState::disconnected) return;
              run_node_input([&] { node_->handle_monitor_disconnect(session.get_peer_name()); });
            },
        .on_superseded =
            [this](Incarnation incarnation) {
              run_node_input([&] {
                report_failure(
                    {ErrorCode::already_exists, fmt::format("another process runs as {}, with incarnation {}",
                                                            config_.node.name, incarnation.value)});
              });
            },
    };
  }

  // One flush follows all the inputs that are ready, so that their proposals share a write and a message.
  template <typename Input>
  void run_node_input(const Input& input) {
    const std::lock_guard lock(mutex_);
    if (is_stopping_) return;
    input();
    if (std::exchange(is_flush_scheduled_, true)) return;
    messenger_->post_task([this] {
      const std::lock_guard flush_lock(mutex_);
      is_flush_scheduled_ = false;
      if (!is_stopping_) flush_node();
    });
  }

  void flush_node() {
    node_->flush();
    if (!has_joined_ && node_->get_replica().get_status().role != consensus::Role::recovering) {
      has_joined_ = true;
      messenger_->mark_joined();
    }
    if (node_->get_failure()) report_failure(*node_->get_failure());
  }

  void report_failure(const Error& error) {
    failure_ = error;
    is_stopping_ = true;
    on_failure_();
  }

  void schedule_tick() {
    messenger_->schedule_task(Clock::now() + kTickInterval, [this] {
      run_node_input([&] {
        node_->handle_tick();
        schedule_tick();
      });
    });
  }

  [[nodiscard]] bool is_monitor(const std::string& name) const {
    return config_.process.messenger.peer_addresses.contains(name);
  }

  Outbox* find_outbox(const Session& session) {
    auto& outboxes = is_monitor(session.get_peer_name()) ? monitors_ : clients_;
    const auto found = outboxes.find(session.get_peer_name());
    return found != outboxes.end() && found->second.get_session() == session ? &found->second : nullptr;
  }

  void handle_delivery(const Delivery& delivery) {
    const std::string& name = delivery.session.get_peer_name();
    if (is_monitor(name)) return node_->handle_monitor_message(name, delivery.message);
    const auto [client, is_new] = clients_.try_emplace(name, delivery.session);
    if (is_new) client->second.send_message(addresses_message_);
    node_->handle_client_message(name, delivery.message);
    // Each request adds a response to the backlog. A status adds nothing, and one that waited behind the
    // daemon's map update would get that daemon marked down.
    if (!map::is_map_message(delivery.message)) client->second.pause_delivery_during_backlog();
  }

  void handle_reset(const Session& session) {
    const std::string& name = session.get_peer_name();
    if (is_monitor(name)) {
      if (find_outbox(session) != nullptr) monitors_.erase(name);
      node_->handle_monitor_reset(name);
    } else {
      clients_.erase(name);
      node_->handle_client_reset(name);
    }
  }

  TimePoint get_time() override { return Clock::now(); }
  std::uint64_t draw_random() override {
    return std::uniform_int_distribution<std::uint64_t>()(random_device_);
  }
  Incarnation get_incarnation() override { return messenger_->get_incarnation(); }

  void send_to_monitor(const std::string& monitor_name, Message message) override {
    auto outbox = monitors_.find(monitor_name);
    if (outbox == monitors_.end()) {
      Result<Session> session = messenger_->open_session(monitor_name);
      if (!session) return;
      outbox = monitors_.try_emplace(monitor_name, std::move(*session)).first;
    }
    // Consensus and the map repeat what is lost, so only a sync needs the backlog.
    if (message.channel == kSyncChannel) return outbox->second.send_message(std::move(message));
    std::ignore = outbox->second.get_session().send(message);
  }

  void send_to_client(const std::string& client_name, Message message) override {
    const auto client = clients_.find(client_name);
    if (client != clients_.end()) client->second.send_message(std::move(message));
  }

  bool is_client_congested(const std::string& client_name) override {
    const auto client = clients_.find(client_name);
    return client == clients_.end() || client->second.has_backlog();
  }

  void run_in_background(Lane lane, std::function<void()> work, std::function<void()> done) override {
    lanes_[static_cast<std::size_t>(lane)]->submit_task(
        [this, work = std::move(work), done = std::move(done)]() mutable {
          std::exchange(work, nullptr)();
          messenger_->post_task([this, done = std::move(done)] { run_node_input(done); });
        });
  }

  void write_log(LogLevel level, std::string_view text) override {
    if (!is_log_level_enabled(level)) return;
    LogRateLimiter& limiter = log_rate_limiters_[std::string(text.substr(0, kLogTopicLength))];
    if (const auto suppressed_count = limiter.admit_line(Clock::now()))
      write_log_line(level, text, *suppressed_count);
  }

  const ServerConfig config_;
  const std::function<void()> on_failure_;
  std::unique_ptr<Disk> disk_;

  std::mutex mutex_;  // Guards the members from here to messenger_.
  std::random_device random_device_{"getentropy"};
  std::unique_ptr<Node> node_;
  std::unordered_map<std::string, Outbox> monitors_;
  std::unordered_map<std::string, Outbox> clients_;
  Message addresses_message_;
  std::map<std::string, LogRateLimiter> log_rate_limiters_;
  std::optional<Error> failure_;
  bool is_flush_scheduled_ = false;
  bool has_joined_ = false;
  bool is_stopping_ = false;

  std::unique_ptr<Messenger> messenger_;
  std::array<std::optional<LaneThread>, kLaneCount> lanes_;
  std::unique_ptr<metrics::MetricsServer> metrics_server_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::create(const ServerConfig& config, std::function<void()> on_failure) {
  auto server = std::make_unique<MessengerServer>(config, std::move(on_failure));
  SEQLINK_RETURN_IF_ERROR(server->start_server());
  return server;
}

}  // namespace seqlink::monitor
