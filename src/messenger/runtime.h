// The state behind one Messenger: its peer table, identity, shards and connector. Thread-safe.
//
// Links share ownership of the runtime, so that a Session may outlive its Messenger. shutdown ends that
// cycle.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <vector>

#include "common/fork.h"
#include "common/release_queue.h"
#include "messenger/application_driver.h"
#include "messenger/bad_path_table.h"
#include "messenger/incarnation_file.h"
#include "messenger/map_epoch_source.h"
#include "messenger/peer_directory.h"
#include "messenger/peer_group_state.h"
#include "messenger/peer_incarnation_file.h"
#include "messenger/peer_link.h"
#include "messenger/peer_resolver.h"
#include "messenger/shard_threads.h"
#include "messenger/unfinished_sessions.h"

namespace seqlink::detail {

// From the operating system; never 0.
[[nodiscard]] std::uint64_t draw_random_number();

class Runtime : public std::enable_shared_from_this<Runtime> {
 public:
  // Precondition: `config` is valid.
  Runtime(MessengerConfig config, Handlers handlers);
  // After an error, the caller calls shutdown.
  [[nodiscard]] Result<void> start_threads(Messenger& messenger);
  // Returns false if the threads still run, because they wait for the calling handler.
  [[nodiscard]] bool shutdown();
  [[nodiscard]] bool has_shard(const Shard& shard) const;
  void skip_release_wait() { skips_release_wait_ = true; }

  // runtime.cc
  [[nodiscard]] Result<Session> open_session(std::string_view peer_name);
  void set_peer_lookup(PeerDirectory::Lookup lookup);
  void update_peer(std::string_view peer_name, const PeerInfo& info);
  void set_closely_observed(std::string_view peer_name, bool is_observed);
  void set_peer_available(std::string_view peer_name, bool is_available);
  void probe_peer(std::string_view peer_name);
  [[nodiscard]] Result<Address> rebind(std::uint16_t port);
  [[nodiscard]] Address get_listen_address() const { return {config_.listen_address.ip, listen_port_}; }
  [[nodiscard]] std::uint16_t get_listen_port() const { return listen_port_; }
  // In the order of their names. The snapshot is shared until the links change, so taking it touches no link.
  [[nodiscard]] std::shared_ptr<const Shard::Links> get_links() const;
  [[nodiscard]] MessengerMetrics get_metrics() const;
  void add_thread_metrics(MessengerMetrics& metrics) const;
  TaskHandle schedule_task(Shard& shard, TimePoint time, Task task);
  void remove_link(const std::shared_ptr<PeerLink>& link);
  [[nodiscard]] BadPathTable& get_bad_paths() const { return bad_paths_; }
  void report_protocol_error(std::string_view peer_name, const Error& error);

  // runtime_tenants.cc
  [[nodiscard]] Result<void> set_tenant_limits(TenantLimitTable table);
  [[nodiscard]] std::vector<TenantStatus> list_tenants() const;
  [[nodiscard]] std::vector<SlowCall> list_slow_calls() const;

  // runtime_fencing.cc
  void update_blocklist(std::span<const BlocklistEntry> changes);
  void fence_all_clients();
  void set_revoked_keys(std::set<std::string> key_fingerprints);
  // The caller may hold a link's mutex.
  [[nodiscard]] bool is_key_revoked(const std::string& key_fingerprint) const;

  // runtime_identity.cc
  [[nodiscard]] Incarnation get_incarnation() const;
  [[nodiscard]] Result<Incarnation> advance_incarnation(Incarnation floor, bool keeps_unopened_sessions);
  void end_incarnation();
  void mark_joined();
  void handle_session_opened(std::string_view peer_name);  // Takes no lock.
  // For the connector's thread.
  // `reported_start_time` is that of the process which had `reported`, if the reporter is a client that knows
  // it.
  void handle_superseded(std::string_view reporter_name, Incarnation own, Incarnation reported,
                         std::optional<TimePoint> reported_start_time);

