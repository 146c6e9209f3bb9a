// The orchestrator's only thread of control: timed events, child exits and termination signals.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>

#include "seqlink/types.h"

namespace seqlink::bench {

class EventLoop {
 public:
  // A failed event ends the run.
  using Event = std::function<Result<void>()>;

  // Call before any other thread starts.
  static void block_handled_signals();

  void set_child_exit_handler(Event handler) { child_exit_handler_ = std::move(handler); }

  // Events with equal times run in call order.
  void schedule_event(TimePoint time, Event event) { events_.emplace(time, std::move(event)); }

  // Runs the blocking `function` on another thread, and then `continuation` as an event.
  template <typename T>
  void run_in_background(std::function<T()> function, const std::function<Result<void>(T)>& continuation) {
    poll_future(std::async(std::launch::async, std::move(function)).share(), continuation);
  }

  // These run events meanwhile. They fail with shutting_down after SIGINT, SIGTERM or SIGHUP.
  [[nodiscard]] Result<void> run_until(TimePoint time);
  // Returns whether `condition` became true before `deadline`.
  [[nodiscard]] Result<bool> run_until(const std::function<bool()>& condition, TimePoint deadline);

 private:
  template <typename T>
  void poll_future(const std::shared_future<T>& future, const std::function<Result<void>(T)>& continuation) {
    // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): events_ owns the closure.
    schedule_event(Clock::now() + std::chrono::milliseconds(1), [=, this]() -> Result<void> {
      if (future.wait_for(Duration::zero()) == std::future_status::ready) return continuation(future.get());
      poll_future(future, continuation);
      return {};
    });
  }

  std::multimap<TimePoint, Event> events_;
  Event child_exit_handler_;
};

}  // namespace seqlink::bench
