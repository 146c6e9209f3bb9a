// The most recently written records of one RocksDB instance, so that a point read of them is one hash lookup
// instead of a search of the memtables and table files. Safe from any thread, with one writer at a time.
//
// Invariant: a cached record is the latest write of its key. The writer caches it before RocksDB publishes
// it.
#pragma once

#include <rocksdb/cache.h>

#include "monitor/storage/storage.h"

namespace seqlink::monitor {

class WriteCache {
 public:
  // Snapshots at or above `sequence_number` will contain `batch`, and no snapshot below it will.
  void add_batch(const WriteBatch& batch, std::uint64_t sequence_number);
  // Call if RocksDB refuses a batch that was added.
  void remove_batch(const WriteBatch& batch);

  // Returns false, and calls nothing, if the record is not cached, or is newer than a snapshot at
  // `sequence_number`.
  bool visit_value(std::string_view key, std::uint64_t sequence_number, const ValueVisitor& visitor) const;

 private:
  static constexpr std::size_t kCapacityBytes = std::size_t{32} << 20;

  std::shared_ptr<rocksdb::Cache> cache_ = rocksdb::NewLRUCache(kCapacityBytes, /*num_shard_bits=*/2);
};

}  // namespace seqlink::monitor
