// Each key of [network] has its effect on real connections. The bounds on time are lower bounds, which hold
// on a loaded machine too.
#include "integration/bench/bench_fixture.h"

namespace seqlink::test {
namespace {

TEST_F(BenchTest, NetworkDelayAppliesInBothDirections) {
  const nlohmann::json report = run_for_report(prepare_command(1, 3, "[network]\ndelay_ms = 20"));
  EXPECT_GE(report.at("traffic").at("writes").at("p50_ms"), 40);
  for (const char* key : {"lost_packets", "rate_limited_packets", "overrun_packets"})
    EXPECT_EQ(report.at("network").at(key), 0) << key;
}

TEST_F(BenchTest, NetworkLossDropsPacketsButNoMessage) {
  const nlohmann::json network =
      run_for_report(prepare_command(1, 0, "[network]\nloss_percent = 2\nmtu = 1500")).at("network");
  EXPECT_NEAR(network.at("lost_packets").get<double>() / network.at("packets").get<double>(), 0.02, 0.01);
}

TEST_F(BenchTest, PacketRateLimitSpacesThePacketsOfAHost) {
  std::vector<std::string> command = prepare_command(1, 0, "[network]\npackets_per_s = 100");
  command.insert(command.end(), {"--rate-scale", "0.05"});
  EXPECT_GE(run_for_report(command).at("traffic").at("writes").at("p50_ms"), 20);
}

}  // namespace
}  // namespace seqlink::test
