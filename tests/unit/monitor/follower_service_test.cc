// Watch streams and reads on a follower: their limits, and access in log order. The simulator checks the
// rest.
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using client::proto::Request;
using client::proto::StreamControl;
using client::proto::WatchEvents;

constexpr const char* kTenant = "client.tenant#1";

class FollowerServiceTest : public testing::Test {
 protected:
  FollowerServiceTest() {
    change_grant(/*is_added=*/true);
    cluster.run_for(1s);
  }

  void change_grant(bool is_added) {
    Request request = make_write(++number, "", "");
    auto& change = *request.mutable_change_access();
    client::proto::Grant& grant = is_added ? *change.mutable_add_grant() : *change.mutable_remove_grant();
    grant.set_name("client.tenant");
    grant.set_prefix("shared/");
    EXPECT_TRUE(cluster.execute_request(leader, request).is_applied());
  }

  std::uint64_t put_value(const std::string& value) {
    return cluster.execute_request(leader, make_write(++number, "shared/key", value)).index();
  }

  void open_stream(const std::string& prefix = "shared/") {
    for (const StreamControl::Kind kind : {StreamControl::OPEN, StreamControl::SUBSCRIBE}) {
      Request request;
      request.mutable_stream_control()->set_kind(kind);
      request.mutable_stream_control()->set_prefix(prefix);
      cluster.submit_request(follower, request, kTenant);
    }
  }

  std::vector<WatchEvents> list_events(WatchEvents::Kind kind) {
    cluster.run_for(10ms);
    std::vector<WatchEvents> events = cluster.watch_events_messages;
    std::erase_if(events, [kind](const WatchEvents& message) { return message.kind() != kind; });
    return events;
  }

  static Request make_local_list() {
    Request request;
    request.mutable_list()->set_prefix("shared/");
    request.mutable_local_read();
    return request;
  }

  NodeCluster cluster{3, [](NodeConfig& config) {
                        config.consensus.retained_log_bytes = config.consensus.max_retained_log_bytes = 64
                                                                                                        << 20;
                      }};
  const std::size_t leader = cluster.wait_for_leader();
  const std::size_t follower = (leader + 1) % 3;
  std::uint64_t number = 0;
};

TEST_F(FollowerServiceTest, StreamLeavesAGapForAWholeTransactionThatIsTooLarge) {
  open_stream();
  Request request = make_write(++number, "", "");
  for (const std::size_t value_bytes : {std::size_t{1}, client::kMaxStreamedChangeBytes}) {
    auto& put = *request.mutable_transaction()->add_operations();
    put.set_kind(client::proto::Transaction::Operation::PUT);
    put.set_key("shared/" + std::to_string(value_bytes));
    put.set_value(std::string(value_bytes, 'v'));
  }
  const std::uint64_t version = cluster.execute_request(leader, request).index();
  const WatchEvents gap = list_events(WatchEvents::CHANGES).at(0);
  EXPECT_EQ(gap.entries_size(), 0);
  EXPECT_EQ(gap.index(), version - 1);
  EXPECT_EQ(gap.resume_version(), version);
  put_value("next");
  EXPECT_EQ(list_events(WatchEvents::CHANGES).at(1).entries(0).value(), "next");
}

TEST_F(FollowerServiceTest, StreamOfAClientThatAcknowledgesNothingEndsWithinTheWindow) {
  constexpr std::size_t kValueBytes = client::kMaxStreamedChangeBytes / 2;
  open_stream();
  for (std::size_t bytes = 0; bytes <= client::kStreamWindowBytes; bytes += kValueBytes) {
    put_value(std::string(kValueBytes, 'v'));
    cluster.run_for(10ms);
  }
  EXPECT_LT(list_events(WatchEvents::CHANGES).size() * kValueBytes, client::kStreamWindowBytes);
  EXPECT_EQ(list_events(WatchEvents::END).size(), 1);
  EXPECT_EQ(cluster.get_node(follower).get_client_service().get_watch_streams().get_subscription_count(), 0);
}

