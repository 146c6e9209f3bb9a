#include "common/release_queue.h"

#include "common/mutex.h"
#include "common/process_singleton.h"
#include "common/recycling_allocator.h"
#include "common/thread.h"

namespace seqlink {
namespace {

constexpr Duration kThreadIdleTimeout = std::chrono::seconds(1);

constinit thread_local bool is_draining_queue = false;

void run_and_clear_callbacks(std::vector<ReleaseCallback>& callbacks) {
  for (ReleaseCallback& callback : callbacks) std::exchange(callback, nullptr)();
  callbacks.clear();
}

class ReleaseQueue {
 public:
  void add_callback(ReleaseCallback callback) {
    const MutexLock lock(mutex_);
    callbacks_.push_back(std::move(callback));
    ++added_count_;
    if (callbacks_.size() == 1) condition_.notify_all();
    start_thread_if_needed();
  }

  void resume_callbacks() {
    const MutexLock lock(mutex_);
    start_thread_or_drain_queue();
  }

  void flush_callbacks() {
    const MutexLock lock(mutex_);
    const std::uint64_t target_count = added_count_;
    start_thread_or_drain_queue();
    while (finished_count_ < target_count) mutex_.wait_until(condition_, Clock::now() + kThreadIdleTimeout);
  }

  const ForkDetector fork_detector;

 private:
  // The thread is detached, because a payload can outlive every messenger.
  void start_thread_if_needed() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (has_consumer_ || callbacks_.empty()) return;
    auto thread = create_library_thread("seqlink-release", [this] {
      const MutexLock lock(mutex_);
      drain_queue(kThreadIdleTimeout);
    });
    has_consumer_ = thread.has_value();
    if (thread) thread->detach();
  }

  // The callbacks may free the memory that a new thread needs.
  void start_thread_or_drain_queue() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    start_thread_if_needed();
    if (!std::exchange(has_consumer_, true)) drain_queue(Duration::zero());
  }

  void drain_queue(Duration idle_timeout) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    is_draining_queue = true;
    while (!callbacks_.empty()) {
      std::vector<ReleaseCallback> batch = std::exchange(callbacks_, {});
      const std::uint64_t batch_end = added_count_;
      mutex_.unlock();
      run_and_clear_callbacks(batch);
      mutex_.lock();
      finished_count_ = batch_end;
      condition_.notify_all();
      if (callbacks_.empty()) mutex_.wait_until(condition_, Clock::now() + idle_timeout);
    }
    is_draining_queue = has_consumer_ = false;
  }

  std::condition_variable_any condition_;
  Mutex mutex_;
  std::vector<ReleaseCallback> callbacks_ ABSL_GUARDED_BY(mutex_);
  std::uint64_t added_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::uint64_t finished_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool has_consumer_ ABSL_GUARDED_BY(mutex_) = false;
};

constinit ProcessSingleton<ReleaseQueue> release_queue;

}  // namespace

std::shared_ptr<const std::byte> make_releasing_pointer(const std::byte* data, ReleaseCallback on_release) {
  if (!on_release) return {std::shared_ptr<void>(), data};
  auto queue_callback = [callback = std::move(on_release)](const std::byte*) mutable {
    ReleaseBatch::queue_callback(std::exchange(callback, nullptr));
  };
  return {data, std::move(queue_callback), RecyclingAllocator<std::byte>()};
}

void ReleaseBatch::queue_callback(ReleaseCallback callback) {
  if (current_batch == nullptr)
    return release_queue.get_or_create_instance().add_callback(std::move(callback));
  current_batch->callbacks_.push_back(std::move(callback));
}

void ReleaseBatch::run_callbacks() { run_and_clear_callbacks(callbacks_); }

void flush_release_queue() {
  if (ReleaseQueue* queue = release_queue.find_instance(); queue != nullptr && !is_draining_queue)
    queue->flush_callbacks();
}

void resume_release_queue() {
  if (ReleaseQueue* queue = release_queue.find_instance()) queue->resume_callbacks();
}

}  // namespace seqlink
