// Which calls are late, for senders and faults in virtual time.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <map>
#include <random>

#include "session/late_call_detector.h"

namespace seqlink::session {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLatency = 2ms;
constexpr Duration kNever = 1000h;

class LateCallTest : public testing::Test {
 protected:
  using LatencyFunction = std::function<Duration()>;

  // Starts `count` calls, one after each `interval`. Returns the ages at which calls became late meanwhile.
  std::vector<Duration> run_calls(std::size_t count, Duration interval, const LatencyFunction& draw_latency) {
    std::vector<Duration> late_ages;
    for (std::size_t index = 0; index < count; ++index) {
      replies.emplace(now + draw_latency(), detector.add_call(now, now));
      advance_time(now + interval, late_ages);
    }
    return late_ages;
  }

  void advance_time(TimePoint end_time, std::vector<Duration>& late_ages) {
    while (true) {
      const TimePoint reply_time = replies.empty() ? TimePoint::max() : replies.begin()->first;
      now = std::clamp(std::min(reply_time, detector.get_next_deadline()), now, end_time);
      if (now == end_time) return;
      if (now >= reply_time) {
        const Ticket ticket = replies.extract(replies.begin()).mapped();
        detector.remove_call(ticket);
        detector.record_reply(ticket, now, is_forwarded);
        detector.add_sample(ticket, now, /*overlaps_late_call=*/false);
      } else if (const std::optional<TimePoint> start_time = detector.take_late_call(now)) {
        late_ages.push_back(now - *start_time);
      }
    }
  }

  void warm_up() {
    ASSERT_TRUE(run_calls(1000, 1ms, [] { return kLatency; }).empty());
  }

  using Ticket = LateCallDetector<TimePoint>::Ticket;
  LateCallDetector<TimePoint> detector;
  std::multimap<TimePoint, Ticket> replies;
  TimePoint now{1h};
  bool is_forwarded = false;
  std::mt19937 random;
};

TEST_F(LateCallTest, FindsEachCallToADeadPeerAtTwiceTheQuantile) {
  warm_up();
  std::size_t call_count = 0;
  const auto ages = run_calls(10'000, 100us, [&] {
    ++call_count;
    return call_count % 3 == 0 && call_count < 9000 ? kNever : kLatency;
  });
  ASSERT_EQ(ages.size(), 2999U);
  EXPECT_GE(std::ranges::min(ages), 2 * kLatency);
  EXPECT_LE(std::ranges::max(ages), 2 * kLatency * 5 / 4);
  EXPECT_LT(detector.get_entry_count(), 100U);
}

