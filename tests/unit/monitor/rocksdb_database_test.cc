#include "monitor/storage/rocksdb_database.h"

#include <dlfcn.h>
#include <fmt/core.h>
#include <rocksdb/file_system.h>

#include <fstream>

#include "common/file.h"
#include "monitor/storage/blob_prefetch.h"
#include "monitor/storage/encoding.h"
#include "support/messenger/wait_until.h"
#include "unit/monitor/test_helpers.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;

class RocksDatabaseTest : public TemporaryDirectoryTest {
 protected:
  Result<std::shared_ptr<RocksDatabase>> open_store(OpenMode mode, const std::string& name = "store") {
    return RocksDatabase::open(directory / name, mode, block_cache_);
  }

  static void write_value(Database& store, std::uint64_t index, std::size_t value_bytes) {
    StoreTransaction transaction = require_value(StoreTransaction::begin(store));
    require_value(
        transaction.write_value(Family::key_value, encode_integer(index), std::string(value_bytes, 'v')));
    require_value(std::move(transaction).commit());
  }

  // Fails if a read does. Otherwise the metadata must describe the records.
  static Result<void> verify_digest(Database& store) {
    const std::shared_ptr<const Snapshot> snapshot = store.create_snapshot();
    return read_store_state(*snapshot).and_then([&](const StoreState& state) {
      return compute_digest(*snapshot).map([&](const Digest& digest) { EXPECT_EQ(digest, state.digest); });
    });
  }

  // Writes a store as formats 2 and 3 have it, with the metadata in a column family of its own.
  void create_legacy_store(bool has_metadata) {
    rocksdb::Options options;
    options.create_if_missing = options.create_missing_column_families = true;
    std::vector<rocksdb::ColumnFamilyHandle*> handles;
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open(options, directory / "store", {{"default", options}, {"metadata", options}},
                                  &handles, &opened)
                    .ok());
    const std::unique_ptr<rocksdb::DB> database(opened);
    const std::vector<std::unique_ptr<rocksdb::ColumnFamilyHandle>> owned_handles(handles.begin(),
                                                                                  handles.end());
    StoreState state{.applied = {{2}, {7}}};
    state.digest.add_record("key", "value");
    ASSERT_TRUE(database->Put({}, "key", "value").ok());
    if (has_metadata) {
      ASSERT_TRUE(
          database->Put({}, handles[1], "metadata", encode_store_state(state).SerializeAsString()).ok());
    }
    ASSERT_TRUE(database->Flush({}, handles).ok());
  }

  // Each copy of the store with one damaged file is consistent, or is reported as corrupt.
  void verify_damaged_copies(const fs::path& file_name, std::size_t step_bytes) {
    const std::string contents = require_value(read_file(directory / "store" / file_name));
    std::vector<std::optional<std::string>> variants{std::nullopt};
    for (std::size_t offset = 0; offset < contents.size(); offset += step_bytes) {
      variants.emplace_back(contents.substr(0, offset));
      variants.emplace_back(contents)->at(contents.size() - 1 - offset) ^= 0x10;
    }
    for (std::size_t index = 0; index < variants.size(); ++index) {
      SCOPED_TRACE(fmt::format("{}, variant {}", file_name.string(), index));
      fs::remove_all(directory / "copy");
      fs::copy(directory / "store", directory / "copy");
      fs::remove(directory / "copy" / file_name);
      if (const auto& variant = variants[index]) std::ofstream(directory / "copy" / file_name) << *variant;
      const Result<void> result = open_store(OpenMode::read_write, "copy").and_then([](const auto& store) {
        return verify_digest(*store);
      });
      if (!result) {
        EXPECT_EQ(result.error().code, ErrorCode::corrupt_data) << result.error().message;
      }
    }
  }

  void verify_each_damaged_file() {
    for (const auto& entry : fs::directory_iterator(directory / "store"))
      verify_damaged_copies(entry.path().filename(), 1 + entry.file_size() / (is_manifest(entry) ? 24 : 2));
  }

 private:
  static bool is_manifest(const fs::path& path) { return path.filename().string().starts_with("MANIFEST"); }

  std::shared_ptr<rocksdb::Cache> block_cache_ = rocksdb::NewLRUCache(1 << 20);
};

