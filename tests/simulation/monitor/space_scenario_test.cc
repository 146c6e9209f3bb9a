// Clients that write more than the disks hold. A write beyond a disk's capacity fails, which the cluster
// reports as the violation unexpected_stop.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/monitor/scenario.h"

namespace seqlink::monitor_simulation {
namespace {

using client::proto::Request;
using client::proto::Response;
using client::proto::Transaction;
using testing::HasSubstr;

class SpaceScenarioTest : public ScenarioTest {
 protected:
  static constexpr std::uint64_t kCapacityBytes = 400'000;
  static constexpr std::size_t kValueBytes = 2000;

  SpaceScenarioTest() {
    settings.consensus.retained_log_bytes = 128'000;
    settings.consensus.window_entries = 16;
    settings.space = {.log_floor_bytes = 32'000, .max_write_bytes = 16'000};
  }

  void start_with_capacity(std::uint64_t seed, std::initializer_list<std::size_t> offsets) {
    start_cluster(seed);
    for (const std::size_t offset : offsets)
      workload->get_process(ids[offset]).set_disk_capacity(kCapacityBytes);
    cluster->scheduler.run_for(2s);  // Until each has measured and announced that.
    responses_.clear();
    workload->intercept_response = [this](const Response& response) {
      responses_[response.request_number()] = response;
    };
  }

  static Request make_put(const std::string& key, std::size_t value_bytes = kValueBytes) {
    Request request;
    request.mutable_write()->set_key(key);
    request.mutable_write()->set_value(std::string(value_bytes, 'v'));
    return request;
  }

  static Transaction::Operation& add_operation(Request& request, Transaction::Operation::Kind kind,
                                               const std::string& key = "") {
    Transaction::Operation& operation = *request.mutable_transaction()->add_operations();
    operation.set_kind(kind);
    operation.set_key(key);
    return operation;
  }

  // Sends all requests at once, and repeats those that a client would. Returns their responses.
  std::vector<Response> execute_requests(std::vector<Request> requests) {
    const std::uint64_t first_number = request_count_ + 1;
    for (Request& request : requests) {
      request.set_client_id(std::string(client::kClientIdBytes, 's'));
      request.set_request_number(++request_count_);
      request.set_first_pending_number(first_number);
    }
    const auto is_finished = [this](const Request& request) {
      const auto response = responses_.find(request.request_number());
      return response != responses_.end() &&
             (response->second.code() == client::proto::OK || response->second.exceeds_quota());
    };
    for (int round = 0; !std::ranges::all_of(requests, is_finished); ++round) {
      if (round == 1000 || !cluster->scheduler.get_violation().empty())
        throw std::runtime_error("a request is unfinished; violation: " + cluster->scheduler.get_violation());
      const std::optional<MonitorId> leader = cluster->find_leader();
      for (const Request& request : requests) {
        if (!leader || is_finished(request)) continue;
        cluster->deliver_input(*leader, [this, id = *leader, request] {
          get_node(id).handle_client_message("admin.client0",
                                             client::encode_message(client::MessageType::request, request));
        });
      }
      cluster->scheduler.run_until([&] { return std::ranges::all_of(requests, is_finished); }, 100ms);
    }
    std::vector<Response> responses;
    responses.reserve(requests.size());
    for (const Request& request : requests) responses.push_back(responses_.at(request.request_number()));
    return responses;
  }

  Response execute_request(Request request) { return execute_requests({std::move(request)}).front(); }

