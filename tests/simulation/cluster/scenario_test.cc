// Scripted faults of processes, monitors and whole links.
#include <gtest/gtest.h>

#include <algorithm>

#include "map/map_store.h"
#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

using map::proto::AdminRequest;

TEST_P(ClusterScenarioTest, RestartedDaemonIsAvailableOnceItHasConnectedOrAfterATimeout) {
  start_cluster();
  for (const Duration cut_duration : {2s, 9s}) {
    world->kill_daemon(0);
    ASSERT_TRUE(wait_until_state(0, DaemonState::down));
    world->cut_hosts_apart(0, 1, cut_duration);
    world->start_daemon(0);
    const auto is_daemon_available = [&] { return is_available(world->get_entry(0)); };
    EXPECT_FALSE(world->run_until(is_daemon_available, std::min(cut_duration, ConnectionWait::kTimeout)));
    EXPECT_TRUE(map::is_connecting(world->get_entry(0)));
    EXPECT_TRUE(world->run_until(is_daemon_available, 2500ms));
    world->run_for(cut_duration);
    world->require_convergence();
  }
}

TEST_P(ClusterScenarioTest, RestartedDaemonDoesNotWaitForPeersThatAreDown) {
  start_cluster();
  for (const std::size_t index : make_indexes(3)) world->kill_daemon(index);
  ASSERT_TRUE(world->run_until([&] { return list_down_daemons().size() == 3; }, kLivenessBound));
  world->start_daemon(0);
  EXPECT_TRUE(world->run_until([&] { return is_available(world->get_entry(0)); }, 2500ms));
}

TEST_P(ClusterScenarioTest, PowerCycleOntoTheSameAddressIsANewIncarnation) {
  start_cluster();
  const DaemonInfo before = world->get_entry(0);
  world->kill_daemon(0, true);
  world->restart_monitor(world->get_monitors().get_leader().value(), 100ms);
  world->start_daemon(0);
  world->require_convergence();
  EXPECT_GT(world->get_entry(0).incarnation, before.incarnation);
  EXPECT_EQ(world->get_entry(0).address, before.address);
}

TEST_P(ClusterScenarioTest, ShortPartitionKeepsIncarnationsAndLongOneRetiresThem) {
  start_cluster();
  const Incarnation incarnation = world->get_entry(0).incarnation;
  world->cut_host(0, Scope::everyone, 30s);
  world->run_for(30s);
  EXPECT_EQ(list_down_daemons(), make_indexes(3));
  world->require_convergence();
  EXPECT_EQ(world->get_entry(0).incarnation, incarnation);

  world->cut_host(0, Scope::everyone, 5min);
  world->run_for(5min);
  EXPECT_EQ(world->get_entry(0).state, DaemonState::retired);
  world->require_convergence();
  EXPECT_GT(world->get_entry(0).incarnation, incarnation);
  ASSERT_EQ(world->get_process(0).get_retirements().size(), 1);
  EXPECT_EQ(world->get_process(0).get_retirements()[0].incarnation, incarnation);
  EXPECT_TRUE(world->get_process(0).get_retirements()[0].is_booting_again);
}

TEST_P(ClusterScenarioTest, HostCutFromItsPeersLosesOnlyItsOwnDaemons) {
  for (const std::size_t host_count : {3, 8}) {
    start_cluster({.host_count = host_count, .daemons_per_host = 4});
    world->cut_host(0, Scope::peers, 40s, GetParam() % 2 == 0);
    world->run_for(15s);
    EXPECT_EQ(list_down_daemons(), make_indexes(4));
    world->run_for(25s);
    EXPECT_EQ(count_mark_downs(), 4) << "a daemon was marked up without reaching its peers";
    world->require_convergence();
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, TwoHostsCutFromTheirPeersMarkNoOtherDaemonDown) {
  start_cluster({.host_count = 6});
  world->cut_host(0, Scope::peers, 30s);
  world->cut_host(1, Scope::peers, 30s);
  world->run_for(29s);
  EXPECT_EQ(list_down_daemons(), make_indexes(6));
  EXPECT_EQ(count_mark_downs(), 6);
}

TEST_P(ClusterScenarioTest, ReportersThatMissMostHostsAreDiscounted) {
  start_cluster({.host_count = 4});
  world->cut_host(0, Scope::peers, 30s);
  world->cut_host(1, Scope::peers, 30s);
  world->run_for(29s);
  for (std::size_t index = 6; index < 12; ++index) EXPECT_EQ(world->get_entry(index).cause, StateCause::boot);
}

// This is how an overloaded cluster looks while all of its sessions reconnect.
TEST_P(ClusterScenarioTest, ReportsAboutMostDaemonsMarkOnlyADeadOneDown) {
  constexpr std::size_t kHostCount = 12;
  start_cluster({.host_count = kHostCount, .daemons_per_host = 1});
  for (std::size_t host = 0; host < kHostCount; ++host) {
    for (const std::size_t offset : {1, 2}) world->cut_hosts_apart(host, (host + offset) % kHostCount, 40s);
  }
  world->run_for(20s);
  EXPECT_EQ(count_mark_downs(), 0);
  world->kill_daemon(0);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down));
  EXPECT_EQ(count_mark_downs(), 1);
}

