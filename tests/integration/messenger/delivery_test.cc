// Deferred confirmations, deferred sends and calls.
#include <gtest/gtest-spi.h>

#include <future>

#include "integration/messenger/fixture.h"
#include "support/messenger/shared_list.h"

namespace seqlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

static_assert(!std::is_move_constructible_v<Delivery>, "a Delivery must not leave its handler");

class DeliveryTest : public MessengerTest {
 protected:
  Handlers make_deferring_handlers() {
    return {.on_message = [this](Delivery& delivery) {
      confirmations.append_value(delivery.defer_confirmation());
    }};
  }

  // Records the index of the reply, or the error.
  CallCallback make_recording_callback() {
    return [this](CallResult& result) {
      call_results.append_value(result ? std::to_string(get_message_index(result->message))
                                       : std::string(to_string(result.error())));
    };
  }

  SharedList<DeferredConfirmation> confirmations;
  SharedList<std::string> call_results;
};

TEST_F(DeliveryTest, DroppedConfirmationsResetTheSessionAndReturnTheMessages) {
  const TestNode sender(make_config(1));
  const TestNode receiver(make_config(2), make_deferring_handlers());
  send_messages(sender.connect_to(receiver), 0, 100);
  std::vector<DeferredConfirmation> queue = confirmations.take_values(100);
  queue.at(0).confirm();
  queue.at(99).confirm();
  queue.clear();

  const ResetNotice notice = sender.wait_for_reset();
  EXPECT_EQ(notice.reason, ResetReason::delivery_abandoned);
  EXPECT_EQ(notice.channels[0].last_confirmed, SequenceNumber{1});
  EXPECT_EQ(notice.channels[0].unconfirmed.size(), 99U);
  EXPECT_EQ(receiver.wait_for_reset().reason, ResetReason::delivery_abandoned);
  EXPECT_TRUE(wait_until([&] { return receiver->get_metrics().inbox_bytes == 0; }));
}

TEST_F(DeliveryTest, MessengerWithoutOnMessageResetsTheSessionButReceivesReplies) {
  const TestNode server(make_config(1), {.on_message = [](Delivery& delivery) {
                          EXPECT_TRUE(delivery.reply(make_message(7, 16, 1)));
                        }});
  const auto client = unwrap_result(Messenger::create(make_config(2), {}));
  client->update_peer("daemon.1", {.address = server->get_listen_address()});
  client->open_session("daemon.1")
      .value()
      .call(make_message(0), kTestTimeout, make_recording_callback())
      .value();
  EXPECT_THAT(call_results.take_values(1), ElementsAre("7"));

  send_messages(server.open_session("daemon.2"), 0, 1);
  const ResetNotice notice = server.wait_for_reset();
  EXPECT_EQ(notice.reason, ResetReason::delivery_abandoned);
  EXPECT_EQ(notice.channels[0].unconfirmed.size(), 1U);
}

TEST_F(DeliveryTest, DeferredSendsRefuseInvalidMessages) {
  const TestNode client(make_config(1));
  const TestNode server(make_limited_config(2, kMiB), make_deferring_handlers());
  const Session session = client.connect_to(server);
  EXPECT_EQ(get_error_code(session.call(make_message(0), 1s, nullptr)), ErrorCode::invalid_argument);
  EXPECT_EQ(
      get_error_code(session.call(make_message(0, 16, kChannelCount - 1), 1s, make_recording_callback())),
      ErrorCode::invalid_argument);
  ASSERT_TRUE(session.call(make_message(0, 16, 1), Duration::max(), make_recording_callback()));
  const DeferredConfirmation request = confirmations.take_values(1).at(0);
  const Session target = server.open_session("daemon.3");
  for (const Channel channel : {Channel{0}, Channel{1}, kChannelCount}) {
    const Message message = make_message(0, 16, channel);
    EXPECT_EQ(get_error_code(request.reply(message)), ErrorCode::invalid_argument);
    EXPECT_EQ(get_error_code(request.send_or_defer(target, message)), ErrorCode::invalid_argument);
    EXPECT_EQ(get_error_code(request.call_or_defer(target, message, 0s, make_recording_callback())),
              ErrorCode::invalid_argument);
  }
  EXPECT_EQ(get_error_code(request.send_or_defer({}, make_message(0, 16, 2))), ErrorCode::invalid_argument);
  EXPECT_EQ(get_error_code(request.reply(make_message(0, kMiB, 2))), ErrorCode::message_too_large);
  EXPECT_TRUE(request.reply(make_message(1, 16, 2)));
  EXPECT_EQ(get_error_code(request.reply(make_message(2, 16, 2))), ErrorCode::already_exists);
  request.confirm();
  EXPECT_THAT(call_results.take_values(1), ElementsAre("1"));
}

