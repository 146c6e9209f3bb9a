#include "consensus/election.h"

namespace seqlink::consensus {

Election::Election(State& state) : state_(state), attempt_(state.allocate_round()), confirmation_(state) {
  pre_votes_.set(state_.config.id);
  request_votes(MessageType::pre_vote);
}

void Election::request_votes(MessageType type) {
  state_.for_each_peer([&](MonitorId peer) {
    state_.send_when_durable(peer,
                             {.type = type, .round = attempt_, .position = state_.log.get_last_position()});
  });
}

void Election::handle_pre_vote_reply(MonitorId sender, const PeerMessage& reply) {
  if (reply.is_accepted && reply.round == attempt_) pre_votes_.set(sender);
}

void Election::handle_vote_reply(MonitorId sender, const PeerMessage& reply) {
  if (!reply.is_accepted || !is_candidate()) return;
  votes_[sender] = Reply{.run_id = reply.run_id};
  next_round_time_ = state_.now;
}

void Election::handle_confirm_reply(MonitorId sender, const PeerMessage& answer) {
  if (const Round* round = confirmation_.record_answer(sender, answer)) evaluate_round(*round);
}

void Election::evaluate_round(const Round& round) {
  if (count_replies(round.counted) >= state_.config.get_majority()) has_won_ = true;
}

void Election::advance_election() {
  const Config& config = state_.config;
  if (!is_candidate()) {
    if (pre_votes_.count() < config.get_majority()) return;
    state_.raise_term(state_.get_term().get_next());
    state_.set_vote(config.id);
    vote_write_ = state_.get_covering_write();
    request_votes(MessageType::vote);
  }
  if (!state_.is_write_completed(*vote_write_)) return;
  votes_[config.id] = Reply{.run_id = state_.get_run_id()};
  if (count_replies(votes_) < config.get_majority() || state_.now < next_round_time_) return;
  next_round_time_ = state_.now + config.heartbeat_interval;
  evaluate_round(confirmation_.start_round(votes_));
}

}  // namespace seqlink::consensus
