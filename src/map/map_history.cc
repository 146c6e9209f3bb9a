#include "map/map_history.h"

#include <fmt/core.h>

#include "common/result.h"
#include "map/blocklist.h"
#include "map/cluster_record.h"
#include "map/map_values.h"

namespace seqlink::map {
namespace {

Result<MapChange> decode_change(std::string_view command) {
  const Result<proto::MapMessage> body = decode_map_message(command);
  SEQLINK_RETURN_IF_ERROR(body);
  const proto::MapUpdate& update = body->update();
  Result<std::vector<MapValue>> values = decode_value_records(update.value_records());
  SEQLINK_RETURN_IF_ERROR(values);
  Result<std::vector<BlocklistEntry>> blocklist = decode_blocklist_records(update.blocklist_records());
  SEQLINK_RETURN_IF_ERROR(blocklist);
  MapChange change{
      .epoch = {update.epoch()}, .values = std::move(*values), .blocklist = std::move(*blocklist)};
  std::vector<MapEntry> entries;
  for (const std::string& record : update.records()) {
    Result<MapEntry> entry = decode_record(record);
    SEQLINK_RETURN_IF_ERROR(entry);
    entries.push_back(std::move(*entry));
  }
  separate_removed_daemons(std::move(entries), change.daemons, change.removed_daemons);
  if (!update.cluster_record().empty()) {
    Result<ClusterRecord> record = decode_cluster_record(update.cluster_record());
    SEQLINK_RETURN_IF_ERROR(record);
    change.settings = std::move(record->settings);
  }
  return change;
}

Result<void> check_range(const proto::HistoryPage& page) {
  if (page.after_epoch() >= page.oldest_after_epoch() && page.after_epoch() <= page.current_epoch())
    return {};
  return make_error(
      page.after_epoch() > page.current_epoch() ? ErrorCode::invalid_argument : ErrorCode::not_found,
      fmt::format("after_epoch is {}, expected {} to {}: the monitors keep the last {} map epochs",
                  page.after_epoch(), page.oldest_after_epoch(), page.current_epoch(),
                  kMapHistoryEpochCount));
}

}  // namespace

void separate_removed_daemons(std::vector<MapEntry> entries, std::vector<DaemonInfo>& daemons,
                              std::vector<std::string>& removed_daemons) {
  daemons.reserve(entries.size());
  for (MapEntry& entry : entries) {
    if (entry.is_removed) {
      removed_daemons.push_back(std::move(entry.name));
    } else {
      daemons.push_back(std::move(static_cast<DaemonInfo&>(entry)));
    }
  }
}

Result<std::vector<MapChange>> list_map_changes(std::optional<MapEpoch> after_epoch,
                                                const HistoryReader& read_page) {
  std::vector<MapChange> changes;
  for (std::optional<MapEpoch> last_epoch; !last_epoch || after_epoch < last_epoch;) {
    const Result<proto::HistoryPage> page = read_page(after_epoch);
    SEQLINK_RETURN_IF_ERROR(page);
    SEQLINK_RETURN_IF_ERROR(check_range(*page));
    if (page->commands().empty()) break;
    for (const std::string& command : page->commands()) {
      Result<MapChange> change = decode_change(command);
      SEQLINK_RETURN_IF_ERROR(change);
      changes.push_back(std::move(*change));
    }
    last_epoch = last_epoch.value_or(MapEpoch{page->current_epoch()});
    after_epoch = changes.back().epoch;
  }
  return changes;
}

}  // namespace seqlink::map
