// ClusterClient against real monitors.
#include "seqlink/cluster_client.h"

#include "integration/cluster/member_fixture.h"
#include "seqlink/daemon_admin.h"

namespace seqlink::test {
namespace {

class ClusterClientTest : public ClusterMemberTest {
 protected:
  std::unique_ptr<ClusterClient> create_cluster_client(MapChangeHandler on_map_change = {}) {
    std::ignore = create_client("client.0");  // Issues the certificate.
    const ProcessConfig config = unwrap_result(load_process_config(get_layout().get_config_path("client.0")));
    return unwrap_result(ClusterClient::create(config, {}, std::move(on_map_change)));
  }
};

TEST_F(ClusterClientTest, SendsByNameToADaemonThatBootsLaterAndToItsNextProcess) {
  start_cluster({.daemon_count = 1});
  const auto client = create_cluster_client();
  unwrap_result(client->wait_for_map(kTimeout));
  for (int round = 0; round < 2; ++round) {
    Session session;
    wait_until("a new session", [&] {
      session = unwrap_result(client->get_messenger().open_session("daemon.0"));
      return session.send({}).has_value();
    });
    ClusterConfig config = load_config(0);
    config.client_address = {"127.0.0.9", 0};
    Observer& daemon = start_member(config);
    ASSERT_TRUE(session.flush(kTimeout));
    EXPECT_EQ(daemon.message_count, 1);
    EXPECT_EQ(session.get_status().peer_address, get_daemon(0).client_address.value());
    EXPECT_NE(get_daemon(0).address.ip, "127.0.0.9");
    daemon.member.reset();
    wait_until("the reset", [&] { return session.is_reset(); });
  }
  EXPECT_EQ(client->list_daemons().daemons.size(), 1);
}

TEST_F(ClusterClientTest, SessionIsAvailableWhileTheMapSaysSo) {
  start_cluster({.daemon_count = 1});
  const auto client = create_cluster_client();
  const auto is_available = [](ClusterClient& cluster_client) {
    return unwrap_result(cluster_client.get_messenger().open_session("daemon.0")).is_available();
  };
  Observer& daemon = start_member(load_config(0));
  unwrap_result(daemon.member->wait_until_joined(kTimeout));
  wait_until("an available session", [&] { return is_available(*client); });
  daemon.member.reset();
  wait_until("an unavailable session", [&] { return !is_available(*client); });

  wait_until_state(0, "down");
  const auto later_client = create_cluster_client();
  unwrap_result(later_client->wait_for_map(kTimeout));
  wait_until("the mark-down", [&] { return later_client->find_daemon("daemon.0") == get_daemon(0); });
  EXPECT_FALSE(is_available(*later_client));
  start_member(load_config(0));
  wait_until("available sessions", [&] { return is_available(*client) && is_available(*later_client); });
}

TEST_F(ClusterClientTest, GetsEachChangeWhileTheMonitorsRestartInTurn) {
  start_cluster({.daemon_count = 1});
  unwrap_result(start_member(load_config(0)).member->wait_until_joined(kTimeout));
  std::atomic<MapEpoch> reported_epoch;
  std::atomic<bool> is_in_maintenance = false;
  const auto client = create_cluster_client([&](const DaemonList& changes) {
    reported_epoch = changes.epoch;
    is_in_maintenance = changes.settings.is_in_maintenance;
  });
  for (const std::string& name : get_layout().list_names("monitor")) {
    kill_process(name);
    wait_for_leader();
    const MapEpoch epoch = unwrap_result(get_client().mark_daemons_down({"daemon.0"}));
    wait_until("on_map_change", [&] { return reported_epoch.load() >= epoch; });
    start_process(name);
    wait_for_voters();
  }
  unwrap_result(DaemonAdmin(get_client()).start_maintenance());
  wait_until("the settings", [&] { return is_in_maintenance.load(); });
}

TEST_F(ClusterClientTest, StoreRefusesAClientWhoseMapHasALostEpoch) {
  start_cluster();
  const auto client = create_cluster_client();
  wait_for_convergence();
  kill_process("monitor.2");
  const MapEpoch epoch = unwrap_result(create_client("admin.0")->set_map_value("key", "lost")).epoch;
  unwrap_result(client->wait_for_map_epoch(epoch, kTimeout));
  kill_process("monitor.0");
  wipe_disk("monitor.1");
  for (const char* name : {"monitor.1", "monitor.2"}) start_process(name);
  wait_until("the recovery", [&] { return run_seqlink({"monitor", "recover", "--yes"}).exit_status == 0; });
  Result<GetResult> result;
  wait_until("an answer", [&] {
    result = client->get_monitor_client().get_value("client.0/key");
    return result || result.error().code != ErrorCode::unavailable;
  });
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::corrupt_data);
}

}  // namespace
}  // namespace seqlink::test
