#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>

#include "flow/memory_account.h"
#include "seqlink/config.h"
#include "unit/flow/fake_peer.h"

namespace seqlink::flow {
namespace {

constexpr std::size_t kLimitBytes = 1024 * kMiB;
constexpr std::size_t kMaxCost = 64 * kMiB + kMaxMetadataBytes + kMessageOverheadBytes;

// Has the default limits.
class MemoryBudgetTest : public testing::Test {
 protected:
  MemoryBudgetTest() { stopped_peer.miss_probe(); }

  MemoryAccount& add_account(Channel channel = 0) { return accounts.emplace_back(budget, channel); }
  static bool try_add_message(MemoryAccount& account, std::size_t bytes = kMaxCost, bool is_ready = true) {
    if (!account.try_grow_by(bytes, is_ready)) return false;
    account.add_used_bytes(bytes);
    return true;
  }
  static void release_messages(MemoryAccount& account) {
    account.remove_used_bytes(account.get_used_bytes());
    account.shrink_to(0);
  }
  bool try_wait(MemoryAccount& account, std::size_t bytes = kMaxCost, bool is_ready = true) {
    return account.wait_for_capacity(bytes, bytes, is_ready, peer) == MemoryAccount::WaitResult::granted;
  }
  static void run_ticks(MemoryAccount& account, const FakePeer& its_peer, Duration duration,
                        bool may_exempt = false) {
    for (Duration time{}; time <= duration; time += kTickInterval)
      account.handle_tick(its_peer.condition, false, may_exempt, kTickInterval, kStartTime + time);
  }
  // Peers take one message each and stop, one after another, until the next one is refused.
  std::size_t fill_with_stuck_peers(Channel channel, std::size_t bytes) {
    while (try_add_message(add_account(channel), bytes)) run_ticks(accounts.back(), stopped_peer, 1s);
    return budget.get_used_bytes();
  }
  // Returns the first account.
  MemoryAccount& fill_active_limit(std::size_t bytes = kMaxCost) {
    const std::size_t first_index = accounts.size();
    while (try_add_message(add_account(), bytes)) {
    }
    return accounts[first_index];
  }

  FakePeer peer;
  FakePeer stopped_peer;
  MemoryBudget budget{MessengerConfig().send_queue_limit_bytes, MessengerConfig().max_message_bytes};
  std::deque<MemoryAccount> accounts;
};

TEST_F(MemoryBudgetTest, UsedBytesOfSeveralShardsAreExactAndTheirPeakIsWithinItsResolution) {
  constexpr std::size_t kShardCount = 10;
  constexpr std::size_t kMessageCount = 100;
  constexpr std::size_t kCost = 4096;
  for (std::size_t index = 0; index < kShardCount; ++index) add_account().set_shard_index(index);
  for (const std::size_t message_count : {kMessageCount, 2 * kMessageCount}) {
    const std::size_t total_bytes = kShardCount * message_count * kCost;
    for (std::size_t index = 0; index < kShardCount * message_count; ++index)
      ASSERT_TRUE(try_add_message(accounts[index % kShardCount], kCost));
    EXPECT_EQ(budget.get_used_bytes(), total_bytes);
    for (MemoryAccount& account : accounts) release_messages(account);
    EXPECT_EQ(budget.get_used_bytes(), 0);
    EXPECT_LE(budget.get_peak_bytes(), total_bytes);
    EXPECT_GE(budget.get_peak_bytes(), total_bytes - kShardCount * UsageCounter::kPeakResolutionBytes);
  }
}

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

TEST_F(MemoryBudgetTest, FullChannelLeavesOneMessageForEachHigherChannelAndEachAccountItsShare) {
  for (const std::size_t bytes : {kMaxCost, kMiB, kMiB / 64}) fill_with_stuck_peers(0, bytes + 32 * 1024);
  for (Channel channel = 1; channel < kChannelCount; ++channel)
    EXPECT_TRUE(try_add_message(add_account(channel), get_max_message_cost(budget.get_limits(), channel)));
  EXPECT_TRUE(try_add_message(add_account(), 27 << 10, /*is_ready=*/false));
  EXPECT_LE(budget.get_peak_bytes(), kLimitBytes);
}

class StuckPeersTest : public MemoryBudgetTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(StuckPeersTest, HealthyPeerIsRefusedOnlyWhenStuckOnesHoldThreeQuarters) {
  EXPECT_GE(fill_with_stuck_peers(0, get_message_cost(GetParam())), kLimitBytes / 4 * 3);
}

INSTANTIATE_TEST_SUITE_P(PayloadBytes, StuckPeersTest,
                         testing::Values(kMiB, 4 * kMiB, 15 * kMiB, 16 * kMiB, 32 * kMiB, 64 * kMiB));

// A send limit with the channel maxima of the parameter.
class ThreeQuartersTest : public MemoryBudgetTest,
                          public testing::WithParamInterface<std::vector<std::size_t>> {
 protected:
  MemoryAccount& add_send_account(Channel channel) {
    return send_accounts.emplace_back(send_budget, channel);
  }
  [[nodiscard]] std::size_t get_max_cost(Channel channel) const {
    return get_max_message_cost(send_budget.get_limits(), channel);
  }

  MemoryBudget send_budget{kLimitBytes, 64 * kMiB, GetParam(), BudgetKind::send};
  std::deque<MemoryAccount> send_accounts;
};

TEST_P(ThreeQuartersTest, StuckPeersBelowItLeaveOneMessageForEachChannel) {
  while (send_budget.get_used_bytes() + kMiB < kLimitBytes / 4 * 3) {
    ASSERT_TRUE(try_add_message(add_send_account(0), kMiB));
    run_ticks(send_accounts.back(), stopped_peer, 1s);
  }
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    EXPECT_TRUE(try_add_message(add_send_account(channel), get_max_cost(channel)));
    run_ticks(send_accounts.back(), stopped_peer, 1s);
    EXPECT_FALSE(try_add_message(add_send_account(0), get_max_cost(0)));
  }
  if (GetParam().empty()) {
    EXPECT_LE(send_budget.get_peak_bytes(), kLimitBytes + 17 * kMiB);
  }
}

TEST_P(ThreeQuartersTest, PeersThatReconnectBeforeTheyAreStuckNeverExceedTheLimit) {
  FakePeer reconnecting_peer;
  reconnecting_peer.condition.is_connected = false;
  while (send_budget.get_used_bytes() + kMiB < kLimitBytes / 4 * 3 &&
         try_add_message(add_send_account(0), kMiB))
    run_ticks(send_accounts.back(), reconnecting_peer, 250ms);
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    while (try_add_message(add_send_account(channel), get_max_cost(channel)))
      run_ticks(send_accounts.back(), reconnecting_peer, 250ms);
  }
  EXPECT_LE(send_budget.get_peak_bytes(), kLimitBytes);
}

