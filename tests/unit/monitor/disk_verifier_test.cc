// When a monitor verifies its disk, and when it gives up a damaged one.
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;

constexpr DatabaseId kStoreId{2};

bool has_stopped(NodeCluster& cluster, std::size_t id) {
  return cluster.get_node(id).get_failure().has_value();
}

bool reports_damage(NodeCluster& cluster, std::size_t id) {
  return !cluster.get_node(id).get_status().disk_damage().empty();
}

void restart_with_damage(NodeCluster& cluster, std::size_t id) {
  cluster.get_disk(id).set_latent_damage(kStoreId, true);
  cluster.start_monitor(id);
}

TEST(DiskVerifierTest, DiskIsUnverifiedUntilTheFirstVerificationEnds) {
  NodeCluster cluster;
  cluster.stalled_lanes = {{0, Lane::address_check}};
  cluster.start_monitor(0);
  cluster.write_keys(3);
  cluster.wait_for_convergence();
  EXPECT_TRUE(cluster.get_node(0).get_status().is_disk_unverified());
  cluster.stalled_lanes.clear();
  cluster.run_for(20ms);
  EXPECT_FALSE(cluster.get_node(0).get_status().is_disk_unverified());
}

TEST(DiskVerifierTest, PeriodicVerificationLeadsToTheRepairOfADamagedDisk) {
  NodeCluster cluster(3, [](NodeConfig& config) { config.disk_verification_interval = 30s; });
  cluster.write_keys(3);
  cluster.get_disk(0).set_latent_damage(kStoreId, true);
  cluster.run_for(32s);
  ASSERT_TRUE(has_stopped(cluster, 0));
  cluster.start_monitor(0);
  EXPECT_THAT(cluster.get_log(0), HasSubstr("quarantined"));
  cluster.wait_for_convergence();
  EXPECT_FALSE(reports_damage(cluster, 0));
}

TEST(DiskVerifierTest, OnlyMonitorKeepsServingAndReportsTheDamageWhileItLasts) {
  NodeCluster cluster(1);
  restart_with_damage(cluster, 0);
  cluster.run_for(5s);
  cluster.write_keys(3);
  EXPECT_TRUE(reports_damage(cluster, 0));
  cluster.get_disk(0).set_latent_damage(kStoreId, false);
  cluster.run_for(61s);
  EXPECT_FALSE(reports_damage(cluster, 0));
}

// The last verification of monitor.1 predates its damage.
TEST(DiskVerifierTest, DamagedDiskIsKeptIfThePeersFindDamageWhenTheyVerifyAgain) {
  NodeCluster cluster;
  cluster.write_keys(300);
  cluster.run_for(6s);
  cluster.get_disk(1).set_latent_damage(kStoreId, true);
  restart_with_damage(cluster, 0);
  cluster.run_for(10s);
  for (const std::size_t id : {0, 1}) {
    EXPECT_TRUE(reports_damage(cluster, id));
    EXPECT_FALSE(has_stopped(cluster, id));
  }

  // Once the operator has wiped one of the two, the other is repaired too.
  cluster.start_monitor(0, MemoryDiskImage{});
  cluster.run_until([&] { return has_stopped(cluster, 1); });
  EXPECT_EQ(cluster.get_node(0).get_counters().sync_count, 1);
  EXPECT_EQ(cluster.get_node(1).get_sync_provider().get_sent_bytes(), 0);
  cluster.start_monitor(1);
  cluster.wait_for_convergence();
}

TEST(DiskVerifierTest, DamagedDiskIsKeptWhileTheQuorumNeedsIt) {
  NodeCluster cluster(3, [](NodeConfig& config) { config.disk_verification_interval = 5s; });
  cluster.stop_monitor(2);
  cluster.get_disk(0).set_latent_damage(kStoreId, true);
  cluster.run_for(20s);
  EXPECT_TRUE(reports_damage(cluster, 0));
  cluster.write_keys(3);
  cluster.start_monitor(2);
  cluster.run_until([&] { return has_stopped(cluster, 0); });
  cluster.write_keys(3);
}

TEST(DiskVerifierTest, DamagedProviderRefusesTheTransferAndKeepsServing) {
  NodeCluster cluster(3, [](NodeConfig& config) { config.disk_verification_interval = 5s; });
  cluster.write_keys(300);
  for (const std::size_t id : {0, 1, 2}) cluster.get_disk(id).set_latent_damage(kStoreId, true);
  cluster.run_for(10s);
  cluster.start_monitor(0, MemoryDiskImage{});
  cluster.run_for(10s);
  EXPECT_THAT(cluster.get_log(0), HasSubstr("refused: the monitor's store is damaged"));
  cluster.write_keys(3);
}

}  // namespace
}  // namespace seqlink::monitor
