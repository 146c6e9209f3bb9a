#include "monitor/server/client_sessions.h"

#include <gtest/gtest.h>

#include "support/messenger/test_node.h"

namespace seqlink::test {
namespace {

using monitor::ChannelState;
using monitor::ClientSessions;

// A monitor's messenger with a send queue of 1 MiB, and two peers that read nothing on channel 0.
class ClientSessionsTest : public testing::Test {
 protected:
  ClientSessionsTest() {
    sessions.publish_directory(make_message(0, 16, 1));
    for (const TestNode* peer : {&first_peer, &second_peer}) {
      peer->connect_to(server).pause_delivery(0);
      sessions.add_session(server.open_session((*peer)->get_name()));
    }
  }

  [[nodiscard]] MessengerConfig make_server_config() const {
    MessengerConfig config = environment.make_config("server");
    config.send_queue_limit_bytes = 1 << 20;
    return config;
  }

  TestEnvironment environment;
  TestNode server{make_server_config()};
  TestNode first_peer{environment.make_config("first")};
  TestNode second_peer{environment.make_config("second")};
  ClientSessions sessions;
};

TEST_F(ClientSessionsTest, ReceivesFromAPeerWhoseSendQueueIsFull) {
  for (std::uint64_t index = 0; index < 2048; ++index)
    sessions.send_message("first", make_message(index, 1024));
  EXPECT_EQ(sessions.get_channel_state("first", 0), ChannelState::full);
  EXPECT_FALSE(sessions.try_send_message("first", make_message(2048)));
  send_messages(first_peer.open_session("server"), 0, 100);
  EXPECT_TRUE(server.wait_for_deliveries(100));
}

TEST_F(ClientSessionsTest, TotalBacklogLimitClosesTheLargestBacklog) {
  constexpr std::size_t kMessageBytes = 32 << 10;
  constexpr std::uint64_t kLimitCount = ClientSessions::kMaxBacklogBytes / kMessageBytes;
  const Session second_session = server.open_session("second");
  for (std::uint64_t index = 0; index < kLimitCount * 3 / 4; ++index)
    sessions.send_message("first", make_message(index, kMessageBytes));
  for (std::uint64_t index = 0; index < kLimitCount / 3; ++index)
    sessions.send_message("second", make_message(index, kMessageBytes));
  EXPECT_EQ(server.wait_for_reset().reason, ResetReason::local_close);
  EXPECT_EQ(server.get_resets().at(0).session.get_peer_name(), "first");
  EXPECT_FALSE(second_session.is_reset());
}

}  // namespace
}  // namespace seqlink::test
