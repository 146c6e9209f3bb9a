// Measures how long a peer's messages wait behind pause_delivery, over consecutive sessions. The end of a
// session discards them, so a peer that closes each session after a timeout would otherwise hide the pause.
//
// A wait begins when a session ends with a blocked channel, and continues while the peer's later sessions are
// blocked on that channel by their first message. Progress of the channel, a resume_delivery on the first or
// the last ended session, or 10 s without a blocked session end it.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <utility>

#include "seqlink/messenger.h"

namespace seqlink::cluster {

class PausedChannelTracker {
 public:
  // `session` has ended for `reason`. Any thread may call it.
  void add_session(const Session& session, ResetReason reason);

  // One thread calls these. Call update_waits at least once a status interval.
  void update_waits(const Messenger& messenger, TimePoint now);
  // The longest wait that spanned two sessions or more at the last update_waits, or 0.
  [[nodiscard]] Duration get_delivery_stall() const { return delivery_stall_; }

 private:
  struct Wait {
    [[nodiscard]] bool is_resumed(Channel channel) const;

    Session first_session;
    Session last_session;
    Duration duration{};
    Duration idle_time{};  // Since a blocked session was last seen.
    bool is_continued = false;
  };

  // Begins, continues or ends the waits of the peer of `status`. `ended_session` is null for an open session.
  void record_status(const SessionStatus& status, const Session* ended_session);

  std::mutex mutex_;
  // Guarded by mutex_. A client has an entry under its certificate's name too, for a process that restarts.
  std::map<std::pair<std::string, Channel>, Wait> waits_;

  TimePoint update_time_;
  Duration delivery_stall_{};
};

}  // namespace seqlink::cluster
