// One request ends without its session, and what waits for a peer holds a bounded amount of memory.
#include <fmt/core.h>

#include <future>

#include "integration/messenger/fixture.h"
#include "support/messenger/shared_list.h"

namespace seqlink::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The index of the reply, or the error and what is known of the request.
std::string describe_result(const CallResult& result) {
  if (result) return std::to_string(get_message_index(result->message));
  return fmt::format("{}{}{}", to_string(result.error()), result.is_never_sent() ? " never_sent" : "",
                     result.is_rejected() ? " rejected" : "");
}

// Sends index 0 on `channel` until it is refused. Returns the accepted count.
std::size_t fill_channel(const Session& session, Channel channel, std::size_t payload_bytes) {
  const Message message = make_message(0, payload_bytes, channel);
  std::size_t count = 0;
  while (session.send(message)) ++count;
  return count;
}

class CallTest : public MessengerTest {
 protected:
  Handlers make_deferring_handlers() {
    return {
        .on_message = [this](Delivery& delivery) { requests.append_value(delivery.defer_confirmation()); }};
  }
  CallCallback make_recording_callback() {
    return [this](CallResult& result) { results.append_value(describe_result(result)); };
  }

  SharedList<DeferredConfirmation> requests;
  SharedList<std::string> results;
};

TEST_F(CallTest, RejectionReachesTheCallbackAndConfirmsTheRequest) {
  const TestNode client(make_config(1));
  const TestNode server(make_config(2), make_deferring_handlers());
  const Session session = client.connect_to(server);
  for (int count = 0; count < 2; ++count)
    ASSERT_TRUE(session.call(make_message(0), Duration::max(), make_recording_callback()));
  send_messages(session, 0, 1);
  const std::vector<DeferredConfirmation> held = requests.take_values(3);

  EXPECT_TRUE(held.at(0).reject(ErrorCode::permission_denied));
  EXPECT_EQ(get_error_code(held.at(0).reject(ErrorCode::not_found)), ErrorCode::already_exists);
  EXPECT_EQ(get_error_code(held.at(0).reply(make_message(1, 16, 1))), ErrorCode::already_exists);
  EXPECT_THAT(results.take_values(1), ElementsAre("permission_denied rejected"));

  // A rejection that fails does not confirm.
  EXPECT_TRUE(held.at(1).reply(make_message(7, 16, 1)));
  EXPECT_EQ(get_error_code(held.at(1).reject(ErrorCode::not_found)), ErrorCode::already_exists);
  EXPECT_EQ(get_error_code(held.at(2).reject(ErrorCode::not_found)), ErrorCode::invalid_argument);
  EXPECT_THAT(results.take_values(1), ElementsAre("7"));
  EXPECT_EQ(session.get_confirmed_sequence().value, 1U);
  for (const DeferredConfirmation& request : held) request.confirm();
  EXPECT_TRUE(session.flush(kTestTimeout));
}

TEST_F(CallTest, ResetNoticeOmitsRejections) {
  const TestNode client(make_config(1));
  const TestNode server(make_config(2), make_deferring_handlers());
  const Session session = client.connect_to(server);
  session.pause_delivery(kChannelCount - 1);
  ASSERT_TRUE(session.call(make_message(0), Duration::max(), make_recording_callback()));
  ASSERT_TRUE(requests.take_values(1).at(0).reject(ErrorCode::unavailable));
  server.open_session("daemon.1").close();
  EXPECT_THAT(server.wait_for_reset().channels[kChannelCount - 1].unconfirmed, IsEmpty());
  EXPECT_THAT(results.take_values(1), ElementsAre("session_reset"));
}

