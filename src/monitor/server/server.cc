#include "monitor/server/server.h"

#include <atomic>
#include <random>
#include <unordered_map>

#include "client/cluster_directory.h"
#include "client/revoked_keys_file.h"
#include "common/address.h"
#include "common/log.h"
#include "common/result.h"
#include "config/config_loader.h"
#include "monitor/server/address_check.h"
#include "monitor/server/client_sessions.h"
#include "monitor/server/lane_thread.h"
#include "monitor/server/node_metrics.h"
#include "monitor/server/peer_groups.h"
#include "monitor/server/persistent_write_marker.h"
#include "monitor/server/priority_mutex.h"
#include "monitor/server/session_refusals.h"
#include "monitor/server/successor_check.h"
#include "monitor/server/update_sender.h"
#include "monitor/server/verification_thread.h"
#include "monitor/storage/data_directory.h"
#include "monitor/storage/write_marker_file.h"
#include "transport/socket_limits.h"

namespace seqlink::monitor {
namespace {

constexpr Duration kMinReconnectDelay = std::chrono::milliseconds(750);
constexpr Duration kMaxReconnectDelay = std::chrono::seconds(16);
// A voter that the quorum does not need leaves another process of its name this long to recover.
constexpr Duration kSuccessorTimeout = std::chrono::seconds(30);
constexpr Duration kPredecessorCheckInterval = std::chrono::seconds(2);
// A transfer is bulk if it exceeds a padded probe in each direction.
constexpr std::uint64_t kBulkBytes = 24 << 10;
constexpr auto kBulkWindow = std::chrono::milliseconds(300);
constexpr auto kTransferPollInterval = std::chrono::milliseconds(50);
constexpr auto kTickInterval = std::chrono::milliseconds(10);
constexpr std::array<const char*, kLaneCount> kLaneNames = {
    "monitor-log",     "monitor-apply", "monitor-read",  "monitor-read",   "monitor-read",
    "monitor-provide", "monitor-stage", "monitor-maint", "monitor-address"};
// Log lines that share this many leading characters share a rate limit.
constexpr std::size_t kLogTopicLength = 8;
// A full ClientBatch is flushed by the consensus thread. Otherwise all requests of a pipelining client would
// pass each stage together, and only one thread would work at a time.
constexpr std::size_t kMaxBatchRequestCount = 64;
constexpr std::size_t kMaxBatchBytes = std::size_t{64} << 10;
// After this time and one more request, a batch lets a waiting consensus thread have the node.
constexpr Duration kMaxBatchLockTime = std::chrono::microseconds(200);
constexpr std::size_t kMaxMonitorBacklogBytes = std::size_t{64} << 20;

// The requests that one dispatch thread has received, and not yet given to the node. Locking the node for
// each would put either that thread or the consensus thread to sleep for most of them.
struct ClientBatch {
  std::vector<std::pair<Session, Message>> requests;
  std::size_t byte_count = 0;
  bool is_flush_scheduled = false;
};
// All events of a session run on one thread, which serves only one server.
thread_local ClientBatch client_batch;

// Another process has connected under this monitor's name.
struct Supersession {
  Incarnation incarnation;
  std::string cause;
  std::optional<consensus::Generation> generation;  // The own one, if it is confirmed.
  TimePoint deadline;
};

class MessengerServer final : public Server, Environment {
 public:
  MessengerServer(ServerConfig config, std::function<void()> on_failure)
      : config_(std::move(config)), on_failure_(std::move(on_failure)) {}
  ~MessengerServer() override { stop_threads(); }

