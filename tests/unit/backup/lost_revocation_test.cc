// Revocations that the log lacks, as after a forced recovery or a restore.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "client/membership.pb.h"
#include "monitor/storage/encoding.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;

class LostRevocationTest : public testing::Test {
 protected:
  void report_key(std::size_t id, const std::string& key, const std::string& reporter_key,
                  const std::string& reporter_name = "admin.0#1") {
    client::proto::Directory report;
    report.set_cluster_id(kClusterId);
    report.add_revoked_keys(key);
    cluster.get_node(id).handle_client_message(
        reporter_name, client::encode_message(client::MessageType::directory, report), {reporter_key});
  }

  bool can_write(const std::string& key) {
    cluster.submit_request(leader, make_write(++request_count, "key", "value"), "admin.1#1", {key});
    while (true) {
      const client::proto::Response response = cluster.wait_for_response();
      if (response.request_number() == request_count) return response.is_applied();
    }
  }

  bool is_committed(const std::string& key) {
    cluster.run_for(5s);
    return GrantTable(*cluster.get_node(follower).get_client_service().get_access_policy())
        .is_key_revoked(key);
  }

  const std::string valid_key = std::string(64, 'a');
  const std::string leaked_key = std::string(64, 'b');
  const std::string saved_key = std::string(64, 'c');
  NodeCluster cluster{3, [this](NodeConfig& config) { config.revoked_keys = {saved_key}; }};
  const std::size_t leader = cluster.wait_for_leader();
  const std::size_t follower = (leader + 1) % 3;
  std::uint64_t request_count = 1;  // The leader's own requests have the number 1.
};

TEST_F(LostRevocationTest, SavedKeyIsRefusedFromTheStartAndCommitted) {
  EXPECT_FALSE(can_write(saved_key));
  EXPECT_TRUE(is_committed(saved_key));
}

TEST_F(LostRevocationTest, ReportedKeyIsRefusedAtOnceAndCommittedOnce) {
  ASSERT_TRUE(can_write(leaked_key));
  report_key(leader, leaked_key, valid_key);
  EXPECT_FALSE(can_write(leaked_key));
  EXPECT_TRUE(is_committed(leaked_key));
  const StoreState state = cluster.get_node(leader).get_store_state();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_node(leader).get_store_state(), state);
}

TEST_F(LostRevocationTest, ReportNeedsAValidAdministrator) {
  report_key(leader, valid_key, leaked_key, "client.0#1");
  report_key(leader, valid_key, leaked_key, "daemon.0#1");
  report_key(leader, valid_key, saved_key);
  EXPECT_TRUE(can_write(valid_key));
  EXPECT_FALSE(is_committed(valid_key));
}

// The follower has missed the revocation of the third monitor's key, so its transport admits that peer.
TEST_F(LostRevocationTest, RevokedMonitorRevokesNobodyThroughAnIsolatedMonitor) {
  const std::size_t revoked_id = (leader + 2) % 3;
  cluster.filter_packet = [&](const NodeCluster::Packet& packet) { return packet.recipient != follower; };
  client::proto::Request revocation = make_write(++request_count, "key", "value");
  revocation.mutable_change_access()->mutable_revoke_certificate()->set_key_fingerprint(
      NodeCluster::get_key(revoked_id));
  cluster.submit_request(leader, revocation);
  cluster.run_until(
      [&] { return cluster.get_node(leader).get_revoked_keys().contains(NodeCluster::get_key(revoked_id)); });
  proto::RevokedKeys forged_keys;
  forged_keys.add_key_fingerprints(valid_key);
  cluster.filter_packet = [&](NodeCluster::Packet& packet) {
    if (packet.sender == leader || packet.recipient == leader) return false;
    if (packet.sender == revoked_id && packet.has_kind(PeerMessageKind::announcement)) {
      auto announcement = parse_proto<proto::Announcement>(packet.message.payload.get_text()).value();
      announcement.set_revoked_keys_digest(1);
      packet.message.payload = Payload::adopt_string(announcement.SerializeAsString());
    }
    if (packet.sender == revoked_id && packet.has_kind(PeerMessageKind::revoked_keys))
      packet.message.payload = Payload::adopt_string(forged_keys.SerializeAsString());
    return !packet.has_kind(PeerMessageKind::consensus);
  };
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.get_node(follower).get_revoked_keys().contains(valid_key));
  cluster.stop_monitor(revoked_id);
  cluster.filter_packet = nullptr;
  cluster.wait_for_leader();
  EXPECT_FALSE(is_committed(valid_key));
  for (const std::size_t id : {leader, follower})
    EXPECT_FALSE(cluster.get_node(id).get_revoked_keys().contains(valid_key));
}

