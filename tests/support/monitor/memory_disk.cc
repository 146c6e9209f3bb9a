#include "support/monitor/memory_disk.h"

#include <fmt/core.h>

#include "common/assert.h"
#include "common/result.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {

using Contents = MemoryDiskImage::Contents;

struct MemoryDisk::DatabaseState {
  Contents durable;
  std::vector<WriteBatch> unsynced;
  std::shared_ptr<Contents> current;  // Copied on write while a snapshot shares it.
};

namespace {

Result<void> count_write(MemoryDisk::Faults& faults) {
  if (faults.remaining_write_count == 0U) return make_error(ErrorCode::io_error, "the process has crashed");
  if (faults.remaining_write_count) --*faults.remaining_write_count;
  return {};
}

Result<void> check_space(MemoryDisk::Faults& faults) {
  if (faults.is_full || (faults.exceeds_capacity && faults.exceeds_capacity()))
    return make_error(ErrorCode::io_error, "write to memory disk: No space left on device");
  return count_write(faults);
}

tl::unexpected<Error> make_checksum_error() {
  return make_error(ErrorCode::corrupt_data, "memory disk: checksum mismatch");
}

void apply_batch(Contents& contents, const WriteBatch& batch) {
  for (const auto& [key, value] : batch.mutations) {
    if (value) {
      contents.records.insert_or_assign(key, *value);
    } else {
      contents.records.erase(key);
    }
  }
  contents.metadata = batch.metadata;
}

class MemorySnapshot final : public Snapshot {
 public:
  explicit MemorySnapshot(std::shared_ptr<const Contents> contents) : contents_(std::move(contents)) {}

  Result<std::optional<std::string>> read_value(std::string_view key) const override {
    SEQLINK_RETURN_IF_ERROR(verify_checksums());
    if (contents_->damaged_keys.contains(key)) return make_checksum_error();
    const auto found = contents_->records.find(key);
    if (found == contents_->records.end()) return std::nullopt;
    return found->second;
  }

  Result<std::string> read_metadata() const override { return contents_->metadata; }

  Result<void> scan_range(std::string_view start_key, std::string_view end_key,
                          const RecordVisitor& visitor) const override {
    SEQLINK_RETURN_IF_ERROR(verify_checksums());
    if (contents_->has_latent_damage && start_key.empty()) return make_checksum_error();
    auto record = contents_->records.lower_bound(start_key);
    for (; record != contents_->records.end() && (end_key.empty() || record->first < end_key); ++record) {
      if (contents_->damaged_keys.contains(record->first)) return make_checksum_error();
      if (!visitor(record->first, record->second)) break;
    }
    return {};
  }

 private:
  Result<void> verify_checksums() const {
    if (contents_->is_corrupt) return make_checksum_error();
    return {};
  }

  std::shared_ptr<const Contents> contents_;
};

class MemoryBulkLoader final : public BulkLoader {
 public:
  explicit MemoryBulkLoader(std::shared_ptr<Database> database) : database_(std::move(database)) {}

  Result<void> add_record(std::string_view key, std::string_view value) override {
    return database_->write_batch({.mutations = {{std::string(key), std::string(value)}}},
                                  Durability::buffered);
  }

  Result<Digest> finish_loading() override {
    SEQLINK_RETURN_IF_ERROR(database_->sync_writes());
    return compute_digest(*database_->create_snapshot());
  }

 private:
  std::shared_ptr<Database> database_;
};

class MemoryDatabase final : public Database, public std::enable_shared_from_this<MemoryDatabase> {
 public:
  MemoryDatabase(std::shared_ptr<MemoryDisk::DatabaseState> state, std::shared_ptr<MemoryDisk::Faults> faults)
      : state_(std::move(state)), faults_(std::move(faults)) {}

  std::shared_ptr<const Snapshot> create_snapshot() override {
    return std::make_shared<MemorySnapshot>(state_->current);
  }

  // Half of the keys count as cached.
  void visit_cached_value(std::string_view key, const ValueVisitor& visitor) const override {
    if (key.back() % 2 == 0 && !state_->current->damaged_keys.contains(key))
      MemorySnapshot(state_->current).visit_value(key, visitor).value();
  }

  Result<void> write_batch(const WriteBatch& batch, Durability durability) override {
    SEQLINK_RETURN_IF_ERROR(check_space(*faults_));
    if (state_->current.use_count() > 1) state_->current = std::make_shared<Contents>(*state_->current);
    apply_batch(*state_->current, batch);
    state_->unsynced.push_back(batch);
    return durability == Durability::synced ? sync_writes() : Result<void>{};
  }

