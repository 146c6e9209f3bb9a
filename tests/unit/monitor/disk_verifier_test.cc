// When a running monitor verifies its disk, and how it repairs each component.
#include <gtest/gtest-spi.h>

#include "monitor/offline/archive_commands.h"
#include "monitor/storage/encoding.h"
#include "unit/monitor/admin_commands.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;

constexpr DatabaseId kLogId{1};
constexpr DatabaseId kStoreId{2};

bool reports_damage(NodeCluster& cluster, std::size_t id) {
  return !cluster.get_node(id).get_status().disk_damage().empty();
}

void restart_with_damage(NodeCluster& cluster, std::size_t id) {
  cluster.get_disk(id).set_latent_damage(kStoreId, true);
  cluster.start_monitor(id);
}

// Afterwards the stores hold key1 to key300, and no log can rebuild one.
void write_past_retained_log(NodeCluster& cluster) {
  cluster.write_keys(300);
  cluster.run_for(6s);
}

// Until the monitor has found its damage, repaired it without a stop, and deleted the damaged database.
void wait_for_repair(NodeCluster& cluster, std::size_t id) {
  const DiskRepair& repair = cluster.get_node(id).get_disk_repair();
  const auto has_checkpoint = [&] {
    return require_value(Volume::read_owned_superblock(cluster.get_disk(id), std::nullopt)).has_checkpoint();
  };
  cluster.run_until([&] {
    return repair.has_found_damage() && !repair.is_unverified() && !reports_damage(cluster, id) &&
           require_value(cluster.get_disk(id).list_databases()).size() == (has_checkpoint() ? 3 : 2);
  });
  EXPECT_FALSE(cluster.get_node(id).is_stopped());
}

void verify_often(NodeConfig& config) { config.disk_verification_interval = 5s; }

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

TEST(DiskVerifierTest, DiskIsUnverifiedWhileItsVerificationsFail) {
  NodeCluster cluster(1, verify_often);
  cluster.run_for(1s);
  cluster.get_disk(0).set_open_denied(true);
  cluster.run_for(20s);
  EXPECT_TRUE(cluster.get_node(0).get_status().is_disk_unverified());
  EXPECT_FALSE(reports_damage(cluster, 0));
  cluster.get_disk(0).set_open_denied(false);
  cluster.run_for(6s);
  EXPECT_FALSE(cluster.get_node(0).get_status().is_disk_unverified());
}

TEST(StoreRepairTest, OneIntactStoreRepairsAllOthers) {
  for (const std::size_t monitor_count : {2, 3, 5}) {
    NodeCluster cluster(monitor_count, verify_often);
    write_past_retained_log(cluster);
    for (std::size_t id = 1; id < monitor_count; ++id) cluster.get_disk(id).set_latent_damage(kStoreId, true);
    for (std::size_t id = 1; id < monitor_count; ++id) wait_for_repair(cluster, id);
    cluster.wait_for_convergence();
  }
}

TEST(StoreRepairTest, MonitorThatTheQuorumNeedsKeepsCommittingDuringItsRepair) {
  NodeCluster cluster(3, verify_often);
  write_past_retained_log(cluster);
  const std::size_t follower = (cluster.wait_for_leader() + 1) % 3;
  cluster.stop_monitor((follower + 1) % 3);
  cluster.stalled_lanes = {{follower, Lane::stage}};
  cluster.get_disk(follower).set_latent_damage(kStoreId, true);
  cluster.run_until([&] { return cluster.get_node(follower).get_status().sync_total_keys() > 0; });
  cluster.write_keys(100);
  ASSERT_TRUE(reports_damage(cluster, follower));
  cluster.stalled_lanes.clear();
  wait_for_repair(cluster, follower);
  cluster.wait_for_convergence();
}

TEST(StoreRepairTest, OnlyMonitorRebuildsItsStoreFromAWholeLog) {
  NodeCluster cluster(1, verify_often);
  cluster.write_keys(3);
  cluster.get_disk(0).set_latent_damage(kStoreId, true);
  wait_for_repair(cluster, 0);
  EXPECT_EQ(cluster.execute_request(0, make_get(1, "key3")).entries_size(), 1);
}