TEST_P(ClusterScenarioTest, HostWhoseDialsAreRefusedMarksNoDaemonDown) {
  create_world();
  // Only host 0 opens its sessions, so no peer's dial makes up for its own.
  for (std::size_t index = 0; index < world->get_daemon_count(); ++index) {
    DaemonSlot& slot = world->get_slot(index);
    if (index >= 3) std::erase_if(slot.peer_indexes, [](std::size_t peer_index) { return peer_index < 3; });
  }
  world->reject_host_dials(0, 1h);
  world->start_all_daemons();
  world->run_for(2min);
  EXPECT_EQ(world->get_process(0).get_connected_duration(5, world->get_entry(5)), Duration::zero());
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(ClusterScenarioTest, ReportsOfAThirdOfTheDaemonsAreMergedIntoAFewEpochs) {
  start_cluster({.host_count = 15, .daemons_per_host = 8, .peer_percent = 30});
  const std::uint64_t epoch = world->get_map().get_epoch().value;
  const std::size_t message_count = world->get_monitors().get_monitor_message_count();
  for (std::size_t index = 0; index < 120; index += 3) world->kill_daemon(index, true);
  world->run_for(kLivenessBound);
  EXPECT_EQ(list_down_daemons().size(), 40);
  EXPECT_LE(world->get_map().get_epoch().value - epoch, 12);
  // Each of 4 followers sends 4 batches a second, and the leader answers each.
  EXPECT_LE(world->get_monitors().get_monitor_message_count() - message_count, 4 * 4 * 2 * 10);
  // The 80 survivors report about 1,000 paths.
  EXPECT_LE(world->get_monitors().get_probe_message_count(), 80);
}

TEST_P(ClusterScenarioTest, BlockedHandlersShowAsStalledAndAKilledDaemonIsStillDetected) {
  start_cluster();
  for (std::size_t index = 0; index < world->get_daemon_count(); ++index) {
    world->get_process(index).set_handler_blocked(true);
  }
  world->run_for(3min);
  EXPECT_EQ(get_display_state(world->get_entry(4)), "stalled");
  world->kill_daemon(0);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down));
  for (std::size_t index = 1; index < world->get_daemon_count(); ++index) {
    world->get_process(index).set_handler_blocked(false);
  }
  world->require_convergence();
  EXPECT_EQ(count_mark_downs(), 1);
}

TEST_P(ClusterScenarioTest, ReportsFarApartDoNotAddUp) {
  start_cluster({.host_count = 6, .daemons_per_host = 1});
  // Each reporter stops while its report stands, so that it never withdraws the report.
  for (std::size_t reporter = 1; reporter <= 2; ++reporter) {
    world->cut_hosts_apart(0, reporter, 9s);
    world->run_for(8s);
    world->kill_daemon(reporter);
    world->run_for(20s);
  }
  EXPECT_EQ(world->get_entry(0).cause, StateCause::boot);
}

TEST_P(ClusterScenarioTest, DeathIsRecordedAlthoughTheLeaderDiesWithTheReports) {
  start_cluster();
  world->kill_daemon(0, true);
  world->run_for(4s);
  ASSERT_EQ(world->get_entry(0).state, DaemonState::up);
  world->restart_monitor(world->get_monitors().get_leader().value(), 1h);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down, 6s));
  world->run_for(20s);
  EXPECT_EQ(count_mark_downs(), 1);
}

