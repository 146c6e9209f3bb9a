#include "monitor/state/log_replay.h"

#include "common/result.h"
#include "map/map_store.h"
#include "monitor/state/state_machine.h"

namespace seqlink::monitor {
namespace {

constexpr std::size_t kBatchBytes = std::size_t{4} << 20;

}  // namespace

Result<void> visit_log(consensus::LogReader& log, consensus::IndexRange range,
                       const BatchVisitor& visit_batch) {
  while (range.first <= range.last) {
    auto entries = log.read_entries(range, kBatchBytes);
    SEQLINK_RETURN_IF_ERROR(entries);
    range.first = entries->back().index.get_next();
    SEQLINK_RETURN_IF_ERROR(visit_batch(std::move(*entries)));
  }
  return {};
}

Result<void> replay_entries(consensus::LogReader& log, Database& store, consensus::LogIndex last_index) {
  const Result<StoreState> state = read_store_state(*store.create_snapshot());
  SEQLINK_RETURN_IF_ERROR(state);
  map::MapStore map_store;
  SEQLINK_RETURN_IF_ERROR(map_store.load_map([&](const map::StoreVisitor& visit) {
    return scan_family(*store.create_snapshot(), Family::map, "",
                       [&](std::string_view key, std::string_view value) {
                         visit(key, value);
                         return true;
                       });
  }));
  return visit_log(
      log, {state->applied.index.get_next(), last_index}, [&](std::vector<consensus::Entry> entries) {
        std::vector<CommittedEntry> batch;
        for (consensus::Entry& entry : entries) {
          CommittedEntry& committed = batch.emplace_back(CommittedEntry{.entry = std::move(entry)});
          if (const auto command = match_command(committed.entry, CommandKind::map))
            committed.map_writes = map_store.apply_command(*command);
        }
        return apply_entries(store, batch).map([](const auto&) {});
      });
}

}  // namespace seqlink::monitor
