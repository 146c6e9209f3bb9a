// The production log: a directory of numbered segment files, written in order, with one fdatasync for each
// write.
//
// A write mostly overwrites allocated blocks, of a trimmed segment or of zeros written ahead, so its
// fdatasync needs no file system metadata. Each segment is written by one process only, so the remains of a
// torn write are never followed by another write. Hence an invalid record is corruption if a later write
// follows it in its segment, and a torn write otherwise. The file LAST_WRITE is written after each fdatasync,
// so a log that ends before the write that it names has lost its end. Opening continues after
// corruption, at the next complete write, and reports it in LogStorage::get_damage.
#pragma once

#include <filesystem>

#include "monitor/storage/storage.h"

namespace seqlink::monitor {

inline constexpr std::uint64_t kDefaultSegmentBytes = std::uint64_t{16} << 20;

// A segment exceeds `segment_bytes` by at most one write. Errors: corrupt_data (no write is readable),
// io_error, already_exists (the directory holds segments of two logs).
[[nodiscard]] Result<std::unique_ptr<LogStorage>> open_segment_log(
    const std::filesystem::path& directory, OpenMode mode,
    std::uint64_t segment_bytes = kDefaultSegmentBytes);

}  // namespace seqlink::monitor
