#include "check/lock_check.h"

#include <gtest/gtest.h>

namespace seqlink::check {
namespace {

using enum LockStep;

// Holder 2 gets the lock at 50 us with token 20, and has fenced holder 1 before version 25.
Findings check_with(const LockRecord& step) {
  const std::vector<LockRecord> steps{{0, 5, 10, 1, 0, acquisition},
                                      {40, 50, 20, 2, 0, acquisition},
                                      {60, 70, 25, 2, 1, fence},
                                      {80, 90, 0, 1, 0, refusal},
                                      step};
  Findings findings;
  EXPECT_EQ(check_locks(steps, findings).at("fences"), 1);
  return findings;
}

bool is_accepted(const LockRecord& step) {
  const Findings findings = check_with(step);
  EXPECT_EQ(findings.error_count, 0U);
  return findings.counts[static_cast<std::size_t>(Violation::monitor_linearizability)] == 0;
}

TEST(LockCheckTest, DetectsAConditionalWriteAfterTheNextToken) {
  EXPECT_TRUE(is_accepted({30, 99, 19, 1, 0, conditional_write}));
  EXPECT_FALSE(is_accepted({30, 99, 21, 1, 0, conditional_write}));
}

TEST(LockCheckTest, DetectsAWriteAfterTheFence) {
  EXPECT_TRUE(is_accepted({30, 99, 24, 1, 0, plain_write}));
  EXPECT_TRUE(is_accepted({30, 99, 26, 2, 0, plain_write}));
  EXPECT_FALSE(is_accepted({30, 99, 26, 1, 0, plain_write}));
}

TEST(LockCheckTest, DetectsALeaseThatEndsEarly) {
  EXPECT_TRUE(is_accepted({49, 99, 0, 1, 0, last_valid_time}));
  EXPECT_FALSE(is_accepted({51, 99, 0, 1, 0, last_valid_time}));
}

TEST(LockCheckTest, DetectsATokenWithTwoHolders) {
  EXPECT_FALSE(is_accepted({95, 99, 20, 3, 0, acquisition}));
}

TEST(LockCheckTest, ReportsARunWithoutAFence) {
  Findings findings;
  std::ignore = check_locks(std::vector<LockRecord>{{0, 5, 10, 1, 0, acquisition}}, findings);
  EXPECT_EQ(findings.error_count, 1U);
}

}  // namespace
}  // namespace seqlink::check
