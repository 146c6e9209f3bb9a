// Scripted faults that need long or exact timing. The checker runs throughout, and finish_run checks that
// every accepted message is confirmed or reported and that sessions reconnect within 10 s.
#include <gmock/gmock.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

// The parameter is the seed. Its parity decides whether the faulty node is the controller.
class SessionScenarioTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static bool is_connected(Process& process, const Process& peer) {
    const SessionRecord* session = process.get_link(peer.name).current_session;
    return session != nullptr && session->connection.state != ConnectionState::disconnected;
  }

  const std::size_t faulty_index = GetParam() % 2;
  const std::size_t other_index = 1 - faulty_index;
};

TEST_P(SessionScenarioTest, ThousandSimultaneousRedialsEachEndWithOneConnection) {
  Simulation simulation(GetParam(), {.send_interval = 20ms, .burst_count = 1, .payload_bytes = 64});
  Process& first = simulation.get_process(0);
  Process& second = simulation.get_process(1);
  for (int round = 0; round < 1000; ++round) {
    simulation.cut_all_connections();
    simulation.run_for(400ms);
    ASSERT_TRUE(is_connected(first, second) && is_connected(second, first)) << "round " << round;
    ASSERT_EQ(first.get_link(second.name).connections.size(), 1U) << "round " << round;
  }
  EXPECT_THAT(simulation.finish_run().notices, IsEmpty());
}

TEST_P(SessionScenarioTest, PausesOf30SecondsLoseNothingAndACrashGivesANotice) {
  Simulation simulation(GetParam(), {});
  for (const std::size_t index : {faulty_index, other_index}) {
    simulation.run_for(2s);
    simulation.get_process(index).pause_process();
    simulation.run_for(30s);
    simulation.get_process(index).resume_process();
  }
  const std::uint64_t deliveries = simulation.get_statistics().deliveries;
  simulation.run_for(10s);
  EXPECT_GT(simulation.get_statistics().deliveries, deliveries);
  EXPECT_THAT(simulation.get_statistics().notices, IsEmpty());
  simulation.get_process(other_index).crash_process(true);
  simulation.run_for(3s);
  const Statistics statistics = simulation.finish_run();
  EXPECT_THAT(statistics.notices, ElementsAre(Pair(ResetReason::peer_restarted, 1)));
  EXPECT_GT(statistics.maybe_delivered_messages, 0U);
}

TEST_P(SessionScenarioTest, PausedDaemonDoesNotStopTheOthers) {
  Simulation simulation(
      GetParam(),
      {.daemon_count = 3, .limit_bytes = 64 << 10, .max_message_bytes = 4096, .send_interval = 20ms});
  simulation.run_for(2s);
  simulation.get_process(faulty_index).pause_process();
  for (int second = 0; second < 30; ++second) {
    const std::uint64_t deliveries = simulation.get_statistics().deliveries;
    simulation.run_for(1s);
    ASSERT_GT(simulation.get_statistics().deliveries, deliveries + 20) << "second " << second;
  }
  const Statistics statistics = simulation.finish_run();
  EXPECT_GT(statistics.refusals, 0U);
  EXPECT_THAT(statistics.notices, IsEmpty());
}

TEST_P(SessionScenarioTest, NewWorkForASilentPeerBorrowsLittleUntilThePeerAnswers) {
  // At about 100 KB/s, the queue would reach 3 MB during the pause, and a window may take 2.4 MB.
  constexpr std::size_t kLimitBytes = 16 << 20;
  Simulation simulation(GetParam(), {.limit_bytes = kLimitBytes, .send_interval = 15ms});
  const Process& sender = simulation.get_process(other_index);
  simulation.run_for(2s);
  simulation.get_process(faulty_index).pause_process();
  simulation.run_for(30s);
  EXPECT_TRUE(sender.application.has_refused_send());
  EXPECT_LE(sender.queued_bytes, kLimitBytes / 32);

  // The peer now answers but delivers nothing, so only the end of its silence can admit more.
  Process& receiver = simulation.get_process(faulty_index);
  receiver.resume_process();
  receiver.application.pause_delivery(receiver.get_link(sender.name), 1h);
  simulation.run_for(30s);
  EXPECT_GT(sender.queued_bytes, kLimitBytes / 16);
  EXPECT_THAT(simulation.finish_run().notices, IsEmpty());
}

