// When a monitor verifies its disk, and when it gives up a damaged one.
#include <gtest/gtest-spi.h>

#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;

constexpr DatabaseId kLogId{1};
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

TEST(DiskVerifierTest, DamageEndsWhenASyncReplacesTheStore) {
  NodeCluster cluster;
  cluster.stop_monitor(0);
  cluster.run_for(10s);
  cluster.write_keys(300);
  cluster.run_for(6s);
  cluster.stalled_lanes = {{1, Lane::address_check}, {2, Lane::address_check}};
  restart_with_damage(cluster, 0);
  cluster.run_until([&] { return reports_damage(cluster, 0); });
  cluster.run_until([&] { return cluster.get_node(0).get_counters().sync_count == 1; });
  cluster.stalled_lanes.clear();
  cluster.run_for(10s);
  EXPECT_FALSE(has_stopped(cluster, 0));
  EXPECT_FALSE(reports_damage(cluster, 0));
  EXPECT_FALSE(cluster.get_node(0).get_status().is_disk_unverified());
}

TEST(DiskVerifierTest, PeerCountsAsIntactOnlyAfterAVerificationThatFollowsTheDamage) {
  NodeCluster cluster(2);
  cluster.run_for(1s);
  cluster.stalled_lanes = {{1, Lane::address_check}};
  restart_with_damage(cluster, 0);
  cluster.run_for(5s);
  ASSERT_TRUE(reports_damage(cluster, 0));
  EXPECT_FALSE(cluster.get_node(0).get_status().has_intact_peer());
  cluster.stalled_lanes.clear();
  cluster.run_for(1s);
  EXPECT_TRUE(cluster.get_node(0).get_status().has_intact_peer());
}

TEST(DiskVerifierTest, DiskIsUnverifiedWhileItsVerificationsFail) {
  NodeCluster cluster(1, [](NodeConfig& config) { config.disk_verification_interval = 5s; });
  cluster.run_for(1s);
  cluster.get_disk(0).set_open_denied(true);
  cluster.run_for(20s);
  EXPECT_TRUE(cluster.get_node(0).get_status().is_disk_unverified());
  EXPECT_FALSE(reports_damage(cluster, 0));
  cluster.get_disk(0).set_open_denied(false);
  cluster.run_for(6s);
  EXPECT_FALSE(cluster.get_node(0).get_status().is_disk_unverified());
}

// The store holds key1 to key300. No cache or log holds key1, and no verification is due.
class DamagedRecordTest : public testing::Test {
 protected:
  explicit DamagedRecordTest(std::size_t monitor_count = 3) : cluster(monitor_count) {
    cluster.write_keys(300);
    cluster.run_for(6s);
    for (std::size_t id = 0; id < monitor_count; ++id) cluster.start_monitor(id);
    cluster.wait_for_convergence();
    cluster.run_for(1s);
    leader = cluster.wait_for_leader();
    follower = (leader + 1) % 3;
    other_follower = (leader + 2) % 3;
  }

  void damage_key(std::size_t id, const std::string& key = "key1") {
    cluster.get_disk(id).damage_record(kStoreId, make_store_key(Family::key_value, key));
  }

  client::proto::Response execute_at_leader(const client::proto::Request& request) {
    return cluster.execute_request(cluster.wait_for_leader(), request);
  }

  // Repeats `request` for 30 s, as a client does.
  client::proto::Response execute_with_retries(const client::proto::Request& request) {
    client::proto::Response response = execute_at_leader(request);
    for (int count = 0; count < 30 && response.code() != client::proto::OK; ++count) {
      cluster.run_for(1s);
      response = execute_at_leader(request);
    }
    return response;
  }

  void verify_repair_by_wiping(std::size_t wiped_id, std::size_t other_damaged_id) {
    cluster.run_for(30s);
    for (const std::size_t id : {wiped_id, other_damaged_id}) {
      ASSERT_FALSE(has_stopped(cluster, id));
      EXPECT_TRUE(reports_damage(cluster, id));
    }
    cluster.write_keys(300);
    cluster.start_monitor(wiped_id, MemoryDiskImage{});
    cluster.run_until([&] { return has_stopped(cluster, other_damaged_id); });
    cluster.start_monitor(other_damaged_id);
    cluster.wait_for_convergence();
  }

  NodeCluster cluster;
  std::size_t leader = 0;
  std::size_t follower = 0;
  std::size_t other_follower = 0;
};

TEST_F(DamagedRecordTest, ReadOnTheOnlyDamagedDiskLeadsToItsRepair) {
  damage_key(leader);
  EXPECT_EQ(execute_with_retries(make_get(1, "key1")).entries_size(), 1);
  cluster.run_until([&] { return has_stopped(cluster, leader); });
  cluster.start_monitor(leader);
  cluster.wait_for_convergence();
}

