#include "check/store_check.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "check/store_values.h"

namespace seqlink::check {
namespace {

using Requests = std::vector<RequestRecord>;
using enum RequestOutcome;

constexpr std::uint32_t kValueBytes = 20;

RequestRecord make_write(std::int64_t from_us, std::int64_t to_us, std::uint64_t value_id,
                         std::uint64_t version, RequestOutcome outcome = succeeded) {
  return {from_us, to_us - from_us, 0, value_id, version, kValueBytes, 1, outcome};
}

RequestRecord make_read(std::int64_t from_us, std::int64_t to_us, std::uint64_t value_id,
                        std::uint64_t version) {
  return {from_us, to_us - from_us, 0, value_id, version, version == 0 ? 0 : kValueBytes, 0, succeeded};
}

bool is_accepted(const Requests& requests) {
  Findings findings;
  check_linearizability(requests, findings);
  return findings.counts[static_cast<std::size_t>(Violation::monitor_linearizability)] == 0;
}

TEST(LinearizabilityTest, AcceptsEitherValueDuringAWrite) {
  EXPECT_TRUE(is_accepted({make_write(10, 50, 1, 7), make_read(20, 25, 0, 0), make_read(30, 35, 1, 7)}));
}

TEST(LinearizabilityTest, DetectsStaleRead) {
  EXPECT_FALSE(is_accepted({make_write(1, 2, 1, 7), make_write(3, 4, 2, 8), make_read(5, 6, 1, 7)}));
  EXPECT_FALSE(is_accepted({make_write(1, 2, 1, 7), make_read(5, 6, 0, 0)}));
}

TEST(LinearizabilityTest, DetectsReadsThatGoBackDuringAWrite) {
  EXPECT_FALSE(is_accepted({make_write(10, 50, 1, 7), make_read(20, 25, 1, 7), make_read(30, 35, 0, 0)}));
}

TEST(LinearizabilityTest, DetectsReadBeforeItsWriteBegan) {
  EXPECT_FALSE(is_accepted({make_read(1, 2, 1, 7), make_write(3, 4, 1, 7)}));
  EXPECT_FALSE(is_accepted({make_read(1, 2, 1, 7), make_write(3, 4, 1, 0, unknown)}));
}

TEST(LinearizabilityTest, AcceptsUnknownWriteThatTakesEffectLateOrNever) {
  Requests requests{make_write(1, 2, 1, 0, unknown), make_write(3, 4, 2, 7), make_read(5, 6, 2, 7)};
  EXPECT_TRUE(is_accepted(requests));
  requests.push_back(make_read(7, 8, 1, 9));
  EXPECT_TRUE(is_accepted(requests));
}

TEST(LinearizabilityTest, DetectsWriteAppliedTwice) {
  EXPECT_FALSE(is_accepted({make_write(1, 2, 1, 7), make_write(3, 4, 2, 8), make_read(5, 6, 1, 9)}));
  EXPECT_FALSE(is_accepted({make_write(1, 2, 1, 0, unknown), make_read(3, 4, 1, 7), make_write(5, 6, 2, 8),
                            make_read(7, 8, 1, 9)}));
}

TEST(LinearizabilityTest, DetectsEffectOfAFailedWrite) {
  EXPECT_FALSE(is_accepted({make_write(1, 2, 1, 0, failed), make_read(3, 4, 1, 7)}));
}

TEST(LinearizabilityTest, DetectsCorruptValueAndReusedVersion) {
  EXPECT_FALSE(is_accepted({RequestRecord{.outcome = corrupt}}));
  Requests requests{make_write(1, 2, 1, 7), make_write(1, 2, 2, 7)};
  requests[1].key = 1;
  EXPECT_FALSE(is_accepted(requests));
}

// Tries every order. An unknown write that never took effect is one that comes last.
bool is_linearizable(const Requests& requests) {
  std::vector<std::size_t> order(requests.size());
  std::iota(order.begin(), order.end(), 0);
  do {
    std::uint64_t value_id = 0;
    std::int64_t latest_invoke_us = 0;
    const bool is_valid = std::ranges::all_of(order, [&](std::size_t index) {
      const RequestRecord& request = requests[index];
      latest_invoke_us = std::max(latest_invoke_us, request.invoke_us);
      if (request.is_write != 0) value_id = request.value_id;
      return value_id == request.value_id &&
             (request.outcome == unknown || request.invoke_us + request.latency_us >= latest_invoke_us);
    });
    if (is_valid) return true;
  } while (std::ranges::next_permutation(order).found);
  return false;
}

// The check must pass for some assignment of versions exactly if the history is linearizable.
TEST(LinearizabilityTest, AgreesWithExhaustiveSearch) {
  std::mt19937 random(1);
  int linearizable_count = 0;
  constexpr int kHistoryCount = 2000;
  for (int history = 0; history < kHistoryCount; ++history) {
    Requests requests;
    for (std::uint64_t index = 0; index < 6; ++index) {
      const auto from_us = static_cast<std::int64_t>(random() % 20);
      const auto to_us = from_us + static_cast<std::int64_t>(random() % 12);
      requests.push_back(
          index < 3 ? make_write(from_us, to_us, index + 1, 0, random() % 3 == 0 ? unknown : succeeded)
                    : make_read(from_us, to_us, random() % 4, 1));
    }
    bool has_witness = false;
    std::array<std::uint64_t, 4> versions{0, 1, 2, 3};
    do {
      for (RequestRecord& request : requests)
        request.version = request.outcome == unknown ? 0 : versions[request.value_id];
      has_witness |= is_accepted(requests);
    } while (std::next_permutation(versions.begin() + 1, versions.end()));
    ASSERT_EQ(has_witness, is_linearizable(requests)) << "history " << history;
    linearizable_count += has_witness ? 1 : 0;
  }
  EXPECT_GT(linearizable_count, kHistoryCount / 10);
  EXPECT_LT(linearizable_count, kHistoryCount * 9 / 10);
}

TEST(NextCommitTest, SkipsEarlierWritesReadsAndUnknownOutcomes) {
  History history;
  history.clients.emplace_back().requests = {
      {.invoke_us = 10, .latency_us = 5, .is_write = 1, .outcome = RequestOutcome::succeeded},
      {.invoke_us = 20, .latency_us = 50, .is_write = 1, .outcome = RequestOutcome::succeeded},
      {.invoke_us = 30, .latency_us = 5, .is_write = 0, .outcome = RequestOutcome::succeeded},
      {.invoke_us = 40, .latency_us = 5, .is_write = 1, .outcome = RequestOutcome::unknown}};
  EXPECT_EQ(find_next_commit_us(history, 25), 70);
  EXPECT_EQ(find_next_commit_us(history, 71), std::nullopt);
}

// A dump in which load/0 has `value_id` and `version`, or is absent if `version` is 0.
MonitorDump make_dump(std::uint64_t applied_index, std::uint64_t value_id, std::uint64_t version,
                      std::string_view digest = "00") {
  const std::string value = make_store_value(value_id, kValueBytes);
  const std::string entry = fmt::format("entry kv 6c6f61642f30 {} {}:{:016x}\n", version, value.size(),
                                        XXH3_64bits(value.data(), value.size()));
  return {"monitor",
          fmt::format("seqlink-dump 1\ncluster_id c\napplied_index {}\napplied_term 1\nkey_count 2\n"
                      "digest {}\n{}entry map 00 0 1:00\nend\n",
                      applied_index, digest, version != 0 ? entry : "")};
}

class MonitorDumpTest : public testing::Test {
 protected:
  std::uint64_t count_violations(const std::vector<MonitorDump>& dumps, bool has_all_monitors = false) {
    findings = {};
    check_monitor_dumps(requests, dumps, has_all_monitors, findings);
    return findings.counts[static_cast<std::size_t>(Violation::monitor_prefix)];
  }

