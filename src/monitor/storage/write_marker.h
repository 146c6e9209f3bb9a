// The write marker names the last durable log write of a monitor's disk. It is kept in memory that outlives
// the process but not the boot, so a start can tell whether its disk has been rolled back. Stateless.
//
// Only a disk that counts toward quorums advances the marker, so a start on an empty or a stale disk does not
// outdate the current one. Every disk continues above the marker, so the write IDs of one monitor ascend over
// all disks that it uses in one boot.
#pragma once

#include <cstdint>

#include "consensus/storage.h"

namespace seqlink::monitor {

struct WriteMarker {
  std::uint64_t write_id = 0;      // 0 if this boot has none.
  bool is_proof = false;           // Whether write_id is also the last consensus::Ready::write_marker.
  consensus::LogIndex last_index;  // Of the log after that write.

  friend bool operator==(const WriteMarker&, const WriteMarker&) = default;
};

// Whether the log with `metadata` lacks the write `write_id` of an earlier or later copy of its disk. A log
// can be ahead of the marker: a kill can precede the marker's update, and a disk can run on another machine.
[[nodiscard]] bool lacks_write(const consensus::LogMetadata& metadata, std::uint64_t write_id);

// Gives `metadata` a new write ID, above its own and above a marked write that it lacks. The marker then has
// no further effect on this disk, so an operator's acceptance of the loss holds.
void continue_above_marker(consensus::LogMetadata& metadata, const WriteMarker& marker);

// The marker that replaces `marker` once `metadata` is durable. It is no proof until the replica says so.
[[nodiscard]] WriteMarker advance_marker(const WriteMarker& marker, const consensus::LogMetadata& metadata);

}  // namespace seqlink::monitor
