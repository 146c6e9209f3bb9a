#include "transport/socket_limits.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "common/file.h"
#include "common/log.h"

namespace seqlink::transport {

std::uint64_t read_sysctl_field(std::string_view name, int field_index) {
  std::istringstream file(read_file(fmt::format("/proc/sys/{}", name)).value_or(""));
  std::uint64_t value = 0;
  for (int index = 0; index <= field_index; ++index) file >> value;
  return file ? value : kUnlimited;
}

SocketLimits read_socket_limits() {
  rlimit descriptors{};
  ::getrlimit(RLIMIT_NOFILE, &descriptors);
  const auto page_bytes = static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
  const std::uint64_t first_port = read_sysctl_field("net/ipv4/ip_local_port_range", 0);
  const std::uint64_t last_port = read_sysctl_field("net/ipv4/ip_local_port_range", 1);
  return {.descriptor_count = descriptors.rlim_cur,
          .ephemeral_port_count = last_port == kUnlimited ? kUnlimited : last_port - first_port + 1,
          .tcp_memory_bytes =
              std::min(read_sysctl_field("net/ipv4/tcp_mem", 2), kUnlimited / page_bytes) * page_bytes};
}

std::vector<std::string> list_low_limits(const SocketLimits& limits, std::uint64_t connection_count,
                                         std::uint64_t min_descriptor_count) {
  constexpr std::uint64_t kSpareDescriptorCount = 64;
  constexpr std::uint64_t kKibPerConnection = 16;  // The default size of a socket's send buffer.
  std::vector<std::string> problems;
  const auto check_limit = [&](std::string_view setting, std::uint64_t value, std::uint64_t required) {
    if (value >= required) return;
    problems.push_back(
        fmt::format("{} is {}, and {} connections need {}", setting, value, connection_count, required));
  };
  check_limit("the descriptor limit (ulimit -n)", limits.descriptor_count,
              std::max(connection_count + kSpareDescriptorCount, min_descriptor_count));
  check_limit("the port count of net.ipv4.ip_local_port_range", limits.ephemeral_port_count,
              connection_count);
  check_limit("the maximum of net.ipv4.tcp_mem, in KiB,", limits.tcp_memory_bytes >> 10,
              connection_count * kKibPerConnection);
  return problems;
}

void warn_about_low_limits(std::uint64_t connection_count, std::uint64_t min_descriptor_count) {
  for (const std::string& problem :
       list_low_limits(read_socket_limits(), connection_count, min_descriptor_count))
    SEQLINK_LOG(warning, "{}", problem);
}

}  // namespace seqlink::transport
