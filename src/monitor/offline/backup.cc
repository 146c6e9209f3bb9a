#include "monitor/offline/backup.h"

#include <fmt/format.h>

#include <thread>

#include "common/file.h"
#include "common/result.h"
#include "map/map_events.h"
#include "map/map_store.h"
#include "monitor/offline/backup_file.h"
#include "monitor/state/event_log.h"
#include "monitor/state/feature_version.h"
#include "monitor/state/first_version.h"
#include "monitor/state/state_machine.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr std::size_t kBackupChunkBytes = std::size_t{1} << 20;

Result<void> write_backup_contents(const CompleteVolume& source, const ByteSink& write_bytes) {
  BackupEncoder encoder(source.snapshot, source.state, source.volume->get_superblock());
  while (!encoder.is_finished())
    SEQLINK_RETURN_IF_ERROR(encoder.encode_chunk(kBackupChunkBytes).and_then(write_bytes));
  return {};
}

// Other voters can confirm writes of which this disk shows no trace.
Result<void> check_is_only_voter(const CompleteVolume& source) {
  const Result<consensus::AppliedState> applied = read_applied_state(*source.snapshot);
  SEQLINK_RETURN_IF_ERROR(applied);
  const consensus::Membership membership = applied->membership.value_or(source.metadata.initial_membership);
  const bool is_voter =
      membership.has_voter(consensus::get_monitor_id(source.volume->get_superblock().monitor_name()));
  // A disk of release 0.1.0 stores no list.
  if (membership.members.empty() || (is_voter && membership.count_voters() == 1)) return {};
  return make_error(
      ErrorCode::outcome_unknown,
      fmt::format(
          "this disk is {}, so it can lack confirmed writes. Run `seqlink backup`, or export the disks "
          "of a majority with `--uncommitted include`",
          is_voter ? fmt::format("one of {} voters", membership.count_voters()) : "not a voter's"));
}

// Writes the store of the new cluster: the backup's records, with a restored map and no member list.
class StoreRestorer {
 public:
  StoreRestorer(const std::shared_ptr<Database>& store, consensus::Position position, consensus::LogId log_id,
                const StoreState& backup)
      : loader_(store), state_{.applied = position, .log_id = log_id}, old_ranges_(backup.version_ranges) {}

  Result<StoreState> load_backup(BackupFileReader& reader) {
    SEQLINK_RETURN_IF_ERROR(reader.read_records(
        [this](std::string_view key, std::string_view value) { return restore_record(key, value); }));
    SEQLINK_RETURN_IF_ERROR(write_map_once());
    return loader_.finish_loading(state_).map([&](const auto&) { return state_; });
  }

 private:
  Result<void> restore_record(std::string_view key, std::string_view value) {
    const auto family = static_cast<Family>(key.front());
    if (family > Family::map) SEQLINK_RETURN_IF_ERROR(write_map_once());
    if ((family == Family::key_value || family == Family::large_value) && !old_ranges_.empty()) {
      const VersionedValue decoded = decode_versioned_value(value, old_ranges_);
      return write_record(key, concatenate(encode_integer(decoded.version), decoded.value));
    }
    if (family == Family::map) old_map_.emplace_back(key.substr(1), value);
    return family == Family::map || family == Family::membership ? Result<void>{} : write_record(key, value);
  }

  Result<void> write_map_once() {
    if (std::exchange(is_map_written_, true)) return {};
    const auto scan_old_map = [&](const map::StoreVisitor& visit) -> Result<void> {
      for (const auto& [key, value] : old_map_) visit(key, value);
      return {};
    };
    auto writes = map::make_restored_map(scan_old_map, state_.applied.index.value,
                                         Incarnation{state_.applied.index.value});
    SEQLINK_RETURN_IF_ERROR(writes);
    std::ranges::sort(*writes, {}, &map::StoreWrite::key);
    for (const auto& [key, value] : *writes) {
      if (value) SEQLINK_RETURN_IF_ERROR(write_record(make_store_key(Family::map, key), *value));
    }
    return {};
  }

  Result<void> write_record(std::string_view key, std::string_view value) {
    state_.digest.add_record(key, value);
    return loader_.add_record(key, value);
  }

  StoreLoader loader_;
  StoreState state_;
  VersionRanges old_ranges_;
  std::vector<std::pair<std::string, std::string>> old_map_;
  bool is_map_written_ = false;
};

// Has no effect if the backup precedes the event log.
Result<StoreState> record_restore(Database& store, const StoreState& state, consensus::WallTime time) {
  const std::shared_ptr<const Snapshot> snapshot = store.create_snapshot();
  const Result<FeatureVersion> feature_version = read_feature_version(*snapshot);
  SEQLINK_RETURN_IF_ERROR(feature_version);
  if (*feature_version < kEventFeatureVersion) return state;
  map::MapStore map_store;
  SEQLINK_RETURN_IF_ERROR(map_store.load_map([&](const map::StoreVisitor& visit) {
    return scan_family(*snapshot, Family::map, "", [&](std::string_view key, std::string_view value) {
      visit(key, value);
      return true;
    });
  }));
  map::proto::EventBatch events;
  map::add_restore_events(map_store.get_map(), events);
  Result<StoreTransaction> transaction = StoreTransaction::begin(store);
  SEQLINK_RETURN_IF_ERROR(transaction);
  SEQLINK_RETURN_IF_ERROR(skip_event_numbers(*transaction, state.get_version()));
  SEQLINK_RETURN_IF_ERROR(append_events(*transaction, encode_event_batch(std::move(events), time)));
  SEQLINK_RETURN_IF_ERROR(std::move(*transaction).commit());
  SEQLINK_RETURN_IF_ERROR(store.sync_writes());
  return read_store_state(*store.create_snapshot());
}

