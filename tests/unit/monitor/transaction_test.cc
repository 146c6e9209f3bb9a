// Transactions in the state machine, and in the service of whole nodes. The simulator checks their semantics.
#include <fmt/core.h>

#include "map/map_store.h"
#include "monitor/offline/backup.h"
#include "monitor/offline/offline.h"
#include "monitor/offline/overlay_database.h"
#include "monitor/state/stored_bytes.h"
#include "monitor/storage/encoding.h"
#include "unit/monitor/node_cluster.h"

namespace seqlink::monitor {
namespace {

using namespace std::chrono_literals;
using client::proto::Request;
using client::proto::Response;
using Condition = client::proto::Transaction::Condition;
using Operation = client::proto::Transaction::Operation;
using Details = client::proto::TransactionResult;
using testing::ElementsAre;

constexpr const char* kTenant = "client.tenant#1";

struct OperationSpec {
  Operation::Kind kind;
  std::string key;
  std::string value;
};

Request make_transaction(std::uint64_t request_number, const std::vector<OperationSpec>& operations) {
  Request request = make_write(request_number, "", "", 't');
  client::proto::Transaction& transaction = *request.mutable_transaction();
  for (const auto& [kind, key, value] : operations) {
    Operation& operation = *transaction.add_operations();
    operation.set_kind(kind);
    operation.set_key(key);
    operation.set_value(value);
  }
  return request;
}

Request add_condition(Request request, Condition::Kind kind, const std::string& key, std::uint64_t number) {
  Condition& condition = *request.mutable_transaction()->add_conditions();
  condition.set_kind(kind);
  condition.set_key(key);
  condition.set_number(number);
  return request;
}

class TransactionStateTest : public testing::Test {
 protected:
  void put_keys(const std::string& prefix, std::size_t count, std::size_t value_bytes = 0) {
    for (std::size_t index = 0; index < count; ++index)
      queue_request(make_write(++number, prefix + std::to_string(index), std::string(value_bytes, 'v')));
    apply_queue();
  }
  void queue_request(const Request& request) {
    queue.push_back({{{1}, {++last_index}, encode_client_command(request)}});
  }
  std::vector<AppliedEntry> apply_queue() {
    return require_value(apply_entries(*store, std::exchange(queue, {})));
  }
  Result<Details> read_details(const Request& request) {
    return read_result_details(*store->create_snapshot(), {},
                               {request.client_id(), request.request_number()});
  }
  // Returns the limit that rejects a transaction of a put and `operation`.
  Details::Limit find_exceeded_limit(const OperationSpec& operation,
                                     std::uint64_t max_response_bytes = UINT64_MAX) {
    Request request = make_transaction(++number, {{Operation::PUT, "other", ""}, operation});
    request.set_max_response_bytes(max_response_bytes);
    queue_request(request);
    const bool has_effect = !apply_queue().back().changed_keys.empty();
    const Details::Limit limit = require_value(read_details(request)).exceeded_limit();
    EXPECT_EQ(has_effect, limit == Details::NONE);
    return limit;
  }

