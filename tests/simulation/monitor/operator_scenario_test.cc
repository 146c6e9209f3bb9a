// Scripted errors and commands of operators, with the default settings.
#include <gmock/gmock.h>

#include "simulation/monitor/scenario.h"

namespace seqlink::monitor_simulation {
namespace {

using testing::HasSubstr;

class OperatorScenarioTest : public ScenarioTest {
 protected:
  // The second machine of monitor 0, if there are no spares.
  static constexpr MonitorId kSecondMachine = 5;

  // Gives `group` 30 s alone, in which it must commit nothing.
  void expect_no_commit(MonitorSet group) {
    cluster->network.drop_held_packets();
    cluster->network.partition_monitors(group);
    cluster->scheduler.run_for(30s);
    for (MonitorId id = 0; id < cluster->get_machine_count(); ++id)
      EXPECT_FALSE(group[id] && cluster->is_leading(id)) << id;
    EXPECT_EQ(cluster->scheduler.get_violation(), "");
    cluster->network.heal_partitions();
  }

  // Repeats the request under writes until it takes effect. Returns the longest time without a commit.
  Duration change_membership(MonitorId id, bool is_added) {
    Duration max_gap{};
    TimePoint commit_time = cluster->scheduler.get_time();
    for (int step = 0; cluster->checker.get_members().voters[id] != is_added; ++step) {
      if (step == 1000) throw std::runtime_error("the member list did not change");
      const consensus::LogIndex index = cluster->checker.get_commit_index();
      if (const std::optional<MonitorId> leader = cluster->find_leader()) {
        cluster->deliver_input(*leader,
                               [&] { cluster->get_process(*leader).change_membership(id, is_added); });
      }
      workload->submit_operation(*cluster);
      cluster->scheduler.run_for(10ms);
      max_gap = std::max(max_gap, cluster->scheduler.get_time() - commit_time);
      if (cluster->checker.get_commit_index() > index) commit_time = cluster->scheduler.get_time();
    }
    return max_gap;
  }
};

TEST_F(OperatorScenarioTest, ShrunkenConfiguredListElectsNoSecondLeader) {
  for (const Damage damage : {Damage::none, Damage::empty}) {
    start_cluster();
    for (const MonitorId id : {0, 1, 2}) {
      cluster->edit_configured_list(id, make_group({0, 1, 2}));
      cluster->restart_monitor(id, damage);
      wait_until([&] { return get_role(id) != Role::recovering; });
    }
    expect_no_commit(make_group({0, 1}));
    EXPECT_THAT(get_node(0).get_status().member_list_mismatch(), HasSubstr("monitor.2]: the stored list is"));
    verify_cluster();
  }
}

TEST_F(OperatorScenarioTest, DisksWithoutAListWaitUntilTheConfiguredListsAgree) {
  settings.is_list_initialized = false;
  workload.emplace();
  cluster.emplace(1, settings, *workload);
  cluster->edit_configured_list(0, make_group({0, 1, 2}));
  cluster->restart_monitor(0);
  expect_no_commit(MonitorSet().set());
  EXPECT_THAT(get_node(1).get_status().member_list_mismatch(), HasSubstr("refusing monitor.0"));
  cluster->edit_configured_list(0, {});
  cluster->restart_monitor(0);
  verify_cluster();
}

TEST_F(OperatorScenarioTest, ReplacedProcessStaysFencedAfterItsPeersRestart) {
  settings.second_machine_count = 1;
  start_cluster();
  cluster->network.partition_monitors(make_group({0, 1}));
  cluster->restart_monitor(kSecondMachine, Damage::empty);
  wait_until([&] { return get_role(kSecondMachine) != Role::recovering; });
  cluster->kill_monitor(2);
  put_keys(3);
  cluster->restart_monitor(2);
  expect_no_commit(make_group({0, 1, 2}));
  EXPECT_THAT(get_node(0).get_status().wait_reason(), HasSubstr("another process has replaced"));
  cluster->retire_machine(0);
  verify_cluster();
}

TEST_F(OperatorScenarioTest, DirectoryThatWasMovedAwayAndBackIsNotCurrent) {
  settings.second_machine_count = 1;
  start_cluster();
  cluster->network.partition_monitors(make_group({1}));
  cluster->retire_machine(0);
  cluster->start_on_copied_disk(kSecondMachine, 0);
  wait_until([&] { return get_role(kSecondMachine) != Role::recovering; });
  cluster->network.partition_monitors(make_group({1, 2}));
  put_keys(3);
  cluster->retire_machine(kSecondMachine);
  cluster->restart_monitor(0);
  ASSERT_TRUE(cluster->get_status(0).is_disk_current);
  expect_no_commit(make_group({0, 1, 2}));
  verify_cluster();
}

TEST_F(OperatorScenarioTest, TwoRolledBackDisksWaitForTheOnlyCurrentOne) {
  start_cluster();
  const std::array images{cluster->save_disk_image(2), cluster->save_disk_image(3)};
  cluster->kill_monitor(0);
  cluster->kill_monitor(1);
  put_keys(100);
  for (const MonitorId id : {0, 1, 4}) cluster->restart_monitor(id);
  for (const MonitorId id : {2, 3}) cluster->restart_monitor(id, Damage::stale, images[id - 2]);
  expect_no_commit(make_group({0, 1, 2, 3}));
  verify_cluster();
}

TEST_F(OperatorScenarioTest, ForcedRecoveryRefusesToOmitALogThatOnlyTheMonitorsReach) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    start_cluster(seed);
    cluster->kill_monitor(0);
    put_keys(10);
    wait_until([&] { return cluster->has_converged(cluster->checker.get_commit_index()); });
    for (const MonitorId id : {1, 2, 3, 0})
      cluster->restart_monitor(id, id == 0 ? Damage::none : Damage::empty);
    expect_no_commit(MonitorSet().set());
    client::proto::MembershipRequest request;
    request.set_operation(client::proto::MembershipRequest::PREPARE_RECOVERY);
    for (const MonitorId id : {0, 1, 2, 3}) request.add_reachable_names(Cluster::make_member(id).name);
    std::string error_message;
    workload->intercept_response = [&](const client::proto::Response& response) {
      error_message = response.error_message();
    };
    cluster->deliver_input(
        1, [&] { workload->get_process(1).submit_membership_request(request, "admin.client0"); });
    cluster->scheduler.run_for(100ms);
    workload->intercept_response = nullptr;
    EXPECT_THAT(error_message, HasSubstr("monitor.4 has the most recent log"));
    cluster->force_recovery({0, 1, 2, 3, 4});
    verify_cluster();
  }
}

