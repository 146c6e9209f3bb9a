// The last intact copy of a record, when a cluster shrinks to one voter and on that voter's disk.
#include <gmock/gmock.h>

#include "monitor/offline/archive_commands.h"
#include "monitor/storage/encoding.h"
#include "unit/monitor/admin_commands.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;

client::proto::Request make_removal(std::size_t id) {
  client::proto::MembershipRequest removal;
  removal.set_operation(client::proto::MembershipRequest::REMOVE);
  removal.set_name(NodeCluster::get_name(id));
  client::proto::Request request;
  request.set_membership(removal.SerializeAsString());
  return request;
}

class LastCopyTest : public testing::Test {
 protected:
  // The log then keeps only the last few of the keys.
  explicit LastCopyTest(std::size_t monitor_count) : cluster(monitor_count) {
    cluster.write_keys(300);
    cluster.run_for(6s);
    for (std::size_t id = 0; id < monitor_count; ++id) require_value(cluster.get_node(id).finish_writes());
  }

  proto::Superblock read_superblock(std::size_t id) {
    return require_value(Volume::read_owned_superblock(cluster.get_disk(id), std::nullopt));
  }

  void damage_store(std::size_t id) {
    cluster.get_disk(id).damage_record({read_superblock(id).store_database()},
                                       make_store_key(Family::key_value, "key1"));
  }

  client::proto::Response read_key(std::size_t id, const std::string& key = "key1") {
    return cluster.execute_request(id, make_get(1, key));
  }

  NodeCluster cluster;
};

class ShrinkingClusterTest : public LastCopyTest {
 protected:
  ShrinkingClusterTest() : LastCopyTest(2) {}

  client::proto::Response request_removal() {
    return cluster.execute_request(cluster.wait_for_leader(), make_removal(removed_id));
  }

  // Retries as a client does.
  bool remove_monitor() {
    for (int attempt = 0; attempt < 20; ++attempt) {
      if (request_removal().code() == client::proto::OK) return true;
      cluster.run_for(500ms);
    }
    return false;
  }

  const std::size_t remaining_id = cluster.wait_for_leader();
  const std::size_t removed_id = 1 - remaining_id;
};

TEST_F(ShrinkingClusterTest, RemainingVoterIsRepairedBeforeTheRemoval) {
  damage_store(remaining_id);
  ASSERT_TRUE(remove_monitor());
  cluster.stop_monitor(removed_id);
  cluster.run_for(5s);
  EXPECT_EQ(read_key(remaining_id).entries_size(), 1);
}

TEST_F(ShrinkingClusterTest, IntactLeaderKeepsLeadingWhileTheOtherVoterCopiesItsStore) {
  damage_store(remaining_id);
  cluster.stalled_lanes = {{remaining_id, Lane::stage}};
  EXPECT_FALSE(remove_monitor());
  EXPECT_THAT(request_removal().error_message(), testing::HasSubstr("has an intact store"));
  EXPECT_TRUE(cluster.get_node(removed_id).is_leader());
  cluster.stalled_lanes.clear();
  EXPECT_TRUE(remove_monitor());
}

TEST_F(ShrinkingClusterTest, RemovalIsRefusedIfBothStoresAreDamaged) {
  damage_store(remaining_id);
  cluster.get_disk(removed_id)
      .damage_record({read_superblock(removed_id).store_database()},
                     make_store_key(Family::key_value, "key2"));
  EXPECT_FALSE(remove_monitor());
  EXPECT_THAT(request_removal().error_message(), testing::HasSubstr("the last copy of a record"));
}

TEST_F(ShrinkingClusterTest, RemovalThatIsRepeatedAfterALongVerificationNeedsNoOther) {
  cluster.stalled_lanes = {{remaining_id, Lane::address_check}};  // It runs the verifications.
  EXPECT_THAT(request_removal().error_message(), testing::HasSubstr("is verifying its disk"));
  cluster.stalled_lanes.clear();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_node(remaining_id).get_status().voter_names_size(), 2);
  cluster.stalled_lanes = {{remaining_id, Lane::address_check}};
  EXPECT_EQ(request_removal().code(), client::proto::OK);
}

class LeaderRemovalTest : public LastCopyTest {
 protected:
  LeaderRemovalTest() : LastCopyTest(3) {}
};

TEST_F(LeaderRemovalTest, SuccessorHasAnIntactStore) {
  for (const std::size_t offset : {1, 2}) {
    const std::size_t leader_id = cluster.wait_for_leader();
    const std::uint64_t term = cluster.get_node(leader_id).get_status().term();
    std::vector<std::size_t> follower_ids{0, 1, 2};
    std::erase(follower_ids, leader_id);
    const std::size_t damaged_id = follower_ids.at(offset - 1);
    damage_store(damaged_id);
    cluster.stalled_lanes = {{damaged_id, Lane::stage}};
    cluster.start_monitor(damaged_id);
    cluster.run_for(3s);
    ASSERT_TRUE(cluster.get_node(damaged_id).get_disk_repair().is_store_damaged());
    cluster.execute_request(leader_id, make_removal(leader_id));
    cluster.run_for(2s);
    EXPECT_EQ(cluster.wait_for_leader(), follower_ids.at(2 - offset));
    EXPECT_EQ(cluster.get_node(leader_id).get_status().term(), term + 1);
    cluster.stalled_lanes.clear();
    cluster.run_for(30s);
    require_value(cluster.get_node(damaged_id).finish_writes());
  }
}

