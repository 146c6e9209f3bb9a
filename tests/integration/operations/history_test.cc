// Real monitors, daemons and clients across a forced recovery, and beside a separately formed cluster.
#include <regex>

#include "common/file.h"
#include "config/config_loader.h"
#include "monitor/offline/offline.h"
#include "monitor/storage/data_directory.h"
#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using testing::HasSubstr;

class HistoryTest : public CommandTest {
 protected:
  // Precondition: two of three monitors run.
  void force_recovery() {
    wait_until("the recovery starts",
               [&] { return run_seqlink({"monitor", "recover", "--yes"}).exit_status == 0; });
    run_json({"status", "--wait", "60", "--allow-down", "monitor.0"});
  }

  [[nodiscard]] consensus::Membership get_membership(const std::vector<std::string>& names) {
    std::map<std::string, std::string> addresses;
    for (const std::string& name : names) addresses[name] = to_string(get_monitor_status(name).address);
    return consensus::make_initial_membership(addresses);
  }

  // Gives monitor.0 the disk of a new cluster of `names` under the old cluster ID, as `init` of release 0.4.0
  // could.
  void initialize_separate_cluster(const std::vector<std::string>& names = {"monitor.0"}) {
    const monitor::DiskOwner owner{get_monitor_status("monitor.0").cluster_id, "monitor.0"};
    const consensus::Membership membership = get_membership(names);
    wipe_disk("monitor.0");
    unwrap_result(monitor::create_seed_file(
        get_layout().get_data_directory("monitor.0"),
        [&](monitor::Disk& disk) { return initialize_disk(disk, owner, membership); }));
  }

  void wait_for_failure(const std::string& reason) {
    wait_until("monitor.0 fails", [&] { return get_monitor_status("monitor.0").state == "failed"; });
    const deploy::ProgramResult status = run_seqlink({"status", "--timeout", "1"});
    EXPECT_NE(status.exit_status, 0);
    EXPECT_THAT(status.standard_output, HasSubstr(reason));
  }
};

TEST_F(HistoryTest, ForcedRecoveryReusesNoNumberAndStopsTheMonitorWithGivenUpWrites) {
  start_cluster({.daemon_count = 1});
  const std::uint64_t kept_version = run_json({"kv", "put", "key", "kept"}).at("index");
  wait_for_convergence();
  kill_process("monitor.2");
  start_process("daemon.0");
  wait_until("the boot", [&] {
    return run_seqlink({"daemon", "list"}).standard_output.find(" up ") != std::string::npos;
  });
  const nlohmann::json old_map = run_json({"daemon", "list"});
  const std::uint64_t old_version = run_json({"kv", "put", "key", "given up"}).at("index");
  wait_until("monitor.0 applies the write",
             [&] { return get_monitor_status("monitor.0").applied_index >= old_version; });
  stop_process("monitor.0");
  wipe_disk("monitor.1");
  for (const char* name : {"monitor.1", "monitor.2"}) start_process(name);
  force_recovery();

  EXPECT_EQ(run_json({"kv", "get", "key"}).at("version"), kept_version);
  const std::unique_ptr<MonitorClient> client = create_client("admin.0");
  Watch watch = unwrap_result(client->watch_prefix("key"));
  for (std::uint64_t count = 0; count < old_version; ++count) {
    const std::uint64_t version = unwrap_result(client->put_value("key", "new")).index;
    EXPECT_GT(version, old_version);
    EXPECT_EQ(unwrap_result(watch.wait_for_change(kTimeout)).value().version, version);
  }
  EXPECT_EQ(client->watch_prefix("key", old_version).error().code, ErrorCode::not_found);

  wait_until("the daemon's refusal",
             [&] { return read_log("daemon.0").find("have lost the epoch") != std::string::npos; });
  kill_process("daemon.0");
  start_process("daemon.0");
  run_json({"status", "--wait", "60", "--daemons", "1", "--allow-down", "monitor.0"});
  const nlohmann::json new_map = run_json({"daemon", "list"});
  EXPECT_GT(new_map.at("epoch"), old_version);
  // A clock that is a year behind would not lower it.
  constexpr std::uint64_t kYearUs = std::uint64_t{365} * 24 * 3600 * 1'000'000;
  EXPECT_GT(new_map.at("daemons").at(0).at("incarnation"),
            old_map.at("daemons").at(0).at("incarnation").get<std::uint64_t>() + kYearUs);

  for (int start_count = 0; start_count < 2; ++start_count) {
    start_process("monitor.0");
    wait_for_failure("`seqlink monitor recover` gave up");
    stop_process("monitor.0");
  }
  wipe_disk("monitor.0");
  start_process("monitor.0");
  run_json({"status", "--wait", "60"});
}

