// Restart rule 2: votes, acknowledgements and probe replies form a quorum only after a second round.
//
// A reply counts if its sender answers a round that began after the reply arrived, under the same run ID. So
// all counted replies of one round held at one instant, although any sender may lose its disk at any time.
// Each role owns its own rounds, so a change of role or term discards them. Owned by the replica's thread.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "consensus/state.h"

namespace seqlink::consensus {

// The latest vote, acknowledgement or probe reply of one monitor.
struct Reply {
  RunId run_id{};
  Generation generation;
  Term term;
  Position position;  // An acknowledgement sets only the index.
  // Only a probe reply sets the rest.
  bool is_initialized = false;  // False if is_abstaining.
  bool is_abstaining = false;
  bool is_disk_current = false;
  Generation recorded_generation;  // The collector's generation, as the sender's disk holds it.
  std::uint64_t origin = 0;
  std::shared_ptr<const MemberLists> lists;
  LogIdentity log_identity;
  LogIndex settled_index;
  Term padded_term;
  HistoryId recovery_id;
  std::optional<MonitorId> first_candidate;

  [[nodiscard]] bool has_log() const { return is_initialized || is_abstaining; }
};
using Replies = std::map<MonitorId, Reply>;

struct Round {
  std::uint64_t number = 0;
  Replies saved;
  Replies counted;
  // Those that answered after their recovery, with a term not above the collector's.
  std::map<MonitorId, Generation> voters;
  std::optional<ConfirmedReads> reads;
};

class Confirmation {
 public:
  explicit Confirmation(State& state) : state_(state) {}

  // Sends Confirm to the peers in `recipients` and counts this monitor.
  Round& start_round(const Replies& replies, const std::vector<MonitorId>& recipients,
                     bool is_isolated = false, Term leader_term = {});
  // Returns the round that `answer` belongs to, or nullptr if it has been discarded.
  [[nodiscard]] Round* record_answer(MonitorId sender, const PeerMessage& answer);
  void discard_rounds_through(std::uint64_t number);
  [[nodiscard]] std::size_t get_round_count() const { return rounds_.size(); }

 private:
  State& state_;
  std::deque<Round> rounds_;
};

}  // namespace seqlink::consensus
