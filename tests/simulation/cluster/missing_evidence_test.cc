// Faults under which reports or sessions are missing, which is no evidence for or against a daemon.
#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

using map::proto::AdminRequest;

TEST_P(ClusterScenarioTest, IsolatedLeaderRetiresNoHeldDaemon) {
  for (const std::size_t held_count : {1, 5}) {
    start_cluster({.monitor_count = 3, .daemons_per_host = 1});
    world->send_admin_request(AdminRequest::HOLD, make_indexes(held_count));
    world->run_for(5s);
    for (Machine index = 0; index < 3; ++index) world->cut_monitor(index, Scope::peers, 200s);
    world->run_for(230s);
    EXPECT_EQ(world->count_changes(StateCause::down_timeout), 0) << held_count << " held";
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, DaemonThatDiesDuringTheLeadersIsolationIsRetiredAfterIt) {
  start_cluster({.monitor_count = 1, .daemons_per_host = 1});
  world->kill_daemon(0, true);
  ASSERT_TRUE(wait_until_state(0, DaemonState::down));
  world->cut_monitor(0, Scope::peers, 100s);
  EXPECT_FALSE(wait_until_state(0, DaemonState::retired, 100s));
  EXPECT_TRUE(wait_until_state(0, DaemonState::retired, 20s));
}

TEST_P(ClusterScenarioTest, PauseOfThirtySecondsDoesNotRetireADaemonThatHasLongBeenDown) {
  start_cluster({.daemons_per_host = 1});
  world->run_for(map::kWitnessHoldTime);
  world->make_address_wrong(0, 1h);
  ASSERT_TRUE(wait_until_state(0, DaemonState::down, 20s));
  world->run_for(70s);
  world->pause_daemon(0, 30s);
  EXPECT_FALSE(wait_until_state(0, DaemonState::retired, 90s));
  world->kill_daemon(0, true);
  EXPECT_TRUE(wait_until_state(0, DaemonState::retired, 50s));
}

}  // namespace
}  // namespace seqlink::cluster::simulation
