#include "transport/handshake_workers.h"

#include "common/thread.h"
#include "transport/openssl.h"

namespace seqlink::transport {

bool HandshakeWorkers::submit_job(std::function<void()> job, std::size_t waiting_count) {
  // The caller refills the queue between two jobs of its own, so this keeps every thread busy.
  constexpr std::size_t kQueuedJobsPerThread = 2;
  std::unique_lock lock(mutex_);
  workers_.remove_if([](const Worker& worker) { return worker.has_ended; });
  if (workers_.size() < std::min(max_thread_count_, waiting_count / kWaitingJobsPerThread)) {
    Worker& worker = workers_.emplace_back();
    if (auto thread = create_library_thread(thread_name_, [this, &worker] { run_worker(worker); })) {
      worker.thread = std::move(*thread);
    } else {
      workers_.pop_back();
    }
  }
  if (jobs_.size() >= kQueuedJobsPerThread * workers_.size()) return false;
  jobs_.push_back(std::move(job));
  lock.unlock();
  condition_.notify_one();
  return true;
}

void HandshakeWorkers::run_worker(Worker& worker) {
  constexpr std::chrono::seconds kIdleTimeout(1);
  std::unique_lock lock(mutex_);
  while (condition_.wait_for(lock, kIdleTimeout, [&] { return is_stopping_ || !jobs_.empty(); }) &&
         !is_stopping_) {
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
  }
  // An idle thread may have no later job that could join it and free its stack.
  const bool is_idle = !is_stopping_;
  if (is_idle) {
    worker.thread.detach();
    worker.has_ended = true;
    ++detached_count_;
  }
  lock.unlock();
  release_openssl_thread_state();
  if (!is_idle) return;
  lock.lock();
  --detached_count_;
  condition_.notify_all();  // With the lock, because stop_threads may precede the destructor.
}

void HandshakeWorkers::stop_threads() {
  {
    std::unique_lock lock(mutex_);
    is_stopping_ = true;
    condition_.notify_all();
    condition_.wait(lock, [this] { return detached_count_ == 0; });
  }
  for (Worker& worker : workers_) {
    if (!worker.has_ended) worker.thread.join();
  }
  workers_.clear();
  jobs_.clear();
}

}  // namespace seqlink::transport
