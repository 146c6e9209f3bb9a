// Daemons follow the quotas through monitors that lag, over a network that loses and reorders.
#include "client/quota_updates.h"

#include <gtest/gtest.h>

#include <random>

#include "monitor/state/access_policy.h"

namespace seqlink::monitor {
namespace {

using client::proto::AccessPolicy;

TEST(QuotaUpdatesTest, DaemonAlwaysHasACommittedTableAndReachesTheLast) {
  const std::array<std::string, 5> names{"*", "client.*", "client.a*", "client.a", "client.b"};
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    std::vector policies{std::make_shared<const AccessPolicy>()};  // By version.
    const auto make_limits = [&](std::uint64_t version) {
      return client::QuotaTable(policies.at(version)->quotas()).make_tenant_limits();
    };
    client::QuotaPublisher publisher;
    client::QuotaFollower follower;
    TenantLimitTable limits;
    std::vector<std::string> updates_in_flight;
    const auto send_status = [&](std::uint64_t monitor_version) {
      publisher.set_policy(policies[monitor_version], /*first_version=*/0);
      if (const std::string* update = publisher.get_update(follower.get_version()))
        updates_in_flight.push_back(*update);
    };
    for (int step = 0; step < 60; ++step) {
      Quota quota{.name = names[random() % names.size()]};
      quota.*client::kQuotaFields[random() % client::kQuotaFields.size()].member = 1 + random() % 2;
      client::proto::ChangeAccess change;
      *(random() % 8 == 0 ? change.mutable_remove_quota() : change.mutable_set_quota()) =
          client::encode_quota(quota);
      AccessPolicy policy = *policies.back();
      ASSERT_TRUE(apply_access_change(policy, change, policies.size()));
      policies.push_back(std::make_shared<const AccessPolicy>(std::move(policy)));
      send_status(policies.size() - 1 - random() % std::min<std::size_t>(5, policies.size()));
      if (updates_in_flight.empty() || random() % 2 == 0) continue;
      const std::size_t age = random() % std::min<std::size_t>(4, updates_in_flight.size());
      limits = follower.apply_update(updates_in_flight.rbegin()[static_cast<std::ptrdiff_t>(age)])
                   .value_or(limits);
      ASSERT_EQ(limits, make_limits(follower.get_version()));
    }
    send_status(policies.size() - 1);
    EXPECT_EQ(follower.apply_update(updates_in_flight.back()).value_or(limits),
              make_limits(policies.size() - 1));
    EXPECT_EQ(publisher.get_update(follower.get_version()), nullptr);

    // A forced recovery gives up the later changes.
    publisher.set_policy(policies[10], /*first_version=*/1000);
    EXPECT_EQ(
        follower.apply_update(*publisher.get_update(follower.get_version())).value_or(TenantLimitTable()),
        make_limits(10));
  }
}

}  // namespace
}  // namespace seqlink::monitor
