// A monitor at its limit on the sessions of clients.
#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

class SessionLimitTest : public CommandTest {
 protected:
  static constexpr std::size_t kSessionLimit = 20;

  // The monitor gives clients an eighth of so few descriptors, and client.0 takes them all.
  void SetUp() override {
    create_cluster({.monitor_count = 1});
    get_process("monitor.0") = unwrap_result(
        deploy::ChildProcess::start_program({"prlimit", "--nofile=" + std::to_string(8 * kSessionLimit),
                                             deploy::get_sibling_program_path("seqlink-monitor"), "run",
                                             "--config", get_layout().get_config_path("monitor.0")},
                                            get_layout().get_log_path("monitor.0")));
    run_json({"status", "--wait", "60"});
    add_clients("client.0", kSessionLimit);
  }

  void add_clients(const std::string& name, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index)
      unwrap_result(clients.emplace_back(create_client(name))->put_value(name + "/key", "value"));
  }

  std::vector<std::unique_ptr<MonitorClient>> clients;
};

TEST_F(SessionLimitTest, AnotherTenantGetsHalfOfTheSessionsAndTheOldestOnesRemain) {
  add_clients("client.1", kSessionLimit / 2);
  for (std::size_t index = 0; index < kSessionLimit / 2; ++index) {
    EXPECT_TRUE(clients[index]->get_value("client.0/key"));
    EXPECT_TRUE(clients[kSessionLimit + index]->get_value("client.1/key"));
  }
  EXPECT_FALSE(create_client("client.1", {1s})->get_value("client.1/key"));
}

TEST_F(SessionLimitTest, ClientAndStatusNameTheLimitWhileItIsExceeded) {
  run_json({"status"});
  auto refused_client = create_client("client.0", {1s});
  wait_until("the error names the limit", [&] {
    const Result<GetResult> result = refused_client->get_value("client.0/key");
    return !result && result.error().message.find("session limit") != std::string::npos;
  });
  EXPECT_THAT(refused_client->get_value("client.0/key").error().message, testing::Not(HasSubstr("quorum")));
  EXPECT_THAT(run_json({"status"}, /*expected_status=*/5).at("monitors").at(0).at("session_refusal"),
              HasSubstr("refused a session of client.0, which has 20 of the 20 sessions"));

  clients.clear();
  wait_until("the client is admitted", [&] { return refused_client->get_value("client.0/key").has_value(); });
  run_json({"status", "--wait", "60"});
}

}  // namespace
}  // namespace seqlink::test
