// One monitor: drives the replica, applies its log to the store, and hosts the key-value service, the map
// service and sync.
//
// Sans-I/O: time, randomness, messages and threads come from an Environment, and storage from a Disk. One
// thread at a time calls it. After a storage error, a conflict of histories or its replacement by another
// process, it neither votes nor serves.
#pragma once

#include <map>

#include "client/protocol.h"
#include "monitor/cross_check.h"
#include "monitor/feature_gate.h"
#include "monitor/latency_tracker.h"
#include "monitor/membership/membership_service.h"
#include "monitor/membership/recovery_gate.h"
#include "monitor/repair/disk_repair.h"
#include "monitor/revocation_exchange.h"
#include "monitor/service/backup_service.h"
#include "monitor/service/client_service.h"
#include "monitor/space_guard.h"
#include "monitor/staging/entry_receiver.h"
#include "monitor/sync/log_retention.h"
#include "monitor/sync/sync_provider.h"
#include "monitor/sync/sync_requester.h"

namespace seqlink::monitor {

struct NodeConfig {
  std::string cluster_id;
  std::string name;
  MemberDirectory::Addresses monitor_addresses;  // From the configuration file. Includes `name`.
  consensus::Config consensus;                   // The node sets id, the lists and the functions.
  std::set<std::string> revoked_keys;            // From the files outside the store.
  SyncConfig sync;
  SpaceConfig space;
  WatchConfig watches;
  std::size_t max_inline_entry_bytes = std::size_t{16} << 10;  // See EntrySender.
  Duration announcement_interval = std::chrono::milliseconds(200);
  // The store is flushed after each consensus.retained_log_bytes / 2 of entries, so the log can be trimmed,
  // and this often after an eighth of that, so a restart replays little.
  Duration store_flush_interval = std::chrono::seconds(5);
  Duration retry_record_lifetime = client::kRetryRecordLifetime;
  Duration disk_verification_interval = std::chrono::hours(1);
};

// Counters since the node started.
struct NodeCounters {
  std::uint64_t applied_entry_count = 0;
  std::uint64_t applied_bytes = 0;
  std::uint64_t won_election_count = 0;
  std::uint64_t log_write_count = 0;
  Duration log_write_time{};
  std::uint64_t sync_count = 0;
  std::uint64_t sync_bytes = 0;
  Duration sync_time{};
  Duration max_sync_time{};
};

class Node final : map::MapHost, ClientServiceHost, SyncProviderHost, DiskRepairHost {
 public:
  // Starts as recovering, with all that is readable of a damaged disk. `disk` and `environment`
  // must outlive the node. Errors: invalid_argument (bad `config`, or another monitor's disk), io_error.
  [[nodiscard]] static Result<std::unique_ptr<Node>> create(NodeConfig config, Disk& disk,
                                                            Environment& environment);

  // Call flush after each batch of these.
  void handle_monitor_message(const std::string& monitor_name, const Message& message);
  void handle_monitor_disconnect(const std::string& monitor_name);
  void handle_monitor_reset(const std::string& monitor_name);
  void handle_client_message(const std::string& client_name, const Message& message,
                             const ClientKeys& client_keys = {});
  // See Replica::handle_leader_transfer.
  void handle_leader_transfer() {
    replica_->handle_leader_transfer(environment_.get_time());
    client_service_->handle_leader_transfer();
  }
  // "" unless this node follows a leader.
  [[nodiscard]] std::string get_followed_leader() const override {
    return handled_status_.leader && !is_leader() && !is_stopped()
               ? directory_->get_name(*handled_status_.leader)
               : "";
  }
  void handle_client_reset(const std::string& client_name);
  void handle_refused_map_update(const std::string& client_name, MapEpoch known_epoch) {
    map_service_.handle_refused_update(client_name, known_epoch);
  }
  void handle_writable_client(const std::string& client_name) {
    map_service_.handle_writable_session(client_name);
  }
  void set_configured_addresses(const MemberDirectory::Addresses& addresses) {
    directory_->set_configured_addresses(addresses);
  }
  void handle_tick();  // About every 10 ms.

  // Starts the writes and sends the messages that the inputs have caused.
  void flush();
  // Call before a clean stop. See ReadQueue::advance_watches.
  [[nodiscard]] std::vector<std::string> advance_watches() {
    return is_stopped() ? std::vector<std::string>() : client_service_->advance_watches();
  }
  // Makes the store durable at a clean stop. Blocks. Precondition: no task runs, and no input follows.
  [[nodiscard]] Result<void> finish_writes();

