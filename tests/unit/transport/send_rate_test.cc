#include "transport/send_rate.h"

#include <gtest/gtest.h>

#include <array>

namespace seqlink::transport {
namespace {

using namespace std::chrono_literals;

// As the kernel reported it, 12 s after a minute of 45% loss.
constexpr SendRate kCollapsedRate{.pacing_bytes_per_second = 3417,
                                  .round_trip_time = 16ms,
                                  .segment_bytes = 1448,
                                  .sent_segment_count = 73,
                                  .retransmitted_segment_count = 32};

TEST(SendRateTest, RateOfAFewSegmentsASecondAfterHeavyLossIsCollapsed) {
  EXPECT_TRUE(kCollapsedRate.is_collapsed());
}

TEST(SendRateTest, FullOrLossyLinkAndRecoveredRateAreNotCollapsed) {
  std::array<SendRate, 4> rates{kCollapsedRate, kCollapsedRate, kCollapsedRate, kCollapsedRate};
  rates[0].round_trip_time = 100ms;
  rates[1].is_losing_packets = true;
  rates[2].retransmitted_segment_count = 2;
  rates[3].pacing_bytes_per_second = 100'000;
  for (const SendRate& rate : rates) EXPECT_FALSE(rate.is_collapsed());
  EXPECT_FALSE(get_send_rate(-1).is_collapsed());
}

}  // namespace
}  // namespace seqlink::transport
