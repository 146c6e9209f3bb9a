#include <csignal>

#include "cli/deploy/local_processes.h"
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
  EXPECT_GT(report.at("status").at("feature_version"), 1);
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

TEST_F(ClusterCommandTest, UpReportsWhyAProcessExitedAndStopsTheOthers) {
  create_cluster({.monitor_count = 1, .daemon_count = 1, .daemon_toml = "misspelled = 1"});
  expect_error({"cluster", "up"}, 1, "io_error", "misspelled: unknown key");
  EXPECT_TRUE(run_json({"cluster", "down"}).at("stopped").empty());
}

TEST_F(ClusterCommandTest, InterruptedUpStopsOnlyTheProcessesThatItStarted) {
  // Two of five monitors are no quorum, so `up` keeps waiting.
  create_cluster({.monitor_count = 5});
  expect_error({"cluster", "up", "monitor.0", "--timeout", "0"}, 3, "unavailable", "keep running");
  for (const int signal_number : {SIGINT, SIGTERM}) {
    deploy::ChildProcess command = start_seqlink({"cluster", "up", "monitor.0", "monitor.1"});
    wait_until("monitor.1 runs", [&] { return deploy::is_process_running(get_layout(), "monitor.1"); });
    command.send_signal(signal_number);
    EXPECT_EQ(command.wait_for_exit(kTimeout), 1);
    EXPECT_FALSE(deploy::is_process_running(get_layout(), "monitor.1"));
    EXPECT_TRUE(deploy::is_process_running(get_layout(), "monitor.0"));
  }
}

TEST_F(ClusterCommandTest, InterruptedInitLeavesAnEmptyDirectory) {
  deploy::ChildProcess command = start_seqlink({"cluster", "init", "--daemons", "10000"});
  wait_until("daemon.0 is written", [&] { return exists(get_layout().get_config_path("daemon.0")); });
  command.send_signal(SIGINT);
  EXPECT_EQ(command.wait_for_exit(kTimeout), 1);
  EXPECT_TRUE(std::filesystem::is_empty(get_layout().directory));
}

TEST_F(ClusterCommandTest, ConcurrentUpCommandsStartEachProcessOnce) {
  std::array<deploy::ChildProcess, 3> commands;
  for (auto& command : commands) command = start_seqlink({"cluster", "up", "--monitors=1", "--daemons=1"});
  for (auto& command : commands) EXPECT_EQ(command.wait_for_exit(kTimeout), 0);
  EXPECT_EQ(run_json({"cluster", "down"}).at("stopped").size(), 2U);
}

TEST_F(ClusterCommandTest, SetAddressMovesTheMetricsAddressOrChangesNoFile) {
  run_json({"cluster", "init", "--monitor", "127.0.0.2:7000", "127.0.0.3:7000", "--daemon", "127.0.0.3:0",
            "--metrics-port", "9100"});
  const auto load_config = [&](const char* name) {
    return unwrap_result(load_process_config(get_layout().get_config_path(name)));
  };
  run_json({"cluster", "set-address", "monitor.1", "127.0.0.10:7001"});
  EXPECT_EQ(load_config("monitor.1").messenger.listen_address, (Address{"127.0.0.10", 7001}));
  EXPECT_EQ(load_config("monitor.1").metrics_address, (Address{"127.0.0.10", 9100}));
  EXPECT_EQ(load_config("daemon.0").metrics_address, (Address{"127.0.0.3", 9101}));

  expect_error({"cluster", "set-address", "daemon.0", "127.0.0.4:1"}, 2, "invalid_argument", "not a monitor");
  unwrap_result(write_file_atomically(get_layout().get_config_path("monitor.1"), "invalid"));
  expect_error({"cluster", "set-address", "monitor.0", "127.0.0.4:1"}, 2, "invalid_argument",
               "monitor.1/seqlink.toml:1");
  EXPECT_EQ(load_config("admin.0").messenger.peer_addresses.at("monitor.0"), (Address{"127.0.0.2", 7000}));
}

TEST_F(ClusterCommandTest, DirectoryOptionOverridesTheEnvironment) {
  const std::string other_directory = get_temporary_directory() / "other";
  const auto run_with_variable = [&](Arguments command_line) {
    command_line.insert(command_line.begin(), {"env", "SEQLINK_DIRECTORY=" + other_directory});
    return unwrap_result(deploy::run_program(command_line)).standard_output;
  };
  EXPECT_THAT(
      run_with_variable({deploy::get_sibling_program_path("seqlink"), "cluster", "init", "--monitors=1"}),
      HasSubstr(other_directory));
  for (const Arguments& arguments : {Arguments{"cluster", "init", "--monitors=1", "--daemons=0"},
                                     {"cluster", "renew"},
                                     {"cluster", "up"},
                                     {"cluster", "down"}}) {
    EXPECT_THAT(run_with_variable(make_command_line(arguments)), HasSubstr(get_layout().directory.string()));
  }
}

TEST_F(ClusterCommandTest, StatusWaitsForTheExpectedDaemonCount) {
  start_cluster({.monitor_count = 1, .daemon_count = 1});
  run_json({"status", "--wait", "0.2", "--daemons", "1"}, 3);
  start_process("daemon.0");
  EXPECT_EQ(run_json({"status", "--wait", "60", "--daemons", "1"}).at("daemons").at("up"), 1);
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
  expect_error({"cluster", "issue", "daemon.1", "--host", "a\nb"}, 2, "invalid_argument", "printable");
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
  EXPECT_EQ(get_daemon("daemon.0").at("address"), original.at("address"));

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
  run_json({"kv", "put", "client.0/key", "value", "--config", config_path});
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
