#include "monitor/storage/write_marker_file.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "support/temporary_directory.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;

constexpr WriteMarker kMarker{.write_id = 7, .is_proof = true};

class WriteMarkerFileTest : public testing::Test {
 protected:
  WriteMarkerFileTest() { fs::create_directory(marker_directory); }
  ~WriteMarkerFileTest() override { fs::remove_all(marker_directory); }

  Result<WriteMarkerFile> open_file(std::string_view boot_id = "boot") {
    return WriteMarkerFile::open(owner, path, marker_directory, boot_id);
  }
  WriteMarker load_marker(std::string_view boot_id = "boot") {
    return open_file(boot_id).value().get_initial_marker();
  }
  fs::path write_format_1_marker(const std::string& suffix) {
    const std::string canonical_path = canonical(path);
    fs::path result =
        marker_directory / fmt::format("seqlink-write-marker-1-{:016x}", compute_checksum(canonical_path));
    EXPECT_TRUE(write_file_atomically(result, '\7' + std::string(7, '\0') + canonical_path + suffix, 0600));
    return result;
  }

  test::TemporaryDirectory directory;
  fs::path path = directory.get_path();
  fs::path marker_directory = kWriteMarkerDirectory / path.filename().concat("-markers");
  DiskOwner owner{"cluster", "monitor.0"};
  fs::path marker_path = WriteMarkerFile::get_path(owner, marker_directory);
};

TEST_F(WriteMarkerFileTest, BelongsToTheMonitorAtAnyPath) {
  ASSERT_TRUE(open_file().value().store_marker(kMarker));
  path /= "moved";
  EXPECT_EQ(load_marker(), kMarker);
  owner.monitor_name = "monitor.1";
  EXPECT_EQ(load_marker(), WriteMarker{});
  owner = {"other cluster", "monitor.0"};
  EXPECT_EQ(load_marker(), WriteMarker{});
}

TEST_F(WriteMarkerFileTest, SecondProcessReadsNoProofAndWritesOnlyAfterTheFirstHasEnded) {
  std::optional first = open_file().value();
  ASSERT_TRUE(first->store_marker(kMarker));
  std::optional second = open_file().value();
  EXPECT_EQ(second->get_initial_marker(), (WriteMarker{7, false}));
  ASSERT_TRUE(second->store_marker({8, true}));
  EXPECT_EQ(load_marker().write_id, 7);
  first.reset();
  ASSERT_TRUE(second->store_marker({9, true, {3}}));
  second.reset();
  EXPECT_EQ(load_marker(), (WriteMarker{9, true, {3}}));
}

TEST_F(WriteMarkerFileTest, RefusesAFileThatOtherUsersCanWrite) {
  ASSERT_TRUE(open_file());
  fs::permissions(marker_path, fs::perms::others_write, fs::perm_options::add);
  EXPECT_EQ(open_file().error().code, ErrorCode::permission_denied);
}

TEST_F(WriteMarkerFileTest, DeletesOnlyTheOldestMarkersOfMissingDirectories) {
  const auto get_marker_path = [&](std::size_t index) {
    return WriteMarkerFile::get_path({std::to_string(index), "monitor.0"}, marker_directory);
  };
  fs::create_directory(path / "0");
  constexpr std::size_t kMarkerCount = WriteMarkerFile::kMaxOrphanedMarkerCount + 2;
  for (std::size_t index = 0; index < kMarkerCount; ++index) {
    const std::string name = std::to_string(index);
    EXPECT_TRUE(WriteMarkerFile::open({name, "monitor.0"}, path / name, marker_directory));
    fs::last_write_time(get_marker_path(index),
                        fs::file_time_type::clock::now() - std::chrono::hours(kMarkerCount - index));
  }
  for (std::size_t index = 0; index < kMarkerCount; ++index)
    EXPECT_EQ(fs::exists(get_marker_path(index)), index != 1) << index;
}

TEST_F(WriteMarkerFileTest, DiscardsTheMarkerOfAnotherBoot) {
  ASSERT_TRUE(open_file().value().store_marker(kMarker));
  EXPECT_EQ(load_marker(), kMarker);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(load_marker("next boot"), WriteMarker{});
  EXPECT_FALSE(open_file(""));
}

TEST_F(WriteMarkerFileTest, TakesOverAFormat1MarkerWithOrWithoutABootId) {
  for (const std::string& suffix : {std::string(), '\0' + std::string("boot")}) {
    write_format_1_marker(suffix);
    for (int count = 0; count < 2; ++count) EXPECT_EQ(load_marker(), kMarker);
    fs::remove(marker_path);
  }
}

TEST_F(WriteMarkerFileTest, Format1MarkerShowsALaterWriteOnceTheDiskHasOne) {
  const fs::path format_1_path = write_format_1_marker("");
  WriteMarkerFile file = open_file().value();
  ASSERT_TRUE(file.store_marker(kMarker));
  EXPECT_EQ(read_file(format_1_path).value().front(), 7);
  ASSERT_TRUE(file.store_marker({100, true}));
  EXPECT_EQ(read_file(format_1_path).value().front(), 99);
}

TEST_F(WriteMarkerFileTest, DiscardsAFormat1MarkerOfAnotherBoot) {
  write_format_1_marker('\0' + std::string("earlier boot"));
  EXPECT_EQ(load_marker(), WriteMarker{});
}

TEST_F(WriteMarkerFileTest, RefusesADirectoryOnADisk) {
  struct statfs status{};
  ASSERT_EQ(::statfs(path.c_str(), &status), 0);
  if (status.f_type == TMPFS_MAGIC) GTEST_SKIP() << path << " is on a tmpfs";
  EXPECT_THAT(WriteMarkerFile::open(owner, path, path).error().message, testing::HasSubstr("not on a tmpfs"));
}

TEST_F(WriteMarkerFileTest, WritesADeletedMarkerAgain) {
  {
    WriteMarkerFile file = open_file().value();
    ASSERT_TRUE(fs::remove(marker_path));
    ASSERT_TRUE(file.store_marker(kMarker));
    EXPECT_FALSE(load_marker().is_proof);
  }
  EXPECT_EQ(load_marker(), kMarker);
}

TEST(WriteMarkerTest, LogLacksOnlyLaterAndSkippedWrites) {
  constexpr std::uint64_t kBase = std::uint64_t{1} << 60;
  const consensus::LogMetadata metadata{.write_id = kBase + 100, .previous_write_id = kBase};
  for (const std::uint64_t write_id : {std::uint64_t{0}, kBase - 1, kBase, kBase + 100, 2 * kBase})
    EXPECT_FALSE(lacks_write(metadata, write_id)) << write_id;
  for (const std::uint64_t write_id : {kBase + 1, kBase + 99, kBase + 101, kBase + (std::uint64_t{1} << 43)})
    EXPECT_TRUE(lacks_write(metadata, write_id)) << write_id;
}

}  // namespace
}  // namespace seqlink::monitor
