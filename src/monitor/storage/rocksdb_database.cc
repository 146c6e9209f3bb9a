#include "monitor/storage/rocksdb_database.h"

#include <fmt/core.h>
#include <rocksdb/cache.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/perf_level.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <deque>
#include <future>
#include <mutex>

#include "common/log.h"
#include "common/result.h"
#include "monitor/storage/blob_prefetch.h"
#include "monitor/storage/overlay_scan.h"
#include "monitor/storage/rocksdb_file_checks.h"
#include "monitor/storage/storage_threads.h"
#include "monitor/storage/uncached_file.h"

namespace seqlink::monitor {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;
constexpr std::size_t kMinBlobBytes = std::size_t{4} << 10;
constexpr std::size_t kTableFileBytes = 64 * kMebibyte;
constexpr std::size_t kVerificationCacheBytes =
    8 * kMebibyte;                                // Holds the index and the filter of one table.
constexpr std::size_t kRecordOverheadBytes = 32;  // An upper bound, in a rocksdb::WriteBatch.
// A table is compacted if this many of twice as many consecutive records are tombstones. A scan skips fewer
// in a few milliseconds, and the retry records of one flush stay below it.
constexpr std::size_t kCompactionTombstoneCount = 16384;
// From the first size, another thread inserts the buffered batches. From the second, their writer does.
constexpr std::size_t kDrainBufferBytes = kMebibyte;
constexpr std::size_t kMaxBufferBytes = 4 * kMebibyte;
constexpr const char* kMetadataKey = "";
constexpr std::string_view kLowestRecordKey("\0", 1);
// Formats 2 and 3 keep the metadata record under this key, in a column family of this name.
constexpr const char* kLegacyMetadataName = "metadata";

// Replaces RocksDB's LOG file, whose writer aborts the process on the second write to a full disk.
class ForwardingLogger final : public rocksdb::Logger {
 public:
  ForwardingLogger() : Logger(rocksdb::InfoLogLevel::WARN_LEVEL) {}

