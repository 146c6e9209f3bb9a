// Each fault kind hits its targets, has its visible effect, and breaks no promise.
#include "build_paths.h"
#include "check/history.h"
#include "integration/bench/bench_fixture.h"

namespace seqlink::test {
namespace {

constexpr int kSessionCount = 15;
constexpr int kPeerCount = 5;

// The parameter is the monitor count.
class DaemonFaultTest : public BenchTest, public testing::WithParamInterface<int> {
 protected:
  nlohmann::json run_fault(const std::string& fault, int expected_target_count = 1) {
    nlohmann::json report = run_for_report(prepare_command(3, GetParam(), fault));
    EXPECT_EQ(report.at("faults").at(0).at("targets"), expected_target_count);
    return report;
  }

  void expect_delayed_writes(const std::string& fault, int expected_target_count = 1) {
    const nlohmann::json report = run_fault(fault, expected_target_count);
    EXPECT_GT(report.at("traffic").at("writes").at("max_ms"), 500);
    EXPECT_EQ(report.at("session_resets"), 0);
  }
};

INSTANTIATE_TEST_SUITE_P(Monitors, DaemonFaultTest, testing::Values(0, 3), testing::PrintToStringParamName());

TEST_P(DaemonFaultTest, PauseDelaysWritesAndResetsNothing) {
  expect_delayed_writes(format_fault("pause", "daemons", 1.5));
}

TEST_P(DaemonFaultTest, SlowConsumerDelaysWritesAndResetsNothing) {
  expect_delayed_writes(format_fault("slow_consumer", "daemons", 1.5));
}

TEST_P(DaemonFaultTest, PartitionDelaysWritesAndResetsNothing) {
  expect_delayed_writes(format_fault("partition", "hosts", 1.5), 2);
}

TEST_P(DaemonFaultTest, OneWayPartitionDelaysWritesAndResetsNothing) {
  expect_delayed_writes(format_fault("partition", "daemons", 1.5) + "one_way = true");
}

TEST_P(DaemonFaultTest, KillLeavesOperationsToBeReset) {
  EXPECT_GT(run_fault(format_fault("kill", "daemons")).at("traffic").at("writes").at("reset"), 0);
}

TEST_P(DaemonFaultTest, RestartResetsEverySessionOfTheTarget) {
  EXPECT_GE(run_fault(format_fault("restart", "daemons", 0.2)).at("session_resets"), kPeerCount);
}

// The checker fails a run in which a target of this fault has no clean exit.
TEST_P(DaemonFaultTest, ShutdownEndsTheTargetCleanlyAndRestartsIt) {
  EXPECT_GE(run_fault(format_fault("shutdown", "daemons", 0.2)).at("session_resets"), kPeerCount);
}

TEST_F(BenchTest, BadPathWithoutAnAlternativeDelaysTheWritesOfEverySource) {
  const nlohmann::json report =
      run_for_report(prepare_command(3, 0, format_fault("bad_path", "hosts", 0.6) + "paths = 1"), true);
  EXPECT_GT(report.at("faults").at(0).at("surviving_worst_second_p99_ms").at("writes"), 300);
  EXPECT_EQ(report.at("session_resets"), 0);
}

TEST_F(BenchTest, UpgradeReplacesEachProcessOfThePreviousProgramsOnce) {
  for (const char* name : {"seqlink-load", "seqlink-monitor"}) {
    ASSERT_TRUE(write_file_atomically(
        get_path(name), fmt::format("#!/bin/sh\necho >>'{}'\nexec '{}/{}' \"$@\"\n", get_path("starts"),
                                    SEQLINK_BINARY_DIRECTORY, name)));
    std::filesystem::permissions(get_path(name), std::filesystem::perms::owner_all);
  }
  std::vector<std::string> command = prepare_command(10, 3);
  command.insert(command.end(), {"--upgrade-from", get_path("")});
  const nlohmann::json report = run_for_report(command);
  EXPECT_EQ(report.at("faults").size(), 6 + 3);
  for (const nlohmann::json& fault : report.at("faults")) EXPECT_EQ(fault.at("targets"), 1);
  // Each monitor also has an `init`.
  EXPECT_EQ(read_file(get_path("starts")).value().size(), 6 + 2 * 3);
}

TEST_F(BenchTest, FailoverCompletesEveryWriteAfterAKill) {
  const nlohmann::json report =
      run_for_report(prepare_command(3, 3, "failover = true\n" + format_fault("kill", "daemons")));
  EXPECT_EQ(report.at("faults").at(0).at("targets"), 1);
  EXPECT_EQ(report.at("traffic").at("writes").at("reset"), 0);
  EXPECT_EQ(report.at("traffic").at("writes").at("refused"), 0);
  EXPECT_EQ(report.at("faults").at(0).at("unresponsive_ms"), report.at("faults").at(0).at("detection_ms"));
}

// A write that is given up counts as refused. Without a verdict, a slow restart can exhaust a daemon's retry
// budget, which starts with 10 retries. One write uses at most two.
void expect_retries_after_reset(const nlohmann::json& traffic) {
  EXPECT_EQ(traffic.at("reset"), 0);
  EXPECT_TRUE(traffic.at("refused") == 0 || traffic.at("retried") >= 5) << traffic;
}

// The two streams' requests use separate channels.
constexpr std::string_view kClientWrites = R"(
  [[traffic]]
  name = "failing_over"
  pattern = "client_write"
  rate_per_daemon = 20
  sizes = [[4096, 1]]
  failover = true
  [[traffic]]
  name = "waiting"
  pattern = "client_write"
  rate_per_daemon = 20
  sizes = [[4096, 1]]
  channel = 3
)";

TEST_F(BenchTest, ClientWriteFailsOverFromAPausedReplicaAndIsUnhealthyWhileItWaits) {
  const nlohmann::json report = run_for_report(
      prepare_command(11, 3, std::string(kClientWrites) + format_fault("pause", "daemons", 10)));
  const nlohmann::json& fault = report.at("faults").at(0);
  EXPECT_LT(fault.at("surviving_max_ms").at("failing_over"),
            fault.at("unresponsive_ms").get<double>() + 2000);
  EXPECT_GT(fault.at("surviving_max_ms").at("waiting"), 9000);
  EXPECT_GT(report.at("traffic").at("failing_over").at("retried"), 0);
  EXPECT_EQ(report.at("traffic").at("waiting").at("retried"), 0);
  EXPECT_EQ(report.at("session_resets"), 0);
}

// Without monitors there is no verdict, so only hedges and quorums can end a write before the pause does.
TEST_F(BenchTest, HedgedAndQuorumWritesPassAPausedReplicaWithoutAVerdict) {
  const auto format_stream = [](std::string_view name, std::string_view pattern, std::string_view keys) {
    return fmt::format(
        "[[traffic]]\nname = '{}'\npattern = '{}'\nrate_per_daemon = 20\nsizes = [[4096, 1]]\n{}\n", name,
        pattern, keys);
  };
  const nlohmann::json report = run_for_report(prepare_command(
      7, 0,
      "failover = true\n" + format_stream("unhedged", "request_reply", "failover = true\nhedging = false") +
          format_stream("quorum", "replicate", "required = 1") +
          format_stream("client", "client_write", "failover = true\nchannel = 2") +
          format_fault("pause", "daemons", 6)));
  const nlohmann::json& traffic = report.at("traffic");
  const nlohmann::json& fault = report.at("faults").at(0);
  for (const char* name : {"writes", "quorum", "client"})
    EXPECT_LT(fault.at("surviving_max_ms").at(name), 4000) << name;
  EXPECT_GT(fault.at("surviving_max_ms").at("unhedged"), 4000);
  for (const char* name : {"writes", "client"}) EXPECT_GT(traffic.at(name).at("hedged_percent"), 0) << name;
  for (const char* name : {"unhedged", "quorum"}) EXPECT_EQ(traffic.at(name).at("retried"), 0) << name;
  int completed_count = 0;
  for (const nlohmann::json& stream : traffic) completed_count += stream.at("completed").get<int>();
  EXPECT_GE(report.at("checked_writes"), completed_count);
}

// The sender threads stamp their calls while a dispatch thread stamps spares for the same peers.
TEST_F(BenchTest, CallGroupsOfSeveralThreadsMeetBackpressureAndKeepTheirOrder) {
  const nlohmann::json report =
      run_for_report(prepare_command(2, 0, R"(
    [[traffic]]
    name = "closed_loop"
    pattern = "replicate"
    concurrency = 40
    sources = 2
    sizes = [[4096, 1], [262144, 1]]
    failover = true
    [application]
    sender_threads = 2
    dispatch_threads = 2
    send_queue_limit_mib = 4
    )" + format_fault("pause", "daemons", 0.5)),
                     /*allows_slow_operations=*/!std::string_view(SEQLINK_SANITIZERS).empty());
  EXPECT_GT(report.at("traffic").at("closed_loop").at("completed"), 0);
  EXPECT_GT(report.at("would_block_count"), 0);
}

TEST_F(BenchTest, ClientWriteFailsOverFromAKilledReplicaAndOtherwiseFails) {
  const nlohmann::json traffic =
      run_for_report(prepare_command(3, 3, std::string(kClientWrites) + format_fault("kill", "daemons")))
          .at("traffic");
  EXPECT_EQ(traffic.at("failing_over").at("reset"), 0);
  EXPECT_EQ(traffic.at("failing_over").at("refused"), 0);
  EXPECT_GT(traffic.at("waiting").at("reset"), 0);
}

TEST_F(BenchTest, ClientWriteFailsOverFromAReplicaWhoseSessionIsReset) {
  const nlohmann::json traffic =
      run_for_report(
          prepare_command(2, 0, std::string(kClientWrites) + format_fault("restart", "daemons", 0.5)))
          .at("traffic");
  expect_retries_after_reset(traffic.at("failing_over"));
  EXPECT_GT(traffic.at("waiting").at("reset"), 0);
}

TEST_F(BenchTest, SeveralDispatchThreadsKeepEveryPromiseThroughARestart) {
  const nlohmann::json report = run_for_report(prepare_command(2, 3, R"(
    [[traffic]]
    name = "closed_loop"
    pattern = "client_write"
    concurrency = 4
    sizes = [[4096, 1]]
    failover = true
    [application]
    dispatch_threads = 3
    )" + format_fault("restart", "daemons", 0.5)));
  EXPECT_GT(report.at("traffic").at("closed_loop").at("retried"), 0);
  EXPECT_EQ(report.at("traffic").at("closed_loop").at("reset"), 0);
}

TEST_F(BenchTest, PowerLossOfAZoneClosesNoConnectionUntilItsRestart) {
  std::vector<std::string> command =
      prepare_command(3, 3, format_fault("power_loss", "zones", 1.5), "\nzones = 3");
  command.insert(command.end(), {"--history", get_path("history")});
  const nlohmann::json report = run_for_report(command);
  EXPECT_EQ(report.at("faults").at(0).at("targets"), 3);
  EXPECT_EQ(report.at("faults").at(0).at("monitor_targets"), 1);
  EXPECT_GE(report.at("session_resets"), 2 * 4);
  const check::History history = check::load_history({get_path("history")}, std::nullopt).value();
  // The targets are killed before this time. The recorded end follows the removal of the packet filter.
  const std::int64_t planned_end_us = history.get_start_us() + 2'000'000;
  for (const auto& processes : history.daemons) {
    for (const check::EventRecord& event : processes.front().events) {
      EXPECT_FALSE(event.kind == check::EventKind::disconnected && event.time_us > history.get_start_us() &&
                   event.time_us < planned_end_us);
    }
  }
}

TEST_F(BenchTest, FaultWithTheLeaderHitsDaemonsAndOneMonitor) {
  const nlohmann::json fault =
      run_for_report(prepare_command(2, 3, format_fault("pause", "hosts", 1) + "with_leader = true"))
          .at("faults")
          .at(0);
  EXPECT_EQ(fault.at("targets"), 3);
  EXPECT_EQ(fault.at("monitor_targets"), 1);
}

TEST_F(BenchTest, PartitionBetweenTwoZonesBreaksOnlyTheConnectionsBetweenThem) {
  const nlohmann::json report = run_for_report(prepare_command(8, 0, R"(
    [[fault]]
    at_s = 0
    kind = "partition"
    target = "zones"
    count = 2
    between_targets = true
    duration_s = 7.5)",
                                                               "\nzones = 3"));
  EXPECT_GT(report.at("faults").at(0).at("surviving_max_ms").at("writes"), 6000);
  // 4 sessions cross the link, and 8 lead to the third zone.
  EXPECT_GE(report.at("handshakes"), kSessionCount + 4);
  EXPECT_LT(report.at("handshakes"), kSessionCount + 4 + 8);
  EXPECT_EQ(report.at("session_resets"), 0);
}

TEST_P(DaemonFaultTest, FailoverRepeatsTheWritesOfAResetSession) {
  const nlohmann::json report = run_fault("failover = true\n" + format_fault("restart", "daemons", 0.2));
  EXPECT_GE(report.at("session_resets"), kPeerCount);
  expect_retries_after_reset(report.at("traffic").at("writes"));
}

TEST_P(DaemonFaultTest, WipeResetsEverySessionOfTheTarget) {
  EXPECT_GE(run_fault(format_fault("wipe", "daemons", 0.2)).at("session_resets"), kPeerCount);
}

TEST_P(DaemonFaultTest, RollbackResetsEverySessionOfTheTarget) {
  EXPECT_GE(run_fault(format_fault("rollback", "daemons", 0.2)).at("session_resets"), kPeerCount);
}

TEST_P(DaemonFaultTest, MarkDownResetsNothing) {
  const nlohmann::json report = run_fault(format_fault("mark_down", "daemons"));
  EXPECT_EQ(report.at("faults").at(0).at("recovered"), true);
  EXPECT_EQ(report.at("session_resets"), 0);
}

TEST_P(DaemonFaultTest, RebindResetReplacesConnectionsAndClosesSessions) {
  const nlohmann::json report = run_fault(format_fault("rebind_reset", "daemons"));
  EXPECT_GE(report.at("handshakes"), kSessionCount + kPeerCount);
  EXPECT_EQ(report.at("session_resets"), 2 * kPeerCount);
}

TEST_P(DaemonFaultTest, RebindReplacesConnectionsAndResetsNothing) {
  const nlohmann::json report = run_fault(format_fault("rebind", "daemons"));
  EXPECT_GE(report.at("handshakes"), kSessionCount + kPeerCount);
  EXPECT_EQ(report.at("session_resets"), 0);
}

TEST_P(DaemonFaultTest, MarkDownResetClosesEachSessionFromOneSide) {
  const nlohmann::json resets =
      run_fault(format_fault("mark_down_reset", "daemons")).at("session_resets_by_reason");
  EXPECT_EQ(resets.at("local_close"), kPeerCount);
  EXPECT_EQ(resets.at("peer_closed"), kPeerCount);
}

TEST_P(DaemonFaultTest, DropConnectionsReplacesConnectionsAndResetsNothing) {
  const nlohmann::json report = run_fault(format_fault("drop_connections", "daemons"));
  EXPECT_GE(report.at("handshakes"), kSessionCount + kPeerCount);
  EXPECT_EQ(report.at("session_resets"), 0);
}

// The daemons keep 1,200 writes in flight, so their latency is 1,200 divided by the throughput. Under a
// sanitizer on a slow CPU, every write can take over 5 s. There, a slow write is an error only if it also
// exceeds five times the median.
TEST_F(BenchTest, OverloadedClientWritesMeetBackpressureAndSurviveFaults) {
  const bool allows_slow_operations = !std::string_view(SEQLINK_SANITIZERS).empty();
  const std::vector<std::string> command = prepare_command(3, 0,
                                                           R"(
    [[traffic]]
    name = "client_writes"
    pattern = "client_write"
    concurrency = 200
    sizes = [[4096, 1], [131072, 1]]
    [application]
    send_queue_limit_mib = 4
    inbox_limit_mib = 4
    )" + format_fault("drop_connections", "daemons") + format_fault("mark_down_reset", "daemons", 0, 1) +
                                                               format_fault("restart", "daemons", 0.2, 2));
  const nlohmann::json report = run_for_report(command, allows_slow_operations);
  const nlohmann::json& client_writes = report.at("traffic").at("client_writes");
  EXPECT_GT(client_writes.at("completed"), 0);
  EXPECT_GT(report.at("would_block_count"), 0);
  if (report.at("violations").at("slow_operation") != 0) {
    const double limit_ms = 5 * client_writes.at("p50_ms").get<double>();
    EXPECT_LT(client_writes.at("healthy_max_ms"), limit_ms) << report.dump(1);
    // The maximum of this open-loop stream includes the nominal latency of refused writes.
    EXPECT_LT(report.at("traffic").at("writes").at("admitted_p99_ms"), limit_ms) << report.dump(1);
  }
}

