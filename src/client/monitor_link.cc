#include "client/monitor_link.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace seqlink::client {
namespace {

// The monitors replace a dead or paused leader sooner.
constexpr Duration kProbeTimeout = std::chrono::seconds(1);

SessionStatus get_session_status(const MonitorLink& link) {
  return link.session ? link.session.get_status() : SessionStatus{};
}

bool is_link_silent(const MonitorLink& link, TimePoint now) {
  return link.is_probe_outstanding &&
         now - std::max(link.last_probe_time, link.progress_time) >= kProbeTimeout;
}

}  // namespace

bool is_client_refused(const MonitorLink& link) {
  const SessionStatus status = get_session_status(link);
  if (status.connection.state != ConnectionState::disconnected) return link.is_of_another_cluster;
  // After a renewal, the old certificate's connection is closed with such an error, and the next one
  // succeeds.
  constexpr Duration kReconnectTimeout = std::chrono::seconds(3);
  if (status.connection.connection_count > 0 &&
      Clock::now() - status.connection.changed_at < kReconnectTimeout)
    return false;
  return status.last_connection_error_code == ErrorCode::permission_denied;
}

bool has_connection_failed(const MonitorLink& link) {
  const SessionStatus status = get_session_status(link);
  return status.connection.state == ConnectionState::disconnected && status.last_connection_error_code;
}

bool is_at_resource_limit(const MonitorLink& link) {
  const SessionStatus status = get_session_status(link);
  return status.connection.state == ConnectionState::disconnected &&
         status.last_connection_error_code == ErrorCode::resource_exhausted;
}

void update_link_progress(MonitorLink& link, TimePoint now) {
  constexpr Duration kMinProbeAge = std::chrono::milliseconds(100);
  // Keepalives do not count: they also pass on a path that drops large packets.
  constexpr std::uint64_t kMinProgressBytes = 1024;
  constexpr Duration kMaxSampleAge = std::chrono::seconds(1);
  if (!link.is_probe_outstanding || now - link.last_probe_time < kMinProbeAge) return;
  const std::uint64_t byte_count = get_session_status(link).transferred_bytes;
  // A new connection starts at 0.
  if (link.transferred_bytes && byte_count >= *link.transferred_bytes) {
    if (byte_count - *link.transferred_bytes >= kMinProgressBytes) {
      link.progress_time = now;
    } else if (now - link.sample_time < kMaxSampleAge) {
      return;
    }
  }
  link.sample_time = now;
  link.transferred_bytes = byte_count;
}

std::string_view get_unreachable_leader(const MonitorLinks& links, const MonitorLink& link, TimePoint now) {
  const auto leader = links.find(link.leader_name);
  if (leader == links.end() || !is_link_silent(leader->second, now)) return "";
  return link.leader_name;
}

bool is_forwarding_in_progress(const MonitorLinks& links, TimePoint now) {
  return std::ranges::any_of(links, [now](const auto& monitor) {
    const MonitorLink& link = monitor.second;
    return link.is_probe_outstanding && link.is_probe_forwarded && !is_link_silent(link, now);
  });
}

std::string describe_link(const MonitorLink& link) {
  if (!link.session) return "not contacted";
  const SessionStatus status = get_session_status(link);
  if (status.connection.state == ConnectionState::disconnected) {
    // A failed dial's description starts with the address.
    const std::string address = to_string(link.address);
    const std::string& error = status.last_connection_error;
    return "no connection to " + (error.starts_with(address) ? error
                                  : error.empty()            ? address
                                                             : address + ": " + error);
  }
  // A monitor that refuses is probed again at once, so a probe is often outstanding although it answers.
  const bool has_refused_recently = Clock::now() - link.refusal_time < kProbeTimeout;
  return (link.is_probe_outstanding && !has_refused_recently) || link.wait_reason.empty() ? "no answer"
                                                                                          : link.wait_reason;
}

std::string describe_links(const MonitorLinks& links) {
  std::vector<std::string> descriptions;
  descriptions.reserve(links.size());
  for (const auto& [name, link] : links) descriptions.push_back(name + ": " + describe_link(link));
  return fmt::format("{}", fmt::join(descriptions, "; "));
}

}  // namespace seqlink::client
