// Connections fail at any byte, and sessions deliver every message once and in order.
#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

using ReconnectTest = MessengerTest;

class FaultOffsetTest : public MessengerTest,
                        public testing::WithParamInterface<std::tuple<Security, Direction, bool>> {
 protected:
  static constexpr std::size_t kNodesPerSide = 8;
  static constexpr std::uint64_t kMessageCount = 2;

  // Gives each pair of a dialer and an acceptor its own offset, and returns how many faults triggered.
  // The faulty connection carries the TLS handshake, the session handshake, data frames and acks.
  std::size_t run_batch(FaultKind kind, std::size_t first_offset, std::size_t stride) {
    const auto [security, direction, is_dialer_controller] = GetParam();
    std::deque<TestNode> dialers;
    std::deque<TestNode> acceptors;
    for (std::size_t index = 0; index < 2 * kNodesPerSide; ++index) {
      MessengerConfig config = make_config(100 + index);
      config.security = security;
      ((index < kNodesPerSide) == is_dialer_controller ? dialers : acceptors).emplace_back(config);
    }
    std::deque<TcpRelay> relays;
    for (const TestNode& dialer : dialers) {
      for (const TestNode& acceptor : acceptors) {
        const std::size_t offset = first_offset + relays.size() * stride;
        TcpRelay& relay = relays.emplace_back(acceptor->get_listen_address());
        relay.queue_connection_fault({kind, direction, offset});
        send_messages(acceptor.open_session(dialer->get_name()), 0, kMessageCount);
        send_messages(dialer.connect_to(acceptor->get_name(), relay.get_address()), 0, kMessageCount);
      }
    }
    std::size_t triggered_count = 0;
    for (std::size_t index = 0; index < relays.size() && !HasFailure(); ++index) {
      SCOPED_TRACE("offset " + std::to_string(first_offset + index * stride));
      const TestNode& dialer = dialers[index / kNodesPerSide];
      const TestNode& acceptor = acceptors[index % kNodesPerSide];
      expect_clean_delivery(dialer, dialer.open_session(acceptor->get_name()), acceptor, kMessageCount);
      expect_clean_delivery(acceptor, acceptor.open_session(dialer->get_name()), dialer, kMessageCount);
      triggered_count += relays[index].get_counters().triggered_faults;
    }
    return triggered_count;
  }

  // Continues until the offsets lie beyond the last byte that the exchange needs.
  std::size_t run_all_offsets(FaultKind kind, std::size_t stride) {
    std::size_t total_count = 0;
    for (std::size_t offset = 0; !HasFailure(); offset += kNodesPerSide * kNodesPerSide * stride) {
      const std::size_t triggered_count = run_batch(kind, offset, stride);
      if (triggered_count == 0) break;
      total_count += triggered_count;
    }
    return total_count;
  }
};

TEST_P(FaultOffsetTest, CutAtEveryByteDeliversCleanly) {
  EXPECT_GT(run_all_offsets(FaultKind::cut, 1), 500U);
}

TEST_P(FaultOffsetTest, BlackholeAtEachStepDeliversCleanly) {
  EXPECT_GT(run_batch(FaultKind::blackhole, 0, 29), 20U);
}

TEST_P(FaultOffsetTest, CorruptionAtEachStepDeliversCleanly) {
  EXPECT_GT(run_batch(FaultKind::corrupt, 3, 29), 20U);
}

std::string format_parameter(const testing::TestParamInfo<FaultOffsetTest::ParamType>& info) {
  const auto [security, direction, is_dialer_controller] = info.param;
  return std::string(security == Security::crc ? "Crc" : "Encrypted") +
         (direction == Direction::to_target ? "FromDialing" : "ToDialing") +
         (is_dialer_controller ? "Controller" : "Follower");
}

INSTANTIATE_TEST_SUITE_P(Handshake, FaultOffsetTest,
                         testing::Combine(testing::Values(Security::encrypted, Security::crc),
                                          testing::Values(Direction::to_target, Direction::to_dialer),
                                          testing::Bool()),
                         format_parameter);

TEST_F(ReconnectTest, LostFinalReplyIsRepairedByTheOtherSidesDial) {
  // Only the second node's dials pass after the first attempt, which loses the tail of its handshake.
  for (std::size_t offset = 600; offset < 1800; offset += 100) {
    RelayedPair pair(make_config(1), make_config(2));
    pair.relay_to_first.set_refusing(true);
    pair.relay_to_second.queue_connection_fault({FaultKind::cut, Direction::to_dialer, offset});
    const Session first = pair.open_first_session();
    const Session second = pair.open_second_session();
    send_messages(first, 0, 20);
    send_messages(second, 0, 20, 200);
    ASSERT_TRUE(wait_until([&] { return pair.relay_to_second.get_counters().triggered_faults == 1; }));
    pair.relay_to_second.set_refusing(true);
    pair.relay_to_first.set_refusing(false);
    expect_clean_delivery(pair.first, first, pair.second, 20);
    expect_clean_delivery(pair.second, second, pair.first, 20);
  }
}