  Result<void> start_server() {
    const DiskOwner owner{config_.node.cluster_id, config_.node.name};
    auto disk = open_data_directory(config_.process.messenger.data_directory, OpenMode::create, owner);
    SEQLINK_RETURN_IF_ERROR(disk);
    disk_ = std::move(*disk);
    if (auto file = WriteMarkerFile::open(owner, config_.process.messenger.data_directory)) {
      write_marker_file_.emplace(std::move(*file));
    } else {
      SEQLINK_LOG(warning, "every start counts as a reboot, because the write marker is unavailable: {}",
                  file.error().message);
    }
    if (std::error_code error; !config_.process.path.empty())
      persistent_write_marker_.emplace(owner, absolute(config_.process.path, error).parent_path());
    // The map's commands still fit when the clients' writes are at their limit.
    NodeConfig node_config = config_.node;
    node_config.consensus.max_pending_bytes += 2 * ClientService::kMaxPendingWriteBytes;
    SEQLINK_RETURN_IF_ERROR(client::load_revoked_keys(config_.process, saved_directory_));
    node_config.revoked_keys = saved_directory_.get_revoked_keys();
    auto node = Node::create(std::move(node_config), *disk_, *this);
    SEQLINK_RETURN_IF_ERROR(node);
    node_ = std::move(*node);
    for (std::size_t index = 0; index < kLaneCount; ++index) lanes_[index].emplace(kLaneNames[index]);
    verification_thread_.emplace();
    detector_thread_.emplace("monitor-detect");
    update_sender_.emplace([this](const UpdateSender::Report& report) {
      run_node_input([&] {
        for (const UpdateSender::Update& update : report.refused_updates)
          node_->handle_refused_map_update(update.session.get_peer_name(), update.known_epoch);
        for (const Session& session : report.writable_sessions)
          node_->handle_writable_client(session.get_peer_name());
      });
    });
    return start_messenger();
  }

  Result<void> stop_server() override {
    flush_watch_progress();
    stop_threads();
    if (failure_) return tl::make_unexpected(*failure_);
    return node_->finish_writes();
  }

 private:
  Result<void> start_messenger() {
    MessengerConfig messenger_config = config_.process.messenger;
    messenger_config.join_policy = JoinPolicy::manual;
    // A commit takes several hops through this loop, and each would wait for a poll.
    messenger_config.limit_wakeups = false;
    // Raft, watches and the request quota bound their own queues.
    messenger_config.target_queueing_delay = {};
    messenger_config.peer_groups = make_peer_groups(transport::read_socket_limits().descriptor_count);
    for (PeerGroup& group : messenger_config.peer_groups)
      group.on_peer_limit = std::bind_front(&SessionRefusals::record_refusal, &session_refusals_);
    messenger_config.peer_addresses.erase(messenger_config.name);
    SEQLINK_RETURN_IF_ERROR(fit_peer_groups_to_memory(messenger_config, detail::read_memory_limit()));
    client::fit_channels_to_protocol(messenger_config);
    // Handlers may start before create returns. They wait here until messenger_ is set.
    const std::lock_guard lock(mutex_);
    auto messenger = Messenger::create(std::move(messenger_config), make_handlers());
    SEQLINK_RETURN_IF_ERROR(messenger);
    messenger_ = std::move(*messenger);
    for (const Address& address : config_.process.other_listen_addresses) {
      if (const Result<Address> added = messenger_->add_listener(address); !added)
        SEQLINK_LOG(warning, "{} is not reachable at each of its addresses: {}", config_.node.name,
                    added.error().message);
    }
    for (Channel channel = 0; channel <= client::kReadChannel; ++channel) {
      if (messenger_->get_max_message_bytes(channel) >= client::kMaxChannelMessageBytes[channel]) continue;
      is_stopping_ = true;
      return config::make_key_error(
          config_.process.path, find_limiting_key(config_.process.messenger),
          fmt::format(
              "the [messenger] limits allow messages of {} bytes on channel {}, and a monitor needs {} for "
              "the largest key and value; raise max_message_mib or channel_max_message_mib, and the queue "
              "limits to {} MiB",
              messenger_->get_max_message_bytes(channel), channel, client::kMaxChannelMessageBytes[channel],
              client::kMinQueueLimitBytes >> 20));
    }
    if (Result<void> started = start_metrics_server(); !started) {
      is_stopping_ = true;
      return started;
    }
    messenger_->set_revoked_keys(saved_directory_.get_revoked_keys());
    announce_configured_members(config_.process.messenger.peer_addresses);
    const auto announce_addresses = [this](const std::map<std::string, Address>& addresses) {
      run_node_input([&] {
        reloaded_config_.process.messenger.peer_addresses = addresses;
        announce_configured_members(addresses);
        node_->set_configured_addresses(format_addresses(addresses));
      });
    };
    const auto store_credentials = [this](const Credentials& credentials) {
      run_node_input([&] { reloaded_config_.process.messenger.credentials = credentials; });
    };
    config::start_config_reload(
        *messenger_, config_.process,
        {.on_credentials_change = store_credentials, .on_monitor_address_change = announce_addresses});
    schedule_tick();
    if (!node_->get_replica().get_metadata().is_initialized) check_predecessor();
    SEQLINK_LOG(info, "{} of cluster {} listens on {}", config_.node.name, config_.node.cluster_id,
                to_string(messenger_->get_listen_address()));
    return {};
  }

