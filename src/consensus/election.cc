#include "consensus/election.h"

namespace seqlink::consensus {
namespace {

template <typename Container>
bool contains_majority(const State& state, const Container& ids) {
  return state.get_membership().has_majority([&](MonitorId id) { return ids.contains(id); });
}

}  // namespace

Election::Election(State& state) : state_(state), attempt_(state.allocate_round()), confirmation_(state) {
  pre_votes_.insert(state_.config.id);
  request_votes(MessageType::pre_vote);
}

void Election::request_votes(MessageType type) {
  state_.for_each_peer([&](MonitorId peer) {
    state_.send_when_durable(peer,
                             {.type = type, .round = attempt_, .position = state_.log.get_last_position()});
  });
}

void Election::handle_pre_vote_reply(MonitorId sender, const PeerMessage& reply) {
  if (reply.is_accepted && reply.round == attempt_) pre_votes_.insert(sender);
}

void Election::handle_vote_reply(MonitorId sender, const PeerMessage& reply) {
  if (!reply.is_accepted || !is_candidate()) return;
  votes_[sender] = Reply{.run_id = reply.run_id, .generation = reply.generation};
  next_round_time_ = state_.now;
}

void Election::handle_confirm_reply(MonitorId sender, const PeerMessage& answer) {
  if (const Round* round = confirmation_.record_answer(sender, answer)) evaluate_round(*round);
}

void Election::evaluate_round(const Round& round) {
  if (contains_majority(state_, round.counted)) has_won_ = true;
}

void Election::advance_election() {
  const Config& config = state_.config;
  if (!is_candidate()) {
    if (!contains_majority(state_, pre_votes_)) return;
    state_.raise_term(state_.get_term().get_next());
    state_.set_vote(config.id);
    vote_write_ = state_.get_covering_write();
    request_votes(MessageType::vote);
  }
  if (!state_.is_write_completed(*vote_write_)) return;
  votes_[config.id] = Reply{.run_id = state_.get_run_id()};
  if (!contains_majority(state_, votes_) || state_.now < next_round_time_) return;
  next_round_time_ = state_.now + config.heartbeat_interval;
  std::vector<MonitorId> recipients;
  state_.for_each_peer([&](MonitorId peer) { recipients.push_back(peer); });
  evaluate_round(confirmation_.start_round(votes_, recipients));
}

}  // namespace seqlink::consensus
