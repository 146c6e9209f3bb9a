// A daemon's side of the cluster protocol: boot, map subscription, failure reports, recovery from a
// mark-down, and retirement.
//
// The agent sends its whole status to one monitor each second and acts only on the committed map, so it has
// no requests to match with replies, and a lost message or a failover only costs time.
// Sans-I/O, and owned by one thread. After each call, the owner schedules handle_timeout at
// get_next_deadline.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/monitor_selector.h"
#include "cluster/peer_observer.h"
#include "seqlink/cluster.h"

namespace seqlink::cluster {

using MapChanges = std::vector<const map::MapEntry*>;

// No function may call back into the agent.
class AgentHost {
 public:
  virtual ~AgentHost() = default;

  // Opens a session if there is none. May drop the message while an earlier one waits for a connection.
  virtual void send_to_monitor(const std::string& monitor_name, const Message& message) = 0;
  virtual void close_monitor_session(const std::string& monitor_name) = 0;

  // The host owns the map, because the application's threads read it.
  [[nodiscard]] virtual const map::DaemonMap& get_map() const = 0;
  [[nodiscard]] virtual Result<MapChanges> apply_map_update(const map::proto::MapUpdate& update) = 0;

  // These are the application's Messenger.
  [[nodiscard]] virtual std::vector<SessionStatus> list_sessions() const = 0;
  [[nodiscard]] virtual MessengerMetrics get_metrics() const = 0;
  virtual void update_peer(const std::string& name, const PeerInfo& info) = 0;
  virtual void mark_joined() = 0;
  [[nodiscard]] virtual Result<Incarnation> advance_incarnation(Incarnation floor) = 0;

  virtual void report_map_changes(const MapChanges& changes) = 0;
  virtual void report_state(MemberState state) = 0;
  virtual void report_join(Incarnation incarnation) = 0;
  virtual void report_mark_down(StateCause cause) = 0;
  virtual void report_retirement(const RetirementNotice& notice) = 0;
};

struct AgentConfig {
  std::string name;
  std::string host;
  Address address;
  Incarnation incarnation;
  std::uint64_t boot_nonce = 0;            // Random. It also selects the first monitor.
  std::vector<std::string> monitor_names;  // Not empty.
  bool boot_after_down_timeout = true;
  Duration stall_threshold{};
};

class Agent {
 public:
  // `host` must outlive the agent.
  Agent(AgentConfig config, AgentHost& host, TimePoint now);

  // Takes a message for which map::is_map_message holds.
  void handle_message(const std::string& monitor_name, const Message& message, TimePoint now);
  // Also call it with is_connected = false when the session resets.
  void handle_connection_change(const std::string& monitor_name, bool is_connected, TimePoint now);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  void boot_again(TimePoint now);
  // Publishes `address` in the map.
  void set_address(Address address, TimePoint now);
  // Asks to be marked down, and never to be marked up again.
  void announce_shutdown(TimePoint now);

  [[nodiscard]] MemberState get_state() const { return state_; }

 private:
  // The steps from a mark-down to the request to be marked up.
  struct Recovery {
    MapEpoch down_epoch;
    TimePoint heard_since;  // Only frames that arrive after this time show that a peer is reachable.
    TimePoint next_step_time;
    Duration poll_interval{};
    bool has_reached_peers = false;
  };

  struct MonitorContact {
    std::uint64_t heartbeat_time_ms = 0;  // From its latest heartbeat.
    bool is_connected = false;
  };

  void handle_update(const map::proto::MapUpdate& update, TimePoint now);
  void follow_own_entry(TimePoint now);
  void continue_boot(const map::MapEntry& entry, bool is_own_entry, TimePoint now);
  void end_incarnation(const map::MapEntry& entry, bool is_own_entry, TimePoint now);
  [[nodiscard]] bool advance_incarnation(const map::MapEntry& entry, TimePoint now);
  void start_recovery(const map::MapEntry& entry, TimePoint now);
  void continue_recovery(TimePoint now);
  void set_state(MemberState state);
  [[nodiscard]] map::proto::DaemonStatus::Request get_request() const;
  void send_status(TimePoint now);

  AgentConfig config_;  // `address` and `incarnation` are the current ones.
  AgentHost& host_;
  const map::DaemonMap& map_;
  PeerObserver observer_;
  client::MonitorSelector selector_;
  std::map<std::string, MonitorContact> contacted_monitors_;  // The monitors that have a session.

  MemberState state_ = MemberState::booting;
  bool is_shutting_down_ = false;
  TimePoint next_status_time_;
  std::optional<Recovery> recovery_;
  Duration recovery_backoff_{};
  TimePoint last_mark_down_time_;
};

}  // namespace seqlink::cluster