  Result<void> sync_writes() override {
    SEQLINK_RETURN_IF_ERROR(check_space(*faults_));
    const std::optional<bool> is_failed_sync_kept = std::exchange(faults_->is_failed_sync_kept, std::nullopt);
    if (is_failed_sync_kept.value_or(true)) {
      for (const WriteBatch& batch : state_->unsynced) apply_batch(state_->durable, batch);
    }
    state_->unsynced.clear();
    faults_->has_sync_failed |= is_failed_sync_kept.has_value();
    if (is_failed_sync_kept) return make_error(ErrorCode::io_error, "sync memory disk: Input/output error");
    return {};
  }

  Result<void> verify_files(const ReadPacer& /*pacer*/) override {
    if (faults_->is_open_denied) return make_error(ErrorCode::io_error, "open: Permission denied");
    if (state_->durable.is_corrupt || state_->durable.has_latent_damage ||
        !state_->durable.damaged_keys.empty())
      return make_checksum_error();
    return {};
  }

  void discard_records_below(std::string_view end_key) {
    for (Contents* contents : {&state_->durable, state_->current.get()}) {
      contents->records.erase(contents->records.begin(), contents->records.lower_bound(end_key));
      contents->damaged_keys.erase(contents->damaged_keys.begin(),
                                   contents->damaged_keys.lower_bound(end_key));
      contents->is_corrupt &= !contents->records.empty();
    }
  }

  [[nodiscard]] const Contents& get_contents() const { return *state_->current; }

  std::unique_ptr<BulkLoader> create_bulk_loader() override {
    return std::make_unique<MemoryBulkLoader>(shared_from_this());
  }

 private:
  std::shared_ptr<MemoryDisk::DatabaseState> state_;
  std::shared_ptr<MemoryDisk::Faults> faults_;
};

std::optional<LogDamage> find_log_damage(const Contents& contents) {
  const auto metadata = decode_log_metadata(contents.metadata).value_or(consensus::LogMetadata{});
  LogDamage damage{.description = make_checksum_error().value().message, .is_end_lost = contents.is_end_lost};
  auto& ranges = damage.missing_ranges;
  consensus::LogIndex next_index = metadata.base.index.get_next();
  for (const auto& [key, value] : contents.records) {
    std::string_view encoded = key;
    const consensus::LogIndex index{consume_integer<std::uint64_t>(encoded).value_or(0)};
    if (index < next_index || index > metadata.last_index || contents.is_corrupt ||
        contents.damaged_keys.contains(key))
      continue;
    if (index > next_index) ranges.push_back({next_index, {index.value - 1}});
    next_index = index.get_next();
  }
  if (next_index <= metadata.last_index) ranges.push_back({next_index, metadata.last_index});
  if (ranges.empty() && !contents.is_corrupt && !contents.is_end_lost && contents.damaged_keys.empty())
    return std::nullopt;
  return damage;
}

// One record for each entry, keyed by its index.
class MemoryLog final : public LogStorage {
 public:
  explicit MemoryLog(std::shared_ptr<MemoryDatabase> database)
      : database_(std::move(database)), damage_(find_log_damage(database_->get_contents())) {}

  std::optional<LogDamage> get_damage() const override { return damage_; }
  Result<void> verify_files(const ReadPacer& pacer) const override { return database_->verify_files(pacer); }
  Result<consensus::LogIndex> retire_files() override {
    return read_metadata().map([](const consensus::LogMetadata& metadata) { return metadata.last_index; });
  }

  Result<consensus::LogMetadata> read_metadata() const override {
    return database_->create_snapshot()->read_metadata().and_then(decode_log_metadata);
  }

  Result<std::vector<consensus::Entry>> read_entries(consensus::IndexRange range,
                                                     std::size_t max_bytes) override {
    EntryCollector collector(range, max_bytes);
    const auto add_entry = [&](std::string_view key, std::string_view value) {
      if (consume_integer<std::uint64_t>(key) != collector.get_next_index().value) return false;
      const consensus::Term term{consume_integer<std::uint64_t>(value).value_or(0)};
      collector.add_entry(term, value);
      return !collector.is_complete();
    };
    SEQLINK_RETURN_IF_ERROR(
        database_->create_snapshot()->scan_records(encode_integer(range.first.value), add_entry));
    return std::move(collector).take_entries();
  }

  Result<void> write_log(const consensus::LogWrite& write) override {
    SEQLINK_ASSERT(!damage_);
    WriteBatch batch{.metadata = encode_log_metadata(write.metadata)};
    for (const consensus::Entry& entry : write.entries) {
      batch.mutations.push_back({encode_integer(entry.index.value),
                                 concatenate(encode_integer(entry.term.value), entry.data.get_text())});
    }
    return database_->write_batch(batch, Durability::synced);
  }

  Result<void> discard_trimmed_entries(consensus::LogIndex base_index) override {
    database_->discard_records_below(encode_integer(base_index.value + 1));
    return {};
  }

 private:
  std::shared_ptr<MemoryDatabase> database_;
  const std::optional<LogDamage> damage_;
};

}  // namespace

MemoryDisk::MemoryDisk(const MemoryDiskImage& image) { load_image(image); }