  Requests requests{make_write(1, 2, 1, 10), make_write(3, 4, 2, 20), make_write(5, 6, 3, 0, unknown),
                    make_write(7, 8, 4, 0, failed)};
  Findings findings;
};

TEST_F(MonitorDumpTest, AcceptsEveryCommittedPrefix) {
  EXPECT_EQ(count_violations(
                {make_dump(9, 0, 0), make_dump(19, 1, 10), make_dump(20, 2, 20), make_dump(30, 3, 25)}, true),
            0U);
  EXPECT_EQ(findings.error_count, 0U);
}

TEST_F(MonitorDumpTest, DetectsHalfFilledStore) { EXPECT_EQ(count_violations({make_dump(20, 0, 0)}), 1U); }

TEST_F(MonitorDumpTest, DetectsSkippedWrite) { EXPECT_EQ(count_violations({make_dump(20, 1, 10)}), 1U); }

TEST_F(MonitorDumpTest, DetectsWriteAboveTheAppliedIndex) {
  EXPECT_EQ(count_violations({make_dump(15, 2, 20)}), 1U);
  EXPECT_EQ(count_violations({make_dump(21, 3, 25)}), 1U);
}

TEST_F(MonitorDumpTest, DetectsWrongValueFailedWriteAndUnwrittenKey) {
  EXPECT_EQ(count_violations({make_dump(20, 1, 20)}), 1U);
  EXPECT_EQ(count_violations({make_dump(30, 4, 25)}), 1U);
  requests.clear();
  EXPECT_EQ(count_violations({make_dump(20, 2, 20)}), 1U);
}

TEST_F(MonitorDumpTest, DetectsLossOfAnUnknownWriteThatAReadReturned) {
  requests.push_back(make_read(9, 10, 3, 25));
  EXPECT_EQ(count_violations({make_dump(30, 2, 20)}), 1U);
}

TEST_F(MonitorDumpTest, DetectsDifferentStoresAtOneIndex) {
  EXPECT_EQ(count_violations({make_dump(20, 2, 20, "aa"), make_dump(20, 2, 20, "bb")}), 1U);
}

TEST_F(MonitorDumpTest, DetectsConfirmedWriteThatNoMonitorHolds) {
  EXPECT_EQ(count_violations({make_dump(15, 1, 10), make_dump(12, 1, 10)}, true), 1U);
}

// After a forced recovery, the version of a store exceeds its applied_index.
TEST_F(MonitorDumpTest, ComparesWritesWithTheVersionLine) {
  const auto add_version_line = [](MonitorDump dump, std::uint64_t store_version) {
    dump.text.insert(dump.text.find("key_count"), fmt::format("version {}\n", store_version));
    return dump;
  };
  EXPECT_EQ(count_violations({add_version_line(make_dump(5, 2, 20), 20)}, true), 0U);
  EXPECT_EQ(count_violations({add_version_line(make_dump(5, 3, 25), 30)}, true), 0U);
  EXPECT_EQ(count_violations({add_version_line(make_dump(5, 0, 0), 20)}), 1U);
  EXPECT_EQ(count_violations({add_version_line(make_dump(5, 1, 10), 15)}, true), 1U);
  EXPECT_EQ(findings.error_count, 0U);
}

TEST_F(MonitorDumpTest, ReportsATruncatedDumpAsAnError) {
  MonitorDump dump = make_dump(20, 2, 20);
  dump.text.resize(dump.text.size() - 4);
  EXPECT_EQ(count_violations({dump}), 0U);
  EXPECT_EQ(findings.error_count, 1U);
}

TEST(StoreValuesTest, DetectsAChangeToAnyByte) {
  const std::string value = make_store_value(12345, 100);
  EXPECT_EQ(parse_store_value(value), 12345U);
  for (std::size_t index = 0; index < value.size(); ++index) {
    std::string damaged_value = value;
    damaged_value[index] ^= 1;
    EXPECT_EQ(parse_store_value(damaged_value), std::nullopt) << index;
  }
}

TEST(MonitorSummaryTest, UnavailabilityExcludesTimeWithoutAnOutstandingWrite) {
  const Requests requests{make_write(0, 1000, 1, 1), make_write(900'000, 905'000, 2, 0, unknown),
                          make_write(904'000, 907'000, 3, 2)};
  const Report monitor = summarize_monitor_load({}, requests);
  EXPECT_EQ(monitor["commits"], 2);
  EXPECT_EQ(monitor["commit_p99_ms"], 3);
  EXPECT_EQ(monitor["max_unavailable_ms"], 7);
}

}  // namespace
}  // namespace seqlink::check
