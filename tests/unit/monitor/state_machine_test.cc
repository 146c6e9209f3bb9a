#include "client/protocol.h"
#include "monitor/service/get_response.h"
#include "monitor/state/feature_version.h"
#include "monitor/storage/encoding.h"
#include "support/monitor/memory_disk.h"
#include "unit/monitor/test_helpers.h"

namespace seqlink::monitor {
namespace {

using client::proto::Request;
using client::proto::Response;

class StateMachineTest : public testing::Test {
 protected:
  WriteResult write(const Request& request) { return require_value(apply_request(*store, request).result); }
  Response read(const Request& request) {
    Response response;
    if (request.has_list()) {
      require_value(execute_list(*store->create_snapshot(), {}, request.list(), response));
    } else if (const auto message =
                   require_value(execute_get(*store->create_snapshot(), {}, request.get().key(), response))) {
      require_value(client::decode_message(*message, client::MessageType::response, response));
    }
    return response;
  }
  std::vector<std::string> list_keys(const std::string& prefix, const std::string& start_after,
                                     std::uint32_t limit) {
    Request request;
    request.mutable_list()->set_prefix(prefix);
    request.mutable_list()->set_start_after(start_after);
    request.mutable_list()->set_limit(limit);
    const Response response = read(request);
    std::vector<std::string> keys;
    for (const auto& entry : response.entries()) keys.push_back(entry.key());
    if (response.has_more()) keys.emplace_back("more");
    return keys;
  }
  Digest get_digest() { return require_value(read_store_state(*store->create_snapshot())).digest; }

