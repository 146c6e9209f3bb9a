// Decides, on the leader, which daemons are down or stalled, which suspected ones to mark up, and which to
// retire. A FaultLocator judges the reported paths. This class adds what the monitors observe themselves.
//
// It holds only what this leader has observed in this term: each daemon repeats its reports every second, so
// a new leader needs nothing from the old one, and every timeout restarts with it. Its clock does not advance
// while the monitor is paused. Sans-I/O, and owned by the tasks of a BackgroundDetector.
#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "map/fault_locator.h"
#include "map/peer_key_table.h"

namespace seqlink::map {

struct Verdict {
  std::string name;
  MapEpoch map_epoch;  // The verdict is void once the entry or the settings change after it.
  DaemonState state = DaemonState::down;
  StateCause cause = StateCause::peer_reports;
  std::string evidence;  // For the log.
  std::optional<StallCause> stall_cause;
  std::vector<std::string> stalled_peers;
  bool is_connecting = false;  // Of a mark-up: the daemon's sessions are not ready yet.
};

// The daemons that their peers should be asked about.
struct Queries {
  std::vector<std::string> names;
  std::size_t unheard_count = 0;  // These come first. The others have a report about an address.

  friend bool operator==(const Queries&, const Queries&) = default;
};

// See DaemonList. No name is in both lists.
struct AddressVerification {
  std::vector<std::string> unverified_names;  // Sorted.
  std::vector<std::string> locally_verified_names;
};

class FailureDetector {
 public:
  // `map` must outlive the detector.
  FailureDetector(const DaemonMap& map, TimePoint now) : map_(map), last_call_time_(now) {}

  // Ignores the status of any process but the one in the map.
  void record_status(const proto::DaemonStatus& status, TimePoint now);

  // The leader's own connect, for a query without witnesses, has been refused.
  void record_refused_connect(const proto::CrashQuery& query);

  // See SlowDetector::list_stalled_daemons.
  void set_stalled_slow_daemons(std::set<std::string> names) { stalled_slow_names_ = std::move(names); }

  // See UnresponsiveDetector::get_probed_links.
  void set_probed_links(ProbedLinks links) { locator_.set_probed_links(std::move(links)); }

  // Takes time linear in the number of daemons and reports.
  [[nodiscard]] std::vector<Verdict> evaluate_daemons(TimePoint now);

  // As of the last evaluation.
  [[nodiscard]] const Queries& get_queries() const { return queries_; }
  [[nodiscard]] const SuspectedLinks& get_suspected_links() const { return locator_.get_suspected_links(); }
  // Likewise: whether a crash verdict lacks only a repeated report of a refusal.
  [[nodiscard]] bool is_awaiting_refusal() const { return is_awaiting_refusal_; }
  // Likewise: when a step toward a crash verdict is due, which must not wait for the next periodic
  // evaluation.
  [[nodiscard]] TimePoint get_crash_step_time() const {
    return crash_step_time_ == Duration::max() ? TimePoint::max()
                                               : last_call_time_ + (crash_step_time_ - clock_);
  }
  // Those of the evaluations since the last call. The owner passes each to its witnesses, once.
  [[nodiscard]] proto::CrashQueries take_crash_queries() { return std::exchange(crash_queries_, {}); }
  // Takes time linear in the number of daemons.
  [[nodiscard]] AddressVerification verify_addresses() const;
  // Those that are flagged for unanswered probes, and that a peer has just heard. Likewise.
  [[nodiscard]] std::set<std::string> list_heard_flagged_daemons() const;

 private:
  static constexpr Duration kNever = -std::chrono::days(365);

  struct Report {
    DaemonIndex peer = 0;
    PathFlags flags = 0;
  };

