// The send limit also holds for handlers that do not belong to the session or the budget that they fill.
#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

// The server forwards each message of a client to one of several slow receivers.
class SendLimitTest : public MessengerTest {
 protected:
  static constexpr std::size_t kLimitBytes = 4 * kMiB;
  static constexpr std::size_t kForwardBytes = kLimitBytes / 32;
  // The running handler's forward, and one maximum-size message of the channel.
  static constexpr std::size_t kMaxPeakBytes = kLimitBytes + kLimitBytes / 8;
  static constexpr std::size_t kForwardCount = 2 * kLimitBytes / kForwardBytes;
  static constexpr std::size_t kReceiverCount = 8;

  SendLimitTest() {
    for (std::size_t index = 0; index < kReceiverCount; ++index) {
      MessengerConfig config = make_config(3 + index);
      config.inbox_limit_bytes = kLimitBytes;
      receivers.emplace_back(config, Handlers{.on_message = [this](Delivery&) {
                               if (is_slow) std::this_thread::sleep_for(400ms);
                             }});
    }
  }
  ~SendLimitTest() override { is_slow = false; }

  void connect_targets(const TestNode& forwarder) {
    for (const TestNode& receiver : receivers) targets.push_back(forwarder.connect_to(receiver));
  }
  Handlers make_forwarding_handlers() {
    return {.on_message = [this](Delivery& delivery) {
      const Session& target = targets[forward_count++ % targets.size()];
      const auto result = delivery.send_or_defer(target, make_message(0, kForwardBytes, 1));
      EXPECT_TRUE(result || result.error() == ErrorCode::unavailable ||
                  result.error() == ErrorCode::shutting_down || result.error() == ErrorCode::session_reset);
    }};
  }
  // Each message has a session of its own, so that no pause of a source limits the forwards.
  void send_from_new_clients(const TestNode& server, bool closes_sessions) {
    for (std::size_t index = 0; index < kForwardCount; ++index) {
      const Session session =
          clients.emplace_back(environment.make_client_config("client.0")).connect_to(server);
      ASSERT_TRUE(wait_until([&] { return is_connected(session); }));
      send_messages(session, 0, 1);
      if (closes_sessions) session.close();
    }
  }

  std::atomic<bool> is_slow = true;
  std::atomic<std::size_t> forward_count = 0;
  std::deque<TestNode> receivers;
  std::deque<TestNode> clients;
  std::vector<Session> targets;
};

TEST_F(SendLimitTest, HoldsForClientsThatCloseTheirSessions) {
  const TestNode server(make_limited_config(1, kLimitBytes), make_forwarding_handlers());
  connect_targets(server);
  send_from_new_clients(server, /*closes_sessions=*/true);
  ASSERT_TRUE(wait_until([&] { return server->list_sessions().size() == kReceiverCount; }));
  EXPECT_LE(server->get_metrics().peak_send_queue_bytes, kMaxPeakBytes);
}

TEST_F(SendLimitTest, HoldsForTheHandlersOfAnotherPeerGroup) {
  MessengerConfig config = make_limited_config(1, kLimitBytes);
  config.peer_groups = {{.contains_peer = [](std::string_view name) { return name.starts_with("client"); }}};
  const TestNode server(config, make_forwarding_handlers());
  connect_targets(server);
  send_from_new_clients(server, /*closes_sessions=*/false);
  is_slow = false;
  ASSERT_TRUE(server.wait_for_deliveries(kForwardCount));
  EXPECT_LE(server->get_metrics().peak_send_queue_bytes, kMaxPeakBytes);
}

TEST_F(SendLimitTest, HoldsForTheHandlersOfAnotherMessenger) {
  const TestNode forwarder(make_limited_config(2, kLimitBytes));
  connect_targets(forwarder);
  const TestNode server(make_limited_config(1, kLimitBytes), make_forwarding_handlers());
  send_from_new_clients(server, /*closes_sessions=*/false);
  is_slow = false;
  ASSERT_TRUE(server.wait_for_deliveries(kForwardCount));
  EXPECT_LE(forwarder->get_metrics().peak_send_queue_bytes, kMaxPeakBytes);
}

}  // namespace
}  // namespace seqlink::test
