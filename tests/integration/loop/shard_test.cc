// Batched rounds, and sends to the sessions of another shard.
#include <deque>
#include <thread>

#include "integration/loop/attached_loops.h"
#include "messenger/flush_limiter.h"
#include "seqlink/send_batch.h"

namespace seqlink::test {
namespace {

// Enough for a batched round.
constexpr std::uint64_t kTaskCount = 8;

// The test runs both shards, so it decides when each one flushes. `session` belongs to shard 1.
class ShardTest : public testing::Test {
 protected:
  // Message 0 gives the channel its credit.
  void SetUp() override {
    ASSERT_TRUE(session.send(make_message(next_index++)));
    wait_for_confirmation();
    ASSERT_TRUE(loops.run_until([&] { return has_stored_peer_incarnation(environment); }));
  }

  void wait_for_confirmation() {
    session.request_confirmation();
    ASSERT_TRUE(loops.run_until([&] { return session.get_confirmed_sequence().value == next_index; }));
  }

  void send_next_message() {
    const std::uint64_t index = next_index++;
    EXPECT_EQ(session.send(make_message(index)), SequenceNumber{index + 1});
  }

  void run_batched_round(const std::function<void()>& task) {
    node->post_task(task);
    for (std::uint64_t count = 1; count < kTaskCount; ++count) node->post_task([] {});
    ASSERT_TRUE(loops[0].process_events());
  }

  void expect_ordered_delivery() {
    wait_for_confirmation();
    const std::vector<std::uint64_t> indexes = peer.get_delivered_indexes("daemon.0");
    EXPECT_EQ(indexes.size(), next_index);
    EXPECT_TRUE(std::ranges::is_sorted(indexes));
  }

  [[nodiscard]] std::uint64_t count_writes() const { return node->get_metrics().socket_writes; }

