// The address of every process of a run, and which of them belong to this machine.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "bench/workload/workload.h"

namespace seqlink::bench {

struct ProcessPlacement {
  Address address;              // Where peers first reach it.
  std::uint16_t last_port = 0;  // It rebinds within address.port to last_port.
  bool listens_on_any_ip = false;
  bool is_local = true;
  std::vector<int> pinned_cores;  // Empty unless it has cores of its own.
};

struct Placement {
  std::vector<ProcessPlacement> daemons;
  std::vector<ProcessPlacement> monitors;
  bool is_multi_host = false;
  std::uint32_t host_index = 0;
  bool has_client = true;  // This machine runs the key-value clients and requests the mark-downs.
  Duration drain_time = std::chrono::seconds(30);
};

// Gives each process its own address in 127.NETWORK_NUMBER.0.0/16.
[[nodiscard]] Placement make_local_placement(const ClusterSpec& cluster, std::uint8_t network_number);

// Reads a hosts file and resolves its names. docs/guides/benchmarking.md describes the keys.
[[nodiscard]] Result<Placement> load_multi_host_placement(const std::filesystem::path& path,
                                                          const ClusterSpec& cluster,
                                                          std::uint32_t host_index);

[[nodiscard]] std::vector<std::uint32_t> list_local_indexes(const std::vector<ProcessPlacement>& processes);

}  // namespace seqlink::bench
