// Reads past epochs of the map, for a daemon, a client or an administrator. Stateless.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "map/map_message.h"

namespace seqlink::map {

// Moves each of `entries` to `daemons`, or only its name to `removed_daemons`.
void separate_removed_daemons(std::vector<MapEntry> entries, std::vector<DaemonInfo>& daemons,
                              std::vector<std::string>& removed_daemons);

// Asks a monitor for MapStore::read_history.
using HistoryReader = std::function<Result<proto::HistoryPage>(std::optional<MapEpoch> after_epoch)>;

// Returns each epoch after `after_epoch`, at least through the current_epoch of the first page.
// Errors: those of `read_page`, not_found (not retained), invalid_argument (a future epoch), corrupt_data.
[[nodiscard]] Result<std::vector<MapChange>> list_map_changes(std::optional<MapEpoch> after_epoch,
                                                              const HistoryReader& read_page);

}  // namespace seqlink::map
