// Sessions whose records the I/O threads send.
#include <sched.h>

#include <deque>

#include "integration/loop/thread_list.h"
#include "support/messenger/test_node.h"

namespace seqlink::test {
namespace {

class IoThreadTest : public testing::Test {
 protected:
  void SetUp() override {
    cpu_set_t cpus;
    if (::sched_getaffinity(0, sizeof(cpus), &cpus) == 0 && CPU_COUNT(&cpus) < 2)
      GTEST_SKIP() << "I/O threads need a second CPU";
    for (int index = 1; index <= 24; ++index) {
      receivers.emplace_back(environment.make_config("daemon." + std::to_string(index)));
      sessions.push_back(sender.connect_to(receivers.back()));
    }
    ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(sessions, is_connected); }));
  }

  // One task sends the message to every peer, which is more work than a loop does alone.
  void schedule_broadcast(std::uint64_t index, bool should_close = false) {
    sender->schedule_task({}, [this, index, should_close] {
      const Message message = make_message(index, index % 20 == 19 ? 300'000 : 1000);
      for (const Session& session : sessions) {
        EXPECT_TRUE(session.send(message));
        if (should_close) session.close();
      }
      ++broadcast_count;
    });
  }

  // The tests never wait for space, so a slow machine must not cause refusals.
  [[nodiscard]] MessengerConfig make_sender_config() const {
    MessengerConfig config = environment.make_config("daemon.0");
    config.target_queueing_delay = {};
    return config;
  }

  const TestEnvironment environment;
  std::deque<TestNode> receivers;
  std::vector<Session> sessions;
  std::atomic<std::uint64_t> broadcast_count = 0;
  const TestNode sender{make_sender_config()};
};

TEST_F(IoThreadTest, DeliversOnceAndInOrderWhileConnectionsAreAborted) {
  constexpr std::uint64_t kMessageCount = 200;
  bool has_used_io_thread = false;
  for (std::uint64_t index = 0; index < kMessageCount; ++index) {
    schedule_broadcast(index);
    sessions[index % sessions.size()].request_confirmation();
    if (index % 4 != 3) continue;
    ASSERT_TRUE(wait_until([&] { return broadcast_count + 2 > index; }));
    sessions[index / 4 % sessions.size()].abort_connection();
    has_used_io_thread = has_used_io_thread || !list_thread_statuses("seqlink-io").empty();
  }
  ASSERT_TRUE(wait_until([&] { return broadcast_count == kMessageCount; }));
  EXPECT_TRUE(has_used_io_thread);
  for (std::size_t index = 0; index < sessions.size(); ++index)
    expect_clean_delivery(sender, sessions[index], receivers[index], kMessageCount);
}

TEST_F(IoThreadTest, BurstsOfApplicationThreadsArriveWhileAHandlerBlocksTheLoop) {
  constexpr std::uint64_t kMessageCount = 300;
  constexpr std::size_t kThreadCount = 4;
  Gate gate;
  sender->schedule_task({}, [&] { gate.wait_for_open(); });
  ASSERT_TRUE(gate.wait_for_arrival());
  std::vector<std::jthread> threads(kThreadCount);
  for (std::size_t first = 0; first < kThreadCount; ++first) {
    threads[first] = std::jthread([&, first] {
      for (std::uint64_t index = 0; index < kMessageCount; ++index) {
        for (std::size_t peer = first; peer < sessions.size(); peer += kThreadCount)
          EXPECT_TRUE(sessions[peer].send(make_message(index, 100)));
      }
    });
  }
  threads.clear();
  for (const TestNode& receiver : receivers)
    EXPECT_TRUE(wait_until([&] { return receiver.get_delivery_count() == kMessageCount; }));
  gate.open();
  for (std::size_t index = 0; index < sessions.size(); ++index)
    expect_clean_delivery(sender, sessions[index], receivers[index], kMessageCount);
}

TEST_F(IoThreadTest, MessagesPrecedeTheCloseOfTheirSession) {
  constexpr std::uint64_t kMessageCount = 4;
  for (std::uint64_t index = 0; index < kMessageCount; ++index)
    schedule_broadcast(index, index + 1 == kMessageCount);
  for (const TestNode& receiver : receivers) {
    std::ignore = receiver.wait_for_reset();
    EXPECT_EQ(receiver.get_delivery_count(), kMessageCount);
  }
}

}  // namespace
}  // namespace seqlink::test
