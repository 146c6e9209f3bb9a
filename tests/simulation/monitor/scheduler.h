// Virtual time, the event queue and the only source of randomness of one simulation run.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <initializer_list>
#include <random>
#include <string>
#include <vector>

#include "support/simulation/event_queue.h"

namespace seqlink::monitor_simulation {

class Scheduler : public test::EventQueue {
 public:
  explicit Scheduler(std::uint64_t seed) : generator_(seed) {}

  void schedule_after(Duration delay, std::function<void()> action) {
    schedule_at(get_time() + delay, std::move(action));
  }

  // Returns false if `timeout` passes or a violation occurs before `condition` holds.
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    const TimePoint deadline = get_time() + timeout;
    while (violation_.empty()) {
      if (condition()) return true;
      if (!run_next_event(deadline)) break;
    }
    return false;
  }
  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  // The first violation ends the run. Its text starts with the property's name and a colon.
  void report_violation(std::string text) {
    if (violation_.empty()) violation_ = std::move(text);
  }
  [[nodiscard]] const std::string& get_violation() const { return violation_; }

  // The standard distributions are not used, because their results differ between libraries.
  std::uint64_t draw_random() { return generator_(); }
  std::uint32_t draw_below(std::size_t bound) { return static_cast<std::uint32_t>(generator_() % bound); }
  bool draw_chance(int per_mille) { return per_mille > 0 && static_cast<int>(draw_below(1000)) < per_mille; }
  Duration draw_duration(Duration limit) {
    return Duration(generator_() % (static_cast<std::uint64_t>(limit.count()) + 1));
  }
  template <typename T>
  T draw_choice(std::initializer_list<T> values) {
    return values.begin()[draw_below(values.size())];
  }

  // Receives one line for each event of interest, if set.
  std::function<void(const std::string&)> trace;

 private:
  std::mt19937_64 generator_;
  std::string violation_;
};

}  // namespace seqlink::monitor_simulation
