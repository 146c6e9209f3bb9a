#include "support/messenger/test_node.h"

namespace seqlink::test {
namespace {

TEST(TimeSliceTest, BusySessionsShareALoopByChannelWeight) {
  constexpr std::uint64_t kMessageCount = 400;
  const TestEnvironment environment;
  MessengerConfig config = environment.make_config("daemon.0");
  config.channel_weights[1] = 4;
  std::atomic<int> connection_count = 0;
  // Each handler takes exactly one time slice.
  const TestNode receiver(
      config, {.on_message = [](Delivery&) { std::this_thread::sleep_for(600us); },
               .on_connection_change = [&](const Session&, const ConnectionChange&) { ++connection_count; }});
  const std::array senders{TestNode(environment.make_config("daemon.1")),
                           TestNode(environment.make_config("daemon.2"))};
  std::array<Session, 2> sessions;
  for (Channel channel = 0; channel < 2; ++channel) {
    sessions[channel] = receiver.open_session(senders[channel]->get_name());
    sessions[channel].pause_delivery(channel);
    const Session sending = senders[channel].connect_to(receiver);
    send_messages(sending, 0, kMessageCount, 16, channel);
    ASSERT_TRUE(wait_until(
        [&] { return sessions[channel].get_status().inbox_bytes == sending.get_status().queued_bytes; }));
    // A new peer's events wait until its incarnation is stored.
    ASSERT_TRUE(wait_until([&] { return connection_count > channel; }));
  }

  receiver->schedule_task({}, [&] {
    sessions[0].resume_delivery(0);
    sessions[1].resume_delivery(1);
  });
  ASSERT_TRUE(receiver.wait_for_deliveries(2 * kMessageCount));
  const std::vector<DeliveryRecord> deliveries = receiver.get_deliveries();
  EXPECT_EQ(std::ranges::count(std::span(deliveries).first(kMessageCount), 1, &DeliveryRecord::channel),
            kMessageCount * 4 / 5);
}

TEST(TimeSliceTest, ReplyOfASlowHandlerIsWrittenBeforeTheNextHandlerRuns) {
  constexpr std::uint64_t kMessageCount = 16;
  const TestEnvironment environment;
  MessengerConfig config = environment.make_config("daemon.0");
  config.max_io_threads = 0;
  config.channel_weights[0] = 4;
  std::vector<std::uint64_t> write_counts;
  const TestNode receiver(
      config, {.on_message = [&](Delivery& delivery) {
        write_counts.push_back(delivery.session.get_messenger().get_metrics().socket_writes);
        EXPECT_TRUE(delivery.reply({.channel = 1}));
        std::this_thread::sleep_for(1ms);
      }});
  const TestNode sender(environment.make_config("daemon.1"), {.on_message = [](Delivery&) {}});
  const Session receiving = receiver.open_session("daemon.1");
  receiving.pause_delivery(0);
  const Session sending = sender.connect_to(receiver);
  // The first message of a channel waits for credit, and then has nothing to write.
  send_messages(receiving, 0, 1, 16, 1);
  ASSERT_TRUE(receiving.flush(60s));
  send_messages(sending, 0, kMessageCount, 16, 0);
  ASSERT_TRUE(
      wait_until([&] { return receiving.get_status().inbox_bytes == sending.get_status().queued_bytes; }));

  receiving.resume_delivery(0);
  ASSERT_TRUE(sending.flush(60s));
  receiver->shutdown();
  ASSERT_EQ(write_counts.size(), kMessageCount);
  EXPECT_EQ(std::ranges::adjacent_find(write_counts), write_counts.end());
}

}  // namespace
}  // namespace seqlink::test
