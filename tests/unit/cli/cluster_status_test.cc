#include "cli/cluster_status.h"

#include <gmock/gmock.h>

namespace seqlink::cli {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::uint64_t kTermAfterRecovery = 1'800'000'000'000'001;

MonitorStatus make_monitor_status(const std::string& name, const std::string& state, std::uint64_t term,
                                  const std::string& version) {
  MonitorStatus monitor;
  monitor.name = name;
  monitor.state = state;
  monitor.term = term;
  monitor.version = version;
  return monitor;
}

std::string format_status(std::uint64_t leader_term, const std::string& recovering_version) {
  const Error error{ErrorCode::unavailable, "not requested"};
  return make_status_report(
             {.monitors = {make_monitor_status("monitor.0", "leader", leader_term, "0.4.0"),
                           make_monitor_status("monitor.2", "recovering", 3, recovering_version)},
              .members = tl::make_unexpected(error),
              .daemons = tl::make_unexpected(error)})
      .text;
}

TEST(ClusterStatusTest, AdvisesAnUpgradeOfRelease02OnlyAfterAForcedRecovery) {
  EXPECT_THAT(
      format_status(kTermAfterRecovery, "0.2.0"),
      HasSubstr("monitor.2 runs release 0.2.0, which cannot rejoin after a forced recovery. Upgrade it"));
  EXPECT_THAT(format_status(kTermAfterRecovery, "0.3.0"), Not(HasSubstr("Upgrade")));
  EXPECT_THAT(format_status(4, "0.2.0"), Not(HasSubstr("Upgrade")));
}

}  // namespace
}  // namespace seqlink::cli
