// The statements of include/seqlink/messenger.h about sending, confirmation and the end of a session.
#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

using testing::ElementsAre;
using ApiTest = MessengerTest;

TEST_F(ApiTest, DeliversEverySizeInEachSecurityMode) {
  const std::vector<std::size_t> sizes = {0,     1,     255,   4096,     16383,     16384, 16385,
                                          65535, 65536, 65537, kMiB + 1, 64 * kMiB, 0};
  for (const Security security : {Security::encrypted, Security::crc}) {
    MessengerConfig sender_config = make_config(1);
    MessengerConfig receiver_config = make_config(2);
    sender_config.security = receiver_config.security = security;
    const TestNode sender(sender_config);
    const TestNode receiver(receiver_config);
    const Session session = sender.connect_to(receiver);
    for (std::size_t index = 0; index < sizes.size(); ++index) send_messages(session, index, 1, sizes[index]);
    expect_clean_delivery(sender, session, receiver, sizes.size());
    const std::vector<DeliveryRecord> deliveries = receiver.get_deliveries();
    ASSERT_EQ(deliveries.size(), sizes.size());
    for (std::size_t index = 0; index < sizes.size(); ++index)
      EXPECT_EQ(deliveries[index].payload_bytes, sizes[index]);
    EXPECT_EQ(deliveries[0].peer_incarnation, sender->get_incarnation());
    EXPECT_EQ(sender->get_metrics().payload_bytes_accepted, receiver->get_metrics().payload_bytes_delivered);
    EXPECT_EQ(sender->get_metrics().messages_accepted, sizes.size());
    EXPECT_EQ(receiver->get_metrics().messages_delivered, sizes.size());
  }
}

TEST_F(ApiTest, DeliversHeadersOfEveryLength) {
  std::vector<std::string> received_headers;
  const TestNode sender(make_config(1));
  const TestNode receiver(make_config(2), {.on_message = [&](Delivery& delivery) {
                            const auto bytes = delivery.message.header.get_bytes();
                            received_headers.emplace_back(reinterpret_cast<const char*>(bytes.data()),
                                                          bytes.size());
                          }});
  const Session session = sender.connect_to(receiver);
  std::vector<std::string> headers;
  for (std::size_t size = 0; size <= MessageHeader::kMaxBytes; ++size) {
    headers.emplace_back(size, static_cast<char>('0' + size));
    ASSERT_TRUE(session.send({.header = MessageHeader(std::as_bytes(std::span(headers.back())))}));
  }
  ASSERT_TRUE(session.flush(kTestTimeout));
  receiver->shutdown();
  EXPECT_EQ(received_headers, headers);
}

TEST_F(ApiTest, RefusesInvalidArguments) {
  const TestNode node(make_limited_config(1, 4 * kMiB));
  const Session session = node.open_session("daemon.2");
  EXPECT_LE(node->get_max_message_bytes(), 2 * kMiB);
  EXPECT_EQ(get_error_code(session.send(make_message(0, node->get_max_message_bytes() + 1))),
            ErrorCode::message_too_large);
  EXPECT_EQ(get_error_code(session.send(make_message(0, 1, kChannelCount))), ErrorCode::invalid_argument);
  for (const std::string& name :
       {std::string(), std::string("a b"), std::string(65, 'a'), node->get_name()}) {
    EXPECT_EQ(get_error_code(node->open_session(name)), ErrorCode::invalid_argument) << name;
  }
  EXPECT_EQ(get_error_code(node->open_session("admin.ops#1234")), ErrorCode::not_found);
}

TEST_F(ApiTest, ValueOfAResultWithoutAValueThrowsOnlyForAnError) {
  EXPECT_NO_THROW(validate_name("valid").value());
  EXPECT_THROW(validate_name("not valid").value(), tl::bad_expected_access<Error>);
}

TEST_F(ApiTest, RefusesInvalidConfigurations) {
  const std::map<std::string, std::function<void(MessengerConfig&)>> changes = {
      {"name", [](auto& config) { config.name = "daemon.2"; }},
      {"data_directory", [](auto& config) { config.data_directory.clear(); }},
      {"dispatch_threads", [](auto& config) { config.dispatch_threads = 0; }},
      {"send_queue_limit_bytes", [](auto& config) { config.send_queue_limit_bytes = 0; }},
      {"inbox_limit_bytes", [](auto& config) { config.inbox_limit_bytes = 0; }},
      {"connection_timeout", [](auto& config) { config.connection_timeout = 0s; }},
      {"channel_weights[3] 0", [](auto& config) { config.channel_weights[3] = 0; }},
      {"payload_alignment_bytes 48", [](auto& config) { config.payload_alignment_bytes = 48; }},
      {"key", [](auto& config) { config.credentials.private_key_pem = "not PEM"; }},
      {"no.such.address", [](auto& config) { config.listen_address.ip = "no.such.address"; }},
  };
  for (const auto& [parameter, change] : changes) {
    MessengerConfig config = make_config(1);
    change(config);
    const auto result = Messenger::create(config, {});
    EXPECT_THAT(result ? "accepted" : result.error().message, testing::HasSubstr(parameter));
  }
}