TEST_F(ReconnectTest, BreakingEachReplacementOfABusyLinkDeliversCleanly) {
  RelayedPair pair(make_config(1), make_config(2));
  const Session first = pair.open_first_session();
  const Session second = pair.open_second_session();
  BackgroundSender first_sender(first);
  BackgroundSender second_sender(second);
  for (std::uint64_t count = 1; count <= 20; ++count) {
    ASSERT_TRUE(wait_until([&] { return get_connection_count(first) >= count && is_connected(first); }));
    pair.update_relays([](TcpRelay& relay) { relay.cut_connections(); });
  }
  expect_clean_delivery(pair.first, first, pair.second, first_sender.stop_sending());
  expect_clean_delivery(pair.second, second, pair.first, second_sender.stop_sending());
}

TEST_F(ReconnectTest, FirstSendRacesWithACutInboundHandshake) {
  const TestNode server(make_config(5));
  for (std::size_t round = 0; round < 30; ++round) {
    const TestNode dialer(make_config(round % 2 == 0 ? 100 + round : 900 + round));
    TcpRelay relay(server->get_listen_address());
    relay.queue_connection_fault({FaultKind::cut, Direction::to_target, 50 * round});
    dialer.connect_to(server->get_name(), relay.get_address());
    ASSERT_TRUE(wait_until([&] { return relay.get_counters().accepted_connections > 0; }));
    establish_session(server, dialer);
    EXPECT_THAT(dialer.get_delivered_indexes(server->get_name()), testing::ElementsAre(0));
  }
}

TEST_F(ReconnectTest, WithheldAcksCauseNoDuplicates) {
  RelayedPair pair(make_config(1), make_config(2));
  const Session session = establish_session(pair.open_first_session());
  pair.relay_to_second.set_stalled(Direction::to_dialer, true);
  send_messages(session, 1, 9);
  ASSERT_TRUE(pair.second.wait_for_deliveries(10));
  EXPECT_EQ(session.get_status().queued_messages, 9U);
  pair.relay_to_second.cut_connections();
  pair.relay_to_second.set_stalled(Direction::to_dialer, false);
  expect_clean_delivery(pair.first, session, pair.second, 10);
  EXPECT_EQ(pair.first->get_metrics().send_queue_bytes, 0U);
}

TEST_F(ReconnectTest, ReplayCarriesTheBytesFromSendTime) {
  RelayedPair pair(make_config(1), make_config(2));
  const Session session = establish_session(pair.open_first_session());
  pair.set_partitioned(true);
  std::string buffer;
  for (std::uint64_t index = 1; index <= 2; ++index) {
    buffer.assign(make_message(index, 1000).payload.get_text());
    ASSERT_TRUE(session.send({Payload::copy_from(buffer), MessageHeader::copy_from(index)}));
  }
  buffer.assign(1000, 'x');
  pair.relay_to_second.cut_connections();
  pair.set_partitioned(false);
  expect_clean_delivery(pair.first, session, pair.second, 3);
}

TEST_F(ReconnectTest, SimultaneousRedialsEndWithOneConnection) {
  RelayedPair pair(make_config(1), make_config(2));
  const Session first = pair.open_first_session();
  const Session second = pair.open_second_session();
  for (std::uint64_t round = 0; round < 25 && !HasFailure(); ++round) {
    pair.set_partitioned(true);
    pair.update_relays([](TcpRelay& relay) { relay.cut_connections(); });
    send_messages(first, round, 1);
    send_messages(second, round, 1);
    ASSERT_TRUE(wait_until([&] { return pair.get_open_connection_count() >= 2; }));
    pair.set_partitioned(false);
    expect_clean_delivery(pair.first, first, pair.second, round + 1);
    expect_clean_delivery(pair.second, second, pair.first, round + 1);
    ASSERT_TRUE(wait_until([&] { return pair.get_open_connection_count() == 1; }));
  }
}

TEST_F(ReconnectTest, BlackholedConnectionIsReplaced) {
  RelayedPair pair(make_short_timeout_config(1), make_short_timeout_config(2));
  const Session session = establish_session(pair.open_first_session());
  pair.relay_to_second.blackhole_connections();
  send_messages(session, 1, 1);
  BackgroundSender sender(session, 2);
  ASSERT_TRUE(wait_until([&] { return get_connection_count(session) >= 2; }));
  expect_clean_delivery(pair.first, session, pair.second, sender.stop_sending());
  EXPECT_GT(pair.first->get_metrics().messages_replayed, 0U);
}

