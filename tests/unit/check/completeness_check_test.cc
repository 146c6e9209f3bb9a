#include <fmt/core.h>

#include "unit/check/history_fixture.h"

namespace seqlink::check {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

class CompletenessCheckTest : public HistoryFixture {
 protected:
  std::vector<std::string> list_errors(std::string_view external_fault_kind = "slow_network") {
    const std::string line =
        fmt::format(R"({{"kind": "{}", "start_unix_s": {}, "duration_s": 1, "hosts": [0]}})",
                    external_fault_kind, manifest.start_unix_s);
    return finish_and_report(write_external_faults(line))["errors"];
  }
};

TEST_F(CompletenessCheckTest, ReportsACrashAndAMissingDaemonAsErrors) {
  manifest.daemon_count = 3;
  recorders.erase(1);
  const Report report = finish_and_report();
  EXPECT_EQ(get_exit_status(report), 2);
  EXPECT_THAT(
      report["errors"].get<std::vector<std::string>>(),
      testing::ElementsAre(testing::HasSubstr("daemon 1 had no clean exit"), "daemon 2 has no records"));
}

TEST_F(CompletenessCheckTest, ShutdownNeedsACleanExit) {
  recorders.erase(1);
  add_fault("shutdown", 1, 1, {1});
  EXPECT_THAT(list_errors(), ElementsAre(testing::HasSubstr("daemon 1 had no clean exit")));
}

TEST_F(CompletenessCheckTest, ReportsAFailedProcessUnlessAFaultOnItsHostExplainsIt) {
  ASSERT_TRUE(append_failures(directory, {0, {"monitor.0 was ended by signal 6"}}));
  for (const char* kind : {"pause", "power_loss"})
    EXPECT_THAT(list_errors(kind), ElementsAre("host 0: monitor.0 was ended by signal 6")) << kind;
  EXPECT_THAT(list_errors("disk_full"), IsEmpty());
  ASSERT_TRUE(append_failures(directory, {1, {"monitor.1 exited with status 1"}}));
  EXPECT_THAT(list_errors("disk_full"), ElementsAre("host 1: monitor.1 exited with status 1"));
}

TEST_F(CompletenessCheckTest, KillExplainsOnlyOneSigkillOfEachProcessAtItsTime) {
  const double time_s = manifest.start_unix_s;
  ASSERT_TRUE(append_failures(
      directory, {0,
                  {"monitor.1 was ended by signal 9: late", "monitor.0 was ended by signal 9: first",
                   "monitor.0 was ended by signal 9: second", "monitor.1 was ended by signal 6: abort"},
                  {time_s + 30, time_s, time_s, time_s}}));
  EXPECT_THAT(list_errors("kill"), ElementsAre(testing::EndsWith("late"), testing::EndsWith("second"),
                                               testing::EndsWith("abort")));
  EXPECT_THAT(list_errors("disk_full"), ElementsAre(testing::EndsWith("late")));
}

TEST_F(CompletenessCheckTest, FullDiskExplainsAFailedStartButNotACrash) {
  start_daemon(0);
  recorders[1]->record_sample({}, get_time(1));
  start_daemon(1);
  EXPECT_THAT(list_errors("disk_full"), ElementsAre(testing::HasSubstr("daemon 1 had no clean exit")));
}

TEST_F(CompletenessCheckTest, ReportsAMonitorWithoutADump) {
  manifest.monitor_count = 2;
  manifest.has_monitor_traffic = true;
  manifest.local_monitors = {0};
  EXPECT_THAT(list_errors(), testing::IsSupersetOf({"monitor 0 has no dump", "monitor 1 has no dump"}));
  const std::vector<std::string> errors = list_errors("power_loss");
  EXPECT_THAT(errors, Not(Contains("monitor 0 has no dump")));
  EXPECT_THAT(errors, Contains("monitor 1 has no dump"));
  EXPECT_THAT(list_errors("destroy"), Not(Contains("monitor 1 has no dump")));
}

}  // namespace
}  // namespace seqlink::check