TEST_F(DamagedRecordTest, ReadOnADamagedMajorityMovesToTheIntactMonitor) {
  for (const std::size_t id : {leader, follower}) damage_key(id);
  ASSERT_EQ(execute_at_leader(make_get(1, "key1")).code(), client::proto::STORE_ERROR);
  EXPECT_EQ(execute_with_retries(make_get(1, "key1")).entries_size(), 1);
  verify_repair_by_wiping(leader, follower);
}

TEST_F(DamagedRecordTest, ReadThatFailsEverywhereLeavesTheOtherKeysAvailable) {
  for (const std::size_t id : {0, 1, 2}) damage_key(id);
  ASSERT_EQ(execute_at_leader(make_get(1, "key1")).code(), client::proto::STORE_ERROR);
  EXPECT_EQ(execute_with_retries(make_get(1, "key1")).code(), client::proto::STORE_ERROR);
  EXPECT_EQ(execute_at_leader(make_get(2, "key2")).entries_size(), 1);
  for (const std::size_t id : {0, 1, 2}) EXPECT_FALSE(has_stopped(cluster, id));
}

TEST_F(DamagedRecordTest, ApplyOnTheOnlyDamagedDiskLeadsToItsRepair) {
  damage_key(follower);
  EXPECT_TRUE(execute_at_leader(make_write(1, "key1", "new")).is_applied());
  cluster.run_until([&] { return has_stopped(cluster, follower); });
  cluster.start_monitor(follower);
  cluster.wait_for_convergence();
}

TEST_F(DamagedRecordTest, MajorityThatCannotApplyAWriteKeepsReplicatingTheLog) {
  for (const std::size_t id : {leader, follower}) damage_key(id);
  cluster.submit_request(leader, make_write(1, "key1", "new"));
  cluster.submit_request(leader, make_write(1, "later", "value", 'b'));
  for (int count = 0; count < 2; ++count) cluster.wait_for_response();
  ASSERT_FALSE(has_stopped(cluster, leader));
  EXPECT_EQ(execute_with_retries(make_get(2, "key1")).entries(0).value(), "new");
  EXPECT_THAT(cluster.get_node(follower).get_status().wait_reason(), HasSubstr("applies no entry"));
  cluster.start_monitor(follower);
  verify_repair_by_wiping(leader, follower);
}

TEST_F(DamagedRecordTest, SyncResumesAMonitorThatCouldNotApplyAWrite) {
  for (const std::size_t id : {follower, other_follower}) damage_key(id);
  EXPECT_TRUE(execute_at_leader(make_write(1, "key1", "new")).is_applied());
  cluster.run_for(5s);
  ASSERT_FALSE(has_stopped(cluster, follower));
  cluster.filter_packet = [&](const auto& packet) {
    return packet.sender != follower && packet.recipient != follower;
  };
  cluster.run_for(5s);
  cluster.write_keys(300);
  cluster.filter_packet = nullptr;
  cluster.run_until([&] { return has_stopped(cluster, other_follower); });
  cluster.start_monitor(other_follower);
  cluster.write_keys(3);
  cluster.wait_for_convergence();
  EXPECT_FALSE(reports_damage(cluster, follower));
}

TEST_F(DamagedRecordTest, ProvidersThatMeetUnknownDamageKeepServing) {
  for (const std::size_t id : {leader, follower}) damage_key(id);
  cluster.start_monitor(other_follower, MemoryDiskImage{});
  cluster.run_for(30s);
  for (const std::size_t id : {leader, follower}) ASSERT_FALSE(has_stopped(cluster, id));
  cluster.write_keys(3);
}

class OnlyMonitorDamageTest : public DamagedRecordTest {
 protected:
  OnlyMonitorDamageTest() : DamagedRecordTest(1) {}
};

TEST_F(OnlyMonitorDamageTest, WriteOfAnUnreadableKeyIsRefused) {
  damage_key(0);
  cluster.start_monitor(0);
  cluster.run_for(1s);
  EXPECT_EQ(execute_at_leader(make_write(1, "key1", "new")).code(), client::proto::STORE_ERROR);
  EXPECT_TRUE(execute_at_leader(make_write(2, "key2", "new")).is_applied());
}

