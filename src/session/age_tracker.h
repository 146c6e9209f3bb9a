// The age of the oldest unfinished message of one direction of a channel. Ticks record the newest sequence
// number, so a message costs nothing, and its age is too low by at most the interval between two ticks.
// Guarded like its Peer.
#pragma once

#include <algorithm>
#include <vector>

#include "seqlink/types.h"

namespace seqlink::session {

class AgeTracker {
 public:
  // The messages from `oldest` to `newest` are unfinished. `oldest` is 0, or above `newest`, if there is
  // none.
  void record_range(SequenceNumber oldest, SequenceNumber newest, TimePoint now) {
    if (oldest.value == 0 || oldest > newest) return samples_.clear();
    samples_.erase(samples_.begin(), find_sample(oldest));
    if (!samples_.empty() && samples_.back().newest == newest) return;
    // Wider spacing in a long backlog bounds the memory to about a hundred samples.
    if (samples_.empty() ||
        now - samples_.back().time >= std::max(kMinSpacing, (now - samples_.front().time) / 16))
      samples_.push_back({newest, now});
  }

  // In place of the next record_range, if there will be none.
  void record_last_message(SequenceNumber newest, TimePoint now) {
    if (samples_.empty() || samples_.back().newest < newest) samples_.push_back({newest, now});
  }

  [[nodiscard]] Duration get_age(SequenceNumber oldest, TimePoint now) const {
    const auto sample = find_sample(oldest);
    return oldest.value == 0 || sample == samples_.end() ? Duration::zero()
                                                         : std::max(Duration::zero(), now - sample->time);
  }

  void exclude_pause(Duration duration, TimePoint now) {
    for (Sample& sample : samples_) sample.time = std::min(now, sample.time + duration);
  }

 private:
  static constexpr Duration kMinSpacing = std::chrono::milliseconds(500);

  struct Sample {
    SequenceNumber newest;
    TimePoint time;
  };

  [[nodiscard]] std::vector<Sample>::const_iterator find_sample(SequenceNumber sequence) const {
    return std::ranges::lower_bound(samples_, sequence, {}, &Sample::newest);
  }

  std::vector<Sample> samples_;  // Ascending.
};

}  // namespace seqlink::session
