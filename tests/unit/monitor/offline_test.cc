#include "monitor/offline/offline.h"

#include <fstream>
#include <regex>
#include <sstream>

#include "common/file.h"
#include "monitor/offline/archive_commands.h"
#include "monitor/offline/backup.h"
#include "monitor/storage/last_batch_file.h"
#include "monitor/storage/rocksdb_disk.h"
#include "support/monitor/memory_disk.h"
#include "unit/monitor/test_helpers.h"

namespace seqlink::monitor {
namespace {

const DiskOwner kOwner{"old-cluster", "monitor.0"};
const DiskOwner kNewOwner{"new-cluster", "monitor.0"};

Result<std::string> dump_to_string(Disk& disk, DumpDetail detail = DumpDetail::values) {
  std::ostringstream output;
  return dump_store(disk, detail, output).map([&](const LogSuffix&) { return output.str(); });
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
  EXPECT_THAT(require_value(dump_to_string(disk)),
              testing::MatchesRegex(
                  "seqlink-dump 1\ncluster_id old-cluster\napplied_index 2\napplied_term 1\nversion 2\n"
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
  MemoryDisk disk_without_superblock;
  require_value(disk_without_superblock.open_database({2}, OpenMode::create));
  EXPECT_EQ(get_error_code(initialize_disk(disk_without_superblock, kOwner)), ErrorCode::already_exists);
}

TEST_F(OfflineTest, RestoreNeedsNewClusterAndReproducesStore) {
  require_value(write_backup(disk, directory / "backup"));
  MemoryDisk restored;
  EXPECT_EQ(get_error_code(restore_backup(restored, kOwner, directory / "backup")),
            ErrorCode::invalid_argument);
  EXPECT_THAT(
      restore_backup(restored, kNewOwner, directory / "backup", {consensus::WallTime(std::chrono::hours(1))})
          .error()
          .message,
      HasSubstr("clock"));
  const consensus::WallTime time(std::chrono::seconds(1'800'000'000));
  const StoreState state = require_value(restore_backup(restored, kNewOwner, directory / "backup", {time}));
  EXPECT_EQ(state.applied.index.value, 1'800'000'000'000'000);
  MemoryDisk other_disk;
  EXPECT_EQ(require_value(restore_backup(other_disk, kNewOwner, directory / "backup", {time})), state);
  restored.crash();
  const auto list_entries_without_map = [](Disk& source) {
    const std::string dump = require_value(dump_to_string(source));
    return std::regex_replace(dump.substr(dump.find("entry ")), std::regex("entry map .*\n"), "");
  };
  EXPECT_EQ(list_entries_without_map(restored), list_entries_without_map(disk));
}

TEST_F(OfflineTest, RestoresExceedOneWhoseClockWasAhead) {
  const consensus::WallTime time(std::chrono::seconds(1'800'000'000));
  const auto restore_version = [&](Disk&& target, const char* name, const RestoreOptions& options) {
    return require_value(restore_backup(target, {"third-cluster", "monitor.0"}, directory / name, options))
        .get_version();
  };
  require_value(write_backup(disk, directory / "first"));
  MemoryDisk ahead;
  const std::uint64_t ahead_version =
      require_value(restore_backup(ahead, kNewOwner, directory / "first", {time + std::chrono::days(1)}))
          .get_version();
  require_value(write_backup(ahead, directory / "second"));
  const std::uint64_t version = restore_version(MemoryDisk(), "second", {time});
  EXPECT_GT(version, ahead_version + 1'000'000'000'000);
  EXPECT_GT(restore_version(MemoryDisk(), "second", {time + std::chrono::seconds(1)}), version);
  EXPECT_EQ(restore_version(MemoryDisk(), "first", {time, ahead_version + 5}), ahead_version + 5);
}

TEST_F(OfflineTest, RestoresOfAHistoryThatHasJustStartedIssueRisingVersions) {
  const consensus::WallTime time(std::chrono::seconds(1'800'000'000));
  require_value(write_backup(disk, directory / "first"));
  MemoryDisk ahead;
  require_value(restore_backup(ahead, kNewOwner, directory / "first", {time}));
  require_value(write_backup(ahead, directory / "second"));
  const auto restore_version = [&](std::chrono::milliseconds offset) {
    MemoryDisk target;
    return require_value(
               restore_backup(target, {"third-cluster", "monitor.0"}, directory / "second", {time + offset}))
        .get_version();
  };
  const std::uint64_t first_version = restore_version(std::chrono::milliseconds(-10));
  EXPECT_GT(first_version, 1'800'000'000'000'000);
  EXPECT_LT(first_version, restore_version(std::chrono::seconds(3)));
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
      ASSERT_THAT(require_value(restored.list_databases()), testing::IsEmpty());
    }
  }
}

// A disk as SIGKILL leaves it: two entries are flushed, three more are applied, and the last is only in the
// log.
class KilledDiskTest : public TemporaryDirectoryTest {
 protected:
  void SetUp() override {
    TemporaryDirectoryTest::SetUp();
    disk = require_value(open_rocksdb_disk(directory, OpenMode::create));
    require_value(initialize_disk(*disk, kOwner));
    const auto volume = require_value(Volume::open(*disk, kOwner, OpenMode::read_write));
    consensus::LogMetadata metadata = require_value(volume->get_log().read_metadata());
    metadata.term = {1};
    for (const auto& request :
         {make_write(1, "b", "1"), make_write(2, "c", "2"), make_write(3, "a", "3"),
          make_write(4, "b", std::nullopt), make_write(5, "d", "5"), make_write(6, "c", "6")}) {
      const Payload command = encode_command(CommandKind::write, request.SerializeAsString());
      metadata.last_index = {request.request_number()};
      require_value(volume->get_log().write_log(
          {.entries = {{{1}, metadata.last_index, command}}, .metadata = metadata}));
      if (request.request_number() <= 5) apply_command(*volume->get_store(), command);
      if (request.request_number() <= 2) require_value(volume->get_store()->sync_writes());
    }
  }

  // Returns the dump's lines for keys, after a backup and a restore.
  std::string list_restored_keys(std::optional<ReplayLimit> limit) {
    suffix = require_value(write_backup(*disk, directory / "backup", limit)).suffix;
    MemoryDisk restored;
    require_value(restore_backup(restored, kNewOwner, directory / "backup"));
    std::istringstream dump(require_value(dump_to_string(restored)));
    std::string keys;
    for (std::string line; std::getline(dump, line);) {
      if (line.starts_with("entry kv ")) keys += line.substr(9) + ";";
    }
    return keys;
  }

  std::unique_ptr<Disk> disk;
  LogSuffix suffix;
};

TEST_F(KilledDiskTest, BackupHoldsTheWholeLogAndStatesWhatMayBeUncommitted) {
  EXPECT_EQ(list_restored_keys(ReplayLimit::committed), "61 3 33;63 2 32;64 5 35;");
  EXPECT_THAT(describe_log_suffix(suffix, ""), HasSubstr("Log entries 6 to 6 hold 1 changes"));
  EXPECT_EQ(list_restored_keys(std::nullopt), "61 3 33;63 6 36;64 5 35;");
  EXPECT_THAT(require_value(dump_to_string(*disk)), HasSubstr("applied_index 5\n"));
}

TEST_F(KilledDiskTest, BackupHoldsEveryAppliedEntryIfTheAppliedIndexIsLost) {
  std::ofstream(directory / "db-2/LAST_BATCH") << "torn";
  EXPECT_EQ(list_restored_keys(std::nullopt), "61 3 33;63 6 36;64 5 35;");
  EXPECT_EQ(list_restored_keys(ReplayLimit::committed), "62 1 31;63 2 32;");
  EXPECT_EQ(suffix.command_count, 4);
}

TEST_F(KilledDiskTest, BackupOmitsEntriesThatALaterLeaderMayHaveReplaced) {
  LastBatchFile file;
  require_value(file.open_file(directory / "db-2"));
  require_value(file.record_batch(encode_store_state({.applied = {{2}, {6}}}).SerializeAsString()));
  EXPECT_EQ(get_error_code(write_backup(*disk, directory / "backup")), ErrorCode::outcome_unknown);
  EXPECT_EQ(list_restored_keys(ReplayLimit::committed), "62 1 31;63 2 32;");
}

TEST_F(KilledDiskTest, ReinstateMakesAnArchiveLiveButNoVoter) {
  EXPECT_EQ(get_error_code(reinstate_disk(*disk)), ErrorCode::not_found);
  const StoreState expected =
      require_value(write_backup(*disk, directory / "backup", ReplayLimit::whole_log)).state;

  require_value(Volume::create(*disk, kOwner));
  EXPECT_EQ(get_error_code(dump_to_string(*disk)), ErrorCode::not_found);
  EXPECT_EQ(require_value(reinstate_disk(*disk)), expected);
  EXPECT_THAT(dump_to_string(*disk).error().message, HasSubstr("may lack confirmed writes"));
}

TEST_F(KilledDiskTest, DumpDetectsAFlippedBitInEveryTable) {
  int table_count = 0;
  for (const auto& file : std::vector(std::filesystem::directory_iterator(directory / "db-2"), {})) {
    if (file.path().extension() != ".sst") continue;
    ++table_count;
    std::string contents = require_value(read_file(file));
    for (const auto expected_code : {std::optional(ErrorCode::corrupt_data), std::optional<ErrorCode>()}) {
      contents[20] ^= 1;
      require_value(write_file_atomically(file, contents));
      EXPECT_EQ(get_error_code(dump_to_string(*disk, DumpDetail::summary)), expected_code) << file;
    }
  }
  EXPECT_EQ(table_count, 2);
}

}  // namespace
}  // namespace seqlink::monitor
