#include "monitor/storage/encoding.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using client::proto::Request;
using client::proto::Response;
using testing::ElementsAre;

constexpr const char* kTenant = "client.tenant#1";

Request make_probe(const client::proto::WritePosition& seen_position = {}) {
  Request request;
  *request.mutable_find_leader()->mutable_seen_position() = seen_position;
  return request;
}

Request make_watch(const std::string& prefix, std::uint64_t after_version, std::uint32_t max_wait_ms = 0) {
  Request request;
  request.set_request_number(1000);
  request.mutable_watch()->set_prefix(prefix);
  request.mutable_watch()->set_after_version(after_version);
  request.mutable_watch()->set_max_wait_ms(max_wait_ms);
  return request;
}

Request make_grant(std::uint64_t request_number, const std::string& name, const std::string& prefix,
                   bool can_write) {
  Request request = make_write(request_number, "", "", 'g');
  client::proto::Grant& grant = *request.mutable_change_access()->mutable_add_grant();
  grant.set_name(name);
  grant.set_prefix(prefix);
  grant.set_can_write(can_write);
  return request;
}

std::vector<std::string> list_changes(const Response& response) {
  std::vector<std::string> changes;
  for (const auto& entry : response.entries())
    changes.push_back(entry.key() + (entry.is_deleted() ? " deleted" : "=" + entry.value()));
  return changes;
}

Response call_leader(NodeCluster& cluster, const Request& request,
                     const std::string& client_name = "admin.0#1") {
  cluster.submit_request(cluster.wait_for_leader(), request, client_name);
  return cluster.wait_for_response();
}

TEST(ClientServiceTest, RefusesAnotherClusterId) {
  NodeCluster cluster(1);
  Request probe = make_probe();
  probe.set_cluster_id(kClusterId);
  EXPECT_EQ(call_leader(cluster, probe).code(), client::proto::OK);
  probe.set_cluster_id("restored");
  EXPECT_EQ(call_leader(cluster, probe).code(), client::proto::WRONG_CLUSTER);
}

TEST(ClientServiceTest, RolledBackClusterSaysSoEvenAfterItPassesTheSeenIndex) {
  NodeCluster cluster(1);
  const Response kept = call_leader(cluster, make_write(1, "key", "kept"));
  const MemoryDiskImage image = cluster.get_disk(0).get_durable_image();
  cluster.start_monitor(0);
  cluster.wait_for_convergence();
  const Response lost = call_leader(cluster, make_write(2, "key", "lost"));
  // The rolled-back monitor uses the same term and index again.
  cluster.start_monitor(0, image);
  cluster.wait_for_convergence();
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(call_leader(cluster, make_probe(lost.position())).code(), client::proto::CLUSTER_BEHIND);
    EXPECT_EQ(call_leader(cluster, make_probe(kept.position())).code(), client::proto::OK);
    cluster.write_keys(10);
  }
  EXPECT_THAT(cluster.get_log(0), HasSubstr("the cluster has lost confirmed writes"));
}

TEST(ClientServiceTest, ListOfGrantsHasThePositionOfTheirLastChange) {
  NodeCluster cluster(1);
  const Response change = call_leader(cluster, make_grant(1, "client.tenant", "pool/", true));
  Request get_access;
  get_access.mutable_get_access();
  EXPECT_EQ(call_leader(cluster, get_access).position().index(), change.index());
}

TEST(ClientServiceTest, RetryAfterItsRecordExpiredIsNotAppliedAgain) {
  NodeCluster cluster(3, [](NodeConfig& config) { config.retry_record_lifetime = 20s; });
  Request suspended_write = make_write(1, "key", "old");
  suspended_write.set_first_seen_index(call_leader(cluster, make_probe()).index());
  ASSERT_TRUE(call_leader(cluster, suspended_write).is_applied());
  cluster.run_for(30s);
  // The same client creates a new record before it retries.
  Request new_write = make_write(2, "key", "new");
  new_write.set_first_pending_number(1);
  new_write.set_first_seen_index(call_leader(cluster, make_probe()).index());
  ASSERT_TRUE(call_leader(cluster, new_write).is_applied());
  EXPECT_EQ(call_leader(cluster, suspended_write).code(), client::proto::RECORD_EXPIRED);
  EXPECT_THAT(list_changes(call_leader(cluster, make_get(3, "key"))), ElementsAre("key=new"));
}