  MemoryDisk disk;
  std::shared_ptr<Database> store = require_value(disk.open_database({1}, OpenMode::create));
};

TEST_F(StateMachineTest, PutAndDeleteReportVersions) {
  EXPECT_EQ(write(make_write(1, "key", "")), (WriteResult{{1}, true, 0}));
  EXPECT_EQ(write(make_write(2, "key", "value")), (WriteResult{{2}, true, 1}));
  EXPECT_EQ(read(make_get(3, "key")).entries(0).value(), "value");
  EXPECT_EQ(write(make_write(4, "key", std::nullopt)), (WriteResult{{3}, true, 2}));
  EXPECT_EQ(write(make_write(5, "key", std::nullopt)), (WriteResult{{4}, false, 0}));
  EXPECT_EQ(read(make_get(6, "key")).entries_size(), 0);
}

TEST_F(StateMachineTest, FailedConditionChangesNoKey) {
  Request expects_empty_value = make_write(1, "key", "wrong");
  expects_empty_value.mutable_write()->set_expected_value("");
  EXPECT_FALSE(write(expects_empty_value).is_applied);
  write(make_write(2, "key", "first"));
  Request expects_absence = make_write(3, "key", "wrong");
  expects_absence.mutable_write()->set_expected_version(0);
  EXPECT_EQ(write(expects_absence), (WriteResult{{3}, false, 2}));
  Request expects_first = make_write(4, "key", "second");
  expects_first.mutable_write()->set_expected_value("first");
  EXPECT_TRUE(write(expects_first).is_applied);
}

TEST_F(StateMachineTest, ListHonorsPrefixStartAndLimit) {
  std::uint64_t number = 0;
  for (const char* key : {"a", "b", "b1", "b2", "c"}) write(make_write(++number, key, "value"));
  EXPECT_THAT(list_keys("", "", 0), testing::ElementsAre("a", "b", "b1", "b2", "c"));
  EXPECT_THAT(list_keys("b", "", 2), testing::ElementsAre("b", "b1", "more"));
  EXPECT_THAT(list_keys("b", "b", 2), testing::ElementsAre("b1", "b2"));
  EXPECT_THAT(list_keys("b", "c", 2), testing::IsEmpty());
}

TEST_F(StateMachineTest, RetryIsNotAppliedAgainEvenOutOfOrder) {
  Request second = make_write(70, "key", "second");
  second.set_first_pending_number(1);
  const WriteResult second_result = write(second);
  const WriteResult first_result = write(make_write(1, "key", "first"));
  EXPECT_EQ(write(second), second_result);
  EXPECT_EQ(write(make_write(1, "key", "first")), first_result);
  EXPECT_EQ(read(make_get(0, "key")).entries(0).value(), "first");
}

TEST_F(StateMachineTest, DelayedWriteBelowFirstPendingNumberIsNeverApplied) {
  write(make_write(100, "key", "new"));
  EXPECT_EQ(get_error_code(apply_request(*store, make_write(1, "key", "old")).result),
            ErrorCode::outcome_unknown);
  EXPECT_EQ(read(make_get(0, "key")).entries(0).value(), "new");
}

TEST_F(StateMachineTest, RetryRecordsStayBounded) {
  for (std::uint64_t number = 1; number <= 1000; ++number) write(make_write(number, "key", "value"));
  EXPECT_EQ(get_digest().key_count, 3);
  EXPECT_EQ(get_digest(), require_value(compute_digest(*store->create_snapshot())));
}

TEST_F(StateMachineTest, ExpirySparesClientThatWroteMeanwhile) {
  write(make_write(1, "key", "value", 'a'));
  write(make_write(1, "key", "value", 'b'));
  const std::string idle_ids = require_value(list_idle_clients(*store->create_snapshot(), {2}, "", 10));
  EXPECT_EQ(idle_ids.size(), 2 * client::kClientIdBytes);
  const WriteResult result = write(make_write(2, "key", "value", 'b'));
  apply_command(*store, encode_command(CommandKind::expire, encode_integer(2) + idle_ids));
  EXPECT_EQ(get_digest().key_count, 4) << "expected the key, one client, its page and the expiry floor";
  EXPECT_EQ(write(make_write(2, "key", "value", 'b')), result);
}

TEST_F(StateMachineTest, StateAtEachIndexIsIndependentOfBatching) {
  std::vector<CommittedEntry> entries;
  std::vector<StoreState> expected_states;
  for (std::uint64_t index = 1; index <= 200; ++index) {
    const auto value = index % 5 == 0 ? std::nullopt : std::optional(std::to_string(index));
    const Request request = make_write(index / 2 + 1, "key" + std::to_string(index % 7), value);
    entries.push_back({{{1}, {index}, encode_command(CommandKind::write, request.SerializeAsString())}});
    expected_states.push_back(apply_request(*store, request).state);
  }
  const auto other = require_value(disk.open_database({2}, OpenMode::create));
  std::vector<StoreState> states;
  for (const AppliedEntry& entry : require_value(apply_entries(*other, entries)))
    states.push_back(entry.state);
  EXPECT_EQ(states, expected_states);
}

TEST_F(StateMachineTest, FeatureVersionOnlyRisesAndAnUnsupportedOneIsAnError) {
  const auto make_command = [](FeatureVersion version) {
    return encode_command(CommandKind::enable_features, encode_feature_version(version));
  };
  EXPECT_EQ(read_feature_version(*store->create_snapshot()), kInitialFeatureVersion);
  apply_command(*store, make_command(kLatestFeatureVersion));
  apply_command(*store, make_command(kInitialFeatureVersion));
  const FeatureVersion unsupported_version = kLatestFeatureVersion.get_next();
  EXPECT_EQ(get_error_code(apply_entries(*store, {{{{1}, {3}, make_command(unsupported_version)}}})),
            ErrorCode::protocol_error);
  EXPECT_EQ(read_feature_version(*store->create_snapshot()), kLatestFeatureVersion);

  // As after the restore of a later release's backup.
  StoreTransaction transaction = require_value(StoreTransaction::begin(*store));
  require_value(transaction.write_value(Family::feature, "", encode_feature_version(unsupported_version)));
  require_value(std::move(transaction).commit());
  EXPECT_EQ(get_error_code(read_feature_version(*store->create_snapshot())), ErrorCode::protocol_error);
}

// During an upgrade, monitors of both releases apply these entries. Release 0.4.0 has computed the digest.
TEST_F(StateMachineTest, EveryKindOfWriteGivesTheStoreOfThePreviousRelease) {
  for (std::uint64_t number = 1; number <= 500; ++number) {
    const std::string value(number % 4 * 10'000, 'v');
    Request request = make_write(number, "key" + std::to_string(number % 3), value);
    request.mutable_proposal()->set_leadership_id(number / 100);
    if (number % 5 < 2) request.mutable_write()->clear_value();
    if (number % 7 == 0) request.mutable_write()->set_expected_version(number % 2 * (number - 3));
    if (number % 7 == 1) request.mutable_write()->set_expected_value("");
    write(request);
  }
  EXPECT_EQ(to_string(get_digest()), "9bb6d1e61574b1cebf1aa943a03fc94f");
}

TEST_F(StateMachineTest, UnknownCommandAndIndexGapAreErrors) {
  EXPECT_EQ(get_error_code(apply_entries(*store, {{{{1}, {1}, Payload::copy_from("?")}}})),
            ErrorCode::protocol_error);
  EXPECT_EQ(get_error_code(apply_entries(*store, {{{{1}, {2}, {}}}})), ErrorCode::io_error);
}

}  // namespace
}  // namespace seqlink::monitor
