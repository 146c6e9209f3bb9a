// What a start and a backup make of lost writes and interrupted replays, on real files.
#include <gtest/gtest-spi.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <fstream>
#include <sstream>
#include <thread>

#include "common/file.h"
#include "monitor/offline/backup.h"
#include "monitor/offline/offline.h"
#include "monitor/storage/log_record.h"
#include "monitor/storage/progress_file.h"
#include "monitor/storage/rocksdb_disk.h"
#include "monitor/storage/segment_log.h"
#include "monitor/storage/write_marker_file.h"
#include "unit/monitor/admin_commands.h"
#include "unit/monitor/test_helpers.h"

namespace {

// The first page of this file cannot be read.
std::atomic<ino_t> unreadable_inode = 0;
// If set, that page is readable again once this path exists.
std::atomic<const char*> healing_path = nullptr;

}  // namespace

// Replaces the C library's function, also for RocksDB.
extern "C" ssize_t pread(int fd, void* buffer, std::size_t byte_count,
                         off_t offset) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  if (healing_path != nullptr && ::access(healing_path, F_OK) == 0) unreadable_inode = 0;
  if (struct stat status{}; unreadable_inode != 0 && offset < 4096 && ::fstat(fd, &status) == 0 &&
                            status.st_ino == unreadable_inode) {
    errno = EIO;
    return -1;
  }
  return ::syscall(SYS_pread64, fd, buffer, byte_count, offset);
}

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;

const DiskOwner kOwner{"cluster", "monitor.0"};

class DiskRecoveryTest : public TemporaryDirectoryTest {
 protected:
  void SetUp() override {
    TemporaryDirectoryTest::SetUp();
    disk = require_value(open_rocksdb_disk(directory, OpenMode::create));
    require_value(initialize_disk(*disk, kOwner));
    restart_volume();
    metadata = require_value(volume->get_log().read_metadata());
    metadata.term = {1};
  }
  void TearDown() override {
    volume.reset();
    TemporaryDirectoryTest::TearDown();
  }

  // As after SIGKILL. The next write starts a segment.
  void restart_volume() {
    volume.reset();
    volume = require_value(Volume::open(*disk, kOwner, OpenMode::read_write));
  }

  static Payload make_command(std::uint64_t index) {
    return encode_command(CommandKind::write,
                          make_write(index, std::to_string(index), "").SerializeAsString());
  }

  void write_log_through(std::uint64_t last_index, std::uint64_t settled_index = 0) {
    consensus::LogWrite write;
    while (metadata.last_index.value < last_index) {
      metadata.last_index = metadata.last_index.get_next();
      write.entries.push_back({metadata.term, metadata.last_index, make_command(metadata.last_index.value)});
    }
    metadata.settled_index = consensus::LogIndex{settled_index};
    write.metadata = metadata;
    require_value(volume->get_log().write_log(write));
  }

  void apply_through(std::uint64_t last_index) {
    Database& store = *volume->get_store();
    const std::uint64_t applied_index =
        require_value(read_store_state(*store.create_snapshot())).applied.index.value;
    for (std::uint64_t index = applied_index + 1; index <= last_index; ++index)
      apply_command(store, make_command(index));
  }

  void flush_through(std::uint64_t last_index) {
    apply_through(last_index);
    require_value(volume->get_store()->sync_writes());
  }

  // Leaves a write with the entries up to `last_index` out of the sequence.
  void lose_write(std::uint64_t last_index) {
    restart_volume();
    write_log_through(last_index);
    restart_volume();
    lost_path = list_segments().back();
  }

  [[nodiscard]] std::vector<fs::path> list_segments() const {
    std::vector<fs::path> paths(fs::directory_iterator(directory / "db-1"), {});
    std::erase_if(paths, [](const fs::path& path) { return path.extension() != ".log"; });
    std::ranges::sort(paths);
    return paths;
  }

