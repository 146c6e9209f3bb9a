#include "flow/send_quota.h"

#include <gtest/gtest.h>

#include <deque>

#include "unit/flow/fake_peer.h"

namespace seqlink::flow {
namespace {

constexpr std::size_t kLargeCost = 64 * kMiB;
constexpr std::size_t kSmallCost = 257;

// Stuck peers leave room for one large message, which `holder` has.
class SendQuotaTest : public testing::Test {
 protected:
  SendQuotaTest() {
    stopped_peer.miss_probe();
    while (budget.get_used_bytes() < 11 * kLargeCost) {
      EXPECT_TRUE(stuck_quotas.emplace_back(budget, 0).try_admit_message(kLargeCost, peer.condition));
      stall_quota(stuck_quotas.back());
    }
    EXPECT_TRUE(holder.try_admit_message(kLargeCost, peer.condition));
  }

  void stall_quota(SendQuota& stalled) const {
    for (int count = 0; count < 3; ++count)
      stalled.handle_tick(stopped_peer.condition, false, false, kTickInterval, kStartTime);
  }

  FakePeer peer;
  FakePeer stopped_peer;
  MemoryBudget budget{1024 * kMiB, kLargeCost, {}, BudgetKind::send};
  std::deque<SendQuota> stuck_quotas;
  SendQuota holder{budget, 0};
  SendQuota quota{budget, 0};
};

TEST_F(SendQuotaTest, RefusalBlocksNoOtherMessageAndEndsWhenMemoryIsFree) {
  EXPECT_FALSE(quota.try_admit_message(kLargeCost, peer.condition));
  EXPECT_TRUE(quota.try_admit_message(kSmallCost, peer.condition));
  EXPECT_FALSE(quota.try_end_refusal(peer.condition, kStartTime));
  holder.release_messages(kLargeCost);
  EXPECT_FALSE(holder.try_admit_message(kLargeCost, peer.condition));
  EXPECT_TRUE(quota.try_end_refusal(peer.condition, kStartTime));
  EXPECT_TRUE(quota.try_admit_message(kLargeCost, peer.condition));
}

TEST_F(SendQuotaTest, StreamOfSmallMessagesDoesNotStarveALargeOne) {
  const auto fill_share = [&] {
    std::size_t count = 0;
    while (quota.try_admit_message(kSmallCost, peer.condition)) ++count;
    return count;
  };
  const std::size_t count = fill_share();
  EXPECT_FALSE(quota.try_admit_message(kLargeCost, peer.condition));
  for (int round = 0; round < 3; ++round) {
    if (round == 2) holder.release_messages(kLargeCost);
    quota.release_messages(count * kSmallCost);
    EXPECT_TRUE(quota.try_end_refusal(peer.condition, kStartTime));
    if (round < 2) {
      EXPECT_EQ(fill_share(), count);
    } else {  // Beside held memory, only the share is certain.
      EXPECT_GE(fill_share(), budget.get_share_bytes(0) / kSmallCost);
    }
    EXPECT_EQ(quota.try_admit_message(kLargeCost, peer.condition), round == 2);
  }
}

TEST_F(SendQuotaTest, AnyNumberOfAbandonedRefusalsHoldMemoryForOneRetryTimeout) {
  std::deque<SendQuota> abandoned;
  for (int count = 0; count < 100; ++count)
    EXPECT_FALSE(abandoned.emplace_back(budget, 0).try_admit_message(kLargeCost, peer.condition));
  EXPECT_FALSE(quota.try_admit_message(kLargeCost, peer.condition));
  holder.release_messages(kLargeCost);
  EXPECT_TRUE(abandoned[0].try_end_refusal(peer.condition, kStartTime));
  abandoned[0].handle_tick(peer.condition, false, false, kTickInterval,
                           kStartTime + SendQuota::kRetryTimeout);
  EXPECT_TRUE(abandoned[1].try_end_refusal(peer.condition, kStartTime));
  EXPECT_TRUE(quota.try_end_refusal(peer.condition, kStartTime));
  EXPECT_TRUE(quota.try_admit_message(kLargeCost, peer.condition));
}

TEST_F(SendQuotaTest, SmallerRetryTakesWhatItNeedsOfTheHeldMemory) {
  EXPECT_FALSE(quota.try_admit_message(kLargeCost, peer.condition));
  holder.release_messages(kLargeCost);
  EXPECT_TRUE(quota.try_end_refusal(peer.condition, kStartTime));
  EXPECT_TRUE(quota.try_admit_message(kMiB, peer.condition));
  EXPECT_EQ(quota.get_account().get_capacity(), kMiB);
}

TEST_F(SendQuotaTest, MessageThatCannotFitBesideStalledOnesDoesNotHideASmallerRefusal) {
  EXPECT_FALSE(quota.try_admit_message(kMiB, peer.condition));
  stall_quota(holder);
  EXPECT_FALSE(quota.try_admit_message(kLargeCost, peer.condition));
  EXPECT_TRUE(quota.try_end_refusal(peer.condition, kStartTime));
  EXPECT_TRUE(quota.try_admit_message(kMiB, peer.condition));
}

TEST_F(SendQuotaTest, ShortMemoryIsNotLentForAChannelThatThePeerHasPaused) {
  holder.release_messages(kLargeCost);
  peer.answer_ping(0xfe);
  EXPECT_FALSE(quota.try_admit_message(kLargeCost, peer.condition));
  peer.answer_ping(0xff);
  EXPECT_TRUE(quota.try_end_refusal(peer.condition, kStartTime));
}

}  // namespace
}  // namespace seqlink::flow
