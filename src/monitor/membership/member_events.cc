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

map::proto::Event describe_unrequested_list(const consensus::Membership& previous,
                                            const consensus::Membership& membership) {
  map::proto::Event event =
      map::make_event(EventKind::monitors, fmt::format("{} voters", membership.count_voters()));
  const consensus::Forks& forks = membership.forks;
  if (!forks.empty() && !forks.back().is_growth() &&
      forks.back().parent.index.get_next() == membership.index) {
    event.set_cause("forced_recovery");
    return event;
  }
  for (const auto& [id, member] : membership.members) {
    if (!member.is_voter || !previous.members.contains(id) || previous.has_voter(id)) continue;
    event.set_cause("promotion");
    event.add_subjects(member.name);
  }
  return event;
}

}  // namespace

void MemberEvents::record_request(consensus::Position position, std::string_view peer_name,
                                  const std::string& monitor_name, bool is_addition) {
  requested_position_ = position;
  requested_event_ = map::make_event(EventKind::monitors, is_addition ? "added" : "removed", peer_name);
  requested_event_.add_subjects(monitor_name);
}

void MemberEvents::propose_if_due(consensus::Replica& replica, consensus::WallTime time) {
  const consensus::Membership& membership = replica.get_membership();
  if (membership.index.value == 0) return;
  const consensus::Position position{replica.get_status().term, membership.index};
  if (position == described_position_) return;
  map::proto::Event event = position == requested_position_
                                ? requested_event_
                                : describe_unrequested_list(described_membership_, membership);
  event.set_details(describe_members(membership));
  map::proto::EventBatch batch;
  batch.add_events(event.SerializeAsString());
  batch.set_member_list_index(membership.index.value);
  if (!replica.propose_entry(encode_command(CommandKind::events, encode_event_batch(std::move(batch), time))))
    return;
  described_position_ = position;
  described_membership_ = membership;
}

}  // namespace seqlink::monitor
