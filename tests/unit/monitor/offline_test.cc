#include "monitor/offline.h"

#include <fstream>
#include <sstream>

#include "common/file.h"
#include "support/monitor/memory_disk.h"
#include "unit/monitor/test_helpers.h"

namespace seqlink::monitor {
namespace {

const DiskOwner kOwner{"old-cluster", "monitor.0"};
const DiskOwner kNewOwner{"new-cluster", "monitor.0"};

Result<std::string> dump_to_string(Disk& disk, DumpDetail detail = DumpDetail::values) {
  std::ostringstream output;
  return dump_store(disk, detail, output).map([&] { return output.str(); });
}

class OfflineTest : public TemporaryDirectoryTest {
 protected:
  OfflineTest() {
    require_value(initialize_disk(disk, kOwner));
    store = require_value(Volume::open(disk, kOwner, OpenMode::read_write))->get_store();
    apply_request(*store, make_write(1, "ab", "\x01\xff"));
    apply_request(*store, make_write(2, "c", ""));
  }

  MemoryDisk disk;
  std::shared_ptr<Database> store;
};

TEST_F(OfflineTest, DumpHasDocumentedFormat) {
  EXPECT_THAT(
      require_value(dump_to_string(disk)),
      testing::MatchesRegex("seqlink-dump 1\ncluster_id old-cluster\napplied_index 2\napplied_term 1\n"
                            "key_count 4\ndigest [0-9a-f]{32}\nentry kv 6162 1 01ff\nentry kv 63 2 -\n"
                            "(entry retry [0-9a-f]+ 0 [0-9a-f]+\n){2}end\n"));
  EXPECT_THAT(require_value(dump_to_string(disk, DumpDetail::hashed_values)),
              HasSubstr("entry kv 63 2 0:2d06800538d394c2\n"));
  EXPECT_THAT(require_value(dump_to_string(disk, DumpDetail::summary)), testing::Not(HasSubstr("entry")));
}

TEST_F(OfflineTest, DumpAndBackupDetectRecordThatDigestLacks) {
  const std::string metadata = require_value(store->create_snapshot()->read_metadata());
  require_value(store->write_batch({{{"kstray", "12345678"}}, metadata}, Durability::synced));
  EXPECT_EQ(get_error_code(dump_to_string(disk)), ErrorCode::corrupt_data);
  EXPECT_EQ(get_error_code(write_backup(disk, directory / "backup")), ErrorCode::corrupt_data);
  EXPECT_TRUE(std::filesystem::is_empty(directory));
}

TEST_F(OfflineTest, IncompleteDiskIsNeitherDumpedNorTrusted) {
  MemoryDisk empty_disk;
  EXPECT_EQ(get_error_code(dump_to_string(empty_disk)), ErrorCode::not_found);
  require_value(Volume::create(empty_disk, kOwner));
  EXPECT_THAT(dump_to_string(empty_disk).error().message, HasSubstr("incomplete"));
  EXPECT_THAT(trust_disk(empty_disk, kOwner).error().message, HasSubstr("incomplete"));
}

TEST_F(OfflineTest, InitializationRefusesExistingDisk) {
  EXPECT_EQ(get_error_code(initialize_disk(disk, kOwner)), ErrorCode::already_exists);
}

TEST_F(OfflineTest, RestoreNeedsNewClusterAndReproducesStore) {
  require_value(write_backup(disk, directory / "backup"));
  MemoryDisk restored;
  EXPECT_EQ(get_error_code(restore_backup(restored, kOwner, directory / "backup")),
            ErrorCode::invalid_argument);
  require_value(restore_backup(restored, kNewOwner, directory / "backup"));
  restored.crash();
  std::string expected = require_value(dump_to_string(disk));
  expected.replace(expected.find("old"), 3, "new");
  EXPECT_EQ(require_value(dump_to_string(restored)), expected);
}

TEST_F(OfflineTest, RestoreRefusesEveryTruncationAndFlippedByte) {
  require_value(write_backup(disk, directory / "backup"));
  const std::string backup = require_value(read_file(directory / "backup"));
  for (std::size_t offset = 0; offset < backup.size(); ++offset) {
    std::string flipped = backup;
    flipped[offset] ^= 1;
    for (const std::string& contents : {backup.substr(0, offset), flipped}) {
      std::ofstream(directory / "damaged") << contents;
      MemoryDisk restored;
      ASSERT_EQ(get_error_code(restore_backup(restored, kNewOwner, directory / "damaged")),
                ErrorCode::corrupt_data)
          << offset;
      ASSERT_FALSE(restored.get_durable_image().superblock);
    }
  }
}

}  // namespace
}  // namespace seqlink::monitor
