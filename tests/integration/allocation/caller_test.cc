// The host's operator new fails on the calling thread until a function returns. The function then has an
// error without any effect, or no error at all, and never waits for operator new.
#include <numeric>

#include "common/allocation.h"
#include "common/fallback_memory.h"
#include "integration/allocation/failure_injection.h"
#include "integration/messenger/fixture.h"
#include "support/messenger/shared_list.h"

namespace seqlink::test {
namespace {

int failed_allocation_count = 0;

// Repeats `operation` with one more successful allocation each time, until it succeeds.
template <typename Operation>
void retry_until_allocated(Operation operation) {
  for (int allowed_count = 0;; ++allowed_count) {
    fail_on_this_thread(allowed_count);
    const std::optional<ErrorCode> error = get_error_code(operation());
    failed_allocation_count += stop_failing();
    if (!error) return;
    ASSERT_EQ(error, ErrorCode::resource_exhausted);
  }
}

class CallerAllocationTest : public MessengerTest {
 protected:
  void TearDown() override {
    EXPECT_GT(std::exchange(failed_allocation_count, 0), 3);
    EXPECT_TRUE(restore_memory_reserve());
  }

  CallCallback make_recording_callback() {
    return
        [this](CallResult& result) { replies.append_value(result ? get_message_index(result->message) : 0); };
  }

