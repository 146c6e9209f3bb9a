#include "monitor/storage/volume.h"

#include <fmt/core.h>

#include <algorithm>
#include <random>

#include "common/log.h"
#include "common/result.h"
#include "monitor/repair/archive.h"
#include "monitor/storage/checksummed_proto.h"

namespace seqlink::monitor {
namespace {

constexpr std::uint32_t kDiskFormatVersion = 7;
// The number is raised at the first start, so that an earlier release refuses what this one adds.
constexpr std::uint32_t kOldestDiskFormatVersion = 2;
// In earlier formats, the databases numbered below the log form the only archive.
constexpr std::uint32_t kFirstVersionWithArchives = 6;

Result<proto::Superblock> decode_superblock(const Result<std::optional<std::string>>& contents) {
  SEQLINK_RETURN_IF_ERROR(contents);
  if (!*contents) return make_error(ErrorCode::not_found, "the disk is empty: it has no superblock");
  auto superblock = decode_checksummed_proto<proto::Superblock>(**contents);
  if (!superblock) {
    return make_error(ErrorCode::corrupt_data, "the superblock fails its checksum");
  }
  if (superblock->version() < kOldestDiskFormatVersion || superblock->version() > kDiskFormatVersion) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the disk has format version {}, and this program reads versions {} to {}",
                                  superblock->version(), kOldestDiskFormatVersion, kDiskFormatVersion));
  }
  return std::move(*superblock);
}

bool is_unreadable(const Result<proto::Superblock>& superblock) {
  return !superblock && (superblock.error().code == ErrorCode::corrupt_data ||
                         superblock.error().code == ErrorCode::not_found);
}

proto::Superblock make_superblock(const DiskOwner& owner) {
  proto::Superblock superblock;
  superblock.set_version(kDiskFormatVersion);
  superblock.set_cluster_id(owner.cluster_id);
  superblock.set_monitor_name(owner.monitor_name);
  return superblock;
}

// Errors: `cause` if no database is readable either.
Result<proto::Superblock> reconstruct_superblock(Disk& disk, const DiskOwner& owner, const Error& cause) {
  const Result<ReadableDatabases> readable =
      disk.list_databases().and_then([&](const auto& ids) { return find_readable_databases(disk, ids); });
  SEQLINK_RETURN_IF_ERROR(readable);
  if (readable->is_empty()) return tl::make_unexpected(cause);
  proto::Superblock superblock = make_superblock(owner);
  return choose_database_id(disk, superblock).map([&](DatabaseId missing_id) {
    superblock.set_log_database(readable->log_id.value_or(missing_id).value);
    superblock.set_store_database(readable->store_id.value_or(missing_id).value);
    return superblock;
  });
}

// The databases that are neither live, nor the checkpoint, nor in an archive.
Result<std::vector<DatabaseId>> list_unnamed_databases(Disk& disk, const proto::Superblock& superblock) {
  return disk.list_databases().map([&](std::vector<DatabaseId> ids) {
    std::erase(ids, DatabaseId{superblock.log_database()});
    std::erase(ids, DatabaseId{superblock.store_database()});
    std::erase(ids, DatabaseId{superblock.checkpoint().database()});
    for (const proto::Archive& archive : superblock.archives()) {
      for (const DatabaseId id : list_archived_databases(archive)) std::erase(ids, id);
    }
    return ids;
  });
}

Result<void> add_archive(Disk& disk, proto::Superblock& superblock, const std::vector<DatabaseId>& ids,
                         const std::string& reason) {
  if (ids.empty()) return {};
  return make_archive(disk, ids, reason).map([&](const proto::Archive& archive) {
    *superblock.add_archives() = archive;
  });
}

Result<proto::Superblock> read_superblock(Disk& disk) {
  Result<proto::Superblock> superblock = decode_superblock(disk.read_superblock());
  if (is_unreadable(superblock)) {
    Result<proto::Superblock> copy = decode_superblock(disk.read_superblock_copy());
    if (!is_unreadable(copy)) superblock = std::move(copy);
  }
  if (!superblock || superblock->version() >= kFirstVersionWithArchives || superblock->is_first_volume())
    return superblock;
  auto ids = list_unnamed_databases(disk, *superblock);
  SEQLINK_RETURN_IF_ERROR(ids);
  std::erase_if(*ids, [&](DatabaseId id) { return id.value > superblock->log_database(); });
  SEQLINK_RETURN_IF_ERROR(add_archive(disk, *superblock, *ids, "an earlier release quarantined it"));
  return superblock;
}