TEST_P(ClusterScenarioTest, NewIncarnationWinsWhateverTheClockAndTheDisk) {
  start_cluster();
  world->get_process(1).step_clock_back(500ms);
  for (const Duration offset : {1h, -1h}) {
    for (const Disk disk : {Disk::intact, Disk::old, Disk::empty}) {
      const Incarnation incarnation = world->get_entry(0).incarnation;
      world->kill_daemon(0);
      world->get_slot(0).wall_clock_offset = offset;
      world->start_daemon(0, disk);
      world->require_convergence();
      EXPECT_GT(world->get_entry(0).incarnation, incarnation);
    }
  }
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(ClusterScenarioTest, SyncedMonitorHoldsEveryRetainedEpoch) {
  start_cluster();
  const Machine synced_index = (world->get_monitors().get_leader().value() + 1) % 5;
  world->restart_monitor(synced_index, 20s, true);
  for (std::size_t index = 0; world->get_map().get_epoch().value < 600 && index < 10'000; ++index) {
    world->send_admin_request(AdminRequest::MARK_DOWN, {index % world->get_daemon_count()});
    world->run_for(100ms);
  }
  world->run_for(20s);

  const auto& history = world->get_monitors().get_history();
  ASSERT_GE(history.size(), 600);
  map::MapService& service = *world->get_monitors().get_monitor(synced_index).service;
  for (std::uint64_t epoch = 1; epoch < history.size(); ++epoch) {
    AdminRequest request;
    request.set_operation(AdminRequest::READ_EPOCH);
    request.set_epoch(epoch);
    Result<map::proto::AdminReply> reply;
    service.handle_admin_request("admin.0", request, {}, [&](auto result) { reply = std::move(result); });
    ASSERT_EQ(reply.has_value(), epoch + map::kRetainedEpochCount >= history.size()) << "epoch " << epoch;
    if (!reply) continue;
    EXPECT_TRUE(std::ranges::equal(reply->records(), history[epoch].make_update({epoch - 1}).records()))
        << "epoch " << epoch;
  }
}

TEST_P(ClusterScenarioTest, RepeatedStormsTakeAFewEpochsAndNoBackoff) {
  start_cluster({.host_count = 10, .daemons_per_host = 8, .peer_percent = 30});
  for (int storm = 0; storm < 4; ++storm) {
    const std::uint64_t epoch = world->get_map().get_epoch().value;
    world->send_admin_request(AdminRequest::MARK_DOWN, make_indexes(20));
    ASSERT_TRUE(wait_until_state(0, DaemonState::down));
    EXPECT_EQ(list_down_daemons(), make_indexes(20));
    EXPECT_TRUE(world->run_until([&] { return list_down_daemons().empty(); }, 900ms));
    EXPECT_LE(world->get_map().get_epoch().value - epoch, 6);
    world->run_for(2s);
  }
}

TEST_P(ClusterScenarioTest, RepeatedMarkDownsDelayTheRecovery) {
  start_cluster();
  for (const Duration expected_delay : {0s, 1s, 2s, 4s, 4s}) {
    world->pause_daemon(0, 10s);
    world->run_for(10s);
    const TimePoint resume_time = world->get_environment().get_time();
    ASSERT_TRUE(wait_until_state(0, DaemonState::up));
    const Duration delay = world->get_environment().get_time() - resume_time;
    EXPECT_GE(delay, expected_delay);
    EXPECT_LT(delay, expected_delay + 4s);
    world->require_convergence();
  }
}

TEST_P(ClusterScenarioTest, MarkDownKeepsThePortAndARebindPublishesANewOne) {
  start_cluster();
  const Address address = world->get_entry(0).address;
  world->send_admin_request(AdminRequest::MARK_DOWN, {0});
  ASSERT_TRUE(wait_until_state(0, DaemonState::down));
  world->require_convergence();
  EXPECT_EQ(world->get_entry(0).address, address);

  const MapEpoch state_epoch = world->get_entry(0).state_epoch;
  world->get_process(0).rebind_listener();
  world->require_convergence();
  EXPECT_NE(world->get_entry(0).address, address);
  EXPECT_EQ(world->get_entry(0).state_epoch, state_epoch);
}

TEST_P(ClusterScenarioTest, HostsThatLoseTheMonitorsAfterAMarkDownReconnectWithEachOther) {
  start_cluster({.host_count = 6, .daemons_per_host = 1});
  for (std::size_t other_host = 2; other_host < 6; ++other_host) {
    for (const std::size_t host : {0, 1}) world->cut_hosts_apart(host, other_host, 50s);
  }
  ASSERT_TRUE(world->run_until(
      [&] {
        return world->get_process(0).get_state() == MemberState::down &&
               world->get_process(1).get_state() == MemberState::down;
      },
      kLivenessBound));
  for (const std::size_t host : {0, 1}) world->cut_host(host, Scope::monitors, 40s);
  world->run_for(5s);
  world->get_process(0).abort_connections();
  EXPECT_TRUE(world->run_until(
      [&] { return world->get_process(0).get_connected_duration(1, world->get_entry(1)) > 1s; },
      kLivenessBound));
}

TEST_P(ClusterScenarioTest, DaemonsCutFromTheMonitorsStayUpWhilePeersHearThem) {
  start_cluster();
  world->cut_host(0, Scope::monitors, 2min);
  world->run_for(2min);
  world->require_convergence();
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(ClusterScenarioTest, MonitorsCutFromEveryDaemonMarkNoneDown) {
  start_cluster();
  for (Machine index = 0; index < 5; ++index) world->cut_monitor(index, Scope::peers, 2min);
  world->run_for(2min);
  world->require_convergence();
  EXPECT_EQ(count_mark_downs(), 0);
  world->run_for(5s);
  EXPECT_EQ(world->get_process(0).get_monitor_session_count(), 1);
}

TEST_P(ClusterScenarioTest, MonitorsCutFromDaemonsWithoutPeersMarkNoneDownAndAreUnhealthy) {
  start_cluster({.peer_percent = 0});
  for (Machine index = 0; index < 5; ++index)
    world->cut_monitor(index, Scope::peers, 1min, GetParam() % 2 == 0);
  world->run_for(kUnhealthyBound);
  EXPECT_FALSE(world->run_until([&] { return world->is_healthy(); }, 40s));
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(ClusterScenarioTest, CrashOfEveryDaemonWithoutPeersIsDetected) {
  start_cluster({.peer_percent = 0});
  for (std::size_t index = 0; index < world->get_daemon_count(); ++index) world->kill_daemon(index);
  world->require_convergence();
}

TEST_P(ClusterScenarioTest, PausedLeaderDoesNotCountItsPauseAsSilence) {
  start_cluster({.monitor_count = 1, .peer_percent = 0});
  world->kill_daemon(0);
  ASSERT_TRUE(wait_until_state(0, DaemonState::down));
  world->pause_monitor(0, 2min);
  world->run_for(2min + 20s);
  EXPECT_EQ(world->get_entry(0).state, DaemonState::down);
  EXPECT_EQ(count_mark_downs(), 1);
}

TEST_P(ClusterScenarioTest, DownDaemonIsNotRetiredWhileAnotherHostHearsIt) {
  start_cluster({.host_count = 5, .daemons_per_host = 1});
  for (std::size_t host_index = 2; host_index < 5; ++host_index) world->cut_hosts_apart(0, host_index, 3min);
  world->run_for(2min);
  EXPECT_EQ(list_down_daemons(), make_indexes(1));
  EXPECT_EQ(world->get_entry(0).state, DaemonState::down);
  world->kill_daemon(0);
  EXPECT_TRUE(wait_until_state(0, DaemonState::retired, 20s));
}

TEST_P(ClusterScenarioTest, DaemonsLeaveAFollowerThatCannotReachTheLeader) {
  start_cluster({.peer_percent = 0});
  const Machine follower = (world->get_monitors().get_leader().value() + 1) % 5;
  world->cut_monitor(follower, Scope::monitors, 1min, true);
  world->run_for(30s);
  EXPECT_EQ(count_mark_downs(), 0);
  for (std::size_t index = 0; index < world->get_daemon_count(); ++index) {
    EXPECT_EQ(std::ranges::count(world->get_process(index).list_monitors(), follower), 0);
  }
}

TEST_P(ClusterScenarioTest, OldProcessIsRetiredAndDoesNotDisplaceTheNewOne) {
  start_cluster();
  const DaemonProcess& old_process = world->get_process(0);
  world->start_daemon(0, Disk::empty);
  world->require_convergence();
  world->run_for(1min);
  EXPECT_TRUE(world->get_process(0).is_process_of(world->get_entry(0)));
  ASSERT_EQ(old_process.get_retirements().size(), 1);
  EXPECT_EQ(old_process.get_retirements()[0].cause, StateCause::boot);
}

TEST_P(ClusterScenarioTest, ColdStartUnderBackpressureSendsFewUpdates) {
  create_world({.host_count = 20, .daemons_per_host = 15, .peer_percent = 3});
  world->get_monitors().set_refusal_percent(10);
  world->start_all_daemons();
  world->require_convergence();
  EXPECT_LE(world->get_map().get_epoch().value, 40);
  EXPECT_LE(world->get_process(0).get_update_count(), 40);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClusterScenarioTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace seqlink::cluster::simulation
