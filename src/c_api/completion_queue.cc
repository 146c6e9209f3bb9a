#include "c_api/completion_queue.h"

#include "c_api/boundary.h"
#include "messenger/shard.h"
#include "seqlink/send_batch.h"

namespace seqlink::c_api {

void CompletionQueue::add_completion(std::function<void()> completion) {
  const MutexLock lock(mutex_);
  if (messenger_ == nullptr) return;
  completions_.push_back(std::move(completion));
  if (completions_.size() > 1) return;
  detail::Shard* store_shard = is_dispatching ? nullptr : detail::Shard::get_current();
  if (store_shard == nullptr) return wake_loop();
  // The store's thread first finishes its round, so that one wake-up and one write serve all of its
  // responses.
  store_shard->schedule_task({}, [this] {
    const MutexLock task_lock(mutex_);
    wake_loop();
  });
}

void CompletionQueue::wake_loop() {
  if (messenger_ != nullptr) messenger_->post_task([this] { run_completions(); });
}

void CompletionQueue::close_queue() {
  while (true) {
    run_completions();
    const MutexLock lock(mutex_);
    if (!completions_.empty()) continue;
    messenger_ = nullptr;
    return;
  }
}

void CompletionQueue::run_completions() {
  {
    const MutexLock lock(mutex_);
    running_completions_.swap(completions_);
  }
  const SendBatch batch;  // The monitors have another messenger, so a handler's batching omits them.
  for (std::function<void()>& completion : running_completions_) std::exchange(completion, nullptr)();
  running_completions_.clear();
}

}  // namespace seqlink::c_api
