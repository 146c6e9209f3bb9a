// Runs the release callbacks of the application's buffers. See journal/caller-buffers.md.
//
// The last reference to a payload can go on any thread, under any lock of the library or the application. So
// a callback never runs there. It joins the thread's ReleaseBatch, or else a queue with a thread
// `seqlink-release`, which starts on demand and exits when idle. That is the queue of the payload's
// ReleaseOwner, or else the one of the process. The free functions are thread-safe.
#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "seqlink/message.h"

namespace seqlink {

// Returns a pointer to `data` whose last copy queues `on_release`, unless that is empty.
[[nodiscard]] std::shared_ptr<const std::byte> make_releasing_pointer(const std::byte* data,
                                                                      ReleaseCallback on_release);

// Spares a dispatch thread the handoff of its callbacks. It belongs to that thread.
class ReleaseBatch {
 public:
  // While it exists, this thread's callbacks join `batch`. The code in its scope must call no handler, which
  // could wait for one of them.
  class Scope {
   public:
    explicit Scope(ReleaseBatch& batch) { current_batch = &batch; }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { current_batch = nullptr; }
  };

  static void queue_callback(ReleaseCallback callback, std::uint64_t owner_id);

  [[nodiscard]] bool empty() const { return callbacks_.empty(); }
  // Precondition: no Scope exists, and no library lock is held.
  void run_callbacks();

 private:
  static inline constinit thread_local ReleaseBatch* current_batch = nullptr;

  std::vector<ReleaseCallback> callbacks_;
};

// Callbacks stay queued while `seqlink-release` cannot start. These two, for the queue of the process, then
// run them on the calling thread, which must hold no library lock. flush_release_queue also waits for the
// queued callbacks, except in one of them.
void flush_release_queue();
void resume_release_queue();

class ReleaseQueue;

// A messenger's queue, for the payloads that it alone has sent. The shutdown of another messenger does not
// wait for those, so its caller may hold a lock that they need. Thread-safe.
class ReleaseOwner {
 public:
  ReleaseOwner();
  ReleaseOwner(const ReleaseOwner&) = delete;
  ReleaseOwner& operator=(const ReleaseOwner&) = delete;
  ~ReleaseOwner() { close_queue(); }

  // Call before a send.
  void mark_message(const Message& message) const {
    if (!has_releasing_payloads.load(std::memory_order_relaxed)) return;
    mark_payload(message.payload);
    mark_payload(message.metadata);
  }
  // Later callbacks join the queue of the process, for which every shutdown waits.
  void close_queue() const;
  // Like flush_release_queue and resume_release_queue, for both queues.
  void flush_queues() const;
  void resume_queues() const;

 private:
  friend std::shared_ptr<const std::byte> make_releasing_pointer(const std::byte* data,
                                                                 ReleaseCallback on_release);

  void mark_payload(const Payload& payload) const;

  static inline constinit std::atomic<bool> has_releasing_payloads = false;

  const std::uint64_t id_;
  const std::shared_ptr<ReleaseQueue> queue_;
};

}  // namespace seqlink