  SharedList<DeferredConfirmation> requests;
  SharedList<std::uint64_t> replies;
  const TestNode client{make_config(1)};
  const TestNode server{make_limited_config(2, 16 * kMiB), {.on_message = [this](Delivery& delivery) {
                          if (delivery.is_call()) requests.append_value(delivery.defer_confirmation());
                        }}};
};

TEST_F(CallerAllocationTest, SendsAreDeliveredOnce) {
  const Session session = establish_session(client, server);
  for (std::uint64_t index = 1; index < 200; ++index) {
    if (index % 70 == 0) session.abort_connection();
    const Message message = make_message(index, index % 10 == 0 ? kMiB : 16);
    retry_until_allocated([&] { return session.send_wait(message, kTestTimeout); });
  }
  retry_until_allocated([&] { return session.flush(kTestTimeout); });
  expect_clean_delivery(client, session, server, 200);
  EXPECT_EQ(client->get_metrics().send_queue_bytes, 0U);
}

TEST_F(CallerAllocationTest, CallsAndDeferredRepliesEndOnce) {
  constexpr std::uint64_t kCallCount = 40;
  const Session session = client.connect_to(server);
  session.pause_delivery(1);
  for (std::uint64_t index = 0; index < kCallCount; ++index) {
    const Message request = make_message(index);
    retry_until_allocated([&] { return session.call(request, kTestTimeout, make_recording_callback()); });
  }
  for (std::uint64_t index = 0; const DeferredConfirmation& request : requests.take_values(kCallCount)) {
    const Message reply = make_message(++index, 128 * kKiB, 1);
    retry_until_allocated([&] { return request.reply(reply); });
    retry_until_allocated([&] { return request.confirm(), Expected<void, ErrorCode>(); });
  }
  EXPECT_GT(server->get_metrics().deferred_bytes, 0U);
  session.resume_delivery(1);
  std::vector<std::uint64_t> expected(kCallCount);
  std::iota(expected.begin(), expected.end(), 1);
  EXPECT_EQ(replies.take_values(kCallCount), expected);
  expect_clean_delivery(client, session, server, kCallCount);
  EXPECT_TRUE(server.open_session("daemon.1").flush(kTestTimeout));
  EXPECT_EQ(server->get_metrics().send_queue_bytes, 0U);
}

TEST_F(CallerAllocationTest, DeferredCallsAndRejectionsEndOnce) {
  constexpr std::uint64_t kCallCount = 200;
  ASSERT_TRUE(client.connect_to(server).call(make_message(0), kTestTimeout, make_recording_callback()));
  const DeferredConfirmation request = requests.take_values(1).at(0);
  const Session target = server.open_session("daemon.3");
  const Message write = make_message(0, 32 * kKiB, 1);
  for (std::uint64_t count = 0; count < kCallCount; ++count)
    retry_until_allocated(
        [&] { return request.call_or_defer(target, write, 1h, make_recording_callback()); });
  retry_until_allocated([&] { return request.reject(ErrorCode::unavailable); });
  target.close();
  EXPECT_EQ(replies.take_values(kCallCount + 1).size(), kCallCount + 1);
  EXPECT_TRUE(wait_until(
      [&] { return server->get_metrics().inbox_bytes + server->get_metrics().deferred_bytes == 0; }));
}

// The thread that ends a withdrawal accepts the deferred messages behind it.
TEST_F(CallerAllocationTest, DeferredMessagesAreAcceptedOnce) {
  ASSERT_TRUE(client.connect_to(server).call(make_message(0), kTestTimeout, make_recording_callback()));
  const DeferredConfirmation request = requests.take_values(1).at(0);
  std::deque<TestNode> replicas;
  for (int allowed_count = 0; allowed_count < 6; ++allowed_count) {
    const TestNode& replica = replicas.emplace_back(make_config(3 + allowed_count));
    const Session target = server.open_session(replica->get_name());
    std::uint64_t message_count = 0;
    while (target.send(make_message(message_count, 64 * kKiB, 1))) ++message_count;
    SharedList<std::shared_ptr<const void>> holds;
    const auto keep_hold = [&](CallResult& result) { holds.append_value(result.hold_later_messages()); };
    ASSERT_TRUE(request.call_or_defer(target, make_message(0, 64 * kKiB, 1), 1h, keep_hold).cancel());
    auto withdrawal_holds = holds.take_values(1);
    server.connect_to(replica);
    ASSERT_TRUE(wait_until([&] { return target.get_confirmed_sequence(1).value == message_count; }));
    for (int count = 0; count < 10; ++count)
      ASSERT_TRUE(request.send_or_defer(target, make_message(message_count++, 16, 1)));

    fail_on_this_thread(allowed_count);
    withdrawal_holds.clear();
    failed_allocation_count += stop_failing();
    expect_clean_delivery(server, target, replica, message_count);
    EXPECT_EQ(server->get_metrics().deferred_bytes, 0U);
  }
  request.confirm();
}

TEST_F(CallerAllocationTest, SessionFunctionsReturn) {
  constexpr int kMaxAllowedCount = 30;
  for (int allowed_count = 0; allowed_count < kMaxAllowedCount; ++allowed_count) {
    const TestNode sender(make_config(3 + allowed_count));
    const TestNode receiver(make_config(100 + allowed_count));
    const auto run_with_failure = [&](const auto& operation) {
      fail_on_this_thread(allowed_count);
      operation();
      failed_allocation_count += stop_failing();
    };
    const std::string& name = receiver->get_name();
    const PeerInfo info{.address = receiver->get_listen_address()};
    fail_on_this_thread(allowed_count, true);
    sender->update_peer(name, info);
    stop_failing();
    run_with_failure([&] {
      EXPECT_EQ(get_error_code(sender->open_session(name)).value_or(ErrorCode::resource_exhausted),
                ErrorCode::resource_exhausted);
    });
    const Session session = sender.open_session(name);
    send_messages(session, 0, 1);
    run_with_failure([&] { session.request_confirmation(); });
    expect_clean_delivery(sender, session, receiver, 1);
    const Session receiver_session = receiver.open_session(sender->get_name());
    DeliveryPause pause;
    run_with_failure([&] { pause = receiver_session.acquire_pause(2); });
    EXPECT_TRUE(receiver_session.get_status().is_paused);
    run_with_failure([&] { pause = {}; });
    EXPECT_FALSE(receiver_session.get_status().is_paused);
    run_with_failure([&] { receiver_session.pause_delivery(2); });
    EXPECT_TRUE(receiver_session.get_status().is_paused);
    const CallHandle call = session.call(make_message(1, 16, 2), 1h, make_recording_callback());
    run_with_failure([&] { EXPECT_TRUE(call.cancel()); });
    EXPECT_THAT(replies.take_values(1), testing::ElementsAre(0));
    run_with_failure([&] { session.close(); });
    EXPECT_EQ(sender.wait_for_reset().channels[2].unconfirmed.size(), 1U);
  }
}

TEST_F(CallerAllocationTest, FunctionsAreRefusedWhileTheFailureLasts) {
  const Session session = client.connect_to(server);
  const Message message = make_message(0);
  const Message reply = make_message(1, 16, 1);
  ASSERT_TRUE(session.call(message, kTestTimeout, make_recording_callback()));
  const DeferredConfirmation request = requests.take_values(1).at(0);
  // Another thread can restore the reserve at any time, and a function that needs no memory then succeeds.
  const auto expect_refusal = [&](const auto& operation) {
    EXPECT_TRUE(wait_until([&] {
      fail_on_this_thread(0);
      const std::optional<ErrorCode> open_error = get_error_code(client->open_session("daemon.3"));
      const std::optional<ErrorCode> error = get_error_code(operation());
      failed_allocation_count += stop_failing();
      EXPECT_EQ(open_error, ErrorCode::resource_exhausted);
      return error == ErrorCode::resource_exhausted;
    }));
  };
  expect_refusal([&] { return session.send(message); });
  expect_refusal([&] { return session.call(message, kTestTimeout, make_recording_callback()); });
  expect_refusal([&] { return request.reply(reply); });
  request.confirm();
}

// The host frees the error's message, and cannot free a fallback block.
TEST_F(CallerAllocationTest, ErrorOfOpenSessionIsNoFallbackBlock) {
  for (int allowed_count = 0; allowed_count < 20; ++allowed_count) {
    for (const std::string_view name : {"daemon.1", "a name that has spaces"}) {
      fail_on_this_thread(allowed_count);
      const Result<Session> session = client->open_session(name);
      failed_allocation_count += stop_failing();
      ASSERT_FALSE(session);
      EXPECT_FALSE(is_fallback_block(session.error().message.data()));
    }
  }
}

// Fails each allocation of the dispatch thread in turn, from close() to the last callback of the reset.
class ResetAllocationTest : public MessengerTest {
 protected:
  static constexpr std::uint64_t kMessageCount = 6;  // On each channel. Those of channel 0 are calls.

