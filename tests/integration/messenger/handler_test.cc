// Handlers that block, call the library or race with other threads never stop the messenger.
#include <gtest/gtest-spi.h>
#include <sched.h>
#include <sys/prctl.h>

#include <future>

#include "integration/messenger/fixture.h"
#include "support/messenger/shared_list.h"

namespace seqlink::test {
namespace {

// The parameter is MessengerConfig::separate_handler_thread.
class HandlerTest : public MessengerTest, public testing::WithParamInterface<bool> {
 protected:
  HandlerTest() { has_separate_handler_thread = GetParam(); }
};

TEST_P(HandlerTest, ConnectionIsReplacedWhileTheHandlerWaitsForALockWhoseHolderSendsAndCloses) {
  std::mutex application_mutex;
  const TestNode node(make_config(2),
                      {.on_message = [&](Delivery&) { const std::lock_guard lock(application_mutex); }});
  const TestNode peer(make_config(1));
  const TestNode closed_peer(make_config(3));
  std::unique_lock lock(application_mutex);
  const Session inbound = peer.connect_to(node);
  BackgroundSender sender(inbound);
  ASSERT_TRUE(node.wait_for_deliveries(1));
  const Session outbound = node.open_session("daemon.1");
  establish_session(node, closed_peer);

  for (std::uint64_t round = 0; round < 10; ++round) {
    const std::uint64_t connection_count = get_connection_count(outbound);
    (round % 2 == 0 ? inbound : outbound).abort_connection();
    send_messages(outbound, round, 1);
    node.open_session("daemon.3").close();
    node.open_session("absent." + std::to_string(round)).close();
    ASSERT_TRUE(wait_until([&] { return get_connection_count(outbound) > connection_count; }));
    ASSERT_TRUE(outbound.flush(kTestTimeout));
  }
  EXPECT_EQ(closed_peer.wait_for_reset().reason, ResetReason::peer_closed);
  EXPECT_EQ(node.get_delivery_count(), 1U);
  EXPECT_EQ(inbound.get_confirmed_sequence().value, 0U);
  EXPECT_GE(node->get_metrics().handshakes_during_handler_stall, 10U);

  lock.unlock();
  const std::uint64_t count = sender.stop_sending();
  ASSERT_TRUE(inbound.flush(kTestTimeout));
  EXPECT_EQ(node.get_delivery_count(), count);
  EXPECT_EQ(peer.get_delivery_count(), 10U);
  EXPECT_TRUE(wait_until([&] { return node.get_resets().size() == 11; }));
}

TEST_P(HandlerTest, BlockedConsumerCausesBackpressureWithoutReconnects) {
  Gate gate;
  MessengerConfig config = make_limited_config(0, 2 * kMiB);
  config.connection_timeout = 3s;
  const TestNode consumer(config, {.on_message = [&](Delivery&) { gate.wait_for_open(); }});
  std::deque<TestNode> senders;
  std::vector<std::uint64_t> counts;
  for (std::size_t index = 1; index <= 8; ++index) {
    config = make_limited_config(index, 2 * kMiB);
    config.connection_timeout = 3s;
    counts.push_back(fill_send_queue(senders.emplace_back(config).connect_to(consumer), kKiB));
  }
  const Session session = senders[0].open_session("daemon.0");
  EXPECT_TRUE(wait_until([&] { return session.get_status().peer_dispatch_stall > 4s; }));
  EXPECT_GT(consumer->get_metrics().dispatch_stall, 4s);
  for (const TestNode& sender : senders) EXPECT_EQ(get_connection_count(sender.open_session("daemon.0")), 1U);
  gate.open();
  for (std::size_t index = 0; index < senders.size(); ++index) {
    expect_clean_delivery(senders[index], senders[index].open_session("daemon.0"), consumer, counts[index]);
  }
  EXPECT_LE(consumer->get_metrics().peak_inbox_bytes, 2 * kMiB);
}

TEST_P(HandlerTest, ReplyFromAHandlerThatThenBlocksIsStillWritten) {
  Gate gate;
  const TestNode client(make_config(1));
  const TestNode server(make_config(2), {.on_message = [&](Delivery& delivery) {
                          EXPECT_TRUE(delivery.session.send(delivery.message));
                          gate.wait_for_open();
                        }});
  send_messages(client.connect_to(server), 0, 1);
  EXPECT_TRUE(client.wait_for_deliveries(1));
  gate.open();
}

using DispatchRoundTest = MessengerTest;

TEST_F(DispatchRoundTest, LongRoundOfShortHandlersKeepsBatchingItsSends) {
  constexpr std::uint64_t kSendCount = 30;
  const TestNode node(make_config(1));
  const TestNode peer(make_config(2));
  const Session session = establish_session(node, peer);
  std::atomic<int> batched_count = 0;
  // These tasks share a round, and the first one starts the standby thread.
  node->post_task([&] {
    node->post_task([] { std::this_thread::sleep_for(300ms); });
    for (std::uint64_t index = 1; index <= kSendCount; ++index) {
      node->post_task([&, index] {
        const std::uint64_t write_count = node->get_metrics().socket_writes;
        EXPECT_TRUE(session.send(make_message(index)));
        batched_count += node->get_metrics().socket_writes == write_count ? 1 : 0;
        std::this_thread::sleep_for(1ms);
      });
    }
  });
  ASSERT_TRUE(peer.wait_for_deliveries(1 + kSendCount));
  node->shutdown();
  EXPECT_GT(batched_count, 0);
}

// Each flooded message uses up a time slice.
TEST_F(DispatchRoundTest, MessageOnAnotherChannelDoesNotWaitForEveryFloodedPeer) {
  constexpr std::size_t kPeerCount = 12;
  constexpr std::size_t kSampleCount = 15;
  constexpr std::size_t kFloodCountPerSample = 2 * kPeerCount + 1;
  Gate gate;
  std::vector<Session> sessions;
  std::size_t flood_count = 0;
  SharedList<std::size_t> overtaking_counts;
  const TestNode node(make_config(0), {.on_message = [&](Delivery& delivery) {
                        const std::uint64_t index = get_message_index(delivery.message);
                        if (index == 0) return;
                        if (delivery.message.channel == 1)
                          return overtaking_counts.append_value(flood_count - index);
                        gate.wait_for_open();
                        if (++flood_count % kFloodCountPerSample == 0) {
                          EXPECT_TRUE(sessions[0].send(make_message(flood_count, 16, 1)));
                        }
                        std::this_thread::sleep_for(1ms);
                      }});
  std::deque<TestNode> peers;
  while (peers.size() < kPeerCount) {
    sessions.push_back(establish_session(peers.emplace_back(make_config(1 + peers.size())), node));
    send_messages(sessions.back(), 0, 1, 16, 1);
    ASSERT_TRUE(sessions.back().flush(kTestTimeout));
  }
  for (const Session& session : sessions)
    send_messages(session, 1, (kSampleCount + 2) * kFloodCountPerSample / kPeerCount);
  gate.open();
  std::vector<std::size_t> counts = overtaking_counts.take_values(kSampleCount);
  for (const Session& session : sessions) ASSERT_TRUE(session.flush(kTestTimeout));
  node->shutdown();
  std::ranges::sort(counts);
  EXPECT_LE(counts.at(counts.size() / 2), 3);
}

class DispatchRoundKnownIssueTest : public MessengerTest {};

// Bug 834. All messages arrive while the first handler blocks. Each of channel 0 outlasts a time slice, so
// the first peer's channel 4 gets one message in each round of the backlogs.
TEST_F(DispatchRoundKnownIssueTest, SeveralMessagesOnAnotherChannelDoNotWaitForEveryFloodedPeer) {
  constexpr std::size_t kPeerCount = 10;
  constexpr std::size_t kMessageCount = 15;  // Of each channel.
  constexpr Channel kFastChannel = 4;
  Gate gate;
  SharedList<Channel> channels;
  has_separate_handler_thread = true;
  MessengerConfig config = make_config(0);
  config.dispatch_threads = 1;
  const TestNode receiver(config, {.on_message = [&](Delivery& delivery) {
                            gate.wait_for_open();
                            if (delivery.message.channel == 0) std::this_thread::sleep_for(1ms);
                            channels.append_value(delivery.message.channel);
                          }});
  std::deque<TestNode> senders;
  for (std::size_t index = 1; index <= kPeerCount; ++index) {
    const Session session = senders.emplace_back(make_config(index)).connect_to(receiver);
    for (std::size_t count = 0; count < kMessageCount; ++count) {
      EXPECT_TRUE(session.send({}));
      if (index > 1) continue;
      EXPECT_TRUE(session.send({.channel = kFastChannel}));
    }
  }
  constexpr std::size_t kTotalCount = (kPeerCount + 1) * kMessageCount;
  EXPECT_TRUE(
      wait_until([&] { return receiver->get_metrics().inbox_bytes >= kTotalCount * kMessageOverheadBytes; }));
  gate.open();
  const std::vector<Channel> order = channels.take_values(kTotalCount);
  ASSERT_EQ(order.size(), kTotalCount);
  const auto early_count = std::count(order.begin(), order.begin() + kTotalCount / 2, kFastChannel);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(early_count, kMessageCount), "early_count");
}

TEST_P(HandlerTest, HandlerClosesItsOwnSessionAndCannotWait) {
  const TestNode sender(make_config(1));
  const TestNode receiver(make_config(2), {.on_message = [](Delivery& delivery) {
                            const Session& session = delivery.session;
                            EXPECT_EQ(get_error_code(session.flush(1h)), ErrorCode::called_in_handler);
                            EXPECT_EQ(get_error_code(session.send_wait({}, 1h)),
                                      ErrorCode::called_in_handler);
                            session.close();
                            EXPECT_EQ(get_error_code(session.send({})), ErrorCode::session_reset);
                          }});
  send_messages(sender.open_session("daemon.2"), 0, 5);
  sender.connect_to(receiver);
  EXPECT_EQ(receiver.wait_for_reset().reason, ResetReason::local_close);
  EXPECT_EQ(receiver.get_delivery_count(), 1U);
  EXPECT_GE(sender.wait_for_reset().channels[0].unconfirmed.size(), 4U);
}

TEST_P(HandlerTest, HandlerRepliesWhileAnotherThreadCloses) {
  const TestNode client(make_config(1));
  const TestNode server(make_config(2), {.on_message = [](Delivery& delivery) {
                          EXPECT_THAT(get_error_code(delivery.session.send(delivery.message)),
                                      testing::AnyOf(std::nullopt, ErrorCode::session_reset));
                        }});
  for (std::size_t round = 1; round <= 30; ++round) {
    const std::size_t delivery_count = server.get_delivery_count();
    send_messages(client.connect_to(server), 0, 300);
    ASSERT_TRUE(server.wait_for_deliveries(delivery_count + 1));
    server.open_session("daemon.1").close();
    ASSERT_TRUE(wait_until(
        [&] { return client.get_resets().size() == round && server.get_resets().size() == round; }));
  }
}

TEST_P(HandlerTest, OpenSessionReturnsTheResetHandleUntilOnResetBegins) {
  Gate gate;
  const TestNode node(make_config(1));
  const Session session = node.open_session("daemon.2");
  node->post_task([&] { gate.wait_for_open(); });
  EXPECT_TRUE(gate.wait_for_arrival());
  session.close();
  EXPECT_TRUE(holds_for([&] { return node.open_session("daemon.2") == session; }));
  gate.open();
  EXPECT_EQ(node.wait_for_reset().reason, ResetReason::local_close);
  EXPECT_FALSE(node.open_session("daemon.2").is_reset());
}

TEST_P(HandlerTest, ShutdownFromAHandlerReturns) {
  std::atomic<bool> has_returned = false;
  const TestNode node(make_config(1));
  node.open_session("daemon.2");
  node->post_task([&] {
    node->shutdown();
    has_returned = true;
  });
  EXPECT_TRUE(wait_until([&] { return has_returned.load(); }));
  EXPECT_EQ(node.wait_for_reset().reason, ResetReason::shutdown);
}

TEST_P(HandlerTest, ShutdownWaitsForARunningHandler) {
  Gate gate;
  std::atomic<bool> has_returned = false;
  const TestNode node(make_config(1));
  node->post_task([&] { gate.wait_for_open(); });
  EXPECT_TRUE(gate.wait_for_arrival());
  const std::jthread thread([&] {
    node->shutdown();
    has_returned = true;
  });
  EXPECT_TRUE(holds_for([&] { return !has_returned; }));
  gate.open();
}

TEST_P(HandlerTest, SeveralDispatchThreadsForwardBetweenShardsWhileConnectionsBreak) {
  constexpr std::size_t kPeerCount = 12;
  constexpr std::uint64_t kMessageCount = 1000;
  std::mutex mutex;
  std::set<std::thread::id> thread_ids;
  std::map<std::string, Session> next_sessions;
  MessengerConfig config = make_config(15);
  config.dispatch_threads = 4;
  const TestNode hub(config, {.on_message = [&](Delivery& delivery) {
                       std::unique_lock lock(mutex);
                       thread_ids.insert(std::this_thread::get_id());
                       const Session& next_session = next_sessions.at(delivery.session.get_peer_name());
                       lock.unlock();
                       EXPECT_TRUE(next_session.send(delivery.message));
                     }});
  std::deque<TestNode> peers;
  for (std::size_t index = 0; index < kPeerCount; ++index) peers.emplace_back(make_config(index));
  for (std::size_t index = 0; index < kPeerCount; ++index) {
    const std::lock_guard lock(mutex);
    next_sessions[peers[index]->get_name()] = hub.open_session(peers[(index + 1) % kPeerCount]->get_name());
  }
  for (std::uint64_t index = 0; index < kMessageCount; index += 100) {
    for (const TestNode& peer : peers) send_messages(peer.connect_to(hub), index, 100, 500);
    ASSERT_TRUE(hub.wait_for_deliveries(index * kPeerCount + 1));
    hub->abort_connections();
  }
  for (const TestNode& peer : peers)
    expect_clean_delivery(peer, peer.open_session("daemon.15"), hub, kMessageCount);
  for (const TestNode& peer : peers)
    expect_clean_delivery(hub, hub.open_session(peer->get_name()), peer, kMessageCount);
  hub->shutdown();
  EXPECT_GT(thread_ids.size(), 1U);
}

TEST_P(HandlerTest, ConcurrentSendersAreDeliveredInSequenceOrder) {
  constexpr std::uint64_t kThreadCount = 4;
  constexpr std::uint64_t kMessagesPerThread = 3000;
  const TestNode sender(make_limited_config(1, kMiB));
  const TestNode receiver(make_config(2));
  const Session session = sender.connect_to(receiver);
  std::vector<std::uint64_t> indexes_by_sequence(kThreadCount * kMessagesPerThread);
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (std::uint64_t first_index = 0; first_index < kThreadCount; ++first_index) {
    threads.emplace_back([&, first_index] {
      for (std::uint64_t index = first_index; index < indexes_by_sequence.size(); index += kThreadCount) {
        indexes_by_sequence.at(session.send_wait(make_message(index, 500), kTestTimeout).value().value - 1) =
            index;
      }
    });
  }
  threads.clear();
  ASSERT_TRUE(session.flush(kTestTimeout));
  EXPECT_EQ(receiver.get_delivered_indexes("daemon.1"), indexes_by_sequence);
}

INSTANTIATE_TEST_SUITE_P(Threads, HandlerTest, testing::Bool(),
                         [](const auto& parameter) { return parameter.param ? "Separate" : "Shared"; });

using WakeupLimitTest = MessengerTest;

TEST_F(WakeupLimitTest, HubWithLateTimersDeliversCleanlyFrom40Peers) {
  constexpr std::size_t kPeerCount = 40;
  const TestNode hub(make_config(kPeerCount));
  // Late timed waits are the loop's sign of a CPU shortage, and timer slack makes them late on any machine.
  hub->post_task([] { EXPECT_EQ(prctl(PR_SET_TIMERSLACK, std::chrono::nanoseconds(2ms).count()), 0); });
  std::deque<TestNode> peers;
  std::vector<Session> sessions;
  sessions.reserve(kPeerCount);
  for (std::size_t index = 0; index < kPeerCount; ++index) {
    sessions.push_back(establish_session(peers.emplace_back(make_config(index)), hub));
  }
  constexpr std::uint64_t kMessageCount = 300;
  for (std::uint64_t index = 1; index < kMessageCount; ++index) {
    hub->schedule_task(Clock::now() + 1ms, [] {});
    for (const Session& session : sessions) send_messages(session, index, 1);
    if (index % 50 == 0) sessions[index / 50].abort_connection();
    std::this_thread::sleep_for(5ms);
  }
  for (std::size_t index = 0; index < kPeerCount; ++index) {
    expect_clean_delivery(peers[index], sessions[index], hub, kMessageCount);
  }
  std::promise<int> policy;
  hub->post_task([&] { policy.set_value(sched_getscheduler(0)); });
  // A thread that a handler starts would inherit another policy.
  EXPECT_EQ(policy.get_future().get(), sched_getscheduler(0));
}

}  // namespace
}  // namespace seqlink::test