// Call before the superblock drops the archive. Otherwise a start beside damage could archive them again.
Result<void> remove_archived_databases(Disk& disk, const proto::Archive& archive) {
  for (const DatabaseId id : list_archived_databases(archive))
    SEQLINK_RETURN_IF_ERROR(disk.remove_database(id));
  return {};
}

// Returns its index in the superblock.
Result<int> find_archive(const proto::Superblock& superblock, DatabaseId name) {
  for (int index = 0; index < superblock.archives_size(); ++index) {
    if (list_archived_databases(superblock.archives(index)).front() == name) return index;
  }
  return make_error(ErrorCode::not_found, fmt::format("the disk has no archive {}", name.value));
}

Result<void> write_superblock(Disk& disk, const proto::Superblock& superblock) {
  const std::string contents = encode_checksummed_proto(superblock);
  // The copy comes first, so that it lacks no mark that the superblock has.
  SEQLINK_RETURN_IF_ERROR(disk.write_superblock_copy(contents));
  return disk.write_superblock(contents);
}

}  // namespace

Result<void> check_owner(const DiskOwner& actual, const std::optional<DiskOwner>& expected) {
  if (!expected ||
      (actual.cluster_id == expected->cluster_id && actual.monitor_name == expected->monitor_name))
    return {};
  return make_error(
      ErrorCode::invalid_argument,
      fmt::format("the disk belongs to {} of cluster {}, not to {} of cluster {}", actual.monitor_name,
                  actual.cluster_id, expected->monitor_name, expected->cluster_id));
}

Result<proto::Superblock> Volume::read_owned_superblock(Disk& disk, const std::optional<DiskOwner>& owner) {
  Result<proto::Superblock> superblock = read_superblock(disk);
  if (superblock)
    SEQLINK_RETURN_IF_ERROR(check_owner({superblock->cluster_id(), superblock->monitor_name()}, owner));
  return superblock;
}

Volume::Volume(Disk& disk, proto::Superblock superblock, LiveDatabases databases, DatabaseId next_database_id)
    : disk_(disk),
      log_(std::move(databases.log)),
      initial_damage_(std::move(databases.damage)),
      superblock_(std::move(superblock)),
      store_(std::move(databases.store)),
      next_database_id_(next_database_id) {}

Result<std::unique_ptr<Volume>> Volume::open(Disk& disk, const std::optional<DiskOwner>& owner, OpenMode mode,
                                             RepairOptions options) {
  const Result<proto::Superblock> stored = decode_superblock(disk.read_superblock());
  Result<proto::Superblock> superblock = read_owned_superblock(disk, owner);
  // The databases may be those of another monitor, or of an archive, so they keep their data but not their
  // vote.
  if (is_unreadable(superblock) && owner) {
    options.unknown_loss =
        Error{ErrorCode::corrupt_data, "the superblock and its copy are missing or damaged"};
    superblock = reconstruct_superblock(disk, *owner, superblock.error());
  }
  SEQLINK_RETURN_IF_ERROR(superblock);
  if (mode != OpenMode::read_only) {
    SEQLINK_RETURN_IF_ERROR(resolve_unnamed_databases(disk, *superblock, options.unknown_loss.has_value()));
    SEQLINK_RETURN_IF_ERROR(free_space_for_start(disk, *superblock, options));
  }
  auto opened = open_databases(disk, *superblock, mode, options);
  SEQLINK_RETURN_IF_ERROR(opened);
  // The repair's writes show that the device works now. If it had only failed for a moment, nothing is lost.
  if (mode != OpenMode::read_only && (*opened)->superblock_.loss() != superblock->loss() &&
      open_databases(disk, *superblock, OpenMode::read_only, options)
          .map([](const auto& again) { return again->initial_damage_.empty(); })
          .value_or(false)) {
    opened->reset();
    SEQLINK_RETURN_IF_ERROR(resolve_unnamed_databases(disk, *superblock, /*is_superblock_lost=*/false));
    opened = open_databases(disk, *superblock, mode, options);
    SEQLINK_RETURN_IF_ERROR(opened);
  }
  std::unique_ptr<Volume> volume = std::move(*opened);
  if (!stored && volume->initial_damage_.empty())
    volume->initial_damage_ = "the superblock is missing or damaged";
  if (mode == OpenMode::read_only) return volume;

  proto::Superblock& updated = volume->superblock_;
  updated.clear_is_unused();
  updated.clear_is_first_volume();
  if (updated.version() == kOldestDiskFormatVersion) updated.set_is_upgraded(true);
  updated.set_version(kDiskFormatVersion);
  // After a crash between the two writes, the copy can name a store that this start has deleted.
  const auto is_current = [&](const Result<proto::Superblock>& each) {
    return each && each->SerializeAsString() == updated.SerializeAsString();
  };
  if (!is_current(stored) || !is_current(decode_superblock(disk.read_superblock_copy())))
    SEQLINK_RETURN_IF_ERROR(volume->rewrite_superblock());
  return volume;
}

