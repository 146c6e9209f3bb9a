#include "bench/daemon/messenger_transport.h"

#include <fmt/format.h>

#include <latch>
#include <unordered_map>

#include "bench/workload/failure_domain.h"
#include "common/assert.h"
#include "common/log.h"
#include "common/result.h"
#include "seqlink/cluster.h"

namespace seqlink::bench {
namespace {

// The only definition of the verdict. Failover, unresponsive_ms and false_unresponsive all follow it.
bool should_fail_over_from(const DaemonInfo& daemon) { return !is_available(daemon) || daemon.is_slow; }

class MessengerTransport final : public SessionTransport {
 public:
  MessengerTransport(const DaemonContext& context, SessionHandler& handler)
      : context_(context), handler_(handler), peers_(context.get_peer_count()) {
    for (std::uint32_t index = 0; index < peers_.size(); ++index) {
      peer_indexes_.emplace(context.transport_config.peers[index].name, index);
      peers_[index].port = context.transport_config.peers[index].address.port;
    }
  }

  Result<void> start() override {
    const TransportConfig& transport_config = context_.transport_config;
    auto credentials = load_certificate_authority(context_.arguments.authority_directory)
                           .and_then([&](const CertificateAuthority& authority) {
                             return issue_credentials(authority, transport_config.name);
                           });
    SEQLINK_RETURN_IF_ERROR(credentials);
    MessengerConfig config{
        .name = transport_config.name,
        .credentials = std::move(*credentials),
        .data_directory = context_.arguments.data_directory,
        .listen_address = transport_config.listen_address,
        .security = context_.control.get_header().settings.security,
        .dispatch_threads = context_.workload.application.dispatch_thread_count,
        .limit_wakeups = context_.workload.application.should_limit_wakeups,
        .batch_scheduling = context_.workload.application.has_batch_scheduling,
        .separate_handler_thread = context_.workload.application.has_separate_handler_thread,
        .send_queue_limit_bytes = context_.workload.application.send_queue_limit_bytes,
        .inbox_limit_bytes = context_.workload.application.inbox_limit_bytes,
        .channel_max_message_bytes = context_.workload.application.channel_max_message_bytes,
    };
    return context_.workload.cluster.monitor_count > 0 ? start_member(std::move(config))
                                                       : start_standalone(std::move(config));
  }

  void enable_handlers() override { handlers_enabled_.count_down(); }

  SendStatus send(std::uint32_t peer_index, const Message& message) override {
    const SendResult result = peers_[peer_index].session.send(message);
    if (result) return SendStatus::accepted;
    SEQLINK_ASSERT(result.error() != ErrorCode::message_too_large, "payload_bytes {}",
                   message.payload.size());
    const bool is_refused =
        result.error() == ErrorCode::would_block || result.error() == ErrorCode::unavailable;
    return is_refused ? SendStatus::would_block : SendStatus::session_reset;
  }

  void schedule_task(TimePoint time, std::function<void()> task) override {
    messenger_->schedule_task(time, std::move(task));
  }

  void stop() override {
    if (member_) return member_->shutdown();
    messenger_->shutdown();
  }

  bool open_session(std::uint32_t peer_index) override {
    auto session = messenger_->open_session(context_.transport_config.peers[peer_index].name);
    if (!session) return false;
    peers_[peer_index].session_id = session->get_id();
    peers_[peer_index].session = std::move(*session);
    return true;
  }

  const Session& get_session(std::uint32_t peer_index) const override { return peers_[peer_index].session; }
  void close_session(std::uint32_t peer_index) override { peers_[peer_index].session.close(); }
  void abort_connection(std::uint32_t peer_index) override { peers_[peer_index].session.abort_connection(); }
  void request_confirmation(std::uint32_t peer_index) override {
    peers_[peer_index].session.request_confirmation();
  }

  check::ChannelCounters get_confirmed_sequences(std::uint32_t peer_index) const override {
    check::ChannelCounters sequences{};
    for (Channel channel = 0; channel < kChannelCount; ++channel) {
      sequences[channel] = peers_[peer_index].session.get_confirmed_sequence(channel).value;
    }
    return sequences;
  }

  void abort_connections() override { messenger_->abort_connections(); }

  void rebind_member() override {
    if (!member_) return;
    if (const auto address = member_->rebind(); !address) SEQLINK_LOG(error, "{}", address.error().message);
  }

  void refresh_addresses() override {
    if (member_) return;
    for (std::uint32_t index = 0; index < peers_.size(); ++index) {
      const SharedAddress& address = context_.get_peer_slot(index).address;
      if (const std::uint16_t port = address.port; std::exchange(peers_[index].port, port) != port) {
        messenger_->update_peer(context_.transport_config.peers[index].name,
                                {.address = address.load_address()});
      }
    }
    const std::uint16_t port = context_.get_own_slot().address.port;
    if (port == messenger_->get_listen_address().port) return;
    if (const auto address = messenger_->rebind(port); !address)
      SEQLINK_LOG(error, "{}", address.error().message);
  }

  MessengerMetrics get_metrics() const override { return messenger_->get_metrics(); }

 private:
  struct Peer {
    Session session;                            // Guarded by the caller; see SessionTransport.
    std::atomic<std::uint64_t> session_id = 0;  // For the handlers, which hold no lock.
    std::uint16_t port = 0;                     // Main thread.
  };

