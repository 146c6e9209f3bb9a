#include "unit/check/history_fixture.h"

namespace seqlink::check {
namespace {

class LivenessCheckTest : public HistoryFixture {
 protected:
  LivenessCheckTest() { connect_both(-1); }

  void record_state(std::uint32_t daemon, ConnectionState state, double at_s, double established_s) {
    recorders[daemon]->record_connection_change(1 - daemon,
                                                {state, get_time(at_s), get_time(established_s), 1});
  }
  void connect_both(double at_s) {
    for (const std::uint32_t daemon : {0, 1}) record_state(daemon, ConnectionState::connected, at_s, at_s);
  }
  void record_outage(double from_s, double to_s) {
    for (const std::uint32_t daemon : {0, 1}) record_state(daemon, ConnectionState::disconnected, from_s, -1);
    connect_both(to_s);
  }

  // One message from daemon 0 stays unconfirmed from `from_s` until just after `to_s`.
  void delay_confirmation(int from_s, int to_s) {
    HandleState* handle = recorders[0]->open_handle(1);
    deliver_counters(send_messages(0, handle, 1), {1});
    for (int at_s = from_s; at_s <= to_s; ++at_s) {
      ASSERT_TRUE(Recorder::has_unconfirmed_messages(handle));
      recorders[0]->record_confirmed(handle, {0}, get_time(at_s));
    }
    recorders[0]->record_confirmed(handle, {1}, get_time(to_s + 1));
    ASSERT_FALSE(Recorder::has_unconfirmed_messages(handle));
  }

