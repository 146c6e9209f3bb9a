// Builds the next epoch on the leader, from daemons' requests, the failure detector and administrators.
//
// One proposal is in flight at a time, and whatever arrives meanwhile joins the next. A proposal holds the
// finished records and the epoch that they were computed from, and applies only to that epoch, so a leader
// with an outdated map changes nothing. Lives for one term. Sans-I/O, and owned by the map service's thread.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "map/failure_detector.h"
#include "map/map_service.h"

namespace seqlink::map {

class MapLeader {
 public:
  // `map` and `host` must outlive the leader.
  MapLeader(const DaemonMap& map, MapHost& host, TimePoint now);

  // Precondition: `status` has been validated.
  void handle_status(const proto::DaemonStatus& status, TimePoint now);
  // Precondition: the operation is MARK_DOWN or RETIRE.
  void enqueue_admin_request(std::string_view peer_name, proto::AdminRequest request, AdminCallback callback);
  // Call after each committed command has been applied or found stale.
  void handle_applied_command(std::string_view command);
  void handle_tick(TimePoint now);
  // Answers every waiting administrator. Call it when the leadership ends.
  void fail_admin_requests();

  [[nodiscard]] const std::vector<std::string>& get_unheard_daemons() const {
    return detector_.get_unheard_daemons();
  }

 private:
  struct AdminCall {
    std::string peer_name;
    proto::AdminRequest request;
    AdminCallback callback;
    std::optional<Error> error;  // Reported once the proposal has shown that the map was current.
  };

  struct Change {
    MapEntry entry;
    std::string evidence;
  };
  using Changes = std::map<std::string, Change, std::less<>>;

  struct Proposal {
    std::string command;
    MapEpoch base_epoch;
    TimePoint retry_time;
    Changes changes;
    std::vector<AdminCall> admin_calls;
  };

  [[nodiscard]] std::optional<MapEntry> get_requested_entry(const proto::DaemonStatus& status) const;
  void add_state_change(const MapEntry& current, DaemonState state, StateCause cause, std::string evidence,
                        Changes& changes) const;
  void add_admin_changes(AdminCall& call, Changes& changes) const;
  void start_proposal(TimePoint now);

  const DaemonMap& map_;
  MapHost& host_;
  FailureDetector detector_;
  TimePoint next_evaluation_time_;
  TimePoint next_proposal_time_;
  std::map<std::string, proto::DaemonStatus> requests_;
  std::vector<Verdict> verdicts_;
  std::vector<AdminCall> admin_calls_;
  std::optional<Proposal> proposal_;
};

// The records of the named daemons, or of all if `request` names none. Errors: not_found.
[[nodiscard]] Result<proto::AdminReply> list_records(const DaemonMap& map,
                                                     const proto::AdminRequest& request);

}  // namespace seqlink::map
