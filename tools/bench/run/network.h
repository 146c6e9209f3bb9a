// The private network namespace of a single-machine run, and partitions inside it.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "seqlink/error.h"

namespace seqlink::bench {

// Moves the calling process to a new network namespace with only a loopback interface. Without
// CAP_SYS_ADMIN it also enters a new user namespace. Precondition: the process has one thread.
[[nodiscard]] Result<void> enter_network_namespace();

// Precondition of the functions below: enter_network_namespace succeeded.

// Fails if nftables rules cannot be installed.
[[nodiscard]] Result<void> check_partition_support();

// Drops the packets from `isolated_ips` to other addresses and, unless `is_one_way`, those in reverse.
[[nodiscard]] Result<void> add_partition(std::uint32_t partition_id,
                                         std::span<const std::string> isolated_ips, bool is_one_way);
[[nodiscard]] Result<void> remove_partition(std::uint32_t partition_id);

}  // namespace seqlink::bench
