#include "client/monitor_admin.h"

#include <algorithm>

#include "client/membership.pb.h"
#include "common/result.h"

namespace seqlink {

using client::proto::MembershipRequest;

const MonitorMember* MonitorMemberList::find_member(const std::string& name) const {
  const auto found = std::ranges::find(members, name, &MonitorMember::name);
  return found != members.end() ? &*found : nullptr;
}

Result<MonitorMemberList> MonitorAdmin::call_leader(const MembershipRequest& request) {
  const Result<std::string> encoded = client_.call_membership_service(request.SerializeAsString());
  SEQLINK_RETURN_IF_ERROR(encoded);
  client::proto::MembershipReply reply;
  if (!reply.ParseFromString(*encoded))
    return make_error(ErrorCode::protocol_error, "the membership reply is malformed");
  MonitorMemberList list{reply.leader_name(), reply.version()};
  for (const auto& member : reply.members()) {
    list.members.push_back(
        {member.name(), member.address(), member.is_voter(), member.is_following(), member.address_error()});
  }
  return list;
}

Result<MonitorMemberList> MonitorAdmin::list_members() { return call_leader({}); }

Result<MonitorMemberList> MonitorAdmin::change_members(MembershipRequest& request) {
  while (true) {
    Result<MonitorMemberList> list = list_members();
    SEQLINK_RETURN_IF_ERROR(list);
    request.set_expected_version(list->version);
    // If another attempt can have changed the list, the error is outcome_unknown instead of not_found.
    list = call_leader(request);
    if (list || list.error().code != ErrorCode::not_found) return list;
  }
}

Result<MonitorMemberList> MonitorAdmin::add_member(const std::string& name, const Address& address) {
  MembershipRequest request;
  request.set_operation(MembershipRequest::ADD);
  request.set_name(name);
  request.set_address(to_string(address));
  return change_members(request);
}

Result<MonitorMemberList> MonitorAdmin::remove_member(const std::string& name) {
  MembershipRequest request;
  request.set_operation(MembershipRequest::REMOVE);
  request.set_name(name);
  return change_members(request);
}

}  // namespace seqlink
