// Scripted leases across changes of the leader, outages and a sync.
#include "simulation/monitor/scenario.h"

namespace seqlink::monitor_simulation {
namespace {

using client::proto::Transaction;

class LeaseScenarioTest : public ScenarioTest {
 protected:
  static constexpr std::uint64_t kLeaseId = 1000;

  // The lease has a TTL of 1 s and one key.
  void grant_lease() {
    client::proto::Request request;
    Transaction::Operation& grant = *request.mutable_transaction()->add_operations();
    grant.set_kind(Transaction::Operation::GRANT_LEASE);
    grant.set_lease_id(kLeaseId);
    grant.set_ttl_ms(1000);
    Transaction::Operation& put = *request.mutable_transaction()->add_operations();
    put.set_kind(Transaction::Operation::PUT);
    put.set_key("leased");
    put.set_lease_id(kLeaseId);
    workload->submit_request(*cluster, std::move(request));
    ASSERT_TRUE(workload->wait_for_responses(*cluster));
  }

  void renew_lease() {
    workload->submit_renewal(*cluster, kLeaseId);
    ASSERT_TRUE(workload->wait_for_responses(*cluster));
  }

  bool has_lease(MonitorId id) {
    return get_node(id).get_client_service().get_lease_table().get_lease_count() > 0;
  }
};

TEST_F(LeaseScenarioTest, RenewedLeaseOutlivesLeadersAndThenExpiresOnTime) {
  start_cluster();
  grant_lease();
  for (int round = 0; round < 4; ++round) {
    cluster->scheduler.run_for(800ms);
    cluster->restart_monitor(cluster->find_leader().value());
    cluster->scheduler.run_for(800ms);
    renew_lease();
  }
  const MonitorId leader = cluster->find_leader().value();
  cluster->scheduler.run_for(900ms);
  EXPECT_TRUE(has_lease(leader));
  cluster->scheduler.run_for(200ms);
  EXPECT_FALSE(has_lease(leader));
  verify_cluster();
}

TEST_F(LeaseScenarioTest, SilentFollowerDelaysExpiriesOnlyUntilTheSilenceTimeout) {
  start_cluster();
  grant_lease();
  cluster->scheduler.run_for(300ms);
  cluster->pause_monitor(ids[1]);
  cluster->scheduler.run_for(1300ms);
  EXPECT_TRUE(has_lease(ids[0]));
  cluster->scheduler.run_for(300ms);
  EXPECT_FALSE(has_lease(ids[0]));
  cluster->resume_monitor(ids[1]);
  verify_cluster();
}

TEST_F(LeaseScenarioTest, FollowersThatStallInTurnsDoNotPreventAnExpiry) {
  start_cluster();
  cluster->pause_monitor(ids[1]);
  cluster->scheduler.run_for(500ms);
  grant_lease();
  for (std::size_t turn = 0; turn < 6; ++turn) {
    const MonitorId paused = ids[1 + (turn + 1) % 2];
    cluster->pause_monitor(paused);
    cluster->scheduler.run_for(500ms);
    cluster->resume_monitor(ids[1 + turn % 2]);
    cluster->scheduler.run_for(100ms);
  }
  EXPECT_FALSE(has_lease(ids[0]));
  cluster->resume_monitor(ids[1]);
  verify_cluster();
}

TEST_F(LeaseScenarioTest, RenewalDuringTheExpiryIsNotConfirmed) {
  start_cluster();
  grant_lease();
  cluster->scheduler.run_for(900ms);
  // The read index of a renewal is then confirmed before the revocation commits.
  for (const MonitorId id : ids)
    cluster->set_lane_delay(id, static_cast<std::size_t>(monitor::Lane::log), 100ms);
  wait_until(
      [this] { return get_node(ids[0]).get_client_service().get_lease_table().get_expiry_count() > 0; });
  renew_lease();
  for (const MonitorId id : ids)
    cluster->set_lane_delay(id, static_cast<std::size_t>(monitor::Lane::log), 0ms);
  verify_cluster();
}

TEST_F(LeaseScenarioTest, SyncedMonitorKnowsTheLease) {
  settings.consensus.retained_log_bytes = settings.consensus.max_retained_log_bytes = 0;
  start_cluster();
  grant_lease();
  for (int round = 0; round < 5; ++round) {
    put_keys(10);
    renew_lease();
  }
  cluster->restart_monitor(ids[1], Damage::empty);
  for (int round = 0; round < 200 && get_role(ids[1]) != Role::follower; ++round) {
    cluster->scheduler.run_for(100ms);
    renew_lease();
  }
  EXPECT_GT(get_node(ids[1]).get_counters().sync_count, 0);
  EXPECT_TRUE(has_lease(ids[1]));
  verify_cluster();
}

}  // namespace
}  // namespace seqlink::monitor_simulation
