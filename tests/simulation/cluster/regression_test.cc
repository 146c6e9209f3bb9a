// The scenario of each random seed that found a bug, or that alone detected the removal of a rule. A seed
// draws other faults whenever the generator changes, and a script does not. The numbers are those of
// journal/bugs-cluster.md, journal/cluster-map.md and journal/failure-evidence.md.
#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

using map::proto::AdminRequest;

// Seed 2142.
TEST_P(ClusterScenarioTest, ReportsThatArriveLateDoNotCount) {
  start_cluster({.host_count = 5, .daemons_per_host = 1});
  for (const std::size_t index : {0, 1}) world->get_slot(index).status_delay = 20s;
  world->run_for(30s);
  for (const std::size_t host : {0, 1}) world->cut_hosts_apart(host, 4, 9s);
  world->run_for(15s);
  world->cut_host(4, Scope::monitors, 30s);
  world->run_for(30s);
  EXPECT_EQ(count_mark_downs(), 0);
}

// Seeds 2585 and 3036.
TEST_P(ClusterScenarioTest, DaemonRecoversAlthoughItsClockStepsBackAfterARebind) {
  start_cluster();
  world->send_admin_request(AdminRequest::MARK_DOWN, {0});
  ASSERT_TRUE(wait_until_state(0, DaemonState::down));
  world->get_process(0).rebind_listener();
  world->get_process(0).step_clock_back(500ms);
  world->require_convergence();
}

// Seed 2892. The World checks each answer against the epoch that it names.
TEST_P(ClusterScenarioTest, EarlierLeadersCommandDoesNotConfirmARequestToTheNewLeader) {
  start_cluster();
  MonitorGroup& monitors = world->get_monitors();
  for (std::size_t index = 1; index < world->get_daemon_count(); ++index) {
    world->send_admin_request(AdminRequest::MARK_DOWN, {0});
    world->run_for(kStep);
    world->restart_monitor(monitors.get_leader().value(), 1s);
    ASSERT_TRUE(world->run_until([&] { return monitors.get_leader().has_value(); }, kLivenessBound));
    world->send_admin_request(AdminRequest::RETIRE, {index});
    ASSERT_TRUE(wait_until_state(index, DaemonState::retired));
    world->run_for(3s);
  }
}

// Seeds 856 and 4890.
TEST_P(ClusterScenarioTest, LeaderThatHearsOnlyDownDaemonsIsNotIsolated) {
  create_world({.host_count = 5, .daemons_per_host = 1, .peer_percent = 0});
  world->get_slot(0).peer_indexes = {1};
  world->start_all_daemons();
  world->require_convergence();
  world->run_for(3s);
  for (const std::size_t index : {0, 1}) world->kill_daemon(index, true);
  world->run_for(4s);
  world->send_admin_request(AdminRequest::HOLD, {2, 3, 4});
  EXPECT_TRUE(wait_until_state(0, DaemonState::down, 5s));
}

// Seed 6835.
TEST_P(ClusterScenarioTest, FrameFromBeforeTheReportersPauseDoesNotKeepADeadPeerUp) {
  start_cluster({.host_count = 1});
  world->get_process(1).abort_connections();  // The new connections are heard at once.
  world->run_for(200ms);
  world->pause_daemon(1, 5500ms);
  world->kill_daemon(0, true);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down, 9s));
}