  Result<void> start_standalone(MessengerConfig config) {
    for (const TransportPeer& peer : context_.transport_config.peers)
      config.peer_addresses.emplace(peer.name, peer.address);
    auto messenger = Messenger::create(std::move(config), make_handlers());
    SEQLINK_RETURN_IF_ERROR(messenger);
    standalone_messenger_ = std::move(*messenger);
    messenger_ = standalone_messenger_.get();
    return {};
  }

  Result<void> start_member(MessengerConfig messenger_config) {
    const DaemonSlot& slot = context_.get_own_slot();
    ClusterConfig config{.messenger = std::move(messenger_config),
                         .host = fmt::format("host.{}", slot.host_index),
                         .advertised_ip = slot.address.load_address().ip,
                         .rebind_ports = {slot.first_port, slot.last_port}};
    const ClusterSpec& cluster = context_.workload.cluster;
    const auto add_label = [&](const char* key, FaultTarget level) {
      config.labels[key] =
          fmt::format("{}.{}", key, get_daemon_domain(cluster, level, context_.arguments.daemon_index));
    };
    if (cluster.hosts_per_rack > 0) add_label("rack", FaultTarget::racks);
    if (cluster.zone_count > 0) add_label("zone", FaultTarget::zones);
    for (std::uint32_t index = 0; index < cluster.monitor_count; ++index) {
      config.monitors.emplace(get_monitor_name(index),
                              context_.control.get_header().monitor_addresses[index].load_address());
    }
    ClusterHandlers cluster_handlers{
        .on_map_change = [this](const DaemonList& changes) { handle_map_change(changes); },
        .on_marked_down = [this](StateCause) { handler_.handle_own_map_state(false); },
    };
    auto member = ClusterMember::create(std::move(config), make_handlers(), std::move(cluster_handlers));
    SEQLINK_RETURN_IF_ERROR(member);
    member_ = std::move(*member);
    messenger_ = &member_->get_messenger();
    return {};
  }

  // Returns nothing for a name that is not a peer in the workload, such as an administrator.
  std::optional<std::uint32_t> find_peer_index(const std::string& name) const {
    handlers_enabled_.wait();
    const auto entry = peer_indexes_.find(name);
    return entry == peer_indexes_.end() ? std::nullopt : std::optional(entry->second);
  }

  // Returns nothing unless `session` is the one that open_session took for its peer.
  std::optional<std::uint32_t> find_session_index(const Session& session) const {
    const std::optional<std::uint32_t> index = find_peer_index(session.get_peer_name());
    return index && peers_[*index].session_id == session.get_id() ? index : std::nullopt;
  }

  Handlers make_handlers() {
    return {
        .on_message = [this](Delivery& delivery) { handle_delivery(delivery); },
        .on_reset =
            [this](const Session& session, ResetNotice& notice) {
              if (const auto index = find_session_index(session)) handler_.handle_reset(*index, notice);
            },
        .on_writable =
            [this](const Session& session) {
              if (const auto index = find_session_index(session)) handler_.handle_writable(*index);
            },
        .on_connection_change =
            [this](const Session& session, const ConnectionChange& change) {
              if (const auto index = find_peer_index(session.get_peer_name()))
                handler_.handle_connection_change(*index, change);
            },
        .on_incarnation_change =
            [this](Incarnation) {
              handlers_enabled_.wait();
              for (std::uint32_t index = 0; index < peers_.size(); ++index)
                handler_.handle_session_available(index);
            },
    };
  }

  void handle_delivery(Delivery& delivery) {
    const std::uint64_t session_id = delivery.session.get_id();
    // A process has one transport, whose dispatch threads each have this cache.
    thread_local std::vector<std::optional<std::uint32_t>> peer_indexes_by_session_id;
    if (session_id >= peer_indexes_by_session_id.size()) peer_indexes_by_session_id.resize(session_id + 1);
    std::optional<std::uint32_t>& index = peer_indexes_by_session_id[session_id];
    if (!index) index = find_peer_index(delivery.session.get_peer_name());
    if (!index) return;
    if (peers_[*index].session_id != session_id) handler_.handle_session_available(*index);
    if (peers_[*index].session_id != session_id)
      return handler_.handle_unanswerable_message(*index, delivery.message);
    handler_.handle_delivery(*index, delivery);
  }

  void handle_map_change(const DaemonList& changes) {
    for (const DaemonInfo& daemon : changes.daemons) {
      const bool is_up = daemon.state == DaemonState::up;
      if (const auto index = find_peer_index(daemon.name)) {
        handler_.handle_peer_map_state(*index,
                                       {.is_up = is_up, .is_unresponsive = should_fail_over_from(daemon)});
      } else if (daemon.name == context_.transport_config.name) {
        handler_.handle_own_map_state(is_up && daemon.incarnation == messenger_->get_incarnation());
      }
    }
  }

  const DaemonContext& context_;
  SessionHandler& handler_;
  std::unordered_map<std::string, std::uint32_t> peer_indexes_;
  std::vector<Peer> peers_;
  std::latch handlers_enabled_{1};
  Messenger* messenger_ = nullptr;
  std::unique_ptr<Messenger> standalone_messenger_;
  std::unique_ptr<ClusterMember> member_;
};

}  // namespace

std::unique_ptr<Transport> create_messenger_transport(const DaemonContext& context, SessionHandler& handler) {
  return std::make_unique<MessengerTransport>(context, handler);
}

}  // namespace seqlink::bench