  // Returns the applied index of the backup.
  Result<std::uint64_t> take_backup(std::optional<ReplayLimit> limit = std::nullopt) {
    volume.reset();
    if (!lost_path.empty()) fs::remove(lost_path);
    return write_backup(*disk, directory / "backup", limit).map([](const BackupSummary& summary) {
      return summary.state.applied.index.value;
    });
  }

  std::unique_ptr<Disk> disk;
  std::unique_ptr<Volume> volume;
  consensus::LogMetadata metadata;
  fs::path lost_path;
};

TEST_F(DiskRecoveryTest, DumpReportsTheDamagedSegmentThatABackupSkipsAndAStartRepairs) {
  write_log_through(2);
  const fs::path damaged_path = list_segments().back();
  flush_through(2);
  restart_volume();
  write_log_through(3, 2);
  flush_through(3);
  std::string contents = require_value(read_file(damaged_path));
  contents.at(contents.find(make_write(2, "2", "").SerializeAsString())) ^= 1;
  require_value(write_file_atomically(damaged_path, contents));
  EXPECT_EQ(require_value(take_backup()), 3U);
  std::ostringstream output;
  const Result<LogSuffix> result = dump_store(*disk, DumpDetail::summary, output);
  ASSERT_FALSE(result);
  EXPECT_NE(result.error().message.find("checksum mismatch"), std::string::npos);
  restart_volume();
  EXPECT_EQ(require_value(take_backup()), 3U);
  EXPECT_TRUE(dump_store(*disk, DumpDetail::summary, output));
}

TEST_F(DiskRecoveryTest, GapIsHarmlessExactlyIfTheStoreHoldsItsEntries) {
  write_log_through(2);
  lose_write(4);
  write_log_through(8, 8);
  const std::string lost_segment = require_value(read_file(lost_path));
  for (std::uint64_t flushed_index = 1; flushed_index <= 9; ++flushed_index) {
    require_value(write_file_atomically(lost_path, lost_segment));
    restart_volume();
    flush_through(flushed_index);
    if (flushed_index < 4) {
      EXPECT_EQ(get_error_code(take_backup()), ErrorCode::corrupt_data) << flushed_index;
    } else {
      EXPECT_EQ(require_value(take_backup()), std::max<std::uint64_t>(flushed_index, 8)) << flushed_index;
    }
  }
}

TEST_F(DiskRecoveryTest, LostWriteWithoutEntriesKeepsTheSettledOnes) {
  write_log_through(3, 3);
  lose_write(3);
  write_log_through(5, 5);
  EXPECT_EQ(require_value(take_backup()), 5);
}

// The old file stands for pages that no fdatasync will write.
TEST_F(DiskRecoveryTest, StartCopiesAWriteWithoutASealToANewFile) {
  write_log_through(3, 3);
  const fs::path path = list_segments().back();
  fs::create_hard_link(path, directory / "original");
  restart_volume();
  ASSERT_TRUE(fs::equivalent(path, directory / "original"));

  fs::resize_file(path, require_value(read_file(path)).rfind("SQLG"));
  restart_volume();
  fs::resize_file(directory / "original", 0);
  EXPECT_EQ(require_value(take_backup()), 3);
}

TEST_F(DiskRecoveryTest, BackupAfterAnInterruptedReplayHoldsEveryAppliedEntry) {
  write_log_through(6);
  apply_through(5);
  restart_volume();
  apply_through(2);
  EXPECT_EQ(require_value(take_backup(ReplayLimit::committed)), 5);
}

TEST_F(DiskRecoveryTest, BackupHoldsTheWholeLogAlthoughLastBatchIsOutdated) {
  write_log_through(6);
  apply_through(2);
  const std::string outdated_record = require_value(read_file(directory / "db-2/LAST_BATCH"));
  apply_through(5);
  volume.reset();
  for (const std::string& record : {outdated_record, std::string("torn")}) {
    std::ofstream(directory / "db-2/LAST_BATCH") << record;
    EXPECT_EQ(require_value(take_backup()), 6);
  }
}

