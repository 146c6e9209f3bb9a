// A tenant is all the clients that share a certificate name. See docs/concepts/tenants.md.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <string>

namespace seqlink {

inline constexpr std::uint32_t kMaxTenantWeight = 1000;

// What one tenant may use of one peer group of one process. A lower limit ends nothing that exists already.
struct TenantLimits {
  static constexpr std::uint64_t kUnlimited = std::numeric_limits<std::uint64_t>::max();

  // Busy tenants share workers, memory and sessions in these proportions, from 1 to kMaxTenantWeight.
  std::uint32_t weight = 1;
  // A further client takes the place of a disconnected one of its tenant, or else is refused. Its
  // SessionStatus::last_connection_error names this limit.
  std::uint64_t max_sessions = kUnlimited;
  // On each channel: the calls and plain messages that have arrived, and have neither an answer nor a
  // confirmation. A further call is rejected with resource_exhausted, and a plain message waits.
  std::uint64_t max_requests = kUnlimited;
  // The same for their payloads and metadata. The last request may exceed it.
  std::uint64_t max_request_bytes = kUnlimited;

  friend bool operator==(const TenantLimits&, const TenantLimits&) = default;
};

// Each key is a certificate name, or the start of one followed by "*". An exact name takes precedence, and
// then the longest pattern. A pattern applies to each matching tenant separately.
using TenantLimitTable = std::map<std::string, TenantLimits, std::less<>>;

struct TenantStatus {
  std::string name;
  TenantLimits limits;
  std::uint64_t session_count = 0;
  std::uint64_t dispatched_count = 0;  // Messages that the application has not confirmed.
  std::uint64_t waiting_count = 0;     // Messages that wait for their dispatch.
  std::uint64_t inbox_bytes = 0;
  std::uint64_t send_queue_bytes = 0;
  // These three restart once the tenant has no session.
  std::uint64_t messages_received = 0;
  std::uint64_t payload_bytes_received = 0;
  std::uint64_t limit_refusal_count = 0;  // Sessions and calls that `limits` has refused.
};

}  // namespace seqlink
