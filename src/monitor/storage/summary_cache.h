// What overwriting a record must know of its old value, for recently written keys. It spares the read of
// that value, which otherwise limits the write rate of a store that exceeds the caches. Owned by the store's
// writer.
#pragma once

#include <optional>
#include <string>
#include <unordered_map>

#include "monitor/storage/digest.h"

namespace seqlink::monitor {

struct RecordSummary {
  Digest digest;                      // Of this record alone. Zero if the key has no record.
  std::uint64_t leading_integer = 0;  // The first 8 bytes of the value, big-endian, or 0 if it has fewer.

  [[nodiscard]] static RecordSummary compute(std::string_view key, const std::optional<std::string>& value);
  [[nodiscard]] bool has_record() const { return digest.key_count > 0; }
};

class SummaryCache {
 public:
  // About 400,000 keys of 24 bytes.
  static constexpr std::size_t kDefaultCapacityBytes = std::size_t{64} << 20;

  explicit SummaryCache(std::size_t capacity_bytes = kDefaultCapacityBytes)
      : capacity_bytes_(capacity_bytes) {}

  // Returns null if the key is not cached. The result is valid until the next call.
  [[nodiscard]] const RecordSummary* find_summary(const std::string& key) const;
  // Evicts arbitrary keys when it is full, so that a working set beyond the capacity still has hits.
  void set_summary(const std::string& key, const RecordSummary& summary);

 private:
  std::size_t capacity_bytes_;
  std::size_t byte_count_ = 0;
  std::size_t eviction_bucket_ = 0;
  std::unordered_map<std::string, RecordSummary> summaries_;
};

}  // namespace seqlink::monitor
