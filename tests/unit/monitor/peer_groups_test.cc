#include "monitor/server/peer_groups.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "messenger/memory_fit.h"

namespace seqlink::monitor {
namespace {

TEST(PeerGroupsKnownIssueTest, QueueLimitsOfAllGroupsFitInTheMemoryLimit) {
  constexpr std::size_t kMemoryBytes = std::size_t{4} << 30;
  MessengerConfig config{.peer_groups = make_peer_groups(/*descriptor_limit=*/65536)};
  ASSERT_TRUE(detail::fit_limits_to_memory(config, {"memory.max", kMemoryBytes, kMemoryBytes}));
  const std::size_t total_bytes =
      (1 + config.peer_groups.size()) * (config.send_queue_limit_bytes + config.inbox_limit_bytes);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(total_bytes, kMemoryBytes) << "the groups' limits are not added up",
                          "the groups' limits are not added up");
}

}  // namespace
}  // namespace seqlink::monitor
