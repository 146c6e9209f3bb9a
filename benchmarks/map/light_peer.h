// A daemon or a client without threads: the real Agent or MapSubscriber, with its own certificate and monitor
// sessions. The monitors cannot tell it from a ClusterMember with 200 peers, or from a ClusterClient. It
// receives every update, and decodes only its own record. The thread that waits on the poller owns it.
#pragma once

#include <atomic>

#include "cluster/agent.h"
#include "monitor_link.h"

namespace seqlink::benchmark {

// What one peer has seen. It is in memory that the benchmark's processes share.
struct PeerCounters {
  std::atomic<bool> is_ready = false;  // A daemon is up, and a client has a map.
  std::atomic<std::uint64_t> map_epoch = 0;
  std::atomic<std::uint64_t> false_mark_down_count = 0;
  std::atomic<std::uint64_t> connection_count = 0;
  std::atomic<std::uint64_t> received_bytes = 0;  // Of map updates and heartbeats.
  std::atomic<TimePoint> answer_time;             // Of the latest of those.
};

struct PeerConfig {
  bool is_daemon = false;
  std::size_t index = 0;
  std::size_t daemon_count = 0;

  [[nodiscard]] std::string get_name() const;
};

[[nodiscard]] inline std::string get_daemon_name(std::size_t index) {
  return PeerConfig{true, index}.get_name();
}

class LightPeer final : private cluster::AgentHost {
 public:
  // Events of `poller` carry `poller_context`. `monitors`, `poller` and `counters` must outlive the peer.
  LightPeer(const PeerConfig& config, const Credentials& credentials,
            const std::map<std::string, Address>& monitors, const transport::Poller& poller,
            void* poller_context, PeerCounters& counters);

  // Call at the start, after a socket event, and at the time that the last call has returned.
  [[nodiscard]] TimePoint handle_wakeup(bool has_socket_event);

 private:
  [[nodiscard]] TimePoint run_timers(TimePoint now);
  void dispatch_events(MonitorLink& link, TimePoint now);
  void handle_message(const std::string& monitor_name, const Message& message, TimePoint now);
  [[nodiscard]] Message add_synthetic_reports(const Message& message) const;

  void send_to_monitor(const std::string& monitor_name, const Message& message) override;
  void close_monitor_session(const std::string& monitor_name) override;
  [[nodiscard]] const map::DaemonMap& get_map() const override { return map_; }
  [[nodiscard]] Result<cluster::MapChanges> apply_map_update(const map::proto::MapUpdate& update) override;
  void update_sessions(std::span<const std::string> /*timed_peers*/,
                       std::vector<SessionStatus>& /*sessions*/) override {}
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
  PeerCounters& counters_;
  ClientContext context_;
  std::map<std::string, MonitorLink> links_;
  map::DaemonMap map_;
  std::optional<cluster::Agent> agent_;               // Of a daemon.
  std::optional<cluster::MapSubscriber> subscriber_;  // Of a client.
  std::string synthetic_reports_;  // An encoded MapMessage with the peer_filter and the neighbor_reports.
  TimePoint next_tick_time_;
  TimePoint next_renewal_time_;
};

}  // namespace seqlink::benchmark
