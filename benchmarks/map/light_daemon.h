// A daemon without peers and without threads: the real Agent with its own certificate and monitor
// sessions. The monitors cannot tell it from a ClusterMember. The thread that waits on the poller owns it.
#pragma once

#include <atomic>

#include "cluster/agent.h"
#include "monitor_link.h"

namespace seqlink::benchmark {

// Sums over all daemons.
struct DaemonCounters {
  std::atomic<std::size_t> up_count = 0;
  std::atomic<std::size_t> mark_down_count = 0;
  std::atomic<std::size_t> false_mark_down_count = 0;
  std::atomic<std::uint64_t> received_bytes = 0;  // Payloads of map updates and heartbeats.
};

class LightDaemon final : private cluster::AgentHost {
 public:
  // Events of `poller` carry this daemon's address. `monitors`, `poller` and `counters` must outlive it.
  LightDaemon(const std::string& name, std::string host, const Credentials& credentials,
              const std::map<std::string, Address>& monitors, const transport::Poller& poller,
              DaemonCounters& counters);

  void set_start_time(TimePoint time) { next_deadline_ = time; }
  // Call after a socket event, and at get_next_deadline.
  void handle_wakeup(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return next_deadline_; }

 private:
  void dispatch_events(MonitorLink& link, TimePoint now);

  void send_to_monitor(const std::string& monitor_name, const Message& message) override;
  void close_monitor_session(const std::string& monitor_name) override;
  [[nodiscard]] const map::DaemonMap& get_map() const override { return map_; }
  [[nodiscard]] Result<cluster::MapChanges> apply_map_update(const map::proto::MapUpdate& update) override;
  [[nodiscard]] std::vector<SessionStatus> list_sessions(bool /*include_round_trip_time*/) const override {
    return {};
  }
  [[nodiscard]] MessengerMetrics get_thread_metrics() const override { return {}; }
  void set_closely_observed(const std::string& /*name*/, bool /*is_observed*/) override {}
  void update_peer(const std::string& /*name*/, const PeerInfo& /*info*/) override {}
  void mark_joined() override {}
  [[nodiscard]] std::optional<Duration> read_run_queue_wait() const override { return {}; }
  [[nodiscard]] Result<Incarnation> advance_incarnation(Incarnation floor, bool /*is_for_boot*/) override {
    return floor.get_next();
  }
  void report_map_changes(const cluster::MapChanges& /*changes*/) override {}
  void report_state(MemberState state) override;
  void report_join(Incarnation /*incarnation*/) override {}
  void report_mark_down(StateCause cause) override;
  void report_retirement(const RetirementNotice& /*notice*/) override {}

  const MessengerConfig defaults_;
  flow::MemoryBudget send_budget_{defaults_.send_queue_limit_bytes, defaults_.max_message_bytes};
  flow::MemoryBudget inbox_budget_{defaults_.inbox_limit_bytes, defaults_.max_message_bytes};
  const std::map<std::string, Address>& monitors_;
  DaemonCounters& counters_;
  ClientContext context_;
  std::map<std::string, MonitorLink> links_;
  map::DaemonMap map_;
  std::optional<cluster::Agent> agent_;
  std::uint16_t port_ = 1;  // Only advertised.
  std::optional<TimePoint> last_status_time_;
  Duration longest_status_gap_{};
  bool is_up_ = false;
  TimePoint next_tick_time_;
  TimePoint next_deadline_;
};

}  // namespace seqlink::benchmark
