// Encrypts and writes the map's updates outside the node's mutex. One epoch goes to thousands of sessions,
// which would stop consensus for as long.
//
// Daemons have a thread of their own, so that no number of clients delays a verdict for them. The owner
// serializes all calls.
#pragma once

#include <functional>
#include <vector>

#include "monitor/server/lane_thread.h"
#include "seqlink/cluster_map.h"
#include "seqlink/messenger.h"

namespace seqlink::monitor {

class UpdateSender {
 public:
  struct Update {
    Session session;
    Message message;
    MapEpoch known_epoch;  // See map::MapHost::send_map_update.
  };
  using Updates = std::vector<Update>;

  // The sessions became writable after these refusals, or between them.
  struct Report {
    Updates refused_updates;  // They found no space in a send queue.
    std::vector<Session> writable_sessions;
  };

  // `on_report` runs on one of the threads.
  explicit UpdateSender(std::function<void(const Report&)> on_report) : on_report_(std::move(on_report)) {}

  void queue_update(Update update) { get_queue(update.session).updates.push_back(std::move(update)); }
  // The report of this event follows that of the refusal which has caused it.
  void queue_writable_session(const Session& session) {
    get_queue(session).writable_sessions.push_back(session);
  }
  // Passes the queued updates to the threads. Those of one session keep their order.
  void flush_updates();

 private:
  struct Queue {
    LaneThread thread;
    Updates updates;
    std::vector<Session> writable_sessions;
  };

  [[nodiscard]] Queue& get_queue(const Session& session) {
    return session.get_peer_role() == PeerRole::daemon ? daemon_queue_ : client_queue_;
  }

  const std::function<void(const Report&)> on_report_;
  Queue daemon_queue_{LaneThread("monitor-daemons")};
  Queue client_queue_{LaneThread("monitor-clients")};
};

}  // namespace seqlink::monitor
