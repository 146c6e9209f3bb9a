#include "monitor/storage/data_directory.h"

#include <gmock/gmock.h>

#include "common/file.h"
#include "monitor/offline/offline.h"
#include "monitor/storage/checksummed_proto.h"
#include "monitor/storage/rocksdb_disk.h"
#include "support/monitor/volume_directory.h"
#include "support/temporary_directory.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;
using Files = std::map<fs::path, std::string>;

Files read_files(const fs::path& directory) {
  Files files;
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file()) files[entry.path().lexically_relative(directory)] = read_file(entry).value();
  }
  return files;
}

class DataDirectoryTest : public testing::Test {
 protected:
  DataDirectoryTest() { EXPECT_TRUE(create_seed(data_directory)); }

  Result<void> create_seed(const fs::path& directory) const {
    return create_seed_file(directory, [this](Disk& disk) { return initialize_disk(disk, owner); });
  }

  void run_monitor(const fs::path& directory, const std::function<void()>& while_running = [] {}) const {
    const std::unique_ptr<Disk> disk = open_data_directory(directory, OpenMode::create, owner).value();
    const std::unique_ptr<Volume> volume = Volume::open(*disk, owner, OpenMode::read_write).value();
    while_running();
  }

  static void copy_files(const fs::path& source, const fs::path& destination) {
    fs::copy(source, destination, fs::copy_options::recursive | fs::copy_options::overwrite_existing);
  }

  void expect_refusal(ErrorCode code, const std::string& text) const {
    const Files expected_files = read_files(data_directory);
    const auto disk = open_data_directory(data_directory, OpenMode::create, owner);
    ASSERT_FALSE(disk);
    EXPECT_EQ(disk.error().code, code);
    EXPECT_THAT(disk.error().message, testing::HasSubstr(text));
    EXPECT_TRUE(read_files(data_directory) == expected_files);
  }

  test::TemporaryDirectory temporary_directory;
  const fs::path data_directory = temporary_directory.get_path() / "data";
  const fs::path copy_directory = temporary_directory.get_path() / "copy";
  DiskOwner owner{"cluster", "monitor.0"};
};

TEST_F(DataDirectoryTest, ReadingASeedLeavesItUnchanged) {
  const Files expected_files = read_files(data_directory);
  EXPECT_THAT(expected_files, testing::ElementsAre(testing::Key("disk.lock"), testing::Key("seed")));
  EXPECT_TRUE(Volume::open(*open_data_directory(data_directory, OpenMode::read_only).value(), owner,
                           OpenMode::read_only));
  EXPECT_EQ(read_files(data_directory), expected_files);
}

TEST_F(DataDirectoryTest, RefusesEveryTruncatedSeed) {
  for (std::uintmax_t size = fs::file_size(data_directory / "seed"); size > 0; --size) {
    fs::resize_file(data_directory / "seed", size - 1);
    expect_refusal(ErrorCode::corrupt_data, "copy it again");
  }
}

TEST_F(DataDirectoryTest, RefusesTheSeedOfAnotherMonitor) {
  owner.monitor_name = "monitor.1";
  expect_refusal(ErrorCode::invalid_argument, "belongs to monitor.0");
}

TEST_F(DataDirectoryTest, InitializationRefusesASeedAndAVolume) {
  EXPECT_EQ(create_seed(data_directory).error().code, ErrorCode::already_exists);
  run_monitor(data_directory);
  EXPECT_EQ(create_seed(data_directory).error().code, ErrorCode::already_exists);
}

TEST_F(DataDirectoryTest, DiskIsEmptyAfterItsVolumeWasDeleted) {
  run_monitor(data_directory);
  fs::remove_all(find_volume(data_directory));
  EXPECT_EQ(open_data_directory(data_directory, OpenMode::create).value()->read_superblock().value(),
            std::nullopt);
}

TEST_F(DataDirectoryTest, RefusesTwoCopiesThatHaveBothRun) {
  run_monitor(data_directory);
  copy_files(data_directory, copy_directory);
  run_monitor(data_directory);
  run_monitor(copy_directory);
  const fs::path volume = find_volume(data_directory);
  const Files expected_files = read_files(volume);
  copy_files(copy_directory, data_directory);
  EXPECT_TRUE(read_files(volume) == expected_files);
  expect_refusal(ErrorCode::already_exists, volume.filename());
  fs::remove_all(volume);
  run_monitor(data_directory);
}

TEST_F(DataDirectoryTest, LaterStateWinsWhenItIsCopiedOverAnEarlierOne) {
  run_monitor(data_directory);
  copy_files(data_directory, copy_directory);
  run_monitor(copy_directory);
  ASSERT_TRUE(write_file_atomically(find_volume(copy_directory) / "later", ""));
  copy_files(copy_directory, data_directory);
  run_monitor(data_directory);
  EXPECT_TRUE(fs::exists(find_volume(data_directory) / "later"));
}

TEST_F(DataDirectoryTest, RefusesASecondProcessAlsoAfterTheLockFileWasReplaced) {
  run_monitor(data_directory, [this] {
    EXPECT_EQ(open_data_directory(data_directory, OpenMode::read_only).error().code, ErrorCode::unavailable);
    const fs::path volume = find_volume(data_directory);
    fs::remove(data_directory / "disk.lock");
    EXPECT_EQ(open_data_directory(data_directory, OpenMode::create).error().code, ErrorCode::unavailable);
    EXPECT_EQ(find_volume(data_directory), volume);
  });
}

// A directory of format 5 into which the files of `init` or `restore` were copied.
class MixedFlatDiskTest : public DataDirectoryTest {
 protected:
  MixedFlatDiskTest() {
    fs::remove(data_directory / "seed");
    EXPECT_TRUE(initialize_disk(*disk, owner));
    superblock = Volume::read_owned_superblock(*disk, owner).value();
    superblock.set_version(5);
    superblock.set_is_first_volume(true);
  }

  std::unique_ptr<Disk> disk = make_rocksdb_disk(data_directory);
  proto::Superblock superblock;
};

TEST_F(MixedFlatDiskTest, UnusedSuperblockBesideAUsedLogIsLeftToTheEarlierRelease) {
  ASSERT_TRUE(disk->open_log({1}, OpenMode::read_write).value()->write_log({.metadata = {.write_id = 1}}));
  superblock.set_is_unused(true);
  ASSERT_TRUE(disk->write_superblock(encode_checksummed_proto(superblock)));
  expect_refusal(ErrorCode::already_exists, "start release 0.4.0 once");
}

TEST_F(MixedFlatDiskTest, DatabasesOfAnEarlierMonitorAreKept) {
  superblock.set_log_database(100);
  superblock.set_store_database(101);
  for (const bool is_unused : {false, true}) {
    superblock.set_is_unused(is_unused);
    ASSERT_TRUE(disk->write_superblock(encode_checksummed_proto(superblock)));
    expect_refusal(ErrorCode::already_exists, "except db-100 and db-101");
  }
}

TEST_F(DataDirectoryTest, AcceptsAPathWithATrailingSlash) {
  for (int count = 0; count < 2; ++count) run_monitor(data_directory / "");
  EXPECT_TRUE(fs::exists(find_volume(data_directory) / "db-1"));
}

}  // namespace
}  // namespace seqlink::monitor
