// The system calls of a handler that runs for so long that the standby thread polls. The linker redirects
// send here.
#include <sys/socket.h>

#include <deque>

#include "integration/loop/attached_loops.h"
#include "integration/messenger/fixture.h"

namespace {

thread_local int send_count = 0;

}  // namespace

ssize_t send_now(int socket, const void* buffer, size_t size, int flags) asm("__real_send");
ssize_t count_and_send(int socket, const void* buffer, size_t size, int flags) asm("__wrap_send");
ssize_t count_and_send(int socket, const void* buffer, size_t size, int flags) {
  ++send_count;
  return send_now(socket, buffer, size, flags);
}

namespace seqlink::test {
namespace {

using LongHandlerTest = MessengerTest;

TEST_F(LongHandlerTest, AnotherThreadWritesItsSendsForThePeersOfEveryShard) {
  constexpr std::uint64_t kMessageCount = 10;
  MessengerConfig config = make_application_config(environment, 2);
  config.application_loops = false;
  const TestNode node(config);
  const std::array peers{TestNode(make_config(1)), TestNode(make_config(2))};
  const std::array sessions{establish_session(node, peers[0]), establish_session(node, peers[1])};
  for (const Session& session : sessions) ASSERT_TRUE(session.send(make_message(1)));
  ASSERT_GT(send_count, 0);

  std::atomic<bool> has_task_ended = false;
  node->post_task([&] {
    EXPECT_TRUE(wait_until([&] { return node->get_metrics().dispatch_stall > Duration::zero(); }));
    send_count = 0;
    for (std::uint64_t index = 2; index < kMessageCount; ++index) {
      for (const Session& session : sessions) EXPECT_TRUE(session.send(make_message(index)));
      for (const TestNode& peer : peers) EXPECT_TRUE(peer.wait_for_deliveries(index + 1));
    }
    EXPECT_EQ(send_count, 0);
    has_task_ended = true;
  });
  EXPECT_TRUE(wait_until([&] { return has_task_ended.load(); }));
  node->shutdown();
}

TEST_F(LongHandlerTest, SeparateHandlerThreadWritesOnlyItsFirstSends) {
  constexpr std::size_t kPeerCount = 32;
  MessengerConfig config = make_config(0);
  config.separate_handler_thread = true;
  const TestNode node(config);
  std::deque<TestNode> peers;
  std::vector<Session> sessions;
  for (std::size_t index = 1; index <= kPeerCount; ++index)
    sessions.push_back(establish_session(node, peers.emplace_back(make_config(index))));

  std::atomic<bool> has_task_ended = false;
  node->post_task([&] {
    send_count = 0;
    for (const Session& session : sessions) EXPECT_TRUE(session.send(make_message(1)));
    EXPECT_LE(send_count, 8);
    for (const TestNode& peer : peers) EXPECT_TRUE(peer.wait_for_deliveries(2));
    has_task_ended = true;
  });
  EXPECT_TRUE(wait_until([&] { return has_task_ended.load(); }));
  node->shutdown();
}

}  // namespace
}  // namespace seqlink::test
