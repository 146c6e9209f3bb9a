#include "consensus/recovery.h"

#include <algorithm>
#include <limits>
#include <utility>

namespace seqlink::consensus {
namespace {

Reply describe_monitor(const State& state, bool is_recovering) {
  const LogMetadata& metadata = state.get_metadata();
  // An uninitialized disk may hold part of a copy, but it provides none, so it must not become a target.
  return {.run_id = state.get_run_id(),
          .term = metadata.term,
          .position = metadata.is_initialized ? state.log.get_last_position() : Position{},
          .is_initialized = metadata.is_initialized,
          .is_recovering = is_recovering,
          .is_trusted = metadata.is_trusted};
}

}  // namespace

void answer_probe(State& state, MonitorId sender, const PeerMessage& request, bool is_recovering) {
  const Reply reply = describe_monitor(state, is_recovering);
  state.send_when_durable(sender, {.type = MessageType::probe_reply,
                                   .is_initialized = reply.is_initialized,
                                   .is_recovering = reply.is_recovering,
                                   .is_trusted = reply.is_trusted,
                                   .echoed_run_id = request.run_id,
                                   .position = reply.position});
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
  }
  state.send_when_durable(sender, std::move(reply));
}

Recovery::Recovery(State& state)
    : state_(state),
      strict_end_time_(state.now + state.config.strict_recovery_timeout),
      broadcast_time_(state.now),
      confirmation_(state) {}

std::optional<MonitorId> Recovery::get_copy_provider() const {
  return copy_ ? std::optional(copy_->provider) : std::nullopt;
}

std::vector<MonitorId> Recovery::get_awaited_monitors() const {
  std::vector<MonitorId> awaited;
  if (!is_probing()) return awaited;
  state_.for_each_peer([&](MonitorId peer) {
    const bool is_silent =
        !replies_[peer] || state_.now - reply_times_[peer] > state_.config.election_timeout;
    if (is_silent || !replies_[peer]->is_initialized) awaited.push_back(peer);
  });
  return awaited;
}

bool Recovery::has_recovery_quorum(const Replies& replies) const {
  const Config& config = state_.config;
  MonitorId initialized_count = 0;
  MonitorId recovering_count = 0;
  for (const std::optional<Reply>& reply : replies) {
    if (!reply || !reply->is_initialized) continue;
    if (reply->is_trusted) return true;
    ++initialized_count;
    if (reply->is_recovering) ++recovering_count;
  }
  const MonitorId majority = config.get_majority();
  MonitorId stale_limit = config.monitor_count - majority;
  if (state_.now >= strict_end_time_) stale_limit = std::min(stale_limit, config.max_stale_disks);
  if (initialized_count - std::min(recovering_count, stale_limit) >= majority) return true;
  return count_replies(replies) == config.monitor_count && initialized_count >= majority;
}

void Recovery::handle_probe_reply(MonitorId sender, const PeerMessage& reply) {
  if (!is_probing()) return;
  std::optional<Reply>& saved = replies_[sender];
  if (!saved || saved->run_id != reply.run_id) has_new_reply_ = true;
  saved = Reply{reply.run_id,         reply.term,          reply.position,
                reply.is_initialized, reply.is_recovering, reply.is_trusted};
  reply_times_[sender] = state_.now;
}

void Recovery::handle_confirm_reply(MonitorId sender, const PeerMessage& answer) {
  if (const Round* round = confirmation_.record_answer(sender, answer)) evaluate_round(*round);
}

void Recovery::evaluate_round(const Round& round) {
  if (!has_recovery_quorum(round.counted)) return;
  Copy copy{.provider = state_.config.id, .target = state_.log.get_last_position()};
  for (MonitorId id = 0; id < state_.config.monitor_count; ++id) {
    const std::optional<Reply>& reply = round.counted[id];
    if (!reply) continue;
    copy.term = std::max(copy.term, reply->term);
    if (reply->position > copy.target) {
      copy.provider = id;
      copy.target = reply->position;
    }
  }
  confirmation_.discard_rounds_through(std::numeric_limits<std::uint64_t>::max());
  if (copy.provider == state_.config.id) return install_copy(copy.term);
  copy_ = std::move(copy);
}

void Recovery::restart_probing() {
  copy_.reset();
  replies_ = {};
  broadcast_time_ = state_.now + state_.config.heartbeat_interval;
}

Position Recovery::get_copy_end() const {
  return copy_->staged_entries.empty() ? state_.log.get_position(state_.get_commit_index())
                                       : copy_->staged_entries.back().get_position();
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
  if (!reply.is_accepted) return restart_probing();
  state_.raise_term(reply.term);
  if (reply.is_trimmed) {
    copy_->staged_entries.clear();
    if (state_.log.contains_position(reply.position)) return state_.raise_commit_index(reply.position.index);
    return state_.request_sync({sender, reply.position.index});
  }
  // A log that ends below the target was rolled back after the probe.
  if (reply.position != get_copy_end() || reply.entries.empty()) return restart_probing();

  copy_->staged_entries.insert(copy_->staged_entries.end(), reply.entries.begin(), reply.entries.end());
  const Position end = get_copy_end();
  const bool has_reached_target = end >= copy_->target;
  const LogIndex commit_index = std::min(reply.index, end.index);
  if (!merge_staged_entries(has_reached_target ? end.index : commit_index)) return restart_probing();
  state_.raise_commit_index(commit_index);
  if (has_reached_target) install_copy(copy_->term);
}

void Recovery::install_copy(Term term) {
  state_.raise_term(term);
  state_.set_vote(kAbstained);
  state_.set_initialized();
  // The new run ID voids the replies given while damaged, before the write can end the damage.
  state_.draw_run_id();
  install_write_ = state_.get_covering_write();
}

void Recovery::advance_copy() {
  if (state_.is_syncing()) return;
  if (copy_->request) {
    if (state_.now >= copy_->deadline) restart_probing();
    return;
  }
  if (state_.log.get_bytes_after(state_.log.get_durable_index()) >= state_.config.max_inflight_bytes) return;
  if (get_copy_end() >= copy_->target) return restart_probing();
  copy_->request = state_.allocate_round();
  copy_->deadline = state_.now + state_.config.copy_timeout;
  state_.send_now(copy_->provider,
                  {.type = MessageType::copy, .round = *copy_->request, .position = get_copy_end()});
}

void Recovery::advance_recovery() {
  if (install_write_) return;
  const bool is_broadcast_due = state_.now >= broadcast_time_;
  if (is_broadcast_due) {
    broadcast_time_ = state_.now + state_.config.heartbeat_interval;
    // Either message asks the peers to retain their logs after the commit index.
    const PeerMessage request{.type = copy_ ? MessageType::retain_log : MessageType::probe,
                              .index = state_.get_commit_index()};
    state_.for_each_peer([&](MonitorId peer) { state_.send_now(peer, request); });
  }
  if (!copy_ && (std::exchange(has_new_reply_, false) || is_broadcast_due)) {
    replies_[state_.config.id] = describe_monitor(state_, true);
    if (has_recovery_quorum(replies_)) evaluate_round(confirmation_.start_round(replies_));
  }
  if (copy_) advance_copy();
}

}  // namespace seqlink::consensus
