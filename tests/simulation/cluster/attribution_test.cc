// Scripted faults whose bad paths have more than one explanation, and the cost of observation.
#include <gmock/gmock.h>

#include <span>

#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_P(ClusterScenarioTest, FirewallThatRejectsNewHostsMarksNoDaemonDown) {
  for (const std::size_t old_host_count : {2, 3, 4}) {
    create_world({.host_count = 6, .daemons_per_host = 2});
    std::vector<std::size_t> new_hosts = make_indexes(6);
    new_hosts.erase(new_hosts.begin(), new_hosts.begin() + static_cast<std::ptrdiff_t>(old_host_count));
    for (std::size_t host = 0; host < old_host_count; ++host)
      world->add_host_fault({host, PathFault::rejected_dials, Direction::incoming, new_hosts}, 1min);
    world->start_all_daemons();
    world->run_for(50s);
    EXPECT_EQ(count_mark_downs(), 0) << old_host_count << " old hosts";
    EXPECT_FALSE(world->is_healthy());
  }
}

TEST_P(ClusterScenarioTest, PathsThatRecoverLastFromAWideOutageMarkNoDaemonDown) {
  // In the second outage, each host still reaches half of the others.
  for (const bool is_total : {true, false}) {
    start_cluster({.host_count = 7, .daemons_per_host = 2});
    for (std::size_t host = 0; host < 7; ++host) {
      for (std::size_t other_host = 0; other_host < host; ++other_host) {
        if (!is_total && host - other_host != 1 && host - other_host != 6 && host - other_host != 3) continue;
        world->cut_hosts_apart(host, other_host, other_host == 0 ? 42s : 35s);
      }
    }
    world->run_for(42s);
    world->require_convergence();
    EXPECT_EQ(count_mark_downs(), 0) << "is_total " << is_total;
  }
}

TEST_P(ClusterScenarioTest, TwoHostsThatCannotReachEachOtherAreStalledByName) {
  start_cluster({.host_count = 5, .daemons_per_host = 1, .traffic_percent = GetParam() % 2 * 100});
  world->cut_hosts_apart(0, 1, 1min);
  world->run_for(kUnhealthyBound);
  const MapEpoch epoch = world->get_map().get_epoch();
  EXPECT_THAT(list_stalled_daemons(), ElementsAre(0, 1));
  EXPECT_THAT(world->get_entry(0).stalled_peers, ElementsAre("daemon.1"));
  EXPECT_THAT(world->get_entry(1).stalled_peers, ElementsAre("daemon.0"));
  world->run_for(15s);
  world->restart_monitor(world->get_monitors().get_leader().value(), 1s);
  world->run_for(30s);
  EXPECT_EQ(world->get_map().get_epoch(), epoch);
  world->require_convergence();
}

TEST_P(ClusterScenarioTest, CutPairStaysUnhealthyThroughTheOutageOfOneEnd) {
  start_cluster({.host_count = 5, .daemons_per_host = 1});
  world->cut_hosts_apart(0, 1, 1min);
  world->run_for(kUnhealthyBound);
  world->pause_daemon(1, 12s);
  EXPECT_FALSE(world->run_until([&] { return world->is_healthy(); }, 40s));
  EXPECT_EQ(world->count_changes(StateCause::recovery), 1);
  world->run_for(5s);
  world->require_convergence();
}

// Seed 8008354. The peer's own messages arrive once the dials work.
TEST_P(ClusterScenarioTest, WaitForADialAddsToALaterFaultOfLargePackets) {
  create_world({.host_count = 2, .daemons_per_host = 1});
  world->get_slot(0).close_timeout = 7s;
  world->add_host_fault({0, PathFault::dropped_dials}, 9s);
  world->add_host_fault({0, PathFault::large_packets, Direction::outgoing}, 1min);
  world->start_all_daemons();
  world->run_for(kUnhealthyBound - 1s);
  EXPECT_THAT(list_stalled_daemons(), testing::Contains(0));
}