TEST(StoreRepairTest, OnlyMonitorKeepsServingAndReportsTheDamageWhileItLasts) {
  NodeCluster cluster(1);
  cluster.get_disk(0).set_available_bytes(0);
  write_past_retained_log(cluster);
  restart_with_damage(cluster, 0);
  cluster.run_for(5s);
  const consensus::Position base = cluster.get_node(0).get_replica().get_status().base;
  cluster.write_keys(100);
  EXPECT_TRUE(reports_damage(cluster, 0));
  EXPECT_EQ(cluster.get_node(0).get_replica().get_status().base, base) << "the log may hold a damaged record";
  cluster.get_disk(0).set_latent_damage(kStoreId, false);
  cluster.run_for(61s);
  EXPECT_FALSE(reports_damage(cluster, 0));
}

TEST(StoreRepairTest, DamagedProviderRefusesTheTransferAndKeepsServing) {
  NodeCluster cluster(3, verify_often);
  write_past_retained_log(cluster);
  for (const std::size_t id : {0, 1, 2}) cluster.get_disk(id).set_latent_damage(kStoreId, true);
  cluster.run_for(10s);
  cluster.start_monitor(0, MemoryDiskImage{});
  cluster.run_for(10s);
  EXPECT_THAT(cluster.get_log(0), HasSubstr("refused: the monitor's store is damaged"));
  cluster.write_keys(3);
}

TEST(StoreRepairTest, LogsOfLostStoresCompleteTheStoreOfALaggingMonitor) {
  NodeCluster cluster;
  write_past_retained_log(cluster);
  cluster.stop_monitor(2);
  cluster.write_keys(3);
  for (const std::size_t id : {0, 1}) {
    MemoryDiskImage image = cluster.get_disk(id).get_durable_image();
    image.databases.at(kStoreId).is_unopenable = true;
    cluster.start_monitor(id, image);
    EXPECT_TRUE(cluster.get_node(id).get_disk_repair().is_store_behind_log());
  }
  cluster.start_monitor(2);
  for (const std::size_t id : {0, 1}) wait_for_repair(cluster, id);
  cluster.wait_for_convergence();
  EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(1, "key303")).entries_size(), 1);
}

