// The replicated store in a Database. A key starts with the byte of its family, and the metadata record holds
// the applied position and the digest.
//
// Invariant: after every batch, the metadata record describes exactly the records.
#pragma once

#include <map>

#include "consensus/types.h"
#include "monitor/monitor.pb.h"
#include "monitor/storage.h"

namespace seqlink::monitor {

enum class Family : char { key_value = 'k', map = 'm', retry = 'r' };

[[nodiscard]] std::string make_store_key(Family family, std::string_view key);

// Visits the keys of `family` from `start_key` on, without their family byte.
[[nodiscard]] Result<void> scan_family(const Snapshot& snapshot, Family family, std::string_view start_key,
                                       const RecordVisitor& visitor);

struct StoreState {
  consensus::Position applied;
  Digest digest;

  friend bool operator==(const StoreState&, const StoreState&) = default;
};

[[nodiscard]] proto::StoreState encode_store_state(const StoreState& state);
[[nodiscard]] StoreState decode_store_state(const proto::StoreState& record);
[[nodiscard]] Result<StoreState> read_store_state(const Snapshot& snapshot);

// Changes that become one batch. Reads see earlier changes. At most one transaction may exist for a database.
class StoreTransaction {
 public:
  [[nodiscard]] static Result<StoreTransaction> begin(Database& database);

  // The result is valid until the key is next written.
  [[nodiscard]] Result<const std::optional<std::string>*> read_value(Family family, std::string_view key);
  // An empty `value` deletes the key.
  [[nodiscard]] Result<void> write_value(Family family, std::string_view key,
                                         std::optional<std::string> value);

  void set_applied(consensus::Position position) { state_.applied = position; }
  [[nodiscard]] const StoreState& get_state() const { return state_; }
  [[nodiscard]] Result<void> commit() &&;

 private:
  struct CachedValue {
    std::optional<std::string> value;
    bool is_modified = false;
  };
  using Cache = std::map<std::string, CachedValue, std::less<>>;

  StoreTransaction(Database& database, std::shared_ptr<const Snapshot> snapshot, StoreState state)
      : database_(&database), snapshot_(std::move(snapshot)), state_(state) {}
  [[nodiscard]] Result<Cache::iterator> load_value(Family family, std::string_view key);

  Database* database_;
  std::shared_ptr<const Snapshot> snapshot_;
  StoreState state_;
  Cache cache_;
  std::string store_key_;  // A buffer of load_value.
};

// A run of consecutive records, encoded by append_record.
struct Chunk {
  std::string records;
  std::optional<std::string> next_key;  // Empty in the last chunk.
};

// Appends records from `start_key` on to `prefix`: at least one, and no more once they reach `max_bytes`.
[[nodiscard]] Result<Chunk> read_chunk(const Snapshot& snapshot, std::string_view start_key,
                                       std::size_t max_bytes, std::string prefix = {});

struct LoadProgress {
  std::uint64_t key_count = 0;
  std::uint64_t byte_count = 0;  // Of keys and values.
};

// Fills an empty database from chunks. Owned by one thread.
class StoreLoader {
 public:
  explicit StoreLoader(std::shared_ptr<Database> database)
      : database_(std::move(database)), loader_(database_->create_bulk_loader()) {}

  // Returns the counts of all records so far. Errors: protocol_error if they are malformed or do not ascend.
  [[nodiscard]] Result<LoadProgress> add_chunk(std::string_view records);
  // Makes the store durable with state `expected`. Errors: protocol_error if its digest is another.
  [[nodiscard]] Result<std::shared_ptr<Database>> finish_loading(const StoreState& expected);

 private:
  std::shared_ptr<Database> database_;
  std::unique_ptr<BulkLoader> loader_;
  std::string last_key_;
  LoadProgress progress_;
};

}  // namespace seqlink::monitor
