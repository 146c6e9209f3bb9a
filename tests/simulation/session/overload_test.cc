// Admission by delay, in processes that are short of CPU time.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <cmath>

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
    EXPECT_LE(run_load(cluster, load_factor, 4s).get_wait_percentile(100) / 1ms, 2500);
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

// Bug 776. The capacity is about 3,500 writes a second.
TEST(SuddenOverloadKnownIssueTest, FirstWritesWaitForAtMostOneSecond) {
  LoadCluster cluster(2, {.daemon_count = kDaemonCount, .core_count = 1});
  for (std::size_t index = 0; index < kDaemonCount; ++index) {
    cluster.add_source({.process_index = index,
                        .pattern = LoadPattern::client_write,
                        .operations_per_second = 4 * 3500.0 / kDaemonCount});
  }
  cluster.run_for(4s);
  const Duration p99_wait = cluster.take_results().get_wait_percentile(99);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_wait / 1ms, 1000), "p99_wait");
}

// Bug 777. With so few messages in flight, only the peer's report tells this session from one of a dense
// overload.
TEST(LightSessionTest, PeerThatWaitsForACpuRefusesNothing) {
  LoadCluster cluster(1, {.record_cost = 5us, .handler_cost = 5us});
  cluster.enable_sender_threads(0);
  cluster.add_source({.operations_per_second = 60});
  for (const Duration delay : {0ms, 300ms, 1000ms, 1000ms}) {
    std::ignore = cluster.take_results();
    cluster.set_scheduling_delay(1, delay);
    cluster.run_for(4s);
  }
  EXPECT_EQ(cluster.take_results().refused_count, 0);
}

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

// Daemon 0 offers daemon 1 a thousand messages a second, a small part of what either can handle.
class DelayWithoutQueueTest : public testing::Test {
 protected:
  DelayWithoutQueueTest() {
    cluster_.enable_sender_threads(0);
    cluster_.add_source({.operations_per_second = 1000, .payload_bytes = 1024});
    run_for(2s);
  }

  LoadResults run_for(Duration duration) {
    cluster_.run_for(duration);
    return cluster_.take_results();
  }

  // Calls `set_delay` with a value that swings between the two bounds, once in 4 s.
  LoadResults run_with_varying_delay(Duration min_delay, Duration max_delay,
                                     const std::function<void(Duration)>& set_delay) {
    for (int step = 0; step < 120; ++step) {
      const double fraction = (1 - std::cos(step * 0.15)) / 2;
      set_delay(min_delay + std::chrono::ceil<Duration>((max_delay - min_delay) * fraction));
      cluster_.run_for(100ms);
    }
    return cluster_.take_results();
  }

  void run_overload() {
    cluster_.set_handler_cost(1, 2ms);
    ASSERT_GT(run_for(4s).refused_count, 1000);
    cluster_.set_handler_cost(1, 5us);
  }

  LoadCluster cluster_{1, {.record_cost = 5us, .handler_cost = 5us}};
};

// Bug 520.
TEST_F(DelayWithoutQueueTest, LongPathRefusesNothing) {
  cluster_.set_round_trip_time(500ms);
  EXPECT_EQ(run_for(10s).refused_count, 0);
}

TEST_F(DelayWithoutQueueTest, PathWhoseDelayVariesRefusesNothing) {
  const auto set_delay = [&](Duration delay) { cluster_.set_round_trip_time(delay); };
  EXPECT_EQ(run_with_varying_delay(150ms, 800ms, set_delay).refused_count, 0);
}

// The scheduling delay caps the window, and the stall lasts longer than the backlog that a cap tolerates.
TEST_F(DelayWithoutQueueTest, NetworkStallBehindALateMessageRefusesNothing) {
  cluster_.set_scheduling_delay(1, 250ms);
  run_for(2s);
  cluster_.set_round_trip_time(2400ms);
  cluster_.run_for(10ms);
  cluster_.set_round_trip_time({});
  const LoadResults results = run_for(4s);
  EXPECT_GE(results.get_wait_percentile(100) / 1ms, 1200);
  EXPECT_EQ(results.refused_count, 0);
}

TEST_F(DelayWithoutQueueTest, PeerThatWaitsForACpuRefusesNothing) {
  const auto set_delay = [&](Duration delay) { cluster_.set_scheduling_delay(1, delay); };
  EXPECT_EQ(run_with_varying_delay(20ms, 420ms, set_delay).refused_count, 0);
}

