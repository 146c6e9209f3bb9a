// The production Disk: the file `superblock` and a directory `db-N` for each database, with the log's
// segment files or a store's RocksDB instance.
#pragma once

#include <filesystem>

#include "monitor/storage/storage.h"

namespace seqlink::monitor {

inline constexpr std::string_view kDatabasePrefix = "db-";
inline constexpr std::string_view kSuperblockCopyName = "SUPERBLOCK_COPY";

// The result keeps `lease` for as long as it exists. Programs use open_data_directory, which selects and
// locks `directory`.
[[nodiscard]] std::unique_ptr<Disk> make_rocksdb_disk(const std::filesystem::path& directory,
                                                      std::shared_ptr<void> lease = nullptr);

// The same without a lease. Creates `directory` if `mode` is create.
[[nodiscard]] Result<std::unique_ptr<Disk>> open_rocksdb_disk(const std::filesystem::path& directory,
                                                              OpenMode mode);

}  // namespace seqlink::monitor
