#include "c_api/completion_queue.h"

#include <algorithm>

#include "c_api/boundary.h"
#include "messenger/shard.h"

namespace seqlink::c_api {
namespace {

constinit thread_local const CompletionQueue* batching_queue = nullptr;

}  // namespace

void CompletionQueue::add_completion(std::function<void()> completion) {
  const MutexLock lock(mutex_);
  queue_completion(std::move(completion), is_application_thread ? nullptr : detail::Shard::get_current());
}

std::uint64_t CompletionQueue::add_pending(std::function<void(bool)> completion) {
  const MutexLock lock(mutex_);
  pending_completions_.emplace(++last_pending_id_, std::move(completion));
  return last_pending_id_;
}

void CompletionQueue::finish_pending(std::uint64_t id, bool result) {
  const MutexLock lock(mutex_);
  if (const auto node = pending_completions_.extract(id))
    queue_completion(std::bind_front(std::move(node.mapped()), result), nullptr);
}

void CompletionQueue::queue_completion(std::function<void()> completion, detail::Shard* store_shard) {
  if (messenger_ == nullptr) return;
  completions_.push_back(std::move(completion));
  if (completions_.size() > 1) return;
  if (store_shard == nullptr) return wake_loop();
  // The store's thread first finishes its round, so that one wake-up serves all of its responses.
  store_shard->schedule_task({}, [this] {
    const MutexLock task_lock(mutex_);
    wake_loop();
  });
}

void CompletionQueue::wake_loop() {
  if (messenger_ != nullptr) messenger_->post_task([this] { run_completions(); });
}

void CompletionQueue::submit_request(MonitorClient& store, std::function<void()> start_request) {
  if (batching_queue != this) return start_request();
  batch_store_ = &store;
  batched_submissions_.push_back(std::move(start_request));
}

void CompletionQueue::run_submissions() {
  std::vector<std::function<void()>> submissions;
  {
    const MutexLock lock(mutex_);
    submissions.swap(submissions_);
  }
  for (const std::function<void()>& start_request : submissions) start_request();
}

void CompletionQueue::run_outstanding_completions() {
  run_completions();
  {
    const MutexLock lock(mutex_);
    for (auto& [id, completion] : std::exchange(pending_completions_, {}))
      completions_.emplace_back(std::bind_front(std::move(completion), false));
  }
  run_completions();
}

void CompletionQueue::close_queue() {
  while (true) {
    run_outstanding_completions();
    const MutexLock lock(mutex_);
    if (!completions_.empty() || !pending_completions_.empty()) continue;
    messenger_ = nullptr;
    return;
  }
}

void CompletionQueue::run_completions() {
  {
    const MutexLock lock(mutex_);
    running_completions_.swap(completions_);
  }
  batching_queue = this;
  for (std::function<void()>& completion : running_completions_) std::exchange(completion, nullptr)();
  running_completions_.clear();
  batching_queue = nullptr;
  if (batched_submissions_.empty()) return;
  {
    const MutexLock lock(mutex_);
    std::ranges::move(batched_submissions_, std::back_inserter(submissions_));
  }
  batched_submissions_.clear();
  batch_store_->post_task([this] { run_submissions(); });
}

}  // namespace seqlink::c_api
