// One background thread that runs tasks in submission order. Safe from any thread.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace seqlink::monitor {

// The destructor waits for the running task and discards the others.
class LaneThread {
 public:
  // `name` has at most 15 characters.
  explicit LaneThread(const char* name);

  void submit_task(std::function<void()> task);

 private:
  void run_tasks(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any has_task_;
  std::deque<std::function<void()>> tasks_;  // Guarded by mutex_.
  std::jthread thread_;
};

}  // namespace seqlink::monitor
