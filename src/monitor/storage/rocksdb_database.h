// One RocksDB instance as a Database, without a write-ahead log: the replicated log is one.
//
// The metadata record has the empty key, in the same column family as the records. A memtable holds whole
// batches, so every flush saves both at the same batch, whatever has started it. Small batches first collect
// in a WriteBuffer.
#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <filesystem>
#include <future>
#include <mutex>

#include "monitor/storage/garbage_collector.h"
#include "monitor/storage/last_batch_file.h"
#include "monitor/storage/storage.h"
#include "monitor/storage/write_buffer.h"
#include "monitor/storage/write_cache.h"

namespace seqlink::monitor {

class RocksDatabase final : public Database, public std::enable_shared_from_this<RocksDatabase> {
 public:
  [[nodiscard]] static Result<std::shared_ptr<RocksDatabase>> open(
      const std::filesystem::path& directory, OpenMode mode,
      const std::shared_ptr<rocksdb::Cache>& block_cache,
      std::uint64_t garbage_slack_bytes = GarbageCollector::kDefaultSlackBytes);
  ~RocksDatabase() override;

  // Makes the destructor delete the directory.
  void mark_for_removal() { is_marked_for_removal_ = true; }

  std::shared_ptr<const Snapshot> create_snapshot() override;
  void visit_cached_value(std::string_view key, const ValueVisitor& visitor) const override;
  Result<void> write_batch(const WriteBatch& batch, Durability durability) override;
  Result<void> sync_writes() override;
  std::unique_ptr<BulkLoader> create_bulk_loader() override;
  std::uint64_t get_rewrite_bytes() const override;
  void set_space_shortage(std::optional<std::uint64_t> available_bytes) override;
  Result<void> verify_checksums() override;
  std::optional<Error> get_compaction_damage() const override;
  Result<void> verify_files(const ReadPacer& pacer) override;
  Result<LastBatch> read_last_batch() const override { return LastBatchFile::read_batch(directory_); }

 private:
  class BufferedSnapshot;
  class DamageListener;
  class RocksSnapshot;
  class TableLoader;

  struct LiveFiles {
    std::vector<std::string> names;  // Each starts with a slash.
    std::uint64_t manifest_bytes = 0;
  };

  [[nodiscard]] Result<void> open_instance(OpenMode mode, const std::shared_ptr<rocksdb::Cache>& block_cache);
  [[nodiscard]] Result<void> migrate_metadata(rocksdb::ColumnFamilyHandle& family, OpenMode mode);
  [[nodiscard]] Result<void> verify_blob_files();
  [[nodiscard]] Result<void> verify_metadata_exists();
  [[nodiscard]] Result<LiveFiles> list_live_files();
  // Gives RocksDB the buffered batches, and then `batch` if that is not null.
  [[nodiscard]] Result<void> drain_buffer(const WriteBatch* batch = nullptr);
  [[nodiscard]] Result<void> insert_changes(const ChangeList& changes);
  [[nodiscard]] Result<void> request_drain();
  [[nodiscard]] Result<void> check_status(const rocksdb::Status& status, std::string_view operation) const;

  std::filesystem::path directory_;
  bool is_read_only_ = false;
  std::shared_ptr<DamageListener> damage_listener_;
  std::unique_ptr<rocksdb::DB> database_;
  std::optional<std::string> unmigrated_metadata_;  // Of a read-only store of format 2 or 3.
  WriteCache write_cache_;
  WriteBuffer buffer_;
  std::mutex insert_mutex_;       // Held while RocksDB takes a write.
  std::mutex result_mutex_;       // Guards insert_result_.
  Result<void> insert_result_;    // After an error, nothing more is inserted.
  std::future<void> drain_task_;  // Owned by the writer of the batches.
  std::optional<GarbageCollector> garbage_collector_;
  LastBatchFile last_batch_file_;
  std::atomic<bool> is_marked_for_removal_ = false;
};

}  // namespace seqlink::monitor
