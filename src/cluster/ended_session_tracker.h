// Measures how long the deliveries of ended sessions stay unconfirmed. A messenger lists only open sessions,
// so peers that close theirs after a timeout would otherwise hide a worker that hangs.
#pragma once

#include <mutex>
#include <vector>

#include "seqlink/messenger.h"

namespace seqlink::cluster {

class EndedSessionTracker {
 public:
  // Keeps `session` while it has an unconfirmed delivery. Any thread may call it.
  void add_session(const Session& session);

  // One thread calls these. Call update_ages at least once a status interval.
  void update_ages(TimePoint now);
  // The age of the oldest unconfirmed delivery at the last update_ages, or 0. Like delivery_stall, it omits
  // a channel that only a deferred message has paused.
  [[nodiscard]] Duration get_delivery_stall() const { return delivery_stall_; }

 private:
  struct EndedSession {
    Session session;
    Duration max_delivery_age{};
  };

  std::mutex mutex_;
  std::vector<EndedSession> added_sessions_;  // Guarded by mutex_.

  std::vector<EndedSession> sessions_;
  TimePoint update_time_;
  Duration delivery_stall_{};
};

}  // namespace seqlink::cluster
