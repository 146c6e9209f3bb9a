#include "monitor/offline/offline.h"
#include "monitor/storage/encoding.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using client::proto::Response;
using Packet = NodeCluster::Packet;

TEST(NodeTest, FollowerRedirectsToLeader) {
  NodeCluster cluster;
  const std::size_t leader = cluster.wait_for_leader();
  const Response response = cluster.execute_request((leader + 1) % 3, make_write(1, "key", "value"));
  EXPECT_EQ(response.code(), client::proto::NOT_LEADER);
  EXPECT_EQ(response.leader_name(), NodeCluster::get_name(leader));
}

TEST(NodeTest, RefusesOversizedKeyAndAdministrationFromClientRole) {
  NodeCluster cluster;
  const std::size_t leader = cluster.wait_for_leader();
  const Response oversized =
      cluster.execute_request(leader, make_write(1, std::string(kMaxKeyBytes + 1, 'k'), ""));
  EXPECT_EQ(oversized.code(), client::proto::INVALID_ARGUMENT);
  EXPECT_THAT(oversized.error_message(), HasSubstr("4097"));
  client::proto::Request retire;
  retire.mutable_admin()->set_operation(map::proto::AdminRequest::RETIRE);
  cluster.submit_request(leader, retire, "client.0#1");
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::PERMISSION_DENIED);
}

TEST(NodeTest, IgnoresPeerMessagesOfAnotherClusterOrFromUnknownName) {
  NodeCluster cluster;
  proto::SyncRequest request;
  cluster.packets.clear();
  cluster.get_node(0).handle_monitor_message(
      "monitor.1", make_peer_message("other", PeerMessageKind::sync_request, request));
  cluster.get_node(0).handle_monitor_message(
      "monitor.7", make_peer_message(kClusterId, PeerMessageKind::sync_request, request));
  EXPECT_TRUE(cluster.get_node(0).get_status().sync_requesters().empty());
  EXPECT_THAT(cluster.get_log(0), HasSubstr("monitor.1: its cluster_id is not test-cluster"));
  EXPECT_THAT(cluster.get_log(0), HasSubstr("monitor.7: it is not a member"));
}

TEST(NodeTest, RetryAfterFailoverGetsFirstResult) {
  NodeCluster cluster;
  const std::size_t old_leader = cluster.wait_for_leader();
  client::proto::Request create = make_write(1, "key", "value");
  create.mutable_write()->set_expected_version(0);
  const Response first = cluster.execute_request(old_leader, create);
  cluster.stop_monitor(old_leader);
  const Response retry = cluster.execute_request(cluster.wait_for_leader(), create);
  EXPECT_TRUE(retry.is_applied());
  EXPECT_EQ(retry.index(), first.index());
}

TEST(NodeTest, IsolatedLeaderReportsUnknownWriteAndServesNoRead) {
  NodeCluster cluster;
  const std::size_t leader = cluster.wait_for_leader();
  cluster.filter_packet = [&](Packet& packet) { return packet.sender != leader; };
  cluster.submit_request(leader, make_write(1, "key", "value"));
  cluster.submit_request(leader, make_get(2, "key"));
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::OUTCOME_UNKNOWN);
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::NOT_LEADER);
  EXPECT_THAT(cluster.get_log(leader), HasSubstr("stepping down"));
}

TEST(NodeTest, FullDiskStopsMonitorAndConfirmsNothing) {
  NodeCluster cluster(1);
  cluster.write_keys(3);
  cluster.get_disk(0).set_full(true);
  EXPECT_EQ(cluster.execute_request(0, make_write(1, "unsaved", "value")).code(),
            client::proto::OUTCOME_UNKNOWN);
  EXPECT_THAT(cluster.get_node(0).get_status().wait_reason(), HasSubstr("No space left"));
  cluster.get_disk(0).set_full(false);
  cluster.start_monitor(0);
  EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(2, "key3")).entries_size(), 1);
}

TEST(NodeTest, CorruptLogIsArchivedUntilRecoveryCompletes) {
  NodeCluster cluster;
  cluster.write_keys(50);
  cluster.run_for(6s);
  MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
  image.databases.begin()->second.is_corrupt = true;
  cluster.start_monitor(0, image);
  EXPECT_THAT(cluster.get_log(0), HasSubstr("checksum mismatch"));
  EXPECT_EQ(require_value(cluster.get_disk(0).list_databases()).size(), 3);
  cluster.wait_for_convergence();
  cluster.run_for(1s);
  EXPECT_EQ(require_value(cluster.get_disk(0).list_databases()).size(), 2);
}

