#include "monitor/storage/volume.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <random>

#include "common/log.h"
#include "common/result.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr std::uint32_t kDiskFormatVersion = 5;
// The number is raised at the first start, so that an earlier release refuses what this one adds.
constexpr std::uint32_t kOldestDiskFormatVersion = 2;
constexpr std::uint32_t kFirstVersionWithDirectoryId = 5;

Result<proto::Superblock> decode_superblock(const Result<std::optional<std::string>>& contents) {
  SEQLINK_RETURN_IF_ERROR(contents);
  if (!*contents) return make_error(ErrorCode::not_found, "the disk is empty: it has no superblock");
  std::string_view body = **contents;
  const auto checksum = consume_integer<std::uint64_t>(body);
  auto superblock = parse_proto<proto::Superblock>(body);
  if (checksum != compute_checksum(body) || !superblock) {
    return make_error(ErrorCode::corrupt_data, "the superblock fails its checksum");
  }
  if (superblock->version() < kOldestDiskFormatVersion || superblock->version() > kDiskFormatVersion) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the disk has format version {}, and this program reads versions {} to {}",
                                  superblock->version(), kOldestDiskFormatVersion, kDiskFormatVersion));
  }
  return std::move(*superblock);
}

Result<proto::Superblock> read_superblock(Disk& disk) { return decode_superblock(disk.read_superblock()); }

Result<void> write_superblock(Disk& disk, const proto::Superblock& superblock) {
  const std::string body = superblock.SerializeAsString();
  const std::string contents = encode_integer(compute_checksum(body)) + body;
  // The copy comes first, so that it lacks no mark that the superblock has.
  if (!superblock.is_unused()) SEQLINK_RETURN_IF_ERROR(disk.write_superblock_copy(contents));
  return disk.write_superblock(contents);
}

// A new disk that was copied over an old one shares the directory with data that must not be deleted. Once
// the disk has run, a database with a higher number can also be what a crash left of a sync.
Result<void> check_no_other_database(Disk& disk, const proto::Superblock& superblock) {
  const auto ids = disk.list_databases();
  SEQLINK_RETURN_IF_ERROR(ids);
  for (const DatabaseId id : *ids) {
    if (id.value == superblock.log_database() || id.value == superblock.store_database()) continue;
    if (id.value > superblock.log_database() && !superblock.is_unused()) continue;
    return make_error(
        ErrorCode::already_exists,
        fmt::format("the data directory also holds db-{} of an earlier monitor; move away every db-* "
                    "directory except db-{} and db-{}",
                    id.value, superblock.log_database(), superblock.store_database()));
  }
  return {};
}

// A disk of an earlier format has no segment that names its log, and only its first write if it has not run.
Result<void> check_no_other_log(const proto::Superblock& superblock, const LogStorage& log,
                                const consensus::LogMetadata& metadata) {
  const bool is_foreign = log.has_directory_id() || log.has_unrelated_writes() ||
                          (superblock.is_unused() && metadata.write_id != 0);
  if (superblock.version() >= kFirstVersionWithDirectoryId || !is_foreign) return {};
  return make_error(
      ErrorCode::already_exists,
      fmt::format("db-{} also holds the log of an earlier monitor, so one data directory was copied "
                  "over another; move this one away",
                  superblock.log_database()));
}