TEST_F(DiskRecoveryTest, BackupHoldsEverySettledEntry) {
  write_log_through(6, 4);
  apply_through(2);
  EXPECT_EQ(require_value(take_backup(ReplayLimit::committed)), 4);
}

TEST_F(DiskRecoveryTest, BackupFailsIfTheLogLacksAppliedEntries) {
  write_log_through(3);
  apply_through(5);
  EXPECT_EQ(get_error_code(take_backup()), ErrorCode::outcome_unknown);
  restart_volume();
  apply_through(3);
  EXPECT_THAT(take_backup().error().message, HasSubstr("had applied the entries 4 to 5"));
  EXPECT_EQ(require_value(take_backup(ReplayLimit::committed)), 3);
}

TEST_F(DiskRecoveryTest, BackupReportsAConflictOfHistories) {
  require_value(volume->mark_diverged("reason"));
  volume.reset();
  EXPECT_EQ(require_value(write_backup(*disk, directory / "backup")).divergence, "reason");
}

TEST_F(DiskRecoveryTest, WriterThatFailsOrIsOvertakenPublishesNoUnfinishedFile) {
  const fs::path path = directory / "backup";
  const auto write_interleaved = [&](const ByteSink& write_bytes) {
    require_value(write_bytes("first half, "));
    EXPECT_EQ(require_value(take_backup()), 0);
    const std::string backup = require_value(read_file(path));
    const auto fail_midway = [](const ByteSink& sink) {
      return sink("unfinished").and_then([]() -> Result<void> {
        return make_error(ErrorCode::io_error, "full");
      });
    };
    EXPECT_FALSE(stream_file_atomically(path, fail_midway, 0600));
    EXPECT_EQ(require_value(read_file(path)), backup);
    return write_bytes("second half");
  };
  // Stands for the unfinished output of another backup.
  std::ofstream(directory / "backup.partial") << "other";
  require_value(stream_file_atomically(path, write_interleaved, 0600));
  EXPECT_EQ(require_value(read_file(path)), "first half, second half");
  EXPECT_EQ(require_value(read_file(directory / "backup.partial")), "other");
}

TEST_F(DiskRecoveryTest, SegmentOfAnEarlierFormatCannotFollowAnUpgradedOne) {
  const auto write_earlier_segment = [&](std::uint64_t number) {
    std::string contents;
    encode_log_write({.metadata = metadata}, number, {number, 0}, contents);
    std::ofstream(directory / ("db-1/00000000000" + std::to_string(number) + ".log")) << contents;
  };
  write_earlier_segment(1);
  restart_volume();
  write_log_through(1);
  restart_volume();
  write_earlier_segment(3);
  EXPECT_EQ(get_error_code(take_backup()), ErrorCode::already_exists);
}

TEST_F(DiskRecoveryTest, MarkerShowsThatACopyOfADiskWithoutAWriteIdHasRun) {
  metadata.previous_write_id = 0;  // As after `init` of release 0.3.0.
  write_log_through(0);
  const std::uint64_t marker = get_first_write_id(require_value(volume->read_log_metadata()), UINT64_MAX);
  const consensus::LogMetadata stored = require_value(volume->read_log_metadata());
  EXPECT_TRUE(lacks_write(stored, marker));
  EXPECT_FALSE(lacks_write(stored, 0));
  EXPECT_FALSE(lacks_write(stored, marker / 2));  // Of another cluster's disk.
}

class EarlierSegmentsTest : public TemporaryDirectoryTest {
 protected:
  struct Write {
    std::uint64_t segment_number = 0;
    std::uint64_t write_number = 0;
    std::uint64_t previous_write_id = 0;
    std::uint64_t base_index = 0;
  };

  // Segment 2 ends with write 5, which has the ID 100 and the entry 1.
  bool is_unrelated(const Write& next) {
    write_segment({.segment_number = 2, .write_number = 5});
    write_segment(next);
    const bool result =
        require_value(open_segment_log(directory, OpenMode::read_only))->has_unrelated_writes();
    fs::remove(get_path(next.segment_number));
    return result;
  }

