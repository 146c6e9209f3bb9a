// Finds the late calls among one sender's calls of one channel and size class. Sans-I/O, and not thread-safe.
// journal/call-groups.md has the measurements.
//
// A call is late only by comparison. Its age must exceed the delay, which is twice the recent 90th percentile
// and at least the 98th, and it needs a witness: a call that is no older, and was answered in half that age.
// Without a witness the delay may be the sender's own, and hedging would double the load of a slow host. But
// a sender that is idle, or calls only the failed peer, gets no witness. So one call is late without one, and
// its spare can be the witness of the others. The wait for the next such call doubles until a reply is on
// time.
//
// Both conditions hold for an older call whenever they hold for a newer one. So the calls are one queue, and
// only its first needs a timer.
#pragma once

#include <optional>

#include "common/ring_queue.h"
#include "flow/peer_condition.h"
#include "session/latency_quantiles.h"

namespace seqlink::session {

// A shorter wait is usually the peer's scheduler.
inline constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(1);

template <typename Call>
class LateCallDetector {
 public:
  struct Ticket {
    std::uint64_t position = 0;
    TimePoint start_time;
    Duration base_delay{};  // At the start.
  };

  [[nodiscard]] Ticket add_call(Call call, TimePoint now) {
    // Another thread may have read its clock earlier.
    newest_start_time_ = std::max(newest_start_time_, now);
    entries_.push_back({call, newest_start_time_});
    return {first_position_ + entries_.size() - 1, now, get_base_delay()};
  }

  // Has no effect on a call that has been removed or taken.
  void remove_call(const Ticket& ticket) {
    if (ticket.position < first_position_) return;
    entries_[ticket.position - first_position_].call.reset();
    while (!entries_.empty() && !entries_[0].call) {
      std::ignore = entries_.pop_front();
      ++first_position_;
      next_check_time_ = {};
    }
  }

  // Returns whether the reply is on time. `is_forwarded`: the peer may have made calls of its own for it.
  bool record_reply(const Ticket& ticket, TimePoint now, bool is_forwarded) {
    is_forwarded_ = is_forwarded;
    const Duration latency = now - ticket.start_time;
    if (ticket.start_time > witness_start_time_) {
      witness_start_time_ = ticket.start_time;
      witness_latency_ = latency;
    }
    next_check_time_ = std::min(next_check_time_, now + get_delay() / 2);
    const bool is_on_time = latency <= get_delay();
    if (is_on_time) backoff_factor_ = 1;
    return is_on_time;
  }

  // `overlaps_late_call`: the call is late, and so is another one to its peer that has not ended.
  //
  // A reply soon after the delay shows that a hedge gains little, as under overload. Such replies count in
  // full, so that the 98th percentile keeps them from being late. A later one shows a fault. It counts as the
  // base delay, so that the length of an outage has no effect, and those that overlap count once.
  void add_sample(const Ticket& ticket, TimePoint now, bool overlaps_late_call) {
    const Duration latency = now - ticket.start_time;
    if (latency <= kFaultFactor * ticket.base_delay) {
      quantiles_.add_sample(latency, now);
    } else if (!overlaps_late_call) {
      quantiles_.add_sample(ticket.base_delay, now);
    }
  }

  // Removes and returns the oldest call, if that is late.
  [[nodiscard]] std::optional<Call> take_late_call(TimePoint now) {
    if (now < get_next_deadline()) return std::nullopt;
    const auto [call, start_time] = entries_[0];
    if (witness_start_time_ >= start_time) {
      next_check_time_ = start_time + 2 * witness_latency_;
      if (now < next_check_time_) return std::nullopt;
    } else {
      const Duration wait = backoff_factor_ * get_delay();
      next_check_time_ = std::max(start_time, unwitnessed_time_) + wait;
      if (now < next_check_time_) return std::nullopt;
      unwitnessed_time_ = now;
      if (wait < flow::kStuckTimeout) backoff_factor_ *= 2;
    }
    remove_call({.position = first_position_});
    return call;
  }

  [[nodiscard]] TimePoint get_next_deadline() const {
    if (entries_.empty()) return TimePoint::max();
    return std::max(entries_[0].start_time + get_delay(), next_check_time_);
  }

  // A peer that forwards needs time for its own hedge: its delay, and then the spare's latency.
  [[nodiscard]] Duration get_delay() const {
    const Duration base_delay = get_base_delay();
    return std::clamp(quantiles_.get_p98(), (is_forwarded_ ? 3 : 1) * base_delay, kFaultFactor * base_delay);
  }
  [[nodiscard]] std::size_t get_entry_count() const { return entries_.size(); }

 private:
  // Before the first sample. A delay that is too short costs few hedges, because it doubles with each round
  // trip.
  static constexpr Duration kInitialDelay = 10 * kMinHedgeDelay;
  static constexpr int kFaultFactor = 4;

  struct Entry {
    std::optional<Call> call;  // Empty once it has been removed. The first entry has one.
    TimePoint start_time;
  };

  [[nodiscard]] Duration get_base_delay() const {
    return quantiles_.has_sample() ? std::max(kMinHedgeDelay, 2 * quantiles_.get_p90()) : kInitialDelay;
  }

  RingQueue<Entry> entries_;
  std::uint64_t first_position_ = 0;
  TimePoint newest_start_time_{};
  TimePoint next_check_time_{};   // While the first call waits for a witness.
  TimePoint unwitnessed_time_{};  // When a call was last late without one.
  // Of the answered call that has started last.
  TimePoint witness_start_time_{};
  Duration witness_latency_{};
  int backoff_factor_ = 1;
  bool is_forwarded_ = false;
  LatencyQuantiles quantiles_;
};

}  // namespace seqlink::session
