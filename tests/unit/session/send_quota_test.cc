#include "session/send_quota.h"

#include <gtest/gtest.h>

#include <deque>

#include "unit/session/fake_peer.h"

namespace seqlink::session {
namespace {

constexpr std::size_t kLargeCost = 64 * kMiB;
constexpr std::size_t kSmallCost = 257;

// Starts with an exhausted pool, and with a message of `reserve_holder` in the reserve.
class SendQuotaTest : public testing::Test {
 protected:
  SendQuotaTest() {
    for (std::size_t bytes = 1024 * kMiB; bytes > 0; bytes /= 2)
      std::ignore =
          pool_holder.try_grow(pool_holder.get_capacity() + bytes, AllocationPriority::first_message);
    peer.answer_ping(kStartTime);
    EXPECT_TRUE(reserve_holder.try_admit_message(kLargeCost, peer.liveness));
  }

  FakePeer peer;
  MemoryBudget budget{1024 * kMiB, kLargeCost};
  MemoryAccount pool_holder{budget, 0};
  SendQuota reserve_holder{budget, 0};
  SendQuota quota{budget, 0};
};

TEST_F(SendQuotaTest, RefusalBlocksNoOtherMessageAndEndsWhenMemoryIsFree) {
  EXPECT_FALSE(quota.try_admit_message(kLargeCost, peer.liveness));
  EXPECT_TRUE(quota.try_admit_message(kSmallCost, peer.liveness));
  EXPECT_FALSE(quota.try_end_refusal(peer.liveness, kStartTime));
  reserve_holder.release_messages(1, kLargeCost);
  EXPECT_FALSE(reserve_holder.try_admit_message(kLargeCost, peer.liveness));
  EXPECT_TRUE(quota.try_end_refusal(peer.liveness, kStartTime));
  EXPECT_TRUE(quota.try_admit_message(kLargeCost, peer.liveness));
}

TEST_F(SendQuotaTest, StreamOfSmallMessagesDoesNotStarveALargeOne) {
  const auto fill_share = [&] {
    std::size_t count = 0;
    while (quota.try_admit_message(kSmallCost, peer.liveness)) ++count;
    return count;
  };
  const std::size_t count = fill_share();
  EXPECT_FALSE(quota.try_admit_message(kLargeCost, peer.liveness));
  for (int round = 0; round < 3; ++round) {
    if (round == 2) reserve_holder.release_messages(1, kLargeCost);
    quota.release_messages(count, count * kSmallCost);
    EXPECT_TRUE(quota.try_end_refusal(peer.liveness, kStartTime));
    EXPECT_EQ(fill_share(), count);
    EXPECT_EQ(quota.try_admit_message(kLargeCost, peer.liveness), round == 2);
  }
}

TEST_F(SendQuotaTest, AnyNumberOfAbandonedRefusalsHoldMemoryForOneRetryTimeout) {
  std::deque<SendQuota> abandoned;
  for (int count = 0; count < 100; ++count)
    EXPECT_FALSE(abandoned.emplace_back(budget, 0).try_admit_message(kLargeCost, peer.liveness));
  EXPECT_FALSE(quota.try_admit_message(kLargeCost, peer.liveness));
  reserve_holder.release_messages(1, kLargeCost);
  EXPECT_TRUE(abandoned[0].try_end_refusal(peer.liveness, kStartTime));
  abandoned[0].handle_tick(peer.liveness, kStartTime + SendQuota::kRetryTimeout);
  EXPECT_TRUE(abandoned[1].try_end_refusal(peer.liveness, kStartTime));
  EXPECT_TRUE(quota.try_end_refusal(peer.liveness, kStartTime));
  EXPECT_TRUE(quota.try_admit_message(kLargeCost, peer.liveness));
}

TEST_F(SendQuotaTest, SmallerRetryTakesWhatItNeedsOfTheHeldMemory) {
  EXPECT_FALSE(quota.try_admit_message(kLargeCost, peer.liveness));
  reserve_holder.release_messages(1, kLargeCost);
  EXPECT_TRUE(quota.try_end_refusal(peer.liveness, kStartTime));
  EXPECT_TRUE(quota.try_admit_message(kMiB, peer.liveness));
  EXPECT_EQ(quota.get_account().get_capacity(), kMiB);
}

TEST_F(SendQuotaTest, MessageThatCannotFitBesideStalledOnesDoesNotHideASmallerRefusal) {
  FakePeer stuck_peer;
  SendQuota second_holder(budget, 0);
  reserve_holder.handle_tick(stuck_peer.liveness, kStartTime);
  ASSERT_TRUE(second_holder.try_admit_message(40 * kMiB, peer.liveness));
  EXPECT_FALSE(quota.try_admit_message(kMiB, peer.liveness));
  second_holder.handle_tick(stuck_peer.liveness, kStartTime);
  EXPECT_FALSE(quota.try_admit_message(kLargeCost, peer.liveness));
  EXPECT_TRUE(quota.try_end_refusal(peer.liveness, kStartTime));
  EXPECT_TRUE(quota.try_admit_message(kMiB, peer.liveness));
}

TEST_F(SendQuotaTest, ReserveIsNotLentForAChannelThatThePeerHasPaused) {
  reserve_holder.release_messages(1, kLargeCost);
  peer.answer_ping(kStartTime, 0xfe);
  EXPECT_FALSE(quota.try_admit_message(kLargeCost, peer.liveness));
  peer.answer_ping(kStartTime);
  EXPECT_TRUE(quota.try_end_refusal(peer.liveness, kStartTime));
}

}  // namespace
}  // namespace seqlink::session
