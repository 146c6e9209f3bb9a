// Which deliveries of a closed session count as a stall of their receiver.
#include "cluster/ended_session_tracker.h"

#include <gtest/gtest-spi.h>

#include "cluster/paused_channel_tracker.h"
#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

class EndedSessionTrackerTest : public MessengerTest {
 protected:
  void deliver_message() {
    const std::size_t index = request_count;
    send_messages(source, index, 1);
    ASSERT_TRUE(wait_until([&] { return request_count > index; }));
  }

  void close_session() {
    source.close();
    std::ignore = server.wait_for_reset();
    tracker.add_session(server.get_resets().at(0).session);
  }

  Duration update_stall() {
    tracker.update_ages(Clock::now());
    return tracker.get_delivery_stall();
  }

  std::array<DeferredConfirmation, 2> requests;
  std::atomic<std::size_t> request_count = 0;
  const TestNode client{make_config(1)};
  const TestNode server{make_limited_config(2, 64 * kMiB), {.on_message = [this](Delivery& delivery) {
                          requests.at(request_count) = delivery.defer_confirmation();
                          ++request_count;
                        }}};
  const Session source = client.connect_to(server);
  cluster::EndedSessionTracker tracker;
};

TEST_F(EndedSessionTrackerTest, DeliveryThatOnlyADeferredSendHoldsIsNoStall) {
  deliver_message();
  const Session target = server.open_session("daemon.3");  // It has no address.
  while (target.get_status().deferred_messages == 0)
    ASSERT_TRUE(requests[0].send_or_defer(target, make_message(0, 64 * kKiB, 1)));
  requests[0].confirm();
  close_session();
  EXPECT_TRUE(holds_for([&] { return update_stall() == Duration::zero(); }));
}

TEST_F(EndedSessionTrackerTest, DeliveryDoesNotInheritTheAgeOfAConfirmedOne) {
  deliver_message();
  ASSERT_TRUE(
      wait_until([&] { return server.open_session("daemon.1").get_status().delivery_stall >= 500ms; }));
  const TimePoint send_time = Clock::now();
  deliver_message();
  close_session();
  ASSERT_TRUE(wait_until([&] { return update_stall() >= 500ms; }));
  requests[0].confirm();
  const Duration stall = update_stall();
  EXPECT_LT(stall, Clock::now() - send_time + 250ms);
  EXPECT_TRUE(wait_until([&] { return update_stall() > stall; }));
}

class PausedChannelTrackerTest : public MessengerTest {
 protected:
  // Returns the server's session, which has delivered `delivery_count` messages and holds one behind a pause.
  Session open_blocked_session(std::size_t delivery_count) {
    remaining_count = delivery_count;
    source = client.connect_to(server);
    send_messages(source, 0, delivery_count + 1);
    EXPECT_TRUE(wait_until([&] { return remaining_count == 0; }));
    Session session = server.open_session("daemon.1");
    EXPECT_TRUE(wait_until([&] { return session.get_status().blocked_channels == 1; }));
    EXPECT_TRUE(wait_until([&] { return session.get_status().blocked_age >= min_blocked_age; }));
    return session;
  }

  Session close_blocked_session(std::size_t delivery_count) {
    Session session = open_blocked_session(delivery_count);
    source.close();
    ++close_count;
    EXPECT_TRUE(wait_until([&] {
      return server.get_resets().size() == close_count && client.get_resets().size() == close_count;
    }));
    tracker.add_session(session, ResetReason::peer_closed);
    return session;
  }

  // Returns the stall after that time, in whole seconds.
  std::int64_t advance_time(int second_count) {
    for (int index = 0; index < second_count; ++index) tracker.update_waits(*server.operator->(), now += 1s);
    return tracker.get_delivery_stall() / 1s;
  }

  std::atomic<std::size_t> remaining_count = 0;
  std::size_t close_count = 0;
  Duration min_blocked_age = 100ms;
  const TestNode client{make_config(1)};
  const TestNode server{make_config(2), {.on_message = [this](Delivery& delivery) {
                          if (remaining_count == 1) delivery.session.pause_delivery(0);
                          --remaining_count;
                        }}};
  Session source = client.connect_to(server);
  cluster::PausedChannelTracker tracker;
  TimePoint now;
};

TEST_F(PausedChannelTrackerTest, WaitContinuesOverSessionsAndExpiresWithoutOne) {
  close_blocked_session(8);
  EXPECT_EQ(advance_time(3), 0);
  close_blocked_session(1);
  EXPECT_GE(advance_time(3), 3);
  close_blocked_session(1);
  EXPECT_GE(advance_time(1), 6);
  EXPECT_EQ(advance_time(10), 0);
}

TEST_F(PausedChannelTrackerTest, WaitContinuesInAnOpenSessionUntilItIsResumed) {
  close_blocked_session(1);
  const Session session = open_blocked_session(1);
  EXPECT_GE(advance_time(20), 20);
  session.resume_delivery(0);
  ASSERT_TRUE(source.flush(10s));
  EXPECT_EQ(advance_time(1), 0);
}

