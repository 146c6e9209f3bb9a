// Any segment files open as a log or give an error, and the log returns only entries that were written.
#include <fmt/core.h>

#include <fstream>

#include "common/assert.h"
#include "fuzz/input_reader.h"
#include "monitor/storage/log_record.h"
#include "monitor/storage/segment_log.h"
#include "support/temporary_directory.h"

namespace seqlink::monitor {
namespace {

using test::InputReader;

constexpr std::uint64_t kSegmentCount = 3;
constexpr std::size_t kIndexCount = 16;

std::string make_entry_data(consensus::Term term, consensus::LogIndex index) {
  return fmt::format("{}/{}", term.value, index.value);
}

std::string encode_write(InputReader& reader, SegmentOffset start) {
  consensus::LogWrite write{
      .metadata = {.is_initialized = true, .last_index = {reader.read_index(kIndexCount)}}};
  const consensus::Term term{reader.read_index(4)};
  consensus::LogIndex index{reader.read_index(kIndexCount)};
  for (std::size_t count = reader.read_index(4); count > 0; --count, index = index.get_next()) {
    write.entries.push_back({term, index, Payload::copy_from(make_entry_data(term, index))});
  }
  std::string records;
  encode_log_write(write, reader.read_index(8), start, records);
  return records;
}

// Random bytes never pass a checksum, so the input also chooses valid records and damages them.
std::string build_segment(InputReader& reader, std::uint64_t number) {
  std::string contents;
  for (std::size_t count = reader.read_index(12); count > 0; --count) {
    const SegmentOffset end{number, contents.size()};
    const std::size_t step = reader.read_index(8);
    if (step == 0) {
      contents += encode_log_seal(end);
    } else if (step == 1) {
      for (const std::byte byte : reader.read_bytes(reader.read_index(256)))
        contents += static_cast<char>(byte);
    } else if (step == 2) {
      contents.resize(reader.read_integer<std::uint16_t>() % (contents.size() + 1));
    } else if (step == 3 && !contents.empty()) {
      contents[reader.read_integer<std::uint16_t>() % contents.size()] ^= 1;
    } else {
      contents += encode_write(reader, end);
    }
  }
  return contents;
}

void check_segments(InputReader& reader) {
  static const test::TemporaryDirectory directory;
  for (std::uint64_t number = 1; number <= kSegmentCount; ++number) {
    std::ofstream(directory.get_path() / fmt::format("{:012}.log", number)) << build_segment(reader, number);
  }
  const auto log = open_segment_log(directory.get_path(), OpenMode::read_only);
  SEQLINK_ASSERT(log || log.error().code == ErrorCode::corrupt_data, "{}", log.error().message);
  if (!log) return;
  const consensus::LogIndex first_index{1 + reader.read_index(kIndexCount)};
  const auto entries =
      (*log)->read_entries({first_index, {first_index.value + reader.read_index(8)}}, 1 << 20);
  if (!entries) return;
  for (const consensus::Entry& entry : *entries) {
    SEQLINK_ASSERT(entry.data.get_text() == make_entry_data(entry.term, entry.index), "index {}",
                   entry.index.value);
  }
}

}  // namespace
}  // namespace seqlink::monitor

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  seqlink::test::InputReader reader(data, size);
  seqlink::monitor::check_segments(reader);
  return 0;
}
