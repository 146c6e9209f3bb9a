#include "session/path.h"

#include <gtest/gtest.h>

#include <array>

#include "common/connect_schedule.h"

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
  condition.shares_link_with_replays = true;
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

TEST(ConnectScheduleTest, DialsOfAnOutageShareABudgetThatEachSuccessRefills) {
  ConnectBudget budget;
  const auto count_repetitions = [&](TimePoint now) {
    int count = 0;
    for (; budget.get_earliest_time() <= now; ++count) budget.record_repetition(now);
    return count;
  };
  TimePoint now{1h};
  EXPECT_EQ(count_repetitions(now), ConnectBudget::kMaxSavedCount);
  EXPECT_EQ(count_repetitions(now += 1s), 25);
  budget.record_success(now);
  EXPECT_EQ(count_repetitions(now), ConnectBudget::kRepetitionsPerSuccess);
  for (int count = 0; count < 100; ++count) budget.record_success(now);
  EXPECT_EQ(count_repetitions(now), ConnectBudget::kMaxSavedCount);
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

// A streaming connection with a daemon, whose TCP state the test sets.
class PathTimerTest : public testing::Test, public PeerHost {
 public:
  PathTimerTest() {
    timers.expire_timers(now);
    context.session->connection.established_at = now;
    path.set_parameters(settings.connection_timeout, kMinRetransmissionTimeout, /*checks_all_writes=*/false);
    path.start_streaming(now);
  }

  std::shared_ptr<SessionState> create_session() override { return nullptr; }
  void start_dial(Duration /*delay*/, bool /*is_urgent*/) override {}
  void cancel_dial() override {}
  [[nodiscard]] TimePoint get_time() const override { return now; }
  TcpSample sample_tcp() override {
    ++sample_count;
    return sample;
  }
  ProbeTimers* get_probe_timers() override { return &timers; }
  void send_frames(ConnectionId /*connection*/, wire::Bytes /*frames*/) override {}
  void close_connection(ConnectionId /*connection*/) override {}
  void set_active_connection(ConnectionId /*connection*/) override {}
  void schedule_wakeup() override {}
  void handle_superseded(Incarnation /*own*/, Incarnation /*reported*/,
                         std::optional<TimePoint> /*start_time*/) override {}

  void write_request() {
    path.expect_answer();
    path.record_write({sample.written_bytes, sample.written_bytes + 100}, now);
    sample.written_bytes += 100;
  }
  void receive_answer() {
    sample.acked_bytes = sample.written_bytes;
    path.record_confirmation();
    path.record_input(now);
  }
  // Returns the time until the last timer has expired.
  Duration run_timers() {
    const TimePoint start_time = now;
    while (timers.get_next_deadline() != TimePoint::max()) {
      timers.expire_timers(now = std::max(now, timers.get_next_deadline()));
      path.check_acks(now);
    }
    return now - start_time;
  }

  TimePoint now{1h};
  TcpSample sample{.min_round_trip_time = 100us, .round_trip_time = 100us, .is_awaiting_ack = true};
  int sample_count = 0;
  flow::MemoryBudget budget{8 << 20, 1 << 10};
  PeerSettings settings{.handshake_timeout = 5s,
                        .connection_timeout = 6s,
                        .session_timeout = 120s,
                        .send_budget = &budget,
                        .inbox_budget = &budget};
  PeerContext context{.settings = settings,
                      .host = *this,
                      .session = std::make_shared<SessionState>(),
                      .is_peer_client = false};
  ProbeResults results;
  ProbeTimers timers{results};
  Path path{context};
};

TEST_F(PathTimerTest, AnsweredRequestCostsNoWakeupAndNoSample) {
  write_request();
  receive_answer();
  EXPECT_EQ(timers.get_next_deadline(), TimePoint::max());
  path.check_acks(now += 1s);
  EXPECT_EQ(sample_count, 0);
}

TEST_F(PathTimerTest, SlowAnswerCostsOneSample) {
  write_request();
  sample.acked_bytes = sample.written_bytes;
  EXPECT_EQ(run_timers(), 20ms);
  EXPECT_FALSE(path.is_stalled());
  EXPECT_EQ(sample_count, 1);
}

TEST_F(PathTimerTest, QueuePostponesAStallOnlyWhileTcpStillShowsIt) {
  sample.round_trip_time = 18100us;
  write_request();
  EXPECT_GT(run_timers(), 150ms);
  EXPECT_TRUE(path.is_stalled());
  receive_answer();
  EXPECT_FALSE(path.is_stalled());

  now += 1s;
  sample.round_trip_time = 100us;
  write_request();
  EXPECT_EQ(run_timers(), 20ms);
  EXPECT_TRUE(path.is_stalled());
}

TEST_F(PathTimerTest, LongTimeoutOutlastsTheConnectionsOwnLimitedReplay) {
  path.limit_replay_if_needed(1 << 20, now);
  path.end_replay_limit();
  write_request();
  EXPECT_EQ(run_timers(), 3500ms);
  receive_answer();
  now += ReplayLimiter::kMaxDuration;
  write_request();
  EXPECT_EQ(run_timers(), 20ms);
}

TEST_F(PathTimerTest, ReplacementThatHasNeverSeenAnEmptyQueueKeepsTheEarlierMinimum) {
  path.take_sample(now);
  path.end_connection(now);
  sample.min_round_trip_time = sample.round_trip_time = 15ms;
  write_request();
  EXPECT_GT(run_timers(), 200ms);
}

}  // namespace
}  // namespace seqlink::session