TEST_F(PausedChannelTrackerTest, SessionsThatProgressBeforeTheirPauseAreNoStall) {
  for (int index = 0; index < 3; ++index) {
    close_blocked_session(2);
    EXPECT_EQ(advance_time(3), 0);
  }
}

TEST_F(PausedChannelTrackerTest, SessionsThatEndDuringAShortPauseAreNoStall) {
  min_blocked_age = {};
  for (int index = 0; index < 4; ++index) {
    const Session session = open_blocked_session(1);
    source.close();
    ASSERT_TRUE(wait_until(
        [&] { return std::ssize(server.get_resets()) > index && std::ssize(client.get_resets()) > index; }));
    // A starved machine can prolong the pause.
    if (session.get_status().blocked_age < 50ms) tracker.add_session(session, ResetReason::peer_closed);
    EXPECT_EQ(advance_time(5), 0);
  }
}

TEST_F(PausedChannelTrackerTest, ResumeOfTheFirstOrTheLastEndedSessionEndsTheWait) {
  for (const bool is_first_resumed : {true, false}) {
    const Session first = close_blocked_session(1);
    advance_time(3);
    const Session last = close_blocked_session(1);
    EXPECT_GE(advance_time(1), 3);
    (is_first_resumed ? first : last).resume_delivery(0);
    EXPECT_EQ(advance_time(1), 0);
  }
}

using PausedChannelKnownIssueTest = PausedChannelTrackerTest;

TEST_F(PausedChannelKnownIssueTest, WaitContinuesIfThePeerRetriesEvery12Seconds) {
  for (int index = 0; index < 3; ++index) {
    advance_time(12);
    close_blocked_session(1);
  }
  const std::int64_t stall_seconds = advance_time(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(stall_seconds, 10), "stall_seconds");
}

TEST_F(PausedChannelKnownIssueTest, WaitContinuesIfThePeerClosesEachSessionAtOnce) {
  min_blocked_age = {};
  for (int index = 0; index < 4; ++index) {
    const Session session = open_blocked_session(1);
    source.close();
    ++close_count;
    ASSERT_TRUE(wait_until([&] {
      return server.get_resets().size() == close_count && client.get_resets().size() == close_count;
    }));
    ASSERT_EQ(session.get_status().blocked_channels, 1);
    // A CPU shortage can delay the close.
    if (session.get_status().blocked_age < 50ms) tracker.add_session(session, ResetReason::peer_closed);
    advance_time(5);
  }
  const std::int64_t stall_seconds = advance_time(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(stall_seconds, 10), "stall_seconds");
}

TEST_F(PausedChannelKnownIssueTest, WaitContinuesIfEachSessionDispatchesTwoMessages) {
  const auto measure_stall_seconds = [&](std::size_t delivery_count) {
    for (int index = 0; index < 3; ++index) {
      advance_time(5);
      close_blocked_session(delivery_count);
    }
    return advance_time(1);
  };
  ASSERT_GE(measure_stall_seconds(1), 10);
  const std::int64_t stall_seconds = measure_stall_seconds(2);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(stall_seconds, 10), "stall_seconds");
}

TEST_F(PausedChannelKnownIssueTest, WaitOfARestartingClientContinuesBesideAnIdleOneWithItsCertificate) {
  const MessengerConfig config = environment.make_client_config("client.app");
  const auto measure_stall_seconds = [&] {
    for (int index = 0; index < 3; ++index) {
      advance_time(5);
      remaining_count = 1;
      const TestNode restarted_client(config);
      const Session client_session = restarted_client.connect_to(server);
      send_messages(client_session, 0, 2);
      EXPECT_TRUE(wait_until([&] { return remaining_count == 0; }));
      const Session session = server.get_deliveries().back().session;
      EXPECT_TRUE(wait_until([&] { return session.get_status().blocked_age >= min_blocked_age; }));
      client_session.close();
      ++close_count;
      EXPECT_TRUE(wait_until([&] { return server.get_resets().size() == close_count; }));
      tracker.add_session(session, ResetReason::peer_closed);
    }
    return advance_time(1);
  };
  ASSERT_GE(measure_stall_seconds(), 10);
  remaining_count = 2;  // The first message pauses nothing.
  const TestNode idle_client(config);
  const Session idle_session = establish_session(idle_client, server);
  const std::int64_t stall_seconds = measure_stall_seconds();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(stall_seconds, 10), "stall_seconds");
}

// The daemon is healthy: it resumes each session that is still open after its pause.
TEST_F(PausedChannelKnownIssueTest, EndedSessionsThatAHealthyDaemonNeverResumesAreNoStall) {
  for (int index = 0; index < 3; ++index) {
    advance_time(5);
    close_blocked_session(1);
  }
  const std::int64_t stall_seconds = advance_time(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(stall_seconds, 10), "stall_seconds");
  open_blocked_session(1).resume_delivery(0);
  ASSERT_TRUE(source.flush(kTestTimeout));
  EXPECT_EQ(advance_time(1), 0);
}

}  // namespace
}  // namespace seqlink::test
