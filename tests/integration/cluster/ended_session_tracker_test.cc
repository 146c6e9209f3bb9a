// Which deliveries of a closed session count as a stall of their receiver.
#include "cluster/ended_session_tracker.h"

#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

class EndedSessionTrackerTest : public MessengerTest {
 protected:
  void deliver_message() {
    const std::size_t index = request_count;
    send_messages(source, index, 1);
    ASSERT_TRUE(wait_until([&] { return request_count > index; }));
  }

  void close_session() {
    source.close();
    std::ignore = server.wait_for_reset();
    tracker.add_session(server.get_resets().at(0).session);
  }

  Duration update_stall() {
    tracker.update_ages(Clock::now());
    return tracker.get_delivery_stall();
  }

  std::array<DeferredConfirmation, 2> requests;
  std::atomic<std::size_t> request_count = 0;
  const TestNode client{make_config(1)};
  const TestNode server{make_limited_config(2, 64 * kMiB), {.on_message = [this](Delivery& delivery) {
                          requests.at(request_count) = delivery.defer_confirmation();
                          ++request_count;
                        }}};
  const Session source = client.connect_to(server);
  cluster::EndedSessionTracker tracker;
};

TEST_F(EndedSessionTrackerTest, DeliveryThatOnlyADeferredSendHoldsIsNoStall) {
  deliver_message();
  const Session target = server.open_session("daemon.3");  // It has no address.
  while (target.get_status().deferred_messages == 0)
    ASSERT_TRUE(requests[0].send_or_defer(target, make_message(0, 64 * kKiB, 1)));
  requests[0].confirm();
  close_session();
  EXPECT_TRUE(holds_for([&] { return update_stall() == Duration::zero(); }));
}

TEST_F(EndedSessionTrackerTest, DeliveryDoesNotInheritTheAgeOfAConfirmedOne) {
  deliver_message();
  ASSERT_TRUE(
      wait_until([&] { return server.open_session("daemon.1").get_status().delivery_stall >= 500ms; }));
  const TimePoint send_time = Clock::now();
  deliver_message();
  close_session();
  ASSERT_TRUE(wait_until([&] { return update_stall() >= 500ms; }));
  requests[0].confirm();
  const Duration stall = update_stall();
  EXPECT_LT(stall, Clock::now() - send_time + 250ms);
  EXPECT_TRUE(wait_until([&] { return update_stall() > stall; }));
}

}  // namespace
}  // namespace seqlink::test