TEST_F(ReconnectTest, DroppedSynsEndEachAttemptAndDeliveryFollowsTheHeal) {
  // The kernel drops SYNs for a listener whose accept queue is full.
  const TcpSocket listener = TcpSocket::bind_free_port();
  listener.start_listening(0);
  const TcpSocket queued_connection = TcpSocket::connect_to(listener.get_local_address());
  const TestNode sender(make_short_timeout_config(1));
  const TestNode receiver(make_config(2));
  const Session session = sender.connect_to("daemon.2", listener.get_local_address());
  send_messages(session, 0, 5);
  ASSERT_TRUE(wait_until([&] { return sender->get_metrics().failed_handshakes >= 2; }));
  EXPECT_NE(session.get_status().last_connection_error, "");
  sender.connect_to(receiver);
  expect_clean_delivery(sender, session, receiver, 5);
}

TEST_F(ReconnectTest, PartitionBeyondSessionTimeoutResetsBothSidesOnce) {
  MessengerConfig config = make_short_timeout_config(1);
  config.session_timeout = 3s;
  RelayedPair pair(config, make_short_timeout_config(2));
  const Session session = establish_session(pair.open_first_session());
  pair.set_partitioned(true);
  send_messages(session, 1, 1);
  const ResetNotice notice = pair.first.wait_for_reset();
  EXPECT_EQ(notice.reason, ResetReason::session_timeout);
  EXPECT_EQ(notice.channels[0].unconfirmed.size(), 1U);
  pair.update_relays([](TcpRelay& relay) { relay.cut_connections(); });
  pair.set_partitioned(false);
  EXPECT_EQ(pair.second.wait_for_reset().reason, ResetReason::peer_closed);
  establish_session(pair.open_first_session());
  establish_session(pair.open_second_session());
  EXPECT_EQ(pair.first.get_resets().size(), 1U);
  EXPECT_EQ(pair.second.get_resets().size(), 1U);
}

TEST_F(ReconnectTest, CrossingClosesLeadToOneNewSession) {
  RelayedPair pair(make_config(1), make_config(2));
  const Session first = establish_session(pair.open_first_session());
  const Session second = pair.open_second_session();
  pair.set_partitioned(true);
  first.close();
  second.close();
  EXPECT_EQ(pair.first.wait_for_reset().reason, ResetReason::local_close);
  EXPECT_EQ(pair.second.wait_for_reset().reason, ResetReason::local_close);
  const Session next_first = pair.open_first_session();
  const Session next_second = pair.open_second_session();
  pair.set_partitioned(false);
  establish_session(next_first);
  establish_session(next_second);
  EXPECT_EQ(pair.first.get_resets().size() + pair.second.get_resets().size(), 2U);
}

TEST_F(ReconnectTest, RebindUnderLoadKeepsSessionsAndReplacesConnections) {
  const TestNode first(make_config(1));
  const TestNode second(make_config(2));
  const Session first_session = first.connect_to(second);
  const Session second_session = second.open_session("daemon.1");
  BackgroundSender first_sender(first_session);
  BackgroundSender second_sender(second_session);
  const Incarnation incarnation = first->get_incarnation();
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(wait_until([&] { return is_connected(first_session) && is_connected(second_session); }));
    const bool is_first = round % 2 == 0;
    const TestNode& node = is_first ? first : second;
    const Session& session = is_first ? first_session : second_session;
    const std::uint64_t connection_count = get_connection_count(session);
    const Address old_address = node->get_listen_address();
    const Address address = unwrap_result(node->rebind());
    EXPECT_NE(address, old_address);
    EXPECT_EQ(address, node->get_listen_address());
    (is_first ? second : first)->update_peer(node->get_name(), {.address = address});
    ASSERT_TRUE(wait_until([&] { return get_connection_count(session) > connection_count; }));
  }
  EXPECT_EQ(first->get_incarnation(), incarnation);
  expect_clean_delivery(first, first_session, second, first_sender.stop_sending());
  expect_clean_delivery(second, second_session, first, second_sender.stop_sending());
}

TEST_F(ReconnectTest, RebindWhile200PeersDialReleasesTheOldPort) {
  const TestNode server(make_config(200));
  const Address old_address = server->get_listen_address();
  std::deque<TestNode> peers;
  for (std::size_t index = 0; index < 200; ++index) peers.emplace_back(make_config(100 + 2 * index + 1));
  for (const TestNode& peer : peers) send_messages(peer.connect_to(server), 0, 3);
  const Address address = unwrap_result(server->rebind());
  // Binding fails if any socket still listens on the port.
  MessengerConfig config = make_config(0);
  config.listen_address = old_address;
  EXPECT_TRUE(wait_until([&] { return Messenger::create(config, {}).has_value(); }));
  for (const TestNode& peer : peers) send_messages(peer.connect_to("daemon.200", address), 3, 3);
  for (const TestNode& peer : peers) expect_clean_delivery(peer, peer.open_session("daemon.200"), server, 6);
}

