#include "session/memory_budget.h"

#include <gmock/gmock.h>

#include <deque>

#include "seqlink/config.h"
#include "unit/session/fake_peer.h"

namespace seqlink::session {
namespace {

constexpr std::size_t kMaxCost = 64 * kMiB + kMaxMetadataBytes + kMessageOverheadBytes;

// Has the default limits, and starts with an exhausted pool.
class MemoryBudgetTest : public testing::Test {
 protected:
  MemoryBudgetTest() {
    for (std::size_t bytes = 1024 * kMiB; bytes > 0; bytes /= 2)
      std::ignore =
          pool_holder.try_grow(pool_holder.get_capacity() + bytes, AllocationPriority::first_message);
    for (int count = 0; count < 4; ++count) accounts.emplace_back(budget, 0);
  }

  bool try_wait(MemoryAccount& account, std::size_t bytes = kMaxCost,
                std::optional<TimePoint> ready_at = kStartTime) {
    return account.wait_for_capacity(bytes, bytes, ready_at, peer) == MemoryAccount::WaitResult::granted;
  }

  FakePeer peer;
  MemoryBudget budget{MessengerConfig().send_queue_limit_bytes, MessengerConfig().max_message_bytes};
  MemoryAccount pool_holder{budget, 0};
  std::deque<MemoryAccount> accounts;
};

TEST_F(MemoryBudgetTest, DefaultsCarry64MiBOnFourChannelsAnd4MiBOnTheOthers) {
  EXPECT_THAT(budget.get_limits().payload_bytes,
              testing::ElementsAre(64 * kMiB, 64 * kMiB, 64 * kMiB, 64 * kMiB, 4 * kMiB, 4 * kMiB, 4 * kMiB,
                                   4 * kMiB));
  EXPECT_EQ(budget.get_limits().metadata_bytes, kMaxMetadataBytes);
}

TEST(MessageLimitsTest, ChannelMaximaNeedALittleOverTwiceTheirSum) {
  const std::array<std::size_t, 6> maxima{4 * kMiB, 0, 0, 0, 0, 8 * kMiB};
  EXPECT_THAT(derive_message_limits(32 * kMiB, kMiB, maxima).payload_bytes,
              testing::ElementsAre(4 * kMiB, 0, 0, 0, 0, 8 * kMiB, kMiB / 8, kMiB / 8));
  EXPECT_EQ(get_sufficient_limit(32 * kMiB, kMiB, maxima), 32 * kMiB);
  EXPECT_EQ(get_sufficient_limit(kMiB, kMiB, maxima) / kMiB, 27U);
}

TEST_F(MemoryBudgetTest, EachChannelHasItsOwnReserveAndEachAccountItsShare) {
  ASSERT_TRUE(try_wait(accounts[0]));
  EXPECT_FALSE(try_wait(accounts[1]));
  MemoryAccount other_channel(budget, 3);
  EXPECT_TRUE(try_wait(other_channel));
  EXPECT_TRUE(accounts[2].try_grow(218 << 10, AllocationPriority::silent_peer));
}

TEST_F(MemoryBudgetTest, SmallWaitersDoNotOvertakeALargeOne) {
  ASSERT_TRUE(try_wait(accounts[0], kMiB));
  EXPECT_FALSE(try_wait(accounts[1]));
  EXPECT_FALSE(try_wait(accounts[2], kMiB));
  accounts[0].shrink_to(0);
  EXPECT_EQ(peer.wakeup_count, 1);
  EXPECT_FALSE(try_wait(accounts[2], kMiB));
  EXPECT_TRUE(try_wait(accounts[1]));
}

TEST_F(MemoryBudgetTest, WaiterWhosePeerIsNotReadyIsPassedOverAndKeepsItsPosition) {
  EXPECT_FALSE(try_wait(accounts[0], kMaxCost, std::nullopt));
  EXPECT_TRUE(try_wait(accounts[1]));
  EXPECT_FALSE(try_wait(accounts[2]));
  EXPECT_FALSE(try_wait(accounts[0]));
  accounts[1].shrink_to(0);
  EXPECT_TRUE(try_wait(accounts[0]));
}

TEST_F(MemoryBudgetTest, SecondHalfOfAReserveNeedsAPingAfterTheStall) {
  ASSERT_TRUE(try_wait(accounts[0]));
  accounts[0].handle_tick(kStartTime + 1s, true);
  EXPECT_FALSE(try_wait(accounts[1], kMaxCost, kStartTime + 1s));
  accounts[0].record_write();
  accounts[0].handle_tick(kStartTime + 2s, false);
  EXPECT_FALSE(try_wait(accounts[1], kMaxCost, kStartTime + 1s));
  EXPECT_TRUE(try_wait(accounts[1], kMaxCost, kStartTime + 2s));
}

TEST_F(MemoryBudgetTest, WaiterThatCannotFitBlocksNoOther) {
  for (const auto& [index, bytes] : {std::pair(0, kMaxCost), std::pair(1, kMiB)}) {
    ASSERT_TRUE(try_wait(accounts[index], bytes));
    accounts[index].handle_tick(kStartTime, false);
  }
  EXPECT_FALSE(try_wait(accounts[2]));
  EXPECT_TRUE(try_wait(accounts[3], kMiB));
}

TEST_F(MemoryBudgetTest, SlowHandlersOfSmallMessagesDoNotStarveALargeOne) {
  for (const int index : {0, 1}) {
    ASSERT_TRUE(try_wait(accounts[index], 40 * kMiB));
    for (int tick = 0; tick < 4; ++tick) accounts[index].handle_tick(kStartTime, true);
  }
  EXPECT_FALSE(try_wait(accounts[2]));
  EXPECT_FALSE(try_wait(accounts[3], kMiB));
  EXPECT_FALSE(try_wait(accounts[2], kMaxCost, kStartTime + 10s));
  EXPECT_TRUE(try_wait(accounts[3], kMiB));
}

TEST_F(MemoryBudgetTest, CancelledWaitReturnsItsGrant) {
  ASSERT_TRUE(try_wait(accounts[0]));
  EXPECT_FALSE(try_wait(accounts[1]));
  accounts[0].shrink_to(0);
  accounts[1].cancel_wait();
  pool_holder.shrink_to(0);
  EXPECT_EQ(budget.get_borrowed_bytes(), 0U);
}

TEST_F(MemoryBudgetTest, SharesAreDividedAmongLiveSessions) {
  const std::size_t share_bytes = budget.get_share_bytes(0);
  for (int count = 0; count < 2000; ++count) budget.add_session();
  EXPECT_EQ(budget.get_share_bytes(0), share_bytes / 10);
  for (int count = 0; count < 1800; ++count) budget.remove_session();
  EXPECT_EQ(budget.get_share_bytes(0), share_bytes);
}

}  // namespace
}  // namespace seqlink::session