Result<StoreState> read_closed_store_state(Disk& disk, const proto::Superblock& superblock) {
  const auto store = disk.open_database({superblock.store_database()}, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(store);
  return read_store_state(*(*store)->create_snapshot());
}

Result<void> check_store_reaches_log(const Result<StoreState>& state,
                                     const consensus::LogMetadata& metadata) {
  SEQLINK_RETURN_IF_ERROR(state);
  if (state->applied.index > metadata.base.index || state->applied == metadata.base) return {};
  return make_error(ErrorCode::corrupt_data,
                    fmt::format("the store is at term {} index {}, but the log starts after term {} index {}",
                                state->applied.term.value, state->applied.index.value,
                                metadata.base.term.value, metadata.base.index.value));
}

// The files of `init` were copied over the same disk's later state. The superblock may have lost a mark, so
// until its repair the disk can only be read, and only if the log can replay the store's later files.
Result<void> check_overwritten_store(Disk& disk, const proto::Superblock& superblock,
                                     const consensus::LogMetadata& metadata, OpenMode mode) {
  if (!superblock.is_unused() || metadata.write_id == 0) return {};
  const Result<StoreState> state = read_closed_store_state(disk, superblock);
  if (mode == OpenMode::read_only && state && state->applied.index >= metadata.base.index) return {};
  return make_error(
      ErrorCode::already_exists,
      fmt::format("the superblock is that of an unused disk, but db-{} holds later writes, so one data "
                  "directory was copied over another; if a start does not repair this one, move it away",
                  superblock.log_database()));
}

// The store must hold exactly the records of its applied position, and the log must continue from there.
Result<void> verify_store_is_complete(const std::unique_ptr<Volume>& volume) {
  const Result<consensus::LogMetadata> metadata = volume->get_log().read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  const std::shared_ptr<const Snapshot> snapshot = volume->get_store()->create_snapshot();
  const Result<StoreState> state = read_store_state(*snapshot);
  SEQLINK_RETURN_IF_ERROR(check_store_reaches_log(state, *metadata));
  const Result<Digest> digest = compute_digest(*snapshot);
  SEQLINK_RETURN_IF_ERROR(digest);
  if (*digest == state->digest) return {};
  return make_error(ErrorCode::corrupt_data, fmt::format("the store has digest {}, and its metadata says {}",
                                                         to_string(*digest), to_string(state->digest)));
}

bool is_store_behind_log(Volume& volume) {
  const Result<consensus::LogMetadata> metadata = volume.get_log().read_metadata();
  const Result<StoreState> state = read_store_state(*volume.get_store()->create_snapshot());
  return metadata && state && state->applied.index < metadata->base.index;
}

// The databases that the superblock names may be the missing ones, which the operator can copy back.
Result<DatabaseId> choose_log_id(Disk& disk) {
  const auto ids = disk.list_databases();
  SEQLINK_RETURN_IF_ERROR(ids);
  DatabaseId highest_id = ids->empty() ? DatabaseId{} : std::ranges::max(*ids);
  const Result<proto::Superblock> superblock = read_superblock(disk);
  if (superblock) {
    highest_id = std::max(highest_id, {superblock->store_database()});
  } else if (ids->size() == 1) {
    highest_id = highest_id.get_next();  // It may be a log without its store.
  }
  return highest_id.get_next();
}

}  // namespace

Volume::Volume(Disk& disk, proto::Superblock superblock, std::unique_ptr<LogStorage> log,
               std::shared_ptr<Database> store)
    : disk_(disk),
      log_(std::move(log)),
      superblock_(std::move(superblock)),
      store_(std::move(store)),
      last_database_id_{superblock_.store_database()} {}

Result<std::unique_ptr<Volume>> Volume::open(Disk& disk, const std::optional<DiskOwner>& owner,
                                             OpenMode mode) {
  Result<proto::Superblock> superblock = read_superblock(disk);
  SEQLINK_RETURN_IF_ERROR(superblock);
  if (owner &&
      (superblock->cluster_id() != owner->cluster_id || superblock->monitor_name() != owner->monitor_name)) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the disk belongs to {} of cluster {}, not to {} of cluster {}",
                                  superblock->monitor_name(), superblock->cluster_id(), owner->monitor_name,
                                  owner->cluster_id));
  }
  if (mode != OpenMode::read_only) SEQLINK_RETURN_IF_ERROR(repair_overwritten_files(disk, *superblock));
  if (!superblock->damage().empty()) {
    return make_error(ErrorCode::corrupt_data, "the disk is marked as damaged: " + superblock->damage());
  }
  if (mode == OpenMode::read_only) return open_databases(disk, *superblock, mode);
  // RocksDB deletes the files that it does not know, so this check comes before it opens.
  if (superblock->is_first_volume()) SEQLINK_RETURN_IF_ERROR(check_no_other_database(disk, *superblock));
  SEQLINK_RETURN_IF_ERROR(remove_leftover_stores(disk, *superblock));
  auto opened = open_databases(disk, *superblock, mode);
  SEQLINK_RETURN_IF_ERROR(opened);
  std::unique_ptr<Volume> volume = std::move(*opened);
  if (superblock->is_unused()) {
    SEQLINK_RETURN_IF_ERROR(
        volume->update_superblock([](proto::Superblock& used) { used.clear_is_unused(); }));
  }
  if (superblock->version() < kDiskFormatVersion) {
    SEQLINK_RETURN_IF_ERROR(volume->update_superblock([](proto::Superblock& upgraded) {
      if (upgraded.version() == kOldestDiskFormatVersion) upgraded.set_is_upgraded(true);
      upgraded.set_version(kDiskFormatVersion);
    }));
  }
  return volume;
}