  void write_segment(const Write& write) {
    std::string contents;
    encode_log_write({.entries = {{{1}, {1}, {}}},
                      .metadata = {.base = {.index = {write.base_index}},
                                   .last_index = {1},
                                   .write_id = 100,
                                   .previous_write_id = write.previous_write_id}},
                     write.write_number, {write.segment_number, 0}, contents);
    std::ofstream(get_path(write.segment_number)) << contents;
  }

  [[nodiscard]] fs::path get_path(std::uint64_t number) const {
    return directory / ("00000000000" + std::to_string(number) + ".log");
  }
};

TEST_F(EarlierSegmentsTest, SegmentWithoutWriteIdsIsUnrelatedIfItChangesAnEntryWithinItsTerm) {
  const auto has_mix = [&](std::uint64_t number, consensus::Term term, std::string data) {
    std::string contents;
    encode_log_write(
        {.entries = {{term, {1}, Payload::adopt_string(std::move(data))}}, .metadata = {.last_index = {1}}},
        number, {number, 0}, contents);
    std::ofstream(get_path(number)) << contents;
    return require_value(open_segment_log(directory, OpenMode::read_only))->has_unrelated_writes();
  };
  EXPECT_FALSE(has_mix(1, {1}, "first"));
  EXPECT_FALSE(has_mix(2, {1}, "first"));
  EXPECT_FALSE(has_mix(2, {2}, "second"));
  EXPECT_TRUE(has_mix(2, {1}, "second"));
}

TEST_F(EarlierSegmentsTest, SegmentOfAnotherDiskIsUnrelated) {
  EXPECT_TRUE(is_unrelated({.segment_number = 3, .write_number = 6, .previous_write_id = 777}));
  EXPECT_TRUE(is_unrelated({.segment_number = 3, .write_number = 9, .previous_write_id = 777}));
  EXPECT_TRUE(is_unrelated({.segment_number = 3, .write_number = 5, .previous_write_id = 99}));
  EXPECT_TRUE(is_unrelated({.segment_number = 7, .write_number = 9, .previous_write_id = 777}));
}

TEST_F(EarlierSegmentsTest, SegmentAfterLostOrTrimmedWritesIsRelated) {
  EXPECT_FALSE(is_unrelated({.segment_number = 3, .write_number = 6, .previous_write_id = 100}));
  EXPECT_FALSE(is_unrelated({.segment_number = 3, .write_number = 9, .previous_write_id = 103}));
  EXPECT_FALSE(
      is_unrelated({.segment_number = 4, .write_number = 9, .previous_write_id = 777, .base_index = 1}));
  std::ofstream(get_path(3)) << "a process's first write, which was lost";
  EXPECT_FALSE(is_unrelated({.segment_number = 4, .write_number = 7, .previous_write_id = 777}));
}

TEST_F(DiskRecoveryTest, RepeatedWriteTakesNoSpace) {
  write_log_through(1);
  const std::string segment = require_value(read_file(list_segments().back()));
  for (int count = 0; count < 5; ++count) write_log_through(1);
  EXPECT_TRUE(require_value(read_file(list_segments().back())) == segment);
}

class BadSectorTest : public DiskRecoveryTest {
 protected:
  ~BadSectorTest() override { unreadable_inode = 0; }

  static void make_unreadable(const fs::path& path) {
    struct stat status{};
    ASSERT_EQ(::stat(path.c_str(), &status), 0);
    unreadable_inode = status.st_ino;
  }
};

TEST_F(BadSectorTest, StartRepairsALogSegmentAndArchivesIt) {
  write_log_through(2);
  const fs::path damaged_path = list_segments().back();
  flush_through(2);
  restart_volume();
  write_log_through(3, 3);
  make_unreadable(damaged_path);
  EXPECT_EQ(get_error_code(volume->get_log().read_entries({{1}, {1}}, 1)), ErrorCode::corrupt_data);
  restart_volume();
  EXPECT_THAT(volume->get_initial_damage(), HasSubstr("Input/output error"));
  EXPECT_EQ(volume->list_archive_names().size(), 1);
  EXPECT_EQ(require_value(take_backup()), 3);
}

