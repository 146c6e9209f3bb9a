#include "monitor/offline/archive_commands.h"

#include <fmt/format.h>

#include <span>

#include "common/file.h"
#include "common/result.h"
#include "monitor/offline/overlay_database.h"
#include "monitor/repair/archive.h"
#include "monitor/repair/log_repair.h"
#include "monitor/state/access_policy.h"
#include "monitor/state/feature_version.h"
#include "monitor/state/leases.h"
#include "monitor/state/log_replay.h"
#include "monitor/state/write_history.h"
#include "monitor/storage/history_start.h"

namespace seqlink::monitor {
namespace {

// Node::load_state fails without these records, although every entry may apply. Opening the volume has read
// the member list, and find_blocked_state the map.
Result<void> read_startup_records(const Snapshot& store) {
  SEQLINK_RETURN_IF_ERROR(read_feature_version(store));
  SEQLINK_RETURN_IF_ERROR(read_last_write_position(store));
  SEQLINK_RETURN_IF_ERROR(read_access_policy(store));
  return scan_leases(store, [](auto, const auto&) {});
}

Result<void> check_disk_is_incomplete(Disk& disk) {
  const auto volume = Volume::open(disk, std::nullopt, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(volume);
  const Result<consensus::LogMetadata> metadata = (*volume)->get_log().read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  if (!metadata->is_initialized || metadata->is_abstaining) return {};
  if (const Result<void> read = read_startup_records(*(*volume)->get_store()->create_snapshot()); !read) {
    return make_error(read.error().code,
                      "no prefix of the writes is readable, because a start needs a damaged record: " +
                          read.error().message);
  }
  return make_error(ErrorCode::not_found, "the disk is complete, so there is nothing to reinstate");
}

Result<StoreState> verify_readable_prefix(Disk& disk, const RepairOptions& options) {
  Result<CompleteVolume> source =
      Volume::open(disk, std::nullopt, OpenMode::read_only, options).and_then(read_complete_volume);
  SEQLINK_RETURN_IF_ERROR(source);
  // An empty log would get a new ID, and the disk would serve none of the keys that are still readable.
  if (source->metadata.last_index.value == 0 && source->state.applied.index.value == 0 &&
      (source->volume->get_superblock().has_recorded_lists() || options.store_damage)) {
    return make_error(ErrorCode::corrupt_data,
                      "no prefix of the writes is readable, so start another monitor or restore a backup: " +
                          source->volume->get_superblock().loss());
  }
  SEQLINK_RETURN_IF_ERROR(source->volume->get_store()->verify_checksums());
  SEQLINK_RETURN_IF_ERROR(replay_log(*source, ReplayLimit::whole_log));
  const Result<Digest> digest = compute_digest(*source->snapshot);
  SEQLINK_RETURN_IF_ERROR(digest);
  return verify_digest(*digest, source->state.digest).map([&] { return source->state; });
}

// Returns one entry at a time, so that a failed batch leaves every earlier entry applied.
class SingleEntryReader final : public consensus::LogReader {
 public:
  explicit SingleEntryReader(consensus::LogReader& log) : log_(log) {}

  Result<std::vector<consensus::Entry>> read_entries(consensus::IndexRange range,
                                                     std::size_t max_bytes) override {
    if (batch_.empty() || range.first > batch_.back().index) {
      auto batch = log_.read_entries(range, max_bytes);
      SEQLINK_RETURN_IF_ERROR(batch);
      batch_ = std::move(*batch);
    }
    return std::vector{batch_.at(range.first.value - batch_.front().index.value)};
  }

 private:
  consensus::LogReader& log_;
  std::vector<consensus::Entry> batch_;
};

// The state of the store before the first entry that needs a damaged record, if there is such an entry.
// Errors: corrupt_data if the store is better replaced: its map is damaged, or the log can rebuild it.
Result<std::optional<StoreState>> find_blocked_state(Disk& disk) {
  const auto volume = Volume::open(disk, std::nullopt, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(volume);
  const Result<consensus::LogMetadata> metadata = (*volume)->get_log().read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  const std::shared_ptr<Database> overlay =
      create_overlay_database((*volume)->get_store()->create_snapshot());
  SEQLINK_RETURN_IF_ERROR(
      scan_family(*overlay->create_snapshot(), Family::map, "", [](auto, auto) { return true; }));
  SingleEntryReader reader((*volume)->get_log());
  const Result<void> replayed = replay_entries(reader, *overlay, metadata->last_index);
  if (replayed) return std::nullopt;
  if (replayed.error().code != ErrorCode::corrupt_data || metadata->base.index.value == 0)
    return tl::make_unexpected(replayed.error());
  return read_store_state(*overlay->create_snapshot()).map([](const StoreState& state) {
    return std::optional(state);
  });
}

// Whether the checkpoint and the log are intact, and together hold every entry.
Result<bool> has_complete_checkpoint(Disk& disk) {
  const Result<proto::Superblock> superblock = Volume::read_owned_superblock(disk, std::nullopt);
  SEQLINK_RETURN_IF_ERROR(superblock);
  if (!superblock->has_checkpoint()) return false;
  const auto log = disk.open_log({superblock->log_database()}, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(log);
  const Result<consensus::LogMetadata> metadata = (*log)->read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  const consensus::Position position{{superblock->checkpoint().term()}, {superblock->checkpoint().index()}};
  if ((*log)->get_damage() || metadata->is_abstaining || position.index < metadata->base.index ||
      position.index > metadata->last_index)
    return false;
  bool is_continued = position == metadata->base;
  SEQLINK_RETURN_IF_ERROR(visit_log(**log, {metadata->base.index.get_next(), metadata->last_index},
                                    [&](const auto& entries) -> Result<void> {
                                      for (const consensus::Entry& entry : entries)
                                        is_continued |= entry.get_position() == position;
                                      return {};
                                    }));
  // The monitor rebuilds only from a checkpoint that passes both checks.
  const auto checkpoint = Volume::open_checkpoint(disk, superblock->checkpoint());
  SEQLINK_RETURN_IF_ERROR(checkpoint);
  SEQLINK_RETURN_IF_ERROR((*checkpoint)->verify_files([] { return Result<void>{}; }));
  const std::shared_ptr<const Snapshot> snapshot = (*checkpoint)->create_snapshot();
  const Result<StoreState> state = read_store_state(*snapshot);
  SEQLINK_RETURN_IF_ERROR(state);
  return compute_digest(*snapshot).map(
      [&](const Digest& digest) { return is_continued && digest == state->digest; });
}

// Returns the state after the prefix, and sets the options with which a repair keeps it.
Result<StoreState> select_prefix(Disk& disk, RepairOptions& options) {
  const auto blocked_state = find_blocked_state(disk);
  if (!blocked_state && blocked_state.error().code != ErrorCode::corrupt_data)
    return tl::make_unexpected(blocked_state.error());
  if (blocked_state && !*blocked_state) SEQLINK_RETURN_IF_ERROR(check_disk_is_incomplete(disk));
  if (has_complete_checkpoint(disk).value_or(false)) {
    return make_error(
        ErrorCode::not_found,
        "the checkpoint and the log hold every write, so there is nothing to reinstate; free more "
        "space than the store's size, and start the monitor");
  }
  if (!blocked_state) {
    options.store_damage = blocked_state.error();
  } else if (*blocked_state) {
    options.unknown_loss = Error{ErrorCode::corrupt_data, "an entry needs a damaged record of the store"};
    options.max_last_index = (*blocked_state)->applied.index;
    return **blocked_state;
  } else {
    SEQLINK_RETURN_IF_ERROR(Volume::restore_latest_archive(disk));
  }
  return verify_readable_prefix(disk, options);
}

}  // namespace

Result<StoreState> reinstate_disk(Disk& disk, const HistorySeed& seed) {
  RepairOptions options{.may_leave_store_behind = false};
  Result<StoreState> state = select_prefix(disk, options);
  SEQLINK_RETURN_IF_ERROR(state);
  const auto volume = Volume::open(disk, std::nullopt, OpenMode::read_write, options);
  SEQLINK_RETURN_IF_ERROR(volume);
  SEQLINK_RETURN_IF_ERROR(accept_lost_writes(**volume, seed.time, seed.random));
  return state;
}

Result<std::string> describe_archives(Disk& disk) {
  const auto volume = Volume::open(disk, std::nullopt, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(volume);
  const proto::Superblock superblock = (*volume)->get_superblock();
  std::string text;
  for (const proto::Archive& archive : superblock.archives()) {
    const std::vector<DatabaseId> ids = list_archived_databases(archive);
    text += fmt::format("archive {}:", ids.front().value);
    for (const DatabaseId id : ids) text += fmt::format(" db-{},", id.value);
    text += fmt::format(" last_term {}, last_index {}, reason {:?}\n", archive.last_term(),
                        archive.last_index(), archive.reason());
  }
  return text;
}

Result<void> dump_log(Disk& disk, std::optional<DatabaseId> archive_name, std::ostream& output) {
  const Result<std::uint64_t> log_id =
      archive_name ? Volume::read_archive(disk, *archive_name).map(&proto::Archive::log_database)
                   : Volume::read_owned_superblock(disk, std::nullopt).map(&proto::Superblock::log_database);
  SEQLINK_RETURN_IF_ERROR(log_id);
  if (archive_name && *log_id == 0)
    return make_error(ErrorCode::not_found, fmt::format("archive {} holds no log", archive_name->value));
  const auto log = disk.open_log({*log_id}, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(log);
  const Result<consensus::LogMetadata> metadata = (*log)->read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  output << fmt::format("seqlink-log 1\nsettled_index {}\n",
                        metadata->settled_index.value_or(metadata->base.index).value);
  for (const consensus::IndexRange& range : list_readable_ranges(**log, *metadata)) {
    SEQLINK_RETURN_IF_ERROR(visit_log(**log, range, [&](const auto& entries) -> Result<void> {
      for (const consensus::Entry& entry : entries) {
        if (entry.data.empty()) continue;
        output << fmt::format("entry {} {} {:02x}\n", entry.index.value, entry.term.value,
                              fmt::join(std::as_bytes(std::span(entry.data.get_text())), ""));
      }
      return {};
    }));
  }
  if (!(output << "end\n").flush()) return make_system_error("write the dump");
  return {};
}

}  // namespace seqlink::monitor
