#include "monitor/offline/backup.h"

#include <fmt/format.h>

#include <fstream>

#include "common/file.h"
#include "common/result.h"
#include "map/map_store.h"
#include "monitor/state/first_version.h"
#include "monitor/state/state_machine.h"
#include "monitor/storage/encoding.h"
#include "monitor/sync/record_stream.h"

namespace seqlink::monitor {
namespace {

constexpr std::string_view kBackupMagic = "seqlink-backup 2\n";
constexpr std::string_view kVersion1Magic = "seqlink-backup 1\n";  // The same layout, without grants.
constexpr std::size_t kBackupChunkBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxBackupBlockBytes = std::size_t{64} << 20;

std::string encode_block(std::string_view block) {
  return encode_integer(block.size()).append(encode_integer(compute_checksum(block))).append(block);
}

Result<std::string> read_block(std::istream& input) {
  std::string header(2 * sizeof(std::uint64_t), '\0');
  input.read(header.data(), std::ssize(header));
  std::string_view fields = header;
  std::string block(std::min<std::uint64_t>(*consume_integer<std::uint64_t>(fields), kMaxBackupBlockBytes),
                    '\0');
  input.read(block.data(), std::ssize(block));
  if (!input) return make_error(ErrorCode::corrupt_data, "the backup is truncated");
  if (consume_integer<std::uint64_t>(fields) != compute_checksum(block)) {
    return make_error(ErrorCode::corrupt_data, "a block of the backup fails its checksum");
  }
  return block;
}

Result<void> write_backup_contents(const CompleteVolume& source, const ByteSink& write_bytes) {
  proto::SyncManifest manifest;
  manifest.set_cluster_id(source.volume->get_superblock().cluster_id());
  *manifest.mutable_state() = encode_store_state(source.state);
  const bool has_grants = source.volume->get_superblock().version() > 2;
  SEQLINK_RETURN_IF_ERROR(write_bytes(has_grants ? kBackupMagic : kVersion1Magic));
  SEQLINK_RETURN_IF_ERROR(write_bytes(encode_block(manifest.SerializeAsString())));
  Digest digest;
  std::string block;
  Result<void> written;
  SEQLINK_RETURN_IF_ERROR(
      source.snapshot->scan_records("", [&](std::string_view key, std::string_view value) {
        digest.add_record(key, value);
        append_record(block, key, value);
        if (block.size() >= kBackupChunkBytes) written = write_bytes(encode_block(std::exchange(block, {})));
        return written.has_value();
      }));
  SEQLINK_RETURN_IF_ERROR(written);
  if (!block.empty()) SEQLINK_RETURN_IF_ERROR(write_bytes(encode_block(block)));
  SEQLINK_RETURN_IF_ERROR(write_bytes(encode_block("")));
  return verify_digest(digest, source.state.digest);
}

// A rename replaces a symbolic link, a FIFO or a device instead of writing to it.
Result<std::filesystem::path> resolve_backup_path(const std::filesystem::path& backup_path) {
  std::error_code error;
  std::filesystem::path path = absolute(backup_path, error);
  if (!error) path = weakly_canonical(path, error);
  // A missing directory may be a volume that is not mounted, so it is not created.
  if (!error) std::ignore = status(path.parent_path(), error);
  if (error) return make_system_error("create " + backup_path.string(), error.value());
  if (const auto file_status = symlink_status(path, error);
      exists(file_status) && !is_regular_file(file_status)) {
    return make_error(ErrorCode::invalid_argument,
                      backup_path.string() + " exists, and is neither a regular file nor a link to one");
  }
  return path;
}

// Writes the store of the new cluster: the backup's records, with a restored map and no member list.
class StoreRestorer {
 public:
  StoreRestorer(const std::shared_ptr<Database>& store, consensus::Position position,
                const StoreState& backup)
      : loader_(store),
        state_{.applied = position,
               .log_id = consensus::make_restored_log_id(backup.digest.high, position.index)},
        old_ranges_(backup.version_ranges) {}

  Result<StoreState> load_backup(std::istream& input, const Digest& expected_digest) {
    Digest digest;
    while (true) {
      const Result<std::string> block = read_block(input);
      SEQLINK_RETURN_IF_ERROR(block);
      if (block->empty()) break;
      for (std::string_view records = *block; !records.empty();) {
        const std::optional<RecordView> record = consume_record(records);
        if (!record || record->key.empty())
          return make_error(ErrorCode::corrupt_data, "a record of the backup is malformed");
        digest.add_record(record->key, record->value);
        SEQLINK_RETURN_IF_ERROR(restore_record(record->key, record->value));
      }
    }
    SEQLINK_RETURN_IF_ERROR(verify_digest(digest, expected_digest));
    SEQLINK_RETURN_IF_ERROR(write_map_once());
    return loader_.finish_loading(state_).map([&](const auto&) { return state_; });
  }

