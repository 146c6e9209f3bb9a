// Sends during another thread's write to the same socket, while the shard's loop does not run. The linker
// redirects send here.
#include <sys/socket.h>

#include "integration/loop/attached_loops.h"
#include "seqlink/send_batch.h"

namespace {

using seqlink::test::Gate;

thread_local Gate* send_gate = nullptr;  // Blocks the thread's next send.

}  // namespace

ssize_t call_real_send(int socket, const void* buffer, size_t size, int flags) asm("__real_send");
ssize_t call_gated_send(int socket, const void* buffer, size_t size, int flags) asm("__wrap_send");
ssize_t call_gated_send(int socket, const void* buffer, size_t size, int flags) {
  if (Gate* gate = std::exchange(send_gate, nullptr)) gate->wait_for_open();
  return call_real_send(socket, buffer, size, flags);
}

namespace seqlink::test {
namespace {

class OverlappingWriteTest : public testing::Test {
 protected:
  // Message 0 gives the channel its credit.
  void SetUp() override {
    ASSERT_TRUE(session.send(make_message(0)));
    session.request_confirmation();
    ASSERT_TRUE(loops.run_until([&] {
      return session.get_confirmed_sequence().value == 1 && has_stored_peer_incarnation(environment);
    }));
  }

  // Runs `function` while another thread is in the system call that writes message 1.
  void run_during_write(const std::function<void()>& function) {
    Gate gate;
    const std::jthread writer([&] {
      send_gate = &gate;
      EXPECT_TRUE(session.send(make_message(1)));
    });
    ASSERT_TRUE(gate.wait_for_arrival());
    function();
    gate.open();
  }

  const TestEnvironment environment;
  const TestNode peer{environment.make_config("daemon.1")};
  const TestNode node{make_application_config(environment, 1)};
  AttachedLoops loops{node, 1};
  const Session session = node.connect_to(peer);
};

TEST_F(OverlappingWriteTest, WriterAlsoWritesTheMessageOfAnotherThread) {
  run_during_write([&] { EXPECT_TRUE(session.send(make_message(2))); });
  EXPECT_TRUE(peer.wait_for_deliveries(3));
}

TEST_F(OverlappingWriteTest, WriterAlsoWritesTheBatchOfAnotherThread) {
  run_during_write([&] {
    const SendBatch batch;
    EXPECT_TRUE(session.send(make_message(2)));
  });
  EXPECT_TRUE(peer.wait_for_deliveries(3));
}

TEST_F(OverlappingWriteTest, LoopWritesTheMessageOfAnotherThreadBeforeItsNextTask) {
  Gate gate;
  node->post_task([&] {
    send_gate = &gate;
    EXPECT_TRUE(session.send(make_message(1)));
  });
  node->post_task([&] { EXPECT_TRUE(peer.wait_for_deliveries(3)); });
  const std::jthread sender([&] {
    EXPECT_TRUE(gate.wait_for_arrival());
    EXPECT_TRUE(session.send(make_message(2)));
    gate.open();
  });
  ASSERT_TRUE(loops[0].process_events());
  EXPECT_EQ(peer.get_delivery_count(), 3);
}

}  // namespace
}  // namespace seqlink::test
