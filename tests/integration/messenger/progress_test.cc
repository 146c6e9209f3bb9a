// Delivery continues beside paused peers, after refused sends, across frequent reconnects and with any
// timeouts.
#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

using testing::IsEmpty;

// A sender whose other peers are connected daemons, but exchange no bytes. The parameter divides the maximum
// message size.
class PausedPeersTest : public MessengerTest, public testing::WithParamInterface<std::size_t> {
 protected:
  static constexpr std::size_t kLimitBytes = 16 * kMiB;
  static constexpr std::size_t kPausedPeerCount = 48;

  void SetUp() override {
    for (std::size_t index = 0; index < kPausedPeerCount; ++index) {
      const TestNode& peer = paused_peers.emplace_back(make_config(100 + index));
      // The sender's dials are refused, so the only path is the relay.
      sender->update_peer(peer->get_name(), {.address = unused_socket.get_local_address()});
      establish_session(peer.connect_to("daemon.1", relay.get_address()));
      paused_sessions.push_back(sender.get_deliveries().back().session);
    }
    set_paused(true);
  }

  void set_paused(bool is_paused) {
    relay.set_stalled(Direction::to_target, is_paused);
    relay.set_stalled(Direction::to_dialer, is_paused);
  }

  // Offers each paused peer one message in turn, until all refuse.
  void fill_paused_sessions() {
    const Message message = make_message(0, payload_bytes);
    for (std::size_t previous_count = SIZE_MAX;
         std::exchange(previous_count, accepted_count) != accepted_count;) {
      for (const Session& session : paused_sessions) accepted_count += session.send(message) ? 1 : 0;
    }
  }

  std::atomic<bool> is_healthy_writable = false;
  const TestNode sender{make_limited_config(1, kLimitBytes), {.on_writable = [this](const Session& session) {
                          if (session.get_peer_name() == "daemon.2") is_healthy_writable = true;
                        }}};
  const TestNode healthy{make_limited_config(2, kLimitBytes)};
  const Session healthy_session = establish_session(sender, healthy);
  const std::size_t payload_bytes = sender->get_max_message_bytes() / GetParam();
  const TcpSocket unused_socket = TcpSocket::bind_free_port();
  TcpRelay relay{sender->get_listen_address()};
  std::deque<TestNode> paused_peers;
  std::vector<Session> paused_sessions;
  std::size_t accepted_count = 0;
};

TEST_P(PausedPeersTest, HealthyPeerReceivesEverySizeAndPausedPeersLoseNothing) {
  std::uint64_t count = 1;
  for (int round = 0; round < 10; ++round) {
    for (const std::size_t size : {sender->get_max_message_bytes(), payload_bytes, std::size_t{1}}) {
      fill_paused_sessions();
      ASSERT_NO_FATAL_FAILURE(send_messages(healthy_session, count++, 1, size));
      ASSERT_TRUE(healthy_session.flush(kTestTimeout));
    }
  }
  expect_clean_delivery(sender, healthy_session, healthy, count);
  EXPECT_LE(sender->get_metrics().peak_send_queue_bytes, kLimitBytes);

  set_paused(false);
  for (const Session& session : paused_sessions) ASSERT_TRUE(session.flush(kTestTimeout));
  std::size_t delivered_count = 0;
  for (const TestNode& peer : paused_peers) delivered_count += peer.get_delivery_count();
  EXPECT_GT(accepted_count, 0U);
  EXPECT_EQ(delivered_count, accepted_count);
}

