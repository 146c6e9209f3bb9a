// The production Disk: the file `superblock` and a directory `db-N` for each database, with the log's
// segment files or a store's RocksDB instance.
#pragma once

#include <filesystem>

#include "monitor/storage/storage.h"

namespace seqlink::monitor {

// Creates `data_directory` if `mode` is create, and locks it for as long as the result exists.
// Errors: unavailable if another process holds the lock, not_found.
[[nodiscard]] Result<std::unique_ptr<Disk>> open_rocksdb_disk(const std::filesystem::path& data_directory,
                                                              OpenMode mode);

}  // namespace seqlink::monitor