  Result<void> start_metrics_server() {
    if (!config_.process.metrics_address) return {};
    auto metrics_server =
        metrics::MetricsServer::create(*config_.process.metrics_address, *messenger_, [this] {
          const std::lock_guard lock(mutex_);
          return collect_metrics(*node_, session_refusals_.get_refusal_count());
        });
    SEQLINK_RETURN_IF_ERROR(metrics_server);
    metrics_server_ = std::move(*metrics_server);
    return {};
  }

  // The next leader's log may start after the version that a waiting watch has last learned. shutdown
  // discards unwritten messages, so this waits for the confirmations, while the node still serves.
  void flush_watch_progress() {
    constexpr auto kFlushTimeout = std::chrono::milliseconds(500);
    std::vector<Session> sessions;
    run_node_input([&] {
      for (const std::string& client_name : node_->advance_watches()) {
        if (std::optional<Session> session = clients_.find_session(client_name))
          sessions.push_back(std::move(*session));
      }
    });
    const TimePoint deadline = Clock::now() + kFlushTimeout;
    for (const Session& session : sessions)
      std::ignore = session.flush(std::max<Duration>(deadline - Clock::now(), Duration::zero()));
  }

  void stop_threads() {
    metrics_server_.reset();
    std::unique_lock lock(mutex_);
    is_stopping_ = true;
    lock.unlock();
    update_sender_.reset();
    if (messenger_) messenger_->shutdown();
    verification_thread_.reset();
    detector_thread_.reset();
    for (std::optional<LaneThread>& lane : lanes_) lane.reset();
  }

  Handlers make_handlers() {
    return {
        .on_message =
            [this](Delivery& delivery) {
              const Session& session = delivery.session;
              const auto input = [&] { handle_message(session, delivery.message); };
              const bool is_map_message = map::is_map_message(delivery.message);
              // Failure detection has the priority of consensus.
              if (is_map_message && session.get_peer_role() == PeerRole::daemon) return run_node_input(input);
              if (is_map_message || is_monitor_peer(session.get_peer_name()))
                return run_peer_input(session, input);
              queue_request(session, std::move(delivery.message));
            },
        .on_reset = [this](const Session& session,
                           ResetNotice&) { run_peer_input(session, [&] { handle_reset(session); }); },
        .on_writable =
            [this](const Session& session) {
              run_peer_input(session, [&] {
                if (Outbox* outbox = find_outbox(session)) outbox->handle_writable();
                clients_.handle_writable(session.get_peer_name());
                if (!is_monitor_peer(session.get_peer_name()))
                  update_sender_->queue_writable_session(session);
              });
            },
        .on_connection_change =
            [this](const Session& session, const ConnectionChange& change) {
              run_peer_input(session, [&] { handle_connection_change(session, change.state); });
            },
        .on_superseded =
            [this](Incarnation incarnation) { run_node_input([&] { handle_supersession(incarnation); }); },
    };
  }

  // One flush follows all the inputs that are ready on a thread, so that their proposals share a write and a
  // message. It runs on that thread, which saves a wake-up.
  template <typename Input>
  void run_node_input(const Input& input) {
    const std::lock_guard lock(mutex_);
    if (is_stopping_) return;
    input();
    schedule_consensus_flush();
  }

