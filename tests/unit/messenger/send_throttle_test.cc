#include "messenger/send_throttle.h"

#include <gtest/gtest.h>

namespace seqlink::detail {
namespace {

using namespace std::chrono_literals;

// One session, in steps of 10 ms. Each step has one dispatch turn.
class SendThrottleTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kDispatchesPerStep = 10;
  static constexpr int kStepsPerSecond = 100;

  struct Load {
    int offered_count = 0;  // In each step.
    bool is_answered = true;
    std::uint64_t independent_count = 0;  // Received in each step, whatever is sent.
    Channel channel = 0;
    bool is_cpu_short = false;
  };

  // Returns the number of accepted sends.
  std::uint64_t run_load(const Load& load, int seconds) {
    std::uint64_t accepted_count = 0;
    for (int step = 0; step < seconds * kStepsPerSecond; ++step) {
      now += 10ms;
      backlog_count += load.independent_count;
      for (int count = 0; count < load.offered_count && !is_refused; ++count) {
        is_refused = !throttle.admit_send(load.channel);
        if (is_refused) break;
        throttle.record_send();
        ++accepted_count;
        backlog_count += load.is_answered ? 1 : 0;
      }
      max_backlog_count = std::max(max_backlog_count, backlog_count);
      for (std::uint64_t count = 0; count < kDispatchesPerStep && backlog_count > 0; ++count) {
        --backlog_count;
        throttle.record_dispatch();
      }
      if (backlog_count == 0) throttle.record_empty_inbox();
      if (step % 25 == 0) throttle.handle_tick({});
      throttle.update_window({backlog_count, 0}, load.is_cpu_short, now);
      if (throttle.take_writable_event()) is_refused = false;
    }
    return accepted_count;
  }

  SendThrottle throttle;
  TimePoint now;
  std::uint64_t backlog_count = 0;
  std::uint64_t max_backlog_count = 0;
  bool is_refused = false;
};

TEST_F(SendThrottleTest, OverloadKeepsTheWaitOfAnswersShortAndTheDispatchThreadBusy) {
  for (const int offered_count : {11, 20, 100}) {
    run_load({.offered_count = offered_count}, 20);
    max_backlog_count = 0;
    EXPECT_NEAR(run_load({.offered_count = offered_count}, 30), 30'000, 1000) << offered_count;
    EXPECT_LE(max_backlog_count, kDispatchesPerStep * kStepsPerSecond) << offered_count;
    run_load({}, 3);
    EXPECT_FALSE(throttle.is_active());
    EXPECT_FALSE(is_refused);
  }
}

TEST_F(SendThrottleTest, LoadWithinTheCapacityIsNotRefused) {
  EXPECT_EQ(run_load({.offered_count = 10}, 10), 10'000U);
}

TEST_F(SendThrottleTest, HigherChannelIsNotRefused) {
  EXPECT_EQ(run_load({.offered_count = 20, .channel = 1}, 10), 20'000U);
}

TEST_F(SendThrottleTest, FloodDoesNotLimitAnIndependentStream) {
  EXPECT_EQ(run_load({.offered_count = 500, .is_answered = false, .independent_count = 15}, 10), 500'000U);
}

TEST_F(SendThrottleTest, EndsIfItsLimitDoesNotReduceTheInput) {
  run_load({.offered_count = 15, .is_answered = false, .independent_count = 15}, 3);
  const Load load{.offered_count = 500, .is_answered = false, .independent_count = 15};
  run_load(load, 3);
  EXPECT_EQ(run_load(load, 10), 500'000U);
}

TEST_F(SendThrottleTest, ShortageOfCpuLimitsAnyStream) {
  const Load load{.offered_count = 500, .is_answered = false, .independent_count = 15, .is_cpu_short = true};
  run_load(load, 5);
  EXPECT_NEAR(run_load(load, 9), 3000, 100);
}

TEST_F(SendThrottleTest, TickPassesOneMessageAndABlockedHandlerEndsTheThrottle) {
  run_load({.offered_count = 20}, 5);
  while (throttle.admit_send(0)) throttle.record_send();
  EXPECT_FALSE(throttle.take_writable_event());
  throttle.handle_tick(SendThrottle::kWindow / 2);
  EXPECT_TRUE(throttle.take_writable_event());
  EXPECT_TRUE(throttle.admit_send(0));
  throttle.record_send();
  EXPECT_FALSE(throttle.admit_send(0));
  throttle.handle_tick(SendThrottle::kWindow);
  EXPECT_TRUE(throttle.take_writable_event());
  EXPECT_FALSE(throttle.is_active());
}

}  // namespace
}  // namespace seqlink::detail
