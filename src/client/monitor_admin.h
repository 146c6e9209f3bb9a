// Lists and changes the cluster's monitors through a MonitorClient. Every call blocks, and has the client's
// errors. All but list_members need an admin.* certificate.
#pragma once

#include "seqlink/monitor_client.h"

namespace seqlink {

namespace client::proto {
class MembershipRequest;
}

struct MonitorMember {
  std::string name;
  std::string address;  // HOST:PORT.
  bool is_voter = false;
  bool is_following = false;  // It stored an entry that the leader committed during the call.
  std::string address_error;  // Of a learner: why the leader has not reached it at `address`.
};

struct MonitorMemberList {
  std::string leader_name;
  std::uint64_t version = 0;
  std::vector<MonitorMember> members;

  // Returns nullptr if `name` is not a member.
  [[nodiscard]] const MonitorMember* find_member(const std::string& name) const;
};

class MonitorAdmin {
 public:
  explicit MonitorAdmin(MonitorClient& client) : client_(client) {}

  // Succeeds only if the leader commits and applies an entry during the call.
  [[nodiscard]] Result<MonitorMemberList> list_members();
  // Adds a learner, which becomes a voter once it has caught up and was reached at `address`. Replaces the
  // address of a learner, and does nothing for a voter at `address`.
  [[nodiscard]] Result<MonitorMemberList> add_member(const std::string& name, const Address& address);
  // Does nothing if `name` is not a member. Fails with invalid_argument if the rest would have no quorum.
  [[nodiscard]] Result<MonitorMemberList> remove_member(const std::string& name);
  // Lets these monitors recover from the most recent log among them. A write that none of them holds is lost.
  // Succeeds once each of them has started to. After outcome_unknown, some may be fenced, and if all are,
  // they continue. Any other error had no effect.
  [[nodiscard]] Result<void> force_recovery(const std::vector<std::string>& reachable_names);

 private:
  [[nodiscard]] Result<MonitorMemberList> call_leader(const client::proto::MembershipRequest& request);
  // Makes `request` conditional on the current list, so that a delayed copy of it changes nothing.
  [[nodiscard]] Result<MonitorMemberList> change_members(client::proto::MembershipRequest& request);

  MonitorClient& client_;
};

}  // namespace seqlink
