#include "monitor/storage/rocksdb_database.h"

#include <fmt/core.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/sst_file_writer.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include <array>
#include <cstdio>
#include <deque>
#include <future>

#include "common/log.h"
#include "common/result.h"

namespace seqlink::monitor {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;
constexpr std::size_t kTableFileBytes = 64 * kMebibyte;
// Table files that a bulk load flushes, verifies and ingests in parallel.
constexpr std::size_t kMaxSealingTableCount = 4;
constexpr std::size_t kRecordOverheadBytes = 32;  // An upper bound, in a rocksdb::WriteBatch.
// A table is compacted if this many of twice as many consecutive records are tombstones. A scan skips fewer
// in a few milliseconds, and the retry records of one flush stay below it.
constexpr std::size_t kCompactionTombstoneCount = 16384;
constexpr const char* kMetadataName = "metadata";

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
  options.create_missing_column_families = mode == OpenMode::create;
  options.error_if_exists = mode == OpenMode::create;
  // There is no write-ahead log, because the replicated log is one. So both families must flush together.
  options.atomic_flush = true;
  options.max_background_jobs = 4;
  // Incremental writeback keeps a large flush from delaying the log's next fsync.
  options.bytes_per_sync = 2 * kMebibyte;
  options.allow_fallocate = false;
  options.max_open_files = 1024;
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
  options.max_bytes_for_level_base = 512 * kMebibyte;
  options.target_file_size_base = kTableFileBytes;
  // Compaction then moves only a reference to a large value. See GarbageCollector.
  options.enable_blob_files = true;
  options.min_blob_size = 4 << 10;
  options.blob_file_size = kTableFileBytes;
  options.blob_cache = block_cache;
  options.table_properties_collector_factories = {rocksdb::NewCompactOnDeletionCollectorFactory(
      2 * kCompactionTombstoneCount, kCompactionTombstoneCount)};
  return options;
}

// RocksDB also reports a table whose stat failed as corruption, with the system's error only in the text.
bool proves_damage(const rocksdb::Status& status) {
  if (!status.IsCorruption()) return status.IsPathNotFound() || status.IsNotFound();
  const std::string text = status.ToString();
  return text.find("IO error") == std::string::npos ||
         text.find("No such file or directory") != std::string::npos;
}

rocksdb::Status scan_iterator(rocksdb::Iterator& iterator, std::string_view start_key,
                              const RecordVisitor& visitor) {
  iterator.Seek(start_key);
  while (iterator.Valid() && visitor(iterator.key().ToStringView(), iterator.value().ToStringView())) {
    iterator.Next();
  }
  return iterator.status();
}

}  // namespace

class RocksDatabase::RocksSnapshot final : public Snapshot {
 public:
  explicit RocksSnapshot(std::shared_ptr<RocksDatabase> owner) : owner_(std::move(owner)) {
    options_.snapshot = owner_->database_->GetSnapshot();
  }
  RocksSnapshot(const RocksSnapshot&) = delete;
  ~RocksSnapshot() override { owner_->database_->ReleaseSnapshot(options_.snapshot); }

  Result<std::optional<std::string>> read_value(std::string_view key) const override {
    if (auto value = owner_->write_cache_.find_value(key, options_.snapshot->GetSequenceNumber()))
      return value;
    return read_from_family(owner_->families_[0], key);
  }

  Result<std::string> read_metadata() const override {
    return read_from_family(owner_->families_[1], kMetadataName).map([](const auto& value) {
      return value.value_or("");
    });
  }

  Result<void> scan_range(std::string_view start_key, std::string_view end_key,
                          const RecordVisitor& visitor) const override {
    rocksdb::ReadOptions options = options_;
    options.fill_cache = false;
    const rocksdb::Slice upper_bound(end_key);
    if (!end_key.empty()) options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(owner_->database_->NewIterator(options));
    return owner_->check_status(scan_iterator(*iterator, start_key, visitor), "scan");
  }

 private:
  Result<std::optional<std::string>> read_from_family(rocksdb::ColumnFamilyHandle* family,
                                                      std::string_view key) const {
    std::string value;
    const rocksdb::Status status = owner_->database_->Get(options_, family, key, &value);
    if (status.IsNotFound()) return std::nullopt;
    SEQLINK_RETURN_IF_ERROR(owner_->check_status(status, "read"));
    return value;
  }

  std::shared_ptr<RocksDatabase> owner_;
  rocksdb::ReadOptions options_;
};

// Writes table files directly, which bypasses the memtable and all compaction.
class RocksDatabase::TableLoader final : public BulkLoader {
 public:
  explicit TableLoader(std::shared_ptr<RocksDatabase> owner)
      : owner_(std::move(owner)), options_(owner_->database_->GetOptions()) {}