Result<proto::Archive> Volume::read_archive(Disk& disk, DatabaseId name) {
  return read_superblock(disk).and_then([name](const proto::Superblock& superblock) {
    return find_archive(superblock, name).map([&](int index) { return superblock.archives(index); });
  });
}

Result<void> Volume::delete_archive(Disk& disk, DatabaseId name) {
  Result<proto::Superblock> superblock = read_superblock(disk);
  SEQLINK_RETURN_IF_ERROR(superblock);
  const Result<int> index = find_archive(*superblock, name);
  SEQLINK_RETURN_IF_ERROR(index);
  SEQLINK_RETURN_IF_ERROR(remove_archived_databases(disk, superblock->archives(*index)));
  superblock->mutable_archives()->DeleteSubrange(*index, 1);
  return write_superblock(disk, *superblock);
}

Result<std::unique_ptr<Volume>> Volume::open_archive(Disk& disk, DatabaseId name) {
  Result<proto::Superblock> superblock = read_superblock(disk);
  SEQLINK_RETURN_IF_ERROR(superblock);
  const Result<int> index = find_archive(*superblock, name);
  SEQLINK_RETURN_IF_ERROR(index);
  const auto readable = find_readable_databases(disk, list_archived_databases(superblock->archives(*index)));
  SEQLINK_RETURN_IF_ERROR(readable);
  superblock->set_log_database(readable->log_id.value_or(DatabaseId{}).value);
  superblock->set_store_database(readable->store_id.value_or(DatabaseId{}).value);
  return open_databases(disk, *superblock, OpenMode::read_only);
}

