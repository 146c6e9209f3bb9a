#include "monitor/offline/backup_file.h"

#include <fmt/core.h>

#include <fstream>

#include "common/file.h"
#include "common/result.h"
#include "monitor/offline/offline_volume.h"
#include "monitor/storage/encoding.h"

namespace seqlink::monitor {
namespace {

constexpr std::uint32_t kBackupVersion = 3;
constexpr std::size_t kMaxBlockBytes = std::size_t{64} << 20;

std::string make_first_line(std::uint32_t version) { return fmt::format("seqlink-backup {}\n", version); }

void append_block(std::string& output, std::string_view body) {
  output.append(encode_integer(body.size())).append(encode_integer(compute_checksum(body))).append(body);
}

Result<std::string> read_block(std::istream& input) {
  std::string header(2 * sizeof(std::uint64_t), '\0');
  input.read(header.data(), std::ssize(header));
  std::string_view fields = header;
  std::string block(std::min<std::uint64_t>(*consume_integer<std::uint64_t>(fields), kMaxBlockBytes), '\0');
  input.read(block.data(), std::ssize(block));
  if (!input) return make_error(ErrorCode::corrupt_data, "the backup is truncated");
  if (consume_integer<std::uint64_t>(fields) != compute_checksum(block)) {
    return make_error(ErrorCode::corrupt_data, "a block of the backup fails its checksum");
  }
  return block;
}

}  // namespace

BackupEncoder::BackupEncoder(std::shared_ptr<const Snapshot> snapshot, StoreState state,
                             const proto::Superblock& superblock)
    : reader_(std::move(snapshot)), state_(std::move(state)), header_(make_first_line(kBackupVersion)) {
  proto::BackupManifest manifest;
  manifest.set_format_version(kBackupVersion);
  manifest.set_cluster_id(superblock.cluster_id());
  *manifest.mutable_state() = encode_store_state(state_);
  manifest.set_is_upgraded(superblock.is_upgraded() || superblock.version() <= 2);
  append_block(header_, manifest.SerializeAsString());
}

Result<std::string> BackupEncoder::encode_chunk(std::size_t max_record_bytes) {
  std::string records;
  SEQLINK_RETURN_IF_ERROR(reader_.append_chunk(records, max_record_bytes));
  SEQLINK_RETURN_IF_ERROR(parser_.parse_chunk(records, [this](std::string_view key, std::string_view value) {
    digest_.add_record(key, value);
    return Result<void>{};
  }));
  std::string chunk = std::exchange(header_, {});
  if (!records.empty()) append_block(chunk, records);
  if (!is_finished()) return chunk;
  SEQLINK_RETURN_IF_ERROR(verify_digest(digest_, state_.digest));
  append_block(chunk, "");
  return chunk;
}

Result<BackupFileReader> BackupFileReader::open(const std::filesystem::path& path) {
  auto input = std::make_unique<std::ifstream>(path, std::ios::binary);
  if (!*input) return make_system_error("open " + path.string());
  return open(std::move(input), path.string());
}

Result<BackupFileReader> BackupFileReader::open(std::unique_ptr<std::istream> input,
                                                std::string_view file_name) {
  BackupFileReader reader;
  reader.input_ = std::move(input);
  std::string first_line(make_first_line(kBackupVersion).size(), '\0');
  reader.input_->read(first_line.data(), std::ssize(first_line));
  std::uint32_t version = kBackupVersion;
  while (version > 0 && first_line != make_first_line(version)) --version;
  if (version == 0) {
    return make_error(ErrorCode::corrupt_data, fmt::format("{} is not a monitor backup of version 1 to {}",
                                                           file_name, kBackupVersion));
  }
  const Result<std::string> header = read_block(*reader.input_);
  SEQLINK_RETURN_IF_ERROR(header);
  if (!reader.manifest_.ParseFromString(*header) ||
      reader.manifest_.format_version() != (version < 3 ? 0 : version))
    return make_error(ErrorCode::corrupt_data, "the backup's manifest is malformed");
  if (version == 1) reader.manifest_.set_is_upgraded(true);
  return reader;
}

Result<void> BackupFileReader::read_records(const RecordParser::RecordHandler& handle_record) {
  RecordParser parser;
  Digest digest;
  const auto add_record = [&](std::string_view key, std::string_view value) -> Result<void> {
    if (key.empty()) return make_error(ErrorCode::corrupt_data, "a record of the backup has an empty key");
    digest.add_record(key, value);
    return handle_record(key, value);
  };
  while (true) {
    const Result<std::string> block = read_block(*input_);
    SEQLINK_RETURN_IF_ERROR(block);
    if (block->empty()) return verify_digest(digest, decode_store_state(manifest_.state()).digest);
    SEQLINK_RETURN_IF_ERROR(parser.parse_chunk(*block, add_record));
  }
}

}  // namespace seqlink::monitor
