// The most recently written records of one RocksDB instance, so that a point read of them is one hash lookup
// instead of a search of the memtables and table files. Safe from any thread, with one writer at a time.
//
// Invariant: a cached record is the latest write of its key. The writer caches it before RocksDB publishes
// it.
#pragma once

#include <rocksdb/cache.h>

#include "monitor/storage/storage.h"

namespace seqlink::monitor {

// Each key with its new value, which is empty for a deletion.
using ChangeList = std::vector<std::pair<std::string_view, const std::optional<std::string>*>>;

class WriteCache {
 public:
  // Copying a larger value costs more than the search that it would save.
  static constexpr std::size_t kMaxCachedValueBytes = std::size_t{16} << 10;

  // Snapshots at or above `sequence_number` will contain `batch`, and no snapshot below it will.
  void add_batch(const ChangeList& batch, std::uint64_t sequence_number);
  // Call if RocksDB refuses a batch that was added.
  void remove_batch(const ChangeList& batch);

  // Returns false, and calls nothing, if the record is not cached, or is newer than a snapshot at
  // `sequence_number`.
  bool visit_value(std::string_view key, std::uint64_t sequence_number, const ValueVisitor& visitor) const;

 private:
  static constexpr std::size_t kCapacityBytes = std::size_t{32} << 20;

  std::shared_ptr<rocksdb::Cache> cache_ = rocksdb::NewLRUCache(kCapacityBytes, /*num_shard_bits=*/2);
};

}  // namespace seqlink::monitor
