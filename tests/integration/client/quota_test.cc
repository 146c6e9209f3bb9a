// The quota on stored bytes against real monitors, through the library and the command.
#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using testing::HasSubstr;

class QuotaTest : public CommandTest {
 protected:
  void start_monitor() {
    start_cluster({.monitor_count = 1});
    wait_until("quotas are enabled", [this] { return get_monitor_status("monitor.0").feature_version > 1; });
  }

  static std::uint64_t get_stored_bytes(MonitorClient& client) {
    const QuotaList list = unwrap_result(client.list_quotas());
    EXPECT_EQ(list.usages.size() + list.quotas.size(), 1);
    return list.usages.at(0).stored_bytes;
  }
};

TEST_F(QuotaTest, DefaultLimitsATenantAndNoOther) {
  start_monitor();
  const auto noisy = create_client("client.noisy");
  const std::string value(kMaxValueBytes, 'v');
  for (std::size_t count = 1; count < kDefaultQuotaBytes / kMaxValueBytes; ++count)
    unwrap_result(noisy->put_value("client.noisy/" + std::to_string(count), value));
  const Result<WriteResult> refused = noisy->put_value("client.noisy/last", value);
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::resource_exhausted);
  EXPECT_THAT(refused.error().message, HasSubstr("seqlink quota set client.noisy"));
  EXPECT_FALSE(unwrap_result(noisy->get_value("client.noisy/last")).entry);
  unwrap_result(create_client("client.quiet")->put_value("client.quiet/key", "value"));
}

TEST_F(QuotaTest, ReadGrantLimitsTheOwnPrefix) {
  start_monitor();
  run_json({"auth", "grant", "client.a", "read", "client.a/"});
  const auto client = create_client("client.a");
  const Result<WriteResult> refused = client->put_value("client.a/key", "value");
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::permission_denied);
  EXPECT_FALSE(unwrap_result(client->get_value("client.a/key")).entry);
}

TEST_F(QuotaTest, KeyIsChargedToItsLastWriterUntilItEnds) {
  start_monitor();
  unwrap_result(get_client().add_grant({"client.*", "", /*can_write=*/true}));
  const auto first = create_client("client.first");
  const auto second = create_client("client.second");
  for (const char* key : {"a", "b", "c", "d"}) unwrap_result(first->put_value(key, "123456789"));
  EXPECT_EQ(get_stored_bytes(*first), 4 * (kStoredKeyOverheadBytes + 10));

  const Lease lease = unwrap_result(second->grant_lease(std::chrono::minutes(10)));
  unwrap_result(
      second->commit_transaction({.operations = {PutValue{"a", "", lease.get_id()}, DeletePrefix{"b"}}}));
  unwrap_result(get_client().put_value("c", "of an administrator"));
  unwrap_result(first->put_value("d", "1"));
  kill_process("monitor.0");
  start_process("monitor.0");
  EXPECT_EQ(get_stored_bytes(*first), kStoredKeyOverheadBytes + 2);
  EXPECT_EQ(get_stored_bytes(*second), kStoredKeyOverheadBytes + 1);
  unwrap_result(lease.revoke());
  EXPECT_EQ(get_stored_bytes(*second), 0);
}

TEST_F(QuotaTest, MostSpecificQuotaAppliesAndNeverRefusesAWriteThatAddsNothing) {
  start_monitor();
  const auto client = create_client("client.a");
  unwrap_result(client->put_value("client.a/key", "12"));
  run_json({"quota", "set", "*", "1"});
  run_json({"quota", "set", "client.*", "0"});
  EXPECT_EQ(client->commit_transaction({.operations = {PutValue{"client.a/key", "123"}}}).error().code,
            ErrorCode::resource_exhausted);
  unwrap_result(client->put_value("client.a/key", "21"));

  run_json({"quota", "set", "client.a", "0.5"});
  unwrap_result(client->put_value("client.a/key", "123"));
  EXPECT_EQ(run_json({"quota", "list"}).at("usages").at(0).at("max_bytes"), 512 << 10);
  run_json({"quota", "remove", "client.a"});
  EXPECT_EQ(run_json({"quota", "list"}).at("quotas").size(), 2);
  expect_error({"quota", "remove", "client.a"}, 1, "not_found", "no quota");
  EXPECT_EQ(client->set_quota({"client.a", 1000}).error().code, ErrorCode::permission_denied);
}

}  // namespace
}  // namespace seqlink::test
