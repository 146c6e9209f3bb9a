#include "messenger/run_clock.h"

#include <gtest/gtest.h>

namespace seqlink::detail {
namespace {

using namespace std::chrono_literals;

class RunClockTest : public testing::Test {
 protected:
  // Returns by how much the clock advances in `elapsed`, of which the thread waits for `wait_time`.
  Duration advance_time(Duration elapsed, Duration wait_time) {
    const TimePoint previous = clock.get_time(now, read_delay);
    delay.wait_time += wait_time;
    return clock.get_time(now += elapsed, read_delay) - previous;
  }

  RunClock clock;
  TimePoint now = TimePoint() + 1h;
  RunQueueDelay delay;
  int read_count = 0;
  const std::function<RunQueueDelay()> read_delay = [this] {
    ++read_count;
    return delay;
  };
};

TEST_F(RunClockTest, ReadsNothingUntilItIsActivated) {
  EXPECT_EQ(advance_time(10ms, 9ms), 10ms);
  EXPECT_EQ(read_count, 0);
}

TEST_F(RunClockTest, ExcludesWaitsForACpuButNotSleeps) {
  advance_time(10ms, 9ms);
  clock.activate_correction(read_delay);
  EXPECT_EQ(advance_time(10ms, 0ms), 10ms);
  EXPECT_EQ(advance_time(10ms, 9ms), 1ms);
  EXPECT_EQ(advance_time(1ms, 5ms), 0ms);
}

TEST_F(RunClockTest, ShortStepsAndAnExpiredActivationReadNothing) {
  advance_time(1ms, 0ms);
  clock.activate_correction(read_delay);
  for (int index = 0; index < 100; ++index) EXPECT_EQ(advance_time(10us, 0us), 10us);
  EXPECT_EQ(advance_time(RunClock::kActiveDuration, 1ms), RunClock::kActiveDuration);
  EXPECT_EQ(read_count, 1);
}

}  // namespace
}  // namespace seqlink::detail
