// The attempts to become the leader: a pre-vote, then a vote in a new term, then its confirmation.
// The replica destroys it when it learns of a leader or of a higher term. Owned by the replica's thread.
//
// A vote takes a write of any duration, so no timer ends a term. Its votes count until a majority grants the
// next pre-vote, which a monitor refuses while it writes a vote.
#pragma once

#include <cstdint>
#include <set>

#include "consensus/confirmation.h"

namespace seqlink::consensus {

class Election {
 public:
  // Sends the pre-vote requests.
  explicit Election(State& state);

  // Replaces any earlier pre-vote.
  void start_pre_vote();
  void handle_pre_vote_reply(MonitorId sender, const PeerMessage& reply);
  void handle_vote_reply(MonitorId sender, const PeerMessage& reply);
  void handle_confirm_reply(MonitorId sender, const PeerMessage& answer);
  // Acts on the replies so far. Call once after each batch of inputs.
  void advance_election();

  [[nodiscard]] bool is_candidate() const { return vote_write_.has_value(); }
  // The write that holds the current term and the own vote, if this is a candidate.
  [[nodiscard]] std::optional<std::uint64_t> get_vote_write() const { return vote_write_; }
  [[nodiscard]] bool has_won() const { return has_won_; }

 private:
  void start_term();
  void evaluate_round(const Round& round);

  State& state_;
  std::optional<std::uint64_t> attempt_;  // Pairs replies with the current pre-vote, if there is one.
  std::set<MonitorId> pre_votes_;
  std::optional<std::uint64_t> vote_write_;
  Replies votes_;
  Confirmation confirmation_;
  TimePoint next_round_time_;
  bool has_won_ = false;
};

}  // namespace seqlink::consensus
