#include "map/bad_path_reports.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include "map/daemon_requests.h"

namespace seqlink::map {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Daemons 0 and 1 are on host.0, and daemons 2 and 3 on host.1.
class BadPathReportsTest : public testing::Test {
 protected:
  BadPathReportsTest() {
    for (int index = 0; index < 4; ++index) set_daemon_state(index, DaemonState::up);
  }

  void set_daemon_state(int index, DaemonState state) {
    const MapEpoch epoch = map.get_epoch().get_next();
    proto::MapUpdate update;
    update.set_base_epoch(map.get_epoch().value);
    update.set_epoch(epoch.value);
    update.add_records(encode_record({{.name = fmt::format("daemon.{}", index),
                                       .host = fmt::format("host.{}", index / 2),
                                       .address = {"192.0.2.1", 7000},
                                       .incarnation = {1},
                                       .state = state,
                                       .state_epoch = epoch},
                                      0,
                                      epoch}));
    ASSERT_TRUE(map.apply_update(update));
  }

  void report_paths(int index, const std::map<std::string, std::uint32_t>& counts,
                    std::uint64_t incarnation = 1) {
    proto::DaemonStatus status;
    status.set_name(fmt::format("daemon.{}", index));
    status.set_incarnation(incarnation);
    for (const auto& [peer_name, count] : counts) {
      proto::BadPathReport& report = *status.add_bad_paths();
      report.set_peer_name(peer_name);
      report.set_replacement_count(count);
    }
    reports.record_status(status);
  }

  DaemonMap map;
  BadPathReports reports{map};
};

TEST_F(BadPathReportsTest, BothDirectionsAndAllDaemonsOfAPairAreSummed) {
  report_paths(0, {{"daemon.2", 1}, {"monitor.0", 2}});
  report_paths(1, {{"daemon.2", 3}});
  report_paths(3, {{"daemon.0", 5}});
  EXPECT_THAT(reports.list_host_pairs(),
              ElementsAre(BadHostPair{"host.0", "host.1", 9}, BadHostPair{"host.0", "monitor.0", 2}));
}

TEST_F(BadPathReportsTest, EachStatusReplacesThePreviousOne) {
  report_paths(0, {{"daemon.2", 1}});
  report_paths(0, {{"daemon.2", 2}});
  EXPECT_THAT(reports.list_host_pairs(), ElementsAre(BadHostPair{"host.0", "host.1", 2}));
  report_paths(0, {});
  EXPECT_THAT(reports.list_host_pairs(), IsEmpty());
}

TEST_F(BadPathReportsTest, ReportsOfOtherProcessesAndInvalidNamesAreIgnored) {
  report_paths(0, {{"daemon.2", 1}}, /*incarnation=*/2);
  report_paths(9, {{"daemon.2", 1}});
  report_paths(1, {{"daemon.2\n", 1}});
  report_paths(2, {{"daemon.0", 1}});
  set_daemon_state(2, DaemonState::down);
  EXPECT_THAT(reports.list_host_pairs(), IsEmpty());
}

}  // namespace
}  // namespace seqlink::map
