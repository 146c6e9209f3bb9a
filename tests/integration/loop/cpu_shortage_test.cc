// A loop whose scheduler statistics show a shortage of CPU. The linker redirects pread and send here.
#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include "common/cpu_count.h"
#include "integration/messenger/fixture.h"
#include "messenger/wakeup_limiter.h"

namespace {

thread_local std::uint64_t send_count = 0;
// The record of a message with this payload has been written.
constexpr std::size_t kMarkerPayloadBytes = 3000;
std::atomic<bool> is_marker_written = false;
// Each reading of a thread's statistics shows one more wait, which has taken 5 ms while this is set.
std::atomic<bool> is_short_of_cpu = false;
std::atomic<std::int64_t> wait_count = 0;
std::atomic<std::int64_t> wait_time_ns = 0;

}  // namespace

ssize_t send_now(int socket, const void* buffer, size_t size, int flags) asm("__real_send");
ssize_t count_and_send(int socket, const void* buffer, size_t size, int flags) asm("__wrap_send");
ssize_t count_and_send(int socket, const void* buffer, size_t size, int flags) {
  ++send_count;
  if (size >= kMarkerPayloadBytes && size < 2 * kMarkerPayloadBytes) is_marker_written = true;
  return send_now(socket, buffer, size, flags);
}

ssize_t read_now(int descriptor, void* buffer, size_t size, off_t offset) asm("__real_pread");
ssize_t read_statistics(int descriptor, void* buffer, size_t size, off_t offset) asm("__wrap_pread");
ssize_t read_statistics(int descriptor, void* buffer, size_t size, off_t offset) {
  std::error_code error;
  if (std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor), error).filename() !=
      "schedstat")
    return read_now(descriptor, buffer, size, offset);
  if (is_short_of_cpu) wait_time_ns += 5'000'000;
  const auto result =
      fmt::format_to_n(static_cast<char*>(buffer), size, "0 {} {}\n", wait_time_ns.load(), ++wait_count);
  return static_cast<ssize_t>(result.size);
}

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;

class CpuShortageTest : public MessengerTest {
 protected:
  void TearDown() override { is_short_of_cpu = false; }

  void connect_peers(const TestNode& node) {
    for (std::size_t index = 0; index < detail::WakeupLimiter::kMinPeerCount; ++index)
      sessions.push_back(establish_session(node, peers.emplace_back(make_config(index + 1))));
  }
  // Returns the calling thread's number of system calls.
  std::uint64_t send_to_each_peer() {
    const std::uint64_t previous_count = send_count;
    for (const Session& session : sessions) EXPECT_TRUE(session.send(make_message(sent_count)));
    ++sent_count;
    return send_count - previous_count;
  }
  void expect_deliveries() {
    for (const TestNode& peer : peers) EXPECT_TRUE(peer.wait_for_deliveries(sent_count));
  }

  std::deque<TestNode> peers;
  std::vector<Session> sessions;
  std::uint64_t sent_count = 1;  // With the message of establish_session.
};

TEST_F(CpuShortageTest, ApplicationThreadQueuesItsSendsOnlyDuringTheShortage) {
  if (count_usable_cpus() < 2) GTEST_SKIP() << "I/O threads need a second CPU";
  const TestNode node(make_config(0));
  connect_peers(node);
  EXPECT_GT(send_to_each_peer(), 0);

  // The pause keeps the rate for each peer below that of a burst.
  const auto wait_for_sends = [&](bool are_queued) {
    for (const TimePoint deadline = Clock::now() + 60s; Clock::now() < deadline;) {
      std::this_thread::sleep_for(1ms);
      if ((send_to_each_peer() == 0) == are_queued) return true;
    }
    return false;
  };
  is_short_of_cpu = true;
  EXPECT_TRUE(wait_for_sends(true));
  expect_deliveries();
  is_short_of_cpu = false;
  EXPECT_TRUE(wait_for_sends(false));
  expect_deliveries();
}

TEST_F(CpuShortageTest, HeldMessagesLeaveWhileAHandlerBlocks) {
  if (count_usable_cpus() < 2) GTEST_SKIP() << "I/O threads need a second CPU";
  const TestNode node(make_config(0));
  connect_peers(node);
  is_short_of_cpu = true;
  ASSERT_TRUE(wait_until([&] { return send_to_each_peer() == 0; }));
  Gate gate;
  node->post_task([&] { gate.wait_for_open(); });
  EXPECT_TRUE(gate.wait_for_arrival());
  send_to_each_peer();
  expect_deliveries();
  gate.open();
  node->shutdown();
}

