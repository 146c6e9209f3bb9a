// MonitorClient::take_over_locks, against real monitors.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <future>

#include "client/map_caller.h"
#include "seqlink/cluster.h"
#include "support/cluster/test_cluster.h"

namespace seqlink::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::UnorderedElementsAreArray;

class TakeOverTest : public ClusterTest {
 protected:
  TakeOverTest() {
    start_cluster({.monitor_count = 3});
    std::ignore = create_client("client.0");  // Issues the certificate.
    unwrap_result(get_client().add_grant({"client.0", "blocklist:client.0@", true}));
  }

  // Each has another client ID.
  std::unique_ptr<MonitorClient> start_holder() {
    ProcessConfig config = unwrap_result(load_process_config(get_layout().get_config_path("client.0")));
    config.messenger.client_index = ++holder_count_;
    return unwrap_result(MonitorClient::create(config, {kTimeout}));
  }

  static std::vector<std::string> make_keys(std::size_t first_index, std::size_t count) {
    std::vector<std::string> keys;
    keys.reserve(count);
    for (std::size_t index = first_index; index < first_index + count; ++index)
      keys.push_back("client.0/volume/" + std::to_string(index));
    return keys;
  }

  static Result<TakeOver> take_over(MonitorClient& client, const std::vector<std::string>& keys,
                                    Duration timeout = kTimeout) {
    return client.take_over_locks(keys, {.lock = {.ttl = kTimeout, .timeout = timeout}});
  }

  bool has_key(const std::string& key) {
    return unwrap_result(get_client().get_value(key)).entry.has_value();
  }

  std::vector<ClientId> list_fenced_clients() {
    std::vector<ClientId> ids;
    for (const BlocklistEntry& entry : unwrap_result(get_client().list_blocklist()))
      ids.push_back(entry.client_id);
    return ids;
  }

  void revoke_leases(const std::vector<LeaseInfo>& leases) {
    for (const LeaseInfo& lease : leases)
      std::ignore = get_client().revoke_lease(lease.id);  // Or it has expired.
  }

 private:
  std::uint64_t holder_count_ = 0;
};

TEST_F(TakeOverTest, FencesAllPreviousHoldersInOneEpoch) {
  std::vector<std::unique_ptr<MonitorClient>> holders;
  std::vector<TakeOver> tenures;
  std::vector<ClientId> holder_ids;
  for (std::size_t index = 0; index < 3; ++index) {
    MonitorClient& holder = *holders.emplace_back(start_holder());
    tenures.push_back(unwrap_result(take_over(holder, make_keys(400 * index, 400))));
    holder_ids.push_back(holder.get_client_id());
  }
  const MapEpoch first_epoch = unwrap_result(get_client().get_map_epoch());
  const auto successor = start_holder();
  const std::vector<std::string> keys = make_keys(0, 1200);
  const std::vector<LeaseInfo> leases = unwrap_result(get_client().list_leases());
  auto pending = std::async(std::launch::async, [&] { return take_over(*successor, keys); });
  EXPECT_EQ(pending.wait_for(200ms), std::future_status::timeout);
  revoke_leases(leases);

  const TakeOver result = unwrap_result(pending.get());
  EXPECT_EQ(result.fence_epoch, first_epoch.get_next());
  EXPECT_EQ(unwrap_result(get_client().get_map_epoch()), result.fence_epoch);
  EXPECT_THAT(list_fenced_clients(), UnorderedElementsAreArray(holder_ids));
  EXPECT_EQ(holders[0]->put_value("client.0/key", "stale").error().code, ErrorCode::fenced);
  ASSERT_EQ(result.locks.size(), keys.size());
  for (const std::size_t index : {0, 999, 1199}) {
    const Lock& lock = result.locks[index];
    EXPECT_EQ(lock.get_key(), keys[index]);
    EXPECT_TRUE(lock.is_held());
    EXPECT_EQ(unwrap_result(get_client().get_value(keys[index])).entry.value().version,
              lock.get_fencing_token());
  }
  wait_until("only the successor's two leases",
             [&] { return unwrap_result(get_client().list_leases()).size() == 2; });
}

TEST_F(TakeOverTest, EachLockEndsByItselfAndTheLeaseWithTheLast) {
  const auto holder = start_holder();
  const std::vector<std::string> keys = make_keys(0, 3);
  std::vector<Lock> locks = unwrap_result(take_over(*holder, keys)).locks;
  unwrap_result(locks[0].release());
  EXPECT_FALSE(locks[0].is_held());
  EXPECT_FALSE(has_key(keys[0]));
  locks.pop_back();
  wait_until("the destroyed lock's deletion", [&] { return !has_key(keys[2]); });
  EXPECT_TRUE(locks[1].is_held());
  EXPECT_TRUE(has_key(keys[1]));
  locks.clear();
  wait_until("the revocation", [&] { return unwrap_result(get_client().list_leases()).empty(); });
}