TEST_F(BadSectorTest, UnreadableEndOfTheLogIsNoTornWrite) {
  write_log_through(1);
  restart_volume();
  write_log_through(2);
  fs::remove(directory / "db-1/LAST_WRITE");  // A power loss can take its last update.
  make_unreadable(list_segments().back());
  restart_volume();
  EXPECT_TRUE(require_value(volume->get_log().read_metadata()).is_abstaining);
}

TEST_F(BadSectorTest, ReadErrorThatEndsDuringTheRepairLosesNothing) {
  write_log_through(2);
  make_unreadable(list_segments().back());
  const fs::path copy_path = directory / "db-3";
  healing_path = copy_path.c_str();
  restart_volume();
  healing_path = nullptr;
  EXPECT_EQ(require_value(volume->get_log().read_metadata()), metadata);
  EXPECT_EQ(require_value(disk->list_databases()).size(), 2);
}

TEST_F(BadSectorTest, StartReplacesAStoreWithAnUnreadableTable) {
  write_log_through(2, 2);
  flush_through(2);
  volume.reset();
  for (const auto& entry : fs::directory_iterator(directory / "db-2")) {
    if (entry.path().extension() == ".sst") make_unreadable(entry.path());
  }
  restart_volume();
  EXPECT_THAT(volume->get_initial_damage(), HasSubstr("Input/output error"));
  EXPECT_EQ(require_value(take_backup()), 2);
}

TEST_F(BadSectorTest, StartUsesTheCopyOfTheSuperblock) {
  write_log_through(2, 2);
  make_unreadable(directory / "superblock");
  restart_volume();
  unreadable_inode = 0;  // The new file can get the old number.
  EXPECT_EQ(require_value(take_backup()), 2);
}

TEST_F(DiskRecoveryTest, StartFreesThePaddingOfThePreviousSegment) {
  write_log_through(3, 3);
  const fs::path path = list_segments().back();
  restart_volume();
  write_log_through(3, 3);
  EXPECT_LT(fs::file_size(path), 4096);
  EXPECT_EQ(require_value(take_backup()), 3);
}

TEST_F(DiskRecoveryTest, StoreOpensAlthoughTheTestsForIncrementalWritebackFail) {
  for (const std::uint32_t call_number : {SYS_fstatfs, SYS_sync_file_range}) {
    volume.reset();
    // The filter applies to this thread and to those that it starts, which end with the volume.
    std::jthread([&] {
      std::array<sock_filter, 4> filter{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                                         BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, call_number, 0, 1),
                                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EIO),
                                         BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)}};
      const sock_fprog program{filter.size(), filter.data()};
      if (::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
          ::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) {
        GTEST_SKIP() << "the kernel has no seccomp filters";
      }
      EXPECT_TRUE(Volume::open(*disk, kOwner, OpenMode::read_write)) << call_number;
    }).join();
  }
}

class PowerLossBackupTest : public TemporaryDirectoryTest {
 protected:
  Result<std::uint64_t> back_up_after_power_loss(std::size_t id) {
    MemoryDisk disk(cluster.get_disk(id).get_durable_image());
    return write_backup(disk, directory / "backup", ReplayLimit::whole_log)
        .map([](const BackupSummary& summary) { return summary.state.applied.index.value; });
  }

  std::uint64_t get_applied_index(std::size_t id) {
    return cluster.get_node(id).get_store_state().applied.index.value;
  }

  void write_while_log_hangs(std::size_t id) {
    cluster.write_keys(1);
    cluster.run_for(std::chrono::seconds(1));
    cluster.stalled_lanes.emplace(id, Lane::log);
    cluster.write_keys(3);
    cluster.run_for(std::chrono::milliseconds(200));
  }

  NodeCluster cluster;
  const std::size_t leader = cluster.wait_for_leader();
};

