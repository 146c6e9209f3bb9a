// Copies a snapshot of a store into an empty database of the same disk. The functions block.
#pragma once

#include "monitor/storage/storage.h"

namespace seqlink::monitor {

class StoreCopier {
 public:
  // `source` and `target` must outlive the copier.
  StoreCopier(const Snapshot& source, Database& target)
      : source_(source), target_(target), loader_(target.create_bulk_loader()) {}

  // Copies at least one record, and stops at `max_bytes`. After the last record, it makes `target` durable,
  // and returns the digest of what it has read back from there.
  [[nodiscard]] Result<std::optional<Digest>> copy_records(std::uint64_t max_bytes);

 private:
  const Snapshot& source_;
  Database& target_;
  std::unique_ptr<BulkLoader> loader_;
  std::string next_key_;
};

// Returns the digest of the copy.
[[nodiscard]] Result<Digest> copy_store(const Snapshot& source, Database& target);

}  // namespace seqlink::monitor
