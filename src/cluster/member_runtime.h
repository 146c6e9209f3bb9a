// Runs the Agent for a ClusterMember, between the application's messenger and a second, client-mode messenger
// that carries only the sessions with monitors.
//
// The agent runs on the second messenger's dispatch thread, which no application handler can block. That
// thread alone writes map_, so it reads map_ without mutex_. No thread calls a messenger with mutex_ held.
#pragma once

#include <atomic>
#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "cluster/agent.h"
#include "seqlink/metrics.h"

namespace seqlink::cluster {

class MemberRuntime final : private AgentHost {
 public:
  // Precondition: `config` comes from complete_config.
  MemberRuntime(ClusterConfig config, ClusterHandlers cluster_handlers);
  ~MemberRuntime() override;

  [[nodiscard]] Result<void> start(Handlers handlers);
  void shutdown();

 private:
  friend class seqlink::ClusterMember;

  [[nodiscard]] Handlers wrap_application_handlers(Handlers handlers);
  [[nodiscard]] Result<void> create_monitor_messenger();
  void answer_session_query(const Delivery& delivery) const;
  [[nodiscard]] std::vector<metrics::Metric> collect_metrics() const;
  void dispatch_map_changes();
  // Returns the new port.
  [[nodiscard]] Result<std::uint16_t> rebind_listener();

  // On the agent's thread.
  void start_agent();
  void handle_monitor_message(const Delivery& delivery);
  void handle_monitor_connection(const Session& session, bool is_connected);
  void run_agent();
  template <typename Handler, typename Argument>
  void post_notice(const Handler& handler, const Argument& argument);

  void send_to_monitor(const std::string& monitor_name, const Message& message) override;
  void close_monitor_session(const std::string& monitor_name) override;
  [[nodiscard]] const map::DaemonMap& get_map() const override { return map_; }
  [[nodiscard]] Result<MapChanges> apply_map_update(const map::proto::MapUpdate& update) override;
  [[nodiscard]] std::vector<SessionStatus> list_sessions() const override {
    return messenger_->list_sessions(/*include_round_trip_time=*/false);
  }
  [[nodiscard]] MessengerMetrics get_metrics() const override { return messenger_->get_metrics(); }
  void update_peer(const std::string& name, const PeerInfo& info) override {
    messenger_->update_peer(name, info);
  }
  void mark_joined() override { messenger_->mark_joined(); }
  [[nodiscard]] Result<Incarnation> advance_incarnation(Incarnation floor) override {
    return messenger_->advance_incarnation(floor);
  }
  void report_map_changes(const MapChanges& changes) override;
  void report_state(MemberState state) override;
  void report_join(Incarnation incarnation) override;
  void report_mark_down(StateCause cause) override;
  void report_retirement(const RetirementNotice& notice) override;

  const ClusterConfig config_;
  const ClusterHandlers cluster_handlers_;
  std::atomic<bool> is_started_ = false;
  std::atomic<std::uint64_t> mark_down_count_ = 0;
  std::atomic<std::uint64_t> retirement_count_ = 0;

  mutable std::mutex mutex_;
  mutable std::condition_variable state_changed_;
  map::DaemonMap map_;
  MemberState state_ = MemberState::booting;
  bool is_shutting_down_ = false;
  // What on_map_change has received, or will receive next.
  std::map<std::string, DaemonInfo> unreported_changes_;
  MapEpoch reported_epoch_;
  map::MapEntry reported_own_entry_;

  // Owned by the agent's thread.
  std::optional<Agent> agent_;
  std::map<std::string, Session> monitor_sessions_;
  std::set<TimePoint> timer_times_;  // Of the tasks that are scheduled, which cannot be cancelled.

  std::unique_ptr<Messenger> messenger_;
  std::unique_ptr<Messenger> monitor_messenger_;
  std::unique_ptr<metrics::MetricsServer> metrics_server_;
};

}  // namespace seqlink::cluster
