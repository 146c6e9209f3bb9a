// Runs the release callbacks of the application's buffers. See journal/caller-buffers.md.
//
// The last reference to a payload can go on any thread, under any lock of the library or the application. So
// a callback never runs there. It joins the thread's ReleaseBatch, or else the queue of the thread
// `seqlink-release`, which starts on demand and exits when idle. The free functions are thread-safe.
#pragma once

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

  static void queue_callback(ReleaseCallback callback);

  [[nodiscard]] bool empty() const { return callbacks_.empty(); }
  // Precondition: no Scope exists, and no library lock is held.
  void run_callbacks();

 private:
  static inline constinit thread_local ReleaseBatch* current_batch = nullptr;

  std::vector<ReleaseCallback> callbacks_;
};

// Callbacks stay queued while `seqlink-release` cannot start. These two then run them on the calling thread,
// which must hold no library lock. flush_release_queue also waits for the queued callbacks, except in one of
// them.
void flush_release_queue();
void resume_release_queue();

}  // namespace seqlink
