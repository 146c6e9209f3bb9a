// Faults under which reports or sessions are missing, which is no evidence for or against a daemon.
#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

using map::proto::AdminRequest;

TEST_P(ClusterScenarioTest, IsolatedLeaderRetiresNoHeldDaemon) {
  for (const std::size_t held_count : {1, 5}) {
    start_cluster({.monitor_count = 3, .daemons_per_host = 1});
    world->send_admin_request(AdminRequest::HOLD, make_indexes(held_count));
    world->run_for(5s);
    for (Machine index = 0; index < 3; ++index) world->cut_monitor(index, Scope::peers, 200s);
    world->run_for(230s);
    EXPECT_EQ(world->count_changes(StateCause::down_timeout), 0) << held_count << " held";
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, DaemonThatDiesDuringTheLeadersIsolationIsRetiredAfterIt) {
  start_cluster({.monitor_count = 1, .daemons_per_host = 1});
  world->kill_daemon(0, true);
  ASSERT_TRUE(wait_until_state(0, DaemonState::down));
  world->cut_monitor(0, Scope::peers, 100s);
  EXPECT_FALSE(wait_until_state(0, DaemonState::retired, 100s));
  EXPECT_TRUE(wait_until_state(0, DaemonState::retired, 20s));
}

TEST_P(ClusterScenarioTest, PauseOfThirtySecondsDoesNotRetireADaemonThatHasLongBeenDown) {
  start_cluster({.daemons_per_host = 1});
  world->run_for(map::kWitnessHoldTime);
  world->make_address_wrong(0, 1h);
  ASSERT_TRUE(wait_until_state(0, DaemonState::down, 20s));
  world->run_for(70s);
  world->pause_daemon(0, 30s);
  EXPECT_FALSE(wait_until_state(0, DaemonState::retired, 90s));
  world->kill_daemon(0, true);
  EXPECT_TRUE(wait_until_state(0, DaemonState::retired, 50s));
}

TEST_P(ClusterScenarioTest, DaemonWithoutSessionsIsStalledWhileAnAddressOfItFails) {
  for (const std::size_t host_count : {2, 8}) {
    for (const PathFault kind : {PathFault::dropped_dials, PathFault::client_dials}) {
      start_cluster({.host_count = host_count, .peer_percent = 0, .has_client_network = true});
      world->add_host_fault({0, kind, Direction::incoming}, 2min);
      world->run_for(14s);
      EXPECT_EQ(list_stalled_daemons(), make_indexes(3));
      world->run_for(2min - 14s);
      EXPECT_EQ(count_mark_downs(), 0);
      world->require_convergence();
      ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
    }
  }
}

TEST_P(ClusterScenarioTest, HostWithoutSessionsThatIsCutOnlyFromTheMonitorsStaysUp) {
  for (const std::size_t host_count : {2, 8}) {
    start_cluster({.host_count = host_count, .peer_percent = 0});
    world->cut_host(0, Scope::monitors, 10min);
    world->run_for(6min);
    EXPECT_EQ(count_mark_downs(), 0);
    world->kill_daemon(0, true);
    EXPECT_TRUE(wait_until_state(0, DaemonState::down));
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, SuccessorThatCannotBootDoesNotKeepADeadDaemonUp) {
  start_cluster({.daemons_per_host = 1, .peer_percent = 0});
  world->cut_host(0, Scope::monitors, 10min);
  world->run_for(20s);
  world->kill_daemon(0);
  world->start_daemon(0);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down));
  EXPECT_TRUE(wait_until_state(0, DaemonState::retired, 61s));
}

TEST_P(ClusterScenarioTest, DaemonsThatNeverHadARouteToEachOtherAreHealthy) {
  create_world({.peer_percent = 0});
  for (std::size_t host = 0; host < 5; ++host) world->add_host_fault({host}, 1h);
  world->start_all_daemons();
  world->require_convergence();
  EXPECT_FALSE(world->run_until([&] { return !world->is_healthy(); }, 1min));
}

