// Grants, revocation, the replacement of the authority, and the checks of a cluster's identity and history.
#include "common/file.h"
#include "support/cluster/command_test.h"
#include "support/cluster/counter_load.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class AccessTest : public CommandTest {
 protected:
  // Copies the process's configuration and credentials, as a thief would, and returns the copy's directory.
  std::filesystem::path copy_identity(const std::string& name) {
    std::filesystem::path directory = get_temporary_directory() / ("copy-of-" + name);
    std::filesystem::create_directory(directory);
    std::filesystem::copy(get_layout().get_config_path(name), directory);
    std::filesystem::copy(get_layout().get_credentials_directory(name), directory / "credentials");
    return directory;
  }
};

TEST_F(AccessTest, GrantAndRevokeChangeWhatAClientMayAccess) {
  start_cluster({.monitor_count = 1});
  const std::string config = run_json({"cluster", "issue", "client.app"}).at("configs").at("client.app");
  run_json({"kv", "put", "client.app/key", "1", "--config", config});
  expect_error({"kv", "put", "pool/a", "1", "--config", config}, 1, "permission_denied",
               "seqlink auth grant client.app write");
  wait_until("the refusal is logged",
             [&] { return count_log_matches("monitor.0", "has no write grant") == 1; });
  run_json({"auth", "grant", "client.app", "write", "pool/"});
  EXPECT_EQ(run_json({"auth", "list"}).at("grants").dump(),
            R"([{"access":"write","name":"client.app","prefix":"pool/"}])");
  run_json({"kv", "put", "pool/a", "1", "--config", config});
  run_json({"auth", "revoke", "client.app", "pool/"});
  expect_error({"kv", "get", "pool/a", "--config", config}, 1, "permission_denied", "no read grant");
  expect_error({"auth", "revoke", "client.app", "pool/"}, 1, "not_found", "has no grant");
  expect_error({"auth", "grant", "two words", "read", "a"}, 2, "invalid_argument", "two words");
}

TEST_F(AccessTest, EmptyMonitorWithoutAQuorumRefusesARevokedCertificate) {
  start_cluster({});
  const std::filesystem::path copy = copy_identity("admin.0");
  run_json({"cluster", "renew", "admin.0"});
  run_json({"auth", "revoke-certificate", copy / "credentials/admin.0.crt"});
  wait_for_convergence();
  for (const char* name : {"monitor.1", "monitor.2"}) kill_process(name);
  std::filesystem::remove_all(get_layout().get_data_directory("monitor.2"));
  start_process("monitor.2");
  // This error needs the refusals of both running monitors.
  const auto client =
      unwrap_result(MonitorClient::create(unwrap_result(load_process_config(copy / "seqlink.toml"))));
  wait_until("a majority refuses the certificate", [&] {
    const auto result = client->get_value("key");
    return !result && result.error().code == ErrorCode::permission_denied;
  });
}

TEST_F(AccessTest, RevokedCertificateLosesOpenConnectionsAndStaysRefusedAfterRestarts) {
  start_cluster({.daemon_count = 2});
  start_load_daemons();
  const std::filesystem::path copy = copy_identity("admin.0");
  const std::string config = copy / "seqlink.toml";
  const std::string certificate = copy / "credentials/admin.0.crt";
  const auto thief = unwrap_result(MonitorClient::create(unwrap_result(load_process_config(config))));
  unwrap_result(thief->put_value("key", "before"));
  run_json({"sessions", "daemon.0", "--config", config});
  expect_error({"auth", "revoke-certificate", certificate}, 2, "invalid_argument", "this command uses");

  run_json({"cluster", "renew", "admin.0"});
  run_json({"auth", "revoke-certificate", certificate});
  EXPECT_EQ(run_json({"auth", "list"}).at("revoked_certificates").at(0).at("name"), "admin.0");
  wait_until("the open client is refused", [&] {
    const auto result = thief->get_value("key");
    return !result && result.error().code == ErrorCode::permission_denied;
  });

  // Without a quorum, each process has only what it saved.
  const auto wait_for_saved_revocation = [&](const std::string& name) {
    wait_until(name + " has saved the revocation", [&] {
      return std::filesystem::exists(get_layout().get_data_directory(name) / "cluster-directory");
    });
  };
  for (const char* name : {"daemon.0", "daemon.1", "monitor.0", "monitor.1", "monitor.2"})
    wait_for_saved_revocation(name);
  for (const std::string& name : get_layout().list_names("monitor")) kill_process(name);
  for (const std::string& name : get_layout().list_names("monitor")) start_process(name);
  expect_error({"kv", "get", "key", "--timeout", "60", "--config", config}, 1, "permission_denied",
               "revoked");
}

