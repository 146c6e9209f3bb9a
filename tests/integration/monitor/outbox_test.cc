#include "monitor/server/outbox.h"

#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

using OutboxTest = MessengerTest;

TEST_F(OutboxTest, KeepsMessagesInOrderWhileItsPeerIsUnavailable) {
  constexpr std::size_t kPayloadBytes = 256 * kKiB;
  std::mutex mutex;
  std::optional<monitor::Outbox> outbox;
  const TestNode sender(make_limited_config(1, 16 * kMiB), {.on_writable = [&](const Session& session) {
                          const std::lock_guard lock(mutex);
                          if (outbox && outbox->get_session() == session) outbox->handle_writable();
                        }});
  const TestNode receiver(make_config(2));
  const Session session = sender.open_session("daemon.2");
  std::uint64_t message_count = 0;
  // Messages for unreachable peers make memory short.
  ASSERT_TRUE(wait_until([&] {
    for (int index = 0; index < 100; ++index) {
      const Session absent = sender.open_session("absent." + std::to_string(index));
      std::ignore = absent.send(make_message(0, 32 * kKiB));
    }
    const SendResult result = session.send(make_message(message_count, kPayloadBytes));
    message_count += result ? 1 : 0;
    return get_error_code(result) == ErrorCode::unavailable;
  }));
  {
    const std::lock_guard lock(mutex);
    outbox.emplace(session);
    EXPECT_FALSE(outbox->try_send_message(make_message(message_count, kPayloadBytes)));
    for (int count = 0; count < 5; ++count)
      outbox->send_message(make_message(message_count++, kPayloadBytes));
    EXPECT_TRUE(outbox->is_channel_full(0));
    EXPECT_EQ(outbox->get_backlog_bytes(), 5 * (kPayloadBytes + kMessageOverheadBytes));
  }

  sender.connect_to(receiver);
  ASSERT_TRUE(receiver.wait_for_deliveries(message_count));
  expect_clean_delivery(sender, session, receiver, message_count);
  const std::lock_guard lock(mutex);
  EXPECT_EQ(outbox->get_backlog_bytes(), 0U);
}

}  // namespace
}  // namespace seqlink::test