// A copy of this disk from before its first start replaces the superblock and the store's choice of a
// manifest, but no later segment, manifest or table. The superblock is restored last, so a crash repeats
// the repair.
Result<void> Volume::repair_overwritten_files(Disk& disk, proto::Superblock& superblock) {
  if (!superblock.is_unused() || superblock.version() < kFirstVersionWithDirectoryId) return {};
  const auto contents = disk.read_superblock_copy();
  SEQLINK_RETURN_IF_ERROR(contents);
  const Result<proto::Superblock> used = decode_superblock(contents);
  if (!used || used->cluster_id() != superblock.cluster_id() ||
      used->monitor_name() != superblock.monitor_name() ||
      used->log_database() != superblock.log_database()) {
    return {};
  }
  // This fails unless the copied first segment has the directory ID of the later ones.
  const Result<consensus::LogMetadata> metadata =
      disk.open_log({superblock.log_database()}, OpenMode::read_only).and_then([](const auto& log) {
        return log->read_metadata();
      });
  SEQLINK_RETURN_IF_ERROR(metadata);
  if (metadata->write_id == 0) return {};
  const Result<void> selected = disk.select_manifest({used->store_database()}, [&] {
    return open_databases(disk, *used, OpenMode::read_only).and_then(verify_store_is_complete);
  });
  if (!selected && selected.error().code == ErrorCode::corrupt_data) {
    return make_error(ErrorCode::already_exists,
                      fmt::format("an unused data directory was copied over another, and the store db-{} "
                                  "fails its verification; move this directory away: {}",
                                  used->store_database(), selected.error().message));
  }
  SEQLINK_RETURN_IF_ERROR(selected);
  SEQLINK_RETURN_IF_ERROR(write_superblock(disk, *used));
  superblock = *used;
  SEQLINK_LOG(warning, "repaired the superblock and db-{}, which an unused copy of this disk had overwritten",
              superblock.store_database());
  return {};
}

// These are what a crash left of a staging store, or of the store that one replaced. They go before anything
// is written, because the disk may be full, but only if the live databases open, because reinstate can use
// them.
Result<void> Volume::remove_leftover_stores(Disk& disk, const proto::Superblock& superblock) {
  const auto is_leftover = [&](std::uint64_t id) {
    return id > superblock.log_database() && id != superblock.store_database();
  };
  const auto ids = disk.list_databases();
  SEQLINK_RETURN_IF_ERROR(ids);
  if (std::ranges::none_of(*ids, is_leftover, &DatabaseId::value)) return {};
  return open_databases(disk, superblock, OpenMode::read_only).and_then([&](const auto& volume) {
    return volume->remove_databases(is_leftover);
  });
}

Result<std::unique_ptr<Volume>> Volume::open_databases(Disk& disk, const proto::Superblock& superblock,
                                                       OpenMode mode) {
  auto log = disk.open_log({superblock.log_database()}, mode);
  SEQLINK_RETURN_IF_ERROR(log);
  const Result<consensus::LogMetadata> metadata = (*log)->read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  SEQLINK_RETURN_IF_ERROR(check_no_other_log(superblock, **log, *metadata));
  SEQLINK_RETURN_IF_ERROR(check_overwritten_store(disk, superblock, *metadata, mode));
  // With an outdated manifest, a read-write open deletes the later tables, which a trimmed log cannot replay.
  if (mode != OpenMode::read_only && metadata->base.index != consensus::LogIndex{})
    SEQLINK_RETURN_IF_ERROR(check_store_reaches_log(read_closed_store_state(disk, superblock), *metadata));
  auto store = disk.open_database({superblock.store_database()}, mode);
  SEQLINK_RETURN_IF_ERROR(store);
  const Result<StoreState> state = read_store_state(*(*store)->create_snapshot());
  SEQLINK_RETURN_IF_ERROR(state);
  SEQLINK_RETURN_IF_ERROR((*log)->reconcile_with_store(state->applied));
  // A leader may have applied any entry of its term.
  const consensus::LogIndex replay_end{metadata->may_apply_ahead ? std::numeric_limits<std::uint64_t>::max()
                                                                 : metadata->last_index.value};
  (*store)->start_replay({metadata->term, replay_end});
  return std::unique_ptr<Volume>(new Volume(disk, superblock, std::move(*log), std::move(*store)));
}

Result<consensus::LogMetadata> Volume::read_log_metadata() const {
  return log_->read_metadata().map([this](consensus::LogMetadata metadata) {
    if (metadata.is_initialized && get_last_write_id(metadata) == 0) {
      const proto::Superblock superblock = get_superblock();
      metadata.previous_write_id = compute_checksum(superblock.cluster_id() + superblock.monitor_name()) / 2;
    }
    return metadata;
  });
}

