#include "monitor/storage/write_marker.h"

namespace seqlink::monitor {
namespace {

// Each start advances the IDs by 2^31 on average, so this spans about 8,000 starts. `init` and `restore`
// begin at a random number below 2^63, which is this close to another disk's with a probability of 2^-19.
constexpr std::uint64_t kMaxRelatedIdDistance = std::uint64_t{1} << 44;

bool is_later_id(std::uint64_t write_id, std::uint64_t earlier_id) {
  return write_id > earlier_id && write_id - earlier_id < kMaxRelatedIdDistance;
}

}  // namespace

bool lacks_write(const consensus::LogMetadata& metadata, std::uint64_t write_id) {
  // A kill has followed the first write of a start, and another copy has then continued with a smaller step.
  const bool is_skipped =
      is_later_id(write_id, metadata.previous_write_id) && is_later_id(metadata.write_id, write_id);
  return is_skipped || is_later_id(write_id, get_last_write_id(metadata));
}

void continue_above_marker(consensus::LogMetadata& metadata, const WriteMarker& marker) {
  std::uint64_t last_id = get_last_write_id(metadata);
  if (is_later_id(marker.write_id, last_id)) last_id = marker.write_id;
  metadata.previous_write_id = last_id + 1;
  if (metadata.write_id != 0) metadata.write_id = last_id + 2;
}

WriteMarker advance_marker(const WriteMarker& marker, const consensus::LogMetadata& metadata) {
  if (!metadata.is_initialized || metadata.is_abstaining)
    return {.write_id = marker.write_id, .last_index = marker.last_index};
  return {.write_id = get_last_write_id(metadata), .last_index = metadata.last_index};
}

}  // namespace seqlink::monitor