TEST_F(CallTest, CancelledCallIsStillDeliveredAndItsReplyIsDropped) {
  const TestNode client(make_config(1));
  const TestNode server(make_config(2), make_deferring_handlers());
  const Session session = client.open_session("daemon.2");
  const CallHandle call = session.call(make_message(0), Duration::max(), make_recording_callback());
  EXPECT_TRUE(call.cancel());
  EXPECT_FALSE(call.cancel());
  EXPECT_THAT(results.take_values(1), ElementsAre("cancelled"));

  client.connect_to(server);
  const CallHandle answered_call = session.call(make_message(1), Duration::max(), make_recording_callback());
  for (std::uint64_t index = 0; const DeferredConfirmation& request : requests.take_values(2)) {
    EXPECT_TRUE(request.reply(make_message(index++, 16, 1)));
    request.confirm();
  }
  EXPECT_THAT(results.take_values(1), ElementsAre("1"));
  EXPECT_FALSE(answered_call.cancel());
  EXPECT_FALSE(CallHandle().cancel());
  expect_clean_delivery(client, session, server, 2);
}

TEST_F(CallTest, HandlerReadsTheCallersDeadline) {
  const TestNode client(make_config(1));
  const TestNode server(make_config(2), make_deferring_handlers());
  const Session session = client.open_session("daemon.2");
  const TimePoint start = Clock::now();
  ASSERT_TRUE(session.call(make_message(0), 1h, make_recording_callback()));
  ASSERT_TRUE(session.call(make_message(1), 1ms, make_recording_callback()));
  ASSERT_TRUE(session.call(make_message(2), Duration::max(), make_recording_callback()));
  send_messages(session, 3, 1);
  const TimePoint accepted_at = Clock::now();
  EXPECT_THAT(results.take_values(1), ElementsAre("timed_out"));
  std::this_thread::sleep_for(200ms);  // The time in the send queue counts against the timeout.

  const TimePoint connected_at = Clock::now();
  client.connect_to(server);
  const std::vector<DeferredConfirmation> held = requests.take_values(4);
  const TimePoint now = Clock::now();
  EXPECT_GE(held.at(0).get_deadline(), start + 1h);
  EXPECT_LE(held.at(0).get_deadline(), accepted_at + 1h + (now - connected_at));
  EXPECT_LE(held.at(1).get_deadline(), now);
  EXPECT_EQ(held.at(2).get_deadline(), TimePoint::max());
  EXPECT_EQ(held.at(3).get_deadline(), TimePoint::max());
}

TEST_F(CallTest, AnsweredCallsFreeTheirMemoryBehindAnUnconfirmedOne) {
  const TestNode client(make_limited_config(1, 4 * kMiB));
  const TestNode server(make_limited_config(2, 4 * kMiB), {.on_message = [&](Delivery& delivery) {
                          if (delivery.sequence.value == 1)
                            return requests.append_value(delivery.defer_confirmation());
                          if (delivery.is_call()) std::ignore = delivery.reply(make_message(1, 16, 1));
                        }});
  const Session session = client.connect_to(server);
  ASSERT_TRUE(session.call(make_message(0), Duration::max(), make_recording_callback()));
  send_messages(session, 1, 1);
  const Message request = make_message(2, 64 * kKiB);
  for (int count = 0; count < 400; ++count) {  // Six times the limits.
    ASSERT_TRUE(wait_until(
        [&] { return session.call(request, Duration::max(), make_recording_callback()).has_value(); }));
    if (count % 100 == 50) session.abort_connection();
  }
  EXPECT_THAT(results.take_values(400), testing::Each("1"));
  session.request_confirmation();
  ASSERT_TRUE(wait_until([&] { return session.get_status().queued_messages == 2; }));
  EXPECT_LT(server->get_metrics().inbox_bytes, kKiB);
  EXPECT_EQ(session.get_confirmed_sequence().value, 0U);

  session.close();
  const std::vector<UnconfirmedMessage> unconfirmed = client.wait_for_reset().channels[0].unconfirmed;
  ASSERT_EQ(unconfirmed.size(), 2U);
  EXPECT_EQ(get_message_index(unconfirmed[0].message), 0U);
  EXPECT_EQ(get_message_index(unconfirmed[1].message), 1U);
}

// The parameter says whether the requests are calls.
class RequestLimitTest : public CallTest, public testing::WithParamInterface<bool> {};

