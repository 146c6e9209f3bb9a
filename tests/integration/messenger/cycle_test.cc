// Cycles of handlers that must send in order to finish. Those that follow the channel rule never stall.
#include <future>
#include <thread>

#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

using testing::IsEmpty;

constexpr std::size_t kLimitBytes = kMiB;

class CycleTest : public MessengerTest {
 protected:
  static void expect_bounded_memory_and_no_reset(const TestNode& node) {
    EXPECT_LE(node->get_metrics().peak_send_queue_bytes, kLimitBytes);
    EXPECT_LE(node->get_metrics().peak_inbox_bytes, kLimitBytes);
    EXPECT_THAT(node.get_resets(), IsEmpty());
  }

  // Answers each message on channel 0 with the largest message that channel 1 carries, and counts the
  // answers.
  Handlers make_server_handlers() {
    return {.on_message = [this](Delivery& delivery) {
      if (delivery.message.channel == 0) {
        EXPECT_TRUE(
            delivery.reply(make_message(0, delivery.session.get_messenger().get_max_message_bytes(1), 1)));
      } else {
        ++finished_count;
      }
    }};
  }

  std::atomic<std::uint64_t> finished_count = 0;
};

// The parameters are the node count, and the divisor of the maximum message size. Two nodes make a mutual
// flood.
class RingTest : public CycleTest,
                 public testing::WithParamInterface<std::tuple<std::size_t, std::size_t>> {};

// Each node sends three times its queue limit. Each message makes four hops, on channels 0 to 3.
TEST_P(RingTest, SaturatedRingOfHandlersThatMustSendKeepsMoving) {
  constexpr Channel kHopCount = 4;
  const auto [node_count, size_divisor] = GetParam();
  std::deque<TestNode> nodes;
  for (std::size_t index = 0; index < node_count; ++index) {
    const std::string next_name = "daemon." + std::to_string((index + 1) % node_count);
    const auto forward_message = [&, next_name](Delivery& delivery) {
      const auto channel = static_cast<Channel>(delivery.message.channel + 1);
      if (channel == kHopCount) {
        ++finished_count;
        return;
      }
      const Session next_session = unwrap_result(delivery.session.get_messenger().open_session(next_name));
      EXPECT_TRUE(delivery.send_or_defer(next_session,
                                         make_message(channel, delivery.message.payload.size(), channel)));
    };
    nodes.emplace_back(make_limited_config(index, kLimitBytes), Handlers{.on_message = forward_message});
  }
  const std::size_t payload_bytes = nodes[0]->get_max_message_bytes() / size_divisor;
  const std::uint64_t message_count = 3 * kLimitBytes / (payload_bytes + kMessageOverheadBytes);
  std::vector<std::jthread> threads;
  threads.reserve(node_count);
  for (std::size_t index = 0; index < node_count; ++index) {
    threads.emplace_back([=, session = nodes[index].connect_to(nodes[(index + 1) % node_count])] {
      for (std::uint64_t count = 0; count < message_count && !HasFailure(); ++count)
        send_messages(session, 0, 1, payload_bytes);
    });
  }
  threads.clear();
  EXPECT_TRUE(wait_until([&] { return finished_count == message_count * nodes.size(); })) << finished_count;
  for (const TestNode& node : nodes) expect_bounded_memory_and_no_reset(node);
}

INSTANTIATE_TEST_SUITE_P(Sizes, RingTest,
                         testing::Combine(testing::Values(2, 5), testing::Values(256, 3, 1)));

TEST_F(CycleTest, MutualRepliesThatExceedBothQueuesAreAllDelivered) {
  constexpr std::uint64_t kRequestCount = 100;
  const TestNode first(make_limited_config(1, kLimitBytes), make_server_handlers());
  const TestNode second(make_limited_config(2, kLimitBytes), make_server_handlers());
  ASSERT_GT(kRequestCount * first->get_max_message_bytes(1), 5 * kLimitBytes);
  const std::array sessions{first.connect_to(second), second.connect_to(first)};
  // All requests of both nodes are queued before the first reply.
  for (const Session& session : sessions) session.pause_delivery(0);
  for (const Session& session : sessions) send_messages(session, 0, kRequestCount);
  // Messages to a third node compete for the memory of the reply channel.
  const TestNode third(make_limited_config(3, kLimitBytes));
  const std::jthread side_sender([side_session = first.connect_to(third)](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      std::ignore = side_session.send(make_message(0, 20 * kKiB, 1));
      std::this_thread::sleep_for(5ms);
    }
  });
  ASSERT_TRUE(third.wait_for_deliveries(1));
  for (const Session& session : sessions) session.resume_delivery(0);

  EXPECT_TRUE(wait_until([&] { return finished_count == 2 * kRequestCount; })) << finished_count;
  for (const TestNode* node : {&first, &second}) expect_bounded_memory_and_no_reset(*node);
}

TEST_F(CycleTest, ConsumerThatPausesIsReportedAsStalledButNotReset) {
  constexpr std::uint64_t kRequestCount = 100;
  std::promise<DeferredConfirmation> first_reply;
  const auto handle_reply = [&](Delivery& delivery) {
    if (finished_count++ > 0) return;
    delivery.session.pause_delivery(1);
    first_reply.set_value(delivery.defer_confirmation());
  };
  const TestNode server(make_limited_config(1, kLimitBytes), make_server_handlers());
  const TestNode client(make_limited_config(2, kLimitBytes), {.on_message = handle_reply});
  const Session session = establish_session(client, server);
  const DeferredConfirmation confirmation = first_reply.get_future().get();

  // Both send queues fill, and each node withholds the other's acks.
  const std::jthread sender([&] { send_messages(session, 1, kRequestCount - 1, 50 * kKiB); });
  EXPECT_TRUE(wait_until([&] {
    return std::min(client->get_metrics().would_block_count, server->get_metrics().would_block_count) > 0;
  }));
  EXPECT_TRUE(holds_for([&] { return !session.is_reset(); }, 6s));
  const auto is_stalled = [](const TestNode& node, const std::string& peer_name, Channel channel) {
    const std::vector<StalledChannel> stalled = node->get_metrics().stalled_channels;
    return stalled.size() == 1 && stalled[0].peer_name == peer_name && stalled[0].channel == channel &&
           stalled[0].duration >= 5s;
  };
  EXPECT_TRUE(
      wait_until([&] { return is_stalled(server, "daemon.2", 0) && is_stalled(client, "daemon.1", 1); }));

  confirmation.confirm();
  session.resume_delivery(1);
  EXPECT_TRUE(wait_until([&] { return finished_count == kRequestCount; })) << finished_count;
  for (const TestNode* node : {&server, &client}) {
    expect_bounded_memory_and_no_reset(*node);
    EXPECT_TRUE(wait_until([&] { return (*node)->get_metrics().stalled_channels.empty(); }));
  }
}

}  // namespace
}  // namespace seqlink::test
