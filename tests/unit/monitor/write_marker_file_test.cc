#include "monitor/storage/write_marker_file.h"

#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include "support/temporary_directory.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;

class WriteMarkerFileTest : public testing::Test {
 protected:
  ~WriteMarkerFileTest() override { fs::remove(WriteMarkerFile::get_path(path)); }

  test::TemporaryDirectory directory;
  fs::path path = directory.get_path();
};

TEST_F(WriteMarkerFileTest, KeepsTheMarkerForOneOwnerAtATime) {
  {
    WriteMarkerFile file = WriteMarkerFile::open(path).value();
    EXPECT_EQ(file.load_marker(), 0);
    ASSERT_TRUE(file.store_marker(7));
    EXPECT_FALSE(WriteMarkerFile::open(path));
  }
  EXPECT_EQ(WriteMarkerFile::open(path).value().load_marker(), 7);
}

TEST_F(WriteMarkerFileTest, RefusesAFileThatOtherUsersCanWrite) {
  ASSERT_TRUE(WriteMarkerFile::open(path));
  fs::permissions(WriteMarkerFile::get_path(path), fs::perms::others_write, fs::perm_options::add);
  EXPECT_EQ(WriteMarkerFile::open(path).error().code, ErrorCode::permission_denied);
}

TEST_F(WriteMarkerFileTest, DeletesOnlyTheOldestMarkersOfMissingDirectories) {
  const fs::path marker_directory = kWriteMarkerDirectory / path.filename().concat("-markers");
  fs::create_directory(marker_directory);
  const auto get_marker_path = [&](std::size_t index) {
    return WriteMarkerFile::get_path(path / std::to_string(index), marker_directory);
  };
  fs::create_directory(path / "0");
  constexpr std::size_t kMarkerCount = WriteMarkerFile::kMaxOrphanedMarkerCount + 2;
  for (std::size_t index = 0; index < kMarkerCount; ++index) {
    EXPECT_TRUE(WriteMarkerFile::open(path / std::to_string(index), marker_directory));
    fs::last_write_time(get_marker_path(index),
                        fs::file_time_type::clock::now() - std::chrono::hours(kMarkerCount - index));
  }
  for (std::size_t index = 0; index < kMarkerCount; ++index)
    EXPECT_EQ(fs::exists(get_marker_path(index)), index != 1) << index;
  fs::remove_all(marker_directory);
}

TEST_F(WriteMarkerFileTest, DiscardsTheMarkerOfAnotherBoot) {
  ASSERT_TRUE(WriteMarkerFile::open(path, kWriteMarkerDirectory, "boot 1").value().store_marker(7));
  EXPECT_EQ(WriteMarkerFile::open(path, kWriteMarkerDirectory, "boot 1").value().load_marker(), 7);
  for (int start_count = 0; start_count < 2; ++start_count)
    EXPECT_EQ(WriteMarkerFile::open(path, kWriteMarkerDirectory, "boot 2").value().load_marker(), 0);
  EXPECT_FALSE(WriteMarkerFile::open(path, kWriteMarkerDirectory, ""));
}

TEST_F(WriteMarkerFileTest, AcceptsTheFormatWithoutABootId) {
  ASSERT_TRUE(WriteMarkerFile::open(path).value().store_marker(7));
  fs::resize_file(WriteMarkerFile::get_path(path), sizeof(std::uint64_t) + canonical(path).native().size());
  EXPECT_EQ(WriteMarkerFile::open(path).value().load_marker(), 7);
}

TEST_F(WriteMarkerFileTest, RefusesADirectoryOnADisk) {
  struct statfs status{};
  ASSERT_EQ(::statfs(path.c_str(), &status), 0);
  if (status.f_type == TMPFS_MAGIC) GTEST_SKIP() << path << " is on a tmpfs";
  EXPECT_THAT(WriteMarkerFile::open(path, path).error().message, testing::HasSubstr("not on a tmpfs"));
  EXPECT_TRUE(fs::is_empty(path));
}

TEST_F(WriteMarkerFileTest, WritesADeletedMarkerAgain) {
  {
    WriteMarkerFile file = WriteMarkerFile::open(path).value();
    ASSERT_TRUE(fs::remove(WriteMarkerFile::get_path(path)));
    ASSERT_TRUE(file.store_marker(8));
    EXPECT_FALSE(WriteMarkerFile::open(path));
  }
  EXPECT_EQ(WriteMarkerFile::open(path).value().load_marker(), 8);
}

}  // namespace
}  // namespace seqlink::monitor
