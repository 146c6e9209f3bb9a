// The verification of the files of a disk that is in use.
#include <fstream>
#include <future>

#include "common/assert.h"
#include "common/file.h"
#include "common/result.h"
#include "monitor/server/verification_thread.h"
#include "monitor/storage/encoding.h"
#include "monitor/storage/rocksdb_database.h"
#include "monitor/storage/rocksdb_disk.h"
#include "monitor/storage/segment_log.h"
#include "monitor/storage/volume.h"
#include "support/messenger/wait_until.h"
#include "unit/monitor/test_helpers.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;

Result<void> skip_pause() { return {}; }

// In place, so that the open descriptors of the file stay valid.
void flip_bits(const fs::path& path, std::size_t offset, int mask) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  const int byte = file.seekg(static_cast<std::streamoff>(offset)).get();
  file.seekp(static_cast<std::streamoff>(offset)).put(static_cast<char>(byte ^ mask));
}

bool is_damage(const Result<void>& result) {
  return !result && result.error().code == ErrorCode::corrupt_data;
}

void append_entry(LogStorage& log, std::uint64_t index, std::size_t data_bytes) {
  require_value(log.write_log({.entries = {{{1}, {index}, Payload::copy_from(std::string(data_bytes, 'e'))}},
                               .metadata = {.is_initialized = true, .last_index = {index}}}));
}

class FileVerificationTest : public TemporaryDirectoryTest {
 protected:
  void SetUp() override {
    TemporaryDirectoryTest::SetUp();
    disk = require_value(open_rocksdb_disk(directory, OpenMode::create));
    volume = require_value(Volume::create(*disk, {"cluster", "monitor.0"}));
  }

  void TearDown() override {
    volume.reset();
    TemporaryDirectoryTest::TearDown();
  }

  void write_table(std::uint64_t key_count, std::size_t value_bytes) {
    WriteBatch batch{.metadata = "metadata"};
    for (std::uint64_t index = 0; index < key_count; ++index)
      batch.mutations.push_back({"key" + encode_integer(index), std::string(value_bytes, 'v')});
    require_value(volume->get_store()->write_batch(batch, Durability::synced));
  }

  [[nodiscard]] fs::path find_file(std::string_view name_part) const {
    for (const auto& entry : fs::recursive_directory_iterator(directory)) {
      if (entry.path().lexically_relative(directory).string().find(name_part) != std::string::npos)
        return entry.path();
    }
    throw std::runtime_error("no file name contains " + std::string(name_part));
  }

  [[nodiscard]] Result<void> verify_files(const ReadPacer& pacer) const {
    return volume->verify_files(pacer).and_then([](const VolumeDamage& damage) -> Result<void> {
      for (const std::optional<Error>& error : {damage.superblock, damage.log, damage.store}) {
        if (error) return tl::make_unexpected(*error);
      }
      return {};
    });
  }

  [[nodiscard]] bool detects_flipped_bits(const fs::path& path, std::size_t offset, int mask) const {
    flip_bits(path, offset, mask);
    const Result<void> result = verify_files(skip_pause);
    flip_bits(path, offset, mask);
    return is_damage(result);
  }

  std::unique_ptr<Disk> disk;
  std::unique_ptr<Volume> volume;
};

TEST_F(FileVerificationTest, DetectsDamageOfEachFileThatAStartOrAReadNeeds) {
  write_table(2, 4096);
  for (const char* name_part : {"superblock", "CURRENT", "MANIFEST", ".blob", ".sst"}) {
    const fs::path path = find_file(name_part);
    const std::string contents = require_value(read_file(path));
    // The footer of a table has padding.
    const std::size_t end_offset = contents.size() - (path.extension() == ".sst" ? 53 : 0);
    for (std::size_t offset = 0; offset < end_offset;
         offset += offset < 64 || offset + 128 > end_offset ? 3 : 61)
      EXPECT_TRUE(detects_flipped_bits(path, offset, 1)) << path << " at offset " << offset;
    require_value(verify_files(skip_pause));
    fs::resize_file(path, contents.size() - 1);
    EXPECT_TRUE(is_damage(verify_files(skip_pause))) << "truncated " << path;
    fs::remove(path);
    EXPECT_TRUE(is_damage(verify_files(skip_pause))) << "removed " << path;
    require_value(write_file_atomically(path, contents));
  }
}

