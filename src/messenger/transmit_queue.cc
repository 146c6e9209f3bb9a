#include "messenger/transmit_queue.h"

#include "common/log.h"
#include "common/thread.h"

namespace seqlink::detail {

bool TransmitQueue::add_link(std::shared_ptr<Transmitter> link) {
  const MutexLock lock(mutex_);
  links_.push_back(std::move(link));
  link_count_.store(links_.size(), std::memory_order_relaxed);
  return links_.size() == 1;
}

void TransmitQueue::flush_links(std::size_t& iteration_work, std::size_t max_link_count) {
  if (!has_links()) return;
  const MutexLock lock(mutex_);
  for (; max_link_count > 0 && !links_.empty() && active_thread_count_ == 0; --max_link_count) {
    if (iteration_work + links_.size() > kMaxWorkPerThread && activate_thread()) return;
    iteration_work += transmit_first_link(false);
  }
  // The active threads may be waiting for a CPU, and then cannot add one themselves.
  if (links_.size() > kMaxWorkPerThread * (active_thread_count_ + 1)) activate_thread();
}

void TransmitQueue::activate_thread_if_behind(bool is_loop_delayed) {
  const MutexLock lock(mutex_);
  if (links_.size() > kMaxWorkPerThread * (active_thread_count_ + 1) ||
      (is_loop_delayed && active_thread_count_ == 0))
    activate_thread();
}

void TransmitQueue::transmit_next_link() {
  const MutexLock lock(mutex_);
  if (!links_.empty()) transmit_first_link(false);
}

std::size_t TransmitQueue::transmit_first_link(bool is_io_thread) {
  std::shared_ptr<Transmitter> link = links_.pop_front();
  link_count_.store(links_.size(), std::memory_order_relaxed);
  mutex_.unlock();
  const Transmitter::Outcome outcome = link->transmit_queued(is_io_thread);
  if (!outcome.should_requeue) link.reset();
  mutex_.lock();
  if (link) {
    links_.push_back(std::move(link));
    link_count_.store(links_.size(), std::memory_order_relaxed);
  }
  return 1 + outcome.sent_bytes / kBytesPerWork;
}

bool TransmitQueue::activate_thread() {
  if (is_stopping_ || active_thread_count_ == max_thread_count_) return false;
  if (active_thread_count_ < threads_.size()) {
    ++active_thread_count_;
    ++pending_activation_count_;
    // A wake-up takes as long as a send, and the other threads must not wait for it.
    mutex_.unlock();
    activation_semaphore_.release_permit();
    mutex_.lock();
    return true;
  }
  if (Clock::now() < retry_creation_at_) return false;
  const auto entry = threads_.emplace(threads_.end());
  auto thread = create_library_thread("seqlink-io", [this, entry] { run_io_thread(entry); });
  if (!thread) {
    threads_.erase(entry);
    retry_creation_at_ = Clock::now() + kThreadIdleTimeout;
    SEQLINK_LOG(warning, "{}; the event loop continues with {} I/O threads", thread.error().message,
                threads_.size());
    return false;
  }
  *entry = std::move(*thread);
  ++active_thread_count_;
  return true;
}

bool TransmitQueue::wait_for_activation() {
  const TimePoint deadline = Clock::now() + kThreadIdleTimeout;
  for (bool is_woken = true; is_woken && pending_activation_count_ == 0 && !is_stopping_;) {
    mutex_.unlock();
    is_woken = activation_semaphore_.try_acquire_permit(deadline);
    mutex_.lock();
  }
  if (pending_activation_count_ == 0) return false;
  --pending_activation_count_;
  return true;
}

void TransmitQueue::run_io_thread(Threads::iterator own_thread) {
  std::thread previous_thread;
  {
    const MutexLock lock(mutex_);
    do {
      while (!links_.empty() && !is_stopping_) {
        // The last link's work is the estimate for each queued one.
        const std::size_t work = transmit_first_link(true);
        if (work * links_.size() > kMaxWorkPerThread * active_thread_count_) activate_thread();
      }
      --active_thread_count_;
    } while (wait_for_activation());
    if (is_stopping_) return;
    previous_thread = std::exchange(exited_thread_, std::move(*own_thread));
    threads_.erase(own_thread);
  }
  if (previous_thread.joinable()) previous_thread.join();
}

void TransmitQueue::stop_threads() {
  Threads threads;
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
    threads.swap(threads_);
    if (exited_thread_.joinable()) threads.push_back(std::move(exited_thread_));
  }
  for (std::size_t index = 0; index < threads.size(); ++index) activation_semaphore_.release_permit();
  for (std::thread& thread : threads) thread.join();
  RingQueue<std::shared_ptr<Transmitter>> links;  // Destroyed after the lock is released.
  const MutexLock lock(mutex_);
  std::swap(links, links_);
  link_count_.store(links_.size(), std::memory_order_relaxed);
}

}  // namespace seqlink::detail
