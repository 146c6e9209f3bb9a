// The runbooks in docs/operating, with key-value writers and load daemons running.
#include <algorithm>

#include "common/file.h"
#include "support/cluster/command_test.h"
#include "support/cluster/counter_load.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;

class RunbookTest : public CommandTest {
 protected:
  void start_loaded_cluster(std::size_t monitor_count) {
    start_cluster({.monitor_count = monitor_count, .daemon_count = 3});
    start_load_daemons();
    for (const std::string& name : get_layout().list_names("daemon")) {
      wait_until(name + " has its sessions", [&] { return list_connected_peers(name).size() == 2; });
    }
    original_map_ = unwrap_result(get_client().list_daemons());
  }

  void expect_no_daemon_session_reset() {
    const DaemonList map = unwrap_result(get_client().list_daemons());
    for (std::size_t index = 0; index < map.daemons.size(); ++index) {
      EXPECT_EQ(map.daemons[index].incarnation, original_map_.daemons[index].incarnation);
      const auto report = run_json({"sessions", map.daemons[index].name});
      EXPECT_EQ(report.at("sessions").size(), 2U);
      for (const auto& session : report.at("sessions"))
        EXPECT_EQ(session.at("last_reset_reason"), "") << session;
    }
  }

  // Succeeds only if the daemon reaches a monitor and its peers.
  void mark_down_and_wait_for_recovery(const std::string& name) {
    const MapEpoch epoch = unwrap_result(get_client().mark_daemons_down({name}));
    wait_until(name + " is up again", [&] {
      const DaemonInfo daemon = unwrap_result(get_client().list_daemons({name})).daemons.at(0);
      return daemon.state == DaemonState::up && daemon.state_epoch > epoch;
    });
  }

  void restart_monitors_in_turn(const CounterLoad& load) {
    for (const std::string& name : get_layout().list_names("monitor")) {
      stop_process(name);
      load.wait_for_writes();
      start_process(name);
      run_json({"status", "--wait", "60"});
    }
  }

  void expect_unchanged_map() {
    EXPECT_EQ(unwrap_result(get_client().list_daemons()).epoch, original_map_.epoch);
  }

 private:
  DaemonList original_map_;
};

TEST_F(RunbookTest, RollingRestartFailsNoWriteAndMarksNoDaemonDown) {
  start_loaded_cluster(5);
  CounterLoad load(get_client());
  restart_monitors_in_turn(load);
  expect_unchanged_map();
  expect_no_daemon_session_reset();

  for (const std::string& name : get_layout().list_names("daemon")) {
    const Incarnation old_incarnation =
        unwrap_result(get_client().list_daemons({name})).daemons.at(0).incarnation;
    stop_process(name);
    start_process(name);
    wait_until(name + " has booted", [&] {
      return unwrap_result(get_client().list_daemons({name})).daemons.at(0).incarnation > old_incarnation;
    });
    wait_until(name + " has its sessions", [&] { return list_connected_peers(name).size() == 2; });
  }
  load.stop_and_verify(get_client());
  wait_for_convergence();
}

TEST_F(RunbookTest, DaemonsAndClientsFollowMonitorsToNewMachines) {
  start_loaded_cluster(3);
  // The daemons and this client keep their old files, so only the monitors can tell them the new addresses.
  const auto client = create_client("admin.1");
  const auto hidden_directory = get_temporary_directory() / "not_updated";
  std::filesystem::create_directory(hidden_directory);
  for (const char* name : {"admin.1", "daemon.0", "daemon.1", "daemon.2"}) {
    std::filesystem::rename(get_layout().get_config_path(name), hidden_directory / name);
  }
  CounterLoad load(*client);
  for (const std::string& name : get_layout().list_names("monitor")) {
    wipe_disk(name);
    const Address address = unwrap_result(deploy::find_free_loopback_addresses(1)).at(0);
    run_json({"cluster", "set-address", name, to_string(address)});
    start_process(name);
    run_json({"status", "--wait", "60"});
    wait_until("the client has the address of " + name, [&] {
      const auto statuses = unwrap_result(client->get_monitor_statuses());
      return std::ranges::find(statuses, address, &MonitorStatus::address) != statuses.end();
    });
    for (const char* daemon_name : {"daemon.0", "daemon.1", "daemon.2"})
      mark_down_and_wait_for_recovery(daemon_name);
    load.wait_for_writes();
  }
  expect_no_daemon_session_reset();
  load.stop_and_verify(get_client());
  wait_for_convergence();
}