TEST(ClientServiceTest, PaddedWriteIsRefusedBeforeItIsProposed) {
  NodeCluster cluster(1);
  const consensus::Position last_position = cluster.get_node(0).get_replica().get_status().last_position;
  const std::string unknown_field = "\xfa\x07\x80\x80\x01" + std::string(16384, 'p');
  const std::string repeated_field = make_write(1, "key", std::string(16384, 'p')).SerializeAsString();
  Request forged;
  forged.mutable_proposal()->set_needs_upgrade_grant(true);
  for (const std::string& padding : {unknown_field, repeated_field, forged.SerializeAsString()}) {
    Message message = client::encode_message(client::MessageType::request, make_write(1, "key", "v"));
    message.payload = Payload::adopt_string(padding + std::string(message.payload.get_text()));
    cluster.get_node(0).handle_client_message("admin.0#1", message);
    EXPECT_EQ(cluster.wait_for_response().code(), client::proto::INVALID_ARGUMENT);
  }
  EXPECT_EQ(cluster.get_node(0).get_replica().get_status().last_position, last_position);
}

TEST(ClientServiceTest, NameWithoutGrantReachesOnlyItsOwnPrefix) {
  NodeCluster cluster(1);
  EXPECT_TRUE(call_leader(cluster, make_write(1, "client.tenant/key", "v"), kTenant).is_applied());
  Request list;
  list.mutable_list()->set_prefix("client.tenant");
  Request get_access;
  get_access.mutable_get_access();
  for (const Request& request : {make_write(2, "client.tenant2/key", "v"),
                                 make_write(3, "pool/a", std::nullopt), make_get(4, "client.tenant"), list,
                                 make_watch("", 0), get_access, make_grant(5, "client.tenant", "", true)}) {
    EXPECT_EQ(call_leader(cluster, request, kTenant).code(), client::proto::PERMISSION_DENIED);
  }
  EXPECT_THAT(cluster.get_log(0), HasSubstr("client.tenant has no write grant that covers \"pool/a\""));
  EXPECT_THAT(call_leader(cluster, make_write(1, "monitor.9/key", "v"), "monitor.9#1").error_message(),
              HasSubstr("not a member"));
}

TEST(ClientServiceTest, GrantsSurviveSyncAndFailover) {
  NodeCluster cluster;
  ASSERT_TRUE(call_leader(cluster, make_grant(1, "client.*", "pool/", false)).is_applied());
  ASSERT_TRUE(call_leader(cluster, make_grant(2, "client.tenant", "pool/a", true)).is_applied());
  cluster.write_keys(100);
  cluster.run_for(10s);
  for (std::size_t id = 0; id < 3; ++id) {
    cluster.start_monitor(id, MemoryDiskImage{});
    cluster.wait_for_convergence();
  }
  EXPECT_TRUE(call_leader(cluster, make_write(1, "pool/a1", "v"), kTenant).is_applied());
  EXPECT_EQ(call_leader(cluster, make_get(2, "pool/b"), kTenant).code(), client::proto::OK);
  EXPECT_EQ(call_leader(cluster, make_write(3, "pool/b", "v"), kTenant).code(),
            client::proto::PERMISSION_DENIED);
  EXPECT_EQ(call_leader(cluster, make_get(1, "pool/b"), "daemon.0#1").code(),
            client::proto::PERMISSION_DENIED);
}

TEST(ClientServiceTest, WatchSkipsRetriesAndFailedConditionsAcrossARestartOfAllMonitors) {
  NodeCluster cluster;
  Request failed_condition = make_write(2, "a/1", "never");
  failed_condition.mutable_write()->set_expected_version(0);
  for (const Request& request :
       {make_write(1, "a/1", "x"), make_write(1, "a/1", "x"), failed_condition, make_write(3, "b", "y"),
        make_write(4, "a/1", ""), make_write(5, "a/1", std::nullopt), make_write(6, "a/1", std::nullopt)}) {
    ASSERT_EQ(call_leader(cluster, request).code(), client::proto::OK);
  }
  for (std::size_t id = 0; id < 3; ++id) cluster.start_monitor(id);
  EXPECT_THAT(list_changes(call_leader(cluster, make_watch("a/", 0))),
              ElementsAre("a/1=x", "a/1=", "a/1 deleted"));
  EXPECT_EQ(call_leader(cluster, make_watch("a/", 1000)).code(), client::proto::INVALID_ARGUMENT);
}

