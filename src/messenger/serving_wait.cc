#include "messenger/serving_wait.h"

#include <poll.h>

#include <algorithm>

#include "messenger/runtime.h"
#include "seqlink/send_batch.h"

namespace seqlink::detail {

ServingWait::ServingWait(Runtime& runtime) {
  if (!runtime.get_config().application_loops || is_in_handler()) return;
  for (std::size_t index = 0; index < runtime.get_config().dispatch_threads; ++index)
    unfinished_drivers_.push_back(&runtime.get_application_driver(index));
}

ServingWait::~ServingWait() {
  for (ApplicationDriver* driver : attached_drivers_) driver->detach_thread();
}

bool ServingWait::is_in_handler() { return Shard::get_current() != nullptr; }

bool ServingWait::wait_until(const std::function<bool()>& condition, TimePoint deadline) {
  while (true) {
    const TimePoint start_time = Clock::now();
    if (condition()) return true;
    const TimePoint now = Clock::now();
    if (now >= deadline) return false;
    write_current_batch();
    // A condition can read thousands of sessions, and must leave half of the time to their handlers.
    const TimePoint next_time =
        std::min(deadline, now + std::max<Duration>(now - start_time, std::chrono::milliseconds(1)));
    while (Clock::now() < next_time) run_loops(next_time - Clock::now());
  }
}

void ServingWait::run_loops(Duration timeout) {
  std::vector<pollfd> descriptors;
  std::erase_if(unfinished_drivers_, [&](ApplicationDriver* driver) {
    // Another thread can detach from its loop at any time.
    if (driver->try_attach_thread()) attached_drivers_.push_back(driver);
    if (!driver->is_attached_to_calling_thread()) return false;
    if (!driver->run_round()) return true;
    descriptors.push_back({.fd = driver->get_descriptor(), .events = POLLIN});
    return false;
  });
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  ::poll(descriptors.data(), descriptors.size(), std::max(0, static_cast<int>(timeout_ms)));
}

}  // namespace seqlink::detail
