// Threads that take slow steps of handshakes from the connector. They start on demand and end when idle, so
// a process in its steady state has none. One thread calls the public functions.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

namespace seqlink::transport {

class HandshakeWorkers {
 public:
  // A monitor's clients reach this. For a daemon's peers, threads only cost CPU time
  // (journal/dial-congestion.md).
  static constexpr std::size_t kWaitingJobsPerThread = 64;

  HandshakeWorkers(const char* thread_name, std::size_t max_thread_count)
      : thread_name_(thread_name), max_thread_count_(max_thread_count) {}
  HandshakeWorkers(const HandshakeWorkers&) = delete;
  HandshakeWorkers& operator=(const HandshakeWorkers&) = delete;
  ~HandshakeWorkers() { stop_threads(); }

  // Starts the threads that the caller's `waiting_count` jobs justify, as far as the system allows.
  // Returns false if no thread would take `job` soon. The caller then runs it.
  [[nodiscard]] bool submit_job(std::function<void()> job, std::size_t waiting_count);
  [[nodiscard]] std::size_t get_thread_count() const { return workers_.size(); }
  // Waits for the running jobs, and discards the others.
  void stop_threads();

 private:
  struct Worker {
    std::thread thread;
    bool has_ended = false;  // The thread is then detached, and no longer uses this entry.
  };

  void run_worker(Worker& worker);

  const char* const thread_name_;
  const std::size_t max_thread_count_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable condition_;
  std::list<Worker> workers_;
  std::deque<std::function<void()>> jobs_;
  std::size_t detached_count_ = 0;  // Of the threads that still release their OpenSSL state.
  bool is_stopping_ = false;
};

}  // namespace seqlink::transport
