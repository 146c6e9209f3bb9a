// What send_wait does while its receiver confirms nothing: it waits for a batch, has stalled or is paused.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/session/load_cluster.h"

namespace seqlink::session::simulation {
namespace {

constexpr std::size_t kSlowMessageCount = 300;
constexpr std::int64_t kMaxBatchTimeMs = 3000;

LoadOptions make_options(Duration worker_time) {
  return {.record_cost = 5us, .handler_cost = 5us, .worker_time = worker_time};
}

LoadSource make_send_wait_loop(std::size_t message_count) {
  return {.process_index = 1,
          .pattern = LoadPattern::worker_message,
          .concurrency = SIZE_MAX,
          .payload_bytes = 100,
          .target_index = 0,
          .operation_count = message_count,
          .is_waiting = true};
}

// Returns the time until `message_count` further messages are confirmed, up to a minute.
Duration run_until_confirmed(LoadCluster& cluster, std::size_t message_count) {
  const TimePoint start_time = cluster.get_time();
  for (std::size_t count = 0; count < message_count && cluster.get_time() - start_time < 60s;) {
    cluster.run_for(1ms);
    count += cluster.take_results().waits.size();
  }
  return cluster.get_time() - start_time;
}

// Bug 851.
TEST(SendWaitTest, BatchAfterAFlushDoesNotDependOnTheEarlierRate) {
  for (const Duration worker_time : {2ms, 20ms, 50ms}) {
    for (const Duration pause_duration : {0ms, 100ms, 1000ms}) {
      for (const std::size_t batch_size : {1000, 10'000}) {
        LoadCluster cluster(1, make_options(worker_time));
        cluster.add_source(make_send_wait_loop(kSlowMessageCount));
        run_until_confirmed(cluster, kSlowMessageCount);
        cluster.run_for(pause_duration);
        cluster.start_group_commits(batch_size, 1ms);
        cluster.add_source(make_send_wait_loop(batch_size));
        EXPECT_LE(run_until_confirmed(cluster, batch_size) / 1ms, kMaxBatchTimeMs)
            << "worker_time " << worker_time / 1ms << " ms, pause_duration " << pause_duration / 1ms
            << " ms, batch_size " << batch_size;
      }
    }
  }
}

// The worker changes its behavior while the sender waits.
TEST(SendWaitKnownIssueTest, BatchWithinAStreamDoesNotDependOnTheEarlierRate) {
  constexpr std::size_t kBatchSize = 1000;
  LoadCluster cluster(1, make_options(20ms));
  cluster.add_source(make_send_wait_loop(SIZE_MAX));
  run_until_confirmed(cluster, kSlowMessageCount);
  cluster.start_group_commits(kBatchSize, 1ms);
  const std::int64_t batch_time_ms = run_until_confirmed(cluster, kBatchSize) / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(batch_time_ms, kMaxBatchTimeMs), "batch_time_ms");
}

// Why no rule of the sender can fix that: it must treat both alike until the batch is complete.
TEST(SendWaitTest, StalledWorkerAndIncompleteBatchCauseTheSameTraffic) {
  const auto record_traffic = [](bool is_batch) {
    LoadCluster cluster(1, make_options(20ms));
    cluster.add_source(make_send_wait_loop(kSlowMessageCount));
    run_until_confirmed(cluster, kSlowMessageCount);
    is_batch ? cluster.start_group_commits(SIZE_MAX, 20ms) : cluster.block_workers(60s);
    cluster.add_source(make_send_wait_loop(SIZE_MAX));
    std::vector<std::pair<std::size_t, std::size_t>> counts;
    for (int step = 0; step < 300; ++step) {
      cluster.run_for(10ms);
      counts.emplace_back(cluster.count_accepted_operations(), cluster.get_record_count());
    }
    return counts;
  };
  EXPECT_EQ(record_traffic(true), record_traffic(false));
}

TEST(SendWaitTest, LaterBurstKeepsItsLimitThroughAShortStallAtItsStart) {
  LoadCluster cluster(1, make_options(20ms));
  cluster.add_source(make_send_wait_loop(kSlowMessageCount));
  run_until_confirmed(cluster, kSlowMessageCount);
  cluster.block_workers(500ms);
  cluster.add_source(make_send_wait_loop(SIZE_MAX));
  cluster.run_for(10s);
  EXPECT_LE(cluster.take_results().get_wait_percentile(100) / 1ms, 1000);
}

TEST(SendWaitTest, BacklogOfAStallDuringALaterBurstDrainsFasterThanTheStallHasLasted) {
  LoadCluster cluster(1, make_options(20ms));
  cluster.add_source(make_send_wait_loop(kSlowMessageCount));
  run_until_confirmed(cluster, kSlowMessageCount);
  cluster.add_source(make_send_wait_loop(SIZE_MAX));
  cluster.run_for(300ms);
  cluster.block_workers(8s);
  cluster.run_for(8s);
  EXPECT_LE(cluster.count_unfinished_operations(), 8s / 20ms);
}

// Bug 892. The calls keep the window in use, and its last delay short.
TEST(SendWaitTest, StallAtTheStartOfALaterBurstQueuesABoundedCount) {
  for (const auto& [stall_duration, max_count] :
       {std::pair(600ms, 1000U), {1000ms, 5000U}, {4000ms, 25'000U}}) {
    LoadCluster cluster(1, make_options(2ms));
    cluster.add_source({.process_index = 1,
                        .stream_index = 1,
                        .pattern = LoadPattern::worker_call,
                        .operations_per_second = 100,
                        .payload_bytes = 100,
                        .target_index = 0});
    cluster.add_source(make_send_wait_loop(1500));
    cluster.run_for(5s);
    cluster.block_workers(stall_duration);
    cluster.add_source(make_send_wait_loop(SIZE_MAX));
    cluster.run_for(stall_duration);
    EXPECT_LE(cluster.count_unfinished_operations(), max_count) << stall_duration / 1ms << " ms";
  }
}

// Bug 889. Each session is served in bursts, or waits for the receiver's limit.
TEST(SendWaitTest, LoopsThatShareAPausedPeerQueueUnderThreeTimesThePause) {
  for (const std::size_t loop_count : {4, 12, 60}) {
    LoadOptions options = make_options(5ms);
    options.daemon_count = 1 + loop_count;
    options.has_standby_thread = true;
    LoadCluster cluster(1, options);
    LoadSource source = make_send_wait_loop(SIZE_MAX);
    for (source.process_index = 1; source.process_index <= loop_count; ++source.process_index) {
      cluster.add_source(source);
      cluster.run_for(1500ms);
    }
    cluster.run_for(30s);
    cluster.pause_loop(0, 4s);
    cluster.run_for(4s);
    EXPECT_LE(cluster.count_unfinished_operations(), 3 * 4s / 5ms) << loop_count << " loops";
  }
}

// The loops wait for the receiver's turns and not for their windows, so none has measured a rate.
std::size_t count_backlog_of_many_loops(Duration stall_duration) {
  constexpr std::size_t kLoopCount = 100;
  LoadOptions options = make_options(1ms);
  options.daemon_count = 1;
  options.has_standby_thread = true;
  for (std::size_t index = 0; index < kLoopCount; ++index)
    options.client_names.push_back(fmt::format("client.{}", index));
  LoadCluster cluster(1, options);
  LoadSource source = make_send_wait_loop(SIZE_MAX);
  for (source.process_index = 1; source.process_index <= kLoopCount; ++source.process_index) {
    cluster.add_source(source);
    cluster.run_for(200ms);
  }
  cluster.run_for(25s);
  EXPECT_LE(cluster.count_unfinished_operations(), 1000);
  cluster.block_workers(stall_duration);
  cluster.run_for(stall_duration);
  return cluster.count_unfinished_operations();
}

TEST(SendWaitTest, BacklogOfManyLoopsDrainsFasterThanAShortStallHasLasted) {
  EXPECT_LE(count_backlog_of_many_loops(3s), 3s / 1ms);
}

TEST(SendWaitKnownIssueTest, BacklogOfManyLoopsDrainsFasterThanALongStallHasLasted) {
  const std::size_t backlog_count = count_backlog_of_many_loops(6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(backlog_count, 6s / 1ms), "backlog_count");
}

// Bug 899. No process or worker stalls.
TEST(SendWaitKnownIssueTest, BacklogOfLoopsThatShareAWorkerStopsGrowing) {
  LoadOptions options = make_options(5ms);
  options.daemon_count = 13;
  LoadCluster cluster(1, options);
  LoadSource source = make_send_wait_loop(SIZE_MAX);
  for (source.process_index = 1; source.process_index < options.daemon_count; ++source.process_index) {
    cluster.add_source(source);
    cluster.run_for(500ms);
  }
  cluster.run_for(20s);
  const std::size_t backlog_count = cluster.count_unfinished_operations();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(backlog_count, 30s / 5ms), "backlog_count");
}

// Bug 890. Other senders to that worker wait behind this backlog.
TEST(SendWaitKnownIssueTest, BacklogOfAPauseDrainsWithinTwiceThePause) {
  LoadCluster cluster(1, make_options(5ms));
  cluster.add_source(make_send_wait_loop(SIZE_MAX));
  cluster.run_for(3s);
  cluster.pause_loop(0, 6s);
  cluster.run_for(3 * 6s);
  const std::size_t backlog_count = cluster.count_unfinished_operations();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(backlog_count, 1s / 5ms), "backlog_count");
}

// Bug 893. The sender's other peers take 1,000 messages a second.
TEST(SendWaitKnownIssueTest, SlowPeerThatHasStoppedNoLongerSlowsItsSender) {
  LoadCluster cluster(1, make_options(50ms));
  cluster.add_source(make_send_wait_loop(SIZE_MAX));
  cluster.run_for(8s);
  cluster.pause_loop(0, 60s);
  const std::size_t start_count = cluster.count_accepted_operations();
  cluster.run_for(6s);
  const std::size_t accepted_count = cluster.count_accepted_operations() - start_count;
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(accepted_count, 5000), "accepted_count");
}

std::size_t count_backlog_before_a_slow_worker(Duration worker_time) {
  LoadCluster cluster(1, make_options(worker_time));
  cluster.add_source(make_send_wait_loop(SIZE_MAX));
  cluster.run_for(40s);
  return cluster.count_unfinished_operations();
}

// Bug 894. The memory limits allow over 200,000.
TEST(SendWaitTest, SlowWorkerDoesNotRemoveTheLimit) {
  for (const Duration worker_time : {300ms, 500ms, 1000ms})
    EXPECT_LE(count_backlog_before_a_slow_worker(worker_time), 2000) << worker_time / 1ms << " ms";
}

TEST(SendWaitKnownIssueTest, BacklogBeforeASlowWorkerTakesUnderAMinute) {
  const std::size_t backlog_count = count_backlog_before_a_slow_worker(500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(backlog_count, 60s / 500ms), "backlog_count");
}

// Returns the largest number of messages by which an open loop falls behind its rate.
double measure_max_lag_count(LoadCluster& cluster, double rate, Duration duration) {
  const TimePoint start_time = cluster.get_time();
  const std::size_t start_count = cluster.count_accepted_operations();
  double max_lag_count = 0;
  while (cluster.get_time() - start_time < duration) {
    cluster.run_for(10ms);
    const auto count = static_cast<double>(cluster.count_accepted_operations() - start_count);
    const std::chrono::duration<double> elapsed = cluster.get_time() - start_time;
    max_lag_count = std::max(max_lag_count, rate * elapsed.count() - count);
  }
  return max_lag_count;
}

// Bug 865. The sender's thread may have healthy peers too. This also covers the backlog after the pause.
TEST(SendWaitTest, PausedPeerDelaysASenderBelowItsCapacityByUnderASecond) {
  constexpr double kRate = 700;
  for (const bool has_earlier_wait : {false, true}) {
    for (const Duration pause_duration : {2s, 8s, 20s}) {
      LoadCluster cluster(1, make_options(1ms));
      LoadSource source = make_send_wait_loop(2000);
      if (has_earlier_wait) cluster.add_source(source);
      cluster.run_for(2500ms);
      source = make_send_wait_loop(SIZE_MAX);
      source.concurrency = 0;
      source.operations_per_second = kRate;
      cluster.add_source(source);
      cluster.run_for(2s);
      cluster.pause_loop(0, pause_duration);
      EXPECT_LE(measure_max_lag_count(cluster, kRate, 5 * pause_duration), kRate)
          << "has_earlier_wait " << has_earlier_wait << ", pause_duration " << pause_duration / 1s << " s";
      EXPECT_LE(cluster.count_unfinished_operations(), 100);
    }
  }
}

TEST(SendWaitTest, PausedPeerDelaysABurstByUnderASecond) {
  for (const Duration start_time : {0ms, 60ms, 120ms, 180ms, 240ms}) {
    LoadCluster cluster(1, make_options(1ms));
    cluster.run_for(start_time);
    cluster.pause_loop(0, 5s);
    cluster.add_source(make_send_wait_loop(20'000));
    cluster.run_for(1s);
    EXPECT_EQ(cluster.count_accepted_operations(), 20'000) << "start_time " << start_time / 1ms << " ms";
  }
}

// The peer handles 1,000 messages a second.
TEST(SendWaitTest, LoopKeepsItsRateBesideAPausedPeerAndQueuesNoMore) {
  for (const Duration pause_duration : {1s, 4s, 20s}) {
    SCOPED_TRACE(fmt::format("pause_duration {} s", pause_duration / 1s));
    LoadCluster cluster(1, make_options(1ms));
    cluster.add_source(make_send_wait_loop(SIZE_MAX));
    cluster.run_for(3s);
    cluster.pause_loop(0, pause_duration);
    EXPECT_LE(measure_max_lag_count(cluster, 750, 6 * pause_duration), 750);
    EXPECT_LE(cluster.take_results().get_wait_percentile(100) / 1ms, (pause_duration * 1.1 + 1s) / 1ms);
    EXPECT_LE(cluster.count_unfinished_operations(), 1000);
  }
}

// Each probe stays unanswered for a round trip.
TEST(SendWaitTest, DistantPeerDoesNotCountAsStopped) {
  for (const Duration round_trip_time : {300ms, 600ms, 1500ms}) {
    LoadCluster cluster(1, make_options(1ms));
    cluster.add_source(make_send_wait_loop(SIZE_MAX));
    cluster.run_for(3s);
    cluster.set_round_trip_time(round_trip_time);
    cluster.run_for(20s);
    EXPECT_LE(cluster.take_results().get_wait_percentile(100) / 1ms, (4 * round_trip_time + 1s) / 1ms)
        << "round_trip_time " << round_trip_time / 1ms << " ms";
  }
}

}  // namespace
}  // namespace seqlink::session::simulation
