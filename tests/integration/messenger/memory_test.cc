// Memory limits, resident size and the descriptor limit.
#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <set>
#include <thread>

#include <future>

#include "build_paths.h"
#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

constexpr std::size_t kStuckPeerCount = 100;
constexpr std::size_t kLimitBytes = 8 * kMiB;

using MemoryTest = MessengerTest;

// Starts to send before the handshake. Only a handshake that lasts long enough to make `receiver` stuck may
// cause a refusal.
Session connect_and_send(const TestNode& sender, const TestNode& receiver, std::uint64_t count,
                         std::size_t payload_bytes) {
  const TimePoint stuck_time = get_earliest_stuck_time();
  Session session = sender.connect_to(receiver);
  std::uint64_t index = 0;
  for (; index < count && !is_connected(session); ++index) {
    const SendResult result = session.send_wait(make_message(index, payload_bytes), kTestTimeout);
    if (result) continue;
    EXPECT_EQ(result.error(), ErrorCode::unavailable);
    EXPECT_GE(Clock::now(), stuck_time);
    break;
  }
  EXPECT_TRUE(wait_until([&] { return is_connected(session); }));
  send_messages(session, index, count - index, payload_bytes);
  return session;
}

// One payload in 40 stays queued, like the messages for one paused peer among 40.
TEST_F(MemoryTest, SmallPayloadsForAStuckPeerKeepAtMostTwiceTheirCostResident) {
  constexpr std::size_t kMessageCount = 500;
  constexpr std::size_t kPayloadBytes = 100;
  constexpr std::size_t kKeptInterval = 40;
  constexpr std::size_t kPageBytes = 4096;
  const TestNode node(make_config(0));
  const Session session = node->open_session("absent").value();
  std::vector<Payload> payloads(kMessageCount * kKeptInterval);
  for (std::size_t index = 0; index < payloads.size(); ++index)
    payloads[index] =
        Payload::copy_from(std::string(kPayloadBytes, static_cast<char>(index / kKeptInterval)));
  for (std::size_t index = 0; index < kMessageCount; ++index)
    ASSERT_TRUE(session.send({.payload = payloads[index * kKeptInterval]}));
  payloads.clear();
  ASSERT_TRUE(wait_until([&] { return node->get_metrics().max_unconfirmed_age >= 3s; }));
  session.close();

  const std::vector<UnconfirmedMessage> returned = node.wait_for_reset().channels[0].unconfirmed;
  ASSERT_EQ(returned.size(), kMessageCount);
  std::set<std::uintptr_t> pages;
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    const Payload& payload = returned[index].message.payload;
    EXPECT_EQ(payload.get_text(), std::string(kPayloadBytes, static_cast<char>(index)));
    pages.insert(reinterpret_cast<std::uintptr_t>(payload.data()) / kPageBytes);
  }
  EXPECT_LE(pages.size() * kPageBytes, 2 * kMessageCount * (kPayloadBytes + kMessageOverheadBytes));
}

// One payload in 40 stays, and the others are freed after the last allocation.
class SparsePayloadTest : public MessengerTest {
 protected:
  static constexpr std::size_t kMessageCount = 200;
  static constexpr std::size_t kPayloadBytes = 100;
  static constexpr std::size_t kFreedCount = 39;

  static void expect_compact_payloads(const std::vector<Message>& messages) {
    constexpr std::size_t kPageBytes = 4096;
    ASSERT_EQ(messages.size(), kMessageCount);
    std::set<std::uintptr_t> pages;
    for (std::size_t index = 0; index < kMessageCount; ++index) {
      EXPECT_EQ(messages[index].payload.get_text(), make_message(index, kPayloadBytes).payload.get_text());
      pages.insert(reinterpret_cast<std::uintptr_t>(messages[index].payload.data()) / kPageBytes);
    }
    EXPECT_LE(pages.size() * kPageBytes, 2 * kMessageCount * (kPayloadBytes + kMessageOverheadBytes));
  }
};

