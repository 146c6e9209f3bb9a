#include "monitor/storage/garbage_collector.h"

#include <algorithm>
#include <thread>

#include "common/log.h"
#include "monitor/storage/storage_threads.h"

namespace seqlink::monitor {
namespace {

using Properties = rocksdb::DB::Properties;

constexpr Duration kCheckInterval = std::chrono::seconds(1);
// A round rewrites the oldest blob files, up to this part of their number and of the size limit, which
// bounds its temporary space.
constexpr std::uint64_t kRoundDivisor = 4;
constexpr int kMaxRoundCount = 8;
constexpr Duration kRetryInterval = std::chrono::hours(6);
// A round that fails for lack of space fills the disk again, so the delay after a failure doubles up to this.
constexpr Duration kMaxFailureDelay = std::chrono::minutes(1);
// During a shortage of space, the garbage may be this part of the live records and of one blob file.
// Collections that free too little then take this part of the time.
constexpr int kShortageDivisor = 16;

}  // namespace

GarbageCollector::GarbageCollector(rocksdb::DB& database, std::uint64_t slack_bytes)
    : database_(database),
      slack_bytes_(slack_bytes),
      max_compaction_bytes_(database.GetOptions().max_compaction_bytes),
      blob_file_bytes_(database.GetOptions().blob_file_size) {}

GarbageCollector::~GarbageCollector() {
  database_.DisableManualCompaction();
  const std::lock_guard lock(handle_->mutex);
  handle_->collector = nullptr;
}

void GarbageCollector::start_collecting(std::function<bool()> is_damaged,
                                        std::function<void()> drain_writes) {
  const std::lock_guard lock(handle_->mutex);
  is_damaged_ = std::move(is_damaged);
  drain_writes_ = std::move(drain_writes);
  handle_->collector = this;
  schedule_check();
}

// All checks have the same delay, so the sleep of one postpones no other.
void GarbageCollector::schedule_check() {
  StorageThreads::get_instance().submit_collection([handle = handle_, time = Clock::now() + kCheckInterval] {
    std::this_thread::sleep_until(time);
    const std::lock_guard lock(handle->mutex);
    if (handle->collector != nullptr) handle->collector->collect_if_due();
  });
}

std::uint64_t GarbageCollector::read_property(const std::string& name) const {
  std::uint64_t value = 0;
  database_.GetIntProperty(name, &value);
  return value;
}

std::uint64_t GarbageCollector::get_file_bytes() const {
  return read_property(Properties::kLiveSstFilesSize) + read_property(Properties::kLiveBlobFileSize);
}

std::uint64_t GarbageCollector::get_limit_bytes() const {
  const std::uint64_t live_bytes = live_bytes_;
  if (live_bytes == kNone) return kNone;
  const std::uint64_t garbage_bytes = live_bytes / 2 + slack_bytes_;
  if (scarce_bytes_ == kNone) return live_bytes + garbage_bytes;
  return live_bytes + std::min(garbage_bytes, (live_bytes + blob_file_bytes_) / kShortageDivisor);
}

// A collection can run beside one of RocksDB's own compactions, but not on the same tables.
std::uint64_t GarbageCollector::get_table_rewrite_bytes() const {
  return std::min(
      {read_property(Properties::kLiveSstFilesSize), 2 * max_compaction_bytes_, live_bytes_.load()});
}

std::uint64_t GarbageCollector::get_rewrite_bytes() const {
  const std::uint64_t blob_bytes = std::min(read_property(Properties::kLiveBlobFileSize), live_bytes_.load());
  return get_table_rewrite_bytes() +
         std::min(blob_bytes, std::max(blob_bytes / kRoundDivisor, blob_file_bytes_));
}

// RocksDB takes the cutoff as a share of the number of files, and rounds down.
double GarbageCollector::choose_age_cutoff() const {
  rocksdb::ColumnFamilyMetaData metadata;
  database_.GetColumnFamilyMetaData(&metadata);
  std::vector<rocksdb::BlobMetaData>& files = metadata.blob_files;
  std::ranges::sort(files, {}, &rocksdb::BlobMetaData::blob_file_number);
  const std::uint64_t scarce_bytes = scarce_bytes_;
  const bool is_short = scarce_bytes != kNone;
  const std::uint64_t max_bytes = is_short ? std::min(get_rewrite_bytes(), scarce_bytes) : kNone;
  std::uint64_t rewritten_bytes = is_short ? get_table_rewrite_bytes() : 0;
  std::size_t count = 0;
  for (; count < (is_short ? files.size() : files.size() / kRoundDivisor); ++count) {
    rewritten_bytes += files[count].total_blob_bytes - files[count].garbage_blob_bytes;
    const std::uint64_t allowed_bytes =
        count == 0 ? scarce_bytes : (is_short ? max_bytes : get_limit_bytes() / kRoundDivisor);
    if (rewritten_bytes > allowed_bytes) break;
  }
  if (count == files.size()) return 1;
  return (static_cast<double>(count) + 0.5) / static_cast<double>(files.size());
}

bool GarbageCollector::is_retry_due() const {
  const Duration elapsed = Clock::now() - end_time_;
  if (elapsed < failure_delay_) return false;
  return get_file_bytes() >= retry_bytes_ ||
         elapsed >= (scarce_bytes_ == kNone ? kRetryInterval : kShortageDivisor * duration_);
}

bool GarbageCollector::has_excess_garbage() const {
  return get_file_bytes() > get_limit_bytes() && get_table_rewrite_bytes() < scarce_bytes_;
}

void GarbageCollector::collect_if_due() {
  if (std::exchange(round_count_, 0) > 0) {
    // Deletes the files that a read was using when the last round ended. RocksDB would wait for its next job.
    database_.DisableFileDeletions().PermitUncheckedError();
    database_.EnableFileDeletions(/*force=*/false).PermitUncheckedError();
  }
  if (is_damaged_()) return;
  if (!is_retry_due() || !has_excess_garbage()) return schedule_check();
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.blob_garbage_collection_policy = rocksdb::BlobGarbageCollectionPolicy::kForce;
  const TimePoint start_time = Clock::now();
  rocksdb::Status status;
  for (; status.ok() && round_count_ < kMaxRoundCount && has_excess_garbage(); ++round_count_) {
    drain_writes_();
    options.blob_garbage_collection_age_cutoff = choose_age_cutoff();
    status = database_.CompactRange(options, nullptr, nullptr);
  }
  end_time_ = Clock::now();
  duration_ = end_time_ - start_time;
  failure_delay_ =
      status.ok() ? Duration{} : std::clamp(2 * failure_delay_, 2 * kCheckInterval, kMaxFailureDelay);
  retry_bytes_ = status.ok() && round_count_ == kMaxRoundCount ? get_file_bytes() / 2 * 3 : 0;
  // If the error is permanent, the database's next write returns it.
  if (!status.ok() && !status.IsManualCompactionPaused()) {
    SEQLINK_LOG(warning, "garbage collection in {} will be retried: {}", database_.GetName(),
                status.ToString());
  }
  schedule_check();
}

}  // namespace seqlink::monitor
