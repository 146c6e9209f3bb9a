#include "monitor/latency_tracker.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace seqlink::monitor {
namespace {

using consensus::MonitorId;
using Seconds = std::chrono::duration<double>;

constexpr Duration kMaxTickGap = std::chrono::milliseconds(20);
constexpr std::size_t kSampleCount = 8;
// A link that loses packets delays only some of the probes.
constexpr std::size_t kRoundTripOutlierCount = 1;
constexpr std::size_t kLogWriteOutlierCount = 2;

}  // namespace

void LatencyTracker::Samples::add_sample(Duration sample) {
  if (samples_.size() == kSampleCount) samples_.pop_front();
  samples_.push_back(sample);
}

Duration LatencyTracker::Samples::get_maximum(std::size_t outlier_count) const {
  std::vector<Duration> sorted(samples_.begin(), samples_.end());
  std::ranges::sort(sorted, std::greater());
  return sorted.size() > outlier_count ? sorted[outlier_count] : Duration::zero();
}

void LatencyTracker::advance_clock(TimePoint now) {
  const Duration gap = now - std::exchange(tick_time_, now).value_or(now);
  clock_ += std::min(gap, kMaxTickGap);
  if (gap > kMaxTickGap) squared_pause_seconds_ += std::pow(Seconds(gap - kMaxTickGap).count(), 2);
}

void LatencyTracker::record_echo(MonitorId peer, Duration send_clock) {
  // An echo from the future answers an earlier run of this monitor.
  if (send_clock > clock_ || send_clock < Duration::zero()) return;
  if (send_clock >= backlog_clock_) peers_[peer].round_trips.add_sample(clock_ - send_clock);
  peers_[peer].echo_clock = clock_;
}

void LatencyTracker::record_offer(MonitorId peer, std::optional<Offer> offer) {
  peers_[peer].offer = offer;
  if (offer) peers_[peer].offered_estimates.add_sample(offer->estimate);
}

bool LatencyTracker::start_operation(Lane lane) {
  return operation_start_clocks_.emplace(lane, clock_).second;
}

void LatencyTracker::finish_operation(Lane lane) {
  if (lane == Lane::log) log_writes_.add_sample(clock_ - operation_start_clocks_.at(lane));
  operation_start_clocks_.erase(lane);
}

Duration LatencyTracker::get_stall_age() const {
  Duration age = is_apply_blocked_ ? kLaneStallTimeout : Duration::zero();
  for (const auto& [lane, start_clock] : operation_start_clocks_) age = std::max(age, clock_ - start_clock);
  return age >= kLaneStallTimeout ? age : Duration::zero();
}

Duration LatencyTracker::compute_majority_round_trip(MonitorId own_id,
                                                     const consensus::Membership& membership) {
  std::vector<Duration> round_trips{Duration::zero()};
  for (const auto& [id, member] : membership.members) {
    if (id == own_id || !member.is_voter) continue;
    const Peer& peer = peers_[id];
    round_trips.push_back(std::max(peer.round_trips.get_maximum(kRoundTripOutlierCount),
                                   clock_ - peer.echo_clock - 2 * kProbeInterval));
  }
  std::ranges::sort(round_trips);
  return round_trips.at(membership.get_majority() - 1);
}

std::optional<MonitorId> LatencyTracker::finish_interval(
    MonitorId own_id, const consensus::Membership& membership,
    const std::vector<consensus::FollowerStatus>& followers, const Load& load) {
  const Load previous = std::exchange(load_, load);
  const bool has_backlog = load.has_staged_entries || (load.commit_index == previous.commit_index &&
                                                       load.uncommitted_bytes > kBacklogBytes);
  const bool is_busy = has_backlog || load.total_bytes - previous.total_bytes > kBusyLinkBytes;
  if (has_backlog) {
    backlog_clock_ = clock_;
    for (auto& [id, peer] : peers_) peer.round_trips = {};
  }
  const Duration disk_latency = std::max(log_writes_.get_maximum(kLogWriteOutlierCount), get_stall_age());
  // A pause of length p delays the share p / kProbeInterval of the inputs, by p / 2 on average.
  const Seconds mean_wait(std::exchange(squared_pause_seconds_, 0) / 2 / Seconds(kProbeInterval).count());
  estimate_ = disk_latency + std::chrono::round<Duration>(std::min<Seconds>(mean_wait, kProbeInterval)) +
              compute_majority_round_trip(own_id, membership);

  // The best offer of each interval would be the lowest of several noisy samples, so each peer has its own
  // count.
  const std::map<MonitorId, int> previous_counts = std::exchange(slow_interval_counts_, {});
  std::optional<std::pair<Duration, MonitorId>> best;
  for (const consensus::FollowerStatus& follower : followers) {
    const std::optional<Offer>& offer = peers_[follower.id].offer;
    if (!offer || !follower.is_caught_up || !membership.has_voter(follower.id)) continue;
    const bool is_disk_slower = disk_latency > kSlowFactor * offer->estimate + kSlowMargin;
    const bool is_slower =
        estimate_ > kSlowFactor * peers_[follower.id].offered_estimates.get_maximum(0) + kSlowMargin;
    if (!is_disk_slower && (is_busy || offer->is_in_cooldown || !is_slower)) continue;
    const int count = 1 + (previous_counts.contains(follower.id) ? previous_counts.at(follower.id) : 0);
    slow_interval_counts_[follower.id] = count;
    if (count >= kSlowIntervalCount && (!best || offer->estimate < best->first))
      best = {offer->estimate, follower.id};
  }
  if (!best) return std::nullopt;
  slow_interval_counts_.clear();
  cooldown_end_clock_ = clock_ + kCooldown;
  return best->second;
}

}  // namespace seqlink::monitor
