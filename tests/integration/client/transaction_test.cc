// Transactions and lists of keys against real monitors, through the library and the command.
#include <fstream>
#include <thread>

#include "support/cluster/command_test.h"

namespace seqlink::test {
namespace {

using testing::HasSubstr;

class TransactionTest : public CommandTest {
 protected:
  static constexpr int kTotalBalance = 1000;

  // Moves 1 from account/a to account/b, unless another client is faster. Returns whether it did.
  static bool try_transfer(MonitorClient& client) {
    const auto entries = unwrap_result(client.commit_transaction(
                                           {.operations = {GetValue{"account/a"}, GetValue{"account/b"}}}))
                             .entries;
    const KeyValue& source = entries.at(0).value();
    const KeyValue& target = entries.at(1).value();
    EXPECT_EQ(std::stoi(source.value) + std::stoi(target.value), kTotalBalance);
    return unwrap_result(
               client.commit_transaction(
                   {.conditions = {KeyVersionEquals{source.key, source.version},
                                   KeyValueEquals{target.key, target.value}},
                    .operations = {PutValue{source.key, std::to_string(std::stoi(source.value) - 1)},
                                   PutValue{target.key, std::to_string(std::stoi(target.value) + 1)}}}))
        .is_applied;
  }

  std::string get_refusal(Transaction transaction) {
    const Result<TransactionResult> result = get_client().commit_transaction(std::move(transaction));
    return !result && result.error().code == ErrorCode::invalid_argument ? result.error().message : "";
  }
};

TEST_F(TransactionTest, TransfersAreAtomicAndAppliedOnceAcrossLeaderKills) {
  start_cluster();
  const std::uint64_t start_version =
      unwrap_result(get_client().commit_transaction(
                        {.operations = {PutValue{"account/a", std::to_string(kTotalBalance)},
                                        PutValue{"account/b", "0"}}}))
          .index;
  std::atomic<int> transfer_count = 0;
  {
    std::array<std::jthread, 3> threads;
    for (std::jthread& thread : threads) {
      thread = std::jthread([&, client = create_client("admin.0")](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) transfer_count += try_transfer(*client) ? 1 : 0;
      });
    }
    for (int kill_count = 0; kill_count < 3; ++kill_count) {
      wait_until("transfers commit",
                 [&, start_count = transfer_count.load()] { return transfer_count > start_count + 20; });
      const std::string leader = wait_for_leader();
      kill_process(leader);
      start_process(leader);
      wait_for_voters();
    }
  }
  EXPECT_EQ(unwrap_result(get_client().get_value("account/b")).entry.value().value,
            std::to_string(transfer_count));
  const Watch watch = unwrap_result(get_client().watch_prefix("account/", start_version));
  for (int count = 1; count <= transfer_count; ++count) {
    const KeyChange source = unwrap_result(watch.wait_for_change(kTimeout)).value();
    const KeyChange target = unwrap_result(watch.wait_for_change(Duration::zero())).value();
    ASSERT_EQ(std::tuple(source.value, source.is_last_in_batch),
              std::tuple(std::to_string(kTotalBalance - count), false));
    ASSERT_EQ(std::tuple(target.value, target.is_last_in_batch), std::tuple(std::to_string(count), true));
  }
  wait_for_convergence();
}

TEST_F(TransactionTest, LargestTransactionCommitsAndReachesAWatchAndALargerOneNamesItsLimit) {
  start_cluster();
  Transaction largest;
  for (std::size_t index = 0; index < kMaxTransactionOperationCount; ++index) {
    const std::string key(kMaxKeyBytes, static_cast<char>(index));
    largest.conditions.emplace_back(KeyVersionEquals{key, 0});
    largest.operations.emplace_back(
        PutValue{key, std::string(kMaxValueBytes / kMaxTransactionOperationCount, 'v')});
  }
  const Watch watch = unwrap_result(get_client().watch_prefix(""));
  ASSERT_TRUE(unwrap_result(get_client().commit_transaction(largest)).is_applied);
  std::size_t change_count = 1;
  while (!unwrap_result(watch.wait_for_change(kTimeout)).value().is_last_in_batch) ++change_count;
  EXPECT_EQ(change_count, kMaxTransactionOperationCount);

  EXPECT_THAT(get_refusal({{KeyValueEquals{"key", "1"}}, largest.operations}),
              HasSubstr("limit of 16777216 bytes"));
  largest.operations.emplace_back(DeleteKey{"key"});
  EXPECT_THAT(get_refusal(largest), HasSubstr("129 operations, expected at most 128"));
  EXPECT_THAT(get_refusal({.operations = {DeleteKey{"key"}, DeletePrefix{""}}}),
              HasSubstr("operation 1: key is empty"));
  EXPECT_THAT(get_refusal({.operations = std::vector<Transaction::Operation>(
                               9, GetValue{std::string(kMaxKeyBytes, '\0')})}),
              HasSubstr("had no effect: the values of its gets exceed the limit of 1048576 bytes"));
}

TEST_F(TransactionTest, CommandRunsItsOptionsInOrderAndTakesValuesLiterally) {
  start_cluster({.monitor_count = 1});
  const auto version =
      run_json({"kv", "transaction", "--put", "pool/a", "1", "--put", "pool/b", "2"}).at("index");
  const auto result =
      run_json({"kv", "transaction", "--if-version", "pool/a", version.dump(), "--if-map-epoch", "0", "--get",
                "pool/a", "--delete-prefix", "pool/", "--get", "pool/a", "--put", "pool/b", "3"});
  EXPECT_EQ(result.at("entries").at(0).at("value"), "1");
  EXPECT_EQ(result.at("entries").at(1), nullptr);
  EXPECT_EQ(result.at("deleted_key_count"), 1);
  const auto failure = run_json({"kv", "transaction", "--if-absent", "pool/a", "--if-value", "pool/b", "2",
                                 "--delete", "pool/b", "--get", "pool/b"},
                                /*expected_status=*/1);
  EXPECT_EQ(failure.at("failed_condition_index"), 1);
  EXPECT_EQ(failure.at("entries").at(0).at("value"), "3");

  for (const std::string value : {"", "[1,2]", "{}", "%%", "-1", "--get", "--json=false", "--", "++"}) {
    EXPECT_EQ(run_json({"kv", "transaction", "--put", "key", value, "--get", "key"})
                  .at("entries")
                  .at(0)
                  .at("value"),
              value);
  }
  expect_error({"kv", "transaction"}, 2, "invalid_argument", "at least one");
  expect_error({"kv", "transaction", "--if-version", "key", ""}, 2, "invalid_argument", "--if-version");
}

TEST_F(TransactionTest, ListOfKeysReadsNoLargeValue) {
  constexpr std::size_t kKeyCount = 40;
  constexpr std::size_t kLargeBytes = 1 << 20;
  start_cluster({.monitor_count = 1});
  std::map<std::string, std::uint64_t> expected_versions;
  for (std::size_t index = 0; index < kKeyCount + 4; ++index) {
    const std::string key = "pool/" + std::to_string(index * 7 % kKeyCount);
    expected_versions[key] =
        unwrap_result(get_client().put_value(key, std::string(index < kKeyCount ? kLargeBytes : 1, 'v')))
            .index;
  }
  unwrap_result(get_client().delete_key(expected_versions.extract("pool/30").key()));
  stop_process("monitor.0");  // Empties its caches.
  start_process("monitor.0");
  run_json({"status", "--wait", "60"});

  const auto read_input_bytes = [this] {
    std::string label;
    std::size_t byte_count = 0;
    std::ifstream("/proc/" + std::to_string(get_process("monitor.0").get_pid()) + "/io") >> label >>
        byte_count;
    EXPECT_EQ(label, "rchar:");
    return byte_count;
  };
  const std::size_t start_bytes = read_input_bytes();
  for (const std::uint32_t limit : {1000, 7}) {
    std::map<std::string, std::uint64_t> versions;
    ListOptions options{.prefix = "pool/", .limit = limit, .keys_only = true};
    for (ListPage page{.has_more = true}; page.has_more; options.start_after = page.entries.back().key) {
      page = unwrap_result(get_client().list_keys(options));
      ASSERT_EQ(page.entries.size(),
                std::min<std::size_t>(limit, expected_versions.size() - versions.size()));
      for (const KeyValue& entry : page.entries) versions[entry.key] = entry.version;
    }
    EXPECT_EQ(versions, expected_versions);
  }
  EXPECT_LT(read_input_bytes() - start_bytes, kLargeBytes);
}

}  // namespace
}  // namespace seqlink::test
