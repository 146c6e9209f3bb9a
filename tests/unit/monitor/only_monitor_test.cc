// The only monitor of a cluster, whose disk no peer can repair.
#include "client/membership.pb.h"
#include "monitor/offline/offline.h"
#include "unit/monitor/admin_commands.h"

namespace seqlink::monitor {
namespace {

TEST(OnlyMonitorTest, MarkerOfARunInvalidatesACopyOfADiskWithoutAWriteId) {
  const DiskOwner owner{kClusterId, "monitor.0"};
  MemoryDisk copy_disk;
  require_value(initialize_disk(copy_disk, owner));
  const auto copy = require_value(Volume::open(copy_disk, owner, OpenMode::read_write));
  consensus::LogWrite write{.metadata = require_value(copy->get_log().read_metadata())};
  write.metadata.previous_write_id = 0;  // As after `init` of release 0.3.0.
  require_value(copy->get_log().write_log(write));

  NodeCluster cluster(1);
  cluster.start_monitor(0, copy_disk.get_durable_image());
  cluster.write_keys(1);
  const std::uint64_t marker = cluster.get_node(0).get_replica().get_metadata().write_id;
  EXPECT_TRUE(lacks_write(require_value(copy->read_log_metadata()), marker));
}

// The cluster has shrunk to one monitor and grown to three again. That monitor then starts alone, on a copy
// of its disk from in between.
class FormerOnlyMonitorTest : public testing::Test {
 protected:
  using MembershipRequest = client::proto::MembershipRequest;

  FormerOnlyMonitorTest() {
    change_other_members(MembershipRequest::REMOVE);
    cluster.execute_request(stale_id, make_write(1, "key", "old"));
    const MemoryDiskImage image = cluster.get_disk(stale_id).get_durable_image();
    change_other_members(MembershipRequest::ADD);
    cluster.run_until([&] {
      return cluster.get_node(stale_id).get_replica().get_committed_membership().count_voters() == 3;
    });
    cluster.execute_request(stale_id, make_write(2, "key", "new"));
    cluster.wait_for_convergence();
    for (const std::size_t id : other_ids) cluster.stop_monitor(id);
    cluster.start_monitor(stale_id, image);
    cluster.run_for(std::chrono::seconds(2));
  }

  void change_other_members(MembershipRequest::Operation operation) {
    for (const std::size_t id : other_ids) change_member(cluster, stale_id, operation, id);
  }

  NodeCluster cluster;
  const std::size_t stale_id = cluster.wait_for_leader();
  const std::array<std::size_t, 2> other_ids{(stale_id + 1) % 3, (stale_id + 2) % 3};
};

TEST_F(FormerOnlyMonitorTest, WaitsForTheConfiguredMonitorsAndCatchesUp) {
  EXPECT_EQ(cluster.execute_request(stale_id, make_get(3, "key")).code(), client::proto::NOT_LEADER);
  EXPECT_EQ(cluster.get_node(stale_id).get_status().waiting_for_size(), 2);
  for (const std::size_t id : other_ids) cluster.start_monitor(id);
  cluster.wait_for_convergence();
  EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(4, "key")).entries().at(0).value(),
            "new");
}

// A copy of the only voter's disk has a learner, which is a voter by now.
class StaleOnlyVoterImageTest : public testing::Test {
 protected:
  StaleOnlyVoterImageTest() {
    using client::proto::MembershipRequest;
    for (const std::size_t id : {learner_id, third_id})
      change_member(cluster, stale_id, MembershipRequest::REMOVE, id);
    cluster.stop_monitor(learner_id);
    change_member(cluster, stale_id, MembershipRequest::ADD, learner_id);
    image = cluster.get_disk(stale_id).get_durable_image();
    cluster.start_monitor(learner_id);
    change_member(cluster, stale_id, MembershipRequest::ADD, third_id);
    cluster.run_until([&] { return get_voter_count() == 3; });
    cluster.execute_request(stale_id, make_write(1, "key", "new"));
    cluster.wait_for_convergence();
  }

  consensus::ReplicaStatus get_status(std::size_t id) {
    return cluster.get_node(id).get_replica().get_status();
  }
  std::size_t get_voter_count() {
    return cluster.get_node(stale_id).get_replica().get_membership().count_voters();
  }

  NodeCluster cluster;
  const std::size_t stale_id = cluster.wait_for_leader();
  const std::size_t learner_id = (stale_id + 2) % 3;
  const std::size_t third_id = (stale_id + 1) % 3;
  MemoryDiskImage image;
};

TEST_F(StaleOnlyVoterImageTest, NeverLeadsItsFormerLearnerAndCatchesUp) {
  cluster.filter_packet = [](NodeCluster::Packet&) { return false; };
  cluster.start_monitor(stale_id, image);
  cluster.run_for(std::chrono::seconds(5));
  EXPECT_EQ(get_status(stale_id).role, consensus::Role::recovering);
  cluster.filter_packet = [](NodeCluster::Packet& packet) {
    return !packet.has_kind(PeerMessageKind::peer_probe);
  };
  cluster.wait_for_convergence();
  EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(2, "key")).entries().at(0).value(),
            "new");
}

}  // namespace
}  // namespace seqlink::monitor
