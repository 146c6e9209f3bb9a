// A process that sends requests faster than its dispatch thread handles the answers.
#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

class LateDispatchTest : public MessengerTest {
 protected:
  void handle_answer() {
    if (is_slow) std::this_thread::sleep_for(2ms);
    ++answer_count;
  }

  // Sends three requests for every two handled answers. Returns the number before the first refusal, or
  // nothing if the answers have waited for seconds without one.
  std::optional<std::uint64_t> send_until_refusal(const std::function<std::optional<ErrorCode>()>& send) {
    for (std::uint64_t count = 0; count < 5000; ++count) {
      EXPECT_TRUE(wait_until([&] { return count < 200 + answer_count * 3 / 2; }));
      const std::optional<ErrorCode> error = send();
      if (!error) continue;
      EXPECT_EQ(error, ErrorCode::would_block);
      return count;
    }
    return std::nullopt;
  }

  std::atomic<bool> is_slow = true;
  std::atomic<std::uint64_t> answer_count = 0;
  std::atomic<std::uint64_t> writable_count = 0;
  const TestNode replica{make_config(1), {.on_message = [](Delivery& delivery) {
                           EXPECT_TRUE(delivery.reply(make_message(0, 16, 1)));
                         }}};
  const TestNode source{make_config(0),
                        {.on_message = [this](Delivery&) { handle_answer(); },
                         .on_writable = [this](const Session&) { ++writable_count; }}};
  const Session session = source.connect_to(replica);
};

TEST_F(LateDispatchTest, SendIsRefusedAndContinuesAtTheRateOfTheDispatch) {
  const auto count = send_until_refusal([&] { return get_error_code(session.send(make_message(0))); });
  ASSERT_TRUE(count);
  EXPECT_GT(source->get_metrics().would_block_count, 0U);
  EXPECT_TRUE(wait_until([&] { return writable_count > 0; }));
  send_messages(session, 0, 100);
  is_slow = false;
  EXPECT_TRUE(wait_until([&] { return answer_count == *count + 100; }));
}

TEST_F(LateDispatchTest, CallIsRefused) {
  const auto count = send_until_refusal([&]() -> std::optional<ErrorCode> {
    const CallHandle call =
        session.call(make_message(0), kTestTimeout, [this](CallResult&) { handle_answer(); });
    return call ? std::nullopt : std::optional(call.error());
  });
  ASSERT_TRUE(count);
  is_slow = false;
  EXPECT_TRUE(wait_until([&] { return writable_count > 0 && answer_count == *count; }));
}

}  // namespace
}  // namespace seqlink::test
