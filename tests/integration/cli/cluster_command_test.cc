#include "common/file.h"
#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using ClusterCommandTest = CommandTest;
using ::testing::HasSubstr;

TEST_F(ClusterCommandTest, StartsStopsAndRestartsWithItsData) {
  const auto report = run_json({"cluster", "up", "--daemons", "3"});
  EXPECT_EQ(report.at("started").size(), 8U);
  EXPECT_EQ(report.at("status").at("voter_count"), 5);
  EXPECT_EQ(report.at("status").at("daemons").at("up"), 3);
  run_json({"kv", "put", "key", "value"});
  EXPECT_TRUE(run_json({"cluster", "up"}).at("started").empty());
  expect_error({"cluster", "up", "--daemons", "4"}, 2, "invalid_argument",
               "already holds 5 monitors and 3 daemons");

  EXPECT_EQ(run_json({"cluster", "down"}).at("stopped").size(), 8U);
  EXPECT_EQ(run_json({"status", "--timeout", "0.2"}, 3).at("voter_count"), 0);
  run_json({"cluster", "issue", "daemon.3", "--address", "127.0.0.1:0"});
  EXPECT_EQ(run_json({"cluster", "up"}).at("status").at("daemons").at("up"), 4);
  EXPECT_EQ(run_json({"kv", "get", "key"}).at("value"), "value");
}

TEST_F(ClusterCommandTest, UpReportsWhyAProcessExited) {
  create_cluster({.monitor_count = 1, .monitor_toml = "misspelled = 1"});
  expect_error({"cluster", "up"}, 1, "io_error", "misspelled: unknown key");
}

TEST_F(ClusterCommandTest, DownIgnoresAReusedProcessId) {
  create_cluster({.monitor_count = 1});
  auto other_process =
      unwrap_result(deploy::ChildProcess::start_program({"sleep", "600"}, get_temporary_directory() / "log"));
  unwrap_result(write_file_atomically(get_layout().directory / "monitor.0" / "pid",
                                      std::to_string(other_process.get_pid()) + " 1 0"));
  EXPECT_TRUE(run_json({"cluster", "down"}).at("stopped").empty());
  EXPECT_TRUE(other_process.is_running());
}

TEST_F(ClusterCommandTest, InitWritesRelocatableDirectoriesAndNeverOverwrites) {
  expect_error({"cluster", "init", "--monitor", "127.0.0.1:7000", "127.0.0.1:7000"}, 2, "invalid_argument",
               "same address");
  run_json({"cluster", "init", "--monitor", "127.0.0.2:7000", "127.0.0.3:7000", "--daemon", "127.0.0.4:0"});
  expect_error({"cluster", "init"}, 1, "already_exists", "not an empty directory");
  expect_error({"cluster", "issue", "daemon.0"}, 1, "already_exists", "daemon.0");
  expect_error({"cluster", "issue", "monitor.2"}, 2, "invalid_argument", "fixed");
  expect_error({"cluster", "issue", ".."}, 2, "invalid_argument", "reserved");

  const auto destination = get_temporary_directory() / "machine";
  std::filesystem::rename(get_layout().directory / "daemon.0", destination);
  const ProcessConfig config = unwrap_result(load_process_config(destination / "seqlink.toml"));
  EXPECT_EQ(config.host, "127.0.0.4");
  EXPECT_EQ(config.messenger.data_directory, destination / "data");
  EXPECT_EQ(config.messenger.peer_addresses.at("monitor.1"), (Address{"127.0.0.3", 7000}));
  EXPECT_FALSE(std::filesystem::exists(destination / "credentials" / "ca.key"));
}

TEST_F(ClusterCommandTest, StatusNamesTheMonitorsThatARecoveryWaitsFor) {
  create_cluster();
  start_process("monitor.0");
  wait_until("monitor.0 waits", [&] { return !get_monitor_status("monitor.0").waiting_for.empty(); });
  const auto status = run_json({"status"}, 3);
  EXPECT_EQ(status.at("has_quorum"), false);
  EXPECT_EQ(status["monitors"][0].at("state"), "recovering");
  EXPECT_EQ(status["monitors"][1].at("state"), "unreachable");
  EXPECT_THAT(run_seqlink({"status"}).standard_output,
              ::testing::ContainsRegex("recovering[^\n]*monitor.1[^\n]*monitor.2"));
}

TEST_F(ClusterCommandTest, MarksDownAndRetiresDaemons) {
  start_cluster({.daemon_count = 4});
  start_load_daemons();
  const auto get_daemon = [&](const std::string& name) {
    return run_json({"daemon", "list", name}).at("daemons").at(0);
  };
  const auto original = get_daemon("daemon.0");
  const auto down_epoch = run_json({"daemon", "down", "daemon.0"}).at("epoch");
  wait_until("daemon.0 is up again", [&] {
    const auto daemon = get_daemon("daemon.0");
    return daemon.at("state") == "up" && daemon.at("state_epoch") > down_epoch;
  });
  EXPECT_EQ(get_daemon("daemon.0").at("incarnation"), original.at("incarnation"));
  EXPECT_NE(get_daemon("daemon.0").at("address"), original.at("address"));

  kill_process("daemon.1");
  run_json({"daemon", "retire", "daemon.1"});
  EXPECT_EQ(get_daemon("daemon.1").at("state"), "retired");
  EXPECT_EQ(run_json({"status"}).at("daemons").at("retired"), 1);
  expect_error({"daemon", "retire", "daemon.2", "daemon.9"}, 1, "not_found", "daemon.9");
  EXPECT_EQ(get_daemon("daemon.2").at("state"), "up");
}

TEST_F(ClusterCommandTest, AdministrationNeedsTheAdminRole) {
  start_cluster({.monitor_count = 1});
  const std::string config_path = run_json({"cluster", "issue", "client.0"}).at("configs").at("client.0");
  run_json({"kv", "put", "key", "value", "--config", config_path});
  expect_error({"daemon", "down", "daemon.0", "--config", config_path}, 1, "permission_denied", "admin.*");
  expect_error({"sessions", "daemon.0", "--config", config_path}, 1, "permission_denied", "admin.*");
}

TEST_F(ClusterCommandTest, SessionsListsThePausedPeerFirst) {
  start_cluster({.daemon_count = 4});
  start_load_daemons();
  wait_until("daemon.0 has its sessions",
             [&] { return run_json({"sessions", "daemon.0"}).at("sessions").size() == 3; });
  pause_process("daemon.2");
  wait_until("daemon.2 is listed first", [&] {
    const auto session = run_json({"sessions", "daemon.0"}).at("sessions").at(0);
    return session.at("peer") == "daemon.2" && session.at("queued_bytes") > 0 &&
           session.at("silence_ms") > 1000;
  });
  EXPECT_THAT(run_seqlink({"sessions", "daemon.0"}).standard_output, HasSubstr("CREDIT_BYTES"));
  expect_error({"sessions", "daemon.2", "--timeout", "2"}, 3, "unavailable", "daemon.2");
  expect_error({"sessions", "daemon.9"}, 1, "not_found", "daemon.9");
}

}  // namespace
}  // namespace seqlink::test
