// Scripted faults that silence alone does not detect, or detects late: crashes, groups that are cut off,
// paths that pass no data, and wrong addresses.
#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

TEST_P(ClusterScenarioTest, CrashedDaemonsAreDownWithoutATimeout) {
  start_cluster({.host_count = 15, .daemons_per_host = 8, .peer_percent = 30});
  const std::uint64_t epoch = world->get_map().get_epoch().value;
  for (std::size_t index = 0; index < 120; index += 10) world->kill_daemon(index);
  EXPECT_TRUE(world->run_until([&] { return list_down_daemons().size() == 12; }, 500ms));
  world->run_for(1s);
  EXPECT_EQ(world->count_changes(StateCause::crash), 12);
  EXPECT_LE(world->get_map().get_epoch().value - epoch, 3);

  // The dials that follow cause no further report: each of 4 followers exchanges 4 batches a second.
  const std::size_t message_count = world->get_monitors().get_monitor_message_count();
  world->run_for(10s);
  EXPECT_LE(world->get_monitors().get_monitor_message_count() - message_count, 4 * 4 * 2 * 10);
}

TEST_P(ClusterScenarioTest, RepeatedRefusalsOfOnePeerCauseOneUrgentReport) {
  start_cluster({.host_count = 1, .daemons_per_host = 30});
  // A mark-down would end the reports. The monitors ignore the close of a connection that had stopped
  // working.
  map::proto::AdminRequest request;
  request.set_operation(map::proto::AdminRequest::SET_TIMERS);
  map::proto::Timer& timer = *request.add_timers();
  timer.set_name("status_timeout_s");
  timer.set_value_ms(60'000);
  world->change_settings(request);
  world->pause_daemon(0, 1min);
  world->run_for(map::kMaxEchoAge + kStep);
  world->kill_daemon(0);
  world->run_for(1s);
  const std::size_t message_count = world->get_monitors().get_monitor_message_count();
  world->run_for(5s);
  ASSERT_EQ(world->get_entry(0).state, DaemonState::up);
  EXPECT_LE(world->get_monitors().get_monitor_message_count() - message_count, 4 * 4 * 2 * 5);
}

TEST_P(ClusterScenarioTest, RefusedDialsOfOneHostMarkNoDaemonDown) {
  for (const std::size_t host_count : {2, 3, 6}) {
    start_cluster({.host_count = host_count, .daemons_per_host = 4});
    for (int round = 0; round < 20; ++round) {
      world->reject_host_dials(0, 2s);
      for (std::size_t index = 4; index < 8; ++index) world->get_process(index).abort_monitor_connections();
      world->run_for(1s);
      world->get_process(4).abort_connections();
      world->get_process(4).abort_monitor_connections();
      world->run_for(1s);
    }
    EXPECT_EQ(count_mark_downs(), 0) << host_count << " hosts";
  }
}

TEST_P(ClusterScenarioTest, RefusedDialsOfTwoHostsDoNotOutweighTheMonitorsView) {
  start_cluster({.host_count = 5});
  for (const std::size_t host : {0, 1}) world->reject_host_dials(host, 1min);
  for (int round = 0; round < 20; ++round) {
    world->run_for(2s);
    world->get_process(14).abort_connections();
  }
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(ClusterScenarioTest, RefusedDialsOfMostHostsAreNoCrashWhileTheMonitorsHearTheDaemon) {
  start_cluster({.host_count = 5, .daemons_per_host = 1});
  world->add_host_fault({4, PathFault::rejected_dials, Direction::incoming, {0, 1, 2}}, 1min);
  for (int round = 0; round < 20; ++round) {
    world->run_for(2s);
    world->get_process(4).abort_connections();
    world->pause_daemon(4, 1500ms);  // Its own dials would otherwise come first.
  }
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(ClusterScenarioTest, DaemonThatReconnectsToItsMonitorDisprovesACrashInTime) {
  start_cluster({.monitor_count = 1, .host_count = 2, .daemons_per_host = 1});
  for (const std::size_t host : {0, 1}) world->reject_host_dials(host, 2min);
  for (int round = 0; round < 20; ++round) {
    world->run_for(3050ms);  // Each round has another phase of the status interval.
    world->get_process(1).abort_monitor_connections();
  }
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(ClusterScenarioTest, RefusedDialsAreNoCrashOfADaemonWhoseMonitorConnectionTimesOut) {
  start_cluster({.monitor_count = 1, .host_count = 3, .daemons_per_host = 1});
  world->cut_host(2, Scope::monitors, 7s);
  world->run_for(2500ms);
  for (const std::size_t host : {0, 1, 2}) world->reject_host_dials(host, 6s);
  world->run_for(20s);
  EXPECT_EQ(world->count_changes(StateCause::crash), 0);
}

TEST_P(ClusterScenarioTest, GroupCutFromItsPeersIsDownOnceAndUpOnce) {
  for (const Duration duration : {45s, 200s}) {
    start_cluster({.host_count = 10, .daemons_per_host = 2, .hosts_per_rack = GetParam() % 2 * 4});
    world->cut_host_group(4, duration);
    world->run_for(12s);
    ASSERT_EQ(list_down_daemons(), make_indexes(8));
    world->restart_monitor(world->get_monitors().get_leader().value(), 1s);
    EXPECT_FALSE(world->run_until([&] { return list_down_daemons() != make_indexes(8); }, duration - 12s));
    world->require_convergence();
    EXPECT_EQ(count_mark_downs(), 8);
    EXPECT_EQ(world->count_changes(StateCause::recovery), 8);
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, HostThatIsRetiredDuringACutDoesNotComeUpByBooting) {
  start_cluster();
  world->cut_host(0, Scope::peers, 4min);
  world->run_for(12s);
  EXPECT_FALSE(world->run_until([&] { return list_down_daemons() != make_indexes(3); }, 4min - 12s));
  world->require_convergence();
  EXPECT_EQ(world->count_changes(StateCause::down_timeout), 3);
}

TEST_P(ClusterScenarioTest, DaemonThatReachesOnlySomePeersStaysDown) {
  start_cluster({.host_count = 9, .daemons_per_host = 1});
  for (std::size_t host = 1; host <= 4; ++host) world->cut_hosts_apart(0, host, 50s);
  ASSERT_TRUE(wait_until_state(0, DaemonState::down));
  world->run_for(10s);
  world->restart_monitor(world->get_monitors().get_leader().value(), 1s);
  EXPECT_FALSE(wait_until_state(0, DaemonState::up, 30s));
  EXPECT_EQ(count_mark_downs(), 1);
}

TEST_P(ClusterScenarioTest, ReportsOfOneRackMarkNoDaemonOfAnotherRackDown) {
  for (const std::size_t hosts_per_rack : {3, 0}) {
    start_cluster({.host_count = 9, .daemons_per_host = 1, .hosts_per_rack = hosts_per_rack});
    for (std::size_t host = 0; host < 3; ++host) world->cut_hosts_apart(host, 8, 30s);
    world->run_for(29s);
    EXPECT_EQ(count_mark_downs(), hosts_per_rack == 0 ? 1 : 0);
  }
}

TEST_P(ClusterScenarioTest, HostsWhosePathsPassNoDataAreDownUntilTheRepair) {
  for (const std::size_t faulty_host_count : {1, 2}) {
    start_cluster({.host_count = 7, .daemons_per_host = 2});
    for (std::size_t host = 0; host < faulty_host_count; ++host)
      world->add_host_fault({host, PathFault::large_packets}, 2min + 5s);
    world->run_for(25s);
    const std::vector<std::size_t> faulty_indexes = make_indexes(2 * faulty_host_count);
    for (const std::size_t index : faulty_indexes)
      EXPECT_EQ(world->get_entry(index).cause, StateCause::no_progress);
    EXPECT_FALSE(world->run_until([&] { return list_down_daemons() != faulty_indexes; }, 100s));
    world->require_convergence();
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, FaultThatCannotBeAttributedShowsBothEndsAsStalled) {
  start_cluster({.host_count = 2, .daemons_per_host = 1});
  if (GetParam() % 2 == 0) {
    world->add_host_fault({0, PathFault::large_packets}, 40s);
  } else {
    world->cut_hosts_apart(0, 1, 40s);
  }
  world->run_for(39s);
  for (const std::size_t index : {0, 1}) EXPECT_EQ(get_display_cause(world->get_entry(index)), "network");
  world->run_for(1s);
  world->require_convergence();
}

TEST_P(ClusterScenarioTest, DaemonThatSendsStatusesButReceivesNoUpdateIsStalled) {
  start_cluster();
  world->get_slot(0).update_loss_count = 1;
  world->send_admin_request(map::proto::AdminRequest::MARK_DOWN, {5});
  world->run_for(25s);
  EXPECT_EQ(get_display_cause(world->get_entry(0)), "network");
  EXPECT_FALSE(world->get_entry(1).is_stalled);
  world->get_slot(0).update_loss_count = 0;
  world->require_convergence();
}

TEST_P(ClusterScenarioTest, DaemonWithAWrongAddressIsDownAlthoughItsOwnDialsSucceed) {
  create_world();
  world->make_address_wrong(0, 2min);
  world->start_all_daemons();
  world->run_for(20s);
  EXPECT_EQ(world->get_entry(0).cause, StateCause::unreachable_address);
  EXPECT_FALSE(wait_until_state(0, DaemonState::up, 98s));
  world->require_convergence();
  EXPECT_EQ(count_mark_downs(), 1);
}

TEST_P(ClusterScenarioTest, WrongAddressIsDownWithOnlyOneOtherHost) {
  enum class Symptom { timeout, other_name, other_name_without_a_session };
  for (const Symptom symptom :
       {Symptom::timeout, Symptom::other_name, Symptom::other_name_without_a_session}) {
    create_world({.host_count = 2, .daemons_per_host = 1 + GetParam() % 2});
    DaemonSlot& slot = world->get_slot(0);
    slot.is_wrong_address_in_use = symptom != Symptom::timeout;
    if (symptom == Symptom::other_name_without_a_session) slot.peer_indexes.clear();
    world->make_address_wrong(0, 50s);
    world->start_all_daemons();
    world->run_for(kUnhealthyBound);
    EXPECT_EQ(world->get_entry(0).cause, StateCause::unreachable_address);
    EXPECT_FALSE(wait_until_state(0, DaemonState::up, 33s));
    world->require_convergence();
    EXPECT_EQ(count_mark_downs(), 1);
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, FirewallOfTheOnlyOtherHostIsNoWrongAddress) {
  start_cluster({.host_count = 2, .daemons_per_host = 1});
  for (int round = 0; round < 20; ++round) {
    const Duration duration = 20s + round * 100ms;  // Each round ends in another phase of the probes.
    world->add_host_fault({1, PathFault::dropped_dials, Direction::outgoing}, duration);
    world->run_for(duration + 10s);
  }
  EXPECT_EQ(count_mark_downs(), 0);
}

}  // namespace
}  // namespace seqlink::cluster::simulation