// A history that has just started has versions ahead of a correct clock. compute_first_version would add
// days, and a later restore of the same backup none. So this blocks until the clock has passed them.
consensus::WallTime wait_for_version_time(std::uint64_t last_version, consensus::WallTime time) {
  constexpr std::uint64_t kMaxLeadUs = 60'000'000;   // See get_next_history_term.
  constexpr auto kMargin = std::chrono::seconds(1);  // For the versions that have followed the backup.
  const auto time_us = static_cast<std::uint64_t>(time.time_since_epoch().count());
  if (last_version < time_us || last_version - time_us > kMaxLeadUs) return time;
  const auto delay = std::chrono::microseconds(static_cast<std::int64_t>(last_version - time_us)) + kMargin;
  std::this_thread::sleep_for(delay);
  return time + delay;
}

}  // namespace

Result<BackupSummary> write_backup(Disk& disk, const std::filesystem::path& backup_path,
                                   std::optional<ReplayLimit> limit, std::optional<DatabaseId> archive_name) {
  const Result<std::filesystem::path> path = resolve_output_path(backup_path);
  SEQLINK_RETURN_IF_ERROR(path);
  Result<CompleteVolume> source =
      archive_name ? Volume::open_archive(disk, *archive_name).and_then(read_complete_volume)
      : limit      ? Volume::open(disk, std::nullopt, OpenMode::read_only).and_then(read_complete_volume)
                   : open_complete_volume(disk, std::nullopt, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(source);
  const Result<LogSuffix> suffix = replay_log(*source, limit.value_or(ReplayLimit::whole_log));
  SEQLINK_RETURN_IF_ERROR(suffix);
  if ((archive_name || !source->describe_loss().empty()) && source->state.applied == consensus::Position{}) {
    return make_error(
        ErrorCode::not_found,
        fmt::format("{} holds no readable prefix of the writes; `dump-log` prints its entries",
                    archive_name ? fmt::format("archive {}", archive_name->value) : "the disk"));
  }
  if (!limit && suffix->lacks_applied_entries()) {
    return make_error(ErrorCode::outcome_unknown, describe_log_suffix(*suffix, "") +
                                                      "Run `seqlink backup`, take another monitor's disk, or "
                                                      "accept the loss with `--uncommitted include`");
  }
  if (!limit && !archive_name) SEQLINK_RETURN_IF_ERROR(check_is_only_voter(*source));
  const auto write_contents = [&](const ByteSink& sink) { return write_backup_contents(*source, sink); };
  return stream_file_atomically(*path, write_contents, 0600).map([&] {
    return BackupSummary{source->state, *suffix, source->volume->get_superblock().divergence(),
                         source->describe_loss()};
  });
}

Result<StoreState> restore_backup(Disk& disk, const DiskOwner& owner,
                                  const std::filesystem::path& backup_path, const RestoreOptions& options) {
  Result<BackupFileReader> reader = BackupFileReader::open(backup_path);
  SEQLINK_RETURN_IF_ERROR(reader);
  const proto::BackupManifest& manifest = reader->get_manifest();
  if (manifest.cluster_id() == owner.cluster_id) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("the backup is from cluster {}; restore it into a new cluster_id", owner.cluster_id));
  }
  const StoreState backup = decode_store_state(manifest.state());
  const std::int64_t time_us = options.time.time_since_epoch().count();
  if (options.time < consensus::kEarliestWallTime) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format(
            "the time of the restore, {} microseconds since 1970, is before 2025; set this machine's clock",
            time_us));
  }
  const consensus::WallTime time = wait_for_version_time(backup.get_version(), options.time);
  const consensus::Position position{
      backup.applied.term.get_next(),
      {std::max(options.min_version,
                compute_first_version(backup.get_version(),
                                      static_cast<std::uint64_t>(time.time_since_epoch().count())))}};
  const consensus::LogId log_id{compute_checksum(owner.cluster_id) | 1};  // The cluster ID is random.
  StoreState state;
  const auto initialize = [&](const std::shared_ptr<Database>& store) {
    return StoreRestorer(store, position, log_id, backup)
        .load_backup(*reader)
        .and_then([&](const StoreState& loaded) { return record_restore(*store, loaded, time); })
        .map([&](const StoreState& restored) {
          state = restored;
          return consensus::LogMetadata{.is_initialized = true,
                                        .term = position.term,
                                        .base = position,
                                        .last_index = position.index,
                                        .initial_membership = options.membership,
                                        .first_candidate = consensus::get_monitor_id(owner.monitor_name)};
        });
  };
  return create_first_volume(disk, owner, initialize, manifest.is_upgraded()).map([&] { return state; });
}

}  // namespace seqlink::monitor
