// Schedules the verifications of this monitor's files, and keeps their result. Owned by the node's thread.
//
// A verification runs after the start, periodically, and when a peer announces a new damage ID. A monitor
// whose files were intact after it heard an ID announces that ID in turn, which tells the damaged peer that a
// copy exists to replace its own. Damage that a read or a compaction meets is announced in the same way.
#pragma once

#include <map>

#include "monitor/environment.h"
#include "monitor/storage/volume.h"

namespace seqlink::monitor {

class DiskVerifier {
 public:
  // `interval` separates the end of a verification from the start of the next periodic one.
  DiskVerifier(Duration interval, Volume& volume, Environment& environment)
      : interval_(interval), volume_(volume), environment_(environment) {}

  void handle_tick();
  void handle_announcement(const std::string& monitor_name, const proto::Announcement& announcement);
  // The damage counts until the store is replaced, because it may be only in a cache, which no verification
  // reads.
  void handle_failed_read(const Error& error);
  void handle_replaced_store();
  // Only a monitor that `can_provide` announces its files as intact.
  void fill_announcement(proto::Announcement& announcement, bool can_provide) const;

  // Whether no verification has had a result since the start, or the last one could not read the files.
  [[nodiscard]] bool is_unverified() const { return is_unverified_; }
  // What the first failed read, or else the last verification, found.
  [[nodiscard]] const std::optional<Error>& get_damage() const { return damage_; }
  // Whether the sender's files were intact after this monitor found its damage.
  [[nodiscard]] bool has_intact_copy(const proto::Announcement& announcement) const;

 private:
  using DamageIds = std::map<std::string, std::uint64_t>;  // By monitor name.

  void start_verification(VerificationPriority priority);
  void record_result(const Result<void>& result, const DamageIds& damage_ids, Duration elapsed);
  void record_damage(const Error& error);

  const Duration interval_;
  Volume& volume_;
  Environment& environment_;

  std::uint64_t verification_number_ = 0;
  std::optional<VerificationPriority> running_priority_;
  VerificationPriority next_priority_ = VerificationPriority::urgent;
  TimePoint next_start_time_;

  bool is_unverified_ = true;
  bool has_failed_read_ = false;
  std::optional<Error> damage_;
  std::uint64_t damage_id_ = 0;  // Random while damage_ is set, and otherwise 0.
  DamageIds heard_damage_ids_;
  DamageIds verified_damage_ids_;  // Those heard before the last verification started, if it found no damage.
};

}  // namespace seqlink::monitor
