#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

namespace object_store {

// Runs tasks in order, so that no handler waits for the disk. The queue needs no limit: its requests are
// unconfirmed, so the messenger counts their bytes and limits how many each session has in progress.
class WorkerThread {
 public:
  void start_thread() {
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      std::unique_lock lock(mutex_);
      while (condition_.wait(lock, stop_token, [this] { return !tasks_.empty(); })) {
        std::deque tasks = std::exchange(tasks_, {});
        lock.unlock();
        for (; !tasks.empty(); tasks.pop_front()) tasks.front()();
        lock.lock();
      }
    });
  }

  void post_task(std::function<void()> task) {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
    condition_.notify_one();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<std::function<void()>> tasks_;
  std::jthread thread_;
};

}  // namespace object_store
