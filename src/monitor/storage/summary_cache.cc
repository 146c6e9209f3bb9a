#include "monitor/storage/summary_cache.h"

#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr std::size_t kEntryOverheadBytes = 136;  // A node, a bucket and the allocator's headers.

}  // namespace

RecordSummary RecordSummary::compute(std::string_view key, const std::optional<std::string>& value) {
  RecordSummary summary;
  if (!value) return summary;
  std::string_view bytes = *value;
  summary.digest.add_record(key, bytes);
  summary.leading_integer = consume_integer<std::uint64_t>(bytes).value_or(0);
  return summary;
}

const RecordSummary* SummaryCache::find_summary(const std::string& key) const {
  const auto entry = summaries_.find(key);
  return entry != summaries_.end() ? &entry->second : nullptr;
}

void SummaryCache::set_summary(const std::string& key, const RecordSummary& summary) {
  if (!summary.has_record()) {
    byte_count_ -= summaries_.erase(key) * (kEntryOverheadBytes + key.size());
    return;
  }
  if (summaries_.insert_or_assign(key, summary).second) byte_count_ += kEntryOverheadBytes + key.size();
  while (byte_count_ > capacity_bytes_) {
    eviction_bucket_ = (eviction_bucket_ + 1) % summaries_.bucket_count();
    const auto victim = summaries_.begin(eviction_bucket_);
    if (victim == summaries_.end(eviction_bucket_)) continue;
    byte_count_ -= kEntryOverheadBytes + victim->first.size();
    summaries_.erase(summaries_.find(victim->first));
  }
}

}  // namespace seqlink::monitor