TEST_F(ApiTest, MessageAboveTheReceiversMaximumResetsTheSession) {
  MessengerConfig config = make_config(2);
  config.max_message_bytes = 100 * kKiB;
  const TestNode sender(make_config(1));
  const TestNode receiver(config);
  const Session session = sender.open_session("daemon.2");
  send_messages(session, 0, 1, 100 * kKiB + 1);
  sender.connect_to(receiver);
  const ResetNotice notice = sender.wait_for_reset();
  EXPECT_EQ(notice.reason, ResetReason::message_too_large);
  EXPECT_EQ(notice.channels[0].unconfirmed.size(), 1U);
  EXPECT_EQ(receiver.get_delivery_count(), 0U);
}

TEST_F(ApiTest, HandlesOfOneSessionAreEqualAndMessagesQueueUntilThePeerDials) {
  const TestNode sender(make_config(1));
  const TestNode receiver(make_config(2));
  send_messages(sender.open_session("daemon.2"), 0, 3);
  const Session session = sender.open_session("daemon.2");
  EXPECT_EQ(session, sender.open_session("daemon.2"));
  EXPECT_NE(session.get_id(), sender.open_session("daemon.3").get_id());
  EXPECT_EQ(get_error_code(session.flush(20ms)), ErrorCode::timed_out);
  EXPECT_EQ(session.get_status().queued_messages, 3U);
  EXPECT_EQ(sender->list_sessions().size(), 2U);
  receiver.connect_to(sender);
  expect_clean_delivery(sender, session, receiver, 3);
  EXPECT_EQ(session.get_status().peer_incarnation, receiver->get_incarnation());
  EXPECT_EQ(session.get_status().peer_address, receiver->get_listen_address());
}

TEST_F(ApiTest, ChannelsHaveTheirOwnSequencesAndPauseSeparately) {
  const TestNode sender(make_config(1));
  const TestNode receiver(make_config(2));
  const Session inbound = receiver.open_session("daemon.1");
  inbound.pause_delivery(1);
  const Session session = sender.connect_to(receiver);
  for (Channel channel = 0; channel < kChannelCount; ++channel) {
    EXPECT_EQ(session.send(make_message(channel, 300 * kKiB, channel)), SequenceNumber{1});
  }
  session.request_confirmation();
  ASSERT_TRUE(wait_until([&] { return session.get_status().queued_messages == 1; }));
  EXPECT_THAT(receiver.get_delivered_indexes("daemon.1"), testing::UnorderedElementsAre(0, 2, 3, 4, 5, 6, 7));
  EXPECT_EQ(session.get_confirmed_sequence(1), SequenceNumber{0});
  EXPECT_EQ(session.get_confirmed_sequence(2), SequenceNumber{1});
  inbound.resume_delivery(1);
  ASSERT_TRUE(session.flush(kTestTimeout));
  EXPECT_EQ(receiver.get_deliveries().back().channel, 1);
}

TEST_F(ApiTest, SmallMessageOvertakesALargeOneOnAnotherChannel) {
  RelayedPair pair(make_config(1), make_config(2));
  const Session session = establish_session(pair.open_first_session());
  pair.relay_to_second.set_stalled(Direction::to_target, true);
  send_messages(session, 1, 1, 48 * kMiB, 1);
  send_messages(session, 2, 1);
  pair.relay_to_second.set_stalled(Direction::to_target, false);
  ASSERT_TRUE(session.flush(kTestTimeout));
  EXPECT_THAT(pair.second.get_delivered_indexes("daemon.1"), ElementsAre(0, 2, 1));
}

TEST_F(ApiTest, DeferredConfirmationsApplyInOrderAndDoNotDelayAReset) {
  std::array<DeferredConfirmation, 3> confirmations;
  std::atomic<int> confirmation_count = 0;
  const TestNode sender(make_config(1));
  const TestNode receiver(make_config(2), {.on_message = [&](Delivery& delivery) {
                            confirmations.at(confirmation_count) = delivery.defer_confirmation();
                            ++confirmation_count;
                          }});
  const Session session = sender.connect_to(receiver);
  send_messages(session, 0, 3);
  session.request_confirmation();
  ASSERT_TRUE(wait_until([&] { return confirmation_count == 3; }));
  confirmations[1].confirm();
  EXPECT_TRUE(holds_for([&] { return session.get_confirmed_sequence().value == 0; }));
  confirmations[0].confirm();
  ASSERT_TRUE(wait_until([&] { return session.get_confirmed_sequence().value == 2; }));
  EXPECT_GT(receiver->get_metrics().inbox_bytes, 0U);
  session.close();
  EXPECT_EQ(receiver.wait_for_reset().reason, ResetReason::peer_closed);
  EXPECT_EQ(sender.wait_for_reset().channels[0].unconfirmed.size(), 1U);
  confirmations[2].confirm();
  EXPECT_TRUE(wait_until([&] { return receiver->get_metrics().inbox_bytes == 0; }));
}

