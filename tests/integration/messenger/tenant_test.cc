// The limits of tenants on a running messenger.
#include <gmock/gmock.h>

#include "integration/messenger/fixture.h"
#include "seqlink/application_loop.h"
#include "support/messenger/shared_list.h"

namespace seqlink::test {
namespace {

using testing::HasSubstr;

class TenantLimitTest : public MessengerTest {
 protected:
  // Each result is "reply", or the error and the reason of a rejection.
  void start_call(const Session& session, std::size_t payload_bytes = 16, Channel channel = 0) {
    ASSERT_TRUE(
        session.call(make_message(0, payload_bytes, channel), kTestTimeout, [this](CallResult& result) {
          results.append_value(result ? "reply"
                                      : std::string(to_string(result.error())) + ": " +
                                            std::string(result.get_rejection_reason()));
        }));
  }

  Session connect_client(const std::string& name) {
    Messenger& client =
        *clients.emplace_back(Messenger::create(environment.make_client_config(name), {}).value());
    client.update_peer("daemon.0", {.address = server->get_listen_address()});
    return client.open_session("daemon.0").value();
  }

  SharedList<DeferredConfirmation> requests;
  SharedList<std::string> results;
  const std::unique_ptr<Messenger> server =
      Messenger::create(make_config(0), {.on_message =
                                             [this](Delivery& delivery) {
                                               requests.append_value(delivery.defer_confirmation());
                                             }})
          .value();
  std::vector<std::unique_ptr<Messenger>> clients;
};

TEST_F(TenantLimitTest, CallAboveMaxRequestsIsRejectedWithTheNameOfTheLimit) {
  ASSERT_TRUE(server->set_tenant_limits({{"client.*", {.max_requests = 2}}, {"client.b", {}}}));
  const Session first = connect_client("client.a");
  const Session second = connect_client("client.a");
  start_call(first);
  start_call(second);
  const std::vector<DeferredConfirmation> held_requests = requests.take_values(2);
  start_call(first);
  EXPECT_THAT(
      results.take_values(1),
      testing::ElementsAre("resource_exhausted: client.a is at its limit max_requests (2) on channel 0"));

  // Neither another channel nor another tenant is affected.
  start_call(first, 16, 1);
  const Session other = connect_client("client.b");
  for (int count = 0; count < 3; ++count) start_call(other);
  const std::vector<DeferredConfirmation> other_requests = requests.take_values(4);

  // The reply ends the request, although it is not confirmed yet.
  ASSERT_TRUE(held_requests[0].reply({.channel = 3}));
  EXPECT_THAT(results.take_values(1), testing::ElementsAre("reply"));
  start_call(second);
  const std::vector<DeferredConfirmation> next_requests = requests.take_values(1);

  const std::vector<TenantStatus> tenants = server->list_tenants();
  ASSERT_EQ(tenants.size(), 2);
  EXPECT_EQ(tenants[0].name, "client.a");
  EXPECT_EQ(tenants[0].limits.max_requests, 2);
  EXPECT_EQ(tenants[0].session_count, 2);
  EXPECT_EQ(tenants[0].messages_received, 5);
  EXPECT_EQ(tenants[0].limit_refusal_count, 1);
  EXPECT_EQ(server->get_metrics().tenant_refusal_count, 1);
  EXPECT_EQ(tenants[1].dispatched_count, 3);
  EXPECT_EQ(tenants[1].limit_refusal_count, 0);
}

TEST_F(TenantLimitTest, CallAboveMaxRequestBytesIsRejected) {
  ASSERT_TRUE(server->set_tenant_limits({{"client.a", {.max_request_bytes = kMiB}}}));
  const Session session = connect_client("client.a");
  for (int count = 0; count < 3; ++count) start_call(session, 600 * kKiB);
  EXPECT_THAT(results.take_values(1), testing::ElementsAre(HasSubstr("max_request_bytes (1048576)")));
  EXPECT_EQ(requests.take_values(2).size(), 2);
}

TEST_F(TenantLimitTest, PlainMessagesWaitUntilAConfirmationOrAHigherLimit) {
  ASSERT_TRUE(server->set_tenant_limits({{"*", {.max_requests = 2}}}));
  const Session session = connect_client("client.a");
  send_messages(session, 0, 10);
  const std::vector<DeferredConfirmation> first_requests = requests.take_values(2);
  ASSERT_TRUE(wait_until([&] { return server->list_tenants().at(0).waiting_count == 8; }));
  first_requests[0].confirm();
  const std::vector<DeferredConfirmation> next_requests = requests.take_values(1);
  EXPECT_EQ(server->list_tenants().at(0).waiting_count, 7);
  ASSERT_TRUE(server->set_tenant_limits({}));
  EXPECT_EQ(requests.take_values(7).size(), 7);
}

TEST_F(TenantLimitTest, SessionAboveMaxSessionsIsRefusedUntilTheLimitRises) {
  ASSERT_TRUE(server->set_tenant_limits({{"client.a", {.max_sessions = 1}}}));
  const Session first = connect_client("client.a");
  ASSERT_TRUE(wait_until([&] { return is_connected(first); }));
  const Session second = connect_client("client.a");
  ASSERT_TRUE(wait_until(
      [&] { return second.get_status().last_connection_error_code == ErrorCode::resource_exhausted; }));
  EXPECT_THAT(second.get_status().last_connection_error, HasSubstr("max_sessions"));
  const Session other = connect_client("client.b");
  EXPECT_TRUE(wait_until([&] { return is_connected(other); }));
  EXPECT_FALSE(is_connected(second));

  ASSERT_TRUE(server->set_tenant_limits({{"client.a", {.max_sessions = 2}}}));
  EXPECT_TRUE(wait_until([&] { return is_connected(second); }));
  EXPECT_FALSE(first.is_reset());
}

TEST_F(TenantLimitTest, DisconnectedSessionDoesNotLockItsSuccessorOut) {
  ASSERT_TRUE(server->set_tenant_limits({{"client.a", {.max_sessions = 1}}}));
  const TestNode first_client(environment.make_client_config("client.a"));
  std::optional<TcpRelay> relay(std::in_place, server->get_listen_address());
  const Session first = first_client.connect_to("daemon.0", relay->get_address());
  ASSERT_TRUE(wait_until([&] { return is_connected(first); }));
  relay.reset();
  const Session second = connect_client("client.a");
  EXPECT_TRUE(wait_until([&] { return is_connected(second); }));
  EXPECT_EQ(server->list_tenants().at(0).session_count, 1);
}

TEST_F(TenantLimitTest, ClientThatReturnsReplaysTheMessagesThatHadWaited) {
  ASSERT_TRUE(server->set_tenant_limits({{"*", {.max_requests = 2}}}));
  const TestNode client(environment.make_client_config("client.a"));
  std::optional<TcpRelay> relay(std::in_place, server->get_listen_address());
  const Session session = client.connect_to("daemon.0", relay->get_address());
  send_messages(session, 0, 10);
  const std::vector<DeferredConfirmation> first_requests = requests.take_values(2);
  ASSERT_TRUE(wait_until([&] { return server->list_tenants().at(0).waiting_count == 8; }));
  relay.reset();
  ASSERT_TRUE(wait_until([&] { return server->list_tenants().at(0).waiting_count == 0; }));

  ASSERT_TRUE(server->set_tenant_limits({}));
  std::ignore = client.connect_to("daemon.0", server->get_listen_address());
  for (const DeferredConfirmation& request : first_requests) request.confirm();
  for (const DeferredConfirmation& request : requests.take_values(8)) request.confirm();
  EXPECT_TRUE(session.flush(kTestTimeout));
}

TEST_F(TenantLimitTest, InvalidTableChangesNothing) {
  ASSERT_TRUE(server->set_tenant_limits({{"client.a", {.weight = 5}}}));
  for (const TenantLimitTable& table : std::vector<TenantLimitTable>{{{"client.a", {.weight = 0}}},
                                                                     {{"client.a", {.weight = 1001}}},
                                                                     {{"", {}}},
                                                                     {{"*.a", {}}},
                                                                     {{"client.a#1", {}}}})
    EXPECT_EQ(get_error_code(server->set_tenant_limits(table)), ErrorCode::invalid_argument);
  connect_client("client.a");
  ASSERT_TRUE(wait_until([&] { return !server->list_tenants().empty(); }));
  EXPECT_EQ(server->list_tenants().at(0).limits.weight, 5);
}

TEST_F(TenantLimitTest, CallerGetsTheStartOfAnApplicationsReason) {
  start_call(connect_client("client.a"));
  ASSERT_TRUE(requests.take_values(1).at(0).reject(ErrorCode::not_found, std::string(1000, 'x')));
  EXPECT_THAT(results.take_values(1),
              testing::ElementsAre("not_found: " + std::string(kMaxRejectionReasonBytes, 'x')));
}

class TenantShareTest : public MessengerTest {};

// Bug 701. All messages arrive while the first handler blocks, and each outlasts a time slice.
TEST_F(TenantShareTest, TenantWithOneSessionGetsEverySecondTurnOfTheHandler) {
  constexpr std::size_t kNoisySessionCount = 20;
  constexpr std::size_t kMessageCount = 10;
  constexpr std::size_t kTotalCount = (kNoisySessionCount + 1) * kMessageCount;
  constexpr std::size_t kCheckedCount = 4 * kMessageCount;  // A session's first turn has two messages.
  std::atomic<bool> has_started = false;
  std::atomic<bool> is_blocked = true;
  SharedList<bool> is_quiet_list;
  const auto handle_message = [&](Delivery& delivery) {
    has_started = true;
    is_blocked.wait(true);
    // Above the longest time that is charged, so that all turns cost the same.
    if (is_quiet_list.get_count() < kCheckedCount) std::this_thread::sleep_for(11ms);
    is_quiet_list.append_value(delivery.session.get_peer_name().starts_with("client.quiet"));
  };
  MessengerConfig config = make_config(0);
  config.dispatch_threads = 1;
  config.separate_handler_thread = true;
  const auto server = Messenger::create(config, {.on_message = handle_message}).value();
  std::vector<std::unique_ptr<Messenger>> clients;
  for (std::size_t index = 0; index <= kNoisySessionCount; ++index) {
    const std::string name = index == 0 ? "client.quiet" : "client.noisy";
    Messenger& client =
        *clients.emplace_back(Messenger::create(environment.make_client_config(name), {}).value());
    client.update_peer("daemon.0", {.address = server->get_listen_address()});
    const Session session = client.open_session("daemon.0").value();
    for (std::size_t count = 0; count < kMessageCount; ++count) EXPECT_TRUE(session.send({}));
    EXPECT_TRUE(wait_until([&] { return has_started.load(); }));
  }
  EXPECT_TRUE(wait_until([&] {
    std::uint64_t received_count = 0;
    for (const TenantStatus& tenant : server->list_tenants()) received_count += tenant.messages_received;
    return received_count == kTotalCount;
  }));
  is_blocked = false;
  is_blocked.notify_all();
  const std::vector<bool> is_quiet = is_quiet_list.take_values(kTotalCount);
  ASSERT_EQ(is_quiet.size(), kTotalCount);
  EXPECT_EQ(std::count(is_quiet.begin(), is_quiet.begin() + kCheckedCount, true), kMessageCount);
}

// Bug 757. The oldest waiter is on shard 0, whose loop then stops.
TEST_F(TenantShareTest, WaiterOfABlockedLoopLeavesASingleRequestToAnotherShard) {
  constexpr std::size_t kMessageCount = 10;
  std::atomic<std::size_t> shard_index = 0;
  std::atomic<std::size_t> delivery_count = 0;
  MessengerConfig config = make_config(0);
  config.dispatch_threads = 2;
  config.application_loops = true;
  config.choose_shard = [&](std::string_view) { return shard_index.load(); };
  const auto server = Messenger::create(config, {.on_message = [&](Delivery&) { ++delivery_count; }}).value();
  ASSERT_TRUE(server->set_tenant_limits({{"*", {.max_requests = 0}}}));
  std::vector<std::unique_ptr<Messenger>> clients;
  std::unique_ptr<ApplicationLoop> loop;
  const auto run_loop_until = [&](const auto& condition) {
    return wait_until([&] { return loop->process_events() && condition(); });
  };
  for (const std::size_t index : {0, 1}) {
    shard_index = index;
    loop.reset();
    loop = ApplicationLoop::attach_thread(*server, index).value();
    Messenger& client =
        *clients.emplace_back(Messenger::create(environment.make_client_config("client.a"), {}).value());
    client.update_peer("daemon.0", {.address = server->get_listen_address()});
    const Session session = client.open_session("daemon.0").value();
    for (std::size_t count = 0; count < kMessageCount; ++count) ASSERT_TRUE(session.send({}));
    ASSERT_TRUE(run_loop_until([&] {
      const std::vector<TenantStatus> tenants = server->list_tenants();
      return !tenants.empty() && tenants[0].waiting_count == (index + 1) * kMessageCount;
    }));
  }
  ASSERT_TRUE(server->set_tenant_limits({{"*", {.max_requests = 1}}}));
  EXPECT_TRUE(run_loop_until([&] { return delivery_count == kMessageCount; }));
}

}  // namespace
}  // namespace seqlink::test
