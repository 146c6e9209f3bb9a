#include "consensus/confirmation.h"

#include <algorithm>

namespace seqlink::consensus {
namespace {

// At one round for each heartbeat_interval, this covers a round trip far above election_timeout.
constexpr std::size_t kMaxRounds = 64;

}  // namespace

MonitorId count_replies(const Replies& replies) {
  return static_cast<MonitorId>(
      std::ranges::count_if(replies, [](const auto& reply) { return reply.has_value(); }));
}

Round& Confirmation::start_round(const Replies& replies, MonitorSet recipients) {
  if (rounds_.size() == kMaxRounds) rounds_.pop_front();
  Round& round = rounds_.emplace_back(Round{.number = state_.allocate_round(), .saved = replies});
  const MonitorId id = state_.config.id;
  round.counted[id] = replies[id];
  round.voters.set(id);
  state_.for_each_peer([&](MonitorId peer) {
    if (recipients[peer]) state_.send_now(peer, {.type = MessageType::confirm, .round = round.number});
  });
  return round;
}

Round* Confirmation::record_answer(MonitorId sender, const PeerMessage& answer) {
  const auto round = std::ranges::find(rounds_, answer.round, &Round::number);
  if (round == rounds_.end()) return nullptr;
  if (!answer.is_recovering && answer.term <= state_.get_term()) round->voters.set(sender);
  const std::optional<Reply>& saved = round->saved[sender];
  if (saved && saved->run_id == answer.run_id) round->counted[sender] = saved;
  return &*round;
}

void Confirmation::discard_rounds_through(std::uint64_t number) {
  while (!rounds_.empty() && rounds_.front().number <= number) rounds_.pop_front();
}

}  // namespace seqlink::consensus