TEST_F(ApiTest, BackpressureRefusesThenSignalsWritable) {
  std::atomic<int> writable_count = 0;
  const TestNode sender(make_limited_config(1, kMiB),
                        {.on_writable = [&](const Session&) { ++writable_count; }});
  const TestNode receiver(make_limited_config(2, kMiB));
  const Session inbound = receiver.open_session("daemon.1");
  inbound.pause_delivery(0);
  const Session session = sender.connect_to(receiver);
  const std::uint64_t count = fill_send_queue(session, kKiB);
  EXPECT_EQ(get_error_code(session.send_wait(make_message(count, kKiB), 50ms)), ErrorCode::timed_out);
  EXPECT_TRUE(inbound.get_status().is_paused);
  EXPECT_EQ(receiver.get_delivery_count(), 0U);
  EXPECT_EQ(writable_count, 0);
  inbound.resume_delivery(0);
  ASSERT_TRUE(wait_until([&] { return writable_count > 0; }));
  send_messages(session, count, 5000, kKiB);
  expect_clean_delivery(sender, session, receiver, count + 5000);
  EXPECT_GT(sender->get_metrics().would_block_count, 0U);
}

TEST_F(ApiTest, ResetNoticeReturnsEachUnconfirmedMessageWithItsState) {
  RelayedPair pair(make_config(1), make_config(2));
  const Session session = establish_session(pair.open_first_session());
  const Session inbound = pair.open_second_session();
  inbound.pause_delivery(0);
  send_messages(session, 1, 1);
  ASSERT_TRUE(wait_until([&] { return inbound.get_status().inbox_bytes > 0; }));
  pair.disconnect_nodes();
  ASSERT_TRUE(wait_until([&] { return !is_connected(session); }));
  send_messages(session, 2, 1);
  send_messages(session, 3, 1, 16, 3);
  session.close();
  EXPECT_TRUE(session.is_reset());
  EXPECT_EQ(get_error_code(session.send(make_message(4))), ErrorCode::session_reset);
  EXPECT_EQ(get_error_code(session.flush(kTestTimeout)), ErrorCode::session_reset);

  const ResetNotice notice = pair.first.wait_for_reset();
  EXPECT_EQ(notice.reason, ResetReason::local_close);
  EXPECT_EQ(notice.channels[0].last_confirmed, SequenceNumber{1});
  const auto& unconfirmed = notice.channels[0].unconfirmed;
  ASSERT_EQ(unconfirmed.size(), 2U);
  EXPECT_EQ(unconfirmed[0].state, DeliveryState::maybe_delivered);
  EXPECT_EQ(unconfirmed[1].state, DeliveryState::never_sent);
  EXPECT_EQ(unconfirmed[1].sequence, SequenceNumber{3});
  EXPECT_EQ(unconfirmed[1].message.payload.get_text(), make_message(2).payload.get_text());
  EXPECT_EQ(notice.channels[3].unconfirmed.size(), 1U);

  // The paused receiver gets its notice without the undispatched message.
  pair.update_relays([](TcpRelay& relay) { relay.set_refusing(false); });
  EXPECT_EQ(pair.second.wait_for_reset().reason, ResetReason::peer_closed);
  EXPECT_EQ(pair.second.get_delivery_count(), 1U);
  EXPECT_EQ(pair.open_first_session().get_status().last_reset_reason, ResetReason::local_close);
}

TEST_F(ApiTest, CloseAndShutdownWakeWaitingCalls) {
  for (const bool is_shutdown : {false, true}) {
    const TestNode node(make_limited_config(1, kMiB));
    const Session session = node.open_session("daemon.2");
    fill_send_queue(session, kKiB);
    const auto expected_error = testing::AnyOf(ErrorCode::session_reset, ErrorCode::shutting_down);
    const std::jthread sender([&] {
      EXPECT_THAT(get_error_code(session.send_wait(make_message(0, kKiB), Duration::max())), expected_error);
    });
    const std::jthread flusher(
        [&] { EXPECT_THAT(get_error_code(session.flush(Duration::max())), expected_error); });
    EXPECT_TRUE(holds_for([&] { return !session.is_reset(); }, 100ms));
    is_shutdown ? node->shutdown() : session.close();
  }
}

