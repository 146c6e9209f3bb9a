// What the peers of one PeerGroup share. The Runtime's table mutex guards the tenants and the counts.
#pragma once

#include "common/client_id.h"
#include "common/deadline.h"
#include "common/incarnation.h"
#include "messenger/event_dispatch.h"
#include "messenger/tenant_table.h"
#include "seqlink/config.h"
#include "session/peer.h"

namespace seqlink::detail {

struct PeerGroupState {
  PeerGroupState(const MessengerConfig& config, PeerGroup peer_group, std::size_t group_index,
                 TimePoint start_time)
      : group(std::move(peer_group)),
        first_shard_index(group_index * config.dispatch_threads),
        send_budget(get_queue_limit(config.send_queue_limit_bytes), config.max_message_bytes,
                    get_channel_maxima(config), flow::BudgetKind::send),
        inbox_budget(get_queue_limit(config.inbox_limit_bytes), config.max_message_bytes,
                     get_channel_maxima(config), flow::BudgetKind::inbox, config.payload_alignment_bytes),
        peer_settings{config.name,
                      config.is_client,
                      config.handshake_timeout,
                      config.connection_timeout,
                      clamp_timeout(group.session_timeout.value_or(config.session_timeout)),
                      &send_budget,
                      &inbox_budget,
                      config.channel_weights,
                      config.max_requests_in_progress,
                      start_time,
                      &get_max_incarnation,
                      config.receive_buffers,
                      config.target_queueing_delay,
                      [] { return get_running_delivery() != nullptr; },
                      config.is_client ? get_client_number(config.client_index) : 0,
                      std::make_shared<session::SlowCallLog>(config.slow_call_threshold)} {}

  [[nodiscard]] std::size_t get_queue_limit(std::size_t config_limit_bytes) const {
    return group.fitted_limits ? group.fitted_limits->queue_limit_bytes : config_limit_bytes;
  }
  [[nodiscard]] std::span<const std::size_t> get_channel_maxima(const MessengerConfig& config) const {
    return group.fitted_limits ? group.fitted_limits->channel_max_message_bytes
                               : config.channel_max_message_bytes;
  }

  const PeerGroup group;
  const std::size_t first_shard_index;
  flow::MemoryBudget send_budget;
  flow::MemoryBudget inbox_budget;
  const session::PeerSettings peer_settings;
  // An evicted link leaves both at once, although it is removed later.
  TenantTable tenants;
  std::size_t link_count = 0;
  std::size_t created_link_count = 0;
};

}  // namespace seqlink::detail
