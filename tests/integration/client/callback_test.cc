// A MonitorClient among the application's callbacks, batches, forks and shutdowns.
#include <future>
#include <thread>

#include "seqlink/cluster_client.h"
#include "seqlink/send_batch.h"
#include "support/cluster/command_test.h"
#include "support/messenger/forked_child.h"
#include "support/messenger/test_node.h"

namespace seqlink::test {
namespace {

class ClientCallbackTest : public CommandTest {
 protected:
  ClientCallbackTest() { start_cluster({.monitor_count = 1}); }

  ProcessConfig load_admin_config() {
    return unwrap_result(load_process_config(get_layout().get_config_path("admin.0")));
  }

  // A deadlock would otherwise also block the test's destructors.
  template <typename T>
  static T get_or_abort(std::future<T> result) {
    if (result.wait_for(kTimeout) != std::future_status::ready) std::abort();
    return result.get();
  }
};

TEST_F(ClientCallbackTest, BlockingCallFailsInATaskAndInATimersLossCallback) {
  const auto client = create_client("admin.0");
  std::promise<std::optional<ErrorCode>> task_result;
  client->post_task([&] { task_result.set_value(get_error_code(client->get_value("key"))); });
  EXPECT_EQ(get_or_abort(task_result.get_future()), ErrorCode::called_in_handler);

  std::promise<std::optional<ErrorCode>> loss_result;
  const Lock lock = unwrap_result(client->acquire_lock("lock", "", {.ttl = 2s}));
  lock.wait_until_lost_async([&](bool) { loss_result.set_value(get_error_code(lock.release())); });
  pause_process("monitor.0");
  EXPECT_EQ(get_or_abort(loss_result.get_future()), ErrorCode::called_in_handler);
  resume_process("monitor.0");
  unwrap_result(client->get_value("key"));
}

TEST_F(ClientCallbackTest, CallInACallbackIsRefusedInsteadOfPausingTheMonitorsSession) {
  const TestEnvironment environment;
  MessengerConfig config = environment.make_config("caller");
  config.send_queue_limit_bytes = 16 << 20;
  const TestNode caller(config);
  const Session session = caller.open_session("absent");
  const auto client = create_client("admin.0");
  std::promise<bool> is_refused;
  client->put_value_async("key", "", [&](const Result<WriteResult>&) {
    const Message request = make_message(0, 256 << 10, /*channel=*/2);
    bool is_accepted = true;
    for (int count = 0; count < 200 && is_accepted; ++count)
      is_accepted = session.call(request, 600s, [](CallResult&) {}).has_value();
    is_refused.set_value(!is_accepted);
  });
  ASSERT_TRUE(get_or_abort(is_refused.get_future()));
  unwrap_result(client->put_value("key", ""));
}

TEST_F(ClientCallbackTest, BlockingCallWritesTheThreadsSendBatch) {
  const TestEnvironment environment;
  const auto make_config = [&](const std::string& name) {
    MessengerConfig config = environment.make_config(name);
    config.connection_timeout = 1h;  // A keepalive would take the message along.
    return config;
  };
  const TestNode sender(make_config("sender"));
  const TestNode receiver(make_config("receiver"));
  const Session session = sender.connect_to(receiver);
  ASSERT_TRUE(session.send(make_message(0)));
  ASSERT_TRUE(session.flush(kTimeout));
  std::this_thread::sleep_for(300ms);  // And so would a delayed acknowledgment.
  const SendBatch batch;
  ASSERT_TRUE(session.send(make_message(1)));
  unwrap_result(get_client().get_value("key"));
  EXPECT_TRUE(receiver.wait_for_deliveries(2));
}

TEST_F(ClientCallbackTest, ForkedChildDestroysALockAndAWatchForWhichItsParentWaits) {
  std::optional<Lock> lock = unwrap_result(get_client().acquire_lock("lock", "", {.ttl = 600s}));
  std::optional<Watch> watch = unwrap_result(get_client().watch_prefix("lock"));
  const std::jthread lock_waiter([&] { std::ignore = lock->wait_until_lost(kTimeout); });
  const std::jthread watch_waiter([&] { std::ignore = watch->wait_for_change(kTimeout); });
  std::this_thread::sleep_for(100ms);
  run_in_forked_child([&] {
    lock.reset();
    watch.reset();
  });
  EXPECT_TRUE(lock->is_held());
  unwrap_result(lock->release());
}

TEST_F(ClientCallbackTest, ForkedChildCountsEveryClientAsBlocklisted) {
  const auto client = unwrap_result(ClusterClient::create(load_admin_config()));
  const ClientId fenced_id = "client.0@0123456789abcdef";
  unwrap_result(
      client->wait_for_map_epoch(unwrap_result(get_client().blocklist_client(fenced_id)), kTimeout));
  run_in_forked_child([&] { EXPECT_TRUE(client->is_blocklisted(fenced_id)); });
}

TEST_F(ClientCallbackTest, ShutdownFailsTheStoreCallOfARunningHandler) {
  const auto client = unwrap_result(ClusterClient::create(load_admin_config(), {}, {}, {kTimeout}));
  std::promise<void> has_started;
  std::promise<std::optional<ErrorCode>> result;
  pause_process("monitor.0");
  client->get_messenger().post_task([&] {
    has_started.set_value();
    result.set_value(get_error_code(client->get_monitor_client().get_value("key")));
  });
  get_or_abort(has_started.get_future());
  get_or_abort(std::async(std::launch::async, [&] { client->shutdown(); }));
  EXPECT_EQ(get_or_abort(result.get_future()), ErrorCode::shutting_down);
}

TEST_F(ClientCallbackTest, StatusesWaitWithoutALimitAndFailAfterTheShutdown) {
  const auto client = unwrap_result(ClusterClient::create(load_admin_config()));
  MonitorClient& store = client->get_monitor_client();
  pause_process("monitor.0");
  auto statuses = std::async(std::launch::async, [&] { return store.get_monitor_statuses(Duration::max()); });
  EXPECT_EQ(statuses.wait_for(200ms), std::future_status::timeout);
  client->shutdown();
  EXPECT_EQ(get_error_code(statuses.get()), ErrorCode::shutting_down);
}

TEST_F(ClientCallbackTest, MessageLimitOfAClusterClientAppliesToItsStoreAndNotToItsMap) {
  ProcessConfig config = load_admin_config();
  config.messenger.max_message_bytes = 16 << 10;
  const std::string value(32 << 10, 'v');
  unwrap_result(get_client().put_value("key", value));
  const MapEpoch epoch = unwrap_result(get_client().set_map_value("key", value)).epoch;
  const auto client = unwrap_result(ClusterClient::create(config, {}, {}, {kTimeout}));
  MonitorClient& store = client->get_monitor_client();
  EXPECT_EQ(get_error_code(store.put_value("key", value)), ErrorCode::invalid_argument);
  EXPECT_EQ(get_error_code(store.get_value("key")), ErrorCode::invalid_argument);
  unwrap_result(client->wait_for_map_epoch(epoch, kTimeout));
}

TEST_F(ClientCallbackTest, ClusterClientWithoutPayloadsOnTheChannelOfTheDirectoryGetsTheMap) {
  ProcessConfig config = load_admin_config();
  config.messenger.channel_max_message_bytes = {std::size_t{64} << 20, 0};
  const MapEpoch epoch = unwrap_result(get_client().set_map_value("key", "value")).epoch;
  const auto client = unwrap_result(ClusterClient::create(config, {}, {}, {kTimeout}));
  unwrap_result(client->wait_for_map_epoch(epoch, kTimeout));
  unwrap_result(client->get_monitor_client().put_value("key", "value"));
}

}  // namespace
}  // namespace seqlink::test
