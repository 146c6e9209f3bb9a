// Leaders that are alive and slow, in a cluster without client writes and with the default settings.
#include <gtest/gtest-spi.h>

#include "simulation/monitor/scenario.h"

namespace seqlink::monitor_simulation {
namespace {

class SlowLeaderScenarioTest : public ScenarioTest {
 protected:
  void delay_lane(MonitorId id, monitor::Lane lane, Duration delay) {
    cluster->set_lane_delay(id, static_cast<std::size_t>(lane), delay);
  }

  // Also requires that the successor stays.
  void expect_replacement_within(Duration timeout) {
    wait_until([this] { return cluster->find_leader().value_or(ids[0]) != ids[0]; }, timeout);
    expect_no_further_election(2);
  }

  void expect_no_further_election(std::uint64_t election_count) {
    cluster->scheduler.run_for(30s);
    EXPECT_EQ(cluster->checker.coverage.election_count, election_count);
    EXPECT_EQ(cluster->scheduler.get_violation(), "");
  }
};

TEST_F(SlowLeaderScenarioTest, PausedLeaderIsReplacedWithin400Ms) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    start_cluster(seed);
    cluster->scheduler.run_for(cluster->scheduler.draw_duration(200ms));
    const consensus::LogIndex index = cluster->checker.get_commit_index();
    cluster->pause_monitor(ids[0]);
    wait_until([&] { return cluster->checker.get_commit_index() > index; }, 400ms);
  }
}

TEST_F(SlowLeaderScenarioTest, LeaderThatHasBeenLateMayPauseForHalfASecond) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    start_cluster(seed);
    for (const Duration pause : {170ms, 470ms}) {
      cluster->pause_monitor(ids[0]);
      cluster->scheduler.run_for(pause);
      cluster->resume_monitor(ids[0]);
      cluster->scheduler.run_for(2s);
    }
    ASSERT_EQ(cluster->checker.coverage.election_count, 1);
    const consensus::LogIndex index = cluster->checker.get_commit_index();
    cluster->pause_monitor(ids[0]);
    wait_until([&] { return cluster->checker.get_commit_index() > index; }, 1s);
  }
}

TEST_F(SlowLeaderScenarioTest, LeaderThatIsCutOffInEitherDirectionIsReplacedWithinASecond) {
  for (std::uint64_t seed = 1; seed <= 90; ++seed) {
    start_cluster(seed);
    cluster->scheduler.run_for(cluster->scheduler.draw_duration(200ms));
    for (const MonitorId follower : std::span(ids).subspan(1)) {
      cluster->network.set_link(ids[0], follower, seed % 3 == 1);
      cluster->network.set_link(follower, ids[0], seed % 3 == 2);
    }
    const consensus::LogIndex index = cluster->checker.get_commit_index();
    wait_until([&] { return cluster->checker.get_commit_index() > index; }, 1s);

    std::optional<client::proto::Response> response;
    workload->intercept_response = [&](const auto& received) { response = received; };
    client::proto::Request probe;
    probe.mutable_find_leader();
    get_node(ids[0]).handle_client_message("admin.client0",
                                           client::encode_message(client::MessageType::request, probe));
    wait_until([&] { return response.has_value(); }, 10ms);
    EXPECT_EQ(response->code(), client::proto::NOT_LEADER);
    EXPECT_NE(response->leader_name(), get_node(ids[0]).get_status().name());
  }
}

TEST_F(SlowLeaderScenarioTest, PauseOfAllFollowersBeyondTheElectionTimeoutCausesNoElection) {
  start_cluster();
  for (const MonitorId follower : std::span(ids).subspan(1)) cluster->pause_monitor(follower);
  cluster->scheduler.run_for(1s);
  for (const MonitorId follower : std::span(ids).subspan(1)) cluster->resume_monitor(follower);
  expect_no_further_election(1);
}

TEST_F(SlowLeaderScenarioTest, LeaderWithAHungLogOrStoreIsReplaced) {
  for (const monitor::Lane lane : {monitor::Lane::log, monitor::Lane::apply, monitor::Lane::read}) {
    start_cluster();
    delay_lane(ids[0], lane, 1h);
    expect_replacement_within(10s);
  }
}

TEST_F(SlowLeaderScenarioTest, LeaderWithASlowDiskIsReplaced) {
  start_cluster();
  delay_lane(ids[0], monitor::Lane::log, 400ms);
  expect_replacement_within(15s);
}

