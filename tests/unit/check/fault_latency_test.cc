#include "unit/check/history_fixture.h"

namespace seqlink::check {
namespace {

using testing::HasSubstr;

class FaultLatencyTest : public HistoryFixture {
 protected:
  FaultLatencyTest() {
    manifest.daemon_count = 3;
    start_daemon(2);
  }

  void record_operations(int count, std::uint32_t source, double scheduled_s, int latency_ms,
                         FinishedOperation operation = {}) {
    operation.source = source;
    operation.scheduled_time = to_duration(scheduled_s);
    operation.latency = std::chrono::milliseconds(latency_ms);
    operation.is_healthy = false;
    for (int index = 0; index < count; ++index) recorders[source]->record_operation(operation);
  }
};

TEST_F(FaultLatencyTest, CountsEveryOperationOfASurvivingSourceAlsoAfterPacking) {
  add_fault("pause", 5, 2.5, {0});
  record_operations(1000, 0, 5.1, 2400);
  record_operations(1000, 1, 5.1, 1);
  record_operations(20, 2, 5.1, 128, {.is_retried = true});
  record_operations(1000, 2, 6.5, 1);
  record_operations(1, 1, 6.5, 900, {.is_retried = true});
  record_operations(100, 1, 3.5, 4000);
  record_operations(100, 1, 8.5, 4000);
  const Report report = finish_and_report();
  EXPECT_EQ(report["faults"][0]["worst_second_p99_ms"]["writes"], 2400);
  EXPECT_EQ(report["faults"][0]["surviving_worst_second_p99_ms"]["writes"], 128);
  EXPECT_EQ(report["faults"][0]["surviving_max_ms"]["writes"], 900);
  EXPECT_EQ(report["retried_operations"], 21);
  EXPECT_THAT(format_report_table(report), testing::ContainsRegex("pause at 5 s +writes +128 +900 +0 +0"));
  EXPECT_THAT(format_report_html(report),
              HasSubstr("<td>pause at 5 s</td><td>writes</td><td>128</td><td>900</td>"));
  ASSERT_TRUE(pack_history(directory));
  EXPECT_EQ(build_report({directory}).value(), report);
}

TEST_F(FaultLatencyTest, CountsSurvivingOperationsOverEachLimitAndFindsTheWorstSource) {
  add_fault("pause", 5, 2, {0});
  record_operations(50, 0, 5, 2000);
  record_operations(1000, 1, 5, 2);
  record_operations(1, 1, 5, 0, {.outcome = OperationOutcome::refused});
  record_operations(1, 1, 6, 1001);
  record_operations(5, 2, 5, 96);
  record_operations(3, 2, 6, 101);
  record_operations(9, 2, 20, 3000);
  const Report fault = finish_and_report()["faults"][0];
  EXPECT_EQ(fault["surviving_over_100_ms"]["writes"], 5);
  EXPECT_EQ(fault["surviving_over_1_s"]["writes"], 2);
  EXPECT_EQ(fault["surviving_worst_source"]["writes"], 2);
  EXPECT_EQ(fault["surviving_worst_source_p99_ms"]["writes"], 101);
}

TEST_F(FaultLatencyTest, RefusedOperationCountsAsSixtySeconds) {
  add_fault("pause", 5, 2, {0});
  record_operations(98, 1, 6, 1);
  record_operations(2, 1, 6, 0, {.outcome = OperationOutcome::refused});
  record_operations(50, 0, 6, 0, {.outcome = OperationOutcome::refused});
  const Report fault = finish_and_report()["faults"][0];
  EXPECT_EQ(fault["surviving_worst_second_p99_ms"]["writes"], 60000);
  EXPECT_EQ(fault["surviving_max_ms"]["writes"], 60000);
  EXPECT_EQ(fault["surviving_refused"]["writes"], 2);
}

TEST_F(FaultLatencyTest, MaximumIncludesAnOperationInFlightAtTheStart) {
  add_fault("pause", 5, 2, {0});
  record_operations(1, 1, 4.999, 2001);
  record_operations(1, 1, 7, 1);
  EXPECT_EQ(finish_and_report()["faults"][0]["surviving_max_ms"]["writes"], 2001);
}

TEST_F(FaultLatencyTest, MaximumLeavesThePrecedingSecondToAnEarlierFault) {
  add_fault("pause", 4, 0.9, {0});
  add_fault("pause", 5, 2, {2});
  record_operations(1, 1, 4, 900);
  record_operations(1, 1, 5, 1);
  const Report faults = finish_and_report()["faults"];
  EXPECT_EQ(faults[0]["surviving_max_ms"]["writes"], 900);
  EXPECT_EQ(faults[1]["surviving_max_ms"]["writes"], 1);
}

TEST_F(FaultLatencyTest, StreamWithoutASurvivingSourceHasNoFigure) {
  add_fault("pause", 5, 2, {0});
  record_operations(10, 0, 5, 2000);
  const Report fault = finish_and_report()["faults"][0];
  EXPECT_TRUE(fault["surviving_worst_second_p99_ms"]["writes"].is_null());
  EXPECT_TRUE(fault["surviving_max_ms"]["writes"].is_null());
  EXPECT_TRUE(fault["surviving_over_100_ms"]["writes"].is_null());
}

TEST_F(FaultLatencyTest, TargetOfAnotherFaultIsLeftOutOnlyWhileThatFaultStopsIt) {
  add_fault("partition", 5, 20, {0});
  add_fault("pause", 10, 3, {1});
  add_fault("mark_down", 10, 0, {2});
  record_operations(10, 1, 10, 3000);
  record_operations(10, 2, 10, 64);
  record_operations(1000, 1, 20, 1);
  record_operations(1, 1, 20, 500);
  const Report fault = finish_and_report()["faults"][0];
  EXPECT_EQ(fault["surviving_worst_second_p99_ms"]["writes"], 64);
  EXPECT_EQ(fault["surviving_max_ms"]["writes"], 500);
}

TEST_F(FaultLatencyTest, TargetOfAPathFaultSurvives) {
  add_fault("bad_path", 5, 2, {0});
  record_operations(10, 0, 5, 2000);
  EXPECT_EQ(finish_and_report()["faults"][0]["surviving_max_ms"]["writes"], 2000);
}

TEST_F(FaultLatencyTest, KillLastsUntilItsVerdict) {
  recorders[0]->record_connection_change(1, {ConnectionState::connected, get_time(-1), get_time(-1), 1});
  recorders.erase(0);
  add_fault("kill", 5, 0, {0});
  recorders[1]->record_peer_unresponsive(0, get_time(8.2));
  record_operations(3, 1, 8.1, 0, {.outcome = OperationOutcome::refused});
  EXPECT_EQ(finish_and_report()["faults"][0]["surviving_refused"]["writes"], 3);
}

TEST_F(FaultLatencyTest, SummaryNamesTheFaultsOfAHighP99AndOfResets) {
  add_fault("slow", 2, 0.5, {0});
  add_fault("partition", 5, 0.5, {0});
  add_fault("pause", 7, 1.5, {0});
  record_operations(100, 1, 2.2, 8);
  record_operations(30, 1, 5.2, 100, {.outcome = OperationOutcome::reset});
  record_operations(100, 1, 7.2, 1500);
  record_operations(1000, 1, 20, 2);
  record_operations(1, 1, 20, 2, {.outcome = OperationOutcome::reset});
  const std::string table = format_report_table(finish_and_report());
  EXPECT_THAT(
      table,
      HasSubstr("writes: the p99 of 1,500 ms comes from the pause at 7 s; without a fault it is 2 ms\n"));
  EXPECT_THAT(
      table,
      HasSubstr("writes: 30 operations were reset during the partition at 5 s, and 1 without a fault\n"));
}

}  // namespace
}  // namespace seqlink::check
