// The private network namespace of a single-machine run, and its packet filters and devices.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "bench/workload/workload.h"
#include "common/file.h"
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
// Drops only the packets between the two groups.
[[nodiscard]] Result<void> add_link_partition(std::uint32_t partition_id,
                                              std::span<const std::string> first_ips,
                                              std::span<const std::string> second_ips);
// Drops every packet from or to `ips`.
[[nodiscard]] Result<void> add_total_partition(std::uint32_t partition_id, std::span<const std::string> ips);
// Drops the TCP packets from or to `ips` that take the bad path.
[[nodiscard]] Result<void> add_bad_path(std::uint32_t partition_id, std::span<const std::string> ips,
                                        const BadPathSpec& spec);
// Drops the packets from or to `ips` of each TCP connection that is open now, as a firewall that has lost its
// state does.
[[nodiscard]] Result<void> add_flushed_firewall(std::uint32_t partition_id, std::span<const std::string> ips);
// Removes any of the filters above.
[[nodiscard]] Result<void> remove_partition(std::uint32_t partition_id);

[[nodiscard]] Result<void> run_nftables_commands(const std::string& commands);
[[nodiscard]] Result<void> set_loopback_mtu(std::uint32_t mtu_bytes);
// Creates a TAP device that accepts packets with loopback addresses. The descriptor does not block, and
// closing it removes the device.
[[nodiscard]] Result<FileDescriptor> create_tap_device(const std::string& name);

}  // namespace seqlink::bench
