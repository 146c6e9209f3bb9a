// More disks are rolled back than the fault budget covers, and their write markers show it.
#include <gmock/gmock.h>

#include "simulation/monitor/scenario.h"

namespace seqlink::monitor_simulation {
namespace {

class StaleDiskScenarioTest : public ScenarioTest {
 protected:
  StaleDiskScenarioTest() {
    start_cluster();
    put_keys(3, "old");
    for (const MonitorId id : ids) stale_image = cluster->save_disk_image(id);
    put_keys(3, "new");
    cluster->scheduler.run_for(1s);
    for (const MonitorId id : ids) cluster->kill_monitor(id);
    for (const MonitorId id : ids) current_image = cluster->save_disk_image(id);
  }

  void start_on_stale_disks(std::size_t stale_count) {
    for (std::size_t index = 0; index < ids.size(); ++index)
      cluster->restart_monitor(ids[index], index < stale_count ? Damage::stale : Damage::none, stale_image);
  }

  void expect_no_recovery() {
    cluster->scheduler.run_for(30s);
    EXPECT_EQ(cluster->scheduler.get_violation(), "");
    for (const MonitorId id : ids) EXPECT_EQ(get_role(id), Role::recovering) << id;
  }

  std::size_t stale_image = 0;
  std::size_t current_image = 0;
};

TEST_F(StaleDiskScenarioTest, StaleMinorityCatchesUp) {
  start_on_stale_disks(2);
  verify_cluster();
}

TEST_F(StaleDiskScenarioTest, StaleMajorityWaitsUntilEnoughCurrentDisksReturn) {
  start_on_stale_disks(3);
  expect_no_recovery();
  EXPECT_THAT(get_node(ids[0]).get_status().disk_damage(), testing::HasSubstr("earlier copy"));
  cluster->restart_monitor(ids[0], Damage::stale, current_image);
  verify_cluster();
}

TEST_F(StaleDiskScenarioTest, DisksStayStaleAndKeepTheirLogsAfterAReboot) {
  start_on_stale_disks(5);
  expect_no_recovery();
  for (const MonitorId id : ids) cluster->reboot_machine(id);
  for (const MonitorId id : ids) cluster->restart_monitor(id);
  expect_no_recovery();
  EXPECT_GE(cluster->get_status(ids[0]).last_position.index.value, 3);
}

TEST_F(StaleDiskScenarioTest, StartsOnEmptyDisksDoNotOutdateTheCurrentOnes) {
  for (const MonitorId id : ids) cluster->restart_monitor(id, Damage::empty);
  expect_no_recovery();
  for (const MonitorId id : ids) cluster->restart_monitor(id, Damage::stale, current_image);
  verify_cluster();
}

TEST_F(StaleDiskScenarioTest, DiskIsStaleOnceItsReplacementHasVoted) {
  start_on_stale_disks(0);
  cluster->restart_monitor(ids[0], Damage::empty);
  verify_cluster();
  cluster->restart_monitor(ids[0], Damage::stale, current_image);
  EXPECT_TRUE(cluster->get_status(ids[0]).is_abstaining);
  verify_cluster();
}

}  // namespace
}  // namespace seqlink::monitor_simulation
