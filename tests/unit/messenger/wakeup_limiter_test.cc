#include "messenger/wakeup_limiter.h"

#include <gtest/gtest.h>

namespace seqlink::detail {
namespace {

using namespace std::chrono_literals;

class WakeupLimiterTest : public testing::Test {
 protected:
  // Simulates one timed wait and `event_count` events in each `period`.
  void run_loop(Duration duration, Duration period, Duration lateness, std::size_t event_count) {
    for (const TimePoint end = now + duration; now < end;) {
      now += period;
      limiter.record_wait(now - lateness, now);
      limiter.record_events(event_count, now);
    }
  }

  WakeupLimiter limiter;
  TimePoint now = TimePoint(1h);
};

TEST_F(WakeupLimiterTest, DoesNotLimitWhileTimersArePunctual) {
  run_loop(1s, 1ms, 100us, 100);
  EXPECT_FALSE(limiter.is_limiting());
}

TEST_F(WakeupLimiterTest, DoesNotLimitRareEvents) {
  run_loop(1s, 10ms, 1ms, 1);
  EXPECT_FALSE(limiter.is_limiting());
}

TEST_F(WakeupLimiterTest, LimitsDuringAShortageOnly) {
  run_loop(100ms, 2ms, 1ms, 4);
  EXPECT_TRUE(limiter.is_limiting());
  run_loop(200ms, 2ms, 60us, 4);
  EXPECT_FALSE(limiter.is_limiting());
}

TEST_F(WakeupLimiterTest, IgnoresOneLongPause) {
  run_loop(1s, 1ms, 60us, 4);
  run_loop(30s, 30s, 30s, 200);
  run_loop(50ms, 1ms, 60us, 4);
  EXPECT_FALSE(limiter.is_limiting());
}

TEST_F(WakeupLimiterTest, AdaptsWithinASecondFromTicksAlone) {
  run_loop(1s, 250ms, 1ms, 1000);
  EXPECT_TRUE(limiter.is_limiting());
}

}  // namespace
}  // namespace seqlink::detail