TEST_P(SessionScenarioTest, PartitionOf30SecondsKeepsTheSessionAndOneOf5MinutesResetsIt) {
  Simulation simulation(GetParam(), {});
  for (const Duration duration : {30s, 310s}) {
    simulation.run_for(2s);
    EXPECT_THAT(simulation.get_statistics().notices, IsEmpty());
    simulation.set_isolated(faulty_index, true);
    simulation.run_for(duration);
    EXPECT_FALSE(is_connected(simulation.get_process(0), simulation.get_process(1)));
    simulation.set_isolated(faulty_index, false);
    simulation.run_for(10s);
    EXPECT_TRUE(is_connected(simulation.get_process(0), simulation.get_process(1)));
  }
  EXPECT_EQ(simulation.finish_run().notices[ResetReason::session_timeout], 2U);
}

TEST_P(SessionScenarioTest, LongSaturatedRingSurvivesAPausedDaemonAndAPausedConsumer) {
  Simulation simulation(GetParam(), {.daemon_count = 30,
                                     .limit_bytes = 128 << 10,
                                     .max_message_bytes = 8 << 10,
                                     .send_interval = 100ms,
                                     .payload_bytes = 8 << 10,
                                     .has_fixed_size = true,
                                     .forward_percent = 100,
                                     .forwarding = Forwarding::ring,
                                     .max_hop_count = 29});
  Process& faulty = simulation.get_process(faulty_index + 28);
  simulation.run_for(2s);
  faulty.pause_process();
  simulation.run_for(30s);
  faulty.resume_process();
  faulty.application.pause_delivery(faulty.get_link(simulation.get_process(faulty_index + 27).name), 1h);
  simulation.run_for(30s);
  for (std::size_t index = 0; index < faulty.get_node_index(); ++index)
    EXPECT_TRUE(simulation.get_process(index).application.has_refused_send()) << "daemon " << index;
  EXPECT_THAT(simulation.finish_run().notices, IsEmpty());
}

TEST_P(SessionScenarioTest, OldConnectionCarriesTrafficUntilItsReplacementIsAccepted) {
  Simulation simulation(GetParam(), {.send_interval = 10ms});
  Link& link = simulation.get_process(faulty_index).get_link(simulation.get_process(other_index).name);
  simulation.run_for(2s);
  const ConnectionId old_connection = link.peer.get_active_connection();
  // The first dial gets no answer, and the second one stalls in its handshake.
  simulation.set_dial_fault(DialFault::unanswered);
  link.update_peer([](Peer& peer) { peer.replace_connection(); });
  for (int second = 0; second < 12; ++second) {
    if (second == 6) simulation.set_dial_fault(DialFault::stalled_handshake);
    const std::uint64_t deliveries = simulation.get_statistics().deliveries;
    simulation.run_for(1s);
    ASSERT_GT(simulation.get_statistics().deliveries, deliveries + 100) << "second " << second;
    ASSERT_EQ(link.peer.get_active_connection(), old_connection) << "second " << second;
  }
  EXPECT_EQ(link.connections.size(), 2U);
  simulation.set_dial_fault(DialFault::none);
  simulation.run_for(10s);
  EXPECT_NE(link.peer.get_active_connection(), old_connection);
  EXPECT_EQ(link.current_session->connection.connection_count, 2U);
  EXPECT_THAT(simulation.finish_run().notices, IsEmpty());
}

