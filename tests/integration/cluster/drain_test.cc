// The drain of ClusterMember::shutdown, against real monitors.
#include <mutex>
#include <thread>

#include "integration/cluster/member_fixture.h"
#include "seqlink/application_loop.h"
#include "seqlink/cluster_client.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;

// The outcomes of calls. Safe from any thread.
struct CallCounts {
  void record_result(const CallResult& result) {
    ++(result ? replied : result.is_rejected() ? rejected : result.is_never_sent() ? never_sent : unknown);
    --pending;
  }

  std::atomic<int> pending = 0;
  std::atomic<int> replied = 0;
  std::atomic<int> rejected = 0;
  std::atomic<int> never_sent = 0;
  std::atomic<int> unknown = 0;
};

// daemon.0 shuts down. Its drain_timeout is so long that a test which reaches it fails.
class DrainTest : public ClusterMemberTest {
 protected:
  DrainTest() { start_cluster({.daemon_count = 2}); }
  ~DrainTest() override {
    client.reset();
    daemon.reset();
    peer.reset();
  }

  std::unique_ptr<ClusterMember> start_daemon(std::size_t index, std::function<void(Delivery&)> on_message,
                                              const std::function<void(ClusterConfig&)>& configure = {}) {
    ClusterConfig config = load_config(index);
    config.drain_timeout = index == 0 ? Duration(10min) : Duration(2s);
    if (configure) configure(config);
    auto member = unwrap_result(ClusterMember::create(config, {.on_message = std::move(on_message)}));
    unwrap_result(member->wait_until_joined(kTimeout));
    return member;
  }

  // Returns its session with daemon.0.
  Session start_client(MapChangeHandler on_map_change = {}) {
    std::ignore = create_client("client.0");  // Issues the certificate.
    const ProcessConfig config = unwrap_result(load_process_config(get_layout().get_config_path("client.0")));
    client = unwrap_result(ClusterClient::create(config, {}, std::move(on_map_change)));
    return unwrap_result(client->get_messenger().open_session("daemon.0"));
  }

  void start_call(const Session& session, const Message& request = {}) {
    ++counts.pending;
    ASSERT_TRUE(
        session.call(request, kTimeout, [this](CallResult& result) { counts.record_result(result); }));
  }

  // An on_message. The test answers the call.
  void hold_call(Delivery& delivery) {
    const std::lock_guard lock(mutex);
    held_calls.push_back(delivery.defer_confirmation());
  }

  DeferredConfirmation take_held_call() {
    DeferredConfirmation call;
    wait_until("a call", [&] {
      const std::lock_guard lock(mutex);
      if (held_calls.empty()) return false;
      call = held_calls.back();
      held_calls.pop_back();
      return true;
    });
    return call;
  }

  static void answer_call(const DeferredConfirmation& call) {
    EXPECT_TRUE(call.reply({.channel = 2}));
    call.confirm();
  }

  // Returns once the mark-down is committed, and an undrained shutdown would have followed.
  std::future<void> start_shutdown() {
    auto result = std::async(std::launch::async, [this] { daemon->shutdown(); });
    wait_until_state(0, "down");
    EXPECT_EQ(result.wait_for(200ms), std::future_status::timeout);
    return result;
  }

  void expect_replies(int reply_count) {
    wait_until("the end of the calls", [&] { return counts.pending == 0; });
    EXPECT_EQ(counts.replied, reply_count);
    EXPECT_EQ(counts.rejected + counts.never_sent + counts.unknown, 0);
  }

  const std::function<void(Delivery&)> hold_calls = [this](Delivery& delivery) { hold_call(delivery); };
  CallCounts counts;
  std::mutex mutex;
  std::vector<DeferredConfirmation> held_calls;
  std::unique_ptr<ClusterMember> daemon;
  std::unique_ptr<ClusterMember> peer;
  std::unique_ptr<ClusterClient> client;
};

TEST_F(DrainTest, FinishesACallInProgressBeforeItFencesTheClient) {
  daemon = start_daemon(0, hold_calls);
  start_call(start_client());
  const DeferredConfirmation call = take_held_call();
  std::future<void> shutdown = start_shutdown();
  EXPECT_FALSE(call.is_fenced());
  answer_call(call);
  shutdown.get();
  EXPECT_TRUE(call.is_fenced());
  expect_replies(1);
}

TEST_F(DrainTest, WaitsForItsOwnCallAlthoughThePeerHasConfirmedIt) {
  daemon = start_daemon(0, {});
  peer = start_daemon(1, hold_calls);
  start_call(unwrap_result(daemon->get_messenger().open_session("daemon.1")));
  const DeferredConfirmation call = take_held_call();
  call.confirm();
  std::future<void> shutdown = start_shutdown();
  answer_call(call);
  shutdown.get();
  expect_replies(1);
}

