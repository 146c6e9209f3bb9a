// A daemon must find a working monitor before the leader marks it down, also soon after an outage.
#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

// No daemon has a peer or a neighbor on another host, so only its own statuses keep it up.
constexpr Topology kTopologyWithoutWitnesses{.host_count = 1, .daemons_per_host = 8, .peer_percent = 0};

TEST_P(ClusterScenarioTest, MonitorFaultSoonAfterAnOutageMarksNoDaemonDown) {
  for (const bool is_pause : {true, false}) {
    for (const Duration delay : {1500ms, 2500ms, 3500ms}) {
      for (Machine first_index = 0; first_index < 5; ++first_index) {
        start_cluster(kTopologyWithoutWitnesses);
        for (Machine index = 0; index < 5; ++index) world->restart_monitor(index, 9s);
        world->run_for(9s + delay);
        if (is_pause) {
          world->pause_monitor(first_index, 30s);
          world->pause_monitor((first_index + 1) % 5, 30s);
        } else {
          world->cut_monitor(first_index, Scope::monitors, 30s);
        }
        world->run_for(25s);
        EXPECT_EQ(count_mark_downs(), 0)
            << "is_pause " << is_pause << ", delay " << delay / 1ms << " ms, first_index " << first_index;
      }
    }
  }
}

TEST_P(ClusterScenarioTest, MonitorFaultSoonAfterASlowBootMarksNoDaemonDown) {
  for (Machine cut_index = 0; cut_index < 5; ++cut_index) {
    create_world(kTopologyWithoutWitnesses);
    for (Machine index = 0; index < 5; ++index) world->restart_monitor(index, 9s);
    world->start_all_daemons();
    ASSERT_TRUE(world->run_until([&] { return world->count_changes(StateCause::boot) == 8; }, 30s));
    world->run_for(500ms);
    world->cut_monitor(cut_index, Scope::monitors, 30s);
    world->run_for(25s);
    EXPECT_EQ(count_mark_downs(), 0) << "cut_index " << cut_index;
  }
}

}  // namespace
}  // namespace seqlink::cluster::simulation
