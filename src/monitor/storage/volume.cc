#include "monitor/storage/volume.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/result.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr std::uint32_t kDiskFormatVersion = 4;
// The number is raised at the first start, so that an earlier release refuses what this one adds.
constexpr std::uint32_t kOldestDiskFormatVersion = 2;

Result<proto::Superblock> read_superblock(Disk& disk) {
  const auto contents = disk.read_superblock();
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

Result<void> write_superblock(Disk& disk, const proto::Superblock& superblock) {
  const std::string body = superblock.SerializeAsString();
  return disk.write_superblock(encode_integer(compute_checksum(body)) + body);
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
  const Result<proto::Superblock> superblock = read_superblock(disk);
  SEQLINK_RETURN_IF_ERROR(superblock);
  if (owner &&
      (superblock->cluster_id() != owner->cluster_id || superblock->monitor_name() != owner->monitor_name)) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the disk belongs to {} of cluster {}, not to {} of cluster {}",
                                  superblock->monitor_name(), superblock->cluster_id(), owner->monitor_name,
                                  owner->cluster_id));
  }
  if (!superblock->damage().empty()) {
    return make_error(ErrorCode::corrupt_data, "the disk is marked as damaged: " + superblock->damage());
  }
  auto opened = open_databases(disk, *superblock, mode);
  if (!opened || mode == OpenMode::read_only) return opened;
  std::unique_ptr<Volume> volume = std::move(*opened);
  if (superblock->is_first_volume()) SEQLINK_RETURN_IF_ERROR(check_no_other_database(disk, *superblock));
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
  // These are what a crash left of a staging store, or of the store that one replaced.
  SEQLINK_RETURN_IF_ERROR(volume->remove_databases([&](std::uint64_t id) {
    return id > superblock->log_database() && id != superblock->store_database();
  }));
  return volume;
}

Result<std::unique_ptr<Volume>> Volume::open_databases(Disk& disk, const proto::Superblock& superblock,
                                                       OpenMode mode) {
  auto log = disk.open_log({superblock.log_database()}, mode);
  SEQLINK_RETURN_IF_ERROR(log);
  auto store = disk.open_database({superblock.store_database()}, mode);
  SEQLINK_RETURN_IF_ERROR(store);
  return std::unique_ptr<Volume>(new Volume(disk, superblock, std::move(*log), std::move(*store)));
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
    const Result<void> result = open_databases(disk, *superblock, OpenMode::read_only).and_then(verify);
    if (result) return write_superblock(disk, *superblock);
    if (!first_error) first_error = result.error();
  }
  return tl::make_unexpected(
      first_error.value_or(Error{ErrorCode::not_found, "the disk holds no quarantined data"}));
}

Result<std::unique_ptr<Volume>> Volume::create(Disk& disk, const DiskOwner& owner,
                                               const Initializer& initialize, bool is_upgraded,
                                               DatabaseId min_log_id) {
  const auto existing_ids = disk.list_databases();
  SEQLINK_RETURN_IF_ERROR(existing_ids);
  const DatabaseId log_id = std::max(
      min_log_id, (existing_ids->empty() ? DatabaseId{} : std::ranges::max(*existing_ids)).get_next());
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
  const Result<consensus::LogMetadata> metadata = initialize ? initialize(*store) : consensus::LogMetadata{};
  SEQLINK_RETURN_IF_ERROR(metadata);
  std::unique_ptr<Volume> volume(new Volume(disk, superblock, std::move(*log), std::move(*store)));
  SEQLINK_RETURN_IF_ERROR(volume->log_->write_log({.metadata = *metadata}));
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
