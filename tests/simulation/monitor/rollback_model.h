// Knows which disk images of one machine its write marker must expose as stale, without comparing write IDs.
#pragma once

#include <vector>

#include "consensus/replica.h"

namespace seqlink::monitor_simulation {

class RollbackModel {
 public:
  // After a reboot, or with a disk of another origin, the marker says nothing about the earlier images.
  void forget_images() {
    first_known_image_ = image_write_counts_.size();
    is_disk_stale_ = false;
  }
  void observe_saved_image() { image_write_counts_.push_back(started_write_count_); }
  void observe_erased_disk() { is_disk_stale_ = false; }

  void observe_restored_image(std::size_t number) {
    if (number < first_known_image_) forget_images();
    is_disk_stale_ = number >= first_known_image_ && image_write_counts_.at(number) < last_voter_write_;
  }

  // Returns whether the disk counts toward quorums, although it lacks a write that a voter completed.
  [[nodiscard]] bool observe_start(const consensus::LogMetadata& metadata, bool has_rebooted) {
    if (has_rebooted) forget_images();
    write_id_ = metadata.write_id;
    has_started_write_ = false;
    return std::exchange(is_disk_stale_, false) && metadata.is_initialized &&
           (!metadata.is_abstaining || metadata.first_candidate);
  }

  // A write starts only after the previous one has completed.
  void observe_step(const consensus::Replica& replica) {
    if (std::exchange(write_id_, replica.get_metadata().write_id) == replica.get_metadata().write_id) return;
    if (std::exchange(has_started_write_, true) && replica.get_status().is_disk_current)
      last_voter_write_ = started_write_count_;
    ++started_write_count_;
  }

 private:
  std::vector<std::uint64_t> image_write_counts_;
  std::size_t first_known_image_ = 0;
  std::uint64_t started_write_count_ = 0;
  std::uint64_t last_voter_write_ = 0;
  std::uint64_t write_id_ = 0;
  bool has_started_write_ = false;  // In this run.
  bool is_disk_stale_ = false;
};

}  // namespace seqlink::monitor_simulation
