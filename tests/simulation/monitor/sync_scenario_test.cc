// Scripted syncs: monitors that are behind a short retained log copy the store in small chunks.
#include "simulation/monitor/scenario.h"

namespace seqlink::monitor_simulation {
namespace {

class SyncScenarioTest : public ScenarioTest {
 protected:
  SyncScenarioTest() { settings.consensus.retained_log_bytes = 20 * consensus::kEntryOverheadBytes; }

  void wait_for_trim() { cluster->scheduler.run_for(6s); }
  bool has_synced(MonitorId id) { return get_node(id).get_counters().sync_count > 0; }

  void wait_for_chunks(MonitorId id, int chunk_count) {
    cluster->observe_delivery = [&](const Packet& packet) {
      if (packet.recipient == id && packet.kind == kSyncChunkKind) --chunk_count;
    };
    wait_until([&] { return chunk_count <= 0; });
    cluster->observe_delivery = nullptr;
  }

  // Cuts the power of a syncing monitor at each event of its sync in turn, from the start to after the
  // install.
  void interrupt_sync_at_each_step(Damage damage) {
    settings.tick_interval = 50ms;
    std::set<bool> outcomes;
    for (int step_count = 0, completed_count = 0; completed_count < 30; ++step_count) {
      SCOPED_TRACE(step_count);
      start_cluster();
      const MonitorId id = ids[4];
      cluster->kill_monitor(id);
      put_keys(40);
      wait_for_trim();
      cluster->restart_monitor(id, damage);
      const std::uint64_t old_index = get_applied_index(id);
      wait_until([&] { return cluster->get_status(id).is_syncing; });
      wait_until([remaining_count = step_count]() mutable { return remaining_count-- == 0; });
      if (has_synced(id)) ++completed_count;

      cluster->restart_monitor(id);
      const bool is_old = get_applied_index(id) == old_index;
      outcomes.insert(is_old);
      EXPECT_TRUE(is_old || get_applied_index(id) == cluster->checker.get_commit_index().value);
      EXPECT_FALSE(damage == Damage::empty && is_old && workload->get_process(id).is_complete());
      ASSERT_NO_FATAL_FAILURE(verify_cluster());
    }
    EXPECT_EQ(outcomes.size(), 2);
  }
};

TEST_F(SyncScenarioTest, SlowSyncFinishesUnderWritesThatPassTheRetainedLog) {
  settings.consensus.max_retained_log_bytes = 2000 * consensus::kEntryOverheadBytes;
  settings.sync_window_chunks = 2;
  start_cluster();
  put_keys(300, std::string(100, 'v'));
  wait_for_trim();
  cluster->network.conditions.max_latency = 30ms;
  cluster->restart_monitor(ids[4], Damage::empty);
  const std::uint64_t first_index = cluster->checker.get_commit_index().value;
  for (int round = 0; get_role(ids[4]) == Role::recovering; ++round) {
    ASSERT_LT(round, 500);
    put_keys(5);
  }
  EXPECT_GT(cluster->checker.get_commit_index().value - first_index, 100);
  EXPECT_EQ(get_node(ids[4]).get_counters().sync_count, 1);
  verify_cluster();
}

TEST_F(SyncScenarioTest, StalledSyncKeepsEveryLogBounded) {
  settings.consensus.max_retained_log_bytes = 200 * consensus::kEntryOverheadBytes;
  start_cluster();
  put_keys(100);
  wait_for_trim();
  cluster->network.held_kinds.set(kSyncChunkKind);
  cluster->restart_monitor(ids[4], Damage::empty);
  for (int round = 0; round < 30; ++round) {
    put_keys(50);
    cluster->scheduler.run_for(200ms);
    for (const MonitorId id : ids) {
      ASSERT_LE(cluster->get_status(id).log_bytes,
                settings.consensus.max_retained_log_bytes + settings.consensus.retained_log_bytes);
    }
  }
  EXPECT_FALSE(has_synced(ids[4]));
  cluster->network.held_kinds.reset();
  verify_cluster();
}

TEST_F(SyncScenarioTest, ManyTinyKeysAndAValueAboveTheChunkSizeSyncWithoutAnElection) {
  start_cluster();
  put_keys(3000, "");
  workload->submit_put(*cluster, "large", std::string(100 * settings.sync_chunk_bytes, 'v'));
  put_keys(50, "");
  wait_for_trim();
  cluster->restart_monitor(ids[4], Damage::empty);
  wait_for_chunks(ids[4], 1);
  put_keys(10);
  EXPECT_FALSE(has_synced(ids[4]));
  verify_cluster();
  EXPECT_TRUE(has_synced(ids[4]));
  EXPECT_EQ(cluster->checker.coverage.election_count, 1);
}

TEST_F(SyncScenarioTest, EmptyMonitorReceivesEveryKeyFamily) {
  start_cluster();
  for (int count = 0; count < 200; ++count) {
    workload->submit_operation(*cluster);
    cluster->scheduler.run_for(20ms);
  }
  // A tenant sends every second write of such a key, so one of the two has a quota record.
  for (const char* key : {"key9/0", "key9/1"})
    workload->submit_put(*cluster, key, std::string(16 << 10, 'v'));
  put_keys(40);
  wait_for_trim();
  cluster->restart_monitor(ids[4], Damage::empty);
  wait_until([this] { return has_synced(ids[4]); });
  std::set<monitor::Family> families;
  for (const auto& [key, value] : dump_records(ids[4]))
    families.insert(static_cast<monitor::Family>(key.front()));
  EXPECT_EQ(families,
            (std::set{monitor::Family::access, monitor::Family::event, monitor::Family::feature,
                      monitor::Family::history, monitor::Family::key_value, monitor::Family::large_value,
                      monitor::Family::map, monitor::Family::quota, monitor::Family::retry}));
  verify_cluster();
}

TEST_F(SyncScenarioTest, MapChangesDuringASyncLeaveNoHoleInTheEpochs) {
  start_cluster();
  put_keys(300, std::string(100, 'v'));
  wait_for_trim();
  cluster->network.conditions.max_latency = 30ms;
  cluster->restart_monitor(ids[4], Damage::empty);
  for (int round = 0; !has_synced(ids[4]); ++round) {
    ASSERT_LT(round, 500);
    workload->submit_boot(*cluster);
    cluster->scheduler.run_for(100ms);
  }
  const std::uint64_t copied_epoch = get_node(ids[4]).get_map_summary().epoch.value;
  EXPECT_GE(get_node(ids[0]).get_map_summary().epoch.value, copied_epoch + 5);
  verify_cluster();  // Compares every record, those of the retained epochs included.
}

TEST_F(SyncScenarioTest, PeerThatRestartsDuringASlowSyncKeepsTheLogForIt) {
  settings.consensus.max_retained_log_bytes = 4000 * consensus::kEntryOverheadBytes;
  settings.sync_window_chunks = 2;
  start_cluster();
  put_keys(300, std::string(100, 'v'));
  wait_for_trim();
  cluster->network.conditions.max_latency = 30ms;
  cluster->restart_monitor(ids[4], Damage::empty);
  wait_for_chunks(ids[4], 3);
  const std::uint64_t copied_index = cluster->checker.get_commit_index().value;
  cluster->pause_monitor(ids[4]);
  put_keys(200);
  wait_for_trim();
  // The requester cannot repeat its request meanwhile.
  for (const MonitorId id : {ids[1], ids[2]}) {
    cluster->restart_monitor(id);
    put_keys(50);
    wait_for_trim();
    EXPECT_LE(cluster->get_status(id).base.index.value, copied_index);
  }
  cluster->resume_monitor(ids[4]);
  verify_cluster();
  put_keys(50);
  wait_for_trim();
  EXPECT_GT(cluster->get_status(ids[1]).base.index.value, copied_index + 200);
}

TEST_F(SyncScenarioTest, PeerThatCannotHearASyncingMonitorKeepsTheLogForIt) {
  settings.consensus.max_retained_log_bytes = 20000 * consensus::kEntryOverheadBytes;
  start_cluster();
  const MonitorId requester = ids[4];
  const MonitorId successor = ids[1];
  cluster->kill_monitor(requester);
  put_keys(100);
  wait_for_trim();
  cluster->network.set_link(requester, successor, false);
  cluster->network.held_kinds.set(kSyncChunkKind);
  cluster->restart_monitor(requester);
  wait_until([&] { return get_node(requester).get_status().sync_total_keys() > 0; });
  const std::uint64_t copied_index = cluster->checker.get_commit_index().value;
  cluster->scheduler.run_for(500ms);
  put_keys(200);
  cluster->scheduler.run_for(500ms);
  EXPECT_LE(cluster->get_status(successor).base.index.value, copied_index);

  cluster->network.set_link(requester, successor, true);
  cluster->network.held_kinds.reset();
  verify_cluster();
  EXPECT_EQ(get_node(requester).get_counters().sync_count, 1);
  put_keys(100);
  wait_for_trim();
  for (const MonitorId id : ids) EXPECT_GT(cluster->get_status(id).base.index.value, copied_index + 200);
}

TEST_F(SyncScenarioTest, PowerLossAtEachStepOnAnEmptyDiskLeavesNothingOrAWholeStore) {
  interrupt_sync_at_each_step(Damage::empty);
}

TEST_F(SyncScenarioTest, PowerLossAtEachStepOnAGoodDiskLeavesTheOldOrTheNewStore) {
  interrupt_sync_at_each_step(Damage::none);
}

TEST_F(SyncScenarioTest, InterruptedSyncNeverSettlesOnAnOlderPeer) {
  start_cluster();
  const MonitorId older_id = ids[3];
  const MonitorId id = ids[4];
  put_keys(500);
  wait_for_trim();
  cluster->kill_monitor(older_id);
  put_keys(500);
  wait_for_trim();
  const std::uint64_t index = get_applied_index(id);
  ASSERT_GT(index, 1000);
  cluster->kill_monitor(id);
  put_keys(500);
  wait_for_trim();
  cluster->restart_monitor(id);
  wait_for_chunks(id, 3);

  cluster->network.partition_monitors(make_group({older_id, id}));
  cluster->restart_monitor(older_id);
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    cluster->scheduler.run_for(30s);
    EXPECT_LT(get_applied_index(older_id), 600);
    EXPECT_EQ(get_applied_index(id), index);
    EXPECT_EQ(get_role(id), Role::recovering);
    cluster->restart_monitor(id);
  }
  cluster->network.heal_partitions();
  verify_cluster();
}

}  // namespace
}  // namespace seqlink::monitor_simulation
