// `seqlink monitor` and `seqlink status` on real monitors, with the errors that operators make.
#include <csignal>
#include <regex>

#include "cli/deploy/local_processes.h"
#include "common/file.h"
#include "monitor/storage/write_marker_file.h"
#include "seqlink/version.h"
#include "support/cluster/command_test.h"
#include "support/cluster/counter_load.h"

namespace seqlink::test {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class MonitorCommandTest : public CommandTest {
 protected:
  static std::string find_free_address() {
    return to_string(unwrap_result(deploy::find_free_loopback_addresses(1)).at(0));
  }

  void add_monitor(const std::string& name) {
    const std::string address = find_free_address();
    run_json({"cluster", "issue", name, "--address", address});
    start_process(name);
    run_json({"monitor", "add", name, address, "--wait", "60", "--timeout", "60"});
  }

  void remove_monitor(const std::string& name) {
    run_json({"monitor", "remove", name, "--timeout", "60"});
    wipe_disk(name);
  }

  void simulate_power_loss(const std::string& name) {
    const std::string cluster_id = get_monitor_status(name).cluster_id;
    kill_process(name);
    EXPECT_TRUE(fs::remove(monitor::WriteMarkerFile::get_path({cluster_id, name})));
  }

  nlohmann::json read_status() {
    return nlohmann::json::parse(run_seqlink({"status", "--json", "--timeout", "1"}).standard_output);
  }

  void wait_for_recovery_advice() {
    wait_until("status prints the recovery command", [&] {
      return read_status().value("recovery_command", "") == "seqlink monitor recover --yes";
    });
  }

