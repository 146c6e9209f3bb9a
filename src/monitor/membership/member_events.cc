#include "monitor/membership/member_events.h"

#include <fmt/format.h>

#include <algorithm>

#include "map/map_events.h"
#include "monitor/state/command.h"
#include "monitor/state/event_log.h"

namespace seqlink::monitor {
namespace {

std::string describe_members(const consensus::Membership& membership) {
  std::vector<std::string> parts;
  parts.reserve(membership.members.size());
  for (const auto& [id, member] : membership.members)
    parts.push_back(member.is_voter ? member.name
                                    : fmt::format("{} (learner at {})", member.name, member.address));
  std::ranges::sort(parts);
  return fmt::to_string(fmt::join(parts, ", "));
}

map::proto::Event describe_change(const consensus::Membership& membership) {
  const auto& [member_name, requester_name] = membership.change;
  const bool is_member = membership.members.contains(consensus::get_monitor_id(member_name));
  map::proto::Event event =
      requester_name.empty()
          ? map::make_event(EventKind::monitors, fmt::format("{} voters", membership.count_voters()))
          : map::make_event(EventKind::monitors, is_member ? "added" : "removed", requester_name);
  if (!member_name.empty()) event.add_subjects(member_name);
  if (!member_name.empty() && requester_name.empty()) event.set_cause("promotion");
  const consensus::Forks& forks = membership.forks;
  if (!forks.empty() && !forks.back().is_growth() && forks.back().parent.index.get_next() == membership.index)
    event.set_cause("forced_recovery");
  event.set_details(describe_members(membership));
  return event;
}

}  // namespace

void MemberEvents::propose_if_due(consensus::Replica& replica, consensus::WallTime time) {
  const consensus::Membership& membership = replica.get_membership();
  if (membership.index.value == 0) return;
  const consensus::Position position{replica.get_status().term, membership.index};
  if (position == described_position_) return;
  map::proto::EventBatch batch;
  batch.add_events(describe_change(membership).SerializeAsString());
  batch.set_member_list_index(membership.index.value);
  if (!replica.propose_entry(encode_command(CommandKind::events, encode_event_batch(std::move(batch), time))))
    return;
  described_position_ = position;
}

}  // namespace seqlink::monitor
