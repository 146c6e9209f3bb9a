#include <fmt/core.h>

#include "build_paths.h"
#include "unit/check/history_fixture.h"

namespace seqlink::check {
namespace {

using testing::HasSubstr;
using testing::Not;

class ReportTest : public HistoryFixture {
 protected:
  void record_operations(int count, double scheduled_s, double latency_ms,
                         OperationOutcome outcome = OperationOutcome::completed, bool is_healthy = true) {
    for (int index = 0; index < count; ++index) {
      recorders[index % 2]->record_operation({.scheduled_time = to_duration(scheduled_s),
                                              .latency = to_duration(latency_ms / 1000),
                                              .outcome = outcome,
                                              .is_healthy = is_healthy});
    }
  }
};

TEST_F(ReportTest, PercentilesAreAtMostOneBucketAboveTheTrueValue) {
  for (int latency_ms = 1; latency_ms <= 1000; ++latency_ms) record_operations(2, 3, latency_ms);
  const Report traffic = finish_and_report()["traffic"]["writes"];
  EXPECT_EQ(traffic["completed"], 2000);
  for (const auto& [key, expected_ms] : {std::pair("p50_ms", 500.0), {"p99_ms", 990}, {"p999_ms", 999}}) {
    EXPECT_GE(traffic[key], expected_ms) << key;
    EXPECT_LE(traffic[key], expected_ms * 1.032) << key;
  }
  EXPECT_EQ(traffic["max_ms"], 1000);
}

TEST_F(ReportTest, SeparatesTheWorstSecondAndHealthyOperations) {
  record_operations(100, -0.5, 9000);  // In the warm-up.
  record_operations(10000, 1.5, 1);
  record_operations(90, 2.5, 1);
  record_operations(10, 2.5, 400, OperationOutcome::reset, false);
  const Report traffic = finish_and_report()["traffic"]["writes"];
  EXPECT_EQ(traffic["p99_ms"], 1);
  EXPECT_EQ(traffic["worst_second_p99_ms"], 400);
  EXPECT_EQ(traffic["max_ms"], 400);
  EXPECT_EQ(traffic["healthy_max_ms"], 1);
  EXPECT_EQ(traffic["reset"], 10);
}

TEST_F(ReportTest, HealthyOperationThatTakesOverFiveSecondsIsAViolation) {
  record_operations(100, 1, 4900);
  record_operations(3, 2, 5200);
  record_operations(2, 2, 59'000);
  record_operations(100, 2, 0, OperationOutcome::refused);
  record_operations(100, 3, 20'000, OperationOutcome::completed, false);
  EXPECT_EQ(get_violations(finish_and_report()), (ViolationCounts{{"slow_operation", 5}}));
}

TEST_F(ReportTest, ExternalFaultExcusesOnlyTheOperationsThatItCanHaveDelayed) {
  const auto faults_file = write_external_faults(
      fmt::format(R"({{"kind": "pause", "start_unix_s": {}, "duration_s": 10, "hosts": [0]}})",
                  manifest.start_unix_s + 20.5));
  record_operations(1, 10, 20'000);
  record_operations(100, 19, 12'000);
  record_operations(100, 22, 9000);
  record_operations(2, 45, 6000);
  EXPECT_EQ(get_violations(finish_and_report(faults_file)), (ViolationCounts{{"slow_operation", 3}}));
}

TEST_F(ReportTest, SeparatesQuietSecondsFromThoseOfEachFault) {
  add_fault("pause", 5, 1.5, {0});
  record_operations(100, 4.5, 1);
  record_operations(100, 5.5, 30);
  record_operations(100, 6.2, 40);
  record_operations(1, 6.2, 0, OperationOutcome::refused);
  record_operations(100, 7.5, 2);
  const Report report = finish_and_report();
  EXPECT_EQ(report["traffic"]["writes"]["quiet_p99_ms"], 2);
  EXPECT_EQ(report["traffic"]["writes"]["quiet_refused"], 0);
  EXPECT_EQ(report["faults"][0]["worst_second_p99_ms"]["writes"], 40);
}

// Bug 929.
TEST_F(ReportTest, SecondsInWhichATargetCatchesUpBelongToItsFault) {
  const auto record_second = [&](double second, double target_latency_ms, double other_latency_ms) {
    for (const std::uint32_t source : {0, 1}) {
      const double latency_ms = source == 0 ? target_latency_ms : other_latency_ms;
      recorders[source]->record_operation({.source = source,
                                           .scheduled_time = to_duration(second),
                                           .latency = to_duration(latency_ms / 1000)});
    }
  };
  add_fault("pause", 5, 1.5, {0});
  record_second(7, 1300, 30);
  record_second(8, 600, 1);
  record_second(9, 200, 150);  // The delay is no longer the target's own.
  record_second(10, 300, 1);
  const Report report = finish_and_report();
  EXPECT_EQ(report["faults"][0]["backlog_s"], 2);
  EXPECT_EQ(report["faults"][0]["worst_second_p99_ms"]["writes"], 1300);
  EXPECT_EQ(report["faults"][0]["surviving_worst_second_p99_ms"]["writes"], 30);
  EXPECT_EQ(report["traffic"]["writes"]["quiet_p99_ms"], 300);
}

TEST_F(ReportTest, PageNamesDateVersionSeedAndTheUntestedPromise) {
  manifest.seed = 4711;
  manifest.start_unix_s = 1'800'000'000;
  const std::string html = format_report_html(finish_and_report());
  EXPECT_THAT(html, HasSubstr("seed 4711; seqlink " + std::string(kVersion) + ", 2027-01-15T08:00:00Z"));
  EXPECT_THAT(html, HasSubstr("P5 was not tested"));
}

TEST(ReleasedHistoryTest, HistoryOfFormat1GivesTheFiguresThatItsReleaseReported) {
  const std::filesystem::path directory = SEQLINK_SOURCE_DIRECTORY "/tests/unit/check/history-0.1.0";
  Report expected = Report::parse(read_file(directory / "report.json").value());
  expected["violations"]["undrained"] = 0;  // That release counted them as lost.
  for (const char* key : {"slow_operation", "missing_replica", "call_result"})
    expected["violations"][key] = 0;  // It had no such checks.
  const Report report = build_report({directory}).value();
  EXPECT_EQ(report["version"], "0.1.0");
  for (const char* key : {"checked_messages", "violations", "errors", "handshakes", "monitor"})
    EXPECT_EQ(nlohmann::json(report[key]), nlohmann::json(expected[key])) << key;
  EXPECT_EQ(report["faults"][0]["recovery_ms"], expected["faults"][0]["recovery_ms"]);
}

TEST(ReleasedHistoryTest, HistoryOfFormat2GivesEveryFigureThatItsReleaseReported) {
  const std::filesystem::path directory = SEQLINK_SOURCE_DIRECTORY "/tests/unit/check/history-0.4.0";
  const Report expected = Report::parse(read_file(directory / "report.json").value()).flatten();
  const Report report = build_report({directory}).value();
  const Report figures = report.flatten();
  for (const auto& figure : expected.items())
    EXPECT_EQ(figures.at(figure.key()), figure.value()) << figure.key();
  // Its verdict was `down`, and its pack names neither sources nor retries.
  EXPECT_EQ(report["faults"][0].at("unresponsive_ms"), report["faults"][0].at("detection_ms"));
  EXPECT_TRUE(report["faults"][0]["surviving_max_ms"]["writes"].is_null());
  EXPECT_TRUE(report["retried_operations"].is_null());
}

TEST(ReleasedHistoryTest, HistoryOfThePreviousReleaseGivesEveryFigureThatItReported) {
  const std::filesystem::path directory = SEQLINK_SOURCE_DIRECTORY "/tests/unit/check/history-0.5.1";
  const Report expected = Report::parse(read_file(directory / "report.json").value()).flatten();
  const Report figures = build_report({directory}).value().flatten();
  for (const auto& figure : expected.items())
    EXPECT_EQ(figures.at(figure.key()), figure.value()) << figure.key();
}

TEST_F(ReportTest, CountsHealthyOperationsOverOneSecondWithoutFailingTheRun) {
  record_operations(7, 0, 960);
  record_operations(3, 0, 1001);
  record_operations(2, 0, 1, OperationOutcome::refused);
  recorders[0]->record_operation({.latency = std::chrono::seconds(2), .is_healthy = false});
  const Report report = finish_and_report();
  EXPECT_EQ(report["traffic"]["writes"]["healthy_over_1_s"], 3);
  EXPECT_EQ(report["traffic"]["writes"]["healthy_refused"], 2);
  EXPECT_EQ(report["healthy_operations_over_1_s"], 3);
  EXPECT_EQ(get_violations(report), ViolationCounts{});
  EXPECT_THAT(format_report_table(report), HasSubstr("3 operations between healthy daemons missed P3's 1 s"));
}

TEST_F(ReportTest, CountsARefusedOperationAsSixtySeconds) {
  record_operations(98, 0, 1);
  record_operations(2, 0, 1, OperationOutcome::refused);
  const Report traffic = finish_and_report()["traffic"]["writes"];
  EXPECT_EQ(traffic["completed"], 98);
  EXPECT_EQ(traffic["refused"], 2);
  EXPECT_EQ(traffic["p99_ms"], 60000);
  EXPECT_EQ(traffic["admitted_p99_ms"], 1);
}

TEST_F(ReportTest, NamesTheSessionsThatRefusedAndTheLoadOfTheirMachines) {
  add_fault("pause", 5, 1.5, {0});
  recorders[1]->record_refusals(0, 500, get_time(5.5));
  recorders[0]->record_refusals(1, 1000, get_time(-0.5));  // In the warm-up.
  recorders[0]->record_refusals(1, 3, get_time(2.5));
  recorders[0]->record_refusals(1, 4, get_time(6.2));
  ASSERT_TRUE(write_load(directory, {.busy_percents = {{1, 10}, {2, 80}, {6, 100}}}));
  const Report report = finish_and_report();
  ASSERT_EQ(report["refusing_sessions"].size(), 2U);
  const Report& first = report["refusing_sessions"][0];
  EXPECT_EQ(first["sender"]["daemon"], 0);
  EXPECT_EQ(first["receiver"]["daemon"], 1);
  EXPECT_EQ(first["refused"], 7);
  EXPECT_EQ(first["quiet_refused"], 3);
  EXPECT_EQ(first["receiver"]["host_busy_percent"], 90);
  EXPECT_TRUE(report["refusing_sessions"][1]["sender"]["host_busy_percent"].is_null());
  EXPECT_EQ(report["quiet_host_busy_percent"]["median"], 45);
  EXPECT_THAT(format_report_table(report), HasSubstr("1 to 0"));
}

TEST_F(ReportTest, RatesCoverOnlyTheMeasuredInterval) {
  HandleState* handle = recorders[0]->open_handle(1);
  for (const Message& message : send_messages(0, handle, 1000)) deliver_message(message);
  recorders[1]->record_sample({}, get_time(0));
  for (const Message& message : send_messages(0, handle, 600)) deliver_message(message);
  const Report report = finish_and_report();
  EXPECT_EQ(report["messages_per_s"], 600 / kDurationS);
  EXPECT_EQ(report["hottest_daemon_messages_per_s"], 600 / kDurationS);
  EXPECT_EQ(report["checked_messages"], 1600);
}

TEST_F(ReportTest, FailsARunThatDeliveredNothing) {
  record_operations(5, 0, 1, OperationOutcome::refused);
  EXPECT_EQ(get_exit_status(finish_and_report()), 2);
}

TEST_F(ReportTest, TableShowsTheViolationAndItsStream) {
  deliver_counters(send_messages(0, recorders[0]->open_handle(1), 2), {1, 2, 2});
  const std::string table = format_report_table(finish_and_report());
  EXPECT_THAT(table, HasSubstr("FAIL"));
  EXPECT_THAT(table, HasSubstr("duplicated: daemon 0 process 1 to daemon 1, handle 1 channel 0"));
}

TEST_F(ReportTest, EscapesNamesInThePageAndTheTable) {
  manifest.workload = "<script>alert(1)</script>\x1b[2J";
  manifest.traffic_names = {"\"><img src=x>"};
  add_fault("<b>", 5, 1, {0});
  record_operations(1, 0, 1);
  const Report report = finish_and_report();
  const std::string html = format_report_html(report);
  EXPECT_THAT(html, HasSubstr("&lt;script&gt;alert(1)"));
  EXPECT_THAT(html, HasSubstr("class=\"fault\""));
  for (const char* markup : {"<script", "<img", "<b>", "nan", "inf"})
    EXPECT_THAT(html, Not(HasSubstr(markup)));
  EXPECT_THAT(format_report_table(report), Not(HasSubstr("\x1b")));
}

}  // namespace
}  // namespace seqlink::check
