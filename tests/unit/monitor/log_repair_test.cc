// Which part of a damaged log stays in use, on real segment files.
#include "monitor/repair/log_repair.h"

#include <fstream>

#include "common/file.h"
#include "monitor/storage/log_record.h"
#include "monitor/storage/segment_log.h"
#include "unit/monitor/test_helpers.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;
using consensus::LogIndex;
using consensus::Position;

class LogRepairTest : public TemporaryDirectoryTest {
 protected:
  void create_log(std::size_t member_count, std::uint64_t segment_bytes = kDefaultSegmentBytes) {
    log = require_value(open_segment_log(directory / "log", OpenMode::create, segment_bytes));
    std::map<std::string, std::string> addresses;
    for (std::size_t id = 0; id < member_count; ++id) addresses["monitor." + std::to_string(id)] = "a:1";
    metadata = {.is_initialized = true, .initial_membership = consensus::make_initial_membership(addresses)};
    metadata.committed_state = encode_committed_state({7}, metadata.initial_membership);
    metadata.write_id = 0x1234'5678'9abc'def0;
    write_entries(1, 1, 0, 0);
  }

  // Writes `count` entries of `term` from `first_index` on, which replace any from there to the end.
  void write_entries(std::uint64_t term, std::uint64_t first_index, std::uint64_t count,
                     std::uint64_t settled_index, const std::string& data = "data") {
    metadata.term = {term};
    metadata.last_index = {first_index + count - 1};
    metadata.settled_index = LogIndex{settled_index};
    metadata.previous_write_id = metadata.write_id++;
    consensus::LogWrite write{.metadata = metadata};
    std::vector<Position> positions = states.back();
    positions.resize(first_index);
    for (std::uint64_t index = first_index; index < first_index + count; ++index) {
      write.entries.push_back({{term}, {index}, Payload::copy_from(data)});
      positions.push_back(write.entries.back().get_position());
    }
    states.push_back(std::move(positions));
    require_value(log->write_log(write));
  }

  LogRepair plan_repair(Position applied) {
    log = require_value(open_segment_log(directory / "log", OpenMode::read_only));
    return require_value(plan_log_repair(*log, {.position = applied}, /*may_leave_store_behind=*/true));
  }

  // Whether the base and the entries that `repair` keeps are the end of `positions`, or with
  // `is_end_required` false, any part of them.
  bool keeps_part_of(const LogRepair& repair, const std::vector<Position>& positions, bool is_end_required) {
    const auto& [base, last_index] = std::pair(repair.metadata.base, repair.metadata.last_index);
    if (last_index.value >= positions.size() || (is_end_required && last_index != positions.back().index))
      return false;
    std::vector<Position> kept{base};
    for (LogIndex index = base.index.get_next(); index <= last_index; index = index.get_next())
      kept.push_back(require_value(log->read_entries({index, index}, 1)).front().get_position());
    return std::ranges::equal(kept, std::span(positions).subspan(base.index.value, kept.size()));
  }

  // Calls `check` with each byte before the seal damaged in turn, and the number of the write that holds it.
  void flip_each_byte(const std::function<void(std::size_t write_number)>& check) {
    const fs::path path = directory / "log/000000000001.log";
    std::string contents = require_value(read_file(path));
    const std::size_t seal_offset = contents.rfind("SQLG");
    contents.resize(seal_offset + 100);
    for (std::size_t offset = 0, write_number = 0; offset < seal_offset && !HasFailure(); ++offset) {
      SCOPED_TRACE(offset);
      if (contents.compare(offset, 4, "SQLG") == 0) ++write_number;
      std::string damaged = contents;
      damaged[offset] = static_cast<char>(damaged[offset] ^ 1 << offset % 8);
      std::fstream(path, std::ios::in | std::ios::out) << damaged;
      fs::resize_file(path, damaged.size());
      check(write_number);
    }
  }

  std::unique_ptr<LogStorage> log;
  consensus::LogMetadata metadata;
  std::vector<std::vector<Position>> states{{Position{}}};  // The log after each write, by index.
};

TEST_F(LogRepairTest, VoterKeepsItsWholeEndOrAbstainsWithAnEarlierState) {
  create_log(3);
  write_entries(1, 1, 2, 0);
  write_entries(1, 3, 3, 2);
  write_entries(2, 4, 2, 2);  // Replaces two entries.
  write_entries(2, 6, 1, 5);
  write_entries(2, 7, 1, 6);  // Write 6 holds the only uncommitted entry.
  write_entries(3, 8, 0, 6);  // Write 7 holds the last vote.
  flip_each_byte([&](std::size_t write_number) {
    for (std::size_t applied_index = 0; applied_index <= 6; ++applied_index) {
      SCOPED_TRACE(applied_index);
      const LogRepair repair = plan_repair(states.back()[applied_index]);
      ASSERT_EQ(repair.metadata.is_abstaining, write_number >= 6);
      EXPECT_TRUE(keeps_part_of(repair, states.back(), /*is_end_required=*/write_number != 6));
      // Write 6 could have replaced entry 6 for the leader of term 3.
      EXPECT_GE(repair.metadata.last_index.value, std::max<std::size_t>(applied_index, 5));
      for (LogIndex index{applied_index + 1}; index <= repair.replay_index; index = index.get_next())
        EXPECT_EQ(require_value(log->read_entries({index, index}, 1)).front().get_position(),
                  states.back()[index.value]);
    }
  });
}

