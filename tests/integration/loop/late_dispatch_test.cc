// A process that sends requests faster than its dispatch thread handles the answers.
#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

using LateDispatchTest = MessengerTest;

TEST_F(LateDispatchTest, SendIsRefusedBeforeAnswersWaitForSeconds) {
  std::atomic<bool> is_slow = true;
  std::atomic<std::uint64_t> answer_count = 0;
  const TestNode replica(make_config(1), {.on_message = [](Delivery& delivery) {
                           EXPECT_TRUE(delivery.reply(make_message(0, 16, 1)));
                         }});
  const TestNode source(make_config(0), {.on_message = [&](Delivery&) {
                          if (is_slow) std::this_thread::sleep_for(4ms);
                          ++answer_count;
                        }});
  const Session session = establish_session(source, replica);
  // Two requests for each handled answer. At the end, the outstanding answers need over 3 s.
  std::uint64_t sent_count = 1;
  bool is_refused = false;
  while (sent_count < 1600 && !is_refused) {
    ASSERT_TRUE(wait_until([&] { return sent_count < 50 + 2 * answer_count; }));
    is_refused = !session.send(make_message(sent_count));
    sent_count += is_refused ? 0 : 1;
  }
  is_slow = false;
  ASSERT_TRUE(wait_until([&] { return answer_count == sent_count; }));
  EXPECT_TRUE(is_refused);
  EXPECT_TRUE(wait_until([&] { return !session.is_overloaded(); }));
  EXPECT_TRUE(session.send_wait(make_message(sent_count), kTestTimeout));
  // The replica must not reply during the shutdown.
  EXPECT_TRUE(wait_until([&] { return answer_count == sent_count + 1; }));
}

}  // namespace
}  // namespace seqlink::test