  const TestEnvironment environment;
  const TestNode peer{environment.make_config("daemon.1"), {.on_message = [](Delivery& delivery) {
                        if (delivery.is_call())
                          std::ignore =
                              delivery.reply(make_message(get_message_index(delivery.message), 16, 1));
                      }}};
  const TestNode node{make_application_config(environment, 2)};
  AttachedLoops loops{node, 2};
  const Session session = node.connect_to(peer);
  std::uint64_t next_index = 0;
};

TEST_F(ShardTest, OwnerWritesTheSendsOfABatchedRoundAtOnce) {
  const std::uint64_t write_count = count_writes();
  run_batched_round([&] {
    for (int count = 0; count < 20; ++count) send_next_message();
  });
  EXPECT_EQ(count_writes(), write_count);
  ASSERT_TRUE(loops[1].process_events());
  EXPECT_EQ(count_writes(), write_count + 1);
  expect_ordered_delivery();
}

TEST_F(ShardTest, SmallRoundWritesWithoutTheOwner) {
  node->post_task([&] { send_next_message(); });
  ASSERT_TRUE(loops[0].process_events());
  EXPECT_TRUE(peer.wait_for_deliveries(next_index));
}

TEST_F(ShardTest, SubmissionsPrecedeLaterSendsOfAnotherThread) {
  run_batched_round([&] {
    for (int count = 0; count < 30; ++count)
      count % 5 == 4 ? std::jthread([&] { send_next_message(); }).join() : send_next_message();
  });
  expect_ordered_delivery();
}

TEST_F(ShardTest, SendIsRefusedAtOnceAfterSubmissions) {
  run_batched_round([&] {
    send_next_message();
    send_next_message();
    EXPECT_EQ(get_error_code(session.send({.channel = kChannelCount})), ErrorCode::invalid_argument);
    EXPECT_EQ(get_error_code(session.send({.metadata = make_message(0, kMaxMetadataBytes + 1).payload})),
              ErrorCode::message_too_large);
    const Message message = make_message(0, 16 << 10);
    SendResult result;
    while ((result = session.send(message))) ASSERT_EQ(result->value, ++next_index);
    EXPECT_EQ(result.error(), ErrorCode::would_block);
    EXPECT_LE(node->get_metrics().send_queue_bytes, MessengerConfig().send_queue_limit_bytes);
  });
}

TEST_F(ShardTest, ResetNoticeReturnsSubmissions) {
  run_batched_round([&] {
    for (int count = 0; count < 10; ++count) send_next_message();
    node->end_incarnation();
    EXPECT_EQ(get_error_code(session.send(make_message(next_index))), ErrorCode::session_reset);
  });
  ASSERT_TRUE(loops.run_until([&] { return !node.get_resets().empty(); }));
  const std::vector<UnconfirmedMessage> unconfirmed = node.get_resets()[0].notice.channels[0].unconfirmed;
  ASSERT_EQ(unconfirmed.size(), 10U);
  for (const UnconfirmedMessage& entry : unconfirmed)
    EXPECT_EQ(entry.sequence.value, get_message_index(entry.message) + 1);
}

TEST_F(ShardTest, SendFailsOnceShutdownHasBegun) {
  node->post_task([&] {
    for (int count = 0; count < 3; ++count) send_next_message();
    node->shutdown();
    EXPECT_EQ(get_error_code(session.send(make_message(next_index))), ErrorCode::shutting_down);
  });
  for (std::uint64_t count = 1; count < kTaskCount; ++count) node->post_task([] {});
  EXPECT_EQ(get_error_code(loops[0].process_events()), ErrorCode::shutting_down);
}

TEST_F(ShardTest, SubmittedCallsGetTheirOwnResults) {
  constexpr std::uint64_t kCancelledIndex = 4;
  constexpr std::uint64_t kExpiredIndex = 7;
  std::size_t result_count = 0;
  run_batched_round([&] {
    for (; next_index <= 10; ++next_index) {
      const auto check_result = [&, index = next_index](CallResult& result) {
        ++result_count;
        if (index == kCancelledIndex || index == kExpiredIndex) {
          EXPECT_EQ(get_error_code(result),
                    index == kCancelledIndex ? ErrorCode::cancelled : ErrorCode::timed_out);
        } else {
          EXPECT_EQ(get_message_index(result.value().message), index);
        }
      };
      const CallHandle call =
          session.call(make_message(next_index), next_index == kExpiredIndex ? 0s : 600s, check_result);
      EXPECT_TRUE(next_index == kCancelledIndex ? call.cancel() : call.has_value());
    }
  });
  EXPECT_TRUE(loops.run_until([&] { return result_count == 10; }));
  expect_ordered_delivery();
}

TEST_F(ShardTest, SendBatchWritesOnceAtItsEnd) {
  const std::uint64_t write_count = count_writes();
  {
    const SendBatch batch;
    for (int count = 0; count < 20; ++count) {
      const SendBatch nested_batch;
      send_next_message();
    }
    EXPECT_EQ(count_writes(), write_count);
  }
  EXPECT_EQ(count_writes(), write_count + 1);
  EXPECT_TRUE(peer.wait_for_deliveries(next_index));
}

TEST_F(ShardTest, SendBatchDoesNotDelayAnotherThread) {
  const SendBatch batch;
  send_next_message();
  std::jthread([&] { send_next_message(); }).join();
  EXPECT_TRUE(peer.wait_for_deliveries(next_index));
}

TEST_F(ShardTest, SendBatchIsWrittenBeforeAWaitForAnotherSession) {
  std::jthread([&] {
    const SendBatch batch;
    send_next_message();
    const Session unconnected = node.open_session("daemon.2");
    ASSERT_TRUE(unconnected.send(make_message(0)));
    EXPECT_EQ(get_error_code(unconnected.flush(1ms)), ErrorCode::timed_out);
    EXPECT_TRUE(peer.wait_for_deliveries(next_index));
  }).join();
}

TEST(OutputBacklogTest, DescriptorStaysReadableUntilEveryLinkHasSent) {
  const TestEnvironment environment;
  const TestNode node(make_application_config(environment, 1));
  AttachedLoops loops(node, 1);
  std::deque<TestNode> peers;
  std::vector<Session> sessions;
  for (std::size_t index = 1; index <= 2 * detail::FlushLimiter::kMinLinkCount + 1; ++index) {
    sessions.push_back(
        node.connect_to(peers.emplace_back(environment.make_config("daemon." + std::to_string(index)))));
    ASSERT_TRUE(sessions.back().send(make_message(0)));
    ASSERT_TRUE(loops.run_until([&] { return peers.back().get_delivery_count() == 1; }));
  }
  for (const Session& session : sessions)
    node->post_task([&] { EXPECT_TRUE(session.send(make_message(1))); });
  pollfd descriptor{.fd = loops[0].get_descriptor(), .events = POLLIN, .revents = 0};
  while (::poll(&descriptor, 1, 0) == 1) ASSERT_TRUE(loops[0].process_events());
  for (const TestNode& peer : peers) EXPECT_TRUE(peer.wait_for_deliveries(2));
}

TEST(BlockedShardTest, SubmitterWritesItsMessagesWhileAHandlerBlocksTheOwner) {
  const TestEnvironment environment;
  const TestNode peer(environment.make_config("daemon.1"));
  const TestNode node(make_application_config(environment, 2));
  const Session session = node.connect_to(peer);
  Gate gate;
  const std::jthread owner([&](const std::stop_token& stop_token) {
    const auto loop = unwrap_result(ApplicationLoop::attach_thread(*node.operator->(), 1));
    while (!stop_token.stop_requested() && loop->process_events()) std::this_thread::sleep_for(1ms);
  });
  send_messages(session, 0, 1);
  ASSERT_TRUE(session.flush(kTestTimeout));
  node->post_task(session, [&] { gate.wait_for_open(); });
  ASSERT_TRUE(gate.wait_for_arrival());
  for (std::uint64_t index = 1; index <= kTaskCount; ++index)
    node->post_task([&, index] { EXPECT_TRUE(session.send(make_message(index))); });
  EXPECT_TRUE(AttachedLoops(node, 1).run_until([&] { return peer.get_delivery_count() == 1 + kTaskCount; }));
  gate.open();
}

// Each peer is a client and a replica. The primary's shards forward, reply and confirm for each other.
TEST(ShardThreadsTest, ReplicatedWritesCompleteWhileConnectionsAreAborted) {
  constexpr std::size_t kPeerCount = 6;
  constexpr std::uint64_t kWriteCount = 500;  // Of each peer.
  const TestEnvironment environment;
  std::vector<Session> replicas;
  std::atomic<std::uint64_t> completed_count = 0;
  MessengerConfig config = environment.make_config("daemon.0");
  config.dispatch_threads = 3;
  config.busy_poll_time = 20us;
  const auto replicate_write = [&](Delivery& delivery) {
    const std::uint64_t index = get_message_index(delivery.message);
    const auto answer_client = [index, request = delivery.defer_confirmation()](CallResult& result) {
      EXPECT_EQ(get_message_index(result.value().message), index);
      EXPECT_TRUE(request.reply(make_message(index, 16, 3)));
      request.confirm();
    };
    EXPECT_TRUE(delivery.call_or_defer(replicas[index % kPeerCount], make_message(index, 500, 1), 600s,
                                       answer_client));
  };
  const auto handle_peer_message = [&](Delivery& delivery) {
    if (!delivery.is_call()) return void(++completed_count);
    EXPECT_TRUE(delivery.reply(make_message(get_message_index(delivery.message), 16, 2)));
  };
  const TestNode primary(config, {.on_message = replicate_write});
  std::deque<TestNode> peers;
  for (std::size_t index = 1; index <= kPeerCount; ++index) {
    peers.emplace_back(environment.make_config("daemon." + std::to_string(index)),
                       Handlers{.on_message = handle_peer_message});
    replicas.push_back(primary.connect_to(peers.back()));
  }
  for (const TestNode& peer : peers) send_messages(peer.connect_to(primary), 0, kWriteCount);
  for (std::uint64_t abort_count = 0; abort_count < 10; ++abort_count) {
    ASSERT_TRUE(wait_until([&] { return completed_count >= abort_count * kPeerCount * kWriteCount / 10; }));
    replicas[abort_count % kPeerCount].abort_connection();
  }
  for (const TestNode& peer : peers) EXPECT_TRUE(peer.open_session("daemon.0").flush(kTestTimeout));
  EXPECT_TRUE(wait_until([&] { return completed_count == kPeerCount * kWriteCount; }));
  EXPECT_EQ(primary.get_delivery_count(), kPeerCount * kWriteCount);
  EXPECT_THAT(primary.get_resets(), testing::IsEmpty());
}

}  // namespace
}  // namespace seqlink::test
