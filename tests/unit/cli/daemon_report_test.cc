#include "cli/daemon_report.h"

#include <gmock/gmock.h>

namespace seqlink::cli {
namespace {

TEST(DaemonReportTest, NamesBothKindsOfFlagAndOnlyAVerdictIsUnhealthy) {
  const DaemonList list{.daemons = {{.name = "daemon.0"},
                                    {.name = "daemon.1", .is_unresponsive = true},
                                    {.name = "daemon.2",
                                     .is_unresponsive = true,
                                     .unresponsive_cause = UnresponsiveCause::connecting}}};
  Report report;
  append_daemon_summary(report, list);
  const Json& summary = report.json.at("daemons");
  EXPECT_EQ(summary.at("up"), 3);
  EXPECT_EQ(summary.at("unresponsive"), Json::array({"daemon.1"}));
  EXPECT_EQ(summary.at("connecting"), Json::array({"daemon.2"}));
  ASSERT_EQ(summary.at("unhealthy").size(), 1U);
  EXPECT_EQ(summary.at("unhealthy").at(0).at("is_unresponsive"), true);
  EXPECT_EQ(summary.at("unhealthy").at(0).at("unresponsive_cause"), "unanswered_probes");
  EXPECT_THAT(report.text, testing::HasSubstr("unresponsive (unanswered_probes)"));
  EXPECT_THAT(report.text, testing::HasSubstr("1 connecting to peers after a boot or an outage: daemon.2\n"));
}

TEST(DaemonReportTest, NamesASlowDaemonWhichStaysHealthy) {
  Report report;
  append_daemon_summary(report,
                        DaemonList{.daemons = {{.name = "daemon.0"}, {.name = "daemon.1", .is_slow = true}}});
  EXPECT_EQ(report.json.at("daemons").at("slow"), Json::array({"daemon.1"}));
  EXPECT_TRUE(report.json.at("daemons").at("unhealthy").empty());
  EXPECT_THAT(report.text, testing::HasSubstr("1 slow, so work may avoid them: daemon.1\n"));
}

}  // namespace
}  // namespace seqlink::cli
