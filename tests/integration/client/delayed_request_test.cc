// Every request with an effect applies once, although a copy of it can arrive at any later time.
#include <condition_variable>
#include <future>
#include <thread>

#include "client/monitor_admin.h"
#include "client/protocol.h"
#include "integration/client/monitor_proxy.h"
#include "seqlink/daemon_admin.h"
#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;
using client::MessageType;

// Stands between one client and monitor.0, under that monitor's name, and keeps a copy of each request.
class RecordingProxy {
 public:
  RecordingProxy(const deploy::ClusterLayout& layout, const std::filesystem::path& data_directory) {
    MessengerConfig upstream_config =
        unwrap_result(load_process_config(layout.get_config_path("admin.0"))).messenger;
    upstream_config.is_client = true;
    upstream_config.data_directory.clear();
    upstream_ = unwrap_result(Messenger::create(
        upstream_config, {.on_message = [this](Delivery& delivery) { handle_response(delivery.message); }}));
    monitor_ = unwrap_result(upstream_->open_session("monitor.0"));
    const ProcessConfig monitor = unwrap_result(load_process_config(layout.get_config_path("monitor.0")));
    listener_ = unwrap_result(
        Messenger::create({.name = "monitor.0",
                           .credentials = monitor.messenger.credentials,
                           .data_directory = data_directory,
                           .listen_address = {"127.0.0.1", 0}},
                          {.on_message = [this](Delivery& delivery) { handle_request(delivery); }}));
  }
  ~RecordingProxy() {
    listener_->shutdown();
    upstream_->shutdown();
  }

  [[nodiscard]] Address get_address() const { return listener_->get_listen_address(); }

  // While this is set, writes of keys and requests with a prepared_epoch are only recorded.
  void set_delays_prepared_requests(bool is_delaying) { is_delaying_ = is_delaying; }

  [[nodiscard]] std::vector<Message> take_requests() {
    const std::lock_guard lock(mutex_);
    return std::exchange(requests_, {});
  }

  // Returns once the monitor has answered each of them.
  void replay_requests(const std::vector<Message>& requests) {
    ASSERT_FALSE(requests.empty());
    std::unique_lock lock(mutex_);
    for (const Message& request : requests) {
      const std::size_t response_count = response_count_;
      ASSERT_TRUE(monitor_.send(request));
      ASSERT_TRUE(has_response_.wait_for(lock, ClusterTest::kTimeout,
                                         [&] { return response_count_ > response_count; }));
    }
  }

 private:
  void handle_request(const Delivery& delivery) {
    client::proto::Request request;
    ASSERT_TRUE(client::decode_message(delivery.message, MessageType::request, request));
    const std::lock_guard lock(mutex_);
    client_ = delivery.session;
    if (client::has_side_effect(request)) requests_.push_back(delivery.message);
    if (is_delaying_ && (request.has_write() || request.admin().has_prepared_epoch())) return;
    EXPECT_TRUE(monitor_.send(delivery.message));
  }

  // A directory would give the client the monitor's own address.
  void handle_response(const Message& message) {
    client::proto::Response response;
    if (!client::decode_message(message, MessageType::response, response)) return;
    const std::lock_guard lock(mutex_);
    if (response.request_number() != 0) ++response_count_;
    has_response_.notify_all();
    std::ignore = client_.send(message);
  }

  std::mutex mutex_;
  std::condition_variable has_response_;
  std::vector<Message> requests_;
  std::size_t response_count_ = 0;
  std::atomic<bool> is_delaying_ = false;
  Session client_;
  Session monitor_;
  std::unique_ptr<Messenger> upstream_;
  std::unique_ptr<Messenger> listener_;
};

class DelayedRequestTest : public CommandTest {
 protected:
  void start_proxy(std::size_t daemon_count, Duration request_timeout = kTimeout) {
    start_cluster({.monitor_count = 1, .daemon_count = daemon_count});
    if (daemon_count > 0) start_load_daemons();
    proxy = std::make_unique<RecordingProxy>(get_layout(), get_temporary_directory() / "proxy");
    ProcessConfig config = unwrap_result(load_process_config(get_layout().get_config_path("admin.0")));
    config.path.clear();  // No saved directory, and no reload.
    config.messenger.peer_addresses = {{"monitor.0", proxy->get_address()}};
    client = unwrap_result(MonitorClient::create(config, {.request_timeout = request_timeout}));
  }

  DaemonList list_daemons() { return unwrap_result(get_client().list_daemons()); }

  void expect_no_effect_of_copies() {
    const std::vector<Message> requests = proxy->take_requests();
    const MapEpoch epoch = list_daemons().epoch;
    proxy->replay_requests(requests);
    EXPECT_EQ(list_daemons().epoch, epoch);
  }

  // Returns the copies of a put and of a change of a map value that have timed out.
  std::vector<Message> abandon_writes() {
    start_proxy(0, 5s);
    wait_until("transactions are enabled",
               [this] { return get_monitor_status("monitor.0").feature_version > 1; });
    proxy->set_delays_prepared_requests(true);
    auto put = std::async(std::launch::async, [this] { return client->put_value("key", "late"); });
    EXPECT_EQ(client->set_map_value("key", "late").error().code, ErrorCode::outcome_unknown);
    EXPECT_EQ(put.get().error().code, ErrorCode::outcome_unknown);
    proxy->set_delays_prepared_requests(false);
    return proxy->take_requests();
  }

