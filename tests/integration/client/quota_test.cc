// Quotas against real monitors, through the library and the command.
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

  static QuotaUsage get_usage(MonitorClient& client) {
    const QuotaList list = unwrap_result(client.list_quotas());
    EXPECT_EQ(list.usages.size() + list.quotas.size(), 1);
    return list.usages.at(0);
  }

  template <typename T>
  static void expect_refusal(const Result<T>& result, const std::string& expected_text) {
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::resource_exhausted);
    EXPECT_THAT(result.error().message, HasSubstr(expected_text));
  }
};

TEST_F(QuotaTest, DefaultLimitsATenantAndNoOther) {
  start_monitor();
  const auto noisy = create_client("client.noisy");
  const std::string value(kMaxValueBytes, 'v');
  for (std::size_t count = 1; count < kDefaultQuotaBytes / kMaxValueBytes; ++count)
    unwrap_result(noisy->put_value("client.noisy/" + std::to_string(count), value));
  expect_refusal(noisy->put_value("client.noisy/last", value),
                 "quota of client.noisy (max_bytes = 134217728)");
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
  EXPECT_EQ(get_usage(*first).stored_bytes, 4 * (kStoredKeyOverheadBytes + 10));

  const Lease lease = unwrap_result(second->grant_lease(std::chrono::minutes(10)));
  unwrap_result(
      second->commit_transaction({.operations = {PutValue{"a", "", lease.get_id()}, DeletePrefix{"b"}}}));
  unwrap_result(get_client().put_value("c", "of an administrator"));
  unwrap_result(first->put_value("d", "1"));
  kill_process("monitor.0");
  start_process("monitor.0");
  EXPECT_EQ(get_usage(*first).stored_bytes, kStoredKeyOverheadBytes + 2);
  EXPECT_EQ(get_usage(*second).stored_bytes, kStoredKeyOverheadBytes + 1);
  unwrap_result(lease.revoke());
  EXPECT_EQ(get_usage(*second).stored_bytes, 0);
}

TEST_F(QuotaTest, MostSpecificQuotaAppliesAndNeverRefusesAWriteThatAddsNothing) {
  start_monitor();
  const auto client = create_client("client.a");
  unwrap_result(client->put_value("client.a/key", "12"));
  run_json({"quota", "set", "*", "--max-mib", "1"});
  run_json({"quota", "set", "client.*", "--max-mib", "0"});
  EXPECT_EQ(client->commit_transaction({.operations = {PutValue{"client.a/key", "123"}}}).error().code,
            ErrorCode::resource_exhausted);
  unwrap_result(client->put_value("client.a/key", "21"));

  run_json({"quota", "set", "client.a", "--max-mib", "0.5"});
  unwrap_result(client->put_value("client.a/key", "123"));
  EXPECT_EQ(run_json({"quota", "list"}).at("usages").at(0).at("max_bytes"), 512 << 10);
  run_json({"quota", "remove", "client.a"});
  EXPECT_EQ(run_json({"quota", "list"}).at("quotas").size(), 2);
  expect_error({"quota", "remove", "client.a"}, 1, "not_found", "no quota");
  EXPECT_EQ(client->set_quota({"client.a", 1000}).error().code, ErrorCode::permission_denied);
}

TEST_F(QuotaTest, EachLimitComesFromTheMostSpecificQuotaThatSetsIt) {
  start_monitor();
  run_json({"quota", "set", "client.ab", "--max-watches", "1"});
  run_json({"quota", "set", "client.aa*", "--max-leases", "9"});
  run_json({"quota", "set", "client.*", "--max-watches", "5", "--max-leases", "6"});
  run_json({"quota", "set", "client.*", "--max-leases", "2"});
  EXPECT_EQ(get_usage(*create_client("client.ab")).limits, (Quota{"client.ab", kDefaultQuotaBytes, 2, 1, 1}));
  EXPECT_EQ(get_usage(*create_client("client.aab")).limits,
            (Quota{"client.aab", kDefaultQuotaBytes, 9, 5, 1}));
  expect_error({"quota", "set", "client.a"}, 2, "invalid_argument", "sets no limit");
  expect_error({"quota", "set", "client.a", "--max-leases", "1.5"}, 2, "invalid_argument", "integer");
  EXPECT_THAT(get_client().set_quota({.name = "a", .max_leases = UINT64_MAX}).error().message,
              HasSubstr("max_leases"));
}

