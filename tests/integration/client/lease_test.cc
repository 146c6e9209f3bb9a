// Leases and locks against real monitors, through the library and the command.
#include <future>

#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr Duration kLongTtl = 600s;

class LeaseTest : public CommandTest {
 protected:
  static Result<TransactionResult> put_leased_key(MonitorClient& client, const std::string& key, LeaseId id) {
    return client.commit_transaction({.operations = {PutValue{key, "value", id}}});
  }

  std::size_t count_keys(const std::string& prefix) {
    return unwrap_result(get_client().list_keys({.prefix = prefix})).entries.size();
  }
};

TEST_F(LeaseTest, LeaseSurvivesARestartOfAllMonitorsAndEndsAsOneBatch) {
  start_cluster();
  std::optional<Lease> lease = unwrap_result(get_client().grant_lease(kLongTtl));
  for (const char* key : {"member/a", "member/b", "member/kept"})
    unwrap_result(put_leased_key(get_client(), key, lease->get_id()));
  unwrap_result(get_client().put_value("member/kept", "without a lease"));
  for (const char* name : {"monitor.0", "monitor.1", "monitor.2"}) kill_process(name);
  for (const char* name : {"monitor.0", "monitor.1", "monitor.2"}) start_process(name);
  EXPECT_EQ(unwrap_result(get_client().renew_lease(lease->get_id())).key_count, 2);

  const Watch watch = unwrap_result(get_client().watch_prefix("member/"));
  lease.reset();
  for (const std::string key : {"member/a", "member/b"}) {
    const KeyChange change = unwrap_result(watch.wait_for_change(kTimeout)).value();
    EXPECT_EQ(change.key, key);
    EXPECT_EQ(change.value, std::nullopt);
    EXPECT_EQ(change.is_last_in_batch, key == "member/b");
  }
  EXPECT_EQ(count_keys("member/"), 1);
}

TEST_F(LeaseTest, LeaseBelongsToItsCertificateNameAndNeedsGrantsForKeys) {
  start_cluster({.monitor_count = 1});
  const auto owner = create_client("client.owner");
  const auto other = create_client("client.other");
  const Lease lease = unwrap_result(owner->grant_lease(kLongTtl));
  const LeaseId id = lease.get_id();
  unwrap_result(put_leased_key(*owner, "client.owner/key", id));
  EXPECT_EQ(put_leased_key(*owner, "client.other/key", id).error().code, ErrorCode::permission_denied);
  const Error error = other->acquire_lock("client.owner/lock").error();
  EXPECT_EQ(error.code, ErrorCode::permission_denied);
  EXPECT_NE(error.message.find("no write grant that covers \"client.owner/lock\""), std::string::npos)
      << error.message;

  EXPECT_EQ(put_leased_key(*other, "client.other/key", id).error().code, ErrorCode::not_found);
  EXPECT_EQ(other->renew_lease(id).error().code, ErrorCode::not_found);
  EXPECT_EQ(other->revoke_lease(id).error().code, ErrorCode::not_found);
  EXPECT_EQ(unwrap_result(other->list_leases()).size(), 0);

  EXPECT_EQ(unwrap_result(get_client().list_leases()).at(0).owner_name, "client.owner");
  unwrap_result(get_client().revoke_lease(id));
  EXPECT_EQ(count_keys("client."), 0);
}

TEST_F(LeaseTest, WaitersGetTheLockInTheirOrderWithRisingTokens) {
  start_cluster({.monitor_count = 1});
  MonitorClient& client = get_client();
  const auto acquire_and_release = [&] {
    const Lock lock = unwrap_result(client.acquire_lock("lock", "", {.ttl = kLongTtl, .timeout = kTimeout}));
    unwrap_result(lock.release());
    return lock.get_fencing_token();
  };
  const Lock first = unwrap_result(client.acquire_lock("lock", "first", {.ttl = kLongTtl}));
  EXPECT_EQ(client.acquire_lock("lock", "", {.timeout = 0s}).error().code, ErrorCode::timed_out);
  std::vector<std::future<std::uint64_t>> waiters;
  while (waiters.size() < 4) {
    waiters.push_back(std::async(std::launch::async, acquire_and_release));
    wait_until("the waiter is queued", [&] { return count_keys("lock#waiter/") == waiters.size(); });
  }
  unwrap_result(first.release());
  const std::uint64_t last_token = acquire_and_release();

  std::uint64_t token = first.get_fencing_token();
  for (auto& waiter : waiters) {
    const std::uint64_t previous_token = std::exchange(token, waiter.get());
    EXPECT_GT(token, previous_token);
  }
  EXPECT_GT(last_token, token);
  EXPECT_EQ(count_keys("lock"), 0);
}