class OnlyVoterTest : public LastCopyTest {
 protected:
  OnlyVoterTest() : LastCopyTest(1) {
    cluster.write_keys(1);
    cluster.run_for(1s);
    require_value(cluster.get_node(0).finish_writes());
  }

  // The failed read starts a verification, which finds both.
  void damage_store_and_log(std::uint64_t entry_index) {
    damage_store(0);
    cluster.get_disk(0).damage_record({read_superblock(0).log_database()}, encode_integer(entry_index));
    read_key(0);
    cluster.run_for(10s);
  }
};

TEST_F(OnlyVoterTest, StoreIsRebuiltInSpiteOfADamagedEntryBeforeTheCheckpoint) {
  const std::uint64_t checkpoint_index = read_superblock(0).checkpoint().index();
  ASSERT_LT(cluster.get_node(0).get_status().log_base_index(), checkpoint_index);
  damage_store_and_log(checkpoint_index);
  EXPECT_EQ(read_key(0).entries_size(), 1);
  EXPECT_EQ(cluster.get_node(0).get_status().disk_damage(), "");
}

TEST_F(OnlyVoterTest, DamagedEntryAfterTheCheckpointEndsTheAttemptsAndKeepsTheCheckpoint) {
  const proto::Checkpoint checkpoint = read_superblock(0).checkpoint();
  ASSERT_GT(cluster.get_node(0).get_status().applied_index(), checkpoint.index());
  damage_store_and_log(checkpoint.index() + 1);
  const std::string& log = cluster.get_log(0);
  EXPECT_EQ(log.find("repair: rebuilding the store from"), log.rfind("repair: rebuilding the store from"));
  EXPECT_EQ(read_key(0, "key2").entries_size(), 1);
  EXPECT_EQ(read_superblock(0).checkpoint().database(), checkpoint.database());
}

TEST_F(OnlyVoterTest, StoreIsRebuiltOnceAnEntryAfterTheCheckpointReadsAgain) {
  const std::uint64_t entry_index = read_superblock(0).checkpoint().index() + 1;
  damage_store_and_log(entry_index);
  ASSERT_EQ(read_key(0).code(), client::proto::STORE_ERROR);
  cluster.get_disk(0).restore_record({read_superblock(0).log_database()}, encode_integer(entry_index));
  cluster.run_for(70s);
  EXPECT_EQ(read_key(0).entries_size(), 1);
}

TEST_F(OnlyVoterTest, CheckpointThatOpensAsAnEmptyDatabaseIsWrittenAgain) {
  const DatabaseId id{read_superblock(0).checkpoint().database()};
  MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
  image.databases.at(id) = {};
  cluster.start_monitor(0, image);
  cluster.run_for(3s);
  EXPECT_TRUE(cluster.get_node(0).get_disk_repair().has_found_damage());
  EXPECT_NE(read_superblock(0).checkpoint().database(), id.value);
}

TEST_F(OnlyVoterTest, NoRepairGivesUpWritesWhileTheRebuildWaitsForSpace) {
  MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
  MemoryDiskImage::Contents& store = image.databases.at({read_superblock(0).store_database()});
  store.damaged_keys.insert(make_store_key(Family::key_value, "key1"));
  ASSERT_TRUE(cluster.execute_request(0, make_write(1, "key1", "new", 'b')).is_applied());
  const DatabaseId log_id{read_superblock(0).log_database()};
  image.databases.at(log_id) = cluster.get_disk(0).get_durable_image().databases.at(log_id);
  for (const bool is_unopenable : {false, true}) {
    store.is_unopenable = is_unopenable;
    MemoryDisk disk(image);
    const Result<StoreState> state = reinstate_disk(disk);
    ASSERT_FALSE(state);
    EXPECT_THAT(state.error().message, testing::HasSubstr("the checkpoint and the log hold every write"));
  }
  store.is_unopenable = false;
  MemoryDisk disk(image);
  disk.damage_record({read_superblock(0).checkpoint().database()}, make_store_key(Family::key_value, "key2"));
  EXPECT_TRUE(reinstate_disk(disk)) << "a damaged checkpoint rebuilds nothing";

  cluster.get_disk(0).set_available_bytes(cluster.get_node(0).get_store_state().digest.byte_count);
  cluster.run_for(1s);
  cluster.get_disk(0).damage_record({read_superblock(0).store_database()},
                                    make_store_key(Family::key_value, "key2"));
  read_key(0, "key2");
  cluster.run_for(3s);
  const client::proto::MonitorStatus status = cluster.get_node(0).get_status();
  EXPECT_THAT(status.disk_damage(), testing::HasSubstr("free more space"));
  EXPECT_GT(status.sync_total_keys(), 0) << "`seqlink status` would advise a restore or `reinstate`";
}

}  // namespace
}  // namespace seqlink::monitor