Result<void> Volume::verify_log_of_only_voter(consensus::LogIndex store_index,
                                              std::uint64_t write_marker) const {
  const Result<consensus::LogMetadata> metadata = read_log_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  const Result<LastBatch> last_batch = get_store()->read_last_batch();
  SEQLINK_RETURN_IF_ERROR(last_batch);
  // The only voter applies no entry before its own log holds it.
  const consensus::LogIndex applied_index = decode_applied_position(last_batch->metadata).index;
  if (applied_index > std::max(store_index, metadata->last_index)) {
    return make_error(
        ErrorCode::corrupt_data,
        fmt::format("the end of the log is lost: it ends at index {}, but the file LAST_BATCH shows "
                    "that index {} was applied",
                    metadata->last_index.value, applied_index.value));
  }
  // A store that is ahead of the log is not part of an earlier copy, and LAST_BATCH shows nothing beyond it.
  if (store_index > metadata->last_index || !is_later_marker(*metadata, write_marker)) return {};
  return make_error(
      ErrorCode::corrupt_data,
      fmt::format("the end of the log is lost, or the disk is an earlier copy: the log ends at index "
                  "{}, but the write marker shows a later write",
                  metadata->last_index.value));
}

Result<void> Volume::verify_files(const ReadPacer& pacer) const {
  SEQLINK_RETURN_IF_ERROR(decode_superblock(disk_.read_uncached_superblock(pacer)));
  SEQLINK_RETURN_IF_ERROR(log_->verify_files(pacer));
  while (true) {
    const std::shared_ptr<Database> store = get_store();
    Result<void> result = store->verify_files(pacer);
    if (store == get_store()) return result;  // Otherwise a sync has replaced it.
  }
}

Result<void> Volume::reinstate(Disk& disk, const Verifier& verify) {
  Result<proto::Superblock> superblock = read_superblock(disk);
  SEQLINK_RETURN_IF_ERROR(superblock);
  auto ids = disk.list_databases();
  SEQLINK_RETURN_IF_ERROR(ids);
  std::erase_if(*ids, [&](DatabaseId id) { return id.value >= superblock->log_database(); });
  std::ranges::sort(*ids);
  if (ids->empty() && !superblock->damage().empty())
    *ids = {{superblock->log_database()}, {superblock->store_database()}};
  superblock->clear_damage();
  // The log has the lowest number. Any other store than the live one is a leftover of a sync, which passes
  // the verification only if it is a valid store for that log too.
  std::optional<Error> first_error;
  for (std::size_t index = 1; index < ids->size(); ++index) {
    superblock->set_log_database(ids->front().value);
    superblock->set_store_database((*ids)[index].value);
    const auto open_volume = [&] { return open_databases(disk, *superblock, OpenMode::read_only); };
    bool may_have_outdated_manifest = false;
    Result<void> result = open_volume().and_then([&](std::unique_ptr<Volume> volume) {
      may_have_outdated_manifest = is_store_behind_log(*volume);
      return verify(std::move(volume));
    });
    bool is_store_unreadable = false;  // CURRENT may name a manifest that is missing or incomplete.
    if (!result && !may_have_outdated_manifest && disk.has_current_file((*ids)[index])) {
      const Result<StoreState> state = read_closed_store_state(disk, *superblock);
      is_store_unreadable = !state && state.error().code == ErrorCode::corrupt_data;
    }
    if (may_have_outdated_manifest || is_store_unreadable) {
      const Result<void> selected = disk.select_manifest(
          (*ids)[index], [&] { return open_volume().and_then(verify_store_is_complete); });
      if (selected) {
        result = open_volume().and_then(verify);
      } else if (may_have_outdated_manifest || selected.error().code != ErrorCode::corrupt_data) {
        result = selected;
      }
    }
    if (result) return write_superblock(disk, *superblock);
    if (!first_error) first_error = result.error();
  }
  return tl::make_unexpected(
      first_error.value_or(Error{ErrorCode::not_found, "the disk holds no quarantined data"}));
}

