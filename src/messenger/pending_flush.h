// The messages that a session has accepted or deferred so far, for a caller that waits for them in several
// steps. Each Session::flush would also wait for the messages that were sent since the previous one.
#pragma once

#include <memory>

#include "seqlink/messenger.h"

namespace seqlink::session {
struct FlushTarget;
}

namespace seqlink::detail {

class PendingFlush {
 public:
  explicit PendingFlush(const Session& session);
  PendingFlush(const PendingFlush&) = delete;
  PendingFlush& operator=(const PendingFlush&) = delete;
  ~PendingFlush();

  // Has the results of Session::flush.
  [[nodiscard]] Expected<void, ErrorCode> wait_for_confirmation(Duration timeout) const;

 private:
  std::shared_ptr<SessionHandle> handle_;
  std::unique_ptr<session::FlushTarget> target_;  // Null if a reset notice had already returned a message.
};

}  // namespace seqlink::detail
