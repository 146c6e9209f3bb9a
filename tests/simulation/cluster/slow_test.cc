// The flag is_slow.
#include <gmock/gmock.h>

#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

constexpr Duration kSlowBound = 3s;

class SlowDaemonTest : public ClusterScenarioTest {
 protected:
  void start_settled_cluster(const Topology& topology = {}) {
    start_cluster(topology);
    world->run_for(map::kMaxReconnectTime);
  }
  bool wait_until_slow(bool is_slow, Duration timeout) {
    return world->run_until([&] { return world->get_entry(0).is_slow == is_slow; }, timeout);
  }
};

TEST_P(SlowDaemonTest, FlagLastsWhileTheDaemonIsSlowAndSurvivesAChangeOfLeader) {
  start_settled_cluster();
  world->slow_down_daemon(0, 40s);
  ASSERT_TRUE(wait_until_slow(true, kSlowBound));
  world->restart_monitor(world->get_monitors().get_leader().value(), 5s);
  EXPECT_FALSE(wait_until_slow(false, 37s));
  EXPECT_TRUE(wait_until_slow(false, 2 * kSlowBound));
  EXPECT_EQ(world->get_flag_count() + count_mark_downs(), 0);
}

TEST_P(SlowDaemonTest, DaemonThatIsSlowOnlyWhileItHasWorkStaysFlaggedForLongerEachTime) {
  start_settled_cluster({.daemons_per_host = 2});
  for (const Duration duration : {15s, 30s, 60s}) {
    world->slow_down_daemon(0, kSlowBound);
    ASSERT_TRUE(wait_until_slow(true, kSlowBound));
    EXPECT_FALSE(wait_until_slow(false, duration));
    ASSERT_TRUE(wait_until_slow(false, 1s));
  }
}

TEST_P(SlowDaemonTest, ShortStallsAreNoSlowness) {
  start_settled_cluster();
  for (int count = 0; count < 10; ++count) {
    world->slow_down_daemon(0, 700ms);
    EXPECT_FALSE(wait_until_slow(true, 1100ms));
  }
}

TEST_P(SlowDaemonTest, TwoWitnessesMustAgreeForSeveralSeconds) {
  start_settled_cluster({.host_count = 3, .daemons_per_host = 1});
  for (const std::size_t index : make_indexes(3)) world->get_slot(index).load_factor = 2;
  world->slow_down_daemon(0, 3s);
  EXPECT_FALSE(wait_until_slow(true, 10s));
  world->slow_down_daemon(0, 10s);
  EXPECT_TRUE(wait_until_slow(true, kSlowBound + 3s));
}

TEST_P(SlowDaemonTest, DaemonThatAnswersHardlyAnyCallIsFlaggedUnlessThatEndsSoon) {
  start_settled_cluster();
  world->get_slot(0).has_unbounded_queue = true;
  world->slow_down_daemon(0, 2s);
  EXPECT_FALSE(wait_until_slow(true, 10s));
  world->slow_down_daemon(0, 10s);
  EXPECT_TRUE(wait_until_slow(true, kSlowBound + 3s));
}

TEST_P(SlowDaemonTest, DaemonIsStalledWhileItsCallsWaitForTheStallThreshold) {
  const auto wait_until_stalled = [&](bool is_stalled, Duration timeout) {
    return world->run_until([&] { return world->get_entry(0).is_stalled == is_stalled; }, timeout);
  };
  start_settled_cluster();
  DaemonSlot& slot = world->get_slot(0);
  slot.has_unbounded_queue = true;
  slot.slow_response_time = 9s;
  world->slow_down_daemon(0, 70s);
  EXPECT_FALSE(wait_until_stalled(true, 20s));
  slot.slow_response_time = 26s;
  ASSERT_TRUE(wait_until_stalled(true, kSlowBound));
  EXPECT_EQ(world->get_entry(0).stall_cause, StallCause::delivery);
  EXPECT_EQ(list_stalled_daemons(), std::vector<std::size_t>{0});
  // The age starts again with each call that a witness times.
  slot.slow_response_time = 1s;
  EXPECT_FALSE(wait_until_stalled(false, 6s));
  slot.slow_response_time = 1ms;  // A short gap in the evidence.
  EXPECT_FALSE(wait_until_stalled(false, 1s));
  slot.slow_response_time = 1s;
  EXPECT_FALSE(wait_until_stalled(false, 4s));
  slot.slow_response_time = 26s;
  world->restart_monitor(world->get_monitors().get_leader().value(), 1s);
  EXPECT_FALSE(wait_until_stalled(false, 35s));
  EXPECT_TRUE(wait_until_stalled(false, 10s));
}