TEST_F(OperatorScenarioTest, ShrinkingAndGrowingPausesCommitsForLessThanASecond) {
  settings.spare_count = 4;
  settings.consensus.retained_log_bytes = 4096;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    start_cluster(seed);
    put_keys(50);
    for (const MonitorId id : {ids[0], ids[1], 5U, ids[2], 6U, ids[3], 7U, ids[4], 8U, ids[0]}) {
      const bool is_added = !cluster->checker.get_members().all[id];
      if (is_added) cluster->restart_monitor(id, Damage::empty);
      EXPECT_LT(change_membership(id, is_added), 1s) << "seed " << seed << " monitor " << id;
      if (!is_added) cluster->kill_monitor(id);
    }
    verify_cluster();
  }
}

TEST_F(OperatorScenarioTest, RemovedMonitorSaysSoAndCausesNoElection) {
  start_cluster();
  change_membership(ids[1], false);
  cluster->scheduler.run_for(30s);
  EXPECT_EQ(get_node(ids[1]).get_status().state(), "nonmember");
  EXPECT_EQ(cluster->checker.coverage.election_count, 1);
}

TEST_F(OperatorScenarioTest, PartitionedMonitorsDoNotCountAsFollowing) {
  start_cluster();
  wait_until([&] { return get_node(ids[0]).count_following_voters() == 5; });
  cluster->network.partition_monitors(make_group({ids[1], ids[2]}));
  cluster->scheduler.run_for(2s);
  EXPECT_EQ(get_node(ids[0]).count_following_voters(), 3);
}

}  // namespace
}  // namespace seqlink::monitor_simulation
