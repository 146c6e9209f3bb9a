// Builds the next epoch on the leader, from daemons' requests, the failure detector and administrators.
//
// One proposal is in flight at a time, and whatever arrives meanwhile joins the next. A proposal holds the
// finished records and the epoch that they were computed from, and applies only to that epoch, so a leader
// with an outdated map changes nothing. Lives for one term. Sans-I/O, and owned by the map service's thread.
//
// The cluster and the tenants each have a share of the epochs, so no values or fences delay a verdict or a
// boot. The cluster's changes join any epoch, and the tenants' only one of their own share.
//
// A copy of an administrator's request can arrive at any later time. It changes nothing then, because a
// request with a request_id has an effect only with a prepared_epoch, and each execution of that records the
// ID in a later epoch, which the leader either retains or knows to have discarded. See proto::AdminRequest.
//
// Two leaders never change values in the same epoch. So a forced recovery can keep a value's epoch, although
// its source cannot tell a confirmed change from a deposed leader's:
// 1. A leader changes values only in an epoch that an earlier, committed command of its own has reserved.
//    That is usually the command that answers the change's first request.
// 2. Every later leader has applied that command. If the epoch is still the next, it creates it without
// values.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "map/admin_operations.h"
#include "map/background_detector.h"
#include "map/bad_path_reports.h"
#include "map/boot_order.h"
#include "map/epoch_pacer.h"
#include "map/map_events.h"
#include "map/map_service.h"
#include "map/map_store.h"
#include "map/unresponsive_detector.h"

namespace seqlink::map {

// How an administrator's call is answered once its proposal has shown that the map was current.
struct AdminOutcome {
  bool is_prepared = false;
  bool has_failed_condition = false;
  bool has_change = false;
  std::optional<MapEpoch> earlier_epoch;  // Where another copy of the request has applied.
};

class MapLeader {
 public:
  // `store` and `host` must outlive the leader.
  MapLeader(const MapStore& store, MapHost& host, std::uint64_t term, TimePoint now);

  // Precondition: `message` has been validated.
  void handle_status(proto::DaemonStatus message, TimePoint now);
  // Precondition: validate_admin_change has accepted `request`.
  void enqueue_admin_request(std::string_view peer_name, proto::AdminRequest request, AdminCallback callback);
  // Call after each committed command has been applied or found stale.
  void handle_applied_command(std::string_view command);
  // Returns whether get_queries may have changed.
  bool handle_tick(TimePoint now);
  // The next epoch removes those of `entries` that have not changed.
  void set_expired_entries(std::vector<BlocklistEntry> entries) { expired_entries_ = std::move(entries); }
  // Whether a command that may still commit blocklists that client.
  [[nodiscard]] bool is_fence_proposed(std::string_view peer_name) const;
  // Answers every waiting administrator. Call it when the leadership ends.
  void fail_admin_requests();

  [[nodiscard]] const AddressVerification& get_verification() const { return result_.verification; }
  [[nodiscard]] const BadPathReports& get_bad_paths() const { return bad_paths_; }
  [[nodiscard]] const Queries& get_queries() const { return result_.queries; }
  [[nodiscard]] proto::CrashQueries take_crash_queries() { return std::exchange(result_.crash_queries, {}); }
  [[nodiscard]] UnresponsiveDetector& get_unresponsive_detector() { return unresponsive_detector_; }

 private:
  struct AdminCall {
    std::string peer_name;
    proto::AdminRequest request;
    AdminCallback callback;
    Result<AdminOutcome> outcome;
  };

  // Those that a proposal is charged to.
  struct Shares {
    bool is_for_cluster = false;
    bool is_for_tenants = false;
  };

  struct Proposal {
    std::string command;
    MapEpoch base_epoch;
    TimePoint retry_time;
    EpochChanges changes;
    std::vector<AdminCall> admin_calls;
    bool reserves_next_epoch = false;
    std::map<std::string, DaemonState> adverse_verdicts;  // Its mark-downs and retirements by the detector.
    std::set<const MapEntry*> flagged_entries;
    proto::EventBatch events;
  };

  [[nodiscard]] bool has_revoked_key(const proto::DaemonStatus& status) const;
  [[nodiscard]] bool is_queue_full(const proto::AdminRequest& request) const;
  void record_changed_epochs();
  [[nodiscard]] bool are_proposed_verdicts_current() const;
  void fail_proposed_calls(const std::string& cause);
  void log_changes(const EpochChanges& changes) const;
  void start_evaluation_if_due(TimePoint now);
  void advance_proposal(TimePoint now);
  void start_proposal(Shares shares, TimePoint now);
  void add_flag_verdicts(const std::set<std::string_view>& admin_names, Proposal& proposal) const;
  void add_expiries(Proposal& proposal);
  void add_admin_calls(Shares shares, Proposal& proposal);
  [[nodiscard]] bool needs_reservation(const proto::AdminRequest& request) const;
  void add_reservation(Proposal& proposal) const;
  [[nodiscard]] Result<AdminOutcome> add_admin_call(const AdminCall& call, EpochChanges& changes) const;
  [[nodiscard]] Result<proto::AdminReply> make_admin_reply(const AdminCall& call) const;

  const MapStore& store_;
  const DaemonMap& map_;
  MapHost& host_;
  const MapEpoch inherited_reservation_;  // An earlier leader may have proposed values for this epoch.
  BackgroundDetector detector_;
  DetectorResult result_;  // The latest, without the verdicts that are proposed or void.
  UnresponsiveDetector unresponsive_detector_;
  BootOrder boot_order_;
  BadPathReports bad_paths_{map_};
  TimePoint last_evaluation_time_;
  // Since the start of the last evaluation.
  bool has_urgent_status_ = false;
  bool has_refusal_ = false;
  EpochPacer cluster_pacer_;  // For daemons' requests, verdicts and the calls that need an administrator.
  EpochPacer tenant_pacer_;   // For values and the blocklist.
  TimePoint next_flag_time_;  // The earliest for an epoch that sets is_unresponsive.
  ClusterSettings settings_;  // Of applied_epoch_.
  MapEpoch applied_epoch_;
  // The last of this term that have changed a daemon's entry, and the settings.
  MapEpoch daemon_epoch_;
  MapEpoch settings_epoch_;
  std::map<std::string, proto::DaemonStatus> requests_;
  std::vector<AdminCall> admin_calls_;
  std::vector<BlocklistEntry> expired_entries_;
  std::uint64_t last_proposal_number_ = 0;
  std::optional<Proposal> proposal_;
  std::optional<Proposal> withdrawn_proposal_;  // It is not repeated, and an earlier copy can still commit.
};

}  // namespace seqlink::map
