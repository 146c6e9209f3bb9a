// How calls, flushes and sessions end while other work is in progress.
#include <unistd.h>

#include <future>

#include "common/file.h"
#include "integration/messenger/fixture.h"

namespace seqlink::test {
namespace {

using CompletionTest = MessengerTest;

TEST_F(CompletionTest, ReplyThatIsDispatchedBeforeTheTimerRunsIsStillTooLate) {
  std::promise<std::optional<ErrorCode>> error_code;
  const TestNode server(make_config(1), {.on_message = [](Delivery& delivery) {
                          std::this_thread::sleep_for(100ms);
                          EXPECT_TRUE(delivery.reply({.channel = 1}));
                        }});
  const TestNode caller(make_config(2), {.on_message = [](Delivery&) {}});
  const Session session = establish_session(caller, server);
  ASSERT_TRUE(caller.wait_for_deliveries(1));
  caller->post_task([&] {
    EXPECT_TRUE(session.call(make_message(1), 50ms,
                             [&](CallResult& result) { error_code.set_value(get_error_code(result)); }));
    EXPECT_TRUE(wait_until([&] { return session.get_status().inbox_bytes > 0; }));
  });
  EXPECT_EQ(error_code.get_future().get(), ErrorCode::timed_out);
}

class FlushTest : public MessengerTest {
 protected:
  // Returns once the flush waits.
  static std::future<std::optional<ErrorCode>> start_flush(const Session& session) {
    std::promise<pid_t> thread_id;
    auto thread_id_result = thread_id.get_future();
    auto result = std::async(std::launch::async, [session, thread_id = std::move(thread_id)]() mutable {
      thread_id.set_value(::gettid());
      return get_error_code(session.flush(kTestTimeout));
    });
    const std::string path = "/proc/self/task/" + std::to_string(thread_id_result.get()) + "/status";
    const auto is_sleeping = [&] { return read_file(path).value().find("State:\tS") != std::string::npos; };
    EXPECT_TRUE(wait_until([&] { return holds_for(is_sleeping); }));
    return result;
  }
};

class DeferredFlushTest : public FlushTest {
 protected:
  void SetUp() override {
    receiving.pause_delivery(1);
    send_messages(source.connect_to(sender), 0, 1);
    DeferredConfirmation confirmation = source_confirmation_.get_future().get();
    establish_session(sending);
    while (sending.get_status().deferred_messages == 0)
      ASSERT_TRUE(confirmation.send_or_defer(sending, make_message(0, 64 * kKiB, 1)));
    confirmation.confirm();
  }

 private:
  std::promise<DeferredConfirmation> source_confirmation_;

 protected:
  const TestNode source{make_config(0)};
  const TestNode sender{make_config(1), {.on_message = [this](Delivery& delivery) {
                          source_confirmation_.set_value(delivery.defer_confirmation());
                        }}};
  const TestNode receiver{make_config(2)};
  const Session receiving = receiver.open_session("daemon.1");
  const Session sending = sender.connect_to(receiver);
};

TEST_F(DeferredFlushTest, MessageThatIsAcceptedDuringTheWaitDoesNotCount) {
  auto result = start_flush(sending);
  receiving.pause_delivery(2);
  send_messages(sending, 0, 1, 16, 2);
  receiving.resume_delivery(1);
  EXPECT_EQ(result.get(), std::nullopt);
  EXPECT_EQ(sending.get_status().queued_messages, 1U);
}

TEST_F(DeferredFlushTest, ResetThatReturnsAnEarlierMessageIsAnError) {
  auto result = start_flush(sending);
  sending.close();
  EXPECT_EQ(result.get(), ErrorCode::session_reset);
  std::ignore = sender.wait_for_reset();
  EXPECT_EQ(get_error_code(sending.flush(kTestTimeout)), ErrorCode::session_reset);
}

TEST_F(FlushTest, ResetThatReturnsOnlyLaterMessagesIsNoError) {
  RelayedPair pair(make_config(1), make_config(2));
  const Session sending = establish_session(pair.open_first_session());
  const Session receiving = pair.open_second_session();
  receiving.pause_delivery(0);
  receiving.pause_delivery(1);
  send_messages(sending, 1, 1);
  auto result = start_flush(sending);
  send_messages(sending, 0, 1, 16, 1);
  // The ack and the Close arrive together.
  pair.update_relays([](TcpRelay& relay) { relay.set_stalled(Direction::to_dialer, true); });
  receiving.resume_delivery(0);
  ASSERT_TRUE(wait_until([&] { return pair.second.get_delivery_count() == 2; }));
  pair.second->post_task([&] {
    receiving.close();
    pair.set_partitioned(false);
  });
  EXPECT_EQ(result.get(), std::nullopt);
  EXPECT_EQ(pair.first.wait_for_reset().channels[1].unconfirmed.size(), 1U);
}

// The parameter says whether the sender shuts down, or only closes its session.
class CloseBehindBacklogTest : public MessengerTest, public testing::WithParamInterface<bool> {};

TEST_P(CloseBehindBacklogTest, PeerGetsItsNotice) {
  const TestNode server(make_config(1));
  TcpRelay relay(server->get_listen_address());
  const TestNode client(environment.make_client_config("client.0"));
  const Session session = establish_session(client.connect_to("daemon.1", relay.get_address()));
  relay.hold_closes();
  relay.set_rate_limit(4 * kMiB);
  send_messages(session, 1, 24, 512 * kKiB);
  ASSERT_TRUE(server.wait_for_deliveries(3));
  // The relay would drop its bytes for the server after a failed write to the client.
  relay.set_stalled(Direction::to_dialer, true);
  GetParam() ? client->shutdown() : session.close();
  relay.set_rate_limit(0);
  EXPECT_EQ(server.wait_for_reset().reason, ResetReason::peer_closed);
}

TEST_F(CompletionTest, CloseBehindABacklogOutlastsAStallOfMoreThanHandshakeTimeout) {
  const TestNode server(make_config(1));
  TcpRelay relay(server->get_listen_address());
  MessengerConfig config = environment.make_client_config("client.0");
  config.handshake_timeout = 2s;
  const TestNode client(config);
  const Session session = establish_session(client.connect_to("daemon.1", relay.get_address()));
  relay.hold_closes();
  relay.set_rate_limit(4 * kMiB);
  send_messages(session, 1, 24, 512 * kKiB);
  ASSERT_TRUE(server.wait_for_deliveries(3));
  relay.set_stalled(Direction::to_dialer, true);
  relay.set_stalled(Direction::to_target, true);
  session.close();
  std::this_thread::sleep_for(2500ms);
  relay.set_rate_limit(0);
  relay.set_stalled(Direction::to_target, false);
  EXPECT_EQ(server.wait_for_reset().reason, ResetReason::peer_closed);
}

INSTANTIATE_TEST_SUITE_P(IsShutdown, CloseBehindBacklogTest, testing::Bool(),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace seqlink::test