  using Logger::Logv;
  void Logv(rocksdb::InfoLogLevel level, const char* format, va_list arguments) override {
    if (level < GetInfoLogLevel() || level == rocksdb::InfoLogLevel::HEADER_LEVEL) return;
    std::array<char, 512> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    // RocksDB's warnings report routine events, such as a delayed write.
    if (level == rocksdb::InfoLogLevel::WARN_LEVEL) {
      SEQLINK_LOG(debug, "RocksDB: {}", text.data());
    } else {
      SEQLINK_LOG(warning, "RocksDB: {}", text.data());
    }
  }
};

rocksdb::DBOptions make_database_options(OpenMode mode) {
  rocksdb::DBOptions options;
  options.create_if_missing = mode == OpenMode::create;
  options.error_if_exists = mode == OpenMode::create;
  options.max_background_jobs = 4;
  // Incremental writeback keeps a large flush from delaying the log's next fsync.
  options.bytes_per_sync = 2 * kMebibyte;
  options.allow_fallocate = false;
  options.max_open_files = 1024;
  options.max_file_opening_threads = 1;  // Each Open would create the others.
  options.max_manifest_file_size = 16 * kMebibyte;
  options.max_bgerror_resume_count = 0;
  // With this option, VerifyChecksum fails an assertion in a read-only database.
  options.avoid_unnecessary_blocking_io = mode != OpenMode::read_only;
  options.avoid_flush_during_shutdown = true;
  options.info_log = std::make_shared<ForwardingLogger>();
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

rocksdb::ColumnFamilyOptions make_family_options(const std::shared_ptr<rocksdb::Cache>& block_cache) {
  // Partitioned indexes and filters are paged through the cache, so memory does not grow with the store.
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = block_cache;
  table.block_size = 4 << 10;
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.partition_filters = true;
  rocksdb::ColumnFamilyOptions options;
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.memtable_whole_key_filtering = true;
  options.level_compaction_dynamic_level_bytes = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kNoCompression;
  options.write_buffer_size = 32 * kMebibyte;
  options.max_write_buffer_number = 3;
  // Each compaction of level 0 rewrites the level below it. See journal/monitor-performance.md.
  options.level0_file_num_compaction_trigger = 8;
  // A backlog of compactions only delays writes. A stopped write would hold the write queue until the next
  // compaction ends, and DamageListener needs that queue to end a failed one.
  options.level0_stop_writes_trigger = 1 << 30;
  options.hard_pending_compaction_bytes_limit = 0;
  options.max_bytes_for_level_base = 512 * kMebibyte;
  options.target_file_size_base = kTableFileBytes;
  // Compaction then moves only a reference to a large value. See GarbageCollector.
  options.enable_blob_files = true;
  options.min_blob_size = kMinBlobBytes;
  options.blob_file_size = kTableFileBytes;
  options.blob_cache = block_cache;
  options.table_properties_collector_factories = {rocksdb::NewCompactOnDeletionCollectorFactory(
      2 * kCompactionTombstoneCount, kCompactionTombstoneCount)};
  return options;
}

rocksdb::WriteOptions make_write_options() {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  return options;
}

rocksdb::ReadOptions make_read_options() {
  rocksdb::ReadOptions options;
  // The store has no range tombstones. While it looks for them, an iterator of RocksDB 7.8 drops the error of
  // a table's first block, and omits the rest of that level.
  options.ignore_range_deletions = true;
  return options;
}

// RocksDB names the failed call and the system's error only in the text.
bool is_unreadable_sector(const rocksdb::Status& status) {
  const std::string text = status.ToString();
  return (text.find("While pread") != std::string::npos ||
          text.find("While reading file") != std::string::npos) &&
         text.find(std::generic_category().message(EIO)) != std::string::npos;
}

bool proves_damage(const rocksdb::Status& status) {
  if (is_unreadable_sector(status)) return true;
  if (status.IsCorruption()) {
    // RocksDB also reports a table whose stat failed as corruption, with the system's error only in the text.
    const std::string text = status.ToString();
    return text.find("IO error") == std::string::npos ||
           text.find("No such file or directory") != std::string::npos;
  }
  return status.IsPathNotFound() || status.IsNotFound();
}

rocksdb::Status scan_iterator(rocksdb::Iterator& iterator, std::string_view start_key,
                              const RecordVisitor& visitor) {
  iterator.Seek(start_key);
  while (iterator.Valid() && visitor(iterator.key().ToStringView(), iterator.value().ToStringView())) {
    iterator.Next();
  }
  return iterator.status();
}

Result<void> verify_file(const std::filesystem::path& path, std::uint64_t manifest_bytes,
                         const ReadPacer& pacer) {
  if (path.extension() == ".sst")
    return verify_table_file(path, {{}, make_family_options(rocksdb::NewLRUCache(kVerificationCacheBytes))},
                             pacer);
  if (path.extension() == ".blob") return verify_blob_file(path, pacer);
  if (path.filename() == "CURRENT") return verify_current_file(path, pacer);
  if (path.filename().string().starts_with("MANIFEST"))
    return verify_manifest_file(path, manifest_bytes, pacer);
  return {};  // Nothing reads the OPTIONS file.
}

}  // namespace

// By default, RocksDB refuses every write after a compaction has met a damaged block. That compaction has
// changed no live file, so the instance continues without compactions instead.
class RocksDatabase::DamageListener final : public rocksdb::EventListener {
 public:
  [[nodiscard]] rocksdb::Status get_status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

  void OnCompactionCompleted(rocksdb::DB* database, const rocksdb::CompactionJobInfo& job) override {
    if (!proves_damage(job.status)) return;
    // This also ends the delay of writes. If it fails, the next compaction retries.
    database->SetOptions({{"disable_auto_compactions", "true"}}).PermitUncheckedError();
    const std::lock_guard lock(mutex_);
    status_ = job.status;
  }

  void OnBackgroundError(rocksdb::BackgroundErrorReason reason, rocksdb::Status* status) override {
    if (reason == rocksdb::BackgroundErrorReason::kCompaction && proves_damage(*status))
      *status = rocksdb::Status::OK();
  }

 private:
  mutable std::mutex mutex_;
  rocksdb::Status status_;  // Guarded by mutex_.
};

// What RocksDB has, without the buffer.
class RocksDatabase::RocksSnapshot final : public Snapshot {
 public:
  explicit RocksSnapshot(std::shared_ptr<RocksDatabase> owner) : owner_(std::move(owner)) {
    options_.snapshot = owner_->database_->GetSnapshot();
  }
  RocksSnapshot(const RocksSnapshot&) = delete;
  ~RocksSnapshot() override { owner_->database_->ReleaseSnapshot(options_.snapshot); }

