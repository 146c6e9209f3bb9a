#include "cluster/overload_detector.h"

#include <gtest/gtest.h>

namespace seqlink::cluster {
namespace {

using namespace std::chrono_literals;

TEST(OverloadDetectorTest, LoopThatWaitsForACpuIsOverloadedAlthoughEachStatusIsOnTime) {
  OverloadDetector detector;
  MessengerMetrics metrics;
  TimePoint now;
  for (int count = 0; count < 3; ++count) {
    EXPECT_FALSE(detector.is_overloaded(now));
    metrics.last_cpu_shortage_end = now += 1s;
    detector.record_status(0s, 0s, 0s, metrics, now);
  }
  EXPECT_TRUE(detector.is_overloaded(now));
  for (int count = 0; count < 15; ++count) detector.record_status(0s, 0s, 0s, metrics, now += 1s);
  EXPECT_FALSE(detector.is_overloaded(now));
}

TEST(OverloadDetectorTest, LateStatusesAreOverloadUnlessTheThreadIsKnownNotToHaveWaitedForACpu) {
  OverloadDetector paused;
  OverloadDetector starved;
  OverloadDetector unmeasured;
  MessengerMetrics metrics;
  TimePoint now;
  for (int count = 1; count <= 3; ++count) {
    metrics.last_pause_end = now += 3s;
    paused.record_status(1s, count * 1ms, 0s, metrics, now);
    starved.record_status(1s, count * 1s, 0s, metrics, now);
    unmeasured.record_status(1s, std::nullopt, 0s, metrics, now);
  }
  EXPECT_FALSE(paused.is_overloaded(now));
  EXPECT_TRUE(starved.is_overloaded(now));
  EXPECT_TRUE(unmeasured.is_overloaded(now));
}

TEST(OverloadDetectorTest, OneWaitOfSeveralSecondsForACpuIsStarvation) {
  OverloadDetector detector;
  const TimePoint now = TimePoint() + 1h;
  detector.record_status(10s, 10s, 0s, {}, now);
  EXPECT_TRUE(detector.is_starved(now));
}

TEST(OverloadDetectorTest, TimelyThreadIsStarvedOnlyOnARunQueueOfHundreds) {
  const auto is_starved = [](Duration wait_per_status, Duration run_time_per_status) {
    OverloadDetector detector;
    TimePoint now;
    for (int count = 1; count <= 3; ++count)
      detector.record_status(0s, count * wait_per_status, count * run_time_per_status, {}, now += 1s);
    return detector.is_starved(now);
  };
  EXPECT_TRUE(is_starved(90ms, 300us));
  EXPECT_FALSE(is_starved(90ms, 1ms));
  EXPECT_FALSE(is_starved(12ms, 40us));
}

}  // namespace
}  // namespace seqlink::cluster