TEST_F(RocksDatabaseTest, DamagedFileLeavesAConsistentStoreOrIsCorruption) {
  auto store = require_value(open_store(OpenMode::create));
  for (std::uint64_t index = 0; index < 2; ++index) {
    write_value(*store, index, 100 + 5000 * index);
    require_value(store->sync_writes());
  }
  store.reset();
  verify_each_damaged_file();
}

// The batches fill the buffer many times, and some bypass it. The reader keeps some snapshots meanwhile.
TEST_F(RocksDatabaseTest, EachSnapshotIsOneBatchWhileTheBufferDrains) {
  constexpr std::uint64_t kKeyCount = 50;
  constexpr std::uint64_t kBatchCount = 3000;
  const auto store = require_value(open_store(OpenMode::create));
  const auto get_expected_value = [](std::uint64_t batch_index) -> std::optional<std::string> {
    if (batch_index % 7 == 0) return std::nullopt;
    return encode_integer(batch_index) + std::string(batch_index % 500 == 1 ? 1 << 20 : 3000, 'v');
  };
  const auto check_snapshot = [&](const Snapshot& snapshot) {
    const StoreState state = require_value(read_store_state(snapshot));
    ASSERT_EQ(require_value(compute_digest(snapshot)), state.digest);
    const std::uint64_t last_index = state.applied.index.value;
    for (std::uint64_t index = last_index; index > 0 && index + kKeyCount > last_index; --index) {
      const std::string key = make_store_key(Family::key_value, encode_integer(index % kKeyCount));
      ASSERT_EQ(require_value(snapshot.read_value(key)), get_expected_value(index)) << index;
    }
  };
  const std::jthread reader([&](const std::stop_token& stop_token) {
    std::shared_ptr<const Snapshot> old_snapshot = store->create_snapshot();
    for (int count = 1; !stop_token.stop_requested() && !HasFailure(); ++count) {
      check_snapshot(*store->create_snapshot());
      if (count % 50 == 0) check_snapshot(*std::exchange(old_snapshot, store->create_snapshot()));
    }
  });
  for (std::uint64_t index = 1; index <= kBatchCount; ++index) {
    const std::string key = encode_integer(index % kKeyCount);
    StoreTransaction transaction = require_value(StoreTransaction::begin(*store));
    require_value(transaction.write_value(Family::key_value, key, get_expected_value(index)));
    transaction.set_applied({{1}, {index}});
    require_value(std::move(transaction).commit());
    store->visit_cached_value(make_store_key(Family::key_value, key),
                              [&](std::string_view value) { EXPECT_EQ(value, get_expected_value(index)); });
  }
  require_value(store->sync_writes());
  const auto saved = require_value(open_store(OpenMode::read_only))->create_snapshot();
  EXPECT_EQ(require_value(read_store_state(*saved)).applied.index.value, kBatchCount);
  check_snapshot(*saved);
}