constexpr std::string_view kMonitorTraffic =
    "[monitor_traffic]\npreload_mib = 1\nwrites_per_s = 50\nreads_per_s = 50\nkeys = 10\n";

struct MonitorFault {
  std::string kind;
  std::string target;
  double duration_s = 0;

  friend std::ostream& operator<<(std::ostream& stream, const MonitorFault& fault) {
    return stream << fault.kind << "_" << fault.target;
  }
};

class MonitorFaultTest : public BenchTest, public testing::WithParamInterface<MonitorFault> {};

INSTANTIATE_TEST_SUITE_P(Kinds, MonitorFaultTest,
                         testing::Values(MonitorFault{"kill", "leader"}, MonitorFault{"pause", "leader", 2},
                                         MonitorFault{"partition", "leader", 2},
                                         MonitorFault{"drop_connections", "leader"},
                                         MonitorFault{"restart", "monitors", 0.2},
                                         MonitorFault{"wipe", "monitors", 0.2},
                                         MonitorFault{"rollback", "monitors", 0.2}),
                         testing::PrintToStringParamName());

TEST_P(MonitorFaultTest, HitsOneMonitorAndKeepsTheStoreLinearizable) {
  const MonitorFault& fault = GetParam();
  const nlohmann::json report = run_for_report(prepare_command(
      4, 3, std::string(kMonitorTraffic) + format_fault(fault.kind, fault.target, fault.duration_s)));
  EXPECT_EQ(report.at("faults").at(0).at("targets"), 1);
  EXPECT_GT(report.at("monitor").at("commits"), 0);
}

TEST_F(BenchTest, MonitorThatIsWipedAtOnceSyncsIfNoLogCanHoldThePreload) {
  const nlohmann::json report = run_for_report(prepare_command(1, 3, R"(
    [monitor_traffic]
    preload_mib = 4
    retained_log_mib = 1
    max_retained_log_mib = 2
    )" + format_fault("wipe", "leader", 0, 0)));
  EXPECT_GE(report.at("monitor").at("syncs"), 1);
}

TEST_F(BenchTest, FaultWithoutCandidatesReportsNoTargets) {
  EXPECT_EQ(
      run_for_report(prepare_command(1, 0, format_fault("kill", "leader"))).at("faults").at(0).at("targets"),
      0);
  EXPECT_EQ(run_for_report(prepare_command(1, 3, format_fault("kill", "sync_provider")))
                .at("faults")
                .at(0)
                .at("targets"),
            0);
}

}  // namespace
}  // namespace seqlink::test
