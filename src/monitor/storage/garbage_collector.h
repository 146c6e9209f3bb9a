// Bounds the disk space of a RocksDB instance by the size of its live records, on a thread of StorageThreads.
//
// Large values are in blob files, which compaction does not rewrite. RocksDB's own collection rewrites the
// oldest of them in every compaction, with or without garbage, so it runs here only when there is enough.
#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <optional>

#include "seqlink/types.h"

namespace seqlink::monitor {

class GarbageCollector {
 public:
  // Twice what level 0 holds before its compaction frees overwritten values anyway.
  static constexpr std::uint64_t kDefaultSlackBytes = std::uint64_t{512} << 20;

  // Collects while the files exceed 1.5 times the live records plus `slack_bytes`. `database` must outlive
  // the collector.
  explicit GarbageCollector(rocksdb::DB& database, std::uint64_t slack_bytes = kDefaultSlackBytes);
  GarbageCollector(const GarbageCollector&) = delete;
  ~GarbageCollector();

  // The collections end once `is_damaged` returns true, because each round would fail at the same block.
  // `drain_writes` precedes a collection, and gives RocksDB the deletions that set_live_bytes has counted.
  void start_collecting(
      std::function<bool()> is_damaged = [] { return false; }, std::function<void()> drain_writes = [] {});
  // Nothing is collected before the first call.
  void set_live_bytes(std::uint64_t byte_count) { live_bytes_ = byte_count; }
  // See Database::set_space_shortage.
  void set_space_shortage(std::optional<std::uint64_t> available_bytes) {
    scarce_bytes_ = available_bytes.value_or(kNone);
  }
  // See Database::get_rewrite_bytes.
  [[nodiscard]] std::uint64_t get_rewrite_bytes() const;

 private:
  static constexpr std::uint64_t kNone = UINT64_MAX;

  // Outlives the collector while a check is queued.
  struct Handle {
    std::mutex mutex;  // Held during a check.
    GarbageCollector* collector = nullptr;
  };

  void schedule_check();
  void collect_if_due();
  [[nodiscard]] bool is_retry_due() const;
  [[nodiscard]] bool has_excess_garbage() const;
  [[nodiscard]] std::uint64_t read_property(const std::string& name) const;
  [[nodiscard]] std::uint64_t get_file_bytes() const;
  [[nodiscard]] std::uint64_t get_limit_bytes() const;
  [[nodiscard]] std::uint64_t get_table_rewrite_bytes() const;
  [[nodiscard]] double choose_age_cutoff() const;

  rocksdb::DB& database_;
  const std::uint64_t slack_bytes_;
  const std::uint64_t max_compaction_bytes_;
  const std::uint64_t blob_file_bytes_;
  std::atomic<std::uint64_t> live_bytes_ = kNone;
  std::atomic<std::uint64_t> scarce_bytes_ = kNone;  // The free space, during a shortage.
  const std::shared_ptr<Handle> handle_ = std::make_shared<Handle>();

  // Guarded by handle_->mutex.
  std::function<bool()> is_damaged_;
  std::function<void()> drain_writes_;
  int round_count_ = 0;  // Of the previous check.
  Duration failure_delay_{};
  TimePoint end_time_;  // Of the last collection.
  Duration duration_{};
  // What the last collection could not free, such as the records of a pinned snapshot, does not start the
  // next at once. 0 if it reached its limit.
  std::uint64_t retry_bytes_ = 0;
};

}  // namespace seqlink::monitor
