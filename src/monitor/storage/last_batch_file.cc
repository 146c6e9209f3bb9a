#include "monitor/storage/last_batch_file.h"

#include "monitor/storage/boot_id.h"
#include "monitor/storage/store.h"

namespace seqlink::monitor {
namespace {

constexpr const char* kFileName = "LAST_BATCH";
constexpr std::uint64_t kCleanStopWriterId = 0;

bool is_exact(const ProgressFile::Record& record) {
  const std::string boot_id(read_boot_id());
  if (boot_id.empty() || !record.key.starts_with(boot_id)) return false;
  std::string_view suffix = std::string_view(record.key).substr(boot_id.size());
  const auto writer_id = consume_integer<std::uint64_t>(suffix);
  if (writer_id == kCleanStopWriterId) return true;
  const auto marker_index = writer_id ? AppliedIndexMarker::find_index(*writer_id) : std::nullopt;
  return marker_index && *marker_index <= decode_applied_position(record.value).index.value;
}

}  // namespace

LastBatchFile::~LastBatchFile() {
  // No batch follows, so the record needs no marker. After an error it still does.
  if (last_metadata_)
    std::ignore = file_.write_record(boot_id_ + encode_integer(kCleanStopWriterId), *last_metadata_);
}

Result<LastBatch> LastBatchFile::read_batch(const std::filesystem::path& directory) {
  return ProgressFile::read_record(directory / kFileName).map([&](const ProgressFile::Record& record) {
    return LastBatch{record.value, is_exact(record)};
  });
}

Result<void> LastBatchFile::mark_batch_inexact(const std::filesystem::path& directory) {
  const Result<LastBatch> batch = read_batch(directory);
  SEQLINK_RETURN_IF_ERROR(batch);
  ProgressFile file;
  SEQLINK_RETURN_IF_ERROR(file.open_file(directory / kFileName));
  SEQLINK_RETURN_IF_ERROR(file.write_record("", batch->metadata));
  return file.sync_record();
}

Result<void> LastBatchFile::open_file(const std::filesystem::path& directory) {
  const Result<LastBatch> batch = read_batch(directory);
  SEQLINK_RETURN_IF_ERROR(batch);
  initial_batch_ = *batch;
  boot_id_ = read_boot_id();
  marker_.open_file(directory);
  if (marker_.get_writer_id() != 0) open_key_ = boot_id_ + encode_integer(marker_.get_writer_id());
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
  const bool is_first_record = !last_metadata_;
  last_metadata_ = metadata;
  SEQLINK_RETURN_IF_ERROR(file_.write_record(open_key_, metadata));
  marker_.store_index(applied.index.value);
  // Otherwise a loss of the cache could restore an earlier process's record, which needs no marker.
  return is_first_record ? file_.sync_record() : Result<void>{};
}

}  // namespace seqlink::monitor
