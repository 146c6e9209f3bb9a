// The flag is_unresponsive. The model probes every 100 ms and each message takes a step of 20 ms, so the
// bounds here are longer than those of real processes.
#include <gmock/gmock.h>

#include "map/path_report.h"
#include "map/probes.pb.h"
#include "session/probe_timeout.h"
#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kFlagBound = 900ms;

class UnresponsiveTest : public ClusterScenarioTest {
 protected:
  std::vector<std::size_t> list_flagged_daemons() {
    std::vector<std::size_t> indexes = make_indexes(world->get_daemon_count());
    std::erase_if(indexes, [&](std::size_t index) { return !world->get_entry(index).is_unresponsive; });
    return indexes;
  }
  bool wait_until_flag(std::size_t index, bool is_set, Duration timeout = kFlagBound) {
    return world->run_until([&] { return world->get_entry(index).is_unresponsive == is_set; }, timeout);
  }
  // Whether the daemons from `failed_count` on know that those before are unavailable.
  bool have_all_survivors_learned(std::size_t failed_count) {
    for (std::size_t index = failed_count; index < world->get_daemon_count(); ++index) {
      for (const std::size_t failed : make_indexes(failed_count)) {
        if (is_available(*world->get_process(index).get_map().find_entry(world->get_slot(failed).name)))
          return false;
      }
    }
    return true;
  }
  void power_off_daemons(std::size_t count) {
    for (const std::size_t index : make_indexes(count)) world->kill_daemon(index, /*is_power_loss=*/true);
  }
  void send_report_as(const std::string& peer_name, const map::proto::ProbeReport& report) {
    map::proto::ProbeMessage message;
    *message.mutable_report() = report;
    map::proto::MapMessage body;
    body.set_probe_message(message.SerializeAsString());
    world->get_monitors()
        .get_monitor((get_leader() + 1) % 5)
        .service->handle_client_message(peer_name, map::encode_map_message(body),
                                        world->get_environment().get_time());
  }
  Machine get_leader() { return world->get_monitors().get_leader().value(); }
};

