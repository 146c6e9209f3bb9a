#include "monitor/storage/segment_log.h"

#include <fstream>
#include <map>
#include <random>
#include <thread>

#include "common/file.h"
#include "common/result.h"
#include "monitor/storage/log_record.h"
#include "unit/monitor/test_helpers.h"

namespace seqlink::monitor {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kSectorBytes = 512;

struct LogContents {
  consensus::LogMetadata metadata;
  std::map<std::uint64_t, std::pair<std::uint64_t, std::string>> entries;  // Term and data, by index.

  friend bool operator==(const LogContents&, const LogContents&) = default;
};

class SegmentLogTest : public TemporaryDirectoryTest {
 protected:
  void create_log(std::uint64_t size) {
    segment_bytes = size;
    log = require_value(open_segment_log(directory / "log", OpenMode::create, segment_bytes));
    write_entries(1, 0, 0);
  }

  // Writes `count` entries from `first_index` on, which replace any from there to the end.
  void write_entries(std::uint64_t first_index, std::uint64_t count, std::size_t max_bytes) {
    consensus::LogMetadata& metadata = expected.metadata;
    metadata.term = metadata.term.get_next();
    metadata.last_index = {first_index + count - 1};
    consensus::LogWrite write{.metadata = metadata};
    expected.entries.erase(expected.entries.lower_bound(first_index), expected.entries.end());
    expected.entries.erase(expected.entries.begin(), expected.entries.upper_bound(metadata.base.index.value));
    for (std::uint64_t index = first_index; index < first_index + count; ++index) {
      const std::string data(draw_number(0, max_bytes), static_cast<char>(draw_number(1, 255)));
      write.entries.push_back({metadata.term, {index}, Payload::copy_from(data)});
      expected.entries[index] = {metadata.term.value, data};
    }
    require_value(log->write_log(write));
  }

  void append_entries(std::uint64_t count, std::size_t max_bytes) {
    write_entries(expected.metadata.last_index.value + 1, count, max_bytes);
  }

  // An append, a conflict, a trim, or the restart of the log after a sync.
  void write_random_change() {
    consensus::LogMetadata& metadata = expected.metadata;
    std::uint64_t first_index = metadata.last_index.value + 1;
    const std::uint64_t kind = draw_number(0, 19);
    if (kind < 3) {
      first_index = draw_number(metadata.base.index.value + 1, first_index);
    } else if (kind < 6) {
      metadata.base.index = {draw_number(metadata.base.index.value, metadata.last_index.value)};
    } else if (kind == 6) {
      metadata.base.index = {metadata.base.index.value + draw_number(1, 50)};
      first_index = metadata.base.index.value + 1;
    }
    write_entries(first_index, draw_number(0, 5), draw_number(0, 9) == 0 ? kLogRecordBytes : 1000);
  }

  Result<LogContents> read_contents() {
    LogContents contents{.metadata = require_value(log->read_metadata())};
    consensus::IndexRange range{contents.metadata.base.index.get_next(), contents.metadata.last_index};
    while (range.first <= range.last) {
      const auto entries = log->read_entries(range, draw_number(1, 5000));
      SEQLINK_RETURN_IF_ERROR(entries);
      for (const consensus::Entry& entry : *entries) {
        contents.entries[entry.index.value] = {entry.term.value, std::string(entry.data.get_text())};
      }
      range.first = entries->back().index.get_next();
    }
    return contents;
  }

  Result<LogContents> reopen_log(OpenMode mode = OpenMode::read_write) {
    auto opened = open_segment_log(directory / "log", mode, segment_bytes);
    SEQLINK_RETURN_IF_ERROR(opened);
    log = std::move(*opened);
    if (const auto damage = log->get_damage())
      return make_error(ErrorCode::corrupt_data, damage->description);
    return read_contents();
  }

  std::map<fs::path, std::string> read_segments() {
    std::map<fs::path, std::string> segments;
    for (const auto& entry : fs::directory_iterator(directory / "log")) {
      if (entry.path().extension() == ".log") segments[entry.path()] = require_value(read_file(entry.path()));
    }
    return segments;
  }

  static void overwrite_bytes(const fs::path& path, std::size_t offset, std::string_view bytes) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    file.seekp(static_cast<std::streamoff>(offset)) << bytes;
  }

  // Undoes the seal and a random subset of the sectors of the latest write, as a power loss before its
  // fdatasync.
  void tear_latest_write(const std::map<fs::path, std::string>& earlier_segments) {
    const auto [path, contents] = *read_segments().rbegin();
    std::string earlier = earlier_segments.contains(path) ? earlier_segments.at(path) : "";
    earlier.resize(contents.size());
    const std::size_t seal_offset = find_seal(path, contents);
    overwrite_bytes(path, seal_offset, std::string_view(earlier).substr(seal_offset));
    const std::uint64_t inverse_probability = std::uint64_t{1} << draw_number(0, 10);
    for (std::size_t offset = 0; offset < seal_offset; offset += kSectorBytes) {
      if (draw_number(1, inverse_probability) > 1) continue;
      overwrite_bytes(path, offset, std::string_view(earlier).substr(offset, kSectorBytes));
    }
  }

  static std::size_t find_seal(const fs::path& path, std::string_view contents) {
    SegmentOffset position{std::stoull(path.stem()), 0};
    std::size_t offset = 0;
    const std::vector<LogRecord> first_write = decode_log_write(contents, position);
    const std::uint64_t salt = first_write.empty() ? 0 : first_write.front().salt;
    while (const auto record = consume_log_record(contents, position, salt)) offset = record->start.offset;
    return offset;
  }