  MemoryDisk disk;
  std::shared_ptr<Database> store = require_value(disk.open_database({1}, OpenMode::create));
  std::vector<CommittedEntry> queue;
  std::uint64_t last_index = 0;
  std::uint64_t number = 0;
};

TEST_F(TransactionStateTest, RetryRecordsOfEverNewClientsCountForTheirTenantUntilTheyExpire) {
  const auto queue_write = [&](const std::string& name, std::uint64_t client_index,
                               std::uint64_t request_number = 1) {
    Request request = make_write(request_number, "key", "value");
    request.set_client_id(fmt::format("{:016}", client_index));
    request.set_first_seen_index(last_index);
    request.mutable_proposal()->set_certificate_name(name);
    request.mutable_proposal()->set_quota_bytes(1024);
    queue_request(request);
  };
  const std::uint64_t max_count = get_max_retry_page_count(1024);
  for (std::uint64_t index = 0; index < max_count; ++index) queue_write("client.a", index);
  EXPECT_TRUE(apply_queue().back().result->is_applied);
  const std::uint64_t key_count = require_value(read_store_state(*store->create_snapshot())).digest.key_count;
  queue_write("client.a", max_count);
  queue_write("client.a", max_count + 1);
  const AppliedEntry refused = apply_queue().back();
  EXPECT_TRUE(refused.result->exceeds_page_quota);
  EXPECT_THAT(refused.changed_keys, testing::IsEmpty());
  EXPECT_EQ(refused.state.digest.key_count, key_count + 1);  // The bitmap of the writes without a change.

  queue_write("client.a", 0);  // A retry.
  queue_write("client.a", 1, kResultsPerPage);
  queue_write("client.b", max_count + 2);
  for (const AppliedEntry& entry : apply_queue()) EXPECT_TRUE(entry.result->is_applied);
  queue.push_back(
      {{{1},
        {++last_index},
        encode_command(CommandKind::expire, encode_integer(std::uint64_t{1}) + fmt::format("{:016}", 0))}});
  queue_write("client.a", max_count);
  EXPECT_TRUE(apply_queue().back().result->is_applied);
}

// Counts the scans whose range has `key`, whether or not it exists.
class ScanCountingSnapshot final : public Snapshot {
 public:
  ScanCountingSnapshot(std::shared_ptr<const Snapshot> base, std::string_view key)
      : base_(std::move(base)), store_key_(make_store_key(Family::key_value, key)) {}

  Result<std::optional<std::string>> read_value(std::string_view key) const override {
    return base_->read_value(key);
  }
  Result<std::string> read_metadata() const override { return base_->read_metadata(); }
  Result<void> scan_range(std::string_view start_key, std::string_view end_key,
                          const RecordVisitor& visitor) const override {
    if (start_key <= store_key_ && store_key_ < end_key) ++scan_count_;
    return base_->scan_range(start_key, end_key, visitor);
  }
  [[nodiscard]] int get_scan_count() const { return scan_count_; }

