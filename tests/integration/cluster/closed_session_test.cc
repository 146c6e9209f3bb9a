// Sessions that the application closes before any of their timeouts.
#include <gtest/gtest-spi.h>

#include <thread>

#include "integration/cluster/member_fixture.h"

namespace seqlink::test {
namespace {

using ClosedSessionTest = ClusterMemberTest;
using ClosedSessionKnownIssueTest = ClusterMemberTest;

// The daemons share a host, so no neighbor probes their addresses.
TEST_F(ClosedSessionTest, OneUnconfirmedMessageShowsABadPathAndNoGoodOne) {
  start_cluster({.monitor_count = 1, .daemon_count = 3, .daemons_per_host = 3});
  for (std::size_t index = 0; index < 3; ++index) {
    ClusterConfig config = load_config(index);
    config.messenger.listen_address = {"127.0.0.1", 0};
    if (index == 2) config.advertised_ip = "127.0.0.2";
    start_member(std::move(config));
  }
  for (std::size_t index = 0; index < 3; ++index)
    wait_until("the map", [&] { return observers[0]->member->find_daemon(make_name(index)).has_value(); });
  for (std::size_t index = 1; index < 3; ++index) {
    const Session session = unwrap_result(get_messenger(0).open_session(make_name(index)));
    ASSERT_TRUE(session.send({.payload = Payload::adopt_string(std::string(50'000, 'x'))}));
    session.close();
  }
  wait_until_state(0, "stalled");
  EXPECT_EQ(get_daemon(0).stalled_peers, std::vector<std::string>{"daemon.2"});
  EXPECT_EQ(get_display_state(get_daemon(1)), "up");
}

TEST_F(ClosedSessionTest, WorkerThatNeverConfirmsShowsAlthoughEachFlushTimesOutEarly) {
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  start_member(load_config(0));
  std::vector<DeferredConfirmation> confirmations;
  std::atomic<int> delivery_count = 0;
  const auto hold_message = [&](Delivery& delivery) {
    confirmations.push_back(delivery.defer_confirmation());
    ++delivery_count;
  };
  ClusterConfig config = load_config(1);
  config.messenger.dispatch_threads = 1;
  config.stall_threshold = std::chrono::hours(1);
  const auto receiver = unwrap_result(ClusterMember::create(config, {.on_message = hold_message}, {}));
  wait_until("the map", [&] { return observers[0]->member->find_daemon("daemon.1").has_value(); });
  wait_until("a stall", [&] {
    const int reset_count = observers[0]->reset_count;
    const int previous_count = delivery_count;
    const Session session = unwrap_result(get_messenger(0).open_session("daemon.1"));
    EXPECT_TRUE(session.send({.payload = Payload::copy_from("hello")}));
    wait_until("the delivery", [&] { return delivery_count > previous_count || session.is_reset(); });
    EXPECT_FALSE(session.flush(std::chrono::milliseconds(150)));
    session.close();
    wait_until("the notice", [&] { return observers[0]->reset_count > reset_count; });
    std::this_thread::sleep_for(std::chrono::milliseconds(2500));
    return get_daemon(1).is_stalled;
  });
}

// The sender requests no confirmation, so only the receiver can report the stall.
TEST_F(ClosedSessionTest, DeliveryOfAClosedSessionStallsItsReceiverUntilItIsConfirmed) {
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  start_member(load_config(0));
  DeferredConfirmation confirmation;
  std::atomic<bool> is_delivered = false;
  const auto hold_message = [&](Delivery& delivery) {
    confirmation = delivery.defer_confirmation();
    is_delivered = true;
  };
  ClusterConfig config = load_config(1);
  config.stall_threshold = std::chrono::seconds(3);
  const auto receiver = unwrap_result(ClusterMember::create(config, {.on_message = hold_message}, {}));
  wait_until("the map", [&] { return observers[0]->member->find_daemon("daemon.1").has_value(); });
  const Session session = unwrap_result(get_messenger(0).open_session("daemon.1"));
  ASSERT_TRUE(session.send({.payload = Payload::copy_from("hello")}));
  wait_until("the delivery", [&] { return is_delivered.load(); });
  session.close();
  wait_until_state(1, "stalled");
  EXPECT_EQ(get_display_state(get_daemon(0)), "up");
  confirmation.confirm();
  wait_until_state(1, "up");
}

// Each delivery is confirmed, and each close discards the message behind the pause.
TEST_F(ClosedSessionTest, PausedChannelStallsItsReceiverAlthoughEachSessionIsClosed) {
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  start_member(load_config(0));
  std::mutex mutex;
  bool is_worker_hung = true;
  std::vector<Session> paused_sessions;
  const auto handle_message = [&](Delivery& delivery) {
    const std::lock_guard lock(mutex);
    if (is_worker_hung) paused_sessions.emplace_back(delivery.session).pause_delivery(0);
  };
  ClusterConfig config = load_config(1);
  config.stall_threshold = std::chrono::seconds(3);
  const auto receiver = unwrap_result(ClusterMember::create(config, {.on_message = handle_message}, {}));
  wait_until("the map", [&] { return observers[0]->member->find_daemon("daemon.1").has_value(); });
  const auto send_until_state = [&](const std::string& state) {
    wait_until("daemon.1 to be " + state, [&] {
      const Session session = unwrap_result(get_messenger(0).open_session("daemon.1"));
      for (int index = 0; index < 2; ++index) std::ignore = session.send({});
      if (!session.flush(std::chrono::milliseconds(500))) session.close();
      return get_display_state(get_daemon(1)) == state;
    });
  };
  send_until_state("stalled");
  {
    const std::lock_guard lock(mutex);
    is_worker_hung = false;
    for (const Session& session : paused_sessions) session.resume_delivery(0);
  }
  send_until_state("up");
}

// The same, but the program keeps no handle, and would resume the channel by the peer's name.
TEST_F(ClosedSessionKnownIssueTest, PausedChannelStallsItsReceiverAlthoughNoHandleIsKept) {
  constexpr Duration kStallThreshold = std::chrono::seconds(3);
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  start_member(load_config(0));
  std::atomic<int> pause_count = 0;
  const auto pause_channel = [&](Delivery& delivery) {
    delivery.session.pause_delivery(0);
    ++pause_count;
  };
  ClusterConfig config = load_config(1);
  config.stall_threshold = kStallThreshold;
  const auto receiver = unwrap_result(ClusterMember::create(config, {.on_message = pause_channel}, {}));
  wait_until("the map", [&] { return observers[0]->member->find_daemon("daemon.1").has_value(); });
  const auto send_and_close = [&] {
    const Session session = unwrap_result(get_messenger(0).open_session("daemon.1"));
    for (int index = 0; index < 2; ++index) std::ignore = session.send({});
    if (!session.flush(std::chrono::milliseconds(500))) session.close();
  };
  wait_until("the first pause", [&] {
    send_and_close();
    return pause_count > 0;
  });
  const TimePoint end_time = Clock::now() + 3 * kStallThreshold;
  while (Clock::now() < end_time) send_and_close();
  wait_until("a pause of a later session", [&] {
    send_and_close();
    return pause_count > 1;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_display_state(get_daemon(1)), "stalled"), "stalled");
}

}  // namespace
}  // namespace seqlink::test