void MemoryDisk::load_image(const MemoryDiskImage& image) {
  superblock_ = image.superblock;
  superblock_copy_ = image.superblock_copy;
  databases_.clear();
  for (const auto& [id, contents] : image.databases) {
    databases_[id] = std::make_shared<DatabaseState>(
        DatabaseState{.durable = contents, .current = std::make_shared<Contents>(contents)});
  }
}

MemoryDiskImage MemoryDisk::get_durable_image() const {
  MemoryDiskImage image{.superblock = superblock_, .superblock_copy = superblock_copy_};
  for (const auto& [id, state] : databases_) image.databases[id] = state->durable;
  return image;
}

std::uint64_t MemoryDisk::count_used_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [id, state] : databases_) {
    for (const auto& [key, value] : state->current->records) byte_count += key.size() + value.size();
  }
  return byte_count;
}

void MemoryDisk::set_capacity(std::uint64_t byte_count) {
  capacity_ = byte_count;
  faults_->exceeds_capacity = [this, byte_count] { return count_used_bytes() > byte_count; };
}

Result<std::uint64_t> MemoryDisk::get_available_bytes() {
  if (faults_->is_full) return 0;
  return capacity_ ? *capacity_ - std::min(*capacity_, count_used_bytes()) : available_bytes_;
}

void MemoryDisk::corrupt_database(DatabaseId id) {
  databases_.at(id)->durable.is_corrupt = databases_.at(id)->current->is_corrupt = true;
}

void MemoryDisk::set_latent_damage(DatabaseId id, bool has_damage) {
  databases_.at(id)->durable.has_latent_damage = databases_.at(id)->current->has_latent_damage = has_damage;
}

void MemoryDisk::damage_record(DatabaseId id, const std::string& key) {
  databases_.at(id)->durable.damaged_keys.insert(key);
  databases_.at(id)->current->damaged_keys.insert(key);
}

void MemoryDisk::restore_record(DatabaseId id, const std::string& key) {
  databases_.at(id)->durable.damaged_keys.erase(key);
  databases_.at(id)->current->damaged_keys.erase(key);
}

void MemoryDisk::crash() {
  faults_->is_failed_sync_kept.reset();
  faults_->has_sync_failed = false;
  faults_->remaining_write_count.reset();
  load_image(get_durable_image());
}

Result<void> MemoryDisk::write_superblock(std::string_view contents) {
  SEQLINK_RETURN_IF_ERROR(check_space(*faults_));
  superblock_ = contents;
  return {};
}

Result<void> MemoryDisk::write_superblock_copy(std::string_view contents) {
  return check_space(*faults_).map([&] { superblock_copy_ = contents; });
}

Result<std::vector<DatabaseId>> MemoryDisk::list_databases() {
  std::vector<DatabaseId> ids;
  ids.reserve(databases_.size());
  for (const auto& [id, state] : databases_) ids.push_back(id);
  return ids;
}

Result<std::shared_ptr<MemoryDisk::DatabaseState>> MemoryDisk::open_state(DatabaseId id, OpenMode mode,
                                                                          bool is_log) {
  if (mode == OpenMode::create) {
    SEQLINK_RETURN_IF_ERROR(check_space(*faults_));
    SEQLINK_ASSERT(!databases_.contains(id), "database {}", id.value);
    const Contents contents{.is_log = is_log};
    databases_[id] = std::make_shared<DatabaseState>(
        DatabaseState{.durable = contents, .current = std::make_shared<Contents>(contents)});
  }
  const auto found = databases_.find(id);
  if (found == databases_.end() || found->second->durable.is_log != is_log) {
    return make_error(ErrorCode::corrupt_data, fmt::format("database {} is missing", id.value));
  }
  const Contents& contents = found->second->durable;
  if (contents.is_unopenable || (is_log && mode != OpenMode::create && contents.metadata.empty()))
    return make_checksum_error();
  return found->second;
}

Result<std::unique_ptr<LogStorage>> MemoryDisk::open_log(DatabaseId id, OpenMode mode) {
  const auto state = open_state(id, mode, /*is_log=*/true);
  SEQLINK_RETURN_IF_ERROR(state);
  return std::make_unique<MemoryLog>(std::make_shared<MemoryDatabase>(*state, faults_));
}

Result<std::shared_ptr<Database>> MemoryDisk::open_database(DatabaseId id, OpenMode mode) {
  const auto state = open_state(id, mode, /*is_log=*/false);
  SEQLINK_RETURN_IF_ERROR(state);
  // As in RocksDB, every write to a read-only store fails.
  return std::make_shared<MemoryDatabase>(
      *state, mode == OpenMode::read_only ? std::make_shared<Faults>(Faults{.is_full = true}) : faults_);
}

Result<void> MemoryDisk::remove_database(DatabaseId id) {
  return count_write(*faults_).map([&] { databases_.erase(id); });
}

}  // namespace seqlink::monitor
