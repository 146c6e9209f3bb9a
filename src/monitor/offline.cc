#include "monitor/offline.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "common/file.h"
#include "common/result.h"
#include "monitor/encoding.h"
#include "monitor/state_machine.h"

namespace seqlink::monitor {
namespace {

constexpr std::string_view kBackupMagic = "seqlink-backup 1\n";
constexpr std::size_t kBackupChunkBytes = std::size_t{1} << 20;
constexpr std::size_t kMaxBackupBlockBytes = std::size_t{64} << 20;

struct CompleteVolume {
  std::unique_ptr<Volume> volume;
  consensus::LogMetadata metadata;
  std::shared_ptr<const Snapshot> snapshot;
  StoreState state;
};

Result<CompleteVolume> open_complete_volume(Disk& disk, const std::optional<DiskOwner>& owner,
                                            OpenMode mode) {
  auto volume = Volume::open(disk, owner, mode);
  SEQLINK_RETURN_IF_ERROR(volume);
  const Result<consensus::LogMetadata> metadata = (*volume)->get_log().read_metadata();
  SEQLINK_RETURN_IF_ERROR(metadata);
  if (!metadata->is_initialized) {
    return make_error(ErrorCode::not_found,
                      "the store is incomplete: the monitor started on an empty disk and has not recovered");
  }
  std::shared_ptr<const Snapshot> snapshot = (*volume)->get_store()->create_snapshot();
  const Result<StoreState> state = read_store_state(*snapshot);
  SEQLINK_RETURN_IF_ERROR(state);
  return CompleteVolume{std::move(*volume), *metadata, std::move(snapshot), *state};
}

Result<void> verify_digest(const Digest& actual, const Digest& expected) {
  if (actual == expected) return {};
  return make_error(
      ErrorCode::corrupt_data,
      fmt::format("the store has {} keys with digest {}, and its metadata says {} keys with digest {}",
                  actual.key_count, to_string(actual), expected.key_count, to_string(expected)));
}

Result<void> create_first_volume(Disk& disk, const DiskOwner& owner, const Volume::Initializer& initialize) {
  const auto superblock = disk.read_superblock();
  SEQLINK_RETURN_IF_ERROR(superblock);
  if (*superblock)
    return make_error(ErrorCode::already_exists, "the data directory already holds a monitor's disk");
  return Volume::create(disk, owner, initialize).map([](const auto&) {});
}

void append_hex(std::string& line, std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  if (bytes.empty()) line += '-';
  for (const char byte : bytes) {
    line += kDigits[static_cast<unsigned char>(byte) >> 4];
    line += kDigits[byte & 15];
  }
}

std::string format_entry(std::string_view key, std::string_view stored, DumpDetail detail) {
  const auto family = static_cast<Family>(key.front());
  const VersionedValue entry =
      family == Family::key_value ? decode_versioned_value(stored) : VersionedValue{0, stored};
  std::string line = family == Family::key_value ? "entry kv "
                     : family == Family::map     ? "entry map "
                                                 : "entry retry ";
  append_hex(line, key.substr(1));
  line += fmt::format(" {} ", entry.version);
  if (detail == DumpDetail::values) {
    append_hex(line, entry.value);
  } else {
    line += fmt::format("{}:{:016x}", entry.value.size(), compute_checksum(entry.value));
  }
  return line + '\n';
}

void write_block(std::ostream& output, std::string_view block) {
  output << encode_integer(block.size()) << encode_integer(compute_checksum(block)) << block;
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

Result<void> write_backup_file(const CompleteVolume& source, const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!file) return make_system_error("create " + path.string());
  std::ofstream output(path, std::ios::binary);
  proto::SyncManifest manifest;
  manifest.set_cluster_id(source.volume->get_superblock().cluster_id());
  *manifest.mutable_state() = encode_store_state(source.state);
  write_block(output << kBackupMagic, manifest.SerializeAsString());
  Digest digest;
  std::string block;
  SEQLINK_RETURN_IF_ERROR(
      source.snapshot->scan_records("", [&](std::string_view key, std::string_view value) {
        digest.add_record(key, value);
        append_record(block, key, value);
        if (block.size() >= kBackupChunkBytes) write_block(output, std::exchange(block, {}));
        return output.good();
      }));
  if (!block.empty()) write_block(output, block);
  write_block(output, "");
  if (!output.flush() || ::fsync(file.get()) != 0) return make_system_error("write " + path.string());
  return verify_digest(digest, source.state.digest);
}

Result<void> load_backup(std::istream& input, const std::shared_ptr<Database>& store,
                         const StoreState& state) {
  StoreLoader loader(store);
  while (true) {
    const Result<std::string> block = read_block(input);
    SEQLINK_RETURN_IF_ERROR(block);
    if (block->empty()) return loader.finish_loading(state).map([](const auto&) {});
    SEQLINK_RETURN_IF_ERROR(loader.add_chunk(*block));
  }
}

}  // namespace

Result<void> initialize_disk(Disk& disk, const DiskOwner& owner) {
  return create_first_volume(disk, owner,
                             [](const auto&) { return consensus::LogMetadata{.is_initialized = true}; });
}

Result<void> dump_store(Disk& disk, DumpDetail detail, std::ostream& output) {
  const Result<CompleteVolume> source = open_complete_volume(disk, std::nullopt, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(source);
  const StoreState& state = source->state;
  output << fmt::format(
      "seqlink-dump 1\ncluster_id {}\napplied_index {}\napplied_term {}\nkey_count {}\ndigest {}\n",
      source->volume->get_superblock().cluster_id(), state.applied.index.value, state.applied.term.value,
      state.digest.key_count, to_string(state.digest));
  Digest digest;
  SEQLINK_RETURN_IF_ERROR(
      source->snapshot->scan_records("", [&](std::string_view key, std::string_view value) {
        digest.add_record(key, value);
        if (detail != DumpDetail::summary && !key.empty()) output << format_entry(key, value, detail);
        return true;
      }));
  SEQLINK_RETURN_IF_ERROR(verify_digest(digest, state.digest));
  if (!(output << "end\n").flush()) return make_system_error("write the dump");
  return {};
}

Result<std::string> describe_trust_risk(Disk& disk, const DiskOwner& owner) {
  const Result<CompleteVolume> source = open_complete_volume(disk, owner, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(source);
  const std::uint64_t last_index = std::max(source->metadata.last_index, source->state.applied.index).value;
  return fmt::format(
      "The disk of {0} has term {1}, a log up to index {2}, and a store at index {3}.\n"
      "Once it is trusted, the monitors recover without waiting for those that are missing or empty.\n"
      "What could be lost, with no warning to clients:\n"
      "  - every confirmed write and map change after index {2} that no running monitor holds;\n"
      "  - confirmed writes at or below that index, if this disk holds entries that a later leader "
      "replaced.\n"
      "Trust the disk with the highest term and index. Never start the missing monitors on their old "
      "disks.\n",
      owner.monitor_name, source->metadata.term.value, last_index, source->state.applied.index.value);
}

Result<void> trust_disk(Disk& disk, const DiskOwner& owner) {
  Result<CompleteVolume> source = open_complete_volume(disk, owner, OpenMode::read_write);
  SEQLINK_RETURN_IF_ERROR(source);
  source->metadata.is_trusted = true;
  SEQLINK_RETURN_IF_ERROR(source->volume->get_log().write_log({.metadata = source->metadata}));
  return source->volume->mark_diverged("");
}

Result<StoreState> write_backup(Disk& disk, const std::filesystem::path& backup_path) {
  const Result<CompleteVolume> source = open_complete_volume(disk, std::nullopt, OpenMode::read_only);
  SEQLINK_RETURN_IF_ERROR(source);
  const std::filesystem::path temporary_path = backup_path.string() + ".partial";
  Result<void> result = write_backup_file(*source, temporary_path);
  if (result && ::rename(temporary_path.c_str(), backup_path.c_str()) != 0) {
    result = make_system_error("rename " + temporary_path.string());
  }
  if (!result) ::unlink(temporary_path.c_str());
  SEQLINK_RETURN_IF_ERROR(result);
  return sync_directory(absolute(backup_path).parent_path()).map([&] { return source->state; });
}

Result<StoreState> restore_backup(Disk& disk, const DiskOwner& owner,
                                  const std::filesystem::path& backup_path) {
  std::ifstream input(backup_path, std::ios::binary);
  if (!input) return make_system_error("open " + backup_path.string());
  std::string magic(kBackupMagic.size(), '\0');
  if (!input.read(magic.data(), std::ssize(magic)) || magic != kBackupMagic) {
    return make_error(ErrorCode::corrupt_data,
                      backup_path.string() + " is not a monitor backup of version 1");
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
  const StoreState state = decode_store_state(manifest->state());
  const consensus::LogMetadata metadata{.is_initialized = true,
                                        .term = state.applied.term,
                                        .base = state.applied,
                                        .last_index = state.applied.index};
  const auto initialize = [&](const std::shared_ptr<Database>& store) {
    return load_backup(input, store, state).map([&] { return metadata; });
  };
  return create_first_volume(disk, owner, initialize).map([&] { return state; });
}

}  // namespace seqlink::monitor
