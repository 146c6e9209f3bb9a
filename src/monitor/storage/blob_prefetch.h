// Read-ahead for a scan of large values. They lie in blob files in the order of their writes, and an iterator
// reads one at a time, so a scan in key order would wait for the device at each. See
// journal/monitor-performance.md.
#pragma once

#include <rocksdb/db.h>

#include <string>
#include <string_view>

namespace seqlink::monitor {

// Asks the kernel to read the blobs of the next few mebibytes of records after `key`, without waiting for
// them. Returns a key in the middle of those records, or else `key`. Only a hint, so it ignores errors.
[[nodiscard]] std::string prefetch_blobs(rocksdb::DB& database, std::string_view key);

}  // namespace seqlink::monitor