using RevokedMonitorKnownIssueTest = LostRevocationTest;

// The revoked monitor accuses the leader first, so the follower cannot tell which of the two is revoked.
TEST_F(RevokedMonitorKnownIssueTest, IsolatedMonitorAdmitsTheLeaderThatARevokedMonitorHasReported) {
  const std::size_t revoked_id = (leader + 2) % 3;
  proto::Announcement announcement;
  announcement.set_revoked_keys_digest(1);
  proto::RevokedKeys forged_keys;
  forged_keys.add_key_fingerprints(NodeCluster::get_key(leader));
  for (Message message : {make_peer_message(kClusterId, PeerMessageKind::announcement, announcement),
                          make_peer_message(kClusterId, PeerMessageKind::revoked_keys, forged_keys)})
    cluster.packets.push_back({revoked_id, follower, std::move(message)});
  cluster.run_for(10ms);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_FALSE(cluster.get_node(follower).get_revoked_keys().contains(NodeCluster::get_key(leader))),
      "get_revoked_keys");
}

// The follower has missed the revocation of its leader's key. It then receives exactly the messages of a
// valid leader whose administrator revokes valid_key.
TEST_F(RevokedMonitorKnownIssueTest, RevokedLeaderRevokesNobodyThroughTheLogOfAnIsolatedMonitor) {
  const std::size_t informed_id = (leader + 2) % 3;
  cluster.run_for(1s);
  cluster.save_revoked_key(informed_id, NodeCluster::get_key(leader));
  cluster.filter_packet = [&](const NodeCluster::Packet& packet) {
    return packet.sender != informed_id && packet.recipient != informed_id;
  };
  cluster.start_monitor(informed_id);
  client::proto::Request revocation = make_write(++request_count, "key", "value");
  revocation.mutable_change_access()->mutable_revoke_certificate()->set_key_fingerprint(valid_key);
  cluster.execute_request(leader, revocation);
  cluster.run_for(1s);
  cluster.stop_monitor(leader);
  cluster.filter_packet = nullptr;
  cluster.run_for(10s);
  ASSERT_TRUE(cluster.get_node(follower).get_revoked_keys().contains(NodeCluster::get_key(leader)));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cluster.get_node(informed_id).get_revoked_keys().contains(valid_key)),
                          "get_revoked_keys");
}

TEST_F(LostRevocationTest, RevokedAdministratorRevokesNobodyThroughAnIsolatedMonitor) {
  cluster.filter_packet = [this](const NodeCluster::Packet& packet) { return packet.recipient != follower; };
  report_key(leader, leaked_key, valid_key);
  cluster.run_for(3s);
  report_key(follower, valid_key, leaked_key);
  cluster.filter_packet = nullptr;
  EXPECT_FALSE(is_committed(valid_key));
  client::proto::Request request;
  request.set_request_number(2);
  request.mutable_backup();
  cluster.submit_request(follower, request, "admin.0#1", {valid_key});
  client::proto::Response response;
  while (response.request_number() != 2) response = cluster.wait_for_response();
  EXPECT_EQ(response.code(), client::proto::OK) << response.error_message();
}

