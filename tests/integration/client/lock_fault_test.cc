// Waiters and holders of locks whose requests are late, lost or refused.
#include <future>
#include <thread>

#include "common/address.h"
#include "common/file.h"
#include "integration/client/monitor_proxy.h"
#include "support/cluster/command_test.h"

namespace {
std::atomic<std::time_t> suspended_seconds = 0;
}

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's --wrap names them.
extern "C" int __real_clock_gettime(clockid_t clock, timespec* time);
extern "C" int __wrap_clock_gettime(clockid_t clock, timespec* time) {
  const int status = __real_clock_gettime(clock, time);
  if (clock == CLOCK_BOOTTIME) time->tv_sec += suspended_seconds;
  return status;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;
using Request = MonitorProxy::Request;
using Response = MonitorProxy::Response;

constexpr Duration kLongTtl = 600s;
constexpr const char* kKey = "client.0/lock";

bool creates_lock_key(const Request& request) {
  return std::ranges::any_of(request.transaction().operations(),
                             [](const auto& operation) { return operation.key() == kKey; });
}

class LockFaultTest : public CommandTest {
 protected:
  Lock acquire_first_lock() { return unwrap_result(get_client().acquire_lock(kKey, "", {.ttl = kLongTtl})); }

  static std::future<Result<Lock>> start_waiter(MonitorClient& client, const LockOptions& options) {
    return std::async(std::launch::async,
                      [&client, options] { return client.acquire_lock(kKey, "", options); });
  }

  std::vector<KeyValue> list_waiters() {
    return unwrap_result(get_client().list_keys({.prefix = std::string(kKey) + "#waiter/"})).entries;
  }

  // Returns the version of the only waiter's key, once that exceeds `after_version`.
  std::uint64_t wait_until_queued(std::uint64_t after_version = 0) {
    std::vector<KeyValue> waiters;
    wait_until("the waiter is queued", [&] {
      waiters = list_waiters();
      return waiters.size() == 1 && waiters[0].version > after_version;
    });
    return waiters[0].version;
  }
};

TEST_F(LockFaultTest, LockThatEndsBeforeItsResponseArrivesIsAcquiredAgain) {
  start_cluster({.monitor_count = 1});
  std::atomic<std::uint64_t> lost_token = 0;
  const auto delay_first_acquisition = [&](const Request& request, const Response& response) {
    if (!creates_lock_key(request) || !response.is_applied() || lost_token != 0) return true;
    lost_token = response.index();
    for (const LeaseInfo& lease : unwrap_result(get_client().list_leases()))
      std::ignore = get_client().revoke_lease(lease.id);
    std::this_thread::sleep_for(kMinLeaseTtl);
    return true;
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_response = delay_first_acquisition});
  const auto client = proxy.create_client();
  const Lock lock = unwrap_result(client->acquire_lock(kKey, "", {.ttl = kMinLeaseTtl, .timeout = kTimeout}));
  EXPECT_GT(lock.get_fencing_token(), lost_token);
}

TEST_F(LockFaultTest, WaiterKeepsALockWhoseCommitHasAnUnknownOutcome) {
  start_cluster({.monitor_count = 1});
  const Lock first = acquire_first_lock();
  std::atomic<std::uint64_t> token = 0;
  std::atomic<bool> is_waiting = false;
  const auto hide_first_result = [&](const Request& request, Response& response) {
    if (request.has_watch()) is_waiting = true;
    if (!creates_lock_key(request) || !response.is_applied()) return true;
    if (token == 0) {
      token = response.index();
      response.set_code(client::proto::OUTCOME_UNKNOWN);
    } else if (response.index() == token) {
      response.set_code(client::proto::RECORD_EXPIRED);
    }
    return true;
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_response = hide_first_result});
  const auto client = proxy.create_client();
  auto waiter = start_waiter(*client, {.ttl = kLongTtl, .timeout = kTimeout});
  wait_until("the waiter watches the holder", [&] { return is_waiting.load(); });
  unwrap_result(first.release());
  const Lock lock = unwrap_result(waiter.get());
  EXPECT_EQ(lock.get_fencing_token(), token);
}

