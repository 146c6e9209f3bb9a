#include "monitor/server/update_sender.h"

#include <utility>

namespace seqlink::monitor {

void UpdateSender::queue_update(Update update) {
  Queue& queue = update.session.get_peer_role() == PeerRole::daemon ? daemon_queue_ : client_queue_;
  queue.updates.push_back(std::move(update));
}

void UpdateSender::flush_updates() {
  for (Queue* queue : {&daemon_queue_, &client_queue_}) {
    if (queue->updates.empty()) continue;
    queue->thread.submit_task([this, updates = std::exchange(queue->updates, {})]() mutable {
      Updates refused_updates;
      for (Update& update : updates) {
        if (!update.session.send(update.message)) refused_updates.push_back(std::move(update));
      }
      if (!refused_updates.empty()) on_refusal_(refused_updates);
    });
  }
}

}  // namespace seqlink::monitor
