// What ends a transfer early: SIGINT, SIGTERM, or a request from a handler.
//
// Construct it before any thread, so that every thread inherits the signal mask. request_stop is safe from
// any thread; the other functions belong to the constructing thread.
#pragma once

#include "common/file.h"
#include "seqlink/types.h"

namespace seqlink::pipe {

class StopSignal {
 public:
  [[nodiscard]] static Result<StopSignal> create();

  void request_stop() const;

  // Waits until `descriptor` is readable and returns true, or until a stop and returns false. After a stop, a
  // further signal terminates the process.
  [[nodiscard]] bool wait_until_readable(int descriptor) const { return !poll_for_stop(descriptor, -1); }
  void wait_for_stop() const { static_cast<void>(wait_until_readable(-1)); }
  [[nodiscard]] bool is_stopped() const { return poll_for_stop(-1, 0); }

 private:
  [[nodiscard]] bool poll_for_stop(int descriptor, int timeout_ms) const;

  FileDescriptor signal_descriptor_;
  FileDescriptor event_descriptor_;
};

}  // namespace seqlink::pipe
