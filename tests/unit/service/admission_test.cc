// What the leader keeps out of its log, how tenants take turns, and when it may refuse a request.
#include "monitor/service/fair_queue.h"
#include "monitor/storage/encoding.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using client::proto::Request;
using client::proto::Response;
using Operation = client::proto::Transaction::Operation;

constexpr const char* kClientId = "client.a@0123456789abcdef";
constexpr const char* kTenant = "client.a#0123456789abcdef.1";
constexpr const char* kOtherTenant = "client.b#1";
constexpr std::uint64_t kLeaseId = 7;

class AdmissionTest : public testing::Test {
 protected:
  AdmissionTest() { cluster.run_for(1s); }

  // Each write has the first_pending_number 1, so that none cancels another.
  Request make_put(const std::string& key, std::size_t value_bytes = 1) {
    Request request = make_write(++request_count, key, std::string(value_bytes, 'v'));
    request.set_first_pending_number(1);
    return request;
  }

  Request make_transaction(Operation::Kind kind, const std::string& key = "") {
    Request request = make_put("key");
    Operation& operation = *request.mutable_transaction()->add_operations();
    operation.set_kind(kind);
    operation.set_key(key);
    if (key.empty()) operation.set_lease_id(kLeaseId);
    if (kind == Operation::GRANT_LEASE) operation.set_ttl_ms(3'600'000);
    return request;
  }

  Request make_puts(const std::string& prefix, std::size_t put_count) {
    Request request = make_put("key");
    for (std::size_t index = 0; index < put_count; ++index) {
      Operation& put = *request.mutable_transaction()->add_operations();
      put.set_kind(Operation::PUT);
      put.set_key(prefix + std::to_string(index));
    }
    return request;
  }

  Request make_fence(Duration duration) {
    Request request = make_put("key");
    request.mutable_admin()->set_operation(map::proto::AdminRequest::CHANGE_BLOCKLIST);
    request.mutable_admin()->set_key(kClientId);
    request.mutable_admin()->set_duration_ms(static_cast<std::uint64_t>(duration / 1ms));
    return request;
  }

  Request make_quota_change(Quota limits) {
    Request request = make_put("key");
    limits.name = "client.a";
    *request.mutable_change_access()->mutable_set_quota() = client::encode_quota(limits);
    return request;
  }

  Request make_grant_change(bool is_added) {
    Request request = make_put("key");
    client::proto::ChangeAccess& change = *request.mutable_change_access();
    client::proto::Grant& grant = is_added ? *change.mutable_add_grant() : *change.mutable_remove_grant();
    grant.set_name("client.a");
    grant.set_prefix("shared/");
    grant.set_can_write(true);
    return request;
  }

  Request add_deadline(Request request, Duration timeout) {
    Request probe;
    probe.mutable_find_leader();
    client::proto::LeaderTime& deadline = *request.mutable_deadline() = call_leader(probe).leader_time();
    deadline.set_clock_us(deadline.clock_us() + timeout / 1us);
    return request;
  }

  Response call_leader(const Request& request, const std::string& client_name = "admin.0#1") {
    cluster.submit_request(leader, request, client_name);
    return cluster.wait_for_response();
  }

  bool has_key(const std::string& key) {
    cluster.run_for(100ms);
    return call_leader(make_get(++request_count, key)).entries_size() > 0;
  }

  // `client_name` submits `request` 1,000 times, and then another tenant submits `get_count` gets. Returns
  // how many responses to `client_name` precede the last get's.
  int count_responses_before_gets(const Request& request, int get_count,
                                  const std::string& client_name = kTenant) {
    constexpr int kRequestCount = 1000;
    for (int count = 0; count < kRequestCount; ++count) cluster.submit_request(leader, request, client_name);
    for (int count = 0; count < get_count; ++count)
      cluster.submit_request(leader, make_get(++request_count, "client.b/key"), kOtherTenant);
    int response_count = 0;
    int earlier_count = 0;
    std::set<std::string> error_messages;
    for (int count = 0; count < kRequestCount + get_count; ++count) {
      const Response response = cluster.wait_for_response();
      error_messages.insert(response.error_message());
      if (response.request_number() == request.request_number()) {
        ++response_count;
      } else {
        earlier_count = response_count;
      }
    }
    EXPECT_THAT(error_messages, testing::ElementsAre(""));
    return earlier_count;
  }

