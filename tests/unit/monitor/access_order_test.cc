// Access is decided in log order and for the client's key, whichever monitor the client reaches.
#include "client/membership.pb.h"
#include "monitor/storage/encoding.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using client::proto::Request;
using client::proto::Response;

constexpr const char* kTenant = "client.tenant#1";
constexpr const char* kLeakedAdmin = "admin.leaked#1";

class AccessOrderTest : public testing::Test {
 protected:
  AccessOrderTest() { cluster.run_for(1s); }

  Request make_request() { return make_write(++request_count, "key", "value"); }

  Request make_grant(bool is_added, const std::string& prefix = "pool/") {
    Request request = make_request();
    client::proto::ChangeAccess& change = *request.mutable_change_access();
    client::proto::Grant& grant = is_added ? *change.mutable_add_grant() : *change.mutable_remove_grant();
    grant.set_name("client.tenant");
    grant.set_prefix(prefix);
    grant.set_can_write(true);
    return request;
  }

  Request make_revocation() {
    Request request = make_request();
    request.mutable_change_access()->mutable_revoke_certificate()->set_key_fingerprint(leaked_keys.back());
    return request;
  }

  Request make_map_request(map::proto::AdminRequest::Operation operation) {
    Request request = make_request();
    request.mutable_admin()->set_operation(operation);
    return request;
  }

  void send_boot(std::size_t id, const std::string& name, const ClientKeys& keys) {
    map::proto::MapMessage body;
    map::proto::DaemonStatus& status = *body.mutable_status();
    status.set_name(name);
    status.set_incarnation(1);
    status.set_request(map::proto::DaemonStatus::BOOT);
    status.set_host("host.0");
    status.set_ip("192.0.2.1");
    status.set_port(7000);
    cluster.get_node(id).handle_client_message(name + "#1", map::encode_map_message(body), keys);
  }

  bool answers_subscriber(std::size_t id) {
    map::proto::MapMessage body;
    body.mutable_subscription();
    cluster.client_map_messages.clear();
    cluster.get_node(id).handle_client_message(kTenant, map::encode_map_message(body));
    return !cluster.client_map_messages.empty();
  }

  Request make_member_list_query() {
    client::proto::MembershipRequest query;
    query.set_operation(client::proto::MembershipRequest::LIST);
    Request request = make_request();
    request.set_membership(query.SerializeAsString());
    return request;
  }

  Response call_leader(const Request& request) { return cluster.execute_request(leader, request); }

  NodeCluster cluster;
  const std::size_t leader = cluster.wait_for_leader();
  const std::size_t follower = (leader + 1) % 3;
  const ClientKeys leaked_keys{std::string(64, 'a'), std::string(64, 'b')};
  std::uint64_t request_count = 0;
};

TEST_F(AccessOrderTest, RefusedGrantKeepsTheRetryRecordsOfItsClient) {
  const auto make_large_grant = [&] {
    return make_grant(true, std::to_string(request_count) + std::string(4000, 'p'));
  };
  while (call_leader(make_large_grant()).code() == client::proto::OK) ASSERT_LT(request_count, 1000);
  const Request first_write = make_write(++request_count, "key", "first");
  ASSERT_TRUE(call_leader(first_write).is_applied());
  request_count += kResultsPerPage;
  EXPECT_THAT(call_leader(make_large_grant()).error_message(), HasSubstr("grants reach the limit"));
  ASSERT_TRUE(call_leader(make_write(1, "key", "second", 'b')).is_applied());
  call_leader(first_write);
  EXPECT_EQ(call_leader(make_get(++request_count, "key")).entries(0).value(), "second");
}

TEST_F(AccessOrderTest, WriteWaitsForOneOfManyQueuedRevocations) {
  for (int count = 0; count < 10; ++count) cluster.submit_request(leader, make_revocation());
  const Request write = make_write(++request_count, "key", "value", 'b');
  cluster.submit_request(leader, write);
  EXPECT_EQ(cluster.wait_for_response().request_number(), 1);
  EXPECT_EQ(cluster.wait_for_response().request_number(), write.request_number());
  for (int count = 0; count < 9; ++count) EXPECT_EQ(cluster.wait_for_response().code(), client::proto::OK);
}

