// Encoding and validation of map messages and records. Stateless.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "map/map.pb.h"
#include "seqlink/cluster_map.h"
#include "seqlink/message.h"

namespace seqlink::map {

inline constexpr std::uint32_t kFormatVersion = 1;
inline constexpr std::size_t kMaxStalledPeers = 3;
inline constexpr std::string_view kMonitorPrefix = "monitor.";
inline constexpr std::string_view kClientPrefix = "client.";
inline constexpr std::string_view kAdminPrefix = "admin.";

struct MapSummary {
  MapEpoch epoch;
  std::size_t up_count = 0;  // Includes the next seven.
  std::size_t stalled_count = 0;
  std::size_t unresponsive_count = 0;  // With UnresponsiveCause::unanswered_probes.
  std::size_t connecting_count = 0;
  std::size_t slow_count = 0;
  std::size_t impaired_count = 0;    // In stalled_count, unresponsive_count or both.
  std::size_t unheard_count = 0;     // Up, not impaired, and without a recent status. At most 1,000.
  std::size_t unverified_count = 0;  // Likewise with an unverified address. 0 on a follower.
  std::size_t down_count = 0;
  std::size_t retired_count = 0;
  std::size_t missing_count = 0;     // Retired, and not by an administrator. Included in retired_count.
  std::size_t subscriber_count = 0;  // Daemons and clients that follow the map through this monitor.
};

// A map message travels on channel 0 with the header "seqlink.map", and its payload is a proto::MapMessage.
[[nodiscard]] bool is_map_message(const Message& message);
[[nodiscard]] Message make_map_message(Payload encoded);
// Sets the version of `body`.
[[nodiscard]] Message encode_map_message(proto::MapMessage body);
// Errors: protocol_error.
[[nodiscard]] Result<proto::MapMessage> decode_map_message(std::string_view encoded);

// Whether monitors act on `status` without waiting for their next interval.
[[nodiscard]] inline bool is_urgent_status(const proto::DaemonStatus& status) {
  return status.request() != proto::DaemonStatus::NONE || status.is_urgent() || status.is_disconnected();
}

// Errors: invalid_argument.
[[nodiscard]] Result<void> validate_daemon_name(std::string_view name);
[[nodiscard]] Result<void> validate_host(std::string_view host);
[[nodiscard]] Result<void> validate_daemon_address(const std::string& ip, std::uint32_t port);
[[nodiscard]] Result<void> validate_metadata(const proto::DaemonMetadata& metadata);

// The fields version, labels and client_address of `daemon`.
[[nodiscard]] proto::DaemonMetadata encode_metadata(const DaemonInfo& daemon);
// Precondition: `metadata` has been validated.
void apply_metadata(const proto::DaemonMetadata& metadata, DaemonInfo& daemon);

// A DaemonRecord in memory.
struct MapEntry : DaemonInfo {
  std::uint64_t boot_nonce = 0;
  MapEpoch changed_epoch;
  std::vector<std::uint64_t> superseded_boots;  // See has_superseded_boot.
  bool supports_flags = false;                  // Only release 0.5.1 reads it.
  bool is_removed = false;                      // See proto::DaemonRecord.
  std::int64_t boot_start_time_us = 0;          // Likewise.

  friend bool operator==(const MapEntry&, const MapEntry&) = default;
};

[[nodiscard]] std::string encode_record(const MapEntry& entry);
// Errors: corrupt_data.
[[nodiscard]] Result<MapEntry> decode_record(std::string_view encoded);
[[nodiscard]] Result<DaemonList> decode_admin_reply(const proto::AdminReply& reply);

}  // namespace seqlink::map