TEST_F(TakeOverTest, LocksAreLostWithTheirLease) {
  const auto holder = start_holder();
  const TakeOver tenure = unwrap_result(holder->take_over_locks(make_keys(0, 2), {.lock = {.ttl = 3s}}));
  revoke_leases(unwrap_result(get_client().list_leases()));
  for (const Lock& lock : tenure.locks) EXPECT_TRUE(unwrap_result(lock.wait_until_lost(kTimeout)));
  EXPECT_EQ(tenure.locks[0].hand_over().error().code, ErrorCode::not_found);
}

TEST_F(TakeOverTest, HandOverFencesNobodyAndTheEpochStillCoversEarlierFences) {
  const auto first = start_holder();
  const auto second = start_holder();
  const auto third = start_holder();
  const std::vector<std::string> keys = make_keys(0, 1);
  unwrap_result(take_over(*first, keys));
  const TakeOver tenure = unwrap_result(take_over(*second, keys));
  unwrap_result(tenure.locks[0].hand_over());
  EXPECT_GE(unwrap_result(take_over(*third, keys)).fence_epoch, tenure.fence_epoch);
  unwrap_result(take_over(*third, keys, 0s));  // It waits for its own release, and finds its own ID.
  EXPECT_THAT(list_fenced_clients(), testing::ElementsAre(first->get_client_id()));
}

// The deletion of the writer can commit later. Nobody would then fence a holder that continues to write.
TEST_F(TakeOverTest, HandOverWithUnknownOutcomeEndsTheLock) {
  const auto holder = create_client("client.0", {1s});
  const std::vector<std::string> keys = make_keys(0, 2);
  Result<TakeOver> tenure;
  wait_until("the take-over", [&] { return (tenure = take_over(*holder, keys)).has_value(); });
  wait_until("an unknown outcome", [&] {
    const std::array monitor_names{"monitor.0", "monitor.1", "monitor.2"};
    for (const char* name : monitor_names) pause_process(name);
    const Result<void> result = tenure->locks[0].hand_over();
    for (const char* name : monitor_names) resume_process(name);
    return !result && result.error().code == ErrorCode::outcome_unknown;
  });
  ASSERT_FALSE(tenure->locks[0].is_held());
  wait_until("the release", [&] { return !has_key(keys[0]); });
  EXPECT_TRUE(tenure->locks[1].is_held());
}

// To the store, that is a caller that has died between its locks and its fence.
TEST_F(TakeOverTest, CallerThatCannotFenceLeavesThePreviousHolderToTheNext) {
  const auto first = start_holder();
  const std::vector<std::string> keys = make_keys(0, 2);
  unwrap_result(take_over(*first, keys));
  const auto stranger = create_client("client.1");
  unwrap_result(get_client().add_grant({"client.1", "client.0/", true}));
  const Error error = take_over(*stranger, keys).error();
  EXPECT_EQ(error.code, ErrorCode::permission_denied);
  EXPECT_THAT(error.message, HasSubstr("blocklist:" + first->get_client_id()));
  EXPECT_THAT(list_fenced_clients(), testing::IsEmpty());
  unwrap_result(take_over(*start_holder(), keys));
  EXPECT_THAT(list_fenced_clients(), testing::ElementsAre(first->get_client_id()));
}

// The administrator does by hand what a caller does that pauses between its read of the writer and its fence.
TEST_F(TakeOverTest, DelayedFenceDoesNotHitAWriterThatHasTakenItsLockAgain) {
  const auto writer = start_holder();
  const std::vector<std::string> keys = make_keys(0, 1);
  unwrap_result(take_over(*writer, keys));
  const Lock lock = unwrap_result(get_client().acquire_lock(keys[0], "", {.ttl = kTimeout}));
  map::proto::AdminRequest fence;
  fence.set_operation(map::proto::AdminRequest::TAKE_OVER);
  fence.add_client_ids(writer->get_client_id());
  fence.set_duration_ms(3'600'000);
  for (const LeaseInfo& lease : unwrap_result(get_client().list_leases())) {
    if (lease.owner_name == "admin.0") fence.add_lease_ids(lease.id.value);
  }
  unwrap_result(lock.release());
  const TakeOver tenure = unwrap_result(take_over(*writer, keys));

  const auto router = unwrap_result(client::RequestRouter::create(
      unwrap_result(load_process_config(get_layout().get_config_path("admin.0"))), {kTimeout}));
  EXPECT_TRUE(unwrap_result(client::MapCaller(*router).call_map_service(fence)).has_failed_condition());
  EXPECT_THAT(list_fenced_clients(), testing::IsEmpty());
}