TEST_P(PausedPeersTest, RefusedSendsLeaveOnlyARequestForOnWritable) {
  fill_paused_sessions();
  const Message large_message = make_message(0, sender->get_max_message_bytes());
  for (const Session& session : paused_sessions)
    EXPECT_THAT(get_error_code(session.send_wait(large_message, 1ms)),
                testing::AnyOf(ErrorCode::timed_out, ErrorCode::unavailable));
  const Session inbound = healthy.open_session("daemon.1");
  inbound.pause_delivery(0);
  SendResult result;
  while (result) result = healthy_session.send_wait(large_message, 100ms);
  EXPECT_EQ(result.error(), ErrorCode::timed_out);
  is_healthy_writable = false;
  fill_send_queue(healthy_session, large_message.payload.size());
  inbound.resume_delivery(0);

  // No refused message is sent again before the small one.
  ASSERT_TRUE(healthy_session.flush(kTestTimeout));
  EXPECT_TRUE(wait_until([&] { return is_healthy_writable.load(); }));
  for (const Message& message : {make_message(0, 1), large_message}) {
    ASSERT_TRUE(healthy_session.send_wait(message, kTestTimeout));
    ASSERT_TRUE(healthy_session.flush(kTestTimeout));
  }
  EXPECT_THAT(sender.get_resets(), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Sizes, PausedPeersTest, testing::Values(1, 4, 16, 256));

using ProgressTest = MessengerTest;

TEST_F(ProgressTest, MessageLargerThanAnyConnectionCarriesIsDelivered) {
  RelayedPair pair(make_config(1), make_config(2));
  pair.relay_to_first.set_refusing(true);
  for (int index = 0; index < 100'000; ++index)
    pair.relay_to_second.queue_connection_fault({FaultKind::cut, Direction::to_target, kMiB});
  const Session session = pair.open_first_session();
  send_messages(session, 0, 1, 4 * kMiB);
  send_messages(session, 1, 1);
  expect_clean_delivery(pair.first, session, pair.second, 2);
  EXPECT_GE(pair.relay_to_second.get_counters().triggered_faults, 4U);
}

TEST_F(ProgressTest, WaitingSendersDoNotWakeEachOther) {
  const TestNode node(make_limited_config(1, kMiB));
  const Session session = node.open_session("daemon.2");
  fill_send_queue(session, kKiB);
  std::vector<std::jthread> senders(4);
  for (std::jthread& sender : senders) {
    sender = std::jthread([&] {
      EXPECT_EQ(get_error_code(session.send_wait(make_message(0, kKiB), 300ms)), ErrorCode::timed_out);
    });
  }
  senders.clear();
  EXPECT_LT(node->get_metrics().would_block_count, 1000U);  // Each tick causes one attempt for each sender.
}

TEST_F(ProgressTest, IdleSessionKeepsItsConnectionWithDifferentTimeouts) {
  MessengerConfig config = make_config(2);
  config.connection_timeout = 30s;
  const TestNode node(config);
  // The peer with the short timeout is the controller of one session and the follower of the other.
  const TestNode controller(make_short_timeout_config(1));
  const TestNode follower(make_short_timeout_config(3));
  const std::array sessions{establish_session(controller, node), establish_session(follower, node)};
  EXPECT_TRUE(holds_for(
      [&] { return get_connection_count(sessions[0]) + get_connection_count(sessions[1]) == 2; }, 5s));
}

TEST_F(ProgressTest, MaximumTimeoutsNeverExpire) {
  std::array configs{make_config(1), make_config(2)};
  for (MessengerConfig& config : configs)
    config.handshake_timeout = config.connection_timeout = config.session_timeout = Duration::max();
  RelayedPair pair(configs[0], configs[1]);
  const Session session = establish_session(pair.open_first_session());
  pair.update_relays([](TcpRelay& relay) {
    relay.set_refusing(true);
    relay.cut_connections();
  });
  EXPECT_TRUE(holds_for([&] { return !session.is_reset(); }, 1200ms));
  pair.update_relays([](TcpRelay& relay) { relay.set_refusing(false); });
  ASSERT_TRUE(session.send_wait(make_message(1), Duration::max()));
  expect_clean_delivery(pair.first, session, pair.second, 2);
}

}  // namespace
}  // namespace seqlink::test
