#include "monitor/disk_verifier.h"

#include <fmt/core.h>

#include <algorithm>

namespace seqlink::monitor {
namespace {

constexpr Duration kErrorRetryInterval = std::chrono::seconds(5);
// A compaction, a trim or the operator can remove a damaged file.
constexpr Duration kDamageRetryInterval = std::chrono::minutes(1);

}  // namespace

void DiskVerifier::handle_tick() {
  if (const std::optional<Error> error = volume_.get_store()->get_compaction_damage())
    handle_failed_read(*error);
  if (has_failed_read_) return;
  // Only an urgent verification replaces a running one, and only a periodic one.
  const bool may_start =
      running_priority_ != VerificationPriority::urgent && running_priority_ != next_priority_;
  if (may_start && environment_.get_time() >= next_start_time_)
    start_verification(std::exchange(next_priority_, VerificationPriority::periodic));
}

void DiskVerifier::start_verification(VerificationPriority priority) {
  running_priority_ = priority;
  environment_.start_disk_verification(
      priority, [&volume = volume_](const ReadPacer& pacer) { return volume.verify_files(pacer); },
      [this, number = ++verification_number_, damage_ids = heard_damage_ids_,
       start_time = environment_.get_time()](const Result<void>& result) {
        if (number != verification_number_) return;
        running_priority_.reset();
        if (result || result.error().code == ErrorCode::corrupt_data)
          return record_result(result, damage_ids, environment_.get_time() - start_time);
        environment_.write_log(LogLevel::warning,
                               "the verification of the disk will be retried: " + result.error().message);
        is_unverified_ = true;
        verified_damage_ids_.clear();
        next_priority_ = VerificationPriority::urgent;
        next_start_time_ = environment_.get_time() + kErrorRetryInterval;
      });
}

void DiskVerifier::record_result(const Result<void>& result, const DamageIds& damage_ids, Duration elapsed) {
  is_unverified_ = false;
  if (next_priority_ == VerificationPriority::periodic)
    next_start_time_ =
        environment_.get_time() + (result ? interval_ : std::min(interval_, kDamageRetryInterval));
  if (result) {
    damage_.reset();
    damage_id_ = 0;
    verified_damage_ids_ = damage_ids;
    return environment_.write_log(
        LogLevel::info,
        fmt::format("verified the disk in {:.3f} s", std::chrono::duration<double>(elapsed).count()));
  }
  record_damage(result.error());
}

void DiskVerifier::record_damage(const Error& error) {
  if (!damage_) damage_id_ = environment_.draw_random() | 1;
  damage_ = error;
  verified_damage_ids_.clear();
  environment_.write_log(
      LogLevel::error,
      "the disk is damaged, and stays in use until a majority of the voters has intact disks: " +
          error.message);
}

void DiskVerifier::handle_failed_read(const Error& error) {
  if (std::exchange(has_failed_read_, true)) return;
  ++verification_number_;  // Discards the result of the running verification.
  running_priority_.reset();
  is_unverified_ = false;
  record_damage(error);
}

void DiskVerifier::handle_replaced_store() {
  // A running verification may yet report the old store, and the damage may be in the log, which remains.
  if (!damage_ && !running_priority_) return;
  if (damage_) is_unverified_ = true;
  has_failed_read_ = false;
  damage_.reset();
  damage_id_ = 0;
  next_priority_ = VerificationPriority::periodic;
  start_verification(VerificationPriority::urgent);
}

void DiskVerifier::handle_announcement(const std::string& monitor_name,
                                       const proto::Announcement& announcement) {
  const std::uint64_t id = announcement.damage_id();
  if (id == 0 || std::exchange(heard_damage_ids_[monitor_name], id) == id) return;
  next_priority_ = VerificationPriority::urgent;
  next_start_time_ = {};
}

void DiskVerifier::fill_announcement(proto::Announcement& announcement, bool can_provide) const {
  announcement.set_damage_id(damage_id_);
  if (!can_provide) return;
  for (const auto& [name, id] : verified_damage_ids_) announcement.add_verified_damage_ids(id);
}

bool DiskVerifier::has_intact_copy(const proto::Announcement& announcement) const {
  return std::ranges::count(announcement.verified_damage_ids(), damage_id_) > 0;
}

}  // namespace seqlink::monitor