  // The storage error that stopped the node. The host should then exit.
  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }
  [[nodiscard]] bool is_stopped() const {
    return failure_ || !divergence_.empty() || handled_status_.is_fenced;
  }
  [[nodiscard]] bool is_leader() const override;
  [[nodiscard]] client::proto::MonitorStatus get_status() const override;
  // A follower whose store is stalled applies nothing, but its log still counts toward a commit.
  enum class StalledStores { excluded, included };
  // The voters that store what this leader commits, itself included. 0 unless it leads and its disk works.
  [[nodiscard]] std::size_t count_following_voters(
      StalledStores stalled_stores = StalledStores::excluded) const;
  [[nodiscard]] const consensus::Replica& get_replica() const { return *replica_; }
  [[nodiscard]] const StoreState& get_store_state() const { return store_state_; }
  [[nodiscard]] std::shared_ptr<Database> get_store() const { return volume_->get_store(); }
  [[nodiscard]] const NodeCounters& get_counters() const { return counters_; }
  [[nodiscard]] const DiskRepair& get_disk_repair() const { return disk_repair_; }
  [[nodiscard]] bool has_quarantined_disk() const { return disk_repair_.has_found_damage(); }
  [[nodiscard]] map::MapSummary get_map_summary() const { return map_service_.get_summary(); }
  [[nodiscard]] const ClientService& get_client_service() const { return *client_service_; }
  // The keys that the host's transport must refuse. The set only grows, and is current after each flush.
  [[nodiscard]] const std::set<std::string>& get_revoked_keys() const { return revocations_.get_keys(); }
  [[nodiscard]] const CrossCheck& get_cross_check() const { return cross_check_; }
  [[nodiscard]] const FeatureGate& get_feature_gate() const override { return feature_gate_; }
  [[nodiscard]] const SpaceGuard& get_space_guard() const override { return space_guard_; }
  [[nodiscard]] const SyncProvider& get_sync_provider() const { return provider_; }

 private:
  struct PeerState {
    proto::Announcement announcement;
    TimePoint announcement_time;
  };

  Node(const NodeConfig& config, std::unique_ptr<Volume> volume, Environment& environment);
  [[nodiscard]] static Result<std::unique_ptr<Node>> start_node(const NodeConfig& config,
                                                                Result<std::unique_ptr<Volume>> volume,
                                                                Environment& environment);
  [[nodiscard]] Result<void> load_state();
  // If the disk is known to be stale, it first abstains durably.
  [[nodiscard]] Result<void> create_replica(const consensus::AppliedState& store);
  // Empty unless the disk is known to lack a write.
  [[nodiscard]] std::string describe_stale_disk(const consensus::LogMetadata& metadata,
                                                const consensus::AppliedState& store) const;
  [[nodiscard]] Result<void> store_write_marker(std::optional<std::uint64_t> proven_write_id);
  [[nodiscard]] Result<void> load_map();
  [[nodiscard]] bool is_member_name(std::string_view name) const override {
    return directory_->is_member(std::string(name));
  }
  [[nodiscard]] bool can_forward_to(const std::string& leader_name) const override;
  void handle_membership_request(const std::string& client_name, const ClientKeys& client_keys,
                                 std::string_view request, MembershipService::Responder respond) override;
  [[nodiscard]] Result<void> dispatch_monitor_message(consensus::MonitorId sender, const Message& message);

  void handle_consensus_message(consensus::MonitorId sender, const consensus::PeerMessage& message);
  [[nodiscard]] Result<void> handle_staging_message(consensus::MonitorId sender, PeerMessageKind kind,
                                                    const Message& message);

