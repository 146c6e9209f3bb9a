// Scripted watches across a change of leader.
#include "simulation/monitor/scenario.h"

namespace seqlink::monitor_simulation {
namespace {

using WatchScenarioTest = ScenarioTest;

// A follower's durable log can differ from its applied entries, so it must not serve a watch.
TEST_F(WatchScenarioTest, LeaderDeposedDuringTheReadRejectsTheWatch) {
  start_cluster();
  put_keys(3);
  cluster->scheduler.run_for(1s);  // Drains the responses to retried writes.
  const MonitorId leader = ids[0];
  std::vector<client::proto::Response> responses;
  workload->intercept_response = [&](const client::proto::Response& response) {
    responses.push_back(response);
  };
  client::proto::Request request;
  request.set_client_id(std::string(client::kClientIdBytes, 'w'));
  request.set_request_number(1);
  request.set_first_pending_number(1);
  request.mutable_watch()->set_prefix("key");
  request.mutable_watch()->set_after_version(1);
  cluster->set_lane_delay(leader, static_cast<std::size_t>(monitor::Lane::read), 8s);
  cluster->deliver_input(leader, [&] {
    get_node(leader).handle_client_message("admin.client0",
                                           client::encode_message(client::MessageType::request, request));
  });
  cluster->scheduler.run_for(200ms);  // The leader confirms the read and queues it on Lane::read.
  cluster->network.partition_monitors(make_group({leader}));
  wait_until([&] { return !cluster->is_leading(leader); });
  ASSERT_TRUE(responses.empty()) << "response before the leader stepped down: " << responses.front().code()
                                 << " " << responses.front().error_message();

  wait_until([&] { return !responses.empty(); });
  EXPECT_NE(responses.front().code(), client::proto::OK);
  EXPECT_EQ(responses.front().entries_size(), 0);
  workload->intercept_response = nullptr;
}

}  // namespace
}  // namespace seqlink::monitor_simulation
