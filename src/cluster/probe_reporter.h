// Tells the monitors at once which peers leave a process's probes unanswered, and answers the leader's
// queries. It sends nothing while every peer answers. See map/unresponsive_detector.h. Sans-I/O, and owned by
// one thread.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "cluster/address_probe.h"
#include "cluster/map_subscriber.h"
#include "seqlink/status.h"

namespace seqlink::cluster {

class ProbeReporter {
 public:
  // The sender of a report. A client has none.
  struct Witness {
    const map::MapEntry* entry = nullptr;  // It records this process.
    std::size_t peer_count = 0;
    bool is_connecting = false;  // See ConnectionWait.
    bool is_hung = false;        // See session::ReplyWatchdog.
  };

  // Both must outlive the reporter.
  ProbeReporter(SubscriberHost& host, MapSubscriber& subscriber) : host_(host), subscriber_(subscriber) {}

  // Takes MapMessage::probe_message.
  void handle_message(const std::string& encoded, TimePoint now);
  // Those that the leader has asked for. The owner passes on each answer, and each failure unless it has no
  // route to that daemon.
  [[nodiscard]] std::vector<AddressProbe> take_neighbor_probes() {
    return std::exchange(neighbor_probes_, {});
  }
  void handle_neighbor_result(const std::string& name, ProbeResult result, TimePoint now);
  // SubscriberHost::list_unanswered_peers may have changed.
  void handle_probe_result(TimePoint now) { schedule_check(now); }
  // Call it once a status interval. A session without a connection has no probes, so a message that has
  // waited long for a dial takes their place, until handle_peer_connection.
  void check_dials(const std::vector<SessionStatus>& sessions, TimePoint now);
  // A refusal usually ends in the verdict `crash`, but that needs the peer's monitor, which can fail with it.
  // So after a probe's timeout it counts as an unanswered probe too, until handle_peer_connection.
  void handle_refused_dial(std::string_view peer_name, TimePoint now);
  // Call it before send_report.
  void retain_refusals(const std::function<bool(const std::string&)>& is_still_refusing);
  // Also call it when the peer's address or incarnation changes.
  void handle_peer_connection(std::string_view peer_name, TimePoint now);
  [[nodiscard]] bool is_awaiting_connection() const { return !undialable_peers_.empty(); }
  // After a new connection to a monitor, or a change of the process's own entry.
  void repeat_report(TimePoint now);

  [[nodiscard]] TimePoint get_next_deadline() const { return std::min(check_time_, repeat_time_); }
  // The owner calls one of these two at that time.
  void send_report(const Witness& witness, TimePoint now);
  void cancel_report();

 private:
  void schedule_check(TimePoint now);
  void send_current_report(const Witness& witness, bool is_urgent, TimePoint now);
  // Returns null unless the daemon is up, and the leader can flag it.
  [[nodiscard]] const map::MapEntry* find_peer(const std::string& name) const;
  [[nodiscard]] std::set<std::string> list_reportable_peers(const Witness& witness, TimePoint now);
  [[nodiscard]] bool is_awaiting_verdict(const std::string& name) const;
  [[nodiscard]] bool has_urgent_change(const std::set<std::string>& peers) const;

  SubscriberHost& host_;
  MapSubscriber& subscriber_;
  std::uint64_t sequence_ = 0;
  std::set<std::string> reported_peers_;
  std::set<std::string> undialable_peers_;
  std::map<std::string, TimePoint> refusing_peers_;  // With the time from which each is reported.
  std::vector<AddressProbe> neighbor_probes_;
  std::map<std::string, TimePoint> unanswered_neighbors_;  // With the expiry of that result.
  std::map<std::string, TimePoint> answering_neighbors_;   // Likewise.
  std::set<std::string> reported_neighbors_;  // The part of reported_peers_ that only those show.
  MapEpoch state_epoch_;                      // Of the witness.
  std::set<std::string> discarded_peers_;     // They have been unanswered since before that.
  TimePoint check_time_ = TimePoint::max();
  TimePoint repeat_time_ = TimePoint::max();
  TimePoint last_change_time_;  // When a report last had an urgent change.
  Duration change_interval_{};
  std::uint64_t query_term_ = 0;
  std::int64_t query_time_ns_ = 0;
  bool is_query_unanswered_ = false;  // Or the answer of one of its neighbors is unreported.
  bool is_repeat_urgent_ = false;
  bool has_reported_hang_ = false;
};

}  // namespace seqlink::cluster
