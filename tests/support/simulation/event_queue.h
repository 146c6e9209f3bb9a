// Virtual time and the events that advance it. Events of equal time run in the order in which they were
// scheduled.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <tuple>
#include <vector>

#include "seqlink/types.h"

namespace seqlink::test {

class EventQueue {
 public:
  static constexpr TimePoint kStartTime{std::chrono::hours(1)};

  [[nodiscard]] TimePoint get_time() const { return now_; }

  void schedule_at(TimePoint time, std::function<void()> action) {
    events_.push_back({std::max(time, now_), ++scheduled_count_, std::move(action)});
    std::ranges::push_heap(events_, is_later);
  }

  // If no event is due by `deadline`, advances the time to it and returns false.
  bool run_next_event(TimePoint deadline) {
    if (events_.empty() || events_.front().time > deadline) {
      now_ = deadline;
      return false;
    }
    std::ranges::pop_heap(events_, is_later);
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = event.time;
    ++step_count_;
    event.action();
    return true;
  }

  [[nodiscard]] std::uint64_t get_step_count() const { return step_count_; }

 private:
  struct Event {
    TimePoint time;
    std::uint64_t number;
    std::function<void()> action;
  };
  static constexpr auto is_later = [](const Event& left, const Event& right) {
    return std::tie(left.time, left.number) > std::tie(right.time, right.number);
  };

  TimePoint now_ = kStartTime;
  std::vector<Event> events_;
  std::uint64_t scheduled_count_ = 0;
  std::uint64_t step_count_ = 0;
};

}  // namespace seqlink::test
