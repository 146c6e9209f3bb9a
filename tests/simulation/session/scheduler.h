// Virtual time, the only source of randomness, and the trace. The whole simulator runs on one thread.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <random>
#include <stdexcept>
#include <vector>

#include "seqlink/types.h"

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

class Scheduler : public Random {
 public:
  Scheduler(std::uint64_t seed, bool is_tracing) : Random(seed), is_tracing_(is_tracing) {}

  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] std::uint64_t get_step_count() const { return step_count_; }

  void schedule_step(Duration delay, std::function<void()> action) {
    steps_.push_back({now_ + delay, ++scheduled_count_, std::move(action)});
    std::ranges::push_heap(steps_, is_later);
  }

  void run_for(Duration duration) {
    constexpr std::uint64_t kMaxStepCount = 50'000'000;
    const TimePoint end = now_ + duration;
    while (!steps_.empty() && steps_.front().time <= end) {
      std::ranges::pop_heap(steps_, is_later);
      const Step step = std::move(steps_.back());
      steps_.pop_back();
      now_ = step.time;
      check_that(++step_count_ < kMaxStepCount, "P3: step_count reached {}", kMaxStepCount);
      step.action();
    }
    now_ = end;
  }

  [[nodiscard]] bool is_tracing() const { return is_tracing_; }

  template <typename... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_tracing_) return;
    fmt::print("{:10.6f} {}\n", std::chrono::duration<double>(now_ - kStartTime).count(),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  struct Step {
    TimePoint time;
    std::uint64_t order;
    std::function<void()> action;
  };

  static constexpr TimePoint kStartTime{1h};
  static constexpr auto is_later = [](const Step& left, const Step& right) {
    return std::tie(left.time, left.order) > std::tie(right.time, right.order);
  };

  const bool is_tracing_;
  TimePoint now_ = kStartTime;
  std::vector<Step> steps_;
  std::uint64_t scheduled_count_ = 0;
  std::uint64_t step_count_ = 0;
};

}  // namespace seqlink::session::simulation
