// Divides a dispatch phase among the links that have events. Sans-I/O, and owned by the dispatch thread.
//
// A turn is bounded, so that a flood cannot delay the other peers. But the rounds of a loop that is behind
// are long, and a fixed turn in each would serve its busiest peers more slowly than their messages arrive,
// while the others get all that they need. So the links that used up their turns share as much time in the
// next phase as all other work has taken. That at most doubles a round.
#pragma once

#include <algorithm>
#include <utility>

#include "seqlink/types.h"

namespace seqlink::detail {

class TurnAllocator {
 public:
  static constexpr Duration kTimeSlice = std::chrono::microseconds(500);

  void begin_phase(TimePoint now) {
    const Duration other_time = now - std::exchange(phase_started_at_, now) - turns_.unfinished_time;
    // Only links that have finished leave slices unused. A delay of the thread itself frees none.
    spare_count_ = turns_.unfinished_count > 0 ? std::min(other_time / kTimeSlice, turns_.finished_count) : 0;
    max_extra_count_ = spare_count_ > 0 ? (spare_count_ - 1) / turns_.unfinished_count + 1 : 0;
    turns_ = {};
  }

  // For a link that has had its own slices, and `extra_count` more in this turn.
  [[nodiscard]] bool try_take_extra_slice(Duration::rep extra_count) {
    if (extra_count >= max_extra_count_ || spare_count_ == 0) return false;
    --spare_count_;
    return true;
  }

  // `is_finished`: the link ran out of events before it ran out of slices.
  void record_turn(Duration duration, bool is_finished) {
    ++(is_finished ? turns_.finished_count : turns_.unfinished_count);
    if (!is_finished) turns_.unfinished_time += duration;
  }

 private:
  struct Turns {
    Duration::rep finished_count = 0;
    Duration::rep unfinished_count = 0;
    Duration unfinished_time{};
  };

  TimePoint phase_started_at_;
  Turns turns_;  // Of the current phase.
  Duration::rep spare_count_ = 0;
  Duration::rep max_extra_count_ = 0;  // For each link.
};

}  // namespace seqlink::detail
