#include "monitor/storage/write_marker_file.h"

#include <gtest/gtest.h>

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

}  // namespace
}  // namespace seqlink::monitor
