#include "consensus/confirmation.h"

#include <algorithm>

namespace seqlink::consensus {
namespace {

// At one round for each heartbeat_interval, this covers a round trip far above election_timeout.
constexpr std::size_t kMaxRounds = 64;

}  // namespace

Round& Confirmation::start_round(const Replies& replies, const std::vector<MonitorId>& recipients,
                                 bool is_isolated, Term leader_term) {
  if (rounds_.size() == kMaxRounds) rounds_.pop_front();
  Round& round = rounds_.emplace_back(Round{.number = state_.allocate_round(), .saved = replies});
  const MonitorId id = state_.config.id;
  round.counted[id] = replies.at(id);
  round.voters[id] = state_.get_metadata().generation;
  for (const MonitorId peer : recipients)
    state_.send_now(peer, {.type = MessageType::confirm,
                           .is_reply_requested = is_isolated,
                           .term = leader_term,
                           .round = round.number});
  return round;
}

Round* Confirmation::record_answer(MonitorId sender, const PeerMessage& answer) {
  const auto round = std::ranges::find(rounds_, answer.round, &Round::number);
  if (round == rounds_.end()) return nullptr;
  if (!answer.is_recovering && answer.term <= state_.get_term()) round->voters[sender] = answer.generation;
  const auto saved = round->saved.find(sender);
  if (saved != round->saved.end() && saved->second.run_id == answer.run_id) round->counted.insert(*saved);
  // Every quorum that includes a replaced process also includes a monitor whose answer reports its successor.
  // A reply without a generation makes no claim that a successor could falsify.
  std::erase_if(round->counted, [this](const auto& item) {
    return item.second.generation != Generation{} && state_.is_superseded(item.first, item.second.generation);
  });
  std::erase_if(round->voters,
                [this](const auto& item) { return state_.is_superseded(item.first, item.second); });
  return &*round;
}

void Confirmation::discard_rounds_through(std::uint64_t number) {
  while (!rounds_.empty() && rounds_.front().number <= number) rounds_.pop_front();
}

}  // namespace seqlink::consensus
