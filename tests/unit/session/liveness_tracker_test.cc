#include "session/liveness_tracker.h"

#include <gtest/gtest.h>

namespace seqlink::session {
namespace {

using namespace std::chrono_literals;

// A streaming connection with a client, and no messages.
class LivenessTrackerTest : public testing::Test, public PeerHost {
 public:
  LivenessTrackerTest() {
    tracker.start_session(/*keeps_probe=*/false, now);
    tracker.set_peer_parameters({.connection_timeout = settings.connection_timeout});
    tracker.start_streaming(now);
  }

  std::shared_ptr<SessionState> create_session() override { return nullptr; }
  void start_dial(Duration /*delay*/, bool /*is_urgent*/) override {}
  void cancel_dial() override {}
  [[nodiscard]] TimePoint get_time() const override { return now; }
  void send_frames(ConnectionId /*connection*/, wire::Bytes /*frames*/) override {}
  void close_connection(ConnectionId /*connection*/) override {}
  void set_active_connection(ConnectionId /*connection*/) override {}
  void schedule_wakeup() override {}
  void handle_superseded(Incarnation /*own*/, Incarnation /*reported*/,
                         std::optional<TimePoint> /*start_time*/) override {}

  wire::Ping write_ping() {
    std::array<std::byte, 256> buffer{};
    wire::FrameWriter writer(buffer);
    tracker.write_frames(writer, now);
    wire::Bytes frames = writer.get_written_bytes();
    return std::get<wire::Ping>(wire::decode_frame(frames).value());
  }

  TimePoint now{1h};
  flow::MemoryBudget budget{8 << 20, 1 << 10};
  PeerSettings settings{.handshake_timeout = 5s,
                        .connection_timeout = 6s,
                        .session_timeout = 120s,
                        .send_budget = &budget,
                        .inbox_budget = &budget};
  PeerContext context{.settings = settings,
                      .host = *this,
                      .session = std::make_shared<SessionState>(),
                      .is_peer_client = true};
  Path path{context};
  LivenessTracker tracker{context, path};
};

TEST_F(LivenessTrackerTest, OutageOfAPeersPreviousProcessLimitsNoReplay) {
  std::ignore = tracker.handle_tick(now += 30s);
  ASSERT_TRUE(tracker.has_recent_outage(now));
  tracker.start_session(/*keeps_probe=*/true, now);
  EXPECT_TRUE(tracker.has_recent_outage(now));
  tracker.start_session(/*keeps_probe=*/false, now);
  EXPECT_FALSE(tracker.has_recent_outage(now));
}

// Otherwise a client is evicted in the step that reads its answer.
TEST_F(LivenessTrackerTest, PongEndsTheUnansweredTimeBeforeItsRecordIsCounted) {
  tracker.continue_probing(0s, now);
  const wire::Ping ping = write_ping();
  tracker.advance_probe(flow::kProbeTimeout);
  EXPECT_FALSE(tracker.handle_pong({ping.identifier + 1, 0xff}));
  EXPECT_FALSE(tracker.get_condition().is_responsive());
  ASSERT_TRUE(tracker.handle_pong({ping.identifier, 0xff}));
  EXPECT_EQ(tracker.get_condition().unanswered_time, 0s);
}

TEST_F(LivenessTrackerTest, IdleSessionWithAClientOfRelease040KeepsTheShortKeepaliveInterval) {
  std::array<std::byte, 256> buffer{};
  wire::FrameWriter writer(buffer);
  for (int interval_index = 0; interval_index < 3; ++interval_index) {
    now += 2s;
    tracker.update_keepalive(now);
    ASSERT_TRUE(tracker.has_output()) << "interval " << interval_index;
    tracker.write_frames(writer, now);
    ASSERT_FALSE(tracker.has_output());
  }
}

TEST_F(LivenessTrackerTest, FirstKeepaliveAfterAMessageIsAnIdleAtTheEndOfTheIdleInterval) {
  tracker.set_peer_parameters(
      {.connection_timeout = settings.connection_timeout, .allows_idle_client = true});
  const auto write_record = [&] {
    std::array<std::byte, 256> buffer{};
    wire::FrameWriter writer(buffer);
    tracker.write_frames(writer, now);
    return writer.get_written_bytes().size();
  };
  tracker.update_keepalive(now += 6s);
  write_record();
  ++context.session->received_fragment_count;
  now += 1s;
  EXPECT_GT(write_record(), wire::kIdleFrameBytes);  // With the reply.
  tracker.update_keepalive(now += 5500ms);
  EXPECT_FALSE(tracker.has_output());
  tracker.update_keepalive(now += 250ms);
  ASSERT_TRUE(tracker.has_output());
  EXPECT_EQ(write_record(), wire::kIdleFrameBytes);
}

TEST_F(LivenessTrackerTest, ReadsStartOneTickEarlyOnlyIfTheLastArrivalTimeIsUnknown) {
  tracker.set_peer_parameters(
      {.connection_timeout = settings.connection_timeout, .allows_idle_client = true});
  // Returns the number of ticks that have read the socket.
  const auto receive_keepalive = [&] {
    const TimePoint arrival_time = now + 5750ms;
    for (int read_count = 0;; std::ignore = tracker.handle_tick(now)) {
      read_count += tracker.is_keepalive_expected(now += 250ms) ? 1 : 0;
      if (now < arrival_time) continue;
      tracker.record_input(now);
      return read_count;
    }
  };
  tracker.record_input(now);
  std::ignore = tracker.handle_tick(now);
  tracker.record_input(now);
  for (const int expected_read_count : {1, 2, 1, 2}) EXPECT_EQ(receive_keepalive(), expected_read_count);
}

TEST_F(LivenessTrackerTest, PeerOfRelease050GetsEveryAck) {
  std::array<std::byte, 256> buffer{};
  wire::FrameWriter writer(buffer);
  tracker.update_keepalive(now += 2s);
  tracker.write_frames(writer, now);
  tracker.update_keepalive(now += 2s);
  tracker.set_peer_parameters({.connection_timeout = settings.connection_timeout,
                               .frame_types = (std::uint64_t{2} << wire::kFrameType<wire::EpochData>)-1});
  EXPECT_FALSE(tracker.try_postpone_acks(writer));
  tracker.set_peer_parameters({.connection_timeout = settings.connection_timeout});
  EXPECT_TRUE(tracker.try_postpone_acks(writer));
}

TEST_F(LivenessTrackerTest, SilenceLeadsToAPingThenToADialAndThenToAClose) {
  for (Duration silence = 250ms; silence <= 6s; silence += 250ms) {
    SCOPED_TRACE(silence / 1ms);
    EXPECT_EQ(tracker.handle_tick(now + silence), 250ms);
    EXPECT_EQ(tracker.has_output(), silence >= 2s);
    EXPECT_EQ(decide_replacement({.connection_timeout = 6s, .silence = tracker.get_connection_stall()}),
              silence >= 3500ms ? ReplacementCause::silence : ReplacementCause::none);
    EXPECT_EQ(tracker.check_connection(now + silence).has_value(), silence < 6s);
  }
}

}  // namespace
}  // namespace seqlink::session