TEST_F(FollowerServiceTest, StreamNeedsItsGrantThroughout) {
  open_stream("other/");
  EXPECT_EQ(list_events(WatchEvents::END).size(), 1);
  open_stream();
  change_grant(/*is_added=*/false);
  put_value("secret");
  EXPECT_EQ(list_events(WatchEvents::CHANGES).size(), 0);
  EXPECT_EQ(list_events(WatchEvents::END).size(), 2);
}

TEST_F(FollowerServiceTest, FollowerThatAppliesNothingSendsNoHeartbeat) {
  open_stream();
  cluster.run_for(1s);
  cluster.stalled_lanes.emplace(follower, Lane::apply);
  put_value("value");
  const std::size_t heartbeat_count = list_events(WatchEvents::HEARTBEAT).size();
  EXPECT_GE(heartbeat_count, 2);
  cluster.run_for(2s);
  EXPECT_EQ(list_events(WatchEvents::HEARTBEAT).size(), heartbeat_count);
}

TEST_F(FollowerServiceTest, ReadIsRefusedIfTheClientHasSeenAnUnknownWrite) {
  Request request = make_local_list();
  auto& seen = *request.mutable_local_read()->mutable_seen_position();
  seen = cluster.execute_request(leader, make_write(++number, "shared/key", "value")).position();
  EXPECT_EQ(cluster.execute_request(follower, request).entries_size(), 1);
  seen.set_leadership_id(seen.leadership_id() + 1);
  EXPECT_EQ(cluster.execute_request(follower, request).code(), client::proto::NOT_LEADER);
}

TEST_F(FollowerServiceTest, ReadOfASnapshotThatIsAheadOfTheKnownPolicyObeysTheLaterPolicy) {
  for (const Lane lane : kReadLanes) cluster.stalled_lanes.emplace(follower, lane);
  cluster.submit_request(follower, make_local_list(), kTenant);
  cluster.run_for(10ms);
  // The follower gets both entries together, and applies them as one batch.
  cluster.filter_packet = [this](NodeCluster::Packet& packet) { return packet.recipient != follower; };
  change_grant(/*is_added=*/false);
  const std::uint64_t version = put_value("secret");
  cluster.filter_packet = nullptr;
  const Node& node = cluster.get_node(follower);
  cluster.run_until(
      [&] { return read_store_state(*node.get_store()->create_snapshot())->get_version() == version; });
  ASSERT_LT(node.get_store_state().get_version(), version - 1);

  cluster.stalled_lanes = {{follower, Lane::apply}};
  cluster.run_for(10ms);
  cluster.stalled_lanes.clear();
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::PERMISSION_DENIED);
}

// Bug 567. The watch reaches a deposed leader between the end of its sync and its next log write.
TEST(FollowerWatchTest, ReturnsNoChangeOfTheLogThatASyncHasReplaced) {
  NodeCluster cluster;
  const std::size_t deposed_id = cluster.wait_for_leader();
  const std::uint64_t version = cluster.execute_request(deposed_id, make_write(1, "first", "")).index();
  cluster.filter_packet = [&](const NodeCluster::Packet& packet) {
    return packet.sender != deposed_id && packet.recipient != deposed_id;
  };
  cluster.submit_request(deposed_id, make_write(2, "uncommitted", ""));
  cluster.run_for(10s);
  ASSERT_NE(cluster.wait_for_response().code(), client::proto::OK);
  cluster.write_keys(300);
  cluster.run_for(6s);
  cluster.filter_packet = nullptr;
  Node& node = cluster.get_node(deposed_id);
  cluster.run_until([&] { return node.get_replica().get_status().base.index.value > version; });
  cluster.stalled_lanes = {{deposed_id, Lane::log}};
  cluster.run_for(1s);
  ASSERT_EQ(node.get_counters().sync_count, 1);

  Request watch;
  watch.mutable_watch()->set_after_version(version);
  watch.mutable_local_read();
  const client::proto::Response response = cluster.execute_request(deposed_id, watch);
  EXPECT_EQ(response.entries_size(), 0);
  EXPECT_THAT(response.error_message(), HasSubstr("the watch is cancelled"));
}

}  // namespace
}  // namespace seqlink::monitor