TEST_F(AccessTest, DaemonsDisconnectAPeerWhoseCertificateIsRevoked) {
  start_cluster({.monitor_count = 1, .daemon_count = 3});
  start_load_daemons();
  wait_until("daemon.0 has its sessions", [&] { return list_connected_peers("daemon.0").size() == 2; });
  run_json(
      {"auth", "revoke-certificate", get_layout().get_credentials_directory("daemon.2") / "daemon.2.crt"});
  wait_until("daemon.0 has disconnected daemon.2",
             [&] { return !list_connected_peers("daemon.0").contains("daemon.2"); });
  // A retirement would disconnect it too, but only after a minute.
  EXPECT_NE(unwrap_result(get_client().list_daemons({"daemon.2"})).daemons.at(0).state, DaemonState::retired);
  EXPECT_TRUE(list_connected_peers("daemon.0").contains("daemon.1"));
}

TEST_F(AccessTest, AuthorityIsReplacedUnderLoadWithoutASessionReset) {
  start_cluster({.daemon_count = 2});
  start_load_daemons();
  const std::string old_config = copy_identity("admin.0") / "seqlink.toml";
  const auto old_client =
      unwrap_result(MonitorClient::create(unwrap_result(load_process_config(old_config))));
  unwrap_result(old_client->put_value("key", "before"));
  CounterLoad load(get_client());
  expect_error({"auth", "replace-authority", "finish"}, 1, "not_found", "prepare first");
  for (const char* step : {"prepare", "activate", "finish"}) {
    std::map<std::string, std::size_t> reload_counts;
    for (const std::string& name : get_layout().list_names(""))
      reload_counts[name] = count_log_matches(name, "reloaded the credentials");
    reload_counts.erase("admin.0");
    run_json({"auth", "replace-authority", step});
    for (const auto& entry : reload_counts) {
      wait_until(entry.first + " has reloaded",
                 [&] { return count_log_matches(entry.first, "reloaded the credentials") > entry.second; });
    }
    run_json({"status", "--wait", "60"});
    load.wait_for_writes();
  }
  wait_until("the old authority's client is refused", [&] {
    const auto result = old_client->get_value("key");
    return !result && result.error().code == ErrorCode::permission_denied;
  });
  load.stop_and_verify(get_client());
  EXPECT_EQ(run_json({"sessions", "daemon.0"}).at("sessions").at(0).at("last_reset_reason"), "");
  const std::string config = run_json({"cluster", "issue", "client.new"}).at("configs").at("client.new");
  run_json({"kv", "put", "client.new/key", "1", "--config", config});
}

TEST_F(AccessTest, ClientWithAnotherClusterIdIsRefusedDespiteAValidCertificate) {
  start_cluster();
  ProcessConfig config = unwrap_result(load_process_config(get_layout().get_config_path("admin.0")));
  config.path.clear();
  config.cluster_id = "restored";
  const auto result = unwrap_result(MonitorClient::create(config, {kTimeout}))->put_value("key", "value");
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::permission_denied);
  EXPECT_THAT(result.error().message, HasSubstr("expects \"restored\""));
  EXPECT_FALSE(unwrap_result(get_client().get_value("key")).entry);
}

TEST_F(AccessTest, ClientThatSawALostWriteGetsAnErrorInsteadOfOldData) {
  start_cluster({.monitor_count = 1});
  const auto client = create_client("admin.0");
  unwrap_result(client->put_value("key", "old"));
  save_disk_image("monitor.0");
  unwrap_result(client->put_value("key", "lost"));
  roll_back_disk("monitor.0");
  remove_write_marker("monitor.0");
  start_process("monitor.0");
  const auto result = client->get_value("key");
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::corrupt_data);
  EXPECT_THAT(result.error().message, HasSubstr("lost confirmed writes"));
}

}  // namespace
}  // namespace seqlink::test