// No cache, log or checkpoint holds key1, and no verification is due.
class DamagedRecordTest : public testing::Test {
 protected:
  explicit DamagedRecordTest(std::size_t monitor_count = 3) : cluster(monitor_count) {
    if (monitor_count == 1) cluster.get_disk(0).set_available_bytes(0);
    write_past_retained_log(cluster);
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

  void verify_repairs(std::initializer_list<std::size_t> ids) {
    for (const std::size_t id : ids) wait_for_repair(cluster, id);
    cluster.write_keys(3);
    cluster.wait_for_convergence();
  }

  NodeCluster cluster;
  std::size_t leader = 0;
  std::size_t follower = 0;
  std::size_t other_follower = 0;
};

TEST_F(DamagedRecordTest, ReadOnADamagedMajorityMovesToTheIntactMonitor) {
  for (const std::size_t id : {leader, follower}) damage_key(id);
  ASSERT_EQ(execute_at_leader(make_get(1, "key1")).code(), client::proto::STORE_ERROR);
  EXPECT_EQ(execute_with_retries(make_get(1, "key1")).entries_size(), 1);
  verify_repairs({leader});
}

TEST_F(DamagedRecordTest, ReadThatFailsEverywhereLeavesTheOtherKeysAvailable) {
  for (const std::size_t id : {0, 1, 2}) damage_key(id);
  ASSERT_EQ(execute_at_leader(make_get(1, "key1")).code(), client::proto::STORE_ERROR);
  EXPECT_EQ(execute_with_retries(make_get(1, "key1")).code(), client::proto::STORE_ERROR);
  EXPECT_EQ(execute_at_leader(make_get(2, "key2")).entries_size(), 1);
  for (const std::size_t id : {0, 1, 2}) EXPECT_FALSE(cluster.get_node(id).is_stopped());
}

TEST_F(DamagedRecordTest, MajorityThatCannotApplyAWriteKeepsReplicatingTheLog) {
  for (const std::size_t id : {follower, other_follower}) {
    damage_key(id);
    cluster.stalled_lanes.emplace(id, Lane::stage);
  }
  EXPECT_TRUE(execute_at_leader(make_write(1, "key1", "new")).is_applied());
  cluster.write_keys(300);
  EXPECT_THAT(cluster.get_node(follower).get_status().wait_reason(), HasSubstr("applies no entry"));
  cluster.stalled_lanes.clear();
  cluster.start_monitor(follower);
  verify_repairs({follower, other_follower});
}

TEST_F(DamagedRecordTest, ProvidersThatMeetUnknownDamageKeepServing) {
  for (const std::size_t id : {leader, follower}) damage_key(id);
  cluster.start_monitor(other_follower, MemoryDiskImage{});
  cluster.run_for(30s);
  for (const std::size_t id : {0, 1, 2}) EXPECT_FALSE(cluster.get_node(id).is_stopped());
  cluster.write_keys(3);
}

TEST_F(DamagedRecordTest, LeaderAndFollowerThatCannotApplyAWriteAnswerAndAreRepaired) {
  for (const std::size_t id : {leader, follower}) damage_key(id);
  cluster.submit_request(leader, make_write(1, "key1", "new"));
  cluster.submit_request(leader, make_write(1, "later", "value", 'b'));
  for (int count = 0; count < 2; ++count) cluster.wait_for_response();
  EXPECT_EQ(execute_with_retries(make_get(2, "key1")).entries().at(0).value(), "new");
  verify_repairs({leader, follower});
}

TEST_F(DamagedRecordTest, MonitorThatCouldNotApplyAWriteCatchesUpBehindATrimmedLog) {
  for (const std::size_t id : {follower, other_follower}) damage_key(id);
  cluster.stalled_lanes = {{follower, Lane::stage}};
  EXPECT_TRUE(execute_at_leader(make_write(1, "key1", "new")).is_applied());
  cluster.run_for(5s);
  cluster.filter_packet = [&](const auto& packet) {
    return packet.sender != follower && packet.recipient != follower;
  };
  cluster.run_for(5s);
  write_past_retained_log(cluster);
  cluster.filter_packet = nullptr;
  cluster.stalled_lanes.clear();
  verify_repairs({follower, other_follower});
}

TEST_F(DamagedRecordTest, StoreFromAheadOfTheLogBecomesTheSourceOfARecovery) {
  cluster.filter_packet = [&](const auto& packet) {
    return std::minmax(packet.sender, packet.recipient) != std::minmax(leader, follower);
  };
  cluster.write_keys(3);
  cluster.get_disk(follower).set_latent_damage(kStoreId, true);
  cluster.start_monitor(follower);
  cluster.run_until([&] { return cluster.get_node(follower).get_counters().sync_count > 0; });
  const Node& node = cluster.get_node(follower);
  ASSERT_EQ(node.get_replica().get_status().last_position, node.get_store_state().applied);

  cluster.filter_packet = nullptr;
  for (const std::size_t id : {leader, other_follower}) cluster.start_monitor(id, MemoryDiskImage{});
  cluster.run_for(3s);
  force_recovery(cluster, {0, 1, 2});
  cluster.wait_for_convergence();
  EXPECT_EQ(execute_with_retries(make_get(1, "key303")).entries_size(), 1);
}

TEST_F(DamagedRecordTest, StoreOfAnEndedHistoryIsNotInstalled) {
  cluster.filter_packet = [&](const auto& packet) {
    return packet.recipient != follower || !packet.has_kind(PeerMessageKind::consensus);
  };
  cluster.write_keys(3);
  cluster.get_disk(follower).set_latent_damage(kStoreId, true);
  cluster.start_monitor(follower);
  // The rest of the copy waits in Lane::apply, until the recovery has given up the three writes.
  cluster.stalled_lanes = {{follower, Lane::apply}};
  cluster.run_until([&] { return cluster.get_log(follower).find("switching stores") != std::string::npos; });
  cluster.filter_packet = nullptr;
  for (const std::size_t id : {leader, other_follower}) cluster.start_monitor(id, MemoryDiskImage{});
  cluster.run_for(3s);
  force_recovery(cluster, {0, 1, 2});
  cluster.run_for(3s);
  cluster.stalled_lanes.clear();
  cluster.run_for(3s);
  EXPECT_THAT(cluster.get_log(follower), HasSubstr("the log cannot continue from it"));
  EXPECT_EQ(cluster.get_node(follower).get_counters().sync_count, 0);
}

TEST_F(DamagedRecordTest, LastStoreReportsAnUnreadableRecordBeforeARecoveryNeedsIt) {
  for (const std::size_t id : {leader, other_follower}) cluster.start_monitor(id, MemoryDiskImage{});
  damage_key(follower);
  cluster.start_monitor(follower);
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.get_node(follower).get_status().has_unreadable_record());
}

