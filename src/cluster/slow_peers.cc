#include "cluster/slow_peers.h"

#include <algorithm>
#include <ranges>

#include "map/path_report.h"
#include "session/probe_timeout.h"

namespace seqlink::cluster {
namespace {

constexpr int kSlowMultiple = 4;
// A peer's wake-up from a deep sleep state can take several times as long as a whole request to another.
constexpr Duration kMinExcess = std::chrono::microseconds(500);
constexpr int kInterquartileRangeMultiple = 15;

// The reference is the upper quartile, because the peers of one host or zone may all be nearer than the
// others. Where response times vary widely, some host is always several times as slow as that. So a slow peer
// must also exceed the longest delay that the probes have recently seen, or lie far outside the spread of the
// others. The second condition keeps a slow peer from hiding behind its own delays.
Duration compute_slow_threshold(Duration lower_quartile, Duration upper_quartile, Duration probe_timeout) {
  const Duration noise = std::min((probe_timeout - session::ProbeTimeout::kMinTimeout) / 2,
                                  kInterquartileRangeMultiple * (upper_quartile - lower_quartile));
  return std::max(kSlowMultiple * upper_quartile, upper_quartile + std::max(kMinExcess, noise));
}

std::uint64_t count_microseconds(Duration time) {
  return static_cast<std::uint64_t>(time / std::chrono::microseconds(1));
}

// Compares the samples of one kind with each other. Returns their sorted times.
std::vector<Duration> add_slow_peers(const std::vector<session::PeerResponseSample>& samples,
                                     bool is_of_calls, Duration probe_timeout,
                                     map::proto::ResponseReport& report) {
  auto timed_samples = samples | std::views::filter([&](const session::ResponseSample& sample) {
                         return sample.has_time() && sample.is_of_calls == is_of_calls;
                       });
  std::vector<Duration> times;
  for (const session::ResponseSample& sample : timed_samples) times.push_back(sample.min_response_time);
  if (times.empty()) return times;
  std::ranges::sort(times);
  const Duration threshold =
      compute_slow_threshold(times[(times.size() - 1) / 4], times[(times.size() - 1) * 3 / 4], probe_timeout);
  for (const session::PeerResponseSample& sample : timed_samples) {
    if (sample.min_response_time < threshold) continue;
    map::proto::ResponseReport::SlowPeer& peer = *report.add_slow_peers();
    peer.set_key(map::get_peer_key(sample.peer_name));
    peer.set_response_count(sample.response_count);
    peer.set_is_of_calls(is_of_calls);
    peer.set_min_response_time_us(count_microseconds(sample.min_response_time));
  }
  return times;
}

}  // namespace

map::proto::ResponseReport make_response_report(const std::vector<session::PeerResponseSample>& samples,
                                                std::uint64_t message_count, Duration probe_timeout) {
  map::proto::ResponseReport report;
  report.set_message_count(message_count);
  report.set_requester_count(static_cast<std::uint32_t>(
      std::ranges::count_if(samples, &session::ResponseSample::has_answered_peer)));
  const std::vector<Duration> call_times =
      add_slow_peers(samples, /*is_of_calls=*/true, probe_timeout, report);
  const std::vector<Duration> plain_times =
      add_slow_peers(samples, /*is_of_calls=*/false, probe_timeout, report);
  const std::vector<Duration>& times = call_times.size() >= plain_times.size() ? call_times : plain_times;
  if (!times.empty()) report.set_typical_response_time_us(count_microseconds(times[(times.size() - 1) / 4]));
  return report;
}

}  // namespace seqlink::cluster
