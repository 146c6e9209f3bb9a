// `seqlink slow-calls` and `seqlink quota` against running daemons.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "integration/cluster/member_fixture.h"
#include "support/messenger/shared_list.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;

class OperationsTest : public ClusterMemberTest {
 protected:
  static constexpr Duration kDelay = 300ms;

  nlohmann::json list_slow_calls(const std::string& name) {
    const deploy::ProgramResult result = run_seqlink({"slow-calls", name, "--json", "--timeout=60"});
    EXPECT_EQ(result.exit_status, 0) << result.standard_error;
    return nlohmann::json::parse(result.standard_output).at("calls");
  }

  // A stage may take any time on a busy machine, so only its minimum is certain.
  static void expect_slow_stage(const nlohmann::json& call, const std::string& stage) {
    EXPECT_GE(call.at(stage + "_ms"), (kDelay - 50ms) / 1ms) << call;
  }
};

TEST_F(OperationsTest, SlowCallsNameThePeerAndTheStageOnBothSides) {
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  SharedList<DeferredConfirmation> requests;
  std::atomic<int> result_count = 0;
  start_member(load_config(0));
  const Session session = unwrap_result(get_messenger(0).open_session("daemon.1"));
  const auto start_call = [&](Duration timeout) {
    ASSERT_TRUE(session.call({}, timeout, [&](CallResult&) { ++result_count; }));
  };
  start_call(Duration::max());
  unwrap_result(observers[0]->member->wait_until_joined(kTimeout));
  std::this_thread::sleep_for(kDelay);
  const nlohmann::json waiting = list_slow_calls("daemon.0").at(0);
  EXPECT_EQ(waiting.at("result"), "waiting");
  EXPECT_EQ(waiting.at("stage"), "send_queue");

  const auto server = unwrap_result(ClusterMember::create(
      load_config(1),
      {.on_message = [&](Delivery& delivery) { requests.append_value(delivery.defer_confirmation()); }}));
  wait_until("the request", [&] { return requests.get_count() == 1; });
  const Session reverse_session = unwrap_result(server->get_messenger().open_session("daemon.0"));
  reverse_session.pause_delivery(0);
  start_call(Duration::max());
  wait_until("the second request",
             [&] { return reverse_session.get_status().inbox_bytes >= 2 * kMessageOverheadBytes; });
  std::this_thread::sleep_for(kDelay);
  reverse_session.resume_delivery(0);
  const std::vector<DeferredConfirmation> deliveries = requests.take_values(2);
  ASSERT_TRUE(deliveries[0].reply({.channel = 1}));
  ASSERT_TRUE(deliveries[1].reject(ErrorCode::not_found));
  deliveries[0].confirm();
  start_call(kDelay);
  wait_until("the results", [&] { return result_count == 3; });

  const nlohmann::json outgoing = list_slow_calls("daemon.0");
  ASSERT_EQ(outgoing.size(), 3);
  EXPECT_EQ(outgoing[0].at("peer"), "daemon.1");
  expect_slow_stage(outgoing[0], "send_queue");
  expect_slow_stage(outgoing[0], "peer");
  EXPECT_EQ(outgoing[1].at("result"), "rejected");
  EXPECT_EQ(outgoing[2].at("result"), "timed_out");
  unwrap_result(server->wait_until_joined(kTimeout));
  const nlohmann::json incoming = list_slow_calls("daemon.1");
  ASSERT_GE(incoming.size(), 2);
  EXPECT_EQ(incoming[0].at("peer"), "daemon.0");
  EXPECT_EQ(incoming[0].at("is_incoming"), true);
  expect_slow_stage(incoming[0], "handler");
  expect_slow_stage(incoming[1], "inbox");
  EXPECT_EQ(get_messenger(0).get_metrics().slow_call_count, 3);
}

TEST_F(OperationsTest, SlowCallIsNotShorterThanItsHandler) {
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  ClusterConfig config = load_config(1);
  config.messenger.slow_call_threshold = 10ms;
  SharedList<Duration> handler_times;
  const auto handle_call = [&](Delivery& delivery) {
    const TimePoint start_time = Clock::now();
    std::this_thread::sleep_for(11500us);  // No multiple of the kernel's tick.
    const Duration handler_time = Clock::now() - start_time;
    std::ignore = delivery.reply({.channel = 1});
    handler_times.append_value(handler_time);
  };
  const auto server = unwrap_result(ClusterMember::create(config, {.on_message = handle_call}));
  start_member(load_config(0));
  const Session session = unwrap_result(get_messenger(0).open_session("daemon.1"));
  for (std::size_t index = 0; index < 8; ++index) {
    ASSERT_TRUE(session.call({}, Duration::max(), [](CallResult&) {}));
    const Duration handler_time = handler_times.take_values(1).at(0);
    const std::vector<SlowCall> calls = server->get_messenger().list_slow_calls();
    ASSERT_EQ(calls.size(), index + 1);
    EXPECT_GE(calls.back().stage_times[static_cast<std::size_t>(CallStage::handler)], handler_time);
  }
}

TEST_F(OperationsTest, QuotaReachesRunningAndLaterDaemons) {
  start_cluster({.monitor_count = 1, .daemon_count = 2});
  std::ignore = create_client("client.a");  // Issues the certificate.
  const MessengerConfig config =
      unwrap_result(load_process_config(get_layout().get_config_path("client.a"))).messenger;
  const auto client = unwrap_result(Messenger::create(config, {}));
  const auto start_daemon = [&](std::size_t index) {
    unwrap_result(start_member(load_config(index)).member->wait_until_joined(kTimeout));
    client->update_peer(make_name(index), {.address = get_daemon(index).address});
    ASSERT_TRUE(unwrap_result(client->open_session(make_name(index))).send({}));
  };
  const auto wait_for_limits = [&](std::size_t index, const TenantLimits& expected_limits) {
    wait_until("the limits", [&] {
      const std::vector<TenantStatus> tenants = get_messenger(index).list_tenants();
      const auto tenant = std::ranges::find(tenants, "client.a", &TenantStatus::name);
      return tenant != tenants.end() && tenant->limits == expected_limits;
    });
  };
  start_daemon(0);
  unwrap_result(get_client().set_quota({.name = "*", .max_sessions = 2, .max_requests = 9}));
  EXPECT_EQ(run_seqlink({"quota", "set", "client.a", "--weight=3", "--max-request-mib=1"}).exit_status, 0);
  wait_for_limits(0, {3, 2, 9, 1 << 20});
  start_daemon(1);
  wait_for_limits(1, {3, 2, 9, 1 << 20});
  unwrap_result(get_client().remove_quota("*"));
  wait_for_limits(0, {.weight = 3, .max_request_bytes = 1 << 20});
}

}  // namespace
}  // namespace seqlink::test
