// The limits of the operator's recovery command, and the disks that need it, with the default timeouts.
#include <gmock/gmock.h>

#include "monitor/membership/list_version.h"
#include "simulation/monitor/scenario.h"

namespace seqlink::monitor_simulation {
namespace {

using testing::HasSubstr;

class ForcedRecoveryScenarioTest : public ScenarioTest {
 protected:
  // Only ids[0] to ids[2] store the write, and none of them learns from its disk that it is committed.
  void confirm_write_on_bare_majority() {
    cluster->scheduler.run_for(3s);
    for (const MonitorId id : {ids[3], ids[4]}) cluster->kill_monitor(id);
    put_keys(1);
    for (const MonitorId id : ids) cluster->kill_monitor(id);
    cluster->network.drop_held_packets();
  }

  // Without ids[0] and ids[1], and with an empty disk for ids[2].
  std::vector<MonitorId> start_remaining_majority() {
    cluster->restart_monitor(ids[2], Damage::empty);
    for (const MonitorId id : {ids[3], ids[4]}) cluster->restart_monitor(id);
    return {ids[2], ids[3], ids[4]};
  }

  void send_command(const RecoveryRequest& command) {
    for (const MonitorId id : command.monitors) cluster->deliver_recovery(id, command);
  }

  void expect_stop_with_unchanged_log(MonitorId id) {
    cluster->restart_monitor(id);
    const consensus::Position position = cluster->get_status(id).last_position;
    wait_until([&] { return get_node(id).is_stopped(); }, 5s);
    EXPECT_THAT(get_node(id).get_status().wait_reason(), HasSubstr("gave up"));
    EXPECT_EQ(cluster->get_status(id).last_position, position);
  }