  // Writes new keys until the refusals persist, and returns the last one.
  std::string fill_store(std::size_t burst_count = 1, std::size_t value_bytes = kValueBytes) {
    for (int refused_count = 0;;) {
      std::vector<Request> requests;
      while (requests.size() < burst_count)
        requests.push_back(make_put(fmt::format("key/{}", key_count_++), value_bytes));
      if (key_count_ > 100'000) throw std::runtime_error("no write is refused");
      const Response response = execute_requests(std::move(requests)).front();
      refused_count = response.exceeds_quota() ? refused_count + 1 : 0;
      if (refused_count == 2) return response.error_message();
      if (refused_count == 1) cluster->scheduler.run_for(1s);
    }
  }

  void delete_keys() {
    Request request;
    add_operation(request, Transaction::Operation::DELETE_PREFIX, "key/");
    ASSERT_TRUE(execute_request(request).is_applied());
    cluster->scheduler.run_for(1s);
  }

  std::uint64_t get_store_bytes() {
    return get_node(cluster->find_leader().value()).get_status().store_bytes();
  }

 private:
  std::map<std::uint64_t, Response> responses_;
  std::uint64_t request_count_ = 0;
  std::size_t key_count_ = 0;
};

TEST_F(SpaceScenarioTest, NoBurstOrElectionFillsADisk) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    // A monitor that restarts has no smaller disk than the others. See SpaceKnownIssueTest.
    const bool has_restarts = seed % 2 == 0;
    has_restarts ? start_with_capacity(seed, {0, 1, 2, 3, 4}) : start_with_capacity(seed, {seed % 5});
    Scheduler& random = cluster->scheduler;
    cluster->network.conditions.max_latency = random.draw_duration(20ms) + 1ms;
    for (int round = 0; round < 2; ++round) {
      if (has_restarts) {
        random.schedule_after(random.draw_duration(1s),
                              [this] { cluster->restart_monitor(cluster->find_leader().value_or(0)); });
      }
      EXPECT_THAT(fill_store(1 + random.draw_below(200), 500 + random.draw_below(15'000)),
                  HasSubstr("nearly full"));
      EXPECT_GT(get_store_bytes(), kCapacityBytes / 2);
      delete_keys();
    }
    ASSERT_EQ(random.get_violation(), "");
  }
}

TEST_F(SpaceScenarioTest, WarningPrecedesTheRefusalAndBothEndWithADeletion) {
  start_with_capacity(1, {3});
  for (int index = 0; get_node(ids[3]).get_status().space_warning().empty(); ++index) {
    ASSERT_TRUE(execute_request(make_put(fmt::format("key/first/{}", index))).is_applied());
    cluster->scheduler.run_for(50ms);
  }
  EXPECT_FALSE(get_node(ids[3]).get_status().is_full());
  const std::uint64_t warned_bytes = get_store_bytes();
  EXPECT_THAT(fill_store(), HasSubstr(get_node(ids[3]).get_status().name()));
  EXPECT_GT(get_store_bytes(), warned_bytes * 3 / 2);
  EXPECT_TRUE(get_node(ids[3]).get_status().is_full());
  EXPECT_FALSE(get_node(ids[0]).get_status().is_full());

  delete_keys();
  EXPECT_EQ(get_node(ids[3]).get_status().space_warning(), "");
  EXPECT_TRUE(execute_request(make_put("new")).is_applied());
}

TEST_F(SpaceScenarioTest, FullClusterServesAllThatDoesNotEnlargeTheStore) {
  start_with_capacity(1, {0, 1, 2, 3, 4});
  fill_store();
  // Together these are several times as large as the disks.
  for (int count = 0; count < 600; ++count) ASSERT_TRUE(execute_request(make_put("key/0")).is_applied());
  cluster->scheduler.run_for(1s);
  fill_store();
  EXPECT_TRUE(execute_request(make_put("key/0", kValueBytes + 1)).exceeds_quota());
  EXPECT_TRUE(execute_request(make_put("new", 1)).exceeds_quota());

  Request lock;
  Transaction::Operation& grant = add_operation(lock, Transaction::Operation::GRANT_LEASE);
  grant.set_lease_id(7);
  grant.set_ttl_ms(60'000);
  add_operation(lock, Transaction::Operation::PUT, "lock").set_lease_id(7);
  EXPECT_TRUE(execute_request(lock).is_applied());
  Request renewal;
  renewal.mutable_renew_lease()->set_lease_id(7);
  EXPECT_EQ(execute_request(renewal).code(), client::proto::OK);

  Request move;
  add_operation(move, Transaction::Operation::DELETE, "key/1");
  add_operation(move, Transaction::Operation::PUT, "moved").set_value(std::string(kValueBytes, 'v'));
  EXPECT_TRUE(execute_request(move).is_applied());

  const MapEpoch epoch = get_node(ids[0]).get_map_summary().epoch;
  workload->submit_boot(*cluster);
  wait_until([&] { return get_node(ids[0]).get_map_summary().epoch > epoch; });
}

TEST_F(SpaceScenarioTest, FullFollowerCountsOnlyWhileItFollows) {
  for (const bool is_stalled : {false, true}) {
    start_with_capacity(1, {3});
    fill_store();
    if (is_stalled) {
      cluster->stall_lane(ids[3], static_cast<std::size_t>(monitor::Lane::apply),
                          cluster->scheduler.get_time() + 1h);
    } else {
      cluster->kill_monitor(ids[3]);
    }
    cluster->scheduler.run_for(5s);
    EXPECT_TRUE(execute_request(make_put("new")).is_applied());
  }
}

TEST_F(SpaceScenarioTest, DisksThatAnotherProgramFillsStopSmallOverwritesOnlyAsAMajority) {
  start_with_capacity(1, {});
  ASSERT_TRUE(execute_request(make_put("counter", 1)).is_applied());
  ASSERT_TRUE(execute_request(make_put("large", 20'000)).is_applied());
  for (const std::size_t offset : {0, 1, 2}) {
    workload->get_process(ids[offset]).set_disk_capacity(65'000);
    cluster->scheduler.run_for(2s);
    EXPECT_EQ(execute_request(make_put("counter", 2 + offset)).exceeds_quota(), offset == 2);
    EXPECT_TRUE(execute_request(make_put("large", 20'000)).exceeds_quota());
  }
  Request deletion;
  deletion.mutable_write()->set_key("large");
  EXPECT_TRUE(execute_request(deletion).is_applied());
}

TEST_F(SpaceScenarioTest, LogThatIsKeptForASyncFillsNoDisk) {
  start_with_capacity(1, {0, 1, 2, 3});
  cluster->kill_monitor(ids[4]);
  cluster->scheduler.run_for(6s);
  for (int count = 0; count < 200; ++count) ASSERT_TRUE(execute_request(make_put("key")).is_applied());
  cluster->network.held_kinds.set(kSyncChunkKind);
  cluster->restart_monitor(ids[4]);
  wait_until([&] { return cluster->get_status(ids[4]).is_syncing; });
  for (int count = 0; count < 600; ++count) ASSERT_TRUE(execute_request(make_put("key")).is_applied());
  EXPECT_GT(cluster->get_status(ids[0]).log_bytes, settings.consensus.retained_log_bytes);
}

TEST_F(SpaceScenarioTest, SyncThatWouldNotFitDoesNotStart) {
  start_with_capacity(1, {4});
  cluster->kill_monitor(ids[4]);
  cluster->scheduler.run_for(6s);
  for (int index = 0; index < 300; ++index)
    ASSERT_TRUE(execute_request(make_put(fmt::format("key/{}", index))).is_applied());
  cluster->restart_monitor(ids[4]);
  wait_until([&] {
    return get_node(ids[4]).get_status().wait_reason().find("the copy needs") != std::string::npos;
  });
  delete_keys();
  wait_until([&] { return get_node(ids[4]).get_counters().sync_count == 1; });
}

using SpaceKnownIssueTest = SpaceScenarioTest;

TEST_F(SpaceKnownIssueTest, SmallerDiskSurvivesTheEntriesOfItsAbsence) {
  start_with_capacity(1, {3});
  fill_store();
  cluster->pause_monitor(ids[3]);
  cluster->scheduler.run_for(2s);
  for (int index = 0; index < 50; ++index)
    ASSERT_TRUE(execute_request(make_put(fmt::format("new/{}", index))).is_applied());
  cluster->resume_monitor(ids[3]);
  cluster->scheduler.run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cluster->scheduler.get_violation(), ""), "unexpected_stop");
}

TEST_F(SpaceScenarioTest, StoreStopsGrowingAtItsLimit) {
  settings.space.max_store_bytes = 100'000;
  start_with_capacity(1, {});
  EXPECT_THAT(fill_store(/*burst_count=*/30), HasSubstr("max_store_mib"));
  EXPECT_GE(get_store_bytes(), settings.space.max_store_bytes);
  EXPECT_LT(get_store_bytes(), settings.space.max_store_bytes + 2 * kValueBytes);
  EXPECT_TRUE(get_node(ids[1]).get_status().is_full());
  EXPECT_TRUE(execute_request(make_put("key/0")).is_applied());
  delete_keys();
  EXPECT_TRUE(execute_request(make_put("new")).is_applied());
}

}  // namespace
}  // namespace seqlink::monitor_simulation