TEST(ClientServiceTest, WaitingWatchOutlivesTheLogButALaggingOneIsCancelled) {
  NodeCluster cluster(1);
  const std::uint64_t start_version = call_leader(cluster, make_probe()).index();
  cluster.submit_request(0, make_watch("a/", start_version, 1000));
  for (int round = 0; round < 4; ++round) {
    cluster.write_keys(50);
    cluster.run_for(100ms);
  }
  ASSERT_GT(cluster.get_node(0).get_replica().get_status().base.index.value, start_version);
  ASSERT_TRUE(call_leader(cluster, make_write(1, "a/1", "x")).is_applied());
  EXPECT_THAT(list_changes(cluster.wait_for_response()), ElementsAre("a/1=x"));
  // Only trimmed changes under its own prefix cancel a watch.
  EXPECT_THAT(list_changes(call_leader(cluster, make_watch("a/", start_version))), ElementsAre("a/1=x"));
  const Response cancelled = call_leader(cluster, make_watch("key", start_version));
  EXPECT_EQ(cancelled.code(), client::proto::NOT_FOUND);
  EXPECT_THAT(cancelled.error_message(), HasSubstr("the watch is cancelled"));
}

TEST(ClientServiceTest, ThousandsOfWatchesOfOneClientDoNotRefuseItsRead) {
  NodeCluster cluster(1);
  const std::uint64_t version = call_leader(cluster, make_write(1, "key", "value")).index();
  for (int index = 0; index < 5000; ++index)
    cluster.submit_request(0, make_watch(std::to_string(index), version, 5000));
  EXPECT_THAT(list_changes(call_leader(cluster, make_get(2, "key"))), ElementsAre("key=value"));
}

TEST(ClientServiceTest, FollowerForwardsOnlyToItsLeaderAndUnderTheClientsName) {
  NodeCluster cluster;
  cluster.run_for(1s);
  const std::size_t leader = cluster.wait_for_leader();
  const auto call_follower = [&](Request request, std::size_t named_leader) {
    request.set_unreachable_leader(NodeCluster::get_name(named_leader));
    cluster.submit_request((leader + 1) % 3, request, kTenant);
    return cluster.wait_for_response();
  };
  EXPECT_TRUE(call_follower(make_write(1, "client.tenant/key", "v"), leader).is_applied());
  EXPECT_THAT(list_changes(call_follower(make_get(2, "client.tenant/key"), leader)),
              ElementsAre("client.tenant/key=v"));
  EXPECT_EQ(call_follower(make_write(3, "other", "v"), leader).code(), client::proto::PERMISSION_DENIED);
  EXPECT_EQ(call_follower(make_get(4, "client.tenant/key"), (leader + 2) % 3).code(),
            client::proto::NOT_LEADER);
  cluster.filter_packet = [](NodeCluster::Packet& packet) {
    return !packet.has_kind(PeerMessageKind::forwarded_response);
  };
  EXPECT_EQ(call_follower(make_write(5, "client.tenant/key", "w"), leader).code(),
            client::proto::OUTCOME_UNKNOWN);
}

TEST(ClientServiceTest, ForwardedWatchesStayPendingWhileABacklogOfResponsesArrives) {
  NodeCluster cluster;
  cluster.run_for(std::chrono::seconds(1));
  const std::size_t leader = cluster.wait_for_leader();
  std::deque<NodeCluster::Packet> backlog;
  cluster.filter_packet = [&](NodeCluster::Packet& packet) {
    if (!packet.has_kind(PeerMessageKind::forwarded_response)) return true;
    backlog.push_back(packet);
    return false;
  };
  for (std::uint64_t number = 1; number <= 3; ++number) {
    client::proto::Request watch;
    watch.set_request_number(number);
    watch.set_unreachable_leader(NodeCluster::get_name(leader));
    watch.mutable_watch()->set_max_wait_ms(100);
    cluster.submit_request((leader + 1) % 3, watch);
  }
  for (std::size_t index = 0; index < 2; ++index) {
    cluster.run_for(std::chrono::seconds(8));
    cluster.filter_packet = nullptr;
    cluster.packets.push_back(backlog.at(index));
    EXPECT_EQ(cluster.wait_for_response().code(), client::proto::OK);
  }
  // The third response is lost.
  const TimePoint last_response_time = cluster.get_time();
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::NOT_LEADER);
  EXPECT_LT(cluster.get_time() - last_response_time, std::chrono::seconds(12));
}

TEST(ClientServiceTest, ForwardedReadsStayPendingDuringATransferUntilTheSessionIsReset) {
  NodeCluster cluster;
  cluster.run_for(1s);
  const std::size_t leader = cluster.wait_for_leader();
  Node& follower = cluster.get_node((leader + 1) % 3);
  std::vector<NodeCluster::Packet> backlog;
  cluster.filter_packet = [&](NodeCluster::Packet& packet) {
    if (!packet.has_kind(PeerMessageKind::forwarded_response)) return true;
    backlog.push_back(packet);
    return false;
  };
  for (Request read : {make_get(1, "key"), make_get(2, "key")}) {
    read.set_unreachable_leader(NodeCluster::get_name(leader));
    cluster.submit_request((leader + 1) % 3, read);
  }
  for (int count = 0; count < 40; ++count) {
    cluster.run_for(5s);
    follower.handle_leader_transfer();
  }
  cluster.filter_packet = nullptr;
  cluster.packets.push_back(backlog.at(0));
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::OK);
  const TimePoint reset_time = cluster.get_time();
  follower.handle_monitor_reset(NodeCluster::get_name(leader));
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::NOT_LEADER);
  EXPECT_EQ(cluster.get_time(), reset_time);
}

