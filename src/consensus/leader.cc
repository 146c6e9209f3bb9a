#include "consensus/leader.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace seqlink::consensus {
namespace {

// Beyond this many unfinished rounds, only heartbeats start one, so later commits and reads share a round.
constexpr std::size_t kMaxPipelinedRounds = 8;

}  // namespace

void Leader::Follower::restart_at(LogIndex index, bool should_probe) {
  next_index = index;
  is_probing = is_probe_due = should_probe;
  inflight.clear();
  inflight_bytes = 0;
}

Leader::Leader(State& state)
    : state_(state),
      first_index_(state.log.get_last_index().get_next()),
      confirmation_(state),
      heartbeat_time_(state.now) {
  update_followers();
  const Position parent = state_.log.get_last_position();
  if (get_history_id(parent.term) == get_history_id(state_.get_term())) {
    put_entry(
        {state_.get_term(), first_index_, parent == Position{} ? state_.draw_first_entry() : Payload()});
    // No command precedes the commit of the log's ID.
    while (parent != Position{} &&
           get_next_index().value <= parent.index.value + state_.config.window_entries)
      put_entry({state_.get_term(), get_next_index(), {}});
    return;
  }
  // Only an unfinished recovery of release 0.4.0 leaves a term in a range without a fork.
  state_.append_fork({});
}

void Leader::update_followers() {
  const auto is_removed = [this](const auto& item) {
    return !state_.get_membership().members.contains(item.first);
  };
  std::erase_if(followers_, is_removed);
  std::erase_if(acknowledgements_, is_removed);
  const LogIndex next_index = state_.log.get_last_index().get_next();
  state_.for_each_peer([&](MonitorId peer) {
    followers_.try_emplace(peer, Follower{.next_index = next_index,
                                          .contact_time = state_.now,
                                          .sampled_commit_index = next_index,
                                          .sample_time = state_.now});
  });
}

bool Leader::can_change_membership() const {
  return state_.get_commit_index() >= std::max(first_index_, membership_index_);
}

Position Leader::append_membership(Membership membership) {
  membership.index = membership_index_ = get_next_index();
  if (state_.get_membership().members.size() == 1 && membership.members.size() > 1) {
    const Position parent{state_.get_term(), {membership.index.value - 1}};
    membership.add_fork({.parent = parent,
                         .term = parent.term,
                         .settled_index = parent.index,
                         .id = state_.draw_history_id()});
  }
  return append_entry(Payload::adopt_string(encode_membership(membership)));
}

void Leader::promote_learner() {
  if (!can_change_membership()) return;
  for (const auto& [id, member] : state_.get_membership().members) {
    // A new voter can be needed for the next commit, so its lag would be a pause.
    if (member.is_voter || !has_lag_below(id, 3 * state_.config.heartbeat_interval)) continue;
    if (!state_.config.may_promote_learner(member)) continue;
    Membership promoted = state_.get_membership();
    promoted.members.at(id).is_voter = true;
    promoted.change = {.member_name = member.name};
    append_membership(std::move(promoted));
    return;
  }
}

Position Leader::append_entry(Payload data) {
  const Position position{state_.get_term(), get_next_index()};
  queued_entries_.push_back({position.term, position.index, std::move(data)});
  queued_bytes_ += get_charged_bytes(queued_entries_.back());
  put_queued_entries();
  return position;
}

bool Leader::is_within_window(LogIndex index) const {
  const std::uint64_t window = state_.config.window_entries;
  return window == 0 || (has_committed_entry() && index.value <= state_.get_commit_index().value + window);
}

void Leader::put_entry(const Entry& entry) {
  state_.log.put_entry(entry);
  if (!is_membership_entry(entry)) return;
  update_followers();
  // The new list may commit what the old one could not.
  round_index_ = {};
}

void Leader::put_queued_entries() {
  while (!queued_entries_.empty() && is_within_window(queued_entries_.front().index)) {
    const Entry entry = std::move(queued_entries_.front());
    queued_entries_.pop_front();
    queued_bytes_ -= get_charged_bytes(entry);
    put_entry(entry);
  }
}

bool Leader::is_active(MonitorId peer) const {
  return state_.now - followers_.at(peer).contact_time < state_.config.get_silence_timeout();
}

bool Leader::has_lag_below(MonitorId peer, Duration max_lag) const {
  const std::optional<TimePoint>& caught_up_time = followers_.at(peer).caught_up_time;
  return caught_up_time && state_.now - *caught_up_time < max_lag;
}

