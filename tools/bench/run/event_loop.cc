#include "bench/run/event_loop.h"

#include <fmt/format.h>

#include <csignal>

#include "bench/daemon/signals.h"
#include "common/result.h"

namespace seqlink::bench {
namespace {

constexpr std::initializer_list<int> kHandledSignals = {SIGINT, SIGTERM, SIGHUP, SIGCHLD};
constexpr Duration kConditionCheckPeriod = std::chrono::milliseconds(10);

}  // namespace

void EventLoop::block_handled_signals() { block_signals(kHandledSignals); }

Result<void> EventLoop::run_until(TimePoint time) {
  while (true) {
    const bool has_event = !events_.empty() && events_.begin()->first <= time;
    const std::optional<int> signal_number =
        wait_for_signal(kHandledSignals, has_event ? events_.begin()->first : time);
    if (signal_number == SIGCHLD) {
      if (child_exit_handler_) SEQLINK_RETURN_IF_ERROR(child_exit_handler_());
    } else if (signal_number) {
      return make_error(ErrorCode::shutting_down, fmt::format("interrupted by signal {}", *signal_number));
    } else if (has_event) {
      const Event event = std::move(events_.extract(events_.begin()).mapped());
      SEQLINK_RETURN_IF_ERROR(event());
    } else {
      return {};
    }
  }
}

Result<bool> EventLoop::run_until(const std::function<bool()>& condition, TimePoint deadline) {
  while (!condition()) {
    const TimePoint now = Clock::now();
    if (now >= deadline) return false;
    SEQLINK_RETURN_IF_ERROR(run_until(std::min(deadline, now + kConditionCheckPeriod)));
  }
  return true;
}

}  // namespace seqlink::bench
