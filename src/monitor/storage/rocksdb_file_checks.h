// Verifies single files of an open RocksDB instance, past every cache. Safe from any thread.
//
// RocksDB's public interface verifies only table files. It tolerates a damaged end of a MANIFEST, and checks
// a blob only when its value is read, so these functions parse the framing of those two formats. Errors:
// corrupt_data, and those of UncachedFile.
#pragma once

#include <rocksdb/options.h>

#include <filesystem>

#include "monitor/storage/read_pacer.h"

namespace seqlink::monitor {

// `options` must have a block cache of their own.
[[nodiscard]] Result<void> verify_table_file(const std::filesystem::path& path, rocksdb::Options options,
                                             const ReadPacer& pacer);
[[nodiscard]] Result<void> verify_blob_file(const std::filesystem::path& path, const ReadPacer& pacer);
// RocksDB may be appending beyond `durable_bytes`.
[[nodiscard]] Result<void> verify_manifest_file(const std::filesystem::path& path,
                                                std::uint64_t durable_bytes, const ReadPacer& pacer);
// The file CURRENT must name a MANIFEST that exists.
[[nodiscard]] Result<void> verify_current_file(const std::filesystem::path& path, const ReadPacer& pacer);

// Whether the files in `directory` come from more than one database, or from two states of one. It need not
// be open. Precondition: its writer has changed no option of an open database.
[[nodiscard]] bool has_files_of_several_databases(const std::filesystem::path& directory);

}  // namespace seqlink::monitor
