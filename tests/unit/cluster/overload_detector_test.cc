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
    detector.record_status(0s, metrics, now);
  }
  EXPECT_TRUE(detector.is_overloaded(now));
  for (int count = 0; count < 15; ++count) detector.record_status(0s, metrics, now += 1s);
  EXPECT_FALSE(detector.is_overloaded(now));
}

}  // namespace
}  // namespace seqlink::cluster