  void schedule_consensus_flush() {
    if (std::exchange(is_consensus_flush_scheduled_, true)) return;
    messenger_->post_task([this] {
      const std::lock_guard lock(mutex_);
      is_consensus_flush_scheduled_ = false;
      if (!is_stopping_) flush_node();
    });
  }

  template <typename Input>
  void run_peer_input(const Session& session, const Input& input) {
    if (is_monitor_peer(session.get_peer_name())) return run_node_input(input);
    run_client_input(input);
    schedule_client_flush(session);
  }

  void queue_request(const Session& session, Message request) {
    client_batch.byte_count += request.payload.size();
    client_batch.requests.emplace_back(session, std::move(request));
    if (client_batch.requests.size() >= kMaxBatchRequestCount || client_batch.byte_count >= kMaxBatchBytes) {
      run_client_input([this] { schedule_consensus_flush(); });
    } else {
      schedule_client_flush(session);
    }
  }

  void schedule_client_flush(const Session& session) {
    if (std::exchange(client_batch.is_flush_scheduled, true)) return;
    messenger_->post_task(session, [this] {
      client_batch.is_flush_scheduled = false;
      run_client_input([this] { flush_node(); });
    });
  }

  // Runs this thread's batch, and then `input`. The priority is low, because a flood of client messages must
  // not delay ticks, flushes or the messages of other monitors.
  template <typename Input>
  void run_client_input(const Input& input) {
    const auto requests = std::exchange(client_batch.requests, {});
    client_batch.byte_count = 0;
    for (auto request = requests.begin();;) {
      mutex_.lock_with_low_priority();
      const std::lock_guard lock(mutex_, std::adopt_lock);
      if (is_stopping_) return;
      for (const TimePoint deadline = Clock::now() + kMaxBatchLockTime; request != requests.end();) {
        handle_message(request->first, request->second);
        if (++request != requests.end() && Clock::now() > deadline) break;
      }
      if (request == requests.end()) return input();
    }
  }

  void flush_node() {
    node_->flush();
    update_sender_->flush_updates();
    if (std::exchange(has_revocation_change_, false)) enforce_revocations();
    if (node_->get_client_service().get_access_policy() != enforced_policy_) enforce_session_quotas();
    // Until then, a higher incarnation is that of an earlier process, which the messenger overtakes at once.
    if (!has_joined_ && (has_heard_monitor_ || node_->is_stopped() ||
                         node_->get_replica().get_status().role != consensus::Role::recovering)) {
      has_joined_ = true;
      messenger_->mark_joined();
    }
    if (node_->get_failure()) return report_failure(*node_->get_failure());
    if (node_->get_replica().get_status().is_fenced) {
      report_failure({ErrorCode::session_reset, "another process runs as " + config_.node.name});
    }
  }

  // A session under this name supersedes any other process that has it, so this one dials no monitor until
  // the check has passed. A monitor that dials this process has it as the member, and ends the wait.
  void check_predecessor() {
    is_waiting_for_predecessor_ = true;
    const auto handle_result = [this](bool is_needed) {
      is_waiting_for_predecessor_ = is_waiting_for_predecessor_ && is_needed;
      if (!is_waiting_for_predecessor_) return;
      if (!std::exchange(has_logged_predecessor_, true)) {
        SEQLINK_LOG(
            warning,
            "another process votes as {}, and the quorum needs it; waiting until it stops or more voters run",
            config_.node.name);
      }
      messenger_->schedule_task(Clock::now() + kPredecessorCheckInterval, [this] {
        run_node_input([&] {
          if (is_waiting_for_predecessor_) check_predecessor();
        });
      });
    };
    run_task(
        Lane::address_check, [config = reloaded_config_] { return is_predecessor_needed(config); },
        handle_result);
  }