  // What the leader needs of a daemon's latest status.
  struct Status {
    std::uint64_t sequence = 0;
    MapEpoch map_epoch;
    bool requests_mark_up = false;
    bool is_connecting = false;
    bool has_peers = false;
    std::size_t peer_host_count = 0;  // See DaemonStatus.
    bool is_discounted = false;
    bool is_overloaded = false;
    bool is_starved = false;
    std::optional<StallCause> stall_cause;  // Never StallCause::network.
    std::vector<Report> impaired_reports;
    std::vector<Report> good_reports;
    std::vector<DaemonIndex> neighbors;  // Those that it has a route to.
    std::vector<DaemonIndex> queued_peers;
    TimePoint expiry;  // Not a value of clock_: a report also ages during a pause of this monitor.
  };

  // When a probe of one address, from another host, was last reported with each result. Values of clock_.
  struct ProbeTimes {
    Duration success_time = kNever;
    Duration failure_time = kNever;
    Duration no_answer_time = kNever;
    // The same for each kind of AddressCheck.
    Duration own_answer_time = kNever;
    Duration same_host_answer_time = kNever;
    // Of the latest series of reported failures of any kind.
    Duration first_failure_time = kNever;
    Duration last_failure_time = kNever;

    void record_failure(Duration time);
    [[nodiscard]] Duration get_other_daemon_answer_time() const {
      return std::max(success_time, same_host_answer_time);
    }
  };

  // What restarts when the daemon enters a state. Each Duration is a value of clock_.
  struct StateTimers {
    MapEpoch epoch;
    Duration start_time{};   // When the leader first saw `epoch`, or last saw a reason not to retire it.
    Duration status_time{};  // Of the last status, or start_time if that is later.
    Duration report_time{};  // The same, without late statuses.
    Duration map_progress_time{};  // Of the last status whose map_epoch was current or had advanced.
    // Each is the start of a condition that still holds.
    std::optional<Duration> query_time;
    std::optional<Duration> silence_query_time;  // Queried and unheard.
    std::optional<Duration> crash_time;
    std::optional<Duration> blame_time;
    std::optional<Duration> stall_time;
    std::optional<Duration> unreachable_time;
    Duration last_stall_time{};  // When it last had an impaired path.
    Duration peer_heard_time = kNever;
    Duration remote_peer_heard_time = kNever;  // By a peer on another host.
    Duration answer_time = kNever;             // Of its name and trusted keys, to a neighbor.
    std::array<ProbeTimes, 2> probe_times;     // Of its address, and of its client address.
    Duration unobserved_time = kNever;         // When such a peer's report could not have reached the leader.
  };

  // What witnesses have found since the close of a daemon's monitor connection.
  struct CrashEvidence {
    std::uint64_t query_id = 0;
    std::optional<Duration> query_time;                         // A value of clock_.
    std::map<DaemonIndex, proto::CrashReport::Result> results;  // By witness.
    bool has_refused_leader = false;

    [[nodiscard]] bool has_result(proto::CrashReport::Result result) const {
      return std::ranges::any_of(results, [&](const auto& item) { return item.second == result; });
    }
  };

  struct Observation {
    const MapEntry* entry = nullptr;
    std::uint64_t boot_nonce = 0;
    Incarnation incarnation;
    HostIndex host = 0;
    Address address;
    MapEpoch address_epoch;
    std::optional<Status> status;
    Duration contact_time = kNever;           // Of the last status, in any state.
    Duration last_report_time = kNever;       // The same, without late statuses.
    Duration report_start_time{};             // Of the first such status after the daemon was unheard.
    std::optional<Duration> disconnect_time;  // See DaemonStatus.is_disconnected.
    Duration other_process_time =
        kNever;                    // Of the last status of another process with this name and address.
    CrashEvidence crash_evidence;  // With disconnect_time.
    std::vector<std::string> stalled_peers;  // Those of `entry` when it last was up.
    StateTimers timers;
  };

  // What one evaluation knows about the whole cluster.
  struct Evaluation {
    PathGraph graph;
    std::vector<Finding> findings;
    bool is_hearing_most = false;
    // At least one daemon, and half of those that may run. is_hearing_most counts only unheard ones that are
    // up.
    bool is_hearing_most_running = false;
  };

