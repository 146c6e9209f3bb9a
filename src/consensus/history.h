// The histories of one cluster. Stateless.
//
// A forced recovery may give up committed entries, so it starts a new history: it skips to the first term of
// a range that no monitor has used. The first entry of a leader in that range records a Fork in the member
// list. Every log, store and message then shows which committed positions were given up.
#pragma once

#include <chrono>
#include <vector>

#include "consensus/types.h"

namespace seqlink::consensus {

using WallTime = std::chrono::sys_time<std::chrono::microseconds>;

// A clock that shows an earlier time was never set.
inline constexpr WallTime kEarliestWallTime = std::chrono::sys_days(std::chrono::year(2025) / 1 / 1);

// With a correct clock, the first term of a history is its start in microseconds since 1970.
inline constexpr std::uint64_t kTermsPerHistory = 1'000'000;
// A member list keeps the latest forks only.
inline constexpr std::size_t kMaxForkCount = 256;

// A later history has a higher ID.
[[nodiscard]] constexpr std::uint64_t get_history_id(Term term) { return term.value / kTermsPerHistory; }

// `now` orders two recoveries that do not know of each other. The result is in a later history than `term`.
[[nodiscard]] Term get_next_history_term(Term term, WallTime now);

// Random. 0 for a history that release 0.4.0 or earlier started.
using HistoryId = Counter<struct HistoryIdTag>;

struct Fork {
  Position parent;  // The last entry that was kept.
  Term term;        // Of the entry after it.
  // The entries through it keep their versions. At a later kept index, the lost majority may have committed
  // another command.
  LogIndex settled_index;
  // How many entries through settled_index were not known to be committed.
  std::uint64_t undecided_count = 0;
  HistoryId id;

  [[nodiscard]] LogIndex get_commit_index() const { return {settled_index.value - undecided_count}; }

  friend bool operator==(const Fork&, const Fork&) = default;
};
using Forks = std::vector<Fork>;  // Oldest first.

// Returns the fork that gave up the entry at `position`, or nullptr if `forks` do not show that one did.
[[nodiscard]] const Fork* find_excluding_fork(const Forks& forks, Position position);

// Whether no other log can have a command at the index of one in the log that ends at `last`, so that a fork
// may keep every version. See LogMetadata::padded_term.
[[nodiscard]] bool has_unique_indexes(const Forks& forks, Position last, Term padded_term);

}  // namespace seqlink::consensus
