#include "consensus/history.h"

#include <algorithm>
#include <functional>

namespace seqlink::consensus {
namespace {

// Each attempt of a recovery takes a range, so the ranges can run some seconds ahead of a correct clock.
constexpr std::uint64_t kMaxClockLagSeconds = 60;
// Replaces the age of the current history, if the clock is behind its start.
constexpr std::uint64_t kAssumedAgeSeconds = std::uint64_t{7} * 24 * 3600;

// A default Fork if there is none.
Fork find_last_recovery(const Forks& forks) {
  const auto found = std::find_if_not(forks.rbegin(), forks.rend(), std::mem_fn(&Fork::is_growth));
  return found != forks.rend() ? *found : Fork{};
}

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

bool contains_fork(const Forks& forks, const Fork& fork) {
  return std::ranges::any_of(forks,
                             [&](const Fork& each) { return each.id == fork.id && each.term == fork.term; });
}

const Fork& find_first_unshared_fork(const Forks& forks, const Forks& other_forks) {
  return *std::ranges::find_if_not(forks, [&](const Fork& fork) { return contains_fork(other_forks, fork); });
}

HistoryOrder compare_histories(const Forks& forks, const Forks& other_forks) {
  const bool is_prefix = forks.empty() || contains_fork(other_forks, forks.back());
  const bool is_other_prefix = other_forks.empty() || contains_fork(forks, other_forks.back());
  if (is_prefix) return is_other_prefix ? HistoryOrder::same : HistoryOrder::earlier;
  if (is_other_prefix) return HistoryOrder::later;
  // A copy from before a growth can start a history without a fence, which must not end the grown one.
  const bool has_grown = find_first_unshared_fork(forks, other_forks).is_growth();
  const bool has_other_grown = find_first_unshared_fork(other_forks, forks).is_growth();
  if (has_grown) return has_other_grown ? HistoryOrder::unrelated : HistoryOrder::later;
  if (has_other_grown) return HistoryOrder::earlier;
  const Fork last = find_last_recovery(forks);
  const Fork other_last = find_last_recovery(other_forks);
  if (last.term == other_last.term) return HistoryOrder::unrelated;
  // In a log of release 0.4.0, each of a history's first leaders may have appended a fork of its own.
  if (last.id == other_last.id && get_history_id(last.term) == get_history_id(other_last.term))
    return HistoryOrder::same;
  return last.term < other_last.term ? HistoryOrder::earlier : HistoryOrder::later;
}

const Fork* find_excluding_fork(const Forks& forks, Position position) {
  // A fork from the prefix of a damaged log can have a lower parent than an earlier fork.
  const auto fork = std::ranges::find_if(forks, [position](const Fork& each) {
    return each.term > position.term && each.excludes_position(position);
  });
  return fork != forks.end() ? &*fork : nullptr;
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