TEST_P(ClusterScenarioTest, HostWithASlowLinkIsStalledAlthoughItsMessagesProgress) {
  start_cluster({.host_count = 5, .daemons_per_host = 1});
  world->add_host_fault({0, PathFault::bandwidth, Direction::incoming}, 1min);
  world->run_for(1min - kStep);
  EXPECT_THAT(list_stalled_daemons(), ElementsAre(0));
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(ClusterScenarioTest, HostWithASlowLinkIsStalledInTimeAlthoughAdmissionKeepsItsQueuesShort) {
  start_cluster({.host_count = 4, .daemons_per_host = 1});
  for (const std::size_t index : make_indexes(4)) world->get_slot(index).has_admission = true;
  world->add_host_fault({0, PathFault::bandwidth, Direction::incoming}, 1min);
  world->run_for(kUnhealthyBound);
  EXPECT_THAT(list_stalled_daemons(), ElementsAre(0));
  EXPECT_LT(world->get_process(1).get_message_wait(0), 4s);
  EXPECT_FALSE(world->run_until([&] { return list_stalled_daemons() != make_indexes(1); }, 40s));
  EXPECT_EQ(count_mark_downs(), 0);
}

// The senders have 79 peers each, and report only a sample of the paths that work.
TEST_P(ClusterScenarioTest, HostStaysUpIfFewOfManyPathsWithLargeMessagesMakeNoProgress) {
  create_world({.host_count = 80, .daemons_per_host = 1});
  constexpr std::size_t kIndex = 9;  // Its name is the last one.
  for (const std::size_t index : make_indexes(80)) world->get_slot(kIndex).idle_peer_indexes.insert(index);
  world->start_all_daemons();
  world->run_for(12s);
  std::vector<std::size_t> hosts = make_indexes(27);
  std::erase(hosts, kIndex);
  world->add_host_fault({kIndex, PathFault::large_packets, Direction::incoming, hosts}, 1min);
  world->run_for(20s);
  EXPECT_THAT(list_stalled_daemons(), ElementsAre(kIndex));
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(ClusterScenarioTest, HostThatAcceptsNoNewConnectionIsDownUntilTheRepair) {
  for (const PathFault kind : {PathFault::dropped_dials, PathFault::rejected_dials, PathFault::client_packets,
                               PathFault::client_dials}) {
    start_cluster({.host_count = 5, .daemons_per_host = 1, .has_client_network = true});
    world->run_for(map::kWitnessHoldTime);
    world->add_host_fault({0, kind, Direction::incoming}, 1min);
    ASSERT_TRUE(wait_until_state(0, DaemonState::down, 20s));
    EXPECT_EQ(world->get_entry(0).cause, StateCause::unreachable_address);
    EXPECT_FALSE(wait_until_state(0, DaemonState::up, 39s));
    world->run_for(20s);
    world->require_convergence();
    EXPECT_EQ(count_mark_downs(), 1);
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, ClientNetworkThatCarriesLittleOrNoTrafficBetweenHostsIsHealthy) {
  for (const std::size_t segment_size : {1, 2}) {
    create_world({.host_count = 6, .daemons_per_host = 1, .has_client_network = true});
    for (std::size_t host = 0; host < 6; ++host) {
      std::vector<std::size_t> other_hosts = make_indexes(6);
      std::erase_if(other_hosts,
                    [&](std::size_t other) { return other / segment_size == host / segment_size; });
      world->add_host_fault({host, PathFault::client_packets, Direction::both, other_hosts}, 1h);
    }
    world->start_all_daemons();
    world->require_convergence();
    EXPECT_FALSE(world->run_until([&] { return !world->is_healthy(); }, 1min)) << segment_size;
  }
}

TEST_P(ClusterScenarioTest, OneFaultyDaemonOnEachHostIsDownAndNoOther) {
  start_cluster({.host_count = 3, .daemons_per_host = 4});
  for (const std::size_t index : {0, 4, 8}) world->make_address_wrong(index, 1min);
  world->run_for(30s);
  EXPECT_THAT(list_down_daemons(), ElementsAre(0, 4, 8));
  EXPECT_THAT(list_stalled_daemons(), IsEmpty());
}

TEST_P(ClusterScenarioTest, MajorityIsNeverDownForItsPaths) {
  start_cluster({.host_count = 7, .daemons_per_host = 1});
  for (std::size_t host = 0; host < 4; ++host) {
    world->cut_host(host, Scope::peers, 2min);
    world->run_for(14s);
  }
  EXPECT_THAT(list_down_daemons(), ElementsAre(0, 1, 2));
  EXPECT_THAT(list_stalled_daemons(), ElementsAre(3));
}

TEST_P(ClusterScenarioTest, EqualHalvesThatAreCutApartStayUp) {
  start_cluster({.host_count = 8, .daemons_per_host = 2, .peer_percent = 40});
  world->cut_host_group(4, 1min);
  world->run_for(50s);
  EXPECT_EQ(count_mark_downs(), 0);
  EXPECT_FALSE(world->is_healthy());
}

TEST_P(ClusterScenarioTest, HostWithBadPathsToFewOfItsPeersIsOnlyStalled) {
  start_cluster({.host_count = 10, .daemons_per_host = 1});
  for (const std::size_t host : {1, 2}) world->cut_hosts_apart(0, host, 1min);
  world->run_for(50s);
  EXPECT_EQ(count_mark_downs(), 0);
  EXPECT_THAT(list_stalled_daemons(), ElementsAre(0));
}

TEST_P(ClusterScenarioTest, CrashIsDetectedWithinASecondWhileOneOrNoOtherHostIsUp) {
  for (const std::size_t stopped_host_count : {1, 2}) {
    start_cluster({.host_count = 3, .daemons_per_host = 2});
    for (std::size_t index = 0; index < 2 * stopped_host_count; ++index) world->kill_daemon(index);
    world->run_for(5s);
    world->kill_daemon(5);
    EXPECT_TRUE(wait_until_state(5, DaemonState::down, 1500ms));
    EXPECT_EQ(world->get_entry(5).cause, StateCause::crash);
  }
}

TEST_P(ClusterScenarioTest, CrashOfTheOnlyDaemonIsDetectedWithinASecondAndALostConnectionIsNone) {
  start_cluster({.host_count = 1, .daemons_per_host = 1});
  world->abort_connections(0);
  world->pause_daemon(0, 2s);
  world->run_for(10s);
  EXPECT_EQ(count_mark_downs(), 0);
  world->kill_daemon(0);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down, 1s));
}

TEST_P(ClusterScenarioTest, DaemonsThatWaitLongForACpuStayUpAndADeadOneDoesNot) {
  start_cluster({.host_count = 5, .daemons_per_host = 3});
  // The waits grow, as in a cold start. In the last 50 s, those of host 0 exceed every timeout.
  for (std::size_t index = 0; index < world->get_daemon_count(); ++index) {
    for (Duration start{}; start < 70s;) {
      const bool is_long = start > 20s && index < 3;
      const Duration wait = world->get_environment().draw_duration(500ms, is_long ? 15s : 2s);
      world->schedule_action(start, [=, this] { world->starve_daemon(index, wait); });
      start += wait + 300ms;
    }
  }
  world->run_for(30s);
  world->kill_daemon(14, true);
  world->run_for(40s);
  EXPECT_EQ(count_mark_downs(), 0);
  EXPECT_TRUE(wait_until_state(14, DaemonState::down, 30s));
  EXPECT_EQ(count_mark_downs(), 1);
}

TEST_P(ClusterScenarioTest, OverloadDoesNotHideARefusingDaemonWhoseCloseNoMonitorSaw) {
  start_cluster({.monitor_count = 1, .host_count = 5, .daemons_per_host = 1});
  for (const std::size_t index : {0, 1, 2}) {
    for (Duration start{}; start < 40s; start += 3s)
      world->schedule_action(start, [=, this] { world->starve_daemon(index, 500ms); });
  }
  world->run_for(15s);
  ASSERT_TRUE(world->get_process(0).has_reported_overload());
  world->restart_monitor(0, 1s);
  world->kill_daemon(0);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down, 12s));
}

