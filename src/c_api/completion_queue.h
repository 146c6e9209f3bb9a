// Passes the results of the monitors' requests to the loop of shard 0. Safe from any thread.
//
// A messenger discards its tasks at shutdown, but each callback must run. So they wait here, and the last
// ones run when the context closes.
//
// The requests that the callbacks start return to the store's thread as one batch. If the loop
// built and sent them, two cores would share all their state, which doubles their CPU time. See
// journal/c-api.md.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "common/mutex.h"
#include "seqlink/messenger.h"
#include "seqlink/monitor_client.h"

namespace seqlink::c_api {

class CompletionQueue {
 public:
  explicit CompletionQueue(Messenger& messenger) : messenger_(&messenger) {}

  // After close_queue, it discards `completion`.
  void add_completion(std::function<void()> completion);
  // For a result that may never come. `completion` is added with the result of the first finish_pending, or
  // with false when the context closes. Returns the ID for that call.
  [[nodiscard]] std::uint64_t add_pending(std::function<void(bool)> completion);
  void finish_pending(std::uint64_t id, bool result);
  // Runs `start_request` at once, or soon on the thread of `store`, which must be the same in every call.
  void submit_request(MonitorClient& store, std::function<void()> start_request);
  // Runs those that still wait. Call it before the store shuts down.
  void run_submissions();
  // Runs the queued completions, and the pending ones with false. Precondition: no loop is attached.
  void run_outstanding_completions();
  // Runs the remaining completions, and those that they add. Precondition: the messenger has shut down.
  void close_queue();

 private:
  // `store_shard` is null unless it is that of the calling thread.
  void queue_completion(std::function<void()> completion, detail::Shard* store_shard)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void wake_loop() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void run_completions();

  Mutex mutex_;
  Messenger* messenger_ ABSL_GUARDED_BY(mutex_);  // Null once the queue is closed.
  std::vector<std::function<void()>> completions_ ABSL_GUARDED_BY(mutex_);
  std::map<std::uint64_t, std::function<void(bool)>> pending_completions_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t last_pending_id_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<std::function<void()>> submissions_ ABSL_GUARDED_BY(mutex_);

  // Owned by the loop.
  std::vector<std::function<void()>> running_completions_;
  std::vector<std::function<void()>> batched_submissions_;
  MonitorClient* batch_store_ = nullptr;
};

}  // namespace seqlink::c_api
