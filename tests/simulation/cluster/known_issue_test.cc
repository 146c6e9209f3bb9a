// Expected failures for the time bounds that the failure detector misses.
#include <gtest/gtest-spi.h>

#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

class DetectorKnownIssueTest : public ClusterScenarioTest {
 protected:
  void expect_late_crash_detection() {
    world->kill_daemon(0);
    const bool is_down = wait_until_state(0, DaemonState::down, 1s);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_down) << "up 1 s after its crash", "up 1 s after its crash");
    EXPECT_TRUE(wait_until_state(0, DaemonState::down, kLivenessBound - 1s));
  }
};

TEST_P(DetectorKnownIssueTest, CrashOfTheOnlyDaemonIsDetectedWithinASecond) {
  start_cluster({.host_count = 1, .daemons_per_host = 1});
  expect_late_crash_detection();
}

TEST_P(DetectorKnownIssueTest, CrashBehindAProxyThatAcceptsAndWaitsIsDetectedWithinASecond) {
  start_cluster();
  world->get_slot(0).has_port_proxy = true;
  world->get_slot(0).is_port_proxy_waiting = true;
  expect_late_crash_detection();
}

TEST_P(DetectorKnownIssueTest, ListenersThatNeverAnswerShowInTimeAmongStarvedDaemons) {
  start_cluster({.host_count = 3, .peer_percent = 0});
  for (const std::size_t index : make_indexes(world->get_daemon_count())) {
    for (Duration start{}; start < 30s; start += 700ms)
      world->schedule_action(start, [=, this] { world->starve_daemon(index, 500ms); });
  }
  world->run_for(15s);
  ASSERT_TRUE(world->is_healthy());
  for (const std::size_t index : {0, 3}) world->mute_listeners(index, 30s);
  const bool is_unhealthy = world->run_until([&] { return !world->is_healthy(); }, 15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_unhealthy) << "healthy for 15 s", "healthy for 15 s");
}

TEST_P(DetectorKnownIssueTest, ListenerOfADaemonWithoutPeersThatNeverAnswersShowsOnASingleHost) {
  start_cluster({.host_count = 1, .peer_percent = 0});
  world->mute_listeners(0, 30s);
  const bool is_unhealthy = world->run_until([&] { return !world->is_healthy(); }, 15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_unhealthy) << "healthy for 15 s", "healthy for 15 s");
}

TEST_P(DetectorKnownIssueTest, ClientAddressThatHasNeverWorkedShowsWithoutSessions) {
  create_world({.peer_percent = 0, .has_client_network = true});
  world->add_host_fault({0, PathFault::client_dials, Direction::incoming}, 1h);
  world->start_all_daemons();
  ASSERT_TRUE(world->run_until([&] { return world->is_healthy(); }, kLivenessBound));
  const bool is_unhealthy = world->run_until([&] { return !world->is_healthy(); }, 15s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_unhealthy) << "healthy for 15 s", "healthy for 15 s");
}

TEST_P(DetectorKnownIssueTest, UnpluggedDaemonThatHadReportedAStallIsDownInTimeOnASlowPath) {
  start_cluster({.host_count = 5, .daemons_per_host = 1});
  world->run_for(map::kWitnessHoldTime);
  world->get_process(0).set_handler_blocked(true);
  ASSERT_TRUE(world->run_until([&] { return world->get_entry(0).is_stalled; }, 15s));
  for (const std::size_t index : make_indexes(3)) {
    world->get_slot(index).round_trip_time = 2s;
    world->cut_host(index, Scope::everyone, 2min);
  }
  const bool is_down = wait_until_state(0, DaemonState::down, 10s);
  for (const std::size_t index : {1, 2}) EXPECT_EQ(world->get_entry(index).state, DaemonState::down);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_down) << "up after 10 s", "up after 10 s");
  EXPECT_TRUE(wait_until_state(0, DaemonState::down, 30s));
}

INSTANTIATE_TEST_SUITE_P(Seeds, DetectorKnownIssueTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace seqlink::cluster::simulation