Result<std::unique_ptr<Volume>> Volume::create(Disk& disk, const DiskOwner& owner,
                                               const Initializer& initialize, bool is_upgraded,
                                               DatabaseId min_log_id) {
  const Result<DatabaseId> unused_id = choose_log_id(disk);
  SEQLINK_RETURN_IF_ERROR(unused_id);
  const DatabaseId log_id = std::max(min_log_id, *unused_id);
  proto::Superblock superblock;
  superblock.set_version(kDiskFormatVersion);
  superblock.set_cluster_id(owner.cluster_id);
  superblock.set_monitor_name(owner.monitor_name);
  superblock.set_is_upgraded(is_upgraded);
  superblock.set_is_unused(initialize != nullptr);
  superblock.set_is_first_volume(initialize != nullptr);
  superblock.set_log_database(log_id.value);
  superblock.set_store_database(log_id.get_next().value);
  auto log = disk.open_log(log_id, OpenMode::create);
  SEQLINK_RETURN_IF_ERROR(log);
  auto store = disk.open_database(log_id.get_next(), OpenMode::create);
  SEQLINK_RETURN_IF_ERROR(store);
  // An unused disk can be copied over its later state, so its LAST_BATCH must not count as exact.
  if (initialize) (*store)->start_replay({{UINT64_MAX}, {UINT64_MAX}});
  Result<consensus::LogMetadata> metadata = initialize ? initialize(*store) : consensus::LogMetadata{};
  SEQLINK_RETURN_IF_ERROR(metadata);
  if (initialize) {
    std::random_device random_device;
    metadata->previous_write_id =
        std::uniform_int_distribution<std::uint64_t>(1, UINT64_MAX / 2)(random_device);
  }
  SEQLINK_RETURN_IF_ERROR((*log)->write_log({.metadata = *metadata}));
  // A copy of an unused disk replaces the first segment. A reopened log continues in the second, whose
  // directory ID then differs.
  if (!initialize) log = disk.open_log(log_id, OpenMode::read_write);
  SEQLINK_RETURN_IF_ERROR(log);
  std::unique_ptr<Volume> volume(new Volume(disk, superblock, std::move(*log), std::move(*store)));
  SEQLINK_RETURN_IF_ERROR(volume->update_superblock([](proto::Superblock&) {}));
  return volume;
}

std::shared_ptr<Database> Volume::get_store() const {
  const std::lock_guard lock(mutex_);
  return store_;
}

proto::Superblock Volume::get_superblock() const {
  const std::lock_guard lock(mutex_);
  return superblock_;
}

Result<NumberedDatabase> Volume::create_staging_store() {
  std::unique_lock lock(mutex_);
  const DatabaseId id = last_database_id_ = last_database_id_.get_next();
  lock.unlock();
  auto database = disk_.open_database(id, OpenMode::create);
  if (database) return NumberedDatabase{id, std::move(*database)};
  SEQLINK_RETURN_IF_ERROR(disk_.remove_database(id));
  return tl::make_unexpected(database.error());
}

Result<void> Volume::switch_store(const NumberedDatabase& staging) {
  const DatabaseId old_id{get_superblock().store_database()};
  SEQLINK_RETURN_IF_ERROR(update_superblock(
      [&](proto::Superblock& superblock) { superblock.set_store_database(staging.id.value); }));
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Database> old_store = std::exchange(store_, staging.database);
  lock.unlock();
  return disk_.remove_database(old_id);
}

Result<void> Volume::remove_set_aside_databases() {
  return remove_databases(
      [log_id = get_superblock().log_database()](std::uint64_t id) { return id < log_id; });
}

Result<void> Volume::mark_damaged(const std::string& reason) {
  return update_superblock([&](proto::Superblock& superblock) { superblock.set_damage(reason); });
}

Result<void> Volume::store_quarantine_markers(const std::vector<std::uint64_t>& write_markers) {
  return update_superblock([&](proto::Superblock& superblock) {
    superblock.mutable_quarantine_write_markers()->Assign(write_markers.begin(), write_markers.end());
  });
}

Result<void> Volume::store_rollback_report_time(std::int64_t time_us) {
  return update_superblock(
      [&](proto::Superblock& superblock) { superblock.set_rollback_report_time_us(time_us); });
}

Result<void> Volume::mark_diverged(const std::string& reason) {
  return update_superblock([&](proto::Superblock& superblock) { superblock.set_divergence(reason); });
}

Result<void> Volume::update_superblock(const std::function<void(proto::Superblock&)>& update) {
  const std::lock_guard write_lock(write_mutex_);
  proto::Superblock superblock = get_superblock();
  update(superblock);
  SEQLINK_RETURN_IF_ERROR(write_superblock(disk_, superblock));
  const std::lock_guard lock(mutex_);
  superblock_ = std::move(superblock);
  return {};
}

Result<void> Volume::remove_databases(const std::function<bool(std::uint64_t id)>& should_remove) {
  const auto ids = disk_.list_databases();
  SEQLINK_RETURN_IF_ERROR(ids);
  for (const DatabaseId id : *ids) {
    if (should_remove(id.value)) SEQLINK_RETURN_IF_ERROR(disk_.remove_database(id));
  }
  return {};
}

}  // namespace seqlink::monitor
