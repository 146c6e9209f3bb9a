// How soon a message shows that its peer has stopped answering, and what the probes cost.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

using testing::AllOf;
using testing::Ge;
using testing::Le;

// Two daemons, of which the first has measured a network without delays.
class ProbeTest : public testing::Test {
 protected:
  ProbeTest() {
    exchange_messages(5s);
    simulation.run_for(100ms);
  }

  void send_request() { link.owner.application.send_message(link, 0, 100); }
  void exchange_messages(Duration duration) {
    Process& peer = simulation.get_process(1);
    for (Duration time{}; time < duration; time += 100ms) {
      send_request();
      simulation.run_for(5ms);
      peer.application.send_message(peer.get_link("daemon.0"), 0, 100);
      simulation.run_for(95ms);
    }
  }
  [[nodiscard]] bool is_unanswered() const {
    return !link.owner.probe_results.get_unanswered_peers().empty();
  }
  // Returns `timeout` if the peer is not listed by then.
  Duration measure_detection_time(Duration timeout = 5s) {
    Duration time{};
    for (; time < timeout && !is_unanswered(); time += 5ms) simulation.run_for(5ms);
    return time;
  }
  // Returns whether the peer was listed.
  bool pause_peer_after_request(Duration duration) {
    simulation.get_process(1).pause_process();
    send_request();
    simulation.run_for(duration);
    const bool was_unanswered = is_unanswered();
    simulation.get_process(1).resume_process();
    simulation.run_for(100ms);
    EXPECT_FALSE(is_unanswered());
    return was_unanswered;
  }

  Simulation simulation{1, {.has_probes = true, .send_interval = 1'000'000h, .has_calls = true}};
  Link& link = simulation.get_process(0).get_link("daemon.1");
};

TEST_F(ProbeTest, IsolatedPeerIsListedWithin150MsAndUntilItReconnects) {
  simulation.set_isolated(1, true);
  send_request();
  EXPECT_THAT(measure_detection_time(), AllOf(Ge(120ms), Le(150ms)));
  simulation.run_for(30s);
  EXPECT_TRUE(is_unanswered());
  simulation.set_isolated(1, false);
  simulation.run_for(8s);
  EXPECT_FALSE(is_unanswered());
}

TEST_F(ProbeTest, PeerWithABlockedHandlerAnswers) {
  simulation.get_process(1).application.block_handler(3s);
  send_request();
  EXPECT_EQ(measure_detection_time(3s), 3s);
}

TEST_F(ProbeTest, OwnPauseDoesNotCount) {
  simulation.set_isolated(1, true);
  send_request();
  simulation.run_for(50ms);
  link.owner.pause_process();
  simulation.run_for(500ms);
  link.owner.resume_process();
  EXPECT_THAT(measure_detection_time(), AllOf(Ge(30ms), Le(100ms)));
}

TEST_F(ProbeTest, TimeoutFollowsFrequentDelays) {
  for (int count = 0; count < 3; ++count) EXPECT_TRUE(pause_peer_after_request(300ms));
  exchange_messages(15s);
  EXPECT_FALSE(pause_peer_after_request(500ms));
  simulation.run_for(10min);  // Without traffic, the delays stay the latest knowledge.
  EXPECT_FALSE(pause_peer_after_request(500ms));
  exchange_messages(31s);
  EXPECT_TRUE(pause_peer_after_request(200ms));
}

TEST_F(ProbeTest, OutageDoesNotRaiseTheTimeout) {
  EXPECT_TRUE(pause_peer_after_request(3s));
  EXPECT_TRUE(pause_peer_after_request(200ms));
}

// Bug 923.
TEST_F(ProbeTest, TenthShortOutageIsDetectedAsSoonAsTheFirst) {
  for (int count = 0; count < 10; ++count) {
    EXPECT_TRUE(pause_peer_after_request(500ms));
    exchange_messages(2s);
    EXPECT_EQ(link.owner.probe_results.get_timeout(), ProbeTimeout::kMinTimeout);
  }
}

TEST_F(ProbeTest, DelayWithinTheTimeoutRaisesItAtOnce) {
  EXPECT_FALSE(pause_peer_after_request(90ms));
  EXPECT_FALSE(pause_peer_after_request(200ms));
}

