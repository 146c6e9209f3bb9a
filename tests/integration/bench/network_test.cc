// A [network] table and a `slow` fault have their effect on real connections. The bounds on time are lower
// bounds, which hold on a loaded machine too.
#include <unistd.h>

#include "integration/bench/bench_fixture.h"

namespace seqlink::test {
namespace {

class RelayTest : public BenchTest {
 protected:
  void SetUp() override {
    if (::access("/dev/net/tun", R_OK | W_OK) != 0) GTEST_SKIP() << "needs access to /dev/net/tun";
  }
};

TEST_F(RelayTest, NetworkDelayAppliesInBothDirections) {
  const nlohmann::json report = run_for_report(prepare_command(1, 3, "[network]\ndelay_ms = 20"));
  EXPECT_GE(report.at("traffic").at("writes").at("p50_ms"), 40);
  for (const char* key : {"lost_packets", "rate_limited_packets", "overrun_packets"})
    EXPECT_EQ(report.at("network").at(key), 0) << key;
}

TEST_F(RelayTest, NetworkLossDropsPacketsButNoMessage) {
  const nlohmann::json network =
      run_for_report(prepare_command(1, 0, "[network]\nloss_percent = 2\nmtu = 1500")).at("network");
  EXPECT_NEAR(network.at("lost_packets").get<double>() / network.at("packets").get<double>(), 0.02, 0.01);
}

TEST_F(RelayTest, PacketRateLimitSpacesThePacketsOfAHost) {
  std::vector<std::string> command = prepare_command(1, 0, "[network]\npackets_per_s = 100");
  command.insert(command.end(), {"--rate-scale", "0.05"});
  EXPECT_GE(run_for_report(command).at("traffic").at("writes").at("p50_ms"), 20);
}

TEST_F(RelayTest, SlowFaultDelaysHandlersOrPacketsUntilItsEnd) {
  const nlohmann::json report = run_for_report(
      prepare_command(4, 0,
                      format_fault("slow", "daemons", 0.5, 0) + "handler_delay_ms = 200\n" +
                          format_fault("slow", "daemons", 0.5, 2) + "packet_delay_ms = 100\n"));
  for (const nlohmann::json& fault : report.at("faults"))
    EXPECT_GE(fault.at("surviving_worst_second_p99_ms").at("writes"), 200);
  // Half of the writes involve a given daemon, so a delay that outlasted its fault would raise the median.
  EXPECT_LT(report.at("traffic").at("writes").at("p50_ms"), 200);
}

// Both faults end before a silent connection would be replaced.
TEST_F(BenchTest, SessionsLeaveADeadPathAndAFlushedFirewallWithoutAReset) {
  const nlohmann::json report =
      run_for_report(prepare_command(6, 1,
                                     format_fault("bad_path", "hosts", 2) + "paths = 2\nsymmetric = true\n" +
                                         format_fault("firewall_flush", "hosts", 2, 3.5)));
  // Each of the 15 pairs connects once, and the flush alone ends the connections of 8.
  EXPECT_GE(report.at("handshakes"), 15 + 8);
  EXPECT_EQ(report.at("session_resets"), 0);
  EXPECT_EQ(report.at("false_mark_downs"), 0);
}

}  // namespace
}  // namespace seqlink::test
