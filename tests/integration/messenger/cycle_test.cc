// Cycles of handlers that must send in order to finish.
#include <future>
#include <thread>

#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

using testing::IsEmpty;

// Forwards each message to the next node until its hop count is reached.
// A refused forward keeps the delivery and pauses its session, as the API prescribes.
class Forwarder {
 public:
  Forwarder(std::uint64_t hop_count, std::atomic<std::uint64_t>& finished_count)
      : hop_count_(hop_count), finished_count_(finished_count) {}

  Handlers make_handlers() {
    return {.on_message = [this](Delivery& delivery) { forward_delivery(std::move(delivery)); },
            .on_reset = [this](const Session&, ResetNotice&) { refused_delivery_.reset(); },
            .on_writable =
                [this](const Session&) {
                  if (!refused_delivery_) return;
                  const Session session = refused_delivery_->session;
                  forward_delivery(*std::exchange(refused_delivery_, std::nullopt));
                  if (!refused_delivery_) session.resume_delivery();
                }};
  }

  // Set on the dispatch thread, before the first message. By default, the sender gets an equal reply.
  Session next_session;
  std::optional<std::size_t> payload_bytes;

 private:
  void forward_delivery(Delivery delivery) {
    const std::uint64_t hop = get_message_index(delivery.message) + 1;
    const Session& target = next_session ? next_session : delivery.session;
    if (hop == hop_count_) {
      ++finished_count_;
    } else if (!target.send(make_message(hop, payload_bytes.value_or(delivery.message.payload.size())))) {
      delivery.session.pause_delivery();
      refused_delivery_ = std::move(delivery);
    }
  }

  std::uint64_t hop_count_;
  std::atomic<std::uint64_t>& finished_count_;
  std::optional<Delivery> refused_delivery_;
};

// The parameters are the node count and payload_bytes. Two nodes make a mutual flood.
class RingTest : public MessengerTest,
                 public testing::WithParamInterface<std::tuple<std::size_t, std::size_t>> {};

TEST_P(RingTest, SaturatedRingOfHandlersThatMustSendKeepsMoving) {
  const auto [node_count, payload_bytes] = GetParam();
  const std::uint64_t message_count = 3 * kMiB / (payload_bytes + kMessageOverheadBytes);
  std::atomic<std::uint64_t> finished_count = 0;
  std::deque<Forwarder> forwarders;
  std::deque<TestNode> nodes;
  for (std::size_t index = 0; index < node_count; ++index) {
    nodes.emplace_back(make_limited_config(index, kMiB),
                       forwarders.emplace_back(4, finished_count).make_handlers());
  }
  std::vector<Session> sessions;
  std::atomic<std::size_t> ready_count = 0;
  for (std::size_t index = 0; index < node_count; ++index) {
    sessions.push_back(nodes[index].connect_to(nodes[(index + 1) % node_count]));
    nodes[index]->post_task([&, index, session = sessions.back()] {
      forwarders[index].next_session = session;
      ++ready_count;
    });
  }
  ASSERT_TRUE(wait_until([&] { return ready_count == nodes.size(); }));
  std::vector<std::jthread> threads;
  threads.reserve(node_count);
  for (const Session& session : sessions) {
    threads.emplace_back([session, message_count, size = payload_bytes] {
      for (std::uint64_t count = 0; count < message_count && !HasFailure(); ++count)
        send_messages(session, 0, 1, size);
    });
  }
  threads.clear();
  EXPECT_TRUE(wait_until([&] { return finished_count == message_count * nodes.size(); })) << finished_count;
  for (const TestNode& node : nodes) {
    EXPECT_LE(node->get_metrics().peak_send_queue_bytes, kMiB);
    EXPECT_THAT(node.get_resets(), IsEmpty());
  }
}

// The last size is the largest for which a ring is promised to keep moving.
INSTANTIATE_TEST_SUITE_P(Sizes, RingTest,
                         testing::Combine(testing::Values(2, 5),
                                          testing::Values(200, 100 * kKiB,
                                                          3 * kMiB / 8 - kMessageOverheadBytes)));