// Bug 806. The backlog needs a grant of credit for every few messages.
TEST_F(CpuShortageTest, BacklogUsesSeveralGrantsOfCreditWithinOneHold) {
  if (count_usable_cpus() < 2) GTEST_SKIP() << "I/O threads need a second CPU";
  constexpr std::size_t kInboxBytes = 1 << 20;
  constexpr std::size_t kPayloadBytes = 32 << 10;
  constexpr std::size_t kMessagesPerInbox = kInboxBytes / kPayloadBytes;
  const TestNode node(make_config(0));
  connect_peers(node);
  std::atomic<std::size_t> handled_count = 0;
  MessengerConfig config = make_limited_config(peers.size() + 1, kInboxBytes);
  config.max_message_bytes = 2 * kPayloadBytes;
  const auto receiver =
      Messenger::create(config, {.on_message = [&](Delivery&) { ++handled_count; }}).value();
  const Session session = node.connect_to(receiver->get_name(), receiver->get_listen_address());
  const Message message = make_message(0, kPayloadBytes);
  is_short_of_cpu = true;

  // Whether a whole inbox passes while a marker for another peer is held.
  const auto overtakes_marker = [&] {
    while (session.get_status().queued_messages < 4 * kMessagesPerInbox && session.send(message)) continue;
    is_marker_written = false;
    if (!sessions[0].send(make_message(0, kMarkerPayloadBytes))) return false;
    const std::size_t initial_count = handled_count;
    std::size_t count = 0;
    for (std::size_t next_count = initial_count; !is_marker_written; next_count = handled_count) {
      count = next_count - initial_count;
      // These keep the hold from ending early.
      std::ignore = sessions[1 + sent_count++ % (sessions.size() - 1)].send(make_message(0));
      std::this_thread::sleep_for(100us);
    }
    return count >= kMessagesPerInbox;
  };
  // The thread that writes the marker can be preempted, so one case proves nothing.
  constexpr int kMinCaseCount = 10;
  int case_count = 0;
  for (const TimePoint deadline = Clock::now() + 60s; case_count < kMinCaseCount && Clock::now() < deadline;)
    case_count += overtakes_marker() ? 1 : 0;
  EXPECT_EQ(case_count, kMinCaseCount);
}

TEST_F(CpuShortageTest, WaitForACpuDoesNotEndAPeersTurn) {
  constexpr std::uint64_t kMessageCount = 20;
  const TestNode node(make_config(0), {.on_message = [](Delivery&) {
                        std::this_thread::sleep_for(600us);
                        wait_time_ns += 60'000'000'000;  // It explains all of that time.
                      }});
  for (std::size_t index = 1; index <= 2; ++index) {
    const Session sending = establish_session(peers.emplace_back(make_config(index)), node);
    const Session& receiving = sessions.emplace_back(node.open_session(peers.back()->get_name()));
    receiving.pause_delivery(0);
    send_messages(sending, 1, kMessageCount);
    ASSERT_TRUE(
        wait_until([&] { return receiving.get_status().inbox_bytes == sending.get_status().queued_bytes; }));
  }
  node->post_task([&] {
    for (const Session& session : sessions) session.resume_delivery(0);
  });
  ASSERT_TRUE(node.wait_for_deliveries(2 + 2 * kMessageCount));
  const std::vector<DeliveryRecord> deliveries = node.get_deliveries();
  std::uint64_t turn_count = 1;
  for (std::size_t index = 3; index < deliveries.size(); ++index)
    turn_count += deliveries[index].session.get_id() != deliveries[index - 1].session.get_id() ? 1 : 0;
  EXPECT_LT(turn_count, kMessageCount);
}

TEST_F(CpuShortageTest, SeparateHandlerThreadWritesOnlyItsFirstSends) {
  MessengerConfig config = make_config(0);
  config.separate_handler_thread = true;
  const TestNode node(config);
  connect_peers(node);
  std::atomic<bool> has_task_ended = false;
  node->post_task([&] {
    EXPECT_LE(send_to_each_peer(), 8);
    expect_deliveries();
    has_task_ended = true;
  });
  EXPECT_TRUE(wait_until([&] { return has_task_ended.load(); }));
  node->shutdown();
}

}  // namespace
}  // namespace seqlink::test
