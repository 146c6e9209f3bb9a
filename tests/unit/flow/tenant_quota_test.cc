#include "flow/tenant_quota.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <deque>

namespace seqlink::flow {
namespace {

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

// The first waiter's reservation is then the whole limit.
TEST(TenantQuotaKnownIssueTest, BlockedWaiterLeavesASingleRequestToOthers) {
  TenantQuota quota;
  FakeSession blocked_session;
  FakeSession running_session;
  TenantQuota::Charge charge;
  quota.set_limits({.max_requests = 0});
  ASSERT_EQ(quota.try_charge_request(0, 0, &blocked_session, charge), Limit::max_requests);
  quota.set_limits({.max_requests = 1});
  const Limit limit = quota.try_charge_request(0, 0, &running_session, charge);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(limit, Limit::none), "limit");
}

}  // namespace
}  // namespace seqlink::flow