  // The other process may be one that can never serve, so only consensus decides which of them stays. This
  // one leaves it time to confirm its generation, and reconnects unless it has. A process that is still
  // waiting for a quorum waits longer each time, so that it does not keep a voter disconnected.
  void handle_supersession(Incarnation incarnation) {
    const std::string cause =
        fmt::format("another process runs as {}, with incarnation {}", config_.node.name, incarnation.value);
    if (node_->is_stopped()) return report_failure({ErrorCode::session_reset, cause});
    const consensus::ReplicaStatus status = node_->get_replica().get_status();
    const bool is_confirmed = status.role != consensus::Role::recovering || status.copy_provider;
    reconnect_delay_ = is_confirmed ? kMinReconnectDelay : std::min(4 * reconnect_delay_, kMaxReconnectDelay);
    SEQLINK_LOG(warning, "{}; reconnecting in {} s or later, unless it has replaced this one", cause,
                std::chrono::duration<double>(reconnect_delay_).count());
    std::optional<consensus::Generation> generation;
    if (is_confirmed) generation = node_->get_replica().get_metadata().generation;
    schedule_reconnect({incarnation, cause, generation, Clock::now() + kSuccessorTimeout});
  }

  void schedule_reconnect(const Supersession& supersession) {
    // Returns whether the messenger has reconnected.
    const auto reconnect = [=, this, membership = node_->get_replica().get_membership()](
                               const ServerConfig& config) -> Result<bool> {
      if (!supersession.generation && is_predecessor_needed(config)) return false;
      const SuccessorState state = supersession.generation
                                       ? check_successor(config, *supersession.generation, membership)
                                       : SuccessorState::impossible;
      if (state == SuccessorState::confirmed) return make_error(ErrorCode::session_reset, supersession.cause);
      if (state == SuccessorState::possible && Clock::now() < supersession.deadline) return false;
      return messenger_->advance_incarnation(supersession.incarnation).map([](Incarnation) { return true; });
    };
    const auto handle_result = [=, this](const Result<bool>& has_reconnected) {
      // The write of an incarnation needs a thread, which a later attempt may get.
      if (!has_reconnected && has_reconnected.error().code != ErrorCode::resource_exhausted)
        return report_failure(has_reconnected.error());
      if (!has_reconnected.value_or(false)) return schedule_reconnect(supersession);
      has_joined_ = false;
    };
    messenger_->schedule_task(Clock::now() + reconnect_delay_, [=, this] {
      run_node_input([&] {
        run_task(
            Lane::address_check, [reconnect, config = reloaded_config_] { return reconnect(config); },
            handle_result);
      });
    });
  }

  void report_failure(const Error& error) {
    failure_ = error;
    is_stopping_ = true;
    on_failure_();
  }

  void schedule_tick() {
    messenger_->schedule_task(Clock::now() + kTickInterval, [this] {
      run_node_input([&] {
        poll_leader_transfer();
        node_->handle_tick();
        schedule_tick();
      });
    });
  }

  void poll_leader_transfer() {
    const TimePoint now = Clock::now();
    if (now < next_transfer_poll_time_) return;
    next_transfer_poll_time_ = now + kTransferPollInterval;
    const auto outbox = monitors_.find(node_->get_followed_leader());
    if (outbox == monitors_.end()) return;
    // The kernel of a paused leader acknowledges this monitor's data for as long as its buffer lasts.
    const std::uint64_t byte_count = outbox->second.get_session().get_status().received_bytes;
    const bool is_expired = now - transfer_mark_time_ > kBulkWindow;
    if (!is_expired && byte_count < transfer_mark_bytes_ + kBulkBytes) return;
    if (!is_expired) node_->handle_leader_transfer();
    transfer_mark_time_ = now;
    transfer_mark_bytes_ = byte_count;
  }

  // What another monitor has reported can be withdrawn, so it is neither saved nor published.
  void enforce_revocations() {
    client::proto::Directory update;
    update.set_cluster_id(config_.node.cluster_id);
    for (const auto& revocation : node_->get_client_service().get_access_policy()->revocations())
      update.add_revoked_keys(revocation.key_fingerprint());
    const bool has_changed = !update.revoked_keys().empty() && saved_directory_.apply_update(update).value();
    std::set<std::string> keys = saved_directory_.get_revoked_keys();
    keys.insert(node_->get_revoked_keys().begin(), node_->get_revoked_keys().end());
    messenger_->set_revoked_keys(std::move(keys));
    if (has_changed) publish_directory();
  }