  Result<std::optional<std::string>> read_value(std::string_view key) const override {
    std::optional<std::string> result;
    SEQLINK_RETURN_IF_ERROR(visit_value(key, [&](std::string_view value) { result.emplace(value); }));
    return result;
  }

  Result<void> visit_value(std::string_view key, const ValueVisitor& visitor) const override {
    if (owner_->write_cache_.visit_value(key, options_.snapshot->GetSequenceNumber(), visitor)) return {};
    rocksdb::DB& database = *owner_->database_;
    rocksdb::PinnableSlice value;
    const rocksdb::Status status = database.Get(options_, database.DefaultColumnFamily(), key, &value);
    if (status.IsNotFound()) return {};
    return owner_->check_status(status, "read").map([&] { visitor(value.ToStringView()); });
  }

  Result<std::string> read_metadata() const override {
    if (owner_->unmigrated_metadata_) return *owner_->unmigrated_metadata_;
    return read_value(kMetadataKey).map([](const auto& value) { return value.value_or(""); });
  }

  Result<void> scan_range(std::string_view start_key, std::string_view end_key,
                          const RecordVisitor& visitor) const override {
    rocksdb::ReadOptions options = options_;
    options.fill_cache = false;
    const rocksdb::Slice upper_bound(end_key);
    if (!end_key.empty()) options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(owner_->database_->NewIterator(options));
    // Only a copy of the whole store has no bound.
    Clock::time_point read_start_time = Clock::now();
    const auto visit_with_prefetch = [&](std::string_view key, std::string_view value) {
      prefetch_if_slow(key, value.size(), Clock::now() - read_start_time);
      const bool should_continue = visitor(key, value);
      read_start_time = Clock::now();
      return should_continue;
    };
    return owner_->check_status(scan_iterator(*iterator, std::max(start_key, kLowestRecordKey),
                                              end_key.empty() ? visit_with_prefetch : visitor),
                                "scan");
  }

 private:
  void prefetch_if_slow(std::string_view key, std::size_t value_bytes, Duration read_duration) const {
    // A cached value takes less, and the device reads a larger one at nearly its full rate.
    constexpr Duration kMinDeviceReadDuration = std::chrono::microseconds(100);
    if (read_duration < kMinDeviceReadDuration || value_bytes < kMinBlobBytes || value_bytes > kMebibyte)
      return;
    const std::lock_guard lock(prefetch_mutex_);
    if (key >= next_prefetch_key_) next_prefetch_key_ = prefetch_blobs(*owner_->database_, key);
  }

  mutable std::mutex prefetch_mutex_;
  mutable std::string next_prefetch_key_;  // Guarded by prefetch_mutex_.
  std::shared_ptr<RocksDatabase> owner_;
  rocksdb::ReadOptions options_ = make_read_options();
};

class RocksDatabase::BufferedSnapshot final : public Snapshot {
 public:
  explicit BufferedSnapshot(const std::shared_ptr<RocksDatabase>& owner) : buffer_(owner->buffer_) {
    // RocksDB may gain the view's batches in between, which the view hides, but must gain no later one.
    do {
      view_ = buffer_.get_view();
      base_.emplace(owner);
    } while (!buffer_.has_generations_of(view_));
  }

  Result<std::optional<std::string>> read_value(std::string_view key) const override {
    const WriteBuffer::Value* value = buffer_.find_value(view_, key);
    return value != nullptr ? *value : base_->read_value(key);
  }

  Result<void> visit_value(std::string_view key, const ValueVisitor& visitor) const override {
    const WriteBuffer::Value* value = buffer_.find_value(view_, key);
    if (value == nullptr) return base_->visit_value(key, visitor);
    if (*value) visitor(**value);
    return {};
  }

  Result<std::string> read_metadata() const override {
    const WriteBuffer::Value* value = buffer_.find_value(view_, kMetadataKey);
    return value != nullptr ? **value : base_->read_metadata();
  }

