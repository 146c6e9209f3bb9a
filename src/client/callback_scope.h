// The thread-local state in which a MonitorClient runs application code.
#pragma once

#include <utility>

#include "messenger/event_dispatch.h"

namespace seqlink::client {

// While one exists, the thread's blocking MonitorClient calls fail with called_in_handler. The message that
// the thread is handling is hidden: a call of the application must not count as work for a monitor's
// response, or its backpressure would pause the session with that monitor.
class CallbackScope {
 public:
  CallbackScope() = default;
  CallbackScope(const CallbackScope&) = delete;
  CallbackScope& operator=(const CallbackScope&) = delete;
  ~CallbackScope() {
    detail::exchange_running_delivery(outer_delivery_);
    is_entered = was_entered_;
  }

  [[nodiscard]] static bool is_active() { return is_entered; }

 private:
  static inline constinit thread_local bool is_entered = false;

  const bool was_entered_ = std::exchange(is_entered, true);
  detail::PendingDelivery* const outer_delivery_ = detail::exchange_running_delivery(nullptr);
};

}  // namespace seqlink::client
