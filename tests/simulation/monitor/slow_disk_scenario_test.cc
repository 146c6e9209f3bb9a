// Elections and recoveries on disks that are slow or have stalled, with the default timeouts.
#include "simulation/monitor/scenario.h"
#include "simulation/monitor/slow_disk_faults.h"

namespace seqlink::monitor_simulation {
namespace {

class SlowDiskScenarioTest : public ScenarioTest {
 protected:
  void delay_log(MonitorId id, Duration delay) {
    cluster->set_lane_delay(id, static_cast<std::size_t>(monitor::Lane::log), delay);
  }

  void wait_for_commit(Duration timeout) {
    const consensus::LogIndex index = cluster->checker.get_commit_index();
    wait_until([&] { return cluster->checker.get_commit_index() > index; }, timeout);
  }

  // As on a frozen file system, neither the log nor the store completes a write.
  void freeze_disk(MonitorId id) {
    for (const monitor::Lane lane : {monitor::Lane::log, monitor::Lane::apply})
      cluster->stall_lane(id, static_cast<std::size_t>(lane), cluster->scheduler.get_time() + 1h);
  }

  void write_for(Duration duration, const std::function<void()>& before_write) {
    for (Duration time{}; time < duration; time += 500ms) {
      before_write();
      workload->submit_put(*cluster, "key", "value");
      cluster->scheduler.run_for(500ms);
    }
    ASSERT_EQ(cluster->scheduler.get_violation(), "");
  }

  void wait_for_successor(Duration timeout) {
    wait_until(
        [&] {
          const MonitorId leader = cluster->find_leader().value_or(ids[0]);
          return leader != ids[0] && cluster->get_status(leader).has_committed_in_term;
        },
        timeout);
  }
};

TEST_F(SlowDiskScenarioTest, LeaderWithAFrozenDiskHasASuccessorWithin300Ms) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    start_cluster(seed);
    cluster->scheduler.run_for(cluster->scheduler.draw_duration(200ms));
    freeze_disk(ids[0]);
    workload->submit_put(*cluster, "key", "value");
    wait_for_successor(300ms);
    ASSERT_TRUE(workload->wait_for_responses(*cluster)) << "seed " << seed;
  }
}

// No later write shows that the other disks work.
TEST_F(SlowDiskScenarioTest, LeaderWhoseDiskFreezesBetweenTheLogAndTheStoreHasASuccessorWithin300Ms) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    start_cluster(seed);
    const consensus::LogIndex index = cluster->get_status(ids[0]).durable_index;
    cluster->stall_lane(ids[0], static_cast<std::size_t>(monitor::Lane::apply),
                        cluster->scheduler.get_time() + 1h);
    workload->submit_put(*cluster, "key", "value");
    wait_until([&] { return cluster->get_status(ids[0]).durable_index > index; });
    freeze_disk(ids[0]);
    wait_for_successor(300ms);
  }
}

TEST_F(SlowDiskScenarioTest, LeaderThatAppliesAheadOfAStalledLogWriteStays) {
  start_cluster();
  cluster->scheduler.run_for(1s);
  cluster->stall_lane(ids[0], static_cast<std::size_t>(monitor::Lane::log),
                      cluster->scheduler.get_time() + 2s);
  write_for(10s, [] {});
  EXPECT_EQ(cluster->checker.coverage.election_count, 1);
}

TEST_F(SlowDiskScenarioTest, LeaderStaysWhileAllDisksAreFrozenForTwoSeconds) {
  start_cluster();
  for (const MonitorId id : ids) {
    for (const monitor::Lane lane : {monitor::Lane::log, monitor::Lane::apply})
      cluster->stall_lane(id, static_cast<std::size_t>(lane), cluster->scheduler.get_time() + 2s);
  }
  write_for(10s, [] {});
  EXPECT_EQ(cluster->checker.coverage.election_count, 1);
}

// The followers often commit an entry long before the leader has written it.
TEST_F(SlowDiskScenarioTest, DisksThatAreAllSlowAndErraticKeepTheirLeader) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    start_cluster(seed);
    const auto draw_delays = [&](Duration min_delay) {
      for (const MonitorId id : ids) {
        const Duration delay = min_delay + cluster->scheduler.draw_duration(800ms - min_delay);
        for (const monitor::Lane lane : {monitor::Lane::log, monitor::Lane::apply})
          cluster->set_lane_delay(id, static_cast<std::size_t>(lane),
                                  lane == monitor::Lane::log ? delay : delay / 2);
      }
    };
    write_for(2s, [&] { draw_delays(700ms); });
    write_for(60s, [&] { draw_delays(100ms); });
    ASSERT_EQ(cluster->checker.coverage.election_count, 1) << "seed " << seed;
  }
}

