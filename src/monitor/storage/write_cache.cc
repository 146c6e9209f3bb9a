#include "monitor/storage/write_cache.h"

namespace seqlink::monitor {
namespace {

struct CachedRecord {
  std::uint64_t sequence_number = 0;
  std::string value;
};

void delete_record(const rocksdb::Slice& /*key*/, void* record) { delete static_cast<CachedRecord*>(record); }

}  // namespace

void WriteCache::add_batch(const ChangeList& batch, std::uint64_t sequence_number) {
  for (const auto& [key, change] : batch) {
    const std::optional<std::string>& value = *change;
    // Not left to Insert, which keeps the old record if it has no space for the new one.
    cache_->Erase(key);
    if (!value || value->size() > kMaxCachedValueBytes) continue;
    cache_
        ->Insert(key, new CachedRecord{sequence_number, *value}, sizeof(CachedRecord) + value->size(),
                 delete_record)
        .PermitUncheckedError();
  }
}

void WriteCache::remove_batch(const ChangeList& batch) {
  for (const auto& [key, change] : batch) cache_->Erase(key);
}

bool WriteCache::visit_value(std::string_view key, std::uint64_t sequence_number,
                             const ValueVisitor& visitor) const {
  const auto release_handle = [this](rocksdb::Cache::Handle* handle) { cache_->Release(handle); };
  const std::unique_ptr<rocksdb::Cache::Handle, decltype(release_handle)> handle(cache_->Lookup(key),
                                                                                 release_handle);
  if (!handle) return false;
  const auto& record = *static_cast<const CachedRecord*>(cache_->Value(handle.get()));
  if (record.sequence_number > sequence_number) return false;
  visitor(record.value);
  return true;
}

}  // namespace seqlink::monitor
