// A daemon that returns from an outage with a backlog. See cluster/connection_wait.h.
#include <gtest/gtest.h>

#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

// The shorter outage sets only the flag, and the longer one marks the daemon down.
constexpr std::array<Duration, 2> kOutageDurations{2s, 12s};

class ReturnTest : public ClusterScenarioTest {
 protected:
  // Returns at the end of the pause.
  void pause_with_backlog(Duration pause_duration, Duration drain_duration) {
    world->pause_daemon(0, pause_duration);
    world->run_for(pause_duration - kStep);
    ASSERT_FALSE(is_available(world->get_entry(0)));
    world->get_slot(0).backlog_end_time = world->get_environment().get_time() + drain_duration;
  }
  bool wait_until_available(Duration timeout) {
    return world->run_until([&] { return is_available(world->get_entry(0)); }, timeout);
  }
};

TEST_P(ReturnTest, DaemonIsUpButUnavailableUntilItHasWrittenItsBacklog) {
  for (const Duration duration : kOutageDurations) {
    start_cluster();
    pause_with_backlog(duration, 15s);
    EXPECT_FALSE(wait_until_available(kLivenessBound));
    EXPECT_EQ(world->get_entry(0).state, DaemonState::up);
    EXPECT_FALSE(wait_until_available(15s - kLivenessBound));
    EXPECT_TRUE(wait_until_available(1s));
  }
}

TEST_P(ReturnTest, BacklogThatDoesNotShrinkKeepsTheFlagOnlyUntilTheTimeout) {
  for (const Duration duration : kOutageDurations) {
    start_cluster();
    world->get_slot(0).constant_backlog_count = 100;
    pause_with_backlog(duration, {});
    EXPECT_FALSE(wait_until_available(ConnectionWait::kTimeout));
    EXPECT_TRUE(wait_until_available(3s));
  }
}

TEST_P(ReturnTest, LongBacklogKeepsTheFlagOnlyForTheMaximumDuration) {
  start_cluster();
  pause_with_backlog(2s, 40s);
  EXPECT_FALSE(wait_until_available(ConnectionWait::kMaxDuration));
  EXPECT_TRUE(wait_until_available(2s));
}

TEST_P(ReturnTest, FlagForABacklogSurvivesAChangeOfLeader) {
  for (const Duration duration : kOutageDurations) {
    start_cluster();
    pause_with_backlog(duration, 15s);
    world->run_for(4s);
    world->restart_monitor(world->get_monitors().get_leader().value(), 5s);
    EXPECT_FALSE(wait_until_available(11s));
    EXPECT_TRUE(wait_until_available(1s));
  }
}

TEST_P(ReturnTest, ZoneThatWasDownWhileItReachedAnotherWaitsForItsBacklog) {
  start_cluster({.host_count = 12, .daemons_per_host = 2, .hosts_per_zone = 4});
  world->cut_zones_apart(0, 1, 60s);
  world->run_for(60s - kStep);
  const std::size_t index = list_down_daemons().at(0);
  world->get_slot(index).backlog_end_time = world->get_environment().get_time() + 12s;
  const auto is_daemon_available = [&] { return is_available(world->get_entry(index)); };
  EXPECT_FALSE(world->run_until(is_daemon_available, 12s));
  EXPECT_TRUE(world->run_until(is_daemon_available, 1s));
}

TEST_P(ReturnTest, AddressProbesThatFailedDuringAPauseDoNotStallTheDaemon) {
  start_cluster({.host_count = 3, .daemons_per_host = 1});
  const auto has_stalled_daemon = [&] { return !list_stalled_daemons().empty(); };
  for (Duration duration = 3s; duration < 5s; duration += 100ms) {
    world->pause_daemon(0, duration);
    ASSERT_FALSE(world->run_until(has_stalled_daemon, duration + 5s)) << duration / 1ms << " ms";
  }
  EXPECT_EQ(count_mark_downs(), 0);
}

TEST_P(ReturnTest, EvaluationThatEndsAfterTheReturnMarksNobodyDown) {
  // Some of these evaluations are the first with the verdict.
  for (Duration delay = 5s; delay < 9s; delay += 200ms) {
    start_cluster();
    world->pause_daemon(0, delay + 500ms);
    world->run_for(delay);
    if (count_mark_downs() > 0) break;
    SimulatedMonitor& leader = world->get_monitors().get_monitor(world->get_monitors().get_leader().value());
    leader.detector_resume_time = world->get_environment().get_time() + 4s;
    world->run_for(1s);
    const std::size_t count = count_mark_downs();
    world->run_for(10s);
    EXPECT_EQ(count_mark_downs(), count) << delay / 1ms << " ms";
  }
}

TEST_P(ReturnTest, FlagDoesNotWaitForAnEvaluation) {
  start_cluster();
  SimulatedMonitor& leader = world->get_monitors().get_monitor(world->get_monitors().get_leader().value());
  leader.detector_resume_time = world->get_environment().get_time() + 4s;
  pause_with_backlog(1s, {});
  EXPECT_TRUE(wait_until_available(1s));
}

TEST_P(ReturnTest, MarkDownByAnAdministratorIsNoOutage) {
  start_cluster();
  world->get_slot(0).constant_backlog_count = 100;
  world->send_admin_request(map::proto::AdminRequest::MARK_DOWN, {0});
  ASSERT_TRUE(wait_until_state(0, DaemonState::down));
  ASSERT_TRUE(wait_until_state(0, DaemonState::up));
  EXPECT_TRUE(is_available(world->get_entry(0)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReturnTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace seqlink::cluster::simulation
