// Expected failures for the time bounds that the failure detector misses.
#include <gtest/gtest-spi.h>

#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

class DetectorKnownIssueTest : public ClusterScenarioTest {
 protected:
  void expect_late_crash_detection() {
    world->kill_daemon(0);
    const bool is_down = wait_until_state(0, DaemonState::down, 1s);
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_down) << "up 1 s after its crash", "up 1 s after its crash");
    EXPECT_TRUE(wait_until_state(0, DaemonState::down, kLivenessBound - 1s));
  }
};

// See journal/bug-736-lagging-monitor-relays-verdicts-late.md.
TEST_P(DetectorKnownIssueTest, EpochReachesTheDaemonsOfALaggingMonitorWithinASecond) {
  start_cluster();
  MonitorGroup& monitors = world->get_monitors();
  std::size_t index = 1;
  while (world->get_process(index).list_monitors().at(0) == monitors.get_leader()) ++index;
  const DaemonProcess& process = world->get_process(index);
  const TimePoint resume_time = world->get_environment().get_time() + 10s;
  monitors.get_monitor(process.list_monitors().at(0)).apply_resume_time = resume_time;
  world->send_admin_request(map::proto::AdminRequest::RETIRE, {0});
  ASSERT_TRUE(wait_until_state(0, DaemonState::retired));
  const MapEpoch epoch = world->get_map().get_epoch();
  const auto has_epoch = [&] { return process.get_map().get_epoch() >= epoch; };
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(world->run_until(has_epoch, 1s)), "has_epoch");
  EXPECT_TRUE(world->run_until(has_epoch, 5s));
}

// Only indirect probes before every flag would show that it runs, and they would add 100 ms to each failover.
TEST_P(DetectorKnownIssueTest, SimultaneousLossOfItsMonitorAndOfUnlabelledPathsFlagsNoDaemon) {
  create_world({.host_count = 12, .daemons_per_host = 1});
  constexpr std::size_t kIndex = 2;
  for (const std::size_t peer : make_indexes(12)) world->get_slot(kIndex).idle_peer_indexes.insert(peer);
  world->start_all_daemons();
  world->run_for(map::kWitnessHoldTime);
  world->cut_host_groups_apart({kIndex}, {0, 1}, 2s);
  world->cut_host(kIndex, Scope::monitors, 2s);
  world->run_for(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(world->get_flag_count(), 0), "get_flag_count");
  world->require_convergence();
  EXPECT_EQ(count_mark_downs(), 0);
}

// See journal/bug-822-mtu-fault-with-one-good-path.md. The model's idle sessions stand for those with small
// messages.
TEST_P(DetectorKnownIssueTest, HostIsDownIfThreeOfItsFourPathsWithLargeMessagesMakeNoProgress) {
  create_world({.host_count = 20, .daemons_per_host = 1});
  for (const std::size_t index : make_indexes(20)) {
    world->get_slot(0).idle_peer_indexes.insert(index);
    if (index > 4) world->get_slot(index).idle_peer_indexes.insert(0);
  }
  world->start_all_daemons();
  world->run_for(15s);
  world->add_host_fault({0, PathFault::large_packets, Direction::incoming, {1, 2, 3}}, 1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_until_state(0, DaemonState::down, 40s)), "wait_until_state");
  EXPECT_TRUE(world->get_entry(0).is_stalled);
}

using DetectorProvenLimitTest = DetectorKnownIssueTest;

// A running daemon whose connections were reset gives the same evidence until TCP repeats a lost SYN.
TEST_P(DetectorProvenLimitTest, CrashBehindAProxyThatAcceptsAndWaitsIsDetectedWithinASecond) {
  start_cluster();
  world->get_slot(0).has_port_proxy = true;
  world->get_slot(0).is_port_proxy_waiting = true;
  expect_late_crash_detection();
}

// Until its packets arrive, a host with a long delay looks like one without power.
TEST_P(DetectorProvenLimitTest, FirstLongDelayOfAHostFlagsNobody) {
  start_cluster();
  world->cut_host(0, Scope::everyone, 800ms);
  world->run_for(800ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(world->get_flag_count(), 0), "get_flag_count");
  world->require_convergence();
  EXPECT_EQ(count_mark_downs(), 0);
}

// Clients do not report their failed dials, so this equals a firewall that admits only clients.
TEST_P(DetectorKnownIssueTest, ClientAddressesThatNoOtherHostReachesShow) {
  create_world({.has_client_network = true});
  for (std::size_t host = 0; host < 5; ++host)
    world->add_host_fault({host, PathFault::client_dials, Direction::incoming}, 1h);
  world->start_all_daemons();
  world->run_for(1min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(world->is_healthy()), "is_healthy");
}

INSTANTIATE_TEST_SUITE_P(Seeds, DetectorProvenLimitTest, testing::Range<std::uint64_t>(1, 5));
INSTANTIATE_TEST_SUITE_P(Seeds, DetectorKnownIssueTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace seqlink::cluster::simulation
