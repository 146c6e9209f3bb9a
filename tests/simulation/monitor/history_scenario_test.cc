// Scripted forced recoveries and separately formed clusters, with the default timeouts.
#include <gmock/gmock.h>

#include "map/map_message.h"
#include "simulation/monitor/scenario.h"

namespace seqlink::monitor_simulation {
namespace {

using testing::HasSubstr;

class HistoryScenarioTest : public ScenarioTest {
 protected:
  // Erases the disks of `erased`, and recovers those and `kept`, which excludes every other monitor.
  void force_recovery(std::vector<MonitorId> kept, const std::vector<MonitorId>& erased) {
    const std::size_t fork_count = cluster->checker.get_committed_forks().size();
    cluster->checker.allow_loss();
    for (const MonitorId id : kept) cluster->restart_monitor(id);
    for (const MonitorId id : erased) cluster->restart_monitor(id, Damage::empty);
    kept.insert(kept.end(), erased.begin(), erased.end());
    cluster->network.drop_held_packets();
    cluster->force_recovery(kept);
    wait_until([&] { return cluster->checker.get_committed_forks().size() > fork_count; });
  }

  // The request has a client of its own.
  void send_request(MonitorId id, char client_letter, client::proto::Request request) {
    workload->intercept_response = [this](const client::proto::Response& received) { response = received; };
    request.set_client_id(std::string(client::kClientIdBytes, client_letter));
    request.set_request_number(1);
    response.reset();
    cluster->deliver_input(id, [&] {
      get_node(id).handle_client_message(fmt::format("admin.client{}", client_letter),
                                         client::encode_message(client::MessageType::request, request));
    });
  }

  client::proto::Response call_leader(char client_letter, const client::proto::Request& request) {
    wait_until([&] {
      return cluster->find_leader() &&
             cluster->has_converged(cluster->get_status(*cluster->find_leader()).last_position.index);
    });
    send_request(*cluster->find_leader(), client_letter, request);
    wait_until([&] { return response && response->code() == client::proto::OK; });
    return *response;
  }

  static client::proto::Request make_write(const std::string& key, const std::string& value,
                                           std::optional<std::uint64_t> expected_version = {}) {
    client::proto::Request request;
    request.mutable_write()->set_key(key);
    request.mutable_write()->set_value(value);
    if (expected_version) request.mutable_write()->set_expected_version(*expected_version);
    return request;
  }

  client::proto::Entry read_entry(const std::string& key) {
    client::proto::Request request;
    request.mutable_get()->set_key(key);
    return call_leader('r', request).entries().at(0);
  }

  void wait_for_conflict(MonitorId id, const std::string& reason) {
    wait_until([&] { return get_node(id).is_stopped(); });
    EXPECT_EQ(get_node(id).get_status().state(), "failed");
    EXPECT_THAT(get_node(id).get_status().wait_reason(), HasSubstr(reason));
  }

  void expect_same_version_after_power_loss(Duration idle_time) {
    start_cluster();
    const std::uint64_t version = call_leader('a', make_write("key", "value")).index();
    cluster->scheduler.run_for(idle_time);
    for (const MonitorId id : ids) cluster->reboot_machine(id);
    force_recovery({ids[1], ids[2]}, {ids[3], ids[4]});
    EXPECT_EQ(read_entry("key").version(), version) << "a confirmed write has a new version";
  }

  // ids[1] has a write of term 1 that ids[0] confirms in term 3. The kept log is that of ids[2], of term 2.
  void prepare_write_of_less_recent_log() {
    start_cluster();
    cluster->scheduler.run_for(300ms);
    cluster->network.partition_monitors(make_group({ids[0], ids[1]}));
    send_request(ids[0], 'a', make_write("key", "value"));
    cluster->scheduler.run_for(50ms);
    for (const MonitorId id : {ids[0], ids[1]}) cluster->kill_monitor(id);
    cluster->network.held_kinds.set(get_kind(consensus::MessageType::append));
    wait_until([&] { return cluster->find_leader().has_value(); });
    std::swap(ids[2], *std::ranges::find(ids, *cluster->find_leader()));
    cluster->scheduler.run_for(10ms);
    cluster->kill_monitor(ids[2]);
    cluster->network.drop_held_packets();
    cluster->network.held_kinds.reset();
    cluster->network.heal_partitions();
    cluster->restart_monitor(ids[0]);
    ASSERT_EQ(call_leader('a', make_write("key", "value")).index(), 3);
    cluster->kill_monitor(ids[0]);
  }