TEST_P(RequestLimitTest, OneSessionDoesNotFillAWorkersQueue) {
  constexpr std::size_t kRequestCount = 3000;
  const TestNode client(make_config(1));
  const TestNode server(make_config(2), make_deferring_handlers());
  const Session session = client.connect_to(server);
  const std::jthread sender([&] {
    for (std::size_t index = 0; index < kRequestCount; ++index) {
      EXPECT_TRUE(wait_until([&] {
        return GetParam() ? session.call(make_message(index), Duration::max(), [](CallResult&) {}).has_value()
                          : session.send(make_message(index)).has_value();
      }));
    }
  });
  // A pause of this thread can raise the limit, so the median is checked.
  std::vector<std::size_t> queue_lengths;
  while (queue_lengths.size() < kRequestCount) {
    for (const DeferredConfirmation& request : requests.take_values(1)) {
      std::this_thread::sleep_for(100us);
      queue_lengths.push_back(server.get_delivery_count() - queue_lengths.size());
      EXPECT_TRUE(request.reply(make_message(0, 16, 1)));
      request.confirm();
    }
  }
  std::ranges::sort(queue_lengths);
  EXPECT_LE(queue_lengths[kRequestCount / 2], MessengerConfig().max_requests_in_progress);
}

INSTANTIATE_TEST_SUITE_P(Requests, RequestLimitTest, testing::Bool(),
                         [](const auto& parameter) { return parameter.param ? "Calls" : "PlainMessages"; });

TEST_F(CallTest, ApplicationThatWaitsForMoreRequestsThanTheLimitGetsThem) {
  const TestNode client(make_config(1));
  const TestNode server(make_config(2), make_deferring_handlers());
  const Session session = client.connect_to(server);
  for (int count = 0; count < 200; ++count)
    ASSERT_TRUE(session.call(make_message(0), Duration::max(), make_recording_callback()));
  EXPECT_EQ(requests.take_values(200).size(), 200U);
}

// The queue of channel 1 from `primary` to daemon.3 is full, because its address is unknown.
class WithdrawalTest : public CallTest {
 protected:
  static constexpr std::size_t kWriteBytes = 256 * kKiB;

  void SetUp() override {
    send_messages(source, 0, 1);
    request = requests.take_values(1).at(0);
    filler_count = fill_channel(target, 1, kWriteBytes);
  }

  CallHandle defer_call(std::uint64_t index, Duration timeout, CallCallback callback) const {
    return request.call_or_defer(target, make_message(index, kWriteBytes, 1), timeout, std::move(callback));
  }

  // Returns the indexes that the replica gets after the filler.
  std::vector<std::uint64_t> get_replicated_indexes() const {
    std::vector<std::uint64_t> indexes = replica.get_delivered_indexes("daemon.2");
    std::erase(indexes, 0);
    return indexes;
  }

  const TestNode client{make_config(1)};
  const TestNode primary{make_limited_config(2, 64 * kMiB), make_deferring_handlers()};
  const TestNode replica{make_config(3)};
  const Session source = client.connect_to(primary);
  const Session target = primary.open_session("daemon.3");
  DeferredConfirmation request;
  std::size_t filler_count = 0;
};

TEST_F(WithdrawalTest, TimeoutCancellationAndSourceResetEachWithdrawADeferredCall) {
  ASSERT_TRUE(defer_call(1, 50ms, make_recording_callback()));
  const CallHandle cancelled_call = defer_call(2, Duration::max(), make_recording_callback());
  ASSERT_TRUE(defer_call(3, Duration::max(), make_recording_callback()));
  ASSERT_TRUE(request.send_or_defer(target, make_message(4, kWriteBytes, 1)));
  request.confirm();
  EXPECT_THAT(results.take_values(1), ElementsAre("timed_out never_sent"));
  EXPECT_TRUE(cancelled_call.cancel());
  EXPECT_THAT(results.take_values(1), ElementsAre("cancelled never_sent"));
  EXPECT_EQ(target.get_status().deferred_messages, 2U);
  source.close();
  EXPECT_THAT(results.take_values(1), ElementsAre("cancelled never_sent"));
  ASSERT_TRUE(defer_call(5, Duration::max(), make_recording_callback()));
  EXPECT_THAT(results.take_values(1), ElementsAre("cancelled never_sent"));

  const MessengerMetrics metrics = primary->get_metrics();
  EXPECT_EQ(metrics.calls_withdrawn, 4U);
  EXPECT_EQ(metrics.deferred_bytes, kWriteBytes + kMessageOverheadBytes);
  EXPECT_EQ(metrics.send_queue_bytes, (filler_count + 1) * metrics.deferred_bytes);
  primary.connect_to(replica);
  ASSERT_TRUE(target.flush(kTestTimeout));
  EXPECT_THAT(get_replicated_indexes(), ElementsAre(4));
  EXPECT_TRUE(wait_until([&] { return primary->get_metrics().inbox_bytes == 0; }));
}

