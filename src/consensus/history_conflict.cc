#include "consensus/history_conflict.h"

#include <algorithm>
#include <ranges>

namespace seqlink::consensus {
namespace {

// The end of the log, without the forks of recoveries that never elected a leader.
Position find_end_before_forks(const State& state) {
  Position end = state.log.get_last_position();
  for (const Fork& fork : std::views::reverse(state.get_membership_at(end.index).forks)) {
    if (fork.parent.index < state.get_commit_index() ||
        state.log.has_data_between(fork.parent.index.get_next(), end.index))
      break;
    end = fork.parent;
  }
  return end;
}

// A kept entry that was not committed before the fork can differ from a committed one with a lower term.
bool contradicts_committed_entry(const State& state, const PeerMessage& copy_reply) {
  const auto is_contradiction = [&state](Position position) {
    return position.index >= state.log.get_base().index && position.index <= state.get_commit_index() &&
           !state.log.contains_position(position);
  };
  return is_contradiction(copy_reply.position) ||
         std::ranges::any_of(copy_reply.entries, is_contradiction, &Entry::get_position);
}

// A lost leader of a later term than the source's may have committed the entries that the copy would replace,
// unless the source had committed their replacements.
bool replaces_undecided_data(const State& state, const PeerMessage& copy_reply, const Fork& fork,
                             LogIndex end_index) {
  const Log& log = state.log;
  const LogIndex decided_index = std::max(fork.get_commit_index(), state.get_commit_index());
  if (!log.contains_position(copy_reply.position)) {
    // A sync would replace the whole log, and show no more of the kept one.
    const bool needs_sync = copy_reply.is_trimmed && copy_reply.position.index > decided_index;
    return needs_sync && log.has_data_between(decided_index, end_index);
  }
  const auto replacement = std::ranges::find_if(copy_reply.entries, [&log](const Entry& entry) {
    return !log.contains_position(entry.get_position());
  });
  return replacement != copy_reply.entries.end() && replacement->index > decided_index &&
         log.has_data_between({replacement->index.value - 1}, end_index);
}

bool has_given_up_write(const State& state, const PeerMessage& message, const Fork& fork) {
  const Log& log = state.log;
  const bool is_copy = message.type == MessageType::copy_reply;
  if (fork.excludes_position(log.get_position(state.get_commit_index()))) return true;
  if (is_copy && contradicts_committed_entry(state, message)) return true;
  // Such a log would also win every election against the grown one.
  if (fork.is_growth() && log.get_last_position() > fork.parent) return true;
  const Position end = find_end_before_forks(state);
  if (end > fork.parent) {
    const LogIndex shared_index =
        log.contains_position(fork.parent) ? fork.parent.index : state.get_commit_index();
    return log.has_data_between(shared_index, end.index);
  }
  return is_copy && end.term < fork.parent.term && replaces_undecided_data(state, message, fork, end.index);
}

}  // namespace

const Fork* find_conflicting_fork(const State& state, const PeerMessage& message) {
  const Fork& first_unshared = find_first_unshared_fork(message.forks, state.get_membership().forks);
  // A fork from the prefix of a damaged log can have a lower parent than an earlier fork.
  for (const Fork& fork : std::span(&first_unshared, std::to_address(message.forks.end()))) {
    const bool is_relevant = &fork == &first_unshared || fork.parent < first_unshared.parent;
    if (is_relevant && has_given_up_write(state, message, fork)) return &fork;
  }
  return nullptr;
}

}  // namespace seqlink::consensus