TEST_F(DamagedRecordTest, LastStoreIsUnverifiedUntilItReportsAnUnreadableRecord) {
  for (const std::size_t id : {leader, other_follower}) cluster.start_monitor(id, MemoryDiskImage{});
  damage_key(follower);
  cluster.start_monitor(follower);
  const DiskRepair& repair = cluster.get_node(follower).get_disk_repair();
  cluster.run_until([&] { return !repair.is_unverified(); });
  EXPECT_TRUE(repair.has_unreadable_record());
}

TEST_F(DamagedRecordTest, LastStoreReportsDamageThatFollowsItsPeriodicVerification) {
  damage_key(follower);
  for (const std::size_t id : {leader, other_follower}) cluster.start_monitor(id, MemoryDiskImage{});
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.get_node(follower).get_status().has_unreadable_record());
}

TEST_F(DamagedRecordTest, KnownIssueLastStoreReportsDamageThatFollowsItsVerification) {
  for (const std::size_t id : {leader, other_follower}) cluster.start_monitor(id, MemoryDiskImage{});
  cluster.run_for(3s);
  damage_key(follower);
  cluster.run_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster.get_node(follower).get_status().has_unreadable_record()),
                          "has_unreadable_record");
}

TEST_F(DamagedRecordTest, ReinstateWorksOnOneMonitorAtATime) {
  for (const std::size_t id : {0, 1, 2}) damage_key(id);
  cluster.submit_request(leader, make_write(1, "key1", "new"));
  cluster.wait_for_response();
  for (const std::size_t id : {0, 1, 2}) {
    cluster.stop_monitor(id);
    require_value(reinstate_disk(cluster.get_disk(id)));
    cluster.start_monitor(id);
    cluster.run_for(5s);
    ASSERT_TRUE(cluster.get_node(id).get_status().is_disk_abstaining());
  }
  force_recovery(cluster, {0, 1, 2});
  EXPECT_EQ(execute_with_retries(make_get(1, "key2")).entries_size(), 1);
}

TEST_F(DamagedRecordTest, ReinstatedMonitorRejoinsIfAPeerHasAppliedTheDroppedEntry) {
  damage_key(follower);
  cluster.stalled_lanes = {{follower, Lane::stage}};
  ASSERT_TRUE(execute_at_leader(make_write(1, "key1", "new")).is_applied());
  cluster.run_for(1s);
  cluster.stop_monitor(follower);
  cluster.stalled_lanes.clear();
  require_value(reinstate_disk(cluster.get_disk(follower)));
  cluster.start_monitor(follower);
  cluster.wait_for_convergence();
}

TEST_F(DamagedRecordTest, ReinstateCallsADiskCompleteUnlessAStartNeedsItsDamagedRecord) {
  damage_key(0);
  cluster.stop_monitor(0);
  EXPECT_EQ(get_error_code(reinstate_disk(cluster.get_disk(0))), ErrorCode::not_found);
  const MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
  const auto policy = image.databases.at(kStoreId).records.lower_bound(make_store_key(Family::access, ""));
  cluster.get_disk(0).damage_record(kStoreId, policy->first);
  EXPECT_EQ(get_error_code(reinstate_disk(cluster.get_disk(0))), ErrorCode::corrupt_data);
}

