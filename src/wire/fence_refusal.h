// The record with which a daemon refuses a blocklisted client: a Close, and then the epoch of the daemon's
// map.
//
// Nothing is negotiated before a refusal. A client of release 0.5.0 closes the connection at that Close, so
// it never decodes the rest of the record.
#pragma once

#include <optional>

#include "wire/frames.h"

namespace seqlink::wire {

inline void write_fence_refusal(FrameWriter& writer, MapEpoch map_epoch) {
  writer.write_frame(Close{Close::Cause::fenced});
  writer.write_bytes(std::as_bytes(std::span(&map_epoch.value, 1)));
}

// `rest` follows the Close in its record. The result is empty if the daemon has sent no epoch.
[[nodiscard]] inline std::optional<MapEpoch> read_fence_refusal_epoch(Bytes rest) {
  MapEpoch epoch;
  if (rest.size() != sizeof(epoch.value)) return std::nullopt;
  std::memcpy(&epoch.value, rest.data(), rest.size());
  return epoch;
}

}  // namespace seqlink::wire
