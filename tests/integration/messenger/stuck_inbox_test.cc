// Requests that wait for a stuck peer must not keep other requests out of the inbox.
#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

// The inbox holds 12 requests. No call times out within the test.
class StuckInboxTest : public MessengerTest {
 protected:
  static constexpr std::size_t kRequestBytes = kMiB / 16;
  static constexpr std::size_t kRequestCount = 16;
  static constexpr Duration kCallTimeout = 1h;

  MessengerConfig make_primary_config() {
    MessengerConfig config = make_limited_config(0, kMiB);
    config.send_queue_limit_bytes = 32 * kMiB;
    return config;
  }
  static void start_call(const Session& session) {
    ASSERT_TRUE(session.call(make_message(0, kRequestBytes), kCallTimeout, [](CallResult&) {}));
  }
};

TEST_F(StuckInboxTest, RequestsWithDeferredRepliesMakeRoomForOthers) {
  constexpr Channel kReplyChannel = 1;
  constexpr std::size_t kAnsweredCount = 10;
  using Request = std::pair<Session, DeferredConfirmation>;
  std::mutex mutex;
  std::vector<Request> requests;
  const auto wait_for_requests = [&](std::size_t count) {
    std::vector<Request> result;
    EXPECT_TRUE(wait_until([&] {
      const std::lock_guard lock(mutex);
      result = requests;
      return result.size() >= count;
    }));
    return result;
  };
  const TestNode primary(make_primary_config(), {.on_message = [&](Delivery& delivery) {
                           const std::lock_guard lock(mutex);
                           requests.emplace_back(delivery.session, delivery.defer_confirmation());
                         }});
  std::deque<TestNode> daemons;
  std::vector<Session> sessions;
  for (std::size_t index = 0; index < kRequestCount; ++index) {
    sessions.push_back(daemons.emplace_back(make_limited_config(1 + index, kMiB)).connect_to(primary));
    start_call(sessions.back());
  }
  const std::vector<Request> first_requests = wait_for_requests(kAnsweredCount);
  for (const Session& session : sessions) session.pause_delivery(kReplyChannel);
  const Message message = make_message(0, kRequestBytes, kReplyChannel);
  for (const auto& [session, request] : first_requests) {
    while (session.send(message)) {
    }
    // The window may grow later. A deferral fails if the daemon counts as stuck already.
    for (int count = 0; count < 10; ++count) std::ignore = request.send_or_defer(session, message);
    std::ignore = request.reply(message);
    request.confirm();
  }

  for (const auto& [session, request] : wait_for_requests(kRequestCount)) request.confirm();
  for (const Session& session : sessions) session.resume_delivery(kReplyChannel);
  for (const Session& session : sessions) EXPECT_TRUE(session.flush(kTestTimeout));
  EXPECT_THAT(primary.get_resets(), testing::IsEmpty());
  EXPECT_TRUE(wait_until([&] { return primary->get_metrics().inbox_bytes == 0; }));
}

TEST_F(StuckInboxTest, FewSmallCallsToAReplicaWhoseWorkersHangEnd) {
  std::vector<DeferredConfirmation> hung_requests;  // Only the replica's handler uses it.
  const TestNode replica(make_config(1), {.on_message = [&](Delivery& delivery) {
                           hung_requests.push_back(delivery.defer_confirmation());
                         }});
  std::atomic<std::size_t> ended_count = 0;
  const TestNode primary(
      make_primary_config(), {.on_message = [&](Delivery& delivery) {
        const auto handle_result = [&, request = delivery.defer_confirmation()](CallResult& result) {
          ended_count += get_error_code(result) == ErrorCode::outcome_unknown ? 1 : 0;
          request.reject(ErrorCode::unavailable);
        };
        if (const auto session = delivery.session.get_messenger().open_session("daemon.1"))
          std::ignore = session->call(make_message(0, 16, 1), kCallTimeout, handle_result);
      }});
  const Session replica_session = primary.connect_to(replica);
  ASSERT_TRUE(wait_until([&] { return is_connected(replica_session); }));
  std::deque<TestNode> daemons;
  for (std::size_t index = 0; index < kRequestCount; ++index)
    start_call(daemons.emplace_back(make_config(2 + index)).connect_to(primary));
  EXPECT_TRUE(primary.wait_for_deliveries(kRequestCount));
  EXPECT_GT(ended_count, 0U);
}

}  // namespace
}  // namespace seqlink::test