TEST_F(FileVerificationTest, DetectsDamageOfRetainedAndSpareSegments) {
  const auto log = require_value(open_segment_log(directory / "log", OpenMode::create, 4096));
  for (std::uint64_t index = 1; index <= 3; ++index) append_entry(*log, index, 3 << 19);
  require_value(log->discard_trimmed_entries({1}));
  for (const char* name : {"000000000001.log", "000000000002.log", "000000000003.log"}) {
    require_value(log->verify_files(skip_pause));
    flip_bits(directory / "log" / name, 3 << 19, 1);
    EXPECT_TRUE(is_damage(log->verify_files(skip_pause))) << name;
    flip_bits(directory / "log" / name, 3 << 19, 1);
  }
}

TEST_F(FileVerificationTest, SegmentsThatAreReusedMeanwhileAreNoDamage) {
  const auto log = require_value(open_segment_log(directory / "log", OpenMode::create, 4096));
  std::uint64_t last_index = 0;
  const auto replace_segments = [&] {
    require_value(log->discard_trimmed_entries({last_index}));
    for (int count = 0; count < 3; ++count) append_entry(*log, ++last_index, 5000);
    return Result<void>{};
  };
  require_value(replace_segments());
  require_value(log->verify_files(replace_segments));
  EXPECT_FALSE(exists(directory / "log/000000000001.log"));
}

TEST_F(FileVerificationTest, FilesThatACompactionDeletesMeanwhileAreNoDamage) {
  write_table(2, 4096);
  const fs::path blob_path = find_file(".blob");
  int read_count = 0;
  require_value(volume->get_store()->verify_files([&] {
    if (++read_count > 1) return Result<void>{};
    while (exists(blob_path)) write_table(2, 4096);
    return Result<void>{};
  }));
  EXPECT_FALSE(exists(blob_path));
}

TEST_F(FileVerificationTest, CancellationAtAnyReadIsNoDamage) {
  write_table(3000, 1000);
  write_table(2, 1 << 20);
  for (int allowed_count = 0;; ++allowed_count) {
    int read_count = 0;
    const Result<void> result = verify_files([&] {
      return ++read_count > allowed_count ? make_error(ErrorCode::unavailable, "cancelled") : Result<void>{};
    });
    ASSERT_FALSE(is_damage(result)) << result.error().message;
    ASSERT_EQ(read_count, allowed_count + (result ? 0 : 1));
    if (result) break;
  }
}

TEST_F(FileVerificationTest, LackOfMemoryAtAnyReadIsNoDamage) {
  write_table(3000, 1000);
  write_table(2, 4096);
  VerificationThread thread;
  for (int allowed_count = 0;; ++allowed_count) {
    std::promise<Result<void>> promise;
    const auto verify_without_memory = [&](const ReadPacer&) {
      int read_count = 0;
      return verify_files([&] {
        if (++read_count > allowed_count) throw std::bad_alloc();
        return Result<void>{};
      });
    };
    std::future<Result<void>> future = promise.get_future();
    thread.start_verification(VerificationPriority::urgent, verify_without_memory,
                              [shared = std::make_shared<decltype(promise)>(std::move(promise))](
                                  const Result<void>& result) { shared->set_value(result); });
    const Result<void> result = future.get();
    ASSERT_FALSE(is_damage(result)) << result.error().message;
    if (result) break;
  }
}

TEST_F(FileVerificationTest, BlockSizeInTheFooterAboveTheFileSizeIsDamage) {
  write_table(2, 100);
  const fs::path path = find_file(".sst");
  std::string contents = require_value(read_file(path));
  // The metaindex block is at offset 0, and has 2^56 - 1 bytes.
  contents.replace(contents.size() - 52, 11, std::string("\0\xff\xff\xff\xff\xff\xff\xff\x7f\0\1", 11));
  require_value(write_file_atomically(path, contents));
  EXPECT_TRUE(is_damage(verify_files(skip_pause)));
}