 private:
  std::shared_ptr<const Snapshot> base_;
  std::string store_key_;
  mutable int scan_count_ = 0;
};

// RocksDB steps over the deleted keys of a range in each scan.
TEST_F(TransactionStateTest, PrefixDeletesScanEachRangeOnce) {
  const std::vector<std::string> keys{"a",       "a/",          "a/a", "a/b", "a/b/c",
                                      "a/b\xff", "a/b\xff\xff", "a/c", "a0"};
  for (const std::string& key : keys) queue_request(make_write(++number, key, ""));
  apply_queue();
  std::vector<OperationSpec> operations;
  for (const char* prefix : {"a/b\xff", "a/b/", "a/b/", "a/b", "a/b/c", "a/", "a/b"})
    operations.push_back({Operation::DELETE_PREFIX, prefix});
  const Payload command = encode_client_command(make_transaction(++number, operations));
  for (const char* key : {"a/0", "a/b/c", "a/b0", "a/b\xff\xff\xff", "a/c"}) {
    const auto snapshot = std::make_shared<ScanCountingSnapshot>(store->create_snapshot(), key);
    EXPECT_THAT(require_value(apply_command_to_overlay(snapshot, command)).changed_keys,
                testing::ElementsAreArray(keys.begin() + 1, keys.end() - 1));
    EXPECT_EQ(snapshot->get_scan_count(), 1) << key;
  }
}

// Monitors of every release must refuse the same transactions.
TEST_F(TransactionStateTest, KeyCountsOnceForEachPrefixThatCoversIt) {
  constexpr std::size_t kPrefixCount = 100;
  put_keys("a/b/", kMaxPrefixDeleteKeyCount / kPrefixCount);
  put_keys("a/c", 1);
  for (const std::string middle_prefix : {"a/", "a/b"}) {
    std::vector<OperationSpec> operations(kPrefixCount, {Operation::DELETE_PREFIX, "a/b/"});
    operations[kPrefixCount / 2].key = middle_prefix;
    const Request request = make_transaction(++number, operations);
    queue_request(request);
    apply_queue();
    EXPECT_EQ(require_value(read_details(request)).exceeded_limit(),
              middle_prefix == "a/" ? Details::PREFIX_DELETES : Details::NONE);
  }
}

TEST_F(TransactionStateTest, MapEpochIsThatAtTheEntrysPositionInTheBatch) {
  for (std::uint64_t epoch = 0; epoch <= 2; ++epoch) {
    if (epoch > 0) {
      CommittedEntry& committed = queue.emplace_back();
      committed.entry = {{1}, {++last_index}, encode_command(CommandKind::map, "")};
      committed.map_writes = {{map::make_epoch_key({epoch}), "command"}};
    }
    for (std::uint64_t expected_epoch = 0; expected_epoch <= 2; ++expected_epoch) {
      queue_request(add_condition(
          make_transaction(++number, {{Operation::PUT, fmt::format("{} at {}", expected_epoch, epoch), ""}}),
          Condition::MAP_EPOCH, "", expected_epoch));
    }
  }
  std::vector<std::string> keys;
  for (const AppliedEntry& entry : apply_queue())
    std::ranges::copy(entry.changed_keys, std::back_inserter(keys));
  EXPECT_THAT(keys, ElementsAre("0 at 0", "1 at 1", "2 at 2"));
}

TEST_F(TransactionStateTest, PrefixDeleteAtEachLimitAppliesAndAboveItHasNoEffect) {
  put_keys("many/", kMaxPrefixDeleteKeyCount);
  put_keys("many", 1);
  const std::string long_prefix = "long/" + std::string(kMaxKeyBytes - 9, 'k');
  put_keys(long_prefix, kMaxPrefixDeleteKeyBytes / kMaxKeyBytes);
  put_keys("long" + std::string(kMaxKeyBytes - 5, 'k'), 1);
  put_keys("large/", kMaxPrefixDeleteValueBytes / kMaxValueBytes, kMaxValueBytes);
  put_keys("large", 1, 1);
  for (const std::string prefix : {"large", "long", "many"}) {
    EXPECT_EQ(find_exceeded_limit({Operation::DELETE_PREFIX, prefix}), Details::PREFIX_DELETES) << prefix;
    EXPECT_EQ(find_exceeded_limit({Operation::DELETE_PREFIX, prefix + "/"}), Details::NONE) << prefix;
  }
  const auto snapshot = store->create_snapshot();
  EXPECT_EQ(require_value(read_store_state(*snapshot)).digest, require_value(compute_digest(*snapshot)));
}

TEST_F(TransactionStateTest, GetAboveTheReadLimitOrTheClientsMessageLimitHasNoEffect) {
  put_keys("fitting", 1, kMaxTransactionReadBytes);
  put_keys("excessive", 1, kMaxTransactionReadBytes + 1);
  EXPECT_EQ(find_exceeded_limit({Operation::GET, "fitting0"}), Details::NONE);
  EXPECT_EQ(find_exceeded_limit({Operation::GET, "excessive0"}), Details::READ_BYTES);
  EXPECT_EQ(find_exceeded_limit({Operation::GET, "fitting0"}, kMaxTransactionReadBytes),
            Details::RESPONSE_BYTES);
}

TEST_F(TransactionStateTest, ConditionComparesTheVersionAfterAFork) {
  put_keys("key", 1);
  StoreTransaction fork = require_value(StoreTransaction::begin(*store));
  fork.start_history(/*settled_index=*/{0}, /*lowest_version=*/1000);
  require_value(std::move(fork).commit());
  for (const std::uint64_t version : {1, 1000}) {
    queue_request(add_condition(make_transaction(++number, {}), Condition::KEY_VERSION, "key0", version));
    EXPECT_EQ(require_value(apply_queue().back().result).is_applied, version == 1000);
  }
}

TEST_F(TransactionStateTest, StoredResultsAreDeletedWithTheirPage) {
  for (int count = 0; count < 1000; ++count)
    queue_request(make_transaction(++number, {{Operation::GET, "key"}}));
  EXPECT_LE(apply_queue().back().state.digest.key_count, 2 + kResultsPerPage);
}

// A leader of release 0.4.0 logs the fields that it does not know, and has checked no grant for them.
TEST_F(TransactionStateTest, TransactionFieldInALoggedWriteIsIgnored) {
  const std::string body = make_write(1, "own", "").SerializeAsString() +
                           make_transaction(1, {{Operation::PUT, "foreign", ""}}).SerializeAsString();
  EXPECT_THAT(apply_command(*store, encode_command(CommandKind::write, body)).changed_keys,
              ElementsAre("own"));
}

TEST_F(TransactionStateTest, OldestListsOfDeletedKeysAreDiscarded) {
  const std::string key(kMaxDeletedKeyBytes / 4, 'k');
  for (std::uint64_t index = 1; index <= 5; ++index) {
    StoreTransaction transaction = require_value(StoreTransaction::begin(*store));
    require_value(record_deleted_keys(transaction, {10 * index}, {key}));
    require_value(std::move(transaction).commit());
  }
  const auto snapshot = store->create_snapshot();
  EXPECT_LE(require_value(read_store_state(*snapshot)).digest.byte_count, kMaxDeletedKeyBytes);
  EXPECT_EQ(get_error_code(read_deleted_keys(*snapshot, {20})), ErrorCode::not_found);
  EXPECT_FALSE(require_value(read_deleted_keys(*snapshot, {21})));
  EXPECT_TRUE(require_value(read_deleted_keys(*snapshot, {30})) == std::vector{key});
}

using LargeValueTest = TemporaryDirectoryTest;

TEST_F(LargeValueTest, RestoreKeepsTheFeatureVersionAndListsTheVersionOfAForkedHistory) {
  MemoryDisk disk;
  const DiskOwner owner{"old-cluster", "monitor.0"};
  require_value(initialize_disk(disk, owner));
  const auto store = require_value(Volume::open(disk, owner, OpenMode::read_write))->get_store();
  apply_command(*store,
                encode_command(CommandKind::enable_features, encode_feature_version(kLatestFeatureVersion)));
  apply_request(*store, make_write(1, "key", std::string(1 << 20, 'v')));
  StoreTransaction fork = require_value(StoreTransaction::begin(*store));
  fork.start_history(/*settled_index=*/{1}, /*lowest_version=*/1000);
  require_value(std::move(fork).commit());
  require_value(write_backup(disk, directory / "backup"));

  MemoryDisk new_disk;
  const DiskOwner new_owner{"new-cluster", "monitor.0"};
  const StoreState state = require_value(restore_backup(new_disk, new_owner, directory / "backup"));
  const auto snapshot =
      require_value(Volume::open(new_disk, new_owner, OpenMode::read_write))->get_store()->create_snapshot();
  EXPECT_EQ(read_feature_version(*snapshot), kLatestFeatureVersion);
  for (const bool is_key_only : {false, true}) {
    client::proto::List list;
    list.set_keys_only(is_key_only);
    Response response;
    require_value(execute_list(*snapshot, state.version_ranges, list, response));
    EXPECT_EQ(response.entries().at(0).version(), 1000) << is_key_only;
  }
}

TEST(RecentChangesTest, PlanThatEndsInsideATransactionIncludesIt) {
  std::vector<std::string> keys(30, "other");
  keys.emplace_back("watched");
  RecentChanges changes;
  for (std::uint64_t index = 1; index <= 5000; ++index) changes.add_entry({index}, keys, /*log_bytes=*/1);
  const ChangePlan plan = changes.plan_read("watched", {});
  ASSERT_LT(plan.last_index.value, 5000);
  EXPECT_EQ(plan.ranges.back().last, plan.last_index);
}

class TransactionServiceTest : public testing::Test {
 protected:
  TransactionServiceTest() { cluster.run_for(1s); }

