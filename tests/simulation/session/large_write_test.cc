// Replicated writes of large messages in a mesh whose daemons each complete only a few of them a second.
#include <gtest/gtest-spi.h>

#include "simulation/session/load_cluster.h"

namespace seqlink::session::simulation {
namespace {

// Bug 705. A write that waits for over 500 ms stops counting toward its sender's limit, which admits the
// next.
TEST(LargeWriteKnownIssueTest, AcceptedWritesCompleteWithinTenSeconds) {
  constexpr std::size_t kDaemonCount = 16;
  // Sizes are 1/64 of a write of 4 MiB and of the default limits.
  LoadCluster cluster(1, {.daemon_count = kDaemonCount,
                          .handler_cost = 100ms,
                          .limit_bytes = std::size_t{16} << 20,
                          .has_standby_thread = true});
  for (std::size_t index = 0; index < kDaemonCount; ++index) {
    cluster.enable_sender_threads(index);
    cluster.add_source({.process_index = index,
                        .pattern = LoadPattern::client_write,
                        .operations_per_second = 30,
                        .payload_bytes = std::size_t{64} << 10});
  }
  cluster.run_for(15s);
  cluster.remove_sources();
  cluster.run_for(10s);
  ASSERT_GT(cluster.take_results().waits.size(), 100);
  const std::size_t unfinished_count = cluster.count_unfinished_operations();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(unfinished_count, 0), "unfinished_count");
}

}  // namespace
}  // namespace seqlink::session::simulation
