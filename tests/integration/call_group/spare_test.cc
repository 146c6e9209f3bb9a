// Spares for late calls, failed calls and failed peers.
#include "integration/call_group/fixture.h"

namespace seqlink::test {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Pair;

// On a slow machine, admission would refuse some of the many calls that a replica holds.
MessengerConfig disable_admission(MessengerConfig config) {
  config.target_queueing_delay = {};
  return config;
}

TEST_F(CallGroupTest, LateCallGetsASpareAndMarksItsChannel) {
  start_nodes(2);
  replicas[0].is_holding = true;
  start_group(1, make_spare_options(/*hedges_late_calls=*/true));
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("won [1]"));
  EXPECT_THAT(spare_causes.take_values(1), ElementsAre(Pair(0, SpareCause::late)));
  EXPECT_TRUE(sessions[0].is_late(kRequestChannel));
  EXPECT_FALSE(sessions[0].is_late(0));
  EXPECT_FALSE(sessions[1].is_late(kRequestChannel));
  EXPECT_EQ((*caller)->get_metrics().hedges_started, 1U);
  EXPECT_EQ((*caller)->get_metrics().failovers_started, 0U);

  replicas[0].answer_calls(1);
  EXPECT_THAT(other_results.take_values(1), ElementsAre("0 reply"));
  EXPECT_FALSE(sessions[0].is_late(kRequestChannel));
}

TEST_F(CallGroupTest, ReplyOfAReplacedCallStillCounts) {
  start_nodes(2);
  for (Replica& replica : replicas) replica.is_holding = true;
  start_group(1, make_spare_options(/*hedges_late_calls=*/true));
  ASSERT_TRUE(wait_until([&] { return replicas[1].held_calls.get_count() == 1; }));
  replicas[0].answer_calls(1);
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("won [0]"));
}

TEST_F(CallGroupTest, WithoutHedgingOnlyAVerdictReplacesALateCall) {
  start_nodes(3);
  replicas[0].is_holding = true;
  start_group(2, make_spare_options(/*hedges_late_calls=*/false));
  ASSERT_TRUE(wait_until([&] { return sessions[0].is_late(kRequestChannel); }));
  (*caller)->set_peer_available("daemon.2", false);
  EXPECT_FALSE(sessions[0].is_available());
  EXPECT_FALSE(sessions[0].is_late(kRequestChannel));
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("won [1 2]"));
  EXPECT_THAT(spare_causes.take_values(1), ElementsAre(Pair(0, SpareCause::peer_failed)));
}

TEST_F(CallGroupTest, VerdictBeforeTheStartGivesASpare) {
  start_nodes(2);
  replicas[0].is_holding = true;
  (*caller)->set_peer_available("daemon.2", false);
  start_group(1, make_spare_options(/*hedges_late_calls=*/false));
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("won [1]"));
}

TEST_F(CallGroupTest, QuorumNeedsNoSpareWhileEnoughCallsAreHealthy) {
  start_nodes(4);
  for (Replica& replica : replicas) replica.is_holding = true;
  start_group(3, make_spare_options(/*hedges_late_calls=*/false, 2));
  sessions[0].close();
  std::ignore = other_results.take_values(1);
  replicas[1].answer_calls(1);
  replicas[2].answer_calls(1);
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("won [1 2]"));
  EXPECT_EQ(spare_causes.get_count(), 0U);
}

TEST_F(CallGroupTest, ResetsAndVerdictsNeedNoBudget) {
  constexpr std::size_t kGroupCount = 200;
  start_nodes(3, disable_admission(make_config(1)));
  replicas[0].is_holding = replicas[1].is_holding = true;
  for (std::size_t count = 0; count < kGroupCount; ++count)
    start_group(1, make_spare_options(/*hedges_late_calls=*/false));
  sessions[0].close();
  ASSERT_TRUE(wait_until([&] { return spare_causes.get_count() == kGroupCount; }));
  (*caller)->set_peer_available("daemon.3", false);
  EXPECT_THAT(outcomes.take_values(kGroupCount), Each("won [2]"));
  EXPECT_EQ((*caller)->get_metrics().failovers_started, 2 * kGroupCount);
  EXPECT_EQ((*caller)->get_metrics().spares_denied, 0U);
}

TEST_F(CallGroupTest, BudgetLimitsTheSparesForRejections) {
  constexpr std::size_t kGroupCount = 200;
  const TimePoint start_time = Clock::now();
  start_nodes(2, disable_admission(make_config(1)));
  replicas[0].is_holding = true;
  for (std::size_t count = 0; count < kGroupCount; ++count)
    start_group(1, make_spare_options(/*hedges_late_calls=*/false));
  for (const DeferredConfirmation& call : replicas[0].held_calls.take_values(kGroupCount))
    EXPECT_TRUE(call.reject(ErrorCode::unavailable));
  const std::vector<std::string> results = outcomes.take_values(kGroupCount);
  const auto won_count = static_cast<std::size_t>(std::ranges::count(results, "won [1]"));
  EXPECT_GE(won_count, 10U);
  // The budget starts with 10 spares, and gains one each second.
  EXPECT_LE(won_count, kGroupCount / 10 + 11 + (Clock::now() - start_time) / 1s);
  EXPECT_EQ(std::ranges::count(results, "unavailable []"), kGroupCount - won_count);
  EXPECT_EQ((*caller)->get_metrics().spares_denied, kGroupCount - won_count);
}

TEST_F(CallGroupTest, AsksAgainWhileACallHasNoSpare) {
  start_nodes(2);
  replicas[0].is_holding = true;
  (*caller)->set_peer_available("daemon.2", false);
  CallGroupOptions options = make_options();
  options.choose_spare = [&, request_count = 0](const SpareRequest&) mutable {
    return ++request_count < 3 ? std::nullopt : std::optional(make_target(1));
  };
  start_group(1, options);
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("won [1]"));
}

TEST_F(CallGroupTest, InvalidSpareIsReportedAndNeverCounts) {
  start_nodes(2);
  for (Replica& replica : replicas) replica.is_holding = true;
  for (const CallTarget& spare : {make_target(1), make_target(0), CallTarget{}}) {
    CallGroupOptions options = make_spare_options(/*hedges_late_calls=*/false);
    options.choose_spare = [spare](const SpareRequest&) { return spare; };
    start_group(2, options);
    EXPECT_TRUE(replicas[0].held_calls.take_values(1).at(0).reject(ErrorCode::not_found));
    EXPECT_THAT(outcomes.take_values(1), ElementsAre("invalid_argument []"));
    replicas[1].answer_calls(1);
    EXPECT_THAT(other_results.take_values(3),
                ElementsAre("0 not_found", "2 invalid_argument never_sent", "1 reply"));
  }
}

TEST_F(CallGroupTest, SpareCanBeTheNextSessionOfAFailedPeer) {
  start_nodes(1);
  replicas[0].is_holding = true;
  CallGroupOptions options = make_spare_options(/*hedges_late_calls=*/false);
  options.choose_spare = [&](const SpareRequest&) {
    return CallTarget{caller->open_session("daemon.2"), make_target(0).request};
  };
  start_group(1, options);
  const auto first_call = replicas[0].held_calls.take_values(1);
  replicas[0].is_holding = false;
  replicas[0].node.open_session("daemon.1").close();
  EXPECT_THAT(outcomes.take_values(1), ElementsAre("won [1]"));
}

}  // namespace
}  // namespace seqlink::test
