// The watch streams of NodeWorkload. Each message becomes a watch in the history, which the model checks.
#include <fmt/core.h>

#include "common/assert.h"
#include "simulation/monitor/node_workload.h"

namespace seqlink::monitor_simulation {

using client::proto::StreamControl;
using client::proto::WatchEvents;

void NodeWorkload::toggle_subscription(Cluster& cluster, MonitorId id, const std::string& prefix) {
  WatchStream& stream = streams_[id];
  const auto send_control = [&](StreamControl::Kind kind) {
    client::proto::Request request;
    StreamControl& control = *request.mutable_stream_control();
    control.set_kind(kind);
    control.set_stream_id(stream.id);
    control.set_prefix(prefix);
    control.set_subscription_id(last_subscription_id_);
    send_to_monitor(cluster, id, kStreamClientName,
                    client::encode_message(client::MessageType::request, request));
  };
  if (cluster.scheduler.get_time() >= stream.heartbeat_deadline) {
    stream = {.id = ++last_subscription_id_,
              .heartbeat_deadline = cluster.scheduler.get_time() + kHeartbeatTimeout};
    send_control(StreamControl::OPEN);
  }
  if (stream.subscriptions.erase(prefix) > 0) return send_control(StreamControl::UNSUBSCRIBE);
  stream.subscriptions[prefix].id = ++last_subscription_id_;
  send_control(StreamControl::SUBSCRIBE);
}

void NodeWorkload::handle_watch_events(Cluster& cluster, MonitorId id, const Message& message) {
  WatchEvents events;
  SEQLINK_ASSERT(client::decode_message(message, client::MessageType::watch_events, events).has_value());
  WatchStream& stream = streams_[id];
  if (events.kind() == WatchEvents::END) {
    if (events.stream_id() == stream.id) stream = {};
    return;
  }
  if (events.kind() == WatchEvents::HEARTBEAT)
    stream.heartbeat_deadline = cluster.scheduler.get_time() + kHeartbeatTimeout;
  for (auto& [prefix, subscription] : stream.subscriptions) {
    if (events.kind() == WatchEvents::SUBSCRIBED) {
      if (events.subscription_id() == subscription.id) subscription.resume_version = events.resume_version();
      continue;
    }
    const bool has_changes = events.kind() == WatchEvents::CHANGES;
    if (!subscription.resume_version || (has_changes && events.prefix() != prefix)) continue;
    Operation& operation = history_.operations.emplace_back();
    operation.request.mutable_watch()->set_prefix(prefix);
    operation.request.mutable_watch()->set_after_version(*subscription.resume_version);
    operation.response.emplace().set_index(events.index());
    if (!has_changes) continue;
    *operation.response->mutable_entries() = events.entries();
    cluster.checker.coverage.streamed_change_count += events.entries_size();
    if (std::exchange(subscription.resume_version, events.resume_version()) != events.after_version()) {
      cluster.scheduler.report_violation(fmt::format(
          "wrong_changes: the stream of monitor {} skips to version {}", id, events.after_version()));
    }
  }
}

}  // namespace seqlink::monitor_simulation
