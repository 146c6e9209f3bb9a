// Cluster members and clients work with a real monitor while their allocations fail.
#include <sys/socket.h>

#include <climits>

#include "integration/allocation/failure_injection.h"
#include "integration/cluster/member_fixture.h"
#include "seqlink/cluster_client.h"
#include "seqlink/daemon_admin.h"
#include "support/messenger/shared_list.h"
#include "support/messenger/test_node.h"

namespace seqlink::test {
namespace {

using testing::ElementsAre;

std::string scrape_metrics(const Address& address) {
  const TcpSocket socket = TcpSocket::connect_to(address);
  EXPECT_TRUE(socket.write_all("GET /metrics HTTP/1.1\r\nConnection: close\r\n\r\n"));
  std::string response(256 << 10, '\0');
  const ssize_t size = ::recv(socket.get_descriptor(), response.data(), response.size(), MSG_WAITALL);
  return response.substr(0, std::max<ssize_t>(size, 0));
}

class ClusterAllocationTest : public ClusterMemberTest {
 protected:
  void SetUp() override {
    start_cluster({.monitor_count = 1, .daemon_count = 2});
    std::ignore = create_client("client.0");  // Issues the certificate.
  }

  ProcessConfig load_client_config(const std::string& name) {
    return *call_until_accepted(&load_process_config, get_layout().get_config_path(name));
  }

  std::unique_ptr<ClusterMember> create_member(std::size_t index,
                                               std::optional<Address> metrics_address = {}) {
    ClusterConfig config =
        *call_until_accepted(&load_cluster_config, get_layout().get_config_path(make_name(index)));
    config.labels = {{"rack", "a rack with a long name"}};
    config.metrics_address = std::move(metrics_address);
    const auto record_delivery = [this](Delivery& delivery) {
      deliveries.append_value(get_message_index(delivery.message));
    };
    const auto ignore_event = make_handler([](auto&&...) {});
    auto member = *call_until_accepted(
        &ClusterMember::create, config,
        Handlers{.on_message = make_handler(record_delivery), .on_reset = ignore_event},
        ClusterHandlers{.on_map_change = ignore_event,
                        .on_joined = ignore_event,
                        .on_marked_down = make_handler([this](StateCause) { ++mark_down_count; })});
    call_until_accepted(&ClusterMember::wait_until_joined, member.get(), kTestTimeout);
    return member;
  }

  void expect_delivery(Messenger& sender, const Messenger& receiver, const auto& map_owner) {
    wait_until("the receiver in the map", [&] {
      const auto daemon = call_library([&] { return map_owner.find_daemon(receiver.get_name()); });
      return daemon && daemon->incarnation == receiver.get_incarnation();
    });
    const Session session = *call_until_accepted(&Messenger::open_session, &sender, receiver.get_name());
    for (std::uint64_t index = 0; index < 3; ++index)
      call_until_accepted(&Session::send, session, make_message(index));
    EXPECT_THAT(deliveries.take_values(3), ElementsAre(0, 1, 2));
  }

  void use_store(MonitorClient& client) {
    const std::string prefix = "a prefix of run " + std::to_string(++run_count) + "/";
    const std::string key = prefix + "key";
    const std::string value(200 << 10, 'v');
    const Watch watch = *call_until_accepted(&MonitorClient::watch_prefix, &client, prefix, std::nullopt);
    call_until_accepted(&MonitorClient::put_value, &client, key, value);
    EXPECT_TRUE(call_until_accepted(&MonitorClient::get_value, &client, key)->entry.value().value == value);
    EXPECT_EQ(call_until_accepted(&MonitorClient::list_keys, &client, ListOptions{prefix})->entries.size(),
              1U);
    SharedList<bool> results;
    call_library(&MonitorClient::delete_key_async, &client, key,
                 MonitorClient::Callback<WriteResult>(make_handler(
                     [&](const Result<WriteResult>& result) { results.append_value(result.has_value()); })));
    EXPECT_THAT(results.take_values(1), ElementsAre(true));
    for (const auto& expected : {std::optional(value), std::optional<std::string>()})
      EXPECT_TRUE(call_until_accepted(&Watch::wait_for_change, &watch, kTestTimeout)->value().value ==
                  expected);
    call_until_accepted(&MonitorClient::add_grant, &client, Grant{"client.0", prefix});
    EXPECT_EQ(call_until_accepted(&MonitorClient::get_access_policy, &client)->grants.size(), run_count);
    EXPECT_EQ(call_until_accepted(&MonitorClient::get_monitor_statuses, &client, kTestTimeout)->size(), 1U);
  }