// daemon.2 forwards each message from daemon.1 to daemon.3, whose address it does not know.
class BlockedForwardTest : public DeliveryTest {
 protected:
  static constexpr std::uint64_t kMessageCount = 200;

  void SetUp() override {
    send_messages(source, 0, kMessageCount, 16 * kKiB);
    source.request_confirmation();
    ASSERT_TRUE(wait_until([&] { return forwarder->get_metrics().would_block_count > 0; }));
    forwarded_count = forwarder.get_delivery_count();
    ASSERT_TRUE(wait_until([&] { return source.get_confirmed_sequence().value == forwarded_count - 1; }));
  }

  const TestNode sender{make_config(1)};
  Session target;
  const TestNode forwarder{
      make_limited_config(2, kMiB),
      {.on_message =
           [this](Delivery& delivery) {
             delivery.message.channel = 1;
             if (!delivery.send_or_defer(target, delivery.message))
               std::ignore = delivery.defer_confirmation();
           },
       .on_start = [this](Messenger& messenger) { target = messenger.open_session("daemon.3").value(); }}};
  const Session source = sender.connect_to(forwarder);
  std::uint64_t forwarded_count = 0;  // Includes the deferred message.
};

TEST_F(BlockedForwardTest, DeliveryAndChannelAreHeldUntilTheTargetHasSpace) {
  forwarder.open_session("daemon.1").resume_delivery(0);  // It does not end the deferral's pause.
  EXPECT_TRUE(holds_for([&] {
    return forwarder.get_delivery_count() == forwarded_count &&
           source.get_confirmed_sequence().value == forwarded_count - 1;
  }));
  EXPECT_EQ(get_error_code(target.send(make_message(0, 1, 1))), ErrorCode::would_block);
  const TestNode receiver(make_config(3));
  forwarder.connect_to(receiver);
  expect_clean_delivery(sender, source, forwarder, kMessageCount);
  expect_clean_delivery(forwarder, target, receiver, kMessageCount);
}

using BlockedForwardKnownIssueTest = BlockedForwardTest;

// The source's later messages could be for healthy peers.
TEST_F(BlockedForwardKnownIssueTest, ForwardToAStuckPeerStopsItsSourceForAtMostOneSecond) {
  std::this_thread::sleep_for(1500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(forwarder.get_delivery_count(), forwarded_count)
                              << "the source's channel is still paused",
                          "the source's channel is still paused");
}

TEST_F(BlockedForwardTest, ResetOfTheTargetReturnsTheDeferredMessage) {
  target.close();
  const auto unconfirmed = forwarder.wait_for_reset().channels[1].unconfirmed;
  ASSERT_EQ(unconfirmed.size(), forwarded_count);
  EXPECT_EQ(unconfirmed.back().sequence.value, forwarded_count);
  EXPECT_EQ(unconfirmed.back().state, DeliveryState::never_sent);
  EXPECT_EQ(get_message_index(unconfirmed.back().message), forwarded_count - 1);
  // The channel resumes, and the handler abandons the next message. Each message is in exactly one notice.
  EXPECT_EQ(sender.wait_for_reset().channels[0].unconfirmed.size(), kMessageCount - forwarded_count);
}

TEST_F(BlockedForwardTest, ResetOfTheSourceDoesNotCancelTheDeferredMessage) {
  source.close();
  EXPECT_EQ(forwarder.wait_for_reset().reason, ResetReason::peer_closed);
  const TestNode receiver(make_config(3));
  forwarder.connect_to(receiver);
  EXPECT_TRUE(receiver.wait_for_deliveries(forwarded_count));
  EXPECT_TRUE(wait_until([&] { return forwarder->get_metrics().inbox_bytes == 0; }));
}

TEST_F(DeliveryTest, DeliveryStallLastsUntilTheConfirmationAlsoOnAPausedChannel) {
  const TestNode client(make_config(1));
  const TestNode server(make_config(2), make_deferring_handlers());
  send_messages(client.connect_to(server), 0, 1);
  const DeferredConfirmation request = confirmations.take_values(1).at(0);
  const Session session = server.open_session("daemon.1");
  ASSERT_TRUE(wait_until([&] { return session.get_status().delivery_stall > 0s; }));
  session.pause_delivery(0);
  EXPECT_GT(session.get_status().delivery_stall, 0s);
  session.resume_delivery(0);
  EXPECT_TRUE(wait_until([&] { return session.get_status().delivery_stall > 0s; }));
  request.confirm();
  EXPECT_EQ(session.get_status().delivery_stall, 0s);
}

