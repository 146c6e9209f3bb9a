// The mutex of a link's Peer, with the SubmissionQueue that it also guards. Taking and releasing it follows
// that queue's two rules, so no code can see the Peer without the submissions.
#pragma once

#include "common/mutex.h"
#include "messenger/submission_queue.h"

namespace seqlink::detail {

class ABSL_LOCKABLE PeerMutex {
 public:
  explicit PeerMutex(session::Peer* peer) : peer_(peer) {}

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() ABSL_NO_THREAD_SAFETY_ANALYSIS {
    mutex_.lock();
    if (submissions_.is_open()) submissions_.apply_submissions(*peer_);
  }
  void unlock() ABSL_UNLOCK_FUNCTION() ABSL_NO_THREAD_SAFETY_ANALYSIS {
    if (submissions_.is_open()) submissions_.update_reservations(*peer_);
    mutex_.unlock();
  }
  // As in Mutex.
  void assume_locked() const ABSL_ASSERT_EXCLUSIVE_LOCK() {}
  std::cv_status wait_until(std::condition_variable_any& condition, TimePoint deadline)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(this) {
    return condition.wait_until(*this, deadline);
  }

  [[nodiscard]] SubmissionQueue& get_submissions() ABSL_EXCLUSIVE_LOCKS_REQUIRED(this) {
    return submissions_;
  }

 private:
  friend class SubmissionLock;

  Mutex mutex_;
  SubmissionQueue submissions_;
  session::Peer* const peer_;
};

class ABSL_SCOPED_LOCKABLE PeerLock {
 public:
  explicit PeerLock(PeerMutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) { mutex_.lock(); }
  PeerLock(const PeerLock&) = delete;
  PeerLock& operator=(const PeerLock&) = delete;
  ~PeerLock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

 private:
  PeerMutex& mutex_;
};

// Holds the same mutex, and leaves the submissions queued. The code in its scope must not use the Peer.
class ABSL_SCOPED_LOCKABLE SubmissionLock {
 public:
  explicit SubmissionLock(PeerMutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : lock_(mutex.mutex_) {}
  ~SubmissionLock() ABSL_UNLOCK_FUNCTION() = default;

 private:
  const std::lock_guard<Mutex> lock_;
};

}  // namespace seqlink::detail
