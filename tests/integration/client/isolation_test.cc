// Clients that are stuck, large or too many must not stop the monitors or each other.
#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <thread>

#include "client/protocol.h"
#include "support/cluster/test_cluster.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;

using IsolationTest = ClusterTest;

TEST_F(IsolationTest, StuckReadersOfLargeValuesDoNotStopOthers) {
  start_cluster();
  const std::string value(kMaxValueBytes, 'v');
  unwrap_result(get_client().put_value("large", value));
  const std::string leader = wait_for_leader();
  MessengerConfig config =
      unwrap_result(load_process_config(get_layout().get_config_path("admin.0"))).messenger;
  client::proto::Request request;
  request.mutable_get()->set_key("large");
  // The readers confirm no response. Together they ask for 1.5 GiB, more than a send queue holds.
  std::vector<std::unique_ptr<Messenger>> readers;
  for (int index = 0; index < 6; ++index) {
    readers.push_back(unwrap_result(Messenger::create(config, {.on_message = [](Delivery&) {}})));
    const Session session = unwrap_result(readers.back()->open_session(leader));
    session.pause_delivery(client::kReadChannel);
    for (int count = 0; count < 16; ++count)
      ASSERT_TRUE(session.send(client::encode_message(client::MessageType::request, request)));
    ASSERT_TRUE(session.flush(kTimeout));
  }
  EXPECT_TRUE(unwrap_result(get_client().put_value("large", value)).is_applied);
  EXPECT_TRUE(unwrap_result(get_client().get_value("large")).entry->value == value);
}

TEST_F(IsolationTest, ClientStillReachesTheLeaderAfterConcurrentLargeWrites) {
  start_cluster();
  {
    std::array<std::jthread, 8> writers;
    for (std::jthread& writer : writers) {
      writer = std::jthread(
          [&] { EXPECT_TRUE(get_client().put_value("large", std::string(kMaxValueBytes, 'v'))); });
    }
  }
  EXPECT_TRUE(unwrap_result(get_client().put_value("small", "1")).is_applied);
}

TEST_F(IsolationTest, ClientEndsWhileAReleaseCallbackOfTheProcessIsBlocked) {
  start_cluster({.monitor_count = 1});
  auto client = create_client("client.0");
  std::promise<void> unblock_callback;
  std::ignore = Payload::wrap_buffer({}, [future = unblock_callback.get_future().share()] { future.wait(); });
  const std::future<void> destruction = std::async(std::launch::async, [&] { client.reset(); });
  EXPECT_EQ(destruction.wait_for(kTimeout), std::future_status::ready);
  unblock_callback.set_value();
}

TEST_F(IsolationTest, SmallestQueueLimitsCarryTheLargestKeyAndValue) {
  const std::string limit_mib = std::to_string(client::kMinQueueLimitBytes >> 20);
  start_cluster({.monitor_toml = "[messenger]\nsend_queue_limit_mib = " + limit_mib +
                                 "\ninbox_limit_mib = " + limit_mib + "\n"});
  ProcessConfig config = unwrap_result(load_process_config(get_layout().get_config_path("admin.0")));
  config.messenger.send_queue_limit_bytes = config.messenger.inbox_limit_bytes = client::kMinQueueLimitBytes;
  const auto client = unwrap_result(MonitorClient::create(config, {kTimeout}));
  const std::string key(kMaxKeyBytes, 'k');
  const std::string value(kMaxValueBytes, 'v');
  EXPECT_TRUE(unwrap_result(client->put_value(key, value)).is_applied);
  EXPECT_TRUE(unwrap_result(client->get_value(key)).entry.value().value == value);
}

TEST_F(IsolationTest, RunningClientReachesAMonitorThatRestartsWithALowerIncarnation) {
  start_cluster({.monitor_count = 1});
  const std::filesystem::path path =
      unwrap_result(load_process_config(get_layout().get_config_path("monitor.0"))).messenger.data_directory /
      "incarnation";
  const auto future_time = std::chrono::system_clock::now().time_since_epoch() + 1h;
  stop_process("monitor.0");
  std::ofstream(path) << "seqlink-incarnation 1 " << future_time / 1us << '\n';
  start_process("monitor.0");
  const auto client = create_client("admin.0");
  unwrap_result(client->put_value("key", "before"));
  kill_process("monitor.0");
  std::filesystem::remove(path);
  start_process("monitor.0");
  EXPECT_TRUE(unwrap_result(client->put_value("key", "after")).is_applied);
}

TEST_F(IsolationTest, ClientsPastTheDescriptorLimitAreRefusedAndAdministratorsAreNot) {
  create_cluster({.monitor_count = 1});
  constexpr int kDescriptorLimit = 160;
  get_process("monitor.0") = unwrap_result(
      deploy::ChildProcess::start_program({"prlimit", "--nofile=" + std::to_string(kDescriptorLimit),
                                           deploy::get_sibling_program_path("seqlink-monitor"), "run",
                                           "--config", get_layout().get_config_path("monitor.0")},
                                          get_layout().get_log_path("monitor.0")));
  const auto first_client = create_client("client.0");
  unwrap_result(first_client->put_value("client.0/key", "before"));
  std::array<std::unique_ptr<MonitorClient>, kDescriptorLimit> idle_clients;
  for (auto& client : idle_clients) client = create_client("client.0");
  wait_until("a further client is refused",
             [&] { return !create_client("client.0", {1s})->get_value("client.0/key"); });
  EXPECT_TRUE(unwrap_result(first_client->put_value("client.0/key", "after")).is_applied);
  EXPECT_TRUE(unwrap_result(create_client("admin.0")->put_value("key", "value")).is_applied);
  idle_clients = {};
  EXPECT_TRUE(unwrap_result(create_client("client.0")->get_value("client.0/key")).entry);
  stop_process("monitor.0");
}

}  // namespace
}  // namespace seqlink::test