TEST_F(DamagedRecordTest, ReinstateKeepsAStoreWithADamagedMap) {
  const MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
  cluster.stop_monitor(0);
  const std::string key = make_store_key(Family::map, "damaged");
  MemoryDiskImage damaged = image;
  damaged.databases.at(kStoreId).records[key] = "";
  damaged.databases.at(kStoreId).damaged_keys.insert(key);
  MemoryDisk disk(damaged);
  EXPECT_EQ(get_error_code(reinstate_disk(disk)), ErrorCode::corrupt_data);
  EXPECT_EQ(disk.get_durable_image().superblock, image.superblock);
}

TEST(StoreRepairTest, RepairedLeaderEndsItsPendingRequestsAndConfirmsLaterWrites) {
  NodeCluster cluster(1, [](NodeConfig& config) { config.consensus.retained_log_bytes = 1 << 20; });
  cluster.write_keys(3);
  require_value(cluster.get_node(0).finish_writes());
  cluster.start_monitor(0);
  cluster.wait_for_convergence();
  cluster.run_for(1s);
  client::proto::Request watch;
  watch.set_request_number(7);
  watch.mutable_watch()->set_after_version(cluster.get_node(0).get_store_state().get_version());
  watch.mutable_watch()->set_max_wait_ms(5000);
  cluster.submit_request(0, watch, "admin.0#2");
  cluster.run_for(10ms);
  cluster.get_disk(0).damage_record(kStoreId, make_store_key(Family::key_value, "key1"));
  cluster.submit_request(0, make_write(1, "key1", "new"));
  // An answer to the watch with code OK and no entry would skip the change.
  for (int count = 0; count < 2; ++count) ASSERT_NE(cluster.wait_for_response().code(), client::proto::OK);
  wait_for_repair(cluster, 0);
  cluster.write_keys(3);
  EXPECT_EQ(cluster.execute_request(0, watch).entries().at(0).key(), "key1");
}

TEST(StoreRepairTest, DiskWithoutSuperblocksPrefersTheIntactOneOfTwoEqualStores) {
  NodeCluster cluster(1);
  cluster.write_keys(3);
  require_value(cluster.get_node(0).finish_writes());
  MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
  image.databases[kStoreId.get_next()] = image.databases.at(kStoreId);
  image.superblock = image.superblock_copy = std::nullopt;
  for (const DatabaseId damaged_id : {kStoreId, kStoreId.get_next()}) {
    MemoryDisk disk(image);
    disk.damage_record(damaged_id, make_store_key(Family::key_value, "key1"));
    const auto volume = Volume::open(disk, DiskOwner{kClusterId, "monitor.0"}, OpenMode::read_write);
    ASSERT_TRUE(volume);
    EXPECT_NE((*volume)->get_superblock().store_database(), damaged_id.value);
  }
}

TEST(StoreRepairTest, InterruptedRepairsLeaveNoCopiesBehind) {
  NodeCluster cluster(3, [](NodeConfig& config) { config.consensus.retained_log_bytes = 1 << 20; });
  cluster.write_keys(5);
  require_value(cluster.get_node(0).finish_writes());
  cluster.write_keys(5);
  cluster.stop_monitor(0);
  MemoryDisk& disk = cluster.get_disk(0);
  disk.damage_record(kLogId, encode_integer(std::uint64_t{2}));
  std::size_t write_count = 0;
  for (bool is_repaired = false; !is_repaired; disk.crash()) {
    disk.limit_write_count(++write_count);
    is_repaired = Volume::open(disk, std::nullopt, OpenMode::read_write).has_value();
    ASSERT_LE(require_value(disk.list_databases()).size(), 3);
  }
  EXPECT_GT(write_count, 2);
}

