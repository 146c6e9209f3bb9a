#include "common/release_queue.h"

#include <map>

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

}  // namespace

class ReleaseQueue : public std::enable_shared_from_this<ReleaseQueue> {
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
    if (is_draining_queue) return;
    const MutexLock lock(mutex_);
    const std::uint64_t target_count = added_count_;
    start_thread_or_drain_queue();
    while (finished_count_ < target_count) mutex_.wait_until(condition_, Clock::now() + kThreadIdleTimeout);
  }

 private:
  // The thread is detached, because a payload can outlive every messenger.
  void start_thread_if_needed() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (has_consumer_ || callbacks_.empty()) return;
    auto thread = create_library_thread("seqlink-release", [this, self = shared_from_this()] {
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

namespace {

constexpr std::uint64_t kNoOwner = 0;
constexpr std::uint64_t kSeveralOwners = ~std::uint64_t{0};

constinit std::atomic<std::uint64_t> last_owner_id = kNoOwner;

struct ReleaseQueues {
  const ForkDetector fork_detector;
  const std::shared_ptr<ReleaseQueue> process_queue = std::make_shared<ReleaseQueue>();
  Mutex mutex;  // Before that of a queue.
  std::map<std::uint64_t, ReleaseQueue*> queues_by_owner ABSL_GUARDED_BY(mutex);
};

constinit ProcessSingleton<ReleaseQueues> release_queues;

struct ReleasingDeleter {
  void operator()(const std::byte* /*data*/) {
    ReleaseBatch::queue_callback(std::exchange(callback, nullptr), owner_id);
  }

  ReleaseCallback callback;
  std::uint64_t owner_id = kNoOwner;  // Atomic while the payload exists.
};

}  // namespace

std::shared_ptr<const std::byte> make_releasing_pointer(const std::byte* data, ReleaseCallback on_release) {
  if (!on_release) return {std::shared_ptr<void>(), data};
  if (!ReleaseOwner::has_releasing_payloads) ReleaseOwner::has_releasing_payloads = true;
  return {data, ReleasingDeleter{std::move(on_release)}, RecyclingAllocator<std::byte>()};
}

void ReleaseBatch::queue_callback(ReleaseCallback callback, std::uint64_t owner_id) {
  if (current_batch != nullptr) return current_batch->callbacks_.push_back(std::move(callback));
  ReleaseQueues& queues = release_queues.get_or_create_instance();
  const MutexLock lock(queues.mutex);
  const auto owner = queues.queues_by_owner.find(owner_id);
  (owner != queues.queues_by_owner.end() ? *owner->second : *queues.process_queue)
      .add_callback(std::move(callback));
}

void ReleaseBatch::run_callbacks() { run_and_clear_callbacks(callbacks_); }

void flush_release_queue() {
  if (ReleaseQueues* queues = release_queues.find_instance()) queues->process_queue->flush_callbacks();
}

void resume_release_queue() {
  if (ReleaseQueues* queues = release_queues.find_instance()) queues->process_queue->resume_callbacks();
}

ReleaseOwner::ReleaseOwner() : id_(++last_owner_id), queue_(std::make_shared<ReleaseQueue>()) {
  ReleaseQueues& queues = release_queues.get_or_create_instance();
  const MutexLock lock(queues.mutex);
  queues.queues_by_owner.emplace(id_, queue_.get());
}

void ReleaseOwner::mark_payload(const Payload& payload) const {
  if (payload.is_gathered())
    return payload.visit_segments([this](const Payload& segment) { mark_payload(segment); });
  auto* deleter = std::get_deleter<ReleasingDeleter>(payload.data_);
  if (deleter == nullptr) return;
  const std::atomic_ref owner_id(deleter->owner_id);
  std::uint64_t previous_id = kNoOwner;
  if (!owner_id.compare_exchange_strong(previous_id, id_) && previous_id != id_) owner_id = kSeveralOwners;
}

void ReleaseOwner::close_queue() const {
  ReleaseQueues* queues = release_queues.find_instance();
  if (queues == nullptr) return;
  const MutexLock lock(queues->mutex);
  queues->queues_by_owner.erase(id_);
}

void ReleaseOwner::flush_queues() const {
  queue_->flush_callbacks();
  flush_release_queue();
}

void ReleaseOwner::resume_queues() const {
  queue_->resume_callbacks();
  resume_release_queue();
}

}  // namespace seqlink
