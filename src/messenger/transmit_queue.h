// The links that have output for one event loop to encrypt and send, and the I/O threads that help it.
// Thread-safe.
//
// The loop's own thread sends, so a lightly loaded process pays for no thread handoff. A loop that is behind
// collects more work in each iteration. Above kMaxWorkPerThread, an I/O thread takes the queue over until it
// is empty, and adds another thread if it is behind too. See journal/io-threads.md.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <thread>

#include "common/mutex.h"
#include "common/ring_queue.h"
#include "messenger/semaphore.h"

namespace seqlink::detail {

class Transmitter {
 public:
  struct Outcome {
    std::size_t sent_bytes = 0;
    bool should_requeue = false;  // Output remains. Only for an I/O thread.
  };

  // Sends a bounded part of the output. The caller holds no lock that the function takes.
  [[nodiscard]] virtual Outcome transmit_queued(bool is_io_thread) = 0;

 protected:
  ~Transmitter() = default;
};

class TransmitQueue {
 public:
  // The unit of work is one send call of a small record, or kBytesPerWork bytes: about 15 us of CPU time.
  static constexpr std::size_t kBytesPerWork = std::size_t{32} << 10;
  static constexpr std::size_t kMaxWorkPerThread = 16;
  static constexpr Duration kThreadIdleTimeout = std::chrono::seconds(2);

  explicit TransmitQueue(std::size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ~TransmitQueue() { stop_threads(); }

  // Returns true if the queue was empty.
  bool add_link(std::shared_ptr<Transmitter> link) ABSL_LOCKS_EXCLUDED(mutex_);
  // Sends on the calling thread until the queue is empty, I/O threads are responsible for it, or it has sent
  // for `max_link_count` links. Other shards can add links as fast as one thread sends.
  // `iteration_work` accumulates the caller's work; the caller resets it in each iteration of its loop.
  void flush_links(std::size_t& iteration_work, std::size_t max_link_count = SIZE_MAX)
      ABSL_LOCKS_EXCLUDED(mutex_);
  // For another thread than the loop's, after add_link. The loop may be in a handler or waiting for a CPU.
  void activate_thread_if_behind(bool is_loop_delayed) ABSL_LOCKS_EXCLUDED(mutex_);
  // Sends for one link, if there is one. For a thread that would otherwise sleep.
  void transmit_next_link() ABSL_LOCKS_EXCLUDED(mutex_);
  [[nodiscard]] bool can_start_threads() const { return max_thread_count_ > 0; }
  [[nodiscard]] std::size_t get_link_count() const { return link_count_.load(std::memory_order_relaxed); }
  [[nodiscard]] bool has_links() const { return get_link_count() > 0; }

  // Joins the I/O threads and releases the queued links. No thread starts afterwards.
  void stop_threads() ABSL_LOCKS_EXCLUDED(mutex_);

 private:
  using Threads = std::list<std::thread>;

  // Releases mutex_ during the send. Returns the work done.
  std::size_t transmit_first_link(bool is_io_thread) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Wakes or starts an I/O thread, and can release mutex_. Returns false at a limit on threads.
  bool activate_thread() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool wait_for_activation() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void run_io_thread(Threads::iterator own_thread) ABSL_LOCKS_EXCLUDED(mutex_);

  const std::size_t max_thread_count_;
  std::atomic<std::size_t> link_count_ = 0;  // The size of links_.
  Semaphore activation_semaphore_;  // Wakes a thread to check pending_activation_count_ and is_stopping_.

  Mutex mutex_;
  RingQueue<std::shared_ptr<Transmitter>> links_ ABSL_GUARDED_BY(mutex_);
  // An active thread, awake or not yet, checks links_ before it next waits.
  std::size_t active_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::size_t pending_activation_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  TimePoint retry_creation_at_ ABSL_GUARDED_BY(mutex_);
  Threads threads_ ABSL_GUARDED_BY(mutex_);
  std::thread exited_thread_ ABSL_GUARDED_BY(mutex_);  // The next thread that exits joins it.
};

}  // namespace seqlink::detail
