#include "consensus/history.h"

#include <algorithm>

namespace seqlink::consensus {
namespace {

// The monitors of one recovery each take a history, so IDs can run some seconds ahead of a correct clock.
constexpr std::uint64_t kMaxClockLagSeconds = 60;
// Replaces the age of the current history, if the clock is behind its start.
constexpr std::uint64_t kAssumedAgeSeconds = std::uint64_t{7} * 24 * 3600;

}  // namespace

Term get_next_history_term(Term term, WallTime now) {
  const std::uint64_t current_id = get_history_id(term);
  const auto clock_us = static_cast<std::uint64_t>(std::max(now, WallTime{}).time_since_epoch().count());
  const std::uint64_t clock_id = get_history_id({clock_us});
  const bool is_clock_behind = clock_id + kMaxClockLagSeconds < current_id;
  const std::uint64_t id =
      is_clock_behind ? current_id + kAssumedAgeSeconds : std::max(current_id, clock_id) + 1;
  // The fraction orders two histories of one second, and leaves half of the range for elections.
  return {id * kTermsPerHistory + clock_us % kTermsPerHistory / 2};
}

const Fork* find_excluding_fork(const Forks& forks, Position position) {
  const auto fork = std::ranges::upper_bound(forks, position.term, {}, &Fork::term);
  if (fork == forks.end()) return nullptr;
  return position.term > fork->parent.term || position.index > fork->parent.index ? &*fork : nullptr;
}

bool has_unique_indexes(const Forks& forks, Position last, Term padded_term) {
  // A later fork must have kept the first entry of padded_term. If it renumbered entries and has not
  // committed, a competing fork may have issued the same versions.
  return padded_term != Term{} && last.term >= padded_term &&
         std::ranges::all_of(forks, [padded_term](const Fork& fork) {
           return fork.term <= padded_term ||
                  (fork.parent.term >= padded_term && fork.settled_index == fork.parent.index);
         });
}

}  // namespace seqlink::consensus
