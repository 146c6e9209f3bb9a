#include <latch>
#include <thread>

#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;

using WatchTest = CommandTest;

TEST_F(WatchTest, DeliversEveryChangeOnceAndInOrderAcrossFailovers) {
  start_cluster();
  const auto watcher = create_client("admin.0");
  const Watch watch = unwrap_result(watcher->watch_prefix("watched/"));
  std::vector<std::uint64_t> versions;
  std::atomic<std::size_t> write_count = 0;
  std::jthread writer([&](const std::stop_token& stop_token) {
    for (; !stop_token.stop_requested(); ++write_count) {
      versions.push_back(get_client().put_value("watched/key", std::to_string(write_count)).value().index);
      EXPECT_FALSE(
          get_client().compare_and_set("watched/key", ExpectedVersion{0}, "never").value().is_applied);
      EXPECT_TRUE(get_client().put_value("other", ""));
    }
  });
  for (int round = 0; round < 3; ++round) {
    const std::string leader = wait_for_leader();
    kill_process(leader);
    wait_until("writes continue",
               [&, start_count = write_count.load()] { return write_count > start_count + 20; });
    start_process(leader);
    wait_for_voters();
  }
  writer = {};
  const std::uint64_t delete_version = unwrap_result(get_client().delete_key("watched/key")).index;
  for (std::size_t index = 0; index < versions.size(); ++index) {
    const KeyChange change = unwrap_result(watch.wait_for_change(kTimeout)).value();
    ASSERT_EQ(change.version, versions[index]);
    ASSERT_EQ(change.value, std::to_string(index));
  }
  EXPECT_EQ(unwrap_result(watch.wait_for_change(kTimeout)).value().value, std::nullopt);
  EXPECT_FALSE(unwrap_result(watch.wait_for_change(10ms)));
  EXPECT_GE(watch.get_version(), delete_version);
}

// A large value is left to a poll, and so is each change while the stream's monitor is paused.
TEST_F(WatchTest, NestedWatchesGetEveryChangeWhileEachMonitorPauses) {
  start_cluster();
  const auto watcher = create_client("admin.0");
  std::vector<Watch> watches;
  for (const char* prefix : {"", "watched/", "watched/", "watched/key"})
    watches.push_back(unwrap_result(watcher->watch_prefix(prefix)));
  for (const char* name : {"monitor.0", "monitor.1", "monitor.2"}) {
    pause_process(name);
    for (const std::size_t value_bytes : {1, 2, 600'000, 3}) {
      const std::string value(value_bytes, 'v');
      const std::uint64_t version = unwrap_result(get_client().put_value("watched/key", value)).index;
      for (const Watch& watch : watches) {
        const KeyChange change = unwrap_result(watch.wait_for_change(kTimeout)).value();
        ASSERT_EQ(change.version, version);
        ASSERT_TRUE(change.value == value);
      }
    }
    resume_process(name);
  }
}

TEST_F(WatchTest, ContinuesFromAFollowerIfTheLogOfTheLeaderStartsLater) {
  // Each election adds entries that count as 256 KiB, and the followers must keep the change through all.
  start_cluster({.monitor_toml = "[monitor]\nretained_log_mib = 8"});
  wait_until("every log is trimmed", [this] {
    unwrap_result(get_client().put_value("bulk", std::string(1 << 20, 'v')));
    return std::ranges::count(unwrap_result(get_client().get_monitor_statuses()), 0,
                              &MonitorStatus::log_base_index) == 0;
  });
  const std::uint64_t version = unwrap_result(get_client().put_value("watched/key", "")).index;
  wait_for_convergence();
  wipe_disk("monitor.0");
  start_process("monitor.0");
  wait_until("monitor.0 leads", [this] {
    wait_for_convergence();
    const std::string leader = wait_for_leader();
    if (leader == "monitor.0") return true;
    kill_process(leader);
    wait_for_leader();
    start_process(leader);
    return false;
  });
  ASSERT_GE(get_monitor_status("monitor.0").log_base_index, version);
  // A follower that is slow to answer counts as one that lacks the change.
  wait_until("a watch returns the change", [&] {
    const auto change = get_client().watch_prefix("watched/", version - 1).and_then([](const Watch& watch) {
      return watch.wait_for_change(kTimeout);
    });
    return change && change->value().version == version;
  });
}

TEST_F(WatchTest, SlowWatcherIsCancelledWithoutAGap) {
  start_cluster({.monitor_count = 1, .monitor_toml = "[monitor]\nretained_log_mib = 1"});
  const Watch watch = unwrap_result(get_client().watch_prefix(""));
  std::vector<std::uint64_t> versions;
  wait_until("the log is trimmed past all that the watch can have read ahead", [&] {
    versions.push_back(unwrap_result(get_client().put_value("key", std::string(1 << 20, 'v'))).index);
    return versions.size() > 10 && !get_client().watch_prefix("", versions[8]);
  });
  Result<std::optional<KeyChange>> change = watch.wait_for_change(kTimeout);
  for (std::size_t index = 0; change; change = watch.wait_for_change(kTimeout)) {
    ASSERT_EQ(change->value().version, versions.at(index++));
  }
  EXPECT_EQ(change.error().code, ErrorCode::not_found);
  EXPECT_THAT(change.error().message, testing::HasSubstr("the watch is cancelled"));
}

TEST_F(WatchTest, ReportsALostQuorumAndThenContinues) {
  start_cluster();
  const auto watcher = create_client("admin.0", {.request_timeout = 3s});
  const Watch watch = unwrap_result(watcher->watch_prefix("watched/"));
  const std::vector<std::string> followers = list_followers();
  for (const std::string& follower : followers) pause_process(follower);
  for (const Duration timeout : {Duration(kTimeout), Duration(1ms)}) {
    const auto result = watch.wait_for_change(timeout);
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::unavailable);
  }
  for (const std::string& follower : followers) resume_process(follower);
  wait_until("the watch is idle again", [&] { return watch.wait_for_change(1ms).has_value(); });
  const std::uint64_t version = unwrap_result(get_client().put_value("watched/key", "")).index;
  std::optional<KeyChange> change;
  wait_until("the change",
             [&] { return (change = watch.wait_for_change(1s).value_or(std::nullopt)).has_value(); });
  EXPECT_EQ(change.value().version, version);
}

