#include "messenger/wakeup_limiter.h"

#include <gtest/gtest.h>

#include <thread>

namespace seqlink::detail {
namespace {

using namespace std::chrono_literals;

class WakeupLimiterTest : public testing::Test {
 protected:
  // One event in each `event_gap`, whose wake-up spends `wait` on a run queue. Returns the poll interval.
  Duration simulate_load(Duration duration, Duration event_gap, Duration wait) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += event_gap;
      delay_ = {delay_.wait_time + wait, delay_.wait_count + 1};
      limiter_.record_poll(1, now_, [&] { return delay_; });
    }
    return limiter_.get_poll_interval();
  }

 private:
  WakeupLimiter limiter_;
  TimePoint now_ = TimePoint(1h);
  RunQueueDelay delay_;
};

TEST_F(WakeupLimiterTest, DoesNotPollWhileCpusAreIdle) { EXPECT_EQ(simulate_load(5s, 50us, 30us), 0us); }

TEST_F(WakeupLimiterTest, IntervalGrowsGraduallyWithTheWait) {
  const Duration short_interval = simulate_load(8s, 1ms, WakeupLimiter::kToleratedWait + 100us);
  const Duration long_interval = simulate_load(8s, 1ms, WakeupLimiter::kToleratedWait + 200us);
  EXPECT_GT(short_interval, 0us);
  EXPECT_GT(long_interval, short_interval);
  EXPECT_LT(long_interval, WakeupLimiter::kMaxPollInterval);
  EXPECT_EQ(simulate_load(8s, 1ms, 10ms), WakeupLimiter::kMaxPollInterval);
}

TEST_F(WakeupLimiterTest, BusyLoopSleepsOnlyForAFewEvents) { EXPECT_EQ(simulate_load(5s, 50us, 1ms), 300us); }

TEST_F(WakeupLimiterTest, DoesNotPollForAShortShortage) {
  simulate_load(2s, 500us, 20us);
  EXPECT_EQ(simulate_load(200ms, 500us, 500us), 0us);
}

TEST_F(WakeupLimiterTest, PollsAtOnceAndBrieflyForASuddenSaturation) {
  simulate_load(2s, 1ms, 20us);
  EXPECT_EQ(simulate_load(2 * WakeupLimiter::kWindow, 1ms, 1ms), WakeupLimiter::kMaxPollInterval);
  EXPECT_EQ(simulate_load(200ms, 1ms, 20us), 0us);
}

TEST_F(WakeupLimiterTest, StopsPollingAfterTheShortage) {
  ASSERT_GT(simulate_load(2s, 50us, 1ms), 0us);
  EXPECT_EQ(simulate_load(2s, 50us, 10us), 0us);
}

TEST_F(WakeupLimiterTest, IgnoresOneLongWait) {
  simulate_load(2s, 50us, 10us);
  EXPECT_EQ(simulate_load(10s, 10s, 10s), 0us);
  for (int step = 0; step < 100; ++step) ASSERT_EQ(simulate_load(10ms, 50us, 10us), 0us);
}

TEST_F(WakeupLimiterTest, DoesNotPollForRareEvents) { EXPECT_EQ(simulate_load(5s, 10ms, 1ms), 0us); }

TEST_F(WakeupLimiterTest, DoesNotPollForABurstAfterAnIdlePeriod) {
  simulate_load(2s, 50us, 1ms);
  simulate_load(60s, 250ms, 250us);
  for (int step = 0; step < 100; ++step) ASSERT_EQ(simulate_load(10ms, 50us, 10us), 0us);
}

TEST(RunQueueDelayReaderTest, CountsWakeupsButNotSleepTime) {
  const RunQueueDelayReader reader;
  const TimePoint start = Clock::now();
  const RunQueueDelay before = reader.read_delay();
  for (int count = 0; count < 4; ++count) std::this_thread::sleep_for(50ms);
  const RunQueueDelay after = reader.read_delay();
  EXPECT_GE(after.wait_count - before.wait_count, 4);
  EXPECT_LT(after.wait_time - before.wait_time, Clock::now() - start - 100ms);
}

}  // namespace
}  // namespace seqlink::detail