  Result<void> scan_range(std::string_view start_key, std::string_view end_key,
                          const RecordVisitor& visitor) const override {
    start_key = std::max(start_key, kLowestRecordKey);
    const WriteBuffer::Changes changes = buffer_.list_changes(view_, start_key, end_key);
    if (changes.empty()) return base_->scan_range(start_key, end_key, visitor);
    return scan_overlay(*base_, changes, std::identity(), start_key, end_key, visitor);
  }

 private:
  const WriteBuffer& buffer_;  // base_ keeps it alive.
  WriteBuffer::View view_;
  std::optional<RocksSnapshot> base_;
};

// Writes table files directly, which bypasses the memtable and all compaction.
class RocksDatabase::TableLoader final : public BulkLoader {
 public:
  explicit TableLoader(std::shared_ptr<RocksDatabase> owner)
      : owner_(std::move(owner)), options_(owner_->database_->GetOptions()) {}
  TableLoader(const TableLoader&) = delete;
  ~TableLoader() override {
    for (const auto& task : sealing_) task.wait();
  }

  Result<void> add_record(std::string_view key, std::string_view value) override {
    if (key == kMetadataKey) return make_error(ErrorCode::protocol_error, "a record has an empty key");
    if (!writer_) {
      path_ = owner_->directory_ / fmt::format("load-{}.table", ++table_count_);
      writer_ = std::make_shared<rocksdb::SstFileWriter>(rocksdb::EnvOptions(options_), options_, nullptr,
                                                         /*invalidate_page_cache=*/false);
      SEQLINK_RETURN_IF_ERROR(owner_->check_status(writer_->Open(path_), "create a table in"));
    }
    SEQLINK_RETURN_IF_ERROR(owner_->check_status(writer_->Put(key, value), "write a table in"));
    if (writer_->FileSize() < kTableFileBytes) return {};
    start_sealing();
    return wait_for_sealing(StorageThreads::kWriteThreadCount);
  }

  Result<Digest> finish_loading() override {
    if (writer_) start_sealing();
    return wait_for_sealing(0).map([&] { return digest_; });
  }

 private:
  void start_sealing() {
    sealing_.push_back(StorageThreads::get_instance().submit_write(
        [this, writer = std::move(writer_), path = path_]() mutable {
          return seal_table(*std::exchange(writer, nullptr), path);
        }));
  }

  Result<void> wait_for_sealing(std::size_t remaining_count) {
    while (sealing_.size() > remaining_count) {
      const Result<Digest> digest = sealing_.front().get();
      sealing_.pop_front();
      SEQLINK_RETURN_IF_ERROR(digest);
      digest_ += *digest;
    }
    return {};
  }

  Result<Digest> seal_table(rocksdb::SstFileWriter& writer, const std::string& path) const {
    SEQLINK_RETURN_IF_ERROR(owner_->check_status(writer.Finish(), "write a table in"));
    rocksdb::SstFileReader reader(options_);
    SEQLINK_RETURN_IF_ERROR(owner_->check_status(reader.Open(path), "verify a table in"));
    rocksdb::ReadOptions read_options;
    read_options.fill_cache = false;
    const std::unique_ptr<rocksdb::Iterator> iterator(reader.NewIterator(read_options));
    Digest digest;
    const auto add_record = [&](std::string_view key, std::string_view value) {
      digest.add_record(key, value);
      return true;
    };
    SEQLINK_RETURN_IF_ERROR(
        owner_->check_status(scan_iterator(*iterator, "", add_record), "verify a table in"));
    rocksdb::IngestExternalFileOptions ingest_options;
    ingest_options.move_files = true;
    ingest_options.write_global_seqno = false;
    SEQLINK_RETURN_IF_ERROR(owner_->check_status(
        owner_->database_->IngestExternalFile({path}, ingest_options), "ingest a table into"));
    return digest;
  }

