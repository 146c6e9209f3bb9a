// Keeps handlers that shut down messengers from waiting for each other. Thread-safe.
//
// A shutdown waits for the running handlers of its messenger. One of those can be the caller, or can itself
// wait in a shutdown of the caller's messenger, directly or through further ones.
#pragma once

namespace seqlink::detail {

class Runtime;
class Shard;

// While it exists, the calling thread's handler, if there is one, counts as waiting for `target`.
class ShutdownWait {
 public:
  explicit ShutdownWait(const Runtime& target);
  ShutdownWait(const ShutdownWait&) = delete;
  ShutdownWait& operator=(const ShutdownWait&) = delete;
  ~ShutdownWait();

  // If so, the caller must not wait.
  [[nodiscard]] bool would_deadlock() const { return would_deadlock_; }

 private:
  const Shard* const shard_;  // Null outside a handler.
  bool would_deadlock_ = false;
};

}  // namespace seqlink::detail