  // That of the previous process with this data directory, or 0.
  [[nodiscard]] Incarnation get_previous_incarnation() {
    const MutexLock lock(identity_mutex_);
    return incarnation_file_.get_initial_incarnation();
  }
  [[nodiscard]] Messenger& get_messenger() const { return *messenger_; }
  [[nodiscard]] const ForkDetector& get_fork_detector() const { return fork_detector_; }
  [[nodiscard]] std::size_t get_max_message_bytes(Channel channel) const {
    return groups_.front()->peer_settings.limits.payload_bytes[channel];
  }
  [[nodiscard]] const MessengerConfig& get_config() const { return config_; }
  [[nodiscard]] transport::Connector& get_connector() { return *connector_; }
  [[nodiscard]] Shard& get_first_shard() { return *shards_.front().shard; }
  // Precondition: config.application_loops, and shard_index < config.dispatch_threads.
  [[nodiscard]] ApplicationDriver& get_application_driver(std::size_t shard_index) {
    return *shards_[shard_index].application_driver;
  }
  [[nodiscard]] const ReleaseOwner& get_release_owner() const { return release_owner_; }
  [[nodiscard]] MapEpochSource& get_map_epoch_source() { return map_epoch_source_; }
  [[nodiscard]] session::ProbeResults& get_probe_results() { return probe_results_; }
  [[nodiscard]] PeerIncarnationFile& get_peer_incarnation_file() { return peer_incarnation_file_; }
  [[nodiscard]] UnfinishedSessions& get_unfinished_sessions() { return unfinished_sessions_; }

 private:
  // Exactly one of the drivers is set.
  struct DrivenShard {
    std::unique_ptr<Shard> shard;
    std::unique_ptr<ShardThreads> threads;
    std::unique_ptr<ApplicationDriver> application_driver;
  };

  struct PeerAdmission {
    Result<std::shared_ptr<PeerLink>> link{};  // Null if a limit refuses the peer.
    wire::Close::Cause refusal = wire::Close::Cause::peer_limit;
    std::string limit_description{};  // Empty unless a limit has refused this peer, or evicted another.
  };

  struct AddressBookEntry : PeerInfo {
    TimePoint incarnation_learned_at;
  };

  [[nodiscard]] const std::shared_ptr<const Shard::Links>& get_links_snapshot() const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(table_mutex_);
  [[nodiscard]] std::shared_ptr<PeerLink> find_link(std::string_view peer_name) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(table_mutex_);
  [[nodiscard]] std::optional<PeerDirectory::Entry> look_up_peer(std::string_view peer_name) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(table_mutex_);
  // Whether peer_lookup_ returns `info`, and no entry of address_book_ overrides it.
  [[nodiscard]] bool is_in_directory(std::string_view peer_name, const PeerInfo& info) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(table_mutex_);
  [[nodiscard]] Result<std::shared_ptr<PeerLink>> create_link(std::string_view peer_name)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(table_mutex_);
  // For a peer that has dialed.
  [[nodiscard]] PeerAdmission admit_peer(std::string_view peer_name)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(table_mutex_);
  [[nodiscard]] bool may_connect_to(std::string_view peer_name) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(table_mutex_);
  [[nodiscard]] bool is_blocklisted(std::string_view peer_name) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(table_mutex_);
  [[nodiscard]] bool may_connect_to_any_peer() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(table_mutex_) {
    return may_connect_to({});
  }

  [[nodiscard]] Result<void> add_shard();
  void finish_shutdown();
  [[nodiscard]] PeerGroupState& get_group(std::string_view peer_name) const;
  [[nodiscard]] bool may_supersede(std::string_view reporter_name,
                                   std::optional<TimePoint> reported_start_time) const;
  [[nodiscard]] Incarnation get_known_incarnation(std::string_view peer_name) const;
  // Reschedules itself until shutdown.
  void run_maintenance();
  // Precondition: info.address, if set, is no host name.
  void update_resolved_peer(std::string_view peer_name, const PeerInfo& info);
  void handle_dialed(transport::EstablishedConnection established);
  void handle_dial_failure(const std::string& peer_name, const Error& error);
  [[nodiscard]] Result<void> handle_accepted(transport::EstablishedConnection established);
  [[nodiscard]] Result<Incarnation> take_incarnation(Incarnation floor, bool keeps_unopened_sessions = false)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(identity_mutex_);
  [[nodiscard]] Result<void> load_peer_incarnations();
  void replace_superseded_identity(Incarnation own, Incarnation reported, bool is_reported_by_client);
  void apply_identity(std::optional<session::Identity> identity, ResetReason reason,
                      bool keeps_unopened_sessions = false);

