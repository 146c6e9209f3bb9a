// The checkpoint from which the only monitor rebuilds its store after its log was trimmed.
#include <gtest/gtest-spi.h>

#include "unit/monitor/admin_commands.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;

class CheckpointTest : public testing::Test {
 protected:
  explicit CheckpointTest(std::size_t monitor_count = 1)
      : cluster(monitor_count, [](NodeConfig& config) { config.disk_verification_interval = 60s; }) {}

  proto::Superblock read_superblock() {
    return require_value(Volume::read_owned_superblock(cluster.get_disk(0), std::nullopt));
  }
  DatabaseId get_store_id() { return {read_superblock().store_database()}; }
  DatabaseId get_checkpoint_id() { return {read_superblock().checkpoint().database()}; }
  std::size_t count_databases() { return require_value(cluster.get_disk(0).list_databases()).size(); }
  client::proto::MonitorStatus get_status() { return cluster.get_node(0).get_status(); }

  // Writes the next 300 keys, of which the log keeps only the last few.
  void write_past_retained_log() {
    const std::uint64_t base_index = get_status().log_base_index();
    cluster.write_keys(300);
    cluster.run_for(6s);
    ASSERT_GT(get_status().log_base_index(), base_index + 100);
    require_value(cluster.get_node(0).finish_writes());
  }

  void damage_key(DatabaseId id, const std::string& key) {
    cluster.get_disk(0).damage_record(id, make_store_key(Family::key_value, key));
  }

  void verify_repair(const std::string& key) {
    cluster.run_for(90s);
    EXPECT_TRUE(cluster.get_node(0).get_disk_repair().has_found_damage());
    EXPECT_EQ(get_status().disk_damage(), "");
    EXPECT_EQ(cluster.execute_request(0, make_get(1, key)).entries_size(), 1);
    EXPECT_EQ(count_databases(), 3);
    cluster.wait_for_convergence();
  }

  NodeCluster cluster;
};

TEST_F(CheckpointTest, RepairsARecordWhetherOrNotTheLogHoldsIt) {
  write_past_retained_log();
  for (const char* key : {"key300", "key1"}) {
    damage_key(get_store_id(), key);
    verify_repair(key);
  }
}

TEST_F(CheckpointTest, ReplacesAStoreThatDoesNotOpen) {
  write_past_retained_log();
  cluster.write_keys(1);
  MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
  image.databases.at(get_store_id()).is_unopenable = true;
  cluster.stalled_lanes = {{0, Lane::stage}};
  cluster.start_monitor(0, image);
  cluster.run_for(3s);
  EXPECT_GT(get_status().sync_total_keys(), 0) << "`seqlink status` would advise `reinstate`";
  cluster.stalled_lanes.clear();
  verify_repair("key301");
}

TEST_F(CheckpointTest, RecoveryContinuesFromItIfTheStoreAndTheLogAreDamaged) {
  write_past_retained_log();
  cluster.write_keys(2);
  const DatabaseId store_id = get_store_id();
  const DatabaseId log_id{read_superblock().log_database()};
  MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
  image.databases.at(store_id).is_unopenable = true;
  MemoryDiskImage::Contents& log = image.databases.at(log_id);
  log.damaged_keys.insert(log.records.rbegin()->first);
  cluster.start_monitor(0, image);
  cluster.run_for(3s);
  ASSERT_TRUE(get_status().is_disk_abstaining());
  force_recovery(cluster, {0});
  cluster.run_for(3s);
  for (const char* key : {"key1", "key301"})
    EXPECT_EQ(cluster.execute_request(0, make_get(1, key)).entries_size(), 1);
  EXPECT_TRUE(cluster.get_disk(0).get_durable_image().databases.contains(store_id));
}

TEST_F(CheckpointTest, ChangeOfAccessThatFirstMeetsTheDamageIsApplied) {
  write_past_retained_log();
  const MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
  const auto& records = image.databases.at(get_store_id()).records;
  cluster.get_disk(0).damage_record(get_store_id(),
                                    records.lower_bound(make_store_key(Family::access, ""))->first);
  const std::string key_fingerprint(64, 'a');
  client::proto::Request revocation = make_write(1, "key", "value");
  revocation.mutable_change_access()->mutable_revoke_certificate()->set_key_fingerprint(key_fingerprint);
  cluster.execute_request(0, revocation);
  verify_repair("key1");
  EXPECT_TRUE(cluster.get_node(0).get_revoked_keys().contains(key_fingerprint));
}