TEST_F(DelayWithoutQueueTest, ShortOverloadRefusesNothing) {
  cluster_.set_handler_cost(1, 2ms);
  cluster_.run_for(800ms);
  cluster_.set_handler_cost(1, 200us);
  const LoadResults results = run_for(3s);
  EXPECT_GE(results.get_wait_percentile(100) / 1ms, 350);
  EXPECT_EQ(results.refused_count, 0);
}

TEST_F(DelayWithoutQueueTest, LimitEndsOnALongPath) {
  run_overload();
  cluster_.set_round_trip_time(400ms);
  run_for(4s);
  EXPECT_EQ(run_for(6s).refused_count, 0);
}

TEST_F(DelayWithoutQueueTest, LimitThatDoesNotShortenTheDelayEnds) {
  run_overload();
  cluster_.set_scheduling_delay(1, 300ms);
  run_for(4s);
  EXPECT_EQ(run_for(6s).refused_count, 0);
}

TEST_F(DelayWithoutQueueTest, LimitEndsDespiteRepeatedPauses) {
  run_overload();
  for (int pause_index = 0; pause_index < 10; ++pause_index) {
    cluster_.pause_loop(1, 400ms);
    const std::size_t refused_count = run_for(800ms).refused_count;
    EXPECT_TRUE(pause_index < 3 || refused_count == 0) << refused_count << " in pause " << pause_index;
  }
}

// A sender that has lost its throughput to a slower peer must not take the queue for a base delay.
TEST_F(DelayWithoutQueueTest, LowerCapacityRaisesNoBaseDelay) {
  run_overload();
  cluster_.set_handler_cost(1, 8ms);
  run_for(4s);
  EXPECT_LE(run_for(4s).get_wait_percentile(99) / 1ms, 300);
}

// Nor must one that has lost it to other senders.
TEST_F(SlowLoopTest, SendersThatJoinInTurnRaiseNoBaseDelay) {
  cluster_.set_handler_cost(0, 250us);
  for (std::size_t index = 1; index <= 3; ++index) {
    cluster_.enable_sender_threads(index);
    cluster_.add_source({.process_index = index, .operations_per_second = 5000, .target_index = 0});
    cluster_.run_for(2s);
  }
  std::ignore = cluster_.take_results();
  cluster_.run_for(4s);
  EXPECT_LE(cluster_.take_results().get_wait_percentile(90) / 1ms, 300);
}

// 4 KiB messages fill their session's part of the memory during the pause.
TEST_F(SlowLoopTest, BacklogThatHasReachedTheMemoryLimitStartsNoLimitWhileItDrains) {
  cluster_.set_handler_cost(0, 300us);
  cluster_.add_source({.process_index = 1, .operations_per_second = 1000, .target_index = 0});
  cluster_.run_for(1s);
  cluster_.pause_loop(0, 5s);
  cluster_.run_for(5s);
  ASSERT_GT(cluster_.take_results().refused_count, 0);
  cluster_.run_for(100ms);
  std::ignore = cluster_.take_results();
  cluster_.run_for(4s);
  EXPECT_EQ(cluster_.take_results().refused_count, 0);
}

// The memory limit keeps such a backlog below its cap.
TEST_F(SlowLoopTest, OverloadThatStartsAtTheMemoryLimitIsLimited) {
  cluster_.add_source({.process_index = 1, .operations_per_second = 2000, .target_index = 0});
  cluster_.pause_loop(0, 3s);
  cluster_.run_for(10s);
  run_until_steady();
  EXPECT_LE(cluster_.take_results().get_wait_percentile(99) / 1ms, 300);
}

// Bug 521. The backlog takes 15 s. A closed loop retries only after a writable event.
TEST_F(SlowLoopTest, RefusedSenderContinuesWhileALongBacklogDrains) {
  cluster_.set_handler_cost(0, 10ms);
  cluster_.add_source({.process_index = 1, .concurrency = 1500, .payload_bytes = 16, .target_index = 0});
  cluster_.run_for(1s);
  cluster_.add_source(
      {.process_index = 1, .stream_index = 1, .concurrency = 500, .payload_bytes = 16, .target_index = 0});
  cluster_.run_for(1s);
  for (int interval_index = 0; interval_index < 3; ++interval_index) {
    const std::size_t accepted_count = cluster_.count_accepted_operations();
    cluster_.run_for(3500ms);
    EXPECT_GT(cluster_.count_accepted_operations(), accepted_count) << "interval " << interval_index;
    EXPECT_LT(cluster_.count_accepted_operations(), accepted_count + 5) << "interval " << interval_index;
  }
}

}  // namespace
}  // namespace seqlink::session::simulation
