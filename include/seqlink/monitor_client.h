// The client of the monitors' linearizable key-value store and of their administration calls.
//
// Every function is safe from any thread. The client finds the leader and retries across failovers until a
// request's timeout, and a retried write is applied once. Requests in flight together are not ordered.
//
// Errors of every call:
//   invalid_argument   A limit below is exceeded.
//   permission_denied  The certificate lacks the role or the grant, is revoked, or is of another cluster.
//   would_block        The monitors are overloaded, or pending_limit_bytes is reached. No effect.
//   corrupt_data       The cluster has lost a write or a map change that this client has seen. No effect.
//   unavailable        No leader answered within the timeout. The request had no effect.
//   outcome_unknown    A write reached a leader, and no result arrived within the timeout. It applies before
//                      this client's next request, or never.
//   fenced             This client is on the blocklist, so it may only read. The request had no effect.
//   shutting_down      The client was destroyed. The request had no effect.
//   called_in_handler  A blocking call was made in a callback.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "seqlink/cluster_map.h"
#include "seqlink/events.h"
#include "seqlink/lease.h"
#include "seqlink/process_config.h"
#include "seqlink/quota.h"

namespace seqlink {

namespace cluster {
class LazyMonitorClient;
}

inline constexpr std::size_t kMaxKeyBytes = 4096;  // A key has at least 1 byte.
inline constexpr std::size_t kMaxValueBytes = std::size_t{16} << 20;
inline constexpr std::uint32_t kMaxListEntries = 10000;
inline constexpr std::size_t kMaxWatchesPerClient = 32768;
inline constexpr std::chrono::seconds kMaxRequestTimeout{300};
// The limits of one transaction. Its values, expected ones included, have at most kMaxValueBytes together.
inline constexpr std::size_t kMaxTransactionConditionCount = 128;
inline constexpr std::size_t kMaxTransactionOperationCount = 128;
inline constexpr std::size_t kMaxTransactionReadBytes = std::size_t{1}
                                                        << 20;  // The values that its gets return.
// What its DeletePrefix operations may cover together.
inline constexpr std::size_t kMaxPrefixDeleteKeyCount = 10000;
inline constexpr std::size_t kMaxPrefixDeleteKeyBytes = std::size_t{4} << 20;
inline constexpr std::size_t kMaxPrefixDeleteValueBytes = std::size_t{64} << 20;

struct KeyValue {
  std::string key;
  std::string value;
  std::uint64_t version = 0;  // The number of the write that set the value.
};

struct GetResult {
  std::optional<KeyValue> entry;  // Empty if the key does not exist.
  std::uint64_t index = 0;        // The applied index that was read.
};

struct WriteResult {
  std::uint64_t index = 0;             // The write's number, which is the key's new version if it was set.
  bool is_applied = false;             // False if the condition failed, or if a delete found no key.
  std::uint64_t previous_version = 0;  // 0 if the key did not exist.
};

struct ExpectedVersion {
  std::uint64_t version = 0;  // 0: the key must not exist.
};
struct ExpectedValue {
  std::string value;
};
using WriteCondition = std::variant<ExpectedVersion, ExpectedValue>;

struct KeyVersionEquals {
  std::string key;
  std::uint64_t version = 0;  // 0: the key must not exist.
};
struct KeyValueEquals {
  std::string key;
  std::string value;
};
struct MapEpochEquals {
  MapEpoch epoch;
};

struct GetValue {
  std::string key;
};
struct PutValue {
  std::string key;
  std::string value;
  LeaseId lease_id{};  // If set, the key is deleted when that lease ends, unless it is written again before.
};
struct DeleteKey {
  std::string key;  // It need not exist.
};
struct DeletePrefix {
  std::string prefix;  // Not empty.
};

// If all conditions hold, the operations run in order as one atomic write. Otherwise only the gets run.
struct Transaction {
  using Condition = std::variant<KeyVersionEquals, KeyValueEquals, MapEpochEquals>;
  using Operation = std::variant<GetValue, PutValue, DeleteKey, DeletePrefix>;

