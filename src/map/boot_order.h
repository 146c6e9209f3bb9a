// Orders the boots of two processes of one name by their ages, on the leader's clock, so that a process which
// was cut off during its start does not displace a later one. Owned by the leader's thread.
//
// Between terms, only the monitors' wall clocks compare two starts. They may be wrong, so they refuse no
// boot. They only make it wait until the entry's process is heard or has ended, and only if nothing refutes
// them.
#pragma once

#include <algorithm>
#include <string>
#include <unordered_map>
#include <vector>

#include "map/daemon_map.h"
#include "map/daemon_requests.h"
#include "map/timing.h"

namespace seqlink::map {

class BootOrder {
 public:
  // How the sender's boot compares with that of the process in the map's entry.
  enum class Rank {
    not_older,  // Also if the entry's process sends no timely status.
    older,
    undecided,  // The next status of the entry's process may show that it is older.
  };

  // `now` is the start of the leader's term.
  explicit BootOrder(TimePoint now) : term_start_time_(now) {}

  // On the wall clock. 0 if that or the age is unknown.
  [[nodiscard]] static std::int64_t estimate_start_time_us(const proto::DaemonStatus& status,
                                                           std::int64_t wall_time_us) {
    if (wall_time_us == 0 || !status.has_boot_age_ms()) return 0;
    return wall_time_us - get_age_us(status);
  }

  // `start_time_us` is from estimate_start_time_us.
  [[nodiscard]] Rank record_status(const DaemonMap& map, const proto::DaemonStatus& status, TimePoint now,
                                   std::int64_t start_time_us) {
    const MapEntry* entry = map.find_entry(status.name());
    const bool is_of_entry = entry != nullptr && is_status_of_entry(status, *entry);
    // A monitor's notice of a closed connection has no age.
    if (!status.has_boot_age_ms()) return Rank::not_older;
    if (!is_of_entry && status.request() != proto::DaemonStatus::BOOT) return Rank::not_older;
    std::vector<Boot>& boots = boots_[status.name()];
    const TimePoint start_time = record_boot(boots, status, entry, now);
    if (entry == nullptr || status.boot_nonce() == entry->boot_nonce) return Rank::not_older;

    const auto current = std::ranges::find(boots, entry->boot_nonce + entry->incarnation.value, &Boot::id);
    // A process that has the entry's address has ended the entry's process.
    const bool has_other_address = status.ip() != entry->address.ip || status.port() != entry->address.port;
    const bool may_run = entry->state == DaemonState::up && has_other_address;
    if (current == boots.end()) {  // The entry is from an earlier term.
      // Only one process at a time can lock a data directory.
      if (status.stored_incarnation() >= entry->incarnation.value) return Rank::not_older;
      const bool has_started_earlier =
          start_time < term_start_time_ && is_earlier_by_wall_clock(status, start_time_us, *entry);
      if (has_started_earlier && has_other_address && entry->state != DaemonState::retired &&
          !has_process_ended(*entry))
        return Rank::undecided;
      const bool may_be_older = start_time + kMaxEchoAge < term_start_time_;
      return may_run && may_be_older && now - term_start_time_ < kReportCollectionTime ? Rank::undecided
                                                                                       : Rank::not_older;
    }
    // The margin keeps a dead predecessor, whose estimate is too late, from outranking its successor. A
    // process that has run beside the sender needs none.
    const bool has_run_concurrently = current->timely_status_time > start_time + kMaxTimelyStatusAge;
    const bool may_still_prove_it = may_run && now < start_time + kReportCollectionTime + kMaxTimelyStatusAge;
    if (!has_run_concurrently && may_still_prove_it && start_time < current->start_time &&
        start_time + kMaxEchoAge >= current->start_time)
      return Rank::undecided;
    if (start_time + (has_run_concurrently ? Duration() : kMaxEchoAge) >= current->start_time)
      return Rank::not_older;
    if (current->timely_status_time) return Rank::older;
    return now - current->first_status_time < kReportCollectionTime ? Rank::undecided : Rank::not_older;
  }

 private:
  // On its way to a follower, and from there to the leader.
  static constexpr Duration kMaxTimelyStatusAge = 2 * kMaxEchoAge;
  static constexpr std::uint64_t kMaxAgeMs = std::uint64_t{1} << 40;

  struct Boot {
    std::uint64_t id = 0;  // As in DaemonRecord.superseded_boots.
    TimePoint first_status_time;
    // A status's time in transit makes this too late, by at most kMaxEchoAge if one was timely.
    TimePoint start_time = TimePoint::max();
    std::optional<TimePoint> timely_status_time;  // Of the latest one.
  };

  // A stored start that is still in the future proves that the two wall clocks disagree.
  static bool is_earlier_by_wall_clock(const proto::DaemonStatus& status, std::int64_t start_time_us,
                                       const MapEntry& entry) {
    return start_time_us != 0 && start_time_us < entry.boot_start_time_us &&
           entry.boot_start_time_us <= start_time_us + get_age_us(status);
  }

  static std::int64_t get_age_us(const proto::DaemonStatus& status) {
    return 1000 * static_cast<std::int64_t>(std::min(status.boot_age_ms(), kMaxAgeMs));
  }

  // Returns its start time. The boots that have not committed count too: another BOOT can follow a commit at
  // once.
  static TimePoint record_boot(std::vector<Boot>& boots, const proto::DaemonStatus& status,
                               const MapEntry* entry, TimePoint now) {
    constexpr std::size_t kMaxBootCount = 8;
    const std::uint64_t id = status.boot_nonce() + status.incarnation();
    auto boot = std::ranges::find(boots, id, &Boot::id);
    if (boot == boots.end()) {
      if (boots.size() == kMaxBootCount) {
        const bool is_first_current =
            entry != nullptr && boots.front().id == entry->boot_nonce + entry->incarnation.value;
        boots.erase(boots.begin() + (is_first_current ? 1 : 0));
      }
      boot = boots.insert(boots.end(), {id, now});
    }
    boot->start_time = std::min<TimePoint>(
        boot->start_time, now - std::chrono::milliseconds(std::min(status.boot_age_ms(), kMaxAgeMs)));
    if (!status.is_late()) boot->timely_status_time = now;
    return boot->start_time;
  }

  TimePoint term_start_time_;
  std::unordered_map<std::string, std::vector<Boot>> boots_;  // The latest ones of each name, oldest first.
};

}  // namespace seqlink::map