TEST_P(ThreeQuartersTest, ActivePeersNeverExceedTheLimit) {
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    while (try_add_message(add_send_account(channel), get_max_cost(channel))) {
    }
  }
  EXPECT_LE(send_budget.get_peak_bytes(), kLimitBytes);
}

INSTANTIATE_TEST_SUITE_P(ChannelMaxima, ThreeQuartersTest,
                         testing::Values(std::vector<std::size_t>{}, std::vector<std::size_t>{448 * kMiB},
                                         std::vector<std::size_t>{4 * kMiB, 448 * kMiB},
                                         std::vector<std::size_t>(4, 113 * kMiB)));

using SendLimitKnownIssueTest = MemoryBudgetTest;

TEST_F(SendLimitKnownIssueTest, HoldsBesideStuckPeers) {
  MemoryBudget send_budget(kLimitBytes, 64 * kMiB, {}, BudgetKind::send);
  std::deque<MemoryAccount> send_accounts;
  const auto add_stuck_peer = [&](Channel channel, std::size_t bytes) {
    std::ignore = try_add_message(send_accounts.emplace_back(send_budget, channel), bytes);
    run_ticks(send_accounts.back(), stopped_peer, 1s);
  };
  for (std::size_t count = 1; count * kMiB < kLimitBytes / 4 * 3; ++count) add_stuck_peer(0, kMiB);
  for (Channel channel = 0; channel < kChannelCount; ++channel)
    add_stuck_peer(channel, get_max_message_cost(send_budget.get_limits(), channel));
  const std::size_t peak_bytes = send_budget.get_peak_bytes();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(peak_bytes, kLimitBytes), "peak_bytes");
}

TEST_F(MemoryBudgetTest, FortyPeersThatStopWithFullWindowsOf16MiBMessagesLeaveRoomForMore) {
  const std::size_t cost = get_message_cost(16 * kMiB);
  for (int count = 0; count < 40; ++count) {
    ASSERT_TRUE(try_add_message(add_account(), cost));
    while (try_add_message(accounts.back(), cost)) {
    }
    run_ticks(accounts.back(), stopped_peer, 1s);
  }
  EXPECT_TRUE(try_add_message(add_account(), cost));
}

TEST_F(MemoryBudgetTest, OneAccountHoldsTwoMaximumSizeMessages) {
  MemoryAccount& account = add_account();
  EXPECT_TRUE(try_add_message(account));
  EXPECT_TRUE(try_add_message(account));
  EXPECT_FALSE(try_add_message(account));
  EXPECT_FALSE(account.should_queue(kMaxCost));
}

