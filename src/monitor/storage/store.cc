#include "monitor/storage/store.h"

#include <algorithm>

#include "common/result.h"
#include "monitor/storage/encoding.h"
#include "monitor/storage/overlay_scan.h"

namespace seqlink::monitor {
namespace {

// read_summary discards a larger value, because one transaction can ask for hundreds of summaries.
constexpr std::size_t kMaxKeptValueBytes = std::size_t{64} << 10;

// The lowest store key above all that start with `prefix`.
std::string make_prefix_end_key(Family family, std::string_view prefix) {
  std::string end_key = make_store_key(family, prefix);
  end_key.erase(end_key.find_last_not_of('\xff') + 1);
  end_key.back() = static_cast<char>(static_cast<unsigned char>(end_key.back()) + 1);
  return end_key;
}

// scan_range has the parameters of Snapshot::scan_range.
Result<void> scan_prefix_with(const auto& scan_range, Family family, std::string_view prefix,
                              std::string_view start_key, const RecordVisitor& visitor) {
  if (start_key > prefix && !start_key.starts_with(prefix)) return {};
  return scan_range(
      make_store_key(family, std::max(prefix, start_key)), make_prefix_end_key(family, prefix),
      [&](std::string_view key, std::string_view value) { return visitor(key.substr(1), value); });
}

}  // namespace

std::string make_store_key(Family family, std::string_view key) {
  return std::string(1, static_cast<char>(family)).append(key);
}

Result<void> scan_family(const Snapshot& snapshot, Family family, std::string_view start_key,
                         const RecordVisitor& visitor) {
  return scan_prefix(snapshot, family, "", start_key, visitor);
}

Result<void> scan_prefix(const Snapshot& snapshot, Family family, std::string_view prefix,
                         std::string_view start_key, const RecordVisitor& visitor) {
  return scan_prefix_with(std::bind_front(&Snapshot::scan_range, &snapshot), family, prefix, start_key,
                          visitor);
}

Result<void> scan_keys(const Snapshot& snapshot, Family family, std::string_view start_key,
                       std::string_view end_key, const RecordVisitor& visitor) {
  return snapshot.scan_range(
      make_store_key(family, start_key), make_store_key(family, end_key),
      [&](std::string_view key, std::string_view value) { return visitor(key.substr(1), value); });
}

proto::StoreState encode_store_state(const StoreState& state) {
  proto::StoreState record;
  record.set_applied_index(state.applied.index.value);
  record.set_applied_term(state.applied.term.value);
  record.set_key_count(state.digest.key_count);
  record.set_byte_count(state.digest.byte_count);
  record.set_digest_high(state.digest.high);
  record.set_digest_low(state.digest.low);
  record.set_first_version(state.first_version);
  record.set_version_offset(state.version_offset);
  for (const VersionRange& range : state.version_ranges) {
    proto::VersionRange& item = *record.add_version_ranges();
    item.set_settled_index(range.settled_index);
    item.set_offset(range.offset);
  }
  record.set_log_id(state.log_id.value);
  record.set_entries_since_map_change(state.entries_since_map_change);
  return record;
}

StoreState decode_store_state(const proto::StoreState& record) {
  VersionRanges ranges;
  for (const proto::VersionRange& item : record.version_ranges())
    ranges.push_back({item.settled_index(), item.offset()});
  return {.applied = {{record.applied_term()}, {record.applied_index()}},
          .digest = {record.digest_high(), record.digest_low(), record.key_count(), record.byte_count()},
          .first_version = record.first_version(),
          .version_offset = record.version_offset(),
          .version_ranges = std::move(ranges),
          .log_id = {record.log_id()},
          .entries_since_map_change = record.entries_since_map_change()};
}

consensus::Position decode_applied_position(std::string_view metadata) {
  return decode_store_state(parse_proto<proto::StoreState>(metadata).value_or(proto::StoreState())).applied;
}

Result<StoreState> read_store_state(const Snapshot& snapshot) {
  const Result<std::string> encoded = snapshot.read_metadata();
  SEQLINK_RETURN_IF_ERROR(encoded);
  const auto record = parse_proto<proto::StoreState>(*encoded);
  if (!record) return make_error(ErrorCode::corrupt_data, "the store's metadata record is malformed");
  return decode_store_state(*record);
}

Result<consensus::AppliedState> read_applied_state(const Snapshot& snapshot) {
  const Result<StoreState> state = read_store_state(snapshot);
  SEQLINK_RETURN_IF_ERROR(state);
  const auto record = snapshot.read_value(make_store_key(Family::membership, ""));
  SEQLINK_RETURN_IF_ERROR(record);
  consensus::AppliedState applied{state->applied, consensus::decode_membership(record->value_or("")),
                                  state->log_id};
  if (*record && !applied.membership)
    return make_error(ErrorCode::corrupt_data, "the store's member list is malformed");
  return applied;
}

Result<StoreTransaction> StoreTransaction::begin(Database& database) {
  std::shared_ptr<const Snapshot> snapshot = database.create_snapshot();
  const Result<StoreState> state = read_store_state(*snapshot);
  SEQLINK_RETURN_IF_ERROR(state);
  return StoreTransaction(database, std::move(snapshot), *state);
}

Result<StoreTransaction::Cache::iterator> StoreTransaction::load_record(Family family, std::string_view key) {
  store_key_.assign(1, static_cast<char>(family)).append(key);
  const auto position = cache_.lower_bound(store_key_);
  if (position != cache_.end() && position->first == store_key_) return position;
  cached_bytes_ += sizeof(Cache::value_type) + store_key_.size();
  if (family == Family::key_value) {
    if (const RecordSummary* summary = database_->get_summary_cache().find_summary(store_key_))
      return cache_.emplace_hint(position, store_key_, CachedValue{*summary});
  }
  auto value = snapshot_->read_value(store_key_);
  SEQLINK_RETURN_IF_ERROR(value);
  const RecordSummary summary = RecordSummary::compute(store_key_, *value);
  cached_bytes_ += summary.digest.byte_count;
  return cache_.emplace_hint(position, store_key_, CachedValue{summary, std::move(*value)});
}

Result<const std::optional<std::string>*> StoreTransaction::read_value(Family family, std::string_view key) {
  const auto position = load_record(family, key);
  SEQLINK_RETURN_IF_ERROR(position);
  auto& [store_key, cached] = **position;
  if (cached.summary.has_record() && !cached.value) {
    auto value = snapshot_->read_value(store_key);
    SEQLINK_RETURN_IF_ERROR(value);
    if (!*value)
      return make_error(ErrorCode::corrupt_data, "the store has lost a record that was written to it");
    cached.value = std::move(*value);
    cached_bytes_ += cached.value->size();
  }
  return &cached.value;
}

Result<RecordSummary> StoreTransaction::read_summary(Family family, std::string_view key) {
  return load_record(family, key).map([](Cache::iterator position) {
    CachedValue& cached = position->second;
    if (!cached.is_modified && cached.summary.digest.byte_count > kMaxKeptValueBytes) cached.value.reset();
    return cached.summary;
  });
}

Result<void> StoreTransaction::scan_range(std::string_view start_key, std::string_view end_key,
                                          const RecordVisitor& visitor) const {
  const auto get_change = [](const CachedValue& cached) {
    return cached.is_modified ? &cached.value : nullptr;
  };
  return scan_overlay(*snapshot_, cache_, get_change, start_key, end_key, visitor);
}

Result<void> StoreTransaction::scan_prefix(Family family, std::string_view prefix, std::string_view start_key,
                                           const RecordVisitor& visitor) const {
  return scan_prefix_with(std::bind_front(&StoreTransaction::scan_range, this), family, prefix, start_key,
                          visitor);
}

Result<void> StoreTransaction::scan_prefix_except(Family family, std::string_view prefix,
                                                  const std::set<std::string_view>& excluded_prefixes,
                                                  const RecordVisitor& visitor) const {
  const std::string end_key = make_prefix_end_key(family, prefix);
  std::string start_key = make_store_key(family, prefix);
  bool should_continue = true;
  const auto scan_until = [&](const std::string& gap_end_key) -> Result<void> {
    if (!should_continue || start_key >= gap_end_key) return {};
    return scan_range(start_key, gap_end_key, [&](std::string_view key, std::string_view value) {
      should_continue = visitor(key.substr(1), value);
      return should_continue;
    });
  };
  for (const std::string_view excluded : excluded_prefixes) {
    SEQLINK_RETURN_IF_ERROR(scan_until(std::min(end_key, make_store_key(family, excluded))));
    start_key = std::max(start_key, make_prefix_end_key(family, excluded));
  }
  return scan_until(end_key);
}

Result<void> StoreTransaction::write_value(Family family, std::string_view key,
                                           std::optional<std::string> value) {
  const auto position = load_record(family, key);
  SEQLINK_RETURN_IF_ERROR(position);
  auto& [store_key, cached] = **position;
  const RecordSummary summary = RecordSummary::compute(store_key, value);
  state_.digest -= cached.summary.digest;
  state_.digest += summary.digest;
  cached_bytes_ += summary.digest.byte_count;
  cached = {summary, std::move(value), true};
  return {};
}

Result<std::uint64_t> StoreTransaction::read_integer(Family family, std::string_view key) {
  return read_summary(family, key).map([](const RecordSummary& summary) { return summary.leading_integer; });
}

Result<void> StoreTransaction::write_integer(Family family, std::string_view key, std::uint64_t value) {
  return write_value(family, key, value != 0 ? std::optional(encode_integer(value)) : std::nullopt);
}

Result<void> StoreTransaction::add_to_integer(Family family, std::string_view key, std::int64_t delta) {
  return read_integer(family, key).and_then([&](std::uint64_t value) {
    return write_integer(family, key, value + delta);
  });
}

Result<void> StoreTransaction::commit() && {
  WriteBatch batch{.metadata = encode_store_state(state_).SerializeAsString(),
                   .live_bytes = state_.estimate_file_bytes()};
  batch.mutations.reserve(cache_.size());
  for (auto& [key, cached] : cache_) {
    if (cached.is_modified) batch.mutations.push_back({key, std::move(cached.value)});
  }
  SEQLINK_RETURN_IF_ERROR(database_->write_batch(batch, Durability::buffered));
  // The records of the other families are read before each write anyway.
  for (const auto& [key, cached] : cache_) {
    if (key.front() == static_cast<char>(Family::key_value))
      database_->get_summary_cache().set_summary(key, cached.summary);
  }
  return {};
}

}  // namespace seqlink::monitor