  double get_recovery_ms() { return finish_and_report()["faults"][0]["recovery_ms"]; }
};

TEST_F(LivenessCheckTest, AcceptsConfirmationWithinFiveSeconds) {
  delay_confirmation(10, 14);
  expect_violations({});
}

TEST_F(LivenessCheckTest, DetectsStallOfAHealthyPair) {
  delay_confirmation(10, 16);
  expect_violations({{"stalled", 1}});
}

TEST_F(LivenessCheckTest, AcceptsStallWhileThePeerIsPaused) {
  add_fault("pause", 10, 30, {1});
  delay_confirmation(10, 42);
  expect_violations({});
}

TEST_F(LivenessCheckTest, DetectsStallThatOutlastsThePause) {
  add_fault("pause", 10, 10, {1});
  delay_confirmation(10, 26);
  expect_violations({{"stalled", 1}});
}

TEST_F(LivenessCheckTest, DetectsStallWhileAnotherDaemonIsPaused) {
  manifest.daemon_count = 3;
  start_daemon(2);
  add_fault("pause", 10, 30, {2});
  delay_confirmation(10, 40);
  expect_violations({{"stalled", 1}});
}

// Daemon 1 is the primary of client 0, and leaves its request unconfirmed from 10 s to 26 s.
class ReplicaWaitTest : public LivenessCheckTest {
 protected:
  ReplicaWaitTest() {
    manifest.daemon_count = 4;
    start_daemon(2);
    start_daemon(3);
    delay_confirmation(10, 26);
  }
};

TEST_F(ReplicaWaitTest, AcceptsStallWhileTheReplicaIsPaused) {
  add_fault("pause", 10, 16, {2});
  recorders[1]->record_replica_wait(0, 2, get_time(10), get_time(26));
  expect_violations({});
}

TEST_F(ReplicaWaitTest, DetectsStallBehindAHealthyReplica) {
  add_fault("pause", 10, 16, {3});
  recorders[1]->record_replica_wait(0, 2, get_time(10), get_time(26));
  expect_violations({{"stalled", 1}});
}

TEST_F(ReplicaWaitTest, DetectsStallThatOutlastsTheReplicasPause) {
  add_fault("pause", 10, 10, {2});
  recorders[1]->record_replica_wait(0, 2, get_time(10), get_time(26));
  expect_violations({{"stalled", 1}});
}

TEST_F(ReplicaWaitTest, DetectsStallThatOutlastsTheWait) {
  add_fault("pause", 10, 16, {2});
  recorders[1]->record_replica_wait(0, 2, get_time(10), get_time(20));
  expect_violations({{"stalled", 1}});
}

TEST_F(ReplicaWaitTest, DetectsStallWhileOnlyAnotherClientWaitsForTheReplica) {
  add_fault("pause", 10, 16, {2});
  recorders[1]->record_replica_wait(3, 2, get_time(10), get_time(26));
  expect_violations({{"stalled", 1}});
}

TEST_F(LivenessCheckTest, DetectsSlowReconnectOncePerSession) {
  record_outage(5, 16);
  expect_violations({{"slow_reconnect", 1}});
}

TEST_F(LivenessCheckTest, DetectsSessionThatNeverReconnects) {
  add_fault("drop_connections", 5, 0, {0});
  record_state(0, ConnectionState::disconnected, 5, -1);
  const Report report = finish_and_report();
  EXPECT_EQ(get_violations(report), (ViolationCounts{{"slow_reconnect", 1}}));
  EXPECT_EQ(report["faults"][0]["recovered"], false);
}

TEST_F(LivenessCheckTest, DetectsHandshakeThatNeverEnds) {
  recorders[0]->record_sample({.max_handshake_duration = to_duration(11)}, get_time(20));
  expect_violations({{"slow_reconnect", 1}});
}

TEST_F(LivenessCheckTest, AcceptsOutageAfterThePeerWasKilled) {
  kill_daemon(1);
  record_state(0, ConnectionState::disconnected, 0, -1);
  expect_violations({});
}

TEST_F(LivenessCheckTest, CountsReconnectAndRecoveryFromTheEndOfAPartition) {
  add_fault("partition", 5, 20, {0});
  record_outage(11, 25.75);
  const Report report = finish_and_report();
  EXPECT_EQ(get_exit_status(report), 0);
  EXPECT_NEAR(report["max_reconnect_ms"], 750, 0.01);
  EXPECT_NEAR(report["faults"][0]["recovery_ms"], 750, 0.01);
}

TEST_F(LivenessCheckTest, RecoveryWaitsForTheReplayOfBothSidesOnANewConnection) {
  add_fault("rebind", 5, 0, {0});
  recorders[0]->record_backlog_end(get_time(5.2));
  record_state(0, ConnectionState::connected, 5.1, 5.1);
  record_state(1, ConnectionState::replaying, 5.1, 5.1);
  record_state(1, ConnectionState::connected, 5.4, 5.1);
  record_outage(8, 9);  // Not caused by the fault.
  EXPECT_NEAR(get_recovery_ms(), 400, 0.01);
}

TEST_F(LivenessCheckTest, RecoveryWaitsUntilTheTargetIsUpInTheMap) {
  add_fault("mark_down", 5, 0, {0});
  recorders[0]->record_map_state(false, get_time(5.05));
  connect_both(5.1);
  recorders[0]->record_map_state(true, get_time(5.9));
  recorders[0]->record_backlog_end(get_time(5.2));
  recorders[1]->record_map_state(false, get_time(30));
  const Report report = finish_and_report();
  EXPECT_NEAR(report["faults"][0]["recovery_ms"], 900, 0.01);
  EXPECT_EQ(report["false_mark_downs"], 1);
}

TEST_F(LivenessCheckTest, RecoveryFromAMarkDownNeedsNoNewConnectionButWaitsForTheBacklog) {
  add_fault("mark_down", 5, 0, {0});
  recorders[0]->record_map_state(false, get_time(5.01));
  recorders[0]->record_map_state(true, get_time(5.03));
  recorders[0]->record_backlog_end(get_time(5.25));
  EXPECT_NEAR(get_recovery_ms(), 250, 0.01);
}

TEST_F(LivenessCheckTest, MarkDownWhoseBacklogNeverEndsIsNotRecovered) {
  add_fault("mark_down", 5, 0, {0});
  EXPECT_EQ(finish_and_report()["faults"][0]["recovered"], false);
}

TEST_F(LivenessCheckTest, DetectsASlowReopeningOnTheSameConnection) {
  recorders[0]->record_connection_change(1, {ConnectionState::disconnected, get_time(5), get_time(-1), 1});
  record_state(0, ConnectionState::connected, 16, -1);
  expect_violations({{"slow_reconnect", 1}});
}

TEST_F(LivenessCheckTest, ConnectionJustBeforeARebindCountsAsNewOnlyOnSeveralMachines) {
  add_fault("rebind", 5, 0, {0});
  connect_both(4.99);
  recorders[0]->record_backlog_end(get_time(5.1));
  EXPECT_EQ(finish_and_report()["faults"][0]["recovered"], false);
  manifest.host_index = 1;
  manifest.local_daemons = {};
  EXPECT_EQ(finish_and_report()["faults"][0]["recovered"], true);
}

class DetectionTest : public LivenessCheckTest {
 protected:
  DetectionTest() {
    manifest.daemon_count = 3;
    start_daemon(2);
    recorders[0]->record_connection_change(2, {ConnectionState::connected, get_time(-1), get_time(-1), 1});
    add_fault("pause", 5, 10, {0});
    recorders[1]->record_peer_down(0, get_time(1));  // Before the fault.
    recorders[1]->record_peer_down(0, get_time(5.2));
  }
};

TEST_F(DetectionTest, EndsWhenTheLastPeerSeesTheTargetDown) {
  recorders[2]->record_peer_down(0, get_time(5.3));
  EXPECT_NEAR(finish_and_report()["faults"][0]["detection_ms"], 300, 0.01);
}

TEST_F(DetectionTest, IsAbsentIfALivePeerNeverSeesTheTargetDown) {
  EXPECT_FALSE(finish_and_report()["faults"][0].contains("detection_ms"));
}

TEST_F(DetectionTest, IgnoresAPeerThatIsPausedItself) {
  add_fault("pause", 6, 10, {2});
  recorders[2]->record_peer_down(0, get_time(16));
  EXPECT_NEAR(finish_and_report()["faults"][0]["detection_ms"], 200, 0.01);
}

TEST_F(LivenessCheckTest, MarkDownJustBeforeItsFaultIsFalseOnlyOnOneMachine) {
  add_fault("mark_down", 5, 0, {0, 1});
  recorders[0]->record_map_state(false, get_time(4.99));
  recorders[1]->record_map_state(false, get_time(4.8));
  EXPECT_EQ(finish_and_report()["false_mark_downs"], 2);
  manifest.host_index = 1;
  manifest.local_daemons = {};
  EXPECT_EQ(finish_and_report()["false_mark_downs"], 1);
}

TEST_F(LivenessCheckTest, EffectJustBeforeALaterFaultBelongsToThatFaultOnSeveralMachines) {
  add_fault("mark_down", 5, 0, {0});
  add_fault("mark_down", 9, 0, {0});
  for (const double at_s : {5.0, 8.99}) {
    recorders[0]->record_map_state(false, get_time(at_s));
    connect_both(at_s + 0.1);
    recorders[0]->record_map_state(true, get_time(at_s + 0.5));
    recorders[0]->record_backlog_end(get_time(at_s + 0.5));
  }
  EXPECT_NEAR(get_recovery_ms(), 4490, 0.01);
  manifest.host_index = 1;
  manifest.local_daemons = {};
  EXPECT_NEAR(get_recovery_ms(), 500, 0.01);
  EXPECT_NEAR(finish_and_report()["faults"][1]["recovery_ms"], 490, 0.01);
}

TEST_F(LivenessCheckTest, ExternalFaultExcusesItsHostsOnly) {
  record_outage(5, 30);
  EXPECT_EQ(get_exit_status(finish_and_report()), 1);
  const std::string line = R"({"kind": "partition", "duration_s": 24, "hosts": [0], "start_unix_s": )" +
                           std::to_string(manifest.start_unix_s + 5) + "}";
  const Report report = finish_and_report(write_external_faults("\xEF\xBB\xBF" + line + "\r\n\r\n"));
  EXPECT_EQ(get_exit_status(report), 0);
  EXPECT_EQ(report["faults"][0]["targets"], 2);
  EXPECT_NEAR(report["faults"][0]["recovery_ms"], 1000, 0.01);
}

TEST_F(LivenessCheckTest, RejectsBadExternalFaultsWithLineAndKey) {
  finish_run();
  const std::map<std::string, std::string> errors_by_line = {
      {R"({"kind": "flood", "start_unix_s": 1, "hosts": [0]})", ":2: kind flood"},
      {R"({"kind": "pause", "start_unix_s": "now", "hosts": [0]})", ":2: key start_unix_s"},
      {R"({"kind": "pause", "start_unix_s": 1, "host": 0})", ":2: key host "},
      {R"({"kind": "pause", "start_unix_s": 1, "hosts": [9]})", ":2: hosts names 9"},
      {"{", "external.jsonl:2: "}};
  for (const auto& [line, expected_error] : errors_by_line) {
    const auto report = build_report({directory}, write_external_faults("\n" + line));
    ASSERT_FALSE(report) << line;
    EXPECT_THAT(report.error().message, testing::HasSubstr(expected_error));
  }
}

TEST_F(LivenessCheckTest, DetectsQueuesAboveTheirLimit) {
  recorders[0]->record_sample({.peak_send_queue_bytes = kQueueLimitBytes + 1}, get_time(1));
  recorders[1]->record_sample({.peak_inbox_bytes = kQueueLimitBytes + 1}, get_time(1));
  expect_violations({{"memory", 2}});
}

TEST_F(LivenessCheckTest, AcceptsQueuesAtTheirLimit) {
  recorders[0]->record_sample(
      {.peak_send_queue_bytes = kQueueLimitBytes, .peak_inbox_bytes = kQueueLimitBytes}, get_time(1));
  expect_violations({});
}

TEST_F(LivenessCheckTest, DetectsResidentMemoryAboveTheAllowance) {
  manifest.send_queue_limit_bytes = manifest.inbox_limit_bytes = 0;
  const std::string resident_bytes(std::size_t{130} << 20, 'x');
  EXPECT_NE(compute_payload_checksum(std::as_bytes(std::span(resident_bytes))), 0U);
  expect_violations({{"memory", 2}});
}

TEST_F(LivenessCheckTest, FullDiskExcusesNoStall) {
  add_fault("disk_full", 5, 30, {0, 1});
  delay_confirmation(10, 16);
  expect_violations({{"stalled", 1}});
}

TEST_F(LivenessCheckTest, CountsASessionAsConnectedOnlyIfBothEndsSawIt) {
  manifest.daemon_count = 3;
  start_daemon(2);
  const double last_start_s = to_unix_seconds(Clock::now()) - manifest.start_unix_s;
  recorders[2]->record_connection_change(0, {ConnectionState::connected, get_time(3), get_time(3), 1});
  record_outage(5, 6);
  const Report report = finish_and_report();
  EXPECT_EQ(report["connected_sessions"], 1);
  EXPECT_GE(report["first_connect_ms"], 1000 * (-1 - last_start_s) - 0.01);
  EXPECT_LT(report["first_connect_ms"], 1000 * 3600);
}

}  // namespace
}  // namespace seqlink::check
