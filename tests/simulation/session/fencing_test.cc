// The random seeds, with map epochs on the messages, fences and revocations.
#include <gtest/gtest.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

TEST(FencingSeedTest, KeepsEveryPromise) {
  Statistics total;
  for (std::uint64_t seed = kFirstFencingSeed; seed < kFirstFencingSeed + 2500; ++seed) {
    ASSERT_NO_THROW(total.add_statistics(run_seed(seed)))
        << "replay: session_simulator --trace --seed-count 1 --first-seed " << seed;
  }
  EXPECT_GT(
      std::min({total.revoked_messages, total.epoch_rejections, total.notices[ResetReason::fenced],
                total.notices[ResetReason::peer_fenced], total.notices[ResetReason::map_epoch_timeout]}),
      100U);
}

}  // namespace
}  // namespace seqlink::session::simulation
