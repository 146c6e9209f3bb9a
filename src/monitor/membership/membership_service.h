// Serves the requests that list, add and remove monitors, and the operator's recovery command.
// Owned by the node's thread.
//
// The leader first commits an empty entry, the barrier. That proves that a write commits now, and the members
// that store it are those that follow now. Every request gets one response.
#pragma once

#include <list>

#include "client/membership.pb.h"
#include "monitor/membership/address_verifier.h"
#include "monitor/membership/member_directory.h"
#include "monitor/membership/member_events.h"

namespace seqlink::monitor {

class DiskRepair;

class MembershipService {
 public:
  using Responder = std::function<void(Result<std::string>)>;

  // A member that has not stored the barrier this long after the leader applied it is not following.
  static constexpr Duration kBarrierTimeout = std::chrono::seconds(1);
  static constexpr std::size_t kMaxPendingLists = 256;

  MembershipService(consensus::MonitorId own_id, consensus::Replica& replica, MemberDirectory& directory,
                    const AddressVerifier& address_verifier, DiskRepair& disk_repair,
                    Environment& environment)
      : own_id_(own_id),
        replica_(replica),
        directory_(directory),
        address_verifier_(address_verifier),
        disk_repair_(disk_repair),
        environment_(environment) {}

  // Whether handle_request would act on it without a leader, whose log orders it with the revocations.
  [[nodiscard]] static bool is_recovery_request(const std::string& client_name, std::string_view encoded);
  void handle_request(const std::string& client_name, std::string_view encoded, const Responder& respond);
  // Call on each tick. It may propose a list, or resign the leadership.
  void advance_requests(consensus::LogIndex applied_index);
  // Call on each tick of a leader, once the event log is enabled.
  void propose_events() { events_.propose_if_due(replica_, environment_.get_wall_time()); }
  // Call when the role or the term changes, and when the monitor stops serving.
  void fail_pending_requests();

 private:
  struct PendingRequest {
    std::string client_name;
    client::proto::MembershipRequest request;
    Responder respond;
    consensus::LogIndex barrier_index;
    std::optional<TimePoint> barrier_deadline;        // Set once the barrier is applied.
    std::optional<consensus::LogIndex> change_index;  // Set once the new list is proposed.
  };

  [[nodiscard]] Result<void> start_request(PendingRequest pending);
  [[nodiscard]] std::set<consensus::MonitorId> register_reachable_monitors(
      const client::proto::MembershipRequest& request);
  [[nodiscard]] Result<void> prepare_recovery(const PendingRequest& pending);
  [[nodiscard]] Result<void> force_recovery(const PendingRequest& pending);
  // Returns whether the request has succeeded.
  [[nodiscard]] Result<bool> advance_request(PendingRequest& pending, consensus::LogIndex applied_index);
  [[nodiscard]] std::set<consensus::MonitorId> list_following(consensus::LogIndex barrier_index) const;
  // Errors: not_found (the list has changed since the client read it, perhaps by a copy of this request).
  [[nodiscard]] Result<void> check_expected_version(const PendingRequest& pending) const;
  [[nodiscard]] Result<consensus::Membership> plan_addition(const PendingRequest& pending) const;
  [[nodiscard]] Result<consensus::Membership> plan_removal(const PendingRequest& pending);
  // Errors: would_block (the store of every remaining voter is damaged, and the voter `name` follows).
  [[nodiscard]] Result<void> check_remaining_stores(const std::string& name,
                                                    const consensus::Membership& remaining,
                                                    const std::set<consensus::MonitorId>& following) const;
  [[nodiscard]] std::string encode_reply(consensus::LogIndex barrier_index) const;

  consensus::MonitorId own_id_;
  consensus::Replica& replica_;
  MemberDirectory& directory_;
  const AddressVerifier& address_verifier_;
  DiskRepair& disk_repair_;
  Environment& environment_;
  std::list<PendingRequest> pending_;
  MemberEvents events_;
};

}  // namespace seqlink::monitor
