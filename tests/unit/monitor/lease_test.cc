// The limits of leases in the state machine, and the leader's timers. The simulator checks their semantics.
#include <gtest/gtest-spi.h>

#include "monitor/offline/backup.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using client::proto::Request;
using client::proto::Response;
using client::proto::Transaction;
using Details = client::proto::TransactionResult;
using testing::ElementsAre;

Transaction make_grant(std::uint64_t id) {
  Transaction transaction;
  Transaction::Operation& grant = *transaction.add_operations();
  grant.set_kind(Transaction::Operation::GRANT_LEASE);
  grant.set_lease_id(id);
  grant.set_ttl_ms(10000);
  return transaction;
}

Transaction add_put(Transaction transaction, const std::string& key, std::uint64_t lease_id) {
  Transaction::Operation& put = *transaction.add_operations();
  put.set_kind(Transaction::Operation::PUT);
  put.set_key(key);
  put.set_lease_id(lease_id);
  return transaction;
}

Request make_request(std::uint64_t number, Transaction transaction) {
  Request request = make_write(number, "", "");
  *request.mutable_transaction() = std::move(transaction);
  return request;
}

class LeaseStateTest : public testing::Test {
 protected:
  Details::Limit apply_transaction(Transaction transaction, const std::string& name = "client.0") {
    Request request = make_request(++number, std::move(transaction));
    request.mutable_proposal()->set_certificate_name(name);
    if (apply_command(*store, encode_client_command(request)).result->is_applied) return Details::NONE;
    return require_value(read_result_details(*store->create_snapshot(), {}, {request.client_id(), number}))
        .exceeded_limit();
  }

  std::size_t count_records(Family family) {
    std::size_t count = 0;
    require_value(
        scan_family(*store->create_snapshot(), family, "", [&](auto, auto) { return ++count > 0; }));
    return count;
  }

  void create_leases(const std::string& owner_name, std::size_t count) {
    StoreTransaction transaction = require_value(StoreTransaction::begin(*store));
    LeaseChanges changes;
    for (std::size_t index = 0; index < count; ++index)
      require_value(LeaseStore(transaction, changes).create_lease({++lease_count}, {owner_name, 1000}));
    require_value(std::move(transaction).commit());
  }

  MemoryDisk disk;
  std::shared_ptr<Database> store = require_value(disk.open_database({1}, OpenMode::create));
  std::uint64_t number = 0;
  std::uint64_t lease_count = 0;
};

TEST_F(LeaseStateTest, KeyLimitCountsAttachedKeysAndRevocationLeavesNoRecord) {
  ASSERT_EQ(apply_transaction(make_grant(1)), Details::NONE);
  EXPECT_EQ(apply_transaction(make_grant(1), "client.1"), Details::DUPLICATE_LEASE);
  for (std::size_t index = 0; index < kMaxKeysPerLease; ++index)
    ASSERT_EQ(apply_transaction(add_put({}, std::to_string(index), 1)), Details::NONE);
  EXPECT_EQ(apply_transaction(add_put({}, "further", 1)), Details::LEASE_KEY_COUNT);
  EXPECT_EQ(apply_transaction(add_put({}, "0", 1)), Details::NONE);
  EXPECT_EQ(apply_transaction(add_put(add_put(make_grant(2), "0", 2), "further", 1)), Details::NONE);

  EXPECT_EQ(apply_transaction(client::make_lease_revocation({1})), Details::NONE);
  EXPECT_EQ(count_records(Family::key_value), 1);
  EXPECT_EQ(apply_transaction(client::make_lease_revocation({2})), Details::NONE);
  EXPECT_EQ(count_records(Family::key_value) + count_records(Family::lease), 0);
}

TEST_F(LeaseStateTest, NamesWithManyLeasesCannotExcludeOthers) {
  create_leases("client.0", kMaxLeasesPerName - 1);
  EXPECT_EQ(apply_transaction(make_grant(++lease_count)), Details::NONE);
  EXPECT_EQ(apply_transaction(make_grant(++lease_count)), Details::OWN_LEASE_COUNT);

  create_leases("client.1", kMaxLeaseCount / 2 - kMaxLeasesPerName);
  create_leases("client.2", kReservedLeasesPerName - 1);
  EXPECT_EQ(apply_transaction(make_grant(++lease_count), "client.2"), Details::NONE);
  EXPECT_EQ(apply_transaction(make_grant(++lease_count), "client.2"), Details::LEASE_COUNT);
}