  std::vector<Condition> conditions;
  std::vector<Operation> operations;
};

struct TransactionResult {
  std::uint64_t index = 0;  // The write's number, which is the version of each key that it has set.
  bool is_applied = false;
  std::optional<std::size_t> failed_condition_index;  // Of the first that failed, unless is_applied.
  std::uint64_t deleted_key_count = 0;                // The keys that existed before it, and not after it.
  std::vector<std::optional<KeyValue>> entries;  // One for each GetValue. Empty if the key does not exist.
};

struct ListOptions {
  std::string prefix;
  std::string start_after;  // For the next page, the last key of the previous one.
  std::uint32_t limit = 1000;
  bool keys_only = false;
};

// One page is one linearizable read. Separate pages may be read at different indexes.
struct ListPage {
  std::vector<KeyValue> entries;
  bool has_more = false;
  std::uint64_t index = 0;
};

struct KeyChange {
  std::string key;
  std::optional<std::string> value;  // Empty if the key was deleted.
  std::uint64_t version = 0;         // The number of the write.
  // The changes of one write are a batch, with one change for each key, in key order. If this is false, the
  // rest of the batch has arrived too, and wait_for_change returns it at once.
  bool is_last_in_batch = true;
};

// Every change of the keys under one prefix, once and in order, across failovers and outages. It reads at
// most 1 MiB and one response ahead of its caller. Destroying it ends the watch. It may outlive its client.
class Watch {
 public:
  Watch(Watch&&) noexcept = default;
  Watch& operator=(Watch&&) noexcept = default;

  // Returns the next change, or nothing after `timeout`. Errors follow all earlier changes.
  // unavailable: no quorum has answered for request_timeout, so changes may be outstanding. It replaces the
  // empty result until one answers, and ends a longer wait. The watch continues; every other error is final.
  // not_found: the watch fell behind the monitors' retained logs, and was cancelled.
  [[nodiscard]] Result<std::optional<KeyChange>> wait_for_change(Duration timeout) const;
  // Every change up to this version has been returned, so another watch can continue from it.
  [[nodiscard]] std::uint64_t get_version() const;