TEST(NodeTest, DivergedFollowerStopsServingAlsoAfterRestart) {
  NodeCluster cluster;
  const std::size_t follower = (cluster.wait_for_leader() + 1) % 3;
  StoreTransaction transaction =
      require_value(StoreTransaction::begin(*cluster.get_node(follower).get_store()));
  require_value(transaction.write_value(Family::key_value, "stray", "12345678"));
  require_value(std::move(transaction).commit());
  cluster.write_keys(1);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_node(follower).get_status().state(), "failed");
  cluster.start_monitor(follower);
  cluster.write_keys(1);
  EXPECT_THAT(cluster.execute_request(follower, make_get(1, "key1")).error_message(),
              HasSubstr("cross-check failed"));
  cluster.start_monitor(follower, MemoryDiskImage{});
  cluster.wait_for_convergence();
}

// As when the monitors were upgraded at different indexes.
TEST(NodeTest, CrossCheckIgnoresTheEntryCountSinceAMapChange) {
  CrossCheck cross_check;
  cross_check.record_local_state({.applied = {{1}, {9}}, .entries_since_map_change = 5});
  cross_check.record_leader_state({.applied = {{1}, {9}}});
  EXPECT_EQ(cross_check.get_comparison_count(), 1);
  EXPECT_FALSE(cross_check.get_mismatch());
}

TEST(NodeTest, RetryRecordsExpireOnlyAfterTheirLifetime) {
  NodeCluster cluster(3, [](NodeConfig& config) { config.retry_record_lifetime = 20s; });
  cluster.write_keys(1);
  const auto list_record_kinds = [&] {
    std::string kinds;
    require_value(scan_family(*cluster.get_node(0).get_store()->create_snapshot(), Family::retry, "",
                              [&](std::string_view key, std::string_view) {
                                kinds += key.front();
                                return true;
                              }));
    return kinds;
  };
  cluster.run_for(19s);
  EXPECT_EQ(list_record_kinds(), "cp") << "expected a client and its page";
  cluster.run_for(6s);
  cluster.wait_for_convergence();
  EXPECT_EQ(list_record_kinds(), "e") << "expected only the expiry floor";
}

TEST(NodeTest, StatusNamesAwaitedMonitorsAndForcedRecoveryEndsTheWait) {
  NodeCluster cluster;
  cluster.write_keys(20);
  cluster.wait_for_convergence();
  cluster.stop_monitor(2);
  cluster.start_monitor(1, MemoryDiskImage{});
  cluster.start_monitor(0);
  cluster.run_for(10s);
  EXPECT_THAT(cluster.get_node(0).get_status().waiting_for(), testing::ElementsAre("monitor.1", "monitor.2"));
  EXPECT_THAT(cluster.get_log(0), HasSubstr("waiting for monitor.1, monitor.2"));
  client::proto::MembershipRequest recover;
  recover.set_operation(client::proto::MembershipRequest::RECOVER);
  for (const std::size_t id : {0, 1}) recover.add_reachable_names(NodeCluster::get_name(id));
  recover.mutable_recovery_scope()->set_history_id(7);
  recover.mutable_recovery_scope()->set_deadline_us(INT64_MAX);
  client::proto::Request request = make_get(1, "key");
  request.set_membership(recover.SerializeAsString());
  for (const std::size_t id : {0, 1}) {
    cluster.submit_request(id, request, "admin.0#1");
    ASSERT_EQ(cluster.wait_for_response().code(), client::proto::OK);
  }
  cluster.wait_for_convergence();
  EXPECT_EQ(cluster.execute_request(cluster.wait_for_leader(), make_get(1, "key20")).entries_size(), 1);
}

TEST(NodeTest, RefusesDiskOfAnotherMonitor) {
  NodeCluster cluster;
  EXPECT_THAT([&] { cluster.start_monitor(0, cluster.get_disk(1).get_durable_image()); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("belongs to monitor.1")));
}

TEST(NodeTest, AnnouncesTheAddressOfASilentMemberAsUnconfirmed) {
  NodeCluster cluster;
  cluster.stop_monitor(2);
  cluster.run_for(7s);
  EXPECT_THAT(cluster.announced_members.at(0).unconfirmed_names, testing::ElementsAre("monitor.2"));
}

// One follower's wall clock is an hour ahead.
class RollbackReportTest : public testing::Test {
 protected:
  RollbackReportTest() {
    for (std::size_t id = 0; id < 3; ++id) cluster.wall_times[id] = consensus::kEarliestWallTime;
    cluster.wall_times[ahead_id] += 1h;
  }

  void advance_clocks(std::chrono::seconds duration) {
    for (; duration > 0s; --duration) {
      cluster.run_for(1s);
      for (auto& [id, wall_time] : cluster.wall_times) wall_time += 1s;
    }
  }

  void send_report() {
    client::proto::Request probe;
    probe.mutable_find_leader()->mutable_seen_position()->set_index(1000);
    ASSERT_EQ(cluster.execute_request(leader_id, probe).code(), client::proto::CLUSTER_BEHIND);
  }

  void report_lost_write() {
    send_report();
    advance_clocks(3s);
  }

