#include "bench/run/network_model.h"

#include <cmath>

namespace seqlink::bench {
namespace {

Duration scale_duration(Duration duration, double factor) {
  return to_duration(to_seconds(duration) * factor);
}

}  // namespace

NetworkModel::NetworkModel(const NetworkSpec& spec, std::uint64_t seed, std::uint32_t stream_index)
    : spec_(spec), seed_(seed), random_(seed, SeedDomain::packets, {stream_index}) {}

Expected<TimePoint, DropCause> NetworkModel::schedule_packet(TimePoint now, std::uint32_t source_host,
                                                             std::uint32_t destination_host) {
  if (source_host == destination_host) return now;
  if (100 * random_.draw_fraction() < spec_.loss_percent) return tl::make_unexpected(DropCause::loss);
  Sender& sender = senders_[source_host];
  std::deque<TimePoint>& queue = sender.departure_times;
  while (!queue.empty() && queue.front() <= now) queue.pop_front();
  TimePoint departure_time = skip_spike(source_host, queue.empty() ? now : queue.back());
  if (const double rate = get_packets_per_second(source_host); rate > 0) {
    if (queue.size() >= spec_.queue_packet_count) return tl::make_unexpected(DropCause::rate_limit);
    departure_time += to_duration(1 / rate);
    queue.push_back(departure_time);
  }
  const TimePoint arrival_time =
      departure_time + spec_.delay + scale_duration(spec_.jitter, random_.draw_fraction());
  TimePoint& last_arrival_time = sender.last_arrival_times[destination_host];
  last_arrival_time = std::max(last_arrival_time, skip_spike(destination_host, arrival_time));
  return last_arrival_time;
}

// The slow hosts are evenly spaced, so that every seed has as many.
double NetworkModel::get_packets_per_second(std::uint32_t host) const {
  const bool is_slow =
      std::floor((host + 1) * spec_.slow_host_fraction) > std::floor(host * spec_.slow_host_fraction);
  return is_slow ? spec_.slow_host_packets_per_second : spec_.packets_per_second;
}

// Each period has one spike, at a random offset, of 0.5 to 1.5 times spike_duration.
TimePoint NetworkModel::skip_spike(std::uint32_t host, TimePoint time) const {
  if (spec_.spike_duration == Duration::zero()) return time;
  const Duration period = spec_.spike_period;
  const Duration phase = ((time - start_time_) % period + period) % period;
  Random random(seed_, SeedDomain::delay_spikes,
                {host, static_cast<std::uint64_t>((time - start_time_ - phase) / period)});
  const Duration duration = scale_duration(spec_.spike_duration, 0.5 + random.draw_fraction());
  const Duration offset = scale_duration(period - duration, random.draw_fraction());
  return phase >= offset && phase < offset + duration ? time - phase + offset + duration : time;
}

}  // namespace seqlink::bench