TEST(StoreRepairTest, DamageEndsWhenASyncReplacesTheStore) {
  NodeCluster cluster;
  write_past_retained_log(cluster);
  cluster.stop_monitor(0);
  cluster.run_for(10s);
  write_past_retained_log(cluster);
  restart_with_damage(cluster, 0);
  wait_for_repair(cluster, 0);
  cluster.wait_for_convergence();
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

TEST_F(OnlyMonitorDamageTest, WriteThatFirstMeetsTheDamageLeavesTheOtherKeysAvailable) {
  damage_key(0);
  EXPECT_EQ(execute_at_leader(make_write(1, "key1", "new")).code(), client::proto::STORE_ERROR);
  EXPECT_TRUE(execute_at_leader(make_write(2, "key2", "new")).is_applied());
}

TEST_F(DamagedRecordTest, KnownIssueWriteThatFirstMeetsTheDamageOfAllLeavesTheOtherKeysAvailable) {
  for (const std::size_t id : {0, 1, 2}) damage_key(id);
  cluster.submit_request(leader, make_write(1, "key1", "new"));
  cluster.run_for(30s);
  ASSERT_FALSE(cluster.get_node(0).is_stopped());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster.get_node(0).get_status().wait_reason(), ""), "applies no entry");
}

TEST(StoreRepairTest, OnlyMonitorKeepsTheEntryOfADamagedRecordInItsLog) {
  for (const std::uint64_t available_bytes : {std::uint64_t{0}, UINT64_MAX}) {
    NodeCluster cluster(1);
    cluster.get_disk(0).set_available_bytes(available_bytes);
    cluster.write_keys(1);
    require_value(cluster.get_node(0).finish_writes());
    cluster.get_disk(0).damage_record(kStoreId, make_store_key(Family::key_value, "key1"));
    write_past_retained_log(cluster);
    cluster.execute_request(0, make_get(1, "key1"));
    cluster.run_for(30s);
    EXPECT_EQ(cluster.execute_request(0, make_get(2, "key1")).entries_size(), 1);
    EXPECT_GT(cluster.get_node(0).get_status().log_base_index(), 0U);
  }
}

TEST_F(DamagedRecordTest, KnownIssueMonitorWithAnUnconfirmedWriteRejoinsAfterARecovery) {
  cluster.filter_packet = [](const auto&) { return false; };
  cluster.submit_request(leader, make_write(1, "unconfirmed", "value"));
  ASSERT_EQ(cluster.wait_for_response().code(), client::proto::OUTCOME_UNKNOWN);
  cluster.stop_monitor(leader);
  cluster.filter_packet = nullptr;
  cluster.start_monitor(other_follower, MemoryDiskImage{});
  cluster.run_for(3s);
  force_recovery(cluster, {follower, other_follower});
  cluster.wait_for_convergence();
  cluster.start_monitor(leader);
  cluster.run_for(10s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster.get_node(leader).get_status().state(), "follower"), "failed");
}

class RivalRecoveryTest : public testing::Test {
 protected:
  RivalRecoveryTest() { cluster.stop_monitor(0); }

  void recover_beside_empty_disk(std::size_t source_id, std::uint64_t number) {
    cluster.stop_monitor(1 - source_id);
    cluster.start_monitor(source_id);
    cluster.start_monitor(2, MemoryDiskImage{});
    cluster.run_for(3s);
    force_recovery(cluster, {source_id, 2}, number);
    cluster.run_for(3s);
  }

  // Only monitor.1 learns these generations of monitor.2. It then misses a recovery, and returns.
  void run_rival_recoveries() {
    for (const std::uint64_t number : {1, 2}) recover_beside_empty_disk(1, number);
    cluster.filter_packet = nullptr;
    recover_beside_empty_disk(0, 3);
    cluster.wait_for_convergence();
    cluster.start_monitor(1);
    cluster.run_for(3s);
  }

  NodeCluster cluster;
};

TEST_F(RivalRecoveryTest, MonitorOfAnEarlierRecoveryFencesNoMemberOfALaterOne) {
  run_rival_recoveries();
  ASSERT_FALSE(cluster.get_node(2).is_stopped());
  EXPECT_EQ(cluster.get_node(1).get_status().state(), "failed");
  EXPECT_TRUE(cluster.execute_request(cluster.wait_for_leader(), make_write(1, "key", "value")).is_applied());
}

TEST_F(RivalRecoveryTest, KnownIssueMonitorOfARecoveryWithoutALeaderFencesNoMemberOfALaterOne) {
  cluster.filter_packet = [](const NodeCluster::Packet& packet) {
    return !packet.has_kind(PeerMessageKind::consensus) ||
           require_value(consensus::decode_message(packet.message.payload)).type !=
               consensus::MessageType::pre_vote;
  };
  run_rival_recoveries();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cluster.get_node(2).is_stopped()), "is_stopped");
}

