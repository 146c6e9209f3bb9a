#include "unit/check/history_fixture.h"

namespace seqlink::check {
namespace {

// Four daemons, each connected to the others.
class VerdictTest : public HistoryFixture {
 protected:
  VerdictTest() {
    manifest.daemon_count = 4;
    start_daemon(2);
    start_daemon(3);
    for (const auto& [daemon, recorder] : recorders) {
      for (std::uint32_t peer = 0; peer < manifest.daemon_count; ++peer) {
        if (peer != daemon) record_state(daemon, peer, ConnectionState::connected, -1);
      }
    }
  }

  void record_state(std::uint32_t daemon, std::uint32_t peer, ConnectionState state, double at_s) {
    recorders[daemon]->record_connection_change(peer, {state, get_time(at_s), get_time(at_s), 1});
  }

  void record_verdict(std::uint32_t subject, std::initializer_list<std::uint32_t> observers, double from_s,
                      double to_s) {
    for (const std::uint32_t observer : observers) {
      recorders[observer]->record_peer_unresponsive(subject, get_time(from_s));
      recorders[observer]->record_peer_responsive(subject, get_time(to_s));
    }
  }
};

TEST_F(VerdictTest, UnresponsiveTimeEndsWithTheLastPeersVerdictAndIsIndependentOfTheMarkDown) {
  add_fault("pause", 5, 10, {0});
  record_verdict(0, {1, 2}, 5.1, 15);
  record_verdict(0, {3}, 5.25, 15);
  for (const std::uint32_t observer : {1, 2, 3}) recorders[observer]->record_peer_down(0, get_time(10.5));
  const Report report = finish_and_report();
  EXPECT_NEAR(report["faults"][0]["unresponsive_ms"], 250, 0.01);
  EXPECT_NEAR(report["faults"][0]["detection_ms"], 5500, 0.01);
  EXPECT_EQ(report["faults"][0]["unresponsive_targets"], 1);
  EXPECT_EQ(report["false_unresponsive"], 0);
}

TEST_F(VerdictTest, UnresponsiveTimeIsAbsentIfALivePeerHasOnlyAVerdictThatEndedBeforeTheFault) {
  add_fault("pause", 5, 10, {0});
  record_verdict(0, {1, 2}, 5.1, 15);
  record_verdict(0, {3}, 2, 3);
  const Report report = finish_and_report();
  EXPECT_FALSE(report["faults"][0].contains("unresponsive_ms"));
  EXPECT_EQ(report["false_unresponsive"], 1);
}

TEST_F(VerdictTest, UnresponsiveTimeIsAbsentIfOneTargetGetsNoVerdict) {
  add_fault("pause", 5, 10, {0, 1});
  record_verdict(0, {2, 3}, 5.1, 15);
  EXPECT_FALSE(finish_and_report()["faults"][0].contains("unresponsive_ms"));
}

TEST_F(VerdictTest, VerdictThatPrecedesTheFaultTakesNoTimeAndIsFalse) {
  add_fault("pause", 5, 10, {0});
  record_verdict(0, {1, 2, 3}, 4, 15);
  const Report report = finish_and_report();
  EXPECT_EQ(report["faults"][0]["unresponsive_ms"], 0);
  EXPECT_EQ(report["false_unresponsive"], 1);
}

TEST_F(VerdictTest, FalseVerdictCountsOnceHoweverManyPeersGetIt) {
  add_fault("pause", 5, 10, {3});
  record_verdict(0, {1, 2}, 6, 7);
  record_verdict(0, {1, 2, 3}, 30, 31);
  record_verdict(1, {2}, -0.5, 1);
  const Report report = finish_and_report();
  EXPECT_EQ(report["false_unresponsive"], 3);
  EXPECT_EQ(report["false_mark_downs"], 0);
}

TEST_F(VerdictTest, AfterTheRecoveryOnlyAPeersFirstVerdictIsExplained) {
  add_fault("pause", 5, 1, {0, 1});
  record_verdict(0, {2}, 7, 8);
  record_verdict(1, {2}, 5.5, 6);
  record_verdict(1, {2}, 7, 8);
  EXPECT_EQ(finish_and_report()["false_unresponsive"], 1);
}

TEST_F(VerdictTest, FirstVerdictOverTenSecondsAfterTheFaultIsFalse) {
  add_fault("pause", 5, 1, {0});
  record_verdict(0, {2}, 16.1, 17);
  EXPECT_EQ(finish_and_report()["false_unresponsive"], 1);
}

TEST_F(VerdictTest, FirstStateOfAPeerIsNoFalseVerdict) {
  recorders[1]->record_peer_unresponsive(0, get_time(-2), /*is_first_state=*/true);
  recorders[1]->record_peer_responsive(0, get_time(-1));
  EXPECT_EQ(finish_and_report()["false_unresponsive"], 0);
}

TEST_F(VerdictTest, SlowFaultExplainsAVerdictButNoMarkDownOrOutage) {
  add_fault("slow", 5, 20, {0});
  record_verdict(0, {1, 2, 3}, 6.5, 25);
  recorders[0]->record_map_state(false, get_time(12));
  recorders[0]->record_map_state(true, get_time(13));
  record_state(1, 0, ConnectionState::disconnected, 6);
  record_state(1, 0, ConnectionState::connected, 17);
  const Report report = finish_and_report();
  EXPECT_NEAR(report["faults"][0]["unresponsive_ms"], 1500, 0.01);
  EXPECT_EQ(report["false_unresponsive"], 0);
  EXPECT_EQ(report["false_mark_downs"], 1);
  EXPECT_EQ(get_violations(report), (ViolationCounts{{"slow_reconnect", 1}}));
}

TEST_F(VerdictTest, LatencyAfterTheVerdictCoversTheRestOfTheFault) {
  add_fault("slow", 5, 10.02, {0});
  record_verdict(0, {1, 2, 3}, 6.5, 15);
  for (const auto& [second, latency_ms] : {std::pair(6, 40), {7, 2}, {14, 3}, {15, 20}}) {
    recorders[1]->record_operation({.source = 1,
                                    .scheduled_time = to_duration(second),
                                    .latency = std::chrono::milliseconds(latency_ms)});
  }
  const Report fault = finish_and_report()["faults"][0];
  EXPECT_EQ(fault["surviving_worst_second_p99_ms"]["writes"], 40);
  EXPECT_EQ(fault["surviving_after_verdict_p99_ms"]["writes"], 3);
  EXPECT_EQ(fault["surviving_p99_ms_by_second"]["writes"].dump(), "[[6,40.0],[7,2.0],[14,3.0],[15,20.0]]");
}

// Daemon 0 pauses from second 5 to 45, and the last peer has the verdict at second 8.
class FailoverLatencyTest : public VerdictTest {
 protected:
  FailoverLatencyTest() {
    manifest.spare_peer_counts = {2};
    add_fault("pause", 5, 40, {0});
    record_verdict(0, {1, 2, 3}, 8, 45);
  }