  const MessengerConfig config_;
  const ForkDetector fork_detector_;
  const ReleaseOwner release_owner_;
  const TimePoint start_time_ = Clock::now();
  Messenger* messenger_ = nullptr;
  Handlers handlers_;                                    // Cleared by shutdown, after the threads have ended.
  std::vector<std::unique_ptr<PeerGroupState>> groups_;  // The default group, then config_.peer_groups.
  session::ProbeResults probe_results_;
  ApplicationShutdown application_shutdown_{transport::ClosingConnections(config_.handshake_timeout)};
  std::vector<DrivenShard> shards_;  // dispatch_threads for each of groups_.
  std::unique_ptr<transport::Connector> connector_;
  transport::HandshakeWorkers disk_worker_{"seqlink-disk", 1};  // So that the connector waits for no fsync.
  std::atomic<bool> skips_release_wait_ = false;
  std::atomic<bool> has_joined_ = false;
  std::atomic<bool> has_had_session_ = false;
  std::atomic<int> client_advance_count_ = 0;  // New incarnations that clients have caused after a join.
  std::atomic<TimePoint> write_deadline_ = TimePoint::max();  // Of incarnation_file_.
  std::atomic<std::uint16_t> listen_port_ = 0;
  std::atomic<std::uint64_t> protocol_error_count_ = 0;
  UnfinishedSessions unfinished_sessions_;
  mutable BadPathTable bad_paths_;
  MapEpochSource map_epoch_source_;

  mutable Mutex revoked_keys_mutex_;  // No other mutex is taken under it.
  std::set<std::string> revoked_keys_ ABSL_GUARDED_BY(revoked_keys_mutex_);

  Mutex peer_update_mutex_;  // Serializes update_peer. Before the mutex of resolver_.
  Mutex shutdown_mutex_;     // Held while the threads are joined.
  Mutex identity_mutex_;     // Orders new identities, with their disk writes. Before table_mutex_.
  IncarnationFile incarnation_file_ ABSL_GUARDED_BY(identity_mutex_);
  PeerIncarnationFile peer_incarnation_file_;

  mutable Mutex table_mutex_;  // Before a PeerLink's mutex.
  session::Identity identity_ ABSL_GUARDED_BY(table_mutex_);
  bool is_superseded_ ABSL_GUARDED_BY(table_mutex_) = false;
  bool is_incarnation_ended_ ABSL_GUARDED_BY(table_mutex_) = false;  // By end_incarnation.
  bool is_shutting_down_ ABSL_GUARDED_BY(table_mutex_) = false;
  std::map<std::string, std::shared_ptr<PeerLink>, std::less<>> links_ ABSL_GUARDED_BY(table_mutex_);
  mutable std::shared_ptr<const Shard::Links> links_snapshot_
      ABSL_GUARDED_BY(table_mutex_);  // Null after a change.
  std::map<std::string, AddressBookEntry, std::less<>> address_book_
      ABSL_GUARDED_BY(table_mutex_);  // Names without a link. An entry overrides peer_lookup_.
  PeerDirectory::Lookup peer_lookup_ ABSL_GUARDED_BY(table_mutex_);
  std::set<ClientId> blocklist_ ABSL_GUARDED_BY(table_mutex_);
  // Of clients whose sessions have ended. The application may still hold their requests.
  std::vector<std::weak_ptr<PeerLink>> removed_links_ ABSL_GUARDED_BY(table_mutex_);
  std::uint64_t refused_peer_count_ ABSL_GUARDED_BY(table_mutex_) = 0;
  MessengerMetrics removed_link_metrics_ ABSL_GUARDED_BY(table_mutex_);

  // Its mutex is taken before table_mutex_. Last, so that it stops before the table is destroyed.
  PeerResolver resolver_{[this](const std::string& peer_name, const Address& address) {
    update_resolved_peer(peer_name, {.address = address});
  }};
};

}  // namespace seqlink::detail
