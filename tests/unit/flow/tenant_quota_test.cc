#include "flow/tenant_quota.h"

#include <gtest/gtest.h>

#include <deque>

namespace seqlink::flow {
namespace {

using namespace std::chrono_literals;
using Limit = TenantQuota::Limit;

// A session with an endless stream of plain messages.
struct FakeSession final : WakeupHandler {
  void schedule_wakeup() override { has_wakeup = true; }

  bool has_wakeup = false;
};

// The parameter is one of the two limits, and admits kRequestCount requests.
class TenantQuotaTest : public testing::TestWithParam<TenantLimits> {
 public:
  static constexpr std::size_t kRequestCount = 4;
  static constexpr std::size_t kRequestBytes = 100;

 protected:
  TenantQuotaTest() { quota_.set_limits(GetParam()); }

  // Returns the count of admitted messages.
  std::size_t admit_messages(FakeSession& session) {
    session.has_wakeup = false;
    for (std::size_t count = 0;; ++count) {
      TenantQuota::Charge charge;
      if (quota_.try_charge_request(0, kRequestBytes, &session, charge) != Limit::none) return count;
      charges_.push_back(std::move(charge));
    }
  }

  TenantQuota quota_;
  std::array<FakeSession, 10> sessions_;
  std::deque<TenantQuota::Charge> charges_;
};

TEST_P(TenantQuotaTest, LastRequestIsReservedForTheOldestWaiter) {
  ASSERT_EQ(admit_messages(sessions_[0]), kRequestCount);
  ASSERT_EQ(admit_messages(sessions_[1]), 0);
  for (std::size_t turn = 0; turn < 10; ++turn) {
    charges_.pop_front();
    EXPECT_TRUE(sessions_[turn % 2].has_wakeup);
    EXPECT_FALSE(sessions_[1 - turn % 2].has_wakeup);
    EXPECT_EQ(admit_messages(sessions_[1 - turn % 2]), 0);
    EXPECT_EQ(admit_messages(sessions_[turn % 2]), 1);
  }
}

// Bug 757. All sessions but the last are on a blocked loop, and never retry.
TEST_P(TenantQuotaTest, BlockedWaitersReserveOnlyOneRequest) {
  for (FakeSession& session : sessions_) admit_messages(session);
  FakeSession& running_session = sessions_.back();
  charges_.clear();
  ASSERT_EQ(admit_messages(running_session), kRequestCount - 1);  // At its tick.

  std::size_t wakeup_count = 0;
  for (int release_count = 0; release_count < 100; ++release_count) {
    charges_.pop_front();
    wakeup_count += running_session.has_wakeup ? 1 : 0;
    ASSERT_EQ(admit_messages(running_session), 1);
  }
  EXPECT_GE(wakeup_count, 100 - sessions_.size());
  EXPECT_EQ(admit_messages(sessions_.front()), 1);
}

INSTANTIATE_TEST_SUITE_P(Limits, TenantQuotaTest,
                         testing::Values(TenantLimits{.max_requests = TenantQuotaTest::kRequestCount},
                                         TenantLimits{.max_request_bytes = TenantQuotaTest::kRequestCount *
                                                                           TenantQuotaTest::kRequestBytes}),
                         [](const auto& parameter) { return parameter.index == 0 ? "count" : "bytes"; });

// With max_requests 1, the first waiter's reservation is the whole limit. The sessions of another loop wait
// first, and retry only at intervals of `round_time`. Each request takes 10 ms, and a tick 250 ms.
struct TurnCounts {
  int other_loop_count = 0;
  int running_count = 0;
  Duration max_running_gap{};
};

TurnCounts count_single_request_turns(std::size_t other_session_count, Duration round_time,
                                      Duration duration) {
  TenantQuota quota;
  std::vector<FakeSession> other_sessions(other_session_count);
  FakeSession running_session;
  TenantQuota::Charge charge;
  const auto try_charge = [&](FakeSession& session) {
    return quota.try_charge_request(0, 0, &session, charge) == Limit::none;
  };
  quota.set_limits({.max_requests = 0});
  for (FakeSession& session : other_sessions) EXPECT_FALSE(try_charge(session));
  quota.set_limits({.max_requests = 1});
  TurnCounts counts;
  Duration running_time{};
  for (Duration time = 10ms; time <= duration; time += 10ms) {
    charge = {};
    if (time % 250ms == 0ms) quota.handle_tick(0, TimePoint(time));
    counts.max_running_gap = std::max(counts.max_running_gap, time - running_time);
    for (; try_charge(running_session); running_time = time) ++counts.running_count;
    if (time % round_time != 0ms) continue;
    for (FakeSession& session : other_sessions) {
      while (try_charge(session)) ++counts.other_loop_count;
    }
  }
  return counts;
}

// Bug 757.
TEST(TenantQuotaReservationTest, BlockedWaitersLeaveASingleRequestToOthers) {
  for (const std::size_t session_count : {1, 16}) {
    const TurnCounts counts = count_single_request_turns(session_count, 1h, 5s);
    EXPECT_GE(counts.running_count, 400) << session_count;
    EXPECT_LE(counts.max_running_gap / 1ms, 1000) << session_count;
  }
}

TEST(TenantQuotaReservationTest, WaiterOfASlowLoopGetsTurns) {
  const TurnCounts counts = count_single_request_turns(1, 2s, 60s);
  EXPECT_GE(counts.other_loop_count, 3);
  EXPECT_GE(counts.running_count, 1000);
}

}  // namespace
}  // namespace seqlink::flow
