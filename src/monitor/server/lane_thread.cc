#include "monitor/server/lane_thread.h"

#include <pthread.h>

namespace seqlink::monitor {

LaneThread::LaneThread(const char* name)
    : thread_([this](const std::stop_token& stop_token) { run_tasks(stop_token); }) {
  ::pthread_setname_np(thread_.native_handle(), name);
}

void LaneThread::submit_task(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  lock.unlock();
  has_task_.notify_one();
}

void LaneThread::run_tasks(const std::stop_token& stop_token) {
  while (true) {
    std::unique_lock lock(mutex_);
    has_task_.wait(lock, stop_token, [this] { return !tasks_.empty(); });
    if (stop_token.stop_requested()) return;
    const std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace seqlink::monitor
