#include "common/cpu_count.h"

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <sstream>
#include <string>

#include "common/allocation.h"
#include "common/file.h"

namespace seqlink {
namespace {

std::size_t read_cpu_quota(const std::filesystem::path& group) {
  // Without a quota, version 2 has "max", and version 1 has -1.
  std::istringstream text(read_file(group / "cpu.max")
                              .value_or(read_file(group / "cpu.cfs_quota_us").value_or("") + " " +
                                        read_file(group / "cpu.cfs_period_us").value_or("")));
  std::int64_t quota_us = 0;
  std::int64_t period_us = 0;
  text >> quota_us >> period_us;
  return quota_us > 0 && period_us > 0 ? static_cast<std::size_t>((quota_us + period_us - 1) / period_us)
                                       : CPU_SETSIZE;
}

std::size_t read_lowest_cpu_quota(const std::filesystem::path& root) {
  std::size_t count = CPU_SETSIZE;
  // Each line is ID:CONTROLLERS:PATH, and that of version 2 has no controllers.
  std::istringstream lines(read_file(root / "proc/self/cgroup").value_or(""));
  lines.exceptions(std::ios::badbit);  // getline would hide std::bad_alloc.
  for (std::string id, controllers, path;
       std::getline(lines, id, ':') && std::getline(lines, controllers, ':') && std::getline(lines, path);) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos) continue;
    std::filesystem::path group = root / "sys/fs/cgroup" / controllers;
    count = std::min(count, read_cpu_quota(group));
    for (const auto& name : std::filesystem::path(path).relative_path())
      count = std::min(count, read_cpu_quota(group /= name));
  }
  return count;
}

}  // namespace

std::size_t count_usable_cpus(const std::filesystem::path& root) {
  cpu_set_t cpus;
  // The call fails only if the machine has more CPUs than the set holds.
  const std::size_t count = ::sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : CPU_SETSIZE;
  return std::min(count, retry_allocation([&] { return read_lowest_cpu_quota(root); }));
}

}  // namespace seqlink