// Messages are still delivered, as by a second dispatch thread.
TEST_P(SlowDaemonTest, BlockedHandlerIsNoSlowness) {
  start_settled_cluster();
  world->get_slot(0).has_unbounded_queue = true;
  world->get_process(0).set_handler_blocked(true);
  world->slow_down_daemon(0, 9s);
  world->schedule_action(9s, [&] { world->get_process(0).set_handler_blocked(false); });
  EXPECT_FALSE(wait_until_slow(true, 15s));
}

TEST_P(SlowDaemonTest, BacklogAfterAPauseIsNoSlowness) {
  start_settled_cluster();
  world->pause_daemon(0, 2s);
  world->slow_down_daemon(0, 5s);
  EXPECT_FALSE(wait_until_slow(true, 10s));
}

TEST_P(SlowDaemonTest, EvidenceMustLastLongerOnANetworkWithLongDelays) {
  start_settled_cluster();
  for (const std::size_t index : make_indexes(15)) world->get_slot(index).probe_timeout = 500ms;
  world->slow_down_daemon(0, 3s);
  EXPECT_FALSE(wait_until_slow(true, 10s));
  world->slow_down_daemon(0, 10s);
  EXPECT_TRUE(wait_until_slow(true, 10s));
}

TEST_P(SlowDaemonTest, ResponsesThatTakeAProbeTimeoutNeedAFifthOfTheEvidence) {
  start_settled_cluster();
  for (const std::size_t index : make_indexes(15)) world->get_slot(index).probe_timeout = 1s;
  world->get_slot(0).slow_response_time = 200ms;
  world->slow_down_daemon(0, 7s);
  EXPECT_FALSE(wait_until_slow(true, 10s));
  world->get_slot(0).slow_response_time = 1s;
  world->slow_down_daemon(0, 10s);
  EXPECT_TRUE(wait_until_slow(true, kSlowBound + 1800ms));
}

TEST_P(SlowDaemonTest, DaemonsWithWeakEvidenceDoNotUseUpTheLimit) {
  start_settled_cluster();
  for (const std::size_t index : make_indexes(15)) world->get_slot(index).probe_timeout = 1s;
  world->get_slot(0).slow_response_time = 1s;
  for (const std::size_t index : {0, 1}) world->slow_down_daemon(index, 10s);
  EXPECT_TRUE(wait_until_slow(true, kSlowBound + 1800ms));
  EXPECT_FALSE(world->get_entry(1).is_slow);
}

TEST_P(SlowDaemonTest, BusyDaemonIsNotFlagged) {
  start_settled_cluster();
  world->get_slot(0).load_factor = 10;
  world->run_for(2s);
  world->slow_down_daemon(0, 10s);
  EXPECT_FALSE(wait_until_slow(true, 10s));
}

TEST_P(SlowDaemonTest, BusyDaemonWithASlowPathIsFlagged) {
  start_settled_cluster();
  world->get_slot(0).load_factor = 10;
  world->get_slot(0).is_slowness_on_path = true;
  world->run_for(2s);
  world->slow_down_daemon(0, 10s);
  EXPECT_TRUE(wait_until_slow(true, kSlowBound));
}

TEST_P(SlowDaemonTest, FlagsCoverAtMostATwentiethOrOneDaemon) {
  start_settled_cluster();
  world->slow_down_daemon(0, 10s);
  world->slow_down_daemon(1, 10s);
  world->slow_down_daemon(2, 10s);
  world->run_for(10s);
  // The evidence against one can be complete first.
  EXPECT_LE(world->get_entry(0).is_slow + world->get_entry(1).is_slow + world->get_entry(2).is_slow, 1);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowDaemonTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace seqlink::cluster::simulation
