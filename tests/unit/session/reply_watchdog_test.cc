#include "session/reply_watchdog.h"

#include <gmock/gmock.h>

namespace seqlink::session {
namespace {

using namespace std::chrono_literals;
using testing::AllOf;
using testing::Ge;
using testing::Le;

constexpr Duration kStep = 10ms;
constexpr Duration kNever = Duration::max();

// The counts are those of each kStep.
CallCounts make_counts(std::uint32_t request_count, std::uint32_t reply_count, Duration service_time = 1ms) {
  return {.request_count = request_count,
          .reply_count = reply_count,
          .last_caller = request_count > 0 ? &kStep : nullptr,
          .has_several_callers = request_count > 1,
          .timed_count = reply_count,
          .total_service_time = reply_count * service_time};
}

class ReplyWatchdogTest : public testing::Test {
 protected:
  // Returns the time until the watchdog has expired, or kNever. It runs for all of `duration`.
  Duration run_load(Duration duration, const CallCounts& counts, Duration probe_timeout = 100ms) {
    Duration expiry = kNever;
    for (Duration time{}; time < duration; time += kStep) {
      watchdog.record_calls(counts, probe_timeout, now += kStep);
      if (watchdog.has_expired()) expiry = std::min(expiry, time);
    }
    return expiry;
  }
  void run_healthy_load(Duration duration = 5s) { ASSERT_EQ(run_load(duration, make_counts(8, 8)), kNever); }

  ReplyWatchdog watchdog;
  TimePoint now = TimePoint() + 1h;
};

TEST_F(ReplyWatchdogTest, TenthHangExpiresAsSoonAsTheFirst) {
  for (int count = 0; count < 10; ++count) {
    run_healthy_load(3s);
    EXPECT_EQ(run_load(400ms, make_counts(8, 0)), ReplyWatchdog::kMinTimeout);
    run_load(4s, {});  // Its peers have failed over.
    EXPECT_TRUE(watchdog.has_expired());
    run_load(2 * kStep, make_counts(0, 160, 4s));
    EXPECT_FALSE(watchdog.has_expired());
  }
}

TEST_F(ReplyWatchdogTest, ExpiresIfItsRateFallsToAQuarterButNotToHalf) {
  run_healthy_load();
  EXPECT_EQ(run_load(1s, make_counts(8, 4)), kNever);
  run_healthy_load();
  EXPECT_EQ(run_load(1s, make_counts(8, 1)), ReplyWatchdog::kMinTimeout);
}

TEST_F(ReplyWatchdogTest, BusyProcessDoesNotExpire) {
  run_healthy_load();
  EXPECT_EQ(run_load(10s, make_counts(800, 8)), kNever);
}

TEST_F(ReplyWatchdogTest, ProcessThatHasAlwaysHeldItsCallsDoesNotExpire) {
  EXPECT_EQ(run_load(1min, make_counts(8, 0)), kNever);
}

TEST_F(ReplyWatchdogTest, GroupCommitsDoNotExpire) {
  for (const Duration period : {200ms, 500ms, 2000ms}) {
    watchdog = {};
    for (int count = 0; count < 20; ++count) {
      ASSERT_EQ(run_load(period, make_counts(8, 0)), kNever) << period / 1ms << " ms, commit " << count;
      run_load(kStep, make_counts(0, 8 * (period / kStep), period / 2));
    }
  }
}

TEST_F(ReplyWatchdogTest, ProcessWhoseCallsHaveBecomeLongStopsExpiring) {
  run_healthy_load();
  int expiry_count = 0;
  bool has_last_expired = false;
  for (int count = 0; count < 50; ++count) {
    has_last_expired = run_load(500ms, make_counts(8, 0)) != kNever;
    expiry_count += has_last_expired ? 1 : 0;
    run_load(kStep, make_counts(0, 400, 500ms));
  }
  EXPECT_THAT(expiry_count, AllOf(Ge(1), Le(15)));
  EXPECT_FALSE(has_last_expired);
}

TEST_F(ReplyWatchdogTest, CallsOfOnePeerOrFewCallsDoNotExpire) {
  run_healthy_load();
  EXPECT_EQ(run_load(10s, make_counts(1, 0)), kNever);
  watchdog.end_stall();
  run_healthy_load();
  run_load(kStep, make_counts(7, 0));
  EXPECT_FALSE(watchdog.is_expiry_pending());
  EXPECT_EQ(run_load(10s, {}), kNever);
}

TEST_F(ReplyWatchdogTest, ClosedLoopsExpireWithoutFurtherRequests) {
  run_healthy_load();
  run_load(kStep, make_counts(8, 0));
  EXPECT_TRUE(watchdog.is_expiry_pending());
  EXPECT_NE(run_load(ReplyWatchdog::kMinTimeout, {}), kNever);
  EXPECT_FALSE(watchdog.is_expiry_pending());
}

TEST_F(ReplyWatchdogTest, ProcessThatWaitsForItsOwnCallsDoesNotExpire) {
  CallCounts counts = make_counts(8, 0);
  counts.own_request_count = 24;
  counts.own_reply_count = 16;  // One of three replicas is missing.
  run_healthy_load();
  EXPECT_EQ(run_load(5s, counts), kNever);
  counts.own_reply_count = 23;
  run_healthy_load(10s);
  EXPECT_EQ(run_load(1s, counts), ReplyWatchdog::kMinTimeout);
}

TEST_F(ReplyWatchdogTest, ProcessThatIsBusyWithItsOwnCallsDoesNotExpire) {
  CallCounts counts = make_counts(8, 0);
  counts.own_request_count = counts.own_reply_count = 80;
  run_healthy_load();
  EXPECT_EQ(run_load(5s, counts), kNever);
}

TEST_F(ReplyWatchdogTest, ProcessThatIsShortOfCpuExpiresOnlyWithoutAnyReply) {
  run_healthy_load();
  watchdog.record_cpu_shortage(now);
  EXPECT_EQ(run_load(1s, make_counts(8, 1)), kNever);
  EXPECT_NE(run_load(1s, make_counts(8, 0)), kNever);
}

TEST_F(ReplyWatchdogTest, StallGetsTheProbeTimeoutAndOmitsAPauseOfTheProcess) {
  run_healthy_load();
  EXPECT_EQ(run_load(2s, make_counts(8, 0), 900ms), 900ms);
  watchdog.end_stall();
  run_load(kStep, make_counts(8, 0));
  now += 10s;
  EXPECT_EQ(run_load(100ms, make_counts(8, 0)), kNever);
}

}  // namespace
}  // namespace seqlink::session