LogIndex Leader::get_match_index(MonitorId peer) const {
  const auto found = acknowledgements_.find(peer);
  return found != acknowledgements_.end() ? found->second.position.index : LogIndex{};
}

bool Leader::has_quorum_contact(Duration timeout) const {
  return state_.get_membership().has_majority([&](MonitorId id) {
    return id == state_.config.id || state_.now - followers_.at(id).contact_time < timeout;
  });
}

std::vector<FollowerStatus> Leader::get_followers() const {
  std::vector<FollowerStatus> statuses;
  state_.for_each_peer([&](MonitorId peer) {
    const Duration silence = state_.now - followers_.at(peer).contact_time;
    statuses.push_back({peer, get_match_index(peer), is_active(peer),
                        has_lag_below(peer, state_.config.get_silence_timeout()),
                        is_active(peer) && silence >= state_.config.get_isolation_timeout()});
  });
  return statuses;
}

LogIndex Leader::get_lowest_active_match() const {
  LogIndex index = state_.log.get_last_index();
  state_.for_each_peer([&](MonitorId peer) {
    if (is_active(peer)) index = std::min(index, get_match_index(peer));
  });
  return index;
}

LogIndex Leader::get_quorum_index(const Replies& replies) const {
  std::array<LogIndex, kMaxMonitors> indexes{};
  const Membership& membership = state_.get_membership();
  std::size_t voter_count = 0;
  for (const auto& [id, reply] : replies) {
    if (membership.has_voter(id)) indexes.at(voter_count++) = reply.position.index;
  }
  std::ranges::sort(indexes, std::greater());
  const LogIndex index = indexes[membership.get_majority() - 1];
  // An entry of an earlier term can be replaced even after it reaches a majority.
  return index >= first_index_ ? index : LogIndex{};
}

void Leader::handle_append_reply(MonitorId sender, const PeerMessage& reply) {
  if (!followers_.contains(sender) || reply.index > state_.log.get_last_index()) return;
  followers_.at(sender).contact_time = state_.now;
  Reply& acknowledgement = acknowledgements_[sender];
  // The follower may have lost what it acknowledged in an earlier run.
  if (acknowledgement.run_id != reply.run_id) acknowledgement.position = {};
  acknowledgement.run_id = reply.run_id;
  acknowledgement.generation = reply.generation;
  if (reply.is_accepted) {
    handle_acknowledgement(sender, reply.index);
  } else {
    handle_rejection(sender, reply);
  }
}

void Leader::handle_acknowledgement(MonitorId sender, LogIndex index) {
  LogIndex& match_index = acknowledgements_[sender].position.index;
  match_index = std::max(match_index, index);
  Follower& follower = followers_.at(sender);
  const LogIndex commit_index = std::max(state_.get_commit_index(), first_index_);
  if (match_index >= std::min(follower.sampled_commit_index, commit_index)) {
    follower.caught_up_time = match_index >= commit_index ? state_.now : follower.sample_time;
    follower.sampled_commit_index = commit_index;
    follower.sample_time = state_.now;
  }
  if (match_index.get_next() >= follower.next_index)
    return follower.restart_at(match_index.get_next(), false);
  while (!follower.inflight.empty() && follower.inflight.front().last_index <= match_index) {
    follower.inflight_bytes -= follower.inflight.front().byte_count;
    follower.inflight.pop_front();
  }
}

void Leader::handle_rejection(MonitorId sender, const PeerMessage& reply) {
  Follower& follower = followers_.at(sender);
  const LogIndex match_index = get_match_index(sender);
  const bool is_outdated =
      reply.index <= match_index || (follower.is_probing && reply.index.get_next() != follower.next_index);
  if (is_outdated) return;
  const LogIndex candidate = state_.log.find_position_within(reply.position).index.get_next();
  follower.restart_at(std::clamp(candidate, match_index.get_next(), reply.index), true);
  // No earlier entry exists to probe with, so the next heartbeat is soon enough.
  if (reply.index <= state_.log.get_base().index) follower.is_probe_due = false;
}

