#include "monitor/server/update_sender.h"

#include <utility>

namespace seqlink::monitor {

void UpdateSender::flush_updates() {
  for (Queue* queue : {&daemon_queue_, &client_queue_}) {
    if (queue->updates.empty() && queue->writable_sessions.empty()) continue;
    Report initial_report{.writable_sessions = std::exchange(queue->writable_sessions, {})};
    queue->thread.submit_task(
        [this, updates = std::exchange(queue->updates, {}), report = std::move(initial_report)]() mutable {
          for (Update& update : updates) {
            if (!update.session.send(update.message)) report.refused_updates.push_back(std::move(update));
          }
          if (!report.refused_updates.empty() || !report.writable_sessions.empty()) on_report_(report);
        });
  }
}

}  // namespace seqlink::monitor
