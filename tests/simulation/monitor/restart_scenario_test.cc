// Scripted kills, pauses and restarts on empty and stale disks, with the default timeouts.
#include "simulation/monitor/scenario.h"

namespace seqlink::monitor_simulation {
namespace {

class RestartScenarioTest : public ScenarioTest {
 protected:
  void kill_and_disconnect(MonitorId id) {
    cluster->kill_monitor(id);
    for (const MonitorId observer : ids) {
      cluster->scheduler.schedule_after(cluster->scheduler.draw_duration(20ms),
                                        [this, observer, id] { cluster->report_disconnect(observer, id); });
    }
  }
};

TEST_F(RestartScenarioTest, CommitsWithinHalfASecondOfALeaderKill) {
  settings.max_disk_latency = 10ms;
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(seed);
    for (int count = 0; count < 10; ++count) workload->submit_operation(*cluster);
    cluster->scheduler.run_for(cluster->scheduler.draw_duration(10ms));
    const consensus::LogIndex index = cluster->checker.get_commit_index();
    kill_and_disconnect(ids[0]);
    ASSERT_TRUE(
        cluster->scheduler.run_until([&] { return cluster->checker.get_commit_index() > index; }, 500ms));
  }
}

TEST_F(RestartScenarioTest, PausesBelowHalfASecondAndFalseDisconnectsCauseNoElection) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(seed);
    Scheduler& scheduler = cluster->scheduler;
    for (int round = 0; round < 200; ++round) {
      for (const MonitorId id : ids) {
        cluster->pause_monitor(id);
        scheduler.schedule_after(scheduler.draw_duration(480ms), [this, id] { cluster->resume_monitor(id); });
      }
      cluster->report_disconnect(ids[1 + scheduler.draw_below(4)], ids[0]);
      workload->submit_operation(*cluster);
      scheduler.run_for(580ms);
    }
    verify_cluster();
    EXPECT_EQ(cluster->checker.coverage.election_count, 1);
  }
}

TEST_F(RestartScenarioTest, ElectsALeaderWhenEachWriteTakesLongerThanTheElectionTimeout) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(seed);
    cluster->settings.max_disk_latency = 8s;
    kill_and_disconnect(ids[0]);
    ASSERT_TRUE(cluster->scheduler.run_until([this] { return cluster->find_leader().has_value(); }, 90s));
  }
}

TEST_F(RestartScenarioTest, FrequentKillsApplyEachRetriedWriteOnce) {
  start_cluster();
  workload->response_loss_per_mille = 300;
  for (int round = 0; round < 60; ++round) {
    wait_until([this] { return cluster->find_leader().has_value(); });
    for (int count = 0; count < 10; ++count) workload->submit_operation(*cluster);
    cluster->scheduler.run_for(cluster->scheduler.draw_duration(10ms));
    cluster->restart_monitor(round % 2 == 0 ? cluster->find_leader().value()
                                            : cluster->scheduler.draw_below(5));
    cluster->scheduler.run_for(150ms);
  }
  verify_cluster();
  EXPECT_GT(cluster->checker.coverage.election_count, 30);
}

TEST_F(RestartScenarioTest, RestoredCopyOfTheLeadersDiskCatchesUp) {
  start_cluster();
  put_keys(10, "old");
  const std::size_t image = cluster->save_disk_image(ids[0]);
  put_keys(20, "new");
  const consensus::LogIndex index = cluster->checker.get_commit_index();
  cluster->restart_monitor(ids[0], Damage::stale, image);
  ASSERT_LT(cluster->get_status(ids[0]).last_position.index, index);
  wait_until([this] { return get_role(ids[0]) != Role::recovering; });
  EXPECT_GE(cluster->get_status(ids[0]).last_position.index, index);
  verify_cluster();
}

TEST_F(RestartScenarioTest, WriteOnABareMajoritySurvivesTheLossOfOneHoldersDisk) {
  for (const Damage damage : {Damage::empty, Damage::stale}) {
    start_cluster();
    cluster->network.partition_monitors(make_group({ids[0], ids[1], ids[2]}));
    workload->submit_put(*cluster, "written_once", "confirmed");
    ASSERT_TRUE(workload->wait_for_responses(*cluster));
    cluster->network.drop_held_packets();
    cluster->network.partition_monitors(make_group({ids[0], ids[1]}));
    cluster->restart_monitor(ids[2], damage);
    cluster->scheduler.run_for(30s);
    EXPECT_EQ(get_role(ids[2]), Role::recovering);
    EXPECT_EQ(cluster->find_leader(), std::nullopt);
    cluster->network.heal_partitions();
    verify_cluster();
    EXPECT_TRUE(dump_records(ids[2])
                    .at(make_store_key(monitor::Family::key_value, "written_once"))
                    .ends_with("confirmed"));
  }
}

TEST_F(RestartScenarioTest, AllRestartAtOnceWithOneEmptyAndOneStaleDisk) {
  start_cluster();
  put_keys(20);
  cluster->restart_monitor(ids[0], Damage::empty);
  cluster->restart_monitor(ids[1], Damage::stale);
  for (const MonitorId id : {ids[2], ids[3], ids[4]}) cluster->restart_monitor(id);
  verify_cluster();
}

// The table in docs/concepts/fault-budget.md.
TEST_F(RestartScenarioTest, ProgressesExactlyWhereTheAvailabilityRuleSays) {
  settings.tick_interval = 50ms;
  for (std::uint32_t combination = 0; combination < 2 * 3 * 4 * 4 * 6; ++combination) {
    const std::uint32_t max_stale_disks = combination % 3;
    const std::uint32_t down_count = combination / 3 % 4;
    const std::uint32_t empty_count = combination / 12 % 4;
    const std::uint32_t restarted_count = combination / 48 % 6;
    const bool is_reboot = combination / 288 != 0;
    if (down_count + empty_count + restarted_count > ids.size()) continue;
    settings.consensus.max_stale_disks = max_stale_disks;
    start_cluster();
    for (std::uint32_t rank = 0; rank < down_count + empty_count + restarted_count; ++rank) {
      if (rank < down_count) {
        cluster->kill_monitor(ids[rank]);
      } else {
        if (is_reboot) cluster->reboot_machine(ids[rank]);
        cluster->restart_monitor(ids[rank], rank < down_count + empty_count ? Damage::empty : Damage::none);
      }
    }
    require_progress(*cluster, *workload);
    const bool is_expected =
        down_count + empty_count + std::min(is_reboot ? restarted_count : 0, max_stale_disks) <= 2 ||
        (down_count == 0 && empty_count <= 2);
    EXPECT_EQ(cluster->scheduler.get_violation().substr(0, 11), is_expected ? "" : "no_progress")
        << fmt::format("max_stale_disks {} down {} empty {} restarted {} is_reboot {}", max_stale_disks,
                       down_count, empty_count, restarted_count, is_reboot);
  }
}

}  // namespace
}  // namespace seqlink::monitor_simulation