TEST_F(PowerLossBackupTest, FollowerWithAHungLogAppliesOnlyWhatItsBackupHolds) {
  const std::size_t follower = (leader + 1) % 3;
  write_while_log_hangs(follower);
  EXPECT_EQ(require_value(back_up_after_power_loss(follower)), get_applied_index(follower));
  cluster.stalled_lanes.clear();
  cluster.wait_for_convergence();
}

TEST_F(PowerLossBackupTest, MostRecentExportOfAnyMajorityHoldsEveryConfirmedWrite) {
  write_while_log_hangs(leader);
  ASSERT_LT(require_value(back_up_after_power_loss(leader)), get_applied_index(leader));
  for (std::size_t id = 0; id < 3; ++id) {
    EXPECT_EQ(std::max(require_value(back_up_after_power_loss(id)),
                       require_value(back_up_after_power_loss((id + 1) % 3))),
              get_applied_index(leader));
  }
}

TEST_F(PowerLossBackupTest, ExportOfOneVoterFailsUnlessTheOperatorAcceptsALoss) {
  write_while_log_hangs(leader);
  MemoryDisk disk(cluster.get_disk(leader).get_durable_image());
  EXPECT_EQ(get_error_code(write_backup(disk, directory / "backup")), ErrorCode::outcome_unknown);
  EXPECT_FALSE(fs::exists(directory / "backup"));
}

TEST_F(PowerLossBackupTest, ExportOfALearnerFailsUnlessTheOperatorAcceptsALoss) {
  const std::size_t learner = (leader + 1) % 3;
  for (const std::size_t id : {learner, (leader + 2) % 3})
    change_member(cluster, leader, client::proto::MembershipRequest::REMOVE, id);
  // The leader promotes no learner whose address it has not checked.
  cluster.stalled_lanes.emplace(leader, Lane::address_check);
  cluster.start_monitor(learner, MemoryDiskImage{});
  change_member(cluster, leader, client::proto::MembershipRequest::ADD, learner);
  ASSERT_EQ(cluster.get_node(learner).get_status().state(), "learner");
  MemoryDisk learner_disk(cluster.get_disk(learner).get_durable_image());
  EXPECT_EQ(get_error_code(write_backup(learner_disk, directory / "backup")), ErrorCode::outcome_unknown);
  MemoryDisk voter_disk(cluster.get_disk(leader).get_durable_image());
  require_value(write_backup(voter_disk, directory / "backup"));
}

TEST_F(PowerLossBackupTest, LeaderHasACompleteBackupAfterACleanStop) {
  write_while_log_hangs(leader);
  require_value(cluster.get_node(leader).finish_writes());
  EXPECT_EQ(require_value(back_up_after_power_loss(leader)), get_applied_index(leader));
}

TEST_F(PowerLossBackupTest, FormerLeaderHasACompleteBackupAfterItHasRejoined) {
  write_while_log_hangs(leader);
  cluster.stalled_lanes.clear();
  cluster.filter_packet = [this](NodeCluster::Packet& packet) { return packet.recipient != leader; };
  cluster.start_monitor(leader);
  cluster.run_for(std::chrono::seconds(3));
  require_value(cluster.get_node(leader).finish_writes());
  cluster.filter_packet = nullptr;
  cluster.wait_for_convergence();
  cluster.run_for(std::chrono::seconds(1));
  EXPECT_EQ(require_value(back_up_after_power_loss(leader)), get_applied_index(leader));
}

TEST(IdleLogTest, DiskProbeRepeatsTheLastWrite) {
  NodeCluster cluster;
  cluster.run_for(std::chrono::seconds(10));
  const Node& node = cluster.get_node(0);
  const consensus::LogMetadata metadata = node.get_replica().get_metadata();
  const std::uint64_t write_count = node.get_counters().log_write_count;
  cluster.run_for(std::chrono::seconds(10));
  EXPECT_GT(node.get_counters().log_write_count, write_count);
  EXPECT_EQ(node.get_replica().get_metadata(), metadata);
}

}  // namespace
}  // namespace seqlink::monitor
