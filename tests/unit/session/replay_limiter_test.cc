#include "session/replay_limiter.h"

#include <gtest/gtest.h>

#include <deque>

namespace seqlink::session {
namespace {

using namespace std::chrono_literals;

// One connection with a backlog of 120 MB, on a link with an unlimited queue.
class ReplayLimiterTest : public testing::Test {
 protected:
  static constexpr std::size_t kBacklogBytes = 120'000'000;

  void start_replay(Duration base_round_trip_time) {
    position.min_round_trip_time = round_trip_time;
    limiter.emplace(kBacklogBytes, base_round_trip_time, position, now);
  }

  // Returns the acknowledged bytes per second.
  double run_for(Duration duration) {
    const std::uint64_t first_acked_bytes = position.acked_bytes;
    for (const TimePoint end = now + duration; now < end; now += 1ms) {
      for (; !acks.empty() && acks.front().first <= now; acks.pop_front())
        position.acked_bytes = acks.front().second;
      limiter->record_new_message(new_bytes_per_second / 1000);
      if (now.time_since_epoch() % wakeup_interval != 0ms) continue;
      if (limiter->is_poll_due(now)) limiter->update_budget(position, now);
      while (const std::size_t bytes = std::min(limiter->get_record_budget(), segment_bytes))
        write_segment(bytes);
      std::ignore = limiter->take_poll_time();
    }
    return static_cast<double>(position.acked_bytes - first_acked_bytes) /
           std::chrono::duration<double>(duration).count();
  }

  void write_segment(std::size_t bytes) {
    limiter->record_write(bytes);
    position.written_bytes += bytes;
    if (++position.segment_count % segments_per_loss == 0) ++position.retransmission_count;
    link_idle_at =
        std::max(link_idle_at, now) + Duration(1s) * static_cast<int>(bytes) / link_bytes_per_second;
    max_queue_delay = std::max(max_queue_delay, link_idle_at - now);
    acks.emplace_back(link_idle_at + round_trip_time, position.written_bytes);
  }

  int link_bytes_per_second = 10'000'000;
  std::size_t segment_bytes = 1448;
  std::uint32_t segments_per_loss = std::numeric_limits<std::uint32_t>::max();
  std::size_t new_bytes_per_second = 0;
  Duration round_trip_time = 80ms;
  Duration wakeup_interval = 1ms;  // Of the thread that polls and writes.

