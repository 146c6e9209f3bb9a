// A log that has lost its changes of the member list.
#include "monitor/offline/archive_commands.h"
#include "monitor/offline/offline.h"
#include "monitor/storage/checksummed_proto.h"
#include "monitor/storage/encoding.h"
#include "unit/monitor/admin_commands.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using client::proto::MembershipRequest;

constexpr DatabaseId kLogId{1};
constexpr DatabaseId kStoreId{2};

// The cluster has shrunk to the monitor `id`. No store is flushed, and no log is trimmed.
class DamagedMemberListTest : public testing::Test {
 protected:
  DamagedMemberListTest() {
    cluster.write_keys(2);
    index_before_removals = get_applied_index();
    change_other_members(MembershipRequest::REMOVE);
  }

  void change_other_members(MembershipRequest::Operation operation) {
    for (const std::size_t other_id : other_ids) change_member(cluster, id, operation, other_id);
  }

  // Returns the index of a write from before the growth. Stops every monitor.
  std::uint64_t grow_cluster() {
    cluster.write_keys(2);
    require_value(cluster.get_node(id).finish_writes());
    cluster.write_keys(1);
    const std::uint64_t index = get_applied_index();
    change_other_members(MembershipRequest::ADD);
    cluster.run_until(
        [&] { return cluster.get_node(id).get_replica().get_committed_membership().count_voters() == 3; });
    cluster.write_keys(1);
    cluster.run_for(1s);
    for (const std::size_t each : {0, 1, 2}) cluster.stop_monitor(each);
    return index;
  }

  std::uint64_t get_applied_index() { return cluster.get_node(id).get_store_state().applied.index.value; }

  void expect_monitor_to_wait_for_its_cluster() {
    cluster.start_monitor(id);
    cluster.run_for(5s);
    EXPECT_EQ(cluster.get_node(id).get_status().state(), "recovering");
    EXPECT_EQ(cluster.get_node(id).get_status().voter_names_size(), 3);
    EXPECT_EQ(cluster.get_node(id).get_status().member_names_size(), 3);
    for (const std::size_t other_id : other_ids) cluster.start_monitor(other_id);
    cluster.wait_for_convergence();
    EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(1, "key6")).entries_size(), 1);
  }

  NodeCluster cluster{3, [](NodeConfig& config) { config.consensus.retained_log_bytes = 1 << 20; }};
  const std::size_t id = cluster.wait_for_leader();
  const std::array<std::size_t, 2> other_ids{(id + 1) % 3, (id + 2) % 3};
  std::uint64_t index_before_removals = 0;
};

TEST_F(DamagedMemberListTest, ReinstatedPrefixFromBeforeAGrowthStartsNoHistory) {
  cluster.get_disk(id).damage_record(kLogId, encode_integer(grow_cluster()));
  require_value(reinstate_disk(cluster.get_disk(id)));
  expect_monitor_to_wait_for_its_cluster();
}

TEST_F(DamagedMemberListTest, DiskOfFormat6TakesTheListFromItsLogMetadata) {
  cluster.get_disk(id).damage_record(kLogId, encode_integer(grow_cluster()));
  MemoryDisk& disk = cluster.get_disk(id);
  proto::Superblock superblock = require_value(Volume::read_owned_superblock(disk, std::nullopt));
  superblock.set_version(6);
  superblock.clear_recorded_lists();
  require_value(disk.write_superblock(encode_checksummed_proto(superblock)));
  require_value(reinstate_disk(disk));
  expect_monitor_to_wait_for_its_cluster();
}

TEST_F(DamagedMemberListTest, StoreFromBeforeAGrowthStartsNoHistoryWithoutItsLog) {
  grow_cluster();
  MemoryDiskImage image = cluster.get_disk(id).get_durable_image();
  image.databases.at(kLogId).is_unopenable = true;
  cluster.get_disk(id) = MemoryDisk(image);
  require_value(reinstate_disk(cluster.get_disk(id)));
  expect_monitor_to_wait_for_its_cluster();
}

TEST_F(DamagedMemberListTest, ReinstateRefusesAnEmptyPrefixOfAnyCluster) {
  grow_cluster();
  cluster.get_disk(id).damage_record(kLogId, encode_integer(std::uint64_t{1}));
  MemoryDiskImage image = cluster.get_disk(id).get_durable_image();
  image.databases.at(kStoreId).is_unopenable = true;
  cluster.get_disk(id) = MemoryDisk(image);
  EXPECT_EQ(get_error_code(reinstate_disk(cluster.get_disk(id))), ErrorCode::corrupt_data);
  expect_monitor_to_wait_for_its_cluster();
}

TEST_F(DamagedMemberListTest, PrefixFromBeforeTheRemovalsRecoversWithoutTheRemovedMonitors) {
  for (const std::size_t other_id : other_ids) cluster.stop_monitor(other_id);
  cluster.get_disk(id).damage_record(kLogId, encode_integer(index_before_removals));
  cluster.start_monitor(id);
  cluster.run_for(1s);
  ASSERT_EQ(cluster.get_node(id).get_status().voter_names_size(), 1);
  force_recovery(cluster, {id});
  cluster.wait_for_convergence();
  EXPECT_EQ(cluster.execute_request(id, make_get(1, "key1")).entries_size(), 1);
}

TEST(GrownClusterTest, MonitorThatHasLostItsLogCatchesUp) {
  for (const bool is_store_flushed : {false, true}) {
    NodeCluster cluster;
    for (const std::size_t id : {0, 1, 2}) cluster.stop_monitor(id);
    MemoryDisk disk;
    require_value(
        initialize_disk(disk, {kClusterId, NodeCluster::get_name(0)},
                        consensus::make_initial_membership({{NodeCluster::get_name(0), "192.0.2.1:7100"}})));
    // A monitor whose disk has run is not judged by its configured list.
    const auto volume = require_value(Volume::open(disk, std::nullopt, OpenMode::read_write));
    consensus::LogMetadata metadata = require_value(volume->get_log().read_metadata());
    metadata.write_id = 1;
    require_value(volume->get_log().write_log({.metadata = metadata}));
    cluster.start_monitor(0, disk.get_durable_image());
    cluster.wait_for_leader();
    cluster.write_keys(1);
    for (const std::size_t id : {1, 2}) {
      cluster.start_monitor(id, MemoryDiskImage{});
      change_member(cluster, 0, MembershipRequest::ADD, id);
    }
    cluster.wait_for_convergence();
    if (is_store_flushed) require_value(cluster.get_node(2).finish_writes());
    MemoryDiskImage image = cluster.get_disk(2).get_durable_image();
    image.databases.at(kLogId).is_unopenable = true;
    cluster.start_monitor(2, image);
    cluster.run_for(5s);
    EXPECT_EQ(cluster.get_node(2).get_status().state(), "follower");
  }
}

}  // namespace
}  // namespace seqlink::monitor