  // Returns false if the reset needed at most `allowed_count` allocations.
  bool run_reset(int allowed_count) {
    std::atomic<bool> has_failed = false;
    std::atomic<std::uint64_t> callback_count = 0;
    std::vector<ResetNotice> notices;
    Handlers handlers;
    handlers.on_reset = [&](const Session&, const ResetNotice& notice) {
      const ScopedExemption exemption(true);
      notices.push_back(notice);
    };
    const auto count_callback = [&](CallResult& result) {
      EXPECT_FALSE(result);
      if (callback_count == kMessageCount - 1) has_failed = stop_failing() > 0;
      ++callback_count;
    };
    const TestNode receiver(make_config(2));
    const auto sender = Messenger::create(make_config(1), handlers).value();
    sender->update_peer("daemon.2", {.address = receiver->get_listen_address()});
    const Session session = establish_session(sender->open_session("daemon.2").value());
    for (const Channel channel : {0, 1}) receiver.open_session("daemon.1").pause_delivery(channel);
    for (std::uint64_t index = 0; index < kMessageCount; ++index) {
      EXPECT_TRUE(session.call(make_message(index), 1h, count_callback));
      EXPECT_TRUE(session.send(make_message(index, 16, 1)));
    }
    sender->schedule_task(session, Clock::now(), [&] {
      fail_on_this_thread(allowed_count, true);
      session.close();
    });
    EXPECT_TRUE(wait_until([&] { return callback_count == kMessageCount; }));
    sender->shutdown();
    EXPECT_EQ(callback_count, kMessageCount);
    EXPECT_EQ(notices.size(), 1U);
    for (const Channel channel : {0, 1}) {
      std::vector<std::uint64_t> indexes;
      for (const UnconfirmedMessage& unconfirmed : notices.at(0).channels[channel].unconfirmed)
        indexes.push_back(get_message_index(unconfirmed.message));
      EXPECT_THAT(indexes, testing::ElementsAre(0, 1, 2, 3, 4, 5));
    }
    return has_failed;
  }
};

TEST_F(ResetAllocationTest, NoticeIsComplete) {
  int allowed_count = 0;
  while (run_reset(allowed_count)) ++allowed_count;
  EXPECT_GE(allowed_count, 5);  // The notice, its two lists, the completions and their list.
}

}  // namespace
}  // namespace seqlink::test
