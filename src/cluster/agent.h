// A daemon's side of the cluster protocol: boot, failure reports, recovery from a mark-down, and retirement.
//
// The agent sends its whole status to one monitor each second and acts only on the committed map, so it has
// no requests to match with replies, and a lost message or a failover only costs time.
// Sans-I/O, and owned by one thread. After each call, the owner schedules handle_timeout at
// get_next_deadline.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/connection_wait.h"
#include "cluster/delivery_stall_tracker.h"
#include "cluster/map_subscriber.h"
#include "cluster/overload_detector.h"
#include "cluster/peer_observer.h"
#include "cluster/probe_reporter.h"
#include "seqlink/cluster.h"
#include "session/response_sample.h"

namespace seqlink::cluster {

class AgentHost : public virtual SubscriberHost {
 public:
  // These are the application's Messenger.
  // `sessions` has the result of the previous call. Only those with `timed_peers`, which are sorted, need
  // their round_trip_time, which costs system calls.
  virtual void update_sessions(std::span<const std::string> timed_peers,
                               std::vector<SessionStatus>& sessions) = 0;
  [[nodiscard]] virtual MessengerMetrics get_thread_metrics() const = 0;
  [[nodiscard]] virtual std::vector<session::PeerResponseSample> take_response_samples() { return {}; }
  // As in session::ProbeResults. ProbeReporter::handle_probe_result follows a change.
  [[nodiscard]] virtual bool is_hung() const { return false; }
  virtual void end_hang() {}
  // At most BadPath::kMaxListedCount, also those to the monitors.
  [[nodiscard]] virtual std::vector<BadPath> list_bad_paths() const { return {}; }
  virtual void set_closely_observed(const std::string& name, bool is_observed) = 0;
  virtual void update_peer(const std::string& name, const PeerInfo& info) = 0;
  virtual void mark_joined() = 0;
  // Resets every session, also if it fails. With `is_for_boot`, the current incarnation is too low to boot or
  // has already ended, and the sessions that wait for the boot may stay. A hung disk is a failure.
  [[nodiscard]] virtual Result<Incarnation> advance_incarnation(Incarnation floor, bool is_for_boot) = 0;

  // For how long the agent's thread has waited for a CPU in total, if the kernel measures that.
  [[nodiscard]] virtual std::optional<Duration> read_run_queue_wait() const = 0;
  // For how long it has run in total, or 0 if that is unknown.
  [[nodiscard]] virtual Duration read_run_time() const { return {}; }

  virtual void report_map_changes(const MapChanges& changes) = 0;
  virtual void report_state(MemberState state) = 0;
  virtual void report_join(Incarnation incarnation) = 0;
  virtual void report_mark_down(StateCause cause) = 0;
  virtual void report_retirement(const RetirementNotice& notice) = 0;
};

struct AgentConfig {
  std::string name;
  std::string host;
  Address address;  // The boot waits while `ip` is empty.
  Incarnation incarnation;
  std::uint64_t boot_nonce = 0;            // Random. It also selects the first monitor.
  std::vector<std::string> monitor_names;  // Not empty.
  bool boot_after_down_timeout = true;
  Duration stall_threshold{};
  std::string cluster_id;
  DaemonLabels labels;
  std::optional<Address> client_address;
  Incarnation stored_incarnation;  // That of the previous process with this data directory, or 0.
};

class Agent {
 public:
  // `host` must outlive the agent.
  Agent(AgentConfig config, AgentHost& host, TimePoint now);

  // Takes a message for which map::is_map_message holds.
  void handle_message(const std::string& monitor_name, const Message& message, TimePoint now);
  // Also call it with is_connected = false when the session resets.
  void handle_connection_change(const std::string& monitor_name, bool is_connected, TimePoint now);
  // The port of a peer, whose session is with `peer_incarnation`, has refused a dial.
  void handle_refused_dial(std::string_view peer_name, Incarnation peer_incarnation, TimePoint now);
  // Needed only for the peers that get_awaited_peers names.
  void handle_peer_connection(std::string_view peer_name, TimePoint now);
  void handle_closed_session(ClosedSession session, TimePoint now);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  void boot_again(TimePoint now);
  // Publishes `address` in the map.
  void set_address(const Address& address, TimePoint now);
  // Asks to be marked down, and never to be marked up again.
  void announce_shutdown(TimePoint now);

