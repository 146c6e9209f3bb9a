// Checks before a run that the machine's limits allow it.
#pragma once

#include <cstdint>

#include "seqlink/error.h"

namespace seqlink::bench {

struct ResourceNeeds {
  std::uint64_t descriptors_per_process = 0;
  std::uint64_t thread_count = 0;
  std::uint64_t socket_count = 0;
  std::uint64_t outgoing_connections_per_address = 0;
  std::uint64_t memory_bytes = 0;
};

struct SystemLimits {
  std::uint64_t descriptors_per_process = 0;
  std::uint64_t file_count = 0;
  std::uint64_t user_thread_count = 0;
  std::uint64_t pid_count = 0;
  std::uint64_t thread_count = 0;
  std::uint64_t existing_thread_count = 0;
  std::uint64_t ephemeral_port_count = 0;
  std::uint64_t tcp_memory_bytes = 0;
  std::uint64_t memory_bytes = 0;
};

// Raises the soft descriptor and process limits to the hard ones, which children inherit, and returns the
// limits. One that the kernel does not expose is unlimited.
[[nodiscard]] SystemLimits raise_and_read_system_limits();

// The error names each setting that is too low, its value and the required value.
[[nodiscard]] Result<void> check_system_limits(const SystemLimits& limits, const ResourceNeeds& needs);

}  // namespace seqlink::bench
