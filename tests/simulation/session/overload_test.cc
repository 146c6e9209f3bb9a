// Admission by delay, in processes that are short of CPU time.
#include <gtest/gtest.h>

#include "simulation/session/load_cluster.h"

namespace seqlink::session::simulation {
namespace {

constexpr std::size_t kDaemonCount = 12;

double get_goodput(const LoadResults& results, Duration duration) {
  return static_cast<double>(results.waits.size()) / std::chrono::duration<double>(duration).count();
}

// Every daemon sends to all others, on one shared core.
class MeshOverloadTest : public testing::TestWithParam<LoadPattern> {
 protected:
  static LoadOptions make_options() { return {.daemon_count = kDaemonCount, .core_count = 1}; }

  // Of a closed loop without admission, whose waits stay below 1 s.
  static double measure_capacity() {
    LoadOptions options = make_options();
    options.target_queueing_delay = {};
    LoadCluster cluster(1, options);
    for (std::size_t index = 0; index < kDaemonCount; ++index)
      cluster.add_source({.process_index = index, .pattern = GetParam(), .concurrency = 128});
    cluster.run_for(1s);
    std::ignore = cluster.take_results();
    cluster.run_for(4s);
    return get_goodput(cluster.take_results(), 4s);
  }

  LoadResults run_load(LoadCluster& cluster, double load_factor, Duration duration) const {
    cluster.remove_sources();
    for (std::size_t index = 0; index < kDaemonCount; ++index) {
      cluster.add_source({.process_index = index,
                          .pattern = GetParam(),
                          .operations_per_second = load_factor * capacity_ / kDaemonCount});
    }
    cluster.run_for(duration);
    LoadResults results = cluster.take_results();
    fmt::print("load {} of {:.0f}/s: goodput {:.0f}/s, p50 {} ms, p99 {} ms, {} refused\n", load_factor,
               capacity_, get_goodput(results, duration), results.get_wait_percentile(50) / 1ms,
               results.get_wait_percentile(99) / 1ms, results.refused_count);
    return results;
  }