TEST(LeaseTableTest, PauseOfTheLeaderExpiresNoLease) {
  LeaseTable table;
  TimePoint now{1h};
  table.apply_changes({{LeaseId{1}, LeaseRecord{"client.0", 1000}}}, now);
  now += 1min;
  for (int step = 1; step < 1s / LeaseTable::kMaxClockStep; ++step, now += LeaseTable::kMaxClockStep)
    EXPECT_THAT(table.take_expired_leases(now, 1), ElementsAre());
  EXPECT_THAT(table.take_expired_leases(now, 1), ElementsAre(LeaseId{1}));
}

TEST(LeaseTableTest, LargeLeasesExpireInGroupsAndDelayNoSmallOne) {
  constexpr std::uint32_t kKeyCount = LeaseTable::kMaxExpiringKeyCount / 2;
  LeaseTable table;
  TimePoint now{1h};
  for (std::uint64_t id = 1; id <= 6; ++id)
    table.apply_changes({{LeaseId{id}, LeaseRecord{"client.0", 100, id < 6 ? kKeyCount : 1}}}, now);
  now += 100ms;
  EXPECT_THAT(table.take_expired_leases(now, SIZE_MAX), ElementsAre(LeaseId{1}, LeaseId{2}, LeaseId{6}));
  EXPECT_THAT(table.take_expired_leases(now, SIZE_MAX), ElementsAre());
  table.apply_changes({{LeaseId{1}, std::nullopt}, {LeaseId{6}, std::nullopt}}, now);
  EXPECT_THAT(table.take_expired_leases(now, SIZE_MAX), ElementsAre(LeaseId{3}));
  // The revocations of leases 2 and 3 were refused.
  for (int step = 1; step < 10; ++step)
    EXPECT_THAT(table.take_expired_leases(now += 100ms, SIZE_MAX), ElementsAre());
  EXPECT_THAT(table.take_expired_leases(now += 100ms, SIZE_MAX), ElementsAre(LeaseId{4}, LeaseId{5}));
  table.apply_changes({{LeaseId{4}, std::nullopt}, {LeaseId{5}, std::nullopt}}, now);
  EXPECT_THAT(table.take_expired_leases(now, SIZE_MAX), ElementsAre(LeaseId{2}, LeaseId{3}));
}

// After a restart of all monitors, the holders wait for their handshakes.
TEST(LeaseTableTest, NoLeaseExpiresWhileTheHoldersReconnectForLongerThanTheTtl) {
  constexpr std::uint64_t kLeaseCount = 200;
  LeaseTable table;
  TimePoint now{1h};
  for (std::uint64_t id = 1; id <= kLeaseCount; ++id)
    table.apply_changes({{LeaseId{id}, LeaseRecord{"client.0", 1000}}}, now);
  table.restart_timers(now);
  for (std::uint64_t connected_count = 1; connected_count <= kLeaseCount; ++connected_count) {
    now += 10ms;
    for (std::uint64_t id = 1; id <= connected_count; ++id) table.extend_lease({id}, "client.0", now);
    std::ignore = table.take_expired_leases(now, kLeaseCount);
  }
  EXPECT_EQ(table.get_expiry_count(), 0);
}

TEST(LeaseTableTest, RenewedLeaseOutlastsTheReconnectsOfOtherHolders) {
  LeaseTable table;
  TimePoint now{1h};
  for (std::uint64_t id = 1; id <= 30; ++id)
    table.apply_changes({{LeaseId{id}, LeaseRecord{"client.0", 1000}}}, now);
  table.restart_timers(now);
  for (std::uint64_t id = 1; id <= 30; ++id) {
    table.extend_lease({id}, "client.0", now += 100ms);
    EXPECT_TRUE(table.take_expired_leases(now, SIZE_MAX).empty());
  }
  for (int step = 0; step < 10; ++step) std::ignore = table.take_expired_leases(now += 100ms, SIZE_MAX);
  EXPECT_EQ(table.get_expiry_count(), 30);
}

