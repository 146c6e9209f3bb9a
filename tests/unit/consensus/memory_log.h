// The durable log of one replica, in memory. A copy of it is a disk image.
#pragma once

#include <map>

#include "common/assert.h"
#include "consensus/storage.h"

namespace seqlink::consensus {

class MemoryLog final : public LogReader {
 public:
  LogMetadata metadata;
  std::map<LogIndex, Entry> entries;

  void apply_write(const LogWrite& write) {
    for (const IndexRange& range : write.removed) {
      entries.erase(entries.lower_bound(range.first), entries.upper_bound(range.last));
    }
    for (const Entry& entry : write.entries) entries.insert_or_assign(entry.index, entry);
    metadata = write.metadata;
    SEQLINK_ASSERT(entries.size() == metadata.last_index.value - metadata.base.index.value,
                   "{} entries, base {}, last_index {}", entries.size(), metadata.base.index.value,
                   metadata.last_index.value);
  }

  Result<std::vector<Entry>> read_entries(IndexRange range, std::size_t max_bytes) override {
    std::vector<Entry> result;
    std::size_t byte_count = 0;
    for (auto found = entries.lower_bound(range.first); found != entries.upper_bound(range.last); ++found) {
      result.push_back(found->second);
      byte_count += get_charged_bytes(found->second);
      if (byte_count >= max_bytes) break;
    }
    return result;
  }
};

}  // namespace seqlink::consensus
