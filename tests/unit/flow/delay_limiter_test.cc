#include "flow/delay_limiter.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "unit/flow/fake_peer.h"

namespace seqlink::flow {
namespace {

constexpr std::size_t kMaxBytes = 1024 * kMiB;
constexpr std::size_t kMessageBytes = 4 * kMiB;
constexpr std::size_t kOfferedCount = 100;  // Messages that are in progress or wait for admission.

class DelayLimiterTest : public testing::Test {
 protected:
  struct Outcome {
    std::size_t release_count = 0;
    Duration max_delay{};
  };

  // `get_release_time` is called for each admitted message, and must not decrease.
  Outcome run_load(Duration duration, const std::function<TimePoint()>& get_release_time) {
    Outcome outcome;
    for (const TimePoint end = now + duration; now < end; now += 1ms) {
      for (; !messages.empty() && messages.front().second <= now; messages.pop_front()) {
        limiter.record_release(kMessageBytes, now - messages.front().first, messages.size() * kMessageBytes,
                               now);
        outcome = {outcome.release_count + 1, std::max(outcome.max_delay, now - messages.front().first)};
      }
      limiter.handle_tick(true, messages.size() * kMessageBytes, 0, now);
      while (messages.size() < std::min(kOfferedCount, limiter.get_limit_bytes() / kMessageBytes))
        messages.emplace_back(now, get_release_time());
    }
    return outcome;
  }
  Outcome run_fifo_worker(Duration duration, Duration service_time) {
    return run_load(duration, [&] { return worker_free_at = std::max(worker_free_at, now) + service_time; });
  }
  Outcome run_fixed_delay(Duration duration, Duration delay) {
    return run_load(duration, [&] { return now + delay; });
  }

  DelayLimiter limiter{kMaxBytes};
  TimePoint now = kStartTime;
  TimePoint worker_free_at;
  std::deque<std::pair<TimePoint, TimePoint>> messages;  // The times of admission and release.
};

TEST_F(DelayLimiterTest, OverloadedWorkerKeepsItsThroughputWithADelayBelowOneSecond) {
  EXPECT_GT(run_fifo_worker(6s, 50ms).max_delay, 4s);
  const auto [release_count, max_delay] = run_fifo_worker(120s, 50ms);
  EXPECT_GE(release_count, 2399U);
  EXPECT_LT(max_delay, 1s);
}

TEST_F(DelayLimiterTest, LimitEndsIfMessagesStayAboveTheTargetWithoutBeingLate) {
  run_fifo_worker(10s, 50ms);
  run_fixed_delay(20s, 400ms);
  EXPECT_FALSE(limiter.is_limiting());
}

TEST_F(DelayLimiterTest, LongBacklogDoesNotCountAsTheTimeThatWorkTakes) {
  run_fifo_worker(40s, 300ms);
  EXPECT_LT(run_fifo_worker(60s, 300ms).max_delay, 2s);
}

TEST_F(DelayLimiterTest, LimitEndsAfterTheOverload) {
  run_fifo_worker(10s, 50ms);
  EXPECT_TRUE(limiter.is_limiting());
  limiter.handle_tick(true, 0, 0, now + 15s);
  EXPECT_FALSE(limiter.is_limiting());
}

TEST_F(DelayLimiterTest, BurstLimitFollowsThroughputAndRisesWhileNothingMoves) {
  for (int tick = 0; tick < 6; ++tick)
    limiter.handle_tick(true, tick > 0 ? 64 * kMiB : 0, 0, now += kTickInterval);
  EXPECT_EQ(limiter.get_burst_bytes(), 64 * kMiB);
  for (int tick = 0; tick < 2; ++tick) limiter.handle_tick(false, 64 * kMiB, 0, now += kTickInterval);
  EXPECT_EQ(limiter.get_burst_bytes(), 256 * kMiB);
  run_fifo_worker(5s, 4ms);
  EXPECT_GT(limiter.get_burst_bytes(), 900 * kMiB);
  limiter.handle_tick(true, 0, 0, now + 10s);
  EXPECT_EQ(limiter.get_burst_bytes(), 64 * kMiB);
}

TEST_F(DelayLimiterTest, StalledBytesThatPromptMessagesPassAreNoBurst) {
  limiter.handle_tick(true, 64 * kMiB, 64 * kMiB, now += kTickInterval);
  EXPECT_EQ(limiter.get_burst_bytes(), 64 * kMiB);
  limiter.record_release(kMiB, 10ms, 64 * kMiB, now);
  limiter.handle_tick(true, 64 * kMiB, 64 * kMiB, now += kTickInterval);
  EXPECT_EQ(limiter.get_burst_bytes(), 128 * kMiB);
}

TEST_F(DelayLimiterTest, RejectionEndsWhatAStallHasAddedToTheBurstLimit) {
  for (int tick = 0; tick < 3; ++tick) limiter.handle_tick(false, 64 * kMiB, 0, now += kTickInterval);
  EXPECT_EQ(limiter.get_burst_bytes(), 256 * kMiB);
  limiter.record_rejection(16 * kMiB);
  EXPECT_EQ(limiter.get_burst_bytes(), 80 * kMiB);
}

TEST_F(DelayLimiterTest, SlowHandlersAreNoQueue) {
  EXPECT_EQ(run_fixed_delay(61s, 2s).release_count, 30 * kOfferedCount);
}

TEST_F(DelayLimiterTest, SlowPeersBesideAFastOneAreNoQueue) {
  for (int count = 0; count < 1000; ++count) {
    limiter.record_release(kMessageBytes, count % 2 == 0 ? 10ms : 5s, kMaxBytes / 4, now += 50ms);
    EXPECT_FALSE(limiter.is_limiting());
  }
}

TEST_F(DelayLimiterTest, ThroughputRecoversAfterHandlersBecomeSlow) {
  run_fixed_delay(5s, 10ms);
  run_fixed_delay(30s, 2s);
  EXPECT_EQ(run_fixed_delay(60s, 2s).release_count, 30 * kOfferedCount);
}

}  // namespace
}  // namespace seqlink::flow
