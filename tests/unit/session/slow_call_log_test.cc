#include "session/slow_call_log.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace seqlink::session {
namespace {

using namespace std::chrono_literals;

TEST(SlowCallLogTest, StormKeepsTheSlowestOfEachSecondAndIsBounded) {
  SlowCallLog log(100ms);
  EXPECT_FALSE(log.is_slow(TimePoint(1h), TimePoint(1h + 99ms)));
  EXPECT_FALSE(log.is_slow(TimePoint::max(), TimePoint(1h)));
  constexpr int kCallCount = 100'000;  // One ends in each millisecond.
  for (int index = 0; index < kCallCount; ++index) {
    const bool is_outlier = index % 1000 == 700;
    const Duration time = is_outlier ? 5s : 100ms + index % 50 * 1ms;
    log.record_call(is_outlier ? "outlier" : "other",
                    {.start_time = TimePoint(1h + index * 1ms - time), .stage_times = {1ms, time - 1ms}});
  }
  const std::vector<SlowCall> calls = log.list_calls();
  EXPECT_EQ(log.get_call_count(), kCallCount);
  ASSERT_EQ(calls.size(), kMaxSlowCallCount);
  EXPECT_EQ(std::ranges::count(calls, "outlier", &SlowCall::peer_name),
            kMaxSlowCallCount / SlowCallLog::kMaxCallsPerInterval);
  EXPECT_EQ(calls.back().get_slowest_stage(), CallStage::peer);
}

}  // namespace
}  // namespace seqlink::session