TEST(ClientServiceTest, ReadThatHasWaitedPastItsTimeoutGetsNoValue) {
  NodeCluster cluster;
  const std::size_t leader = cluster.wait_for_leader();
  ASSERT_TRUE(call_leader(cluster, make_write(1, "key", "value")).is_applied());
  cluster.stalled_lanes.emplace(leader, Lane::apply);
  cluster.submit_request(leader, make_write(2, "key", "other"));
  cluster.run_for(20ms);
  for (const std::uint64_t timeout_ms : {50, 500}) {
    Request read = make_get(timeout_ms, "key");
    read.set_timeout_ms(timeout_ms);
    cluster.submit_request(leader, read);
  }
  cluster.run_for(100ms);
  cluster.stalled_lanes.clear();
  EXPECT_TRUE(cluster.wait_for_response().is_applied());
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::OVERLOADED);
  EXPECT_EQ(cluster.wait_for_response().entries_size(), 1);
}

TEST(ClientServiceTest, ThousandsOfForwardedWatchesDoNotRefuseAForwardedWrite) {
  NodeCluster cluster;
  cluster.run_for(1s);
  const std::size_t leader = cluster.wait_for_leader();
  const std::uint64_t version = call_leader(cluster, make_write(1, "key", "value")).index();
  const auto submit_to_follower = [&](Request request) {
    request.set_unreachable_leader(NodeCluster::get_name(leader));
    cluster.submit_request((leader + 1) % 3, request);
  };
  Request watch = make_watch("idle/", version, 5000);
  for (std::uint64_t number = 1000; number < 6000; ++number) {
    watch.set_request_number(number);
    submit_to_follower(watch);
  }
  submit_to_follower(make_write(2, "key", "other"));
  EXPECT_TRUE(cluster.wait_for_response().is_applied());
}

TEST(RecentChangesTest, PlansExactlyTheEntriesUnderThePrefixThatItStillKnows) {
  constexpr std::uint64_t kEntryCount = 3000;
  RecentChanges changes({}, /*capacity_bytes=*/60'000);
  const auto get_key = [](std::uint64_t index) { return std::to_string(index * 7919 % 1000); };
  for (std::uint64_t index = 1; index <= kEntryCount; ++index)
    changes.add_entry({index}, {get_key(index)}, 1 << 20);
  const ChangePlan evicted = changes.plan_read("12", {5});
  ASSERT_EQ(evicted.ranges.size(), 1);
  EXPECT_EQ(evicted.ranges[0].first.value, 6);
  EXPECT_EQ(evicted.ranges[0].last, evicted.last_index);
  for (std::uint64_t after = evicted.last_index.value; after <= kEntryCount; after += 97) {
    std::vector<std::uint64_t> expected_indexes;
    for (std::uint64_t index = after + 1; index <= kEntryCount; ++index) {
      if (get_key(index).starts_with("12")) expected_indexes.push_back(index);
    }
    const ChangePlan plan = changes.plan_read("12", {after});
    std::vector<std::uint64_t> planned_indexes;
    for (const consensus::IndexRange& range : plan.ranges) {
      EXPECT_EQ(range.first, range.last);
      planned_indexes.push_back(range.first.value);
    }
    EXPECT_EQ(planned_indexes, expected_indexes);
    EXPECT_EQ(plan.last_index.value, kEntryCount);
  }
}

TEST(RequestQuotaTest, PastItsLimitAdmitsOnlyTheFirstSmallRequestOfAClient) {
  RequestQuota quota(2, 1 << 20);
  EXPECT_TRUE(quota.try_admit_request("busy", 1));
  EXPECT_TRUE(quota.try_admit_request("busy", 1));
  EXPECT_FALSE(quota.try_admit_request("busy", 1));
  EXPECT_FALSE(quota.try_admit_request("large", 1 << 19));
  EXPECT_TRUE(quota.try_admit_request("first", 1));
  EXPECT_TRUE(quota.try_admit_request("second", 1));
  EXPECT_FALSE(quota.try_admit_request("third", 1));
  for (const char* name : {"busy", "first", "second"}) quota.release_request(name, 1);
  EXPECT_TRUE(quota.try_admit_request("busy", 1));
}

}  // namespace
}  // namespace seqlink::monitor