  bool is_reported(std::size_t id) { return cluster.get_node(id).get_status().is_rollback_reported(); }

  NodeCluster cluster;
  const std::size_t leader_id = cluster.wait_for_leader();
  const std::size_t ahead_id = (leader_id + 1) % 3;
};

TEST_F(RollbackReportTest, LastsFiveMinutesOnAMonitorWhoseClockIsAhead) {
  report_lost_write();
  EXPECT_TRUE(is_reported(ahead_id));
  for (std::size_t id = 0; id < 3; ++id) cluster.stop_monitor(id);
  for (const std::size_t id : {ahead_id, leader_id}) {
    cluster.start_monitor(id);
    EXPECT_TRUE(is_reported(id)) << id;
  }
  advance_clocks(293s);
  for (const std::size_t id : {ahead_id, leader_id}) EXPECT_TRUE(is_reported(id)) << id;
  advance_clocks(7s);
  for (const std::size_t id : {ahead_id, leader_id}) EXPECT_FALSE(is_reported(id)) << id;
  cluster.start_monitor(leader_id);
  advance_clocks(3s);
  EXPECT_FALSE(is_reported(leader_id));
}

TEST_F(RollbackReportTest, ReachesAMonitorThatStoredAnEarlierReportWithALaterWallTime) {
  report_lost_write();
  cluster.stop_monitor(ahead_id);
  advance_clocks(301s);
  report_lost_write();
  cluster.start_monitor(ahead_id);
  advance_clocks(3s);
  EXPECT_TRUE(is_reported(ahead_id));
}

TEST_F(RollbackReportTest, DelayedAnnouncementDoesNotProlongAReport) {
  const std::size_t stopped_id = (leader_id + 2) % 3;
  cluster.stop_monitor(stopped_id);
  NodeCluster::Packet delayed_packet;
  cluster.filter_packet = [&](NodeCluster::Packet& packet) {
    if (packet.sender == leader_id && packet.has_kind(PeerMessageKind::announcement))
      delayed_packet = {leader_id, stopped_id, packet.message};
    return true;
  };
  report_lost_write();
  cluster.filter_packet = nullptr;
  advance_clocks(240s);
  cluster.start_monitor(stopped_id);
  cluster.packets.push_front(delayed_packet);
  advance_clocks(53s);
  EXPECT_TRUE(is_reported(stopped_id));
  advance_clocks(7s);
  EXPECT_FALSE(is_reported(stopped_id));
  cluster.start_monitor(stopped_id);
  EXPECT_FALSE(is_reported(stopped_id));
}

TEST_F(RollbackReportTest, DelayedAnnouncementsOfSeveralReportsProlongNone) {
  const std::size_t stopped_id = (leader_id + 2) % 3;
  cluster.stop_monitor(stopped_id);
  std::vector<NodeCluster::Packet> delayed_packets;
  cluster.filter_packet = [&](NodeCluster::Packet& packet) {
    if (packet.sender == leader_id && packet.has_kind(PeerMessageKind::announcement))
      delayed_packets.push_back({leader_id, stopped_id, packet.message});
    return true;
  };
  for (int count = 0; count < 8; ++count) {
    send_report();
    cluster.run_for(230ms);
  }
  advance_clocks(3s);
  cluster.filter_packet = nullptr;
  advance_clocks(240s);
  cluster.start_monitor(stopped_id);
  cluster.packets.insert(cluster.packets.begin(), delayed_packets.begin(), delayed_packets.end());
  advance_clocks(53s);
  EXPECT_TRUE(is_reported(stopped_id));
  advance_clocks(7s);
  EXPECT_FALSE(is_reported(stopped_id));
}

TEST_F(RollbackReportTest, RestartWithALaterWallTimeShortensNoOtherMonitorsReport) {
  report_lost_write();
  cluster.stop_monitor(leader_id);
  cluster.wall_times[leader_id] += 290s;
  cluster.start_monitor(leader_id);
  for (const std::size_t id : {ahead_id, (leader_id + 2) % 3})
    cluster.get_node(id).handle_monitor_reset(NodeCluster::get_name(leader_id));
  advance_clocks(20s);
  EXPECT_TRUE(is_reported(ahead_id));
  EXPECT_TRUE(is_reported((leader_id + 2) % 3));
}

TEST(NodeTest, KeepsNoNameOfADisconnectedClient) {
  NodeCluster cluster(1);
  for (const char* name : {"admin.0#1", "daemon.0#1", "daemon.1", "monitor.8#1", "monitor.9"})
    cluster.get_node(0).handle_monitor_disconnect(name);
  // Each second, the node visits every name that it knows.
  cluster.run_for(std::chrono::seconds(2));
  EXPECT_THAT(cluster.closed_session_names, testing::ElementsAre("monitor.9"));
}

}  // namespace
}  // namespace seqlink::monitor