// Two nodes that answer each other's requests on the same channel.
class CycleTest : public MessengerTest {
 protected:
  [[nodiscard]] MessengerConfig make_cycle_config(std::size_t index) const {
    MessengerConfig config = make_limited_config(index, kMiB);
    config.connection_timeout = 2s;  // A deadlock is reset after 20 ticks of a twelfth of this.
    return config;
  }

  std::atomic<std::uint64_t> finished_count = 0;
};

TEST_F(CycleTest, RepliesThatCannotFitEndInOneDeadlockReset) {
  constexpr std::uint64_t kRequestCount = 20;
  Forwarder first_forwarder(2, finished_count);
  Forwarder second_forwarder(2, finished_count);
  first_forwarder.payload_bytes = second_forwarder.payload_bytes = 300 * kKiB;
  const TestNode first(make_cycle_config(1), first_forwarder.make_handlers());
  const TestNode second(make_cycle_config(2), second_forwarder.make_handlers());
  const std::array sessions{first.connect_to(second), second.connect_to(first)};
  // Every reply queues behind all requests of its own node, and a queue holds two replies.
  for (const Session& session : sessions) session.pause_delivery();
  for (const Session& session : sessions) {
    for (std::uint64_t count = 0; count < kRequestCount; ++count) send_messages(session, 0, 1);
  }
  // Dependent messages to a third node, which keep needing memory, must not hide the deadlock.
  const TestNode third(make_cycle_config(3));
  const std::jthread side_sender([side_session = first.connect_to(third)](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      std::ignore = side_session.send(make_message(0, 20 * kKiB), SendPriority::dependent);
      std::this_thread::sleep_for(5ms);
    }
  });
  for (const Session& session : sessions) session.resume_delivery();

  for (const TestNode* node : {&first, &second}) {
    const ResetNotice notice = node->wait_for_reset();
    EXPECT_EQ(notice.reason, ResetReason::deadlock);
    EXPECT_EQ(notice.channels[0].last_confirmed.value + notice.channels[0].unconfirmed.size(),
              kRequestCount + 2);
    EXPECT_LE((*node)->get_metrics().peak_send_queue_bytes, kMiB);
  }
  send_messages(first.connect_to(second), 0, 1);
  EXPECT_TRUE(wait_until([&] { return finished_count == 1; }));
  EXPECT_EQ(first.get_resets().size(), 1U);
  EXPECT_GT(third.get_delivery_count(), 0U);
}

TEST_F(CycleTest, ConsumerThatPausesForItsOwnReasonsIsNotReset) {
  constexpr std::uint64_t kRequestCount = 100;
  Forwarder server_forwarder(2, finished_count);
  std::promise<Delivery> first_reply;
  const auto handle_reply = [&](Delivery& delivery) {
    if (finished_count++ > 0) return;
    delivery.session.pause_delivery();
    first_reply.set_value(std::move(delivery));
  };
  const TestNode server(make_cycle_config(1), server_forwarder.make_handlers());
  const TestNode client(make_cycle_config(2), {.on_message = handle_reply});
  const Session session = establish_session(client, server);
  Delivery held_reply = first_reply.get_future().get();

  // Both send queues fill with dependent messages, and each node withholds the other's acks.
  const std::jthread sender([&] {
    for (std::uint64_t count = 1; count < kRequestCount; ++count) {
      EXPECT_TRUE(session.send_wait(make_message(0, 50 * kKiB), kTestTimeout, SendPriority::dependent));
    }
  });
  EXPECT_TRUE(wait_until([&] {
    return std::min(client->get_metrics().send_queue_bytes, server->get_metrics().send_queue_bytes) >
           700 * kKiB;
  }));
  EXPECT_TRUE(holds_for([&] { return !session.is_reset(); }, 6s));
  held_reply.token.release();
  session.resume_delivery();
  EXPECT_TRUE(wait_until([&] { return finished_count == kRequestCount; })) << finished_count;
  EXPECT_THAT(client.get_resets(), IsEmpty());
}

}  // namespace
}  // namespace seqlink::test