// These are what a crash left of a sync or a repair. They go before anything is written, because the disk may
// be full. Beside damaged live databases, a readable one may be the last copy of its records.
Result<void> Volume::resolve_unnamed_databases(Disk& disk, proto::Superblock& superblock,
                                               bool is_superblock_lost) {
  const auto ids = list_unnamed_databases(disk, superblock);
  SEQLINK_RETURN_IF_ERROR(ids);
  if (ids->empty()) return {};
  if (is_superblock_lost) return add_archive(disk, superblock, *ids, "the superblock was lost");
  const auto volume = open_databases(disk, superblock, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(volume);
  for (const DatabaseId id : *ids) {
    const Result<bool> is_redundant = (*volume)->initial_damage_.empty()
                                          ? true
                                          : is_derived_from_log(disk, id, {superblock.log_database()});
    SEQLINK_RETURN_IF_ERROR(is_redundant);
    SEQLINK_RETURN_IF_ERROR(*is_redundant
                                ? disk.remove_database(id)
                                : add_archive(disk, superblock, {id}, "a crash left it beside damage"));
  }
  return {};
}

// Only a running monitor deletes its checkpoint otherwise, and it cannot start on a full disk.
Result<void> Volume::free_space_for_start(Disk& disk, proto::Superblock& superblock,
                                          const RepairOptions& options) {
  constexpr std::uint64_t kMinAvailableBytes = std::uint64_t{32} << 20;
  if (!superblock.has_checkpoint() || disk.get_available_bytes().value_or(UINT64_MAX) >= kMinAvailableBytes)
    return {};
  const auto volume = open_databases(disk, superblock, OpenMode::read_only, options);
  SEQLINK_RETURN_IF_ERROR(volume);
  if (!(*volume)->initial_damage_.empty() || !superblock.loss().empty()) return {};
  const Result<void> verified = (*volume)->get_store()->verify_files([] { return Result<void>{}; });
  if (!verified) {
    SEQLINK_LOG(warning, "keeping the checkpoint on a nearly full disk, because it can repair the store: {}",
                verified.error().message);
    return {};
  }
  SEQLINK_LOG(warning, "deleting the checkpoint, because the disk is nearly full");
  // A write of the superblock needs space, so it comes later.
  return disk.remove_database({superblock.checkpoint().database()}).map([&] {
    superblock.clear_checkpoint();
  });
}

Result<std::unique_ptr<Volume>> Volume::open_databases(Disk& disk, proto::Superblock superblock,
                                                       OpenMode mode, const RepairOptions& options) {
  auto log = disk.open_log({superblock.log_database()}, mode);
  Result<LiveDatabases> databases = open_live_databases(disk, superblock, std::move(log), mode, options);
  SEQLINK_RETURN_IF_ERROR(databases);
  return choose_database_id(disk, superblock).map([&](DatabaseId next_id) {
    return std::unique_ptr<Volume>(new Volume(disk, std::move(superblock), std::move(*databases), next_id));
  });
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

Result<VolumeDamage> Volume::verify_files(const ReadPacer& pacer) const {
  const auto record_damage = [](const Result<void>& result, std::optional<Error>& damage) -> Result<void> {
    if (result || result.error().code != ErrorCode::corrupt_data) return result;
    damage = result.error();
    return {};
  };
  VolumeDamage damage;
  SEQLINK_RETURN_IF_ERROR(record_damage(
      decode_superblock(disk_.read_uncached_superblock(pacer)).map([](const auto&) {}), damage.superblock));
  SEQLINK_RETURN_IF_ERROR(record_damage(log_->verify_files(pacer), damage.log));
  SEQLINK_RETURN_IF_ERROR(record_damage(verify_checkpoint(pacer), damage.checkpoint));
  while (true) {
    const std::shared_ptr<Database> store = get_store();
    const Result<void> result = store->verify_files(pacer);
    // Otherwise a sync has replaced it.
    if (store == get_store()) return record_damage(result, damage.store).map([&] { return damage; });
  }
}

Result<void> Volume::verify_checkpoint(const ReadPacer& pacer) const {
  const std::uint64_t id = get_superblock().checkpoint().database();
  if (id == 0) return {};
  const Result<void> result =
      open_checkpoint().and_then([&](const auto& checkpoint) { return checkpoint->verify_files(pacer); });
  // Its successor was read back when it was written.
  return id == get_superblock().checkpoint().database() ? result : Result<void>{};
}

Result<void> Volume::restore_latest_archive(Disk& disk) {
  const Result<proto::Superblock> superblock = read_superblock(disk);
  SEQLINK_RETURN_IF_ERROR(superblock);
  if (superblock->archives().empty()) return {};
  proto::Superblock restored = *superblock;
  std::vector<DatabaseId> ids = list_archived_databases(*restored.archives().rbegin());
  restored.mutable_archives()->RemoveLast();
  const Result<ReadableDatabases> readable = find_readable_databases(disk, ids);
  SEQLINK_RETURN_IF_ERROR(readable);
  if (readable->log_id) {
    std::ranges::replace(ids, *readable->log_id, DatabaseId{restored.log_database()});
    restored.set_log_database(readable->log_id->value);
  }
  if (readable->store_id) {
    std::ranges::replace(ids, *readable->store_id, DatabaseId{restored.store_database()});
    restored.set_store_database(readable->store_id->value);
  }
  const auto describe_usable_data = [&](const proto::Superblock& each) -> Result<proto::Archive> {
    const auto volume = open_databases(disk, each, OpenMode::read_only);
    SEQLINK_RETURN_IF_ERROR(volume);
    return read_applied_state(*(*volume)->get_store()->create_snapshot()).and_then([&](const auto& applied) {
      return describe_archive(&(*volume)->get_log(), applied, "");
    });
  };
  const Result<proto::Archive> live = describe_usable_data(*superblock);
  SEQLINK_RETURN_IF_ERROR(live);
  const Result<proto::Archive> candidate = describe_usable_data(restored);
  SEQLINK_RETURN_IF_ERROR(candidate);
  if (candidate->last_index() <= live->last_index() || candidate->last_term() < live->last_term() ||
      (!live->history().empty() && candidate->history() != live->history())) {
    return {};
  }
  SEQLINK_RETURN_IF_ERROR(add_archive(disk, restored, ids, "`seqlink-monitor reinstate` replaced it"));
  restored.set_version(kDiskFormatVersion);
  const RepairOptions options{.unknown_loss =
                                  Error{ErrorCode::corrupt_data, "its data comes from an archive"}};
  return open_databases(disk, restored, OpenMode::read_write, options).and_then([](const auto& volume) {
    return volume->rewrite_superblock();
  });
}

Result<std::unique_ptr<Volume>> Volume::archive_and_create(Disk& disk, const DiskOwner& owner,
                                                           const std::string& reason) {
  const Result<proto::Superblock> previous = read_superblock(disk);
  if (!is_unreadable(previous)) SEQLINK_RETURN_IF_ERROR(previous);
  proto::Superblock superblock = make_superblock(owner);
  if (previous) *superblock.mutable_archives() = previous->archives();
  // restore_latest_archive can make the previous log live again.
  if (previous && previous->has_recorded_lists())
    *superblock.mutable_recorded_lists() = previous->recorded_lists();
  const auto ids = list_unnamed_databases(disk, superblock);
  SEQLINK_RETURN_IF_ERROR(ids);
  SEQLINK_RETURN_IF_ERROR(add_archive(disk, superblock, *ids, reason));
  return choose_database_id(disk, previous.value_or(superblock)).and_then([&](DatabaseId log_id) {
    return create_databases(disk, std::move(superblock), {}, log_id);
  });
}

Result<std::unique_ptr<Volume>> Volume::create(Disk& disk, const DiskOwner& owner,
                                               const Initializer& initialize, bool is_upgraded) {
  if (!initialize) return archive_and_create(disk, owner, "the monitor started again with an empty log");
  proto::Superblock superblock = make_superblock(owner);
  superblock.set_is_upgraded(is_upgraded);
  return create_databases(disk, std::move(superblock), initialize, DatabaseId{1});
}

Result<std::unique_ptr<Volume>> Volume::create_databases(Disk& disk, proto::Superblock superblock,
                                                         const Initializer& initialize, DatabaseId log_id) {
  superblock.set_log_database(log_id.value);
  superblock.set_store_database(log_id.get_next().value);
  auto log = disk.open_log(log_id, OpenMode::create);
  SEQLINK_RETURN_IF_ERROR(log);
  auto store = disk.open_database(log_id.get_next(), OpenMode::create);
  SEQLINK_RETURN_IF_ERROR(store);
  Result<consensus::LogMetadata> metadata = initialize ? initialize(*store) : consensus::LogMetadata{};
  SEQLINK_RETURN_IF_ERROR(metadata);
  if (initialize && metadata->previous_write_id == 0) {
    std::random_device random_device;
    metadata->previous_write_id =
        std::uniform_int_distribution<std::uint64_t>(1, UINT64_MAX / 2)(random_device);
  }
  SEQLINK_RETURN_IF_ERROR((*log)->write_log({.metadata = *metadata}));
  std::unique_ptr<Volume> volume(
      new Volume(disk, superblock, {std::move(*log), std::move(*store)}, log_id.get_next().get_next()));
  SEQLINK_RETURN_IF_ERROR(volume->rewrite_superblock());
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

std::vector<DatabaseId> Volume::list_archive_names() const {
  const std::lock_guard lock(mutex_);
  std::vector<DatabaseId> names;
  for (const proto::Archive& archive : superblock_.archives())
    names.push_back(list_archived_databases(archive).front());
  return names;
}

consensus::RecordedLists Volume::get_recorded_lists() const {
  const std::lock_guard lock(mutex_);
  const proto::RecordedLists& record = superblock_.recorded_lists();
  return {{record.log_id()},
          consensus::decode_membership(record.committed()).value_or(consensus::Membership{}),
          consensus::decode_membership(record.latest()).value_or(consensus::Membership{})};
}

Result<NumberedDatabase> Volume::create_staging_store() {
  std::unique_lock lock(mutex_);
  const DatabaseId id = std::exchange(next_database_id_, next_database_id_.get_next());
  lock.unlock();
  auto database = disk_.open_database(id, OpenMode::create);
  if (database) return NumberedDatabase{id, std::move(*database)};
  SEQLINK_RETURN_IF_ERROR(disk_.remove_database(id));
  return tl::make_unexpected(database.error());
}

Result<void> Volume::switch_store(const NumberedDatabase& staging,
                                  const std::optional<proto::Archive>& archive) {
  const DatabaseId old_id{get_superblock().store_database()};
  SEQLINK_RETURN_IF_ERROR(update_superblock([&](proto::Superblock& superblock) {
    superblock.set_store_database(staging.id.value);
    if (archive) (*superblock.add_archives() = *archive).add_store_databases(old_id.value);
  }));
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Database> old_store = std::exchange(store_, staging.database);
  lock.unlock();
  return archive ? Result<void>{} : disk_.remove_database(old_id);
}

Result<std::shared_ptr<Database>> Volume::open_checkpoint() const {
  return open_checkpoint(disk_, get_superblock().checkpoint());
}

// RocksDB takes a MANIFEST that has lost its end for an interrupted write. The position is written last.
Result<std::shared_ptr<Database>> Volume::open_checkpoint(Disk& disk, const proto::Checkpoint& checkpoint) {
  Result<std::shared_ptr<Database>> database =
      disk.open_database({checkpoint.database()}, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(database);
  const Result<StoreState> state = read_store_state(*(*database)->create_snapshot());
  SEQLINK_RETURN_IF_ERROR(state);
  if (state->applied == consensus::Position{{checkpoint.term()}, {checkpoint.index()}}) return database;
  return make_error(ErrorCode::corrupt_data,
                    fmt::format("the checkpoint db-{} is at index {}, expected {}", checkpoint.database(),
                                state->applied.index.value, checkpoint.index()));
}

Result<void> Volume::switch_checkpoint(const std::optional<proto::Checkpoint>& checkpoint,
                                       bool needs_archive) {
  const DatabaseId old_id{get_superblock().checkpoint().database()};
  const Result<proto::Archive> archive =
      needs_archive ? make_archive(disk_, {old_id}, "it is a checkpoint of an earlier history")
                    : proto::Archive{};
  SEQLINK_RETURN_IF_ERROR(archive);
  SEQLINK_RETURN_IF_ERROR(update_superblock([&](proto::Superblock& superblock) {
    superblock.clear_checkpoint();
    if (checkpoint) *superblock.mutable_checkpoint() = *checkpoint;
    if (needs_archive) *superblock.add_archives() = *archive;
  }));
  return needs_archive || old_id == DatabaseId{} ? Result<void>{} : disk_.remove_database(old_id);
}

Result<std::vector<DatabaseId>> Volume::delete_superseded_archives(const StoreState& state) {
  const proto::Superblock superblock = get_superblock();
  std::vector<DatabaseId> names;
  for (const proto::Archive& archive : superblock.archives()) {
    const Result<bool> is_superseded =
        is_archive_superseded(disk_, archive, *get_store()->create_snapshot(), state);
    SEQLINK_RETURN_IF_ERROR(is_superseded);
    if (!*is_superseded) continue;
    // A leader's store can hold entries that its log lacks.
    if (names.empty()) SEQLINK_RETURN_IF_ERROR(get_store()->sync_writes());
    const DatabaseId name = names.emplace_back(list_archived_databases(archive).front());
    SEQLINK_RETURN_IF_ERROR(remove_archived_databases(disk_, archive));
    SEQLINK_RETURN_IF_ERROR(update_superblock([name](proto::Superblock& current) {
      current.mutable_archives()->DeleteSubrange(find_archive(current, name).value(), 1);
    }));
  }
  return names;
}

Result<void> Volume::rewrite_superblock() {
  return update_superblock([](proto::Superblock&) {});
}

Result<void> Volume::store_loss(const std::string& reason) {
  return update_superblock([&](proto::Superblock& superblock) {
    superblock.set_loss(reason);
    if (reason.empty()) superblock.clear_has_dropped_blocking_entry();
  });
}

Result<void> Volume::store_rollback_report_time(std::int64_t time_us) {
  return update_superblock(
      [&](proto::Superblock& superblock) { superblock.set_rollback_report_time_us(time_us); });
}

Result<void> Volume::store_recorded_lists(const consensus::RecordedLists& lists,
                                          const consensus::Membership& initial_list) {
  return update_superblock([&](proto::Superblock& superblock) {
    *superblock.mutable_recorded_lists() = encode_recorded_lists(lists);
    superblock.set_initial_membership(encode_membership(initial_list));
  });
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

}  // namespace seqlink::monitor