TEST_F(ApiTest, ShutdownReportsUnconfirmedMessagesAndHandlesOutliveTheMessenger) {
  DeferredConfirmation confirmation;
  std::optional<TestNode> node;
  node.emplace(make_config(1), Handlers{.on_message = [&](Delivery& delivery) {
                 confirmation = delivery.defer_confirmation();
               }});
  const TestNode peer(make_config(2));
  send_messages(peer.connect_to(*node), 0, 1);
  ASSERT_TRUE(node->wait_for_deliveries(1));
  const Session session = node->open_session("daemon.3");
  send_messages(session, 0, 2);
  (*node)->shutdown();
  ASSERT_EQ(node->get_resets().size(), 2U);
  for (const ResetRecord& record : node->get_resets()) {
    EXPECT_EQ(record.notice.reason, ResetReason::shutdown);
    EXPECT_EQ(record.notice.channels[0].unconfirmed.size(), record.session == session ? 2U : 0U);
  }
  EXPECT_EQ(get_error_code((*node)->open_session("daemon.2")), ErrorCode::shutting_down);
  EXPECT_EQ(peer.wait_for_reset().channels[0].unconfirmed.size(), 1U);
  node.reset();
  confirmation.confirm();
  EXPECT_TRUE(session.is_reset());
  EXPECT_FALSE(session.send(make_message(2)));
  EXPECT_EQ(session.get_status().peer_name, "daemon.3");
  session.resume_delivery(0);
  session.abort_connection();
  session.request_confirmation();
  session.close();
}

TEST_F(ApiTest, TasksRunInTimeOrderThenCallOrder) {
  std::vector<int> order;
  std::atomic<bool> is_finished = false;
  const TestNode node(make_config(1));
  node->post_task([&] {
    const TimePoint time = Clock::now() + 50ms;
    node->schedule_task(time + 1h, [&] { order.push_back(-1); });
    node->schedule_task(time + 10ms, [&, time] { is_finished = Clock::now() >= time + 10ms; });
    for (int index = 1; index <= 3; ++index)
      node->schedule_task(time, [&, index] { order.push_back(index); });
    node->post_task([&] { order.push_back(0); });
  });
  EXPECT_TRUE(wait_until([&] { return is_finished.load(); }));
  node->shutdown();
  EXPECT_THAT(order, ElementsAre(0, 1, 2, 3));
}

TEST_F(ApiTest, ClientsShareANameAndAreForgottenAfterTheirSession) {
  const TestNode server(make_config(1), {.on_message = [](Delivery& delivery) {
                          EXPECT_TRUE(delivery.session.send(delivery.message));
                        }});
  const TestNode first(environment.make_client_config("admin.ops"));
  const TestNode second(environment.make_client_config("admin.ops"));
  const Session session = establish_session(first, server);
  establish_session(second, server);
  ASSERT_TRUE(first.wait_for_deliveries(1) && second.wait_for_deliveries(1));
  const std::string instance_name = server.get_deliveries()[0].session.get_peer_name();
  EXPECT_THAT(instance_name, testing::StartsWith("admin.ops#"));
  EXPECT_NE(server.get_deliveries()[1].session.get_peer_name(), instance_name);

  session.abort_connection();
  establish_session(session);
  EXPECT_EQ(server.get_deliveries()[2].session.get_peer_name(), instance_name);
  session.close();
  EXPECT_EQ(server.wait_for_reset().reason, ResetReason::peer_closed);
  EXPECT_TRUE(wait_until(
      [&] { return get_error_code(server->open_session(instance_name)) == ErrorCode::not_found; }));
  EXPECT_EQ(first.wait_for_reset().reason, ResetReason::local_close);
  establish_session(first, server);
  EXPECT_NE(server.get_deliveries()[3].session.get_peer_name(), instance_name);
}

TEST_F(ApiTest, ClientWhoseRecordIsGoneGetsAResetNotice) {
  const TestNode server(make_config(1));
  const TestNode client(environment.make_client_config("zone.client"));
  TcpRelay relay(server->get_listen_address());
  const Session session = establish_session(client.connect_to("daemon.1", relay.get_address()));
  relay.blackhole_connections();
  server.get_deliveries()[0].session.close();
  EXPECT_EQ(server.wait_for_reset().reason, ResetReason::local_close);
  send_messages(session, 1, 1);
  relay.cut_connections();
  const ResetNotice notice = client.wait_for_reset();
  EXPECT_EQ(notice.reason, ResetReason::peer_closed);
  EXPECT_EQ(notice.channels[0].unconfirmed.size(), 1U);
  establish_session(client.open_session("daemon.1"));
  EXPECT_THAT(server.get_delivered_indexes("zone.client"), ElementsAre(0, 0));
}

}  // namespace
}  // namespace seqlink::test