  const double capacity_ = measure_capacity();
};

TEST_P(MeshOverloadTest, KeepsGoodputAndShortWaitsAndRecovers) {
  for (const double load_factor : {2.0, 4.0}) {
    SCOPED_TRACE(load_factor);
    LoadCluster cluster(2, make_options());
    const Duration normal_wait = run_load(cluster, 0.3, 2s).get_wait_percentile(99);
    // What is accepted before the first late sample looks like a burst.
    EXPECT_LE(run_load(cluster, load_factor, 4s).get_wait_percentile(100) / 1ms, 3000);
    const LoadResults results = run_load(cluster, load_factor, 6s);
    EXPECT_GE(get_goodput(results, 6s), 0.9 * capacity_);
    EXPECT_LE(results.get_wait_percentile(99) / 1ms, 1000);
    EXPECT_EQ(results.served_sessions.size(), kDaemonCount * (kDaemonCount - 1));
    EXPECT_LE(cluster.get_peak_bytes(), 8 << 20);

    run_load(cluster, 0.3, 2s);
    const LoadResults recovered_results = run_load(cluster, 0.3, 2s);
    EXPECT_EQ(recovered_results.refused_count, 0);
    EXPECT_LE(recovered_results.get_wait_percentile(99) / 1us, 2 * normal_wait / 1us);
    cluster.remove_sources();
    cluster.run_for(1s);
    EXPECT_EQ(cluster.count_unfinished_operations(), 0);
  }
}

TEST_P(MeshOverloadTest, WaitsGrowWithoutAdmission) {
  LoadOptions options = make_options();
  options.target_queueing_delay = {};
  LoadCluster cluster(2, options);
  EXPECT_GE(run_load(cluster, 2, 6s).get_wait_percentile(99) / 1ms, 2500);
}

TEST_P(MeshOverloadTest, RefusesNothingBelowCapacity) {
  LoadCluster cluster(3, make_options());
  EXPECT_EQ(run_load(cluster, 0.8, 8s).refused_count, 0);
}

TEST_P(MeshOverloadTest, RefusesNothingDuringOrAfterAPause) {
  LoadOptions options = make_options();
  options.core_count = kDaemonCount;
  LoadCluster cluster(4, options);
  run_load(cluster, 0.5, 1s);
  cluster.pause_loop(0, 2s);
  EXPECT_EQ(run_load(cluster, 0.5, 5s).refused_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Patterns, MeshOverloadTest,
                         testing::Values(LoadPattern::echo, LoadPattern::client_write), [](const auto& test) {
                           return test.param == LoadPattern::echo ? "Echo" : "ClientWrite";
                         });

// Each round of a loop takes about a second.
TEST(DenseOverloadTest, RareProgressDoesNotEndTheLimit) {
  LoadCluster cluster(6, {.daemon_count = kDaemonCount, .core_count = 1, .handler_cost = 400us});
  for (std::size_t index = 0; index < kDaemonCount; ++index)
    cluster.add_source(
        {.process_index = index, .pattern = LoadPattern::client_write, .operations_per_second = 150});
  cluster.run_for(40s);
  // Of 72,000 offered. The guaranteed share holds 6 writes.
  EXPECT_LE(cluster.count_unfinished_operations(), 3 * 6 * kDaemonCount * (kDaemonCount - 1));
}

// Daemon 0 handles 1,000 messages a second. The others are fast.
class SlowLoopTest : public testing::Test {
 protected:
  SlowLoopTest() {
    cluster_.set_handler_cost(0, 1ms);
    cluster_.enable_sender_threads(0);
  }

  void run_until_steady() {
    cluster_.run_for(5s);
    for (const std::size_t stream_index : {0, 1}) std::ignore = cluster_.take_results(stream_index);
    cluster_.run_for(5s);
  }

  LoadCluster cluster_{5, {.daemon_count = 9, .record_cost = 5us, .handler_cost = 5us}};
};

TEST_F(SlowLoopTest, ProcessThatIsBehindOnItsAnswersSlowsItsOwnSenders) {
  cluster_.add_source({.operations_per_second = 2000});
  run_until_steady();
  const LoadResults results = cluster_.take_results();
  EXPECT_LE(results.get_wait_percentile(100) / 1ms, 1000);
  EXPECT_GE(get_goodput(results, 5s), 900);
}

TEST_F(SlowLoopTest, BurstIsNotRefused) {
  cluster_.add_source({.process_index = 1, .operations_per_second = 20'000, .target_index = 0});
  cluster_.run_for(100ms);
  cluster_.remove_sources();
  cluster_.add_source({.process_index = 1, .operations_per_second = 800, .target_index = 0});
  cluster_.run_for(15s);
  const LoadResults results = cluster_.take_results();
  EXPECT_GE(results.get_wait_percentile(100) / 1ms, 1500);
  EXPECT_EQ(results.refused_count, 0);
}

TEST_F(SlowLoopTest, FloodRefusesNeitherAnotherChannelNorAnotherSession) {
  cluster_.add_source({.process_index = 1, .operations_per_second = 2000, .target_index = 0});
  cluster_.add_source(
      {.process_index = 1, .stream_index = 1, .operations_per_second = 50, .channel = 1, .target_index = 0});
  cluster_.add_source(
      {.process_index = 2, .stream_index = 1, .operations_per_second = 50, .target_index = 0});
  cluster_.add_source({.stream_index = 1, .operations_per_second = 50, .channel = 1, .target_index = 1});
  run_until_steady();
  EXPECT_GT(cluster_.take_results().refused_count, 0);
  const LoadResults results = cluster_.take_results(1);
  EXPECT_EQ(results.refused_count, 0);
  EXPECT_LE(results.get_wait_percentile(99) / 1ms, 50);
}

// A handler may wait for a thread that sends, and a stopped peer may have its memory limits.
TEST_F(SlowLoopTest, LimitEndsWhileTheLoopIsBlocked) {
  cluster_.add_source({.operations_per_second = 2000, .target_index = 1});
  run_until_steady();
  cluster_.block_handlers(0, 8s);
  cluster_.run_for(6s);
  EXPECT_GT(cluster_.take_results().refused_count, 0);
  cluster_.run_for(1s);
  EXPECT_EQ(cluster_.take_results().refused_count, 0);
}

}  // namespace
}  // namespace seqlink::session::simulation
