// Passes the results of the monitors' requests to the loop of shard 0. Safe from any thread.
//
// A messenger discards its tasks at shutdown, but each callback must run. So they wait here, and the last
// ones run when the context closes.
#pragma once

#include <functional>
#include <vector>

#include "common/mutex.h"
#include "seqlink/messenger.h"

namespace seqlink::c_api {

class CompletionQueue {
 public:
  explicit CompletionQueue(Messenger& messenger) : messenger_(&messenger) {}

  // After close_queue, it discards `completion`.
  void add_completion(std::function<void()> completion);
  // Runs the remaining completions, and those that they add. Precondition: the messenger has shut down.
  void close_queue();

 private:
  void wake_loop() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void run_completions();

  Mutex mutex_;
  Messenger* messenger_ ABSL_GUARDED_BY(mutex_);  // Null once the queue is closed.
  std::vector<std::function<void()>> completions_ ABSL_GUARDED_BY(mutex_);
  std::vector<std::function<void()>> running_completions_;  // Owned by the loop.
};

}  // namespace seqlink::c_api
