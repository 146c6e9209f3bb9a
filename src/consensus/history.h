// The histories of one cluster. Stateless.
//
// A history is the log of one line of leaders. Whatever may give up committed entries starts a new one: a
// single monitor, the source, appends a member list with a Fork, which has a random ID. Every log, store and
// message lists its forks, and so names its history and that history's ancestors.
//
// Such a fork also skips to an unused range of terms, which orders two histories with a common ancestor.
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

  // The only member has added another. That gives up no entry, and keeps the term and every version. It
  // separates the cluster from earlier copies of that member's disk, each of which is a quorum by itself.
  [[nodiscard]] bool is_growth() const { return term == parent.term; }
  // Precondition: `position` is in a log without this fork.
  [[nodiscard]] bool excludes_position(Position position) const {
    return position.term > parent.term || position.index > parent.index;
  }

  friend bool operator==(const Fork&, const Fork&) = default;
};
using Forks = std::vector<Fork>;  // Oldest first.

[[nodiscard]] bool contains_fork(const Forks& forks, const Fork& fork);
// Precondition: there is one.
[[nodiscard]] const Fork& find_first_unshared_fork(const Forks& forks, const Forks& other_forks);

// `earlier` is an ancestor, a history that has missed the other's growth, or else one that an earlier
// recovery started. Two histories are unrelated if two copies of one disk have grown separately.
enum class HistoryOrder : std::uint8_t { same, earlier, later, unrelated };
// The order of the history with `forks`, relative to that with `other_forks`.
[[nodiscard]] HistoryOrder compare_histories(const Forks& forks, const Forks& other_forks);

// Returns the fork that gave up the entry at `position`, or nullptr if `forks` do not show that one did.
[[nodiscard]] const Fork* find_excluding_fork(const Forks& forks, Position position);

// Whether no other log can have a command at the index of one in the log that ends at `last`, so that a fork
// may keep every version. See LogMetadata::padded_term.
[[nodiscard]] bool has_unique_indexes(const Forks& forks, Position last, Term padded_term);

}  // namespace seqlink::consensus
