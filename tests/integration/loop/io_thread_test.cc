// Sessions whose records the I/O threads send.
#include <sched.h>

#include <array>
#include <deque>

#include "integration/loop/thread_list.h"
#include "support/messenger/test_node.h"

namespace seqlink::test {
namespace {

// The parameter is the sender's target_queueing_delay.
class IoThreadTest : public testing::TestWithParam<Duration> {
 protected:
  static constexpr std::size_t kPeerCount = 24;

  void SetUp() override {
    cpu_set_t cpus;
    if (::sched_getaffinity(0, sizeof(cpus), &cpus) == 0 && CPU_COUNT(&cpus) < 2)
      GTEST_SKIP() << "I/O threads need a second CPU";
    for (std::size_t index = 1; index <= kPeerCount; ++index) {
      receivers.emplace_back(environment.make_config("daemon." + std::to_string(index)));
      sessions.push_back(sender.connect_to(receivers.back()));
    }
    ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(sessions, is_connected); }));
  }

  // The tests never wait for space, so admission may refuse a message on a slow machine.
  void send_next_message(std::size_t peer, std::size_t size_bytes) {
    const SendResult result = sessions[peer].send(make_message(accepted_counts[peer], size_bytes));
    if (result) {
      ++accepted_counts[peer];
    } else {
      EXPECT_EQ(result.error(), ErrorCode::would_block);
      EXPECT_NE(GetParam(), Duration()) << "a message was refused without admission";
    }
  }

  void expect_accepted_messages() {
    for (std::size_t peer = 0; peer < kPeerCount; ++peer) {
      EXPECT_GT(accepted_counts[peer], 0U);
      expect_clean_delivery(sender, sessions[peer], receivers[peer], accepted_counts[peer]);
    }
  }

  // One task sends a message to every peer, which is more work than a loop does alone.
  void schedule_broadcast(std::uint64_t index, bool should_close = false) {
    sender->schedule_task({}, [this, index, should_close] {
      for (std::size_t peer = 0; peer < kPeerCount; ++peer) {
        send_next_message(peer, index % 20 == 19 ? 300'000 : 1000);
        if (should_close) sessions[peer].close();
      }
      ++broadcast_count;
    });
  }

  [[nodiscard]] MessengerConfig make_sender_config() const {
    MessengerConfig config = environment.make_config("daemon.0");
    config.target_queueing_delay = GetParam();
    return config;
  }

  const TestEnvironment environment;
  std::deque<TestNode> receivers;
  std::vector<Session> sessions;
  std::array<std::atomic<std::uint64_t>, kPeerCount> accepted_counts{};
  std::atomic<std::uint64_t> broadcast_count = 0;
  const TestNode sender{make_sender_config()};
};

TEST_P(IoThreadTest, DeliversOnceAndInOrderWhileConnectionsAreAborted) {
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
  expect_accepted_messages();
}

TEST_P(IoThreadTest, BurstsOfApplicationThreadsArriveWhileAHandlerBlocksTheLoop) {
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
          send_next_message(peer, 100);
      }
    });
  }
  threads.clear();
  for (std::size_t peer = 0; peer < kPeerCount; ++peer)
    EXPECT_TRUE(wait_until([&] { return receivers[peer].get_delivery_count() == accepted_counts[peer]; }));
  gate.open();
  expect_accepted_messages();
}

TEST_P(IoThreadTest, MessagesPrecedeTheCloseOfTheirSession) {
  constexpr std::uint64_t kMessageCount = 4;
  for (std::uint64_t index = 0; index < kMessageCount; ++index)
    schedule_broadcast(index, index + 1 == kMessageCount);
  ASSERT_TRUE(wait_until([&] { return broadcast_count == kMessageCount; }));
  for (std::size_t peer = 0; peer < kPeerCount; ++peer) {
    std::ignore = receivers[peer].wait_for_reset();
    EXPECT_EQ(receivers[peer].get_delivery_count(), accepted_counts[peer]);
  }
}

INSTANTIATE_TEST_SUITE_P(Admission, IoThreadTest,
                         testing::Values(Duration(), MessengerConfig().target_queueing_delay),
                         [](const auto& test) { return test.param == Duration() ? "Off" : "Default"; });

}  // namespace
}  // namespace seqlink::test
