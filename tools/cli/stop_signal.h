// What ends a command early: SIGINT, SIGTERM, SIGHUP unless it is ignored, or a request from a handler.
//
// Construct it before any thread, so that every thread inherits the signal mask. request_stop is safe from
// any thread; the other functions belong to the constructing thread.
#pragma once

#include "common/file.h"
#include "seqlink/types.h"

namespace seqlink::cli {

class StopSignal {
 public:
  // One request can arrive as several signals, as from timeout(1). So after a stop, further ones are ignored
  // for `repeat_delay`. A later one terminates the process.
  [[nodiscard]] static Result<StopSignal> create(Duration repeat_delay = std::chrono::seconds(1));

  void request_stop() const;

  // Waits until `descriptor` is readable and returns true, or until a stop and returns false.
  [[nodiscard]] bool wait_until_readable(int descriptor) const { return !poll_for_stop(descriptor, -1); }
  // The same, but it also returns true after `timeout`.
  [[nodiscard]] bool wait_until_readable(int descriptor, std::chrono::milliseconds timeout) const {
    return !poll_for_stop(descriptor, static_cast<int>(timeout.count()));
  }
  void wait_for_stop() const { static_cast<void>(wait_until_readable(-1)); }
  // Fails with shutting_down if a stop occurs before `timeout` expires.
  [[nodiscard]] Result<void> check_not_stopped(std::chrono::milliseconds timeout = {}) const;

 private:
  [[nodiscard]] bool poll_for_stop(int descriptor, int timeout_ms) const;

  Duration repeat_delay_{};
  FileDescriptor signal_descriptor_;
  FileDescriptor event_descriptor_;
};

[[nodiscard]] inline tl::unexpected<Error> make_stop_error() {
  return make_error(ErrorCode::shutting_down, "interrupted");
}

}  // namespace seqlink::cli
