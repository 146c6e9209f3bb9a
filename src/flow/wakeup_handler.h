// How flow control tells a session that memory for which it waits is available.
#pragma once

namespace seqlink::flow {

class WakeupHandler {
 public:
  virtual ~WakeupHandler() = default;

  // The session's host calls Peer::handle_wakeup soon. Any session of the process may call this, from any
  // thread and with locks held, so it may take only leaf locks.
  virtual void schedule_wakeup() = 0;
};

}  // namespace seqlink::flow
