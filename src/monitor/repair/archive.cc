#include "monitor/repair/archive.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/result.h"
#include "map/map_store.h"
#include "monitor/repair/log_repair.h"
#include "monitor/state/command.h"
#include "monitor/state/log_replay.h"
#include "monitor/state/write_history.h"

namespace seqlink::monitor {
namespace {

// Equal to no history, so only an operator deletes such an archive. One without any entry has the history "".
constexpr const char* kUnknownHistory = "unknown";

std::string describe_history(consensus::LogId log_id, consensus::Term term) {
  return fmt::format("{:016x}/{}", log_id.value, consensus::get_history_id(term));
}

Result<std::optional<consensus::LogId>> read_log_id(LogStorage& log, const consensus::LogMetadata& metadata) {
  if (const auto committed = decode_committed_state(metadata)) return committed->log_id;
  const std::vector<consensus::IndexRange> ranges = list_readable_ranges(log, metadata);
  if (ranges.empty() || ranges.front().first.value != 1) return std::nullopt;
  return log.read_entries(ranges.front(), 1).map([](const auto& entries) {
    return std::optional(decode_log_id(entries.front()));
  });
}

// Zero if no entry is readable.
Result<consensus::Position> read_last_position(LogStorage& log) {
  const Result<consensus::LogMetadata> metadata = log.read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  const std::vector<consensus::IndexRange> ranges = list_readable_ranges(log, *metadata);
  if (ranges.empty()) return consensus::Position{};
  return log.read_entries({ranges.back().last, ranges.back().last}, 1).map([](const auto& entries) {
    return entries.front().get_position();
  });
}

// An entry that the log does not show as committed may have been confirmed too.
Result<void> record_last_changes(LogStorage& log, proto::Archive& archive) {
  const Result<consensus::LogMetadata> metadata = log.read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  ClientCommand command;
  const auto record_changes = [&](const std::vector<consensus::Entry>& entries) -> Result<void> {
    for (const consensus::Entry& entry : entries) {
      if (consensus::get_history_id(entry.term) != consensus::get_history_id({archive.last_term()})) continue;
      if (const auto map_command = match_command(entry, CommandKind::map))
        archive.set_map_command_checksum(compute_checksum(*map_command));
      if (!decode_client_command(entry, command).value_or(false) || !command.request.has_proposal()) continue;
      archive.set_last_write_index(entry.index.value);
      archive.set_last_write_leadership_id(command.request.proposal().leadership_id());
      archive.clear_map_command_checksum();
    }
    return {};
  };
  for (const consensus::IndexRange& range : list_readable_ranges(log, *metadata))
    SEQLINK_RETURN_IF_ERROR(visit_log(log, range, record_changes));
  return {};
}

// Of the retained epochs, in ascending order. Damage shortens the list.
std::vector<std::uint64_t> list_epoch_checksums(const Snapshot& store) {
  std::vector<std::uint64_t> checksums;
  std::ignore = scan_prefix(store, Family::map, map::kEpochKeyPrefix, "",
                            [&](std::string_view, std::string_view command) {
                              checksums.push_back(compute_checksum(command));
                              return true;
                            });
  return checksums;
}

bool contains_map_command(const Snapshot& store, std::uint64_t checksum) {
  return std::ranges::count(list_epoch_checksums(store), checksum) > 0;
}

bool is_store_intact(Disk& disk, DatabaseId id) {
  const auto store = disk.open_database(id, OpenMode::read_only);
  return store && (*store)->verify_files([] { return Result<void>{}; });
}

bool has_committed_past(const StoreState& state, const proto::Archive& archive) {
  return archive.history() == describe_history(state.log_id, state.applied.term) &&
         state.applied >= consensus::Position{{archive.last_term()}, {archive.last_index()}};
}

// Beyond the fault budget, a rollback that no monitor can detect loses changes without a new history.
bool contains_archived_log(const Snapshot& store, const StoreState& state, const proto::Archive& archive) {
  if (archive.has_map_command_checksum() && !contains_map_command(store, archive.map_command_checksum()))
    return false;
  if (archive.last_write_index() == 0) return true;
  const std::uint64_t version = state.version_offset + archive.last_write_index();
  return contains_write(store, {archive.last_write_leadership_id(), {version}}).value_or(false);
}

// Whether `store` has the last readable write of the archived store `id`, and any later change of its map.
Result<bool> contains_archived_store(const Snapshot& store, Disk& disk, DatabaseId id) {
  const auto database = disk.open_database(id, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(database);
  const std::shared_ptr<const Snapshot> archived = (*database)->create_snapshot();
  const WritePosition write = read_last_write_position(*archived).value_or(WritePosition{});
  const StoreState state = read_store_state(*archived).value_or(StoreState{});
  if (!contains_write(store, write).value_or(false)) return false;
  if (write.index.value > state.get_map_change_bound() + state.version_offset) return true;
  const std::vector<std::uint64_t> checksums = list_epoch_checksums(*archived);
  return checksums.empty() || contains_map_command(store, checksums.back());
}

}  // namespace

std::vector<DatabaseId> list_archived_databases(const proto::Archive& archive) {
  std::vector<DatabaseId> ids;
  if (archive.log_database() != 0) ids.push_back({archive.log_database()});
  for (const std::uint64_t id : archive.store_databases()) ids.push_back({id});
  return ids;
}

Result<consensus::AppliedState> read_closed_store(Disk& disk, DatabaseId id) {
  return disk.open_database(id, OpenMode::read_only).and_then([](const auto& store) {
    return read_applied_state(*store->create_snapshot());
  });
}

bool ReadableDatabases::is_empty() const {
  if (store || !log) return !store;
  const Result<consensus::LogMetadata> metadata = log->read_metadata();
  return metadata && list_readable_ranges(*log, *metadata).empty();
}

Result<ReadableDatabases> find_readable_databases(Disk& disk, std::vector<DatabaseId> ids) {
  std::ranges::sort(ids);
  ReadableDatabases readable;
  consensus::Position log_position;
  for (const DatabaseId id : ids) {
    auto log = disk.open_log(id, OpenMode::read_only);
    if (log) {
      const Result<consensus::Position> position = read_last_position(**log);
      SEQLINK_RETURN_IF_ERROR(position);
      if (*position < log_position) continue;
      log_position = *position;
      readable.log_id = id;
      readable.log = std::move(*log);
      continue;
    }
    if (log.error().code != ErrorCode::corrupt_data) return tl::make_unexpected(log.error());
    const Result<consensus::AppliedState> store = read_closed_store(disk, id);
    if (!store && store.error().code != ErrorCode::corrupt_data) return tl::make_unexpected(store.error());
    // Of two stores at one position, either can be the copy that exists because of the other's damage.
    if (store &&
        (store->position > readable.store.value_or(consensus::AppliedState{}).position ||
         (readable.store && store->position == readable.store->position && is_store_intact(disk, id)))) {
      readable.store_id = id;
      readable.store = *store;
    }
  }
  return readable;
}

Result<bool> is_derived_from_log(Disk& disk, DatabaseId id, DatabaseId log_id) {
  const Result<ReadableDatabases> derived = find_readable_databases(disk, {id});
  SEQLINK_RETURN_IF_ERROR(derived);
  if (derived->is_empty()) return true;
  const Result<ReadableDatabases> source = find_readable_databases(disk, {log_id});
  SEQLINK_RETURN_IF_ERROR(source);
  if (!source->log) return false;
  LogStorage& log = *source->log;
  const Result<consensus::LogMetadata> metadata = log.read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  const std::vector<consensus::IndexRange> ranges = list_readable_ranges(log, *metadata);
  const auto is_readable = [&ranges](consensus::IndexRange needed) {
    return std::ranges::any_of(ranges, [needed](consensus::IndexRange range) {
      return range.first <= needed.first && needed.last <= range.last;
    });
  };
  if (derived->log) {
    return derived->log->read_metadata().map([&](const consensus::LogMetadata& copied) {
      return copied.write_id == metadata->write_id &&
             std::ranges::all_of(list_readable_ranges(*derived->log, copied), is_readable);
    });
  }
  const consensus::Position applied = derived->store->position;
  if (!is_readable({{1}, applied.index}) || read_log_id(log, *metadata) != derived->store->log_id)
    return false;
  return log.read_entries({applied.index, applied.index}, 1).map([applied](const auto& entries) {
    return entries.front().get_position() == applied;
  });
}

Result<proto::Archive> describe_archive(LogStorage* log, const std::optional<consensus::AppliedState>& store,
                                        const std::string& reason) {
  consensus::Position last = store ? store->position : consensus::Position{};
  Result<std::optional<consensus::LogId>> log_id;
  if (last != consensus::Position{}) log_id = store->log_id;
  if (log != nullptr) {
    const Result<consensus::LogMetadata> metadata = log->read_metadata();
    SEQLINK_RETURN_IF_ERROR(metadata);
    if (!*log_id) log_id = read_log_id(*log, *metadata);
    SEQLINK_RETURN_IF_ERROR(log_id);
    const Result<consensus::Position> position = read_last_position(*log);
    SEQLINK_RETURN_IF_ERROR(position);
    last = std::max({last, metadata->base, *position});
  }
  proto::Archive archive;
  archive.set_reason(reason);
  archive.set_last_term(last.term.value);
  archive.set_last_index(last.index.value);
  if (last != consensus::Position{} || (log == nullptr && !store))
    archive.set_history(*log_id ? describe_history(**log_id, last.term) : kUnknownHistory);
  if (log != nullptr) SEQLINK_RETURN_IF_ERROR(record_last_changes(*log, archive));
  return archive;
}

Result<proto::Archive> make_archive(Disk& disk, const std::vector<DatabaseId>& ids,
                                    const std::string& reason) {
  const Result<ReadableDatabases> readable = find_readable_databases(disk, ids);
  SEQLINK_RETURN_IF_ERROR(readable);
  return describe_archive(readable->log.get(), readable->store, reason).map([&](proto::Archive archive) {
    archive.set_log_database(readable->log_id.value_or(DatabaseId{}).value);
    for (const DatabaseId id : ids) {
      if (id != readable->log_id) archive.add_store_databases(id.value);
    }
    std::sort(archive.mutable_store_databases()->begin(), archive.mutable_store_databases()->end());
    return archive;
  });
}

Result<bool> is_archive_superseded(Disk& disk, const proto::Archive& archive, const Snapshot& store,
                                   const StoreState& state) {
  const std::vector<DatabaseId> ids = list_archived_databases(archive);
  // If only a store was archived, the record describes the log that has stayed in use.
  const bool lacks_change = archive.log_database() != 0 && !contains_archived_log(store, state, archive);
  if (!archive.history().empty() && (lacks_change || !has_committed_past(state, archive))) {
    return disk.list_databases().map([&](const std::vector<DatabaseId>& existing_ids) {
      return std::ranges::find_first_of(ids, existing_ids) == ids.end();
    });
  }
  // The record describes only the most recent database, and an operator may have copied a missing one back.
  for (const DatabaseId id : ids) {
    const Result<ReadableDatabases> readable = find_readable_databases(disk, {id});
    SEQLINK_RETURN_IF_ERROR(readable);
    if (readable->is_empty()) continue;
    Result<proto::Archive> part = describe_archive(readable->log.get(), readable->store, "");
    SEQLINK_RETURN_IF_ERROR(part);
    // A trimmed log of format 5 does not hold its ID, which the record has from the store.
    if (part->history() == kUnknownHistory && id.value == archive.log_database())
      part->set_history(archive.history());
    if (!has_committed_past(state, *part) || !contains_archived_log(store, state, *part)) return false;
    if (!readable->store) continue;
    Result<bool> is_contained = contains_archived_store(store, disk, id);
    if (!is_contained.value_or(false)) return is_contained;
  }
  return true;
}

}  // namespace seqlink::monitor
