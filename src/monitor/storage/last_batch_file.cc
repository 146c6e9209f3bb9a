#include "monitor/storage/last_batch_file.h"

#include "monitor/storage/boot_id.h"
#include "monitor/storage/store.h"

namespace seqlink::monitor {
namespace {

constexpr const char* kFileName = "LAST_BATCH";

}  // namespace

Result<LastBatch> LastBatchFile::read_batch(const std::filesystem::path& directory) {
  return ProgressFile::read_record(directory / kFileName).map([&](const ProgressFile::Record& record) {
    const bool is_outdated =
        decode_applied_position(record.value).index.value < AppliedIndexMarker::load_index(directory);
    return LastBatch{record.value, !record.key.empty() && record.key == read_boot_id() && !is_outdated};
  });
}

Result<void> LastBatchFile::open_file(const std::filesystem::path& directory) {
  const Result<LastBatch> batch = read_batch(directory);
  SEQLINK_RETURN_IF_ERROR(batch);
  initial_batch_ = *batch;
  boot_id_ = read_boot_id();
  marker_.open_file(directory);
  return file_.open_file(directory / kFileName);
}

void LastBatchFile::start_replay(consensus::Position log_end) {
  replay_end_ = decode_applied_position(initial_batch_.metadata);
  if (!initial_batch_.is_exact) replay_end_ = std::max(replay_end_, log_end);
}

Result<void> LastBatchFile::record_batch(std::string_view metadata) {
  const consensus::Position applied = decode_applied_position(metadata);
  if (replay_end_ != consensus::Position{}) {
    if (applied < decode_applied_position(initial_batch_.metadata)) return {};
    if (applied < replay_end_) return file_.write_record("", metadata);
    replay_end_ = {};
  }
  return file_.write_record(boot_id_, metadata).map([&] { marker_.store_index(applied.index.value); });
}

}  // namespace seqlink::monitor
