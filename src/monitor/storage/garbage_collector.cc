#include "monitor/storage/garbage_collector.h"

#include <algorithm>

#include "common/log.h"
#include "common/result.h"
#include "common/thread.h"

namespace seqlink::monitor {
namespace {

constexpr Duration kCheckInterval = std::chrono::seconds(1);
// A round rewrites the oldest blob files, up to this share of their number and of the size limit, which
// bounds its temporary space.
constexpr double kRoundFraction = 0.25;
constexpr int kMaxRoundCount = 8;
constexpr Duration kRetryInterval = std::chrono::hours(6);
// A round that fails for lack of space fills the disk again, so the delay after a failure doubles up to this.
constexpr Duration kMaxFailureDelay = std::chrono::minutes(1);

}  // namespace

GarbageCollector::~GarbageCollector() {
  stop_request_.set_value();
  database_.DisableManualCompaction();
  if (thread_.joinable()) thread_.join();
}

Result<void> GarbageCollector::start_thread(std::function<bool()> is_damaged,
                                            std::function<void()> drain_writes) {
  auto thread = create_library_thread(
      "monitor-collect", [this, is_damaged = std::move(is_damaged), drain_writes = std::move(drain_writes)] {
        run_thread(is_damaged, drain_writes);
      });
  SEQLINK_RETURN_IF_ERROR(thread);
  thread_ = std::move(*thread);
  return {};
}

void GarbageCollector::set_live_bytes(std::uint64_t byte_count) {
  limit_bytes_ = byte_count + byte_count / 2 + slack_bytes_;
}

std::uint64_t GarbageCollector::get_file_bytes() const {
  std::uint64_t table_bytes = 0;
  std::uint64_t blob_bytes = 0;
  database_.GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &table_bytes);
  database_.GetIntProperty(rocksdb::DB::Properties::kLiveBlobFileSize, &blob_bytes);
  return table_bytes + blob_bytes;
}

// RocksDB takes the cutoff as a share of the number of files, and rounds down.
double GarbageCollector::choose_age_cutoff() const {
  rocksdb::ColumnFamilyMetaData metadata;
  database_.GetColumnFamilyMetaData(&metadata);
  std::vector<rocksdb::BlobMetaData>& files = metadata.blob_files;
  std::ranges::sort(files, {}, &rocksdb::BlobMetaData::blob_file_number);
  const auto max_bytes = static_cast<std::uint64_t>(kRoundFraction * static_cast<double>(limit_bytes_));
  std::uint64_t live_bytes = 0;
  for (std::size_t index = 0; index < files.size(); ++index) {
    live_bytes += files[index].total_blob_bytes - files[index].garbage_blob_bytes;
    if (index > 0 && live_bytes > max_bytes)
      return std::min(kRoundFraction, (static_cast<double>(index) + 0.5) / static_cast<double>(files.size()));
  }
  return kRoundFraction;
}

void GarbageCollector::run_thread(const std::function<bool()>& is_damaged,
                                  const std::function<void()>& drain_writes) {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.blob_garbage_collection_policy = rocksdb::BlobGarbageCollectionPolicy::kForce;
  // What the last collection could not free, such as the records of a pinned snapshot, does not start the
  // next.
  std::uint64_t retry_bytes = 0;
  TimePoint retry_time;
  int round_count = 0;
  Duration delay = kCheckInterval;
  while (stop_signal_.wait_for(delay) == std::future_status::timeout) {
    if (std::exchange(round_count, 0) > 0) {
      // Deletes the files that a read was using when the last round ended. RocksDB would wait for its next
      // job.
      database_.DisableFileDeletions().PermitUncheckedError();
      database_.EnableFileDeletions(/*force=*/false).PermitUncheckedError();
    }
    if (is_damaged()) return;
    if (Clock::now() < retry_time && get_file_bytes() < retry_bytes) continue;
    rocksdb::Status status;
    for (; status.ok() && round_count < kMaxRoundCount && get_file_bytes() > limit_bytes_; ++round_count) {
      drain_writes();
      options.blob_garbage_collection_age_cutoff = choose_age_cutoff();
      status = database_.CompactRange(options, nullptr, nullptr);
    }
    delay = status.ok() ? kCheckInterval : std::min(2 * delay, kMaxFailureDelay);
    if (!status.ok()) {
      // If the error is permanent, the database's next write returns it.
      if (!status.IsManualCompactionPaused())
        SEQLINK_LOG(warning, "garbage collection in {} will be retried: {}", database_.GetName(),
                    status.ToString());
      continue;
    }
    retry_bytes = round_count == kMaxRoundCount ? get_file_bytes() / 2 * 3 : 0;
    retry_time = Clock::now() + kRetryInterval;
  }
}

}  // namespace seqlink::monitor