TEST(ProbeTimeoutTest, OverlappingWaitsAreOneOutage) {
  ProbeTimeout timeout;
  TimePoint now = TimePoint() + 1h;
  for (int count = 0; count < 20; ++count) EXPECT_FALSE(timeout.record_outage(500ms, now += 10ms));
  EXPECT_FALSE(timeout.record_outage(500ms, now += 1s));
  EXPECT_TRUE(timeout.record_outage(500ms, now += 1s));
  EXPECT_FALSE(timeout.record_outage(500ms, now += 10s));
}

// Returns the timeout of a process with 200 peers, of which `slow_peer_count` have had delays that grew to 3
// s.
ProbeTimeout record_growing_delays(int slow_peer_count, TimePoint& now) {
  ProbeTimeout timeout;
  for (Duration delay = 20ms; delay <= 3s; delay += 20ms) {
    timeout.record_traffic(now += 100ms);
    for (int peer = 0; peer < slow_peer_count; ++peer) timeout.record_delay(std::to_string(peer), delay, 200);
  }
  return timeout;
}

TEST(ProbeTimeoutTest, FewPeersRaiseItOnlyToOneSecond) {
  TimePoint now;
  EXPECT_EQ(record_growing_delays(16, now).get_timeout(), 1s);
  EXPECT_EQ(record_growing_delays(17, now).get_timeout(), 6s);
}

TEST(ProbeTimeoutTest, OneOfFewPeersRaisesItOnlyToOneSecond) {
  for (const std::size_t peer_count : {2, 7, 19}) {
    ProbeTimeout timeout;
    TimePoint now;
    for (int count = 0; count < 120; ++count) timeout.record_traffic(now += 100ms);
    for (const Duration delay : {900ms, 1600ms, 3000ms}) timeout.record_delay("0", delay, peer_count);
    EXPECT_EQ(timeout.get_timeout(), 1s) << peer_count << " peers";
  }
}

TEST(ProbeTimeoutTest, ExpiredDelaysOfManyPeersDoNotSupportANewOne) {
  TimePoint now;
  ProbeTimeout timeout = record_growing_delays(17, now);
  for (int count = 0; count < 300; ++count) timeout.record_traffic(now += 100ms);
  EXPECT_EQ(timeout.get_timeout(), ProbeTimeout::kMinTimeout);
  timeout.record_delay("0", 900ms, 200);
  EXPECT_EQ(timeout.get_timeout(), 1s);
}

TEST_F(ProbeTest, RequestsAndRepliesCauseNoPing) {
  const std::uint64_t ping_count = simulation.get_statistics().pings;
  exchange_messages(20s);
  EXPECT_EQ(simulation.get_statistics().pings, ping_count);
}

TEST_F(ProbeTest, SampleHasTheShortestResponseTimeAndOmitsPongsAndOutages) {
  const auto send_reply = [&] {
    Process& peer = simulation.get_process(1);
    peer.application.send_message(peer.get_link("daemon.0"), 0, 100);
    simulation.run_for(100ms);
  };
  std::ignore = link.peer.take_response_sample();  // The first request has waited for the handshake.
  exchange_messages(1s);
  EXPECT_THAT(link.peer.take_response_sample().min_response_time, AllOf(Ge(5ms), Le(8ms)));
  EXPECT_TRUE(simulation.get_process(1).get_link("daemon.0").peer.take_response_sample().has_answered_peer);
  for (const Duration delay : {400ms, 300ms}) {
    send_request();
    simulation.run_for(delay);
    send_reply();
  }
  EXPECT_TRUE(pause_peer_after_request(200ms));
  send_reply();
  const ResponseSample sample = link.peer.take_response_sample();
  EXPECT_THAT(sample.min_response_time, AllOf(Ge(298ms), Le(305ms)));
  EXPECT_EQ(sample.response_count, 2);
}

using ProbeKnownIssueTest = ProbeTest;

// Nothing links a plain answer to its request. Every answer here takes 5 ms.
TEST_F(ProbeKnownIssueTest, OneWayMessagesDoNotChangeTheResponseTimeOfPlainRequests) {
  const auto measure_requests = [&] {
    for (int count = 0; count < 2; ++count) {
      send_request();
      exchange_messages(500ms);
    }
    return link.peer.take_response_sample();
  };
  std::ignore = measure_requests();
  const ResponseSample sample = measure_requests();
  ASSERT_TRUE(sample.has_time());
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(sample.min_response_time, 10ms), "min_response_time");
}