TEST_F(SparsePayloadTest, UndispatchedPayloadsKeepAtMostTwiceTheirCostResident) {
  std::mutex mutex;
  std::array<std::vector<Message>, 2> messages;  // By channel.
  const TestNode sender(make_config(0));
  const TestNode receiver(make_config(1), {.on_message = [&](Delivery& delivery) {
                            const std::lock_guard lock(mutex);
                            messages[delivery.message.channel].push_back(delivery.message);
                          }});
  receiver.open_session("daemon.0").pause_delivery(0);
  const Session session = sender.connect_to(receiver);
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    send_messages(session, index, 1, kPayloadBytes);
    send_messages(session, index * kFreedCount, kFreedCount, kPayloadBytes, 1);
    ASSERT_TRUE(receiver.wait_for_deliveries((index + 1) * kFreedCount));
  }
  // A tick must follow the last arrival.
  const auto get_stall = [&] {
    const MessengerMetrics metrics = receiver->get_metrics();
    return metrics.stalled_channels.empty() ? 0s : metrics.stalled_channels[0].duration;
  };
  ASSERT_TRUE(wait_until([&, earlier_stall = get_stall()] { return get_stall() > earlier_stall; }));
  receiver.open_session("daemon.0").resume_delivery(0);
  ASSERT_TRUE(session.flush(kTestTimeout));
  const std::lock_guard lock(mutex);
  expect_compact_payloads(messages[0]);
}

TEST_F(SparsePayloadTest, DeferredPayloadsKeepAtMostTwiceTheirCostResident) {
  std::promise<DeferredConfirmation> promise;
  const TestNode sender(make_config(0));
  const TestNode node(make_limited_config(1, 2 * kMiB), {.on_message = [&](Delivery& delivery) {
                        promise.set_value(delivery.defer_confirmation());
                      }});
  std::future<DeferredConfirmation> future = promise.get_future();
  send_messages(sender.connect_to(node), 0, 1);
  const DeferredConfirmation request = future.get();
  const Session target = node->open_session("absent").value();
  // The window does not hold all of these.
  constexpr std::size_t kLargeCount = 4;
  for (std::size_t count = 0; count < kLargeCount; ++count)
    ASSERT_TRUE(request.send_or_defer(target, make_message(0, node->get_max_message_bytes(), 1)));
  std::vector<Message> freed_messages;
  for (std::size_t index = 0; index < kMessageCount; ++index) {
    ASSERT_TRUE(request.send_or_defer(target, make_message(index, kPayloadBytes, 1)));
    for (std::size_t count = 0; count < kFreedCount; ++count)
      freed_messages.push_back(make_message(index, kPayloadBytes));
  }
  request.confirm();
  const Duration min_age = std::max<Duration>(3s, node->get_metrics().max_unconfirmed_age + 1ms);
  ASSERT_TRUE(wait_until([&] { return node->get_metrics().max_unconfirmed_age >= min_age; }));
  ASSERT_GT(node->get_metrics().deferred_bytes, 0U);
  target.close();

  const std::vector<UnconfirmedMessage> returned = node.wait_for_reset().channels[1].unconfirmed;
  std::vector<Message> messages;
  for (std::size_t index = kLargeCount; index < returned.size(); ++index)
    messages.push_back(returned[index].message);
  expect_compact_payloads(messages);
}

TEST_F(MemoryTest, StuckPeersLeaveSendQueueSpaceForAHealthyOne) {
  const TestNode node(make_limited_config(0, kLimitBytes));
  TcpRelay blackhole(node->get_listen_address());
  blackhole.set_stalled(Direction::to_target, true);
  std::vector<Session> stuck_sessions;
  std::uint64_t accepted_count = 0;
  for (std::size_t index = 0; index < kStuckPeerCount; ++index) {
    const TimePoint stuck_time = get_earliest_stuck_time();
    stuck_sessions.push_back(node.connect_to("stuck." + std::to_string(index), blackhole.get_address()));
    const std::uint64_t count = fill_send_queue(stuck_sessions.back(), kKiB, stuck_time);
    EXPECT_GT(count, 0U);
    accepted_count += count;
  }
  const TestNode healthy(make_config(1));
  const Session session = connect_and_send(node, healthy, 5000, kKiB);
  send_messages(session, 5000, 2, node->get_max_message_bytes());
  expect_clean_delivery(node, session, healthy, 5002);
  EXPECT_LE(node->get_metrics().peak_send_queue_bytes, kLimitBytes);
  EXPECT_EQ(node->get_metrics().send_queue_bytes, accepted_count * (kKiB + kMessageOverheadBytes));

  for (const Session& stuck_session : stuck_sessions) stuck_session.close();
  ASSERT_TRUE(wait_until([&] { return node.get_resets().size() == kStuckPeerCount; }));
  for (const ResetRecord& record : node.get_resets())
    accepted_count -= record.notice.channels[0].unconfirmed.size();
  EXPECT_EQ(accepted_count, 0U);
  EXPECT_EQ(node->get_metrics().send_queue_bytes, 0U);
}

