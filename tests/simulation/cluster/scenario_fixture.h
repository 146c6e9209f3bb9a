// The fixture of the scripted faults. Each case runs under several seeds, and under every check of the World.
#pragma once

#include <gtest/gtest.h>

#include <numeric>

#include "map/timing.h"
#include "simulation/cluster/world.h"

namespace seqlink::cluster::simulation {

class ClusterScenarioTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void create_world(const Topology& topology = {}) { world.emplace(GetParam(), topology); }

  void start_cluster(const Topology& topology = {}) {
    create_world(topology);
    world->start_all_daemons();
    world->require_convergence();
    world->run_for(3s);
  }

  void TearDown() override { EXPECT_EQ(world->get_environment().get_violation(), std::nullopt); }

  bool wait_until_state(std::size_t index, DaemonState state, Duration timeout = kLivenessBound) {
    return world->run_until([&] { return world->get_entry(index).state == state; }, timeout);
  }

  std::vector<std::size_t> list_down_daemons() {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < world->get_daemon_count(); ++index) {
      if (world->get_entry(index).state != DaemonState::up) indexes.push_back(index);
    }
    return indexes;
  }

  std::vector<std::size_t> list_stalled_daemons() {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < world->get_daemon_count(); ++index) {
      if (world->get_entry(index).is_stalled) indexes.push_back(index);
    }
    return indexes;
  }

  std::size_t count_mark_downs() {
    std::size_t count = 0;
    for (const StateCause cause : kDetectedCauses) count += world->count_changes(cause);
    return count;
  }

  std::optional<World> world;
};

inline std::vector<std::size_t> make_indexes(std::size_t count) {
  std::vector<std::size_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return indexes;
}

}  // namespace seqlink::cluster::simulation
