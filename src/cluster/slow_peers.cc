#include "cluster/slow_peers.h"

#include <algorithm>

#include "map/path_report.h"

namespace seqlink::cluster {
namespace {

constexpr int kSlowMultiple = 4;
// A peer's wake-up from a deep sleep state can take several times as long as a whole request to another.
constexpr Duration kMinExcess = std::chrono::microseconds(500);

}  // namespace

map::proto::ResponseReport make_response_report(const std::vector<session::PeerResponseSample>& samples,
                                                std::uint64_t message_count) {
  map::proto::ResponseReport report;
  report.set_message_count(message_count);
  std::vector<Duration> times;
  for (const session::ResponseSample& sample : samples) {
    if (sample.has_answered_peer) report.set_requester_count(report.requester_count() + 1);
    if (sample.response_count > 0) times.push_back(sample.min_response_time);
  }
  if (times.empty()) return report;
  // Not the median: the peers of one host or zone may all be nearer than the others.
  const auto reference = times.begin() + (std::ssize(times) - 1) * 3 / 4;
  std::ranges::nth_element(times, reference);
  const Duration threshold = std::max(kSlowMultiple * *reference, *reference + kMinExcess);
  for (const session::PeerResponseSample& sample : samples) {
    if (sample.response_count == 0 || sample.min_response_time < threshold) continue;
    map::proto::ResponseReport::SlowPeer& peer = *report.add_slow_peers();
    peer.set_key(map::get_peer_key(sample.peer_name));
    peer.set_response_count(sample.response_count);
  }
  return report;
}

}  // namespace seqlink::cluster
