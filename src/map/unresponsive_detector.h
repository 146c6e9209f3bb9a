// Decides, on the leader, when to set and to clear DaemonInfo::is_unresponsive for unanswered probes.
//
// 1. A witness reports that a daemon leaves its probe unanswered. That opens an inquiry: the leader asks the
//    witness, the daemon and the rest of its host for a report.
// 2. If the daemon stays silent, the leader also has some of its peers probe it, or else its neighbors.
// 3. It is flagged once witnesses on several hosts have answered and still report it, and it has had several
//    times as long for its own answer. A host or rack of which most is reported, and none answers, is flagged
//    whole.
// 4. If a cut would also explain the reports, other daemons first probe it for the leader. See
//    indirect_probes.cc.
// 5. A daemon is also flagged if it reports that its own application hangs, and repeats that when asked.
//
// Safety: any other daemon that answers the leader, or such a probe, is never flagged, whatever its peers
// report. The FailureDetector judges such conflicts. Only a report that follows a recent query counts, so a
// delayed one flags nobody. No flag is set while the flagged and the reported daemons together exceed a third
// of the cluster, or one zone. The exception is a cut between two zones. The smaller one is flagged, unless a
// majority would then be unavailable.
//
// It holds only what this leader has observed. Sans-I/O, and owned by the map service's thread.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "map/path_graph.h"
#include "map/peer_key_table.h"
#include "map/probes.pb.h"
#include "map/zone_link_detector.h"

namespace seqlink::map {

struct FlagVerdict {
  enum class Action { set_flag, clear_flag };

  [[nodiscard]] bool is_adverse() const { return action != Action::clear_flag; }

  const MapEntry* entry = nullptr;
  Action action = Action::set_flag;
  std::string evidence;  // For the log.
};

class UnresponsiveDetector {
 public:
  // `map` must outlive it.
  UnresponsiveDetector(const DaemonMap& map, std::uint64_t term, TimePoint now)
      : map_(map), term_(term), first_epoch_(map.get_epoch()), last_evaluation_time_(now) {}

  // Both ignore any process but the one in the map.
  void record_status(std::shared_ptr<const proto::DaemonStatus> status);
  void record_report(const proto::ProbeReport& message, TimePoint now);
  // `probe_timeout` is the client's, or 0.
  void record_client_suspect(std::uint64_t peer_key, Duration probe_timeout);
  // Takes FailureDetector::list_heard_flagged_daemons.
  void set_heard_flagged_daemons(std::set<std::string> names) { heard_flagged_names_ = std::move(names); }
  // Takes FailureDetector::get_suspected_links. Unlike probes, its evidence includes the idle sessions and
  // the daemons that are down.
  void set_silent_links(SuspectedLinks links) { silent_links_ = std::move(links); }
  [[nodiscard]] const ProbedLinks& get_probed_links() const { return probed_links_; }

  // Call it at each tick. It takes time linear in the number of daemons that are reported or flagged.
  void evaluate_daemons(TimePoint now);
  // Those of the last evaluation, unless the map has changed since. The next one repeats what is still due.
  [[nodiscard]] std::span<const FlagVerdict> get_verdicts() const {
    return observed_epoch_ == map_.get_epoch() ? verdicts_ : std::span<const FlagVerdict>();
  }
  [[nodiscard]] proto::ProbeQueryBatch take_queries();

 private:
  // Each Duration that is named a time is a value of clock_.
  static constexpr Duration kNever = -std::chrono::days(365);

  // A host, a rack or a zone.
  struct Domain {
    std::string name;
    std::set<DaemonIndex> daemons;  // Those that are up.
  };
  using Domains = std::map<std::string, Domain>;

  struct Report {
    std::uint64_t sequence = 0;
    MapEpoch map_epoch;
    bool is_isolated = false;
    bool is_connecting = false;
    // Both are sorted.
    std::vector<DaemonIndex> unanswered_peers;  // With its neighbors. Empty if it is isolated.
    std::vector<DaemonIndex> session_peers;     // Without its neighbors, and also if it is isolated.
    Duration arrival_time = kNever;
    TimePoint latest_query;  // The latest one that it has answered.
    Duration answer_delay{};
  };

  struct Inquiry {
    TimePoint first_query;
    Duration open_time{};
    Duration start_time{};  // Of first_query, which restarts after each answer.
    Duration repeat_time{};
    Duration repeat_interval{};
    std::vector<DaemonIndex> asked_witnesses;
    bool has_requested_probes = false;
    // Both are since first_query.
    std::optional<Duration> indirect_probe_time;
    bool has_indirect_answer = false;
  };

  struct Daemon {
    const MapEntry* entry = nullptr;
    Incarnation incarnation;
    Domain* host = nullptr;  // Null unless it is up.
    Domain* rack = nullptr;  // These two are also null without their label.
    Domain* zone = nullptr;
    std::shared_ptr<const proto::DaemonStatus> status;  // The latest. It names the peers that can probe it.
    Duration status_time = kNever;
    Duration probe_timeout{};  // 0 if unknown.
    Report report;
    std::set<DaemonIndex> reporters;  // Those whose reports list it.
    MapEpoch flag_epoch;
    Duration flag_time = kNever;
    Duration return_time = kNever;  // Of its first report after flag_epoch.
    Duration min_flag_duration{};
  };