  std::uint64_t get_last_index() {
    return cluster.get_node(leader).get_replica().get_metadata().last_index.value;
  }

  void block_staging() {
    cluster.filter_packet = [](const NodeCluster::Packet& packet) {
      return !packet.has_kind(PeerMessageKind::entry_fragment) &&
             !packet.has_kind(PeerMessageKind::staging_query);
    };
  }

  // A successor commits `change`, and the old leader still takes itself for the leader.
  void commit_without_leader(const Request& change) {
    cluster.filter_packet = [this](const NodeCluster::Packet& packet) {
      return packet.sender != leader && packet.recipient != leader;
    };
    Node& first = cluster.get_node((leader + 1) % 3);
    Node& second = cluster.get_node((leader + 2) % 3);
    cluster.run_until([&] { return first.is_leader() || second.is_leader(); });
    cluster.run_for(100ms);
    ASSERT_EQ(cluster.execute_request((leader + (first.is_leader() ? 1 : 2)) % 3, change).code(),
              client::proto::OK);
    ASSERT_TRUE(cluster.get_node(leader).is_leader());
  }

  NodeCluster cluster{3, [](NodeConfig& config) { config.consensus.window_entries = 64; }};
  const std::size_t leader = cluster.wait_for_leader();
  std::uint64_t request_count = 0;
};

TEST_F(AdmissionTest, WriteThatArrivesAfterItsDeadlineOrInAnotherTermHasNoEffect) {
  const Request late_write = add_deadline(make_put("late"), 1s);
  const Request timely_write = add_deadline(make_put("timely"), 3s);
  Request write_of_earlier_term = add_deadline(make_put("late"), 3s);
  write_of_earlier_term.mutable_deadline()->set_term(timely_write.deadline().term() - 1);
  cluster.run_for(2s);
  EXPECT_EQ(call_leader(late_write).code(), client::proto::NOT_LEADER);
  EXPECT_EQ(call_leader(write_of_earlier_term).code(), client::proto::NOT_LEADER);
  EXPECT_TRUE(call_leader(timely_write).is_applied());
  EXPECT_FALSE(has_key("late"));
}

