// The operating system's limits on a process's connections. Stateless.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

namespace seqlink::transport {

inline constexpr std::uint64_t kUnlimited = std::numeric_limits<std::int64_t>::max();

// `name` is a path under /proc/sys. Returns kUnlimited if it cannot be read.
[[nodiscard]] std::uint64_t read_sysctl_field(std::string_view name, int field_index = 0);

struct SocketLimits {
  std::uint64_t descriptor_count = kUnlimited;
  std::uint64_t ephemeral_port_count = kUnlimited;
  std::uint64_t tcp_memory_bytes = kUnlimited;
};

[[nodiscard]] SocketLimits read_socket_limits();

// One sentence for each limit that is too low for `connection_count`. It names the setting.
// `min_descriptor_count` is for a process that needs more than one descriptor for each connection.
[[nodiscard]] std::vector<std::string> list_low_limits(const SocketLimits& limits,
                                                       std::uint64_t connection_count,
                                                       std::uint64_t min_descriptor_count = 0);

// Logs list_low_limits for this process.
void warn_about_low_limits(std::uint64_t connection_count, std::uint64_t min_descriptor_count = 0);

}  // namespace seqlink::transport
