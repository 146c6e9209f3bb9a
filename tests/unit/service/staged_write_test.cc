// A large write that waits for a majority while a follower restarts.
#include <gtest/gtest.h>

#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;

TEST(StagedWriteTest, RestartedFollowerGetsTheBytesAgainBeforeTheirAppend) {
  NodeCluster cluster(5);
  cluster.run_for(1s);
  const std::size_t leader = cluster.wait_for_leader();
  const std::size_t restarted = (leader + 1) % 5;
  bool is_majority_blocked = true;
  int append_count = 0;
  cluster.filter_packet = [&](const NodeCluster::Packet& packet) {
    if (packet.recipient != restarted)
      return !is_majority_blocked || packet.sender == restarted ||
             !packet.has_kind(PeerMessageKind::staging_reply);
    append_count += packet.has_kind(PeerMessageKind::staged_append) ? 1 : 0;
    return true;
  };
  cluster.submit_request(leader, make_write(1, "key", std::string(20 << 10, 'v')));
  cluster.run_for(2s);
  cluster.start_monitor(restarted);
  cluster.run_for(2s);
  is_majority_blocked = false;
  EXPECT_TRUE(cluster.wait_for_response().is_applied());
  cluster.wait_for_convergence();
  EXPECT_EQ(append_count, 1) << "the follower drops an append whose bytes it lacks";
}

}  // namespace
}  // namespace seqlink::monitor
