// Delivery continues beside paused peers, after refused sends, across frequent reconnects and with any
// timeouts.
#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

using testing::IsEmpty;

// A sender whose other peers are connected, but exchange no bytes. The parameters are their role, and the
// divisor of the maximum message size.
class PausedPeersTest : public MessengerTest,
                        public testing::WithParamInterface<std::tuple<PeerRole, std::size_t>> {
 protected:
  static constexpr std::size_t kLimitBytes = 16 * kMiB;
  static constexpr std::size_t kPausedPeerCount = 48;

  struct PausedPeer {
    explicit PausedPeer(MessengerConfig config) : node(std::move(config)) {}

    TestNode node;
    Session session;  // The sender's.
    std::uint64_t accepted_count = 0;
  };

  void SetUp() override {
    for (std::size_t index = 0; index < kPausedPeerCount; ++index) {
      PausedPeer& peer = paused_peers.emplace_back(has_clients ? environment.make_client_config("client.0")
                                                               : make_config(100 + index));
      // A client does not listen, and a daemon's address refuses dials, so the only path is the relay.
      if (!has_clients)
        sender->update_peer(peer.node->get_name(), {.address = unused_socket.get_local_address()});
      establish_session(peer.node.connect_to("daemon.1", relay.get_address()));
      peer.session = sender.get_deliveries().back().session;
    }
    stuck_time = get_earliest_stuck_time();
    set_paused(true);
  }

  void set_paused(bool is_paused) {
    relay.set_stalled(Direction::to_target, is_paused);
    relay.set_stalled(Direction::to_dialer, is_paused);
  }

  void expect_paused_refusal(const SendResult& result, ErrorCode expected_code) const {
    if (has_clients && get_error_code(result) == ErrorCode::session_reset) return;  // See expect_no_loss.
    expect_refusal(result, expected_code, stuck_time);
  }

  // Offers each paused peer one message in turn, until all refuse.
  void fill_paused_sessions() {
    const Message message = make_message(0, payload_bytes);
    for (bool has_accepted = true; std::exchange(has_accepted, false);) {
      for (PausedPeer& peer : paused_peers) {
        const SendResult result = peer.session.send(message);
        if (!result) expect_paused_refusal(result, ErrorCode::would_block);
        peer.accepted_count += result ? 1 : 0;
        has_accepted |= result.has_value();
      }
    }
  }

  // A peer gets each accepted message. Only a client with more than its share may be evicted instead, and the
  // notice then returns them all.
  void expect_no_loss(const PausedPeer& peer) const {
    if (peer.session.flush(kTestTimeout)) {
      EXPECT_EQ(peer.node.get_delivery_count(), peer.accepted_count);
      return;
    }
    ASSERT_TRUE(has_clients);
    ResetNotice notice{};
    ASSERT_TRUE(wait_until([&] {
      const std::vector<ResetRecord> resets = sender.get_resets();
      const auto reset = std::ranges::find(resets, peer.session, &ResetRecord::session);
      if (reset != resets.end()) notice = reset->notice;
      return reset != resets.end();
    }));
    EXPECT_EQ(notice.reason, ResetReason::evicted);
    EXPECT_GT(peer.accepted_count, 0U);
    EXPECT_EQ(notice.channels[0].last_confirmed.value + notice.channels[0].unconfirmed.size(),
              peer.accepted_count);
    EXPECT_GE(peer.node.get_delivery_count(), notice.channels[0].last_confirmed.value);
  }

  void resume_and_expect_no_loss() {
    set_paused(false);
    for (const PausedPeer& peer : paused_peers) expect_no_loss(peer);
    EXPECT_GT(std::ranges::max_element(paused_peers, {}, &PausedPeer::accepted_count)->accepted_count, 0U);
    EXPECT_FALSE(healthy_session.is_reset());
    EXPECT_THAT(healthy.get_resets(), IsEmpty());
    if (!has_clients) {
      EXPECT_THAT(sender.get_resets(), IsEmpty());
    }
  }

  const bool has_clients = std::get<0>(GetParam()) == PeerRole::client;
  std::atomic<bool> is_healthy_writable = false;
  const TestNode sender{make_limited_config(1, kLimitBytes), {.on_writable = [this](const Session& session) {
                          if (session.get_peer_name() == "daemon.2") is_healthy_writable = true;
                        }}};
  const TestNode healthy{make_limited_config(2, kLimitBytes)};
  const Session healthy_session = establish_session(sender, healthy);
  const std::size_t payload_bytes = sender->get_max_message_bytes() / std::get<1>(GetParam());
  const TcpSocket unused_socket = TcpSocket::bind_free_port();
  TcpRelay relay{sender->get_listen_address()};
  std::deque<PausedPeer> paused_peers;
  TimePoint stuck_time;
};

TEST_P(PausedPeersTest, HealthyPeerReceivesEverySizeAndPausedPeersLoseNothing) {
  std::vector<std::uint64_t> expected_indexes{0};
  for (int round = 0; round < 10; ++round) {
    for (const std::size_t size : {sender->get_max_message_bytes(), payload_bytes, std::size_t{1}}) {
      fill_paused_sessions();
      ASSERT_NO_FATAL_FAILURE(send_messages(healthy_session, expected_indexes.size(), 1, size));
      expected_indexes.push_back(expected_indexes.size());
      ASSERT_TRUE(healthy_session.flush(kTestTimeout));
    }
  }
  EXPECT_EQ(healthy.get_delivered_indexes("daemon.1"), expected_indexes);
  EXPECT_LE(sender->get_metrics().peak_send_queue_bytes, kLimitBytes);
  resume_and_expect_no_loss();
}

TEST_P(PausedPeersTest, RefusedSendsLeaveOnlyARequestForOnWritable) {
  fill_paused_sessions();
  const Message large_message = make_message(0, sender->get_max_message_bytes());
  for (const PausedPeer& peer : paused_peers)
    expect_paused_refusal(peer.session.send_wait(large_message, 1ms), ErrorCode::timed_out);
  const Session inbound = healthy.open_session("daemon.1");
  const TimePoint healthy_stuck_time = get_earliest_stuck_time();
  inbound.pause_delivery(0);
  SendResult result;
  while (result) result = healthy_session.send_wait(large_message, 100ms);
  EXPECT_EQ(result.error(), ErrorCode::timed_out);
  is_healthy_writable = false;
  fill_send_queue(healthy_session, large_message.payload.size(), healthy_stuck_time);
  inbound.resume_delivery(0);

  // No refused message is sent again before the small one.
  ASSERT_TRUE(healthy_session.flush(kTestTimeout));
  EXPECT_TRUE(wait_until([&] { return is_healthy_writable.load(); }));
  for (const Message& message : {make_message(0, 1), large_message}) {
    ASSERT_TRUE(healthy_session.send_wait(message, kTestTimeout));
    ASSERT_TRUE(healthy_session.flush(kTestTimeout));
  }
  resume_and_expect_no_loss();
}

INSTANTIATE_TEST_SUITE_P(RoleAndSize, PausedPeersTest,
                         testing::Combine(testing::Values(PeerRole::daemon, PeerRole::client),
                                          testing::Values(1, 4, 16, 256)));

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
  pair.disconnect_nodes();
  EXPECT_TRUE(holds_for([&] { return !session.is_reset(); }, 1200ms));
  pair.update_relays([](TcpRelay& relay) { relay.set_refusing(false); });
  ASSERT_TRUE(session.send_wait(make_message(1), Duration::max()));
  expect_clean_delivery(pair.first, session, pair.second, 2);
}

}  // namespace
}  // namespace seqlink::test
