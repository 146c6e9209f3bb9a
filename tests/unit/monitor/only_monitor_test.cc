// The only monitor of a cluster, whose disk no peer can repair.
#include <gtest/gtest-spi.h>

#include "client/membership.pb.h"
#include "monitor/offline/offline.h"
#include "unit/monitor/node_cluster.h"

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
  EXPECT_EQ(get_error_code(copy->verify_log_of_only_voter({}, marker)), ErrorCode::corrupt_data);
}

void change_member(NodeCluster& cluster, std::size_t leader_id,
                   client::proto::MembershipRequest::Operation operation, std::size_t id) {
  client::proto::MembershipRequest change;
  change.set_operation(operation);
  change.set_name(NodeCluster::get_name(id));
  change.set_address("192.0.2.1:710" + std::to_string(id));
  client::proto::Request request;
  request.set_membership(change.SerializeAsString());
  EXPECT_EQ(cluster.execute_request(leader_id, request).error_message(), "");
  cluster.run_for(std::chrono::seconds(2));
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

TEST_F(FormerOnlyMonitorTest, StopsAtTheFirstProbeWithALaterMemberList) {
  cluster.start_monitor(other_ids[0]);
  cluster.run_for(std::chrono::seconds(2));
  EXPECT_EQ(cluster.get_node(stale_id).get_status().state(), "failed");
  EXPECT_THAT(cluster.get_node(stale_id).get_status().wait_reason(), HasSubstr("later member list"));
}

// A copy of the only voter's disk has a learner, which is a voter by now.
class StaleOnlyVoterImageTest : public testing::Test {
 protected:
  // The monitor at `learner_offset` 1 from the stale one is the first candidate to succeed it.
  explicit StaleOnlyVoterImageTest(std::size_t learner_offset = 2)
      : learner_id((stale_id + learner_offset) % 3), third_id((stale_id + 3 - learner_offset) % 3) {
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
  const std::size_t learner_id;
  const std::size_t third_id;
  MemoryDiskImage image;
};

TEST_F(StaleOnlyVoterImageTest, FormerLearnerAcceptsNoEntryOfItInTheSameTerm) {
  cluster.stop_monitor(stale_id);
  cluster.run_for(std::chrono::seconds(5));
  cluster.filter_packet = [&](NodeCluster::Packet& packet) {
    return packet.sender != stale_id && packet.recipient != stale_id;
  };
  cluster.start_monitor(stale_id, image);
  cluster.run_for(std::chrono::seconds(2));
  const consensus::ReplicaStatus expected = get_status(learner_id);
  ASSERT_EQ(expected.role, consensus::Role::follower);
  ASSERT_EQ(expected.term, get_status(stale_id).term);
  for (std::uint64_t number = 2; get_status(stale_id).last_position <= expected.last_position; ++number)
    cluster.execute_request(stale_id, make_write(number, "key", "stale"));
  cluster.filter_packet = [](NodeCluster::Packet& packet) {
    return !packet.has_kind(PeerMessageKind::peer_probe);
  };
  cluster.run_for(std::chrono::seconds(2));
  EXPECT_EQ(get_status(learner_id).last_position, expected.last_position);
  EXPECT_EQ(cluster.get_node(learner_id).get_status().state(), "follower");
  cluster.filter_packet = [](NodeCluster::Packet&) { return true; };
  cluster.run_for(std::chrono::seconds(2));
  EXPECT_EQ(cluster.get_node(stale_id).get_status().state(), "failed");
}

// The copy leads, and has proposed the learner's promotion before any probe or announcement has passed. The
// learner sees no only_voter_list_index, as on release 0.3.0.
class StaleOnlyVoterTest : public StaleOnlyVoterImageTest {
 protected:
  StaleOnlyVoterTest() : StaleOnlyVoterImageTest(1) {}

  void SetUp() override {
    cluster.filter_packet = [](NodeCluster::Packet&) { return false; };
    cluster.start_monitor(stale_id, image);
    cluster.run_for(std::chrono::seconds(2));
    // The learner acknowledges its own commit index, which must look like the end of the leader's log.
    while (get_status(stale_id).last_position.index < get_status(learner_id).commit_index)
      cluster.write_keys(1);
    ASSERT_EQ(get_status(stale_id).last_position.index, get_status(learner_id).commit_index);
    cluster.filter_packet = [](NodeCluster::Packet& packet) {
      if (packet.has_kind(PeerMessageKind::consensus)) {
        consensus::PeerMessage message = require_value(consensus::decode_message(packet.message.payload));
        message.only_voter_list_index.reset();
        packet.message = make_consensus_message(kClusterId, message);
      }
      return !packet.has_kind(PeerMessageKind::peer_probe) && !packet.has_kind(PeerMessageKind::announcement);
    };
    cluster.run_until([&] { return get_voter_count() == 2; });
  }
};

TEST_F(StaleOnlyVoterTest, StopsAlthoughItHasProposedThePromotionOfItsLearner) {
  // An announcement of the stale leader would fail the learner's cross-check first.
  cluster.filter_packet = [](NodeCluster::Packet& packet) {
    return !packet.has_kind(PeerMessageKind::announcement);
  };
  cluster.run_for(std::chrono::seconds(2));
  cluster.filter_packet = [](NodeCluster::Packet&) { return true; };
  EXPECT_EQ(cluster.get_node(stale_id).get_status().state(), "failed");
  cluster.run_for(std::chrono::seconds(5));
  const client::proto::Response response = cluster.execute_request(third_id, make_get(2, "key"));
  ASSERT_EQ(response.entries_size(), 1) << response.error_message();
  EXPECT_EQ(response.entries(0).value(), "new");
}

using StaleOnlyVoterKnownIssueTest = StaleOnlyVoterTest;

TEST_F(StaleOnlyVoterKnownIssueTest, IntactMonitorServesAlthoughTheAnnouncementPrecedesTheProbe) {
  cluster.filter_packet = [](NodeCluster::Packet& packet) {
    return !packet.has_kind(PeerMessageKind::peer_probe);
  };
  cluster.run_for(std::chrono::seconds(2));
  const std::string wait_reason = cluster.get_node(learner_id).get_status().wait_reason();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(wait_reason, testing::Not(HasSubstr("cross-check"))),
                          "the cross-check failed");
}

using FormerOnlyMonitorKnownIssueTest = FormerOnlyMonitorTest;

TEST_F(FormerOnlyMonitorKnownIssueTest, ServesNoOverwrittenValueBeforeItMeetsAMember) {
  const client::proto::Response response = cluster.execute_request(stale_id, make_get(3, "key"));
  const bool is_stale = !response.entries().empty() && response.entries(0).value() == "old";
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_stale) << "an overwritten value", "an overwritten value");
}

}  // namespace
}  // namespace seqlink::monitor