TEST_F(QuotaTest, LeasesAndWatchesOfAllClientsOfATenantCountTogether) {
  start_cluster();
  wait_until("the quota is set", [this] {
    return get_client().set_quota({.name = "client.a", .max_leases = 1, .max_watches = 3}).has_value();
  });
  const auto first = create_client("client.a");
  auto second = create_client("client.a");
  const Lease lease = unwrap_result(first->grant_lease(std::chrono::minutes(10)));
  expect_refusal(second->grant_lease(std::chrono::minutes(10)), "quota of client.a (max_leases = 1)");
  EXPECT_EQ(get_usage(*second).lease_count, 1);

  std::vector<Watch> watches;
  // The clients of the tenant send no request for this.
  const auto wait_for_watch_count = [&](std::uint64_t count) {
    wait_until("the watches are counted", [&] {
      const QuotaList list = unwrap_result(get_client().list_quotas());
      const auto usage =
          std::ranges::find_if(list.usages, [](const QuotaUsage& item) { return item.name == "client.a"; });
      return usage != list.usages.end() && usage->watch_count == count;
    });
  };
  for (MonitorClient* client : {first.get(), second.get(), first.get()})
    watches.push_back(unwrap_result(client->watch_prefix("client.a/")));
  wait_until("a watch is refused", [&] {
    wait_for_watch_count(3);
    const Result<Watch> watch = second->watch_prefix("client.a/");
    if (!watch) expect_refusal(watch, "quota of client.a (max_watches = 3)");
    return !watch;
  });
  unwrap_result(create_client("client.b")->watch_prefix("client.b/"));
  // Of two monitors that fail in turn, at least one is not the monitor of a given client.
  for (int round = 0; round < 2; ++round) {
    const std::string leader_name = wait_for_leader();
    kill_process(leader_name);
    wait_for_watch_count(3);
    start_process(leader_name);
  }
  watches.pop_back();
  wait_for_watch_count(2);
  second.reset();
  wait_for_watch_count(1);

  unwrap_result(get_client().set_quota({.name = "client.a", .max_watches = 0}));
  unwrap_result(first->put_value("client.a/key", "value"));
  EXPECT_EQ(unwrap_result(watches[0].wait_for_change(kTimeout)).value().value, "value");
}

TEST_F(QuotaTest, MonitorsLimitTheSessionsOfATenantAndStayHealthy) {
  start_monitor();
  run_json({"quota", "set", "*", "--max-sessions", "1"});
  const auto first = create_client("client.a");
  unwrap_result(first->put_value("client.a/key", "value"));
  const auto second = create_client("client.a", {std::chrono::seconds(1)});
  wait_until("the error names the limit", [&] {
    const Result<GetResult> result = second->get_value("client.a/key");
    return !result && result.error().message.find("max_sessions") != std::string::npos;
  });
  unwrap_result(create_client("client.b")->put_value("client.b/key", "value"));
  run_json({"status", "--wait", "60"});
  run_json({"quota", "set", "client.a", "--max-sessions", "2"});
  wait_until("the client is admitted", [&] { return second->get_value("client.a/key").has_value(); });
}

TEST_F(QuotaTest, StoredResultsAreLimitedAndEndWithTheClientsNextWrite) {
  start_monitor();
  unwrap_result(get_client().set_quota({"client.a", 1 << 20}));
  const auto writer = create_client("client.a");
  const std::string value(900 << 10, 'v');
  unwrap_result(writer->put_value("client.a/large", value));
  const Transaction read{.operations = {GetValue{"client.a/large"}}};
  for (int count = 0; count < 40; ++count) unwrap_result(writer->commit_transaction(read));
  EXPECT_NEAR(get_usage(*writer).result_bytes, value.size(), 100);

  unwrap_result(create_client("client.a")->commit_transaction(read));
  const auto refused = create_client("client.a");
  expect_refusal(
      refused->commit_transaction({.operations = {GetValue{"client.a/large"}, PutValue{"client.a/key", ""}}}),
      "the transaction's result");
  EXPECT_FALSE(unwrap_result(refused->get_value("client.a/key")).entry);
  unwrap_result(refused->acquire_lock("client.a/lock"));
  unwrap_result(writer->put_value("client.a/key", ""));
  unwrap_result(refused->commit_transaction(read));
}

}  // namespace
}  // namespace seqlink::test