// Seed 7907.
TEST_P(ClusterScenarioTest, ReportsAgeWhileTheLeaderIsPaused) {
  for (Duration delay = 6s; delay <= 9s; delay += 250ms) {
    start_cluster({.monitor_count = 1, .daemons_per_host = 1});
    world->run_for(map::kWitnessHoldTime);
    world->cut_host(0, Scope::peers, delay);
    world->run_for(delay);
    world->pause_monitor(0, 40s);
    world->run_for(45s);
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

// Seed 2515.
TEST_P(ClusterScenarioTest, SilenceFromBeforeTheLeadersPauseDoesNotCount) {
  for (Duration delay = 6500ms; delay <= 8s; delay += 250ms) {
    start_cluster({.monitor_count = 1, .daemons_per_host = 1, .peer_percent = 0});
    world->cut_host(0, Scope::monitors, delay);
    world->run_for(delay);
    world->pause_monitor(0, 20s);
    world->run_for(30s);
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

// Seed 228242. The World judges a repeated proposal by the time of its decision.
TEST_P(ClusterScenarioTest, MarkDownThatALeadersPauseDelaysIsReversed) {
  for (Duration delay = 5s; delay <= 7500ms; delay += 2 * kStep) {
    start_cluster({.monitor_count = 1, .host_count = 3, .daemons_per_host = 1});
    world->cut_host(0, Scope::everyone, 8s);
    world->run_for(delay);
    world->pause_monitor(0, 15s);
    world->run_for(15s + 500ms);
    world->require_convergence();
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

// Seeds 13845, 23649 and 23986. The statuses still arrive for 6 s.
TEST_P(ClusterScenarioTest, LeaderWhosePacketsAreDroppedIsIsolatedAndUnhealthy) {
  start_cluster({.monitor_count = 1, .daemons_per_host = 1, .peer_percent = 0});
  world->cut_host(0, Scope::monitors, 1s);
  world->run_for(500ms);
  world->cut_monitor(0, Scope::peers, 30s, true);
  world->run_for(6500ms);
  EXPECT_EQ(world->get_monitors().get_monitor(0).service->list_unheard_daemons().size(), 5);
  world->run_for(20s);
  EXPECT_EQ(count_mark_downs(), 0);
}

// Seed 12693.
TEST_P(ClusterScenarioTest, IsolatedReportersDoNotConfirmThatAnUnheardDaemonIsSilent) {
  start_cluster({.host_count = 5, .daemons_per_host = 1});
  for (const std::size_t host : {2, 3, 4}) world->cut_host(host, Scope::monitors, 30s);
  world->cut_host_group(2, 7s);
  world->run_for(30s);
  EXPECT_EQ(world->count_changes(StateCause::peer_reports), 0);
}

// Seed 70721. The bound counts from the daemon's last step, even if that lies between two checks of the
// World.
TEST_P(ClusterScenarioTest, DaemonThatRunsBrieflyBetweenTwoPausesIsDownInTime) {
  for (int step_count = 1; step_count <= 5; ++step_count) {
    start_cluster({.host_count = 3, .daemons_per_host = 1, .peer_percent = 0});
    world->pause_daemon(0, 5s + step_count * kStep);
    world->run_for(5s + (step_count + 2) * kStep);
    world->pause_daemon(0, 1min);
    EXPECT_FALSE(wait_until_state(0, DaemonState::down, 7s)) << "its status must restart the timeout";
    EXPECT_TRUE(wait_until_state(0, DaemonState::down, 3s - 2 * kStep));
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

// Seed 207324.
TEST_P(ClusterScenarioTest, DaemonsThatReturnLastFromAPartitionFromTheMonitorsStayUp) {
  create_world({.daemons_per_host = 2, .peer_percent = 0});
  for (std::size_t index = 0; index < 10; ++index) world->get_slot(index).peer_indexes = {index ^ 1};
  world->start_all_daemons();
  world->run_for(5s);
  for (std::size_t host = 0; host < 5; ++host) world->cut_host(host, Scope::monitors, host < 3 ? 60s : 62s);
  world->run_for(80s);
  EXPECT_EQ(count_mark_downs(), 0);
}

// Seeds 133 and 344: the stalled data and the failed probes of a cut outlast it.
TEST_P(ClusterScenarioTest, CutThatEndsBeforeTheTimeoutMarksNoDaemonDownAfterward) {
  start_cluster();
  for (Duration duration = 1s; duration <= 4s; duration += 500ms) {
    world->run_for(20s);
    world->cut_host(0, Scope::peers, duration, GetParam() % 2 == 0);
  }
  world->run_for(20s);
  EXPECT_EQ(count_mark_downs(), 0);
}

// Seed 6145.
TEST_P(ClusterScenarioTest, FailedProbesDoNotOutliveTheReportersIncarnation) {
  start_cluster({.host_count = 3, .daemons_per_host = 1});
  world->make_address_wrong(0, 3s);
  world->run_for(3s);
  world->send_admin_request(AdminRequest::RETIRE, {1, 2});
  world->run_for(30s);
  for (const std::size_t index : {1, 2}) world->get_process(index).boot_again();
  world->require_convergence();
  EXPECT_FALSE(world->run_until([&] { return !world->is_healthy(); }, 20s));
}

// Seed 780.
TEST_P(ClusterScenarioTest, RejectedDialsOfTheOnlyOtherHostAreNoCrashOfAnUnheardDaemon) {
  start_cluster({.host_count = 2});
  world->cut_host(1, Scope::monitors, 1min);
  for (int round = 0; round < 10; ++round) {
    world->run_for(5s);
    world->reject_host_dials(0, 1s);
  }
  EXPECT_EQ(count_mark_downs(), 0);
}

// Seed 7007923.
TEST_P(ClusterScenarioTest, RefusalsOfAnOldPortAreNoCrash) {
  for (int step_count = 1; step_count <= 10; ++step_count) {
    start_cluster({.monitor_count = GetParam() % 2 * 2 + 1, .host_count = 3, .daemons_per_host = 1});
    DaemonProcess& process = world->get_process(1);
    world->get_slot(1).status_delay = 100ms;  // The peers' refused dials precede the new address.
    process.rebind_listener();
    world->reject_host_dials(1, 1min);
    ASSERT_TRUE(world->run_until([&] { return world->get_entry(1).address.port == process.get_port(); }, 1s));
    world->get_slot(1).status_delay = {};
    world->run_for(step_count * kStep);
    process.abort_monitor_connections();
    world->run_for(3s);
    EXPECT_EQ(count_mark_downs(), 0) << step_count << " steps";
  }
}

// Seed 80740.
TEST_P(ClusterScenarioTest, RefusalThatPrecedesTheLeadersIsolationIsNoCrash) {
  for (int step_count = 1; step_count <= 40; ++step_count) {
    start_cluster({.monitor_count = 1, .host_count = 2, .daemons_per_host = 1});
    world->add_host_fault({0, PathFault::rejected_dials, Direction::outgoing}, 20s);
    world->abort_connections(1);
    world->run_for(step_count * kStep);
    world->cut_monitor(0, Scope::everyone, 10s);
    world->run_for(15s);
    EXPECT_EQ(count_mark_downs(), 0) << step_count << " steps";
  }
}

// The status that the previous case waits for must not depend on the phase of the status interval.
TEST_P(ClusterScenarioTest, OneWitnessConfirmsACrashWithinASecondOfItsRefusedDial) {
  for (Duration offset{}; offset < 1s; offset += 2 * kStep) {
    start_cluster({.monitor_count = GetParam() % 2 * 4 + 1, .host_count = 2, .daemons_per_host = 1});
    world->get_slot(0).ignores_crash_queries = true;
    world->run_for(offset);
    world->kill_daemon(1);
    EXPECT_TRUE(wait_until_state(1, DaemonState::down, 100ms + 1s)) << "a simulated dial takes up to 100 ms";
    EXPECT_EQ(world->get_entry(1).cause, StateCause::crash);
  }
}

// Seed 240731. The monitors get the same messages in both runs, so the World must accept both mark-downs.
TEST_P(ClusterScenarioTest, HostThatNoMonitorOrReporterHearsIsDownAsAfterAPowerLoss) {
  std::vector<TimePoint> down_times;
  for (const bool is_power_loss : {true, false}) {
    start_cluster({.monitor_count = 1, .host_count = 2, .daemons_per_host = 1});
    world->cut_host(0, Scope::peers, 1min);
    world->run_for(20s);
    if (is_power_loss) {
      world->kill_daemon(1, true);
    } else {
      world->cut_host(1, Scope::monitors, 30s);
    }
    ASSERT_TRUE(wait_until_state(1, DaemonState::down));
    down_times.push_back(world->get_environment().get_time());
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
  EXPECT_LE(std::chrono::abs(down_times[0] - down_times[1]), 3 * kStep) << "only the commit time differs";
}

// Seed 146333.
TEST_P(ClusterScenarioTest, HostWhoseProbesAllFailedIsHealthySoonAfterTheRepair) {
  start_cluster({.host_count = 12, .daemons_per_host = 3, .has_client_network = true});
  for (int round = 0; round < 4; ++round) {
    const Duration duration = 20s + round * 750ms;
    world->add_host_fault({0, PathFault::rejected_dials, Direction::outgoing}, duration);
    world->run_for(duration);
    ASSERT_FALSE(world->is_healthy());
    EXPECT_TRUE(world->run_until([&] { return world->is_healthy(); }, 8500ms));
  }
}

// Seeds 72114 and 73766. The World counted a whole reopen_delay at each close, so it saw waits of 15 s early.
TEST_P(ClusterScenarioTest, MessageWaitAcrossClosedSessionsIsTheElapsedTime) {
  start_cluster({.daemons_per_host = 1});
  world->add_host_fault({.other_hosts = {1}}, 1min);
  world->get_slot(0).close_timeout = 3s;
  world->get_slot(0).reopen_delay = 20s;
  world->run_for(8s);
  const Duration wait = world->get_slot(0).processes.back()->get_message_wait(1);
  EXPECT_GE(wait, 8s);
  EXPECT_LE(wait, 8s + map::kKeepaliveInterval + kStep);
}

// Seed 602.
TEST_P(ClusterScenarioTest, TwoHostsWithASmallMtuDoNotMarkTheirCommonPeerDown) {
  for (const bool is_idle_between_them : {false, true}) {
    create_world({.host_count = 3, .daemons_per_host = 1});
    if (is_idle_between_them) {
      world->get_slot(0).idle_peer_indexes = {1};
      world->get_slot(1).idle_peer_indexes = {0};
    }
    world->start_all_daemons();
    world->run_for(15s);
    for (const std::size_t host : {0, 1}) world->add_host_fault({host, PathFault::large_packets}, 1min);
    world->run_for(1min);
    EXPECT_EQ(count_mark_downs(), 0);
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

}  // namespace
}  // namespace seqlink::cluster::simulation