  void report_revocation_change() override { has_revocation_change_ = true; }
  std::vector<std::string> get_sender_keys() override { return sender_session_->get_peer_key_fingerprints(); }

  void enforce_session_quotas() {
    enforced_policy_ = node_->get_client_service().get_access_policy();
    TenantLimitTable table = node_->get_client_service().get_quotas().make_tenant_limits();
    // The other limits are meant for the daemons' requests.
    for (auto& [name, limits] : table)
      limits = {.weight = limits.weight, .max_sessions = limits.max_sessions};
    if (const Result<void> result = messenger_->set_tenant_limits(std::move(table)); !result)
      SEQLINK_LOG(error, "keeping the old quotas on sessions: {}", result.error().message);
  }

  // The configuration file is the member list only until the node has announced the replicated one.
  void announce_configured_members(const std::map<std::string, Address>& addresses) {
    if (has_replicated_members_) return;
    members_.addresses = format_addresses(addresses);
    publish_directory();
  }

  void announce_members(const MemberAddresses& members) override {
    has_replicated_members_ = true;
    members_ = members;
    publish_directory();
  }

  void set_monitor_address(const std::string& monitor_name, const std::string& address) override {
    if (const Result<Address> parsed = parse_host_port(address)) {
      messenger_->update_peer(monitor_name, {.address = *parsed});
    } else {
      SEQLINK_LOG(error, "the address of {} is not valid: {}", monitor_name, parsed.error().message);
    }
  }

  void check_monitor_address(const std::string& monitor_name, const std::string& address,
                             std::function<void(Result<void>)> done) override {
    run_task(
        Lane::address_check,
        [=, config = reloaded_config_] {
          return monitor::check_monitor_address(config, monitor_name, address);
        },
        std::move(done));
  }

  void fetch_revoked_keys(const std::map<std::string, std::string>& addresses,
                          const std::function<void(const std::vector<MemberAnswer>&)>& done) override {
    run_task(
        Lane::address_check,
        [addresses, config = reloaded_config_] { return monitor::fetch_revoked_keys(config, addresses); },
        done);
  }

  void check_daemon_port(const Address& address, const std::function<void(Result<void>)>& done) override {
    run_task(Lane::address_check, [address] { return check_port(address); }, done);
  }

  void close_monitor_session(const std::string& monitor_name) override {
    if (auto outbox = monitors_.extract(monitor_name)) outbox.mapped().get_session().close();
  }

  void publish_directory() {
    client::proto::Directory directory = saved_directory_.encode_directory();
    directory.set_member_list_version(members_.version);
    directory.set_history_version(members_.history_version);
    directory.set_origin(members_.origin);
    directory.set_accepts_revoked_keys(true);
    directory.clear_log_id();
    if (members_.log_id) directory.set_log_id(*members_.log_id);
    *directory.mutable_addresses() = {members_.addresses.begin(), members_.addresses.end()};
    directory.mutable_unconfirmed_names()->Assign(members_.unconfirmed_names.begin(),
                                                  members_.unconfirmed_names.end());
    clients_.publish_directory(client::encode_message(client::MessageType::directory, directory));
  }

  Outbox* find_outbox(const Session& session) {
    const auto found = monitors_.find(session.get_peer_name());
    return found != monitors_.end() && found->second.get_session() == session ? &found->second : nullptr;
  }

  void handle_message(const Session& session, const Message& message) {
    const std::string& name = session.get_peer_name();
    // The node refuses a monitor that is not a member.
    if (is_monitor_peer(name)) {
      has_heard_monitor_ = true;
      is_waiting_for_predecessor_ = false;
      sender_session_ = &session;
      node_->handle_monitor_message(name, message);
      sender_session_ = nullptr;
      return;
    }
    clients_.add_session(session);
    node_->handle_client_message(name, message, session.get_peer_key_fingerprints());
  }