 private:
  Result<void> restore_record(std::string_view key, std::string_view value) {
    const auto family = static_cast<Family>(key.front());
    if (family > Family::map) SEQLINK_RETURN_IF_ERROR(write_map_once());
    if (family == Family::key_value && !old_ranges_.empty()) {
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

}  // namespace

Result<BackupSummary> write_backup(Disk& disk, const std::filesystem::path& backup_path,
                                   std::optional<ReplayLimit> limit) {
  const Result<std::filesystem::path> path = resolve_backup_path(backup_path);
  SEQLINK_RETURN_IF_ERROR(path);
  Result<CompleteVolume> source = open_complete_volume(disk, std::nullopt, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(source);
  const Result<LogSuffix> suffix = replay_log(*source, limit.value_or(ReplayLimit::committed));
  SEQLINK_RETURN_IF_ERROR(suffix);
  const bool is_uncertain = suffix->command_count > 0 && !suffix->is_applied_index_exact;
  if (!limit && (is_uncertain || suffix->lacks_applied_entries() || suffix->may_lack_applied_entries)) {
    const std::string_view reason = is_uncertain ? "The disk was last used before a reboot, on another "
                                                   "machine, without a write marker or by an earlier release."
                                                 : "";
    return make_error(
        ErrorCode::outcome_unknown,
        describe_log_suffix(*suffix, reason) +
            "Back up after the monitor has rejoined its cluster, or add `--uncommitted include` or "
            "`--uncommitted omit`");
  }
  const auto write_contents = [&](const ByteSink& sink) { return write_backup_contents(*source, sink); };
  return stream_file_atomically(*path, write_contents, 0600).map([&] {
    return BackupSummary{source->state, *suffix, source->volume->get_superblock().divergence()};
  });
}

Result<StoreState> restore_backup(Disk& disk, const DiskOwner& owner,
                                  const std::filesystem::path& backup_path, const RestoreOptions& options) {
  std::ifstream input(backup_path, std::ios::binary);
  if (!input) return make_system_error("open " + backup_path.string());
  std::string magic(kBackupMagic.size(), '\0');
  if (!input.read(magic.data(), std::ssize(magic)) || (magic != kBackupMagic && magic != kVersion1Magic)) {
    return make_error(ErrorCode::corrupt_data,
                      backup_path.string() + " is not a monitor backup of version 1 or 2");
  }
  const Result<std::string> header = read_block(input);
  SEQLINK_RETURN_IF_ERROR(header);
  const auto manifest = parse_proto<proto::SyncManifest>(*header);
  if (!manifest) return make_error(ErrorCode::corrupt_data, "the backup's manifest is malformed");
  if (manifest->cluster_id() == owner.cluster_id) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("the backup is from cluster {}; restore it into a new cluster_id", owner.cluster_id));
  }
  const StoreState backup = decode_store_state(manifest->state());
  const std::int64_t time_us = options.time.time_since_epoch().count();
  if (options.time < consensus::kEarliestWallTime) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format(
            "the time of the restore, {} microseconds since 1970, is before 2025; set this machine's clock",
            time_us));
  }
  const consensus::Position position{
      backup.applied.term.get_next(),
      {std::max(options.min_version,
                compute_first_version(backup.get_version(), static_cast<std::uint64_t>(time_us)))}};
  StoreState state;
  const auto initialize = [&](const std::shared_ptr<Database>& store) {
    return StoreRestorer(store, position, backup)
        .load_backup(input, backup.digest)
        .map([&](const StoreState& restored) {
          state = restored;
          return consensus::LogMetadata{.is_initialized = true,
                                        .term = position.term,
                                        .base = position,
                                        .last_index = position.index,
                                        .initial_membership = options.membership};
        });
  };
  // With new directory names, a copy onto the old cluster's data directory cannot mix the two clusters'
  // files.
  return create_first_volume(disk, owner, initialize, magic == kVersion1Magic, {position.index.value})
      .map([&] { return state; });
}

}  // namespace seqlink::monitor