TEST_F(LockFaultTest, CallerOfAFreeLockIsAheadOfAWaiterThatQueuesBeforeItsCommit) {
  start_cluster({.monitor_count = 1});
  std::atomic<std::size_t> queue_length = 0;
  const auto count_waiters = [&](const Request& request) {
    if (creates_lock_key(request)) queue_length = list_waiters().size();
    return true;
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_request = count_waiters});
  unwrap_result(proxy.create_client()->acquire_lock(kKey, "", {.ttl = kLongTtl}));
  EXPECT_EQ(queue_length, 1);
  EXPECT_TRUE(list_waiters().empty());
}

TEST_F(LockFaultTest, WaiterQueuesAgainAfterItsLeaseEndsAndFailsOnceItIsFenced) {
  start_cluster({.monitor_count = 1});
  const Lock first = acquire_first_lock();
  const auto client = create_client("client.0");
  auto waiter = start_waiter(*client, {.ttl = 2s, .timeout = kTimeout});
  const std::uint64_t version = wait_until_queued();
  for (const LeaseInfo& lease : unwrap_result(client->list_leases()))
    std::ignore = client->revoke_lease(lease.id);
  wait_until_queued(version);
  unwrap_result(get_client().blocklist_client(client->get_client_id()));
  EXPECT_EQ(waiter.get().error().code, ErrorCode::fenced);
}

TEST_F(LockFaultTest, WaiterKeepsItsPositionIfItsWatchIsCancelled) {
  start_cluster({.monitor_count = 1});
  const Lock first = acquire_first_lock();
  constexpr int kCancellationCount = 4;
  std::atomic<int> watch_count = 0;
  std::atomic<int> grant_count = 0;
  const auto cancel_first_watches = [&](const Request& request, Response& response) {
    if (request.has_watch() && ++watch_count <= kCancellationCount)
      response.set_code(client::proto::NOT_FOUND);
    if (request.has_transaction() && response.is_applied() &&
        request.transaction().operations(0).ttl_ms() > 0)
      ++grant_count;
    return true;
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_response = cancel_first_watches});
  const auto client = proxy.create_client();
  auto waiter = start_waiter(*client, {.ttl = kLongTtl, .timeout = kTimeout});
  wait_until("a watch continues", [&] { return watch_count > kCancellationCount; });
  unwrap_result(first.release());
  unwrap_result(waiter.get());
  EXPECT_EQ(grant_count, 1);
}

TEST_F(LockFaultTest, LowerWatchQuotaDoesNotEndAWait) {
  start_cluster({.monitor_count = 1});
  unwrap_result(get_client().put_value(kKey, ""));
  std::atomic<std::uint64_t> watched_version = 0;
  const auto record_watch = [&](const Request& request, const Response& response) {
    if (request.has_watch()) watched_version = request.watch().after_version();
    EXPECT_FALSE(response.exceeds_quota());
    return true;
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_response = record_watch});
  const auto client = proxy.create_client();
  auto waiter = start_waiter(*client, {.ttl = kLongTtl, .timeout = kTimeout});
  wait_until("the first watch", [&] { return watched_version > 0; });
  run_json({"quota", "set", "client.0", "--max-watches", "0"});
  const std::uint64_t version = unwrap_result(get_client().put_value(kKey, "")).index;
  wait_until("the next watch", [&] { return watched_version >= version; });
  unwrap_result(get_client().delete_key(kKey));
  unwrap_result(waiter.get());
}

TEST_F(LockFaultTest, WaitIsCancelledAlthoughTheKeyChangesAfterEachRead) {
  start_cluster({.monitor_count = 1});
  unwrap_result(get_client().put_value(kKey, ""));
  constexpr int kMaxWriteCount = 50;
  std::atomic<int> write_count = 0;
  const auto rewrite_key = [&](const Request& request, const Response&) {
    if (request.has_get() && ++write_count < kMaxWriteCount) unwrap_result(get_client().put_value(kKey, ""));
    return true;
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_response = rewrite_key});
  const LockOptions options{.ttl = kLongTtl, .should_continue = [&] { return write_count < 3; }};
  EXPECT_EQ(proxy.create_client()->acquire_lock(kKey, "", options).error().code, ErrorCode::cancelled);
  EXPECT_LT(write_count, kMaxWriteCount);
}

