// The ended sessions of one messenger that still have an unconfirmed delivery or a pause. Without them, a
// peer that closes each session after a timeout would hide a worker that hangs. Thread-safe.
#pragma once

#include <memory>
#include <vector>

#include "common/mutex.h"
#include "seqlink/status.h"

namespace seqlink::detail {

class SessionHandle;

class UnfinishedSessions {
 public:
  // These take the mutexes of links.

  // Lists the ended session `handle` until its work is finished, or the application has no handle to it.
  void add_session(const std::shared_ptr<SessionHandle>& handle);
  [[nodiscard]] std::vector<SessionStatus> list_sessions();

 private:
  Mutex mutex_;  // Before a PeerLink's mutex.
  std::vector<std::weak_ptr<SessionHandle>> sessions_ ABSL_GUARDED_BY(mutex_);
  std::size_t pruned_count_ ABSL_GUARDED_BY(mutex_) = 0;  // The size of sessions_ after its last pruning.
};

}  // namespace seqlink::detail