  void handle_connection_change(const Session& session, ConnectionState state) {
    if (state == ConnectionState::disconnected)
      return node_->handle_monitor_disconnect(session.get_peer_name());
    // An idle client needs the directory too: all the monitors that it knows may be replaced.
    if (!is_monitor_peer(session.get_peer_name()) && !session.is_reset()) clients_.add_session(session);
  }

  void handle_reset(const Session& session) {
    const std::string& name = session.get_peer_name();
    if (is_monitor_peer(name)) {
      if (find_outbox(session) != nullptr) monitors_.erase(name);
      node_->handle_monitor_reset(name);
    } else {
      clients_.remove_session(name);
      node_->handle_client_reset(name);
    }
  }

  TimePoint get_time() override { return Clock::now(); }
  consensus::WallTime get_wall_time() override {
    return std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now());
  }
  std::uint64_t draw_random() override {
    return std::uniform_int_distribution<std::uint64_t>()(random_device_);
  }
  Incarnation get_incarnation() override { return messenger_->get_incarnation(); }
  std::string describe_session_refusal() override { return session_refusals_.describe_last_refusal(); }
  // False from a reset until the next announcement opens a session, which may have a connection already.
  bool is_monitor_disconnected(const std::string& monitor_name) override {
    const auto outbox = monitors_.find(monitor_name);
    return outbox != monitors_.end() &&
           outbox->second.get_session().get_status().connection.state == ConnectionState::disconnected;
  }

  WriteMarker load_write_marker() override {
    const WriteMarker marker = write_marker_file_ ? write_marker_file_->get_initial_marker() : WriteMarker{};
    return marker.write_id == 0 && persistent_write_marker_ ? persistent_write_marker_->get_initial_marker()
                                                            : marker;
  }
  Result<void> store_write_marker(const WriteMarker& marker) override {
    if (persistent_write_marker_) persistent_write_marker_->store_marker(marker);
    return write_marker_file_ ? write_marker_file_->store_marker(marker) : Result<void>{};
  }

  Outbox* open_outbox(const std::string& monitor_name) {
    if (const auto found = monitors_.find(monitor_name); found != monitors_.end()) return &found->second;
    if (is_waiting_for_predecessor_) return nullptr;
    Result<Session> session = messenger_->open_session(monitor_name);
    return session ? &monitors_.try_emplace(monitor_name, std::move(*session)).first->second : nullptr;
  }

  void send_to_monitor(const std::string& monitor_name, Message message) override {
    Outbox* outbox = open_outbox(monitor_name);
    if (outbox == nullptr) return;
    // Consensus and the map repeat what is lost, so they need no backlog.
    if (message.channel == kSyncChannel || message.channel == kForwardingChannel) {
      outbox->send_message(std::move(message));
      if (outbox->get_backlog_bytes() > kMaxMonitorBacklogBytes) outbox->close_session();
    } else if (!outbox->try_send_message(message)) {
      SEQLINK_LOG(info, "the send queue of {} is full; a message of {} bytes will be repeated", monitor_name,
                  message.payload.size());
    }
  }

  bool try_send_to_monitor(const std::string& monitor_name, Message message) override {
    Outbox* outbox = open_outbox(monitor_name);
    return outbox != nullptr && outbox->try_send_message(message);
  }

  bool is_monitor_channel_full(const std::string& monitor_name, Channel channel) override {
    const auto found = monitors_.find(monitor_name);
    return found != monitors_.end() && found->second.is_channel_full(channel);
  }

  void send_to_client(const std::string& client_name, Message message) override {
    clients_.send_message(client_name, std::move(message));
  }

  bool try_send_to_client(const std::string& client_name, Message message) override {
    return clients_.try_send_message(client_name, message);
  }

  bool send_map_update(const std::string& client_name, Message update, MapEpoch known_epoch) override {
    std::optional<Session> session = clients_.find_session(client_name);
    if (!session) return false;
    update_sender_->queue_update({std::move(*session), std::move(update), known_epoch});
    return true;
  }

