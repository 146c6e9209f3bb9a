// Runs a messenger's handlers in the application's own event loop. See docs/guides/threads.md.
#pragma once

#include <cstddef>
#include <memory>

#include "seqlink/messenger.h"

namespace seqlink {

namespace detail {
class ApplicationDriver;
}

// Makes one thread the dispatch thread of one shard, in a messenger with MessengerConfig::application_loops.
// Only that thread may use or destroy it. It may outlive its Messenger.
//
// While it exists, the rules for a task apply to its thread: send_wait and flush fail with called_in_handler.
// No other thread reads the shard's sockets, so to their peers a loop that blocks is a paused process.
//
// Messenger::shutdown runs the shard's last handlers itself, unless another thread is attached. It then waits
// until that one calls process_events or destroys its ApplicationLoop.
class ApplicationLoop {
 public:
  // Errors: invalid_argument (application_loops is not set, or shard_index is not below dispatch_threads),
  // already_exists (the shard has an ApplicationLoop).
  [[nodiscard]] static Result<std::unique_ptr<ApplicationLoop>> attach_thread(Messenger& messenger,
                                                                              std::size_t shard_index = 0);
  ApplicationLoop(const ApplicationLoop&) = delete;
  ApplicationLoop& operator=(const ApplicationLoop&) = delete;
  // Another thread may then attach.
  ~ApplicationLoop();

  // Is readable whenever process_events is due, also for a timer. Poll it level-triggered, and neither read
  // nor close it. It is valid for as long as this object.
  [[nodiscard]] int get_descriptor() const;

  // Reads the sockets once, runs a bounded amount of handlers and tasks, and writes what they have sent. If
  // that is for many peers, the descriptor stays readable and later calls write the rest. Does not wait,
  // except for the closing connections at shutdown. A call with nothing to do is harmless.
  // Errors: shutting_down (the last handler has run; stop polling the descriptor), called_in_handler,
  // used_after_fork.
  [[nodiscard]] Expected<void, ErrorCode> process_events();

 private:
  ApplicationLoop(std::shared_ptr<detail::Runtime> runtime, detail::ApplicationDriver& driver);

  std::shared_ptr<detail::Runtime> runtime_;
  detail::ApplicationDriver& driver_;
};

}  // namespace seqlink