TEST_F(DeliveryTest, FlushAndSendWaitFollowDeferredMessages) {
  const TestNode client(make_config(1));
  const TestNode server(make_limited_config(2, 16 * kMiB), make_deferring_handlers());
  const Session session = client.connect_to(server);
  send_messages(session, 0, 1);
  const DeferredConfirmation request = confirmations.take_values(1).at(0);
  const Session reply_session = server.open_session("daemon.1");
  std::uint64_t count = 0;
  const auto defer_replies = [&] {
    session.pause_delivery(1);
    while (reply_session.get_status().deferred_messages < 200)
      ASSERT_TRUE(request.reply(make_message(count++, 16 * kKiB, 1)));
    request.confirm();
    session.resume_delivery(1);
  };
  defer_replies();
  expect_clean_delivery(server, reply_session, client, count);

  defer_replies();
  send_messages(reply_session, count, 1, 16, 1);
  expect_clean_delivery(server, reply_session, client, count + 1);
}

TEST_F(DeliveryTest, CallbackRunsOnceWithTheReplyATimeoutOrAReset) {
  const TestNode client(make_config(1));
  const TestNode server(make_config(2), make_deferring_handlers());
  const Session session = client.connect_to(server);
  for (const Duration timeout : {Duration::max(), Duration(20ms), Duration::max(), Duration::min()})
    ASSERT_TRUE(session.call(make_message(0), timeout, make_recording_callback()));
  const std::vector<DeferredConfirmation> requests = confirmations.take_values(4);
  EXPECT_THAT(call_results.take_values(2), ElementsAre("timed_out", "timed_out"));

  EXPECT_TRUE(requests.at(1).reply(make_message(1, 16, 1)));
  session.abort_connection();
  EXPECT_TRUE(requests.at(2).reply(make_message(2, 16, 1)));
  EXPECT_THAT(call_results.take_values(1), ElementsAre("2"));
  EXPECT_EQ(client.get_delivery_count(), 0U);

  session.close();
  EXPECT_THAT(call_results.take_values(1), ElementsAre("session_reset"));
  EXPECT_EQ(get_error_code(session.call(make_message(0), 0s, make_recording_callback())),
            ErrorCode::session_reset);

  // A request that is sent again from the notice is an ordinary message.
  const Session next_session = client.open_session("daemon.2");
  ASSERT_TRUE(next_session.send(client.wait_for_reset().channels[0].unconfirmed.at(0).message));
  const DeferredConfirmation resent = confirmations.take_values(1).at(0);
  EXPECT_TRUE(requests.at(0).is_call());
  EXPECT_FALSE(resent.is_call());
  ASSERT_TRUE(next_session.call(make_message(0), Duration::max(), make_recording_callback()));
  client->shutdown();
  EXPECT_THAT(call_results.take_values(0), ElementsAre("session_reset"));
}

// Each node is a client, a primary and a replica. Replicas reply from another thread.
TEST_F(DeliveryTest, OverloadedReplicatedWritesAllCompleteWithoutAReset) {
  constexpr std::size_t kNodeCount = 5;
  constexpr std::uint64_t kWriteCount = 300;
  enum : Channel { request_channel, replication_channel, replica_reply_channel, client_reply_channel };
  const auto get_name = [](std::size_t index) { return "daemon." + std::to_string(index % kNodeCount); };
  const TestNode worker(make_config(9));
  std::deque<TestNode> nodes;
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    const auto handle_message = [&, index](Delivery& delivery) {
      const DeferredConfirmation confirmation = delivery.defer_confirmation();
      const auto finish_write = [confirmation, message = delivery.message](Channel channel) {
        EXPECT_TRUE(confirmation.reply({message.payload, message.header, channel}));
        confirmation.confirm();
      };
      if (delivery.message.channel == replication_channel) {
        worker->post_task([=] { finish_write(replica_reply_channel); });
        return;
      }
      delivery.message.channel = replication_channel;
      const auto reply_count = std::make_shared<std::atomic<int>>(0);
      for (const std::size_t offset : {1, 2}) {
        const Session replica =
            delivery.session.get_messenger().open_session(get_name(index + offset)).value();
        EXPECT_TRUE(replica.call(delivery.message, kTestTimeout, [=](CallResult& result) {
          EXPECT_TRUE(result.has_value());
          if (++*reply_count == 2) finish_write(client_reply_channel);
        }));
      }
    };
    MessengerConfig config = make_limited_config(index, kMiB);
    config.dispatch_threads = 1 + index % 3;
    nodes.emplace_back(config, Handlers{.on_message = handle_message});
  }
  for (const TestNode& node : nodes) {
    for (const TestNode& peer : nodes)
      node->update_peer(peer->get_name(), {.address = peer->get_listen_address()});
  }

  std::atomic<std::uint64_t> completed_count = 0;
  std::vector<std::jthread> clients;
  clients.reserve(kNodeCount);
  for (std::size_t index = 0; index < kNodeCount; ++index) {
    clients.emplace_back([&, index] {
      for (std::uint64_t write_index = 0; write_index < kWriteCount && !HasFailure(); ++write_index) {
        const Session primary =
            nodes[index].open_session(get_name(index + 1 + write_index % (kNodeCount - 1)));
        const Message request =
            make_message(write_index, nodes[index]->get_max_message_bytes() >> (write_index % 3));
        const auto check_reply = [&, request](CallResult& result) {
          EXPECT_TRUE(result && result->message.payload.get_text() == request.payload.get_text());
          ++completed_count;
        };
        EXPECT_TRUE(wait_until([&] { return primary.call(request, kTestTimeout, check_reply).has_value(); }));
      }
    });
  }
  clients.clear();
  EXPECT_TRUE(wait_until([&] { return completed_count == kNodeCount * kWriteCount; })) << completed_count;
  std::uint64_t would_block_count = 0;
  for (const TestNode& node : nodes) {
    EXPECT_THAT(node.get_resets(), IsEmpty());
    would_block_count += node->get_metrics().would_block_count;
  }
  EXPECT_GT(would_block_count, 0U);
  nodes.clear();
}

