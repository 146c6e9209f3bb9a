// The client of the monitors' linearizable key-value store and of their administration calls.
//
// Every function is safe from any thread. The client finds the leader and retries across failovers until a
// request's timeout, and a retried write is applied once. Requests in flight together are not ordered.
//
// Errors of every call:
//   invalid_argument   A limit below is exceeded.
//   permission_denied  The certificate's role does not allow the call, or it is of another cluster.
//   unavailable        No leader answered within the timeout. The request had no effect.
//   outcome_unknown    A write reached a leader, and no result arrived within the timeout.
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
#include "seqlink/process_config.h"

namespace seqlink {

inline constexpr std::size_t kMaxKeyBytes = 4096;  // A key has at least 1 byte.
inline constexpr std::size_t kMaxValueBytes = std::size_t{16} << 20;
inline constexpr std::uint32_t kMaxListEntries = 10000;
inline constexpr std::chrono::seconds kMaxRequestTimeout{300};

struct KeyValue {
  std::string key;
  std::string value;
  std::uint64_t version = 0;  // The log index of the write that set the value.
};

struct GetResult {
  std::optional<KeyValue> entry;  // Empty if the key does not exist.
  std::uint64_t index = 0;        // The applied index that was read.
};

struct WriteResult {
  std::uint64_t index = 0;             // The write's log index, which is the key's new version if it was set.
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

struct MonitorStatus {
  std::string name;
  Address address;
  // unreachable, recovering, syncing, follower, candidate, leader or failed. If unreachable, only
  // wait_reason is set below.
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
  // Fails the pending requests and runs their callbacks.
  ~MonitorClient();

  [[nodiscard]] Result<GetResult> get_value(std::string key);
  [[nodiscard]] Result<WriteResult> put_value(std::string key, std::string value);
  [[nodiscard]] Result<WriteResult> delete_key(std::string key);
  // Sets the key to `value`, or deletes it if `value` is nullopt, provided that `condition` holds.
  [[nodiscard]] Result<WriteResult> compare_and_set(std::string key, WriteCondition condition,
                                                    std::optional<std::string> value);
  [[nodiscard]] Result<ListPage> list_keys(ListOptions options);

  void get_value_async(std::string key, Callback<GetResult> callback);
  void put_value_async(std::string key, std::string value, Callback<WriteResult> callback);
  void delete_key_async(std::string key, Callback<WriteResult> callback);
  void compare_and_set_async(std::string key, WriteCondition condition, std::optional<std::string> value,
                             Callback<WriteResult> callback);
  void list_keys_async(ListOptions options, Callback<ListPage> callback);

  // Asks every monitor about itself, so it needs no quorum. One entry for each monitor, sorted by name.
  [[nodiscard]] Result<std::vector<MonitorStatus>> get_monitor_statuses(
      Duration timeout = std::chrono::seconds(1));
  // Lists the named daemons, or all if `names` is empty. Fails with not_found on an unknown name.
  [[nodiscard]] Result<DaemonList> list_daemons(const std::vector<std::string>& names = {});

  // These need an admin.* certificate. They change all of `names` or, if one is not_found, none, and return
  // the map epoch that holds the change.
  [[nodiscard]] Result<MapEpoch> mark_daemons_down(const std::vector<std::string>& names);
  [[nodiscard]] Result<MapEpoch> retire_daemons(const std::vector<std::string>& names);

 private:
  struct State;
  explicit MonitorClient(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace seqlink