  void initialize_disks(std::initializer_list<MonitorId> monitors) {
    for (const MonitorId id : ids) cluster->kill_monitor(id);
    cluster->checker.allow_loss();
    for (const MonitorId id : monitors) cluster->restart_monitor(id, Damage::stale, 0);
  }
};

TEST_F(ForcedRecoveryScenarioTest, CommandThatWaitsForAPausedMonitorExpires) {
  start_cluster();
  confirm_write_on_bare_majority();
  const RecoveryRequest command = cluster->plan_recovery(start_remaining_majority());
  cluster->pause_monitor(ids[4]);
  send_command(command);
  cluster->scheduler.run_for(command.deadline - cluster->scheduler.get_time());
  cluster->resume_monitor(ids[4]);
  cluster->scheduler.run_for(5s);
  for (const MonitorId id : command.monitors) EXPECT_EQ(get_role(id), Role::recovering);
  for (const MonitorId id : {ids[0], ids[1]}) cluster->restart_monitor(id);
  verify_cluster();
  EXPECT_THAT(cluster->checker.get_committed_forks(), testing::IsEmpty());
}

TEST_F(ForcedRecoveryScenarioTest, CommandOutlastsItsDeadlineOnceASyncHasStarted) {
  settings.consensus.retained_log_bytes = settings.consensus.max_retained_log_bytes = 1024;
  start_cluster();
  put_keys(100);
  confirm_write_on_bare_majority();
  cluster->checker.allow_loss();
  cluster->set_lane_delay(ids[2], static_cast<std::size_t>(monitor::Lane::apply), 15s);
  send_command(cluster->plan_recovery(start_remaining_majority()));
  cluster->scheduler.run_for(12s);
  ASSERT_TRUE(cluster->get_status(ids[2]).is_syncing);
  cluster->set_lane_delay(ids[2], static_cast<std::size_t>(monitor::Lane::apply), 0s);
  wait_until([&] { return !cluster->checker.get_committed_forks().empty(); });
}

TEST_F(ForcedRecoveryScenarioTest, MonitorsOfOneCommandStartOneHistory) {
  start_cluster();
  confirm_write_on_bare_majority();
  cluster->checker.allow_loss();
  for (const MonitorId id : ids) cluster->reboot_machine(id);
  const RecoveryRequest command = cluster->plan_recovery(start_remaining_majority());
  for (const MonitorId id : command.monitors) {
    for (const MonitorId each : command.monitors) ASSERT_EQ(get_role(each), Role::recovering);
    cluster->deliver_recovery(id, command);
    cluster->scheduler.run_for(1500ms);
  }
  for (const MonitorId id : command.monitors) {
    EXPECT_THAT(get_node(id).get_replica().get_committed_membership().forks,
                testing::ElementsAre(testing::Field(&consensus::Fork::id, command.id)));
  }
}

TEST_F(ForcedRecoveryScenarioTest, FencedMinorityRejoinsOnceTheMissingMonitorsReturn) {
  start_cluster();
  confirm_write_on_bare_majority();
  cluster->deliver_recovery(ids[3], cluster->plan_recovery(start_remaining_majority()));
  cluster->scheduler.run_for(1s);
  for (const MonitorId id : {ids[0], ids[1]}) cluster->restart_monitor(id);
  verify_cluster();
  EXPECT_THAT(cluster->checker.get_committed_forks(), testing::IsEmpty());
}

TEST_F(ForcedRecoveryScenarioTest, OneMoreCommandCompletesARecoveryAfterAPowerLossAtAnyStep) {
  settings.consensus.window_entries = 4;
  for (int step = 0, remaining_count = 0; remaining_count <= 0; ++step) {
    SCOPED_TRACE(step);
    start_cluster();
    confirm_write_on_bare_majority();
    cluster->checker.allow_loss();
    const std::vector<MonitorId> reachable = start_remaining_majority();
    cluster->force_recovery(reachable);
    remaining_count = step / 3;
    cluster->observe_delivery = [&](const Packet&) { --remaining_count; };
    wait_until([&] { return remaining_count <= 0 || !cluster->checker.get_committed_forks().empty(); });
    cluster->observe_delivery = nullptr;
    cluster->reboot_machine(reachable[step % 3]);
    cluster->restart_monitor(reachable[step % 3]);
    cluster->scheduler.run_for(4s);  // A leader without a quorum steps down.
    cluster->force_recovery(reachable);
    wait_until([&] { return !cluster->checker.is_loss_allowed() && cluster->has_converged({3}); }, 5s);
  }
}

TEST_F(ForcedRecoveryScenarioTest, MonitorWithAGivenUpWriteStopsWithoutKnowingThatItWasCommitted) {
  start_cluster();
  confirm_write_on_bare_majority();
  cluster->checker.allow_loss();
  send_command(cluster->plan_recovery(start_remaining_majority()));
  wait_until([&] { return !cluster->checker.get_committed_forks().empty(); });
  for (const MonitorId id : {ids[0], ids[1]}) expect_stop_with_unchanged_log(id);
}

TEST_F(ForcedRecoveryScenarioTest, MonitorWithAGivenUpWriteCopiesNoUncommittedFork) {
  start_cluster();
  confirm_write_on_bare_majority();
  cluster->checker.allow_loss();
  cluster->network.held_kinds.set(get_kind(consensus::MessageType::append));
  send_command(cluster->plan_recovery(start_remaining_majority()));
  wait_until([&] { return cluster->find_leader().has_value(); });
  cluster->scheduler.run_for(100ms);
  // Without the leader's reply, the monitor would keep its own log, and meet the fork in an append.
  cluster->network.set_link(cluster->find_leader() == ids[2] ? ids[3] : ids[2], ids[1], false);
  expect_stop_with_unchanged_log(ids[1]);
}

TEST_F(ForcedRecoveryScenarioTest, MonitorWithOnlyAnUncommittedEmptyEntryRejoins) {
  start_cluster();
  cluster->scheduler.run_for(3s);
  const consensus::Position shared_position = cluster->get_status(ids[0]).last_position;
  cluster->network.partition_monitors(make_group({ids[0]}));
  cluster->deliver_input(ids[0], [&] { workload->get_process(ids[0]).submit_membership_request({}); });
  cluster->scheduler.run_for(50ms);
  for (const MonitorId id : ids) cluster->kill_monitor(id);
  cluster->network.drop_held_packets();
  cluster->network.heal_partitions();
  cluster->checker.allow_loss();
  send_command(cluster->plan_recovery(start_remaining_majority()));
  wait_until([&] { return !cluster->checker.get_committed_forks().empty(); });
  cluster->restart_monitor(ids[0]);
  ASSERT_GT(cluster->get_status(ids[0]).last_position, shared_position);
  wait_until([&] { return get_role(ids[0]) == Role::follower; }, 5s);
}

TEST_F(ForcedRecoveryScenarioTest, ReportOfALostWriteOutlastsItsMonitorAndEveryRestartForFiveMinutes) {
  start_cluster();
  client::proto::Request probe;
  probe.mutable_find_leader()->mutable_seen_position()->set_index(1000);
  workload->intercept_response = [](const client::proto::Response&) {};
  cluster->deliver_input(ids[0], [&] {
    get_node(ids[0]).handle_client_message("admin.client0",
                                           client::encode_message(client::MessageType::request, probe));
  });
  cluster->scheduler.run_for(1s);
  cluster->kill_monitor(ids[0]);
  for (const MonitorId id : std::span(ids).subspan(1)) cluster->restart_monitor(id);
  cluster->scheduler.run_for(295s);
  EXPECT_TRUE(get_node(ids[1]).get_status().is_rollback_reported());
  cluster->scheduler.run_for(6s);
  EXPECT_FALSE(get_node(ids[1]).get_status().is_rollback_reported());
}

TEST(ListVersionTest, ListOfAForkExceedsTheListsThatItGaveUp) {
  for (const consensus::WallTime time : {consensus::WallTime{}, consensus::kEarliestWallTime}) {
    const consensus::Fork first{{{1}, {20}}, consensus::get_next_history_term({1}, time)};
    const consensus::Fork second{{first.term, {21}}, consensus::get_next_history_term(first.term, time)};
    EXPECT_EQ(monitor::compute_list_version({.index = {504}}), 504);
    EXPECT_GT(monitor::compute_list_version({.index = {21}, .forks = {first}}), 504);
    EXPECT_GT(monitor::compute_list_version({.index = {22}, .forks = {first, second}}),
              monitor::compute_list_version({.index = {504}, .forks = {first}}));
  }
}

TEST_F(ForcedRecoveryScenarioTest, OldDiskBesideAnInitializedMajorityWaitsForTheOperator) {
  settings.has_one_source = false;
  start_cluster();
  put_keys(5);
  initialize_disks({ids[1], ids[2], ids[3]});
  for (const MonitorId id : {ids[0], ids[4]}) cluster->restart_monitor(id);
  cluster->scheduler.run_for(10s);
  for (const MonitorId id : ids) {
    ASSERT_EQ(get_role(id), Role::recovering);
    EXPECT_THAT(get_node(id).get_status().wait_reason(), HasSubstr("waiting for"));
  }
  send_command(cluster->plan_recovery({ids.begin(), ids.end()}));
  wait_until([&] { return !cluster->checker.get_committed_forks().empty(); });
  verify_cluster();
}

TEST_F(ForcedRecoveryScenarioTest, InitializedMinorityCatchesUpWithoutTheOperator) {
  settings.has_one_source = false;
  start_cluster();
  put_keys(5);
  initialize_disks({ids[1], ids[2]});
  for (const MonitorId id : {ids[0], ids[3], ids[4]}) cluster->restart_monitor(id);
  verify_cluster();
  EXPECT_THAT(cluster->checker.get_committed_forks(), testing::IsEmpty());
}

}  // namespace
}  // namespace seqlink::monitor_simulation
