// Bounds the disk space of a RocksDB instance by the size of its live records, on a thread of its own.
//
// Large values are in blob files, which compaction does not rewrite. RocksDB's own collection rewrites the
// oldest of them in every compaction, with or without garbage, so it runs here only when there is enough.
#pragma once

#include <rocksdb/db.h>

#include <atomic>
#include <future>
#include <thread>

#include "seqlink/types.h"

namespace seqlink::monitor {

class GarbageCollector {
 public:
  // `database` must outlive the collector.
  explicit GarbageCollector(rocksdb::DB& database) : database_(database) {}
  GarbageCollector(const GarbageCollector&) = delete;
  ~GarbageCollector();

  [[nodiscard]] Result<void> start_thread();
  // Nothing is collected before the first call.
  void set_live_bytes(std::uint64_t byte_count);

 private:
  void run_thread();
  [[nodiscard]] std::uint64_t get_file_bytes() const;

  rocksdb::DB& database_;
  std::atomic<std::uint64_t> limit_bytes_ = UINT64_MAX;
  std::promise<void> stop_request_;
  std::future<void> stop_signal_ = stop_request_.get_future();
  std::thread thread_;
};

}  // namespace seqlink::monitor