  // The work of a Ready (node.cc).
  void write_log(consensus::LogWrite write);
  // Returns the replica's lists if the superblock lacks them.
  [[nodiscard]] std::optional<consensus::RecordedLists> take_unrecorded_lists();
  void apply_committed_entries(std::vector<consensus::Entry> entries);
  void submit_batch(std::vector<CommittedEntry> batch);
  void stop_serving();
  void handle_storage_error(const Error& error) override;  // Stops the node.
  void handle_apply_error(const Error& error);
  void handle_client_read_error(const Error& error) override;
  [[nodiscard]] bool is_disk_damaged() const override { return disk_repair_.is_store_damaged(); }
  [[nodiscard]] bool can_rebuild_store() const override {
    return disk_repair_.can_rebuild_store() && !disk_repair_.is_log_damaged();
  }
  bool send_map_message(const std::string& peer_name, const Message& message) override;
  bool send_map_update(const std::string& peer_name, const Message& update, MapEpoch known_epoch) override {
    return environment_.send_map_update(peer_name, update, known_epoch);
  }
  const std::string* get_quota_update(std::uint64_t known_version) override {
    return client_service_->get_quota_publisher().get_update(known_version);
  }
  void run_detector_task(std::function<void()> work, std::function<void()> done) override {
    environment_.run_detector_task(std::move(work), std::move(done));
  }
  void check_daemon_port(const Address& address, const std::function<void(Result<void>)>& done) override {
    environment_.check_daemon_port(address, done);
  }
  void propose_map_command(std::string command) override;
  void propose_map_change(std::string command, const map::proto::EventBatch& events) override;
  [[nodiscard]] bool is_key_revoked(const std::string& key_fingerprint) const override {
    return client_service_->is_key_revoked(key_fingerprint) || is_revocation_known(key_fingerprint);
  }
  [[nodiscard]] bool has_lease(std::uint64_t lease_id) const override {
    return client_service_->get_lease_table().has_lease({lease_id});
  }
  [[nodiscard]] bool are_epoch_reservations_enabled() const override {
    return feature_gate_.get_enabled_version() >= kEpochReservationFeatureVersion;
  }
  void handle_backup_request(const std::string& client_name, const ClientKeys& client_keys,
                             const client::proto::Request& request) override {
    backups_.handle_request(client_name, client_keys, request, handled_status_.leader.has_value());
  }
  [[nodiscard]] std::uint64_t get_directory_version() const override;
  [[nodiscard]] std::int64_t get_wall_time_us() const override {
    return environment_.get_wall_time().time_since_epoch().count();
  }

  // Sync and the cross-check (node_sync.cc).
  [[nodiscard]] std::optional<std::string> get_refusal_reason() const override;
  void handle_transfer_read_error(const Error& error) override;
  [[nodiscard]] std::deque<std::string> choose_providers(const consensus::SyncRequest& request) const;
  void start_sync(const consensus::SyncRequest& request);
  void start_transfer_if_ready();
  void copy_store(const consensus::SyncRequest& request) override;
  void complete_sync(std::optional<SyncedStore> synced) override;
  void install_store(std::optional<SyncedStore> synced);
  void discard_staging_store(SyncedStore synced, const std::string& reason);
  void adopt_synced_store(const StoreState& state);
  void update_log_retention();
  void send_announcements();
  [[nodiscard]] bool is_from_other_cluster(const proto::Announcement& announcement) const;
  void handle_announcement(consensus::MonitorId sender, const proto::Announcement& announcement);
  void review_cross_check();

  // Conflicting and new histories (node_history.cc).
  void stop_for_conflict(std::string reason);
  void stop_if_given_up(const consensus::ReplicaStatus& status);
  [[nodiscard]] bool has_current_map() const;
  [[nodiscard]] bool is_enabling_events() const;
  void start_map_history_if_due();

  // Revocations that the log has lost (node_revocations.cc).
  [[nodiscard]] bool is_revocation_known(const std::string& key_fingerprint) const override {
    return revocations_.is_revoked(key_fingerprint);
  }
  void handle_revocation_report(const std::string& client_name, const ClientKeys& client_keys,
                                const Message& message);
  void commit_lost_revocations_if_due();

  // Periodic work (node_maintenance.cc).
  void measure_space();
  void update_peer_spaces();
  void flush_store_if_due();
  void flush_store() override;
  void expire_retry_records_if_due();
  void propose_expiry(consensus::LogIndex idle_index, const std::string& after_client_id);
  void run_maintenance(std::function<Result<void>()> task);

  // Probes of the peers and of the disk (node_peers.cc).
  void probe_peers_if_due();
  void handle_peer_probe(consensus::MonitorId sender, const proto::PeerProbe& probe);
  void resign_if_slow();
  void resign_for_damage(Successor successor) override;

  // Role changes, status and their log lines (node_status.cc).
  void handle_role_change();
  void log_role_change(const consensus::ReplicaStatus& status);
  void log_wait_reason();
  void record_rollback_reports();
  // The monitors announce and store the last report, so that it outlasts the one that received it.
  void adopt_rollback_report(std::uint64_t report_id, Duration remaining);
  void handle_announced_report(const std::string& sender_name, std::uint64_t report_id, Duration remaining);
  void set_rollback_expiry(Duration remaining);
  void load_rollback_report();
  void store_rollback_report_if_due();
  [[nodiscard]] std::vector<std::string> list_awaited_monitors(const consensus::ReplicaStatus& status) const;
  [[nodiscard]] std::string_view describe_state(const consensus::ReplicaStatus& status) const;
  [[nodiscard]] std::string describe_wait(const consensus::ReplicaStatus& status) const;
  [[nodiscard]] bool has_recent_announcement(const std::string& monitor_name) const;

