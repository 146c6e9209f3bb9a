// Reads the records of a damaged store. Stateless; the function blocks.
#pragma once

#include "monitor/storage/storage.h"

namespace seqlink::monitor {

// Visits the records in ascending order, and continues behind each damaged one. It finds the end of the
// damage by a search, which can also skip intact records between two damaged ones. Errors: the first
// corrupt_data, after the scan, or at once any other.
[[nodiscard]] Result<void> scan_readable_records(
    const Snapshot& snapshot, const std::function<void(std::string_view key, std::string_view value)>& visit);

}  // namespace seqlink::monitor