TEST_F(LeaseTest, CommandsManageLeases) {
  start_cluster({.monitor_count = 1});
  const std::string id = run_json({"lease", "grant", "600"}).at("lease_id");
  run_json({"kv", "put", "a", "1", "--lease", id});
  run_json({"kv", "transaction", "--put", "b", "2", "--put", "c", "3", "--lease", id});
  EXPECT_EQ(run_json({"lease", "renew", id}).at("key_count"), 3);
  EXPECT_EQ(run_json({"lease", "list"}).at("leases").at(0).at("lease_id"), id);
  run_json({"lease", "revoke", id});
  EXPECT_EQ(count_keys(""), 0);
  expect_error({"kv", "put", "a", "1", "--lease", id}, 1, "not_found", "lease " + id + " has ended");
  EXPECT_THAT(run_seqlink({"lease", "renew", "xyz"}).standard_error, HasSubstr("not the ID of a lease"));

  run_json({"lease", "grant", "1"});
  wait_until("the lease expires", [this] { return unwrap_result(get_client().list_leases()).empty(); });
}

TEST_F(LeaseTest, WatchCommandWithALimitPrintsTheWholeBatch) {
  start_cluster({.monitor_count = 1});
  const Lease lease = unwrap_result(get_client().grant_lease(kLongTtl));
  unwrap_result(put_leased_key(get_client(), "a", lease.get_id()));
  const std::uint64_t version = unwrap_result(put_leased_key(get_client(), "b", lease.get_id())).index;
  unwrap_result(lease.revoke());
  EXPECT_THAT(run_seqlink({"kv", "watch", "", "--limit", "1", "--after-version", std::to_string(version)})
                  .standard_output,
              HasSubstr("delete\tb\n"));
}

TEST_F(LeaseTest, LockCommandRunsAProgramAndStopsItWhenTheLockIsLost) {
  start_cluster({.monitor_count = 1});
  const auto make_arguments = [this](Arguments arguments, const std::string& script) {
    arguments = make_command_line(std::move(arguments));
    arguments.insert(arguments.end(), {"--", "sh", "-c", script});
    return arguments;
  };
  const Watch watch = unwrap_result(get_client().watch_prefix("lock"));
  const deploy::ProgramResult result = unwrap_result(deploy::run_program(
      make_arguments({"lock", "lock", "--ttl", "600"}, "echo $SEQLINK_FENCING_TOKEN; exit 7")));
  EXPECT_EQ(result.exit_status, 7) << result.standard_error;
  EXPECT_THAT(unwrap_result(watch.wait_for_change(kTimeout)).value().key, HasSubstr("lock#waiter/"));
  EXPECT_EQ(result.standard_output,
            std::to_string(unwrap_result(watch.wait_for_change(kTimeout)).value().version) + "\n");
  EXPECT_EQ(count_keys("lock"), 0);

  deploy::ChildProcess leader = unwrap_result(deploy::ChildProcess::start_program(
      make_arguments({"election", "join", "leader", "first"}, "exec sleep 600"),
      get_temporary_directory() / "command.log"));
  EXPECT_EQ(run_json({"election", "leader", "leader", "--wait", "60"}).at("name"), "first");
  expect_error({"lock", "leader", "--wait", "0"}, 3, "timed_out", "the lock \"leader\"");
  unwrap_result(get_client().delete_key("leader"));
  EXPECT_EQ(leader.wait_for_exit(kTimeout), 1);
}

}  // namespace
}  // namespace seqlink::test
