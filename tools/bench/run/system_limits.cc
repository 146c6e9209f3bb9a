#include "bench/run/system_limits.h"

#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/sysinfo.h>

#include <vector>

#include "transport/socket_limits.h"

namespace seqlink::bench {
namespace {

using transport::read_sysctl_field;

std::uint64_t raise_soft_limit(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(resource, &limit);
  return limit.rlim_max;
}

}  // namespace

SystemLimits raise_and_read_system_limits() {
  struct sysinfo system{};
  ::sysinfo(&system);
  const transport::SocketLimits socket_limits = transport::read_socket_limits();
  return {
      .descriptors_per_process = raise_soft_limit(RLIMIT_NOFILE),
      .file_count = read_sysctl_field("fs/file-max"),
      .user_thread_count = raise_soft_limit(RLIMIT_NPROC),
      .pid_count = read_sysctl_field("kernel/pid_max"),
      .thread_count = read_sysctl_field("kernel/threads-max"),
      .existing_thread_count = system.procs,
      .ephemeral_port_count = socket_limits.ephemeral_port_count,
      .tcp_memory_bytes = socket_limits.tcp_memory_bytes,
      .memory_bytes = std::uint64_t{system.totalram} * system.mem_unit,
  };
}

Result<void> check_system_limits(const SystemLimits& limits, const ResourceNeeds& needs) {
  std::vector<std::string> problems;
  const auto check_limit = [&](std::string_view setting, std::uint64_t value, std::uint64_t required) {
    if (value < required)
      problems.push_back(fmt::format("{} is {}, and the run needs {}", setting, value, required));
  };
  constexpr std::uint64_t kPageBytes = 4096;  // The least that a socket with queued data is charged.
  const std::uint64_t thread_count = limits.existing_thread_count + needs.thread_count;
  check_limit("the hard descriptor limit (ulimit -Hn)", limits.descriptors_per_process,
              needs.descriptors_per_process);
  check_limit("fs.file-max", limits.file_count, needs.socket_count);
  check_limit("the hard process limit (ulimit -Hu)", limits.user_thread_count, needs.thread_count);
  check_limit("kernel.pid_max", limits.pid_count, thread_count);
  check_limit("kernel.threads-max", limits.thread_count, thread_count);
  check_limit("the port count of net.ipv4.ip_local_port_range", limits.ephemeral_port_count,
              needs.outgoing_connections_per_address);
  check_limit("the maximum of net.ipv4.tcp_mem, in 4 KiB pages,", limits.tcp_memory_bytes / kPageBytes,
              needs.socket_count);
  check_limit("the machine's memory, in MiB,", limits.memory_bytes >> 20, needs.memory_bytes >> 20);
  if (problems.empty()) return {};
  return make_error(ErrorCode::unavailable, fmt::format("{}", fmt::join(problems, "; ")));
}

}  // namespace seqlink::bench
