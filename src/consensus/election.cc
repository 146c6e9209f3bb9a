#include "consensus/election.h"

#include <limits>

namespace seqlink::consensus {
namespace {

template <typename Container>
bool contains_majority(const State& state, const Container& ids) {
  return state.get_membership().has_majority([&](MonitorId id) { return ids.contains(id); });
}

}  // namespace

Election::Election(State& state) : state_(state), confirmation_(state) { start_pre_vote(); }

void Election::start_pre_vote() {
  attempt_ = state_.allocate_round();
  pre_votes_ = {state_.config.id};
  state_.for_each_peer([&](MonitorId peer) {
    state_.send_when_durable(
        peer,
        {.type = MessageType::pre_vote, .round = *attempt_, .position = state_.log.get_last_position()});
  });
}

void Election::start_term() {
  attempt_.reset();
  votes_.clear();
  confirmation_.discard_rounds_through(std::numeric_limits<std::uint64_t>::max());
  state_.raise_term(state_.get_term().get_next());
  state_.set_vote(state_.config.id);
  vote_write_ = state_.get_covering_write();
  // If the requests waited for a slow write, other monitors would become candidates meanwhile. They need not:
  // the own vote counts only once it is durable, and the log has been durable since the pre-vote.
  state_.for_each_peer([&](MonitorId peer) {
    state_.send_now(
        peer,
        {.type = MessageType::vote, .term = state_.get_term(), .position = state_.log.get_last_position()});
  });
}

void Election::handle_pre_vote_reply(MonitorId sender, const PeerMessage& reply) {
  if (reply.is_accepted && reply.round == attempt_) pre_votes_.insert(sender);
}

void Election::handle_vote_reply(MonitorId sender, const PeerMessage& reply) {
  if (!reply.is_accepted || !is_candidate()) return;
  votes_[sender] = Reply{.run_id = reply.run_id, .generation = reply.generation};
  next_round_time_ = state_.now;
  // This term may now succeed.
  attempt_.reset();
}

void Election::handle_confirm_reply(MonitorId sender, const PeerMessage& answer) {
  if (const Round* round = confirmation_.record_answer(sender, answer)) evaluate_round(*round);
}

void Election::evaluate_round(const Round& round) {
  if (contains_majority(state_, round.counted)) has_won_ = true;
}

void Election::advance_election() {
  const Config& config = state_.config;
  if (has_won_) return;
  if (attempt_ && contains_majority(state_, pre_votes_)) start_term();
  if (!vote_write_ || !state_.is_write_completed(*vote_write_)) return;
  votes_[config.id] = Reply{.run_id = state_.get_run_id()};
  if (!contains_majority(state_, votes_) || state_.now < next_round_time_) return;
  next_round_time_ = state_.now + config.heartbeat_interval;
  std::vector<MonitorId> recipients;
  state_.for_each_peer([&](MonitorId peer) { recipients.push_back(peer); });
  evaluate_round(confirmation_.start_round(votes_, recipients));
}

}  // namespace seqlink::consensus
