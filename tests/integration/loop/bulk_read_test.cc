// Large messages at a loop that is behind, and on a link that is slow.
#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

using BulkReadTest = MessengerTest;

TEST_F(BulkReadTest, BusyLoopReadsManyRecordsOfLargeMessagesInEachPoll) {
  constexpr std::size_t kSenderCount = 7;
  constexpr std::size_t kPayloadBytes = 4 * kMiB;
  std::atomic<std::size_t> task_count = 0;
  std::function<void()> run_task;
  const TestNode receiver(make_config(0));
  std::deque<TestNode> senders;
  std::vector<Session> sessions;
  for (std::size_t index = 1; index <= kSenderCount; ++index) {
    sessions.push_back(senders.emplace_back(make_config(index)).connect_to(receiver));
    send_messages(sessions.back(), 0, 2, kPayloadBytes);  // TCP enlarges the receive buffer.
    ASSERT_TRUE(sessions.back().flush(kTestTimeout));
  }
  const Message message = make_message(2, kPayloadBytes);
  // The task is too short to start the standby thread, so each one is followed by one poll.
  run_task = [&, messenger = receiver.operator->()] {
    std::this_thread::sleep_for(30ms);
    ++task_count;
    messenger->post_task(run_task);
  };
  receiver->post_task(run_task);
  for (const Session& session : sessions) ASSERT_TRUE(session.send_wait(message, kTestTimeout));
  ASSERT_TRUE(receiver.wait_for_deliveries(3 * kSenderCount));
  // One read of 128 KiB in each poll would take 224 polls.
  EXPECT_LT(task_count, 112U);
}

TEST_F(BulkReadTest, HeavierChannelWithLargeMessagesGetsMoreDispatches) {
  constexpr std::uint64_t kLargeCount = 30;
  MessengerConfig config = make_config(0);
  config.channel_weights[1] = 10;
  std::atomic<bool> is_slow = false;
  const TestNode receiver(config, {.on_message = [&](Delivery&) {
                            if (is_slow) std::this_thread::sleep_for(20ms);
                          }});
  const TestNode sender(make_config(1));
  const Session session = sender.connect_to(receiver);
  send_messages(session, 0, kLargeCount, kMiB, 1);  // TCP enlarges the receive buffer.
  ASSERT_TRUE(session.flush(kTestTimeout));
  const Session receiving = receiver.open_session("daemon.1");
  receiving.pause_delivery(0);
  send_messages(session, 0, 4 * kLargeCount);
  const Message message = make_message(0, 512 * kKiB, 1);
  is_slow = true;
  receiving.resume_delivery(0);
  for (std::uint64_t count = 0; count < kLargeCount; ++count)
    ASSERT_TRUE(session.send_wait(message, kTestTimeout));
  ASSERT_TRUE(wait_until([&] { return session.get_confirmed_sequence(1).value == 2 * kLargeCount; }));
  is_slow = false;
  // With one read in each poll, three small messages pass while each large one arrives.
  const std::vector<DeliveryRecord> deliveries = receiver.get_deliveries();
  const auto last_large =
      std::ranges::find(deliveries.rbegin(), deliveries.rend(), 1, &DeliveryRecord::channel);
  EXPECT_LT(std::ranges::count(last_large, deliveries.rend(), 0, &DeliveryRecord::channel), 2 * kLargeCount);
}

TEST_F(BulkReadTest, RecordThatTakesLongerThanConnectionTimeoutIsDelivered) {
  RelayedPair pair(make_short_timeout_config(1), make_short_timeout_config(2));
  const Session session = establish_session(pair.open_first_session());
  pair.update_relays([](TcpRelay& relay) { relay.set_rate_limit(20'000); });
  send_messages(session, 1, 1, 64 * kKiB);
  expect_clean_delivery(pair.first, session, pair.second, 2);
}

}  // namespace
}  // namespace seqlink::test
