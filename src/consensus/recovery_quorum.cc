#include "consensus/recovery_quorum.h"

#include <algorithm>
#include <utility>

namespace seqlink::consensus {

const MemberLists* select_member_lists(const Replies& replies, MonitorId own_id) {
  const Reply* selected = nullptr;
  for (const auto& [id, reply] : replies) {
    if (reply.origin == 0) continue;
    if (selected != nullptr && selected->origin != reply.origin) return nullptr;
    if (selected == nullptr ||
        std::pair(reply.has_log(), reply.position) > std::pair(selected->has_log(), selected->position)) {
      selected = &reply;
    }
  }
  // If no disk stores a list, the configuration files form the cluster.
  return (selected != nullptr ? *selected : replies.at(own_id)).lists.get();
}

std::vector<MonitorId> list_reinitialized_voters(const Replies& replies, MonitorId own_id) {
  const MemberLists* lists = select_member_lists(replies, own_id);
  if (lists == nullptr) return {};
  std::vector<MonitorId> ids;
  std::size_t empty_count = 0;
  for (const auto& [id, reply] : replies) {
    if (!lists->latest.has_voter(id)) continue;
    const auto knows_earlier_recovery = [voter_id = id](const auto& item) {
      const auto found = item.second.registrations.find(voter_id);
      return item.second.log_identity.is_committed() && found != item.second.registrations.end() &&
             found->second.is_confirmed;
    };
    // A disk stores its generation before it recovers.
    const bool is_unused = reply.position == Position{} && !reply.registrations.contains(id);
    if (!reply.is_initialized) {
      ++empty_count;
    } else if (is_unused && std::ranges::any_of(replies, knows_earlier_recovery)) {
      ids.push_back(id);
    }
  }
  if (ids.size() + empty_count <= lists->latest.count_voters() - lists->latest.get_majority()) return {};
  return ids;
}

RecoveryQuorum evaluate_recovery_quorum(const Replies& replies, const Config& config,
                                        const std::vector<MonitorId>& forced_monitors) {
  const MemberLists* lists = select_member_lists(replies, config.id);
  if (lists == nullptr || !lists->latest.members.contains(config.id)) return RecoveryQuorum::none;
  const Membership& membership = lists->latest;
  const bool is_stored =
      std::ranges::any_of(replies, [](const auto& item) { return item.second.origin != 0; });
  bool has_log = false;
  std::size_t reply_count = 0;
  std::size_t initialized_count = 0;
  std::size_t unproven_count = 0;
  for (const auto& [id, reply] : replies) {
    if (!membership.has_voter(id)) continue;
    if (!is_stored && reply.lists->latest.list_names() != membership.list_names()) continue;
    ++reply_count;
    has_log |= reply.has_log();
    if (!reply.is_initialized) continue;
    ++initialized_count;
    if (!reply.is_disk_current) ++unproven_count;
  }
  const std::size_t voter_count = membership.count_voters();
  const std::size_t majority = membership.get_majority();
  const std::size_t stale_limit = std::min<std::size_t>(voter_count - majority, config.max_stale_disks);
  if (list_reinitialized_voters(replies, config.id).empty()) {
    if (initialized_count - std::min(unproven_count, stale_limit) >= majority) return RecoveryQuorum::safe;
    if (reply_count == voter_count && initialized_count >= majority) return RecoveryQuorum::safe;
  }

  const bool is_forced = !forced_monitors.empty() && std::ranges::all_of(forced_monitors, [&](MonitorId id) {
    return replies.contains(id);
  });
  return is_forced && reply_count >= majority && has_log ? RecoveryQuorum::forced : RecoveryQuorum::none;
}

}  // namespace seqlink::consensus
