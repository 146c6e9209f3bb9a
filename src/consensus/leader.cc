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
  for (Follower& follower : followers_) {
    follower.next_index = first_index_;
    follower.contact_time = state_.now;
  }
  append_entry({});
}

Position Leader::append_entry(Payload data) {
  const Entry entry{state_.get_term(), state_.log.get_last_index().get_next(), std::move(data)};
  state_.log.put_entry(entry);
  return entry.get_position();
}

bool Leader::is_active(MonitorId peer) const {
  return state_.now - followers_[peer].contact_time < state_.config.election_timeout;
}

LogIndex Leader::get_match_index(MonitorId peer) const {
  return acknowledgements_[peer] ? acknowledgements_[peer]->position.index : LogIndex{};
}

bool Leader::has_quorum_contact() const {
  MonitorId contact_count = 1;
  state_.for_each_peer([&](MonitorId peer) {
    if (state_.now - followers_[peer].contact_time < 2 * state_.config.election_timeout) ++contact_count;
  });
  return contact_count >= state_.config.get_majority();
}

std::vector<FollowerStatus> Leader::get_followers() const {
  std::vector<FollowerStatus> statuses;
  state_.for_each_peer(
      [&](MonitorId peer) { statuses.push_back({peer, get_match_index(peer), is_active(peer)}); });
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
  for (MonitorId id = 0; id < state_.config.monitor_count; ++id) {
    if (replies[id]) indexes[id] = replies[id]->position.index;
  }
  std::ranges::sort(indexes, std::greater());
  const LogIndex index = indexes[state_.config.get_majority() - 1];
  // An entry of an earlier term can be replaced even after it reaches a majority.
  return index >= first_index_ ? index : LogIndex{};
}

void Leader::handle_append_reply(MonitorId sender, const PeerMessage& reply) {
  if (reply.index > state_.log.get_last_index()) return;
  followers_[sender].contact_time = state_.now;
  std::optional<Reply>& acknowledgement = acknowledgements_[sender];
  // The follower may have lost what it acknowledged in an earlier run.
  if (!acknowledgement || acknowledgement->run_id != reply.run_id) acknowledgement = Reply{};
  acknowledgement->run_id = reply.run_id;
  if (reply.is_accepted) {
    handle_acknowledgement(sender, reply.index);
  } else {
    handle_rejection(sender, reply);
  }
}

void Leader::handle_acknowledgement(MonitorId sender, LogIndex index) {
  LogIndex& match_index = acknowledgements_[sender]->position.index;
  match_index = std::max(match_index, index);
  Follower& follower = followers_[sender];
  if (match_index.get_next() >= follower.next_index)
    return follower.restart_at(match_index.get_next(), false);
  while (!follower.inflight.empty() && follower.inflight.front().last_index <= match_index) {
    follower.inflight_bytes -= follower.inflight.front().byte_count;
    follower.inflight.pop_front();
  }
}

void Leader::handle_rejection(MonitorId sender, const PeerMessage& reply) {
  Follower& follower = followers_[sender];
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
  Follower& follower = followers_[peer];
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
  Follower& follower = followers_[peer];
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

  MonitorSet recipients;
  state_.for_each_peer([&](MonitorId peer) { recipients[peer] = is_heartbeat || is_active(peer); });
  Round& round = confirmation_.start_round(acknowledgements_, recipients);
  round_index_ = quorum_index;
  if (can_serve_reads) {
    round.reads = {last_read_id_, state_.get_commit_index()};
    round_read_id_ = last_read_id_;
  }
  evaluate_round(round);
}

void Leader::handle_confirm_reply(MonitorId sender, const PeerMessage& answer) {
  if (!answer.is_recovering && answer.term <= state_.get_term()) followers_[sender].contact_time = state_.now;
  if (const Round* round = confirmation_.record_answer(sender, answer)) evaluate_round(*round);
}

void Leader::evaluate_round(const Round& round) {
  state_.raise_commit_index(get_quorum_index(round.counted));
  if (state_.get_commit_index() >= first_index_) state_.clear_trusted();
  if (round.voters.count() < state_.config.get_majority()) return;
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
  start_round(is_heartbeat);
  state_.for_each_peer([&](MonitorId peer) { replicate_to(peer, is_heartbeat); });
}

}  // namespace seqlink::consensus
