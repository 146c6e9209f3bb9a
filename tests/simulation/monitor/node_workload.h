// Clients of whole monitor nodes: key-value clients that retry until they get an answer, and daemons that
// boot.
#pragma once

#include <array>
#include <functional>
#include <set>

#include "simulation/monitor/fence_workload.h"
#include "simulation/monitor/node_process.h"

namespace seqlink::monitor_simulation {

class NodeWorkload final : public Workload {
 public:
  std::unique_ptr<Process> create_process(Cluster& cluster, MonitorId id) override;
  // Also retries the unanswered operations.
  void submit_operation(Cluster& cluster) override;
  void verify_history(Cluster& cluster) override;
  void forget_history() override;

  // For scripted runs.
  void submit_put(Cluster& cluster, const std::string& key, const std::string& value);
  void submit_boot(Cluster& cluster);
  void submit_renewal(Cluster& cluster, std::uint64_t lease_id);
  // An operation's index in the history, plus 1, is its request number, and determines its client.
  void submit_request(Cluster& cluster, client::proto::Request request);
  // Retries until every operation is answered. Returns false after `timeout`.
  bool wait_for_responses(Cluster& cluster, Duration timeout = std::chrono::seconds(10));
  [[nodiscard]] NodeProcess& get_process(MonitorId id) { return *processes_[id]; }

  // Whether the last client reaches only followers, unless the leader has none.
  bool is_client_cut_from_leader = true;
  RollingUpgrade rolling_upgrade;
  std::optional<FenceWorkload> fences;
  int response_loss_per_mille = 100;
  // If set, receives each response instead of the history.
  std::function<void(const client::proto::Response&)> intercept_response;
  std::function<void(Cluster&, const Message&)> handle_backup_response;

 private:
  static constexpr std::size_t kClientCount = 3;
  static constexpr const char* kStreamClientName = "admin.stream";
  static constexpr Duration kHeartbeatTimeout = 2 * client::kStreamHeartbeatInterval;

  struct WatchStream {
    struct Subscription {
      std::uint64_t id = 0;
      std::optional<std::uint64_t> resume_version;
    };
    std::uint64_t id = 0;
    TimePoint heartbeat_deadline;
    std::map<std::string, Subscription> subscriptions;  // By prefix.
  };

  void toggle_subscription(Cluster& cluster, MonitorId id, const std::string& prefix);
  void handle_watch_events(Cluster& cluster, MonitorId id, const Message& message);
  void send_to_monitor(Cluster& cluster, MonitorId id, const std::string& client_name,
                       const Message& message);

  [[nodiscard]] client::proto::Transaction draw_transaction(Scheduler& random);
  [[nodiscard]] std::uint64_t draw_recent_lease_id(Scheduler& random) const;
  void add_lease_operations(Scheduler& random, client::proto::Transaction& transaction);
  [[nodiscard]] bool wait_until_leases_end(Cluster& cluster);
  void send_request(Cluster& cluster, std::size_t index);
  [[nodiscard]] bool has_all_responses(const Cluster& cluster) const;
  void retry_requests(Cluster& cluster);
  void send_through_any_follower(Cluster& cluster, const std::string& client_name,
                                 client::proto::Request request);
  void handle_watch_progress(const Message& message);
  void send_to_any_leader(Cluster& cluster, const std::string& client_name, const Message& message);
  void expire_retry_record(Cluster& cluster, std::size_t index);
  void handle_outdated_request(Cluster& cluster, const client::proto::Response& response);
  void check_versions(Cluster& cluster, std::size_t index, const client::proto::Response& response);
  void check_sampled_versions(Cluster& cluster);
  void check_map_epochs(Cluster& cluster, MonitorId id);
  void handle_response(Cluster& cluster, const Message& message);

  std::vector<NodeProcess*> processes_;
  History history_;
  std::map<std::size_t, TimePoint> send_times_;  // Of the unanswered operations, by index.
  std::vector<std::size_t> suspended_indexes_;   // The operations whose retry records expire next.
  std::set<std::size_t> disabled_indexes_;       // The operations whose last response was FEATURE_DISABLED.
  std::map<std::string, std::uint64_t> known_versions_;
  std::map<std::uint64_t, std::size_t> version_owners_;  // The operation of each confirmed write.
  std::map<MonitorId, WatchStream> streams_;
  std::uint64_t last_subscription_id_ = 0;
  std::uint64_t boot_count_ = 0;
  std::uint64_t lease_count_ = 0;  // Also the last ID.
  std::uint64_t session_count_ = 0;
};

}  // namespace seqlink::monitor_simulation
