// Scripted actions of an administrator: settings, maintenance, holds and retirements.
#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

using map::proto::AdminRequest;

AdminRequest make_timer_request(const std::string& name, Duration value) {
  AdminRequest request;
  request.set_operation(AdminRequest::SET_TIMERS);
  map::proto::Timer& timer = *request.add_timers();
  timer.set_name(name);
  timer.set_value_ms(static_cast<std::uint64_t>(value / 1ms));
  return request;
}

AdminRequest make_maintenance_request(AdminRequest::Operation operation,
                                      const std::vector<std::string>& hosts) {
  AdminRequest request;
  request.set_operation(operation);
  request.mutable_names()->Assign(hosts.begin(), hosts.end());
  return request;
}

TEST_P(ClusterScenarioTest, ChangedTimersApplyWithoutARestartAndSurviveAChangeOfLeader) {
  start_cluster();
  world->change_settings(make_timer_request("report_timeout_s", 3s));
  world->change_settings(make_timer_request("retirement_timeout_s", 15s));
  world->restart_monitor(world->get_monitors().get_leader().value(), 1s);
  world->run_for(10s);
  world->kill_daemon(0, true);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down, 4s));
  EXPECT_FALSE(wait_until_state(0, DaemonState::retired, 14s));
  EXPECT_TRUE(wait_until_state(0, DaemonState::retired, 3s));
}

TEST_P(ClusterScenarioTest, MaintenancePreventsRetirementOnItsHostsOnly) {
  start_cluster();
  world->change_settings(make_maintenance_request(AdminRequest::START_MAINTENANCE, {}));
  world->change_settings(make_maintenance_request(AdminRequest::START_MAINTENANCE, {"host.0"}));
  world->kill_daemon(0);
  world->kill_daemon(3);
  world->run_for(2min);
  EXPECT_EQ(world->count_changes(StateCause::down_timeout), 0);

  world->change_settings(make_maintenance_request(AdminRequest::END_MAINTENANCE, {}));
  EXPECT_FALSE(wait_until_state(3, DaemonState::retired, 55s));
  EXPECT_TRUE(wait_until_state(3, DaemonState::retired));
  EXPECT_FALSE(wait_until_state(0, DaemonState::retired));
}

TEST_P(ClusterScenarioTest, HeldDaemonStaysDownAcrossARestartUntilItIsReleased) {
  start_cluster({.peer_percent = GetParam() % 2 * 100});
  world->send_admin_request(AdminRequest::HOLD, {0});
  ASSERT_TRUE(wait_until_state(0, DaemonState::down));
  EXPECT_FALSE(wait_until_state(0, DaemonState::up));
  world->kill_daemon(0);
  world->start_daemon(0);
  EXPECT_FALSE(wait_until_state(0, DaemonState::up, 2min));
  EXPECT_EQ(world->get_process(0).get_state(), MemberState::down);
  EXPECT_EQ(world->count_changes(StateCause::down_timeout), 0);
  world->send_admin_request(AdminRequest::RELEASE, {0});
  EXPECT_TRUE(wait_until_state(0, DaemonState::up, 1s));
}

TEST_P(ClusterScenarioTest, EpochOfEachReplyShowsItsChangeAlthoughAnOppositeOneIsConcurrent) {
  start_cluster();
  MonitorGroup& monitors = world->get_monitors();
  std::map<std::string, std::set<std::uint64_t>> epochs;
  std::size_t pending_count = 0;
  const auto send_request = [&](const AdminRequest& request, const std::string& label,
                                const auto& shows_change) {
    ++pending_count;
    monitors.get_monitor(monitors.get_leader().value())
        .service->handle_admin_request("admin.0#1", request, world->get_environment().get_time(),
                                       [&, label, shows_change](const Result<map::proto::AdminReply>& reply) {
                                         --pending_count;
                                         ASSERT_TRUE(reply) << label;
                                         EXPECT_TRUE(shows_change(monitors.get_history().at(reply->epoch())))
                                             << label;
                                         epochs[label].insert(reply->epoch());
                                       });
  };
  // Its proposal makes the other requests wait together.
  world->send_admin_request(AdminRequest::HOLD, {2});
  for (const bool is_set : {false, true, false}) {
    for (const std::string index : {"0", "1"}) {
      AdminRequest request;
      request.set_operation(is_set ? AdminRequest::HOLD : AdminRequest::RELEASE);
      request.add_names("daemon." + index);
      send_request(request, is_set ? "hold" : "release", [=](const map::DaemonMap& map) {
        return map.find_entry("daemon." + index)->is_held == is_set;
      });
      const auto operation = is_set ? AdminRequest::START_MAINTENANCE : AdminRequest::END_MAINTENANCE;
      send_request(make_maintenance_request(operation, {"host." + index}), is_set ? "start" : "end",
                   [=](const map::DaemonMap& map) {
                     return map.get_settings().maintenance_hosts.contains("host." + index) == is_set;
                   });
    }
    const Duration timeout = is_set ? 70s : 80s;
    send_request(make_timer_request("retirement_timeout_s", timeout), "timer",
                 [=](const map::DaemonMap& map) { return map.get_settings().retirement_timeout == timeout; });
  }
  ASSERT_TRUE(world->run_until([&] { return pending_count == 0; }, 5s));
  EXPECT_EQ(epochs["hold"].size(), 1) << "changes of different daemons share an epoch";
  EXPECT_EQ(epochs["start"].size(), 1) << "so do those of different hosts";
  EXPECT_FALSE(world->get_entry(0).is_held) << "the last request applies last";
}

TEST_P(ClusterScenarioTest, DaemonWithAFullDiskReportsItsRetirementOnce) {
  start_cluster();
  world->fill_disk(0, 20s);
  world->send_admin_request(AdminRequest::RETIRE, {0});
  world->run_for(10s);
  EXPECT_EQ(world->get_process(0).get_state(), MemberState::retired);
  world->get_process(0).boot_again();
  EXPECT_FALSE(wait_until_state(0, DaemonState::up, 9s));
  world->require_convergence();
  EXPECT_EQ(world->get_process(0).get_retirements().size(), 1);
}

}  // namespace
}  // namespace seqlink::cluster::simulation