TEST_F(AccessOrderTest, ConcurrentGrantsAreProposedTogether) {
  const auto get_last_index = [&] {
    return cluster.get_node(leader).get_replica().get_metadata().last_index.value;
  };
  const std::uint64_t initial_index = get_last_index();
  cluster.stalled_lanes.emplace(leader, Lane::apply);
  for (int count = 0; count < 10; ++count)
    cluster.submit_request(leader, make_grant(true, std::to_string(count)));
  cluster.run_for(20ms);
  EXPECT_GE(get_last_index(), initial_index + 10);
  cluster.stalled_lanes.clear();
  for (int count = 0; count < 10; ++count) EXPECT_TRUE(cluster.wait_for_response().is_applied());
}

TEST_F(AccessOrderTest, ConcurrentGrantsBeyondTheLimitAreNotProposed) {
  constexpr int kGrantCount = 300;
  const std::uint64_t first_index = call_leader(make_request()).index();
  for (int count = 0; count < kGrantCount; ++count)
    cluster.submit_request(leader, make_grant(true, std::to_string(count) + std::string(4000, 'p')));
  std::uint64_t applied_count = 0;
  for (int count = 0; count < kGrantCount; ++count)
    applied_count += cluster.wait_for_response().is_applied() ? 1 : 0;
  EXPECT_LT(applied_count, kGrantCount);
  EXPECT_EQ(call_leader(make_request()).index(), first_index + applied_count + 1);
}

TEST_F(AccessOrderTest, RevocationDoesNotWaitForAMemberListQueryAndEndsIt) {
  cluster.stalled_lanes.emplace(follower, Lane::log);
  cluster.submit_request(leader, make_member_list_query(), kLeakedAdmin, leaked_keys);
  cluster.submit_request(leader, make_revocation());
  EXPECT_TRUE(cluster.wait_for_response().is_applied());
  EXPECT_THAT(cluster.wait_for_response().error_message(), HasSubstr("is revoked"));
}

TEST_F(AccessOrderTest, WriteOvertakesARevocationThatWaitsForAMapChange) {
  ASSERT_EQ(call_leader(make_map_request(map::proto::AdminRequest::START_MAINTENANCE)).index(), 1);
  cluster.submit_request(leader, make_map_request(map::proto::AdminRequest::END_MAINTENANCE));
  cluster.submit_request(leader, make_revocation());
  const Request write = make_request();
  EXPECT_EQ(call_leader(write).request_number(), write.request_number());
}

TEST_F(AccessOrderTest, WriteBehindTheUnappliedRemovalOfItsGrantIsDenied) {
  ASSERT_TRUE(call_leader(make_grant(true)).is_applied());
  cluster.submit_request(leader, make_grant(false));
  cluster.submit_request(leader, make_write(1, "pool/a", "late", 't'), kTenant);
  EXPECT_TRUE(cluster.wait_for_response().is_applied());
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::PERMISSION_DENIED);
  EXPECT_EQ(call_leader(make_get(++request_count, "pool/a")).entries_size(), 0);
}

