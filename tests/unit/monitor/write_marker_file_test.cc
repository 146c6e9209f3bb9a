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

TEST_F(WriteMarkerFileTest, DeletesTheMarkerOfADeletedDirectory) {
  fs::create_directory(path / "deleted");
  ASSERT_TRUE(WriteMarkerFile::open(path / "deleted"));
  fs::remove(path / "deleted");
  ASSERT_TRUE(WriteMarkerFile::open(path));
  EXPECT_FALSE(fs::exists(WriteMarkerFile::get_path(path / "deleted")));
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
