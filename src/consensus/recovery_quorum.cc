#include "consensus/recovery_quorum.h"

#include <algorithm>
#include <utility>

namespace seqlink::consensus {
namespace {

// If no disk stores a list, a reply counts only if its sender is configured with `membership`.
std::map<MonitorId, const Reply*> select_voter_replies(const Replies& replies, const Membership& membership) {
  const bool is_stored =
      std::ranges::any_of(replies, [](const auto& item) { return item.second.origin != 0; });
  std::map<MonitorId, const Reply*> selected;
  for (const auto& [id, reply] : replies) {
    if (membership.has_voter(id) &&
        (is_stored || reply.lists->latest.list_names() == membership.list_names()))
      selected[id] = &reply;
  }
  return selected;
}

}  // namespace

bool is_first_start(const Replies& replies) {
  return std::ranges::any_of(replies, [&replies](const auto& source) {
    return source.second.first_candidate == source.first &&
           std::ranges::none_of(replies, [&source](const auto& item) {
             return item.second.term > source.second.term || item.second.position > source.second.position;
           });
  });
}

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

bool has_recovery_quorum(const Replies& replies, const Config& config) {
  const MemberLists* lists = select_member_lists(replies, config.id);
  if (lists == nullptr || !lists->latest.members.contains(config.id)) return false;
  const auto voter_replies = select_voter_replies(replies, lists->latest);
  std::size_t initialized_count = 0;
  std::size_t unproven_count = 0;
  for (const auto& [id, reply] : voter_replies) {
    if (!reply->is_initialized) continue;
    ++initialized_count;
    if (!reply->is_disk_current) ++unproven_count;
  }
  const std::size_t voter_count = lists->latest.count_voters();
  const std::size_t majority = lists->latest.get_majority();
  const std::size_t stale_limit = std::min<std::size_t>(voter_count - majority, config.max_stale_disks);
  if (initialized_count - std::min(unproven_count, stale_limit) >= majority) return true;
  return voter_replies.size() == voter_count && (initialized_count >= majority || is_first_start(replies));
}

bool has_started_history(const Replies& replies, const RecoveryCommand& command) {
  return std::ranges::any_of(replies, [&command](const auto& item) {
    // A log that has lost the fork's entry still lists the fork.
    return item.second.has_log() && item.second.position.term >= command.term &&
           contains_fork(item.second.lists->latest.forks, {.term = command.term, .id = command.id});
  });
}

bool has_forced_quorum(const Replies& replies, MonitorId own_id, const RecoveryCommand& command) {
  const MemberLists* lists = select_member_lists(replies, own_id);
  if (lists == nullptr) return false;
  Replies counted = replies;
  if (!has_started_history(replies, command)) {
    const std::optional<MonitorId> source = select_source(replies, command);
    if (!source) return false;
    lists = replies.at(*source).lists.get();
    std::erase_if(counted, [&command](const auto& item) { return item.second.recovery_id != command.id; });
  }
  return lists->latest.members.contains(own_id) &&
         select_voter_replies(counted, lists->latest).size() >= lists->latest.get_majority();
}

std::optional<MonitorId> select_source(const Replies& replies, const RecoveryCommand& command) {
  std::optional<MonitorId> source;
  for (const MonitorId id : command.monitors) {
    const auto reply = replies.find(id);
    if (reply == replies.end() || reply->second.recovery_id != command.id) return std::nullopt;
    if (reply->second.has_log() && (!source || reply->second.position > replies.at(*source).position))
      source = id;
  }
  return source;
}

}  // namespace seqlink::consensus
