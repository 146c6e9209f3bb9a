// The exit status of `seqlink monitor recover`, and the monitors that it counts.
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <future>
#include <regex>
#include <thread>

#include "client/cluster_directory.h"
#include "client/monitor_admin.h"
#include "common/address.h"
#include "common/file.h"
#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using testing::HasSubstr;

class RecoverCommandTest : public CommandTest {
 protected:
  void wait_for_recovery_plan() {
    wait_until("the command states its risk", [&] {
      return testing::Matches(HasSubstr("repeat with --yes"))(
          run_seqlink({"monitor", "recover"}).standard_error);
    });
  }
};

TEST_F(RecoverCommandTest, CountsOnlyVoters) {
  start_cluster();
  run_json({"kv", "put", "key", "value"});
  run_json({"monitor", "add", "monitor.3", "127.0.0.1:1"});
  wait_for_convergence();
  for (const char* name : {"monitor.1", "monitor.2"}) wipe_disk(name);
  start_process("monitor.1");
  wait_for_recovery_plan();
  run_json({"monitor", "recover", "--yes"});
  EXPECT_EQ(run_json({"kv", "get", "key"}).at("value"), "value");
}

// The cluster grows to five while monitor.2 is down. Only it and an empty monitor.0 run afterwards.
class MissedAdditionsTest : public RecoverCommandTest {
 protected:
  void SetUp() override {
    start_cluster();
    run_json({"kv", "put", "key", "value", "--timeout", "60"});
    wait_for_convergence();
    kill_process("monitor.2");
    const auto addresses = unwrap_result(deploy::find_free_loopback_addresses(2));
    for (std::size_t index = 0; index < addresses.size(); ++index) {
      const std::string name = "monitor." + std::to_string(3 + index);
      run_json({"cluster", "issue", name, "--address", to_string(addresses[index])});
      start_process(name);
      run_json({"monitor", "add", name, to_string(addresses[index]), "--wait", "60", "--timeout", "60"});
    }
    for (const char* name : {"monitor.1", "monitor.3", "monitor.4"}) kill_process(name);
    wipe_disk("monitor.0");
    for (const char* name : {"monitor.0", "monitor.2"}) start_process(name);
  }

  void remove_saved_member_list() {
    ASSERT_TRUE(
        std::filesystem::remove(get_layout().directory / "admin.0" / client::ClusterDirectory::kFileName));
  }

  // Deletes the tables of the added monitors from the configuration files of `names`.
  void remove_configured_additions(const std::vector<std::string>& names) {
    const std::regex table(R"(\[\[monitors\]\]\s+name = .monitor\.[34].\s+address = .*)");
    for (const std::string& name : names) {
      const std::filesystem::path path = get_layout().get_config_path(name);
      unwrap_result(
          write_file_atomically(path, std::regex_replace(unwrap_result(read_file(path)), table, "")));
      ASSERT_EQ(unwrap_result(load_process_config(path)).messenger.peer_addresses.size(), 3);
      if (name == "admin.0") continue;
      kill_process(name);
      start_process(name);
    }
  }

  // Returns whether the command offers a recovery, once both monitors answer it.
  bool is_recovery_offered() {
    wait_until("the command decides", [&] {
      errors = run_seqlink({"monitor", "recover"}).standard_error;
      return std::regex_search(errors, std::regex("repeat with --yes|could form a quorum"));
    });
    return testing::Value(errors, HasSubstr("repeat with --yes"));
  }

  std::string errors;  // Of the last command of is_recovery_offered.
};

TEST_F(MissedAdditionsTest, RecoveryIsRefusedWhileTheMissingMonitorsCouldFormAQuorum) {
  EXPECT_FALSE(is_recovery_offered());
}