// The large write starts first, and is still being staged when its client loses its access.
TEST_F(AccessOrderTest, StagedWriteDoesNotFollowTheEndOfItsAccess) {
  const auto expect_refusal_after = [&](const Request& change, const ClientKeys& keys) {
    cluster.filter_packet = [](NodeCluster::Packet& packet) {
      return !packet.has_kind(PeerMessageKind::entry_fragment) &&
             !packet.has_kind(PeerMessageKind::staging_query);
    };
    cluster.submit_request(leader, make_write(1, "pool/a", std::string(100'000, 'v'), 't'), kTenant, keys);
    ASSERT_EQ(call_leader(change).code(), client::proto::OK);
    cluster.filter_packet = {};
    EXPECT_EQ(cluster.wait_for_response().code(), client::proto::OVERLOADED);
    EXPECT_EQ(call_leader(make_get(++request_count, "pool/a")).entries_size(), 0);
  };
  ASSERT_TRUE(call_leader(make_grant(true)).is_applied());
  expect_refusal_after(make_revocation(), leaked_keys);
  expect_refusal_after(make_grant(false), {});
}

TEST_F(AccessOrderTest, ChangesBehindTheUnappliedRevocationOfTheirKeyAreRefused) {
  client::proto::MembershipRequest removal;
  removal.set_operation(client::proto::MembershipRequest::REMOVE);
  removal.set_name(NodeCluster::get_name(follower));
  cluster.submit_request(leader, make_revocation());
  Request membership = make_request();
  membership.set_membership(removal.SerializeAsString());
  for (const Request& request : {membership, make_request(), make_grant(true),
                                 make_map_request(map::proto::AdminRequest::START_MAINTENANCE)}) {
    cluster.submit_request(leader, request, kLeakedAdmin, leaked_keys);
  }
  send_boot(leader, "daemon.0", leaked_keys);
  EXPECT_TRUE(cluster.wait_for_response().is_applied());
  for (int count = 0; count < 4; ++count)
    EXPECT_THAT(cluster.wait_for_response().error_message(), HasSubstr("is revoked"));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_node(leader).get_map_summary().epoch.value, 0);
}

TEST_F(AccessOrderTest, AdmittedMapChangesDoNotFollowTheRevocationOfTheirKey) {
  // This epoch delays the next.
  ASSERT_EQ(call_leader(make_map_request(map::proto::AdminRequest::START_MAINTENANCE)).index(), 1);
  cluster.submit_request(leader, make_map_request(map::proto::AdminRequest::END_MAINTENANCE), kLeakedAdmin,
                         leaked_keys);
  cluster.submit_request(leader, make_revocation());
  EXPECT_TRUE(cluster.wait_for_response().has_admin());
  EXPECT_TRUE(cluster.wait_for_response().is_applied());
}

TEST_F(AccessOrderTest, AdmittedBootDoesNotFollowTheRevocationOfItsKey) {
  ASSERT_EQ(call_leader(make_map_request(map::proto::AdminRequest::START_MAINTENANCE)).index(), 1);
  send_boot(leader, "daemon.0", leaked_keys);
  ASSERT_TRUE(call_leader(make_revocation()).is_applied());
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_node(leader).get_map_summary().up_count, 0);
}

TEST_F(AccessOrderTest, ReadGetsNoValueFromBetweenTheRemovalAndTheReturnOfItsGrant) {
  ASSERT_TRUE(call_leader(make_grant(true)).is_applied());
  Request list;
  list.mutable_list()->set_prefix("pool/");
  for (const Lane lane : kReadLanes) cluster.stalled_lanes.emplace(leader, lane);
  cluster.submit_request(leader, list, kTenant);
  cluster.run_for(20ms);
  ASSERT_TRUE(call_leader(make_grant(false)).is_applied());
  ASSERT_TRUE(call_leader(make_write(++request_count, "pool/secret", "value")).is_applied());
  cluster.stalled_lanes.clear();
  cluster.run_step();  // The snapshot.
  for (const Lane lane : kReadLanes) cluster.stalled_lanes.emplace(leader, lane);
  ASSERT_TRUE(call_leader(make_write(++request_count, "pool/secret", std::nullopt)).is_applied());
  ASSERT_TRUE(call_leader(make_grant(true)).is_applied());
  cluster.stalled_lanes.clear();
  const Response response = cluster.wait_for_response();
  EXPECT_EQ(response.code(), client::proto::PERMISSION_DENIED);
  EXPECT_EQ(response.entries_size(), 0);
}

TEST_F(AccessOrderTest, LeaderRefusesARevokedKeyThatALaggingFollowerAccepts) {
  const auto submit_to_follower = [&](Request request, const ClientKeys& keys) {
    request.set_unreachable_leader(NodeCluster::get_name(leader));
    cluster.submit_request(follower, request, kLeakedAdmin, keys);
  };
  Request watch = make_request();
  watch.mutable_watch()->set_max_wait_ms(5000);
  submit_to_follower(watch, leaked_keys);
  cluster.run_for(20ms);
  cluster.stalled_lanes.emplace(follower, Lane::apply);
  ASSERT_TRUE(call_leader(make_revocation()).is_applied());
  ASSERT_TRUE(call_leader(make_request()).is_applied());
  EXPECT_THAT(cluster.wait_for_response().error_message(), HasSubstr("is revoked"));
  for (const Request& request : {make_request(), make_get(++request_count, "key"), make_grant(true),
                                 make_map_request(map::proto::AdminRequest::START_MAINTENANCE)}) {
    submit_to_follower(request, leaked_keys);
    EXPECT_THAT(cluster.wait_for_response().error_message(), HasSubstr("is revoked"));
  }
  // The same name with a renewed certificate.
  submit_to_follower(make_request(), {leaked_keys.front()});
  EXPECT_TRUE(cluster.wait_for_response().is_applied());

  send_boot(follower, "daemon.0", leaked_keys);
  send_boot(follower, "daemon.1", {leaked_keys.front()});
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_node(leader).get_map_summary().up_count, 1);
}

