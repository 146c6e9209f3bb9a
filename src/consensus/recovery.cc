#include "consensus/recovery.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <set>
#include <utility>

namespace seqlink::consensus {
namespace {

// Whether clients have written to a disk that stores no member list. The log of a restore starts at its time.
bool is_used_without_list(const Reply& reply) {
  return reply.position != Position{} &&
         std::cmp_less(reply.position.index.value, kEarliestWallTime.time_since_epoch().count());
}

Reply describe_monitor(const State& state) {
  const LogMetadata& metadata = state.get_metadata();
  // An uninitialized disk may hold part of a copy, but it provides none, so it must not become a target.
  return {
      .run_id = state.get_run_id(),
      .generation = metadata.generation,
      .term = metadata.term,
      .position = metadata.is_initialized ? state.log.get_last_position() : Position{},
      .is_initialized = metadata.is_initialized && !metadata.is_abstaining,
      .is_abstaining = metadata.is_initialized && metadata.is_abstaining,
      .is_disk_current = state.is_disk_current(),
      .recorded_generation = metadata.generation,
      .origin = state.get_origin(),
      .lists =
          std::make_shared<MemberLists>(MemberLists{state.get_initial_membership(), state.get_membership()}),
      .log_identity = state.get_log_identity(),
      .settled_index = state.get_settled_index(),
      .padded_term = metadata.padded_term,
      // A sync can still change the log.
      .recovery_id = state.recovery_command && !state.is_syncing() ? state.recovery_command->id : HistoryId{},
      .first_candidate = metadata.is_abstaining ? std::nullopt : metadata.first_candidate};
}

// A learner can be the only holder of an entry that removes this monitor. It cannot win an election to commit
// that entry, and the voters may need this monitor for theirs. Any subset of the replies is safe to judge.
void discard_removal_by_learners(Replies& replies, MonitorId own_id) {
  const MemberLists* selected = select_member_lists(replies, own_id);
  if (selected == nullptr || selected->latest.members.contains(own_id)) return;
  std::erase_if(replies, [own_id](const auto& item) {
    const Membership& membership = item.second.lists->latest;
    return item.first != own_id && !membership.has_voter(item.first) && !membership.members.contains(own_id);
  });
}

}  // namespace

void answer_probe(State& state, MonitorId sender, const PeerMessage& request) {
  const Reply reply = describe_monitor(state);
  state.send_when_durable(sender, {.type = MessageType::probe_reply,
                                   .is_initialized = reply.is_initialized,
                                   .is_abstaining = reply.is_abstaining,
                                   .is_disk_current = reply.is_disk_current,
                                   .echoed_run_id = request.run_id,
                                   .round = request.round,
                                   .position = reply.position,
                                   .index = reply.settled_index,
                                   .lists = reply.lists,
                                   .recovery_id = reply.recovery_id,
                                   .first_candidate = reply.first_candidate});
}

void answer_copy(State& state, MonitorId sender, const PeerMessage& request, bool can_provide_copy) {
  PeerMessage reply{.type = MessageType::copy_reply, .echoed_run_id = request.run_id, .round = request.round};
  if (can_provide_copy && request.position.index < state.log.get_base().index) {
    reply.is_accepted = reply.is_trimmed = true;
    reply.position = state.log.get_base();
  } else if (can_provide_copy && state.log.contains_position(request.position)) {
    reply.is_accepted = true;
    reply.position = request.position;
    reply.index = state.get_commit_index();
    reply.entries = state.read_message_entries(request.position.index);
  } else if (can_provide_copy && request.position.index <= state.log.get_last_index()) {
    reply.position = state.log.get_position(request.position.index);  // See State::find_conflict.
  }
  state.send_when_durable(sender, std::move(reply));
}

Recovery::Recovery(State& state, Duration delay)
    : state_(state), broadcast_time_(state.now + delay), confirmation_(state) {}

std::optional<MonitorId> Recovery::get_copy_provider() const {
  return copy_ ? std::optional(copy_->provider) : std::nullopt;
}

std::vector<MonitorId> Recovery::get_awaited_monitors() const {
  std::vector<MonitorId> awaited;
  if (!is_probing()) return awaited;
  const MonitorId id = state_.config.id;
  const MemberLists* lists = replies_.contains(id) ? select_member_lists(replies_, id) : nullptr;
  for (const auto& [peer, member] : (lists != nullptr ? lists->latest : state_.get_membership()).members) {
    if (peer == id || !member.is_voter) continue;
    if (!replies_.contains(peer) || (!replies_.at(peer).is_initialized && !is_first_start(replies_)))
      awaited.push_back(peer);
  }
  return awaited.empty() && lists != nullptr ? list_possible_voters(replies_) : awaited;
}

RecoveryOutlook Recovery::get_outlook(const std::set<MonitorId>& monitors) const {
  if (!replies_.contains(state_.config.id)) return {};
  const auto most_recent = std::ranges::max_element(replies_, {}, [&monitors](const auto& item) {
    return std::pair(item.second.position, monitors.contains(item.first));
  });
  return {.needs_only_list_confirmation = needs_list_confirmation() && is_safe(replies_),
          .omitted_source =
              monitors.contains(most_recent->first) ? std::nullopt : std::optional(most_recent->first)};
}

std::vector<MonitorId> Recovery::list_peers() const {
  std::set<MonitorId> ids = state_.recovery_command.value_or(RecoveryCommand{}).monitors;
  const auto add_members = [&ids](const Membership& membership) {
    for (const auto& [id, member] : membership.members) ids.insert(id);
  };
  add_members(state_.config.configured_membership);
  add_members(state_.get_membership());
  for (const auto& [id, reply] : replies_) add_members(reply.lists->latest);
  ids.insert(contacts_.begin(), contacts_.end());
  ids.erase(state_.config.id);
  return {ids.begin(), ids.end()};
}

bool Recovery::is_adoption_blocked(const Replies& replies) const {
  if (std::ranges::any_of(replies, [](const auto& item) { return item.second.origin != 0; })) return false;
  const bool is_confirmed = is_list_confirmed_ || state_.recovery_command;
  return has_omitted_monitor_ ||
         (!is_confirmed && std::ranges::any_of(replies | std::views::values, is_used_without_list));
}

void Recovery::handle_probe_reply(MonitorId sender, const PeerMessage& reply) {
  if (copy_ && sender == copy_->provider && copy_->request == reply.round) copy_->is_request_lost = true;
  if (!is_probing()) return;
  has_omitted_monitor_ |= reply.origin == 0 && reply.is_initialized &&
                          !state_.config.configured_membership.members.contains(sender);
  const auto recorded = reply.registrations.find(state_.config.id);
  const Reply previous =
      std::exchange(replies_[sender],
                    {.run_id = reply.run_id,
                     .generation = reply.generation,
                     .term = reply.term,
                     .position = reply.position,
                     .is_initialized = reply.is_initialized,
                     .is_abstaining = reply.is_abstaining,
                     .is_disk_current = reply.is_disk_current,
                     .recorded_generation =
                         recorded != reply.registrations.end() ? recorded->second.generation : Generation{},
                     .origin = reply.origin,
                     .lists = reply.lists,
                     .log_identity = reply.log_identity,
                     .settled_index = reply.index,
                     .padded_term = reply.padded_term,
                     .recovery_id = reply.recovery_id,
                     .first_candidate = reply.first_candidate});
  has_new_reply_ |=
      previous.run_id != reply.run_id || previous.recorded_generation != replies_[sender].recorded_generation;
  reply_times_[sender] = state_.now;
}

void Recovery::handle_confirm_reply(MonitorId sender, const PeerMessage& answer) {
  // This answer has overtaken those to the probes, so the link is still carrying the requested entries.
  if (copy_ && sender == copy_->provider && answer.is_accepted && !copy_->is_request_lost) {
    copy_->deadline = state_.now + state_.config.copy_timeout;
  }
  // A probe reply holds for as long as its run, and the next one may be waiting for a slow write.
  if (const auto reply = replies_.find(sender);
      reply != replies_.end() && reply->second.run_id == answer.run_id)
    reply_times_[sender] = state_.now;
  if (const Round* round = confirmation_.record_answer(sender, answer)) evaluate_round(*round);
}

void Recovery::evaluate_round(const Round& round) {
  // A forced claim voids the own reply of an earlier round.
  if (!round.counted.contains(state_.config.id) || !is_sufficient(round.counted)) return;
  const std::optional<RecoveryCommand>& command = state_.recovery_command;
  if (!command || has_started_history(round.counted, *command)) return start_copy(round.counted);
  if (is_forced(round.counted) && select_source(round.counted, *command) == state_.config.id) start_history();
}

void Recovery::start_history() {
  confirmation_.discard_rounds_through(std::numeric_limits<std::uint64_t>::max());
  state_.set_initial_membership(state_.get_initial_membership());
  state_.confirm_generation();
  adopt_settled_indexes();
  state_.raise_term(state_.recovery_command->term);
  state_.append_fork(state_.recovery_command->id);
  install_copy(state_.get_term());
}

void Recovery::start_copy(const Replies& counted) {
  Copy copy{.provider = state_.config.id, .target = state_.log.get_last_position()};
  for (const auto& [id, reply] : counted) {
    copy.term = std::max(copy.term, reply.term);
    if (reply.position > copy.target) {
      copy.provider = id;
      copy.target = reply.position;
      copy.log_id = reply.log_identity.id;
    }
  }
  const Reply& provider = counted.at(copy.provider);
  const auto has_later_history = [&provider](const Reply& reply) {
    return reply.has_log() &&
           compare_histories(reply.lists->latest.forks, provider.lists->latest.forks) == HistoryOrder::later;
  };
  if (std::ranges::any_of(replies_ | std::views::values, has_later_history)) return;
  if (copy.provider != state_.config.id && !state_.recovery_command &&
      !state_.config.may_extend_log(state_.log.get_last_position()))
    return;
  for (const auto& [id, reply] : counted) {
    if (id != copy.provider && id != state_.config.id && reply.position.term == copy.target.term &&
        reply.log_identity.id == copy.log_id) {
      copy.untried_providers.push_back(id);
    }
    if (!copy.first_candidate && reply.term == copy.term) copy.first_candidate = reply.first_candidate;
  }
  state_.set_initial_membership(select_member_lists(counted, state_.config.id)->initial);
  state_.confirm_generation();
  // This monitor may lead before it hears a leader. The most recent log has the most recent value.
  state_.set_padded_term(provider.padded_term);
  confirmation_.discard_rounds_through(std::numeric_limits<std::uint64_t>::max());
  if (copy.provider == state_.config.id) return install_copy(copy.term, copy.first_candidate);
  copy_ = std::move(copy);
}

void Recovery::restart_probing() {
  copy_.reset();
  replies_.clear();
  broadcast_time_ = state_.now + state_.config.heartbeat_interval;
}

Position Recovery::get_copy_end() const {
  return copy_->staged_entries.empty() ? state_.log.get_position(state_.get_commit_index())
                                       : copy_->staged_entries.back().get_position();
}

bool Recovery::try_next_provider() {
  if (copy_->untried_providers.empty()) return false;
  if (!std::exchange(copy_->has_changed_provider, true)) copy_->untried_providers.push_back(copy_->provider);
  copy_->provider = copy_->untried_providers.front();
  copy_->untried_providers.pop_front();
  copy_->staged_entries.clear();
  return true;
}

void Recovery::handle_failed_copy() {
  if (!copy_->has_changed_provider || !try_next_provider()) restart_probing();
}

bool Recovery::merge_staged_entries(LogIndex index) {
  std::vector<Entry>& staged = copy_->staged_entries;
  const auto end = std::ranges::upper_bound(staged, index, {}, &Entry::index);
  if (!state_.merge_entries({staged.begin(), end})) return false;
  staged.erase(staged.begin(), end);
  return true;
}

void Recovery::handle_copy_reply(MonitorId sender, const PeerMessage& reply) {
  if (!copy_ || sender != copy_->provider || copy_->request != reply.round) return;
  copy_->request.reset();
  if (!reply.is_accepted) return handle_failed_copy();
  state_.raise_term(reply.term);
  if (reply.is_trimmed) {
    copy_->staged_entries.clear();
    if (state_.log.contains_position(reply.position)) return state_.raise_commit_index(reply.position.index);
    if (!try_next_provider()) state_.request_sync(sender, reply);
    return;
  }
  // A log that ends below the target was rolled back after the probe.
  if (reply.position != get_copy_end() || reply.entries.empty()) return handle_failed_copy();

  copy_->staged_entries.insert(copy_->staged_entries.end(), reply.entries.begin(), reply.entries.end());
  const Position end = get_copy_end();
  const bool has_reached_target = end >= copy_->target;
  const LogIndex commit_index = std::min(reply.index, end.index);
  if (!merge_staged_entries(has_reached_target ? end.index : commit_index)) return restart_probing();
  state_.raise_commit_index(commit_index);
  if (has_reached_target) install_copy(copy_->term, copy_->first_candidate);
}

// Neither a store nor copied entries say what is settled, and this monitor may start the next history.
void Recovery::adopt_settled_indexes() {
  for (const auto& [id, reply] : replies_) {
    if (!reply.log_identity.differs_from(state_.log.get_id()) && state_.log.contains_position(reply.position))
      state_.raise_settled_index(std::min(reply.settled_index, reply.position.index));
  }
}

void Recovery::install_copy(Term term, std::optional<MonitorId> first_candidate) {
  adopt_settled_indexes();
  state_.recovery_command.reset();
  state_.raise_term(term);
  state_.set_first_candidate(state_.get_term() == term ? first_candidate : std::nullopt);
  state_.set_vote(kAbstained);
  state_.set_initialized();
  // The new run ID voids the replies given while damaged, before the write can end the damage.
  state_.draw_run_id();
  install_write_ = state_.get_covering_write();
}

void Recovery::advance_copy() {
  if (copy_->request) {
    if (state_.now >= copy_->deadline) restart_probing();
    return;
  }
  if (state_.log.get_bytes_after(state_.log.get_durable_index()) >= state_.config.max_inflight_bytes) return;
  if (get_copy_end() >= copy_->target) return restart_probing();
  copy_->request = state_.allocate_round();
  copy_->is_request_lost = false;
  copy_->deadline = state_.now + state_.config.copy_timeout;
  state_.send_now(copy_->provider,
                  {.type = MessageType::copy, .round = *copy_->request, .position = get_copy_end()});
}

void Recovery::broadcast_request() {
  broadcast_time_ = state_.now + state_.config.heartbeat_interval;
  // A probe also asks the peers to retain their logs after the commit index.
  for (const MonitorId peer : list_peers()) {
    if (copy_ && copy_->request && peer == copy_->provider) {
      state_.send_now(
          peer, {.type = MessageType::probe, .round = *copy_->request, .index = state_.get_commit_index()});
      state_.send_now(peer, {.type = MessageType::confirm});
    } else if (copy_) {
      state_.send_now(peer, {.type = MessageType::retain_log, .index = state_.get_commit_index()});
    } else {
      // The generation is durable first, so that the next start on this disk claims a higher one.
      state_.send_when_durable(peer, {.type = MessageType::probe, .index = state_.get_commit_index()});
      if (replies_.contains(peer) && state_.now - reply_times_[peer] > state_.config.election_timeout)
        state_.send_now(peer, {.type = MessageType::confirm});
    }
  }
}

std::vector<MonitorId> Recovery::list_possible_voters(const Replies& replies) const {
  const MemberLists* lists = select_member_lists(replies, state_.config.id);
  const Position last =
      std::ranges::max(replies | std::views::values | std::views::transform(&Reply::position));
  if (lists == nullptr || lists->latest.count_voters() > lists->latest.get_majority() || last == Position{})
    return {};
  const auto may_be_stale_voter = [lists](const auto& item) {
    return lists->latest.has_voter(item.first) && !item.second.is_disk_current &&
           !item.second.first_candidate;
  };
  if (std::ranges::none_of(replies, may_be_stale_voter)) return {};
  std::map<MonitorId, Member> candidates = state_.config.configured_membership.members;
  candidates.insert(lists->latest.members.begin(), lists->latest.members.end());
  std::vector<MonitorId> ids;
  for (const auto& [id, member] : candidates) {
    if (!replies.contains(id) && (!replies_.contains(id) || replies_.at(id).position > last))
      ids.push_back(id);
  }
  return ids;
}

bool Recovery::is_safe(const Replies& replies) const {
  return has_recovery_quorum(replies, state_.config) && list_possible_voters(replies).empty();
}

bool Recovery::is_forced(const Replies& replies) const {
  return state_.recovery_command && has_forced_quorum(replies, state_.config.id, *state_.recovery_command);
}

bool Recovery::is_sufficient(const Replies& replies) const {
  return (is_safe(replies) || is_forced(replies)) && !is_adoption_blocked(replies);
}

std::optional<LogId> Recovery::select_log_id() const {
  const LogIdentity own = state_.get_log_identity();
  if (own.is_committed()) return own.id;
  std::optional<LogId> selected = state_.get_adopted_log_id();
  std::size_t selected_count = 0;
  for (const auto& [id, reply] : replies_) {
    if (!reply.log_identity.is_committed()) continue;
    // A log whose ID is not committed counts for any, because its monitor may need the same replies to
    // discard it.
    Replies compatible = replies_;
    std::erase_if(compatible, [candidate = reply.log_identity](const auto& item) {
      return item.second.log_identity.is_committed() && item.second.log_identity.differs_from(candidate.id);
    });
    if (compatible.size() <= selected_count || !is_sufficient(compatible)) continue;
    selected = reply.log_identity.id;
    selected_count = compatible.size();
  }
  return selected;
}

bool Recovery::adopt_cluster() {
  const std::optional<LogId> log_id = select_log_id();
  const bool is_log_id_new =
      !state_.get_log_identity().is_committed() && log_id != state_.get_adopted_log_id();
  if (!log_id &&
      std::ranges::any_of(replies_, [](const auto& item) { return item.second.log_identity.is_committed(); }))
    return false;
  if (log_id) {
    std::erase_if(replies_, [&](const auto& item) {
      const LogIdentity& peer = item.second.log_identity;
      return item.first != state_.config.id && peer.differs_from(*log_id) &&
             (peer.is_committed() || !is_log_id_new);
    });
  }
  const auto has_stored_list = [](const auto& item) { return item.second.origin != 0; };
  const bool is_list_new = state_.get_origin() == 0 && std::ranges::any_of(replies_, has_stored_list);
  if (!is_list_new && !is_log_id_new) return true;
  if (!is_sufficient(replies_)) return false;
  if (is_list_new) state_.set_initial_membership(select_member_lists(replies_, state_.config.id)->initial);
  if (is_log_id_new) state_.adopt_log_id(*log_id);
  // The generations in these replies were not recorded, so they must be requested again.
  replies_.clear();
  confirmation_.discard_rounds_through(std::numeric_limits<std::uint64_t>::max());
  broadcast_request();
  return false;
}

void Recovery::evaluate_replies() {
  const Config& config = state_.config;
  std::erase_if(replies_, [&](const auto& item) {
    return state_.now - reply_times_[item.first] > config.get_silence_timeout();
  });
  replies_[config.id] = describe_monitor(state_);
  discard_removal_by_learners(replies_, config.id);
  if (!adopt_cluster()) return;
  if (state_.recovery_command && state_.now >= withdrawal_time_ &&
      !has_started_history(replies_, *state_.recovery_command) && is_safe(replies_)) {
    // Enough monitors are not fenced. The new run ID voids the replies that reported the fence. If the source
    // has confirmed one already, a majority is fenced, so no later round finds a quorum of the old history.
    state_.recovery_command.reset();
    state_.draw_run_id();
    confirmation_.discard_rounds_through(std::numeric_limits<std::uint64_t>::max());
    return restart_probing();
  }
  const bool is_claim_forced = is_forced(replies_);
  if (state_.get_metadata().generation == Generation{} ||
      (is_claim_forced && !has_forced_claim_ && !state_.is_disk_current())) {
    // A claim displaces any other process of this name, so it waits until this one can take its place.
    if (!is_sufficient(replies_)) return;
    has_forced_claim_ = is_claim_forced;
    state_.claim_generation(is_claim_forced);
    replies_[config.id] = describe_monitor(state_);
    broadcast_request();
  }
  Replies registered = replies_;
  std::erase_if(registered, [&](const auto& item) {
    return item.second.recorded_generation != state_.get_metadata().generation;
  });
  if (is_sufficient(registered)) evaluate_round(confirmation_.start_round(registered, list_peers()));
}

void Recovery::advance_recovery() {
  if (install_write_) return;
  const bool is_broadcast_due = state_.now >= broadcast_time_;
  if (is_broadcast_due) broadcast_request();
  // A sync can outlast the role that requested it, and its end restarts the probing.
  if (state_.is_syncing()) return;
  if (!copy_ && (std::exchange(has_new_reply_, false) || is_broadcast_due)) evaluate_replies();
  if (copy_) advance_copy();
}

}  // namespace seqlink::consensus
