#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "bench/run/placement.h"
#include "bench/run/rate_search.h"
#include "bench/run/system_limits.h"
#include "common/file.h"
#include "support/temporary_directory.h"

namespace seqlink::bench {
namespace {

using testing::HasSubstr;

constexpr ClusterSpec kCluster{
    .daemon_count = 10, .peers_per_daemon = 4, .monitor_count = 1, .daemons_per_host = 3};

constexpr std::string_view kHosts = R"(host = [
  { name = "127.0.0.1", roles = ["monitor", "client"] },
  { name = "127.0.0.2", roles = ["daemons"] },
  { name = "192.0.2.1", roles = ["daemons"] },
]
)";

Result<Placement> load_hosts(const std::string& text, const ClusterSpec& cluster, std::uint32_t host_index) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "hosts.toml";
  return write_file_atomically(path, text).and_then([&] {
    return load_multi_host_placement(path, cluster, host_index);
  });
}

TEST(PlacementTest, GivesEveryLocalProcessItsOwnAddress) {
  const Placement placement = make_local_placement({.daemon_count = kMaxDaemonCount}, 1);
  std::set<std::string> ips;
  for (const ProcessPlacement& process : placement.daemons) ips.insert(process.address.ip);
  for (const ProcessPlacement& process : placement.monitors) ips.insert(process.address.ip);
  EXPECT_EQ(ips.size(), kMaxDaemonCount + 5);
  EXPECT_TRUE(parse_address(to_string(placement.daemons.back().address)));
}

TEST(PlacementTest, DividesFailureDomainsAndPortsAmongHosts) {
  const Placement placement =
      load_hosts("first_port = 7000\nlast_port = 7100\n" + std::string(kHosts), kCluster, 2).value();
  EXPECT_THAT(list_local_indexes(placement.daemons), testing::ElementsAre(6, 7, 8, 9));
  EXPECT_THAT(list_local_indexes(placement.monitors), testing::IsEmpty());
  EXPECT_FALSE(placement.has_client);
  EXPECT_EQ(to_string(placement.monitors.at(0).address), "127.0.0.1:7000");
  EXPECT_EQ(to_string(placement.daemons.at(6).address), "192.0.2.1:7001");
  EXPECT_TRUE(placement.daemons.at(6).listens_on_any_ip);
  EXPECT_EQ(placement.daemons.at(6).last_port + 1, placement.daemons.at(7).address.port);
  EXPECT_EQ(placement.daemons.at(9).last_port, 7100);
}

TEST(PlacementTest, ReportsHostsThatDoNotFitTheWorkload) {
  const std::string hosts(kHosts);
  ClusterSpec five_monitors = kCluster;
  five_monitors.monitor_count = 5;
  EXPECT_THAT(load_hosts(hosts, five_monitors, 0).error().message,
              HasSubstr("hosts.toml:1: host: 1 hosts have the role \"monitor\", and the workload needs 5"));
  EXPECT_THAT(load_hosts(hosts, kCluster, 3).error().message,
              HasSubstr("--host-index 3 is not below the host count 3"));
  EXPECT_THAT(load_hosts("last_port = 10005\n" + hosts, kCluster, 0).error().message,
              HasSubstr("hosts.toml:1: last_port: a host with 6 daemons needs 13 ports"));
}

TEST(SystemLimitsTest, NamesEachSettingThatIsTooLow) {
  const ResourceNeeds needs{.descriptors_per_process = 500,
                            .thread_count = 100,
                            .socket_count = 1000,
                            .outgoing_connections_per_address = 400};
  SystemLimits limits{.descriptors_per_process = 500,
                      .file_count = 1000,
                      .user_thread_count = 100,
                      .pid_count = 150,
                      .thread_count = 150,
                      .existing_thread_count = 50,
                      .ephemeral_port_count = 400,
                      .tcp_memory_bytes = 4096000};
  EXPECT_TRUE(check_system_limits(limits, needs));
  --limits.descriptors_per_process;
  --limits.pid_count;
  --limits.ephemeral_port_count;
  --limits.tcp_memory_bytes;
  EXPECT_THAT(check_system_limits(limits, needs).error().message,
              testing::AllOf(HasSubstr("(ulimit -Hn) is 499, and the run needs 500"),
                             HasSubstr("kernel.pid_max is 149"), HasSubstr("net.ipv4.ip_local_port_range"),
                             HasSubstr("net.ipv4.tcp_mem")));
}

TEST(RateSearchTest, FindsTheLimitWithinFivePercentFromEitherSide) {
  for (const double limit : {0.1, 1.0, 7.3}) {
    RateSearch search(1);
    double best_scale = 0;
    while (const std::optional<double> scale = search.get_next_scale()) {
      search.add_result(*scale, *scale <= limit);
      if (*scale <= limit) best_scale = *scale;
    }
    EXPECT_GE(best_scale * 1.05, limit);
  }
}

TEST(RateSearchTest, RequiresLowLatencyOfTheFirstStreamAndFewRefusalsOfAll) {
  check::Report report;
  report["traffic"]["first"] = {{"p99_ms", 10}, {"completed", 1000}, {"refused", 1}, {"reset", 0}};
  report["traffic"]["second"] = {{"p99_ms", 500}, {"completed", 999}, {"refused", 0}, {"reset", 0}};
  EXPECT_TRUE(is_rate_sustained(report, "first"));
  EXPECT_FALSE(is_rate_sustained(report, "second"));
  report["traffic"]["second"]["refused"] = 2;
  EXPECT_FALSE(is_rate_sustained(report, "first"));
}

}  // namespace
}  // namespace seqlink::bench