TEST_P(ClusterScenarioTest, EachDaemonObservesSixteenPeersOnDifferentHostsAndIsObservedBySeveral) {
  start_cluster({.host_count = 24, .daemons_per_host = 3, .hosts_per_rack = 3, .traffic_percent = 0});
  const std::size_t daemon_count = world->get_daemon_count();
  for (std::size_t index = 0; index < daemon_count; ++index) {
    std::vector<std::string> hosts;
    std::set<std::string> racks;
    std::size_t observer_count = 0;
    for (std::size_t peer_index = 0; peer_index < daemon_count; ++peer_index) {
      observer_count += world->get_process(peer_index).is_observing(index) ? 1 : 0;
      if (!world->get_process(index).is_observing(peer_index)) continue;
      hosts.push_back(world->get_slot(peer_index).host);
      racks.insert(world->get_slot(peer_index).labels.at("rack"));
    }
    EXPECT_EQ(hosts.size(), map::kObservedPeerCount);
    EXPECT_EQ(std::set(hosts.begin(), hosts.end()).size(), map::kObservedPeerCount);
    EXPECT_EQ(racks.size(), 8);
    EXPECT_GE(observer_count, map::kObservedPeerCount / 2);
  }
  world->pause_daemon(0, 20s);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down, 8s));
}

