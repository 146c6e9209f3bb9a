// Which work of real sessions counts as a stall of its receiver. The tracker runs on virtual time.
#include <gtest/gtest-spi.h>

#include "cluster/delivery_stall_tracker.h"
#include "integration/messenger/fixture.h"
#include "messenger/probe_access.h"
#include "messenger/session_sampler.h"

namespace seqlink::test {
namespace {

constexpr Duration kStallThreshold = 10s;
constexpr int kDetectionSeconds = 12;

class DeliveryStallTest : public MessengerTest {
 protected:
  // The server is no TestNode, because that keeps a handle to each session.
  void start_server(std::function<void(Delivery&)> on_message) {
    const auto handle_message = [this, handler = std::move(on_message)](Delivery& delivery) {
      const std::lock_guard lock(mutex);
      handler(delivery);
    };
    server = unwrap_result(Messenger::create(
        make_limited_config(2, 64 * kMiB),
        {.on_message = handle_message, .on_reset = [this](const Session&, ResetNotice&) { ++reset_count; }}));
  }

  void start_server_with_worker_queue() {
    start_server([this](Delivery& delivery) { worker_queue.push_back(delivery.defer_confirmation()); });
  }

  // Each session belongs to a new process with the same certificate.
  Session send_from_new_client(std::size_t message_count, std::size_t payload_bytes = 16) {
    const TestNode& client = clients.emplace_back(environment.make_client_config("client.app"));
    Session session = client.connect_to(server->get_name(), server->get_listen_address());
    send_messages(session, 0, message_count, payload_bytes);
    return session;
  }

  // Afterward, the library has dropped the handles that it held for earlier handlers.
  void wait_for_handlers() {
    const auto has_run = std::make_shared<std::atomic<bool>>();
    server->post_task([has_run] { *has_run = true; });
    ASSERT_TRUE(wait_until([&] { return has_run->load(); }));
  }

  void close_session(const Session& session) {
    const int previous_count = reset_count;
    session.close();
    ASSERT_TRUE(wait_until([&] { return reset_count > previous_count; }));
    wait_for_handlers();
  }

  void wait_for_blocked_session() {
    ASSERT_TRUE(wait_until(
        [&] { return std::ranges::any_of(server->list_sessions(), &SessionStatus::blocked_channels); }));
    wait_for_handlers();
  }

  void close_blocked_session(std::size_t message_count) {
    const Session session = send_from_new_client(message_count);
    wait_for_blocked_session();
    close_session(session);
  }

  void wait_for_queue_length(std::size_t length) {
    ASSERT_TRUE(wait_until([&] {
      const std::lock_guard lock(mutex);
      return worker_queue.size() >= length;
    }));
  }

  void confirm_request(std::size_t index) {
    wait_for_queue_length(index + 1);
    const std::lock_guard lock(mutex);
    worker_queue.at(index).confirm();
  }

  [[nodiscard]] std::vector<SessionStatus> list_active_sessions() {
    sampler.update_sessions(detail::ProbeAccess::get_runtime(*server), {}, sampled_sessions);
    return sampled_sessions;
  }

  // Returns the highest stall in that time. `run_step` precedes each measurement.
  Duration advance_time(int second_count, const std::function<void(std::size_t second)>& run_step = {}) {
    Duration max_stall{};
    for (int second = 0; second < second_count; ++second) {
      if (run_step) run_step(second);
      std::vector<SessionStatus> sessions = list_active_sessions();
      std::ranges::move(server->list_unfinished_sessions(), std::back_inserter(sessions));
      max_stall = std::max(max_stall, tracker.measure_stall(sessions, now += 1s));
    }
    return max_stall;
  }

