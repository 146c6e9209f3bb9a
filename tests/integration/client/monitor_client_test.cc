#include <gmock/gmock.h>

#include <future>

#include "support/cluster/counter_load.h"
#include "support/cluster/test_cluster.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;

using MonitorClientTest = ClusterTest;

template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

TEST_F(MonitorClientTest, StoresBinaryEmptyAndMaximumSizeValues) {
  start_cluster();
  for (const auto& [key, value] : std::map<std::string, std::string>{
           {{"\0\xff", 2}, {"\xff\0", 2}},
           {"empty", ""},
           {std::string(kMaxKeyBytes, 'k'), std::string(kMaxValueBytes, 'v')}}) {
    const WriteResult write = unwrap_result(get_client().put_value(key, value));
    const GetResult read = unwrap_result(get_client().get_value(key));
    ASSERT_TRUE(read.entry);
    EXPECT_TRUE(read.entry->value == value);
    EXPECT_EQ(read.entry->version, write.index);
    EXPECT_TRUE(unwrap_result(get_client().compare_and_set(key, ExpectedValue{value}, value)).is_applied);
    EXPECT_TRUE(unwrap_result(get_client().delete_key(key)).is_applied);
    EXPECT_FALSE(unwrap_result(get_client().get_value(key)).entry);
  }
}

TEST_F(MonitorClientTest, ListsAPrefixInPages) {
  start_cluster();
  for (const char* key : {"a", "b/1", "b/2", "b/3", "c"}) unwrap_result(get_client().put_value(key, key));
  const ListPage first_page = unwrap_result(get_client().list_keys({.prefix = "b/", .limit = 2}));
  ASSERT_EQ(first_page.entries.size(), 2U);
  EXPECT_TRUE(first_page.has_more);
  const ListPage last_page =
      unwrap_result(get_client().list_keys({.prefix = "b/", .start_after = first_page.entries[1].key}));
  ASSERT_EQ(last_page.entries.size(), 1U);
  EXPECT_EQ(last_page.entries[0].value, "b/3");
  EXPECT_FALSE(last_page.has_more);
}

TEST_F(MonitorClientTest, AppliesEachWriteOnceAcrossLeaderKillsAndPauses) {
  start_cluster();
  CounterLoad load(get_client(), 32);
  for (int round = 0; round < 3; ++round) {
    load.wait_for_writes(200);
    const std::string killed_name = wait_for_leader();
    kill_process(killed_name);
    load.wait_for_writes(200);
    start_process(killed_name);
    wait_for_voters();
    const std::string paused_name = wait_for_leader();
    pause_process(paused_name);
    load.wait_for_writes(200);
    resume_process(paused_name);
    wait_for_voters();
  }
  load.stop_and_verify(get_client());
  wait_for_convergence();
}

TEST_F(MonitorClientTest, CompletesEachWriteOnceWhenTheLeaderIsOverloaded) {
  start_cluster({.monitor_count = 1});
  constexpr int kWriteCount = 96;  // Of 1 MiB each, which is three times what a leader keeps pending.
  std::array<std::promise<Result<WriteResult>>, kWriteCount> results;
  const auto client = create_client("admin.0");
  for (int index = 0; index < kWriteCount; ++index) {
    client->compare_and_set_async(
        std::to_string(index), ExpectedVersion{}, std::string(1 << 20, 'v'),
        [&, index](Result<WriteResult> result) { results[index].set_value(std::move(result)); });
  }
  for (auto& result : results) EXPECT_TRUE(unwrap_result(result.get_future().get()).is_applied);
}

TEST_F(MonitorClientTest, WriteWithoutQuorumIsUnavailableAndNeverApplied) {
  create_cluster();
  start_process("monitor.0");
  const auto client = create_client("admin.0", {.request_timeout = 1s});
  const auto result = client->put_value("key", "value");
  ASSERT_EQ(get_error_code(result), ErrorCode::unavailable);
  EXPECT_THAT(result.error().message, ::testing::HasSubstr("monitor.1: no connection"));
  start_process("monitor.1");
  start_process("monitor.2");
  wait_until("the client reaches a leader", [&] { return client->put_value("other", "").has_value(); });
  EXPECT_FALSE(unwrap_result(get_client().get_value("key")).entry);
}

TEST_F(MonitorClientTest, WriteThatReachedTheLeaderHasUnknownOutcome) {
  // The leader keeps its role for an election timeout after it loses its followers.
  start_cluster({.monitor_toml = "[monitor]\nelection_timeout_ms = 4000"});
  const auto client = create_client("admin.0", {.request_timeout = 2s});
  wait_until("the client reaches a leader", [&] { return client->put_value("key", "first").has_value(); });
  for (const std::string& name : list_followers()) pause_process(name);
  EXPECT_EQ(get_error_code(client->put_value("key", "second")), ErrorCode::outcome_unknown);
  EXPECT_EQ(get_error_code(client->get_value("key")), ErrorCode::unavailable);
}

TEST_F(MonitorClientTest, RefusesRequestsPastThePendingLimitAndFailsTheRestOnDestruction) {
  create_cluster();
  auto client = create_client("admin.0", {.request_timeout = kTimeout, .pending_limit_bytes = 3000});
  std::vector<std::optional<ErrorCode>> codes;
  for (int index = 0; index < 3; ++index) {
    client->put_value_async("key", std::string(1000, 'v'),
                            [&](const auto& result) { codes.push_back(get_error_code(result)); });
  }
  client.reset();
  EXPECT_THAT(codes, ::testing::ElementsAre(ErrorCode::would_block, ErrorCode::shutting_down,
                                            ErrorCode::shutting_down));
}

TEST_F(MonitorClientTest, BlockingCallInACallbackFailsAtOnce) {
  start_cluster({.monitor_count = 1});
  std::promise<std::optional<ErrorCode>> code;
  MonitorClient& client = get_client();
  client.get_value_async("key",
                         [&](const auto&) { code.set_value(get_error_code(client.get_value("key"))); });
  EXPECT_EQ(code.get_future().get(), ErrorCode::called_in_handler);
}

}  // namespace
}  // namespace seqlink::test
