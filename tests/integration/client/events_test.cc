// The event log of real monitors, through the library and the command.
#include <fmt/format.h>

#include "client/monitor_admin.h"
#include "seqlink/daemon_admin.h"
#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

class EventsTest : public CommandTest {
 protected:
  void wait_for_event_log() {
    wait_until("events are enabled",
               [this] { return get_monitor_status(wait_for_leader()).feature_version > 1; });
  }

  static std::vector<std::string> list_events(MonitorClient& client, const EventFilter& filter = {}) {
    std::vector<std::string> lines;
    for (const ClusterEvent& event : unwrap_result(client.list_events(filter)).events) {
      lines.push_back(fmt::format("{}|{}|{}|{}|{}", to_string(event.kind), fmt::join(event.subjects, ","),
                                  event.change, event.cause, event.actor));
    }
    return lines;
  }
};

TEST_F(EventsTest, NameTheAdministratorAndSurviveASyncAndARestore) {
  start_cluster();
  wait_for_event_log();
  const auto alice = create_client("admin.alice");
  unwrap_result(alice->add_grant({"client.a", "map:", /*can_write=*/true}));
  unwrap_result(alice->add_grant({"client.a", "map:", /*can_write=*/true}));
  unwrap_result(create_client("client.a")->set_map_value("placement", "1"));
  unwrap_result(DaemonAdmin(*alice).set_timers({{"report_timeout_s", std::chrono::seconds(9)}}));
  run_json({"quota", "set", "client.*", "--max-leases", "3"});
  const std::string first_leader = wait_for_leader();
  wipe_disk(first_leader);
  start_process(first_leader);
  wait_for_convergence();
  const std::string removed_name = list_followers().at(0);
  unwrap_result(MonitorAdmin(*alice).remove_member(removed_name));
  wait_until("the removal is listed", [&] { return list_events(*alice).size() == 5; });
  const std::vector<std::string> events = list_events(*alice);
  EXPECT_THAT(events,
              ElementsAre("access|client.a|write granted||admin.alice", "map_value|placement|set||client.a",
                          "settings||report_timeout_s = 9||admin.alice",
                          "quota|client.*|max_leases = 3||admin.0", testing::StartsWith("monitors|")));
  EXPECT_EQ(create_client("client.a")->list_events().error().code, ErrorCode::permission_denied);

  const auto listed = run_json({"events", "--since", "1h"}).at("events");
  ASSERT_EQ(listed.size(), 5);
  EXPECT_EQ(run_json({"events", "--after", listed[3].at("number").dump()}).at("events").size(), 1);
  EXPECT_EQ(run_json({"events", "--subject", "client.a", "--kind", "access"}).at("events").size(), 1);
  EXPECT_EQ(run_json({"events", "--since", "2200-01-01T00:00:00Z"}).at("events").size(), 0);
  expect_error({"events", "--since", "yesterday"}, 2, "invalid_argument", "RFC 3339");

  const std::string backup_path = get_temporary_directory() / "backup";
  const std::string directory = get_temporary_directory() / "restored";
  run_json({"backup", "--output", backup_path});
  const auto run_in_restored = [&](Arguments arguments) {
    arguments.insert(arguments.begin(), deploy::get_sibling_program_path("seqlink"));
    arguments.insert(arguments.end(), {"--json", "--directory", directory});
    return unwrap_result(deploy::run_program(arguments)).standard_output;
  };
  run_in_restored({"cluster", "init", "--monitors=1", "--daemons=0", "--restore", backup_path});
  const deploy::ChildProcess restored_monitor = unwrap_result(
      deploy::ChildProcess::start_program({deploy::get_sibling_program_path("seqlink-monitor"), "run",
                                           "--config", directory + "/monitor.0/seqlink.toml"},
                                          directory + "/log"));
  auto restored = nlohmann::json::parse(run_in_restored({"events", "--timeout=60"})).at("events");
  EXPECT_EQ(restored.back().at("cause"), "restore");
  // The old cluster may have used the next numbers after the backup.
  EXPECT_GT(restored.back().at("number"), std::uint64_t{1} << 40);
  restored.erase(restored.size() - 1);
  EXPECT_EQ(restored, listed);
}

TEST_F(EventsTest, NameTheCausesOfADaemonsChangesAndWhoAddedAMonitor) {
  start_cluster({.monitor_count = 1, .daemon_count = 1});
  wait_for_event_log();
  start_load_daemons();
  stop_process("daemon.0");
  const EventFilter filter{.subject = "daemon.0"};
  wait_until("the daemon is down", [&] {
    return unwrap_result(get_client().list_daemons()).daemons.at(0).state != DaemonState::up;
  });
  const MapEpoch epoch = unwrap_result(get_client().retire_daemons({"daemon.0"}));
  const std::vector<std::string> events = list_events(get_client(), filter);
  EXPECT_EQ(events.front(), "daemon|daemon.0|up|boot|");
  EXPECT_THAT(events, Contains(testing::MatchesRegex(R"(daemon\|daemon.0\|down\|[a-z_]+\|)")));
  EXPECT_EQ(events.back(), "daemon|daemon.0|retired||admin.0");
  EXPECT_EQ(unwrap_result(get_client().list_events(filter)).events.back().map_epoch, epoch);
  EXPECT_THAT(run_seqlink({"events"}).standard_output, HasSubstr("incarnation"));

  const std::string ip = get_monitor_status("monitor.0").address.ip;
  unwrap_result(MonitorAdmin(get_client()).add_member("monitor.7", {ip, 7107}));
  unwrap_result(MonitorAdmin(get_client()).remove_member("monitor.7"));
  EXPECT_THAT(list_events(get_client(), {.kind = EventKind::monitors}),
              ElementsAre("monitors|monitor.7|added||admin.0", "monitors|monitor.7|removed||admin.0"));
}

}  // namespace
}  // namespace seqlink::test
