// One attempt to become the leader: a pre-vote, then a vote in a new term, then its confirmation.
// The replica destroys it when its timer expires or it learns of a leader or of a higher term.
// Owned by the replica's thread.
#pragma once

#include <cstdint>
#include <set>

#include "consensus/confirmation.h"

namespace seqlink::consensus {

class Election {
 public:
  // Sends the pre-vote requests.
  explicit Election(State& state);

  void handle_pre_vote_reply(MonitorId sender, const PeerMessage& reply);
  void handle_vote_reply(MonitorId sender, const PeerMessage& reply);
  void handle_confirm_reply(MonitorId sender, const PeerMessage& answer);
  // Acts on the replies so far. Call once after each batch of inputs.
  void advance_election();

  [[nodiscard]] bool is_candidate() const { return vote_write_.has_value(); }
  [[nodiscard]] bool has_won() const { return has_won_; }

 private:
  void request_votes(MessageType type);
  void evaluate_round(const Round& round);

  State& state_;
  std::uint64_t attempt_;  // Pairs pre-vote replies with this attempt.
  std::set<MonitorId> pre_votes_;
  std::optional<std::uint64_t> vote_write_;  // The write that holds the new term and the own vote.
  Replies votes_;
  Confirmation confirmation_;
  TimePoint next_round_time_;
  bool has_won_ = false;
};

}  // namespace seqlink::consensus
