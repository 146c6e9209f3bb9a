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
    std::uint32_t sends_per_ms = 10;
  };

  void run_load(Duration duration, const Load& load) {
    for (const TimePoint end = now + duration; now < end; now += 1ms) {
      totals.message_count += load.messages_per_ms;
      totals.queued_link_count += load.sends_per_ms;
      delay.wait_time += load.wait_time;
      ++delay.wait_count;
      coalescer.update_hold_time(totals, kLinkCount, now, [&] {
        ++read_count;
        return delay;
      });
    }
  }

  SendCoalescer coalescer;
  TimePoint now = TimePoint() + 1h;
  OutputCounts totals{UINT32_MAX - 5000, UINT32_MAX - 5000};
  RunQueueDelay delay;
  int read_count = 0;
};

TEST_F(SendCoalescerTest, HoldsNothingWhileCpusAreIdle) {
  run_load(5s, {SendCoalescer::kToleratedWait});
  EXPECT_FALSE(coalescer.is_coalescing());
  EXPECT_EQ(coalescer.get_hold_time(), Duration::zero());
}

TEST_F(SendCoalescerTest, ShardWithFewMessagesHoldsAndReadsNothing) {
  totals = {};
  run_load(5s, {.wait_time = 1ms, .messages_per_ms = 4, .sends_per_ms = 4});
  EXPECT_FALSE(coalescer.is_coalescing());
  EXPECT_EQ(read_count, 0);
}

TEST_F(SendCoalescerTest, HoldTimeFollowsTheWaitUpToItsMaximum) {
  run_load(3s, {SendCoalescer::kToleratedWait + 250us});
  EXPECT_GT(coalescer.get_hold_time(), 7ms);
  EXPECT_LE(coalescer.get_hold_time(), 8ms);
  run_load(1s, {50ms});
  EXPECT_EQ(coalescer.get_hold_time(), SendCoalescer::kMaxHoldTime);
}

TEST_F(SendCoalescerTest, ShortBurstOfOtherWorkStartsNoHold) {
  run_load(1s, {20us});
  run_load(40ms, {5ms});
  EXPECT_FALSE(coalescer.is_coalescing());
  run_load(100ms, {5ms});
  EXPECT_TRUE(coalescer.is_coalescing());
}

TEST_F(SendCoalescerTest, HoldsEndSoonAfterTheShortageOrTheLoad) {
  run_load(2s, {5ms});
  run_load(100ms, {20us});
  EXPECT_FALSE(coalescer.is_coalescing());
  run_load(2s, {5ms});
  ASSERT_TRUE(coalescer.is_coalescing());
  run_load(150ms, {.wait_time = 5ms, .messages_per_ms = 0, .sends_per_ms = 0});
  EXPECT_FALSE(coalescer.is_coalescing());
}

TEST_F(SendCoalescerTest, HoldsThatShareNoRecordsAreSuspended) {
  const Load load{.wait_time = 5ms, .sends_per_ms = 40};
  int holding_ms = 0;
  for (int index = 0; index < 10'000; ++index) {
    run_load(1ms, load);
    holding_ms += coalescer.get_hold_time() > Duration::zero() ? 1 : 0;
  }
  EXPECT_GT(holding_ms, 0);
  EXPECT_LT(holding_ms, 500);
  EXPECT_TRUE(coalescer.is_coalescing());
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