  TimePoint now{1h};
  TimePoint link_idle_at;
  Duration max_queue_delay{};
  std::deque<std::pair<TimePoint, std::uint64_t>> acks;
  TcpSample position;
  std::optional<ReplayLimiter> limiter;
};

TEST_F(ReplayLimiterTest, FillsTheLinkAndBoundsItsQueue) {
  round_trip_time = 1ms;
  start_replay(round_trip_time);
  EXPECT_GT(run_for(5s), 0.98 * link_bytes_per_second);
  EXPECT_LT(max_queue_delay, 450ms);
}

TEST_F(ReplayLimiterTest, ThreadThatPollsLateStillFillsMostOfTheLink) {
  round_trip_time = 1ms;
  segment_bytes = 60'000;
  for (const Duration interval : {100ms, 300ms, 600ms}) {
    wakeup_interval = interval;
    start_replay(round_trip_time);
    run_for(20 * interval);
    EXPECT_GT(run_for(20 * interval), 0.6 * link_bytes_per_second) << interval / 1ms << " ms";
    EXPECT_LT(max_queue_delay, std::max<Duration>(400ms, 2 * interval) + 50ms);
  }
}

TEST_F(ReplayLimiterTest, RandomLossDoesNotLowerTheRate) {
  segments_per_loss = 10;
  segment_bytes = 60'000;
  start_replay(round_trip_time);
  run_for(1s);
  EXPECT_GT(run_for(5s), 0.98 * link_bytes_per_second);
}

TEST_F(ReplayLimiterTest, DelaySpikesWithSpuriousRetransmissionsCostOnlyTheirDuration) {
  segment_bytes = 60'000;
  start_replay(40ms);
  run_for(2s);
  for (int spike_index = 0; spike_index < 5; ++spike_index) {
    for (auto& [time, offset] : acks) time += 450ms;
    link_idle_at += 450ms;
    position.retransmission_count += 20;
    EXPECT_GT(run_for(2s), 0.9 * link_bytes_per_second * (2s - 450ms) / 2s) << "spike " << spike_index;
  }
}

TEST_F(ReplayLimiterTest, BacklogShrinksOnAPathThatLooksCongested) {
  round_trip_time = 2s;
  segments_per_loss = 3;
  new_bytes_per_second = 2'000'000;
  start_replay(1ms);
  run_for(20s);
  EXPECT_GT(run_for(10s), 2'900'000);
}

TEST_F(ReplayLimiterTest, SmallBacklogMovesWhileItsAcknowledgementsWaitInAQueue) {
  round_trip_time = 500ms;
  limiter.emplace(100'000, 1ms, position, now);
  run_for(1s);
  EXPECT_GT(run_for(3s), 11'000);
}

// Bug 772. Other traffic keeps this queue, and the minimum rate is 1 MB/s.
TEST_F(ReplayLimiterTest, ReplayBehindAStandingQueueFillsTheLink) {
  segment_bytes = 60'000;
  for (const Duration delay : {80ms, 170ms, 300ms, 500ms}) {
    round_trip_time = 1ms;
    position.round_trip_time = delay;
    start_replay(round_trip_time);
    round_trip_time = delay;
    run_for(10s);
    EXPECT_GT(run_for(2s), 0.7 * link_bytes_per_second) << delay / 1ms << " ms";
  }
}

TEST_F(ReplayLimiterTest, CongestedPathHoldsAllFramesUntilTheAcknowledgementOrTheMaxHoldTime) {
  position.round_trip_time = 700ms;
  start_replay(1ms);
  for (const bool is_acked : {true, false}) {
    ASSERT_FALSE(limiter->is_holding_frames());
    limiter->record_write(100);
    position.written_bytes += 100;
    limiter->finish_record(/*has_message=*/false, 1500ms, now);
    const TimePoint written_at = now;
    while (limiter->is_holding_frames()) {
      EXPECT_EQ(limiter->get_record_budget(), 0U);
      now = limiter->take_poll_time().value_or(TimePoint::max());
      ASSERT_LT(now, written_at + 1600ms);
      if (is_acked && now >= written_at + 700ms) position.acked_bytes = position.written_bytes;
      limiter->update_budget(position, now);
    }
    EXPECT_GE(now - written_at, is_acked ? 700ms : 1500ms);
    EXPECT_EQ(limiter->get_record_budget() > 0, is_acked);
    EXPECT_FALSE(limiter->is_finished(/*has_backlog=*/false, now));
  }
}

TEST_F(ReplayLimiterTest, OnePromptAcknowledgementEndsTheCongestion) {
  position.round_trip_time = 2s;
  position.round_trip_deviation = 1s;
  start_replay(1ms);
  position.acked_bytes = position.written_bytes = 100;
  limiter->finish_record(/*has_message=*/false, 1500ms, now);
  now = limiter->take_poll_time().value_or(now + 1h);
  limiter->update_budget(position, now);
  EXPECT_FALSE(limiter->is_holding_frames());
  EXPECT_TRUE(limiter->is_finished(/*has_backlog=*/false, now));
}

TEST_F(ReplayLimiterTest, LatePollDoesNotProlongTheCongestion) {
  position.round_trip_time = 700ms;
  start_replay(1ms);
  position.acked_bytes = position.written_bytes = 100;
  position.round_trip_time = 200ms;
  limiter->finish_record(/*has_message=*/false, 1500ms, now);
  now = limiter->take_poll_time().value_or(now + 1h) + 1s;
  limiter->update_budget(position, now);
  EXPECT_TRUE(limiter->is_finished(/*has_backlog=*/false, now));
}

TEST_F(ReplayLimiterTest, WaitInTheSocketDoesNotProlongTheCongestion) {
  position.round_trip_time = 700ms;
  start_replay(1ms);
  position.written_bytes = 100;
  position.round_trip_time = 200ms;
  position.round_trip_deviation = 5ms;
  limiter->finish_record(/*has_message=*/false, 1500ms, now);
  const TimePoint acked_at = now + 1s;
  TcpSample waiting_position = position;
  waiting_position.round_trip_time = 700ms;
  position.acked_bytes = position.written_bytes;
  while (now < acked_at) {
    now = limiter->take_poll_time().value_or(now + 1h);
    limiter->update_budget(now < acked_at ? waiting_position : position, now);
  }
  EXPECT_TRUE(limiter->is_finished(/*has_backlog=*/false, now));
}

TEST_F(ReplayLimiterTest, EndsWithTheBacklogUnlessPacketsAreLostAndAtTheLatestAfterTheMaxDuration) {
  segment_bytes = 60'000;
  start_replay(round_trip_time);
  const TimePoint started_at = now;
  run_for(3s);
  EXPECT_FALSE(limiter->is_finished(/*has_backlog=*/true, now));
  EXPECT_TRUE(limiter->is_finished(/*has_backlog=*/false, now));
  segments_per_loss = 2;
  run_for(3s);
  EXPECT_FALSE(limiter->is_finished(/*has_backlog=*/false, now));
  EXPECT_TRUE(limiter->is_finished(/*has_backlog=*/true, started_at + ReplayLimiter::kMaxDuration));
}

}  // namespace
}  // namespace seqlink::session