TEST_F(MemoryBudgetTest, ActiveAccountsLeaveHalfForTheTimeAfterTheyStall) {
  MemoryAccount& holder = fill_active_limit();
  EXPECT_EQ(budget.get_used_bytes(), 6 * kMaxCost);
  EXPECT_FALSE(budget.is_short());
  MemoryAccount& waiter = add_account();
  EXPECT_FALSE(try_wait(waiter));
  run_ticks(holder, stopped_peer, 500ms);
  run_ticks(accounts[1], peer, 250ms);
  EXPECT_EQ(peer.wakeup_count, 0);
  run_ticks(accounts[1], peer, 0ms);
  EXPECT_EQ(peer.wakeup_count, 1);
  EXPECT_TRUE(try_wait(waiter));
  EXPECT_TRUE(budget.is_short());
}

TEST_F(MemoryBudgetTest, SmallWaitersDoNotOvertakeALargeOne) {
  MemoryAccount& holder = fill_active_limit();
  MemoryAccount& large = add_account();
  MemoryAccount& small = add_account();
  EXPECT_FALSE(try_wait(large));
  EXPECT_FALSE(try_add_message(small, kMiB));
  EXPECT_FALSE(try_wait(small, kMiB));
  release_messages(holder);
  EXPECT_TRUE(try_wait(large));
  EXPECT_TRUE(try_wait(small, kMiB));
}

TEST_F(MemoryBudgetTest, WaiterWhosePeerIsNotReadyIsPassedOverAndKeepsItsPosition) {
  MemoryAccount& holder = fill_active_limit();
  std::array waiters{&add_account(), &add_account(), &add_account()};
  EXPECT_FALSE(try_wait(*waiters[0], kMaxCost, /*is_ready=*/false));
  for (const int index : {1, 2}) EXPECT_FALSE(try_wait(*waiters[index]));
  release_messages(holder);
  EXPECT_TRUE(try_wait(*waiters[1]));
  EXPECT_FALSE(try_wait(*waiters[0]));
  waiters[1]->shrink_to(0);
  EXPECT_TRUE(try_wait(*waiters[0]));
}

TEST_F(MemoryBudgetTest, SessionsWithRepliesNewOnesAndRejectedOnesTakeTurns) {
  MemoryAccount* holder = &fill_active_limit();
  std::vector<MemoryAccount*> waiters;
  for (const Answer answer : {Answer::rejection, Answer::none, Answer::reply}) {
    for (int count = 0; count < 3; ++count)
      std::ignore =
          waiters.emplace_back(&add_account())->wait_for_capacity(kMaxCost, kMaxCost, true, peer, answer);
  }
  for (const int index : {6, 3, 0, 7, 4, 1}) {
    release_messages(*std::exchange(holder, waiters[index]));
    EXPECT_TRUE(try_wait(*holder)) << "waiter " << index;
  }
}

TEST_F(MemoryBudgetTest, HigherChannelGetsFreedMemoryFirst) {
  fill_with_stuck_peers(0, kMaxCost);
  MemoryAccount& holder = add_account(1);
  ASSERT_TRUE(try_add_message(holder));
  MemoryAccount& low = add_account(0);
  MemoryAccount& high = add_account(1);
  EXPECT_FALSE(try_wait(low, 8 * kMiB));
  EXPECT_FALSE(try_wait(high));
  release_messages(holder);
  EXPECT_FALSE(try_wait(low, 8 * kMiB));
  EXPECT_TRUE(try_wait(high));
}

TEST_F(MemoryBudgetTest, WaiterThatCannotFitBlocksNoOther) {
  fill_with_stuck_peers(0, kMaxCost);
  EXPECT_FALSE(try_wait(add_account()));
  EXPECT_TRUE(try_wait(add_account(), kMiB));
}

TEST_F(MemoryBudgetTest, SlowHandlersOfSmallMessagesDoNotStarveALargeOne) {
  while (try_add_message(add_account(), 40 * kMiB)) run_ticks(accounts.back(), peer, 1s);
  const std::size_t holder_count = accounts.size() - 1;
  EXPECT_FALSE(try_wait(add_account()));
  MemoryAccount& small = add_account();
  EXPECT_FALSE(try_wait(small, kMiB));
  for (std::size_t index = 0; index < holder_count; ++index) run_ticks(accounts[index], peer, 10s);
  EXPECT_TRUE(try_wait(small, kMiB));
}

TEST_F(MemoryBudgetTest, CancelledWaitReturnsItsGrant) {
  MemoryAccount& holder = fill_active_limit();
  EXPECT_FALSE(try_wait(add_account()));
  release_messages(holder);
  for (MemoryAccount& account : accounts) {
    account.cancel_wait();
    release_messages(account);
  }
  EXPECT_EQ(budget.get_borrowed_bytes(), 0U);
}

