// When a new leader starts to change the map.
#include "monitor/storage/encoding.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;

class NewLeaderTest : public testing::Test {
 protected:
  void send_boot() {
    map::proto::MapMessage body;
    map::proto::DaemonStatus& status = *body.mutable_status();
    status.set_name("daemon.0");
    status.set_incarnation(1);
    status.set_request(map::proto::DaemonStatus::BOOT);
    status.set_host("host.0");
    status.set_ip("192.0.2.1");
    status.set_port(7000);
    cluster.get_node(leader).handle_client_message("daemon.0#1", map::encode_map_message(body), {daemon_key});
    cluster.get_node(leader).flush();
  }

  bool boot_daemon() {
    for (int count = 0; count < 50; ++count) {
      send_boot();
      cluster.run_for(10ms);
    }
    return cluster.get_node(leader).get_map_summary().up_count == 1;
  }

  // The next leader's store has not applied `request`, and no peer tells it of a revocation.
  void fail_over_behind(const client::proto::Request& request) {
    cluster.run_for(1s);
    cluster.filter_packet = [](const NodeCluster::Packet& packet) {
      return !packet.has_kind(PeerMessageKind::revoked_keys);
    };
    for (const std::size_t offset : {1, 2}) cluster.stalled_lanes.emplace((leader + offset) % 3, Lane::apply);
    ASSERT_TRUE(cluster.execute_request(leader, request).is_applied());
    cluster.stop_monitor(leader);
    leader = cluster.wait_for_leader();
  }

  const std::string daemon_key = std::string(64, 'a');
  NodeCluster cluster;
  std::size_t leader = cluster.wait_for_leader();
};

TEST_F(NewLeaderTest, MapChangesWhileTheStoreHasABacklog) {
  fail_over_behind(make_write(1, "key", "value"));
  EXPECT_TRUE(boot_daemon());
}

TEST_F(NewLeaderTest, MapWaitsForARevocationInTheBacklog) {
  client::proto::Request revocation = make_write(1, "key", "value");
  revocation.mutable_change_access()->mutable_revoke_certificate()->set_key_fingerprint(daemon_key);
  fail_over_behind(revocation);
  EXPECT_FALSE(boot_daemon());
}

TEST_F(NewLeaderTest, FirstBootOfANewClusterHasAnEvent) {
  ASSERT_EQ(cluster.get_node(leader).get_feature_gate().get_enabled_version(), kInitialFeatureVersion);
  ASSERT_TRUE(boot_daemon());
  client::proto::Request request;
  request.mutable_list_events()->set_subject("daemon.0");
  const auto page = parse_proto<map::proto::EventPage>(cluster.execute_request(leader, request).event_page());
  EXPECT_EQ(page.value().items_size(), 1);
}

}  // namespace
}  // namespace seqlink::monitor