// The World requires the cluster to be unhealthy within 15 s, whatever the phase of the observers' probes.
TEST_P(ClusterScenarioTest, ListenersThatNeverAnswerMakeTheClusterUnhealthy) {
  constexpr std::array<std::size_t, 3> kPeerPercents{100, 20, 0};
  for (Duration offset{}; offset < 24s; offset += 1s) {
    // With few sessions, or none, no observer's probe starts soon after the fault.
    start_cluster({.host_count = 3, .peer_percent = kPeerPercents.at(static_cast<std::size_t>(offset / 8s))});
    world->run_for(offset);
    for (const std::size_t index : {0, 3}) world->mute_listeners(index, 30s);
    world->run_for(14s);
    EXPECT_FALSE(world->is_healthy());
    world->run_for(16s);
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, ListenersThatNeverAnswerShowInTimeAmongStarvedDaemons) {
  start_cluster({.host_count = 3, .peer_percent = 0});
  for (const std::size_t index : make_indexes(world->get_daemon_count())) {
    for (Duration start{}; start < 30s; start += 700ms)
      world->schedule_action(start, [=, this] { world->starve_daemon(index, 500ms); });
  }
  world->run_for(15s);
  ASSERT_TRUE(world->is_healthy());
  for (const std::size_t index : {0, 3}) world->mute_listeners(index, 30s);
  const bool is_unhealthy = world->run_until([&] { return !world->is_healthy(); }, 15s);
  EXPECT_TRUE(is_unhealthy) << "healthy for 15 s";
}

TEST_P(ClusterScenarioTest, ListenerOfADaemonWithoutPeersThatNeverAnswersShowsOnASingleHost) {
  start_cluster({.host_count = 1, .peer_percent = 0});
  world->mute_listeners(0, 30s);
  const bool is_unhealthy = world->run_until([&] { return !world->is_healthy(); }, 15s);
  EXPECT_TRUE(is_unhealthy) << "healthy for 15 s";
}

TEST_P(ClusterScenarioTest, ClientAddressThatHasNeverWorkedShowsWithoutSessions) {
  for (const std::size_t host_count : {2, 5}) {
    for (const PathFault kind : {PathFault::client_dials, PathFault::client_packets}) {
      // Two hosts that both miss each other equal two that a firewall isolates by design.
      if (host_count == 2 && kind == PathFault::client_packets) continue;
      create_world({.host_count = host_count, .peer_percent = 0, .has_client_network = true});
      world->add_host_fault({0, kind, Direction::incoming}, 1h);
      world->start_all_daemons();
      world->run_for(13s);
      EXPECT_FALSE(world->run_until([&] { return world->is_healthy(); }, 1min));
      EXPECT_EQ(world->get_unverified_names(),
                (std::vector<std::string>{"daemon.0", "daemon.1", "daemon.2"}));
      ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
    }
  }
}

TEST_P(ClusterScenarioTest, UnpluggedDaemonThatHadReportedAStallIsDownInTimeOnASlowPath) {
  start_cluster({.host_count = 5, .daemons_per_host = 1});
  world->run_for(map::kWitnessHoldTime);
  world->get_process(0).set_handler_blocked(true);
  ASSERT_TRUE(world->run_until([&] { return world->get_entry(0).is_stalled; }, 15s));
  for (const std::size_t index : make_indexes(3)) {
    world->get_slot(index).round_trip_time = 2s;
    world->cut_host(index, Scope::everyone, 2min);
  }
  EXPECT_TRUE(world->run_until([&] { return list_down_daemons() == make_indexes(3); }, 10s));
}

TEST_P(ClusterScenarioTest, OnlyDaemonIsUnverifiedWhileItsListenerDoesNotAnswerWithoutAnEpoch) {
  start_cluster({.host_count = 1, .daemons_per_host = 1});
  EXPECT_FALSE(world->run_until([&] { return !world->is_healthy(); }, 30s));
  const MapEpoch epoch = world->get_map().get_epoch();
  world->mute_listeners(0, 15s);
  world->run_for(15s - kStep);
  EXPECT_EQ(world->get_unverified_names(), std::vector<std::string>{"daemon.0"});
  EXPECT_TRUE(world->run_until([&] { return world->is_healthy(); }, 3s));
  EXPECT_EQ(world->get_map().get_epoch(), epoch);
}

TEST_P(ClusterScenarioTest, BacklogIsHealthyUntilItsWorkerHangs) {
  start_cluster({.daemons_per_host = 1});
  world->get_process(0).set_worker_state(WorkerState::backlog);
  EXPECT_FALSE(world->run_until([&] { return !world->is_healthy(); }, 40s));
  world->get_process(0).set_worker_state(WorkerState::hung);
  world->run_for(13s);
  EXPECT_EQ(list_stalled_daemons(), make_indexes(1));
  EXPECT_EQ(world->get_entry(0).stall_cause, StallCause::delivery);
  world->get_process(0).set_worker_state(WorkerState::idle);
  world->require_convergence();
}

// On a CPU with hundreds of runnable threads, Linux keeps some on time while the others wait for many
// seconds.
TEST_P(ClusterScenarioTest, DaemonsWhoseFirstWaitForACpuIsLongStayUpIfTheOthersSeeALongRunQueue) {
  for (const std::size_t waiting_count : {6, 12}) {
    start_cluster({.peer_percent = 0});
    for (const std::size_t index : make_indexes(world->get_daemon_count())) {
      world->get_process(index).set_run_queue_length(300);
      if (index < waiting_count) world->starve_daemon(index, 25s);
    }
    world->run_for(30s);
    EXPECT_EQ(count_mark_downs(), 0) << waiting_count << " daemons wait";
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, RunQueueOfABusyHostDelaysNoMarkDown) {
  start_cluster();
  for (const std::size_t index : make_indexes(world->get_daemon_count()))
    world->get_process(index).set_run_queue_length(100);
  world->run_for(15s);
  world->kill_daemon(0, true);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down));
}

