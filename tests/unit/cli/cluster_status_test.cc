#include "cli/cluster_status.h"

#include <gmock/gmock.h>

namespace seqlink::cli {
namespace {

using testing::HasSubstr;

std::string format_status(std::vector<MonitorStatus> monitors) {
  const Error error{ErrorCode::unavailable, "not requested"};
  return make_status_report({.monitors = std::move(monitors),
                             .members = tl::make_unexpected(error),
                             .daemons = tl::make_unexpected(error)})
      .text;
}

TEST(ClusterStatusTest, ShowsTheFeatureVersionAndTheMonitorsThatItExcludes) {
  std::vector<MonitorStatus> monitors{
      {.name = "monitor.0", .state = "leader", .feature_version = 1, .max_feature_version = 2},
      {.name = "monitor.1", .state = "unreachable"},
      {.name = "monitor.2", .state = "recovering", .feature_version = 1, .max_feature_version = 1}};
  EXPECT_THAT(format_status(monitors),
              HasSubstr("feature version: 1, and 2 once every monitor runs a release that supports it\n"));
  monitors[0].feature_version = 2;
  EXPECT_THAT(format_status(monitors),
              HasSubstr("feature version: 2; monitor.2 cannot join without an upgrade\n"));
  monitors[2].max_feature_version = 2;
  EXPECT_THAT(format_status(monitors), HasSubstr("feature version: 2\n"));
}

TEST(ClusterStatusTest, AdvisesARecoveryFromAnAbstainingDisk) {
  MonitorStatus monitor{.name = "monitor.0", .state = "recovering", .max_feature_version = 2};
  monitor.is_disk_initialized = true;
  EXPECT_THAT(format_status({monitor}), testing::Not(HasSubstr("monitor recover")));
  monitor.is_disk_abstaining = true;
  EXPECT_THAT(format_status({monitor}),
              HasSubstr("monitor recover --yes\nThe most recent log is that of monitor.0"));
}

TEST(ClusterStatusTest, AdvisesNoRecoveryFromALogThatNoStoreCanApply) {
  MonitorStatus reinstated{.name = "monitor.0", .state = "recovering", .waiting_for = {"monitor.1"}};
  reinstated.is_disk_initialized = reinstated.has_unreadable_record = true;
  reinstated.max_feature_version = 2;
  MonitorStatus blocked = reinstated;
  blocked.name = "monitor.1";
  blocked.commit_index = blocked.last_log_index = 1;
  blocked.has_blocking_entry = true;
  reinstated.is_disk_abstaining = true;
  EXPECT_THAT(format_status({reinstated, blocked}), HasSubstr("before a recovery, stop monitor.1"));
  reinstated.has_unreadable_record = false;
  EXPECT_THAT(format_status({reinstated, blocked}), HasSubstr("monitor recover --yes"));
}

TEST(ClusterStatusTest, AdvisesNoRecoveryBeforeTheOnlyStoreIsVerified) {
  MonitorStatus empty{.name = "monitor.1", .state = "recovering", .waiting_for = {"monitor.2"}};
  empty.max_feature_version = 2;
  MonitorStatus source = empty;
  source.name = "monitor.0";
  source.is_disk_initialized = source.is_disk_unverified = true;
  source.last_log_index = 2;
  EXPECT_THAT(format_status({source, empty}), HasSubstr("monitor recover --yes")) << "the log is whole";
  source.log_base_index = 1;
  EXPECT_THAT(format_status({source, empty}), HasSubstr("still verifying"));
  source.is_disk_unverified = false;
  EXPECT_THAT(format_status({source, empty}), HasSubstr("monitor recover --yes"));
}

TEST(ClusterStatusTest, AdvisesNoRecoveryBeforeOneOfTwoStoresIsVerified) {
  MonitorStatus empty{.name = "monitor.2", .state = "recovering", .waiting_for = {"monitor.3"}};
  empty.max_feature_version = 2;
  MonitorStatus source = empty;
  source.name = "monitor.0";
  source.is_disk_initialized = source.is_disk_unverified = true;
  source.last_log_index = source.applied_index = 2;
  source.log_base_index = 1;
  MonitorStatus peer = source;
  peer.name = "monitor.1";
  EXPECT_THAT(format_status({source, peer, empty}), HasSubstr("recover --yes")) << "the two are a majority";

  std::vector<MonitorStatus> monitors{source, peer, empty, empty, empty};
  monitors[3].name = "monitor.3";
  monitors[4].name = "monitor.4";
  EXPECT_THAT(format_status(monitors), HasSubstr("still verifying"));
  for (const std::size_t index : {0, 1}) {
    std::vector<MonitorStatus> later = monitors;
    later[index].is_disk_unverified = false;
    EXPECT_THAT(format_status(later), HasSubstr("recover --yes"));
    later[index].has_unreadable_record = true;
    EXPECT_THAT(format_status(later), HasSubstr("still verifying"));
  }
}

TEST(ClusterStatusTest, AdvisesNoReinstateWhileADamagedStoreAppliesTheLog) {
  MonitorStatus lagging{
      .name = "monitor.0", .state = "leader", .leader_name = "monitor.0", .commit_index = 1};
  lagging.is_disk_initialized = lagging.has_unreadable_record = true;
  lagging.disk_damage = "checksum mismatch";
  EXPECT_THAT(format_status({lagging}), testing::Not(HasSubstr("reinstate")));
  MonitorStatus blocked = lagging;
  blocked.name = "monitor.1";
  blocked.state = "follower";
  blocked.has_blocking_entry = true;
  EXPECT_THAT(format_status({lagging, blocked}), testing::Not(HasSubstr("reinstate")));
  lagging.has_blocking_entry = true;
  EXPECT_THAT(format_status({lagging, blocked}), HasSubstr("reinstate"));
}

TEST(ClusterStatusTest, AdvisesReinstateOnlyIfNoMonitorCanProvideAStore) {
  MonitorStatus intact{.name = "monitor.0", .state = "leader"};
  intact.leader_name = intact.name;
  MonitorStatus behind = intact;
  behind.name = "monitor.1";
  behind.state = "follower";
  behind.disk_damage = "checksum mismatch";
  behind.is_store_behind_log = true;
  EXPECT_THAT(format_status({intact, behind}), testing::Not(HasSubstr("reinstate")));
  intact.state = "unreachable";
  EXPECT_THAT(format_status({intact, behind}), HasSubstr("can apply the log of monitor.1"));
}

}  // namespace
}  // namespace seqlink::cli