  std::mutex mutex;  // Held by on_message.
  std::vector<DeferredConfirmation> worker_queue;
  std::vector<DeliveryPause> pauses;
  std::vector<Session> paused_sessions;
  std::atomic<int> reset_count = 0;
  std::unique_ptr<Messenger> server;
  std::deque<TestNode> clients;
  detail::SessionSampler sampler;
  std::vector<SessionStatus> sampled_sessions;
  cluster::DeliveryStallTracker tracker;
  TimePoint now;
};

TEST_F(DeliveryStallTest, ClientsWithoutWorkShareOneEntry) {
  start_server_with_worker_queue();
  for (std::size_t index = 0; index < 3; ++index) {
    send_from_new_client(1);
    wait_for_queue_length(index + 1);
  }
  confirm_request(0);
  confirm_request(2);
  wait_for_handlers();
  const std::vector<SessionStatus> sessions = list_active_sessions();
  ASSERT_EQ(sessions.size(), 2U);
  EXPECT_NE(sessions[0].oldest_work_number, 0U);
  EXPECT_EQ(sessions[1].peer_name, "");
  EXPECT_EQ(sessions[1].messages_delivered, 2U);
}

TEST_F(DeliveryStallTest, BacklogOfOneSessionIsNoStallUntilItsWorkerHangs) {
  start_server_with_worker_queue();
  send_from_new_client(200);
  EXPECT_EQ(advance_time(100, [&](std::size_t second) { confirm_request(second); }), 0s);
  EXPECT_GE(advance_time(kDetectionSeconds), kStallThreshold);
}

TEST_F(DeliveryStallTest, SessionThatWaitsBehindTheBacklogOfAnotherIsNoStall) {
  start_server_with_worker_queue();
  const Session first = send_from_new_client(30);
  wait_for_queue_length(30);
  close_session(first);
  send_from_new_client(30);
  wait_for_queue_length(60);
  EXPECT_EQ(advance_time(60, [&](std::size_t second) { confirm_request(second); }), 0s);
}

TEST_F(DeliveryStallTest, StuckRequestShowsBesideTheTrafficOfAnotherSession) {
  start_server_with_worker_queue();
  send_from_new_client(1);
  wait_for_queue_length(1);
  send_from_new_client(30);
  EXPECT_GE(advance_time(kDetectionSeconds, [&](std::size_t second) { confirm_request(1 + second); }),
            kStallThreshold);
  confirm_request(0);
  EXPECT_EQ(advance_time(1), 0s);
}

TEST_F(DeliveryStallTest, OvertakenRequestShowsBesideAnOlderBacklog) {
  start_server_with_worker_queue();
  send_from_new_client(30);
  wait_for_queue_length(30);
  send_from_new_client(2);
  confirm_request(31);
  EXPECT_GE(advance_time(kDetectionSeconds, [&](std::size_t second) { confirm_request(second); }),
            kStallThreshold);
}

using DeliveryStallProvenLimitTest = DeliveryStallTest;

// Until the backlog ends, a request that is only queued behind it gives the same events.
TEST_F(DeliveryStallProvenLimitTest, StuckRequestBehindABacklogShowsInTime) {
  start_server_with_worker_queue();
  send_from_new_client(31);
  const Duration stall = advance_time(30, [&](std::size_t second) { confirm_request(second); });
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(stall, kStallThreshold), "stall");
  EXPECT_GE(advance_time(kDetectionSeconds), kStallThreshold);
}

TEST_F(DeliveryStallTest, StuckRequestShowsAlthoughDeferralsOftenPauseItsChannel) {
  Duration stall{};
  for (int second = 0; second <= kDetectionSeconds; ++second) {
    const std::array sessions{SessionStatus{.oldest_work_number = second % 3 == 0 ? 1U : 0U}};
    stall = tracker.measure_stall(sessions, now += 1s);
  }
  EXPECT_GE(stall, kStallThreshold);
}

TEST_F(DeliveryStallTest, PauseOfTheProcessIsNoStall) {
  start_server_with_worker_queue();
  send_from_new_client(1);
  wait_for_queue_length(1);
  advance_time(1);
  now += 30s;
  EXPECT_LE(advance_time(1), 2s);
}

TEST_F(DeliveryStallTest, DeliveryThatOnlyADeferredSendHoldsIsNoStall) {
  start_server_with_worker_queue();
  const Session source = send_from_new_client(1);
  wait_for_queue_length(1);
  const Session target = unwrap_result(server->open_session("daemon.3"));  // It has no address.
  while (target.get_status().deferred_messages == 0)
    ASSERT_TRUE(worker_queue[0].send_or_defer(target, make_message(0, 64 * kKiB, 1)));
  confirm_request(0);
  close_session(source);
  EXPECT_EQ(advance_time(kDetectionSeconds), 0s);
}

TEST_F(DeliveryStallTest, DeliveryOfAnEndedSessionDoesNotInheritTheAgeOfAConfirmedOne) {
  start_server_with_worker_queue();
  const Session source = send_from_new_client(2);
  wait_for_queue_length(2);
  close_session(source);
  EXPECT_GE(advance_time(kDetectionSeconds), kStallThreshold);
  confirm_request(0);
  EXPECT_EQ(advance_time(1), 0s);
  EXPECT_GE(advance_time(kDetectionSeconds), kStallThreshold);
  confirm_request(1);
  EXPECT_THAT(server->list_unfinished_sessions(), testing::IsEmpty());
}

TEST_F(DeliveryStallTest, MessageForWhichAPauseWithholdsTheCreditIsAStall) {
  start_server([this](Delivery& delivery) { pauses.push_back(delivery.session.acquire_pause(0)); });
  const Session session = send_from_new_client(1);
  ASSERT_TRUE(session.flush(kTestTimeout));
  EXPECT_EQ(advance_time(kDetectionSeconds), 0s) << "the pause holds back no message yet";
  send_messages(session, 1, 1, server->get_max_message_bytes());
  wait_for_blocked_session();
  EXPECT_GE(advance_time(kDetectionSeconds), kStallThreshold);
}

TEST_F(DeliveryStallTest, ChannelResumesWhenItsLastPauseEnds) {
  start_server([this](Delivery& delivery) {
    if (delivery.sequence.value > 1) return;
    pauses.assign(2, delivery.session.acquire_pause(0));
    pauses.push_back(delivery.session.acquire_pause(0));
    delivery.session.resume_delivery(0);
  });
  const Session session = send_from_new_client(2);
  wait_for_blocked_session();
  while (!pauses.empty()) {
    EXPECT_TRUE(server->list_sessions().at(0).is_paused);
    pauses.pop_back();
  }
  EXPECT_TRUE(session.flush(kTestTimeout));
}

TEST_F(DeliveryStallTest, SenderOfABacklogHasAConfirmationStallOnlyWhileNothingIsConfirmed) {
  start_server_with_worker_queue();
  const Session session = send_from_new_client(2);
  session.request_confirmation();
  const TimePoint last_send_time = Clock::now();  // The stall counts from the first send.
  ASSERT_TRUE(wait_until([&] {
    return session.get_status().confirmation_stall >= 500ms && Clock::now() >= last_send_time + 500ms;
  }));
  confirm_request(0);
  EXPECT_TRUE(wait_until([&] {
    const SessionStatus status = session.get_status();
    return status.confirmation_stall + 500ms <= status.unconfirmed_age;
  }));
}

// The parameter selects acquire_pause, or else pause_delivery with a handle of the session.
class PauseOwnerTest : public DeliveryStallTest, public testing::WithParamInterface<bool> {
 protected:
  // Confirms each message, and pauses each session after `dispatch_count` of them.
  void start_pausing_server(std::uint64_t dispatch_count) {
    start_server([=, this](Delivery& delivery) {
      if (delivery.sequence.value < dispatch_count) return;
      if (GetParam()) return pauses.push_back(delivery.session.acquire_pause(0));
      paused_sessions.emplace_back(delivery.session).pause_delivery(0);
    });
  }