TEST_F(FileVerificationTest, StoreAcceptsWritesAfterACompactionHasMetDamage) {
  write_table(100, 1000);
  const fs::path path = find_file(".sst");
  flip_bits(path, file_size(path) / 2, 1);
  // RocksDB stops writes at 36 files in level 0.
  for (int count = 0; count < 40; ++count) write_table(2, 10);
  EXPECT_TRUE(is_damage(verify_files(skip_pause)));
  EXPECT_EQ(require_value(volume->get_store()->create_snapshot()->read_value("key" + encode_integer(99))),
            std::string(1000, 'v'));
}

TEST_F(FileVerificationTest, DamagedStoreWithManyTablesAcceptsWritesAfterARestart) {
  // The compaction reads this table for longer than the first write takes to start.
  write_table(500000, 10);
  const fs::path path = find_file(".sst");
  flip_bits(path, file_size(path) / 10 * 9, 1);
  for (int count = 0; count < 8; ++count) write_table(2, 10);
  ASSERT_TRUE(test::wait_until([&] { return volume->get_store()->get_compaction_damage().has_value(); }));
  for (int count = 0; count < 40; ++count) write_table(2, 10);
  volume.reset();
  const auto store = require_value(RocksDatabase::open(path.parent_path(), OpenMode::read_write, nullptr));
  auto written = std::async(std::launch::async, [&] {
    return store->write_batch({.mutations = {{"key", "value"}}, .metadata = "metadata"}, Durability::synced);
  });
  // A deadlocked store cannot be closed.
  SEQLINK_ASSERT(written.wait_for(std::chrono::seconds(60)) == std::future_status::ready);
  EXPECT_TRUE(written.get());
  EXPECT_TRUE(test::wait_until([&] { return store->get_compaction_damage().has_value(); }));
}

TEST_F(FileVerificationTest, ScanAndCompactionFailAtTheDamagedFirstBlockOfALaterTable) {
  const std::shared_ptr<Database> store = volume->get_store();
  // Tables that do not overlap share the last level.
  for (const std::string prefix : {"a", "b", "c"}) {
    const std::unique_ptr<BulkLoader> loader = store->create_bulk_loader();
    for (std::uint64_t index = 0; index < 20; ++index)
      require_value(loader->add_record(prefix + encode_integer(index), std::string(1000, prefix.front())));
    require_value(loader->finish_loading());
  }
  for (const auto& entry : fs::directory_iterator(directory / "db-2")) {
    if (entry.path().extension() == ".sst" && require_value(read_file(entry.path())).at(500) == 'b')
      flip_bits(entry.path(), 500, 1);
  }
  write_table(1, 10);
  EXPECT_TRUE(is_damage(store->create_snapshot()->scan_records("", [](auto, auto) { return true; })));

  for (int count = 0; count < 8; ++count) write_table(1, 10);
  EXPECT_TRUE(test::wait_until([&] { return store->get_compaction_damage().has_value(); }));
  EXPECT_TRUE(require_value(store->create_snapshot()->read_value("c" + encode_integer(0))));
}

TEST(VerificationThreadTest, NextVerificationAndDestructorCancelTheRunningOne) {
  std::array<std::promise<void>, 2> starts;
  std::atomic<int> cancelled_count = 0;
  {
    VerificationThread thread;
    for (std::promise<void>& start : starts) {
      const auto read_until_cancelled = [&start](const ReadPacer& pacer) -> Result<void> {
        start.set_value();
        while (true) SEQLINK_RETURN_IF_ERROR(pacer());
      };
      thread.start_verification(VerificationPriority::periodic, read_until_cancelled,
                                [&](const Result<void>& result) { cancelled_count += result ? 0 : 1; });
      start.get_future().wait();
    }
  }
  EXPECT_EQ(cancelled_count, 2);
}

}  // namespace
}  // namespace seqlink::monitor
