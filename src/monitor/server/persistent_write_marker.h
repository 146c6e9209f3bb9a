// A copy of the WriteMarker that survives a reboot. It is beside the configuration file, so a rollback of the
// data directory does not change it. Safe from any thread, and store_marker waits for no disk.
//
// The copy lags the marker by up to kWriteInterval, and could be rolled back with its machine. It therefore
// only shows that a disk is stale, and never that one is current.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "common/log.h"
#include "monitor/storage/progress_file.h"
#include "monitor/storage/write_marker_file.h"

namespace seqlink::monitor {

// The destructor writes the latest marker.
class PersistentWriteMarker {
 public:
  PersistentWriteMarker(const DiskOwner& owner, const std::filesystem::path& config_directory)
      : path_(WriteMarkerFile::get_path(owner, config_directory)),
        initial_marker_(read_marker(path_)),
        marker_(initial_marker_),
        thread_([this](const std::stop_token& stop_token) { run_writer(stop_token); }) {}

  // Empty if the file is missing or damaged.
  [[nodiscard]] WriteMarker get_initial_marker() const { return initial_marker_; }

  void store_marker(const WriteMarker& marker) {
    const std::lock_guard lock(mutex_);
    if (marker.write_id == marker_.write_id) return;
    marker_ = marker;
    if (!std::exchange(has_change_, true)) change_condition_.notify_one();
  }

 private:
  static constexpr auto kWriteInterval = std::chrono::seconds(1);

  static WriteMarker read_marker(const std::filesystem::path& path) {
    const ProgressFile::Record record = ProgressFile::read_record(path).value_or(ProgressFile::Record{});
    std::string_view key = record.key;
    std::string_view value = record.value;
    return {.write_id = consume_integer<std::uint64_t>(key).value_or(0),
            .last_index = {consume_integer<std::uint64_t>(value).value_or(0)}};
  }

  // Opens the file each time, because a deployment can replace it.
  [[nodiscard]] Result<void> write_marker(const WriteMarker& marker) const {
    std::error_code error;
    const bool is_new = !exists(path_, error);
    ProgressFile file;
    SEQLINK_RETURN_IF_ERROR(file.open_file(path_));
    SEQLINK_RETURN_IF_ERROR(
        file.write_record(encode_integer(marker.write_id), encode_integer(marker.last_index.value)));
    SEQLINK_RETURN_IF_ERROR(file.sync_record());
    return is_new ? sync_directory(path_.parent_path()) : Result<void>{};
  }

  void run_writer(const std::stop_token& stop_token) {
    bool has_failed = false;
    std::unique_lock lock(mutex_);
    while (change_condition_.wait(lock, stop_token, [this] { return has_change_; })) {
      const WriteMarker marker = marker_;
      has_change_ = false;
      lock.unlock();
      if (const Result<void> result = write_marker(marker); !result && !std::exchange(has_failed, true)) {
        SEQLINK_LOG(warning, "after a reboot, a rollback of the data directory can go undetected: {}",
                    result.error().message);
      }
      lock.lock();
      change_condition_.wait_for(lock, stop_token, kWriteInterval, [] { return false; });
    }
  }

  const std::filesystem::path path_;
  const WriteMarker initial_marker_;
  std::mutex mutex_;  // Guards marker_ and has_change_.
  WriteMarker marker_;
  bool has_change_ = false;
  std::condition_variable_any change_condition_;
  std::jthread thread_;
};

}  // namespace seqlink::monitor