TEST_F(LockFaultTest, WaitIsCancelledDuringAnOutageBeforeTheRequestTimeout) {
  start_cluster({.monitor_count = 1});
  unwrap_result(get_client().put_value(kKey, ""));
  auto client = create_client("client.0");
  std::atomic<bool> is_cancelled = false;
  auto waiter = start_waiter(*client, {.ttl = kLongTtl, .should_continue = [&] { return !is_cancelled; }});
  wait_until_queued();
  kill_process("monitor.0");
  const TimePoint start_time = Clock::now();
  is_cancelled = true;
  EXPECT_EQ(waiter.get().error().code, ErrorCode::cancelled);
  client.reset();
  EXPECT_LT(Clock::now() - start_time, kTimeout / 2);
}

TEST_F(LockFaultTest, LockIsNotHeldAfterASuspendOfOneTtl) {
  start_cluster({.monitor_count = 1});
  const auto was_lost = std::make_shared<std::atomic<bool>>(false);
  const Lock lock = acquire_first_lock();
  lock.wait_until_lost_async([was_lost](bool is_lost) { *was_lost = is_lost; });
  suspended_seconds += kLongTtl / 1s;
  ASSERT_FALSE(lock.is_held());
  EXPECT_TRUE(unwrap_result(lock.wait_until_lost(0s)));
  wait_until("the callback", [&] { return was_lost->load(); });
}

TEST_F(LockFaultTest, DestroyedLockIsReleasedAlthoughItsIdleClientClosesNext) {
  start_cluster({.monitor_count = 1});
  {
    const auto client = create_client("client.0");
    const Lock lock = unwrap_result(client->acquire_lock(kKey, "", {.ttl = kLongTtl}));
    std::this_thread::sleep_for(300ms);  // Its next request then waits for a probe.
  }
  wait_until("the release", [this] { return !unwrap_result(get_client().get_value(kKey)).entry; });
}

TEST_F(LockFaultTest, RenewalNeedsNeitherAProbeNorTheClientsOwnMonitor) {
  start_cluster();
  std::atomic<bool> is_home = false;
  const auto drop_renewals = [&](const Request& request) {
    if (request.has_transaction()) is_home = true;
    return !request.has_renew_lease();
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_request = drop_renewals});
  std::unique_ptr<MonitorClient> client;
  wait_until("a client that has chosen the proxy", [&] {
    client = proxy.create_client();
    unwrap_result(client->commit_transaction({.operations = {DeleteKey{kKey}}}));
    return is_home.load();
  });
  constexpr Duration kTtl = 4s;
  const Lease lease = unwrap_result(client->grant_lease(kTtl));
  std::this_thread::sleep_for(kTtl + 500ms);
  EXPECT_EQ(unwrap_result(get_client().list_leases()).size(), 1);
}

TEST_F(LockFaultTest, LateRenewalDialsNoMonitorForAQuarterOfTheTtlWhileItsOwnIsReachable) {
  start_cluster();
  std::atomic<bool> is_home = false;
  const auto drop_renewals = [&](const Request& request) {
    if (request.has_transaction()) is_home = true;
    return !request.has_renew_lease();
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_request = drop_renewals});
  constexpr Duration kTtl = 4s;
  constexpr Duration kAge = kTtl / 3 + kTtl / 4;
  // A client can also choose another monitor, or leave the proxy because load has delayed a probe.
  wait_until("a lease that no other monitor has renewed", [&] {
    const auto client = proxy.create_client();
    is_home = false;
    const Lease lease = unwrap_result(client->grant_lease(kTtl));
    if (!is_home) return false;
    std::this_thread::sleep_for(kAge);
    return std::ranges::any_of(unwrap_result(get_client().list_leases()), [&](const LeaseInfo& info) {
      return info.id == lease.get_id() && info.remaining_ttl < kTtl / 2;
    });
  });
}

