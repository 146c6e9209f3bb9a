// Admission refuses messages while dispatch is late, and only then.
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

// Bug 480. If the reports of the dispatches wait for a tick, the rate falls to 8 messages a second.
TEST_F(LateDispatchTest, DeferredConfirmationsDoNotCountAsLateDispatch) {
  constexpr std::uint64_t kMessageCount = 20'000;
  std::vector<DeferredConfirmation> confirmations;
  const TestNode receiver(make_config(1), {.on_message = [&](Delivery& delivery) {
                            confirmations.push_back(delivery.defer_confirmation());
                          }});
  const TestNode sender(make_config(0));
  const Session session = sender.connect_to(receiver);
  std::uint64_t sent_count = 0;
  // Each poll sends a few, so the stream lasts for several ticks.
  EXPECT_TRUE(wait_until([&] {
    for (int count = 0; count < 10 && session.send(make_message(sent_count)); ++count) ++sent_count;
    return sent_count >= kMessageCount;
  })) << sent_count;
}

// Bug 693. The memory limits alone would take all messages of the loop at once.
TEST_F(LateDispatchTest, SendWaitLoopQueuesOnlyWhatItsReceiverHandlesSoon) {
  std::atomic<bool> is_slow = true;
  std::atomic<std::uint64_t> handled_count = 0;
  const TestNode receiver(make_config(1), {.on_message = [&](Delivery&) {
                            if (is_slow) std::this_thread::sleep_for(2ms);
                            ++handled_count;
                          }});
  const TestNode sender(make_config(0));
  const Session session = establish_session(sender, receiver);
  constexpr std::uint64_t kMaxMessageCount = 20'000;
  std::uint64_t sent_count = 1;
  while (handled_count < 300 && sent_count < kMaxMessageCount)
    ASSERT_TRUE(session.send_wait(make_message(sent_count++, 16), kTestTimeout));
  is_slow = false;
  EXPECT_LT(sent_count, kMaxMessageCount);
}

TEST_F(LateDispatchTest, SendWaitTimesOutOnlyIfSendIsRefusedToo) {
  Gate gate;
  const TestNode receiver(make_config(1), {.on_message = [&](Delivery& delivery) {
                            if (get_message_index(delivery.message) == 1) gate.wait_for_open();
                          }});
  const TestNode sender(make_config(0));
  const Session session = establish_session(sender, receiver);
  std::uint64_t sent_count = 1;
  while (sent_count < 1000 && session.send_wait(make_message(sent_count, 16), {})) ++sent_count;
  gate.open();
  EXPECT_EQ(sent_count, 1000);
}

// Bug 482, which only UndefinedBehaviorSanitizer shows. A session that has never stalled has no such time.
TEST_F(LateDispatchTest, BacklogIsSampledWithoutABaseRoundTripTime) {
  constexpr std::uint64_t kMessageCount = 64;
  Gate gate;
  const TestNode receiver(make_config(1), {.on_message = [&](Delivery& delivery) {
                            if (get_message_index(delivery.message) == 1) gate.wait_for_open();
                          }});
  const TestNode sender(make_config(0));
  const Session session = establish_session(sender, receiver);
  send_messages(session, 1, kMessageCount - 1);
  gate.open();
  expect_clean_delivery(sender, session, receiver, kMessageCount);
}

}  // namespace
}  // namespace seqlink::test