TEST_F(DeliveryTest, MetadataArrivesBesideAnAlignedPayload) {
  MessengerConfig config = make_config(2);
  config.payload_alignment_bytes = 4096;
  SharedList<Message> messages;
  const TestNode sender(make_config(1));
  const TestNode receiver(
      config, {.on_message = [&](Delivery& delivery) { messages.append_value(delivery.message); }});
  const Session session = sender.connect_to(receiver);
  for (const std::size_t payload_bytes : {std::size_t{0}, 4 * kKiB, 64 * kKiB + 1, kMiB}) {
    for (const std::size_t metadata_bytes : {std::size_t{0}, std::size_t{1}, kMaxMetadataBytes}) {
      Message message = make_message(0, payload_bytes);
      message.metadata = make_message(1, metadata_bytes).payload;
      ASSERT_TRUE(session.send_wait(message, kTestTimeout));
      const Message received = messages.take_values(1).at(0);
      EXPECT_EQ(received.metadata.get_text(), message.metadata.get_text());
      EXPECT_EQ(received.payload.size(), payload_bytes);
      EXPECT_EQ(reinterpret_cast<std::uintptr_t>(received.payload.data()) % 4096, 0U);
    }
  }
  EXPECT_EQ(get_error_code(session.send({.metadata = make_message(0, kMaxMetadataBytes + 1).payload})),
            ErrorCode::message_too_large);
}

TEST_F(DeliveryTest, TaskRunsOnTheDispatchThreadOfItsSessionUnlessCancelled) {
  MessengerConfig config = make_config(0);
  config.dispatch_threads = 3;
  SharedList<std::thread::id> thread_ids;
  const auto record_thread = [&] { thread_ids.append_value(std::this_thread::get_id()); };
  std::optional<TestNode> node(std::in_place, config, Handlers{.on_message = [&](Delivery& delivery) {
                                 Messenger& messenger = delivery.session.get_messenger();
                                 record_thread();
                                 const TaskHandle task = messenger.post_task(
                                     delivery.session, [] { ADD_FAILURE() << "a cancelled task ran"; });
                                 EXPECT_TRUE(task.cancel());
                                 EXPECT_FALSE(task.cancel());
                               }});
  std::set<std::thread::id> distinct_ids;
  for (std::size_t index = 1; index <= 3; ++index) {
    const TestNode peer(make_config(index));
    establish_session(peer, *node);
    const TaskHandle task = (*node)->post_task(node->open_session(peer->get_name()), record_thread);
    const std::vector<std::thread::id> ids = thread_ids.take_values(2);
    EXPECT_EQ(ids.at(0), ids.at(1));
    EXPECT_FALSE(task.cancel());
    distinct_ids.insert(ids[0]);
  }
  EXPECT_EQ(distinct_ids.size(), 3U);
  const TaskHandle task = (*node)->schedule_task(TimePoint::max(), record_thread);
  node.reset();
  EXPECT_FALSE(task.cancel());
  EXPECT_THAT(thread_ids.take_values(0), IsEmpty());
}

TEST_F(DeliveryTest, PeerRoleComesFromTheCertificateAndNotFromIsClient) {
  const TestNode server(make_config(0));
  const std::map<std::string, PeerRole> roles = {{"client.a", PeerRole::client},
                                                 {"admin.a", PeerRole::admin},
                                                 {"monitor.a", PeerRole::monitor},
                                                 {"clientele.1", PeerRole::daemon}};
  for (const auto& [name, role] : roles) {
    for (const MessengerConfig& config :
         {environment.make_config(name), environment.make_client_config(name)}) {
      establish_session(TestNode(config), server);
      EXPECT_EQ(server.get_deliveries().back().session.get_peer_role(), role) << name;
    }
  }
}

}  // namespace
}  // namespace seqlink::test
