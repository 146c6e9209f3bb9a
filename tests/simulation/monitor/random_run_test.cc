// Fixed seeds of the random fault schedule, in shards that CTest runs in parallel.
#include "simulation/monitor/random_run.h"

#include <gtest/gtest.h>

#include "seqlink/log.h"
#include "simulation/monitor/advice_run.h"
#include "simulation/monitor/damage_run.h"

namespace seqlink::monitor_simulation {
namespace {

RunResult run_seed(const std::string& subject, std::uint64_t seed) {
  set_log_level(LogLevel::error);
  return run_random_schedule(seed, *create_workload(subject));
}

void run_shard(const std::string& subject, std::uint64_t shard, std::uint64_t seed_count) {
  Coverage total;
  // Few runs have a conflict, so a shard without one continues into the next shard's seeds.
  for (std::uint64_t seed = shard * seed_count + 1;
       seed <= (shard + (total.conflict_count > 0 ? 1 : 2)) * seed_count; ++seed) {
    const RunResult result = run_seed(subject, seed);
    ASSERT_EQ(result.violation, "") << "replay: monitor_simulator --subject " << subject << " --first-seed "
                                    << seed << " --seed-count 1 --trace";
    total += result.coverage;
  }
  for (const std::uint64_t count : {total.commit_count, total.election_count, total.damaged_recovery_count,
                                    total.sync_count, total.read_count}) {
    EXPECT_GT(count, seed_count);
  }
  EXPECT_GT(total.failed_write_count, 0);
  EXPECT_GT(total.failed_fdatasync_count, 0);
  EXPECT_GT(total.membership_change_count, 0);
  EXPECT_GT(total.fenced_count, 0);
  EXPECT_GT(total.fork_count, 0);
  EXPECT_GT(total.conflict_count, 0);
  if (subject == "core") {
    EXPECT_GT(total.undecided_fork_count, 0);
    EXPECT_GT(total.interrupted_recovery_count, 0);
  } else {
    EXPECT_GT(total.ended_lease_count, seed_count);
    EXPECT_GT(total.charged_store_count, seed_count);
    EXPECT_GT(total.described_epoch_count, seed_count);
    EXPECT_GT(total.streamed_change_count, seed_count);
  }
  EXPECT_GT(total.second_init_count, 0);
}

class MonitorSeedTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(MonitorSeedTest, CoreKeepsEveryProperty) { run_shard("core", GetParam(), 400); }
TEST_P(MonitorSeedTest, NodeKeepsEveryProperty) { run_shard("node", GetParam(), 125); }
TEST_P(MonitorSeedTest, DamageCostsOnlyWhatIsDamaged) {
  constexpr std::uint64_t kSeedCount = 60;
  set_log_level(LogLevel::error);
  Coverage total;
  for (std::uint64_t seed = GetParam() * kSeedCount + 1; seed <= (GetParam() + 1) * kSeedCount; ++seed) {
    const RunResult result = run_damage_schedule(seed);
    ASSERT_EQ(result.violation, "") << "replay: monitor_simulator --subject damage --first-seed " << seed
                                    << " --seed-count 1 --trace";
    total += result.coverage;
  }
  EXPECT_GT(total.damaged_recovery_count, 0);
  EXPECT_GT(total.fork_count, 0);
}
TEST_P(MonitorSeedTest, AdviceOfStatusIsSafeAndEndsTheOutage) {
  constexpr std::uint64_t kSeedCount = 25;
  set_log_level(LogLevel::error);
  Coverage total;
  // Few runs reinstate a disk, so a shard without one continues into the next shards' seeds.
  for (std::uint64_t seed = GetParam() * kSeedCount + 1;
       seed <= (GetParam() + (total.reinstate_count > 0 ? 1 : 8)) * kSeedCount; ++seed) {
    const RunResult result = run_advice_schedule(seed);
    ASSERT_EQ(result.violation, "") << "replay: monitor_simulator --subject advice --first-seed " << seed
                                    << " --seed-count 1 --trace";
    total += result.coverage;
  }
  EXPECT_GT(total.membership_change_count, 0);
  EXPECT_GT(total.reinstate_count, 0);
  EXPECT_GT(total.fork_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Shards, MonitorSeedTest, testing::Range<std::uint64_t>(0, 8));

// Bug 732. Damaged stores that are no majority, and an empty disk that takes itself for a nonmember.
TEST(MonitorAdviceTest, AdviceEndsRareOutages) {
  set_log_level(LogLevel::error);
  for (const std::uint64_t seed : {797, 1036, 3571, 5028, 5991, 6696})
    EXPECT_EQ(run_advice_schedule(seed).violation, "") << seed;
}

// Bug 747. A monitor of an earlier recovery returns with a higher generation of a running one.
TEST(MonitorAdviceTest, RivalRecoveryStopsNoRunningMonitor) {
  set_log_level(LogLevel::error);
  EXPECT_EQ(run_advice_schedule(8888).violation, "");
}

TEST(MonitorAdviceTest, MonitorThatIsAddedAgainAfterARecoveryLosesTheEndOfItsLog) {
  set_log_level(LogLevel::error);
  EXPECT_EQ(run_advice_schedule(102873).violation, "");
}

// A disk from `init` first starts after another machine has recovered under its name.
TEST(MonitorReplacementTest, UnusedDiskOfAReplacedMachineMayAbstain) {
  EXPECT_EQ(run_seed("core", 51437).violation, "");
}

TEST(MonitorFenceTest, NoWriteFollowsTheFenceOfItsClient) {
  constexpr std::uint64_t kSeedCount = 80;
  Coverage total;
  for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    const RunResult result = run_seed("fence", seed);
    ASSERT_EQ(result.violation, "") << "replay: monitor_simulator --subject fence --first-seed " << seed
                                    << " --seed-count 1 --trace";
    total += result.coverage;
  }
  EXPECT_GT(total.blocklisted_write_count, kSeedCount);
}

TEST(MonitorReplayTest, OneSeedReproducesEveryPacket) {
  for (const std::string subject : {"core", "node"}) {
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
      const std::uint64_t fingerprint = run_seed(subject, seed).fingerprint;
      EXPECT_NE(run_seed(subject, seed + 1).fingerprint, fingerprint);
      EXPECT_EQ(run_seed(subject, seed).fingerprint, fingerprint) << subject << " seed " << seed;
    }
  }
}

}  // namespace
}  // namespace seqlink::monitor_simulation
