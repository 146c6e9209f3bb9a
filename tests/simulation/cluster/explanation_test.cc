// Which of several explanations of the same bad paths the leader acts on, and for how long a decision holds.
#include <fmt/ranges.h>

#include <bit>

#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

using HostPairs = std::vector<std::pair<std::size_t, std::size_t>>;

// Returns a bit for each host that is in some smallest set of hosts which touches every pair.
unsigned find_smallest_explanations(const HostPairs& pairs, std::size_t host_count) {
  std::map<int, unsigned> hosts_by_size;
  for (unsigned hosts = 0; hosts < 1U << host_count; ++hosts) {
    const auto is_touched = [&](const auto& pair) {
      return (hosts & (1U << pair.first | 1U << pair.second)) != 0;
    };
    if (std::ranges::all_of(pairs, is_touched)) hosts_by_size[std::popcount(hosts)] |= hosts;
  }
  return hosts_by_size.begin()->second;
}

TEST_P(ClusterScenarioTest, OnlyHostsOfASmallestExplanationAreDown) {
  Environment random(GetParam());
  std::size_t down_count = 0;
  for (int round = 0; round < 100; ++round) {
    const std::size_t host_count = 4 + random.draw_index(5);
    const PathFault kind = random.draw_boolean() ? PathFault::all_packets : PathFault::large_packets;
    start_cluster({.monitor_count = 1, .host_count = host_count, .daemons_per_host = 1});
    world->run_for(map::kWitnessHoldTime);
    HostPairs pairs;
    for (std::size_t host = 0, faulty_count = 2 + random.draw_index(2); host < faulty_count; ++host) {
      for (std::size_t other_host = host + 1; other_host < host_count; ++other_host) {
        if (random.draw_boolean()) continue;
        pairs.emplace_back(host, other_host);
        world->add_host_fault({.host_index = host, .kind = kind, .other_hosts = {other_host}}, 1min);
      }
    }
    const unsigned suspects = find_smallest_explanations(pairs, host_count);
    const auto has_wrong_mark_down = [&] {
      return std::ranges::any_of(list_down_daemons(),
                                 [&](std::size_t host) { return (suspects >> host & 1U) == 0; });
    };
    EXPECT_FALSE(world->run_until(has_wrong_mark_down, 30s))
        << fmt::format("{} of {} hosts are down after the fault {} of {}", list_down_daemons(), host_count,
                       fmt::underlying(kind), pairs);
    down_count += list_down_daemons().size();
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
  EXPECT_GT(down_count, 0);
}

TEST_P(ClusterScenarioTest, PausedMajorityWithoutPeersGoesDownAndOneThatIsCutOffDoesNot) {
  for (const bool is_paused : {true, false}) {
    start_cluster({.host_count = 8, .daemons_per_host = 1, .peer_percent = 0});
    for (const std::size_t index : make_indexes(5)) {
      if (is_paused) {
        world->pause_daemon(index, 2min);
      } else {
        world->cut_host(index, Scope::everyone, 2min);
      }
    }
    world->run_for(20s);
    EXPECT_EQ(list_down_daemons(), make_indexes(is_paused ? 5 : 0));
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, ListenersThatNeverAnswerShowInTimeUnderACpuShortage) {
  for (const std::size_t peer_percent : {0, 100}) {
    start_cluster({.host_count = 3, .peer_percent = peer_percent});
    for (const std::size_t index : make_indexes(world->get_daemon_count()))
      world->get_process(index).set_cpu_shortage(true);
    world->run_for(5s);
    for (const std::size_t index : {0, 3}) world->mute_listeners(index, 30s);
    world->run_for(14s);
    EXPECT_FALSE(world->is_healthy()) << peer_percent << "% peers";
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

TEST_P(ClusterScenarioTest, CrashWhoseRefusalPrecedesItsCloseIsDetectedWithinASecondOfThatClose) {
  for (Duration delay = 200ms; delay < 1200ms; delay += 3 * kStep) {
    start_cluster({.host_count = 2, .daemons_per_host = 1});
    world->cut_host(0, Scope::monitors, delay);
    world->kill_daemon(0);
    EXPECT_TRUE(wait_until_state(0, DaemonState::down, delay + 1s)) << delay / 1ms << " ms";
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

// The peers keep their evidence, so a new leader needs only the time to miss the daemon's statuses.
TEST_P(ClusterScenarioTest, ChangeOfLeaderDelaysAMarkDownOnlyByTheStatusTimeout) {
  for (Duration delay{}; delay < 8s; delay += 500ms) {
    start_cluster({.daemons_per_host = 1});
    const TimePoint deadline = world->get_environment().get_time() + kLivenessBound;
    world->kill_daemon(0, true);
    world->run_for(delay);
    world->restart_monitor(world->get_monitors().get_leader().value(), 1min);
    ASSERT_TRUE(world->run_until([&] { return world->get_monitors().can_commit(); }, kLivenessBound));
    const Duration timeout = std::max<Duration>(4s, deadline - world->get_environment().get_time());
    EXPECT_TRUE(wait_until_state(0, DaemonState::down, timeout)) << delay / 1ms << " ms";
    ASSERT_EQ(world->get_environment().get_violation(), std::nullopt);
  }
}

// Seed 116035.
TEST_P(ClusterScenarioTest, EarlierMtuFaultOfTheWitnessesIsNotTheCauseOfASilentDaemon) {
  start_cluster({.host_count = 6, .daemons_per_host = 1});
  world->run_for(map::kWitnessHoldTime);
  for (const std::size_t host : {1, 2})
    world->add_host_fault({host, PathFault::large_packets, Direction::outgoing}, 12s);
  world->run_for(8s);
  world->add_host_fault({.other_hosts = {1, 2}}, 1min);
  ASSERT_TRUE(wait_until_state(0, DaemonState::down, 40s));
  EXPECT_EQ(world->get_entry(0).cause, StateCause::peer_reports);
}

TEST_P(ClusterScenarioTest, LostMarkDownIsRepeatedOnlyWhileItsEvidenceLasts) {
  start_cluster({.monitor_count = 1, .daemons_per_host = 1});
  SimulatedMonitor& leader = world->get_monitors().get_monitor(0);
  leader.is_dropping_proposals = true;
  world->pause_daemon(0, 10s);
  world->run_for(25s);
  leader.is_dropping_proposals = false;
  world->run_for(5s);
  EXPECT_EQ(count_mark_downs(), 0);

  leader.is_dropping_proposals = true;
  world->kill_daemon(0);
  world->run_for(5s);
  leader.is_dropping_proposals = false;
  EXPECT_TRUE(wait_until_state(0, DaemonState::down, 1100ms));
}

}  // namespace
}  // namespace seqlink::cluster::simulation
