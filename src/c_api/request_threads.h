// Runs the MonitorClient calls that have no asynchronous form, each on a thread of its own, because one that
// waits for a lock must delay no other. Safe from any thread.
#pragma once

#include <functional>
#include <list>
#include <thread>

#include "common/mutex.h"

namespace seqlink::c_api {

class RequestThreads {
 public:
  using Handle = std::list<std::thread>::iterator;

  // Runs `function` on a new thread, which counts until its handle is passed to join_thread.
  // Errors: would_block (SEQLINK_MAX_THREAD_REQUESTS is reached), resource_exhausted.
  [[nodiscard]] Result<void> start_thread(std::function<void(Handle)> function);
  void join_thread(Handle handle);
  // Waits for every thread. Their handles stay valid. Precondition: no other call overlaps or starts a
  // thread.
  void wait_for_threads();

 private:
  Mutex mutex_;
  std::list<std::thread> threads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace seqlink::c_api