TEST_F(WithdrawalTest, NoLaterMessageIsSentBeforeTheApplicationIsTold) {
  SharedList<std::shared_ptr<const void>> holds;
  ASSERT_TRUE(request.send_or_defer(target, make_message(1, kWriteBytes, 1)));
  const CallHandle call = defer_call(
      2, Duration::max(), [&](CallResult& result) { holds.append_value(result.hold_later_messages()); });
  ASSERT_TRUE(request.send_or_defer(target, make_message(3, kWriteBytes, 1)));
  ASSERT_TRUE(call.cancel());
  auto hold = holds.take_values(1);

  primary.connect_to(replica);
  ASSERT_TRUE(replica.wait_for_deliveries(filler_count + 1));
  EXPECT_FALSE(target.send(make_message(4, 16, 1)));
  EXPECT_TRUE(holds_for([&] { return get_replicated_indexes().size() == 1; }));
  hold.clear();
  ASSERT_TRUE(target.flush(kTestTimeout));
  EXPECT_THAT(get_replicated_indexes(), ElementsAre(1, 3));
}

TEST_F(WithdrawalTest, CallbackThatClosesTheSessionPreventsTheGap) {
  const CallHandle call = defer_call(1, Duration::max(), [&](CallResult&) { target.close(); });
  ASSERT_TRUE(defer_call(2, Duration::max(), make_recording_callback()));
  ASSERT_TRUE(call.cancel());
  const UnconfirmedMessage last = primary.wait_for_reset().channels[1].unconfirmed.back();
  EXPECT_EQ(last.sequence.value, filler_count + 1);
  EXPECT_EQ(get_message_index(last.message), 2U);
  EXPECT_THAT(results.take_values(1), ElementsAre("session_reset never_sent"));
  EXPECT_EQ(primary->get_metrics().send_queue_bytes, 0U);
}

TEST_F(WithdrawalTest, CallForAStuckPeerStopsPausingItsSource) {
  ASSERT_TRUE(defer_call(1, Duration::max(), make_recording_callback()));
  send_messages(source, 1, 1);
  requests.take_values(1).at(0).confirm();
  EXPECT_EQ(results.get_count(), 0U);  // Memory is not short.
  primary.connect_to(replica);
  ASSERT_TRUE(target.flush(kTestTimeout));
  EXPECT_THAT(get_replicated_indexes(), ElementsAre(1));
}

TEST_F(WithdrawalTest, CallsForAStuckPeerFailWhileMemoryIsShort) {
  constexpr std::size_t kCallCount = 512;  // Twice the limit.
  for (std::size_t index = 1; index <= kCallCount; ++index)
    ASSERT_TRUE(defer_call(index, Duration::max(), make_recording_callback()));
  EXPECT_THAT(results.take_values(1), testing::Each("unavailable never_sent"));
  EXPECT_LE(primary->get_metrics().peak_send_queue_bytes, 65 * kMiB);

  primary.connect_to(replica);
  ASSERT_TRUE(target.flush(kTestTimeout));
  EXPECT_EQ(get_replicated_indexes().size() + primary->get_metrics().calls_withdrawn, kCallCount);
  EXPECT_THAT(primary.get_resets(), IsEmpty());
}