// The window ends after 16 MiB only if the sizes of the blobs are decoded.
TEST_F(RocksDatabaseTest, PrefetchFindsTheBlobsOfTheNextRecords) {
  auto store = require_value(open_store(OpenMode::create));
  for (std::uint64_t index = 1; index <= 40; ++index) write_value(*store, index, 1 << 19);
  require_value(store->sync_writes());
  store.reset();
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::OpenForReadOnly({}, directory / "store", &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  const auto make_key = [](std::uint64_t index) {
    return make_store_key(Family::key_value, encode_integer(index));
  };
  EXPECT_EQ(prefetch_blobs(*database, make_key(0)), make_key(16));
  EXPECT_EQ(prefetch_blobs(*database, make_key(40)), make_key(40));
}

TEST_F(RocksDatabaseTest, DamagedLegacyManifestLeavesAConsistentStoreOrIsCorruption) {
  create_legacy_store(/*has_metadata=*/true);
  const std::string current = require_value(read_file(directory / "store/CURRENT"));
  verify_damaged_copies(current.substr(0, current.find('\n')), 16);
}

TEST_F(RocksDatabaseTest, LegacyStoreKeepsItsMetadata) {
  create_legacy_store(/*has_metadata=*/true);
  for (const OpenMode mode :
       {OpenMode::read_only, OpenMode::read_write, OpenMode::read_write, OpenMode::read_only}) {
    const auto store = require_value(open_store(mode));
    EXPECT_EQ(require_value(read_store_state(*store->create_snapshot())).applied.index.value, 7);
    require_value(verify_digest(*store));
  }
}

TEST_F(RocksDatabaseTest, RecordsWithoutMetadataAreCorruption) {
  create_legacy_store(/*has_metadata=*/false);
  EXPECT_EQ(get_error_code(open_store(OpenMode::read_only)), ErrorCode::corrupt_data);
  EXPECT_EQ(get_error_code(open_store(OpenMode::read_write)), ErrorCode::corrupt_data);
}

// A collection flushes. The destructor does not, so it leaves what a killed process would.
TEST_F(RocksDatabaseTest, CollectionBesideBatchesSavesRecordsAndMetadataTogether) {
  auto store = require_value(RocksDatabase::open(directory / "store", OpenMode::create,
                                                 rocksdb::NewLRUCache(1 << 20), /*garbage_slack_bytes=*/0));
  write_value(*store, 0, 1);
  require_value(store->sync_writes());
  const auto get_last_table_number = [&] {
    int number = 0;
    for (const auto& entry : fs::directory_iterator(directory / "store")) {
      if (entry.path().extension() == ".sst") number = std::max(number, std::stoi(entry.path().stem()));
    }
    return number;
  };
  const int first_table_number = get_last_table_number();
  // The one key keeps the live size below that of the files, and its value changes the digest.
  std::optional<std::jthread> writer([&](const std::stop_token& stop_token) {
    for (std::size_t count = 0; !stop_token.stop_requested(); ++count) write_value(*store, 0, count % 200);
  });
  EXPECT_TRUE(test::wait_until([&] { return get_last_table_number() >= first_table_number + 8; }));
  writer.reset();
  store.reset();
  require_value(verify_digest(*require_value(open_store(OpenMode::read_write))));
}

TEST(RocksChecksumTest, Crc32cEqualsThatOfTheLibrary) {
  using Extend = std::uint32_t (*)(std::uint32_t, const char*, std::size_t);
  constexpr const char* kSymbol = "_ZN7rocksdb6crc32c6ExtendEjPKcm";
  const auto extend = reinterpret_cast<Extend>(::dlsym(RTLD_DEFAULT, kSymbol));
  const auto extend_in_library = reinterpret_cast<Extend>(::dlsym(RTLD_NEXT, kSymbol));
  if (extend == extend_in_library) GTEST_SKIP() << "the program does not replace the function";
  std::string bytes;
  for (std::uint32_t crc = 0; bytes.size() < 100; bytes.push_back(static_cast<char>(crc))) {
    const std::uint32_t expected_crc = extend_in_library(crc, bytes.data(), bytes.size());
    crc = extend(crc, bytes.data(), bytes.size());
    ASSERT_EQ(crc, expected_crc) << bytes.size();
  }
}

TEST(SummaryCacheTest, StaysWithinItsCapacityAndKeepsOnlyCurrentSummaries) {
  SummaryCache cache(/*capacity_bytes=*/10'000);
  for (const std::uint64_t round : {1, 2}) {
    for (std::uint64_t index = 0; index < 1000; ++index) {
      const std::string key = std::to_string(index);
      cache.set_summary(
          key, RecordSummary::compute(
                   key, round == 2 && index % 2 == 0 ? std::nullopt : std::optional(encode_integer(round))));
    }
  }
  std::size_t cached_count = 0;
  for (std::uint64_t index = 0; index < 1000; ++index) {
    const RecordSummary* summary = cache.find_summary(std::to_string(index));
    if (summary == nullptr) continue;
    ++cached_count;
    EXPECT_EQ(summary->leading_integer, 2) << index;
  }
  EXPECT_THAT(cached_count, testing::AllOf(testing::Gt(20), testing::Lt(100)));
}

// Fails the creation of the next table file.
class FullFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  FullFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "FullFileSystem"; }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* file,
                                    rocksdb::IODebugContext* context) override {
    if (path.ends_with(".sst") && is_full.exchange(false)) return rocksdb::IOStatus::NoSpace(path);
    return target()->NewWritableFile(path, options, file, context);
  }

  std::atomic<bool> is_full = false;
};

