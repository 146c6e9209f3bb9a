// The replicated store in a Database. A key starts with the byte of its family, and the metadata record holds
// the applied position and the digest.
//
// Invariant: after every batch, the metadata record describes exactly the records.
#pragma once

#include <map>
#include <set>

#include "consensus/replica.h"
#include "monitor/monitor.pb.h"
#include "monitor/storage/storage.h"
#include "monitor/storage/version_ranges.h"

namespace seqlink::monitor {

enum class Family : char {
  access = 'a',
  event = 'v',
  feature = 'f',
  history = 'h',
  key_value = 'k',
  large_value = 'l',
  lease = 'e',
  map = 'm',
  membership = 'c',
  quota = 'q',
  retry = 'r'
};

[[nodiscard]] std::string make_store_key(Family family, std::string_view key);

// Visits the keys of `family` from `start_key` on, without their family byte.
[[nodiscard]] Result<void> scan_family(const Snapshot& snapshot, Family family, std::string_view start_key,
                                       const RecordVisitor& visitor);

// Like scan_family, for the keys that start with `prefix`.
[[nodiscard]] Result<void> scan_prefix(const Snapshot& snapshot, Family family, std::string_view prefix,
                                       std::string_view start_key, const RecordVisitor& visitor);

// Like scan_family, up to but excluding `end_key`, whose value it does not read.
[[nodiscard]] Result<void> scan_keys(const Snapshot& snapshot, Family family, std::string_view start_key,
                                     std::string_view end_key, const RecordVisitor& visitor);

struct StoreState {
  consensus::Position applied;
  Digest digest;
  // Clients see versions, which are log indexes until a fork makes them skip ahead to first_version.
  std::uint64_t first_version = 0;
  std::uint64_t version_offset = 0;
  VersionRanges version_ranges;
  consensus::LogId log_id;
  // A lower bound, which differs between monitors: it starts at 0 in a store of release 0.2.0.
  std::uint64_t entries_since_map_change = 0;

  [[nodiscard]] std::uint64_t get_version() const { return applied.index.value + version_offset; }
  // No entry above this index has changed the map.
  [[nodiscard]] std::uint64_t get_map_change_bound() const {
    return applied.index.value - entries_since_map_change;
  }
  // What its records take in a database without garbage.
  [[nodiscard]] std::uint64_t estimate_file_bytes() const {
    constexpr std::uint64_t kStoredRecordOverheadBytes = 16;
    return digest.byte_count + digest.key_count * kStoredRecordOverheadBytes;
  }

  friend bool operator==(const StoreState&, const StoreState&) = default;
};

[[nodiscard]] proto::StoreState encode_store_state(const StoreState& state);
[[nodiscard]] StoreState decode_store_state(const proto::StoreState& record);
// `metadata` is that of a LastBatch. Zero if it is empty or malformed.
[[nodiscard]] consensus::Position decode_applied_position(std::string_view metadata);
[[nodiscard]] Result<StoreState> read_store_state(const Snapshot& snapshot);
// The only record of Family::membership has the empty key, and holds the last applied membership entry.
[[nodiscard]] Result<consensus::AppliedState> read_applied_state(const Snapshot& snapshot);

// Changes that become one batch. Reads see earlier changes. At most one transaction may exist for a database.
class StoreTransaction {
 public:
  [[nodiscard]] static Result<StoreTransaction> begin(Database& database);

  // The result is valid until the next write_value or read_summary of the key.
  [[nodiscard]] Result<const std::optional<std::string>*> read_value(Family family, std::string_view key);
  // Cheaper than read_value for a recently written key.
  [[nodiscard]] Result<RecordSummary> read_summary(Family family, std::string_view key);
  // Like the function for a Snapshot. `visitor` must not call this object.
  [[nodiscard]] Result<void> scan_prefix(Family family, std::string_view prefix, std::string_view start_key,
                                         const RecordVisitor& visitor) const;
  // The same without the keys that start with one of `excluded_prefixes`, whose ranges it does not read.
  [[nodiscard]] Result<void> scan_prefix_except(Family family, std::string_view prefix,
                                                const std::set<std::string_view>& excluded_prefixes,
                                                const RecordVisitor& visitor) const;
  // An empty `value` deletes the key.
  [[nodiscard]] Result<void> write_value(Family family, std::string_view key,
                                         std::optional<std::string> value);
  // For a record that holds one u64, and is absent while that is 0.
  [[nodiscard]] Result<std::uint64_t> read_integer(Family family, std::string_view key);
  [[nodiscard]] Result<void> write_integer(Family family, std::string_view key, std::uint64_t value);
  [[nodiscard]] Result<void> add_to_integer(Family family, std::string_view key, std::int64_t delta);

  // The next entry is a fork. Versions continue from `lowest_version` after `settled_index`.
  void start_history(consensus::LogIndex settled_index, std::uint64_t lowest_version) {
    const std::uint64_t offset = lowest_version - settled_index.get_next().value;
    state_.version_ranges.push_back({settled_index.value, offset});
    state_.version_offset = offset;
    state_.first_version = state_.applied.index.get_next().value + offset;
  }
  void set_log_id(consensus::LogId id) { state_.log_id = id; }
  void count_entry(bool has_changed_map) {
    state_.entries_since_map_change = has_changed_map ? 0 : state_.entries_since_map_change + 1;
  }
  void set_applied(consensus::Position position) { state_.applied = position; }
  [[nodiscard]] const StoreState& get_state() const { return state_; }
  // An upper bound on the keys and values that it holds in memory.
  [[nodiscard]] std::size_t get_cached_bytes() const { return cached_bytes_; }
  [[nodiscard]] Result<void> commit() &&;

 private:
  struct CachedValue {
    RecordSummary summary;
    std::optional<std::string> value;  // Empty despite summary.has_record() if it was not needed.
    bool is_modified = false;
  };
  using Cache = std::map<std::string, CachedValue, std::less<>>;

  StoreTransaction(Database& database, std::shared_ptr<const Snapshot> snapshot, StoreState state)
      : database_(&database), snapshot_(std::move(snapshot)), state_(std::move(state)) {}
  [[nodiscard]] Result<Cache::iterator> load_record(Family family, std::string_view key);
  // Like Snapshot::scan_range, with this transaction's changes.
  [[nodiscard]] Result<void> scan_range(std::string_view start_key, std::string_view end_key,
                                        const RecordVisitor& visitor) const;

  Database* database_;
  std::shared_ptr<const Snapshot> snapshot_;
  StoreState state_;
  Cache cache_;
  std::size_t cached_bytes_ = 0;
  std::string store_key_;  // A buffer of load_record.
};

}  // namespace seqlink::monitor