TEST_F(SlowDiskScenarioTest, BareMajorityWithSlowDisksElectsALeader) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    start_cluster(seed);
    require_election_on_slow_disks(*cluster, *workload, seed % 2 == 0 ? 2s : 8s, 1 + seed % 3 % 2);
    ASSERT_EQ(cluster->scheduler.get_violation(), "") << "seed " << seed;
  }
}

TEST_F(SlowDiskScenarioTest, CommitFollowsTheEndOfAStallWithinSeconds) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    start_cluster(seed);
    require_commit_after_disk_stall(*cluster, *workload, seed % 3 == 0 ? 9s : 30s);
    ASSERT_EQ(cluster->scheduler.get_violation(), "") << "seed " << seed;
  }
}

TEST_F(SlowDiskScenarioTest, SlowLeaderThatEveryQuorumNeedsGetsASuccessor) {
  start_cluster();
  for (const MonitorId id : {ids[3], ids[4]}) cluster->kill_monitor(id);
  delay_log(ids[0], 3s);
  wait_until([&] { return get_role(ids[0]) != Role::leader; });
  wait_for_commit(15s);
}

// Each split vote costs another write of the slow disk.
TEST_F(SlowDiskScenarioTest, SlowLeaderGetsASuccessorInTimeWithEverySeed) {
  int late_count = 0;
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    start_cluster(seed);
    for (const MonitorId id : {ids[3], ids[4]}) cluster->kill_monitor(id);
    delay_log(ids[0], 3s);
    wait_until([&] { return get_role(ids[0]) != Role::leader; });
    const consensus::LogIndex index = cluster->checker.get_commit_index();
    const auto has_committed = [&] { return cluster->checker.get_commit_index() > index; };
    if (cluster->scheduler.run_until(has_committed, 9s)) continue;
    ++late_count;
    ASSERT_TRUE(cluster->scheduler.run_until(has_committed, 15s - 9s)) << "seed " << seed;
  }
  EXPECT_LE(late_count, 5);
}

// Every commit needs both slow disks. Each of them would resign in favor of the fast one after 4 s.
TEST_F(SlowDiskScenarioTest, SlowLeaderCommitsBeforeItResigns) {
  int slow_leader_count = 0;
  // The fast monitor wins nearly every election.
  for (std::uint64_t seed = 1; seed <= 20 || (slow_leader_count == 0 && seed <= 300); ++seed) {
    start_cluster(seed);
    for (const MonitorId id : {ids[1], ids[2]}) delay_log(id, 4500ms);
    cluster->scheduler.run_for(40s);
    for (const MonitorId id : {ids[4], ids[0]}) cluster->kill_monitor(id);
    wait_until([&] { return cluster->find_leader().has_value(); });
    const MonitorId leader = cluster->find_leader().value();
    const consensus::LogIndex index = cluster->get_status(leader).last_position.index;
    slow_leader_count += leader == ids[3] ? 0 : 1;
    wait_until(
        [&] { return cluster->checker.get_commit_index() >= index || get_role(leader) != Role::leader; });
    ASSERT_GE(cluster->checker.get_commit_index(), index) << "seed " << seed;
  }
  EXPECT_GT(slow_leader_count, 0);
}

TEST_F(SlowDiskScenarioTest, DisksThatAreAllSlowerThanTheStallTimeoutCommit) {
  start_cluster();
  for (const MonitorId id : ids) delay_log(id, settings.consensus.disk_stall_timeout + 2s);
  wait_until([&] { return !cluster->find_leader(); });
  wait_for_commit(120s);
}

// The probe replies of the two slow monitors wait for writes that end 2 s apart.
TEST_F(SlowDiskScenarioTest, MonitorRecoversFromSlowVotersWhoseRepliesNeverCoincide) {
  start_cluster();
  cluster->kill_monitor(ids[4]);
  cluster->kill_monitor(ids[3]);
  for (const MonitorId id : {ids[1], ids[2]}) {
    delay_log(id, 4s);
    workload->submit_put(*cluster, "key", "value");
    cluster->scheduler.run_for(2s);
  }
  cluster->restart_monitor(ids[3], Damage::empty);
  wait_until([&] { return get_role(ids[3]) != Role::recovering; }, 40s);
}

}  // namespace
}  // namespace seqlink::monitor_simulation
