#include <gtest/gtest.h>

#include <array>

#include "common/connect_schedule.h"
#include "session/ack_watch.h"
#include "session/path_replacement.h"

namespace seqlink::session {
namespace {

using namespace std::chrono_literals;

constexpr PathCondition kShortPath{
    .connection_timeout = 6s, .peer_ack_delay = kMinRetransmissionTimeout, .round_trip_time = 100us};

TEST(PathReplacementTest, AckTimeoutAllowsForTheRoundTripAndThePeersAckDelay) {
  PathCondition condition = kShortPath;
  EXPECT_EQ(get_ack_timeout(condition), 20ms);
  condition.peer_ack_delay = kDefaultMaxAckDelay;
  EXPECT_EQ(get_ack_timeout(condition), 62ms);
  condition.round_trip_time = 100ms;
  EXPECT_EQ(get_ack_timeout(condition), 250ms);
  condition.queueing_delay = 10ms;
  EXPECT_EQ(get_ack_timeout(condition), 410ms);
}

TEST(PathReplacementTest, EachRecentReplacementQuadruplesTheAckTimeoutUpToTheSilenceTimeout) {
  PathCondition condition = kShortPath;
  for (const Duration expected_timeout : {20ms, 80ms, 320ms, 1280ms, 3500ms}) {
    EXPECT_EQ(get_ack_timeout(condition), expected_timeout);
    ++condition.recent_replacement_count;
  }
  condition.recent_replacement_count = 1'000'000;
  EXPECT_EQ(get_ack_timeout(condition), 3500ms);
}

TEST(PathReplacementTest, LimitedReplayHasTheSilenceTimeout) {
  PathCondition condition = kShortPath;
  condition.is_replay_limited = true;
  EXPECT_EQ(get_ack_timeout(condition), 3500ms);
}

TEST(PathReplacementTest, MostUrgentCauseDecides) {
  PathCondition condition = kShortPath;
  condition.ack_stall = 19ms;
  condition.silence = 3499ms;
  EXPECT_EQ(decide_replacement(condition), ReplacementCause::none);
  condition.is_rebound = true;
  EXPECT_EQ(decide_replacement(condition), ReplacementCause::rebind);
  condition.is_rate_collapsed = true;
  EXPECT_EQ(decide_replacement(condition), ReplacementCause::collapse);
  condition.silence = 3500ms;
  EXPECT_EQ(decide_replacement(condition), ReplacementCause::silence);
  condition.ack_stall = 20ms;
  EXPECT_EQ(decide_replacement(condition), ReplacementCause::ack_stall);
}

// As the kernel reported it, 12 s after a minute of 45% loss.
constexpr TcpSample kCollapsedSample{.segment_count = 73,
                                     .retransmission_count = 32,
                                     .round_trip_time = 16ms,
                                     .pacing_bytes_per_second = 3417,
                                     .segment_bytes = 1448};

TEST(PathReplacementTest, RateOfAFewSegmentsASecondAfterHeavyLossIsCollapsed) {
  EXPECT_TRUE(is_rate_collapsed(kCollapsedSample));
}

TEST(PathReplacementTest, FullOrLossyLinkAndRecoveredRateAreNotCollapsed) {
  std::array<TcpSample, 5> samples{
      kCollapsedSample, kCollapsedSample, kCollapsedSample, kCollapsedSample, {}};
  samples[0].round_trip_time = 100ms;
  samples[1].is_losing_packets = true;
  samples[2].retransmission_count = 2;
  samples[3].pacing_bytes_per_second = 100'000;
  for (const TcpSample& sample : samples) EXPECT_FALSE(is_rate_collapsed(sample));
}

TEST(ConnectScheduleTest, IntervalIsAQuarterOfTheAgeAndAtLeastTwoRoundTrips) {
  EXPECT_EQ(get_connect_interval(0ms, 0ms), 2ms);
  EXPECT_EQ(get_connect_interval(400ms, 1ms), 100ms);
  EXPECT_EQ(get_connect_interval(400ms, 150ms), 300ms);
}

class AckWatchTest : public testing::Test {
 protected:
  // Times count from the first write.
  void write_at(Duration time, std::uint64_t offset, bool is_awaited = true) {
    watch.record_write({offset, written_bytes = offset + 100}, is_awaited, start_time + time);
  }
  Duration sample_stall_at(Duration time, std::uint64_t acked_bytes, Duration last_ack_age) {
    watch.record_sample({.acked_bytes = acked_bytes,
                         .written_bytes = written_bytes,
                         .is_awaiting_ack = is_awaiting_ack,
                         .last_ack_age = last_ack_age},
                        start_time + time);
    return watch.get_stall();
  }

  const TimePoint start_time{1h};
  std::uint64_t written_bytes = 0;
  bool is_awaiting_ack = true;
  AckWatch watch;
};

TEST_F(AckWatchTest, OneSampleShowsTheStallOfAWriteDespiteLaterWritesAndDuplicateAcks) {
  write_at(0ms, 100);
  write_at(19ms, 200);
  EXPECT_EQ(sample_stall_at(20ms, 100, 1ms), 20ms);
}

TEST_F(AckWatchTest, LaterWriteDoesNotInheritTheAgeOfAnAcknowledgedOne) {
  write_at(0ms, 100);
  write_at(18ms, 200, /*is_awaited=*/false);
  EXPECT_EQ(sample_stall_at(20ms, 200, 19ms), 2ms);
  EXPECT_EQ(sample_stall_at(38ms, 200, 37ms), 20ms);
}

TEST_F(AckWatchTest, WriteThatIsNotRecordedYetCountsAsNew) {
  write_at(0ms, 100);
  written_bytes += 100;
  EXPECT_EQ(sample_stall_at(30ms, 200, 29ms), 0ms);
}

TEST_F(AckWatchTest, ProgressOfAnEarlierBacklogIsNoStall) {
  write_at(0ms, 900);
  EXPECT_EQ(sample_stall_at(20ms, 100, 3ms), 3ms);
  EXPECT_EQ(sample_stall_at(40ms, 200, 4ms), 4ms);
}

TEST_F(AckWatchTest, EarlierUnacknowledgedKeepaliveDoesNotDelayTheStall) {
  write_at(0ms, 100);
  EXPECT_EQ(sample_stall_at(20ms, 80, 5s), 20ms);
}

TEST_F(AckWatchTest, OnlyAConfirmationMovesTheWatchToTheNextWrite) {
  write_at(0ms, 100);
  write_at(1ms, 200);
  EXPECT_EQ(watch.get_start_time(), start_time);
  watch.record_confirmation();
  write_at(2ms, 300);
  write_at(3ms, 400);
  EXPECT_EQ(watch.get_start_time(), start_time + 2ms);
}

TEST_F(AckWatchTest, ClosedWindowEndsTheWatch) {
  write_at(0ms, 100);
  is_awaiting_ack = false;
  EXPECT_EQ(sample_stall_at(1s, 100, 1s), 0ms);
  EXPECT_FALSE(watch.get_start_time());
}

}  // namespace
}  // namespace seqlink::session