void Leader::send_append(MonitorId peer, std::vector<Entry> entries, bool is_reply_requested) {
  Follower& follower = followers_.at(peer);
  const Position previous = state_.log.get_position({follower.next_index.value - 1});
  if (!entries.empty()) {
    std::size_t byte_count = 0;
    for (const Entry& entry : entries) byte_count += get_charged_bytes(entry);
    follower.inflight.push_back({entries.back().index, byte_count});
    follower.inflight_bytes += byte_count;
    follower.next_index = entries.back().index.get_next();
  }
  follower.sent_commit_index = state_.get_commit_index();
  state_.send_now(peer, {.type = MessageType::append,
                         .is_reply_requested = is_reply_requested,
                         .is_trimmed = previous == state_.log.get_base(),
                         .term = state_.get_term(),
                         .position = previous,
                         .index = state_.get_commit_index(),
                         .entries = std::move(entries)});
}

void Leader::replicate_to(MonitorId peer, bool is_heartbeat) {
  Follower& follower = followers_.at(peer);
  const LogIndex base_index = state_.log.get_base().index;
  if (follower.next_index <= base_index) follower.restart_at(base_index.get_next(), true);
  if (follower.is_probing) {
    if (std::exchange(follower.is_probe_due, false) || is_heartbeat) send_append(peer, {}, true);
    return;
  }
  while (follower.inflight_bytes < state_.config.max_inflight_bytes) {
    std::vector<Entry> entries = state_.read_message_entries({follower.next_index.value - 1});
    if (entries.empty()) break;
    send_append(peer, std::move(entries), true);
    is_heartbeat = false;
  }
  // A heartbeat follows the last entry sent, so its rejection reveals a lost append.
  if (is_heartbeat || (follower.sent_commit_index < state_.get_commit_index() && is_active(peer))) {
    send_append(peer, {}, is_heartbeat);
  }
}

void Leader::start_round(bool is_heartbeat) {
  acknowledgements_[state_.config.id] = Reply{.position = {.index = state_.log.get_durable_index()}};
  const LogIndex quorum_index = get_quorum_index(acknowledgements_);
  // Until an entry of this term commits, the commit index may be behind that of an earlier leader.
  const bool can_serve_reads = state_.get_commit_index() >= first_index_;
  const bool has_work = quorum_index > round_index_ || (can_serve_reads && last_read_id_ > round_read_id_);
  if (!is_heartbeat && (!has_work || confirmation_.get_round_count() >= kMaxPipelinedRounds)) return;

  std::vector<MonitorId> recipients;
  state_.for_each_peer([&](MonitorId peer) {
    if (is_heartbeat || is_active(peer)) recipients.push_back(peer);
  });
  Round& round = confirmation_.start_round(acknowledgements_, recipients, is_isolated(), state_.get_term());
  round_index_ = quorum_index;
  if (can_serve_reads) {
    round.reads = {last_read_id_, state_.get_commit_index()};
    round_read_id_ = last_read_id_;
  }
  evaluate_round(round);
}

void Leader::handle_confirm_reply(MonitorId sender, const PeerMessage& answer) {
  if (!followers_.contains(sender)) return;
  if (!answer.is_recovering && answer.term <= state_.get_term())
    followers_.at(sender).contact_time = state_.now;
  if (const Round* round = confirmation_.record_answer(sender, answer)) evaluate_round(*round);
}

void Leader::evaluate_round(const Round& round) {
  state_.raise_commit_index(get_quorum_index(round.counted));
  if (!state_.get_membership().has_majority([&](MonitorId id) { return round.voters.contains(id); })) return;
  if (round.reads && round.reads->last_id > confirmed_read_id_) {
    confirmed_read_id_ = round.reads->last_id;
    state_.ready.confirmed_reads = round.reads;
  }
  if (state_.get_commit_index() >= get_quorum_index(round.saved)) {
    confirmation_.discard_rounds_through(round.number);
  }
}

void Leader::advance_replication() {
  const bool is_heartbeat = state_.now >= heartbeat_time_;
  if (is_heartbeat) heartbeat_time_ = state_.now + state_.config.heartbeat_interval;
  if (is_heartbeat) promote_learner();
  start_round(is_heartbeat);
  if (has_committed_entry() && !state_.has_unique_indexes()) state_.set_padded_term(state_.get_term());
  put_queued_entries();
  state_.may_apply_ahead = state_.get_membership().count_voters() > 1;
  if (is_isolated()) return;
  state_.for_each_peer([&](MonitorId peer) { replicate_to(peer, is_heartbeat); });
}

}  // namespace seqlink::consensus