TEST_F(ReconnectTest, RebindToABusyPortFailsAndKeepsListening) {
  const TestNode first(make_config(1));
  const TestNode second(make_config(2));
  const Address address = first->get_listen_address();
  EXPECT_FALSE(first->rebind(second->get_listen_address().port));
  EXPECT_EQ(first->get_listen_address(), address);
  expect_clean_delivery(second, establish_session(second, first), first, 1);
}

TEST_F(ReconnectTest, AbortedConnectionsReconnectAndReportIt) {
  std::atomic<std::uint64_t> reported_count = 0;
  const TestNode sender(make_config(1),
                        {.on_connection_change = [&](const Session&, const ConnectionChange& change) {
                          if (change.state == ConnectionState::connected)
                            reported_count = change.connection_count;
                        }});
  const TestNode receiver(make_config(2));
  const Session session = establish_session(sender, receiver);
  session.abort_connection();
  ASSERT_TRUE(wait_until([&] { return reported_count >= 2; }));
  const std::uint64_t connection_count = reported_count;
  sender->abort_connections();
  send_messages(session, 1, 5);
  ASSERT_TRUE(wait_until([&] { return reported_count > connection_count; }));
  expect_clean_delivery(sender, session, receiver, 6);
}

TEST_F(ReconnectTest, AbortEndsAConnectionThatOnlyThePeerHasEstablished) {
  for (const std::size_t dialer_index : {1, 3}) {  // The controller, and the follower.
    MessengerConfig config = make_config(dialer_index);
    MessengerConfig acceptor_config = make_config(2);
    config.handshake_timeout = acceptor_config.connection_timeout = 1h;
    RelayedPair pair(config, acceptor_config);
    const TcpSocket unused_socket = TcpSocket::bind_free_port();
    pair.second->update_peer(config.name, {.address = unused_socket.get_local_address()});
    const Session session = establish_session(pair.open_first_session());
    const Session inbound = pair.open_second_session();
    pair.relay_to_second.set_stalled(Direction::to_dialer, true);
    session.abort_connection();
    // The first flight establishes the connection, and the relay holds the answer.
    ASSERT_TRUE(wait_until([&] { return get_connection_count(inbound) == 2; }));
    pair.first->abort_connections();
    pair.relay_to_second.set_stalled(Direction::to_dialer, false);
    send_messages(session, 1, 1);
    expect_clean_delivery(pair.first, session, pair.second, 2);
    EXPECT_GT(get_connection_count(inbound), 2U) << "dialer_index " << dialer_index;
  }
}

TEST_F(ReconnectTest, BacklogsOfALongOutageTakeTurnsAcrossDispatchThreads) {
  constexpr std::uint64_t kMessageCount = 200;
  constexpr std::size_t kPayloadBytes = 5000;
  MessengerConfig config = make_short_timeout_config(0);
  config.dispatch_threads = 3;
  const TestNode sender(config);
  std::deque<TestNode> peers;
  std::deque<TcpRelay> relays;
  std::vector<Session> sessions;
  for (std::size_t index = 1; index <= 6; ++index) {
    const TestNode& peer = peers.emplace_back(make_short_timeout_config(index));
    relays.emplace_back(peer->get_listen_address()).set_refusing(true);
    sessions.push_back(sender.connect_to(peer->get_name(), relays.back().get_address()));
    send_messages(sessions.back(), 0, kMessageCount, kPayloadBytes);
  }
  ASSERT_TRUE(wait_until([&] { return sessions.back().get_status().silence >= config.connection_timeout; }));
  for (TcpRelay& relay : relays) {
    // The first connection ends in the middle of the replay.
    relay.queue_connection_fault({FaultKind::cut, Direction::to_target, kMessageCount * kPayloadBytes / 3});
    relay.set_refusing(false);
  }
  for (std::size_t index = 0; index < peers.size(); ++index)
    expect_clean_delivery(sender, sessions[index], peers[index], kMessageCount);
}

TEST_F(ReconnectTest, KeepalivesHoldAnIdleConnectionOpen) {
  const TestNode sender(make_short_timeout_config(1));
  const TestNode receiver(make_short_timeout_config(2));
  const Session session = establish_session(sender, receiver);
  const std::uint64_t connection_count = get_connection_count(session);
  EXPECT_TRUE(holds_for([&] { return get_connection_count(session) == connection_count; }, 5s));
}

}  // namespace
}  // namespace seqlink::test
