#include "simulation/monitor/checker.h"

#include <fmt/core.h>

#include <utility>

namespace seqlink::monitor_simulation {

using consensus::LogIndex;
using consensus::Position;
using consensus::ReplicaStatus;
using consensus::Role;
using consensus::Term;

namespace {

consensus::HistoryId get_last_history(const MemberSets& members) {
  return members.forks.empty() ? consensus::HistoryId{} : members.forks.back().id;
}

std::uint64_t get_uncommitted_data_bytes(const ReplicaStatus& status) {
  return status.uncommitted_bytes -
         (status.last_position.index.value - status.commit_index.value) * consensus::kEntryOverheadBytes;
}

std::string format_position(Position position) {
  return fmt::format("({},{})", position.term.value, position.index.value);
}

}  // namespace

Position Checker::find_ancestor(Position last, LogIndex index) const {
  if (index == LogIndex{}) return {};
  for (auto record = terms_.find(last.term); record != terms_.end() && index <= record->second.parent.index;
       record = terms_.find(last.term)) {
    last = record->second.parent;
  }
  return {last.term, index};
}

bool Checker::contains_position(Position last, Position position) const {
  return position.index <= last.index && find_ancestor(last, position.index) == position;
}

void Checker::observe_start(MonitorId id, Damage damage) {
  MonitorView& monitor = monitors_[id];
  monitor = {.damage = damage == Damage::none ? monitor.damage : damage,
             .committed_at_start = committed_,
             .proven_generation = damage == Damage::none ? monitor.proven_generation : std::nullopt,
             .is_in_use = true,
             .may_abstain = monitor.may_abstain,
             .has_claimed_generation = monitor.has_claimed_generation,
             .may_hold_given_up_entries = damage == Damage::none && monitor.may_hold_given_up_entries};
}

void Checker::forget_history() {
  ++coverage.second_init_count;
  claims_ = generations_ = {};
  monitors_.fill({.may_abstain = true});
  terms_.clear();
  committed_ = {};
  forks_.clear();
  digests_.clear();
  command_terms_.clear();
  applied_commands_.clear();
}

// A kept entry is applied only after its fork has committed.
void Checker::observe_applied_command(Position position) {
  applied_commands_.insert(position);
  const Term first_term =
      command_terms_.try_emplace({get_history_id(position.term), position.index}, position.term)
          .first->second;
  const auto renumbers_index = [&](const consensus::Fork& fork) {
    return position.index > fork.settled_index && position.index <= fork.parent.index;
  };
  if (first_term == position.term || std::ranges::any_of(forks_, renumbers_index)) return;
  scheduler_.report_violation(fmt::format("reused_version: the commands of terms {} and {} have index {}",
                                          first_term.value, position.term.value, position.index.value));
}

Damage Checker::get_budget_damage(MonitorId monitor_id) const {
  Damage damage = Damage::none;
  int machine_count = 0;
  for (MonitorId id = monitor_id; id < monitors_.size() && joined_[monitor_id]; id += name_count_) {
    if (monitors_[id].is_in_use) damage = ++machine_count > 1 ? Damage::stale : monitors_[id].damage;
  }
  return damage;
}

void Checker::observe_step(MonitorId id, const ReplicaStatus& status, StoreSummary store,
                           const MemberSets& members, consensus::Generation generation) {
  MonitorView& monitor = monitors_[id];

  claims_[id % name_count_] = std::max(claims_[id % name_count_], generation);
  const MemberSets previous_members = std::exchange(monitor.members, members);
  const std::optional<ReplicaStatus> previous = std::exchange(monitor.status, status);
  monitor.has_claimed_generation |= generation != consensus::Generation{};
  // An unused disk is stale once another machine has run under its name.
  const bool is_replaced =
      !monitor.has_claimed_generation && claims_[id % name_count_] != consensus::Generation{};
  if (status.is_abstaining && is_replaced) monitor.may_abstain = true;
  // The availability rule counts an abstaining disk as empty, so the monitor needs a reason for it.
  if (status.is_abstaining && monitor.damage == Damage::none && !monitor.may_abstain)
    scheduler_.report_violation(fmt::format("false_abstention: monitor {} has an intact disk", id));
  if (status.role != Role::recovering) monitor.may_abstain = false;
  if (is_proven(id) && !status.is_disk_current) {
    scheduler_.report_violation(fmt::format("lost_proof: monitor {} does not count its disk as current", id));
  }
  if (!previous) {
    // An offline command has started a history.
    if (!members.forks.empty() && !terms_.contains(members.forks.back().term))
      record_term(id, members.forks.back().term, members.forks.back().parent, {});
    check_store(id, store);
    return check_majorities();
  }
  const bool has_new_role = status.role != previous->role || status.term != previous->term;
  if (has_new_role && scheduler_.trace) {
    scheduler_.trace(fmt::format("monitor {} is {} in term {} at {}", id, to_string(status.role),
                                 status.term.value, format_position(status.last_position)));
  }
  check_history(id, *previous, previous_members);
  if (has_new_role && status.role == Role::leader) check_election(id, status.term, previous->last_position);
  if (status.last_position != previous->last_position) check_kept_commands(id, previous->last_position);
  if (status.commit_index != previous->commit_index) check_commit(id, status, previous_members.voters);
  if (status.role == Role::leader) check_promotion(id, previous_members);
  // A leader can append an entry in the step in which it resigns.
  if (status.role == Role::leader || (previous->role == Role::leader && status.term == previous->term))
    record_appended_data(*previous, status);
  if (status.is_fenced && !previous->is_fenced) ++coverage.fenced_count;
  if (status.excluding_fork && !previous->excluding_fork) check_conflict(id, status);
  check_store(id, store);
  if (previous->role == Role::recovering && status.role != Role::recovering) check_recovery(id, generation);
  if (previous->is_syncing && !status.is_syncing && status.base > previous->base) ++coverage.sync_count;
  if (has_new_role || status.commit_index != previous->commit_index ||
      status.last_position.term != previous->last_position.term ||
      status.last_position < previous->last_position) {
    check_majorities();
  }
}

void Checker::observe_fence(MonitorId id, Term term, const ReplicaStatus& status) {
  monitors_[id].proven_generation.reset();
  monitors_[id].may_abstain = true;
  fenced_logs_[term].try_emplace(id % name_count_, status.is_initialized ? status.last_position : Position{});
}

// A monitor enters a history only as its source, or by a recovery, which a sync can start. It votes only
// inside its history.
void Checker::check_history(MonitorId id, const ReplicaStatus& previous, const MemberSets& previous_members) {
  const ReplicaStatus& status = *monitors_[id].status;
  const consensus::HistoryId history = get_last_history(monitors_[id].members);
  const bool has_grown = status.role == Role::leader && previous_members.all.count() == 1 &&
                         monitors_[id].members.all.count() > 1;
  if (history == get_last_history(previous_members)) {
    if (has_grown)
      scheduler_.report_violation(fmt::format("shared_history: monitor {} grows without a fork", id));
  } else if (has_grown || (status.role == Role::recovering && !terms_.contains(status.last_position.term) &&
                           status.last_position.term.value > 1)) {
    if (!history_ids_.insert(history).second)
      scheduler_.report_violation(
          fmt::format("two_sources: monitor {} repeats history {}", id, history.value));
    if (!has_grown) check_source(id, previous.last_position);
  } else if (previous.role != Role::recovering && !(previous.is_syncing && status.role == Role::recovering)) {
    scheduler_.report_violation(
        fmt::format("crossed_history: follower {} accepts an entry of another history", id));
  }
  if (status.voted_for >= consensus::kAbstained ||
      (status.voted_for == previous.voted_for && status.term == previous.term))
    return;
  std::set<consensus::HistoryId>& histories = candidacies_[{status.term, status.voted_for}];
  if (status.voted_for == id % name_count_) histories.insert(history);
  if (!histories.contains(history))
    scheduler_.report_violation(fmt::format("crossed_history: monitor {} votes in another history", id));
}

void Checker::check_source(MonitorId id, Position parent) {
  const Term term = monitors_[id].status->last_position.term;
  if (scheduler_.trace)
    scheduler_.trace(fmt::format("monitor {} starts a history after {}", id, format_position(parent)));
  MonitorSet fenced;
  for (const auto& [peer, position] : fenced_logs_[term]) {
    fenced.set(peer);
    if (position > parent)
      scheduler_.report_violation(
          fmt::format("less_recent_source: monitor {} is behind monitor {}", id, peer));
  }
  const MonitorSet voters = monitors_[id].members.voters;
  if (2 * (fenced & voters).count() <= voters.count())
    scheduler_.report_violation(fmt::format("unfenced_majority: monitor {} starts a history", id));
  is_loss_allowed_ = may_recoveries_lose_;
  record_term(id, term, parent, {});
}

// Only an operator deletes a committed command that a history has given up.
void Checker::check_kept_commands(MonitorId id, Position previous_last) {
  const Position last = monitors_[id].status->last_position;
  if (contains_position(last, previous_last)) return;
  for (const Position command : applied_commands_) {
    const auto gives_up_command = [&](const auto& item) {
      return item.first > command.term && item.second.voters.none() &&
             !contains_position(item.second.parent, command);
    };
    if (contains_position(previous_last, command) && !contains_position(last, command) &&
        std::ranges::any_of(terms_, gives_up_command))
      scheduler_.report_violation(
          fmt::format("deleted_write: monitor {} replaces {}", id, format_position(command)));
  }
}

void Checker::check_election(MonitorId id, Term term, Position parent) {
  ++coverage.election_count;
  record_term(id, term, parent, monitors_[id].members.voters);
}

void Checker::record_term(MonitorId id, Term term, Position parent, MonitorSet voters) {
  const auto [record, is_new] =
      terms_.try_emplace(term, TermRecord{.leader = id % name_count_, .parent = parent, .voters = voters});
  if (!is_new) {
    return scheduler_.report_violation(
        fmt::format("two_leaders: monitors {} and {} led term {}", record->second.leader, id, term.value));
  }
  for (auto earlier = terms_.begin(); earlier != record; ++earlier) {
    if (contains_position(parent, earlier->second.committed)) continue;
    if (is_loss_allowed_ && get_history_id(term) > get_history_id(earlier->first)) continue;
    scheduler_.report_violation(fmt::format("lost_entry: leader {} of term {} lacks committed entry {}", id,
                                            term.value, format_position(earlier->second.committed)));
  }
}

void Checker::check_promotion(MonitorId id, const MemberSets& previous) {
  const MonitorSet promoted = monitors_[id].members.voters & ~previous.voters;
  for (MonitorId machine = 0; promoted.any() && machine < monitors_.size(); ++machine) {
    // It may have lost its disk since it caught up, but it cannot have caught up without a recovery.
    if (promoted[machine] && !joined_[machine]) {
      scheduler_.report_violation(
          fmt::format("early_promotion: monitor {} votes before it has a log", machine));
    }
  }
}

void Checker::check_commit(MonitorId id, const ReplicaStatus& status, MonitorSet previous_voters) {
  const Position position = find_ancestor(status.last_position, status.commit_index);
  if (contains_position(committed_, position) || is_permitted_given_up_position(id, position)) return;
  // Replies from before the loss can still let the old leader commit what only the lost majority held.
  if (status.role == Role::leader && monitors_[id].may_hold_given_up_entries &&
      get_history_id(status.term) < get_history_id(committed_.term)) {
    given_up_.push_back(position);
    return;
  }
  if (is_loss_allowed_ && get_history_id(position.term) > get_history_id(committed_.term)) {
    is_loss_allowed_ = get_history_id(terms_.rbegin()->first) > get_history_id(position.term);
    if (!contains_position(position, committed_)) given_up_.push_back(committed_);
    while (!contains_position(position, committed_)) {
      digests_.erase(committed_.index);
      committed_ = find_ancestor(committed_, {committed_.index.value - 1});
    }
    members_.index = std::min(members_.index, committed_.index);
    std::erase_if(forks_, [this](const consensus::Fork& fork) { return fork.term > committed_.term; });
    for (auto& [term, record] : terms_) record.committed = {};
    for (MonitorView& monitor : monitors_) {
      monitor.committed_at_start = {};
      monitor.may_hold_given_up_entries = true;
    }
  }
  if (status.role != Role::leader || !contains_position(position, committed_)) {
    return scheduler_.report_violation(fmt::format("lost_entry: {} {} commits {}, but the history ends at {}",
                                                   to_string(status.role), id, format_position(position),
                                                   format_position(committed_)));
  }
  const MemberSets& members = monitors_[id].members;
  commit_voters_ = members.voters;
  previous_commit_voters_ = previous_voters;
  if (members.index > members_.index && members.index <= position.index) {
    members_ = members;
    ++coverage.membership_change_count;
  }
  coverage.commit_count = position.index.value;
  record_forks(position, members.forks);
  terms_[status.term].committed = committed_ = position;
  for (auto later = terms_.upper_bound(status.term); later != terms_.end(); ++later) {
    if (contains_position(later->second.parent, position)) continue;
    if (is_loss_allowed_ && get_history_id(later->first) > get_history_id(status.term)) continue;
    scheduler_.report_violation(
        fmt::format("lost_entry: monitor {} commits {}, which the leader of term {} lacks", id,
                    format_position(position), later->first.value));
  }
}

void Checker::record_forks(Position committed, const consensus::Forks& leader_forks) {
  if (get_history_id(committed.term) == get_history_id(committed_.term)) return;
  const Position parent = terms_.at(committed.term).parent;
  record_forks(parent, leader_forks);
  if (get_history_id(parent.term) == get_history_id(committed.term)) return;
  const auto recorded = std::ranges::find(leader_forks, committed.term, &consensus::Fork::term);
  const consensus::Fork fork = recorded != leader_forks.end() ? *recorded : consensus::Fork{};
  // committed_ is the last entry that both histories have committed.
  if (const std::uint64_t index = fork.settled_index.value - fork.undecided_count;
      index > committed_.index.value) {
    scheduler_.report_violation(fmt::format("reused_version: the fork counts index {} as committed, above {}",
                                            index, format_position(committed_)));
  }
  if (are_versions_stable_ && fork.settled_index != parent.index) {
    scheduler_.report_violation(
        fmt::format("changed_version: the fork after {} renumbers the entries above {}",
                    format_position(parent), fork.settled_index.value));
  }
  forks_.push_back({parent, committed.term, fork.settled_index});
  if (fork.undecided_count > 0) ++coverage.undecided_fork_count;
  ++coverage.fork_count;
}

bool Checker::is_permitted_given_up_position(MonitorId id, Position position) const {
  return monitors_[id].may_hold_given_up_entries &&
         std::ranges::any_of(given_up_, [&](Position last) { return contains_position(last, position); }) &&
         !contains_position(committed_, position);
}

void Checker::record_appended_data(const ReplicaStatus& previous, const ReplicaStatus& status) {
  if (status.last_position.index <= previous.last_position.index) return;
  // A commit in the same step hides which entries have the data.
  const std::uint64_t earlier_bytes =
      status.commit_index == previous.commit_index ? get_uncommitted_data_bytes(previous) : 0;
  if (get_uncommitted_data_bytes(status) > earlier_bytes)
    terms_.at(status.term)
        .data_ranges.push_back({previous.last_position.index.get_next(), status.last_position.index});
}

bool Checker::has_data_after(Position last, LogIndex index) const {
  for (; last.index > index && terms_.contains(last.term); last = terms_.at(last.term).parent) {
    const auto is_overlapping = [&](consensus::IndexRange range) {
      return range.last > index && range.first <= last.index;
    };
    if (std::ranges::any_of(terms_.at(last.term).data_ranges, is_overlapping)) return true;
  }
  return false;
}

void Checker::check_conflict(MonitorId id, const ReplicaStatus& status) {
  ++coverage.conflict_count;
  const Position last = status.last_position;
  const Position committed = find_ancestor(last, status.commit_index);
  const auto lacks_committed_entry = [&](const auto& item) {
    return item.first > committed.term && !contains_position(item.second.parent, committed);
  };
  if (std::ranges::any_of(terms_, lacks_committed_entry)) return;
  // Beyond its commit index, a monitor cannot know which of its entries were confirmed.
  const auto fork = terms_.find(status.excluding_fork->term);
  if (fork != terms_.end() && get_history_id(fork->first) > get_history_id(last.term)) {
    const Position parent = fork->second.parent;
    const LogIndex shared_index = contains_position(last, parent) ? parent.index : committed.index;
    if (last > parent && has_data_after(last, shared_index)) return;
    // Only what the kept log had not committed can have been committed differently.
    if (last.term < parent.term &&
        has_data_after(last, std::max(committed.index, status.excluding_fork->get_commit_index())))
      return;
  }
  scheduler_.report_violation(fmt::format("false_conflict: monitor {} stops, but every leader has {}", id,
                                          format_position(committed)));
}

void Checker::check_store(MonitorId id, StoreSummary store) {
  const std::optional<Position> previous = std::exchange(monitors_[id].applied, store.applied);
  if (previous == store.applied || is_permitted_given_up_position(id, store.applied)) return;
  if (previous && store.applied.index < previous->index) {
    scheduler_.report_violation(fmt::format("store_regression: monitor {} went from {} to {}", id,
                                            format_position(*previous), format_position(store.applied)));
  }
  if (!contains_position(committed_, store.applied) ||
      digests_.try_emplace(store.applied.index, store.digest).first->second != store.digest) {
    scheduler_.report_violation(fmt::format("diverged_store: monitor {} at {} is not a committed prefix", id,
                                            format_position(store.applied)));
  }
}

void Checker::check_recovery(MonitorId id, consensus::Generation generation) {
  MonitorView& monitor = monitors_[id];
  if (std::exchange(monitor.damage, Damage::none) != Damage::none) ++coverage.damaged_recovery_count;
  const MonitorId monitor_id = id % name_count_;
  joined_.set(monitor_id);
  monitor.proven_generation = generation;
  // Of the machines of one monitor, only the one with the highest generation has a current disk.
  const bool is_highest = generation >= generations_[monitor_id];
  if (is_highest) generations_[monitor_id] = generation;
  for (MonitorId machine = monitor_id; machine < monitors_.size(); machine += name_count_) {
    if ((machine == id) != is_highest) monitors_[machine].damage = Damage::stale;
  }
  if (is_loss_allowed_ || contains_position(monitor.status->last_position, monitor.committed_at_start))
    return;
  scheduler_.report_violation(fmt::format("voter_behind: monitor {} lacks {}, committed before it started",
                                          id, format_position(monitor.committed_at_start)));
}

// Each member of the majority behind the last commit, and behind the last election, is damaged or remembers.
// No log that could win an election against the last committed entry lacks it.
void Checker::check_majorities() {
  if (terms_.empty() || is_loss_allowed_) return;
  const auto& [term, record] = *terms_.rbegin();
  MonitorSet lacking_entry;
  MonitorSet lacking_vote;
  for (MonitorId id = 0; id < monitors_.size(); ++id) {
    if (!monitors_[id].is_in_use) continue;
    const std::optional<ReplicaStatus>& status = monitors_[id].status;
    const bool is_exempt = get_budget_damage(id % name_count_) != Damage::none || !status;
    const bool has_entry = status && contains_position(status->last_position, committed_);
    if (!is_exempt && !has_entry) lacking_entry.set(id % name_count_);
    if (status && !has_entry && status->last_position >= committed_) {
      scheduler_.report_violation(
          fmt::format("replaceable_entry: monitor {} lacks committed entry {}, but its log ends at {}", id,
                      format_position(committed_), format_position(status->last_position)));
    }
    if (is_exempt || status->term > term) continue;
    if (status->term < term ||
        (status->voted_for != record.leader && status->voted_for != consensus::kAbstained)) {
      lacking_vote.set(id % name_count_);
    }
  }
  const auto has_majority = [](MonitorSet voters, MonitorSet lacking) {
    return 2 * (voters & ~lacking).count() > voters.count();
  };
  if (!has_majority(commit_voters_, lacking_entry) && !has_majority(previous_commit_voters_, lacking_entry)) {
    scheduler_.report_violation(fmt::format("entry_on_minority: monitors {} lack committed entry {}",
                                            lacking_entry.to_string(), format_position(committed_)));
  }
  if (record.voters.any() && !has_majority(record.voters, lacking_vote)) {
    scheduler_.report_violation(
        fmt::format("vote_on_minority: monitors {} do not remember the election of term {}",
                    lacking_vote.to_string(), term.value));
  }
}

}  // namespace seqlink::monitor_simulation