TEST_F(LateCallTest, FewCallsAreLateWithoutAFault) {
  std::lognormal_distribution<double> factor(0, 0.6);
  for (const Duration interval : {Duration(20us), Duration(1ms), Duration(100ms)}) {
    const auto ages = run_calls(20'000, interval,
                                [&] { return Duration(std::llround(factor(random) * kLatency.count())); });
    EXPECT_LT(ages.size(), 20'000U / 50) << interval.count();
  }
}

TEST_F(LateCallTest, SendersOwnOutageMakesFewCallsLateAndRaisesTheDelayOnlyBriefly) {
  warm_up();
  const Duration delay = detector.get_delay();
  const TimePoint outage_end = now + 2s;
  std::vector<Duration> ages = run_calls(20'000, 100us, [&] { return outage_end - now + kLatency; });
  advance_time(outage_end + 2 * kLatency, ages);
  EXPECT_LE(ages.size(), 10U);
  EXPECT_LE(detector.get_delay(), 8 * delay);
  warm_up();
  EXPECT_LE(detector.get_delay(), delay * 5 / 4);
}

TEST_F(LateCallTest, DelayFollowsALastingChangeInBothDirections) {
  warm_up();
  EXPECT_LT(run_calls(2000, 1ms, [] { return 50 * kLatency; }).size(), 20U);
  EXPECT_GE(detector.get_delay(), 2 * 50 * kLatency);
  run_calls(3000, 1ms, [] { return kLatency; });
  EXPECT_LE(detector.get_delay(), 2 * kLatency * 5 / 4);
}

TEST_F(LateCallTest, IdleSenderNeedsNoWitnessAndBacksOff) {
  warm_up();
  const Duration delay = detector.get_delay();
  run_calls(1, 1s, [] { return kLatency; });
  const auto ages = run_calls(3, 1s, [] { return kNever; });
  ASSERT_EQ(ages.size(), 3U);
  EXPECT_EQ(ages[0], delay);
  EXPECT_GE(ages[1], 2 * delay);
  EXPECT_GE(ages[2], 4 * delay);
  run_calls(1, 1s, [] { return kLatency; });
  EXPECT_EQ(run_calls(1, 1s, [] { return kNever; }), std::vector{delay});
}

TEST_F(LateCallTest, BusySenderWhoseOnlyPeerFailsGetsItsWitnessFromASpare) {
  warm_up();
  const Duration delay = detector.get_delay();
  std::size_t call_count = 0;
  for (std::vector<Duration> ages; ages.empty(); ++call_count) {
    ASSERT_LE(call_count * 100us, delay);
    ages = run_calls(1, 100us, [] { return kNever; });
  }
  EXPECT_EQ(run_calls(1, 2 * delay, [] { return kLatency; }).size(), call_count - 1);
}

TEST_F(LateCallTest, ForwardingPeerGetsTimeForItsOwnHedge) {
  is_forwarded = true;
  warm_up();
  // The primary waits for twice its quantile, and then for its spare.
  std::size_t call_count = 0;
  EXPECT_TRUE(run_calls(1000, 1ms, [&] { return (++call_count % 50 == 0 ? 4 : 1) * kLatency; }).empty());
}

TEST_F(LateCallTest, FewCallsAreLateIfManyTakeSeveralTimesTheQuantile) {
  warm_up();
  std::uniform_int_distribution<int> factor(3, 6);
  const auto ages =
      run_calls(20'000, 100us, [&] { return (random() % 100 < 7 ? factor(random) : 1) * kLatency; });
  EXPECT_LT(ages.size(), 20'000U / 50);
}

// Under overload, each peer's replies arrive in bursts that are far longer than 256 samples.
TEST_F(LateCallTest, BurstOfOneFastPeerDoesNotMakeTheOtherPeersLate) {
  std::size_t call_count = 0;
  const auto draw_latency = [&] { return call_count++ / 2000 % 2 == 0 ? 50 * kLatency : kLatency; };
  const auto draw_batched_latency = [&] {
    const Duration latency = draw_latency();
    return latency - (now + latency).time_since_epoch() % (latency / 2);
  };
  run_calls(100'000, 10us, draw_batched_latency);
  EXPECT_LT(run_calls(100'000, 10us, draw_batched_latency).size(), 100'000U / 50);
}

TEST_F(LateCallTest, MuchSlowerPeerDoesNotRaiseTheDelay) {
  warm_up();
  std::size_t call_count = 0;
  const auto ages = run_calls(20'000, 1ms, [&] { return (call_count++ % 20 == 0 ? 20 : 1) * kLatency; });
  EXPECT_EQ(ages.size(), 1000U);
  EXPECT_LE(std::ranges::max(ages), 3 * kLatency);
}

TEST(LatencyQuantilesTest, RoundsUpByAtMostAQuarter) {
  for (Duration latency = 100us; latency < 10s; latency = latency * 21 / 20) {
    LatencyQuantiles quantiles;
    for (int index = 0; index < 320; ++index)
      quantiles.add_sample((index % 20 == 0 ? 3 : index % 2) * latency, {});
    ASSERT_GT(quantiles.get_p90(), latency);
    ASSERT_LE(quantiles.get_p90(), latency * 5 / 4);
    ASSERT_GT(quantiles.get_p98(), 3 * latency);
    ASSERT_LE(quantiles.get_p98(), 3 * latency * 5 / 4);
  }
}

}  // namespace
}  // namespace seqlink::session