TEST_F(RunbookTest, RenewalResetsNoSessionAndOutlivesTheOldCertificates) {
  start_loaded_cluster(3);
  CounterLoad load(get_client());
  auto names = get_layout().list_names("");
  std::erase(names, deploy::kAdminName);
  const auto wait_for_reloads = [&](std::size_t count) {
    for (const std::string& name : names)
      wait_until(name + " has reloaded",
                 [&] { return count_log_matches(name, "reloaded the credentials") >= count; });
  };
  constexpr auto kShortValidity = 6s;
  unwrap_result(deploy::renew_certificates(get_layout(), names, {.not_after = kShortValidity}));
  const TimePoint expiry_time = Clock::now() + kShortValidity + 1s;
  wait_for_reloads(1);
  run_json({"cluster", "renew"});
  wait_for_reloads(2);
  wait_until("the old certificates have expired", [&] { return Clock::now() > expiry_time; });
  expect_unchanged_map();

  // Each of these makes new connections, which an expired certificate would fail.
  const auto old_connection_counts = list_connected_peers("daemon.0");
  pause_process("daemon.0");
  wait_until("the peers have closed their connections with daemon.0", [&] {
    return !list_connected_peers("daemon.1").contains("daemon.0") &&
           !list_connected_peers("daemon.2").contains("daemon.0");
  });
  resume_process("daemon.0");
  mark_down_and_wait_for_recovery("daemon.0");
  wait_until("daemon.0 has new connections", [&] {
    auto counts = list_connected_peers("daemon.0");
    return std::ranges::all_of(old_connection_counts,
                               [&](const auto& peer) { return counts[peer.first] > peer.second; });
  });
  run_json({"status", "--wait", "60"});
  expect_no_daemon_session_reset();
  load.stop_and_verify(get_client());
}

TEST_F(RunbookTest, BackupUnderLoadRestoresIntoANewCluster) {
  start_loaded_cluster(3);
  CounterLoad load(get_client());
  const std::uint64_t version = unwrap_result(get_client().put_value("before", "backup")).index;
  load.wait_for_writes();
  const std::string name = list_followers().front();
  wait_until(name + " has applied the write",
             [&] { return get_monitor_status(name).applied_index >= version; });
  stop_process(name);
  const std::string backup_path = get_temporary_directory() / "backup";
  const auto backup = unwrap_result(deploy::run_program(
      {deploy::get_sibling_program_path("seqlink-monitor"), "backup", "--data-directory",
       get_layout().get_data_directory(name), "--uncommitted=include", "--output", backup_path}));
  ASSERT_EQ(backup.exit_status, 0) << backup.standard_error;
  start_process(name);
  run_json({"status", "--wait", "60"});
  unwrap_result(get_client().put_value("after", "backup"));
  load.stop_and_verify(get_client());
  for (const std::string& process_name : get_layout().list_names("")) kill_process(process_name);
  std::filesystem::remove_all(get_layout().directory);

  const std::string contents = unwrap_result(read_file(backup_path));
  unwrap_result(write_file_atomically(backup_path + ".truncated", contents.substr(0, contents.size() - 5)));
  expect_error({"cluster", "init", "--restore", backup_path + ".truncated"}, 1, "io_error", "restore");
  run_json({"cluster", "init", "--monitors", "5", "--daemons", "3", "--restore", backup_path});
  EXPECT_EQ(run_json({"cluster", "up"}).at("status").at("daemons").at("up"), 3);
  EXPECT_EQ(run_json({"kv", "get", "before"}).at("version"), version);
  expect_error({"kv", "get", "after"}, 1, "not_found", "after");
  EXPECT_GT(
      run_json({"kv", "cas", "before", "restored", "--if-version", std::to_string(version)}).at("index"),
      version);
}

}  // namespace
}  // namespace seqlink::test