  void drop_pause_owners() {
    const std::lock_guard lock(mutex);
    pauses.clear();
    paused_sessions.clear();
  }
};

TEST_P(PauseOwnerTest, HungWorkerShowsIfThePeerClosesAtOnceAndNeverRetries) {
  start_pausing_server(1);
  close_blocked_session(2);
  EXPECT_GE(advance_time(kDetectionSeconds), kStallThreshold);
  EXPECT_GE(advance_time(60), 60s);
  pauses.clear();
  for (const Session& session : paused_sessions) session.resume_delivery(0);
  EXPECT_EQ(advance_time(1), 0s);
}

TEST_P(PauseOwnerTest, HungWorkerShowsIfRestartingClientsDispatchTwoMessagesBesideAnIdleOne) {
  start_pausing_server(2);
  ASSERT_TRUE(send_from_new_client(1).flush(kTestTimeout));
  for (int index = 0; index < 3; ++index) {
    close_blocked_session(3);
    EXPECT_EQ(advance_time(kDetectionSeconds / 3) >= kStallThreshold, index == 2);
  }
}

TEST_P(PauseOwnerTest, EndedSessionsThatAHealthyDaemonNeverResumesAreNoStall) {
  start_pausing_server(1);
  for (int index = 0; index < 4; ++index) {
    close_blocked_session(2);
    drop_pause_owners();
    EXPECT_EQ(advance_time(5), 0s);
  }
}

TEST_P(PauseOwnerTest, PausesThatAWorkerEndsInOrderAreNoStall) {
  start_pausing_server(1);
  for (int index = 0; index < 3; ++index) close_blocked_session(2);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_LT(advance_time(8), kStallThreshold);
    if (GetParam()) pauses[index] = {};
    if (!GetParam()) paused_sessions[index].resume_delivery(0);
  }
}

INSTANTIATE_TEST_SUITE_P(Owners, PauseOwnerTest, testing::Bool());

using PauseOwnerProvenLimitTest = DeliveryStallTest;

// The application would resume by the peer's name. To the library, it equals one that forgets ended sessions.
TEST_F(PauseOwnerProvenLimitTest, HungWorkerShowsAlthoughNoHandleOfAnEndedSessionExists) {
  start_server([](Delivery& delivery) { delivery.session.pause_delivery(0); });
  Duration stall{};
  for (int index = 0; index < 4; ++index) {
    close_blocked_session(2);
    stall = std::max(stall, advance_time(5));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(stall, kStallThreshold), "kStallThreshold");
}

}  // namespace
}  // namespace seqlink::test