TEST(RevocationListKnownIssueTest, KeyIsRevokedAfterThousandsOfEarlierOnes) {
  client::proto::AccessPolicy policy;
  client::proto::ChangeAccess change;
  for (int number = 0; number <= 16'000; ++number) {
    if (number > 0) *policy.add_revocations() = change.revoke_certificate();
    change.mutable_revoke_certificate()->set_key_fingerprint(fmt::format("{:064x}", number));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(apply_access_change(policy, change, 1).has_value()),
                          "apply_access_change");
}

// Monitors 0 and 1 have empty disks. No message of monitor 0 arrives, as before its first dial.
class RecoveryGateTest : public LostRevocationTest {
 protected:
  using MembershipRequest = client::proto::MembershipRequest;

  RecoveryGateTest() {
    cluster.filter_packet = [](const NodeCluster::Packet& packet) { return packet.sender != 0; };
    cluster.save_revoked_key(0, leaked_key);
    cluster.stop_monitor(0);
    cluster.start_monitor(1, MemoryDiskImage{});
    cluster.start_monitor(2);
    cluster.run_for(1s);
  }

  void submit_command(MembershipRequest::Operation operation, const std::string& key,
                      const std::string& client_name) {
    MembershipRequest command;
    command.set_operation(operation);
    command.mutable_recovery_scope()->set_history_id(1);
    command.mutable_recovery_scope()->set_deadline_us(INT64_MAX);
    for (const std::size_t id : {1, 2}) command.add_reachable_names(NodeCluster::get_name(id));
    client::proto::Request request;
    request.set_request_number(++request_count);
    request.set_membership(command.SerializeAsString());
    cluster.submit_request(2, request, client_name, {key});
  }

  int wait_for_result() {
    client::proto::Response response;
    while (response.request_number() != request_count) response = cluster.wait_for_response();
    return response.code();
  }
};

TEST_F(RecoveryGateTest, RefusesAnAdministratorWhomOnlyAnUnheardMemberKnowsToBeRevoked) {
  cluster.start_monitor(0, MemoryDiskImage{});
  for (const auto operation :
       {MembershipRequest::PREPARE_RECOVERY, MembershipRequest::CONFIRM_LIST, MembershipRequest::RECOVER}) {
    cluster.start_monitor(2);
    submit_command(operation, leaked_key, "admin.1#1");
    EXPECT_EQ(wait_for_result(), client::proto::NOT_LEADER);
  }
  submit_command(MembershipRequest::RECOVER, valid_key, "admin.0#1");
  EXPECT_EQ(wait_for_result(), client::proto::OK);
}

TEST_F(RecoveryGateTest, RequestDoesNotUseAQueryThatStartedBeforeIt) {
  submit_command(MembershipRequest::PREPARE_RECOVERY, valid_key, "admin.0#1");
  cluster.start_monitor(0, MemoryDiskImage{});
  submit_command(MembershipRequest::RECOVER, leaked_key, "admin.1#1");
  EXPECT_EQ(wait_for_result(), client::proto::NOT_LEADER);
}

TEST_F(RecoveryGateTest, SecondRoundReusesTheAnswersUntilTheyExpire) {
  submit_command(MembershipRequest::PREPARE_RECOVERY, leaked_key, "admin.1#1");
  ASSERT_EQ(wait_for_result(), client::proto::OK);
  cluster.stalled_lanes = {{2, Lane::address_check}};
  submit_command(MembershipRequest::CONFIRM_LIST, leaked_key, "admin.1#1");
  ASSERT_EQ(wait_for_result(), client::proto::OK);
  cluster.stalled_lanes.clear();
  cluster.start_monitor(0, MemoryDiskImage{});
  cluster.run_for(RecoveryGate::kAnswerLifetime);
  submit_command(MembershipRequest::RECOVER, leaked_key, "admin.1#1");
  EXPECT_EQ(wait_for_result(), client::proto::NOT_LEADER);
}

}  // namespace
}  // namespace seqlink::monitor