TEST_P(ClusterScenarioTest, ShortPausesDoNotDelayALaterMarkDown) {
  start_cluster({.host_count = 4, .daemons_per_host = 1});
  for (int count = 0; count < 3; ++count) {
    world->pause_daemon(0, 1500ms);
    world->run_for(3500ms);
  }
  world->kill_daemon(0, true);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down));
}

TEST_P(ClusterScenarioTest, CpuShortageWithTimelyStatusesExcusesASlowPathAndNoSilence) {
  start_cluster();
  for (std::size_t index = 0; index < world->get_daemon_count(); ++index)
    world->get_process(index).set_cpu_shortage(true);
  world->run_for(map::kWitnessHoldTime);
  world->add_host_fault({4, PathFault::large_packets}, 20s);
  world->run_for(40s);
  EXPECT_EQ(count_mark_downs(), 0);
  world->pause_daemon(0, 30s);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down));
}

TEST_P(ClusterScenarioTest, CrashWithOnePeerIsDetectedWithinASecond) {
  for (const std::size_t daemons_per_host : {1, 2}) {  // With 2, the peer is on the same host.
    create_world({.host_count = 4, .daemons_per_host = daemons_per_host, .peer_percent = 0});
    for (std::size_t index = 0; index < world->get_daemon_count(); ++index)
      world->get_slot(index).peer_indexes = {index ^ 1};
    world->start_all_daemons();
    world->run_for(5s);
    world->kill_daemon(0);
    EXPECT_TRUE(wait_until_state(0, DaemonState::down, 100ms + 1s)) << "a simulated dial takes up to 100 ms";
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, CrashJustAfterAPauseIsDetectedWithinASecond) {
  for (Duration pause = 2s; pause <= 4500ms; pause += 100ms) {
    start_cluster({.monitor_count = GetParam() % 2 * 2 + 1, .host_count = 6, .daemons_per_host = 1});
    world->pause_daemon(0, pause);
    world->run_for(pause + 200ms);
    world->kill_daemon(0);
    EXPECT_TRUE(wait_until_state(0, DaemonState::down, 1s)) << pause / 1ms << " ms";
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, FaultsShowAlthoughTheApplicationClosesSessionsAfterATimeout) {
  const std::vector<std::pair<HostFault, DaemonState>> cases{
      {{}, DaemonState::down},
      {{.other_hosts = {1}}, DaemonState::up},
      {{.kind = PathFault::large_packets, .other_hosts = {1}}, DaemonState::up}};
  for (const auto& [fault, expected_state] : cases) {
    start_cluster({.daemons_per_host = 1});
    for (std::size_t index = 0; index < world->get_daemon_count(); ++index) {
      world->get_slot(index).close_timeout = 3s;
      world->get_slot(index).reopen_delay = 100ms;
    }
    world->run_for(map::kWitnessHoldTime);
    world->add_host_fault(fault, 1min);
    world->run_for(14s);
    EXPECT_EQ(world->get_entry(0).state, expected_state);
    EXPECT_FALSE(world->run_until([&] { return world->is_healthy(); }, 46s));
    world->require_convergence();
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, ClientPortsThatOnlyTheirOwnRackReachesAreHealthy) {
  create_world({.host_count = 8, .daemons_per_host = 1, .hosts_per_rack = 2, .has_client_network = true});
  for (std::size_t host = 0; host < 8; ++host) {
    std::vector<std::size_t>& peers = world->get_slot(host).peer_indexes;
    std::erase(peers, host ^ 1);
    world->add_host_fault({host, PathFault::client_dials, Direction::incoming, peers}, 1h);
  }
  world->start_all_daemons();
  world->require_convergence();
  EXPECT_FALSE(world->run_until([&] { return !world->is_healthy(); }, 1min));
}

TEST_P(ClusterScenarioTest, LeaderThatHearsOneOfFourDaemonsRetiresNoHeldOne) {
  start_cluster({.host_count = 4, .daemons_per_host = 1});
  world->send_admin_request(AdminRequest::HOLD, make_indexes(3));
  world->run_for(5s);
  for (std::size_t host = 0; host < 3; ++host) world->cut_host(host, Scope::monitors, 2min);
  world->cut_host(3, Scope::peers, 2min);
  world->run_for(150s);
  EXPECT_EQ(world->count_changes(StateCause::down_timeout), 0);
}

TEST_P(ClusterScenarioTest, PauseLongAfterTheCloseOfItsMonitorConnectionRetiresNoDaemon) {
  start_cluster({.daemons_per_host = 1});
  world->send_admin_request(AdminRequest::HOLD, {0});
  world->run_for(5s);
  world->get_process(0).abort_monitor_connections();
  world->cut_host(0, Scope::monitors, 1h);
  world->run_for(70s);
  world->pause_daemon(0, 30s);
  EXPECT_FALSE(wait_until_state(0, DaemonState::retired, 1min));
}

TEST_P(ClusterScenarioTest, CrashBehindAPortProxyOrWithoutPeersIsDetectedWithinASecond) {
  for (const std::size_t host_count : {1, 2, 8}) {
    for (const std::size_t peer_percent : {0, 100}) {
      for (const bool has_port_proxy : {false, true}) {
        start_cluster({.host_count = host_count, .peer_percent = peer_percent});
        world->get_slot(0).has_port_proxy = has_port_proxy;
        world->kill_daemon(0);
        EXPECT_TRUE(wait_until_state(0, DaemonState::down, 1s))
            << host_count << " hosts, " << peer_percent << "% peers, has_port_proxy " << has_port_proxy;
        ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
      }
    }
  }
}

TEST_P(ClusterScenarioTest, CrashOfMostDaemonsWithoutPeersIsDetectedWithinASecond) {
  start_cluster({.host_count = 8, .peer_percent = 0});
  for (const std::size_t index : make_indexes(18)) world->kill_daemon(index);
  EXPECT_TRUE(world->run_until([&] { return list_down_daemons() == make_indexes(18); }, 1s));
}

TEST_P(ClusterScenarioTest, OneAnswerRefutesTheRefusalsAfterAClosedMonitorConnection) {
  for (const std::size_t peer_percent : {0, 100}) {
    start_cluster({.daemons_per_host = 1, .peer_percent = peer_percent});
    for (const std::size_t host : {1, 2}) world->reject_host_dials(host, 20s);
    world->add_host_fault({0, PathFault::dropped_dials, Direction::outgoing, {1, 2}}, 20s);
    world->get_process(0).abort_monitor_connections();
    world->cut_host(0, Scope::monitors, 20s);
    world->run_for(20s);
    EXPECT_EQ(world->count_changes(StateCause::crash), 0) << peer_percent << "% peers";
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, CutShowsHoweverSoonTheApplicationClosesEachSession) {
  for (const PathFault kind : {PathFault::all_packets, PathFault::large_packets}) {
    for (const Duration reopen_delay : {900ms, 2900ms, 20'000ms}) {
      start_cluster({.daemons_per_host = 1});
      world->add_host_fault({.kind = kind, .other_hosts = {1}}, 1min);
      for (const std::size_t index : {0, 1}) {
        world->get_slot(index).close_timeout = 100ms;
        world->get_slot(index).reopen_delay = reopen_delay;
      }
      world->run_for(13s);
      EXPECT_FALSE(world->run_until([&] { return world->is_healthy(); }, 47s)) << reopen_delay / 1ms << " ms";
      EXPECT_EQ(count_mark_downs(), 0);
      for (const std::size_t index : {0, 1}) world->get_slot(index).close_timeout = Duration::max();
      EXPECT_TRUE(world->run_until([&] { return world->is_healthy(); }, kLivenessBound));
      ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
    }
  }
}

TEST_P(ClusterScenarioTest, DaemonWithoutPeersWhoseCertificateIsRefusedIsRetiredByANewLeader) {
  start_cluster({.monitor_count = 1, .daemons_per_host = 1, .peer_percent = 0});
  world->refuse_certificate(0);
  world->restart_monitor(0, 1s);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down, 2s + kLivenessBound));
  EXPECT_TRUE(wait_until_state(0, DaemonState::retired, 61s));
}

}  // namespace
}  // namespace seqlink::cluster::simulation
