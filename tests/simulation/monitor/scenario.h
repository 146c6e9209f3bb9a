// Steps of scripted runs on five whole monitor nodes. The checker runs after each step, as in a random run.
#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "simulation/monitor/node_workload.h"
#include "simulation/monitor/random_run.h"

namespace seqlink::monitor_simulation {

using namespace std::chrono_literals;
using consensus::Role;

class ScenarioTest : public testing::Test {
 protected:
  ScenarioTest() { set_log_level(LogLevel::error); }

  // Replaces any earlier cluster. Afterwards ids[0] leads and the others follow.
  void start_cluster(std::uint64_t seed = 1) {
    cluster.reset();
    workload.emplace();
    workload->response_loss_per_mille = 0;
    workload->is_client_cut_from_leader = false;
    cluster.emplace(seed, settings, *workload);
    wait_until([this] {
      return get_node(0).get_feature_gate().get_enabled_version() == monitor::kLatestFeatureVersion &&
             cluster->has_converged(cluster->checker.get_commit_index());
    });
    for (MonitorId offset = 0; offset < ids.size(); ++offset) {
      ids[offset] = (cluster->find_leader().value() + offset) % ids.size();
    }
  }

  // Throws, which fails the test, after a violation or the timeout.
  void wait_until(const std::function<bool()>& condition, Duration timeout = 60s) {
    if (cluster->scheduler.run_until(condition, timeout)) return;
    throw std::runtime_error("wait_until failed; violation: " + cluster->scheduler.get_violation());
  }

  // Commits keys "key0", "key1", and so on.
  void put_keys(std::size_t key_count, const std::string& value = "value") {
    for (std::size_t number = 0; number < key_count; ++number) {
      workload->submit_put(*cluster, fmt::format("key{}", number), value);
      if (number % 50 == 49 || number + 1 == key_count) {
        ASSERT_TRUE(workload->wait_for_responses(*cluster)) << cluster->scheduler.get_violation();
      }
    }
  }

  // Requires progress on every running monitor, a linearizable history, and equal stores.
  void verify_cluster() {
    require_progress(*cluster, *workload, 60s);
    ASSERT_EQ(cluster->scheduler.get_violation(), "");
    std::set<std::map<std::string, std::string>> dumps;
    for (const MonitorId id : ids) {
      if (cluster->is_running(id)) dumps.insert(dump_records(id));
    }
    EXPECT_EQ(dumps.size(), 1);
  }

  std::map<std::string, std::string> dump_records(MonitorId id) {
    std::map<std::string, std::string> records;
    const auto add_record = [&records](std::string_view key, std::string_view value) {
      return records.emplace(key, value).second;
    };
    EXPECT_TRUE(get_node(id).get_store()->create_snapshot()->scan_records("", add_record));
    return records;
  }

  static MonitorSet make_group(std::initializer_list<MonitorId> members) {
    MonitorSet group;
    for (const MonitorId id : members) group.set(id);
    return group;
  }

  monitor::Node& get_node(MonitorId id) { return workload->get_process(id).get_node(); }
  std::uint64_t get_applied_index(MonitorId id) { return get_node(id).get_store_state().applied.index.value; }
  [[nodiscard]] Role get_role(MonitorId id) const { return cluster->get_status(id).role; }

  ClusterSettings settings;
  std::optional<NodeWorkload> workload;
  std::optional<Cluster> cluster;
  std::array<MonitorId, 5> ids{};
};

}  // namespace seqlink::monitor_simulation
