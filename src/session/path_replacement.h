// The one decision to dial a replacement beside the active connection. A new connection has a new source
// port, and so takes another path through the switches. See docs/internals/sessions.md#paths and
// journal/paths.md.
#pragma once

#include <cstdint>

#include "common/tcp_sample.h"

namespace seqlink::session {

// In order of urgency.
enum class ReplacementCause : std::uint8_t {
  none,
  rebind,     // Only a new dial announces this process's new port.
  collapse,   // TCP's rate has not recovered from loss that has ended.
  silence,    // No frame arrives, as behind a proxy that acknowledges and does not forward.
  ack_stall,  // TCP gets no acknowledgement. The kernel of a paused or overloaded peer still sends them.
};

struct PathCondition {
  Duration connection_timeout{};
  Duration peer_ack_delay = kDefaultMaxAckDelay;
  Duration round_trip_time{};  // Without that delay.
  Duration queueing_delay{};   // The part of it above the minimum of the peer's connections.
  // This side's replacements after an ack stall. It falls by one for each connection_timeout without one.
  int recent_replacement_count = 0;
  Duration ack_stall{};  // For how long TCP has waited for an acknowledgement, without progress.
  Duration silence{};    // For how long an expected frame has been missing, while TCP delivered no backlog.
  // Its replay is limited, or was so recently that those of the other sessions may still fill the link.
  bool shares_link_with_replays = false;
  bool is_rate_collapsed = false;
  bool is_rebound = false;
};

// The ack_stall at which the connection is replaced.
[[nodiscard]] Duration get_ack_timeout(const PathCondition& condition);
// The recent_replacement_count after a replacement. It stops where the timeout does.
[[nodiscard]] int count_replacements_with_next(const PathCondition& condition);
[[nodiscard]] ReplacementCause decide_replacement(const PathCondition& condition);

// Whether TCP sends far less than a segment in each round trip, on a path that has no queue and no loss any
// more. BBR takes heavy loss for a traffic policer, and then keeps such a rate for a minute or more.
// See journal/path-attribution.md.
[[nodiscard]] bool is_rate_collapsed(const TcpSample& sample);

}  // namespace seqlink::session
