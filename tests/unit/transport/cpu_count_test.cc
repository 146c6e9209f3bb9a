#include "common/cpu_count.h"

#include <gtest/gtest.h>

#include <fstream>
#include <map>

namespace seqlink {
namespace {

std::size_t count_cpus_with_files(const std::map<std::string, std::string>& files) {
  const std::filesystem::path root = testing::TempDir() + "cpu_count_" + std::to_string(::getpid());
  for (const auto& [path, text] : files) {
    std::filesystem::create_directories((root / path).parent_path());
    std::ofstream(root / path) << text << '\n';
  }
  const std::size_t count = count_usable_cpus(root);
  std::filesystem::remove_all(root);
  return count;
}

TEST(CpuCountTest, LowestQuotaOfTheControlGroupsApplies) {
  const std::size_t affinity_count = count_cpus_with_files({});
  if (affinity_count < 2) GTEST_SKIP() << "the affinity mask has one CPU";
  const std::pair version_2{"proc/self/cgroup", "0::/slice/unit"};
  EXPECT_EQ(count_cpus_with_files({version_2, {"sys/fs/cgroup/slice/unit/cpu.max", "max 100000"}}),
            affinity_count);
  EXPECT_EQ(count_cpus_with_files({version_2, {"sys/fs/cgroup/cpu.max", "150000 100000"}}), 2U);
  EXPECT_EQ(count_cpus_with_files({version_2,
                                   {"sys/fs/cgroup/slice/cpu.max", "20000 100000"},
                                   {"sys/fs/cgroup/slice/unit/cpu.max", "400000 100000"}}),
            1U);
  EXPECT_EQ(count_cpus_with_files({{"proc/self/cgroup", "5:cpuset:/other\n4:cpu,cpuacct:/unit"},
                                   {"sys/fs/cgroup/cpu,cpuacct/unit/cpu.cfs_quota_us", "100000"},
                                   {"sys/fs/cgroup/cpu,cpuacct/unit/cpu.cfs_period_us", "100000"}}),
            1U);
}

}  // namespace
}  // namespace seqlink