  ChannelState get_read_channel_state(const std::string& client_name) override {
    return clients_.get_channel_state(client_name, client::kReadChannel);
  }

  void run_in_background(Lane lane, std::function<void()> work, std::function<void()> done) override {
    submit_task(lane, std::move(work), std::move(done), CompletionCost::high);
  }

  void run_with_cheap_completion(Lane lane, std::function<void()> work, std::function<void()> done) override {
    submit_task(lane, std::move(work), std::move(done), CompletionCost::low);
  }

  // A cheap completion runs on its lane's thread, unless it would overtake an earlier one.
  void submit_task(Lane lane, std::function<void()> work, std::function<void()> done, CompletionCost cost) {
    const auto index = static_cast<std::size_t>(lane);
    lanes_[index]->submit_task([this, index, cost, work = std::move(work), done = std::move(done)]() mutable {
      std::exchange(work, nullptr)();
      if (cost == CompletionCost::low && posted_completion_counts_[index] == 0) {
        const std::lock_guard lock(mutex_);
        if (is_stopping_) return;
        done();
        return flush_node();
      }
      ++posted_completion_counts_[index];
      messenger_->post_task([this, index, done = std::move(done)] {
        run_node_input(done);
        --posted_completion_counts_[index];
      });
    });
  }

  void run_detector_task(std::function<void()> work, std::function<void()> done) override {
    detector_thread_->submit_task([this, work = std::move(work), done = std::move(done)] {
      work();
      messenger_->post_task([this, done] { run_node_input(done); });
    });
  }

  void start_disk_verification(VerificationPriority priority, const VerificationWork& work,
                               const std::function<void(Result<void>)>& done) override {
    verification_thread_->start_verification(priority, work, [this, done](const Result<void>& result) {
      messenger_->post_task([=, this] { run_node_input([&] { done(result); }); });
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
  SessionRefusals session_refusals_;

  PriorityMutex mutex_;                     // Guards the members from here to messenger_.
  ServerConfig reloaded_config_ = config_;  // With the credentials and monitor addresses in use.
  std::random_device random_device_{"getentropy"};
  std::optional<WriteMarkerFile> write_marker_file_;
  std::optional<PersistentWriteMarker> persistent_write_marker_;
  std::unique_ptr<Node> node_;
  std::unordered_map<std::string, Outbox> monitors_;
  ClientSessions clients_;
  std::optional<UpdateSender> update_sender_;
  // Its revocations apply from the start, although a crash can leave the store behind the log.
  client::ClusterDirectory saved_directory_{config_.process};
  bool has_revocation_change_ = false;
  const Session* sender_session_ = nullptr;  // While the node handles a message of a monitor.
  std::shared_ptr<const client::proto::AccessPolicy> enforced_policy_;
  MemberAddresses members_;
  Duration reconnect_delay_ = kMinReconnectDelay;
  bool has_heard_monitor_ = false;
  bool is_waiting_for_predecessor_ = false;
  bool has_logged_predecessor_ = false;
  TimePoint next_transfer_poll_time_;
  TimePoint transfer_mark_time_;
  std::uint64_t transfer_mark_bytes_ = 0;
  bool has_replicated_members_ = false;
  std::map<std::string, LogRateLimiter> log_rate_limiters_;
  std::optional<Error> failure_;
  bool is_consensus_flush_scheduled_ = false;
  bool has_joined_ = false;
  bool is_stopping_ = false;

  std::unique_ptr<Messenger> messenger_;
  std::array<std::atomic<std::size_t>, kLaneCount> posted_completion_counts_{};
  std::array<std::optional<LaneThread>, kLaneCount> lanes_;
  std::optional<VerificationThread> verification_thread_;
  std::optional<LaneThread> detector_thread_;
  std::unique_ptr<metrics::MetricsServer> metrics_server_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::create(const ServerConfig& config, std::function<void()> on_failure) {
  auto server = std::make_unique<MessengerServer>(config, std::move(on_failure));
  SEQLINK_RETURN_IF_ERROR(server->start_server());
  return server;
}

}  // namespace seqlink::monitor