class CallTimingTest : public ProbeTest {
 protected:
  // Makes 20 calls in one second, beside two plain messages that get no answer.
  ResponseSample measure_calls(Duration worker_time) {
    simulation.get_process(1).application.get_calls().worker_time = worker_time;
    for (int count = 0; count < 20; ++count) {
      if (count % 10 == 0) send_request();
      link.owner.application.get_calls().send_request(link, 100);
      simulation.run_for(50ms);
    }
    return link.peer.take_response_sample();
  }
};

TEST_F(CallTimingTest, OneWayMessagesDoNotChangeTheResponseTime) {
  std::ignore = measure_calls(5ms);
  const ResponseSample sample = measure_calls(5ms);
  EXPECT_THAT(sample.min_response_time, AllOf(Ge(5ms), Le(10ms)));
  EXPECT_EQ(sample.response_count, 20);
}

TEST_F(CallTimingTest, UnansweredCallCountsWithItsAgeUnlessLaterOnesAreAnswered) {
  simulation.get_process(1).application.get_calls().hold_requests(1);
  std::ignore = measure_calls(5ms);
  EXPECT_LE(measure_calls(5ms).min_response_time, 10ms);
  std::ignore = measure_calls(10s);
  const ResponseSample sample = measure_calls(10s);
  EXPECT_THAT(sample.min_response_time, AllOf(Ge(1900ms), Le(2100ms)));
  EXPECT_EQ(sample.response_count, 0);
}

TEST_F(CallTimingTest, PeriodInWhichAdmissionRefusesEveryCallHasAResponseTime) {
  const auto count_accepted_calls = [&] {
    return link.peer.get_status(*link.current_session, link.get_time()).messages_accepted;
  };
  std::ignore = measure_calls(5ms);
  simulation.get_process(1).application.get_calls().worker_time = 100ms;
  int refused_period_count = 0;
  for (int period = 0; period < 15; ++period) {
    const std::uint64_t accepted_count = count_accepted_calls();
    for (int count = 0; count < 100; ++count) {
      link.owner.application.get_calls().send_request(link, 100);
      simulation.run_for(10ms);
    }
    const ResponseSample sample = link.peer.take_response_sample();
    if (count_accepted_calls() > accepted_count) continue;
    ++refused_period_count;
    ASSERT_TRUE(sample.has_time()) << "period " << period;
    EXPECT_GE(sample.min_response_time, 100ms) << "period " << period;
  }
  EXPECT_GT(refused_period_count, 0);
}

// Such waits would take the Pings that a later wait for a failed peer needs.
TEST(ProbeLimitTest, ShortAckEndsAWaitThatTheLimitOnPingsHasDelayed) {
  constexpr std::size_t kDaemonCount = 61;
  Simulation simulation(1, {.daemon_count = kDaemonCount,
                            .limit_bytes = MessengerConfig().inbox_limit_bytes,
                            .has_probes = true,
                            .send_interval = 1'000'000h});
  Process& primary = simulation.get_process(0);
  primary.application.send_to_all_daemons();
  const auto send_requests = [&] {
    for (Link* link : primary.list_links()) primary.application.send_message(*link, 0, 100);
  };
  const auto send_replies = [&] {
    for (std::size_t index = 1; index < kDaemonCount; ++index) {
      Process& replica = simulation.get_process(index);
      replica.application.send_message(replica.get_link(primary.name), 0, 100);
    }
  };
  // The first rounds grant credit. The last one ends with a message that gets no answer.
  for (int round = 0; round < 4; ++round) {
    simulation.run_for(3s);
    send_requests();
    simulation.run_for(5ms);
    send_replies();
    simulation.run_for(5ms);
  }
  send_requests();
  simulation.run_for(2s);
  const std::uint64_t ping_count = simulation.get_statistics().pings;
  simulation.run_for(20s);
  EXPECT_EQ(simulation.get_statistics().pings, ping_count);
}

TEST_F(ProbeTest, OneWayTrafficCausesFewPingsAndStillShowsAFailure) {
  constexpr int kMessageCount = 3000;
  const std::uint64_t ping_count = simulation.get_statistics().pings;
  for (int index = 0; index < kMessageCount; ++index) {
    send_request();
    simulation.run_for(10ms);
  }
  EXPECT_LT(simulation.get_statistics().pings - ping_count, kMessageCount * 3 / 200);
  simulation.set_isolated(1, true);
  simulation.run_for(10ms);
  send_request();
  EXPECT_LT(measure_detection_time(), 1500ms);
}

}  // namespace
}  // namespace seqlink::session::simulation