TEST_F(MemoryBudgetTest, StalledCallsStopCountingTowardTheWindowOnceForEachStall) {
  MemoryAccount& account = add_account();
  const auto fill_window = [&] {
    std::size_t count = 0;
    while (try_add_message(account, kMiB)) ++count;
    return count;
  };
  fill_window();
  run_ticks(account, peer, 750ms, /*may_exempt=*/true);
  EXPECT_GT(fill_window(), 30U);
  run_ticks(account, peer, 2s, /*may_exempt=*/true);
  EXPECT_EQ(fill_window(), 0U);
  account.remove_used_bytes(kMiB, /*is_oldest=*/false);
  run_ticks(account, peer, 750ms, /*may_exempt=*/true);
  EXPECT_GT(fill_window(), 10U);
}

TEST_F(MemoryBudgetTest, OvertakenCallsFillTheWindowOnlyWhileStalledMessagesMakeMemoryShort) {
  MemoryAccount& account = add_account();
  ASSERT_TRUE(try_add_message(account));
  account.set_overtaken_bytes(kMaxCost);
  run_ticks(account, peer, 1s);
  const std::size_t first_index = accounts.size();
  fill_active_limit();
  ASSERT_TRUE(try_add_message(add_account(1)));
  ASSERT_TRUE(budget.is_short());
  EXPECT_TRUE(account.should_queue(kMaxCost));
  for (std::size_t index = first_index; index < accounts.size(); ++index)
    run_ticks(accounts[index], peer, 1s);
  EXPECT_FALSE(account.should_queue(kMaxCost));
}

TEST_F(MemoryBudgetTest, AccountIsStuckAfterThreeTicksWithoutProgress) {
  MemoryAccount& account = add_account();
  ASSERT_TRUE(try_add_message(account, kMiB));
  run_ticks(account, stopped_peer, 500ms);
  EXPECT_LT(account.get_stall_time(), kStuckTimeout);
  run_ticks(account, stopped_peer, 0ms);
  EXPECT_GE(account.get_stall_time(), kStuckTimeout);
  EXPECT_FALSE(try_add_message(account, 16 * kMiB, /*is_ready=*/false));
  account.record_progress();
  EXPECT_LT(account.get_stall_time(), kStuckTimeout);
}

TEST_F(MemoryBudgetTest, DeferredMessagesCloseTheGateOfLowerChannelsUntilMemoryIsFree) {
  DeferralGate& gate = budget.get_deferral_gate();
  MemoryAccount& account = add_account(2);
  account.add_deferred_bytes(5 * kMaxCost);
  while (!gate.is_closed(0)) add_account(2).add_deferred_bytes(kMaxCost);
  EXPECT_EQ(budget.get_used_bytes(), 13 * kMaxCost);
  EXPECT_FALSE(gate.is_closed(1));
  std::uint64_t ticket = 0;
  EXPECT_TRUE(gate.wait_if_closed(0, ticket, peer));
  EXPECT_FALSE(budget.has_other_waiter(peer));
  EXPECT_TRUE(budget.has_other_waiter(stopped_peer));

  for (int count = 0; count < 3; ++count) add_account(2).add_deferred_bytes(kMaxCost);
  EXPECT_TRUE(gate.is_closed(1));
  EXPECT_FALSE(gate.is_closed(2));
  EXPECT_TRUE(try_add_message(account));
  account.remove_deferred_bytes(5 * kMaxCost);
  EXPECT_EQ(peer.wakeup_count, 1);
  EXPECT_FALSE(gate.is_closed(0));
}

TEST_F(MemoryBudgetTest, OneDeferredMessageBesideStuckPeersStopsNoDispatch) {
  fill_with_stuck_peers(1, kMaxCost);
  add_account(1).add_deferred_bytes(kMaxCost);
  EXPECT_FALSE(budget.get_deferral_gate().is_closed(0));
  add_account(1).add_deferred_bytes(kMiB);
  EXPECT_TRUE(budget.get_deferral_gate().is_closed(0));
}

TEST(MemoryShareTest, SmallLimitWithFewSessionsGuaranteesSmallMessages) {
  MemoryBudget budget(8 * kMiB, kMiB);
  for (int count = 0; count < 20; ++count) budget.add_session();
  EXPECT_GE(budget.get_share_bytes(0), get_message_cost(1024));
}

TEST_F(MemoryBudgetTest, SharesAreDividedAmongLiveSessions) {
  const std::size_t share_bytes = budget.get_share_bytes(0);
  for (int count = 0; count < 2000; ++count) budget.add_session();
  EXPECT_EQ(budget.get_share_bytes(0), share_bytes / 10);
  for (int count = 0; count < 1800; ++count) budget.remove_session();
  EXPECT_EQ(budget.get_share_bytes(0), share_bytes);
}

}  // namespace
}  // namespace seqlink::flow
