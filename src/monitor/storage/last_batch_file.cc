#include "monitor/storage/last_batch_file.h"

#include "monitor/storage/store.h"

namespace seqlink::monitor {
namespace {

constexpr const char* kFileName = "LAST_BATCH";

}  // namespace

Result<LastBatch> LastBatchFile::read_batch(const std::filesystem::path& directory) {
  return ProgressFile::read_record(directory / kFileName).map([](const ProgressFile::Record& record) {
    return LastBatch{record.value};
  });
}

Result<void> LastBatchFile::open_file(const std::filesystem::path& directory) {
  const Result<LastBatch> batch = read_batch(directory);
  SEQLINK_RETURN_IF_ERROR(batch);
  initial_position_ = decode_applied_position(batch->metadata);
  return file_.open_file(directory / kFileName);
}

Result<void> LastBatchFile::record_batch(std::string_view metadata) {
  if (decode_applied_position(metadata) < initial_position_) return {};
  return file_.write_record("", metadata);
}

}  // namespace seqlink::monitor
