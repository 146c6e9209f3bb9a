// Large values, which the leader stages in its followers' memory before they enter the log.
#include <gtest/gtest-spi.h>

#include "monitor/staging/burst_sizer.h"
#include "monitor/staging/entry_receiver.h"
#include "monitor/storage/encoding.h"
#include "simulation/monitor/scenario.h"

namespace seqlink::monitor_simulation {
namespace {

class LargeValueScenarioTest : public ScenarioTest {
 protected:
  static constexpr Duration kSlowByteTime = 8us;  // 1 Mbit/s, or 30 KiB/s for each follower.

  void set_byte_time(Duration time) {
    for (PortConditions& port : cluster->network.ports) port.send_time_per_byte = time;
  }

  void submit_value(const std::string& key, std::size_t size_bytes) {
    std::string value(size_bytes, '\0');
    for (std::size_t index = 0; index < size_bytes; ++index) value[index] = static_cast<char>(index % 251);
    workload->submit_put(*cluster, key, value);
  }

  bool has_key(MonitorId id, const std::string& key) {
    return get_node(id).get_store()->create_snapshot()->read_value("k" + key).value().has_value();
  }

  void wait_for_key(MonitorId id, const std::string& key, Duration timeout) {
    for (Duration time{}; !has_key(id, key); time += 50ms) {
      ASSERT_LT(time, timeout) << key << " is missing on monitor " << id;
      cluster->scheduler.run_for(50ms);
    }
  }
};

// The four copies take 34 s on the leader's link.
TEST_F(LargeValueScenarioTest, SlowLinkCausesNoElectionAndSmallWritesPass) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(seed);
    set_byte_time(kSlowByteTime);
    submit_value("large", 1 << 20);
    for (int count = 0; count < 12; ++count) {
      cluster->scheduler.run_for(1500ms);
      const std::string key = fmt::format("small{}", count);
      submit_value(key, 10);
      wait_for_key(ids[0], key, 1s);
    }
    EXPECT_FALSE(has_key(ids[0], "large"));
    for (const MonitorId id : ids) wait_for_key(id, "large", 150s);
    EXPECT_EQ(cluster->checker.coverage.election_count, 1);
    set_byte_time({});
    verify_cluster();
  }
}

TEST_F(LargeValueScenarioTest, SmallerStagedValuePassesALargerOne) {
  start_cluster();
  set_byte_time(800ns);
  submit_value("large", 8 << 20);
  cluster->scheduler.run_for(1s);
  submit_value("medium", 32 << 10);
  wait_for_key(ids[0], "medium", 1s);
  EXPECT_FALSE(has_key(ids[0], "large"));
}

// Such round trips come from distance or from saturated CPUs. They do not depend on the size of a burst.
TEST_F(LargeValueScenarioTest, LongAndVaryingRoundTripsDoNotStopTheTransfer) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    start_cluster(seed);
    cluster->network.conditions.max_latency = 80ms;
    submit_value("large", 4 << 20);
    wait_for_key(ids[0], "large", 15s);
  }
}

TEST_F(LargeValueScenarioTest, SlowLinkOnALongPathCausesNoElection) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(seed);
    cluster->network.ports[ids[0]].delay = 60ms;
    set_byte_time(800ns);
    submit_value("large", 2 << 20);
    for (const MonitorId id : ids) wait_for_key(id, "large", 60s);
    EXPECT_EQ(cluster->checker.coverage.election_count, 1);
  }
}

using LargeValueKnownIssueTest = LargeValueScenarioTest;

TEST_F(LargeValueKnownIssueTest, DistantFollowerIsAtMostASecondLateAfterALargeValue) {
  start_cluster();
  cluster->network.ports[ids[1]].delay = 50ms;
  submit_value("large", 12 << 20);
  wait_for_key(ids[0], "large", 10s);
  submit_value("small", 10);
  wait_for_key(ids[0], "small", 10s);
  cluster->scheduler.run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_key(ids[1], "small")), "has_key");
}