TEST_F(OnlyMonitorDamageTest, ReinstateGivesUpOnlyTheWriteThatCannotBeApplied) {
  ASSERT_TRUE(execute_at_leader(make_write(1, "key2", "confirmed")).is_applied());
  // The damage appears between the write's trial and its apply.
  cluster.stalled_lanes = {{0, Lane::log}};
  cluster.submit_request(0, make_write(2, "key1", "new"));
  cluster.run_for(100ms);
  damage_key(0);
  cluster.stalled_lanes.clear();
  cluster.run_for(1s);
  cluster.stop_monitor(0);
  require_value(reinstate_disk(cluster.get_disk(0)));
  cluster.start_monitor(0);
  EXPECT_EQ(execute_with_retries(make_get(3, "key2")).entries(0).value(), "confirmed");
  EXPECT_EQ(execute_at_leader(make_write(2, "key1", "new")).code(), client::proto::STORE_ERROR);
}

TEST(DamagedLogTest, RunningMonitorsTrimTheirDamagedLogs) {
  for (const std::size_t monitor_count : {1, 3}) {
    NodeCluster cluster(monitor_count, verify_often);
    cluster.write_keys(5);
    for (std::size_t id = 0; id < monitor_count; ++id) cluster.get_disk(id).corrupt_database(kLogId);
    for (std::size_t id = 0; id < monitor_count; ++id) wait_for_repair(cluster, id);
    for (std::size_t id = 0; id < monitor_count; ++id) cluster.start_monitor(id);
    EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(1, "key5")).entries_size(), 1);
  }
}

TEST(DamagedLogTest, WatchThatMeetsADamagedEntryDoesNotMarkTheStore) {
  NodeCluster cluster(1, [](NodeConfig& config) {
    config.consensus.retained_log_bytes = 1 << 20;
    config.watches.recent_key_bytes = 0;
  });
  cluster.write_keys(1);
  client::proto::Request watch;
  watch.mutable_watch()->set_after_version(cluster.get_node(0).get_store_state().get_version());
  cluster.write_keys(3);
  cluster.get_disk(0).damage_record(kLogId, encode_integer(watch.watch().after_version() + 1));
  cluster.stalled_lanes = {{0, Lane::address_check}};
  ASSERT_EQ(cluster.execute_request(0, watch).code(), client::proto::STORE_ERROR);
  EXPECT_FALSE(cluster.get_node(0).get_disk_repair().is_store_damaged());
  cluster.stalled_lanes.clear();
  wait_for_repair(cluster, 0);
}

TEST(DamagedLogTest, MonitorThatCannotReadItsLogSavesItsStoreBeforeItStops) {
  NodeCluster cluster(3, [](NodeConfig& config) { config.consensus.cache_bytes = 0; });
  cluster.write_keys(5);
  cluster.run_for(1s);
  for (const std::size_t id : {0, 1})
    cluster.get_disk(id).damage_record(kLogId, encode_integer(std::uint64_t{3}));
  cluster.start_monitor(2, MemoryDiskImage{});
  int restart_count = 0;
  cluster.run_until([&] {
    for (const std::size_t id : {0, 1}) {
      if (!cluster.get_node(id).get_failure()) continue;
      cluster.start_monitor(id);
      ++restart_count;
    }
    return cluster.get_node(2).get_replica().get_status().leader.has_value();
  });
  EXPECT_GT(restart_count, 0);
  EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(1, "key5")).entries_size(), 1);
}

TEST(DamagedLogTest, MajorityThatRestartsOnDamagedLogsKeepsItsStores) {
  NodeCluster cluster;
  cluster.write_keys(5);
  cluster.run_for(1s);
  for (const std::size_t id : {0, 1}) {
    require_value(cluster.get_node(id).finish_writes());
    cluster.get_disk(id).corrupt_database(kLogId);
    cluster.start_monitor(id);
  }
  EXPECT_TRUE(cluster.get_node(1).get_status().is_disk_initialized());
  EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(1, "key5")).entries_size(), 1);
}

