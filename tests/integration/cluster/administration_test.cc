// The commands for daemons, settings and maintenance, against real monitors and load daemons.
#include "support/cluster/command_test.h"

#include "cli/deploy/local_processes.h"
#include "seqlink/version.h"

namespace seqlink::test {
namespace {

using ::testing::HasSubstr;

class DaemonCommandTest : public CommandTest {
 protected:
  nlohmann::json get_daemon(const std::string& name) {
    return run_json({"daemon", "list", name}).at("daemons").at(0);
  }

  void wait_until_state(const std::string& name, const std::string& state) {
    wait_until(name + " is " + state, [&] { return get_daemon(name).at("state") == state; });
  }
};

TEST_F(DaemonCommandTest, DaemonThatDoesNotReturnIsUnhealthyUntilAnAdministratorRetiresIt) {
  start_cluster({.monitor_count = 1, .daemon_count = 5});
  start_load_daemons();
  EXPECT_EQ(run_json({"settings", "set", "retirement_timeout_s", "3"}).at("retirement_timeout_s"), 3);
  const std::string host = get_daemon("daemon.0").at("host");
  run_json({"maintenance", "start", host});
  stop_process("daemon.0");
  stop_process("daemon.1");
  wait_until_state("daemon.1", "retired");
  EXPECT_EQ(get_daemon("daemon.0").at("state"), "down");
  EXPECT_THAT(run_seqlink({"status"}).standard_output, HasSubstr("maintenance: " + host));

  run_json({"maintenance", "end", host});
  wait_until_state("daemon.0", "retired");
  EXPECT_NE(run_seqlink({"status", "--wait", "0.1"}).exit_status, 0);
  run_json({"daemon", "retire", "daemon.0", "daemon.1"});
  run_json({"status", "--wait", "60"});
}

TEST_F(DaemonCommandTest, SettingsSurviveARestartAndInvalidOnesAreRefused) {
  start_cluster({.monitor_count = 1});
  run_json({"settings", "set", "report_timeout_s", "7.5"});
  run_json({"maintenance", "start"});
  expect_error({"settings", "set", "report_timeout_s", "2"}, 2, "invalid_argument", "expected 3 to 3600");
  expect_error({"settings", "set", "timeout", "5"}, 2, "invalid_argument", "retirement_timeout_s");
  expect_error({"maintenance", "start", "host.9"}, 1, "not_found", "host.9");
  const std::string config_path = run_json({"cluster", "issue", "client.0"}).at("configs").at("client.0");
  expect_error({"maintenance", "end", "--config", config_path}, 1, "permission_denied", "admin.");

  kill_process("monitor.0");
  start_process("monitor.0");
  const nlohmann::json settings = run_json({"settings", "list", "--timeout", "60"});
  EXPECT_EQ(settings.at("report_timeout_s"), 7.5);
  EXPECT_EQ(settings.at("is_in_maintenance"), true);
  EXPECT_EQ(run_json({"settings", "reset", "report_timeout_s"}).at("report_timeout_s"), 6);
}

TEST_F(DaemonCommandTest, HeldDaemonBootsDownAndIsUpAfterItsRelease) {
  start_cluster(
      {.monitor_count = 1, .daemon_count = 2, .daemon_toml = "[daemon]\nlabels = { rack = \"r7\" }\n"});
  start_load_daemons();
  const nlohmann::json original = get_daemon("daemon.0");
  EXPECT_EQ(original.at("version"), kVersion);
  EXPECT_EQ(original.at("labels").at("rack"), "r7");
  run_json({"daemon", "hold", "daemon.0"});
  kill_process("daemon.0");
  start_process("daemon.0");
  wait_until("the boot",
             [&] { return get_daemon("daemon.0").at("incarnation") > original.at("incarnation"); });
  EXPECT_EQ(get_daemon("daemon.0").at("cause"), "hold");
  run_json({"daemon", "release", "daemon.0"});
  wait_until_state("daemon.0", "up");
}

TEST_F(DaemonCommandTest, DaemonLearnsAReplacedMonitorAndKeepsItAcrossARestart) {
  start_cluster({.monitor_count = 1, .daemon_count = 1});
  start_load_daemons();
  // The daemon's file keeps the old list.
  const std::filesystem::path saved_path = get_temporary_directory() / "daemon.toml";
  std::filesystem::rename(get_layout().get_config_path("daemon.0"), saved_path);
  const std::string address = to_string(unwrap_result(deploy::find_free_loopback_addresses(1)).at(0));
  run_json({"cluster", "issue", "monitor.1", "--address", address});
  start_process("monitor.1");
  run_json({"monitor", "add", "monitor.1", address, "--wait", "60", "--timeout", "60"});
  run_json({"monitor", "remove", "monitor.0", "--timeout", "60"});
  wipe_disk("monitor.0");
  run_json({"daemon", "down", "daemon.0", "--timeout", "60"});
  wait_until_state("daemon.0", "up");

  stop_process("daemon.0");
  std::filesystem::rename(saved_path, get_layout().get_config_path("daemon.0"));
  start_process("daemon.0");
  wait_until("the boot", [&] { return get_daemon("daemon.0").at("cause") == "boot"; });
}

TEST_F(DaemonCommandTest, SessionsRanksThePausedDaemonFirstInTheCluster) {
  start_cluster({.monitor_count = 1, .daemon_count = 4});
  start_load_daemons();
  wait_until("the sessions of daemon.2", [&] { return list_connected_peers("daemon.2").size() == 3; });
  EXPECT_EQ(run_json({"sessions"}).at("answer_count"), 4);
  pause_process("daemon.2");
  wait_until_state("daemon.2", "down");
  const nlohmann::json peers = run_json({"sessions", "--limit", "2"}).at("peers");
  ASSERT_EQ(peers.size(), 2);
  EXPECT_EQ(peers[0].at("peer"), "daemon.2");
  EXPECT_EQ(peers[0].at("session_count"), 3);
  EXPECT_GT(peers[0].at("delay_ms"), 3000);
}

}  // namespace
}  // namespace seqlink::test
