// The storage interface below the monitor: one small superblock and numbered databases, each a log or an
// ordered key-value store. Segment files and RocksDB implement it in production, and MemoryDisk in tests.
//
// Every function may block and is safe from any thread, except those of one BulkLoader. One thread at a
// time writes batches to a database.
// Errors: corrupt_data for a failed checksum or a missing file, io_error otherwise.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "monitor/storage/digest.h"
#include "monitor/storage/log_storage.h"
#include "monitor/storage/summary_cache.h"
#include "seqlink/types.h"

namespace seqlink::monitor {

using DatabaseId = Counter<struct DatabaseIdTag>;

// Applied atomically. A crash keeps a prefix of the batches that includes every synced one.
struct WriteBatch {
  struct Mutation {
    std::string key;                   // Not empty.
    std::optional<std::string> value;  // Empty to delete the key.
  };

  std::vector<Mutation> mutations;
  std::string metadata;  // Replaces the database's one metadata record.
  std::optional<std::uint64_t>
      live_bytes;  // The space that all records need after the batch, if it is known.
};

enum class Durability { buffered, synced };

// Returns whether the scan continues. The arguments are valid during the call.
using RecordVisitor = std::function<bool(std::string_view key, std::string_view value)>;

// The argument is valid during the call.
using ValueVisitor = std::function<void(std::string_view value)>;

// An immutable view, which keeps its database open.
class Snapshot {
 public:
  virtual ~Snapshot() = default;

  [[nodiscard]] virtual Result<std::optional<std::string>> read_value(std::string_view key) const = 0;
  // Calls `visitor` if `key` exists. Unlike read_value, it need not copy the value.
  [[nodiscard]] virtual Result<void> visit_value(std::string_view key, const ValueVisitor& visitor) const {
    return read_value(key).map([&](const std::optional<std::string>& value) {
      if (value) visitor(*value);
    });
  }
  [[nodiscard]] virtual Result<std::string> read_metadata() const = 0;
  // Visits the records from `start_key` up to but excluding `end_key`, in ascending byte order. An empty
  // `end_key` is no bound. Unlike a visitor that stops, the bound also avoids the deleted keys beyond it.
  [[nodiscard]] virtual Result<void> scan_range(std::string_view start_key, std::string_view end_key,
                                                const RecordVisitor& visitor) const = 0;
  [[nodiscard]] Result<void> scan_records(std::string_view start_key, const RecordVisitor& visitor) const {
    return scan_range(start_key, "", visitor);
  }
};

[[nodiscard]] inline Result<Digest> compute_digest(const Snapshot& snapshot) {
  Digest digest;
  const auto add_record = [&](std::string_view key, std::string_view value) {
    digest.add_record(key, value);
    return true;
  };
  return snapshot.scan_records("", add_record).map([&] { return digest; });
}

// Fills an empty database in bounded memory.
class BulkLoader {
 public:
  virtual ~BulkLoader() = default;

  // Precondition: `key` is above every earlier key.
  [[nodiscard]] virtual Result<void> add_record(std::string_view key, std::string_view value) = 0;
  // Makes the records durable and returns their digest, computed by reading them back.
  [[nodiscard]] virtual Result<Digest> finish_loading() = 0;
};

// The metadata record of the highest batch that any process wrote to a database, whether or not it became
// durable.
struct LastBatch {
  std::string metadata;
  bool is_exact = false;  // If false, a power loss may have hidden later batches.
};

class Database {
 public:
  virtual ~Database() = default;

  [[nodiscard]] virtual std::shared_ptr<const Snapshot> create_snapshot() = 0;
  // Visits the latest value of `key`, which may be from a batch in progress, if memory holds it. Never
  // blocks.
  virtual void visit_cached_value(std::string_view /*key*/, const ValueVisitor& /*visitor*/) const {}
  [[nodiscard]] virtual Result<void> write_batch(const WriteBatch& batch, Durability durability) = 0;
  // Makes every earlier batch durable.
  [[nodiscard]] virtual Result<void> sync_writes() = 0;
  [[nodiscard]] virtual std::unique_ptr<BulkLoader> create_bulk_loader() = 0;
  // The temporary disk space that it needs to free the space of deleted and overwritten records.
  [[nodiscard]] virtual std::uint64_t get_rewrite_bytes() const { return 0; }
  // While `available_bytes` is set, it frees nearly all of that space, and uses at most so much to do so.
  // Never blocks.
  virtual void set_space_shortage(std::optional<std::uint64_t> /*available_bytes*/) {}
  // Reads every block, also those that hold only overwritten records.
  [[nodiscard]] virtual Result<void> verify_checksums() { return {}; }
  // The damage that has ended this database's compactions, if any. Reads and writes continue. Never blocks.
  [[nodiscard]] virtual std::optional<Error> get_compaction_damage() const { return std::nullopt; }
  // Reads every file that a start or a read needs, past all caches, while the database is in use.
  [[nodiscard]] virtual Result<void> verify_files(const ReadPacer& /*pacer*/) { return {}; }
  [[nodiscard]] virtual Result<LastBatch> read_last_batch() const { return LastBatch{}; }
  // Call before the first batch of an existing store. Batches that repeat the work of an earlier process then
  // neither lower the last batch nor make it exact. No entry of the log is above `log_end`.
  virtual void start_replay(consensus::Position /*log_end*/) {}

  // StoreTransaction keeps it current, so nothing else may change a record that a transaction has written.
  [[nodiscard]] SummaryCache& get_summary_cache() { return summary_cache_; }

 private:
  SummaryCache summary_cache_;
};

enum class OpenMode { create, read_write, read_only };

class Disk {
 public:
  virtual ~Disk() = default;

  // Returns nothing if no superblock was ever written.
  [[nodiscard]] virtual Result<std::optional<std::string>> read_superblock() = 0;
  // The same past the page cache. Errors: corrupt_data if it is missing or unreadable.
  [[nodiscard]] virtual Result<std::optional<std::string>> read_uncached_superblock(
      const ReadPacer& /*pacer*/) {
    return read_superblock();
  }
  // Atomic and durable.
  [[nodiscard]] virtual Result<void> write_superblock(std::string_view contents) = 0;
  // The same for the copy that replaces a damaged superblock.
  [[nodiscard]] virtual Result<std::optional<std::string>> read_superblock_copy() { return std::nullopt; }
  [[nodiscard]] virtual Result<void> write_superblock_copy(std::string_view /*contents*/) { return {}; }

  // The free space that this process may use.
  [[nodiscard]] virtual Result<std::uint64_t> get_available_bytes() = 0;

  [[nodiscard]] virtual Result<std::vector<DatabaseId>> list_databases() = 0;
  [[nodiscard]] virtual Result<std::unique_ptr<LogStorage>> open_log(DatabaseId id, OpenMode mode) = 0;
  [[nodiscard]] virtual Result<std::shared_ptr<Database>> open_database(DatabaseId id, OpenMode mode) = 0;
  // Deletes the database at once or, if it is an open store, when its last reference is released.
  [[nodiscard]] virtual Result<void> remove_database(DatabaseId id) = 0;
};

}  // namespace seqlink::monitor
