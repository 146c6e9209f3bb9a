// Virtual time, the only source of randomness, and the trace. The whole simulator runs on one thread.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <random>
#include <stdexcept>
#include <vector>

#include "support/simulation/event_queue.h"

namespace seqlink::session::simulation {

using namespace std::chrono_literals;

// A broken promise. It ends the run.
struct Violation : std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <typename... Arguments>
void check_that(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) [[unlikely]]
    throw Violation(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// Avoids the standard distributions, whose results differ between standard libraries.
class Random {
 public:
  explicit Random(std::uint64_t seed) : engine_(seed) {}

  std::uint64_t draw_number() { return engine_(); }
  std::size_t draw_below(std::size_t limit) { return engine_() % limit; }
  bool draw_percent(unsigned percent) { return percent > 0 && draw_below(100) < percent; }
  // Each power of two below `limit`, down to `limit / 2^range_bits`, is equally likely.
  std::size_t draw_scaled(std::size_t limit, unsigned range_bits) {
    return draw_below((limit >> draw_below(range_bits + 1)) + 1);
  }
  Duration draw_duration(Duration limit, unsigned range_bits = 0) {
    return Duration(draw_scaled(limit.count(), range_bits));
  }
  template <typename T>
  T draw_from(std::initializer_list<T> values) {
    return values.begin()[draw_below(values.size())];
  }
  template <typename T>
  T draw_from(const std::vector<T>& values) {
    return values[draw_below(values.size())];
  }

 private:
  std::mt19937_64 engine_;
};

class Scheduler : public Random, public test::EventQueue {
 public:
  Scheduler(std::uint64_t seed, bool is_tracing) : Random(seed), is_tracing_(is_tracing) {}

  void schedule_step(Duration delay, std::function<void()> action) {
    schedule_at(get_time() + delay, std::move(action));
  }

  void run_for(Duration duration) {
    constexpr std::uint64_t kMaxStepCount = 50'000'000;
    const TimePoint end = get_time() + duration;
    while (run_next_event(end))
      check_that(get_step_count() < kMaxStepCount, "P3: step_count reached {}", kMaxStepCount);
  }

  [[nodiscard]] bool is_tracing() const { return is_tracing_; }

  template <typename... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_tracing_) return;
    fmt::print("{:10.6f} {}\n", std::chrono::duration<double>(get_time() - kStartTime).count(),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  const bool is_tracing_;
};

}  // namespace seqlink::session::simulation
