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

  // `on_refusal` runs on one of the threads, and gets the updates that found no space in a send queue.
  explicit UpdateSender(std::function<void(const Updates&)> on_refusal)
      : on_refusal_(std::move(on_refusal)) {}

  void queue_update(Update update);
  // Passes the queued updates to the threads. Those of one session keep their order.
  void flush_updates();

 private:
  struct Queue {
    LaneThread thread;
    Updates updates;
  };

  const std::function<void(const Updates&)> on_refusal_;
  Queue daemon_queue_{LaneThread("monitor-daemons")};
  Queue client_queue_{LaneThread("monitor-clients")};
};

}  // namespace seqlink::monitor
