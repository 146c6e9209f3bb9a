#include "messenger/bad_path_table.h"

#include <gtest/gtest.h>

namespace seqlink::detail {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1h};

TEST(BadPathTableTest, PathIsListedUntilItsLifetimeAfterTheLastReplacement) {
  BadPathTable table;
  table.record_replacement("192.0.2.1", "192.0.2.2", "daemon.1", kStartTime);
  table.record_replacement("192.0.2.1", "192.0.2.2", "daemon.2", kStartTime + 1min);
  const std::vector<BadPath> paths = table.list_paths(kStartTime + BadPath::kLifetime);
  ASSERT_EQ(paths.size(), 1U);
  EXPECT_EQ(paths[0].replacement_count, 2U);
  EXPECT_EQ(paths[0].peer_name, "daemon.2");
  EXPECT_TRUE(table.list_paths(kStartTime + 1min + BadPath::kLifetime).empty());
  EXPECT_EQ(table.get_replacement_count(), 2U);
}

TEST(BadPathTableTest, OnlyThePathsWithTheMostReplacementsAreListed) {
  BadPathTable table;
  for (int host = 1; host <= 20; ++host) {
    for (int count = 0; count < host; ++count)
      table.record_replacement("192.0.2.100", "192.0.2." + std::to_string(host), "daemon.1", kStartTime);
  }
  const std::vector<BadPath> paths = table.list_paths(kStartTime);
  ASSERT_EQ(paths.size(), BadPath::kMaxListedCount);
  EXPECT_EQ(paths.front().remote_ip, "192.0.2.20");
  EXPECT_EQ(paths.back().remote_ip, "192.0.2.11");
}

}  // namespace
}  // namespace seqlink::detail