  Response call_leader(const Request& request, const std::string& client_name = "admin.0#1") {
    cluster.submit_request(cluster.wait_for_leader(), request, client_name);
    return cluster.wait_for_response();
  }

  NodeCluster cluster{3, [](NodeConfig& config) {
                        config.consensus.retained_log_bytes = config.consensus.max_retained_log_bytes = 1
                                                                                                        << 30;
                      }};
  std::uint64_t number = 0;
};

TEST_F(TransactionServiceTest, EachKeyNeedsItsGrant) {
  Request grant = make_write(1, "", "");
  grant.mutable_change_access()->mutable_add_grant()->set_name("client.tenant");
  grant.mutable_change_access()->mutable_add_grant()->set_prefix("readable/");
  ASSERT_TRUE(call_leader(grant).is_applied());
  const auto make_request = [&](const OperationSpec& operation, const std::string& condition_key) {
    return add_condition(make_transaction(++number, {{Operation::PUT, "client.tenant/key", ""}, operation}),
                         Condition::KEY_VERSION, condition_key, 0);
  };
  for (const Request& request : {make_request({Operation::GET, "readable/a"}, "secret"),
                                 make_request({Operation::GET, "secret"}, "readable/a"),
                                 make_request({Operation::PUT, "readable/a"}, "readable/a"),
                                 make_request({Operation::DELETE, "readable/a"}, "readable/a"),
                                 make_request({Operation::DELETE_PREFIX, "client.tenant"}, "readable/a")}) {
    EXPECT_EQ(call_leader(request, kTenant).code(), client::proto::PERMISSION_DENIED)
        << request.request_number();
  }
  EXPECT_EQ(call_leader(make_get(2, "client.tenant/key")).entries_size(), 0);
  const Request permitted = make_request({Operation::GET, "readable/a"}, "readable/a");
  EXPECT_TRUE(call_leader(add_condition(permitted, Condition::MAP_EPOCH, "", 0), kTenant).is_applied());
}

TEST_F(TransactionServiceTest, UnknownKindOrFieldIsRefused) {
  const std::string unknown_field = "\x78\x01";
  std::vector requests(
      4, add_condition(make_transaction(1, {{Operation::PUT, "key"}}), Condition::KEY_VERSION, "key", 0));
  ASSERT_TRUE(requests[0].mutable_transaction()->MergeFromString(unknown_field));
  ASSERT_TRUE(requests[1].mutable_transaction()->mutable_conditions(0)->MergeFromString(unknown_field));
  ASSERT_TRUE(requests[2].mutable_transaction()->mutable_operations(0)->MergeFromString(unknown_field));
  ASSERT_TRUE(requests[3].mutable_transaction()->mutable_operations(0)->MergeFromString("\x08\x09"));
  for (const Request& request : requests)
    EXPECT_THAT(call_leader(request).error_message(), HasSubstr("this release does not know"));
}

TEST_F(TransactionServiceTest, FailoverBeforeTheResultIsReadGivesNoRefusalAndTheRetryGetsTheFirstResult) {
  call_leader(make_write(1, "key", "old"));
  const Request swap = make_transaction(1, {{Operation::GET, "key"}, {Operation::PUT, "key", "new"}});
  const std::size_t leader = cluster.wait_for_leader();
  for (const Lane lane : kReadLanes) cluster.stalled_lanes.emplace(leader, lane);
  cluster.submit_request(leader, swap);
  cluster.run_for(200ms);
  cluster.filter_packet = [leader](const NodeCluster::Packet& packet) { return packet.sender != leader; };
  cluster.run_until([&] { return !cluster.get_node(leader).is_leader(); });
  cluster.stalled_lanes.clear();
  EXPECT_EQ(cluster.wait_for_response().code(), client::proto::OUTCOME_UNKNOWN);
  EXPECT_EQ(call_leader(swap).transaction_result().entries().at(0).value(), "old");
}

// The changes exceed one plan of RecentChanges, and most transactions span two of its blocks.
TEST_F(TransactionServiceTest, WatchGetsEachTransactionWholeUnderAnyMessageLimit) {
  constexpr int kTransactionCount = 150;
  constexpr int kWatchedCount = 40;
  const std::uint64_t start_version = call_leader(make_write(1, "key", "")).index();
  std::vector<OperationSpec> operations;
  operations.reserve(101);
  for (int index = 0; index < 101; ++index)
    operations.push_back(
        {Operation::PUT, fmt::format("{}/{}", index < kWatchedCount ? "watched" : "other", index)});
  for (int count = 0; count < kTransactionCount; ++count) call_leader(make_transaction(++number, operations));
  Request watch;
  watch.mutable_watch()->set_prefix("watched/");
  for (const std::uint64_t max_response_bytes : {2500, 1 << 20}) {
    watch.set_max_response_bytes(max_response_bytes);
    for (std::uint64_t version = start_version; version < start_version + kTransactionCount;) {
      watch.mutable_watch()->set_after_version(version);
      const Response response = call_leader(watch);
      ASSERT_EQ(response.entries_size(), (response.index() - version) * kWatchedCount);
      version = response.index();
    }
  }
  watch.set_max_response_bytes(500);
  EXPECT_THAT(call_leader(watch).error_message(), HasSubstr("message limit of 500 bytes"));
}

}  // namespace
}  // namespace seqlink::monitor