TEST_F(MemoryTest, PeersWithHeldMessagesLeaveInboxSpaceForAHealthyOne) {
  std::mutex mutex;
  std::optional<std::vector<DeferredConfirmation>> confirmations(std::in_place);
  const TestNode node(make_limited_config(0, kLimitBytes), {.on_message = [&](Delivery& delivery) {
                        const std::lock_guard lock(mutex);
                        if (!confirmations || delivery.session.get_peer_name() == "daemon.1") return;
                        confirmations->push_back(delivery.defer_confirmation());
                      }});
  std::deque<TestNode> stuck_peers;
  std::vector<std::uint64_t> counts;
  for (std::size_t index = 0; index < kStuckPeerCount; ++index) {
    const TestNode& peer = stuck_peers.emplace_back(make_limited_config(100 + index, kLimitBytes));
    if (index % 2 == 0) node.open_session(peer->get_name()).pause_delivery(0);
    counts.push_back(fill_send_queue(peer.connect_to(node), 4 * kKiB));
  }
  ASSERT_TRUE(wait_until([&] {
    const std::vector<SessionStatus> sessions = node->list_sessions();
    return sessions.size() == kStuckPeerCount &&
           std::ranges::count(sessions, 0U, &SessionStatus::inbox_bytes) == 0;
  }));
  const TestNode healthy(make_config(1));
  const Session session = healthy.connect_to(node);
  send_messages(session, 0, 3000, kKiB);
  send_messages(session, 3000, 2, node->get_max_message_bytes());
  expect_clean_delivery(healthy, session, node, 3002);

  std::unique_lock lock(mutex);
  for (const DeferredConfirmation& confirmation : *confirmations) confirmation.confirm();
  confirmations.reset();
  lock.unlock();
  for (const TestNode& peer : stuck_peers) node.open_session(peer->get_name()).resume_delivery(0);
  for (std::size_t index = 0; index < kStuckPeerCount; ++index) {
    expect_clean_delivery(stuck_peers[index], stuck_peers[index].open_session("daemon.0"), node,
                          counts[index]);
  }
  EXPECT_LE(node->get_metrics().peak_inbox_bytes, kLimitBytes);
  EXPECT_EQ(node->get_metrics().inbox_bytes, 0U);
}

TEST_F(MemoryTest, ChannelMaximaCarryLargeMessagesInASmallLimitOrNameTheNeededOne) {
  const auto make_channel_config = [&](std::size_t index, std::size_t limit_bytes) {
    MessengerConfig config = make_limited_config(index, limit_bytes);
    config.channel_max_message_bytes = {kKiB, 0, 0, 0, 0, 0, 0, 3 * kMiB};
    return config;
  };
  const auto refused = Messenger::create(make_channel_config(1, 6 * kMiB), {});
  ASSERT_FALSE(refused);
  const std::string& error = refused.error().message;
  ASSERT_THAT(error, testing::HasSubstr("channel_max_message_bytes"));
  const std::size_t needed_bytes = std::stoull(error.substr(error.rfind(' ')));
  EXPECT_LT(needed_bytes, 7 * kMiB);
  const TestNode sender(make_channel_config(1, needed_bytes));
  const TestNode receiver(make_channel_config(2, needed_bytes));
  const Session session = sender.connect_to(receiver);
  for (std::uint64_t index = 0; index < 4; ++index)
    ASSERT_TRUE(session.send_wait(make_message(index, 3 * kMiB, 7), kTestTimeout));
  EXPECT_TRUE(receiver.wait_for_deliveries(4));
}

TEST_F(MemoryTest, LargestMessagesToStuckPeersDoNotStopThoseToAHealthyOne) {
  const TestNode node(make_limited_config(0, kLimitBytes));
  const Message message = make_message(0, node->get_max_message_bytes());
  for (std::size_t index = 0; index < kStuckPeerCount; ++index)
    std::ignore = node.open_session("stuck." + std::to_string(index)).send(message);
  ASSERT_GT(node->get_metrics().would_block_count, 0U);
  const TestNode healthy(make_config(1));
  const Session session = connect_and_send(node, healthy, 20, message.payload.size());
  expect_clean_delivery(node, session, healthy, 20);
}

