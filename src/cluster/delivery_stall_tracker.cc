#include "cluster/delivery_stall_tracker.h"

#include <algorithm>
#include <utility>

#include "map/timing.h"

namespace seqlink::cluster {
namespace {

// A longer interval between two measurements includes a pause of this process.
constexpr Duration kMaxMeasurementInterval = 2 * map::kStatusInterval;

}  // namespace

Duration DeliveryStallTracker::measure_stall(std::span<const SessionStatus> sessions, TimePoint now) {
  const Duration elapsed = std::min(now - std::exchange(measurement_time_, now), kMaxMeasurementInterval);
  const auto previous_ages = std::exchange(ages_, {});
  Duration stall{};
  std::uint64_t oldest_number = 0;
  for (const SessionStatus& session : sessions) {
    if (session.oldest_work_number == 0) continue;
    if (oldest_number == 0 || session.oldest_work_number < oldest_number)
      oldest_number = session.oldest_work_number;
    if (session.overtaken_work_number != 0) ages_.try_emplace(session.overtaken_work_number);
    // Work ages until it ends, also if an earlier pause has begun to hold back a message since.
    for (const std::uint64_t number : {session.oldest_work_number, session.overtaken_work_number}) {
      const auto previous = previous_ages.find(number);
      if (previous == previous_ages.end()) continue;
      ages_[number] = previous->second + elapsed;
      stall = std::max(stall, ages_[number]);
    }
  }
  if (oldest_number != 0) ages_.try_emplace(oldest_number);
  return stall;
}

}  // namespace seqlink::cluster