TEST_F(RocksDatabaseTest, CollectionOfLargeOldFilesRewritesAQuarterOfTheLimitAtMost) {
  struct RewriteListener final : rocksdb::EventListener {
    void OnCompactionCompleted(rocksdb::DB* /*database*/, const rocksdb::CompactionJobInfo& info) override {
      blob_bytes += info.stats.total_output_bytes_blob;
    }
    std::atomic<std::uint64_t> blob_bytes = 0;
  };
  constexpr std::uint64_t kLiveBytes = 400'000;
  const auto listener = std::make_shared<RewriteListener>();
  rocksdb::Options options;
  options.create_if_missing = options.enable_blob_files = options.disable_auto_compactions = true;
  options.listeners = {listener};
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory / "store", &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  for (std::uint64_t index = 0; index < 32; ++index) {
    const std::string value(index < 8 ? kLiveBytes / 8 : 10'000, 'v');
    ASSERT_TRUE(database->Put({}, encode_integer(std::min<std::uint64_t>(index, 8)), value).ok());
    ASSERT_TRUE(database->Flush({}).ok());
  }
  GarbageCollector collector(*database, /*slack_bytes=*/0);
  collector.set_live_bytes(kLiveBytes);
  collector.start_collecting();
  ASSERT_TRUE(test::wait_until([&] { return listener->blob_bytes > 0; }));
  EXPECT_LE(listener->blob_bytes, kLiveBytes * 3 / 2 / 4);
}

TEST_F(RocksDatabaseTest, CollectionIsRetriedAfterTheDiskWasFull) {
  constexpr std::uint64_t kValueBytes = 10'000;
  const auto file_system = std::make_shared<FullFileSystem>();
  const std::unique_ptr<rocksdb::Env> environment = rocksdb::NewCompositeEnv(file_system);
  rocksdb::Options options;
  options.env = environment.get();
  options.create_if_missing = options.enable_blob_files = options.disable_auto_compactions = true;
  options.max_bgerror_resume_count = 0;
  options.write_buffer_size = 1 << 20;
  options.compression = rocksdb::kNoCompression;
  rocksdb::DB* opened = nullptr;
  ASSERT_TRUE(rocksdb::DB::Open(options, directory / "store", &opened).ok());
  const std::unique_ptr<rocksdb::DB> database(opened);
  for (std::uint64_t index = 0; index < 8; ++index) {
    ASSERT_TRUE(database->Put({}, encode_integer(index), "kept").ok());
    ASSERT_TRUE(database->Put({}, "overwritten", std::string(kValueBytes, 'v')).ok());
    ASSERT_TRUE(database->Flush({}).ok());
  }
  file_system->is_full = true;
  GarbageCollector collector(*database, /*slack_bytes=*/4 * kValueBytes);
  collector.set_live_bytes(kValueBytes);
  collector.start_collecting();
  EXPECT_TRUE(test::wait_until([&] {
    std::uint64_t blob_bytes = UINT64_MAX;
    database->GetIntProperty(rocksdb::DB::Properties::kLiveBlobFileSize, &blob_bytes);
    return blob_bytes < 6 * kValueBytes;
  }));
  EXPECT_FALSE(file_system->is_full);
}

}  // namespace
}  // namespace seqlink::monitor
