#include "seqlink/retry_budget.h"

#include <gtest/gtest.h>

namespace seqlink {
namespace {

using namespace std::chrono_literals;

int acquire_all_retries(RetryBudget& budget, TimePoint now) {
  int retry_count = 0;
  while (budget.try_acquire_retry(now)) ++retry_count;
  return retry_count;
}

TEST(RetryBudgetTest, RetriesAddATenthWhileEveryRequestFails) {
  TimePoint now;
  RetryBudget budget(0.1, 0, now);
  int retry_count = 0;
  for (int count = 0; count < 100'000; ++count) {
    budget.record_request();
    retry_count += acquire_all_retries(budget, now += 1ms);
  }
  EXPECT_LE(retry_count, 10'000);
  EXPECT_GE(retry_count, 9'900);
}

TEST(RetryBudgetTest, HourWithoutFailuresSavesOnlyTheBudgetOfTenSeconds) {
  RetryBudget budget(0.1, 0, TimePoint());
  for (int count = 0; count < 3600 * 100; ++count) budget.record_request();
  EXPECT_NEAR(acquire_all_retries(budget, TimePoint(1h)), 100, 1);
}

TEST(RetryBudgetTest, AllowsTheMinimumRateWithoutRequests) {
  RetryBudget budget(0.1, 2, TimePoint());
  EXPECT_EQ(acquire_all_retries(budget, TimePoint()), 20);
  EXPECT_EQ(acquire_all_retries(budget, TimePoint(400ms)), 0);
  EXPECT_EQ(acquire_all_retries(budget, TimePoint(600ms)), 1);
}

TEST(RetryBudgetTest, NegativeRatesAllowNoRetry) {
  RetryBudget budget(-1, -1, TimePoint());
  budget.record_request();
  EXPECT_FALSE(budget.try_acquire_retry(TimePoint(1s)));
}

}  // namespace
}  // namespace seqlink