  std::shared_ptr<RocksDatabase> owner_;
  rocksdb::Options options_;
  std::size_t table_count_ = 0;
  std::string path_;
  std::shared_ptr<rocksdb::SstFileWriter> writer_;
  Digest digest_;
  std::deque<std::future<Result<Digest>>> sealing_;
};

Result<std::shared_ptr<RocksDatabase>> RocksDatabase::open(const std::filesystem::path& directory,
                                                           OpenMode mode,
                                                           const std::shared_ptr<rocksdb::Cache>& block_cache,
                                                           std::uint64_t garbage_slack_bytes) {
  if (std::error_code error; mode != OpenMode::create && !exists(directory / "CURRENT", error) && !error) {
    return make_error(ErrorCode::corrupt_data, fmt::format("{}/CURRENT is missing", directory.string()));
  }
  // RocksDB logs an error if it has to create the directory, and reports it if this fails.
  if (std::error_code error; mode == OpenMode::create) create_directory(directory, error);
  auto result = std::make_shared<RocksDatabase>();
  result->directory_ = directory;
  SEQLINK_RETURN_IF_ERROR(result->open_instance(mode, block_cache));
  SEQLINK_RETURN_IF_ERROR(result->verify_blob_files());
  SEQLINK_RETURN_IF_ERROR(result->verify_metadata_exists());
  if (mode == OpenMode::read_only) return result;
  SEQLINK_RETURN_IF_ERROR(result->last_batch_file_.open_file(directory));
  result->garbage_collector_.emplace(*result->database_, garbage_slack_bytes)
      .start_collecting([listener = result->damage_listener_] { return !listener->get_status().ok(); },
                        [self = result.get()] { std::ignore = self->drain_buffer(); });
  return result;
}

Result<void> RocksDatabase::open_instance(OpenMode mode, const std::shared_ptr<rocksdb::Cache>& block_cache) {
  is_read_only_ = mode == OpenMode::read_only;
  damage_listener_ = std::make_shared<DamageListener>();
  rocksdb::DBOptions options = make_database_options(mode);
  options.listeners = {damage_listener_};
  const rocksdb::ColumnFamilyOptions family_options = make_family_options(block_cache);
  std::vector<std::string> family_names;
  rocksdb::Status status;
  if (mode != OpenMode::create) status = rocksdb::DB::ListColumnFamilies(options, directory_, &family_names);
  std::vector<rocksdb::ColumnFamilyDescriptor> families{{rocksdb::kDefaultColumnFamilyName, family_options}};
  if (std::ranges::count(family_names, kLegacyMetadataName) > 0)
    families.emplace_back(kLegacyMetadataName, family_options);
  std::vector<rocksdb::ColumnFamilyHandle*> handles;
  rocksdb::DB* database = nullptr;
  if (status.ok()) {
    status = mode == OpenMode::read_only
                 ? rocksdb::DB::OpenForReadOnly(options, directory_, families, &handles, &database)
                 : rocksdb::DB::Open(options, directory_, families, &handles, &database);
  }
  database_.reset(database);
  const std::vector<std::unique_ptr<rocksdb::ColumnFamilyHandle>> owned_handles(handles.begin(),
                                                                                handles.end());
  // The options are constant, so it is the files that RocksDB refuses.
  if (mode != OpenMode::create && (status.IsInvalidArgument() || status.IsNotSupported()))
    status = rocksdb::Status::Corruption(status.ToString());
  SEQLINK_RETURN_IF_ERROR(check_status(status, "open"));
  return handles.size() > 1 ? migrate_metadata(*handles.back(), mode) : Result<void>{};
}

// The family is dropped last, so a crash repeats the migration.
Result<void> RocksDatabase::migrate_metadata(rocksdb::ColumnFamilyHandle& family, OpenMode mode) {
  std::string metadata;
  const rocksdb::Status status = database_->Get({}, &family, kLegacyMetadataName, &metadata);
  if (!status.IsNotFound()) SEQLINK_RETURN_IF_ERROR(check_status(status, "read"));
  if (mode == OpenMode::read_only) {
    if (status.ok()) unmigrated_metadata_ = std::move(metadata);
    return {};
  }
  if (status.ok()) {
    SEQLINK_RETURN_IF_ERROR(
        check_status(database_->Put(make_write_options(), kMetadataKey, metadata), "write"));
    SEQLINK_RETURN_IF_ERROR(sync_writes());
  }
  return check_status(database_->DropColumnFamily(&family), "upgrade");
}

// RocksDB checks the size of each table file when it opens, but opens a blob file only at its first read.
Result<void> RocksDatabase::verify_blob_files() {
  // A compaction must not delete a listed file. A read-only instance has none, and refuses both calls.
  database_->DisableFileDeletions().PermitUncheckedError();
  rocksdb::ColumnFamilyMetaData metadata;
  database_->GetColumnFamilyMetaData(&metadata);
  for (const rocksdb::BlobMetaData& blob : metadata.blob_files) {
    const std::filesystem::path path = directory_ / fmt::format("{:06}.blob", blob.blob_file_number);
    std::error_code error;
    const std::uintmax_t file_bytes = file_size(path, error);
    if (error == std::errc::no_such_file_or_directory)
      return make_error(ErrorCode::corrupt_data, path.string() + " is missing");
    if (error) return make_system_error("stat " + path.string(), error.value());
    if (file_bytes != blob.blob_file_size) {
      return make_error(ErrorCode::corrupt_data, fmt::format("{} has {} bytes, expected {}", path.string(),
                                                             file_bytes, blob.blob_file_size));
    }
  }
  database_->EnableFileDeletions(/*force=*/false).PermitUncheckedError();
  return {};
}

// Otherwise the log would be replayed from its start onto the records.
Result<void> RocksDatabase::verify_metadata_exists() {
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(make_read_options()));
  iterator->SeekToFirst();
  if (unmigrated_metadata_ || !iterator->Valid() || iterator->key() == kMetadataKey)
    return check_status(iterator->status(), "read");
  return make_error(ErrorCode::corrupt_data,
                    fmt::format("{} has records, but no metadata record", directory_.string()));
}