TEST(DamagedLogTest, LogsWithDifferentHolesCompleteEachOther) {
  NodeCluster cluster(3, [](NodeConfig& config) { config.consensus.retained_log_bytes = 1 << 20; });
  cluster.write_keys(30);
  cluster.run_for(1s);
  for (const std::size_t id : {0, 1, 2}) {
    cluster.get_disk(id).damage_record(kLogId, encode_integer(15 + 5 * id));
    cluster.start_monitor(id);
    EXPECT_TRUE(cluster.get_node(id).get_disk_repair().is_store_behind_log());
  }
  for (const std::size_t id : {0, 1, 2}) wait_for_repair(cluster, id);
  cluster.wait_for_convergence();
  EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(1, "key30")).entries_size(), 1);
}

// The intact store needs one entry, which only the logs beside the damaged stores hold.
TEST(DamagedLogTest, OnlyIntactStoreTakesItsMissingEntryFromAPeer) {
  NodeCluster cluster(3, verify_often);
  write_past_retained_log(cluster);
  cluster.stalled_lanes = {{0, Lane::maintenance}};
  cluster.write_keys(2);
  cluster.run_for(1s);
  cluster.get_disk(0).damage_record(
      kLogId, encode_integer(cluster.get_node(0).get_store_state().applied.index.value));
  for (const std::size_t id : {1, 2}) cluster.get_disk(id).set_latent_damage(kStoreId, true);
  cluster.start_monitor(0);
  cluster.stalled_lanes.clear();
  cluster.run_for(30s);
  EXPECT_FALSE(reports_damage(cluster, 0));
  for (const std::size_t id : {0, 1, 2}) wait_for_repair(cluster, id);
  EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(1, "key302")).entries_size(), 1);
}

// One monitor is cut off while the others write, and both of their stores are then damaged. Only one of their
// logs still has the entries that it has missed. Returns whether the other monitor's store gets repaired.
bool is_repaired_from_lagging_store(bool does_leader_have_entries) {
  NodeCluster cluster(3, verify_often);
  write_past_retained_log(cluster);
  const std::size_t first_leader = cluster.wait_for_leader();
  const std::size_t intact_id = (first_leader + 1) % 3;
  const std::size_t leader = (first_leader + 2) % 3;  // The first one resigns because of its damage.
  const std::size_t long_log_id = does_leader_have_entries ? leader : first_leader;
  const std::size_t short_log_id = does_leader_have_entries ? first_leader : leader;
  cluster.filter_packet = [&](const NodeCluster::Packet& packet) {
    return packet.sender != intact_id && packet.recipient != intact_id;
  };
  cluster.stalled_lanes = {{long_log_id, Lane::maintenance}};  // Without a flush, it trims nothing.
  write_past_retained_log(cluster);
  for (const std::size_t id : {first_leader, leader}) cluster.get_disk(id).set_latent_damage(kStoreId, true);
  cluster.run_until([&] { return reports_damage(cluster, first_leader) && reports_damage(cluster, leader); });
  cluster.run_for(10s);
  EXPECT_EQ(cluster.wait_for_leader(), leader);
  const std::uint64_t last_index = cluster.get_node(intact_id).get_replica().get_metadata().last_index.value;
  EXPECT_LE(cluster.get_node(long_log_id).get_status().log_base_index(), last_index);
  EXPECT_GT(cluster.get_node(short_log_id).get_status().log_base_index(), last_index);
  cluster.filter_packet = nullptr;
  cluster.run_for(60s);
  return !reports_damage(cluster, short_log_id);
}

TEST(DamagedLogTest, OnlyIntactStoreCatchesUpFromTheLogOfADamagedLeader) {
  EXPECT_TRUE(is_repaired_from_lagging_store(/*does_leader_have_entries=*/true));
}

// See journal/bug-838-only-intact-store-lacks-an-entry.md.
TEST(DamagedLogKnownIssueTest, OnlyIntactStoreCatchesUpFromAThirdLog) {
  const bool is_repaired = is_repaired_from_lagging_store(/*does_leader_have_entries=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_repaired), "is_repaired");
}

}  // namespace
}  // namespace seqlink::monitor