  void record_write(double scheduled_s, double latency_s, std::uint32_t source = 1) {
    recorders[source]->record_operation({.source = source,
                                         .scheduled_time = to_duration(scheduled_s),
                                         .latency = to_duration(latency_s),
                                         .is_healthy = false});
  }
};

TEST_F(FailoverLatencyTest, WriteThatEndsOverFiveSecondsAfterTheVerdictIsAViolation) {
  record_write(5, 7.9);
  record_write(5, 8.5);
  record_write(20.9, 4.9);
  record_write(20, 6.5);
  record_write(5, 40, /*source=*/0);
  expect_violations({{"slow_operation", 2}});
}

TEST_F(FailoverLatencyTest, LaterFaultExcusesAWriteUntilItsOwnVerdict) {
  add_fault("pause", 12, 30, {3});
  record_verdict(3, {1, 2}, 15, 42);
  record_write(5, 14.9);
  record_write(5, 16);
  expect_violations({{"slow_operation", 1}});
}

TEST_F(FailoverLatencyTest, WriteWithoutASparePeerMayWaitForTheTarget) {
  manifest.spare_peer_counts = {0};
  record_write(5, 40);
  EXPECT_EQ(get_violations(finish_and_report()), ViolationCounts());
}

TEST_F(VerdictTest, AfterTheLossOfALinkTheSideWithoutVerdictsSurvives) {
  add_fault("partition", 5, 20, {0, 1, 2}, /*first_side=*/{0, 1});
  for (const std::uint32_t subject : {0, 1}) record_verdict(subject, {2, 3}, 12, 25);
  for (const auto& [source, latency_s] : {std::pair(0U, 20), {2, 7}, {3, 1}})
    recorders[source]->record_operation({.source = source,
                                         .scheduled_time = to_duration(5),
                                         .latency = to_duration(latency_s),
                                         .is_healthy = false});
  const Report fault = finish_and_report()["faults"][0];
  EXPECT_NEAR(fault["unresponsive_ms"], 7000, 0.01);
  EXPECT_EQ(fault["unresponsive_targets"], 2);
  EXPECT_EQ(fault["surviving_max_ms"]["writes"], 7000);
}

TEST_F(VerdictTest, LossOfALinkExcusesOnlyTheOutagesAcrossIt) {
  add_fault("partition", 5, 20, {0, 1, 2}, /*first_side=*/{0, 1});
  for (const std::uint32_t peer : {1, 2, 3}) {
    record_state(0, peer, ConnectionState::disconnected, 6);
    record_state(0, peer, ConnectionState::connected, 26);
  }
  expect_violations({{"slow_reconnect", 2}});
}

}  // namespace
}  // namespace seqlink::check