RocksDatabase::~RocksDatabase() {
  if (drain_task_.valid()) drain_task_.wait();
  garbage_collector_.reset();
  database_.reset();
  // A directory that remains after an error is unreferenced, and the next recovery deletes it.
  if (std::error_code error; is_marked_for_removal_) std::filesystem::remove_all(directory_, error);
}

Result<void> RocksDatabase::check_status(const rocksdb::Status& status, std::string_view operation) const {
  if (status.ok()) return {};
  return make_error(proves_damage(status) ? ErrorCode::corrupt_data : ErrorCode::io_error,
                    fmt::format("{} {}: {}", operation, directory_.string(), status.ToString()));
}

std::shared_ptr<const Snapshot> RocksDatabase::create_snapshot() {
  return std::make_shared<BufferedSnapshot>(shared_from_this());
}

void RocksDatabase::visit_cached_value(std::string_view key, const ValueVisitor& visitor) const {
  const WriteBuffer::View view = buffer_.get_view();
  const WriteBuffer::Value* value = buffer_.find_value(view, key);
  if (value == nullptr) {
    write_cache_.visit_value(key, UINT64_MAX, visitor);
  } else if (*value && (*value)->size() <= WriteCache::kMaxCachedValueBytes) {
    visitor(**value);
  }
}

Result<void> RocksDatabase::write_batch(const WriteBatch& batch, Durability durability) {
  std::size_t batch_bytes = 0;
  for (const auto& [key, value] : batch.mutations) batch_bytes += key.size() + (value ? value->size() : 0);
  if (batch_bytes >= kDrainBufferBytes || is_read_only_) {
    SEQLINK_RETURN_IF_ERROR(drain_buffer(&batch));
  } else if (const std::size_t buffer_bytes = buffer_.add_batch(batch); buffer_bytes >= kDrainBufferBytes) {
    SEQLINK_RETURN_IF_ERROR(buffer_bytes >= kMaxBufferBytes ? drain_buffer() : request_drain());
  }
  SEQLINK_RETURN_IF_ERROR(last_batch_file_.record_batch(batch.metadata));
  if (batch.live_bytes) garbage_collector_->set_live_bytes(*batch.live_bytes);
  return durability == Durability::synced ? sync_writes() : Result<void>{};
}

Result<void> RocksDatabase::request_drain() {
  if (!drain_task_.valid() || drain_task_.wait_for(Duration::zero()) == std::future_status::ready) {
    if (drain_task_.valid()) drain_task_.get();
    // The next request or sync returns the error.
    drain_task_ = StorageThreads::get_instance().submit_write([this] { std::ignore = drain_buffer(); });
  }
  const std::lock_guard lock(result_mutex_);
  return insert_result_;
}