// Returns how long after the restart lease 1 expires, which nobody renews. Each other lease has one renewal,
// `interval` after the previous one. Every TTL is 1 s.
Duration measure_expiry_delay(std::uint64_t holder_count, Duration interval) {
  LeaseTable table;
  const TimePoint start_time{1h};
  for (std::uint64_t id = 1; id <= holder_count + 1; ++id)
    table.apply_changes({{LeaseId{id}, LeaseRecord{"client.0", 1000}}}, start_time);
  table.restart_timers(start_time);
  for (Duration delay = 10ms;; delay += 10ms) {
    if (delay % interval == 0ms)
      table.extend_lease({1 + static_cast<std::uint64_t>(delay / interval)}, "client.0", start_time + delay);
    if (std::ranges::count(table.take_expired_leases(start_time + delay, SIZE_MAX), LeaseId{1}) > 0)
      return delay;
  }
}

TEST(LeaseTableTest, OnlyOverdueFirstRenewalsDelayAnExpiryAndOnlyForALimitedTime) {
  EXPECT_EQ(measure_expiry_delay(5, 100ms), 1s);
  EXPECT_EQ(measure_expiry_delay(20, 100ms), 3s);
  EXPECT_EQ(measure_expiry_delay(1000, 100ms), LeaseTable::kMaxReconnectTime + 1s);
}

// After a restart of all monitors, one holder reconnects in each 100 ms, and then keeps renewing. The last
// one's TTL is 1 s. Returns the number of leases that expire.
std::uint64_t count_expiries_during_reconnects(std::uint64_t holder_count, std::uint32_t other_ttl_ms) {
  LeaseTable table;
  TimePoint now{1h};
  for (std::uint64_t id = 1; id <= holder_count; ++id)
    table.apply_changes({{LeaseId{id}, LeaseRecord{"client.0", id < holder_count ? other_ttl_ms : 1000}}},
                        now);
  table.restart_timers(now);
  for (std::uint64_t connected_count = 1; connected_count <= holder_count; ++connected_count) {
    now += 100ms;
    for (std::uint64_t id = 1; id <= connected_count; ++id) table.extend_lease({id}, "client.0", now);
    std::ignore = table.take_expired_leases(now, SIZE_MAX);
  }
  return table.get_expiry_count();
}

TEST(LeaseTableKnownIssueTest, ShortLeaseOutlastsTheReconnectsOfHoldersOfLongOnes) {
  ASSERT_EQ(count_expiries_during_reconnects(30, 1000), 0);
  const std::uint64_t expiry_count = count_expiries_during_reconnects(30, 10'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(expiry_count, 0), "expiry_count");
}

TEST(LeaseTableKnownIssueTest, LeasesOutlastReconnectsOfOverAMinute) {
  ASSERT_EQ(count_expiries_during_reconnects(600, 1000), 0);
  const std::uint64_t expiry_count = count_expiries_during_reconnects(700, 1000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(expiry_count, 0), "expiry_count");
}

TEST(LeaseTableTest, PagesListEachAccessibleLeaseOnce) {
  LeaseTable table;
  for (std::uint64_t id = 1; id <= 3 * LeaseTable::kMaxScannedLeaseCount; ++id)
    table.apply_changes({{LeaseId{id}, LeaseRecord{id % 3 == 0 ? "client.0" : "client.1", 1000}}}, {});
  Response response;
  do {
    table.list_leases({response.last_scanned_lease_id()}, "client.0", response);
  } while (response.has_more());
  EXPECT_EQ(response.leases_size(), LeaseTable::kMaxScannedLeaseCount);
}

using LeaseBackupTest = TemporaryDirectoryTest;

TEST_F(LeaseBackupTest, RestoredLeaseKeepsItsKey) {
  NodeCluster cluster(1);
  const Request grant = make_request(1, add_put(make_grant(1), "key", 1));
  while (cluster.execute_request(0, grant).code() != client::proto::OK) cluster.run_for(10ms);
  require_value(cluster.get_node(0).finish_writes());
  cluster.stop_monitor(0);
  require_value(write_backup(cluster.get_disk(0), directory / "backup", ReplayLimit::whole_log, {}));

  MemoryDisk disk;
  const DiskOwner owner{"restored", "monitor.0"};
  require_value(restore_backup(disk, owner, directory / "backup", {.time = consensus::kEarliestWallTime}));
  const auto volume = require_value(Volume::open(disk, owner, OpenMode::read_write));
  Request revocation = make_request(2, client::make_lease_revocation({1}));
  revocation.mutable_proposal()->set_certificate_name("admin.0");
  EXPECT_THAT(apply_command(*volume->get_store(), encode_client_command(revocation)).changed_keys,
              ElementsAre("key"));
}

}  // namespace
}  // namespace seqlink::monitor
