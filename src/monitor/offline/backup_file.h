// The format of a backup file: a manifest and the store's record stream, in checksummed blocks. See
// docs/reference/disk-formats.md. Each object is owned by one thread, and its functions block on storage.
#pragma once

#include <filesystem>
#include <istream>

#include "monitor/sync/record_stream.h"

namespace seqlink::monitor {

// Produces the bytes of a backup file. Its memory depends on the largest record, not on the store's size.
class BackupEncoder {
 public:
  // `state` is that of `snapshot`, and `superblock` that of its disk.
  BackupEncoder(std::shared_ptr<const Snapshot> snapshot, StoreState state,
                const proto::Superblock& superblock);

  // Returns the next part of the file, with at most `max_record_bytes` of the record stream.
  // Precondition: !is_finished(). Errors: corrupt_data instead of the last part, if the records do not match
  // the state's digest.
  [[nodiscard]] Result<std::string> encode_chunk(std::size_t max_record_bytes);
  [[nodiscard]] bool is_finished() const { return reader_.is_finished(); }
  [[nodiscard]] const StoreState& get_state() const { return state_; }
  // Reaches get_state().digest.byte_count.
  [[nodiscard]] std::uint64_t get_encoded_bytes() const { return digest_.byte_count; }

 private:
  ChunkReader reader_;
  StoreState state_;
  std::string header_;  // Empty after the first chunk.
  RecordParser parser_;
  Digest digest_;
};

// Reads a backup file of any version.
class BackupFileReader {
 public:
  // Errors: not_found, corrupt_data.
  [[nodiscard]] static Result<BackupFileReader> open(const std::filesystem::path& path);
  [[nodiscard]] static Result<BackupFileReader> open(std::unique_ptr<std::istream> input,
                                                     std::string_view file_name);

  [[nodiscard]] const proto::BackupManifest& get_manifest() const { return manifest_; }
  // Visits the records in key order. Errors: those of `handle_record`, and corrupt_data, after which the
  // visited records must be discarded.
  [[nodiscard]] Result<void> read_records(const RecordParser::RecordHandler& handle_record);

 private:
  std::unique_ptr<std::istream> input_;
  proto::BackupManifest manifest_;
};

}  // namespace seqlink::monitor
