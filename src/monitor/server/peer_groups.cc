#include "monitor/server/peer_groups.h"

#include <algorithm>

#include "client/protocol.h"
#include "common/log.h"
#include "flow/message_limits.h"

namespace seqlink::monitor {
namespace {

// The tables of two stores during a sync, unauthenticated connections, the log and the other monitors.
constexpr std::uint64_t kReservedDescriptorCount = 2 * 1024 + 256 + 256;
// Bounds the memory of sessions under any descriptor limit.
constexpr std::uint64_t kMaxSessionCount = 65536;
// Daemons get 10/16 of the sessions until three monitors admit 16,800 of them, and never under 5/16. The
// design has twice as many clients as daemons.
constexpr std::uint64_t kDaemonSixteenthCount = 10;
constexpr std::uint64_t kMinDaemonSixteenthCount = 5;
constexpr std::uint64_t kMaxPreferredDaemonCount = 5600;
// Clients and daemons repeat their requests after a reset, so a disconnected session has little value, and
// holds its queued responses.
constexpr Duration kSessionTimeout = std::chrono::seconds(2);
// Four groups have two queue limits each, and an eighth of the memory remains for the store.
constexpr std::size_t kMinMemoryLimitBytes = 8 * client::kMinQueueLimitBytes / 7 * 8;

tl::unexpected<Error> make_memory_error(const detail::MemoryLimit& memory, std::size_t needed_bytes) {
  return make_error(
      ErrorCode::resource_exhausted,
      fmt::format("the memory limit {} is {} bytes, and this monitor's queues need {}; raise it", memory.name,
                  memory.limit_bytes, needed_bytes));
}

}  // namespace

bool is_monitor_peer(std::string_view peer_name) {
  return get_peer_role(peer_name) == PeerRole::monitor && get_certificate_name(peer_name) == peer_name;
}

std::vector<PeerGroup> make_peer_groups(std::uint64_t descriptor_limit) {
  const std::uint64_t available_count =
      descriptor_limit - std::min(descriptor_limit / 2, kReservedDescriptorCount);
  // One sixteenth remains for sessions that have two connections during a reconnect.
  const std::uint64_t sixteenth =
      std::max<std::uint64_t>(1, std::min(available_count, kMaxSessionCount) / 16);
  const std::uint64_t small_sixteenth = std::min(sixteenth, kMaxPreferredDaemonCount / kDaemonSixteenthCount);
  const std::uint64_t daemon_count =
      std::max(kDaemonSixteenthCount * small_sixteenth, kMinDaemonSixteenthCount * sixteenth);
  const std::uint64_t admin_count = std::max(small_sixteenth, sixteenth / 2);
  const auto make_group = [](bool (*contains_peer)(std::string_view), std::uint64_t max_peer_count) {
    // Messenger::create would refuse a small container, so fit_peer_groups_to_memory adds up the limits.
    return PeerGroup{.contains_peer = contains_peer,
                     .max_peer_count = max_peer_count,
                     .session_timeout = kSessionTimeout,
                     .reserves_memory = false};
  };
  return {
      make_group([](std::string_view name) { return get_peer_role(name) == PeerRole::daemon; }, daemon_count),
      make_group([](std::string_view name) { return get_peer_role(name) == PeerRole::admin; }, admin_count),
      make_group([](std::string_view name) { return !is_monitor_peer(name); },
                 15 * sixteenth - daemon_count - admin_count)};
}

Result<void> fit_peer_groups_to_memory(MessengerConfig& config, const detail::MemoryLimit& memory) {
  if (memory.limit_bytes < kMinMemoryLimitBytes) return make_memory_error(memory, kMinMemoryLimitBytes);
  // Limits that are too low for one group stay unchanged, and the start reports them.
  const std::size_t min_bytes = flow::get_sufficient_limit(
      client::kMinQueueLimitBytes, config.max_message_bytes, config.channel_max_message_bytes);
  if (detail::get_fitted_limit(config, memory) < min_bytes) return {};
  const std::size_t group_count = config.peer_groups.size();
  if (config.send_queue_limit_bytes + config.inbox_limit_bytes <=
      memory.available_bytes / (group_count + 1) / 8 * 7)
    return {};

  MessengerConfig reserving_config = config;
  for (PeerGroup& group : reserving_config.peer_groups) group.reserves_memory = true;
  const auto [send_bytes, inbox_bytes] = detail::get_fitted_limits(reserving_config, memory);
  config.send_queue_limit_bytes = std::max(send_bytes, min_bytes);
  config.inbox_limit_bytes = std::max(inbox_bytes, min_bytes);

  // An explicit limit still applies to the other monitors. The groups divide the remaining memory.
  const std::size_t monitor_bytes = config.send_queue_limit_bytes + config.inbox_limit_bytes;
  const std::size_t group_bytes = std::clamp(detail::get_unreserved_bytes(config, memory) / group_count,
                                             2 * client::kMinQueueLimitBytes, monitor_bytes);
  std::size_t total_bytes = (group_count + 1) * monitor_bytes;
  if (group_bytes < monitor_bytes) {
    const detail::GroupLimits limits{
        std::min({group_bytes / 2, config.send_queue_limit_bytes, config.inbox_limit_bytes}),
        {client::kMaxChannelMessageBytes.begin(), client::kMaxChannelMessageBytes.end()}};
    for (PeerGroup& group : config.peer_groups) group.fitted_limits = limits;
    total_bytes = monitor_bytes + 2 * group_count * limits.queue_limit_bytes;
  }
  if (total_bytes > memory.available_bytes)
    return make_memory_error(memory, total_bytes + memory.limit_bytes - memory.available_bytes);
  SEQLINK_LOG(warning,
              "{}: under the memory limit {} of {} bytes, the queue limits for monitors, daemons, "
              "administrators and clients add up to {} bytes",
              config.name, memory.name, memory.limit_bytes, total_bytes);
  return {};
}

std::uint64_t get_min_descriptor_limit(std::uint64_t daemon_count) {
  const std::uint64_t available_count =
      (daemon_count + kDaemonSixteenthCount - 1) / kDaemonSixteenthCount * 16;
  return available_count + std::min(available_count - 1, kReservedDescriptorCount);
}

}  // namespace seqlink::monitor
