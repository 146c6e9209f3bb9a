// Bounds the disk space of a RocksDB instance by the size of its live records, on a thread of its own.
//
// Large values are in blob files, which compaction does not rewrite. RocksDB's own collection rewrites the
// oldest of them in every compaction, with or without garbage, so it runs here only when there is enough.
#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <functional>
#include <future>
#include <thread>

#include "seqlink/types.h"

namespace seqlink::monitor {

class GarbageCollector {
 public:
  // Twice what level 0 holds before its compaction frees overwritten values anyway.
  static constexpr std::uint64_t kDefaultSlackBytes = std::uint64_t{512} << 20;

  // Collects while the files exceed 1.5 times the live records plus `slack_bytes`. `database` must outlive
  // the collector.
  explicit GarbageCollector(rocksdb::DB& database, std::uint64_t slack_bytes = kDefaultSlackBytes)
      : database_(database), slack_bytes_(slack_bytes) {}
  GarbageCollector(const GarbageCollector&) = delete;
  ~GarbageCollector();

  // The thread ends once `is_damaged` returns true, because each round would fail at the same block.
  // `drain_writes` precedes a collection, and gives RocksDB the deletions that set_live_bytes has counted.
  [[nodiscard]] Result<void> start_thread(
      std::function<bool()> is_damaged = [] { return false; }, std::function<void()> drain_writes = [] {});
  // Nothing is collected before the first call.
  void set_live_bytes(std::uint64_t byte_count);

 private:
  void run_thread(const std::function<bool()>& is_damaged, const std::function<void()>& drain_writes);
  [[nodiscard]] std::uint64_t get_file_bytes() const;
  [[nodiscard]] double choose_age_cutoff() const;

  rocksdb::DB& database_;
  const std::uint64_t slack_bytes_;
  std::atomic<std::uint64_t> limit_bytes_ = UINT64_MAX;
  std::promise<void> stop_request_;
  std::future<void> stop_signal_ = stop_request_.get_future();
  std::thread thread_;
};

}  // namespace seqlink::monitor