TEST_F(WatchTest, FailoverLateInAWaitIsNoOutage) {
  start_cluster();
  const auto watcher = create_client("admin.0", {.request_timeout = 10s});
  const std::string leader = wait_for_leader();
  std::vector<std::jthread> waiters;
  while (waiters.size() < 50) {
    waiters.emplace_back([watch = unwrap_result(watcher->watch_prefix("watched/"))] {
      const auto change = watch.wait_for_change(11s);
      EXPECT_TRUE(change) << change.error().message;
    });
  }
  // The longest waits are then 1 s from their end, and a second one would end after request_timeout.
  std::this_thread::sleep_for(4s);
  pause_process(leader);
}

TEST_F(WatchTest, LargeWritesUnderAnotherPrefixAdvanceWatchesAndCancelNone) {
  start_cluster({.monitor_count = 1, .monitor_toml = "[monitor]\nretained_log_mib = 16"});
  std::vector<Watch> watches;
  while (watches.size() < 50) watches.push_back(unwrap_result(get_client().watch_prefix("config/")));
  std::uint64_t version = 0;
  for (int round = 0; round < 12; ++round) {
    unwrap_result(get_client().put_value("bulk", std::string(4 << 20, 'v')));
    if (round == 5) version = unwrap_result(get_client().put_value("config/key", "")).index;
  }
  for (const Watch& watch : watches) {
    EXPECT_EQ(unwrap_result(watch.wait_for_change(kTimeout)).value().version, version);
    wait_until("the watch has passed the other writes", [&] { return watch.get_version() >= version + 4; });
    EXPECT_FALSE(unwrap_result(watch.wait_for_change({})));
  }
}

TEST_F(WatchTest, WatchWithAFullBufferAdvancesToItsNextChange) {
  start_cluster({.monitor_count = 1, .monitor_toml = "[monitor]\nretained_log_mib = 16"});
  const Watch watch = unwrap_result(get_client().watch_prefix("config/"));
  unwrap_result(get_client().put_value("config/large", std::string(1 << 20, 'v')));
  // These keys exceed the leader's index of recent changes, and with their values its log.
  for (int round = 0; round < 30; ++round) {
    std::latch completions(100);
    for (int count = 0; count < 100; ++count) {
      get_client().put_value_async(std::string(kMaxKeyBytes, 'k'), std::string(20'000, 'v'),
                                   [&](const Result<WriteResult>& result) {
                                     EXPECT_TRUE(result);
                                     completions.count_down();
                                   });
    }
    completions.wait();
  }
  wait_until("the log is trimmed", [&] { return count_log_matches("monitor.0", "trimmed the log") > 0; });
  unwrap_result(get_client().put_value("config/next", "value"));
  for (const char* key : {"config/large", "config/next"})
    EXPECT_EQ(unwrap_result(watch.wait_for_change(kTimeout)).value_or(KeyChange{}).key, key);
}

TEST_F(WatchTest, CleanStopOfTheLeaderAdvancesAWaitingWatch) {
  start_cluster({.monitor_count = 1});
  const Watch watch = unwrap_result(get_client().watch_prefix("watched/"));
  std::uint64_t version = 0;
  // The monitor handles the watch's request no later than a read that follows it.
  for (int round = 0; round < 5; ++round) {
    unwrap_result(get_client().get_value("other"));
    version = unwrap_result(get_client().put_value("other", "")).index;
  }
  stop_process("monitor.0");
  wait_until("the watch has passed the other writes", [&] { return watch.get_version() >= version; });
}

TEST_F(WatchTest, EndsWithItsClient) {
  start_cluster({.monitor_count = 1});
  const Watch watch = unwrap_result(create_client("admin.0")->watch_prefix(""));
  const auto change = watch.wait_for_change(Duration::max());
  ASSERT_FALSE(change);
  EXPECT_EQ(change.error().code, ErrorCode::shutting_down);
}

TEST_F(WatchTest, CommandPrintsTheChangesAfterAList) {
  start_cluster({.monitor_count = 1});
  const std::string start = run_json({"kv", "list"}).at("index").dump();
  const std::string put = run_json({"kv", "put", "a/1", "x"}).at("index").dump();
  const std::string deletion = run_json({"kv", "delete", "a/1"}).at("index").dump();
  EXPECT_EQ(run_seqlink({"kv", "watch", "a/", "--after-version", start, "--limit", "2"}).standard_output,
            put + "\tput\ta/1\tx\n" + deletion + "\tdelete\ta/1\n");
  EXPECT_EQ(run_json({"kv", "watch", "--after-version", put, "--limit", "1"}).at("is_deleted"), true);
  expect_error({"kv", "watch", "--after-version", "1000"}, 2, "invalid_argument",
               "above the store's version");
}

}  // namespace
}  // namespace seqlink::test
