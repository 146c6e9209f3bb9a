// Carries deliveries and reset notices, in order, from a messenger's dispatch threads to Python threads.
//
// A queued delivery keeps its token, so the inbox limit bounds the queue and the sender gets no confirmation
// before Python has the message. Safe from any thread. Touches no Python object.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
#include <mutex>
#include <variant>
#include <vector>

#include "seqlink/messenger.h"

namespace seqlink::python {

struct SessionReset {
  Session session;
  ResetNotice notice;
};

// The rare and large alternative is indirect, so that a queued delivery stays small.
using Event = std::variant<Delivery, std::unique_ptr<SessionReset>>;

class EventQueue {
 public:
  void push_delivery(Delivery delivery);
  void push_reset(const Session& session, ResetNotice notice);
  // Ends all waiting. The queued events remain available.
  void close();

  // Waits up to `timeout` for an event, then moves up to max_count events to `events`. Returns false if the
  // timeout expired. Returns true with no event if the queue is closed and empty.
  bool pop_events(std::vector<Event>& events, std::size_t max_count, Duration timeout);

  // The handle of a session with `peer_name` whose reset is still queued, or an empty handle.
  [[nodiscard]] Session find_unreported_reset(const std::string& peer_name) const;

 private:
  mutable std::mutex mutex_;  // Guards every member below.
  std::condition_variable event_available_;
  std::deque<Event> events_;
  std::map<std::string, Session> unreported_resets_;  // The latest for each peer.
  bool is_closed_ = false;
};

}  // namespace seqlink::python