  [[nodiscard]] MemberState get_state() const { return state_; }
  [[nodiscard]] AwaitedPeers get_awaited_peers() const {
    AwaitedPeers peers = observer_.get_awaited_peers();
    peers.has_up_peer |=
        probe_reporter_.is_awaiting_connection() || connection_wait_.is_awaiting_connection();
    return peers;
  }
  [[nodiscard]] AddressChecker& get_address_checker() { return observer_.get_address_checker(); }
  [[nodiscard]] MapSubscriber& get_subscriber() { return subscriber_; }
  [[nodiscard]] ProbeReporter& get_probe_reporter() { return probe_reporter_; }

 private:
  struct RefusalRepeat {
    TimePoint time;
    std::string peer_name;
  };

  // The steps from a mark-down to the request to be marked up.
  struct Recovery {
    MapEpoch down_epoch;
    bool is_suspected = false;
    TimePoint next_step_time;
    Duration poll_interval{};
    bool has_reached_peers = false;
  };

  void handle_map_changes(const MapChanges& changes, TimePoint now);
  void follow_own_entry(TimePoint now);
  void start_boot(TimePoint now);
  [[nodiscard]] bool is_boot_superseded(const map::MapEntry& entry) const;
  void continue_boot(bool is_committed, TimePoint now);
  void end_incarnation(StateCause cause, std::string_view explanation, TimePoint now);
  void advance_incarnation(TimePoint now, bool is_for_boot = true);
  void start_recovery(const map::MapEntry& entry, TimePoint now);
  void continue_recovery(TimePoint now);
  void continue_connection_wait(TimePoint now);
  void set_state(MemberState state);
  [[nodiscard]] map::proto::DaemonStatus::Request get_request() const;
  [[nodiscard]] bool poll_refusal_repeats(TimePoint now);
  void schedule_urgent_status(Duration min_interval, TimePoint now);
  [[nodiscard]] TimePoint get_urgent_status_time() const;
  // The result is valid until the next call.
  const std::vector<SessionStatus>& sample_sessions(std::span<const std::string> timed_peers = {});
  void measure_health(TimePoint now);
  void measure_responses(const std::vector<SessionStatus>& sessions, Duration dispatch_stall, TimePoint now);
  void send_probe_report(TimePoint now);
  void send_status(bool is_urgent, TimePoint now);

  AgentConfig config_;  // `address` and `incarnation` are the current ones.
  AgentHost& host_;
  const map::DaemonMap& map_;
  PeerObserver observer_;
  MapSubscriber subscriber_;
  ProbeReporter probe_reporter_{host_, subscriber_};

  MemberState state_ = MemberState::booting;
  bool is_shutting_down_ = false;
  // config_.incarnation has ended, and the next one could not be stored yet.
  bool is_incarnation_ended_ = false;
  bool should_boot_again_ = false;  // Once the next incarnation is stored.
  bool is_boot_automatic_ = false;  // The retirement by down_timeout justifies it, not the application.
  TimePoint boot_start_time_;
  ConnectionWait connection_wait_;
  bool has_probe_flag_ = false;           // Of its own entry.
  bool has_reported_connecting_ = false;  // In the last status.

  TimePoint next_status_time_;
  std::uint64_t status_sequence_ = 0;
  std::size_t peer_count_ = 0;                 // As of the last status.
  std::deque<RefusalRepeat> refusal_repeats_;  // By time.
  TimePoint last_urgent_status_time_;
  TimePoint urgent_status_time_ = TimePoint::max();
  std::optional<map::proto::StallCause> stall_cause_;  // As of the last measure_health.
  std::map<std::string, TimePoint> queued_peers_;      // When each last waited in the queue.
  std::set<std::string, std::less<>> connected_monitors_;
  std::vector<SessionStatus> sessions_;  // As of the last sample_sessions.
  OverloadDetector overload_detector_;
  DeliveryStallTracker stall_tracker_;
  TimePoint response_sample_time_;
  std::uint64_t delivered_count_ = 0;                          // At that time.
  std::optional<map::proto::ResponseReport> response_report_;  // For the next status.

  std::optional<Recovery> recovery_;
  Duration recovery_backoff_{};
  TimePoint last_mark_down_time_;
};

}  // namespace seqlink::cluster