TEST_P(ClusterScenarioTest, DaemonThatNoPeerObservesStaysUpWhileItIsCutFromTheMonitors) {
  create_world({.host_count = 20, .daemons_per_host = 2, .traffic_percent = 0});
  // The only peer of daemon 0 is on its own host, and prefers the peers on other hosts.
  for (std::size_t index = 2; index < world->get_daemon_count(); ++index)
    std::erase(world->get_slot(index).peer_indexes, 0);
  world->get_slot(0).peer_indexes = {1};
  world->start_all_daemons();
  world->run_for(10s);
  ASSERT_FALSE(world->get_process(1).is_observing(0));
  world->get_slot(0).status_delay = 1h;
  world->run_for(1min);
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(ClusterScenarioTest, MapChangeReachesAtOnceOnlyTheDaemonsThatMayWaitForIt) {
  start_cluster({.monitor_count = 1, .host_count = 20, .daemons_per_host = 5, .peer_percent = 20});
  const auto is_current = [&](std::size_t index) {
    return world->get_process(index).get_map().get_epoch() == world->get_map().get_epoch();
  };
  const auto wait_for_publication = [&](std::size_t index) {
    const SimulatedMonitor& monitor = world->get_monitors().get_monitor(0);
    EXPECT_TRUE(wait_until_state(index, DaemonState::down));
    EXPECT_TRUE(world->run_until(
        [&] { return monitor.service->get_summary().epoch == world->get_map().get_epoch(); }, 1s));
    world->run_for(kStep);
  };
  world->send_admin_request(map::proto::AdminRequest::HOLD, {0});
  wait_for_publication(0);
  EXPECT_TRUE(is_current(0));
  EXPECT_LT(std::ranges::count_if(make_indexes(100), is_current), 15);
  world->run_for(map::kStatusInterval + 2 * kStep);
  EXPECT_TRUE(std::ranges::all_of(make_indexes(100), is_current));

  world->pause_daemon(1, 1min);
  wait_for_publication(1);
  EXPECT_TRUE(std::ranges::all_of(world->get_slot(1).peer_indexes, is_current));
  EXPECT_LT(std::ranges::count_if(make_indexes(100), is_current), 60);

  std::vector<std::size_t> peer_indexes = world->get_slot(2).peer_indexes;
  std::erase(peer_indexes, 1);
  // These never notice the crash themselves.
  for (const std::size_t index : std::span(peer_indexes).last(3)) world->cut_hosts_apart(0, index / 5, 1s);
  world->kill_daemon(2);
  wait_for_publication(2);
  EXPECT_TRUE(std::ranges::all_of(peer_indexes, is_current));
}

// A full queue drops packets, and TCP's retransmission backoff then stops a connection for many round trips.
TEST_P(ClusterScenarioTest, FaultOfASlowPathMarksDownOnlyAfterManyRoundTrips) {
  for (const PathFault kind : {PathFault::large_packets, PathFault::all_packets, PathFault::dropped_dials}) {
    SCOPED_TRACE(static_cast<int>(kind));
    start_cluster({.daemons_per_host = 1});
    world->run_for(map::kWitnessHoldTime);
    world->get_slot(0).round_trip_time = 2s;
    world->add_host_fault({0, kind, Direction::incoming}, 2min);
    world->run_for(25s);
    EXPECT_EQ(count_mark_downs(), 0);
    EXPECT_TRUE(world->get_entry(0).is_stalled);
    EXPECT_TRUE(wait_until_state(0, DaemonState::down, 30s));
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, UnpluggedMajorityOnSlowPathsIsDownInTime) {
  start_cluster({.host_count = 5, .daemons_per_host = 1});
  world->run_for(map::kWitnessHoldTime);
  for (const std::size_t index : make_indexes(3)) {
    world->get_slot(index).round_trip_time = 2s;
    world->cut_host(index, Scope::everyone, 2min);
  }
  EXPECT_TRUE(world->run_until([&] { return list_down_daemons() == make_indexes(3); }, 10s));
}

TEST_P(ClusterScenarioTest, PausedDaemonOnASlowPathIsDownInTime) {
  start_cluster();
  world->get_slot(0).round_trip_time = 2s;
  world->pause_daemon(0, 30s);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down));
}

}  // namespace
}  // namespace seqlink::cluster::simulation