TEST_F(OnlyMonitorDamageTest, DamagedRetryRecordsBlockNeitherTheirExpiryNorOtherClients) {
  // The scan for idle clients ends at this client's page, before the damaged ones.
  ASSERT_TRUE(execute_at_leader(make_write(1, "key3", "new", 'b')).is_applied());
  const MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
  for (const auto& [key, value] : image.databases.at(kStoreId).records) {
    if (key.starts_with(make_store_key(Family::retry, "p"))) cluster.get_disk(0).damage_record(kStoreId, key);
  }
  cluster.run_for(2 * client::kRetryRecordLifetime);
  ASSERT_EQ(cluster.get_node(0).get_status().wait_reason(), "");
  EXPECT_TRUE(reports_damage(cluster, 0));
  EXPECT_EQ(execute_at_leader(make_write(301, "key2", "new", 'w')).code(), client::proto::STORE_ERROR);
  EXPECT_TRUE(execute_at_leader(make_write(1, "key2", "new")).is_applied());
}

TEST_F(OnlyMonitorDamageTest, KnownIssueWriteThatFirstMeetsTheDamageLeavesTheOtherKeysAvailable) {
  damage_key(0);
  cluster.submit_request(0, make_write(1, "key1", "new"));
  cluster.run_for(30s);
  ASSERT_FALSE(has_stopped(cluster, 0));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster.get_node(0).get_status().wait_reason(), ""), "applies no entry");
}

// Returns the leader, which has failed to read its log for a follower.
std::size_t fail_log_read(NodeCluster& cluster, bool is_other_follower_damaged) {
  const std::size_t leader = cluster.wait_for_leader();
  cluster.filter_packet = [id = (leader + 1) % 3](const auto& packet) {
    return packet.sender != id && packet.recipient != id;
  };
  cluster.write_keys(5);
  cluster.run_for(5s);
  cluster.get_disk(leader).corrupt_database(kLogId);
  cluster.get_disk((leader + 2) % 3).set_latent_damage(kStoreId, is_other_follower_damaged);
  cluster.filter_packet = nullptr;
  cluster.run_until([&] { return cluster.get_node(leader).is_stopped(); });
  return leader;
}

TEST(DamagedLogTest, FailedMonitorGivesUpItsDiskOnceAMajorityIsIntact) {
  NodeCluster cluster(3, [](NodeConfig& config) { config.consensus.cache_bytes = 0; });
  const std::size_t leader = fail_log_read(cluster, false);
  cluster.run_until([&] { return has_stopped(cluster, leader); });
  cluster.start_monitor(leader);
  cluster.wait_for_convergence();
}

TEST(DamagedLogTest, FailedMonitorGivesUpItsDiskIfAllOthersAreIntactAndWaitForIt) {
  NodeCluster cluster(3, [](NodeConfig& config) { config.consensus.cache_bytes = 0; });
  const std::size_t leader = cluster.wait_for_leader();
  cluster.stop_monitor((leader + 1) % 3);
  cluster.write_keys(5);
  cluster.get_disk(leader).corrupt_database(kLogId);
  cluster.start_monitor((leader + 1) % 3);  // Unproven, so it needs a reply from every monitor.
  cluster.run_until([&] { return has_stopped(cluster, leader); });
  cluster.start_monitor(leader);
  cluster.wait_for_convergence();
  EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(1, "key5")).entries_size(), 1);
}

TEST(DamagedLogTest, KnownIssueMajorityThatRestartsOnDamagedLogsKeepsItsStores) {
  NodeCluster cluster;
  cluster.write_keys(5);
  for (const std::size_t id : {0, 1}) {
    cluster.get_disk(id).corrupt_database(kLogId);
    cluster.start_monitor(id);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.get_node(1).get_status().is_disk_initialized()),
                          "is_disk_initialized");
}

TEST(DamagedLogTest, FailedMonitorKeepsItsDiskWhileAnotherIsEmpty) {
  NodeCluster cluster(3, [](NodeConfig& config) { config.consensus.cache_bytes = 0; });
  cluster.write_keys(5);
  for (const std::size_t id : {0, 1}) cluster.get_disk(id).corrupt_database(kLogId);
  cluster.start_monitor(2, MemoryDiskImage{});
  cluster.run_for(60s);
  EXPECT_TRUE(cluster.get_node(0).is_stopped() || cluster.get_node(1).is_stopped());
  for (const std::size_t id : {0, 1}) EXPECT_FALSE(has_stopped(cluster, id));
}

TEST(DamagedLogTest, FailedMonitorKeepsItsDiskWithoutAnIntactMajority) {
  NodeCluster cluster(3, [](NodeConfig& config) { config.consensus.cache_bytes = 0; });
  const std::size_t leader = fail_log_read(cluster, true);
  cluster.run_for(30s);
  EXPECT_FALSE(has_stopped(cluster, leader));
  EXPECT_EQ(cluster.get_node(leader).get_status().state(), "failed");
  EXPECT_TRUE(reports_damage(cluster, leader));
  cluster.write_keys(3);
}

}  // namespace
}  // namespace seqlink::monitor