  void give_up_write_of_less_recent_log() {
    prepare_write_of_less_recent_log();
    force_recovery({ids[2]}, {ids[3], ids[4]});
  }

  void start_recovery_without_less_recent_log() {
    prepare_write_of_less_recent_log();
    cluster->checker.allow_loss();
    const std::vector<MonitorId> reachable{ids[2], ids[3], ids[4]};
    for (const MonitorId id : reachable)
      cluster->restart_monitor(id, id == ids[2] ? Damage::none : Damage::empty);
    cluster->network.drop_held_packets();
    cluster->force_recovery(reachable);
  }

  void expect_stop_with_write() {
    cluster->restart_monitor(ids[1]);
    wait_for_conflict(ids[1], "gave up");
    EXPECT_EQ(cluster->get_status(ids[1]).last_position, (consensus::Position{{1}, {3}}));
  }

  std::optional<client::proto::Response> response;
};

TEST_F(HistoryScenarioTest, RecoveryKeepsTheVersionOfAWriteThatWasConfirmedAtThePowerLoss) {
  expect_same_version_after_power_loss(0ms);
}

TEST_F(HistoryScenarioTest, RecoveryKeepsTheVersionOfAWriteThatWasConfirmedShortlyBeforeThePowerLoss) {
  settings.is_earlier_release = true;
  expect_same_version_after_power_loss(30ms);
}

TEST_F(HistoryScenarioTest, StoreWithGivenUpWritesIsNeverInstalled) {
  settings.consensus.retained_log_bytes = 1024;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    start_cluster(seed);
    for (const MonitorId id : {ids[3], ids[4]}) cluster->kill_monitor(id);
    put_keys(200);
    cluster->network.partition_monitors(make_group({ids[0]}));
    force_recovery({ids[3], ids[4]}, {ids[1], ids[2]});
    put_keys(20);
    // Only the monitor that syncs hears the one with the most recent store.
    cluster->network.set_link(ids[0], ids[1], true);
    cluster->network.set_link(ids[1], ids[0], true);
    cluster->network.drop_held_packets();
    cluster->restart_monitor(ids[1], Damage::empty);
    wait_until([&] { return get_role(ids[1]) != Role::recovering; });
    cluster->network.heal_partitions();
    wait_for_conflict(ids[0], "gave up");
    cluster->restart_monitor(ids[0], Damage::empty);
    verify_cluster();
  }
}

TEST_F(HistoryScenarioTest, MonitorWithOnlyKeptWritesRejoinsWithoutASync) {
  start_cluster();
  put_keys(20);
  wait_until([&] { return cluster->has_converged(cluster->checker.get_commit_index()); });
  cluster->network.partition_monitors(make_group({ids[0], ids[1]}));
  force_recovery({ids[2], ids[3]}, {ids[4]});
  wait_until([&] { return !cluster->is_leading(ids[0]); });
  put_keys(20);
  cluster->network.heal_partitions();
  verify_cluster();
  EXPECT_FALSE(cluster->checker.has_given_up_entries());
  EXPECT_EQ(get_node(ids[0]).get_counters().sync_count, 0);
}

TEST_F(HistoryScenarioTest, FollowerThatIsCutOffDuringASlowCommitKeepsTheGivenUpWrite) {
  start_cluster();
  cluster->kill_monitor(ids[4]);
  for (const MonitorId id : {ids[0], ids[2], ids[3]})
    cluster->set_lane_delay(id, static_cast<std::size_t>(monitor::Lane::log), 1s);
  send_request(ids[0], 'a', make_write("key", "value"));
  cluster->scheduler.run_for(700ms);
  cluster->network.partition_monitors(make_group({ids[1]}));
  wait_until([&] { return response && response->code() == client::proto::OK; });
  force_recovery({ids[4]}, {ids[0], ids[2], ids[3]});
  cluster->network.heal_partitions();
  wait_for_conflict(ids[1], "gave up");
}

TEST_F(HistoryScenarioTest, LessRecentLogKeepsAWriteThatALostLeaderConfirmed) {
  give_up_write_of_less_recent_log();
  expect_stop_with_write();
}

TEST_F(HistoryScenarioTest, LessRecentLogKeepsSuchAWriteInsteadOfSyncing) {
  settings.consensus.retained_log_bytes = settings.consensus.max_retained_log_bytes = 1024;
  give_up_write_of_less_recent_log();
  wait_until([&] {
    return cluster->get_status(ids[2]).base.index.value > 2 &&
           cluster->get_status(ids[3]).base.index.value > 2 &&
           cluster->get_status(ids[4]).base.index.value > 2;
  });
  expect_stop_with_write();
}

TEST_F(HistoryScenarioTest, DeposedLeaderWhoseWritesWereReplacedBeforeTheRecoveryRejoins) {
  start_cluster();
  cluster->network.partition_monitors(make_group({ids[0]}));
  send_request(ids[0], 'a', make_write("key", "replaced"));
  cluster->scheduler.run_for(50ms);
  cluster->kill_monitor(ids[0]);
  call_leader('b', make_write("key", "kept"));
  cluster->scheduler.run_for(100ms);
  cluster->network.drop_held_packets();
  cluster->network.heal_partitions();
  force_recovery({ids[1]}, {ids[2], ids[3], ids[4]});
  cluster->restart_monitor(ids[0]);
  EXPECT_EQ(read_entry("key").value(), "kept");
  EXPECT_FALSE(get_node(ids[0]).is_stopped());
}

// The kept log is longer than the committed one of the monitor that returns, so only the entries differ.
TEST_F(HistoryScenarioTest, KeptEntriesOfADeposedLeaderConflictWithCommittedOnes) {
  start_cluster();
  cluster->network.partition_monitors(make_group({ids[0]}));
  for (int count = 0; count < 20; ++count) workload->submit_put(*cluster, "key", "value");
  wait_until([&] { return cluster->checker.coverage.election_count == 2; });
  wait_until([&] { return get_node(ids[1]).get_store_state().applied.term.value > 1; });
  cluster->network.partition_monitors(make_group({ids[1]}));
  force_recovery({ids[0]}, {ids[2], ids[3], ids[4]});
  cluster->network.heal_partitions();
  wait_for_conflict(ids[1], "gave up");
}

// The monitors of an earlier release do not pad, so the fork must renumber.
TEST_F(HistoryScenarioTest, CompareAndSetWithAGivenUpVersionFails) {
  settings.is_earlier_release = true;
  start_cluster();
  const std::uint64_t settled_version = call_leader('s', make_write("settled", "value")).index();
  cluster->network.partition_monitors(make_group({ids[0]}));
  send_request(ids[0], 'a', make_write("key", "first"));
  send_request(ids[0], 'b', make_write("key", "kept"));
  wait_until([&] { return cluster->checker.coverage.election_count == 2; });
  cluster->kill_monitor(ids[0]);
  const std::uint64_t given_up_version = call_leader('c', make_write("key", "given up")).index();
  ASSERT_EQ(given_up_version, settled_version + 2);
  for (const MonitorId id : ids) cluster->kill_monitor(id);
  cluster->network.drop_held_packets();
  cluster->network.heal_partitions();
  cluster->upgrade_monitors();
  force_recovery({ids[0]}, {ids[1], ids[2], ids[3], ids[4]});

  const client::proto::Entry kept = read_entry("key");
  EXPECT_EQ(kept.value(), "kept");
  EXPECT_GT(kept.version(), given_up_version);
  EXPECT_EQ(read_entry("settled").version(), settled_version);
  const client::proto::Response retried = call_leader('b', make_write("key", "kept"));
  EXPECT_EQ(retried.index(), kept.version());
  EXPECT_EQ(retried.previous_version(), kept.version() - 1);
  EXPECT_FALSE(call_leader('d', make_write("key", "stale", given_up_version)).is_applied());
  EXPECT_TRUE(call_leader('e', make_write("key", "current", kept.version())).is_applied());
}

TEST_F(HistoryScenarioTest, KeptWritesOfADeposedLeaderHaveOtherVersionsThanGivenUpOnes) {
  settings.consensus.window_entries = 4;
  start_cluster();
  call_leader('s', make_write("settled", "value"));
  cluster->scheduler.run_for(300ms);
  cluster->checker.require_stable_versions();
  cluster->network.partition_monitors(make_group({ids[0]}));
  for (const char letter : std::string("abcdefgh")) send_request(ids[0], letter, make_write("key", "kept"));
  wait_until([&] { return cluster->checker.coverage.election_count == 2; });
  cluster->kill_monitor(ids[0]);
  const std::uint64_t given_up_version = call_leader('x', make_write("key", "given up")).index();
  for (const MonitorId id : ids) cluster->kill_monitor(id);
  cluster->network.drop_held_packets();
  cluster->network.heal_partitions();
  force_recovery({ids[0]}, {ids[1], ids[2], ids[3], ids[4]});

  const client::proto::Entry kept = read_entry("key");
  EXPECT_EQ(kept.value(), "kept");
  EXPECT_EQ(kept.version(), given_up_version - 1);
  EXPECT_FALSE(call_leader('y', make_write("key", "stale", given_up_version)).is_applied());
}

TEST_F(HistoryScenarioTest, LessRecentLogThatReturnsBeforeTheForkCommitsKeepsItsWrite) {
  start_recovery_without_less_recent_log();
  wait_until([&] { return cluster->find_leader().has_value(); });
  expect_stop_with_write();
}

TEST_F(HistoryScenarioTest, LessRecentLogThatReturnsBeforeTheElectionKeepsItsWrite) {
  start_recovery_without_less_recent_log();
  cluster->network.held_kinds.set(get_kind(consensus::MessageType::pre_vote));
  cluster->scheduler.run_for(1s);
  cluster->scheduler.schedule_after(2s, [&] { cluster->network.held_kinds.reset(); });
  expect_stop_with_write();
}

// The missing log ends in a later term than the kept one, and lacks its last write.
TEST_F(HistoryScenarioTest, KeptWriteIsServedWheneverAMissingMonitorBoots) {
  settings.consensus.window_entries = 4;
  for (int step = 0; step < 100; ++step) {
    SCOPED_TRACE(step);
    prepare_write_of_less_recent_log();
    cluster->checker.allow_loss();
    const std::vector<MonitorId> reachable{ids[1], ids[3], ids[4]};
    for (const MonitorId id : reachable)
      cluster->restart_monitor(id, id == ids[1] ? Damage::none : Damage::empty);
    cluster->network.drop_held_packets();
    cluster->force_recovery(reachable);
    int remaining_count = step;
    cluster->observe_delivery = [&](const Packet&) { --remaining_count; };
    wait_until([&] { return remaining_count <= 0; });
    cluster->observe_delivery = nullptr;
    cluster->restart_monitor(ids[2]);
    EXPECT_EQ(read_entry("key").value(), "value");
  }
}

TEST_F(HistoryScenarioTest, RevertedOnlyMemberStopsAtTheFirstMessageOfTheGrownCluster) {
  settings.monitor_count = 1;
  settings.spare_count = 2;  // The file of monitor 0 omits them.
  start_cluster();
  const std::uint64_t old_version = call_leader('a', make_write("key", "old")).index();
  const std::size_t image = cluster->save_disk_image(0);
  for (const MonitorId id : {1, 2}) {
    cluster->deliver_input(0, [&] { cluster->get_process(0).change_membership(id, true); });
    wait_until([&] { return cluster->checker.get_members().voters[id]; });
  }
  EXPECT_LT(call_leader('b', make_write("key", "new")).index(), old_version + 100);
  ASSERT_EQ(cluster->get_image_count(0), image + 1);
  cluster->reboot_machine(0);
  cluster->network.partition_monitors(make_group({0}));
  cluster->scheduler.run_for(100ms);
  cluster->restart_on_old_disk(0);
  wait_until([&] { return cluster->get_status(0).has_committed_in_term; });
  cluster->network.heal_partitions();
  wait_for_conflict(0, "earlier copy");
  EXPECT_EQ(read_entry("key").value(), "new");
}

TEST_F(HistoryScenarioTest, LeaderListsNoMapOfTheGivenUpHistory) {
  start_cluster();
  const std::uint64_t old_version = call_leader('a', make_write("key", "value")).index();
  for (const MonitorId id : ids) cluster->reboot_machine(id);
  cluster->checker.allow_loss();
  const std::vector<MonitorId> kept{ids[0], ids[1], ids[2]};
  for (const MonitorId id : kept) cluster->restart_monitor(id);
  cluster->network.drop_held_packets();
  cluster->force_recovery(kept);
  wait_until([&] { return cluster->find_leader().has_value(); });
  client::proto::Request list;
  list.mutable_admin();
  for (int attempt = 0; attempt < 1000 && (attempt == 0 || response->code() != client::proto::OK);
       ++attempt) {
    send_request(*cluster->find_leader(), 'l', list);
    wait_until([&] { return response.has_value(); });
  }
  EXPECT_GT(response->admin().epoch(), old_version);
}

// One monitor never returns, and the only disk that survives each power loss was empty before the last.
TEST_F(HistoryScenarioTest, RepeatedRecoveriesWithoutOneMemberKeepEveryVersion) {
  start_cluster();
  cluster->scheduler.run_for(300ms);
  cluster->checker.require_stable_versions();
  cluster->retire_machine(ids[4]);
  std::map<std::string, std::uint64_t> versions;
  for (std::size_t survivor = 0; survivor < 4; ++survivor) {
    const std::string key = fmt::format("key{}", survivor);
    versions[key] = call_leader(key.back(), make_write(key, "value")).index();
    wait_until([&] { return cluster->has_converged(cluster->checker.get_commit_index()); });
    std::vector<MonitorId> erased(ids.begin(), ids.end() - 1);
    for (const MonitorId id : erased) cluster->reboot_machine(id);
    std::erase(erased, ids[survivor]);
    force_recovery({ids[survivor]}, erased);
  }
  for (const auto& [key, version] : versions) EXPECT_EQ(read_entry(key).version(), version) << key;
}

TEST_F(HistoryScenarioTest, DaemonThatBootedAtThePowerLossKeepsItsIncarnation) {
  start_cluster();
  cluster->scheduler.run_for(300ms);
  workload->submit_boot(*cluster);
  wait_until([&] { return get_node(ids[0]).get_map_summary().up_count == 1; });
  for (const MonitorId id : ids) cluster->reboot_machine(id);
  force_recovery({ids[0], ids[1], ids[2]}, {ids[3]});
  verify_cluster();
  ASSERT_GT(cluster->checker.coverage.undecided_fork_count, 0);
  const map::MapEntry entry = map::decode_record(dump_records(ids[0]).at("mdaemon/daemon.1")).value();
  EXPECT_EQ(entry.incarnation, Incarnation{1});
  EXPECT_NE(entry.state, DaemonState::retired);
}

TEST_F(HistoryScenarioTest, RecoveryAfterAPowerLossKeepsTheVersionsOfAnIdleCluster) {
  start_cluster();
  const std::uint64_t version = call_leader('a', make_write("key", "value")).index();
  cluster->scheduler.run_for(settings.consensus.disk_probe_interval + 100ms);
  for (const MonitorId id : ids) cluster->reboot_machine(id);
  force_recovery({ids[1], ids[2], ids[3]}, {ids[4]});
  EXPECT_EQ(read_entry("key").version(), version);
}

TEST_F(HistoryScenarioTest, DiskFromBeforeASecondInitStopsAndBothLogsRemain) {
  start_cluster();
  put_keys(50);
  wait_until([&] { return cluster->has_converged(cluster->checker.get_commit_index()); });
  cluster->save_disk_image(ids[4]);
  const consensus::Position old_position = cluster->get_status(ids[4]).last_position;
  cluster->initialize_again({});
  workload->forget_history();
  const std::uint64_t version = call_leader('a', make_write("key", "new")).index();
  cluster->restart_on_old_disk(ids[4]);
  wait_for_conflict(ids[4], "the disks come from separate `init`");
  EXPECT_EQ(cluster->get_status(ids[4]).last_position, old_position);
  cluster->scheduler.run_for(10s);
  EXPECT_EQ(read_entry("key").version(), version);
  for (const MonitorId id : {ids[0], ids[1], ids[2], ids[3]})
    EXPECT_EQ(get_node(id).get_status().wait_reason(), "");
}

TEST_F(HistoryScenarioTest, TwoLogsWithoutAMajorityServeNoOneAndSayWhy) {
  start_cluster();
  put_keys(50);
  for (const MonitorId id : ids) cluster->save_disk_image(id);
  cluster->initialize_again({});
  workload->forget_history();
  call_leader('a', make_write("key", "new"));
  cluster->kill_monitor(ids[2]);
  for (const MonitorId id : {ids[3], ids[4]}) cluster->restart_on_old_disk(id);
  cluster->scheduler.run_for(10s);
  for (const MonitorId id : {ids[0], ids[1], ids[3], ids[4]}) {
    EXPECT_EQ(get_node(id).get_status().leader_name(), "");
    EXPECT_THAT(get_node(id).get_status().wait_reason(), HasSubstr("separate `init`"));
  }
  cluster->restart_monitor(ids[2]);
  EXPECT_EQ(read_entry("key").value(), "new");
}

TEST_F(HistoryScenarioTest, AnnouncedStateThatIsGivenUpFailsNoCrossCheck) {
  start_cluster();
  cluster->network.partition_monitors(make_group({ids[4]}));
  put_keys(5);
  cluster->scheduler.run_for(100ms);
  // The survivor follows the leader and hears its announcements, but misses the first of its entries.
  cluster->network.drop_held_packets();
  cluster->network.set_link(ids[0], ids[4], true);
  cluster->scheduler.run_for(400ms);
  cluster->network.partition_monitors(make_group({ids[0]}));
  cluster->network.drop_held_packets();
  cluster->checker.allow_loss();
  for (const MonitorId id : {ids[1], ids[2], ids[3]}) cluster->restart_monitor(id, Damage::empty);
  wait_until([&] { return !cluster->get_status(ids[4]).leader; });
  cluster->force_recovery({ids[1], ids[2], ids[3], ids[4]});
  cluster->retire_machine(ids[0]);
  put_keys(10);
  ASSERT_TRUE(cluster->checker.has_given_up_entries());
  verify_cluster();
}

TEST_F(HistoryScenarioTest, EmptyMonitorRelaysNoGenerationOfASeparateCluster) {
  settings.second_machine_count = 1;
  constexpr MonitorId kSecondMachine = 5;
  start_cluster();
  cluster->network.partition_monitors(make_group({1, kSecondMachine}));
  cluster->edit_configured_list(kSecondMachine, make_group({0}));
  cluster->start_foreign_monitor(kSecondMachine);
  // Each unproven start raises its generation.
  for (int count = 0; count < 3; ++count) {
    cluster->network.partition_monitors(make_group({kSecondMachine}));
    wait_until([&] { return get_role(kSecondMachine) == Role::leader; });
    cluster->reboot_machine(kSecondMachine);
    cluster->restart_monitor(kSecondMachine);
  }
  cluster->network.drop_held_packets();
  cluster->network.partition_monitors(make_group({1, kSecondMachine}));
  cluster->restart_monitor(1, Damage::empty);
  cluster->scheduler.run_for(1s);
  cluster->retire_machine(kSecondMachine);
  cluster->network.heal_partitions();
  verify_cluster();
  EXPECT_EQ(cluster->checker.coverage.fenced_count, 0);
}

TEST_F(HistoryScenarioTest, MembersNameBothListsOfASeparateClusterThatDoesNotHearThem) {
  start_cluster();
  cluster->retire_machine(ids[1]);
  for (const MonitorId id : ids) cluster->network.set_link(id, ids[1], false);
  cluster->edit_configured_list(ids[1], make_group({ids[0], ids[1]}));
  cluster->start_foreign_monitor(ids[1], make_group({ids[0]}));
  cluster->scheduler.run_for(3s);
  put_keys(3);
  EXPECT_THAT(
      get_node(ids[0]).get_status().member_list_mismatch(),
      HasSubstr(fmt::format("list is [monitor.{}, monitor.{}], and that of monitor.{} is [monitor.0, ",
                            std::min(ids[0], ids[1]), std::max(ids[0], ids[1]), ids[0])));
  EXPECT_EQ(get_node(ids[0]).count_following_voters(), 4);
}

TEST_F(HistoryScenarioTest, SeparateClusterStopsPermanentlyAndTheMembersContinue) {
  start_cluster();
  cluster->retire_machine(ids[1]);
  cluster->edit_configured_list(ids[1], make_group({ids[1]}));
  cluster->start_foreign_monitor(ids[1]);
  wait_for_conflict(ids[1], fmt::format("forms a separate cluster [monitor.{}], but", ids[1]));
  EXPECT_THAT(get_node(ids[1]).get_status().wait_reason(), HasSubstr("votes in the cluster [monitor.0, "));
  put_keys(3);
  cluster->scheduler.run_for(1s);
  cluster->network.partition_monitors(make_group({ids[1]}));
  cluster->restart_monitor(ids[1]);
  EXPECT_TRUE(get_node(ids[1]).is_stopped());
  EXPECT_EQ(get_node(ids[0]).count_following_voters(), 4);
}

}  // namespace
}  // namespace seqlink::monitor_simulation
