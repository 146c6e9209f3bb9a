#include "session/probe_timeout.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace seqlink::session {
namespace {

constexpr int kMultiple = 2;
constexpr Duration kMaxTimeout = std::chrono::seconds(10);  // The connection times out earlier.
// A longer delay is an outage however frequent it is, unless the timeout has grown towards it.
constexpr Duration kMinOutage = std::chrono::seconds(1);
constexpr Duration kMaxTrafficGap = std::chrono::milliseconds(250);
constexpr Duration kPeriod = std::chrono::seconds(10);

// The delays of the slowest peers count as at most this.
constexpr Duration kMaxOutlierDelay = std::chrono::milliseconds(500);
constexpr std::size_t kPeersPerOutlier = 10;
// The daemons of one host pause together. A majority of the peers are never outliers.
constexpr std::size_t kMinOutlierCount = 3;
// The limit on Pings allows few samples, and most of many peers are clients, which get no Ping.
constexpr std::size_t kMaxOutlierCount = 16;

}  // namespace

std::size_t ProbeTimeout::get_period_index() const {
  return static_cast<std::size_t>(traffic_time_ / kPeriod) % max_delays_.size();
}

void ProbeTimeout::record_traffic(TimePoint now) {
  if (now <= last_traffic_time_) return;
  const std::size_t previous_index = get_period_index();
  traffic_time_ += std::min(now - std::exchange(last_traffic_time_, now), kMaxTrafficGap);
  const std::size_t index = get_period_index();
  if (index == previous_index) return;
  max_delays_[index] = {};
  for (auto& [name, delays] : long_delays_) delays[index] = {};
  std::erase_if(long_delays_, [](const auto& item) { return item.second == DelaysByPeriod{}; });
}

// One outage delays the answers of several peers, so waits that overlap count as one.
bool ProbeTimeout::record_outage(Duration delay, TimePoint now) {
  if (now - delay >= outage_ends_.back()) {
    std::shift_left(outage_ends_.begin(), outage_ends_.end(), 1);
    outage_ends_.back() = now;
  }
  return outage_ends_.front() != TimePoint() && now - outage_ends_.front() < kMinMeasurementTime;
}

void ProbeTimeout::record_delay(const std::string& peer_name, Duration delay, std::size_t peer_count) {
  if (delay > std::max(kMinOutage, kMultiple * get_timeout())) return;
  const std::size_t index = get_period_index();
  if (delay > kMaxOutlierDelay) {
    Duration& peer_delay = long_delays_[peer_name][index];
    peer_delay = std::max(peer_delay, delay);
    delay = std::min(delay, find_common_long_delay(peer_count));
  }
  max_delays_[index] = std::max(max_delays_[index], delay);
}

// Returns the longest delay of any peer but the outliers, and at least kMaxOutlierDelay.
Duration ProbeTimeout::find_common_long_delay(std::size_t peer_count) const {
  const std::size_t outlier_count =
      std::min(std::clamp(peer_count / kPeersPerOutlier, kMinOutlierCount, kMaxOutlierCount), peer_count / 2);
  if (long_delays_.size() <= outlier_count) return kMaxOutlierDelay;
  std::vector<Duration> delays;
  delays.reserve(long_delays_.size());
  for (const auto& [name, peer_delays] : long_delays_) delays.push_back(std::ranges::max(peer_delays));
  const auto common_delay = delays.begin() + static_cast<std::ptrdiff_t>(outlier_count);
  std::ranges::nth_element(delays, common_delay, std::greater());
  return *common_delay;
}

Duration ProbeTimeout::get_timeout() const {
  // A short history has probably missed the longest delays.
  const int multiple = traffic_time_ < kPeriod ? kMultiple + 1 : kMultiple;
  return std::clamp(multiple * std::ranges::max(max_delays_),
                    traffic_time_ < kMinMeasurementTime ? kInitialTimeout : kMinTimeout, kMaxTimeout);
}

}  // namespace seqlink::session