  std::uint64_t draw_number(std::uint64_t minimum, std::uint64_t maximum) {
    return std::uniform_int_distribution(minimum, maximum)(generator);
  }

  std::mt19937_64 generator{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): failures must be reproducible.
  std::uint64_t segment_bytes = 0;
  std::unique_ptr<LogStorage> log;
  LogContents expected;
};

TEST_F(SegmentLogTest, RandomWritesTrimsAndRestartsMatchAModel) {
  create_log(20'000);
  for (int step = 0; step < 600; ++step) {
    write_random_change();
    if (step % 3 == 0) require_value(log->discard_trimmed_entries(expected.metadata.base.index));
    ASSERT_TRUE(require_value(step % 23 == 0 ? reopen_log() : read_contents()) == expected)
        << "step " << step;
  }
}

TEST_F(SegmentLogTest, PowerLossDuringAWriteKeepsAllOfItOrNone) {
  create_log(20'000);
  int lost_count = 0;
  constexpr int kStepCount = 150;
  for (int step = 0; step < kStepCount; ++step) {
    for (std::uint64_t count = draw_number(0, 2); count > 0; --count) write_random_change();
    require_value(log->discard_trimmed_entries(expected.metadata.base.index));
    const LogContents previous = expected;
    const auto earlier_segments = read_segments();
    const std::string last_write_record = require_value(read_file(directory / "log/LAST_WRITE"));
    write_random_change();
    tear_latest_write(earlier_segments);
    std::ofstream(directory / "log/LAST_WRITE") << last_write_record;  // It is written after the fdatasync.
    const LogContents recovered = require_value(reopen_log());
    ASSERT_TRUE(recovered == previous || recovered == expected) << "step " << step;
    lost_count += recovered == previous ? 1 : 0;
    expected = recovered;
  }
  EXPECT_GT(lost_count, 0);
  EXPECT_LT(lost_count, kStepCount);
}

TEST_F(SegmentLogTest, FlippedBitInAnyByteOfAnyWriteIsCorruption) {
  create_log(300);
  append_entries(3, 10);
  write_entries(3, 2, 10);
  append_entries(2, 10);
  append_entries(1, 10);
  ASSERT_GT(read_segments().size(), 1);
  for (const auto& [path, contents] : read_segments()) {
    const std::size_t seal_offset = find_seal(path, contents);
    fs::resize_file(path, seal_offset + kSectorBytes);
    for (std::size_t offset = 0; offset < seal_offset; ++offset) {
      overwrite_bytes(path, offset, std::string(1, static_cast<char>(contents[offset] ^ 1 << offset % 8)));
      EXPECT_EQ(get_error_code(reopen_log(OpenMode::read_only)), ErrorCode::corrupt_data) << path << offset;
      overwrite_bytes(path, offset, contents.substr(offset, 1));
    }
  }
  EXPECT_TRUE(require_value(reopen_log()) == expected);
}

TEST_F(SegmentLogTest, FlippedBitAfterTheStartFailsTheRead) {
  create_log(kDefaultSegmentBytes);
  append_entries(3, 100);
  const auto [path, contents] = *read_segments().begin();
  const std::size_t offset = find_seal(path, contents) - 1;
  overwrite_bytes(path, offset, std::string(1, static_cast<char>(contents[offset] ^ 1)));
  EXPECT_THAT(read_contents().error().message, HasSubstr("checksum mismatch"));
}

TEST_F(SegmentLogTest, MissingSegmentDoesNotReviveTheEntriesThatItReplaced) {
  create_log(1);
  append_entries(5, 10);
  write_entries(4, 2, 10);
  const fs::path replacing_path = read_segments().rbegin()->first;
  append_entries(1, 10);
  fs::remove(replacing_path);
  EXPECT_EQ(get_error_code(reopen_log()), ErrorCode::corrupt_data);
}

// A watch reads each new entry, also while the disk is slow.
TEST_F(SegmentLogTest, NewEntryOfAnIdleLogIsReadFromThePageCache) {
  const auto get_disk_read_bytes = [] {
    const std::string text = require_value(read_file("/proc/thread-self/io"));
    return std::stoull(text.substr(text.find(' ', text.find("read_bytes"))));
  };
  if (!fs::exists("/proc/thread-self/io")) GTEST_SKIP() << "the kernel has no I/O accounting";
  create_log(1 << 20);
  for (int count = 0; count < 110; ++count) append_entries(4, 2000);
  ASSERT_TRUE(read_contents());  // Loads the code.
  std::this_thread::sleep_for(std::chrono::milliseconds(250));
  append_entries(1, 10);
  const consensus::LogIndex index = expected.metadata.last_index;
  const std::uint64_t read_bytes = get_disk_read_bytes();
  EXPECT_EQ(require_value(log->read_entries({index, index}, 1000)).size(), 1U);
  EXPECT_EQ(get_disk_read_bytes(), read_bytes);
}

TEST_F(SegmentLogTest, TrimmedSegmentsAreReusedOrDeleted) {
  create_log(1);
  for (int step = 0; step < 40; ++step) append_entries(1, 10);
  for (int step = 0; step < 40; ++step) {
    expected.metadata.base.index = {expected.metadata.last_index.value - 1};
    append_entries(1, 10);
    require_value(log->discard_trimmed_entries(expected.metadata.base.index));
    EXPECT_LE(read_segments().size(), 8);
  }
  EXPECT_TRUE(require_value(reopen_log()) == expected);
}

}  // namespace
}  // namespace seqlink::monitor