TEST_P(SessionScenarioTest, CutOfTheSurvivingOfTwoCrossingDialsNeedsNoFurtherSend) {
  for (Duration delay = 0ms; delay < 6ms; delay += 100us) {
    Simulation simulation(GetParam(), {.send_interval = 1000h});
    Process& sender = simulation.get_process(faulty_index);
    Process& receiver = simulation.get_process(other_index);
    // Both dial at once, and only the sender has a message.
    receiver.get_link(sender.name).update_peer([&](Peer& peer) {
      std::ignore = peer.open_session(receiver.world.scheduler.get_time());
      peer.replace_connection();
    });
    sender.application.send_to_all_daemons();
    simulation.run_for(delay);
    simulation.cut_all_connections();
    simulation.run_for(10s);
    ASSERT_EQ(simulation.get_statistics().deliveries, 1U) << "delay " << delay.count() << " ns";
    ASSERT_THAT(simulation.get_statistics().notices, IsEmpty());
  }
}

TEST_P(SessionScenarioTest, RestartBesideAHalfEstablishedSessionNeedsFewHandshakes) {
  for (Duration delay = 0ms; delay < 10ms; delay += 250us) {
    Simulation simulation(GetParam(), {.send_interval = 1ms});
    simulation.run_for(delay);
    simulation.get_process(faulty_index).crash_process(true);
    EXPECT_LE(simulation.finish_run().activations, 12U);
  }
}

TEST_P(SessionScenarioTest, ThousandsOfCutsInsideMessagesLeakNoBudget) {
  Simulation simulation(GetParam(), {.limit_bytes = 256 << 10,
                                     .max_message_bytes = 16 << 10,
                                     .record_bytes = 1024,
                                     .socket_buffer_bytes = 2048,
                                     .faulty_connection_percent = 100,
                                     .send_interval = 200ms,
                                     .payload_bytes = 16 << 10,
                                     .channel_count = 2});
  while (simulation.get_statistics().activations < 6000) simulation.run_for(10s);
  const Statistics statistics = simulation.finish_run();
  EXPECT_GT(statistics.replays, 1000U);
  EXPECT_THAT(statistics.notices, IsEmpty());
}

TEST_P(SessionScenarioTest, HundredPeersBlackholedFor10MinutesStayWithinTheLimit) {
  Simulation simulation(GetParam(), {.absent_peer_count = 100,
                                     .session_timeout = 1h,
                                     .limit_bytes = 16 << 20,
                                     .max_message_bytes = 1 << 20});
  simulation.run_for(5min);
  const std::uint64_t deliveries = simulation.get_statistics().deliveries;
  simulation.run_for(5min);
  EXPECT_GT(simulation.get_statistics().deliveries, deliveries + 4000);
  // The absent peers hold the pool of 2.5 MiB and their shares, so the largest message needs the reserve.
  Process& sender = simulation.get_process(0);
  EXPECT_GT(sender.send_budget.get_borrowed_bytes(), 2U << 20);
  sender.application.send_largest_messages();
  simulation.run_for(1s);
  for (Channel channel = 1; channel < kChannelCount; ++channel)
    EXPECT_EQ(sender.get_link("daemon.1").current_session->streams[channel].dispatched_count, 1U);
  EXPECT_THAT(simulation.finish_run().notices, ElementsAre(Pair(ResetReason::local_close, 200)));
}

TEST_P(SessionScenarioTest, HundredsOfRestartsDuringThousandsOfDialsConverge) {
  Simulation simulation(
      GetParam(),
      {.daemon_count = 20, .send_interval = 20ms, .fault_interval = 30ms, .faults = {Fault::crash}});
  simulation.run_for(6s);
  const Statistics statistics = simulation.finish_run();
  EXPECT_GT(statistics.activations, 2000U);
  EXPECT_GT(statistics.notices.at(ResetReason::peer_restarted), 200U);
}

INSTANTIATE_TEST_SUITE_P(Seed, SessionScenarioTest, testing::Range<std::uint64_t>(1, 5),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace seqlink::session::simulation
