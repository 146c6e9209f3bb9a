// Schedules the verifications of this monitor's files, and keeps what they and failed reads have found. A
// verification runs after the start, periodically, and after a failed read, a repair, a peer's damage or a
// failed checkpoint, and before a forced recovery or a removal needs the store. Owned by the node's thread.
#pragma once

#include "monitor/environment.h"
#include "monitor/storage/volume.h"

namespace seqlink::monitor {

class DiskVerifier {
 public:
  using Component = std::optional<Error> VolumeDamage::*;

  // `interval` separates the end of a verification from the start of the next periodic one.
  DiskVerifier(Duration interval, Volume& volume, Environment& environment)
      : interval_(interval), volume_(volume), environment_(environment) {}

  void handle_tick();
  // An error of the log only starts a verification. Any other counts as damage of the store until that is
  // replaced, because it may be only in a cache, which no verification reads.
  void handle_failed_read(const Error& error);
  void handle_replaced_component(Component component);
  // Replaces a running verification.
  void start_verification(VerificationPriority priority);
  // The disk is unverified until a verification that starts now has ended.
  void repeat_verification();

  // Whether no verification has had a result since the start, a repair or that call, or the last one could
  // not read the files.
  [[nodiscard]] bool is_unverified() const { return is_unverified_; }
  [[nodiscard]] const VolumeDamage& get_damage() const { return damage_; }
  [[nodiscard]] TimePoint get_last_result_time() const { return last_result_time_; }
  // Empty if there is none.
  [[nodiscard]] std::string describe_damage() const;

 private:
  void record_result(VolumeDamage damage, Duration elapsed);

  const Duration interval_;
  Volume& volume_;
  Environment& environment_;

  std::uint64_t verification_number_ = 0;
  bool is_running_ = false;
  TimePoint next_start_time_;
  TimePoint last_result_time_;

  bool is_unverified_ = true;
  bool has_failed_read_ = false;
  bool is_checking_log_error_ = false;
  VolumeDamage damage_;
};

}  // namespace seqlink::monitor
