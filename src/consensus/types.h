// Value types of the replicated log.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <map>

#include "seqlink/message.h"
#include "seqlink/types.h"

namespace seqlink::consensus {

using Term = Counter<struct TermTag>;
// The first entry has index 1. 0 means none.
using LogIndex = Counter<struct LogIndexTag>;
// Numbers the linearizable reads of one Replica, from 1.
using ReadId = Counter<struct ReadIdTag>;

// Derived from the monitor's name by get_monitor_id.
using MonitorId = std::uint32_t;
inline constexpr MonitorId kMaxMonitors = 9;
inline constexpr MonitorId kNoVote = std::numeric_limits<MonitorId>::max();
// Refuses every candidate of the current term.
inline constexpr MonitorId kAbstained = kNoVote - 1;

// Random, never stored, and compared only for equality. All zero means none.
using RunId = std::array<std::uint64_t, 2>;

// Identifies one disk on one boot of one machine, among all that have run under a monitor's name. A later one
// has a higher generation. The low 32 bits are random, so that two processes never share one. 0 means none.
using Generation = Counter<struct GenerationTag>;

// The highest known generation of a monitor. Two registrations merge to the greater.
struct Registration {
  Generation generation;
  bool is_confirmed = false;  // A recovery quorum has recorded it.

  friend constexpr auto operator<=>(const Registration&, const Registration&) = default;
};
using Registrations = std::map<MonitorId, Registration>;

// Ordered as logs are in an election.
struct Position {
  Term term;
  LogIndex index;

  friend constexpr auto operator<=>(const Position&, const Position&) = default;
};

struct Entry {
  Term term;
  LogIndex index;
  Payload data;  // Empty in the entry with which a leader starts its term.

  [[nodiscard]] Position get_position() const { return {term, index}; }
};

// What an entry counts against each byte limit, in addition to its data.
inline constexpr std::size_t kEntryOverheadBytes = 256;
[[nodiscard]] inline std::size_t get_charged_bytes(const Entry& entry) {
  return entry.data.size() + kEntryOverheadBytes;
}

}  // namespace seqlink::consensus