TEST_F(AdmissionTest, StagedWriteEndsAtItsDeadline) {
  block_staging();
  cluster.submit_request(leader, add_deadline(make_put("key", 100'000), 500ms));
  cluster.run_for(2s);
  cluster.filter_packet = {};
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::NOT_LEADER);
  EXPECT_FALSE(has_key("key"));
}

TEST_F(AdmissionTest, StagedWriteEndsWithItsSession) {
  block_staging();
  cluster.submit_request(leader, make_put("client.a/key", 100'000), kTenant);
  cluster.get_node(leader).handle_client_reset(kTenant);
  cluster.filter_packet = {};
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::NOT_LEADER);
  EXPECT_FALSE(has_key("client.a/key"));
}

TEST_F(AdmissionTest, LargeWriteEntersTheLogBesideMegabytesOfSmallOnes) {
  cluster.stalled_lanes.emplace(leader, Lane::apply);
  for (int count = 0; count < 400; ++count) cluster.submit_request(leader, make_put("small", 15'000));
  cluster.run_for(100ms);
  const std::uint64_t last_index = get_last_index();
  cluster.submit_request(leader, make_put("client.a/large", 17'000), kTenant);
  cluster.run_for(100ms);
  EXPECT_EQ(get_last_index(), last_index + 1);
}

TEST_F(AdmissionTest, PrefixDeletesOfOneTenantDelayAnotherByFewOfThem) {
  constexpr int kDeleteCount = 200;
  const std::uint64_t first_index = call_leader(make_put("key")).index();
  for (int count = 0; count < kDeleteCount; ++count)
    cluster.submit_request(leader, make_transaction(Operation::DELETE_PREFIX, "client.a/"), kTenant);
  const std::uint64_t last_delete_number = request_count;
  cluster.submit_request(leader, make_put("client.b/key"), kOtherTenant);
  cluster.submit_request(leader, make_transaction(Operation::GET, "client.b/key"), kOtherTenant);
  for (int count = 0; count < kDeleteCount + 2; ++count) {
    const Response response = cluster.wait_for_response();
    ASSERT_TRUE(response.is_applied());
    if (response.request_number() > last_delete_number) {
      EXPECT_LE(response.index(), first_index + 6);
    }
  }
}

TEST_F(AdmissionTest, LargeTransactionsWithPrefixDeletesTakeTurnsToo) {
  constexpr int kDeleteCount = 40;
  const std::uint64_t first_index = call_leader(make_put("key")).index();
  cluster.stalled_lanes.emplace(leader, Lane::apply);
  for (int count = 0; count < kDeleteCount; ++count) {
    Request request = make_transaction(Operation::DELETE_PREFIX, "client.a/directory/");
    Operation& put = *request.mutable_transaction()->add_operations();
    put.set_kind(Operation::PUT);
    put.set_key("client.a/large");
    put.set_value(std::string(20'000, 'v'));
    cluster.submit_request(leader, request, kTenant);
  }
  cluster.run_for(500ms);
  cluster.submit_request(leader, make_transaction(Operation::GET, "client.b/key"), kOtherTenant);
  cluster.stalled_lanes.clear();
  for (int count = 0; count <= kDeleteCount; ++count) {
    const Response response = cluster.wait_for_response();
    ASSERT_TRUE(response.is_applied());
    if (response.request_number() == request_count) {
      EXPECT_LE(response.index(), first_index + 6);
    }
  }
}

TEST_F(AdmissionTest, ManyPutsOfOneTenantDelayAnotherByABoundedNumberOfKeys) {
  constexpr int kTransactionCount = 200;
  const std::uint64_t first_index = call_leader(make_put("key")).index();
  for (int count = 0; count < kTransactionCount; ++count)
    cluster.submit_request(leader, make_puts("client.a/", kMaxTransactionOperationCount), kTenant);
  const std::uint64_t last_flood_number = request_count;
  cluster.submit_request(leader, make_put("client.b/key"), kOtherTenant);
  cluster.submit_request(leader, make_puts("client.b/", 10), kOtherTenant);
  for (int count = 0; count < kTransactionCount + 2; ++count) {
    const Response response = cluster.wait_for_response();
    ASSERT_TRUE(response.is_applied());
    if (response.request_number() > last_flood_number) {
      EXPECT_LE((response.index() - first_index) * kMaxTransactionOperationCount, 7000);
    }
  }
}

TEST_F(AdmissionTest, SmallTransactionPassesThePrefixDeletesOfItsOwnTenant) {
  const std::uint64_t first_index = call_leader(make_put("key")).index();
  for (int count = 0; count < 100; ++count)
    cluster.submit_request(leader, make_transaction(Operation::DELETE_PREFIX, "client.a/old/"), kTenant);
  Response response = call_leader(make_puts("client.a/", 4), kTenant);
  while (response.request_number() != request_count) response = cluster.wait_for_response();
  EXPECT_TRUE(response.is_applied());
  EXPECT_LE(response.index(), first_index + 4);
}

TEST_F(AdmissionTest, FloodOfSmallTransactionsTakesTurns) {
  const std::uint64_t first_index = call_leader(make_put("key")).index();
  for (int count = 0; count < 2000; ++count)
    cluster.submit_request(leader, make_puts("client.a/", 8), kTenant);
  Response response = call_leader(make_puts("client.b/", 8), kOtherTenant);
  while (response.request_number() != request_count) response = cluster.wait_for_response();
  EXPECT_TRUE(response.is_applied());
  EXPECT_LE((response.index() - first_index) * 8, 7000);
}

TEST(FairQueueTest, DroppedItemsCostTheirTenantNothing) {
  constexpr int kDropped = -1;
  FairQueue<int> queue;
  for (int count = 0; count < 100; ++count) {
    queue.add_item("busy", 1, 0);
    queue.add_item("quiet", 64, kDropped);
  }
  queue.add_item("quiet", 1, 1);
  EXPECT_EQ(queue.take_items_if([](int item) { return item == kDropped; }).size(), 100);
  queue.add_item("quiet", 1, 2);
  std::array<int, 4> items{};
  for (int& item : items) item = queue.take_next_item();
  EXPECT_EQ(items, (std::array{0, 1, 0, 2}));
}

TEST_F(AdmissionTest, TenantThatExceedsItsQuotaGetsOnlyItsAcceptedWritesIntoTheLog) {
  ASSERT_TRUE(call_leader(make_quota_change({.max_bytes = 10'000})).is_applied());
  const Request first_write = make_put("client.a/first", 8000);
  ASSERT_TRUE(call_leader(first_write, kTenant).is_applied());
  ASSERT_TRUE(call_leader(make_put("client.a/second", 8000), kTenant).exceeds_quota());
  const std::uint64_t last_index = get_last_index();
  for (int count = 0; count < 10; ++count)
    EXPECT_TRUE(call_leader(make_put("client.a/second", 8000), kTenant).exceeds_quota());
  EXPECT_EQ(get_last_index(), last_index);
  EXPECT_TRUE(call_leader(make_put("client.a/first", 100), kTenant).is_applied());
  EXPECT_TRUE(call_leader(make_put("client.a/second", 8000), kTenant).is_applied());
  // It no longer fits, but its retry record has the result.
  EXPECT_TRUE(call_leader(first_write, kTenant).is_applied());
}

TEST_F(AdmissionTest, DeposedLeaderDoesNotAnswerFenced) {
  ASSERT_TRUE(call_leader(make_transaction(Operation::GRANT_LEASE), kTenant).is_applied());
  ASSERT_EQ(call_leader(make_fence(1h)).code(), client::proto::OK);
  Request renewal = make_put("key");
  renewal.mutable_renew_lease()->set_lease_id(kLeaseId);
  const std::array requests{make_put("client.a/key"), renewal};
  for (const Request& request : requests)
    EXPECT_EQ(call_leader(request, kTenant).code(), client::proto::FENCED);
  commit_without_leader(make_fence(0s));
  for (const Request& request : requests) cluster.submit_request(leader, request, kTenant);
  for (std::size_t count = 0; count < requests.size(); ++count)
    EXPECT_EQ(cluster.wait_for_response().code(), client::proto::NOT_LEADER);
}

TEST_F(AdmissionTest, IsolatedLeaderAnswersAFencedWriteBeforeItSendsTheClientAway) {
  ASSERT_EQ(call_leader(make_fence(1h)).code(), client::proto::OK);
  cluster.filter_packet = [](const NodeCluster::Packet&) { return false; };
  cluster.submit_request(leader, make_put("client.a/key"), kTenant);
  cluster.run_until([&] { return cluster.get_node(leader).get_replica().get_status().is_isolated; });
  Request probe;
  probe.mutable_find_leader();
  const Response response = call_leader(probe, kTenant);
  EXPECT_EQ(response.request_number(), request_count);
  EXPECT_EQ(response.code(), client::proto::NOT_LEADER);
}

TEST_F(AdmissionTest, FencedClientCanCancelItsWrites) {
  ASSERT_EQ(call_leader(make_fence(1h)).code(), client::proto::OK);
  Request cancellation = make_put("key");
  cancellation.mutable_transaction();
  EXPECT_EQ(call_leader(cancellation, kTenant).code(), client::proto::OK);
}

TEST_F(AdmissionTest, DeposedLeaderDoesNotRefuseAWatchForItsQuota) {
  ASSERT_TRUE(call_leader(make_quota_change({.max_watches = 1})).is_applied());
  Request watch = make_put("key");
  watch.mutable_watch()->set_prefix("client.a/");
  watch.mutable_watch()->set_is_new(true);
  watch.set_open_watch_count(2);
  EXPECT_TRUE(call_leader(watch, kTenant).exceeds_quota());
  commit_without_leader(make_quota_change({.max_watches = 2}));
  EXPECT_EQ(call_leader(watch, kTenant).code(), client::proto::NOT_LEADER);
}

TEST_F(AdmissionTest, WatchesOfAFollowerThatStaysDownLeaveTheQuota) {
  ASSERT_TRUE(call_leader(make_quota_change({.max_watches = 1})).is_applied());
  Request watch = make_put("key");
  watch.mutable_watch()->set_prefix("client.a/");
  watch.mutable_watch()->set_is_new(true);
  watch.set_open_watch_count(1);
  watch.set_unreachable_leader(NodeCluster::get_name(leader));
  const std::size_t follower = (leader + 1) % 3;
  cluster.submit_request(follower, watch, kTenant);
  ASSERT_EQ(cluster.wait_for_response().code(), client::proto::OK);
  watch.set_client_id(std::string(client::kClientIdBytes, 'b'));
  ASSERT_TRUE(call_leader(watch, "client.a#2").exceeds_quota());
  cluster.stop_monitor(follower);
  cluster.get_node(leader).handle_monitor_disconnect(NodeCluster::get_name(follower));
  EXPECT_EQ(call_leader(watch, "client.a#2").code(), client::proto::OK);
}

TEST_F(AdmissionTest, RevocationOfALeaseNeedsTheGrantsOfItsKeys) {
  ASSERT_TRUE(call_leader(make_grant_change(true)).is_applied());
  Request grant = make_transaction(Operation::GRANT_LEASE);
  for (const char* key : {"client.a/key", "shared/key"}) {
    Operation& put = *grant.mutable_transaction()->add_operations();
    put.set_kind(Operation::PUT);
    put.set_key(key);
    put.set_lease_id(kLeaseId);
  }
  ASSERT_TRUE(call_leader(grant, kTenant).is_applied());
  ASSERT_TRUE(call_leader(make_grant_change(false)).is_applied());
  const Response refusal = call_leader(make_transaction(Operation::REVOKE_LEASE), kTenant);
  EXPECT_EQ(refusal.code(), client::proto::PERMISSION_DENIED);
  EXPECT_FALSE(refusal.exceeds_quota());
  EXPECT_TRUE(has_key("shared/key"));
  ASSERT_TRUE(call_leader(make_grant_change(true)).is_applied());
  EXPECT_TRUE(call_leader(make_transaction(Operation::REVOKE_LEASE), kTenant).is_applied());
  EXPECT_FALSE(has_key("shared/key"));
}

TEST_F(AdmissionTest, LeaseExpiresWhileThePolicyKeepsChanging) {
  Request grant = make_transaction(Operation::GRANT_LEASE);
  grant.mutable_transaction()->mutable_operations(0)->set_ttl_ms(1000);
  ASSERT_TRUE(call_leader(grant, kTenant).is_applied());
  // A change is pending at each tick.
  for (std::uint64_t count = 1; count <= 200; ++count) {
    cluster.stalled_lanes.emplace(leader, Lane::apply);
    cluster.submit_request(leader, make_quota_change({.max_watches = count}));
    cluster.run_for(10ms);
    cluster.stalled_lanes.clear();
    for (Response response; response.request_number() != request_count;)
      response = cluster.wait_for_response();
  }
  EXPECT_EQ(cluster.get_node(leader).get_client_service().get_lease_table().get_lease_count(), 0);
}

TEST_F(AdmissionTest, RenewalsThatReachAnIsolatedLeaderExpireNoOtherLease) {
  const LeaseTable& leases = cluster.get_node(leader).get_client_service().get_lease_table();
  for (const std::uint64_t id : {kLeaseId, kLeaseId + 1}) {
    Request grant = make_transaction(Operation::GRANT_LEASE);
    grant.mutable_transaction()->mutable_operations(0)->set_lease_id(id);
    grant.mutable_transaction()->mutable_operations(0)->set_ttl_ms(1000);
    ASSERT_TRUE(call_leader(grant, kTenant).is_applied());
  }
  const consensus::Term term = cluster.get_node(leader).get_replica().get_status().term;
  cluster.filter_packet = [](const NodeCluster::Packet&) { return false; };
  for (int count = 0; count < 19; ++count) {
    Request renewal = make_put("key");
    renewal.mutable_renew_lease()->set_lease_id(kLeaseId);
    cluster.submit_request(leader, renewal, kTenant);
    cluster.run_for(50ms);
  }
  // The followers stay apart, so that they elect nobody.
  cluster.filter_packet = [this](const NodeCluster::Packet& packet) {
    return packet.sender == leader || packet.recipient == leader;
  };
  cluster.run_for(200ms);
  const consensus::ReplicaStatus status = cluster.get_node(leader).get_replica().get_status();
  ASSERT_TRUE(status.term == term && status.role == consensus::Role::leader && !status.is_isolated);
  EXPECT_EQ(leases.get_expiry_count(), 0);
  cluster.run_for(1500ms);
  EXPECT_EQ(leases.get_lease_count(), 0);
}

// The node's thread answers these, and sends no heartbeat meanwhile.
TEST_F(AdmissionTest, LeaseListsOfOneTenantDelayAnotherReadByFewOfThem) {
  Request list;
  list.mutable_list_leases();
  EXPECT_LE(count_responses_before_gets(list, 1), 16);
}

TEST_F(AdmissionTest, ReadsOfThePolicyOrTheMapDelayAnotherReadByFewOfThem) {
  Request policy_read;
  policy_read.mutable_get_access();
  Request map_read;
  map_read.mutable_admin()->set_operation(map::proto::AdminRequest::LIST);
  EXPECT_LE(count_responses_before_gets(policy_read, 1, "admin.0#1"), 16);
  EXPECT_LE(count_responses_before_gets(map_read, 1), 16);
}

// A list costs its tenant as much as 8 gets.
TEST_F(AdmissionTest, LeaseListsGetFewerTurnsThanTheGetsOfAnotherTenant) {
  Request list;
  list.mutable_list_leases();
  EXPECT_LE(count_responses_before_gets(list, 400), 16 + 400 / 8);
}

TEST_F(AdmissionTest, ListsOfOneTenantDelayNoRenewalAndAnotherReadByOneBatch) {
  ASSERT_TRUE(call_leader(make_transaction(Operation::GRANT_LEASE), kOtherTenant).is_applied());
  for (const Lane lane : kReadLanes) cluster.stalled_lanes.emplace(leader, lane);
  Request list;
  list.mutable_list()->set_prefix("client.a/");
  for (int count = 0; count < 1000; ++count) cluster.submit_request(leader, list, kTenant);
  Request renewal = make_put("key");
  renewal.mutable_renew_lease()->set_lease_id(kLeaseId);
  ASSERT_EQ(call_leader(renewal, kOtherTenant).leases_size(), 1);
  cluster.submit_request(leader, make_get(++request_count, "client.b/key"), kOtherTenant);
  cluster.run_for(20ms);
  cluster.stalled_lanes.clear();
  int list_count = 0;
  while (cluster.wait_for_response().request_number() != request_count) ++list_count;
  EXPECT_LE(list_count, 32);
}

TEST(AdministratorLeaseTest, AdministratorExceedsTheDefaultLeaseQuota) {
  NodeCluster cluster(1);
  cluster.run_for(1s);
  constexpr std::uint64_t kBatchCount = 128;
  for (std::uint64_t number = 1; number <= kMaxLeasesPerName + kBatchCount; ++number) {
    Request request = make_write(number, "", "");
    Operation& grant = *request.mutable_transaction()->add_operations();
    grant.set_kind(Operation::GRANT_LEASE);
    grant.set_lease_id(number);
    grant.set_ttl_ms(3'600'000);
    cluster.submit_request(0, request);
    for (std::uint64_t count = 0; number % kBatchCount == 0 && count < kBatchCount; ++count)
      ASSERT_TRUE(cluster.wait_for_response().is_applied()) << number;
  }
}

}  // namespace
}  // namespace seqlink::monitor
