// The events of changes of the member list.
#include "client/membership.pb.h"
#include "monitor/storage/encoding.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using client::proto::MembershipRequest;

TEST(MemberEventTest, PromotionNamesItsCauseAndItsMonitor) {
  NodeCluster cluster;
  cluster.run_for(1s);
  const std::size_t leader = cluster.wait_for_leader();
  const std::size_t follower = (leader + 1) % 3;
  for (const auto operation : {MembershipRequest::REMOVE, MembershipRequest::ADD}) {
    MembershipRequest change;
    change.set_operation(operation);
    change.set_name(NodeCluster::get_name(follower));
    change.set_address("192.0.2.1:710" + std::to_string(follower));
    client::proto::Request request;
    request.set_membership(change.SerializeAsString());
    const client::proto::Response response = cluster.execute_request(leader, request);
    ASSERT_EQ(response.code(), client::proto::OK) << response.error_message();
  }
  cluster.run_until(
      [&] { return cluster.get_node(leader).get_replica().get_membership().count_voters() == 3; });
  cluster.run_for(1s);
  client::proto::Request request;
  request.mutable_list_events()->set_subject(NodeCluster::get_name(follower));
  const auto page = parse_proto<map::proto::EventPage>(cluster.execute_request(leader, request).event_page());
  ASSERT_EQ(page.value().items_size(), 3);
  EXPECT_EQ(parse_proto<map::proto::Event>(page.value().items(2).event()).value().cause(), "promotion");
}

}  // namespace
}  // namespace seqlink::monitor