TEST_F(CallTest, ClientKeepsWritingToAHealthyReplicaBetweenItsWritesToAStuckOne) {
  const TestNode replica(make_config(3), {.on_message = [](Delivery& delivery) {
                           EXPECT_TRUE(delivery.reply(make_message(1, 16, 2)));
                         }});
  const auto forward_write = [](Delivery& delivery) {
    const DeferredConfirmation request = delivery.defer_confirmation();
    // Index 4 is for daemon.4, whose address is unknown.
    const auto target = delivery.session.get_messenger().open_session(
        fmt::format("daemon.{}", get_message_index(delivery.message)));
    delivery.message.channel = 1;
    ASSERT_TRUE(target && target->call(delivery.message, Duration::max(), [request](CallResult& result) {
      std::ignore = result ? request.reply(make_message(1, 16, 3)) : request.reject(result.error());
      request.confirm();
    }));
  };
  const TestNode primary(make_limited_config(2, 64 * kMiB), {.on_message = forward_write});
  primary.connect_to(replica);
  const TestNode client(make_config(1));
  const Session session = client.connect_to(primary);
  for (int count = 0; count < 512; ++count) {  // Twice the primary's limits for each replica.
    for (const std::uint64_t index : {4, 3}) {
      const Message write = make_message(index, 256 * kKiB);
      const CallCallback callback = index == 3 ? make_recording_callback() : [](CallResult&) {};
      ASSERT_TRUE(wait_until([&] { return session.call(write, Duration::max(), callback).has_value(); }));
    }
    ASSERT_THAT(results.take_values(1), ElementsAre("1")) << count;
    if (const MessengerMetrics metrics = primary->get_metrics(); metrics.calls_withdrawn > 0) {
      ASSERT_LE(metrics.deferred_bytes, 4 * kMiB);
    }
  }
  EXPECT_GT(primary->get_metrics().calls_withdrawn, 400U);
  EXPECT_THAT(primary.get_resets(), IsEmpty());
}

TEST_F(CallTest, MessageAboveThePeersMaximumIsRefusedBehindADeferredOne) {
  MessengerConfig replica_config = make_config(3);
  replica_config.max_message_bytes = 64 * kKiB;
  const TestNode replica(replica_config);
  const TestNode client(make_config(1));
  const TestNode primary(make_limited_config(2, 16 * kMiB), make_deferring_handlers());
  const Session target = establish_session(primary, replica);
  replica.open_session("daemon.2").pause_delivery(1);
  send_messages(client.connect_to(primary), 0, 1);
  const DeferredConfirmation request = requests.take_values(1).at(0);
  while (target.get_status().deferred_messages == 0)
    ASSERT_TRUE(request.send_or_defer(target, make_message(0, 64 * kKiB, 1)));

  const Message oversized = make_message(0, 64 * kKiB + 1, 1);
  EXPECT_EQ(get_error_code(request.send_or_defer(target, oversized)), ErrorCode::message_too_large);
  EXPECT_EQ(get_error_code(request.call_or_defer(target, oversized, 1h, make_recording_callback())),
            ErrorCode::message_too_large);
  EXPECT_EQ(get_error_code(target.send(oversized)), ErrorCode::message_too_large);
  replica.open_session("daemon.2").resume_delivery(1);
  EXPECT_TRUE(target.flush(kTestTimeout));
}

enum class Replier { handler, worker };

class ReplyMemoryTest : public CallTest, public testing::WithParamInterface<Replier> {};