 private:
  friend class MonitorClient;
  class State;
  explicit Watch(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

// Without a grant, admin.* may access every key, and any other certificate NAME the keys under "NAME/".
// A grant for exactly that name and prefix replaces this default.
struct Grant {
  std::string name;  // A certificate name, or the start of one followed by "*".
  std::string prefix;
  bool can_write = false;  // Every grant allows reads.

  friend bool operator==(const Grant&, const Grant&) = default;
};

struct RevokedCertificate {
  std::string key_fingerprint;  // From describe_certificates. Every certificate with that key is refused.
  std::string name;             // For display only. May be empty.
};

struct AccessPolicy {
  std::vector<Grant> grants;
  std::vector<RevokedCertificate> revoked_certificates;
};

struct MonitorStatus {
  std::string name;
  Address address;
  // unreachable, recovering, syncing, follower, candidate, leader, learner, nonmember or failed. If
  // unreachable, only wait_reason is set below.
  std::string state;
  std::string wait_reason;  // Why it is not serving. Empty if it is.
  std::vector<std::string> waiting_for;
  std::string cluster_id;
  std::string leader_name;
  std::uint64_t incarnation = 0;
  std::uint64_t term = 0;
  std::uint64_t commit_index = 0;
  std::uint64_t applied_index = 0;
  std::string digest;  // Of the whole store at applied_index.
  std::uint64_t key_count = 0;
  std::uint64_t map_epoch = 0;
  // The cluster raises feature_version once the max_feature_version of every member permits that.
  std::uint64_t feature_version = 0;
  std::uint64_t max_feature_version = 0;
  std::string session_refusal;  // The last session that it refused or evicted at a limit, within 10 s.

  std::string sync_provider;  // While it copies: from whom.
  std::uint64_t sync_received_bytes = 0;
  std::uint64_t sync_received_keys = 0;
  std::uint64_t sync_total_keys = 0;
  std::vector<std::string> sync_requesters;  // The monitors that it is providing a sync to.

  // Counters since the process started.
  std::uint64_t commit_count = 0;
  std::uint64_t election_count = 0;
  std::uint64_t completed_sync_count = 0;
  std::uint64_t completed_sync_bytes = 0;
  std::uint64_t completed_sync_us = 0;
  std::uint64_t max_sync_us = 0;

  std::string version;
  std::vector<std::string> member_names;
  std::string member_list_mismatch;  // Empty, or names two member lists that differ.
  bool is_disk_initialized = false;  // False from a start on an empty disk until the end of its recovery.
  // The disk keeps its data, but counts as empty until the monitor has caught up.
  bool is_disk_abstaining = false;
  std::uint64_t log_base_index = 0;  // Its log is trimmed through this index.
  std::uint64_t last_log_term = 0;
  std::uint64_t last_log_index = 0;
  bool is_rollback_reported =
      false;  // In the last 5 minutes, a client had seen writes that the cluster lacks.
  bool needs_list_confirmation = false;       // No disk stores a member list, so it waits for an operator.
  std::vector<std::string> voter_names;       // Of the last member list in its log.
  std::vector<std::string> configured_names;  // Of its [[monitors]] tables.
  bool is_disk_unverified = false;  // Until the first verification of its files after its start has a result.
  std::string disk_damage;          // Empty, or what a verification or a read found.
  bool has_intact_peer = false;     // Another voter has verified its disk since that damage was found.
  bool is_store_behind_log = false;          // It needs a peer's store that its log continues.
  std::vector<std::uint64_t> archive_names;  // Of the damaged or replaced data that its disk keeps.
  bool has_unreadable_record = false;        // Its store cannot be copied, or cannot apply its next entry.
  bool has_blocking_entry = false;           // Its store has failed to apply the next entry of its log.
  // The free space of its disk. Absent if it runs release 0.5.1, or has only just started.
  std::optional<std::uint64_t> available_bytes;
  std::uint64_t store_bytes = 0;  // Of the keys and values, internal records included.
  std::string space_warning;      // Empty, or why it is full or nearly full.
  bool is_full = false;           // Writes that would enlarge the store fail with resource_exhausted.
};

struct BackupStatus {
  std::string monitor_name;  // The monitor that provides the store.
  std::uint64_t version =
      0;  // The file holds exactly the writes up to this one. 0 until that monitor has answered.
  std::uint64_t copied_bytes = 0;
  std::uint64_t total_bytes = 0;
};

// Runs on the calling thread, for each chunk and every 100 ms of waiting for one. Returning false cancels the
// backup.
using BackupProgressHandler = std::function<bool(const BackupStatus&)>;

// Each member that is set must hold.
struct MapValueCondition {
  std::optional<MapEpoch> map_epoch;    // The map is at this epoch, so the change gets the next one.
  std::optional<MapEpoch> value_epoch;  // The key has this MapValue::epoch. 0: it must not exist.
};

struct MapValueResult {
  MapEpoch epoch;           // The one that holds the change, or in which the condition failed.
  bool is_applied = false;  // False if the condition failed.
};

struct MonitorClientOptions {
  Duration request_timeout = std::chrono::seconds(10);  // At most kMaxRequestTimeout.
  // A request that would take the pending requests past this size fails at once with would_block.
  std::size_t pending_limit_bytes = std::size_t{256} << 20;
};

class MonitorClient {
 public:
  // Runs exactly once: on the client's thread, in the call itself if the request is refused locally, or in
  // the destructor. It may start other asynchronous calls. It must not block, throw or destroy the client.
  template <typename T>
  using Callback = std::function<void(Result<T>)>;

  // Uses config.messenger's name, credentials, security and peer_addresses (the monitors). Does not wait
  // for a connection.
  [[nodiscard]] static Result<std::unique_ptr<MonitorClient>> create(const ProcessConfig& config,
                                                                     MonitorClientOptions options = {});
  // Waits for the revocations of destroyed leases and locks, unless the monitors are silent for 2 s. Then
  // fails the pending requests and runs their callbacks.
  ~MonitorClient();

  [[nodiscard]] Result<GetResult> get_value(std::string key);
  [[nodiscard]] Result<WriteResult> put_value(std::string key, std::string value);
  [[nodiscard]] Result<WriteResult> delete_key(std::string key);
  // Sets the key to `value`, or deletes it if `value` is nullopt, provided that `condition` holds.
  [[nodiscard]] Result<WriteResult> compare_and_set(std::string key, WriteCondition condition,
                                                    std::optional<std::string> value);
  [[nodiscard]] Result<ListPage> list_keys(ListOptions options);
  // Conditions and gets need read access, and the other operations write access.
  [[nodiscard]] Result<TransactionResult> commit_transaction(Transaction transaction);

  void get_value_async(std::string key, Callback<GetResult> callback);
  void put_value_async(std::string key, std::string value, Callback<WriteResult> callback);
  void delete_key_async(std::string key, Callback<WriteResult> callback);
  void compare_and_set_async(std::string key, WriteCondition condition, std::optional<std::string> value,
                             Callback<WriteResult> callback);
  void list_keys_async(ListOptions options, Callback<ListPage> callback);
  void commit_transaction_async(Transaction transaction, Callback<TransactionResult> callback);

  // Watches the keys under `prefix` for changes with versions above `after_version`, such as a
  // ListPage::index. By default it starts at the time of the call. Fails with resource_exhausted while this
  // client has kMaxWatchesPerClient, or its certificate name has reached its Quota.
  [[nodiscard]] Result<Watch> watch_prefix(std::string prefix,
                                           std::optional<std::uint64_t> after_version = std::nullopt);
  // The same for an event loop: it does not wait, so the monitors' errors come from wait_for_change.
  // `on_ready` runs under the rules for a Callback whenever that has a new change or error. Have another
  // thread then call it with a timeout of 0, until it returns no change. It can run once more after the
  // watch's end.
  [[nodiscard]] Result<Watch> watch_prefix_async(std::string prefix, std::uint64_t after_version,
                                                 std::function<void()> on_ready);
  // Runs `task` soon, under the rules for a Callback, unless the client shuts down first. Many calls cost
  // less CPU time from there than from another thread.
  void post_task(std::function<void()> task);

  // A lease ends when it is revoked, or has not been renewed for `ttl`. Only its own certificate name and
  // admin.* can use it; for any other it does not exist. These fail as commit_transaction does during an
  // upgrade. Further errors: not_found (the lease has ended), resource_exhausted (a limit in lease.h).
  [[nodiscard]] Result<Lease> grant_lease(Duration ttl);
  [[nodiscard]] Result<LeaseInfo> renew_lease(LeaseId id);
  [[nodiscard]] Result<void> revoke_lease(LeaseId id);
  [[nodiscard]] Result<std::vector<LeaseInfo>> list_leases();

  // Waits until `key` does not exist, behind all earlier callers, and sets it to `value` with a new lease. It
  // needs write access to the prefix `key`. Once it waits, it continues through outages, and queues again
  // if its lease expires. The result is_held. Errors: timed_out, cancelled, and those of grant_lease.
  [[nodiscard]] Result<Lock> acquire_lock(std::string key, std::string value = "",
                                          const LockOptions& options = {});
  // Waits until it holds every lock of `keys`, and fences their previous holders in one epoch. Up to
  // kMaxKeysPerLease of the locks share a lease. Unlike acquire_lock, it does not queue behind earlier
  // callers. It needs write access to each prefix in `keys`, and the grant of blocklist_client for each
  // previous holder. It stores this client's ID in each KEY.writer, where the next holder finds it. After an
  // error it holds no lock, and can be repeated. Errors: invalid_argument (in a daemon), unavailable (while a
  // monitor or an unretired daemon runs release 0.5.1), and those of acquire_lock and blocklist_client.
  [[nodiscard]] Result<TakeOver> take_over_locks(const std::vector<std::string>& keys,
                                                 const TakeOverOptions& options = {});
  // An election is a lock whose value names the leader. Releasing the lock resigns.
  [[nodiscard]] Result<Lock> acquire_leadership(std::string key, std::string candidate_name,
                                                const LockOptions& options = {}) {
    return acquire_lock(std::move(key), std::move(candidate_name), options);
  }
  // Returns the current leader, once its fencing token exceeds `after_token`. `should_continue` and the
  // errors are those of acquire_lock.
  [[nodiscard]] Result<ElectedLeader> wait_for_leader(const std::string& key, std::uint64_t after_token = 0,
                                                      Duration timeout = Duration::max(),
                                                      const std::function<bool()>& should_continue = {});

  // These need an admin.* certificate. add_grant replaces a grant with the same name and prefix, and
  // remove_grant fails with not_found if there is none. A revocation is permanent.
  [[nodiscard]] Result<void> add_grant(const Grant& grant);
  [[nodiscard]] Result<void> remove_grant(const std::string& name, const std::string& prefix);
  [[nodiscard]] Result<void> revoke_certificate(const RevokedCertificate& certificate);
  [[nodiscard]] Result<AccessPolicy> get_access_policy();
  // Keeps the limits of that name that `quota` does not set.
  [[nodiscard]] Result<void> set_quota(const Quota& quota);
  [[nodiscard]] Result<void> remove_quota(const std::string& name);
  // Without an admin.* certificate, it returns only the caller's usage.
  [[nodiscard]] Result<QuotaList> list_quotas();
  // Needs an admin.* certificate.
  [[nodiscard]] Result<EventList> list_events(const EventFilter& filter = {});

  // Replaces `path` by a backup with every write that was confirmed before the call. It needs an admin.*
  // certificate, and a quorum at its start. If its monitor fails or is silent for request_timeout, it starts
  // again with another one. Errors, which leave `path` unchanged: unavailable, permission_denied,
  // shutting_down (cancelled), invalid_argument (`path` is a special file),
  // not_found, io_error.
  [[nodiscard]] Result<BackupStatus> write_backup(const std::filesystem::path& path,
                                                  const BackupProgressHandler& on_progress = {});

  // Asks every monitor about itself, so it needs no quorum. One entry for each monitor, sorted by name.
  [[nodiscard]] Result<std::vector<MonitorStatus>> get_monitor_statuses(
      Duration timeout = std::chrono::seconds(1));
  // Lists the named daemons, or all if `names` is empty. Fails with not_found on an unknown name.
  [[nodiscard]] Result<DaemonList> list_daemons(const std::vector<std::string>& names = {});

  // These need an admin.* certificate. They change all of `names` or, if one is not_found, none, and return
  // the map epoch that holds the change.
  [[nodiscard]] Result<MapEpoch> mark_daemons_down(const std::vector<std::string>& names);
  [[nodiscard]] Result<MapEpoch> retire_daemons(const std::vector<std::string>& names);

  // Sets a MapValue, or deletes it if `value` is nullopt. It needs a write grant that covers "map:" followed
  // by `key`.
  [[nodiscard]] Result<MapValueResult> set_map_value(std::string key, std::optional<std::string> value,
                                                     MapValueCondition condition = {});
  // Empty if the key does not exist. list_daemons without names returns all values.
  [[nodiscard]] Result<std::optional<MapValue>> get_map_value(std::string key);
  // The latest committed one. Unlike list_daemons, it transfers no part of the map.
  [[nodiscard]] Result<MapEpoch> get_map_epoch();
  // Every epoch after `after_epoch`, by default all that the monitors keep. Errors: not_found (it is over
  // kMapHistoryEpochCount epochs old), invalid_argument (it is in the future).
  [[nodiscard]] Result<std::vector<MapChange>> list_map_changes(
      std::optional<MapEpoch> after_epoch = std::nullopt);

  // Fences a client process for at least `duration`, and returns the map epoch from which that holds. A
  // daemon with that epoch dispatches nothing of that client, and the monitors refuse its writes and lease
  // renewals. An existing entry starts again, with the longer of both durations. Both calls need a write
  // grant that covers "blocklist:" followed by `client_id`. Errors: resource_exhausted
  // (kMaxBlocklistEntryCount).
  [[nodiscard]] Result<MapEpoch> blocklist_client(const ClientId& client_id,
                                                  Duration duration = kDefaultBlocklistDuration);
  // Ends the entry, if there is one.
  [[nodiscard]] Result<MapEpoch> unblocklist_client(const ClientId& client_id);
  [[nodiscard]] Result<std::vector<BlocklistEntry>> list_blocklist();
  // Equal to that of a ClusterClient of this process with the same name. See MessengerConfig::client_index.
  [[nodiscard]] ClientId get_client_id() const;

 private:
  friend class ClusterClient;
  friend class cluster::LazyMonitorClient;
  friend class DaemonAdmin;
  friend class MonitorAdmin;
  friend class detail::LeaseAccess;
  class LockWaiter;
  class TakeOverAttempt;
  struct State;
  explicit MonitorClient(std::unique_ptr<State> state);
  // Sends an encoded AdminRequest to the leader, and returns the encoded AdminReply.
  [[nodiscard]] Result<std::string> call_map_service(const std::string& encoded_admin_request);
  // Sends `request` to the leader.
  [[nodiscard]] Result<std::string> call_membership_service(std::string request);

  std::unique_ptr<State> state_;
};

}  // namespace seqlink