Result<void> RocksDatabase::drain_buffer(const WriteBatch* batch) {
  const std::lock_guard insert_lock(insert_mutex_);
  SEQLINK_RETURN_IF_ERROR(insert_result_);  // Its writers hold both mutexes.
  ChangeList changes;
  if (const std::shared_ptr<const WriteBuffer::Generation> generation = buffer_.seal_generation()) {
    changes.reserve(generation->size());
    for (const auto& [key, versions] : *generation) changes.emplace_back(key, &versions.front().value);
    if (Result<void> inserted = insert_changes(changes); !inserted) {
      const std::lock_guard lock(result_mutex_);
      return insert_result_ = std::move(inserted);
    }
    buffer_.release_sealed_generation();
  }
  if (batch == nullptr) return {};
  const std::optional<std::string> metadata = batch->metadata;
  changes = {{kMetadataKey, &metadata}};
  for (const auto& [key, value] : batch->mutations) changes.emplace_back(key, &value);
  return insert_changes(changes);
}

Result<void> RocksDatabase::insert_changes(const ChangeList& changes) {
  // The level is thread-local. By default each key comparison updates a counter that the monitor never reads.
  rocksdb::SetPerfLevel(rocksdb::PerfLevel::kDisable);
  std::size_t batch_bytes = 0;
  for (const auto& [key, value] : changes)
    batch_bytes += kRecordOverheadBytes + key.size() + (*value ? (*value)->size() : 0);
  rocksdb::WriteBatch native_batch(batch_bytes);
  for (const auto& [key, value] : changes) {
    SEQLINK_RETURN_IF_ERROR(
        check_status(*value ? native_batch.Put(key, **value) : native_batch.Delete(key), "write"));
  }
  write_cache_.add_batch(changes, database_->GetLatestSequenceNumber() + 1);
  const rocksdb::Status status = database_->Write(make_write_options(), &native_batch);
  if (!status.ok()) write_cache_.remove_batch(changes);
  return check_status(status, "write");
}

Result<void> RocksDatabase::sync_writes() {
  return drain_buffer().and_then([this] { return check_status(database_->Flush({}), "sync"); });
}

std::uint64_t RocksDatabase::get_rewrite_bytes() const {
  return garbage_collector_ ? garbage_collector_->get_rewrite_bytes() : 0;
}

void RocksDatabase::set_space_shortage(std::optional<std::uint64_t> available_bytes) {
  if (garbage_collector_) garbage_collector_->set_space_shortage(available_bytes);
}

Result<void> RocksDatabase::verify_checksums() { return check_status(database_->VerifyChecksum(), "verify"); }

std::optional<Error> RocksDatabase::get_compaction_damage() const {
  const Result<void> result = check_status(damage_listener_->get_status(), "compact");
  return result ? std::nullopt : std::optional(result.error());
}

Result<RocksDatabase::LiveFiles> RocksDatabase::list_live_files() {
  LiveFiles files;
  SEQLINK_RETURN_IF_ERROR(
      check_status(database_->GetLiveFiles(files.names, &files.manifest_bytes, /*flush_memtable=*/false),
                   "list the files of"));
  // A read-only instance has just parsed its MANIFEST, and counts an incomplete last write in the size.
  if (is_read_only_) files.manifest_bytes = 0;
  return files;
}

// File deletions stay enabled, so that a long verification needs no disk space.
Result<void> RocksDatabase::verify_files(const ReadPacer& pacer) {
  const Result<LiveFiles> files = list_live_files();
  SEQLINK_RETURN_IF_ERROR(files);
  const ReadPacer removal_pacer = [&] {
    return is_marked_for_removal_ ? make_error(ErrorCode::unavailable, directory_.string() + " was replaced")
                                  : pacer();
  };
  for (const std::string& name : files->names) {
    Result<void> result = verify_with_retry(
        [&] { return verify_file(directory_.string() + name, files->manifest_bytes, removal_pacer); });
    if (result) continue;
    const Result<LiveFiles> remaining_files = list_live_files();
    SEQLINK_RETURN_IF_ERROR(remaining_files);
    if (std::ranges::count(remaining_files->names, name) > 0) return result;
  }
  return {};
}

std::unique_ptr<BulkLoader> RocksDatabase::create_bulk_loader() {
  return std::make_unique<TableLoader>(shared_from_this());
}

}  // namespace seqlink::monitor
