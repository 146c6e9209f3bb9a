#include "monitor/service/watch_quota.h"

#include <gtest/gtest.h>

namespace seqlink::monitor {
namespace {

TEST(WatchQuotaTest, LimitsATenantThatReportsNoCountAndKeepsAReserveForOthers) {
  google::protobuf::RepeatedPtrField<client::proto::Quota> stored;
  *stored.Add() = client::encode_quota({.name = "client.limited", .max_watches = 10});
  const client::QuotaTable quotas(stored);
  WatchQuota quota(quotas, /*max_count=*/5000, /*max_bytes=*/1 << 20);
  const auto count_admitted = [&](const std::string& tenant_name) {
    std::size_t count = 0;
    while (quota.try_admit_watch(tenant_name + "#" + std::to_string(count), 1)) ++count;
    return count;
  };
  EXPECT_EQ(count_admitted("client.limited"), 10 + WatchQuota::kClosedWatchCount);
  EXPECT_EQ(count_admitted("client.greedy"), 5000 - 10 - WatchQuota::kClosedWatchCount);
  EXPECT_EQ(count_admitted("client.late"), WatchQuota::kReservedCountPerTenant);
  quota.release_watch("client.late#0", 1);
  EXPECT_EQ(count_admitted("client.late"), 1);
}

}  // namespace
}  // namespace seqlink::monitor
