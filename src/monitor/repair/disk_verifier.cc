#include "monitor/repair/disk_verifier.h"

#include <fmt/format.h>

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
  if (!is_running_ && environment_.get_time() >= next_start_time_)
    start_verification(is_unverified_ ? VerificationPriority::urgent : VerificationPriority::periodic);
}

void DiskVerifier::start_verification(VerificationPriority priority) {
  is_running_ = true;
  const auto damage = std::make_shared<VolumeDamage>();
  environment_.start_disk_verification(
      priority,
      [&volume = volume_, damage](const ReadPacer& pacer) {
        return volume.verify_files(pacer).map([&](VolumeDamage found) { *damage = std::move(found); });
      },
      [this, damage, number = ++verification_number_,
       start_time = environment_.get_time()](const Result<void>& result) {
        if (number != verification_number_) return;
        is_running_ = false;
        is_unverified_ = !result;
        if (result) return record_result(*damage, environment_.get_time() - start_time);
        environment_.write_log(LogLevel::warning,
                               "the verification of the disk will be retried: " + result.error().message);
        next_start_time_ = environment_.get_time() + kErrorRetryInterval;
      });
}

void DiskVerifier::repeat_verification() {
  is_unverified_ = true;
  start_verification(VerificationPriority::urgent);
}

void DiskVerifier::record_result(VolumeDamage damage, Duration elapsed) {
  is_checking_log_error_ = false;
  last_result_time_ = environment_.get_time();
  if (has_failed_read_) damage.store = damage_.store;
  damage_ = std::move(damage);
  const std::string description = describe_damage();
  next_start_time_ =
      environment_.get_time() + (description.empty() ? interval_ : std::min(interval_, kDamageRetryInterval));
  if (!description.empty())
    return environment_.write_log(LogLevel::error, "the disk is damaged: " + description);
  environment_.write_log(LogLevel::info, fmt::format("verified the disk in {:.3f} s",
                                                     std::chrono::duration<double>(elapsed).count()));
}

void DiskVerifier::handle_failed_read(const Error& error) {
  if (is_log_error(error)) {
    if (!damage_.log && !std::exchange(is_checking_log_error_, true))
      start_verification(VerificationPriority::urgent);
    return;
  }
  if (std::exchange(has_failed_read_, true)) return;
  damage_.store = error;
  environment_.write_log(LogLevel::error, "the disk is damaged: " + error.message);
  start_verification(VerificationPriority::urgent);
}

void DiskVerifier::handle_replaced_component(Component component) {
  if (component == &VolumeDamage::store) has_failed_read_ = false;
  if (std::exchange(damage_.*component, std::nullopt)) is_unverified_ = true;
  // A running verification may yet report the old files.
  if (is_unverified_ || is_running_) start_verification(VerificationPriority::urgent);
}

std::string DiskVerifier::describe_damage() const {
  std::vector<std::string_view> messages;
  for (const std::optional<Error>* error :
       {&damage_.superblock, &damage_.log, &damage_.store, &damage_.checkpoint}) {
    if (*error) messages.emplace_back((*error)->message);
  }
  return fmt::format("{}", fmt::join(messages, "; "));
}

}  // namespace seqlink::monitor
