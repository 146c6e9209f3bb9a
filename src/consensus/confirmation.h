// Restart rule 2: votes, acknowledgements and probe replies form a quorum only after a second round.
//
// A reply counts if its sender answers a round that began after the reply arrived, under the same run ID. So
// all counted replies of one round held at one instant, although any sender may lose its disk at any time.
// Each role owns its own rounds, so a change of role or term discards them. Owned by the replica's thread.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <deque>
#include <optional>

#include "consensus/state.h"

namespace seqlink::consensus {

// The latest vote, acknowledgement or probe reply of one monitor.
struct Reply {
  RunId run_id{};
  Term term;
  Position position;  // An acknowledgement sets only the index.
  bool is_initialized = false;
  bool is_recovering = false;
  bool is_trusted = false;
};
using Replies = std::array<std::optional<Reply>, kMaxMonitors>;
using MonitorSet = std::bitset<kMaxMonitors>;

[[nodiscard]] MonitorId count_replies(const Replies& replies);

struct Round {
  std::uint64_t number = 0;
  Replies saved;
  Replies counted;
  MonitorSet voters;  // Those that answered as voters, with a term not above the collector's.
  std::optional<ConfirmedReads> reads;
};

class Confirmation {
 public:
  explicit Confirmation(State& state) : state_(state) {}

  // Sends Confirm to the peers in `recipients` and counts this monitor.
  Round& start_round(const Replies& replies, MonitorSet recipients = MonitorSet().set());
  // Returns the round that `answer` belongs to, or nullptr if it has been discarded.
  [[nodiscard]] Round* record_answer(MonitorId sender, const PeerMessage& answer);
  void discard_rounds_through(std::uint64_t number);
  [[nodiscard]] std::size_t get_round_count() const { return rounds_.size(); }

 private:
  State& state_;
  std::deque<Round> rounds_;
};

}  // namespace seqlink::consensus
