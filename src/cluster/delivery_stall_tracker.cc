#include "cluster/delivery_stall_tracker.h"

#include <algorithm>
#include <utility>

#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// A longer interval between two measurements includes a pause of this process.
constexpr Duration kMaxMeasurementInterval = 2 * map::kStatusInterval;
// A session omits its work while a deferred message pauses that channel. Short pauses must not restart the
// age.
constexpr Duration kMaxAbsentTime = std::chrono::seconds(5);

}  // namespace

Duration DeliveryStallTracker::measure_stall(std::span<const SessionStatus> sessions, TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(measurement_time_, now), kMaxMeasurementInterval);
  for (auto& [number, work] : tracked_work_) {
    work.age += elapsed;
    work.absent_time += elapsed;
  }
  std::erase_if(tracked_work_, [](const auto& item) { return item.second.absent_time > kMaxAbsentTime; });
  Duration stall{};
  std::uint64_t oldest_number = 0;
  for (const SessionStatus& session : sessions) {
    if (session.oldest_work_number == 0) continue;
    if (oldest_number == 0 || session.oldest_work_number < oldest_number)
      oldest_number = session.oldest_work_number;
    if (session.overtaken_work_number != 0) tracked_work_.try_emplace(session.overtaken_work_number);
    // Work ages until it ends, also if an earlier pause has begun to hold back a message since.
    for (const std::uint64_t number : {session.oldest_work_number, session.overtaken_work_number}) {
      const auto tracked = tracked_work_.find(number);
      if (tracked == tracked_work_.end()) continue;
      tracked->second.absent_time = {};
      stall = std::max(stall, tracked->second.age);
    }
  }
  if (oldest_number != 0) tracked_work_.try_emplace(oldest_number);
  return stall;
}

}  // namespace seqlink::cluster