TEST_F(LockFaultTest, ManyLeasesAreRenewedThroughFollowersWhileTheLeaderIsUnreachable) {
  start_cluster();
  for (std::string leader; (leader = wait_for_leader()) != "monitor.0"; start_process(leader))
    kill_process(leader);
  std::atomic<bool> is_home = false;
  std::atomic<bool> is_cut = false;
  const auto drop_renewals = [&](const Request& request) {
    if (request.has_transaction()) is_home = true;
    return !is_cut || !request.has_renew_lease();
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_request = drop_renewals});
  std::unique_ptr<MonitorClient> client;
  wait_until("a client that has chosen the proxy", [&] {
    client = proxy.create_client();
    unwrap_result(client->commit_transaction({.operations = {DeleteKey{kKey}}}));
    return is_home.load();
  });
  constexpr Duration kTtl = 8s;
  constexpr std::size_t kLeaseCount = 100;
  std::vector<Lease> leases;
  while (leases.size() < kLeaseCount) leases.push_back(unwrap_result(client->grant_lease(kTtl)));
  is_cut = true;
  std::this_thread::sleep_for(kTtl + 500ms);
  EXPECT_EQ(unwrap_result(get_client().list_leases()).size(), kLeaseCount);
}

TEST_F(LockFaultTest, CallerWithoutATimeoutWritesNothingBehindAWaiter) {
  start_cluster({.monitor_count = 1});
  unwrap_result(get_client().put_value(std::string(kKey) + "#waiter/0", ""));
  std::atomic<int> write_count = 0;
  const auto count_writes = [&](const Request& request) {
    if (request.has_transaction()) ++write_count;
    return true;
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_request = count_writes});
  EXPECT_EQ(proxy.create_client()->acquire_lock(kKey, "", {.timeout = 0s}).error().code,
            ErrorCode::timed_out);
  EXPECT_EQ(write_count, 0);
}

// Each destructor revokes its lease in the background, and the next call's read can overtake that write.
TEST_F(LockFaultTest, CallerWithoutATimeoutGetsTheLockThatItHasDestroyed) {
  start_cluster({.monitor_count = 1});
  for (int attempt = 0; attempt < 50; ++attempt) {
    const Result<Lock> lock = get_client().acquire_lock(kKey, "", {.ttl = kLongTtl, .timeout = 0s});
    ASSERT_TRUE(lock) << "attempt " << attempt << ": " << lock.error().message;
  }
}

TEST_F(LockFaultTest, CallerThatGivesUpWaitsForNoRevocationOfAnotherLease) {
  start_cluster({.monitor_count = 1});
  const Lock holder = acquire_first_lock();
  std::atomic<std::uint64_t> delayed_id = 0;
  const auto drop_response = [&](const Request& request, const Response&) {
    return delayed_id == 0 ||
           std::ranges::none_of(request.transaction().operations(),
                                [&](const auto& operation) { return operation.lease_id() == delayed_id; });
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_response = drop_response});
  const auto client = proxy.create_client();
  std::optional<Lease> lease = unwrap_result(client->grant_lease(kLongTtl));
  delayed_id = lease->get_id().value;
  const TimePoint revocation_deadline = Clock::now() + kTimeout;
  lease.reset();
  EXPECT_EQ(client->acquire_lock(kKey, "", {.timeout = 10ms}).error().code, ErrorCode::timed_out);
  EXPECT_LT(Clock::now(), revocation_deadline);
  kill_process("monitor.0");  // The client's destructor then gives up the revocation.
}

// In a long queue, every waiter is overdue once its predecessors have left. A busy machine can exceed the
// grace period, so one of the attempts suffices.
TEST_F(LockFaultTest, OverdueWaiterGetsALockThatItsPredecessorLeavesFree) {
  start_cluster({.monitor_count = 1});
  const std::string predecessor_key = std::string(kKey) + "#waiter/0";
  std::atomic<int> list_count = 0;
  const auto delete_predecessor = [&](const Request& request, const Response&) {
    if (request.has_list() && ++list_count == 2) unwrap_result(get_client().delete_key(predecessor_key));
    return true;
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_response = delete_predecessor});
  const auto client = proxy.create_client();
  bool is_acquired = false;
  for (int attempt = 0; attempt < 20 && !is_acquired; ++attempt) {
    unwrap_result(get_client().put_value(predecessor_key, ""));
    list_count = 0;
    is_acquired = client->acquire_lock(kKey, "", {.ttl = kLongTtl, .timeout = 1us}).has_value();
  }
  EXPECT_TRUE(is_acquired);
}