  void run_scenario() {
    const Address metrics_address = TcpSocket::bind_free_port().get_local_address();
    auto admin = *call_until_accepted(&MonitorClient::create, load_client_config("admin.0"),
                                      MonitorClientOptions{kTimeout});
    use_store(*admin);

    auto first = create_member(0, metrics_address);
    auto second = create_member(1);
    expect_delivery(first->get_messenger(), second->get_messenger(), *first);
    call_until_accepted(&ClusterMember::rebind, second.get());
    mark_down_count = 0;
    call_until_accepted(&MonitorClient::mark_daemons_down, admin.get(), std::vector{make_name(1)});
    wait_until("the recovery", [&] { return mark_down_count > 0 && second->get_state() == MemberState::up; });
    call_until_accepted(&DaemonAdmin::end_maintenance, DaemonAdmin(*admin), std::vector<std::string>());
    EXPECT_EQ(call_until_accepted(&MonitorClient::list_daemons, admin.get(), std::vector<std::string>())
                  ->daemons.size(),
              2U);
    expect_delivery(first->get_messenger(), second->get_messenger(), *first);
    EXPECT_THAT(scrape_metrics(metrics_address), testing::HasSubstr("\nseqlink_failed_allocations_total "));

    auto client = *call_until_accepted(&ClusterClient::create, load_client_config("client.0"), Handlers(),
                                       MapChangeHandler(make_handler([](const DaemonList&) {})),
                                       MonitorClientOptions());
    expect_delivery(client->get_messenger(), second->get_messenger(), *client);
    call_library([&] {
      client.reset();
      first.reset();
      second.reset();
      admin.reset();
    });
    EXPECT_EQ(deliveries.get_count(), 0U);
  }

  SharedList<std::uint64_t> deliveries;
  std::atomic<int> mark_down_count = 0;
  std::size_t run_count = 0;
  const std::function<void()> scenario = [this] { run_scenario(); };
};

TEST_F(ClusterAllocationTest, SurvivesAFailureAtEachCallStack) {
  EXPECT_THAT(fail_once_at_each_call_stack(scenario),
              testing::IsSupersetOf({"seqlink-loop", "seqlink-metrics"}));
}

TEST_F(ClusterAllocationTest, LoadsItsConfigurationAfterAFailureAtEachIndex) {
  const std::filesystem::path path = std::filesystem::relative(get_layout().get_config_path(make_name(0)));
  const ClusterConfig expected = unwrap_result(load_cluster_config(path));
  fail_at_each_index(Allocator::operator_new, {}, INT_MAX, [&] {
    const ClusterConfig config = unwrap_result(call_library(&load_cluster_config, path));
    EXPECT_EQ(config.monitors, expected.monitors);
    EXPECT_EQ(config.messenger.data_directory, expected.messenger.data_directory);
    EXPECT_EQ(config.messenger.credentials.private_key_pem, expected.messenger.credentials.private_key_pem);
  });
}

TEST_F(ClusterAllocationTest, SurvivesAnIntervalWithoutMemory) {
  fail_at_each_index(Allocator::operator_new, 30ms, 8, scenario);
}

// The copy of such a function runs the application's allocation, which throws.
TEST_F(ClusterAllocationTest, FailedCopyOfAPeerGroupIsAnError) {
  struct ThrowingFilter {
    ThrowingFilter() = default;
    ThrowingFilter(const ThrowingFilter& /*other*/) { throw std::bad_alloc(); }
    ThrowingFilter(ThrowingFilter&&) = default;
    bool operator()(std::string_view /*peer_name*/) const { return false; }
  };
  const auto add_group = [](auto config) {
    config.messenger.peer_groups.push_back({.contains_peer = ThrowingFilter()});
    return config;
  };
  const auto make_client_config = [&] { return add_group(load_client_config("client.0")); };
  constexpr ErrorCode kExpectedError = ErrorCode::resource_exhausted;
  EXPECT_EQ(get_error_code(Messenger::create(make_client_config().messenger, {})), kExpectedError);
  EXPECT_EQ(get_error_code(MonitorClient::create(make_client_config())), kExpectedError);
  EXPECT_EQ(get_error_code(ClusterClient::create(make_client_config())), kExpectedError);
  const auto member_config = load_cluster_config(get_layout().get_config_path(make_name(0)));
  EXPECT_EQ(get_error_code(ClusterMember::create(add_group(member_config.value()), {})), kExpectedError);
}

}  // namespace
}  // namespace seqlink::test