  Result<void> add_record(std::string_view key, std::string_view value) override {
    if (!writer_) {
      path_ = owner_->directory_ / fmt::format("load-{}.table", ++table_count_);
      writer_ = std::make_shared<rocksdb::SstFileWriter>(rocksdb::EnvOptions(options_), options_, nullptr,
                                                         /*invalidate_page_cache=*/false);
      SEQLINK_RETURN_IF_ERROR(owner_->check_status(writer_->Open(path_), "create a table in"));
    }
    SEQLINK_RETURN_IF_ERROR(owner_->check_status(writer_->Put(key, value), "write a table in"));
    if (writer_->FileSize() < kTableFileBytes) return {};
    start_sealing();
    return wait_for_sealing(kMaxSealingTableCount);
  }

  Result<Digest> finish_loading() override {
    if (writer_) start_sealing();
    return wait_for_sealing(0).map([&] { return digest_; });
  }

 private:
  void start_sealing() {
    sealing_.push_back(std::async(std::launch::async, [this, writer = std::move(writer_), path = path_] {
      return seal_table(*writer, path);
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
  std::deque<std::future<Result<Digest>>> sealing_;  // Last, so that the tasks end before other members.
};

Result<std::shared_ptr<RocksDatabase>> RocksDatabase::open(
    const std::filesystem::path& directory, OpenMode mode,
    const std::shared_ptr<rocksdb::Cache>& block_cache) {
  if (std::error_code error; mode != OpenMode::create && !exists(directory / "CURRENT", error) && !error) {
    return make_error(ErrorCode::corrupt_data, fmt::format("{}/CURRENT is missing", directory.string()));
  }
  // RocksDB logs an error if it has to create the directory, and reports it if this fails.
  if (std::error_code error; mode == OpenMode::create) create_directory(directory, error);
  auto result = std::make_shared<RocksDatabase>();
  result->directory_ = directory;
  const rocksdb::DBOptions options = make_database_options(mode);
  const rocksdb::ColumnFamilyOptions family_options = make_family_options(block_cache);
  const std::vector<rocksdb::ColumnFamilyDescriptor> families = {
      {rocksdb::kDefaultColumnFamilyName, family_options}, {kMetadataName, family_options}};
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status =
      mode == OpenMode::read_only
          ? rocksdb::DB::OpenForReadOnly(options, directory, families, &result->families_, &database)
          : rocksdb::DB::Open(options, directory, families, &result->families_, &database);
  result->database_.reset(database);
  SEQLINK_RETURN_IF_ERROR(result->check_status(status, "open"));
  if (mode == OpenMode::read_only) return result;
  SEQLINK_RETURN_IF_ERROR(result->last_batch_file_.open_file(directory));
  SEQLINK_RETURN_IF_ERROR(result->garbage_collector_.emplace(*database).start_thread());
  return result;
}

RocksDatabase::~RocksDatabase() {
  garbage_collector_.reset();
  for (rocksdb::ColumnFamilyHandle* family : families_) {
    database_->DestroyColumnFamilyHandle(family).PermitUncheckedError();
  }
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
  return std::make_shared<RocksSnapshot>(shared_from_this());
}

Result<void> RocksDatabase::write_batch(const WriteBatch& batch, Durability durability) {
  std::size_t batch_bytes = kRecordOverheadBytes + batch.metadata.size();
  for (const auto& [key, value] : batch.mutations) {
    batch_bytes += kRecordOverheadBytes + key.size() + (value ? value->size() : 0);
  }
  rocksdb::WriteBatch native_batch(batch_bytes);
  for (const auto& [key, value] : batch.mutations) {
    SEQLINK_RETURN_IF_ERROR(
        check_status(value ? native_batch.Put(key, *value) : native_batch.Delete(key), "write"));
  }
  SEQLINK_RETURN_IF_ERROR(
      check_status(native_batch.Put(families_[1], kMetadataName, batch.metadata), "write"));
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  write_cache_.add_batch(batch, database_->GetLatestSequenceNumber() + 1);
  const rocksdb::Status status = database_->Write(options, &native_batch);
  if (!status.ok()) write_cache_.remove_batch(batch);
  SEQLINK_RETURN_IF_ERROR(check_status(status, "write"));
  SEQLINK_RETURN_IF_ERROR(last_batch_file_.record_batch(batch.metadata));
  if (batch.live_bytes) garbage_collector_->set_live_bytes(*batch.live_bytes);
  return durability == Durability::synced ? sync_writes() : Result<void>{};
}

Result<void> RocksDatabase::sync_writes() { return check_status(database_->Flush({}, families_), "sync"); }

Result<void> RocksDatabase::verify_checksums() { return check_status(database_->VerifyChecksum(), "verify"); }

std::unique_ptr<BulkLoader> RocksDatabase::create_bulk_loader() {
  return std::make_unique<TableLoader>(shared_from_this());
}

}  // namespace seqlink::monitor