TEST_F(SlowLeaderScenarioTest, LeaderWithAFarWorseLinkIsReplaced) {
  start_cluster();
  cluster->network.ports[ids[0]].delay = 60ms;
  expect_replacement_within(10s);
}

TEST_F(SlowLeaderScenarioTest, LeaderBehindAPortThatDropsLargePacketsIsReplaced) {
  start_cluster();
  cluster->network.ports[ids[0]].max_packet_bytes = 1500;
  expect_replacement_within(5s);
}

TEST_F(SlowLeaderScenarioTest, LeaderThatIsStarvedOfCpuTimeIsReplaced) {
  start_cluster();
  for (Duration time{}; time < 60s; time += 450ms) {
    cluster->scheduler.schedule_after(time, [this] { cluster->pause_monitor(ids[0]); });
    cluster->scheduler.schedule_after(time + 400ms, [this] { cluster->resume_monitor(ids[0]); });
  }
  expect_replacement_within(10s);
}

TEST_F(SlowLeaderScenarioTest, LeaderWithAHungStoreIsReplacedByMonitorsThatHaveResigned) {
  start_cluster();
  for (std::size_t count = 0; count < ids.size() + 1; ++count) {
    const MonitorId leader = cluster->find_leader().value();
    cluster->stall_lane(leader, static_cast<std::size_t>(monitor::Lane::apply),
                        cluster->scheduler.get_time() + 12s);
    wait_until([&] { return cluster->find_leader().value_or(leader) != leader; }, 10s);
    cluster->scheduler.run_for(10s);
  }
}

TEST_F(SlowLeaderScenarioTest, LeaderStaysWhileItsLinkSendsALargeValue) {
  start_cluster();
  // Probes pass the queued value, but wait for the socket's buffer.
  cluster->network.held_kinds.set(get_kind(consensus::MessageType::append));
  cluster->network.ports[ids[0]].delay = 100ms;
  workload->submit_put(*cluster, "key", std::string(1 << 20, 'v'));
  cluster->scheduler.run_for(20s);
  cluster->network.ports[ids[0]].delay = 0ms;
  cluster->network.held_kinds.reset();
  cluster->network.release_packets();
  expect_no_further_election(1);
}

using CpuShortageKnownIssueTest = SlowLeaderScenarioTest;

// The delay of the apply lane stands for the CPU time of the large value on saturated cores. It ends before
// the small write arrives.
TEST_F(CpuShortageKnownIssueTest, SmallWriteWaitsUntilALargeValueIsApplied) {
  start_cluster();
  for (const MonitorId id : ids) delay_lane(id, monitor::Lane::apply, 3s);
  workload->submit_put(*cluster, "large", std::string(3 << 20, 'v'));
  const consensus::LogIndex commit_index = cluster->checker.get_commit_index();
  wait_until([&] { return cluster->get_status(ids[0]).commit_index > commit_index; });
  cluster->scheduler.run_for(50ms);
  for (const MonitorId id : ids) delay_lane(id, monitor::Lane::apply, 0s);
  workload->submit_put(*cluster, "small", "value");
  cluster->scheduler.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(dump_records(ids[0]).contains("ksmall")) << "the small write waits",
                          "the small write waits");
  wait_until([&] { return dump_records(ids[0]).contains("ksmall"); }, 5s);
}

TEST_F(SlowLeaderScenarioTest, FollowerWithAHungStoreCountsOnlyTowardACommit) {
  start_cluster();
  delay_lane(ids[1], monitor::Lane::apply, 1h);
  cluster->scheduler.run_for(6s);
  EXPECT_EQ(get_node(ids[0]).count_following_voters(), 4);
  EXPECT_EQ(get_node(ids[0]).count_following_voters(monitor::Node::StalledStores::included), 5);
}

TEST_F(SlowLeaderScenarioTest, EquallySlowMonitorsKeepTheirLeader) {
  start_cluster();
  for (const MonitorId id : ids) {
    cluster->network.ports[id].delay = 60ms;
    delay_lane(id, monitor::Lane::log, 400ms);
  }
  expect_no_further_election(1);
}

TEST_F(SlowLeaderScenarioTest, FollowerWithAHungDiskDoesNotCountAsFollowing) {
  start_cluster();
  delay_lane(ids[1], monitor::Lane::log, 1h);
  cluster->network.ports[ids[2]].delay = 200ms;
  expect_no_further_election(1);
  EXPECT_EQ(get_node(ids[0]).count_following_voters(), 4);
  EXPECT_EQ(get_node(ids[1]).get_status().wait_reason(), "its disk does not respond");
}

}  // namespace
}  // namespace seqlink::monitor_simulation
