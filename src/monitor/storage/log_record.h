// The records of a log segment file. See docs/reference/disk-formats.md. Stateless.
//
// A record is valid only at the segment number and offset that it was encoded for, so the earlier contents of
// a reused file never parse. A client's value can imitate a header for the offset at which it is stored, so
// the checksum of a header has a salt that no client knows: the log's directory ID, or 0 before format 7.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "consensus/storage.h"

namespace seqlink::monitor {

// A write is split into records of about this size, so that reading one entry verifies little else.
inline constexpr std::size_t kLogRecordBytes = std::size_t{256} << 10;

struct SegmentOffset {
  std::uint64_t segment_number = 0;
  std::uint64_t offset = 0;
};

struct LogRecord {
  SegmentOffset start;
  std::size_t byte_count = 0;
  std::uint64_t write_number = 0;  // Consecutive over all segments.
  consensus::LogIndex first_index;
  std::uint32_t entry_count = 0;
  std::uint64_t write_offset = 0;  // Of the first record of the same write.
  std::string_view entries;        // See consume_log_entry.
  std::string_view metadata;       // Not empty in exactly the last record of a write.
  std::uint64_t salt = 0;
};

// Replaces `output` with the records of `write`, and returns them without their views. The metadata includes
// `directory_id`.
std::vector<LogRecord> encode_log_write(const consensus::LogWrite& write, std::uint64_t write_number,
                                        SegmentOffset start, std::string& output,
                                        std::uint64_t directory_id = 0);
// `record` is the last one of a write. Format 5 stores the ID only in a segment's first write.
[[nodiscard]] std::uint64_t decode_directory_id(const LogRecord& record);
// An empty record, whose presence at `start` proves that everything before it was durable.
[[nodiscard]] std::string encode_log_seal(SegmentOffset start, std::uint64_t salt = 0);

// Removes the record at `position` from the front of `input`, and advances `position`. Returns nothing, and
// changes neither, if there is no valid record with `salt` or with none.
[[nodiscard]] std::optional<LogRecord> consume_log_record(std::string_view& input, SegmentOffset& position,
                                                          std::uint64_t salt);

// The records of the complete write at `start` in the contents of a segment, or none. Its own metadata
// supplies the salt.
[[nodiscard]] std::vector<LogRecord> decode_log_write(std::string_view segment, SegmentOffset start);
// The first offset above `position` at which `segment` may have a header.
[[nodiscard]] std::optional<SegmentOffset> find_next_header(std::string_view segment, SegmentOffset position);

// Whether `segment` has the header of a write or seal that began after `start`, with exactly `salt`.
[[nodiscard]] bool contains_later_write(std::string_view segment, SegmentOffset start, std::uint64_t salt);

struct LogEntryView {
  consensus::Term term;
  std::string_view data;
};
[[nodiscard]] std::optional<LogEntryView> consume_log_entry(std::string_view& entries);

}  // namespace seqlink::monitor
