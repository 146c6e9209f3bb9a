// Log lines on their way to a spdlog logger. Thread-safe.
//
// Only the queue's own thread calls the logger, so a sink that blocks, such as a full pipe, delays no other
// thread. The thread starts on demand and exits when idle. It is detached, because a process must be able to
// exit while the sink is blocked; a queue that has had a line must therefore not be destroyed.
#pragma once

#include <spdlog/logger.h>

#include <atomic>
#include <deque>
#include <string>

#include "common/allocation.h"
#include "common/fork.h"
#include "common/mutex.h"
#include "common/thread.h"

namespace seqlink {

class LogQueue {
 public:
  static constexpr std::size_t kLimitBytes = std::size_t{256} << 10;
  static constexpr Duration kFlushTimeout = std::chrono::seconds(1);

  explicit LogQueue(spdlog::logger& logger) : logger_(logger) {}

  // Drops the line if kLimitBytes are queued.
  void add_line(spdlog::level::level_enum level, std::string text) {
    const MutexLock lock(mutex_);
    if (queued_bytes_ < kLimitBytes) {
      queued_bytes_ += sizeof(Line) + text.size();
      lines_.push_back({spdlog::log_clock::now(), level, std::move(text)});
      ++added_count_;
      condition_.notify_all();
    } else {
      ++lines_.back().following_drop_count;
      ++dropped_count_;
    }
    start_thread();
  }

  // Lines stay queued while no thread can be created.
  void resume_writing() {
    const MutexLock lock(mutex_);
    if (!lines_.empty()) start_thread();
  }

  // Starts the thread, which from now on also stays while it is idle.
  void keep_thread() {
    const MutexLock lock(mutex_);
    is_thread_kept_ = true;
    start_thread();
  }

  // Waits until the lines that are queued now have been written, or for kFlushTimeout. Returns at once if the
  // sink has written nothing since a flush timed out.
  void flush_lines() {
    const TimePoint deadline = Clock::now() + kFlushTimeout;
    const MutexLock lock(mutex_);
    const std::uint64_t target_count = added_count_;
    if (written_count_ < target_count) start_thread();
    while (written_count_ < target_count && !is_sink_blocked_ && has_thread_) {
      if (mutex_.wait_until(condition_, deadline) == std::cv_status::no_timeout) continue;
      is_sink_blocked_ = written_count_ < target_count;
      return;
    }
  }

  [[nodiscard]] std::uint64_t get_dropped_count() const { return dropped_count_; }
  // If so, the mutex may be locked permanently, and the lines are the parent's.
  [[nodiscard]] bool is_in_child() const { return fork_detector_.is_in_child(); }

 private:
  static constexpr Duration kThreadIdleTimeout = std::chrono::seconds(1);

  struct Line {
    spdlog::log_clock::time_point time;
    spdlog::level::level_enum level;
    std::string text;
    std::uint64_t following_drop_count = 0;
  };

  void start_thread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    if (has_thread_) return;
    auto thread = create_library_thread("seqlink-log", [this] { write_lines(); });
    has_thread_ = thread.has_value();
    if (thread) thread->detach();
  }

  void write_line(const Line& line) {
    retry_allocation([&] { logger_.log(line.time, {}, line.level, line.text); });
  }

  // It frees the line, so that this thread owns no memory when a leak checker runs at the exit.
  void write_first_line() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    const Line line = std::move(lines_.front());
    lines_.pop_front();
    queued_bytes_ -= sizeof(Line) + line.text.size();
    mutex_.unlock();
    write_line(line);
    if (const std::uint64_t count = line.following_drop_count; count > 0) {
      write_line({spdlog::log_clock::now(), spdlog::level::err,
                  fmt::format("{} log lines were dropped, because the log was blocked", count)});
    }
    mutex_.lock();
  }

  void write_lines() {
    const MutexLock lock(mutex_);
    while (!lines_.empty() || is_thread_kept_) {
      if (!lines_.empty()) {
        write_first_line();
        ++written_count_;
        is_sink_blocked_ = false;
        condition_.notify_all();
      }
      if (lines_.empty()) mutex_.wait_until(condition_, Clock::now() + kThreadIdleTimeout);
    }
    has_thread_ = false;
  }

  spdlog::logger& logger_;
  const ForkDetector fork_detector_;
  std::atomic<std::uint64_t> dropped_count_ = 0;
  std::condition_variable_any condition_;

  Mutex mutex_;
  std::deque<Line> lines_ ABSL_GUARDED_BY(mutex_);
  std::size_t queued_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::uint64_t added_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::uint64_t written_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool has_thread_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_thread_kept_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_sink_blocked_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace seqlink