TEST_F(MissedAdditionsTest, RecoveryIsRefusedUntilTheCommandsConfigurationOmitsTheAdditions) {
  remove_saved_member_list();
  remove_configured_additions({"monitor.0", "monitor.2"});
  ASSERT_FALSE(is_recovery_offered());
  EXPECT_THAT(errors, HasSubstr("files of this command also list monitor.3, monitor.4"));
  EXPECT_FALSE(run_json({"status"}, 3).contains("recovery_command"));
  remove_configured_additions({"admin.0"});
  wait_for_recovery_plan();
  run_json({"monitor", "recover", "--yes", "--timeout", "60"});
  EXPECT_EQ(run_json({"kv", "get", "key", "--timeout", "60"}).at("value"), "value");
}

TEST_F(MissedAdditionsTest, RecoveryIsRefusedIfOnlyTheSurvivorsConfigurationListsTheAdditions) {
  remove_saved_member_list();
  remove_configured_additions({"admin.0", "monitor.0"});
  EXPECT_FALSE(is_recovery_offered());
  EXPECT_THAT(errors, HasSubstr("files of monitor.2 also list monitor.3, monitor.4"));
}

using MissedAdditionsProvenLimitTest = MissedAdditionsTest;

// A cluster that never grew, and has lost two of three disks, has the same files.
TEST_F(MissedAdditionsProvenLimitTest, RecoveryIsRefusedAlthoughNoReachableFileListsTheAdditions) {
  remove_saved_member_list();
  remove_configured_additions({"admin.0", "monitor.0", "monitor.2"});
  const bool is_offered = is_recovery_offered();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_offered) << "2 of 5 voters", "2 of 5 voters");
}

TEST_F(RecoverCommandTest, ClientThatSavedAGivenUpMemberListLearnsLaterLists) {
  const auto add_learner = [&](MonitorClient& client, const std::string& name, const char* address) {
    unwrap_result(MonitorAdmin(client).add_member(name, unwrap_result(parse_host_port(address))));
  };
  const auto wait_for_member = [&](MonitorClient& client, const std::string& name) {
    wait_until("the client knows " + name, [&] {
      const auto statuses = unwrap_result(client.get_monitor_statuses(std::chrono::seconds(1)));
      return std::ranges::count(statuses, name, &MonitorStatus::name) == 1;
    });
  };
  start_cluster();
  // Otherwise the monitors can converge at index 0, and the recovery of an empty log starts another log.
  run_json({"kv", "put", "key", "kept", "--timeout", "60"});
  wait_for_convergence();
  kill_process("monitor.0");
  std::unique_ptr<MonitorClient> client = create_client("admin.1");
  // These put the given-up list at a higher log index than the list after the recovery.
  for (int count = 0; count < 30; ++count) unwrap_result(client->put_value("key", "value"));
  add_learner(*client, "monitor.3", "127.0.0.1:1");
  wait_for_member(*client, "monitor.3");
  client.reset();
  for (const char* name : {"monitor.1", "monitor.2"}) wipe_disk(name);
  for (const char* name : {"monitor.0", "monitor.1", "monitor.2"}) start_process(name);
  wait_for_recovery_plan();
  run_json({"monitor", "recover", "--yes", "--timeout", "60"});
  add_learner(*create_client("admin.2"), "monitor.4", "127.0.0.1:2");
  wait_for_member(*create_client("admin.1"), "monitor.4");
}

// The pause begins while the command waits for the status of monitor.2, or earlier.
TEST_F(RecoverCommandTest, ExitStatus3MeansThatNoMonitorRecoversLater) {
  start_cluster();
  run_json({"kv", "put", "key", "old"});
  wait_for_convergence();
  kill_process("monitor.1");
  run_json({"kv", "put", "key", "new"});
  kill_process("monitor.2");
  wipe_disk("monitor.0");
  for (const char* name : {"monitor.0", "monitor.1"}) start_process(name);
  wait_for_recovery_plan();
  auto command = std::async(
      std::launch::async, [this] { return run_seqlink({"monitor", "recover", "--yes", "--timeout", "2"}); });
  std::this_thread::sleep_for(std::chrono::seconds(1));
  pause_process("monitor.1");
  const int exit_status = command.get().exit_status;
  resume_process("monitor.1");
  // On a loaded machine, the command can precede the pause.
  if (exit_status != 3) {
    EXPECT_THAT(exit_status, testing::AnyOf(0, 4));
    return;
  }
  wait_for_recovery_plan();
  start_process("monitor.2");
  EXPECT_EQ(run_json({"kv", "get", "key", "--timeout", "60"}).at("value"), "new");
}

