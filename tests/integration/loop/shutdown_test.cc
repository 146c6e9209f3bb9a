// What a shutdown waits for.
#include <deque>

#include "integration/loop/attached_loops.h"

namespace seqlink::test {
namespace {

TEST(ShutdownTest, BacklogOfAnEndedSessionIsNotDispatched) {
  const TestEnvironment environment;
  Gate gate;
  const TestNode receiver(environment.make_config("daemon.0"), {.on_message = [&](Delivery& delivery) {
                            gate.wait_for_open();
                            delivery.session.get_messenger().shutdown();
                          }});
  const TestNode sender(environment.make_config("daemon.1"));
  const Session receiving = receiver.open_session("daemon.1");
  const Session sending = sender.connect_to(receiver);
  send_messages(sending, 0, 100);
  EXPECT_TRUE(gate.wait_for_arrival());
  EXPECT_TRUE(
      wait_until([&] { return receiving.get_status().inbox_bytes == sending.get_status().queued_bytes; }));
  sending.close();
  EXPECT_TRUE(wait_until([&] { return receiving.is_reset(); }));

  gate.open();
  EXPECT_EQ(receiver.wait_for_reset().reason, ResetReason::peer_closed);
  EXPECT_EQ(receiver.get_delivery_count(), 1U);
}

// A closing connection whose peer reads nothing delays the shutdown by 1 s.
TEST(ShutdownTest, ApplicationLoopsWaitForTheirClosingConnectionsTogether) {
  constexpr std::size_t kShardCount = 9;
  const TestEnvironment environment;
  const TestNode node(make_application_config(environment, kShardCount));
  AttachedLoops loops(node, kShardCount);
  std::deque<TestNode> peers;
  std::deque<TcpRelay> relays;
  std::vector<Session> sessions;
  for (std::size_t index = 1; index <= kShardCount; ++index) {
    const TestNode& peer = peers.emplace_back(environment.make_config("daemon." + std::to_string(index)));
    const Session& session = sessions.emplace_back(
        node.connect_to(peer->get_name(), relays.emplace_back(peer->get_listen_address()).get_address()));
    ASSERT_TRUE(session.send(make_message(0)));
    session.request_confirmation();
    ASSERT_TRUE(loops.run_until([&] { return session.get_confirmed_sequence().value == 1; }));
  }
  for (TcpRelay& relay : relays) relay.set_stalled(Direction::to_target, true);
  for (const Session& session : sessions) {
    for (int count = 0; count < 32; ++count) ASSERT_TRUE(session.send(make_message(0, 16 << 10)));
  }

  const TimePoint start_time = Clock::now();
  node->shutdown();
  EXPECT_LT(Clock::now() - start_time, MessengerConfig().handshake_timeout + 2s);
}

}  // namespace
}  // namespace seqlink::test