TEST_F(DrainTest, ServesAPeerUntilItsMapHandlerHasSeenTheShutdown) {
  daemon = start_daemon(0, [](Delivery& delivery) { EXPECT_TRUE(delivery.reply({.channel = 1})); });
  std::promise<void> may_return;
  const Session session = start_client([future = may_return.get_future().share()](const DaemonList& changes) {
    if (!changes.daemons.empty() && changes.daemons[0].state == DaemonState::down) future.wait();
  });
  start_call(session);
  expect_replies(1);
  std::future<void> shutdown = start_shutdown();
  start_call(session);
  may_return.set_value();
  shutdown.get();
  expect_replies(2);
}

TEST_F(DrainTest, ServesTheCallsThatWaitForCredit) {
  constexpr int kCallCount = 40;
  daemon = start_daemon(0, hold_calls, [](ClusterConfig& config) {
    config.messenger.max_message_bytes = std::size_t{1} << 20;
    config.messenger.inbox_limit_bytes = std::size_t{16} << 20;
  });
  const Session session = start_client();
  const Message request{.payload = Payload::adopt_string(std::string(std::size_t{256} << 10, 'w'))};
  for (int count = 0; count < kCallCount; ++count) start_call(session, request);
  const DeferredConfirmation first_call = take_held_call();
  std::future<void> shutdown = start_shutdown();
  ASSERT_GT(session.get_status().unwritten_messages, 0);
  answer_call(first_call);
  for (int count = 1; count < kCallCount; ++count) answer_call(take_held_call());
  shutdown.get();
  expect_replies(kCallCount);
}

TEST_F(DrainTest, EndsAtItsTimeoutAndRejectsCallsBeforeThat) {
  daemon = start_daemon(0, hold_calls, [](ClusterConfig& config) { config.drain_timeout = 12s; });
  const Session session = start_client();
  start_call(session);
  const DeferredConfirmation unanswered_call = take_held_call();
  std::future<void> shutdown = start_shutdown();
  while (counts.rejected == 0 && shutdown.wait_for(50ms) == std::future_status::timeout) start_call(session);
  shutdown.get();
  EXPECT_GT(counts.rejected, 0);
  wait_until("the end of the calls", [&] { return counts.pending == 0; });
  EXPECT_GT(counts.unknown, 0);
}

TEST_F(DrainTest, RunsTheApplicationLoopsThatNoOtherThreadHasAttached) {
  const auto answer_later = [](Delivery& delivery) {
    delivery.session.get_messenger().schedule_task(
        Clock::now() + 20ms, [call = delivery.defer_confirmation()] { answer_call(call); });
  };
  daemon = start_daemon(0, answer_later, [](ClusterConfig& config) {
    config.messenger.application_loops = true;
    config.messenger.dispatch_threads = 2;
    config.messenger.choose_shard = [](std::string_view) { return 1; };
  });
  // The task needs the loop that this thread has attached, and the session the other one.
  const auto first_loop = unwrap_result(ApplicationLoop::attach_thread(daemon->get_messenger(), 0));
  auto second_loop = unwrap_result(ApplicationLoop::attach_thread(daemon->get_messenger(), 1));
  const Session session = start_client();
  wait_until("the connection", [&] {
    EXPECT_TRUE(second_loop->process_events());
    return session.get_status().connection.connection_count > 0 &&
           daemon->get_messenger().get_metrics().connected_session_count > 0;
  });
  second_loop.reset();
  start_call(session);
  daemon->shutdown();
  expect_replies(1);
}

TEST_F(DrainTest, IsSkippedInAHandler) {
  std::promise<void> has_returned;
  std::atomic<ClusterMember*> member = nullptr;
  daemon = start_daemon(0, [&](Delivery&) {
    member.load()->shutdown();
    has_returned.set_value();
  });
  member = daemon.get();
  start_call(start_client());
  EXPECT_EQ(has_returned.get_future().wait_for(kTimeout), std::future_status::ready);
  daemon.reset();
  EXPECT_EQ(get_daemon(0).cause, StateCause::shutdown);
}

// Bug 965.
TEST_F(DrainTest, HeldDaemonAnnouncesItsShutdown) {
  daemon = start_daemon(0, {});
  ASSERT_EQ(run_seqlink({"daemon", "hold", "daemon.0"}).exit_status, 0);
  wait_until("the hold", [&] { return daemon->get_state() == MemberState::down; });
  daemon->shutdown();
  EXPECT_EQ(get_daemon(0).cause, StateCause::shutdown);
}

}  // namespace
}  // namespace seqlink::test
