// What a monitor answers to the requests of an online backup.
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using client::proto::Request;
using client::proto::Response;

class BackupServiceTest : public testing::Test {
 protected:
  BackupServiceTest() {
    cluster.write_keys(200);
    cluster.wait_for_convergence();
  }

  static Request make_request(std::uint64_t chunk_index, std::uint64_t transfer_id = 1) {
    Request request;
    request.set_request_number(chunk_index + 1);
    request.mutable_backup()->set_transfer_id(transfer_id);
    request.mutable_backup()->set_chunk_index(chunk_index);
    return request;
  }

  Response call_follower(const Request& request) { return cluster.execute_request(follower, request); }

  NodeCluster cluster;
  const std::size_t leader = cluster.wait_for_leader();
  const std::size_t follower = (leader + 1) % 3;
};

TEST_F(BackupServiceTest, RefusesEveryRoleButAnAdministrator) {
  for (const char* name : {"client.0#1", "daemon.0#1", "monitor.0#1"}) {
    cluster.submit_request(follower, make_request(0), name);
    EXPECT_EQ(cluster.wait_for_response().code(), client::proto::PERMISSION_DENIED) << name;
  }
}

TEST_F(BackupServiceTest, FollowerSendsNothingUntilItsStoreHasReachedTheReadIndex) {
  cluster.stalled_lanes.emplace(follower, Lane::apply);
  cluster.write_keys(1);
  Request request = make_request(0);
  request.mutable_backup()->set_min_version(cluster.get_node(leader).get_store_state().get_version());
  EXPECT_TRUE(call_follower(request).backup().is_behind());
  cluster.stalled_lanes.clear();
  cluster.wait_for_convergence();
  EXPECT_GE(call_follower(request).backup().version(), request.backup().min_version());
}

TEST_F(BackupServiceTest, StoreOfAnotherHistoryIsRefused) {
  Request request = make_request(0);
  request.mutable_backup()->mutable_write_position()->set_index(100);
  request.mutable_backup()->mutable_write_position()->set_leadership_id(7);
  EXPECT_EQ(call_follower(request).error_message(), "its history lacks the leader's write of version 100");
}

TEST_F(BackupServiceTest, IsolatedMonitorContinuesATransferButStartsNone) {
  ASSERT_EQ(call_follower(make_request(0)).code(), client::proto::OK);
  cluster.filter_packet = [](const NodeCluster::Packet&) { return false; };
  cluster.run_for(5s);
  EXPECT_EQ(call_follower(make_request(1)).code(), client::proto::OK);
  for (const std::size_t id : {leader, follower})
    EXPECT_EQ(cluster.execute_request(id, make_request(0, 2)).code(), client::proto::NOT_LEADER) << id;
}

TEST_F(BackupServiceTest, RevocationEndsATransfer) {
  const ClientKeys keys{std::string(64, 'a')};
  cluster.submit_request(follower, make_request(0), "admin.1#1", keys);
  ASSERT_EQ(cluster.wait_for_response().code(), client::proto::OK);
  Request revocation = make_write(1000, "key", "value");
  revocation.mutable_change_access()->mutable_revoke_certificate()->set_key_fingerprint(keys[0]);
  ASSERT_TRUE(cluster.execute_request(leader, revocation).is_applied());
  cluster.wait_for_convergence();
  cluster.submit_request(follower, make_request(1), "admin.1#1", keys);
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::NOT_LEADER);
}

TEST_F(BackupServiceTest, TransfersAreLimitedUntilOneIsCancelledOrIdle) {
  for (std::uint64_t id = 1; id <= BackupService::kMaxTransferCount; ++id)
    ASSERT_EQ(call_follower(make_request(0, id)).code(), client::proto::OK);
  EXPECT_EQ(call_follower(make_request(0, 100)).code(), client::proto::OVERLOADED);
  Request cancellation = make_request(1);
  cancellation.mutable_backup()->set_is_cancelled(true);
  call_follower(cancellation);
  EXPECT_EQ(call_follower(make_request(0, 100)).code(), client::proto::OK);
  cluster.run_for(SyncConfig().idle_timeout + 1s);
  EXPECT_EQ(call_follower(make_request(1, 100)).code(), client::proto::NOT_FOUND);
  EXPECT_EQ(call_follower(make_request(0, 101)).code(), client::proto::OK);
}

TEST_F(BackupServiceTest, RequestOutOfOrderOrBeyondTheWindowEndsTheTransfer) {
  ASSERT_EQ(call_follower(make_request(0)).code(), client::proto::OK);
  EXPECT_EQ(call_follower(make_request(2)).code(), client::proto::INVALID_ARGUMENT);
  EXPECT_EQ(call_follower(make_request(1)).code(), client::proto::NOT_FOUND);
  cluster.stalled_lanes.emplace(follower, Lane::provide);
  for (std::uint64_t index = 0; index <= client::kBackupWindowChunks; ++index)
    cluster.submit_request(follower, make_request(index, 2));
  EXPECT_EQ(cluster.wait_for_response().request_number(), client::kBackupWindowChunks + 1);
}

TEST_F(BackupServiceTest, LeaderCommitsWhileItsBackupWaitsForTheDisk) {
  cluster.stalled_lanes.emplace(leader, Lane::provide);
  cluster.submit_request(leader, make_request(0));
  EXPECT_TRUE(cluster.execute_request(leader, make_write(1000, "key", "value")).is_applied());
}

TEST_F(BackupServiceTest, StoreThatDiffersFromItsDigestYieldsNoLastChunk) {
  const std::shared_ptr<Database> store = cluster.get_node(follower).get_store();
  require_value(store->write_batch({.mutations = {{make_store_key(Family::key_value, "extra"), "12345678"}},
                                    .metadata = require_value(store->create_snapshot()->read_metadata())},
                                   Durability::synced));
  Response response;
  for (std::uint64_t index = 0; response.code() == client::proto::OK; ++index) {
    response = call_follower(make_request(index));
    ASSERT_FALSE(response.backup().is_last());
  }
  EXPECT_EQ(response.code(), client::proto::STORE_ERROR);
}

}  // namespace
}  // namespace seqlink::monitor