TEST_F(RecoverCommandTest, ReturningProcessWithLostWritesExitsAndItsReplacementStays) {
  start_cluster();
  wait_for_convergence();
  kill_process("monitor.0");
  run_json({"kv", "put", "key", "given up", "--timeout", "60"});
  for (const char* name : {"monitor.1", "monitor.2"}) kill_process(name);
  const std::filesystem::path path = get_layout().get_config_path("monitor.1");
  const std::filesystem::path old_path = path.parent_path() / "old.toml";
  std::filesystem::copy_file(path, old_path);
  const Address address = unwrap_result(load_process_config(get_layout().get_config_path("admin.0")))
                              .messenger.peer_addresses.at("monitor.2");
  run_json({"cluster", "set-address", "monitor.2", "127.0.0.1:1"});
  run_json({"cluster", "set-address", "monitor.1", to_string(address)});
  unwrap_result(write_file_atomically(
      path, std::regex_replace(unwrap_result(read_file(path)), std::regex("data_directory = .*"),
                               "data_directory = 'new_data'")));
  for (const char* name : {"monitor.0", "monitor.1"}) start_process(name);
  wait_for_recovery_plan();
  run_json({"monitor", "recover", "--yes", "--timeout", "60"});
  run_json({"kv", "put", "key", "recovered", "--timeout", "60"});

  deploy::ChildProcess old_process = unwrap_result(deploy::ChildProcess::start_program(
      {deploy::get_sibling_program_path("seqlink-monitor"), "run", "--config", old_path},
      get_temporary_directory() / "old.log"));
  EXPECT_EQ(old_process.wait_for_exit(kTimeout), 3);
  run_json({"kv", "put", "key", "after", "--timeout", "60"});
}

TEST_F(RecoverCommandTest, DuplicateThatCannotRecoverLeavesTheVoterConnected) {
  start_cluster();
  wait_for_convergence();
  kill_process("monitor.0");
  const std::filesystem::path path = get_layout().get_config_path("monitor.1");
  const std::string original_text = unwrap_result(read_file(path));
  const Address address = unwrap_result(load_process_config(get_layout().get_config_path("admin.0")))
                              .messenger.peer_addresses.at("monitor.1");
  const std::string moved_text = std::regex_replace(original_text, std::regex(to_string(address)),
                                                    "127.0.0.2:" + std::to_string(address.port));
  const std::filesystem::path duplicate_path = path.parent_path() / "duplicate.toml";
  unwrap_result(write_file_atomically(
      duplicate_path,
      std::regex_replace(moved_text, std::regex("data_directory = .*"), "data_directory = 'new_data'")));
  const deploy::ChildProcess duplicate = unwrap_result(deploy::ChildProcess::start_program(
      {deploy::get_sibling_program_path("seqlink-monitor"), "run", "--config", duplicate_path},
      get_temporary_directory() / "duplicate.log"));
  wait_until("the duplicate waits", [&] {
    return read_file(get_temporary_directory() / "duplicate.log").value_or("").find("the quorum needs it") !=
           std::string::npos;
  });
  run_json({"kv", "put", "key", "value", "--timeout", "60"});
  EXPECT_THAT(read_log("monitor.1"), testing::Not(testing::HasSubstr("another process runs")));
}

}  // namespace
}  // namespace seqlink::test