TEST_F(CheckpointTest, DamagedCheckpointIsWrittenAgain) {
  write_past_retained_log();
  damage_key(get_checkpoint_id(), "key1");
  verify_repair("key1");
  damage_key(get_store_id(), "key1");
  verify_repair("key1");
}

TEST_F(CheckpointTest, StoreWhoseCopyHasMetDamageGetsItsNextCheckpointInTime) {
  write_past_retained_log();
  for (const char* key : {"key1", "key2"}) {
    damage_key(get_store_id(), key);
    write_past_retained_log();
  }
  verify_repair("key2");
}

TEST_F(CheckpointTest, DamageOfBothCopiesLeavesTheOtherKeysAvailable) {
  write_past_retained_log();
  const DatabaseId checkpoint_id = get_checkpoint_id();
  for (const DatabaseId id : {get_store_id(), checkpoint_id}) damage_key(id, "key1");
  ASSERT_EQ(cluster.execute_request(0, make_get(1, "key1")).code(), client::proto::STORE_ERROR);
  cluster.run_for(5s);
  EXPECT_EQ(cluster.execute_request(0, make_write(1, "key1", "new")).code(), client::proto::STORE_ERROR);
  cluster.write_keys(300);
  EXPECT_EQ(get_checkpoint_id(), checkpoint_id);
}

TEST_F(CheckpointTest, LogIsKeptWhileTheNextCheckpointIsWritten) {
  write_past_retained_log();
  cluster.stalled_lanes = {{0, Lane::stage}};
  cluster.write_keys(100);
  cluster.run_for(6s);
  require_value(cluster.get_node(0).finish_writes());
  damage_key(get_store_id(), "key301");
  cluster.start_monitor(0);
  cluster.stalled_lanes.clear();
  verify_repair("key301");
}

TEST_F(CheckpointTest, ShortageOfSpaceEndsTheCheckpointsUntilSpaceIsFreed) {
  write_past_retained_log();
  cluster.get_disk(0).set_available_bytes(0);
  write_past_retained_log();
  EXPECT_EQ(count_databases(), 2);
  EXPECT_THAT(cluster.get_log(0), HasSubstr("writing a checkpoint failed"));
  cluster.get_disk(0).set_available_bytes(UINT64_MAX);
  cluster.run_for(61s);
  damage_key(get_store_id(), "key1");
  verify_repair("key1");
}

TEST_F(CheckpointTest, ShortageOfSpaceEndsTheCheckpointBeforeTheNextIsDueAndKeepsNoLog) {
  write_past_retained_log();
  cluster.stalled_lanes = {{0, Lane::address_check}};  // No verification ends.
  cluster.get_disk(0).set_available_bytes(0);
  cluster.run_for(1s);
  EXPECT_EQ(count_databases(), 2);
  write_past_retained_log();
}

TEST_F(CheckpointTest, StartOnAFullDiskDeletesTheCheckpointUnlessItIsNeeded) {
  write_past_retained_log();
  for (const bool is_store_damaged : {false, true}) {
    MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
    image.databases.at(get_store_id()).is_unopenable = is_store_damaged;
    MemoryDisk disk(image);
    disk.set_available_bytes(0);
    require_value(Volume::open(disk, std::nullopt, OpenMode::read_write));
    EXPECT_EQ(disk.get_durable_image().databases.contains(get_checkpoint_id()), is_store_damaged);
  }
}

TEST_F(CheckpointTest, StartOnAFullDiskKeepsTheCheckpointOfAStoreWithADamagedRecord) {
  write_past_retained_log();
  damage_key(get_store_id(), "key1");
  cluster.get_disk(0).set_available_bytes(0);
  cluster.stalled_lanes = {{0, Lane::address_check}};  // The verification ends late.
  cluster.start_monitor(0);
  cluster.run_for(3s);
  cluster.stalled_lanes.clear();
  cluster.run_for(3s);
  EXPECT_THAT(get_status().disk_damage(), HasSubstr("free more space"));
  cluster.get_disk(0).set_available_bytes(UINT64_MAX);
  verify_repair("key1");
}

TEST_F(CheckpointTest, WriteOfADamagedRecordIsRefusedUntilTheRebuildHasSpace) {
  write_past_retained_log();
  cluster.get_disk(0).set_available_bytes(cluster.get_node(0).get_store_state().digest.byte_count);
  cluster.run_for(1s);
  damage_key(get_store_id(), "key1");
  EXPECT_EQ(cluster.execute_request(0, make_write(1, "key1", "new")).code(), client::proto::STORE_ERROR);
  cluster.write_keys(3);
  cluster.get_disk(0).set_available_bytes(UINT64_MAX);
  verify_repair("key1");
}

