// The node's part of a change of history: it stops at a conflict, and moves the map into a new history.
#include <fmt/core.h>

#include "monitor/node.h"

namespace seqlink::monitor {

void Node::stop_for_conflict(std::string reason) {
  if (is_stopped()) return;
  // The disk is kept, not quarantined: the other history may be the wrong one.
  divergence_ = std::move(reason);
  environment_.write_log(LogLevel::error, "this monitor stops serving: " + divergence_);
  run_maintenance(
      [&volume = *volume_, divergence = divergence_] { return volume.mark_diverged(divergence); });
  stop_serving();
}

void Node::stop_if_given_up(const consensus::ReplicaStatus& status) {
  if (!status.excluding_fork) return;
  const consensus::Fork& fork = *status.excluding_fork;
  if (fork.is_growth()) {
    return stop_for_conflict(
        fmt::format("this disk is an earlier copy, on which {} is the only member: the cluster grew after "
                    "term {} index {}",
                    config_.name, fork.parent.term.value, fork.parent.index.value));
  }
  stop_for_conflict(fmt::format(
      "this disk holds writes that `seqlink monitor recover` gave up: its log ends at index {} and is "
      "known to be committed through {}, and the cluster started history {:016x} after term {} index {}",
      status.last_position.index.value, status.commit_index.value, fork.id.value, fork.parent.term.value,
      fork.parent.index.value));
}

// A new leader's map is current once it has seen an entry of its own term, and the epoch is of this history.
// Verdicts must not wait for the store's backlog, unless that holds a revocation or the start of a history.
bool Node::has_current_map() const {
  const consensus::Term term = handled_status_.term;
  const bool is_backlog_irrelevant =
      submitted_term_ == term && access_change_index_ <= store_state_.applied.index &&
      consensus::get_history_id(store_state_.applied.term) == consensus::get_history_id(term);
  return (store_state_.applied.term == term || is_backlog_irrelevant) &&
         map_service_.get_epoch().value >= store_state_.first_version;
}

// Whether the next tick proposes the feature version of the event log, or that has yet to commit.
bool Node::is_enabling_events() const {
  return feature_gate_.get_enabled_version() < kEventFeatureVersion &&
         feature_gate_.list_members_below(replica_->get_membership(), kEventFeatureVersion).empty();
}

void Node::start_map_history_if_due() {
  const consensus::Term term = handled_status_.term;
  if (!is_leader() || store_state_.applied.term != term || has_current_map() || map_history_term_ == term)
    return;
  const bool is_epoch_settled =
      std::ranges::none_of(replica_->get_committed_membership().forks, [this](const consensus::Fork& fork) {
        const std::uint64_t change_index = store_state_.get_map_change_bound();
        return change_index > fork.get_commit_index().value && change_index <= fork.parent.index.value;
      });
  const std::string command =
      map_service_.make_history_command({store_state_.first_version}, is_epoch_settled);
  if (!replica_->propose_entry(encode_command(CommandKind::map, command))) return;
  map_history_term_ = term;
  environment_.write_log(LogLevel::warning,
                         fmt::format("the new history starts at version {}", store_state_.first_version));
}

}  // namespace seqlink::monitor
