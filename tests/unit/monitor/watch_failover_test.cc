// Watches that continue on a leader which has synced or restarted.
#include "client/membership.pb.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using client::proto::MembershipRequest;
using client::proto::Request;
using client::proto::Response;

class WatchFailoverTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kWatchRequestNumber = 1000;
  // Half of it also holds the entries of several elections.
  static constexpr std::size_t kRetainedLogBytes = 16384;

  static Request make_watch(std::uint64_t after_version, std::uint32_t max_wait_ms) {
    Request request;
    request.set_request_number(kWatchRequestNumber);
    request.mutable_watch()->set_prefix("watched/");
    request.mutable_watch()->set_after_version(after_version);
    request.mutable_watch()->set_max_wait_ms(max_wait_ms);
    request.mutable_watch()->set_accepts_progress(true);
    return request;
  }

  std::uint64_t get_store_version() { return cluster.get_node(leader).get_store_state().get_version(); }

  void start_waiting_watch() {
    start_version = get_store_version();
    cluster.submit_request(leader, make_watch(start_version, 5000));
    cluster.run_for(10ms);
  }

  // The after_version of the client's next request.
  [[nodiscard]] std::uint64_t get_watch_version() const {
    std::uint64_t version = start_version;
    for (const client::proto::WatchProgress& progress : cluster.watch_progress_messages) {
      if (std::ranges::count(progress.request_numbers(), kWatchRequestNumber) > 0)
        version = std::max(version, progress.index());
    }
    return version;
  }

  void change_follower_membership(MembershipRequest::Operation operation) {
    MembershipRequest change;
    change.set_operation(operation);
    change.set_name(NodeCluster::get_name(follower));
    change.set_address("192.0.2.1:710" + std::to_string(follower));
    Request request;
    request.set_membership(change.SerializeAsString());
    EXPECT_EQ(cluster.execute_request(leader, request).error_message(), "");
  }

  void trim_logs() {
    cluster.write_keys(200);
    cluster.run_for(30s);
  }

  void sync_follower() {
    cluster.start_monitor(follower, MemoryDisk().get_durable_image());
    cluster.run_until([this] {
      return cluster.get_node(leader).get_replica().get_committed_membership().count_voters() == 3;
    });
    cluster.wait_for_convergence();
    EXPECT_GT(cluster.get_node(follower).get_replica().get_status().base.index.value, start_version);
  }

  // Until `id` leads, each other leader loses power.
  Response resume_watch_on(std::size_t id) {
    for (int attempt_count = 0; attempt_count < 100 && cluster.wait_for_leader() != id; ++attempt_count) {
      cluster.start_monitor(cluster.wait_for_leader());
      cluster.wait_for_convergence();
    }
    EXPECT_TRUE(cluster.get_node(id).is_leader());
    return cluster.execute_request(id, make_watch(get_watch_version(), 0));
  }

  // As a client does after NOT_FOUND from the leader.
  Response resume_watch_on_third_monitor() {
    Request request = make_watch(get_watch_version(), 0);
    request.mutable_local_read();
    return cluster.execute_request(3 - leader - follower, request);
  }

  void depose_leader() {
    cluster.filter_packet = [this](NodeCluster::Packet& packet) { return packet.sender != leader; };
    cluster.run_until([this] { return !cluster.get_node(leader).is_leader(); });
    cluster.filter_packet = nullptr;
  }

  NodeCluster cluster{3, [](NodeConfig& config) { config.consensus.retained_log_bytes = kRetainedLogBytes; }};
  const std::size_t leader = cluster.wait_for_leader();
  const std::size_t follower = (leader + 1) % 3;
  std::uint64_t start_version = 0;
};

TEST_F(WatchFailoverTest, IdleWatchContinuesOnAnAddedMonitor) {
  trim_logs();
  change_follower_membership(MembershipRequest::REMOVE);
  cluster.stop_monitor(follower);
  start_waiting_watch();
  change_follower_membership(MembershipRequest::ADD);
  sync_follower();
  EXPECT_EQ(resume_watch_on(follower).code(), client::proto::OK);
}