  NodeConfig config_;
  Environment& environment_;
  std::unique_ptr<Volume> volume_;
  std::unique_ptr<consensus::Replica> replica_;
  std::optional<MemberDirectory> directory_;
  AddressVerifier address_verifier_{environment_};
  std::optional<MembershipService> membership_service_;
  FeatureGate feature_gate_{config_.name};
  LatencyTracker latency_;
  EntrySender entry_sender_;
  EntryReceiver entry_receiver_;
  map::MapService map_service_;
  std::optional<ClientService> client_service_;
  RevocationExchange revocations_{config_.cluster_id, config_.revoked_keys, environment_};
  std::optional<RecoveryGate> recovery_gate_;
  TimePoint next_revocation_commit_time_;
  BackupService backups_{config_.sync, *volume_, environment_, *this};
  SyncProvider provider_;
  SyncRequester requester_;
  LogRetention log_retention_;
  bool is_catching_up_ = false;  // From the start of a sync until the log has reached the leader's store.
  SpaceGuard space_guard_{config_.space, config_.name, *volume_, environment_};
  CrossCheck cross_check_;
  DiskRepair disk_repair_{config_.disk_verification_interval, config_.consensus, *volume_, environment_,
                          *this};

  std::optional<Error> failure_;
  std::string divergence_;  // Empty unless this disk's history conflicts with another.
  StoreState store_state_;
  std::vector<consensus::Entry> held_entries_;  // Committed while DiskRepair::is_apply_paused.
  consensus::LogIndex returned_index_;          // The last entry that the replica has returned as committed.
  // The map in memory has applied them, and the store waits for Ready::apply_limit.
  std::deque<std::vector<CommittedEntry>> waiting_batches_;
  consensus::LogIndex submitted_index_;      // The last entry in waiting_batches_ or given to Lane::apply.
  consensus::Term submitted_term_;           // Of the last entry that the map has seen.
  consensus::LogIndex access_change_index_;  // Of the last of those that changes the access policy.
  consensus::Term map_leader_term_;          // The last term in which the map service has started to lead.
  consensus::LogIndex durable_base_index_;
  consensus::RecordedLists recorded_lists_;  // In the superblock, once the outstanding log write is complete.
  consensus::ReplicaStatus handled_status_;  // At the last handle_role_change.
  std::map<std::string, PeerState> peers_;
  std::optional<TimePoint> sync_start_time_;
  std::optional<consensus::SyncRequest> waiting_sync_request_;  // Until the providers are chosen.
  bool has_new_proposal_ = false;
  consensus::Term map_history_term_;  // The last term in which start_map_history_if_due proposed.

  consensus::LogIndex flushed_index_;
  std::uint64_t unflushed_bytes_ = 0;
  std::optional<std::uint64_t> flushing_bytes_;  // Set while the store is flushed.
  TimePoint next_store_flush_time_;
  TimePoint next_announcement_time_;
  TimePoint next_probe_time_;
  std::uint64_t probe_count_ = 0;
  std::deque<std::pair<TimePoint, consensus::LogIndex>> applied_index_samples_;

  std::optional<consensus::MonitorId> disconnected_leader_;
  // Outlasts ReplicaStatus::leader, which the replica clears before it starts an election.
  std::optional<consensus::MonitorId> last_followed_leader_;
  std::string logged_wait_reason_;
  std::string logged_peer_conflict_;
  std::uint64_t rollback_report_count_ = 0;
  TimePoint rollback_expiry_time_;
  std::uint64_t rollback_report_id_ = 0;
  std::string rollback_report_sender_;        // Whose announcement set both values above, or "".
  std::int64_t rollback_report_time_us_ = 0;  // On this monitor's wall clock.
  std::int64_t stored_rollback_report_time_us_ = 0;
  WriteMarker write_marker_;  // Each flush stores it before it sends anything.
  WriteMarker stored_write_marker_;
  TimePoint next_rollback_store_time_;
  TimePoint next_wait_log_time_;
  NodeCounters counters_;
};

}  // namespace seqlink::monitor
