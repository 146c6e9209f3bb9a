// The order of member lists across forced recoveries. Stateless.
#pragma once

#include "consensus/membership.h"
#include "monitor/state/first_version.h"

namespace seqlink::monitor {

// The list's log index, plus an offset that each fork raises above the versions of the lists that it gave up.
[[nodiscard]] inline std::uint64_t compute_list_version(const consensus::Membership& membership) {
  std::uint64_t offset = 0;
  for (const consensus::Fork& fork : membership.forks) {
    if (fork.is_growth()) continue;
    offset =
        compute_first_version(fork.parent.index.value + offset, fork.term.value) - fork.parent.index.value;
  }
  return membership.index.value + offset;
}

}  // namespace seqlink::monitor