TEST_F(AccessOrderTest, FollowerServesNoSubscriberWhileItLacksARevocation) {
  cluster.stalled_lanes.emplace(follower, Lane::apply);
  ASSERT_TRUE(call_leader(make_request()).is_applied());
  cluster.run_for(2s);
  EXPECT_TRUE(answers_subscriber(follower));
  ASSERT_TRUE(call_leader(make_revocation()).is_applied());
  cluster.run_for(2s);
  EXPECT_FALSE(answers_subscriber(follower));
  EXPECT_TRUE(answers_subscriber((leader + 2) % 3));
  cluster.stalled_lanes.clear();
  cluster.run_for(1s);
  EXPECT_TRUE(answers_subscriber(follower));
}

// The transport refuses these keys, and nothing else checks the key of another monitor.
TEST_F(AccessOrderTest, FollowerWithAHungDiskRefusesARevokedMonitorKey) {
  for (const Lane lane : {Lane::log, Lane::apply}) cluster.stalled_lanes.emplace(follower, lane);
  ASSERT_TRUE(call_leader(make_revocation()).is_applied());
  cluster.run_for(250ms);
  EXPECT_EQ(cluster.get_node(follower).get_client_service().get_access_policy()->revocations_size(), 0);
  EXPECT_TRUE(cluster.get_node(follower).get_revoked_keys().contains(leaked_keys.back()));
}

TEST_F(AccessOrderTest, EmptyMonitorWithoutAQuorumLearnsARevocationAfterALostReply) {
  ASSERT_TRUE(call_leader(make_revocation()).is_applied());
  cluster.wait_for_convergence();
  int reply_count = 0;
  cluster.filter_packet = [&](const NodeCluster::Packet& packet) {
    return !packet.has_kind(PeerMessageKind::revoked_keys) || ++reply_count > 1;
  };
  cluster.stop_monitor(leader);
  cluster.start_monitor(follower, MemoryDiskImage{});
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_node(follower).get_status().state(), "recovering");
  EXPECT_TRUE(cluster.get_node(follower).get_revoked_keys().contains(leaked_keys.back()));
  EXPECT_EQ(reply_count, 2);
}

TEST_F(AccessOrderTest, FailedMonitorLearnsARevocation) {
  cluster.filter_packet = [&](NodeCluster::Packet& packet) {
    if (packet.recipient != follower || !packet.has_kind(PeerMessageKind::announcement)) return true;
    auto announcement = parse_proto<proto::Announcement>(packet.message.payload.get_text()).value();
    announcement.mutable_state()->set_digest_low(announcement.state().digest_low() + 1);
    packet.message = make_peer_message(kClusterId, PeerMessageKind::announcement, announcement);
    return true;
  };
  cluster.run_until([&] { return cluster.get_node(follower).is_stopped(); });
  ASSERT_TRUE(call_leader(make_revocation()).is_applied());
  cluster.run_for(250ms);
  EXPECT_TRUE(cluster.get_node(follower).get_revoked_keys().contains(leaked_keys.back()));
}

TEST_F(AccessOrderTest, NonmemberCannotRevokeAKey) {
  proto::Announcement announcement;
  announcement.set_revoked_keys_digest(1);
  proto::RevokedKeys keys;
  keys.add_key_fingerprints(leaked_keys.back());
  Node& node = cluster.get_node(follower);
  node.handle_monitor_message("monitor.7",
                              make_peer_message(kClusterId, PeerMessageKind::announcement, announcement));
  node.handle_monitor_message("monitor.7",
                              make_peer_message(kClusterId, PeerMessageKind::revoked_keys, keys));
  EXPECT_TRUE(node.get_revoked_keys().empty());
}

}  // namespace
}  // namespace seqlink::monitor