  // failure_evidence.cc
  void advance_clock(TimePoint now);
  void follow_map();
  void update_observation(const MapEntry& entry);
  void read_reports(const proto::DaemonStatus& message, DaemonIndex sender_index);
  // Whether a failed probe in `message` concerns the present state and address of `neighbor`.
  [[nodiscard]] static bool is_current_about(const proto::DaemonStatus& message, const Observation& neighbor);
  void read_neighbor_reports(const proto::DaemonStatus& message, Status& status);
  [[nodiscard]] bool is_unheard(const Observation& observation) const;
  // Also true if only late statuses arrive, as when the monitors' packets do not reach the daemon.
  [[nodiscard]] bool lacks_reports(const Observation& observation) const;
  // A daemon without peers has no witness but its closed connection.
  [[nodiscard]] static bool has_exited_without_peers(const Observation& observation);
  // When a neighbor last had an answer that counts as contact.
  [[nodiscard]] static Duration get_answer_time(const Observation& observation, const DaemonNode& daemon);
  [[nodiscard]] bool has_current_status(const Observation& observation) const;
  [[nodiscard]] Evaluation collect_evidence();
  void add_daemons(Evaluation& evaluation);
  void mark_overloaded_daemons(PathGraph& graph, bool Status::* reported_flag, bool DaemonNode::* flag) const;
  void add_reports(PathGraph& graph) const;

  // address_verification.cc
  void read_address_checks(const proto::DaemonStatus& message, DaemonIndex sender_index);
  [[nodiscard]] bool is_verified(const ProbeTimes& times) const;

  // crash_queries.cc
  void read_crash_reports(const proto::DaemonStatus& message, DaemonIndex sender_index);
  [[nodiscard]] std::optional<Verdict> check_crash_reports(DaemonIndex index, const Evaluation& evaluation);
  void start_crash_query(DaemonIndex index, const PathGraph& graph);
  // Returns whether clock_ has reached `time`. Otherwise an evaluation is due then.
  [[nodiscard]] bool await_crash_step(Duration time);

  // failure_detector.cc
  [[nodiscard]] std::optional<Verdict> check_up_daemon(DaemonIndex index, const Evaluation& evaluation);
  void update_queries(const Evaluation& evaluation);
  [[nodiscard]] std::optional<Verdict> check_crash(DaemonIndex index, const Evaluation& evaluation);
  [[nodiscard]] std::optional<Verdict> check_silence(DaemonIndex index, const Evaluation& evaluation) const;
  [[nodiscard]] bool has_unreachable_address(const Observation& observation, const DaemonNode& daemon) const;
  [[nodiscard]] std::optional<Verdict> check_stall(Observation& observation, const DaemonNode& daemon,
                                                   const Finding& finding) const;
  [[nodiscard]] std::optional<Verdict> check_recovery(const Observation& observation,
                                                      const DaemonNode& daemon) const;
  [[nodiscard]] std::optional<Verdict> check_retirement(DaemonIndex index, const Evaluation& evaluation);
  [[nodiscard]] Verdict make_mark_down(const Observation& observation, const Blame& blame) const;

  const DaemonMap& map_;
  TimePoint last_call_time_;
  Duration clock_{};
  Duration isolation_time_ = kNever;      // When the leader last heard fewer than half of the daemons.
  Duration resume_time_{};                // The end of this monitor's latest pause.
  MapEpoch observed_epoch_;               // observations_ follows every entry of the map at this epoch.
  std::deque<Observation> observations_;  // By DaemonIndex.
  std::unordered_map<const MapEntry*, DaemonIndex> indexes_;  // Never iterated.
  std::unordered_map<std::string, HostIndex> host_indexes_;   // Likewise.
  PeerKeyTable peer_keys_;
  FaultLocator locator_;
  Queries queries_;
  std::set<std::string> stalled_slow_names_;
  bool is_awaiting_refusal_ = false;
  Duration crash_step_time_ = Duration::max();
  proto::CrashQueries crash_queries_;
};

}  // namespace seqlink::map