  void expect_value(const std::string& value) {
    EXPECT_EQ(unwrap_result(get_client().get_value("key")).entry.value().value, value);
  }
};

TEST_F(MonitorCommandTest, ReplacesEveryMachineUnderWrites) {
  start_cluster({.monitor_count = 5, .monitor_toml = "[monitor]\nretained_log_mib = 0.05\n"});
  CounterLoad load(get_client());
  const std::vector<std::string> followers = list_followers();
  remove_monitor(wait_for_leader());
  remove_monitor(followers[0]);
  EXPECT_EQ(run_json({"status", "--wait", "60"}).at("voter_count"), 3);
  for (std::size_t index = 0; index < 5; ++index) {
    load.wait_for_writes();
    add_monitor("monitor.new-" + std::to_string(index));
    if (index < 3) remove_monitor(followers[index + 1]);
  }
  EXPECT_EQ(run_json({"status", "--wait", "60"}).at("voter_count"), 5);
  const auto list = run_json({"monitor", "list"});
  for (const auto& member : list.at("monitors")) {
    EXPECT_THAT(member.at("name").get<std::string>(), HasSubstr("new-"));
    start_process(member.at("name"));
  }
  load.wait_for_writes();
  load.stop_and_verify(get_client());
  wait_for_convergence();
}

TEST_F(MonitorCommandTest, RefusesUnsafeAndMalformedChanges) {
  start_cluster();
  const std::vector<std::string> followers = list_followers();
  const std::string used_address = to_string(get_monitor_status("monitor.0").address);
  expect_error({"monitor", "add", "monitor.3", used_address}, 2, "invalid_argument", "monitor.0 is a member");
  expect_error({"monitor", "add", "monitor.0", find_free_address()}, 2, "invalid_argument", "is a member at");
  expect_error({"monitor", "add", "daemon.3", find_free_address()}, 2, "invalid_argument", "daemon.3");
  expect_error({"monitor", "remove", "monitor.7"}, 1, "not_found", "monitor.7");
  std::ignore = create_client("client.0");
  expect_error({"monitor", "remove", "monitor.0", "--config", get_layout().get_config_path("client.0")}, 1,
               "permission_denied", "admin");
  kill_process(followers[0]);
  expect_error({"monitor", "remove", followers[1]}, 2, "invalid_argument", "would lose the quorum");
  EXPECT_EQ(run_json({"monitor", "remove", followers[0]}).at("monitors").size(), 2);
}

TEST_F(MonitorCommandTest, MonitorThatNeverStartsDoesNotVote) {
  start_cluster({.monitor_count = 1});
  const auto list = run_json({"monitor", "add", "monitor.1", find_free_address(), "--wait", "0.5"}, 3);
  EXPECT_FALSE(list.at("monitors").at(1).at("is_voter"));
  EXPECT_TRUE(get_client().put_value("key", "value"));
}

TEST_F(MonitorCommandTest, MonitorAtAWrongAddressVotesOnlyAfterItsCorrection) {
  start_cluster({.monitor_count = 1});
  const auto addresses = unwrap_result(deploy::find_free_loopback_addresses(2));
  run_json({"cluster", "issue", "monitor.1", "--address", to_string(addresses[0])});
  start_process("monitor.1");
  wait_until("it listens", [&] { return testing::Value(read_log("monitor.1"), HasSubstr("listens on")); });
  run_json({"monitor", "add", "monitor.1", to_string(addresses[1]), "--wait", "0"});
  nlohmann::json member;
  wait_until("the leader has tried the address", [&] {
    member = run_json({"monitor", "list"}).at("monitors").at(1);
    return member.at("is_voter") == true || !member.at("address_error").get<std::string>().empty();
  });
  EXPECT_FALSE(member.at("is_voter"));
  EXPECT_THAT(member.at("address_error").get<std::string>(), HasSubstr(to_string(addresses[1])));
  run_json({"monitor", "add", "monitor.1", to_string(addresses[0]), "--wait", "60", "--timeout", "60"});
}

TEST_F(MonitorCommandTest, EditedListFormsNoSecondCluster) {
  start_cluster();
  unwrap_result(get_client().put_value("key", "old"));
  kill_process("monitor.2");
  unwrap_result(get_client().put_value("key", "new"));
  const fs::path path = get_layout().get_config_path("monitor.2");
  const std::regex other_tables(R"(\[\[monitors\]\]\s+name = .monitor\.[01].\s+address = \S+)");
  unwrap_result(
      write_file_atomically(path, std::regex_replace(unwrap_result(read_file(path)), other_tables, "")));
  start_process("monitor.2");
  const auto status = run_json({"status", "--wait", "60"});
  EXPECT_THAT(status.at("monitors").at(2).at("member_list_mismatch").get<std::string>(),
              HasSubstr("[monitor.2]: the stored list is [monitor.0, monitor.1, monitor.2]"));
  wait_for_convergence();
  expect_value("new");
}

TEST_F(MonitorCommandTest, ReplacedProcessExitsWithTheStatusThatPreventsARestart) {
  start_cluster();
  const std::string name = wait_for_leader();
  pause_process(name);
  deploy::ChildProcess old_process = std::move(get_process(name));
  run_json({"cluster", "set-address", name, find_free_address()});
  const fs::path config_path = get_layout().get_config_path(name);
  unwrap_result(write_file_atomically(
      config_path, std::regex_replace(unwrap_result(read_file(config_path)),
                                      std::regex("data_directory = .*"), "data_directory = 'new_data'")));
  start_process(name);
  run_json({"status", "--wait", "60"});
  unwrap_result(get_client().put_value("key", "value"));
  old_process.send_signal(SIGCONT);
  EXPECT_EQ(old_process.wait_for_exit(kTimeout), 3);
  expect_value("value");
}

TEST_F(MonitorCommandTest, MajorityOfProcessesRestartsWithTwoOfFiveDown) {
  start_cluster({.monitor_count = 5});
  unwrap_result(get_client().put_value("key", "value"));
  for (const std::string& name : get_layout().list_names("monitor")) kill_process(name);
  for (const char* name : {"monitor.0", "monitor.2", "monitor.4"}) start_process(name);
  expect_value("value");
}

TEST_F(MonitorCommandTest, RecoverContinuesAfterAPowerLossWithOneMonitorOff) {
  start_cluster();
  unwrap_result(get_client().put_value("key", "value"));
  expect_error({"monitor", "recover", "--yes"}, 2, "invalid_argument", "needs no recovery");
  for (const std::string& name : get_layout().list_names("monitor")) simulate_power_loss(name);
  start_process("monitor.0");
  start_process("monitor.1");
  wait_for_recovery_advice();
  expect_error({"monitor", "recover"}, 1, "permission_denied", "lost if only monitor.2");
  run_json({"monitor", "recover", "--yes"});
  expect_value("value");
  start_process("monitor.2");
  run_json({"status", "--wait", "60"});
}

TEST_F(MonitorCommandTest, RecoverTakesTheMostRecentReachableLog) {
  start_cluster({.monitor_count = 5});
  unwrap_result(get_client().put_value("key", "old"));
  kill_process("monitor.0");
  unwrap_result(get_client().put_value("key", "new"));
  wait_for_convergence();
  for (const char* name : {"monitor.1", "monitor.2", "monitor.3"}) wipe_disk(name);
  for (const char* name : {"monitor.0", "monitor.1", "monitor.2", "monitor.3"}) start_process(name);
  wait_until("every monitor answers", [&] {
    return std::ranges::count(unwrap_result(get_client().get_monitor_statuses()), "recovering",
                              &MonitorStatus::state) == 4;
  });
  wait_for_recovery_advice();
  EXPECT_EQ(run_json({"monitor", "recover", "--yes"}).at("source"), "monitor.4");
  expect_value("new");
  wait_for_convergence();
}

TEST_F(MonitorCommandTest, StatusIsHealthyOnlyIfEveryMonitorFollowsOrIsKnownToBeDown) {
  start_cluster();
  EXPECT_EQ(run_json({"status", "--wait", "60"}).at("monitors").at(0).at("version"), kVersion);
  const std::vector<std::string> followers = list_followers();
  kill_process(followers[0]);
  EXPECT_EQ(run_json({"status"}, 5).at("voter_count"), 2);
  run_json({"status", "--wait", "60", "--allow-down", followers[0]});
  run_json({"status", "--wait", "0.1", "--allow-down", followers[1]}, 3);
  pause_process(followers[1]);
  EXPECT_EQ(run_json({"status", "--timeout", "0.5"}, 3).at("voter_count"), 0);
}

}  // namespace
}  // namespace seqlink::test