  // What one daemon should probe.
  struct Query {
    std::vector<DaemonIndex> peers;
    std::vector<DaemonIndex> neighbors;
  };

  struct LinkProbe {
    ZoneLink link;
    Duration request_time{};
    Duration answer_time = kNever;
    Duration failure_time = kNever;
    bool is_control = false;  // Its path is that of a failed session.
  };

  // What the inquiries have found in one evaluation.
  struct Findings {
    std::map<DaemonIndex, std::string> evidence;        // Against each daemon that should be flagged.
    std::map<const Domain*, Duration> domain_timeouts;  // The longest that one of those has had to answer.
    std::set<DaemonIndex> reported;  // By several hosts, whether or not they answer the leader.
  };

  void follow_map();
  void follow_entry(DaemonIndex index);
  void follow_flag(DaemonIndex index);
  void set_unanswered_peers(DaemonIndex reporter_index, std::vector<DaemonIndex> peers,
                            std::vector<DaemonIndex> session_peers = {});
  [[nodiscard]] std::optional<DaemonIndex> find_process(std::string_view name, std::uint64_t incarnation,
                                                        std::uint64_t boot_nonce);
  void expire_reports();
  void suspect_unobserved_daemons();
  void update_median_timeout();

  [[nodiscard]] bool is_witness(DaemonIndex index) const { return is_available(*daemons_[index].entry); }
  [[nodiscard]] bool has_witness(const Daemon& daemon) const;
  [[nodiscard]] std::size_t count_required_witnesses(const Daemon& suspect) const;
  // Appends `index` if it is a witness, and shares no host with `suspect_index` or with one of `witnesses`.
  bool add_witness(std::vector<DaemonIndex>& witnesses, DaemonIndex index, DaemonIndex suspect_index) const;
  [[nodiscard]] bool has_answered(DaemonIndex index, const Inquiry& inquiry) const {
    return daemons_[index].report.latest_query >= inquiry.first_query;
  }
  [[nodiscard]] bool has_suspect_answered(DaemonIndex index, const Inquiry& inquiry) const {
    return inquiry.has_indirect_answer || has_answered(index, inquiry);
  }
  [[nodiscard]] bool is_mostly_reported(const Domain& domain) const;

  void open_inquiries();
  // Returns false when the inquiry has ended.
  [[nodiscard]] bool continue_inquiry(DaemonIndex index, Inquiry& inquiry);
  void ask_witnesses(DaemonIndex index, Inquiry& inquiry);
  void ask_neighbors(DaemonIndex index, std::vector<DaemonIndex> witnesses);
  void judge_daemon(DaemonIndex index, Inquiry& inquiry, Findings& findings);
  void flag_hung_daemons(const Findings& findings);
  void judge_domain(const Domain& domain, Duration answer_timeout, Findings& findings) const;
  [[nodiscard]] std::vector<DaemonPair> list_working_paths() const;
  void check_zone_links();
  // See ZoneMember.
  [[nodiscard]] bool is_running(const Daemon& daemon) const;
  void flag_yielding_zone(const ZoneCut& cut);
  [[nodiscard]] bool has_recovered(const Daemon& daemon) const;

  // indirect_probes.cc
  [[nodiscard]] bool may_be_cut(const Daemon& daemon, const Inquiry& inquiry) const;
  void request_indirect_probes(DaemonIndex index, const Inquiry& inquiry);
  void record_indirect_answers(const proto::ProbeReport& message, DaemonIndex reporter);

  // zone_link_probes.cc
  void expire_link_probes();
  void probe_zone_link(const ZoneLink& link);
  void add_link_probe_paths(const Domain& zone, const Domain& other_zone, std::set<DaemonPair>& paths) const;
  void add_control_path(const Domain& zone, const Domain& other_zone, std::set<DaemonPair>& paths) const;
  void record_link_results(const proto::ProbeReport& message, DaemonIndex reporter);

  const DaemonMap& map_;
  const std::uint64_t term_;
  const MapEpoch first_epoch_;
  TimePoint last_evaluation_time_;
  Duration clock_{};  // Does not advance while this monitor is paused.
  Duration periodic_check_time_{};

  MapEpoch observed_epoch_;
  std::vector<Daemon> daemons_;
  PeerKeyTable peer_keys_;
  Domains hosts_;
  Domains racks_;
  Domains zones_;
  ZoneLinkDetector zone_links_;
  std::vector<ZoneCut> zone_cuts_;  // As of the last periodic check.
  SuspectedLinks silent_links_;
  ProbedLinks probed_links_;
  std::map<DaemonPair, LinkProbe> link_probes_;  // By prober and target.
  std::size_t up_host_count_ = 0;
  std::size_t max_flag_count_ = 0;
  std::set<DaemonIndex> flagged_;
  std::set<std::string> heard_flagged_names_;

  std::set<DaemonIndex> reporters_;  // Those with unanswered peers, also if they are isolated.
  std::set<DaemonIndex> hung_;       // By their current reports.
  std::set<DaemonIndex> suspects_;   // Reported since the last evaluation.
  Duration client_timeout_{};        // Of the latest client with a suspect, until all inquiries have ended.
  Duration median_timeout_{};
  Duration median_timeout_time_ = kNever;
  std::map<DaemonIndex, Inquiry> inquiries_;
  std::map<DaemonIndex, Query> queries_;
  std::vector<FlagVerdict> verdicts_;
};

}  // namespace seqlink::map
