#include "bench/run/network_model.h"

#include <gtest/gtest.h>

namespace seqlink::bench {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime(1000s);

TEST(NetworkModelTest, JitterIsUniformAboveTheDelay) {
  NetworkModel model({.delay = 10ms, .jitter = 4ms}, 1, 0);
  Duration total_delay{};
  for (TimePoint now = kStartTime; now < kStartTime + 10s; now += 10ms) {
    const Duration delay = model.schedule_packet(now, 0, 1).value() - now;
    ASSERT_GE(delay, 10ms);
    ASSERT_LE(delay, 14ms);
    total_delay += delay;
  }
  EXPECT_NEAR(to_seconds(total_delay / 1000), 0.012, 0.0002);
}

TEST(NetworkModelTest, PacketsBetweenTwoHostsKeepTheirOrder) {
  NetworkModel model({.jitter = 10ms, .spike_duration = 20ms, .spike_period = 100ms}, 1, 0);
  TimePoint previous_time;
  for (TimePoint now = kStartTime; now < kStartTime + 1s; now += 100us) {
    const TimePoint time = model.schedule_packet(now, 0, 1).value();
    ASSERT_GE(time, std::exchange(previous_time, time));
  }
}

TEST(NetworkModelTest, LosesTheConfiguredShareButNothingWithinAHost) {
  NetworkModel model({.delay = 10ms, .loss_percent = 2}, 1, 0);
  int lost_count = 0;
  for (int index = 0; index < 100000; ++index) {
    lost_count += model.schedule_packet(kStartTime, 0, 1) ? 0 : 1;
    ASSERT_EQ(model.schedule_packet(kStartTime, 0, 0).value(), kStartTime);
  }
  EXPECT_NEAR(lost_count, 2000, 150);
}

TEST(NetworkModelTest, RateLimitCoversAllDestinationsOfOneHostAndDropsAtAFullQueue) {
  NetworkModel model({.packets_per_second = 1000, .queue_packet_count = 10}, 1, 0);
  for (std::uint32_t host = 1; host <= 10; ++host)
    EXPECT_EQ(model.schedule_packet(kStartTime, 0, host).value(), kStartTime + host * 1ms);
  EXPECT_EQ(model.schedule_packet(kStartTime, 0, 1), tl::make_unexpected(DropCause::rate_limit));
  EXPECT_EQ(model.schedule_packet(kStartTime, 1, 0).value(), kStartTime + 1ms);
  EXPECT_EQ(model.schedule_packet(kStartTime + 1ms, 0, 1).value(), kStartTime + 11ms);
}

TEST(NetworkModelTest, EveryFourthHostHasTheSlowRateLimit) {
  NetworkModel model(
      {.packets_per_second = 1000, .slow_host_fraction = 0.25, .slow_host_packets_per_second = 100}, 1, 0);
  for (std::uint32_t host = 0; host < 12; ++host)
    EXPECT_EQ(model.schedule_packet(kStartTime, host, 99).value() - kStartTime, host % 4 == 3 ? 10ms : 1ms);
}

TEST(NetworkModelTest, SpikesHoldBothDirectionsForTheirShareOfTheTime) {
  const NetworkSpec spec{.spike_duration = 50ms, .spike_period = 1s};
  NetworkModel first_model(spec, 1, 0);
  NetworkModel second_model(spec, 1, 1);
  int held_count = 0;
  int one_way_count = 0;
  for (TimePoint now = kStartTime; now < kStartTime + 200s; now += 2ms) {
    const bool is_held = first_model.schedule_packet(now, 0, 1).value() > now;
    held_count += is_held ? 1 : 0;
    one_way_count += is_held != (second_model.schedule_packet(now, 1, 0).value() > now) ? 1 : 0;
  }
  EXPECT_NEAR(held_count / 1e5, 1 - 0.95 * 0.95, 0.005);
  EXPECT_EQ(one_way_count, 0);
}

}  // namespace
}  // namespace seqlink::bench
