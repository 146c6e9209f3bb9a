// Carries probe reports from daemons and clients to the leader, and its queries back, without waiting for a
// timer. It keeps the current reports across an election, so that a new leader can decide at once.
// Sans-I/O, and owned by the map service's thread.
#pragma once

#include <map>
#include <set>
#include <string>

#include "map/daemon_map.h"
#include "map/map_host.h"
#include "map/probes.pb.h"

namespace seqlink::map {

class UnresponsiveDetector;

class ProbeRelay {
 public:
  // `map` and `host` must outlive the relay.
  ProbeRelay(const DaemonMap& map, MapHost& host, std::string cluster_id)
      : map_(map), host_(host), cluster_id_(std::move(cluster_id)) {}

  // Queries reach only the peers that these name.
  void add_monitor(const std::string& monitor_name) { monitor_names_.insert(monitor_name); }
  void add_daemon_session(const std::string& peer_name) { daemon_sessions_.insert(peer_name); }
  void remove_session(const std::string& peer_name) { daemon_sessions_.erase(peer_name); }

  // Both take MapMessage::probe_message. A peer that gets no ack changes its monitor.
  // Errors: corrupt_data, permission_denied.
  [[nodiscard]] Result<void> handle_client_message(const std::string& peer_name, const std::string& encoded,
                                                   bool may_ack, TimePoint now);
  [[nodiscard]] Result<void> handle_monitor_message(const std::string& encoded, TimePoint now);

  void handle_leader_change();
  // One of these follows each batch of messages, unless there is no leader.
  void forward_urgent_reports(const std::string& leader_name, TimePoint now);
  void exchange_with_detector(UnresponsiveDetector& detector, TimePoint now);
  // Returns the other reports, for StatusBatch::probe_message.
  [[nodiscard]] std::string take_encoded_reports(TimePoint now);

 private:
  struct StoredReport {
    proto::ProbeReport report;
    TimePoint arrival_time;
  };

  void store_report(proto::ProbeReport report, TimePoint now);
  void add_client_suspects(const google::protobuf::RepeatedField<std::uint64_t>& peer_keys,
                           std::uint32_t timeout_ms);
  [[nodiscard]] proto::ProbeReportBatch take_reports(TimePoint now);
  void send_queries_to_daemons(const proto::ProbeQueryBatch& batch);
  [[nodiscard]] Message make_map_message(std::string probe_message) const;

  const DaemonMap& map_;
  MapHost& host_;
  std::string cluster_id_;
  std::set<std::string> monitor_names_;
  std::set<std::string> daemon_sessions_;
  std::map<std::string, StoredReport> reports_;  // At most one for each daemon of the map.
  std::set<std::string> unforwarded_names_;
  std::set<std::uint64_t> client_suspects_;
  std::uint32_t client_timeout_ms_ = 0;  // As in ProbeReportBatch.
  bool has_urgent_report_ = false;
};

}  // namespace seqlink::map
