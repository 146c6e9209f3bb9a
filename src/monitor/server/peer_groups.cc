#include "monitor/server/peer_groups.h"

#include <algorithm>

namespace seqlink::monitor {
namespace {

// The tables of two stores during a sync, unauthenticated connections, the log and the other monitors.
constexpr std::uint64_t kReservedDescriptorCount = 2 * 1024 + 256 + 256;
// Bounds the memory of sessions under any descriptor limit.
constexpr std::uint64_t kMaxSessionCount = 65536;
constexpr std::uint64_t kDaemonSixteenthCount = 10;
// Clients and daemons repeat their requests after a reset, so a disconnected session has little value, and
// holds its queued responses.
constexpr Duration kSessionTimeout = std::chrono::seconds(2);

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
  const auto make_group = [](bool (*contains_peer)(std::string_view), std::uint64_t max_peer_count) {
    // Limits of a quarter of a small container would not carry a consensus message.
    return PeerGroup{.contains_peer = contains_peer,
                     .max_peer_count = max_peer_count,
                     .session_timeout = kSessionTimeout,
                     .reserves_memory = false};
  };
  return {make_group([](std::string_view name) { return get_peer_role(name) == PeerRole::daemon; },
                     kDaemonSixteenthCount * sixteenth),
          make_group([](std::string_view name) { return get_peer_role(name) == PeerRole::admin; }, sixteenth),
          make_group([](std::string_view name) { return !is_monitor_peer(name); }, 4 * sixteenth)};
}

std::uint64_t get_min_descriptor_limit(std::uint64_t daemon_count) {
  const std::uint64_t available_count =
      (daemon_count + kDaemonSixteenthCount - 1) / kDaemonSixteenthCount * 16;
  return available_count + std::min(available_count - 1, kReservedDescriptorCount);
}

}  // namespace seqlink::monitor
