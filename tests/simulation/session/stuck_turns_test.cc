// An overloaded tenant's sessions take turns, and a release gives the next turn. Requests that wait for a
// stuck replica are not released.
#include <gtest/gtest.h>

#include "simulation/session/load_cluster.h"

namespace seqlink::session::simulation {
namespace {

// The parameter is the tenant's session count.
class StuckTurnsTest : public testing::TestWithParam<std::size_t> {};

// The worker completes 100 requests a second, and the tenant offers four times as many.
TEST_P(StuckTurnsTest, RequestsThatWaitForAStuckReplicaLeaveTurnsToTheTenantsOtherRequests) {
  constexpr Duration kStepInterval = 50ms;
  LoadOptions options{.daemon_count = 1, .record_cost = 5us, .handler_cost = 5us, .worker_time = 10ms};
  options.client_names.assign(GetParam(), "client.0");
  LoadCluster cluster(1, options);
  for (std::size_t index = 1; index <= GetParam(); ++index) {
    cluster.add_source({.process_index = index,
                        .pattern = LoadPattern::worker_call,
                        .operations_per_second = 400.0 / static_cast<double>(GetParam())});
  }
  cluster.run_for(5s);
  cluster.hang_requests("client.0", /*stall_time=*/1s);
  cluster.run_for(1s);
  cluster.hang_requests("");  // The later requests are for healthy replicas.
  ASSERT_GT(cluster.take_results().refused_count, 0U);

  std::size_t completed_count = 0;
  Duration gap{};
  for (Duration time{}; time < 3s; time += kStepInterval) {
    cluster.run_for(kStepInterval);
    const std::size_t count = cluster.take_results().waits.size();
    completed_count += count;
    gap = count > 0 ? 0s : gap + kStepInterval;
    ASSERT_LE(gap / 1ms, 1000);
  }
  EXPECT_GE(completed_count, 75U) << "a quarter of the worker's capacity";
}

INSTANTIATE_TEST_SUITE_P(SessionCounts, StuckTurnsTest, testing::Values(200U, 1000U));

}  // namespace
}  // namespace seqlink::session::simulation
