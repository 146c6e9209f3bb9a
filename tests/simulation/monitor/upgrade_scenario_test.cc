// Scripted upgrades from the previous release, and the feature version that ends them.
#include "simulation/monitor/scenario.h"

namespace seqlink::monitor_simulation {
namespace {

using monitor::kInitialFeatureVersion;
using monitor::kLatestFeatureVersion;

class UpgradeScenarioTest : public ScenarioTest {
 protected:
  void start_with_previous_release(MonitorId id) {
    workload.emplace();
    workload->rolling_upgrade.upgrade_times[id] = TimePoint::max();
    cluster.emplace(/*seed=*/1, settings, *workload);
    ids = {0, 1, 2, 3, 4};
    wait_until([this] { return cluster->has_converged({1}); });
  }

  monitor::FeatureVersion read_stored_version(MonitorId id) {
    return monitor::read_feature_version(*get_node(id).get_store()->create_snapshot()).value();
  }

  void wait_for_latest_version(MonitorId id) {
    wait_until([&] { return read_stored_version(id) == kLatestFeatureVersion; });
  }
};

TEST_F(UpgradeScenarioTest, FeatureVersionWaitsForTheLastMember) {
  start_with_previous_release(4);
  put_keys(10);
  cluster->scheduler.run_for(5s);
  cluster->kill_monitor(4);
  cluster->scheduler.run_for(30s);
  EXPECT_EQ(read_stored_version(0), kInitialFeatureVersion);

  workload->rolling_upgrade.upgrade_times.clear();
  cluster->restart_monitor(4);
  for (const MonitorId id : ids) wait_for_latest_version(id);
  verify_cluster();
}

TEST_F(UpgradeScenarioTest, RemovingTheLastOldMemberEnablesTheFeatureVersion) {
  start_with_previous_release(4);
  cluster->kill_monitor(4);
  put_keys(10);
  const MonitorId leader = cluster->find_leader().value();
  cluster->deliver_input(leader,
                         [&] { workload->get_process(leader).change_membership(4, /*is_added=*/false); });
  wait_for_latest_version(leader);
  verify_cluster();
}

TEST_F(UpgradeScenarioTest, PreviousReleaseCopiesNothingOnceTheFeatureVersionIsEnabled) {
  settings.consensus.retained_log_bytes = settings.consensus.max_retained_log_bytes = 0;
  start_cluster();
  for (const MonitorId id : ids) wait_for_latest_version(id);
  put_keys(100);
  // After these restarts, only the stores have the version.
  cluster->scheduler.run_for(5s);
  for (const MonitorId id : ids) cluster->restart_monitor(id);
  put_keys(1);

  workload->rolling_upgrade.upgrade_times[ids[1]] = TimePoint::max();
  cluster->restart_monitor(ids[1], Damage::empty);
  cluster->scheduler.run_for(30s);
  EXPECT_EQ(get_role(ids[1]), Role::recovering);
  EXPECT_EQ(get_applied_index(ids[1]), 0);

  workload->rolling_upgrade.upgrade_times.clear();
  cluster->restart_monitor(ids[1]);
  verify_cluster();
  EXPECT_GT(get_node(ids[1]).get_counters().sync_count, 0);
  EXPECT_EQ(get_node(ids[1]).get_status().feature_version(), kLatestFeatureVersion.value);
}

}  // namespace
}  // namespace seqlink::monitor_simulation