TEST_F(HistoryTest, OnlyAClientThatSawAGivenUpMapChangeGetsCorruptData) {
  start_cluster();
  run_json({"maintenance", "start"});
  const auto early_client = create_client("admin.0");
  unwrap_result(early_client->list_daemons());
  wait_for_convergence();
  kill_process("monitor.2");
  run_json({"maintenance", "end", "--timeout", "60"});
  const auto map_client = create_client("admin.0");
  ASSERT_FALSE(unwrap_result(map_client->list_daemons()).settings.is_in_maintenance);
  unwrap_result(early_client->get_value("key"));
  stop_process("monitor.0");
  wipe_disk("monitor.1");
  for (const char* name : {"monitor.1", "monitor.2"}) start_process(name);
  force_recovery();

  EXPECT_TRUE(unwrap_result(early_client->list_daemons()).settings.is_in_maintenance);
  const Result<DaemonList> list = map_client->list_daemons();
  ASSERT_FALSE(list);
  EXPECT_EQ(list.error().code, ErrorCode::corrupt_data);
}

TEST_F(HistoryTest, DaemonThatSawNoGivenUpEpochStaysUp) {
  start_cluster({.daemon_count = 1});
  start_process("daemon.0");
  run_json({"status", "--wait", "60", "--daemons", "1"});
  wait_for_convergence();
  const nlohmann::json old_map = run_json({"daemon", "list"});
  for (const char* name : {"monitor.0", "monitor.2"}) stop_process(name);
  wipe_disk("monitor.1");
  for (const char* name : {"monitor.1", "monitor.2"}) start_process(name);
  force_recovery();
  run_json({"daemon", "down", "daemon.0"});
  start_process("monitor.0");
  run_json({"status", "--wait", "60", "--daemons", "1"});
  EXPECT_EQ(run_json({"daemon", "list"}).at("daemons").at(0).at("incarnation"),
            old_map.at("daemons").at(0).at("incarnation"));
}

TEST_F(HistoryTest, UnsettledWriteBeforeARebootRetiresNoDaemon) {
  start_cluster({.daemon_count = 1});
  start_process("daemon.0");
  run_json({"status", "--wait", "60", "--daemons", "1"});
  const nlohmann::json old_daemon = run_json({"daemon", "list"}).at("daemons").at(0);
  run_json({"kv", "put", "key", "value"});
  wait_for_convergence();
  // The leader stops last, so that no election stores the commit index of that write.
  std::vector<std::string> names = list_followers();
  names.push_back(wait_for_leader());
  for (const std::string& name : names) {
    stop_process(name);
    remove_write_marker(name);
  }
  for (const char* name : {"monitor.1", "monitor.2"}) start_process(name);
  force_recovery();
  const nlohmann::json daemon = run_json({"daemon", "list"}).at("daemons").at(0);
  EXPECT_EQ(daemon.at("incarnation"), old_daemon.at("incarnation"));
  EXPECT_EQ(daemon.at("state"), "up");
}

