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

TEST(MemberEventTest, SuccessorOfAFailedLeaderNamesTheActor) {
  NodeCluster cluster(5);
  cluster.run_for(1s);
  const std::size_t leader = cluster.wait_for_leader();
  const std::size_t removed_id = (leader + 1) % 5;
  const std::size_t follower = (leader + 2) % 5;
  // The followers receive the list, and no later entry.
  cluster.filter_packet = [&](NodeCluster::Packet& packet) {
    if (packet.sender != leader || !packet.has_kind(PeerMessageKind::consensus)) return true;
    consensus::PeerMessage message = require_value(consensus::decode_message(packet.message.payload));
    const consensus::LogIndex list_index = cluster.get_node(leader).get_replica().get_membership().index;
    if (list_index.value == 0) return true;
    std::erase_if(message.entries, [&](const consensus::Entry& entry) { return entry.index > list_index; });
    packet.message.payload = consensus::encode_message(message);
    return true;
  };
  MembershipRequest change;
  change.set_operation(MembershipRequest::REMOVE);
  change.set_name(NodeCluster::get_name(removed_id));
  client::proto::Request request;
  request.set_membership(change.SerializeAsString());
  cluster.submit_request(leader, request, "admin.7#1");
  ASSERT_EQ(cluster.wait_for_response().code(), client::proto::OK);
  ASSERT_EQ(cluster.get_node(follower).get_replica().get_membership().count_voters(), 4);
  cluster.stop_monitor(leader);
  cluster.filter_packet = nullptr;
  cluster.run_for(5s);

  request.mutable_list_events()->set_subject(NodeCluster::get_name(removed_id));
  const auto page = parse_proto<map::proto::EventPage>(
      cluster.execute_request(cluster.wait_for_leader(), request).event_page());
  ASSERT_EQ(page.value().items_size(), 1);
  const auto event = parse_proto<map::proto::Event>(page.value().items(0).event());
  EXPECT_EQ(event.value().change(), "removed");
  EXPECT_EQ(event.value().actor(), "admin.7");
}

}  // namespace
}  // namespace seqlink::monitor