TEST_P(UnresponsiveTest, ShortPauseSetsAndClearsTheFlagWithoutAMarkDown) {
  start_cluster();
  world->pause_daemon(0, 2s);
  EXPECT_TRUE(world->run_until([&] { return have_all_survivors_learned(1); }, kFlagBound));
  EXPECT_THAT(list_flagged_daemons(), ElementsAre(0));
  world->run_until([&] { return world->get_process(0).is_running(); }, 2s);
  EXPECT_TRUE(world->get_entry(0).is_unresponsive);
  EXPECT_TRUE(wait_until_flag(0, false));
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(UnresponsiveTest, DaemonThatLosesPowerJustAfterItsConnectionsHaveClosedIsFlagged) {
  start_cluster();
  world->abort_connections(0);
  world->kill_daemon(0, /*is_power_loss=*/true);
  EXPECT_TRUE(wait_until_flag(0, true, 1s + kFlagBound));
  EXPECT_THAT(list_flagged_daemons(), ElementsAre(0));
}

TEST_P(UnresponsiveTest, PausedDaemonOfASmallClusterIsFlagged) {
  for (const Topology& topology :
       {Topology{.host_count = 1}, Topology{.host_count = 2, .daemons_per_host = 1},
        Topology{.host_count = 3, .daemons_per_host = 1}}) {
    start_cluster(topology);
    world->pause_daemon(0, 2s);
    EXPECT_TRUE(wait_until_flag(0, true)) << topology.host_count << " hosts";
  }
}

TEST_P(UnresponsiveTest, HostIsFlaggedInOneEpochWithItsDaemonThatHasNoTraffic) {
  create_world();
  for (const std::size_t index : make_indexes(15)) world->get_slot(index).idle_peer_indexes.insert(2);
  world->start_all_daemons();
  world->run_for(10s);
  power_off_daemons(3);
  ASSERT_TRUE(wait_until_flag(0, true));
  EXPECT_THAT(list_flagged_daemons(), ElementsAre(0, 1, 2));
}

TEST_P(UnresponsiveTest, OneReportMakesTheLeaderAskFurtherWitnesses) {
  create_world();
  for (const std::size_t index : make_indexes(14)) world->get_slot(index).idle_peer_indexes.insert(0);
  world->start_all_daemons();
  world->run_for(10s);
  world->pause_daemon(0, 3s);
  EXPECT_TRUE(wait_until_flag(0, true));
}

TEST_P(UnresponsiveTest, NeighborsAreWitnessesAgainstADaemonWithOnePeerOrNone) {
  for (const std::size_t host_count : {1, 3}) {
    for (const bool has_peer : {true, false}) {
      SCOPED_TRACE(fmt::format("{} hosts, has_peer {}", host_count, has_peer));
      create_world({.host_count = host_count, .daemons_per_host = 3 / host_count, .peer_percent = 0});
      if (has_peer) {
        world->get_slot(0).peer_indexes = {1};
        world->get_slot(1).peer_indexes = {0};
      }
      world->start_all_daemons();
      world->run_for(10s);
      world->pause_daemon(1, 4s);
      EXPECT_TRUE(wait_until_flag(1, true, has_peer ? kFlagBound : 3s));
      EXPECT_TRUE(wait_until_flag(1, false, 4s + kFlagBound));
      ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
    }
  }
}

TEST_P(UnresponsiveTest, DaemonWithoutPeersThatAnswersItsNeighborsIsNotFlagged) {
  start_cluster({.peer_percent = 0});
  world->cut_host(0, Scope::monitors, 20s);
  world->run_for(20s);
  EXPECT_EQ(world->get_flag_count(), 0);
}

TEST_P(UnresponsiveTest, InitialTimeoutsOfIdleDaemonsDoNotDelayTheFlagForTheOnlyCaller) {
  create_world({.daemons_per_host = 1});
  for (std::size_t index = 1; index < 5; ++index) {
    world->get_slot(index).idle_peer_indexes = {0, 1, 2, 3, 4};
    world->get_slot(index).probe_timeout = session::ProbeTimeout::kInitialTimeout;
  }
  world->start_all_daemons();
  world->run_for(10s);
  world->pause_daemon(1, 3s);
  EXPECT_TRUE(wait_until_flag(1, true, session::ProbeTimeout::kInitialTimeout));
}

TEST_P(UnresponsiveTest, ReportOfAClientFlagsOnlyADaemonThatFailsTheProbesOfOtherDaemons) {
  start_cluster({.traffic_percent = 0});
  world->pause_daemon(0, 3s);
  map::proto::ProbeReport report;
  for (const char* name : {"daemon.0", "daemon.5", "unknown"})
    report.add_unanswered_peers(map::get_peer_key(name));
  send_report_as("client.0#1", report);
  world->run_for(kFlagBound);
  EXPECT_THAT(list_flagged_daemons(), ElementsAre(0));
}

// Bug 917.
TEST_P(UnresponsiveTest, InitialTimeoutsOfIdleDaemonsDoNotDelayTheFlagForAClient) {
  create_world({.daemons_per_host = 1, .traffic_percent = 0});
  for (const std::size_t index : make_indexes(5))
    world->get_slot(index).probe_timeout = session::ProbeTimeout::kInitialTimeout;
  world->get_slot(4).probe_timeout = 900ms;  // One probe has met the end of an earlier pause.
  world->start_all_daemons();
  world->run_for(10s);
  world->pause_daemon(1, 3s);
  map::proto::ProbeReport report;
  report.add_unanswered_peers(map::get_peer_key("daemon.1"));
  report.set_timeout_ms(100);
  send_report_as("client.0#1", report);
  EXPECT_TRUE(wait_until_flag(1, true, session::ProbeTimeout::kInitialTimeout));
}

// Bug 924.
TEST_P(UnresponsiveTest, HungDaemonIsFlaggedUntilItRepliesAgain) {
  start_cluster();
  world->get_process(0).set_hung(true);
  EXPECT_TRUE(wait_until_flag(0, true, 300ms));
  world->restart_monitor(get_leader(), 1s);
  EXPECT_FALSE(wait_until_flag(0, false, 30s));
  EXPECT_THAT(list_flagged_daemons(), ElementsAre(0));
  world->get_process(0).set_hung(false);
  EXPECT_TRUE(wait_until_flag(0, false));
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(UnresponsiveTest, DaemonThatHoldsNoRequestIsNotHung) {
  start_cluster();
  world->get_process(0).set_hung(true, /*holds_requests=*/false);
  world->run_for(3s);
  EXPECT_EQ(world->get_flag_count(), 0);
}

TEST_P(UnresponsiveTest, ManyHungDaemonsAreNotFlaggedAndDoNotHideASilentOne) {
  start_cluster();
  for (std::size_t index = 3; index < 15; ++index) world->get_process(index).set_hung(true);
  world->run_for(3s);
  EXPECT_EQ(world->get_flag_count(), 0);
  world->pause_daemon(0, 3s);
  EXPECT_TRUE(wait_until_flag(0, true));
  EXPECT_THAT(list_flagged_daemons(), ElementsAre(0));
}

TEST_P(UnresponsiveTest, ReportUnderAnotherNameIsRefused) {
  start_cluster();
  world->pause_daemon(0, 1s);
  ASSERT_TRUE(wait_until_flag(0, true));
  // Its sequence would hide the reports that clear the flag.
  map::proto::ProbeReport report;
  report.set_name("daemon.0");
  report.set_incarnation(world->get_entry(0).incarnation.value);
  report.set_boot_nonce(world->get_entry(0).boot_nonce);
  report.set_sequence(1'000'000);
  send_report_as("daemon.1#1", report);
  EXPECT_TRUE(wait_until_flag(0, false, 1s + kFlagBound));
}

TEST_P(UnresponsiveTest, SubscribersOfAFailedFollowerLearnTheVerdict) {
  start_cluster();
  world->pause_monitor((get_leader() + 1) % 5, 20s);
  power_off_daemons(3);
  EXPECT_TRUE(world->run_until([&] { return have_all_survivors_learned(3); }, kFlagBound));
}

// Bug 930. No monitor reports the closed connections of the daemons that had the failed one.
TEST_P(UnresponsiveTest, DaemonsThatCrashWithTheirMonitorAreFlagged) {
  for (const Machine offset : {0, 1, 2, 3, 4}) {
    start_cluster({.host_count = 8, .daemons_per_host = 3});
    world->restart_monitor((get_leader() + offset) % 5, 20s);
    for (const std::size_t index : make_indexes(6)) world->kill_daemon(index);
    EXPECT_TRUE(
        world->run_until([&] { return have_all_survivors_learned(6); }, offset == 0 ? 1500ms : kFlagBound))
        << "offset " << offset;
    EXPECT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(UnresponsiveTest, ZoneThatFailsWithTheLeaderIsFlaggedRightAfterTheElection) {
  start_cluster({.host_count = 8, .daemons_per_host = 2, .hosts_per_zone = 3});
  world->pause_monitor((get_leader() + 1) % 5, 20s);
  world->pause_monitor(get_leader(), 20s);
  power_off_daemons(6);
  EXPECT_TRUE(world->run_until([&] { return have_all_survivors_learned(6); }, 1500ms));
  EXPECT_EQ(list_flagged_daemons(), make_indexes(6));
}

TEST_P(UnresponsiveTest, DaemonThatAnswersTheLeaderIsLeftToTheSlowerRules) {
  start_cluster();
  world->run_for(10s);
  world->cut_host(0, Scope::peers, 15s);
  EXPECT_TRUE(wait_until_state(0, DaemonState::down));
  EXPECT_EQ(world->get_flag_count(), 0);
}

TEST_P(UnresponsiveTest, OneHostFlagsNobodyEvenIfItsPeerReachesNoMonitor) {
  start_cluster();
  world->cut_host(0, Scope::monitors, 2500ms);
  world->cut_hosts_apart(0, 1, 2500ms);
  world->run_for(5s);
  EXPECT_EQ(world->get_flag_count(), 0);
}

// The daemon runs, and reaches nine of its eleven peers.
TEST_P(UnresponsiveTest, LossOfItsMonitorFlagsNoDaemonWithTwoNewlyCutPaths) {
  start_cluster({.host_count = 12, .daemons_per_host = 1});
  world->run_for(map::kWitnessHoldTime);
  std::size_t index = 2;
  while (world->get_process(index).list_monitors().at(0) == world->get_monitors().get_leader()) ++index;
  world->cut_host_groups_apart({index}, {0, 1}, 20s);
  world->run_for(1s);
  world->pause_monitor(world->get_process(index).list_monitors().at(0), 3s);
  world->run_for(10s);
  EXPECT_EQ(world->get_flag_count(), 0);
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(UnresponsiveTest, DaemonThatIsStalledByCutPathsIsFlaggedSoonAfterItFails) {
  start_cluster({.host_count = 12, .daemons_per_host = 1});
  world->cut_host_groups_apart({2}, {0, 1}, 30s);
  world->run_for(15s);
  ASSERT_TRUE(world->get_entry(2).is_stalled);
  world->pause_daemon(2, 5s);
  // The leader repeats its query once a second.
  EXPECT_TRUE(wait_until_flag(2, true, 1s + kFlagBound));
}

// The model's first two machines are two interfaces of one host. All witnesses are in the other zone.
TEST_P(UnresponsiveTest, DaemonThatAnswersOnlyItsOwnHostIsFlagged) {
  create_world({.host_count = 8, .daemons_per_host = 1, .zone_host_counts = {2, 6}});
  world->get_slot(1).host = world->get_slot(0).host;
  world->start_all_daemons();
  world->run_for(10s);
  world->add_host_fault({.host_index = 0, .other_hosts = {2, 3, 4, 5, 6, 7}}, 3s);
  world->cut_host(0, Scope::monitors, 3s);
  EXPECT_TRUE(wait_until_flag(0, true));
  EXPECT_THAT(list_flagged_daemons(), ElementsAre(0));
}

TEST_P(UnresponsiveTest, NobodyIsFlaggedWhileHalfOfTheClusterIsLate) {
  start_cluster({.host_count = 8, .daemons_per_host = 2});
  for (const std::size_t index : make_indexes(8)) world->pause_daemon(index, 2s);
  world->run_for(1900ms);
  EXPECT_EQ(world->get_flag_count(), 0);
}

TEST_P(UnresponsiveTest, WitnessesWithShortTimeoutsWaitForTheMedianOfTheCluster) {
  start_cluster({.host_count = 6});
  for (const std::size_t index : make_indexes(12)) world->get_slot(index).probe_timeout = 1500ms;
  world->run_for(2s);
  world->pause_daemon(0, 1200ms);
  world->run_for(5s);
  EXPECT_EQ(world->get_flag_count(), 0);
  world->pause_daemon(0, 2800ms);
  EXPECT_TRUE(wait_until_flag(0, true, 1500ms + kFlagBound));
}

TEST_P(UnresponsiveTest, DaemonThatHasSeenLongDelaysGetsUpToTwiceTheMedianTimeout) {
  start_cluster();
  for (const std::size_t index : make_indexes(15)) world->get_slot(index).probe_timeout = 1s;
  world->get_slot(0).probe_timeout = 10s;
  world->run_for(2s);
  world->pause_daemon(0, 1800ms);
  world->run_for(5s);
  EXPECT_EQ(world->get_flag_count(), 0);
  world->pause_daemon(0, 2900ms);
  EXPECT_TRUE(wait_until_flag(0, true, 2s + kFlagBound));
}

TEST_P(UnresponsiveTest, FlappingDaemonStaysFlaggedForLongerEachTime) {
  start_cluster();
  for (int count = 0; count < 20; ++count) {
    world->pause_daemon(0, 1s);
    world->run_for(2s);
  }
  EXPECT_THAT(world->get_flag_count(), testing::AllOf(testing::Ge(4), testing::Le(8)));
  EXPECT_TRUE(wait_until_flag(0, false, kLivenessBound));
}

TEST_P(UnresponsiveTest, FlagStaysForALimitedTimeWhileOneHostDoesNotReachTheDaemon) {
  start_cluster();
  world->pause_daemon(0, 1s);
  world->cut_hosts_apart(0, 1, 20s);
  world->run_for(map::kMaxReconnectTime);
  EXPECT_THAT(list_flagged_daemons(), ElementsAre(0));
  world->run_for(3s);
  EXPECT_THAT(list_flagged_daemons(), IsEmpty());
}

TEST_P(UnresponsiveTest, FlagEndsIfOnlyThePeersHearTheDaemonAgain) {
  start_cluster();
  world->cut_host(0, Scope::monitors, 30s);
  world->pause_daemon(0, 1500ms);
  ASSERT_TRUE(wait_until_flag(0, true));
  EXPECT_TRUE(wait_until_flag(0, false, kLivenessBound));
  EXPECT_EQ(count_mark_downs(), 0);
}

class ZoneLinkTest : public UnresponsiveTest {
 protected:
  static constexpr std::size_t kZoneSize = 8;

  void start_zones(std::size_t zone_count) {
    start_cluster({.host_count = 4 * zone_count, .daemons_per_host = 2, .hosts_per_zone = 4});
  }
  // For each of three zones, with the first two sorted.
  std::array<std::size_t, 3> count_daemons(const std::function<bool(const DaemonInfo&)>& predicate) {
    std::array<std::size_t, 3> counts{};
    for (const std::size_t index : make_indexes(world->get_daemon_count()))
      counts.at(index / kZoneSize) += predicate(world->get_entry(index)) ? 1 : 0;
    std::sort(counts.begin(), counts.begin() + 2);
    return counts;
  }
};

TEST_P(ZoneLinkTest, OneOfTwoZonesWithoutALinkIsFlaggedAndThenStaysDown) {
  for (const std::size_t zone_count : {2, 3}) {
    SCOPED_TRACE(zone_count);
    start_zones(zone_count);
    const std::array<std::size_t, 3> expected_counts{0, kZoneSize, (zone_count - 2) * kZoneSize};
    world->cut_zones_apart(0, 1, 90s);
    world->run_for(5s);
    EXPECT_EQ(count_daemons(is_available), expected_counts);
    EXPECT_EQ(count_mark_downs(), 0);
    world->run_for(10s);
    EXPECT_EQ(list_down_daemons().size(), kZoneSize);
    world->run_for(75s);
    EXPECT_EQ(count_daemons(is_available), expected_counts);
    world->require_convergence();
    EXPECT_EQ(count_mark_downs(), kZoneSize);
    EXPECT_EQ(world->count_changes(StateCause::down_timeout), 0);
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ZoneLinkTest, DaemonThatRestartsInTheDownZoneIsMarkedDownBesideAnIsolatedHost) {
  start_cluster({.host_count = 15, .daemons_per_host = 1, .zone_host_counts = {6, 4, 5}});
  constexpr std::size_t kRestartedIndex = 7;
  constexpr std::size_t kIsolatedIndex = 14;
  world->cut_host_groups_apart({0, 1, 2, 3, 4, 5}, {6, 7, 8, 9}, 120s);
  world->run_for(20s);
  world->cut_host(kIsolatedIndex, Scope::peers, 100s);
  world->run_for(20s);
  ASSERT_THAT(list_down_daemons(), ElementsAre(6, kRestartedIndex, 8, 9, kIsolatedIndex));
  world->kill_daemon(kRestartedIndex);
  world->start_daemon(kRestartedIndex);
  world->run_for(2s);
  ASSERT_EQ(world->get_entry(kRestartedIndex).state, DaemonState::up);
  world->run_for(13s);
  EXPECT_THAT(list_down_daemons(), ElementsAre(6, kRestartedIndex, 8, 9, kIsolatedIndex));
}

// A third of the larger zone's daemons lose their monitor, and two thirds if the smaller zone has the leader.
TEST_P(ZoneLinkTest, CutThatIncludesTheMonitorsFlagsNoDaemonOfTheLargerZone) {
  start_cluster({.monitor_count = 3,
                 .host_count = 21,
                 .daemons_per_host = 1,
                 .traffic_percent = 20,
                 .zone_host_counts = {10, 5, 6}});
  world->run_for(map::kWitnessHoldTime);
  world->cut_host_groups_apart(make_indexes(10), {10, 11, 12, 13, 14}, 20s);
  world->cut_zone_monitors_apart(0, 1, 20s);
  const auto is_larger_zone_flagged = [&] {
    return std::ranges::any_of(list_flagged_daemons(), [](std::size_t index) { return index < 10; });
  };
  EXPECT_FALSE(world->run_until(is_larger_zone_flagged, 15s));
  EXPECT_THAT(list_down_daemons(), ElementsAre(10, 11, 12, 13, 14));
}

TEST_P(ZoneLinkTest, KeptOneOfTwoEqualZonesIsAWitnessAgainstAnotherHost) {
  start_cluster({.host_count = 12, .daemons_per_host = 1, .hosts_per_zone = 4});
  world->run_for(map::kWitnessHoldTime);
  world->cut_host_groups_apart({0, 1, 2, 3}, {4, 5, 6, 7}, 1min);
  world->run_for(25s);
  ASSERT_THAT(list_down_daemons(), ElementsAre(4, 5, 6, 7));
  world->add_host_fault({.host_index = 8, .other_hosts = {0, 1, 2, 3}}, 30s);
  EXPECT_TRUE(wait_until_state(8, DaemonState::down));
}

TEST_P(ZoneLinkTest, OneZoneYieldsIfNearlyAllPeersAreAcrossTheLink) {
  create_world({.host_count = 8, .daemons_per_host = 2, .hosts_per_zone = 4});
  for (const std::size_t index : make_indexes(2 * kZoneSize)) {
    // Its only peer in its own zone is on the next or the previous host.
    std::erase_if(world->get_slot(index).peer_indexes, [&](std::size_t peer) {
      return peer / kZoneSize == index / kZoneSize && peer != (index ^ 2U);
    });
  }
  world->start_all_daemons();
  world->run_for(15s);
  const std::array<std::size_t, 3> expected_counts{0, kZoneSize, 0};
  world->cut_zones_apart(0, 1, 60s);
  world->run_for(5s);
  EXPECT_EQ(count_daemons(is_available), expected_counts);
  for (int second = 5; second < 60; ++second) {
    world->run_for(1s);
    ASSERT_EQ(count_daemons(is_available), expected_counts) << "after " << second + 1 << " s";
  }
  EXPECT_EQ(list_down_daemons().size(), kZoneSize);
  world->require_convergence();
}

TEST_P(ZoneLinkTest, ShortCutMarksNobodyDown) {
  start_zones(3);
  world->cut_zones_apart(0, 1, 3s);
  world->run_for(3s);
  world->require_convergence();
  world->run_for(10s);
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(ZoneLinkTest, OneFaultyHostInEachZoneIsNoCut) {
  start_zones(3);
  world->add_host_fault({.host_index = 0, .other_hosts = {4, 5, 6, 7}}, 5s);
  world->add_host_fault({.host_index = 4, .other_hosts = {0, 1, 2, 3}}, 5s);
  world->run_for(5s);
  EXPECT_EQ(world->get_flag_count(), 0);
}

TEST_P(ZoneLinkTest, SmallZoneDoesNotYieldToOneFaultyHostOfAnother) {
  start_cluster({.host_count = 9, .daemons_per_host = 2, .hosts_per_zone = 4});
  world->cut_host(0, Scope::peers, 20s);
  world->run_for(15s);
  EXPECT_EQ(world->get_flag_count(), 0);
  EXPECT_THAT(list_down_daemons(), ElementsAre(0, 1));
}

TEST_P(ZoneLinkTest, NoZoneYieldsIfEveryLinkFails) {
  start_zones(3);
  world->cut_host_group(4, 5s);
  world->cut_host_group(8, 5s);
  world->run_for(5s);
  EXPECT_EQ(world->get_flag_count(), 0);
}

TEST_P(ZoneLinkTest, NoZoneYieldsIfTwoSeparateLinksFail) {
  start_zones(4);
  world->cut_zones_apart(0, 1, 5s);
  world->cut_zones_apart(2, 3, 5s);
  world->run_for(5s);
  EXPECT_EQ(world->get_flag_count(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ZoneLinkTest, testing::Range<std::uint64_t>(1, 9));
INSTANTIATE_TEST_SUITE_P(Seeds, UnresponsiveTest, testing::Range<std::uint64_t>(1, 9));

}  // namespace
}  // namespace seqlink::cluster::simulation