TEST_F(HistoryTest, SecondInitIsRefusedByEarlierClientsAndSurvivesAnOldDisk) {
  start_cluster();
  for (int count = 0; count < 5; ++count) run_json({"kv", "put", "key", "old"});
  wait_for_convergence();
  const std::vector<std::string> names{"monitor.0", "monitor.1", "monitor.2"};
  const std::filesystem::path data_directory = get_layout().get_data_directory("monitor.0");
  const std::filesystem::path old_disk = get_temporary_directory() / "old-disk";
  stop_process("monitor.0");
  std::filesystem::copy(data_directory, old_disk, std::filesystem::copy_options::recursive);
  start_process("monitor.0");
  run_json({"status", "--wait", "60"});
  initialize_separate_cluster(names);
  for (const char* name : {"monitor.1", "monitor.2"}) wipe_disk(name);
  for (const std::string& name : names) start_process(name);
  std::string error;
  std::smatch match;
  wait_until("the refusal", [&] {
    const deploy::ProgramResult result = run_seqlink({"kv", "get", "key", "--timeout", "1"});
    EXPECT_EQ(result.exit_status, 3);
    error = result.standard_error;
    return std::regex_search(error, match,
                             std::regex(R"(initialized again.* without (\S+/cluster-directory))"));
  });
  ASSERT_TRUE(std::filesystem::remove(match.str(1)));
  run_json({"kv", "put", "key", "new", "--timeout", "60"});
  run_json({"status", "--wait", "60"});

  wipe_disk("monitor.0");
  std::filesystem::rename(old_disk, data_directory);
  start_process("monitor.0");
  wait_for_failure("the disks come from separate `init`");
  EXPECT_EQ(run_json({"kv", "get", "key", "--timeout", "60"}).at("value"), "new");
}

TEST_F(HistoryTest, DiskThatWasInitializedWithAShortListServesNoOne) {
  start_cluster();
  initialize_separate_cluster();
  start_process("monitor.0");
  wait_for_failure("omits most of the configured monitors");
}

TEST_F(HistoryTest, ClientThatFirstMeetsAWronglyInitializedDiskStillAcceptsTheMembers) {
  start_cluster();
  run_json({"kv", "put", "key", "value"});
  initialize_separate_cluster({"monitor.0", "monitor.1"});
  for (const char* name : {"monitor.1", "monitor.2"}) stop_process(name);
  start_process("monitor.0");
  const auto client = create_client("admin.new");
  wait_until("monitor.0 answers", [&] {
    return std::ranges::any_of(unwrap_result(client->get_monitor_statuses(std::chrono::seconds(1))),
                               [](const MonitorStatus& status) { return status.state == "recovering"; });
  });
  for (const char* name : {"monitor.1", "monitor.2"}) start_process(name);
  EXPECT_EQ(unwrap_result(client->get_value("key")).entry.value().value, "value");
}

TEST_F(HistoryTest, ClientsRefuseASeparateClusterAndItStopsWhenItMeetsTheMembers) {
  start_cluster();
  run_json({"kv", "put", "key", "value"});
  initialize_separate_cluster();
  const std::filesystem::path path = get_layout().get_config_path("monitor.0");
  const std::regex other_tables(R"(\[\[monitors\]\]\s+name = .monitor\.[12].\s+address = \S+)");
  unwrap_result(
      write_file_atomically(path, std::regex_replace(unwrap_result(read_file(path)), other_tables, "")));
  for (const char* name : {"monitor.1", "monitor.2"}) stop_process(name);
  start_process("monitor.0");
  wait_until("monitor.0 leads", [&] { return get_monitor_status("monitor.0").state == "leader"; });
  wait_until("the refusal", [&] {
    const deploy::ProgramResult result = run_seqlink({"kv", "get", "key", "--timeout", "1"});
    EXPECT_EQ(result.exit_status, 3);
    return result.standard_error.find("separately formed cluster [monitor.0]") != std::string::npos;
  });
  for (const char* name : {"monitor.1", "monitor.2"}) start_process(name);
  wait_for_failure("reports that monitor.0 votes in the cluster");
  EXPECT_EQ(run_json({"kv", "get", "key", "--timeout", "60"}).at("value"), "value");
}

}  // namespace
}  // namespace seqlink::test