TEST_F(MemoryTest, CutsInsideMessagesLeakNoBudget) {
  constexpr std::size_t kCutCount = 100;
  RelayedPair pair(make_limited_config(1, kLimitBytes), make_limited_config(2, kLimitBytes));
  pair.relay_to_first.set_refusing(true);
  // A dial that update_peer cancels takes a fault without reaching its offset, so there are spare ones.
  for (std::size_t index = 0; index < 10 * kCutCount; ++index) {
    pair.relay_to_second.queue_connection_fault(
        {FaultKind::cut, Direction::to_target, 80 * kKiB + 997 * (index % kCutCount)});
  }
  const Session session = pair.open_first_session();
  const std::size_t payload_bytes = pair.first->get_max_message_bytes();
  // Each connection adds at most 180 KiB to a message of 512 KiB.
  std::jthread sender([&] { send_messages(session, 0, 40, payload_bytes); });
  // Setting the address restarts the backoff, which would otherwise grow to 1 s for each cut.
  ASSERT_TRUE(wait_until([&, previous_count = std::size_t{0}]() mutable {
    const std::size_t count = pair.relay_to_second.get_counters().triggered_faults;
    if (std::exchange(previous_count, count) != count) {
      pair.first->update_peer("daemon.2", {.address = pair.relay_to_first.get_address()});
      pair.first->update_peer("daemon.2", {.address = pair.relay_to_second.get_address()});
    }
    return count >= kCutCount;
  }));
  pair.relay_to_second.clear_connection_faults();
  sender.join();
  expect_clean_delivery(pair.first, session, pair.second, 40);
  EXPECT_EQ(pair.first->get_metrics().send_queue_bytes, 0U);
  EXPECT_EQ(pair.second->get_metrics().inbox_bytes, 0U);
}

TEST_F(MemoryTest, AcceptsResumeAfterTheDescriptorLimit) {
  if (std::string_view(SEQLINK_SANITIZERS).find("undefined") != std::string_view::npos)
    GTEST_SKIP() << "UBSan opens a pipe to check a vptr, and reports a valid one as invalid if that fails";
  const TestNode node(make_config(1));
  const TestNode peer(make_config(2));
  const TestNode late_peer(make_config(3));
  const Session session = establish_session(peer, node);
  TcpSocket spare_socket = TcpSocket::bind_free_port();

  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &original_limit), 0);
  const rlimit low_limit{256, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &low_limit), 0);
  std::vector<int> descriptors;
  for (int descriptor = dup(0); descriptor >= 0; descriptor = dup(0)) descriptors.push_back(descriptor);
  // The dialer takes the only free descriptor, so that the accept fails.
  spare_socket = {};
  const Session late_session = late_peer.connect_to(node);
  send_messages(late_session, 0, 1);
  EXPECT_TRUE(wait_until([&] { return node->get_metrics().accept_errors > 0; }));
  EXPECT_TRUE(holds_for([&] { return node->get_metrics().accept_errors < 1000; }));
  send_messages(session, 1, 100);
  EXPECT_TRUE(session.flush(kTestTimeout));

  for (const int descriptor : descriptors) close(descriptor);
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &original_limit), 0);
  expect_clean_delivery(late_peer, late_session, node, 1);
  expect_clean_delivery(peer, session, node, 101);
}

std::size_t read_resident_bytes(pid_t process_id) {
  std::size_t virtual_pages = 0;
  std::size_t resident_pages = 0;
  std::ifstream("/proc/" + std::to_string(process_id) + "/statm") >> virtual_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

TEST_F(MemoryTest, ProcessWith200IdleSessionsHasAtMost32MiBResident) {
  if (!std::string_view(SEQLINK_SANITIZERS).empty())
    GTEST_SKIP() << "a sanitizer's shadow memory counts as resident";
  std::deque<TestNode> peers;
  ASSERT_TRUE(save_credentials(environment.directory, "daemon.200", make_config(200).credentials));
  std::vector<std::string> arguments = {std::string(SEQLINK_BINARY_DIRECTORY) + "/messenger_idle_daemon",
                                        environment.directory, "daemon.200"};
  for (std::size_t index = 0; index < 200; ++index) {
    const TestNode& peer = peers.emplace_back(make_config(101 + 2 * index));
    arguments.insert(arguments.end(), {peer->get_name(), to_string(peer->get_listen_address())});
  }
  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& argument) { return argument.data(); });
  pid_t process_id = 0;
  ASSERT_EQ(posix_spawn(&process_id, argv[0], nullptr, nullptr, argv.data(), environ), 0);

  // Each session has carried a full record in each direction before it goes idle.
  for (const TestNode& peer : peers) {
    if (!peer.wait_for_deliveries(1)) break;
    const Session session = peer.open_session("daemon.200");
    send_messages(session, 0, 1, 64 * kKiB);
    if (!peer.wait_for_deliveries(2)) break;
  }
  const std::size_t resident_bytes = read_resident_bytes(process_id);
  kill(process_id, SIGKILL);
  waitpid(process_id, nullptr, 0);
  for (const TestNode& peer : peers) EXPECT_EQ(peer.get_delivery_count(), 2U);
  std::cout << "resident_kib " << resident_bytes / kKiB << '\n';
  EXPECT_GT(resident_bytes, kMiB);
  EXPECT_LE(resident_bytes, 32 * kMiB);
}

}  // namespace
}  // namespace seqlink::test
