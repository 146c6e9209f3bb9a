#include "monitor/store.h"

#include <fmt/core.h>

#include "common/result.h"
#include "monitor/encoding.h"

namespace seqlink::monitor {

std::string make_store_key(Family family, std::string_view key) {
  return std::string(1, static_cast<char>(family)).append(key);
}

Result<void> scan_family(const Snapshot& snapshot, Family family, std::string_view start_key,
                         const RecordVisitor& visitor) {
  return snapshot.scan_records(
      make_store_key(family, start_key), [&](std::string_view key, std::string_view value) {
        return key.starts_with(static_cast<char>(family)) && visitor(key.substr(1), value);
      });
}

proto::StoreState encode_store_state(const StoreState& state) {
  proto::StoreState record;
  record.set_applied_index(state.applied.index.value);
  record.set_applied_term(state.applied.term.value);
  record.set_key_count(state.digest.key_count);
  record.set_byte_count(state.digest.byte_count);
  record.set_digest_high(state.digest.high);
  record.set_digest_low(state.digest.low);
  return record;
}

StoreState decode_store_state(const proto::StoreState& record) {
  return {.applied = {{record.applied_term()}, {record.applied_index()}},
          .digest = {record.digest_high(), record.digest_low(), record.key_count(), record.byte_count()}};
}

Result<StoreState> read_store_state(const Snapshot& snapshot) {
  const Result<std::string> encoded = snapshot.read_metadata();
  SEQLINK_RETURN_IF_ERROR(encoded);
  const auto record = parse_proto<proto::StoreState>(*encoded);
  if (!record) return make_error(ErrorCode::corrupt_data, "the store's metadata record is malformed");
  return decode_store_state(*record);
}

Result<StoreTransaction> StoreTransaction::begin(Database& database) {
  std::shared_ptr<const Snapshot> snapshot = database.create_snapshot();
  const Result<StoreState> state = read_store_state(*snapshot);
  SEQLINK_RETURN_IF_ERROR(state);
  return StoreTransaction(database, std::move(snapshot), *state);
}

Result<StoreTransaction::Cache::iterator> StoreTransaction::load_value(Family family, std::string_view key) {
  store_key_.assign(1, static_cast<char>(family)).append(key);
  const auto position = cache_.lower_bound(store_key_);
  if (position != cache_.end() && position->first == store_key_) return position;
  auto value = snapshot_->read_value(store_key_);
  SEQLINK_RETURN_IF_ERROR(value);
  return cache_.emplace_hint(position, store_key_, CachedValue{std::move(*value)});
}

Result<const std::optional<std::string>*> StoreTransaction::read_value(Family family, std::string_view key) {
  const auto position = load_value(family, key);
  SEQLINK_RETURN_IF_ERROR(position);
  return &(*position)->second.value;
}

Result<void> StoreTransaction::write_value(Family family, std::string_view key,
                                           std::optional<std::string> value) {
  const auto position = load_value(family, key);
  SEQLINK_RETURN_IF_ERROR(position);
  auto& [store_key, cached] = **position;
  if (cached.value) state_.digest.remove_record(store_key, *cached.value);
  if (value) state_.digest.add_record(store_key, *value);
  cached = {std::move(value), true};
  return {};
}

Result<void> StoreTransaction::commit() && {
  WriteBatch batch{.metadata = encode_store_state(state_).SerializeAsString()};
  batch.mutations.reserve(cache_.size());
  for (auto& [key, cached] : cache_) {
    if (cached.is_modified) batch.mutations.push_back({key, std::move(cached.value)});
  }
  return database_->write_batch(batch, Durability::buffered);
}

Result<Chunk> read_chunk(const Snapshot& snapshot, std::string_view start_key, std::size_t max_bytes,
                         std::string prefix) {
  const std::size_t prefix_bytes = prefix.size();
  Chunk chunk{.records = std::move(prefix)};
  chunk.records.reserve(prefix_bytes + max_bytes + max_bytes / 8);
  SEQLINK_RETURN_IF_ERROR(snapshot.scan_records(start_key, [&](std::string_view key, std::string_view value) {
    if (chunk.records.size() - prefix_bytes >= max_bytes) {
      chunk.next_key = key;
      return false;
    }
    append_record(chunk.records, key, value);
    return true;
  }));
  return chunk;
}

Result<LoadProgress> StoreLoader::add_chunk(std::string_view records) {
  while (!records.empty()) {
    const std::optional<RecordView> record = consume_record(records);
    if (!record || record->key <= last_key_) {
      return make_error(ErrorCode::protocol_error,
                        "a chunk has a truncated record or keys that do not ascend");
    }
    last_key_ = record->key;
    SEQLINK_RETURN_IF_ERROR(loader_->add_record(record->key, record->value));
    ++progress_.key_count;
    progress_.byte_count += record->key.size() + record->value.size();
  }
  return progress_;
}

Result<std::shared_ptr<Database>> StoreLoader::finish_loading(const StoreState& expected) {
  const Result<Digest> digest = loader_->finish_loading();
  SEQLINK_RETURN_IF_ERROR(digest);
  if (*digest != expected.digest) {
    return make_error(
        ErrorCode::protocol_error,
        fmt::format("the copy has {} keys with digest {}, expected {} keys with digest {}", digest->key_count,
                    to_string(*digest), expected.digest.key_count, to_string(expected.digest)));
  }
  const WriteBatch batch{.metadata = encode_store_state(expected).SerializeAsString()};
  return database_->write_batch(batch, Durability::synced).map([&] { return database_; });
}

}  // namespace seqlink::monitor