TEST_F(LockFaultTest, OverdueWaiterGivesUpOnceAnotherHasTakenTheLock) {
  start_cluster({.monitor_count = 1});
  const std::string predecessor_key = std::string(kKey) + "#waiter/0";
  unwrap_result(get_client().put_value(predecessor_key, ""));
  std::atomic<int> list_count = 0;
  const auto take_and_release = [&](const Request& request, const Response&) {
    if (!request.has_list() || ++list_count != 2) return true;
    unwrap_result(get_client().put_value(kKey, ""));
    for (const std::string& key : {std::string(kKey), predecessor_key})
      unwrap_result(get_client().delete_key(key));
    return true;
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_response = take_and_release});
  const Result<Lock> lock = proxy.create_client()->acquire_lock(kKey, "", {.ttl = kLongTtl, .timeout = 1us});
  ASSERT_FALSE(lock);
  EXPECT_EQ(lock.error().code, ErrorCode::timed_out);
}

// The grace period and the wait for the departure take 1 s each, and the close 2 s. A busy machine can delay
// one attempt.
TEST_F(LockFaultTest, WaiterWhoseMonitorsWereSilentThroughItsGracePeriodDoesNotWaitAgain) {
  start_cluster({.monitor_count = 1});
  unwrap_result(get_client().put_value(kKey, ""));
  Duration elapsed = Duration::max();
  Duration elapsed_with_close = Duration::max();
  for (int attempt = 0; attempt < 10 && (elapsed >= 2s || elapsed_with_close >= 3s); ++attempt) {
    std::atomic<bool> is_silent = false;
    const auto drop_responses = [&](const Request& request, const Response&) {
      is_silent = is_silent || request.has_get();
      return !is_silent;
    };
    const MonitorProxy proxy(*this, "client.0", {.filter_response = drop_responses});
    auto client = proxy.create_client();
    const TimePoint start_time = Clock::now();
    ASSERT_FALSE(client->acquire_lock(kKey, "", {.timeout = 1us}));
    elapsed = std::min(elapsed, Clock::now() - start_time);
    client.reset();
    elapsed_with_close = std::min(elapsed_with_close, Clock::now() - start_time);
  }
  EXPECT_LT(elapsed, 2s);
  EXPECT_LT(elapsed_with_close, 3s);
}

TEST_F(LockFaultTest, CommandRenewsALeaseWithoutWaitingForResponses) {
  start_cluster({.monitor_count = 1});
  std::atomic<int> renewal_count = 0;
  const auto drop_later_responses = [&](const Request& request, const Response&) {
    return !request.has_renew_lease() || ++renewal_count == 1;
  };
  const MonitorProxy proxy(*this, "client.0", {.filter_response = drop_later_responses});
  const auto client = create_client("client.0");
  const Lease lease = unwrap_result(client->grant_lease(6s));
  const std::filesystem::path config_path = get_layout().get_config_path("client.0");
  const std::string address =
      to_string(unwrap_result(load_process_config(config_path)).messenger.peer_addresses.at("monitor.0"));
  std::string config = unwrap_result(read_file(config_path));
  config.replace(config.find(address), address.size(), to_string(proxy.get_address()));
  const std::filesystem::path proxied_path = config_path.parent_path() / "proxied.toml";
  unwrap_result(write_file_atomically(proxied_path, config));

  deploy::ChildProcess command = unwrap_result(deploy::ChildProcess::start_program(
      {deploy::get_sibling_program_path("seqlink"), "lease", "renew", to_string(lease.get_id()), "--repeat",
       "--timeout=120", "--config", proxied_path},
      get_temporary_directory() / "command.log"));
  wait_until("further renewals", [&] { return renewal_count >= 3; });
}

}  // namespace
}  // namespace seqlink::test
