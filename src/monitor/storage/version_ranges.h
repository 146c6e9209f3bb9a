// How forced recoveries number the versions that clients see. Stateless.
//
// A version is a log index plus an offset, which each fork raises above all earlier versions. The new offset
// also applies to the kept entries above the fork's settled index, because given-up writes may have had their
// versions. Records are not rewritten: they hold the version at the time of the write.
#pragma once

#include <cstdint>
#include <vector>

namespace seqlink::monitor {

struct VersionRange {
  std::uint64_t settled_index = 0;  // The offset applies above it.
  std::uint64_t offset = 0;

  friend bool operator==(const VersionRange&, const VersionRange&) = default;
};
using VersionRanges = std::vector<VersionRange>;  // One for each fork, oldest first.

// Returns today's version of the entry that had `version` at any earlier time.
[[nodiscard]] inline std::uint64_t get_current_version(const VersionRanges& ranges, std::uint64_t version) {
  std::uint64_t index = version;
  for (const VersionRange& range : ranges) {
    if (version > range.settled_index + range.offset) index = version - range.offset;
  }
  std::uint64_t offset = 0;
  for (const VersionRange& range : ranges) {
    if (index > range.settled_index) offset = range.offset;
  }
  return index + offset;
}

}  // namespace seqlink::monitor