TEST_P(ReplyMemoryTest, LargeRepliesToManySmallRequestsStayWithinTheLimit) {
  constexpr std::size_t kLimitBytes = 16 * kMiB;
  constexpr std::size_t kClientCount = 24;
  constexpr std::size_t kRequestsPerClient = 8;
  const Message reply = make_message(1, kMiB, 1);
  const TestNode server(make_limited_config(0, kLimitBytes), {.on_message = [&](Delivery& delivery) {
                          if (GetParam() == Replier::worker)
                            return requests.append_value(delivery.defer_confirmation());
                          EXPECT_TRUE(delivery.reply(reply));
                        }});
  std::deque<TestNode> clients;
  std::vector<Session> sessions;
  sessions.reserve(kClientCount);
  for (std::size_t index = 1; index <= kClientCount; ++index)
    sessions.push_back(clients.emplace_back(make_config(index)).connect_to(server));
  for (const Session& session : sessions) {
    for (std::size_t count = 0; count < kRequestsPerClient; ++count)
      ASSERT_TRUE(session.call(make_message(0), Duration::max(), make_recording_callback()));
  }
  for (std::size_t count = 0; GetParam() == Replier::worker && count < kClientCount * kRequestsPerClient;) {
    for (const DeferredConfirmation& request : requests.take_values(1)) {
      ASSERT_TRUE(wait_until([&] { return request.reply(reply).has_value(); }));
      request.confirm();
      ++count;
    }
  }
  EXPECT_THAT(results.take_values(kClientCount * kRequestsPerClient), testing::Each("1"));
  EXPECT_LE(server->get_metrics().peak_send_queue_bytes, kLimitBytes + kMiB + kMessageOverheadBytes);
}

INSTANTIATE_TEST_SUITE_P(From, ReplyMemoryTest, testing::Values(Replier::handler, Replier::worker),
                         [](const auto& parameter) {
                           return parameter.param == Replier::worker ? "Worker" : "Handler";
                         });

// The deferred replies stop only the dispatch of channel 0, so the handlers of channel 2 keep running.
TEST_F(CallTest, RepliesFromTheHandlerOfAHigherChannelStayWithinTheLimit) {
  constexpr std::size_t kLimitBytes = 16 * kMiB;
  constexpr std::size_t kRequestCount = 40;
  const Message reply = make_message(1, kMiB, 1);
  std::promise<std::vector<DeferredConfirmation>> pending_promise;
  const auto pending_requests = pending_promise.get_future().share();
  const auto handle_message = [&](Delivery& delivery) {
    if (delivery.is_call()) return requests.append_value(delivery.defer_confirmation());
    const DeferredConfirmation& request = pending_requests.get().at(get_message_index(delivery.message));
    if (request.reply(reply)) return request.confirm();
    EXPECT_TRUE(request.reject(ErrorCode::resource_exhausted));
  };
  const TestNode server(make_limited_config(0, kLimitBytes), {.on_message = handle_message});
  const TestNode client(make_config(1));
  const TestNode backend(make_config(2));
  const Session session = client.connect_to(server);
  session.pause_delivery(1);
  for (std::size_t count = 0; count < kRequestCount; ++count)
    ASSERT_TRUE(session.call(make_message(0), Duration::max(), make_recording_callback()));
  pending_promise.set_value(requests.take_values(kRequestCount));

  const Session backend_session = backend.connect_to(server);
  send_messages(backend_session, 0, kRequestCount, 16, 2);
  ASSERT_TRUE(backend_session.flush(kTestTimeout));
  session.resume_delivery(1);
  EXPECT_THAT(results.take_values(kRequestCount),
              testing::AllOf(testing::Contains("1"), testing::Contains("resource_exhausted rejected")));
  // Each rejection is counted too.
  EXPECT_LE(server->get_metrics().peak_send_queue_bytes,
            kLimitBytes + kMiB + kRequestCount * kMessageOverheadBytes);
}

TEST_F(WithdrawalTest, AtTheLimitAWorkerWaitsAndATaskFails) {
  const Message message = make_message(1, 4 * kMiB, 1);
  const auto defer_until_error = [&](Duration max_wait) {
    Expected<void, ErrorCode> result;
    // Each target is new, so none is stuck.
    while (result)
      result = request.send_or_defer(primary.open_session(fmt::format("absent.{}", ++filler_count)), message,
                                     max_wait);
    return std::string(to_string(result.error()));
  };
  EXPECT_EQ(defer_until_error(10ms), "timed_out");
  EXPECT_LE(primary->get_metrics().send_queue_bytes, 64 * kMiB);
  primary->post_task([&] { results.append_value(defer_until_error(1h)); });
  EXPECT_THAT(results.take_values(1), ElementsAre("resource_exhausted"));
  EXPECT_LE(primary->get_metrics().send_queue_bytes, 68 * kMiB + kMessageOverheadBytes);
}

}  // namespace
}  // namespace seqlink::test
