#include <rocksdb/perf_context.h>
#include <sys/resource.h>

#include <csignal>

#include "common/file.h"
#include "monitor/storage/encoding.h"
#include "monitor/storage/rocksdb_disk.h"
#include "monitor/storage/volume.h"
#include "monitor/sync/record_stream.h"
#include "support/messenger/wait_until.h"
#include "support/monitor/memory_disk.h"
#include "unit/monitor/test_helpers.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;

const DiskOwner kOwner{"cluster", "monitor.0"};

consensus::LogWrite make_log_write(std::uint64_t first, std::uint64_t last, std::uint64_t term,
                                   std::size_t entry_bytes = 100) {
  consensus::LogWrite write{.metadata = {.is_initialized = true, .term = {term}, .last_index = {last}}};
  const Payload data = Payload::adopt_string(std::string(entry_bytes, 'e'));
  for (std::uint64_t index = first; index <= last; ++index) write.entries.push_back({{term}, {index}, data});
  return write;
}

// While it exists, a write past `byte_count` in any file fails, as on a full disk.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t byte_count) {
    std::signal(SIGXFSZ, SIG_IGN);
    ::getrlimit(RLIMIT_FSIZE, &previous_);
    const rlimit limit{byte_count, previous_.rlim_max};
    ::setrlimit(RLIMIT_FSIZE, &limit);
  }
  FileSizeLimit(const FileSizeLimit&) = delete;
  ~FileSizeLimit() { ::setrlimit(RLIMIT_FSIZE, &previous_); }

 private:
  rlimit previous_{};
};

class RocksDiskTest : public TemporaryDirectoryTest {
 protected:
  void SetUp() override {
    TemporaryDirectoryTest::SetUp();
    disk = require_value(open_rocksdb_disk(directory, OpenMode::create));
    volume = require_value(Volume::create(*disk, kOwner));
  }
  void TearDown() override {
    volume.reset();
    TemporaryDirectoryTest::TearDown();
  }
  Result<void> reopen_volume() {
    volume.reset();
    return Volume::open(*disk, kOwner, OpenMode::read_write).map([&](auto opened) {
      volume = std::move(opened);
    });
  }
  fs::path find_largest_file(const std::string& database, const std::string& extension) {
    fs::path largest;
    for (const auto& entry : fs::directory_iterator(directory / database)) {
      if (entry.path().extension() != extension) continue;
      if (largest.empty() || entry.file_size() > fs::file_size(largest)) largest = entry.path();
    }
    return largest;
  }
  static void flip_byte(const fs::path& path, std::size_t offset) {
    std::string contents = require_value(read_file(path));
    contents.at(offset) ^= 1;
    require_value(write_file_atomically(path, contents));
  }

  std::unique_ptr<Disk> disk;
  std::unique_ptr<Volume> volume;
};

TEST_F(RocksDiskTest, LogKeepsOverwrittenSuffixAndMetadataAcrossRestart) {
  require_value(volume->get_log().write_log(make_log_write(1, 10, 1)));
  const consensus::LogWrite overwrite = make_log_write(5, 6, 2);
  require_value(volume->get_log().write_log(overwrite));
  require_value(reopen_volume());
  EXPECT_EQ(require_value(volume->get_log().read_metadata()), overwrite.metadata);
  const auto entries = require_value(volume->get_log().read_entries({{4}, {6}}, 1 << 20));
  ASSERT_EQ(entries.size(), 3);
  EXPECT_EQ(entries[0].term.value, 1);
  EXPECT_EQ(entries[2].term.value, 2);
  EXPECT_EQ(require_value(volume->get_log().read_entries({{1}, {6}}, 1)).size(), 1);
  EXPECT_EQ(get_error_code(volume->get_log().read_entries({{9}, {11}}, 1 << 20)), ErrorCode::corrupt_data);
}

TEST_F(RocksDiskTest, TrimmedLogFreesDiskSpace) {
  for (std::uint64_t index = 1; index <= 400; ++index) {
    require_value(volume->get_log().write_log(make_log_write(index, index, 1, 1 << 20)));
    if (index > 10) require_value(volume->get_log().discard_trimmed_entries({index - 10}));
  }
  EXPECT_EQ(require_value(volume->get_log().read_entries({{391}, {400}}, 1 << 30)).size(), 10);
  volume.reset();
  std::uintmax_t log_bytes = 0;
  for (const auto& entry : fs::directory_iterator(directory / "db-1")) log_bytes += entry.file_size();
  EXPECT_LT(log_bytes, 200 << 20);
}

