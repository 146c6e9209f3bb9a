#include "messenger/send_coalescer.h"

#include <gtest/gtest.h>

namespace seqlink::detail {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kLinkCount = 200;

class SendCoalescerTest : public testing::Test {
 protected:
  struct Load {
    Duration wait_time;  // For each time slice.
    std::uint32_t messages_per_ms = 40;
    int runnable_percent = 100;
  };

  void run_load(Duration duration, const Load& load) {
    for (const TimePoint end = now + duration; now < end; now += 1ms) {
      message_total += load.messages_per_ms;
      // The loop runs for 100 us after each wait.
      for (runnable_time += 10us * load.runnable_percent; runnable_time >= load.wait_time + 100us;
           runnable_time -= load.wait_time + 100us) {
        delay.wait_time += load.wait_time;
        delay.run_time += 100us;
        ++delay.wait_count;
      }
      coalescer.update_hold_time(message_total, kLinkCount, now, [&] {
        ++read_count;
        return delay;
      });
    }
  }

  SendCoalescer coalescer;
  TimePoint now = TimePoint() + 1h;
  std::uint32_t message_total = UINT32_MAX - 5000;
  RunQueueDelay delay;
  Duration runnable_time{};  // Not yet in `delay`.
  int read_count = 0;
};

TEST_F(SendCoalescerTest, HoldsNothingWhileCpusAreIdle) {
  run_load(5s, {SendCoalescer::kToleratedWait});
  EXPECT_FALSE(coalescer.is_coalescing());
  EXPECT_EQ(coalescer.get_hold_time(), Duration::zero());
}

TEST_F(SendCoalescerTest, ShardWithFewMessagesHoldsAndReadsNothing) {
  message_total = 0;
  run_load(5s, {.wait_time = 1ms, .messages_per_ms = 1});
  EXPECT_FALSE(coalescer.is_coalescing());
  EXPECT_EQ(read_count, 0);
}

TEST_F(SendCoalescerTest, HoldTimeFollowsTheWaitUpToItsMaximum) {
  run_load(3s, {SendCoalescer::kToleratedWait + 250us});
  EXPECT_GT(coalescer.get_hold_time(), 7ms);
  EXPECT_LE(coalescer.get_hold_time(), 8ms);
  run_load(1s, {5ms});
  EXPECT_EQ(coalescer.get_hold_time(), SendCoalescer::kMaxHoldTime);
}

TEST_F(SendCoalescerTest, ShortBurstOfOtherWorkStartsNoHold) {
  run_load(1s, {20us});
  run_load(40ms, {5ms});
  EXPECT_FALSE(coalescer.is_coalescing());
  run_load(200ms, {5ms});
  EXPECT_TRUE(coalescer.is_coalescing());
}

TEST_F(SendCoalescerTest, HoldsEndSoonAfterTheShortageOrTheLoad) {
  run_load(2s, {5ms});
  run_load(150ms, {20us});
  EXPECT_FALSE(coalescer.is_coalescing());
  run_load(2s, {5ms});
  ASSERT_TRUE(coalescer.is_coalescing());
  run_load(150ms, {.wait_time = 5ms, .messages_per_ms = 0});
  EXPECT_FALSE(coalescer.is_coalescing());
}

TEST_F(SendCoalescerTest, LoopThatMostlySleepsHoldsNothingButTakesTheSendsOfOtherThreads) {
  run_load(5s, {.wait_time = 5ms, .runnable_percent = 20});
  EXPECT_TRUE(coalescer.is_coalescing());
  EXPECT_EQ(coalescer.get_hold_time(), Duration::zero());
}

TEST_F(SendCoalescerTest, SendersThatWaitForACpuDoNotEndTheHolds) {
  run_load(2s, {5ms});
  for (int index = 0; index < 20; ++index) {
    run_load(60ms, {.wait_time = 5ms, .messages_per_ms = 0});
    run_load(3ms, {.wait_time = 5ms, .messages_per_ms = 300});
    EXPECT_GT(coalescer.get_hold_time(), Duration::zero());
  }
}

TEST_F(SendCoalescerTest, HoldsThatKeepEndingForLackOfMessagesAreSuspended) {
  run_load(2s, {5ms});
  // Returns the time with a hold time, in ms.
  const auto end_holds_early = [&](Duration interval) {
    int holding_ms = 0;
    for (const TimePoint end = now + 20s; now < end;) {
      std::ignore = coalescer.update_early_deadline(message_total, {1, 1}, now - 10ms);
      std::ignore = coalescer.update_early_deadline(message_total, {1, 1}, now);
      for (const TimePoint next = now + interval; now < next; run_load(1ms, {5ms}))
        holding_ms += coalescer.get_hold_time() > Duration::zero() ? 1 : 0;
    }
    return holding_ms;
  };
  EXPECT_EQ(end_holds_early(200ms), 20'000);
  EXPECT_LT(end_holds_early(10ms), 500);
  EXPECT_TRUE(coalescer.is_coalescing());
  run_load(SendCoalescer::kMaxSuspensionTime + 2 * SendCoalescer::kWindow, {5ms});
  EXPECT_EQ(coalescer.get_hold_time(), SendCoalescer::kMaxHoldTime);
}

TEST_F(SendCoalescerTest, HoldEndsEarlyWithoutNewMessagesOrWithFullRecords) {
  run_load(2s, {5ms});
  constexpr Duration kIdleTime = SendCoalescer::kMaxHoldTime / SendCoalescer::kIdleTimeDivisor;
  EXPECT_EQ(coalescer.update_early_deadline(1, {1, 1}, now), now + kIdleTime);
  EXPECT_EQ(coalescer.update_early_deadline(1, {1, 1}, now + 1ms), now + kIdleTime);
  EXPECT_EQ(coalescer.update_early_deadline(2, {2, 1}, now + 1ms), now + 1ms + kIdleTime);
  EXPECT_EQ(coalescer.update_early_deadline(9, {SendCoalescer::kMaxMessagesPerLink, 1}, now + 1ms),
            now + 1ms);
}

}  // namespace
}  // namespace seqlink::detail