TEST_F(WatchFailoverTest, DeposedLeaderAdvancesAWaitingWatch) {
  start_waiting_watch();
  cluster.write_keys(3);
  const std::uint64_t expected_version = get_store_version();
  depose_leader();
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::NOT_LEADER);
  EXPECT_EQ(get_watch_version(), expected_version);
}

TEST_F(WatchFailoverTest, WatchWithAnUndeliveredChangeDoesNotAdvance) {
  start_waiting_watch();
  for (const Lane lane : kReadLanes) cluster.stalled_lanes.emplace(leader, lane);
  const Response write = cluster.execute_request(leader, make_write(1, "watched/key", "value"));
  ASSERT_TRUE(write.is_applied());
  change_follower_membership(MembershipRequest::REMOVE);
  depose_leader();
  EXPECT_LT(get_watch_version(), write.index());
}

TEST_F(WatchFailoverTest, FollowerContinuesAWatchThatPrecedesTheSyncOfTheLeader) {
  trim_logs();
  start_waiting_watch();
  cluster.write_keys(3);
  sync_follower();
  EXPECT_EQ(resume_watch_on(follower).code(), client::proto::NOT_FOUND);
  const Response response = resume_watch_on_third_monitor();
  EXPECT_EQ(response.error_message(), "");
  EXPECT_GE(response.index(), cluster.get_node(follower).get_replica().get_status().base.index.value);
}

// The leader has applied a change of the watch, and another one that only its followers have logged.
class LaggingLogTest : public WatchFailoverTest {
 protected:
  LaggingLogTest() {
    start_version = get_store_version();
    EXPECT_TRUE(cluster.execute_request(leader, make_write(1, "watched/logged", "value")).is_applied());
    cluster.run_for(1s);
    cluster.stalled_lanes.emplace(leader, Lane::log);
    cluster.write_keys(2);
    EXPECT_TRUE(cluster.execute_request(leader, make_write(2, "watched/unlogged", "value")).is_applied());
  }

  void restart_leader() {
    cluster.start_monitor(leader);
    cluster.stalled_lanes.clear();
  }

  void expect_both_changes() { expect_both_changes(resume_watch_on(leader)); }

  static void expect_both_changes(const Response& response) {
    ASSERT_EQ(response.entries_size(), 2) << response.error_message();
    EXPECT_EQ(response.entries(0).key(), "watched/logged");
    EXPECT_EQ(response.entries(1).key(), "watched/unlogged");
  }
};

TEST_F(LaggingLogTest, CleanStopLogsTheAppliedEntriesAndNoOthers) {
  const consensus::Position applied = cluster.get_node(leader).get_store_state().applied;
  cluster.submit_request(leader, make_write(3, "uncommitted", "value"));
  require_value(cluster.get_node(leader).finish_writes());
  restart_leader();
  EXPECT_EQ(cluster.get_node(leader).get_replica().get_status().last_position, applied);
  expect_both_changes();
}

TEST_F(LaggingLogTest, CleanStopOfADeposedLeaderKeepsItsLog) {
  depose_leader();
  cluster.run_for(1s);
  require_value(cluster.get_node(leader).finish_writes());
  restart_leader();
  expect_both_changes();
}

TEST_F(LaggingLogTest, FollowerProvidesTheChangesThatACrashHasRemovedFromTheLog) {
  // Over half of retained_log_bytes, which starts a flush.
  ASSERT_TRUE(cluster.execute_request(leader, make_write(3, "other", std::string(kRetainedLogBytes / 2, 'v')))
                  .is_applied());
  cluster.run_for(50ms);
  restart_leader();
  EXPECT_EQ(resume_watch_on(leader).code(), client::proto::NOT_FOUND);
  expect_both_changes(resume_watch_on_third_monitor());
}

}  // namespace
}  // namespace seqlink::monitor