  static void expect_no_value(MonitorClient& reader) {
    EXPECT_FALSE(unwrap_result(reader.get_value("key")).entry);
    EXPECT_FALSE(unwrap_result(reader.get_map_value("key")));
  }

  std::unique_ptr<RecordingProxy> proxy;
  std::unique_ptr<MonitorClient> client;
};

TEST_F(DelayedRequestTest, CopyDoesNotRevertALaterChangeOfTheSettings) {
  start_proxy(0);
  DaemonAdmin admin(*client);
  unwrap_result(admin.end_maintenance());  // It changes nothing.
  unwrap_result(admin.set_timers({{"retirement_timeout_s", 30s}}));
  unwrap_result(DaemonAdmin(get_client()).start_maintenance());
  const ClusterSettings expected =
      unwrap_result(DaemonAdmin(get_client()).set_timers({{"retirement_timeout_s", 600s}}));
  expect_no_effect_of_copies();
  EXPECT_EQ(list_daemons().settings, expected);
}

TEST_F(DelayedRequestTest, CopyDoesNotChangeAReleasedOrRestartedDaemon) {
  start_proxy(1);
  const auto wait_for_up_state = [&] {
    wait_until("daemon.0 is up", [&] { return list_daemons().daemons.at(0).state == DaemonState::up; });
  };
  unwrap_result(client->mark_daemons_down({"daemon.0"}));
  wait_for_up_state();
  unwrap_result(DaemonAdmin(*client).hold_daemons({"daemon.0"}));
  unwrap_result(DaemonAdmin(get_client()).release_daemons({"daemon.0"}));
  unwrap_result(client->retire_daemons({"daemon.0"}));
  kill_process("daemon.0");
  start_process("daemon.0");
  wait_for_up_state();
  proxy->replay_requests(proxy->take_requests());
  const DaemonInfo daemon = list_daemons().daemons.at(0);
  EXPECT_EQ(daemon.state, DaemonState::up);
  EXPECT_FALSE(daemon.is_held);
}

TEST_F(DelayedRequestTest, RequestThatTimedOutDoesNotApplyAfterALaterOneOfItsClient) {
  start_proxy(0, 5s);
  DaemonAdmin admin(*client);
  proxy->set_delays_prepared_requests(true);
  const Result<ClusterSettings> started = admin.start_maintenance();
  ASSERT_FALSE(started);
  EXPECT_EQ(started.error().code, ErrorCode::outcome_unknown);
  proxy->set_delays_prepared_requests(false);
  unwrap_result(admin.end_maintenance());
  expect_no_effect_of_copies();
  EXPECT_FALSE(list_daemons().settings.is_in_maintenance);
}

TEST_F(DelayedRequestTest, WriteThatArrivesAfterItsTimeoutHasNoEffect) {
  const std::vector<Message> copies = abandon_writes();
  proxy->replay_requests(copies);
  expect_no_value(get_client());
}

// Without their deadlines, the copies stand for writes that the leader has accepted in time.
TEST_F(DelayedRequestTest, WriteThatTimedOutDoesNotApplyAfterAReadOfItsClient) {
  std::vector<Message> copies = abandon_writes();
  for (Message& copy : copies) {
    client::proto::Request request;
    ASSERT_TRUE(client::decode_message(copy, MessageType::request, request));
    request.clear_deadline();
    copy = client::encode_message(MessageType::request, request, copy.channel);
  }
  expect_no_value(*client);
  proxy->replay_requests(copies);
  expect_no_value(get_client());
}

TEST_F(DelayedRequestTest, CopyDoesNotRevertALaterChangeOfTheMembers) {
  start_proxy(0);
  MonitorAdmin proxied_admin(*client);
  MonitorAdmin admin(get_client());
  const Address address = proxy->get_address();
  unwrap_result(proxied_admin.add_member("monitor.1", address));
  unwrap_result(admin.remove_member("monitor.1"));
  proxy->replay_requests(proxy->take_requests());
  EXPECT_EQ(unwrap_result(admin.list_members()).find_member("monitor.1"), nullptr);

  unwrap_result(proxied_admin.remove_member("monitor.1"));  // It changes nothing.
  unwrap_result(admin.add_member("monitor.1", address));
  proxy->replay_requests(proxy->take_requests());
  EXPECT_NE(unwrap_result(admin.list_members()).find_member("monitor.1"), nullptr);
}

using SlowCommitTest = CommandTest;

TEST_F(SlowCommitTest, ReadFollowsATimedOutWriteAlthoughEachCommitExceedsTheTimeout) {
  start_cluster({.monitor_count = 1});
  constexpr Duration kRequestTimeout = 200ms;
  const auto delay_commit = [&](const MonitorProxy::Request& request, const MonitorProxy::Response&) {
    if (client::has_side_effect(request)) std::this_thread::sleep_for(kRequestTimeout + 50ms);
    return true;
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_response = delay_commit});
  const auto client = proxy.create_client(kRequestTimeout);
  wait_until("a write has an unknown outcome", [&] {
    const Result<WriteResult> result = client->put_value("client.0/key", "value");
    return !result && result.error().code == ErrorCode::outcome_unknown;
  });
  wait_until("a read succeeds", [&] { return client->get_value("client.0/key").has_value(); });
}

}  // namespace
}  // namespace seqlink::test