// Values of this size are not staged, so heartbeats wait behind them.
TEST_F(LargeValueKnownIssueTest, SmallWritesThatFillASlowLinkCauseNoElection) {
  start_cluster();
  set_byte_time(kSlowByteTime);
  const auto count_elections_after_writes = [this](int write_count) {
    for (int count = 0; count < write_count; ++count) {
      submit_value(fmt::format("small{}", count), 1 << 10);
      cluster->scheduler.run_for(10ms);
    }
    cluster->scheduler.run_for(20s);
    return cluster->checker.coverage.election_count;
  };
  ASSERT_EQ(count_elections_after_writes(10), 1);
  const std::uint64_t election_count = count_elections_after_writes(100);
  ASSERT_EQ(cluster->scheduler.get_violation(), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(election_count, 1), "election_count");
}

class BurstSizerTest : public testing::Test {
 protected:
  monitor::BurstSizer sizer;
};

// TCP's window has shrunk between the bursts, so each large one takes a second round trip.
TEST_F(BurstSizerTest, BurstsGrowOnALongPath) {
  constexpr Duration kRoundTrip = 150ms;
  TimePoint now{1h};
  constexpr std::size_t kWindowBytes = 64 << 10;
  for (std::size_t sent_bytes = 0; sent_bytes < kMaxValueBytes;) {
    const std::size_t burst_bytes = sizer.start_burst(now);
    now += burst_bytes > kWindowBytes ? 2 * kRoundTrip : kRoundTrip;
    sizer.finish_burst(burst_bytes, now);
    sent_bytes += burst_bytes;
    ASSERT_LT(now, TimePoint(1h + 10s)) << sent_bytes;
  }
}

TEST_F(LargeValueScenarioTest, FollowerThatLosesItsStagedBytesGetsThemAgain) {
  start_cluster();
  set_byte_time(800ns);
  cluster->pause_monitor(ids[3]);
  cluster->pause_monitor(ids[4]);
  submit_value("large", 1 << 20);
  cluster->scheduler.run_for(500ms);
  ASSERT_FALSE(has_key(ids[0], "large"));
  cluster->resume_monitor(ids[3]);
  cluster->restart_monitor(ids[1]);
  wait_for_key(ids[0], "large", 10s);
  cluster->resume_monitor(ids[4]);
  for (const MonitorId id : ids) wait_for_key(id, "large", 10s);
  verify_cluster();
}

TEST_F(LargeValueScenarioTest, LostAndReorderedFragmentsAreRepeated) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    start_cluster(seed);
    cluster->network.conditions = {
        .loss_per_mille = 50, .reorder_per_mille = 100, .duplicate_per_mille = 100};
    for (int count = 0; count < 4; ++count) submit_value(fmt::format("large{}", count), 600 << 10);
    for (int step = 0; step < 40; ++step) {
      cluster->scheduler.run_for(200ms);
      cluster->network.release_packets(300);
    }
    cluster->network.conditions = {};
    for (int count = 0; count < 4; ++count) wait_for_key(ids[1], fmt::format("large{}", count), 10s);
    verify_cluster();
  }
}

// The follower can drop a complete entry, and then get a delayed copy of its first fragment.
TEST(EntryReceiverTest, AppendIsDroppedUntilItsEntryIsComplete) {
  using monitor::encode_integer;
  constexpr std::uint64_t kId = 7;
  monitor::EntryReceiver receiver;
  const auto add_fragment = [&](std::uint64_t offset, const std::string& bytes) {
    const std::string metadata = encode_integer(kId) + encode_integer(4) + encode_integer(offset);
    ASSERT_TRUE(receiver.handle_fragment(
        {.payload = Payload::adopt_string(bytes), .metadata = Payload::adopt_string(metadata)}, {}));
  };
  std::string references;
  monitor::append_integer(references, std::uint32_t{0});
  monitor::append_integer(references, kId);
  const Message append{.payload = consensus::encode_message({.type = consensus::MessageType::append,
                                                             .term = {1},
                                                             .run_id = consensus::RunId{1},
                                                             .entries = {{.term = {1}, .index = {1}}}}),
                       .metadata = Payload::adopt_string(references)};
  add_fragment(0, "ab");
  EXPECT_FALSE(receiver.take_append(append).value());
  add_fragment(2, "cd");
  EXPECT_EQ(receiver.take_append(append).value().value().entries.at(0).data.get_text(), "abcd");
}

}  // namespace
}  // namespace seqlink::monitor_simulation
