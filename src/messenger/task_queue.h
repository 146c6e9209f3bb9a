// The scheduled tasks of one event loop, ordered by time and then by insertion. Not thread-safe.
//
// No function destroys a task, because its destructor is application code and the owner holds a lock.
#pragma once

#include <cstdint>
#include <functional>
#include <map>

#include "seqlink/types.h"

namespace seqlink::detail {

using Task = std::function<void()>;

struct TaskKey {
  TimePoint time;
  std::uint64_t id = 0;  // No task has the id 0.

  friend auto operator<=>(const TaskKey&, const TaskKey&) = default;
};

// A deferrable task wakes no thread, and runs in the first round after its time.
enum class TaskTiming : std::uint8_t { exact, deferrable };

class TaskQueue {
 public:
  TaskKey add_task(TimePoint time, Task task, TaskTiming timing) {
    return tasks_.emplace(TaskKey{time, ++last_id_}, Entry{std::move(task), timing}).first->first;
  }

  // Removes the task and returns it. Returns an empty function if the queue has no task with `key`.
  [[nodiscard]] Task take_task(TaskKey key) {
    auto node = tasks_.extract(key);
    return node ? std::move(node.mapped().task) : nullptr;
  }

  // Calls function(TaskKey) for each task whose time is at most `now`, in order.
  template <typename Function>
  void visit_due_tasks(TimePoint now, Function function) const {
    for (auto task = tasks_.begin(); task != tasks_.end() && task->first.time <= now; ++task)
      function(task->first);
  }

  // Of the exact tasks. A process has only a few others.
  [[nodiscard]] TimePoint get_next_time() const {
    for (const auto& [key, entry] : tasks_) {
      if (entry.timing == TaskTiming::exact) return key.time;
    }
    return TimePoint::max();
  }

 private:
  struct Entry {
    Task task;
    TaskTiming timing;
  };

  std::map<TaskKey, Entry> tasks_;
  std::uint64_t last_id_ = 0;
};

}  // namespace seqlink::detail
