#include "cluster/slow_peers.h"

#include <gtest/gtest.h>

namespace seqlink::cluster {
namespace {

using namespace std::chrono_literals;

// The other peers' response times are spread evenly from `min_time` to `max_time`.
bool is_reported_slow(Duration time, Duration min_time, Duration max_time, Duration probe_timeout) {
  constexpr int kPeerCount = 100;
  std::vector<session::PeerResponseSample> samples{{{time, 1}, "suspect"}};
  for (int index = 0; index < kPeerCount; ++index)
    samples.push_back({{min_time + (max_time - min_time) * index / kPeerCount, 1}, std::to_string(index)});
  return make_response_report(samples, kPeerCount, probe_timeout).slow_peers_size() == 1;
}

TEST(SlowPeersTest, FourTimesTheOthersIsSlowWithoutLongDelays) {
  EXPECT_FALSE(is_reported_slow(40ms, 1ms, 16ms, 100ms));
  EXPECT_TRUE(is_reported_slow(60ms, 1ms, 16ms, 100ms));
}

TEST(SlowPeersTest, DelayThatAVaryingNetworkShowsAnywayIsNoSlowness) {
  EXPECT_FALSE(is_reported_slow(100ms, 1ms, 16ms, 500ms));
  EXPECT_TRUE(is_reported_slow(150ms, 1ms, 16ms, 500ms));
}

TEST(SlowPeersTest, PeerCannotHideBehindTheProbeTimeoutThatItHasRaised) {
  EXPECT_TRUE(is_reported_slow(20ms, 900us, 1100us, 10s));
}

TEST(SlowPeersTest, CallsAreComparedWithCallsAndAnUnansweredOneCounts) {
  std::vector<session::PeerResponseSample> samples{
      {{.min_response_time = 500ms, .response_count = 1}, "plain"}};
  for (int index = 0; index < 8; ++index)
    samples.push_back(
        {{.min_response_time = 1ms, .response_count = 1, .is_of_calls = true}, std::to_string(index)});
  EXPECT_EQ(make_response_report(samples, 10, 100ms).slow_peers_size(), 0);
  samples.push_back({{.min_response_time = 2s, .is_of_calls = true}, "unanswered"});
  EXPECT_EQ(make_response_report(samples, 10, 100ms).slow_peers_size(), 1);
}

}  // namespace
}  // namespace seqlink::cluster