TEST_F(LogRepairTest, OnlyMemberLosesOnlyTheEntriesFromTheFirstThatItsStoreLacks) {
  create_log(1);
  write_entries(1, 1, 2, 0);
  write_entries(1, 3, 1, 2);
  write_entries(2, 4, 0, 2);
  write_entries(2, 4, 1, 2);
  write_entries(2, 5, 0, 4);
  const std::map<std::size_t, std::uint64_t> last_indexes_by_write{{3, 2}, {5, 3}};
  flip_each_byte([&](std::size_t write_number) {
    const LogRepair repair = plan_repair({{1}, {2}});
    const bool is_lossy = last_indexes_by_write.contains(write_number);
    EXPECT_EQ(repair.metadata.is_abstaining, is_lossy);
    EXPECT_EQ(repair.metadata.last_index.value, is_lossy ? last_indexes_by_write.at(write_number) : 4);
    EXPECT_FALSE(is_store_behind({{1}, {2}}, repair.metadata.base));
    EXPECT_TRUE(keeps_part_of(repair, states.back(), /*is_end_required=*/!is_lossy));
  });
}

TEST_F(LogRepairTest, EntriesAfterAHoleAreNotAttachedToTheStoreOfAnotherLeader) {
  create_log(3, 1);
  write_entries(1, 1, 2, 0);
  write_entries(1, 3, 2, 0);
  fs::remove(directory / "log/000000000002.log");
  const LogRepair repair = plan_repair({{2}, {2}});
  EXPECT_EQ(repair.metadata.base, (Position{{2}, {2}}));
  EXPECT_EQ(repair.metadata.last_index.value, 2);
}

// A client's value can hold the bytes of a record, for the offset at which the value is stored.
class EmbeddedRecordTest : public LogRepairTest {
 protected:
  // Writes a value as the first entry of a new segment.
  void write_value_with_record(std::uint64_t segment_number) {
    constexpr std::size_t kValueOffset = 72 + 12;
    constexpr std::size_t kRecordOffset = 4096;
    std::string record;
    encode_log_write({.entries = {{{1}, {2}, Payload::copy_from("embedded")}},
                      .metadata = {.term = {9}, .last_index = {2}}},
                     9, {segment_number, kRecordOffset}, record);
    write_entries(1, 1, 1, 0, std::string(kRecordOffset - kValueOffset, 'v') + record);
  }
};

TEST_F(EmbeddedRecordTest, RecordInAReusedSegmentIsNoDamage) {
  create_log(3, 1);
  write_value_with_record(5);
  metadata.base = {{1}, {1}};
  write_entries(1, 2, 0, 1);
  require_value(log->discard_trimmed_entries({1}));
  for (const std::uint64_t index : {2, 3}) write_entries(1, index, 1, 1);
  ASSERT_THAT(require_value(read_file(directory / "log/000000000005.log")), HasSubstr("embedded"));
  EXPECT_EQ(plan_repair({{1}, {1}}).metadata, metadata);
  EXPECT_FALSE(log->get_damage());
}

TEST_F(EmbeddedRecordTest, RecordInATornWriteIsNoDamage) {
  create_log(3, 1);
  const consensus::LogMetadata durable_metadata = metadata;
  write_value_with_record(2);
  const fs::path path = directory / "log/000000000002.log";
  fs::resize_file(path, require_value(read_file(path)).rfind("embedded"));
  fs::remove(directory / "log/LAST_WRITE");
  EXPECT_EQ(plan_repair({}).metadata, durable_metadata);
  EXPECT_FALSE(log->get_damage());
}

TEST_F(LogRepairTest, MissingSegmentsOfARunningLogAreRetired) {
  create_log(3, 1);
  for (const std::uint64_t index : {1, 2, 3}) write_entries(1, index, 1, index - 1);
  metadata.base = {{1}, {1}};
  write_entries(1, 4, 0, 3);
  require_value(log->discard_trimmed_entries({1}));
  for (const char* name : {"000000000001.log", "000000000003.log"})
    ASSERT_TRUE(fs::remove(directory / "log" / name));
  EXPECT_EQ(require_value(log->retire_files()).value, 3);
  metadata.base = {{1}, {3}};
  write_entries(1, 4, 0, 3);
  require_value(log->discard_trimmed_entries({3}));
  require_value(log->verify_files([] { return Result<void>{}; }));
}

TEST_F(EmbeddedRecordTest, RecordInADamagedWriteIsNotLoaded) {
  create_log(3, 1);
  write_value_with_record(2);
  std::fstream(directory / "log/000000000002.log", std::ios::in | std::ios::out).seekp(100) << 'x';
  EXPECT_EQ(plan_repair({}).metadata.term.value, 1);
}

}  // namespace
}  // namespace seqlink::monitor
