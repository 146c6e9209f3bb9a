#include "monitor/repair/store_copier.h"

#include "common/result.h"

namespace seqlink::monitor {

Result<std::optional<Digest>> StoreCopier::copy_records(std::uint64_t max_bytes) {
  Result<void> added;
  std::uint64_t byte_count = 0;
  std::optional<std::string> next_key;
  SEQLINK_RETURN_IF_ERROR(source_.scan_records(next_key_, [&](std::string_view key, std::string_view value) {
    added = loader_->add_record(key, value);
    byte_count += key.size() + value.size();
    if (byte_count >= max_bytes) next_key = std::string(key) + '\0';
    return added && !next_key;
  }));
  SEQLINK_RETURN_IF_ERROR(added);
  if (next_key) {
    next_key_ = std::move(*next_key);
    return std::nullopt;
  }
  const Result<Digest> digest = loader_->finish_loading();
  SEQLINK_RETURN_IF_ERROR(digest);
  const Result<std::string> metadata = source_.read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  SEQLINK_RETURN_IF_ERROR(target_.write_batch({.metadata = *metadata}, Durability::synced));
  return *digest;
}

Result<Digest> copy_store(const Snapshot& source, Database& target) {
  return StoreCopier(source, target).copy_records(UINT64_MAX).map([](const std::optional<Digest>& digest) {
    return digest.value();
  });
}

}  // namespace seqlink::monitor