TEST_F(CheckpointTest, RebuildNeedsSpaceForTheOverwrittenValuesOfTheLog) {
  write_past_retained_log();
  cluster.stalled_lanes = {{0, Lane::stage}};
  const std::uint64_t store_bytes = cluster.get_node(0).get_store_state().digest.byte_count;
  for (std::uint64_t number = 1; number <= 20; ++number)
    cluster.execute_request(0, make_write(number, "key2", std::string(store_bytes / 10, 'v')));
  for (const std::uint64_t factor : {2, 8}) {
    cluster.get_disk(0).set_available_bytes(factor * store_bytes);
    cluster.run_for(1s);
    EXPECT_EQ(cluster.get_node(0).get_disk_repair().can_rebuild_store(), factor == 8);
  }
}

TEST_F(CheckpointTest, CrashAtAnyStepLeavesAStoreThatCanBeRebuilt) {
  write_past_retained_log();
  const DatabaseId checkpoint_id = get_checkpoint_id();
  int step_limit = 0;
  for (bool is_replaced = false; !is_replaced; ++step_limit) {
    cluster.stalled_lanes = {{0, Lane::stage}};
    if (step_limit == 0) cluster.write_keys(100);
    cluster.run_for(3s);
    cluster.stalled_lanes.clear();
    for (int count = 0; count < step_limit; ++count) cluster.run_step();
    is_replaced = get_checkpoint_id() != checkpoint_id;
    cluster.start_monitor(0);
    ASSERT_EQ(count_databases(), 3);
    ASSERT_LE(get_status().log_base_index(), read_superblock().checkpoint().index());
  }
  EXPECT_GT(step_limit, 3);
  damage_key(get_store_id(), "key1");
  verify_repair("key1");
}

TEST_F(CheckpointTest, KnownIssueRecordIsRepairedWithoutSpaceForASecondCopy) {
  cluster.get_disk(0).set_available_bytes(0);
  write_past_retained_log();
  damage_key(get_store_id(), "key1");
  cluster.run_for(90s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster.execute_request(0, make_get(1, "key1")).entries_size(), 1),
                          "entries_size");
}

// A change of access has no trial, so its entry commits and cannot be applied.
TEST_F(CheckpointTest, KnownIssueChangeThatMeetsDamageWithoutSpaceForARebuildLeavesTheKeysAvailable) {
  write_past_retained_log();
  cluster.get_disk(0).set_available_bytes(cluster.get_node(0).get_store_state().digest.byte_count);
  cluster.run_for(1s);
  ASSERT_EQ(count_databases(), 3);
  const MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
  const auto& records = image.databases.at(get_store_id()).records;
  cluster.get_disk(0).damage_record(get_store_id(),
                                    records.lower_bound(make_store_key(Family::access, ""))->first);
  client::proto::Request revocation = make_write(1, "key", "value");
  revocation.mutable_change_access()->mutable_revoke_certificate()->set_key_fingerprint(std::string(64, 'a'));
  cluster.submit_request(0, revocation);
  cluster.run_for(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_status().wait_reason(), ""), "applies no entry");
}

class MemberCountCheckpointTest : public CheckpointTest {
 protected:
  MemberCountCheckpointTest() : CheckpointTest(2) {}
};

TEST_F(MemberCountCheckpointTest, OnlyAClusterOfOneVoterHasACheckpoint) {
  write_past_retained_log();
  EXPECT_EQ(count_databases(), 2);
  cluster.run_until([&] {
    if (cluster.get_node(1).is_leader()) cluster.start_monitor(1);
    return cluster.get_node(0).is_leader();
  });
  cluster.run_for(1s);
  change_member(cluster, 0, client::proto::MembershipRequest::REMOVE, 1);
  EXPECT_EQ(count_databases(), 3);
  cluster.stop_monitor(1);
  change_member(cluster, 0, client::proto::MembershipRequest::ADD, 1);
  damage_key(get_store_id(), "key1");
  verify_repair("key1");
  cluster.start_monitor(1, MemoryDiskImage{});
  cluster.run_for(30s);
  EXPECT_EQ(count_databases(), 2);
}

}  // namespace
}  // namespace seqlink::monitor
