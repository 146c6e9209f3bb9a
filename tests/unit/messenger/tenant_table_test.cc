#include "messenger/tenant_table.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace seqlink::detail {
namespace {

// Clients dial in random order until each has a session or is refused, and then the evicted ones dial again.
TEST(TenantTableTest, FullGroupConvergesToMaxMinFairSharesInAnyOrder) {
  constexpr std::size_t kCapacity = 100;
  constexpr std::array<std::size_t, 5> kDemands{1, 9, 40, 200, 500};
  constexpr std::array<std::size_t, 5> kExpectedShares{1, 9, 30, 30, 30};
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::vector<std::string> names;
    for (std::size_t tenant = 0; tenant < kDemands.size(); ++tenant) {
      for (std::size_t instance = 0; instance < kDemands[tenant]; ++instance)
        names.push_back(fmt::format("client.{}#{}", tenant, instance));
    }
    std::ranges::shuffle(names, std::mt19937(seed));
    TenantTable table;
    std::set<std::string> admitted_names;
    for (const bool is_first_round : {true, false}) {
      for (const std::string& name : names) {
        if (admitted_names.contains(name)) continue;
        if (admitted_names.size() == kCapacity) {
          const std::optional<std::string> victim = table.choose_victim(name);
          if (!victim) continue;
          ASSERT_TRUE(is_first_round) << name << " evicts " << *victim << ", seed " << seed;
          ASSERT_TRUE(table.remove_client(*victim));
          ASSERT_FALSE(table.remove_client(*victim));
          admitted_names.erase(*victim);
        }
        table.add_client(name);
        admitted_names.insert(name);
      }
    }
    for (std::size_t tenant = 0; tenant < kDemands.size(); ++tenant)
      EXPECT_EQ(table.count_clients(fmt::format("client.{}", tenant)), kExpectedShares[tenant])
          << "seed " << seed;
  }
}

TEST(TenantTableTest, FullGroupFollowsChangedWeights) {
  TenantTable table;
  for (int instance = 0; instance < 40; ++instance) table.add_client(fmt::format("client.a#{}", instance), 9);
  table.update_weights([](std::string_view) { return 1; });
  for (int instance = 0; instance < 40; ++instance) {
    const std::string name = fmt::format("client.b#{}", instance);
    if (const auto victim = table.choose_victim(name, 3); victim && table.remove_client(*victim))
      table.add_client(name, 3);
  }
  EXPECT_EQ(table.count_clients("client.a"), 10);
  EXPECT_EQ(table.count_clients("client.b"), 30);
  EXPECT_FALSE(table.choose_victim("client.a#40", 1));
}

}  // namespace
}  // namespace seqlink::detail