TEST_F(RocksDiskTest, StoreReturnsToLastFlushWithMatchingDigest) {
  const StoreState flushed = apply_request(*volume->get_store(), make_write(1, "flushed", "value")).state;
  require_value(volume->get_store()->sync_writes());
  apply_request(*volume->get_store(), make_write(2, "buffered", "value"));
  require_value(reopen_volume());
  const auto snapshot = volume->get_store()->create_snapshot();
  EXPECT_EQ(require_value(read_store_state(*snapshot)), flushed);
  EXPECT_EQ(require_value(compute_digest(*snapshot)), flushed.digest);
}

TEST_F(RocksDiskTest, BulkLoadOfSeveralTablesSwitchesAtomically) {
  NumberedDatabase staging = require_value(volume->create_staging_store());
  StoreState state{.applied = {{3}, {9}}};
  std::optional<StoreLoader> loader(staging.database);
  const std::string value(1 << 20, 'v');
  for (std::uint64_t index = 0; index < 150; ++index) {
    std::string chunk;
    append_record(chunk, "k" + encode_integer(index), value);
    state.digest.add_record("k" + encode_integer(index), value);
    require_value(loader->add_chunk(chunk));
  }
  require_value(loader->finish_loading(state));
  loader.reset();
  require_value(volume->switch_store(std::exchange(staging, {})));
  EXPECT_FALSE(fs::exists(directory / "db-2"));
  require_value(reopen_volume());
  EXPECT_EQ(require_value(read_store_state(*volume->get_store()->create_snapshot())), state);
  EXPECT_EQ(require_value(compute_digest(*volume->get_store()->create_snapshot())), state.digest);
}

TEST_F(RocksDiskTest, LoaderRefusesTruncatedAndUnorderedRecords) {
  StoreLoader loader(require_value(volume->create_staging_store()).database);
  std::string chunk;
  append_record(chunk, "key", "value");
  EXPECT_EQ(require_value(loader.add_chunk(chunk.substr(0, chunk.size() - 1))).key_count, 0);
  EXPECT_EQ(get_error_code(loader.finish_loading({})), ErrorCode::protocol_error);
  EXPECT_EQ(require_value(loader.add_chunk(chunk.substr(chunk.size() - 1))).key_count, 1);
  EXPECT_EQ(get_error_code(loader.add_chunk(chunk)), ErrorCode::protocol_error);
}

TEST_F(RocksDiskTest, StartDeletesAbandonedStagingStore) {
  require_value(volume->create_staging_store());
  require_value(reopen_volume());
  EXPECT_EQ(require_value(disk->list_databases()).size(), 2);
}

TEST_F(RocksDiskTest, FlippedByteInLogIsCorruptionAndNotTruncation) {
  for (std::uint64_t index = 1; index <= 20; ++index)
    require_value(volume->get_log().write_log(make_log_write(index, index, 1)));
  volume.reset();
  const fs::path path = find_largest_file("db-1", ".log");
  const std::string contents = require_value(read_file(path));
  flip_byte(path, contents.find("eeee", contents.rfind("eeee") / 2));
  require_value(reopen_volume());
  EXPECT_THAT(volume->get_initial_damage(), HasSubstr("checksum mismatch"));
  EXPECT_TRUE(require_value(volume->get_log().read_metadata()).is_abstaining);
}