TEST_F(TakeOverTest, FailedWaitNamesTheHeldLockAndReleasesTheOthers) {
  const auto holder = start_holder();
  const auto waiter = start_holder();
  const Lock lock = unwrap_result(holder->acquire_lock("client.0/volume/99", "", {.ttl = kTimeout}));
  const std::vector<std::string> keys = make_keys(0, 200);
  const Error error = take_over(*waiter, keys, 0s).error();
  EXPECT_EQ(error.code, ErrorCode::timed_out);
  EXPECT_THAT(error.message, HasSubstr(lock.get_key()));
  EXPECT_EQ(waiter->take_over_locks(keys, {.lock = {.should_continue = [] { return false; }}}).error().code,
            ErrorCode::cancelled);
  wait_until("the release", [&] { return !has_key(keys[0]); });
  EXPECT_FALSE(has_key(keys[0] + ".writer"));
}

TEST_F(TakeOverTest, CallersWithOverlappingKeysInOppositeOrdersDoNotDeadlock) {
  const auto run_holder = [](MonitorClient& holder, const std::vector<std::string>& keys) {
    EXPECT_EQ(unwrap_result(take_over(holder, keys)).locks.size(), keys.size());
  };
  const auto first = start_holder();
  const auto second = start_holder();
  const std::vector<std::string> keys = make_keys(0, 300);
  auto pending = std::async(std::launch::async, [&] { run_holder(*first, keys); });
  run_holder(*second, {keys.rbegin(), keys.rend()});
  pending.get();
  EXPECT_EQ(list_fenced_clients().size(), 1U);
}

TEST_F(TakeOverTest, RefusesInvalidArgumentsAndAWriterThatIsNoClient) {
  const auto holder = start_holder();
  for (const std::vector<std::string>& keys : {std::vector<std::string>(),
                                               {""},
                                               {"client.0/a", "client.0/a"},
                                               {"client.0/a.writer"},
                                               make_keys(0, kMaxTakeOverLockCount + 1)})
    EXPECT_EQ(take_over(*holder, keys).error().code, ErrorCode::invalid_argument);
  EXPECT_THAT(holder->take_over_locks({"client.0/a"}, {.fence_duration = 0s}).error().message,
              HasSubstr("fence_duration 0 s"));
  unwrap_result(holder->put_value("client.0/a.writer", "text"));
  EXPECT_THAT(take_over(*holder, {"client.0/a"}).error().message,
              HasSubstr("expected a token and a client ID"));
}

using DaemonTakeOverTest = ClusterTest;

// No fence covers the sessions of a daemon, so its writes would outlast the next take-over.
TEST_F(DaemonTakeOverTest, IsRefusedUnlessTheConfigurationIsAClients) {
  start_cluster({.monitor_count = 1, .daemon_count = 1});
  const std::filesystem::path config_path = get_layout().get_config_path("daemon.0");
  const auto member =
      unwrap_result(ClusterMember::create(unwrap_result(load_cluster_config(config_path)), {}));
  ProcessConfig config = unwrap_result(load_process_config(config_path));
  const auto separate_client = unwrap_result(MonitorClient::create(config, {kTimeout}));
  for (MonitorClient* monitors : {unwrap_result(member->get_monitor_client()), separate_client.get()}) {
    const Result<TakeOver> result = monitors->take_over_locks({"daemon.0/lock"});
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::invalid_argument);
    EXPECT_THAT(result.error().message, HasSubstr("daemon.0 is a daemon"));
  }
  config.messenger.is_client = true;
  const auto client = unwrap_result(MonitorClient::create(config, {kTimeout}));
  EXPECT_TRUE(client->take_over_locks({"daemon.0/lock"}));
}

using FullStoreKnownIssueTest = ClusterTest;

// The holder's hand_over deletes KEY.writer, and a full store refuses to create it again.
TEST_F(FullStoreKnownIssueTest, LockThatWasHandedOverCanBeTakenOver) {
  start_cluster({.monitor_count = 1, .monitor_toml = "[monitor]\nmax_store_mib = 1\n"});
  MonitorClient& client = get_client();
  const TakeOver tenure =
      unwrap_result(client.take_over_locks({"released", "handed-over"}, {.lock = {.ttl = kTimeout}}));
  std::size_t key_count = 0;
  wait_until("a full store", [&] {
    const auto write = client.put_value(std::to_string(++key_count), std::string(400'000, 'x'));
    return !write && write.error().code == ErrorCode::resource_exhausted;
  });
  unwrap_result(tenure.locks[0].release());
  unwrap_result(tenure.locks[1].hand_over());
  unwrap_result(client.take_over_locks({"released"}));
  const Result<TakeOver> result = client.take_over_locks({"handed-over"});
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(result) << result.error().message, "max_store_mib");
}

}  // namespace
}  // namespace seqlink::test