TEST_F(RocksDiskTest, FlippedByteInStoreFailsTheRead) {
  apply_request(*volume->get_store(), make_write(1, "key", std::string(100'000, 'v')));
  require_value(volume->get_store()->sync_writes());
  volume.reset();
  flip_byte(find_largest_file("db-2", ".blob"), 50'000);
  require_value(reopen_volume());
  EXPECT_EQ(get_error_code(volume->get_store()->create_snapshot()->read_value("kkey")),
            ErrorCode::corrupt_data);
}

TEST_F(RocksDiskTest, FlippedByteInASmallValueFailsTheRead) {
  // These fill the first block, which holds the metadata and is read at the start.
  apply_request(*volume->get_store(), make_write(1, "a", std::string(3900, 'a')));
  apply_request(*volume->get_store(), make_write(2, "b", std::string(3900, 'b')));
  apply_request(*volume->get_store(), make_write(3, "key", std::string(3000, 'v')));
  require_value(volume->get_store()->sync_writes());
  volume.reset();
  const fs::path table = find_largest_file("db-2", ".sst");
  flip_byte(table, require_value(read_file(table)).find("vvvv") + 1500);
  require_value(reopen_volume());
  EXPECT_EQ(get_error_code(volume->get_store()->create_snapshot()->read_value("kkey")),
            ErrorCode::corrupt_data);
}

TEST_F(RocksDiskTest, SpaceOfDeletedLargeValuesIsFreedAndTheOthersRemain) {
  const std::shared_ptr<Database> store = volume->get_store();
  const auto make_value = [](std::uint64_t index) {
    return encode_integer(index) + std::string(1 << 20, 'v');
  };
  // Every blob file keeps a live value.
  std::vector<std::string> kept_keys;
  for (const bool is_deletion : {false, true}) {
    for (std::uint64_t index = 0; index < 700; ++index) {
      if (is_deletion && index % 20 == 0) {
        kept_keys.push_back("k" + encode_integer(index));
        continue;
      }
      StoreTransaction transaction = require_value(StoreTransaction::begin(*store));
      require_value(transaction.write_value(Family::key_value, encode_integer(index),
                                            is_deletion ? std::nullopt : std::optional(make_value(index))));
      require_value(std::move(transaction).commit());
    }
    if (!is_deletion) require_value(store->sync_writes());
  }
  EXPECT_TRUE(test::wait_until([&] {
    std::uintmax_t byte_count = 0;
    for (const auto& entry : fs::directory_iterator(directory / "db-2")) {
      std::error_code error;
      if (const std::uintmax_t size = entry.file_size(error); !error) byte_count += size;
    }
    return byte_count < (570 << 20);
  }));
  for (std::size_t index = 0; index < kept_keys.size(); ++index)
    EXPECT_TRUE(require_value(store->create_snapshot()->read_value(kept_keys[index])) ==
                make_value(20 * index));
}

TEST_F(RocksDiskTest, MissingPartsAreCorruption) {
  apply_request(*volume->get_store(), make_write(1, "key", "value"));
  require_value(volume->get_store()->sync_writes());
  volume.reset();
  const auto describe_damage = [this] {
    return require_value(Volume::open(*disk, kOwner, OpenMode::read_only))->get_initial_damage();
  };
  flip_byte(directory / "superblock", 12);
  EXPECT_THAT(describe_damage(), HasSubstr("superblock"));
  fs::remove(find_largest_file("db-2", ".sst"));
  EXPECT_THAT(describe_damage(), HasSubstr("db-2"));
  fs::remove_all(directory / "db-1");
  EXPECT_THAT(describe_damage(), HasSubstr("db-1"));
}

TEST_F(RocksDiskTest, FailedStatOfATableIsNotCorruption) {
  apply_request(*volume->get_store(), make_write(1, "key", "value"));
  require_value(volume->get_store()->sync_writes());
  volume.reset();
  const fs::path table = find_largest_file("db-2", ".sst");
  fs::rename(table, directory / "saved");
  fs::create_symlink(table, table);  // ELOOP stands for any error of the system.
  EXPECT_EQ(get_error_code(reopen_volume()), ErrorCode::io_error);
  fs::rename(directory / "saved", table);
  require_value(reopen_volume());
}

TEST_F(RocksDiskTest, DeletedKeysCostNothingUnderAnotherPrefixAndAreCompacted) {
  const std::shared_ptr<Database> store = volume->get_store();
  for (const auto& value : {std::optional<std::string>("value"), std::optional<std::string>()}) {
    WriteBatch batch{.mutations = {{"ka\xff/only", "value"}}};
    for (std::uint64_t index = 0; index < 50'000; ++index)
      batch.mutations.push_back({"kb/" + encode_integer(index), value});
    require_value(store->write_batch(batch, value ? Durability::synced : Durability::buffered));
  }
  const auto count_skipped_tombstones = [&](std::string_view prefix) {
    rocksdb::SetPerfLevel(rocksdb::PerfLevel::kEnableCount);  // write_batch disables the counters.
    rocksdb::get_perf_context()->Reset();
    int key_count = 0;
    require_value(scan_prefix(*store->create_snapshot(), Family::key_value, prefix, "",
                              [&](auto, auto) { return ++key_count > 0; }));
    EXPECT_EQ(key_count, 1);
    return rocksdb::get_perf_context()->internal_delete_skipped_count;
  };
  EXPECT_EQ(count_skipped_tombstones("a\xff"), 0);
  EXPECT_EQ(count_skipped_tombstones(""), 50'000);
  require_value(store->sync_writes());
  EXPECT_TRUE(test::wait_until([&] { return count_skipped_tombstones("") == 0; }));
}

// Debian's RocksDB has assertions, and aborts if it writes to a file again after a failed write.
TEST_F(RocksDiskTest, EveryOperationOnFullDiskReturnsAnErrorAndKeepsSyncedWrites) {
  const std::string value(100'000, 'v');
  std::string chunk;
  append_record(chunk, "key", value);
  std::uint64_t index = 0;
  for (const rlim_t byte_count : {0, 16, 200, 1000, 5000, 20'000, 50'000}) {
    ++index;
    require_value(volume->get_log().write_log(make_log_write(index, index, 1)));
    std::vector<bool> successes;
    {
      StoreLoader loader(require_value(volume->create_staging_store()).database);
      const FileSizeLimit limit(byte_count);
      for (int attempt = 0; attempt < 2; ++attempt) {
        const consensus::LogWrite write = make_log_write(index + 1, index + 1, 1, value.size());
        successes.push_back(volume->get_log().write_log(write).has_value());
        std::ignore = volume->get_log().discard_trimmed_entries({0});
        const WriteBatch batch{.mutations = {{"key", value}}};
        successes.push_back(volume->get_store()->write_batch(batch, Durability::synced).has_value());
        successes.push_back(volume->get_store()->sync_writes().has_value());
        std::ignore = volume->create_staging_store();
      }
      successes.push_back(loader.add_chunk(chunk) && loader.finish_loading({}));
    }
    {
      const FileSizeLimit limit(byte_count);
      std::ignore = reopen_volume();
      volume.reset();
    }
    EXPECT_THAT(successes, testing::Each(false)) << "limit " << byte_count;
    require_value(reopen_volume());
    EXPECT_EQ(require_value(volume->get_log().read_metadata()).last_index.value, index);
  }
}

TEST_F(RocksDiskTest, SnapshotsSeeTheirOwnVersionOfARecentlyWrittenRecord) {
  const std::vector<std::optional<std::string>> values{"first", std::nullopt, "second",
                                                       std::string(100'000, 'v'), ""};
  std::vector<std::shared_ptr<const Snapshot>> snapshots;
  for (const std::optional<std::string>& value : values) {
    require_value(volume->get_store()->write_batch({.mutations = {{"key", value}}}, Durability::buffered));
    snapshots.push_back(volume->get_store()->create_snapshot());
    for (std::size_t index = 0; index < snapshots.size(); ++index) {
      EXPECT_TRUE(require_value(snapshots[index]->read_value("key")) == values[index]) << index;
    }
  }
}

TEST(MemoryDiskTest, CrashDropsOnlyUnsyncedBatches) {
  MemoryDisk disk;
  auto database = require_value(disk.open_database({1}, OpenMode::create));
  require_value(database->write_batch({.metadata = "synced"}, Durability::synced));
  const auto snapshot = database->create_snapshot();
  require_value(database->write_batch({.metadata = "buffered"}, Durability::buffered));
  EXPECT_EQ(require_value(snapshot->read_metadata()), "synced");
  database.reset();
  disk.crash();
  database = require_value(disk.open_database({1}, OpenMode::read_write));
  EXPECT_EQ(require_value(database->create_snapshot()->read_metadata()), "synced");
}

}  // namespace
}  // namespace seqlink::monitor
