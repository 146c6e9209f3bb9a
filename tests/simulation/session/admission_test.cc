// Which loads admission refuses, and which it must serve. Most scenarios also run without their trigger.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/session/load_cluster.h"

namespace seqlink::session::simulation {
namespace {

constexpr std::int64_t kMaxAdmittedP99Ms = 1000;

LoadOptions make_options(std::size_t daemon_count) {
  return {.daemon_count = daemon_count, .record_cost = 5us, .handler_cost = 5us};
}

// Of the operations of stream 0 that complete during `duration`, after `warmup`.
std::int64_t measure_p99_ms(LoadCluster& cluster, Duration warmup, Duration duration) {
  cluster.run_for(warmup);
  std::ignore = cluster.take_results();
  cluster.run_for(duration);
  const LoadResults results = cluster.take_results();
  EXPECT_FALSE(results.waits.empty());
  fmt::print("{} completed, {} refused, p99 {} ms\n", results.waits.size(), results.refused_count,
             results.get_wait_percentile(99) / 1ms);
  return results.get_wait_percentile(99) / 1ms;
}

// Daemon 0 calls the idle daemon 1 on channel 0, and needs 15 s for a backfill that arrives on channel 2.
std::size_t count_refusals_beside_backfill(std::size_t backfill_source_index) {
  LoadCluster cluster(1, make_options(3));
  cluster.enable_sender_threads(0);
  cluster.add_source({.pattern = LoadPattern::handler_call, .operations_per_second = 300, .target_index = 1});
  cluster.run_for(1s);
  cluster.add_source({.process_index = backfill_source_index,
                      .stream_index = 1,
                      .pattern = LoadPattern::handler_message,
                      .concurrency = SIZE_MAX,
                      .channel = 2,
                      .target_index = 0,
                      .operation_count = 15'000,
                      .added_handler_cost = 1ms});
  cluster.run_for(8s);
  EXPECT_GT(cluster.take_results(1).waits.size(), 5000);
  return cluster.take_results().refused_count;
}

TEST(AdmissionTest, BackfillFromAThirdDaemonRefusesNoCall) {
  EXPECT_EQ(count_refusals_beside_backfill(2), 0);
}

// Bug 690.
TEST(AdmissionTest, BackfillFromTheTargetRefusesNoCall) { EXPECT_EQ(count_refusals_beside_backfill(1), 0); }

// The load is 0.8 times the capacity, and the code that answers it blocks twice for 2 s.
std::size_t count_refusals_during_stalls(LoadPattern pattern) {
  LoadCluster cluster(1, make_options(2));
  const bool has_worker = pattern == LoadPattern::worker_call;
  cluster.enable_sender_threads(1);
  cluster.add_source({.process_index = 1,
                      .pattern = pattern,
                      .operations_per_second = 800,
                      .added_handler_cost = has_worker ? 0ms : 1ms});
  cluster.run_for(2s);
  for (int stall_index = 0; stall_index < 2; ++stall_index) {
    has_worker ? cluster.block_workers(2s) : cluster.block_handlers(0, 2s);
    cluster.run_for(15s);
  }
  const LoadResults results = cluster.take_results();
  EXPECT_GE(results.get_wait_percentile(100) / 1ms, 1900);
  return results.refused_count;
}

TEST(AdmissionTest, StallOfAHandlerRefusesNoCall) {
  EXPECT_EQ(count_refusals_during_stalls(LoadPattern::handler_call), 0);
}

// Bug 691.
TEST(AdmissionTest, StallOfAWorkerRefusesNoCall) {
  EXPECT_EQ(count_refusals_during_stalls(LoadPattern::worker_call), 0);
}

// The tenants together offer twice the capacity of a worker.
std::int64_t measure_overload_by_tenants(std::size_t tenant_count) {
  LoadOptions options = make_options(1);
  options.worker_time = 2ms;
  for (std::size_t index = 0; index < tenant_count; ++index)
    options.client_names.push_back(fmt::format("client.{}", index));
  LoadCluster cluster(1, options);
  for (std::size_t index = 1; index <= tenant_count; ++index) {
    cluster.add_source({.process_index = index,
                        .pattern = LoadPattern::worker_call,
                        .operations_per_second = 1000.0 / static_cast<double>(tenant_count)});
  }
  return measure_p99_ms(cluster, 3s, 3s);
}

TEST(AdmissionTest, OverloadByThreeTenantsKeepsWaitsShort) {
  EXPECT_LE(measure_overload_by_tenants(3), kMaxAdmittedP99Ms);
}

// Bug 692. A tenth of the 3,000 tenants already shows it, in a fraction of the run time.
TEST(AdmissionTest, OverloadByHundredsOfTenantsKeepsWaitsShort) {
  EXPECT_LE(measure_overload_by_tenants(300), kMaxAdmittedP99Ms);
}

// Daemon 1 sends plain messages to daemon 0, whose handler or worker takes 1 ms for each.
std::int64_t measure_plain_messages(LoadSource source) {
  LoadCluster cluster(1, make_options(2));
  source.process_index = 1;
  source.payload_bytes = 1024;
  if (source.pattern == LoadPattern::handler_message) source.added_handler_cost = 1ms;
  cluster.add_source(source);
  return measure_p99_ms(cluster, 3s, 7s);
}

TEST(AdmissionTest, OpenLoopAtTwiceTheCapacityKeepsWaitsShort) {
  EXPECT_LE(measure_plain_messages({.pattern = LoadPattern::handler_message, .operations_per_second = 2000}),
            kMaxAdmittedP99Ms);
}

// Bug 693. The source sends until it is refused, and continues at each writable event, as send_wait does.
TEST(AdmissionTest, SendWaitLoopKeepsWaitsShort) {
  EXPECT_LE(measure_plain_messages(
                {.pattern = LoadPattern::handler_message, .concurrency = SIZE_MAX, .is_waiting = true}),
            kMaxAdmittedP99Ms);
}

// This loop fills the memory limits before any report can arrive, as a burst may.
TEST(AdmissionKnownIssueTest, LoopOfSendAndOnWritableKeepsWaitsShort) {
  const std::int64_t p99_ms =
      measure_plain_messages({.pattern = LoadPattern::handler_message, .concurrency = SIZE_MAX});
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ms, kMaxAdmittedP99Ms), "p99_ms");
}

// Bug 778. max_requests_in_progress does not apply to these, so their queue is behind the dispatch.
TEST(AdmissionTest, PlainMessagesForAWorkerKeepWaitsShort) {
  EXPECT_LE(measure_plain_messages({.pattern = LoadPattern::worker_message, .operations_per_second = 2000}),
            kMaxAdmittedP99Ms);
}

// One source offers ten times the capacity, and another sends one message at a time on channel 0, as with
// send_wait. Returns the fewest that the second completes in an interval of 4 s.
std::size_t measure_min_completion_count(Channel flooded_channel, bool is_waiting = true) {
  LoadCluster cluster(1, make_options(2));
  cluster.set_handler_cost(0, 1ms);
  cluster.enable_sender_threads(1);
  cluster.add_source({.process_index = 1,
                      .pattern = LoadPattern::handler_call,
                      .operations_per_second = 10'000,
                      .channel = flooded_channel});
  cluster.run_for(10s);
  cluster.add_source({.process_index = 1,
                      .stream_index = 1,
                      .pattern = LoadPattern::handler_message,
                      .concurrency = 1,
                      .is_waiting = is_waiting});
  std::size_t min_count = SIZE_MAX;
  for (int interval_index = 0; interval_index < 5; ++interval_index) {
    cluster.run_for(4s);
    min_count = std::min(min_count, cluster.take_results(1).waits.size());
  }
  EXPECT_GT(cluster.take_results().refused_count, 0);
  return min_count;
}

TEST(AdmissionTest, WaitingSenderContinuesBesideAFloodOfAnotherChannel) {
  EXPECT_GE(measure_min_completion_count(2), 4);
}

// Bug 694. Senders that take turns complete a message within the admitted wait of 1 s.
TEST(AdmissionTest, WaitingSenderContinuesBesideAFloodOfItsChannel) {
  EXPECT_GE(measure_min_completion_count(0), 4);
  EXPECT_GE(measure_min_completion_count(0, /*is_waiting=*/false), 4);
}

// Five sources offer daemon 0 twice its capacity, and drop work only while is_overloaded is true.
std::int64_t measure_sources_that_ask_is_overloaded(std::size_t limit_bytes) {
  LoadOptions options = make_options(6);
  options.limit_bytes = limit_bytes;
  LoadCluster cluster(1, options);
  cluster.set_handler_cost(0, 500us);
  for (std::size_t index = 1; index < options.daemon_count; ++index) {
    cluster.add_source({.process_index = index,
                        .operations_per_second = 800,
                        .payload_bytes = 12 << 10,
                        .target_index = 0,
                        .queues_until_overloaded = true});
  }
  return measure_p99_ms(cluster, 3s, 4s);
}

TEST(AdmissionTest, IsOverloadedKeepsWaitsShortWithTheDefaultMemoryLimits) {
  EXPECT_LE(measure_sources_that_ask_is_overloaded(LoadOptions().limit_bytes), kMaxAdmittedP99Ms);
}

// Bug 695.
TEST(AdmissionTest, IsOverloadedKeepsWaitsShortWithSmallMemoryLimits) {
  EXPECT_LE(measure_sources_that_ask_is_overloaded(4 << 20), kMaxAdmittedP99Ms);
}

enum class Sending { call, send, send_wait };

// The tenants together offer twice the capacity of a handler or of a worker, which is 500 messages a second.
class TwiceTheCapacityTest : public testing::TestWithParam<std::tuple<std::size_t, Sending, bool>> {};

TEST_P(TwiceTheCapacityTest, KeepsGoodputAndShortWaitsFromTheThirdSecond) {
  const auto [tenant_count, sending, has_worker] = GetParam();
  LoadOptions options = make_options(1);
  options.worker_time = 2ms;
  options.has_standby_thread = true;
  for (std::size_t index = 0; index < tenant_count; ++index)
    options.client_names.push_back(fmt::format("client.{}", index));
  LoadCluster cluster(1, options);
  const LoadPattern call_pattern = has_worker ? LoadPattern::worker_call : LoadPattern::handler_call;
  const LoadPattern plain_pattern = has_worker ? LoadPattern::worker_message : LoadPattern::handler_message;
  for (std::size_t index = 1; index <= tenant_count; ++index) {
    cluster.add_source({.process_index = index,
                        .pattern = sending == Sending::call ? call_pattern : plain_pattern,
                        .operations_per_second = 1000.0 / static_cast<double>(tenant_count),
                        .payload_bytes = 100,
                        .target_index = 0,
                        .added_handler_cost = has_worker ? 0ms : 2ms,
                        .is_waiting = sending == Sending::send_wait});
  }
  cluster.run_for(2s);
  std::ignore = cluster.take_results();
  const TimePoint start_time = cluster.get_time();
  cluster.run_for(6s);
  LoadResults results = cluster.take_results();
  EXPECT_GE(results.waits.size(), 0.9 * 6 * 500);
  EXPECT_LE(results.get_wait_percentile(99, start_time) / 1ms, kMaxAdmittedP99Ms);
  EXPECT_LE(cluster.count_unfinished_operations(), 500);
  fmt::print("{} completed, {} refused, p99 {} ms\n", results.waits.size(), results.refused_count,
             results.get_wait_percentile(99, start_time) / 1ms);
}

std::string format_load_name(const testing::TestParamInfo<TwiceTheCapacityTest::ParamType>& test) {
  constexpr std::array kNames{"Call", "Send", "SendWait"};
  const auto [tenant_count, sending, has_worker] = test.param;
  return fmt::format("{}Tenants{}To{}", tenant_count, kNames[static_cast<std::size_t>(sending)],
                     has_worker ? "Worker" : "Handler");
}

INSTANTIATE_TEST_SUITE_P(Loads, TwiceTheCapacityTest,
                         testing::Combine(testing::Values(3, 10, 30, 100, 1000),
                                          testing::Values(Sending::call, Sending::send, Sending::send_wait),
                                          testing::Bool()),
                         format_load_name);

// The shared backlog drains, while that of a single session can grow.
TEST(AdmissionTest, StallOfAWorkerRefusesNoneOfManyTenants) {
  for (const std::size_t tenant_count : {3, 30, 300}) {
    LoadOptions options = make_options(1);
    options.worker_time = 2ms;
    for (std::size_t index = 0; index < tenant_count; ++index)
      options.client_names.push_back(fmt::format("client.{}", index));
    LoadCluster cluster(1, options);
    for (std::size_t index = 1; index <= tenant_count; ++index) {
      cluster.add_source({.process_index = index,
                          .pattern = LoadPattern::worker_call,
                          .operations_per_second = 400.0 / static_cast<double>(tenant_count)});
    }
    cluster.run_for(1s);
    cluster.block_workers(2s);
    cluster.run_for(12s);
    EXPECT_EQ(cluster.take_results().refused_count, 0) << tenant_count << " tenants";
  }
}

// The backfill takes all the capacity that the calls leave.
TEST(AdmissionTest, WaitingBackfillRefusesNoCallOfItsOwnChannel) {
  LoadCluster cluster(1, make_options(2));
  cluster.set_handler_cost(0, 1ms);
  cluster.enable_sender_threads(1);
  cluster.add_source(
      {.process_index = 1, .pattern = LoadPattern::handler_call, .operations_per_second = 800});
  cluster.add_source({.process_index = 1,
                      .stream_index = 1,
                      .pattern = LoadPattern::handler_message,
                      .concurrency = SIZE_MAX,
                      .is_waiting = true});
  cluster.run_for(10s);
  const LoadResults results = cluster.take_results();
  EXPECT_EQ(results.refused_count, 0);
  EXPECT_LE(results.get_wait_percentile(99) / 1ms, kMaxAdmittedP99Ms);
  EXPECT_GE(cluster.take_results(1).waits.size(), 1500);
}

// The queue holds the requests of many sessions, and no later one waits for them.
TEST(AdmissionTest, HungRequestsOfManySessionsRefuseNoOtherTenant) {
  constexpr std::size_t kHungSessionCount = 100;
  LoadOptions options = make_options(1);
  options.client_names.assign(kHungSessionCount, "client.hung");
  options.client_names.emplace_back("client.quiet");
  LoadCluster cluster(1, options);
  cluster.hang_requests("client.hung", 1s);
  for (std::size_t index = 1; index <= kHungSessionCount + 1; ++index) {
    const bool is_quiet = index > kHungSessionCount;
    cluster.add_source({.process_index = index,
                        .stream_index = is_quiet ? 0U : 1U,
                        .pattern = LoadPattern::worker_call,
                        .operations_per_second = is_quiet ? 20.0 : 2.0});
  }
  cluster.run_for(10s);
  const LoadResults results = cluster.take_results();
  EXPECT_GT(results.waits.size(), 150);
  EXPECT_EQ(results.refused_count, 0);
}

TEST(AdmissionTest, TurnsEndWithTheOverload) {
  constexpr std::size_t kTenantCount = 300;
  LoadOptions options = make_options(1);
  options.worker_time = 2ms;
  for (std::size_t index = 0; index < kTenantCount; ++index)
    options.client_names.push_back(fmt::format("client.{}", index));
  LoadCluster cluster(1, options);
  const auto count_refusals = [&](double total_rate, Duration duration) {
    cluster.remove_sources();
    for (std::size_t index = 1; index <= kTenantCount; ++index) {
      cluster.add_source({.process_index = index,
                          .pattern = LoadPattern::worker_call,
                          .operations_per_second = total_rate / kTenantCount});
    }
    cluster.run_for(duration);
    return cluster.take_results().refused_count;
  };
  ASSERT_GT(count_refusals(2000, 3s), 0);
  count_refusals(400, 3s);
  EXPECT_EQ(count_refusals(400, 5s), 0);
}

// Each message takes long, and none waits for another.
TEST(AdmissionTest, ParallelWorkersAreNoQueue) {
  for (const int range_percent : {0, 150}) {
    for (const std::size_t sender_count : {1, 30}) {
      SCOPED_TRACE(fmt::format("range_percent {}, sender_count {}", range_percent, sender_count));
      LoadOptions options = make_options(1 + sender_count);
      options.worker_kind = WorkerKind::parallel;
      options.worker_time = 1s;
      options.worker_time_range_percent = range_percent;
      LoadCluster cluster(1, options);
      for (int step = 0; step < 3; ++step) {
        for (std::size_t index = 1; index <= sender_count; ++index) {
          cluster.add_source({.process_index = index,
                              .pattern = LoadPattern::worker_message,
                              .operations_per_second = 100.0 / static_cast<double>(sender_count),
                              .target_index = 0});
        }
        cluster.run_for(4s);
      }
      EXPECT_EQ(cluster.take_results().refused_count, 0);
    }
  }
}

TEST(AdmissionTest, FastWaitingSenderFillsALongPathAndParallelWorkers) {
  for (const bool has_long_path : {true, false}) {
    LoadOptions options = make_options(2);
    options.worker_kind = WorkerKind::parallel;
    options.worker_time = has_long_path ? 1ms : 500ms;
    options.worker_time_range_percent = 0;
    LoadCluster cluster(1, options);
    if (has_long_path) cluster.set_round_trip_time(500ms);
    cluster.add_source({.process_index = 1,
                        .pattern = LoadPattern::worker_message,
                        .operations_per_second = 3000,
                        .payload_bytes = 16,
                        .target_index = 0,
                        .is_waiting = true});
    cluster.run_for(10s);
    EXPECT_GE(cluster.take_results().waits.size(), 0.9 * 3000 * 10) << has_long_path;
  }
}

// Bug 885.
TEST(AdmissionTest, WaitingSenderWithFewOpenMessagesNeverWaits) {
  LoadCluster cluster(1, {.record_cost = 5us, .handler_cost = 5us});
  cluster.add_source({.process_index = 1, .concurrency = 5, .target_index = 0, .is_waiting = true});
  cluster.run_for(2s);
  const LoadResults results = cluster.take_results();
  EXPECT_GE(results.waits.size(), 10'000U);
  EXPECT_EQ(results.blocked_count, 0U);
}

// Bugs 792 and 795. The delay is there from the start, or begins during the stream.
TEST(AdmissionTest, WaitingSenderFillsALongPathAndParallelWorkers) {
  for (const bool is_path : {true, false}) {
    for (const Duration delay : {500ms, 1500ms, 3000ms}) {
      for (const Duration start_time : {0s, 3s}) {
        LoadOptions options = make_options(2);
        options.worker_kind = WorkerKind::parallel;
        options.worker_time_range_percent = 0;
        LoadCluster cluster(1, options);
        cluster.add_source({.process_index = 1,
                            .pattern = LoadPattern::worker_message,
                            .operations_per_second = 300,
                            .payload_bytes = 16,
                            .target_index = 0,
                            .is_waiting = true});
        cluster.run_for(start_time);
        is_path ? cluster.set_round_trip_time(delay) : cluster.set_worker_time(delay);
        cluster.run_for(20 * delay);
        EXPECT_GE(cluster.take_results().waits.size(), 0.8 * 300 * ((start_time + 20 * delay) / 1ms) / 1000)
            << "is_path " << is_path << ", delay " << delay / 1ms << " ms, start_time " << start_time / 1s
            << " s";
      }
    }
  }
}

// The first message's wait looks like a long service time.
TEST(AdmissionTest, SendWaitLoopThatStartsDuringAStallGetsShortWaits) {
  LoadCluster cluster(1, make_options(2));
  cluster.block_handlers(0, 2s);
  cluster.add_source({.process_index = 1,
                      .pattern = LoadPattern::handler_message,
                      .concurrency = SIZE_MAX,
                      .payload_bytes = 65536,
                      .added_handler_cost = 1ms,
                      .is_waiting = true});
  EXPECT_LE(measure_p99_ms(cluster, 30s, 5s), kMaxAdmittedP99Ms);
}

// Bug 789.
TEST(AdmissionTest, FastTenantThrottlesNoParallelWorkOfOthers) {
  LoadOptions options = make_options(1);
  options.client_names = {"client.fast", "client.sending", "client.waiting"};
  options.worker_kind = WorkerKind::parallel;
  options.worker_time = 500ms;
  options.worker_time_range_percent = 0;
  LoadCluster cluster(1, options);
  cluster.add_source({.process_index = 1,
                      .stream_index = 1,
                      .pattern = LoadPattern::handler_call,
                      .operations_per_second = 500});
  cluster.run_for(1s);
  for (const std::size_t index : {2, 3}) {
    cluster.add_source({.process_index = index,
                        .stream_index = index,
                        .pattern = LoadPattern::worker_message,
                        .operations_per_second = 500,
                        .is_waiting = index == 3});
  }
  cluster.run_for(20s);
  for (const std::size_t index : {2, 3})
    EXPECT_GE(cluster.take_results(index).waits.size(), 0.9 * 20 * 500) << index;
}

// Bugs 790 and 791. The tenants offer twice the capacity, and a quiet one a third of its share.
TEST(AdmissionTest, TenantsWithManySessionsWaitBrieflyAndRefuseNoQuietTenant) {
  for (const auto& [tenant_count, session_count] : {std::pair(1, 100), {3, 100}, {5, 30}, {10, 10}}) {
    SCOPED_TRACE(fmt::format("tenant_count {}, session_count {}", tenant_count, session_count));
    LoadOptions options = make_options(1);
    options.worker_time = 10ms;
    for (int index = 0; index < tenant_count * session_count; ++index)
      options.client_names.push_back(fmt::format("client.{}", index % tenant_count));
    options.client_names.emplace_back("client.quiet");
    LoadCluster cluster(1, options);
    for (std::size_t index = 1; index <= options.client_names.size(); ++index) {
      const bool is_quiet = index == options.client_names.size();
      cluster.add_source({.process_index = index,
                          .stream_index = is_quiet ? 1U : 0U,
                          .pattern = LoadPattern::worker_call,
                          .operations_per_second = is_quiet ? 3 : 200.0 / (tenant_count * session_count)});
    }
    cluster.run_for(5s);
    std::ignore = cluster.take_results();
    cluster.run_for(10s);
    const LoadResults results = cluster.take_results();
    EXPECT_GE(results.waits.size(), 0.9 * 10 * 97);
    EXPECT_LE(results.get_wait_percentile(99) / 1ms, kMaxAdmittedP99Ms);
    EXPECT_EQ(cluster.take_results(1).refused_count, 0);
  }
}

LoadOptions make_tenant_options(std::size_t tenant_count, std::size_t daemon_count = 1) {
  LoadOptions options = make_options(daemon_count);
  options.worker_time = 5ms;
  for (std::size_t index = 0; index < tenant_count; ++index)
    options.client_names.push_back(fmt::format("client.{}", index));
  return options;
}

// Bug 796. The others keep the queue full, as clients of release 0.5.0 do.
TEST(AdmissionTest, SessionGetsTurnsBesideSendersThatObeyNone) {
  constexpr std::size_t kOtherCount = 200;
  LoadOptions options = make_tenant_options(1 + kOtherCount);
  options.first_unlimited_index = 2;
  LoadCluster cluster(1, options);
  for (std::size_t index = 2; index < 2 + kOtherCount; ++index)
    cluster.add_source(
        {.process_index = index, .stream_index = 1, .pattern = LoadPattern::worker_call, .concurrency = 4});
  cluster.run_for(15s);
  cluster.add_source({.process_index = 1, .pattern = LoadPattern::worker_call, .operations_per_second = 2});
  cluster.run_for(20s);
  EXPECT_GE(cluster.take_results().waits.size(), 10);
}

// Bug 797. Each loop may queue its first 64 messages.
TEST(AdmissionKnownIssueTest, ManySendWaitLoopsThatStartTogetherKeepWaitsShort) {
  constexpr std::size_t kTenantCount = 20;
  LoadCluster cluster(1, make_tenant_options(kTenantCount));
  for (std::size_t index = 1; index <= kTenantCount; ++index) {
    cluster.add_source({.process_index = index,
                        .pattern = LoadPattern::worker_message,
                        .concurrency = SIZE_MAX,
                        .is_waiting = true});
  }
  const std::int64_t p99_ms = measure_p99_ms(cluster, 3s, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ms, kMaxAdmittedP99Ms), "p99_ms");
}

// Bug 805.
TEST(AdmissionTest, BacklogOfASendWaitLoopDrainsFasterThanItsStallHasLasted) {
  for (const Duration stall_duration : {5s, 8s, 20s}) {
    LoadCluster cluster(1, make_options(2));
    cluster.add_source({.process_index = 1,
                        .pattern = LoadPattern::worker_message,
                        .concurrency = SIZE_MAX,
                        .payload_bytes = 100,
                        .target_index = 0,
                        .is_waiting = true});
    cluster.run_for(3s);
    cluster.block_workers(stall_duration);
    EXPECT_LE(measure_p99_ms(cluster, 2 * stall_duration, 3s), kMaxAdmittedP99Ms) << stall_duration / 1s;
  }
}

// Bug 851. The worker may be waiting for a batch of any size.
TEST(AdmissionTest, StallKeepsRaisingTheLimitOfAWaitingSender) {
  for (const Duration worker_time : {2ms, 20ms, 200ms}) {
    LoadOptions options = make_options(2);
    options.worker_time = worker_time;
    LoadCluster cluster(1, options);
    cluster.add_source({.process_index = 1,
                        .pattern = LoadPattern::worker_message,
                        .concurrency = SIZE_MAX,
                        .payload_bytes = 100,
                        .target_index = 0,
                        .is_waiting = true});
    cluster.run_for(20s);
    cluster.block_workers(100s);
    cluster.run_for(60s);
    EXPECT_GE(cluster.count_unfinished_operations(), 10'000) << "worker_time " << worker_time / 1ms << " ms";
  }
}

// Bug 842.
TEST(AdmissionTest, RepeatedStallsLeaveNoLongWaitsOfASendWaitLoop) {
  for (const auto& [stall_duration, run_duration] : {std::pair(4000ms, 4s), {3500ms, 4s}, {5000ms, 6s}}) {
    LoadCluster cluster(1, make_options(2));
    cluster.add_source({.process_index = 1,
                        .pattern = LoadPattern::worker_message,
                        .concurrency = SIZE_MAX,
                        .payload_bytes = 100,
                        .target_index = 0,
                        .is_waiting = true});
    cluster.run_for(3s);
    int long_wait_count = 0;
    for (int period_index = 0; period_index < 16; ++period_index) {
      cluster.block_workers(stall_duration);
      cluster.run_for(stall_duration + run_duration);
      const std::size_t backlog_count = cluster.count_unfinished_operations();
      EXPECT_LE(backlog_count, stall_duration / 1ms) << "period_index " << period_index;
      long_wait_count += backlog_count > kMaxAdmittedP99Ms ? 1 : 0;
    }
    // Once a minute, a second stall looks like the wait for a batch.
    EXPECT_LE(long_wait_count, 3) << "stall_duration " << stall_duration / 1ms << " ms";
  }
}

// 40 daemons offer a handler twice its capacity. Its loop reads only between rounds, and then dispatches a
// session's first message at once.
std::int64_t measure_overload_of_a_handler_by_daemons() {
  constexpr std::size_t kSenderCount = 40;
  LoadCluster cluster(1, make_options(1 + kSenderCount));
  for (std::size_t index = 1; index <= kSenderCount; ++index) {
    cluster.add_source({.process_index = index,
                        .pattern = LoadPattern::handler_call,
                        .operations_per_second = 400.0 / kSenderCount,
                        .payload_bytes = 100,
                        .target_index = 0,
                        .added_handler_cost = 5ms});
  }
  return measure_p99_ms(cluster, 5s, 10s);
}

// Bug 846. The bound is that of the start of an overload in MeshOverloadTest.
TEST(AdmissionTest, ReceiverLimitsDaemonsThatOverloadAHandler) {
  EXPECT_LE(measure_overload_of_a_handler_by_daemons(), 2500);
}

TEST(AdmissionKnownIssueTest, DaemonsThatOverloadAHandlerKeepWaitsShort) {
  const std::int64_t p99_ms = measure_overload_of_a_handler_by_daemons();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ms, kMaxAdmittedP99Ms), "p99_ms");
}

// Each burst of 20 daemons is about 3 s of a handler's time, and the mean load is about 0.75 times the
// capacity.
std::size_t count_refusals_in_bursts(Duration burst_duration) {
  constexpr std::size_t kSenderCount = 20;
  LoadOptions options = make_options(1 + kSenderCount);
  options.has_standby_thread = true;
  LoadCluster cluster(1, options);
  for (std::size_t index = 1; index <= kSenderCount; ++index) cluster.enable_sender_threads(index);
  for (int burst_index = 0; burst_index < 20; ++burst_index) {
    for (std::size_t index = 1; index <= kSenderCount; ++index) {
      cluster.add_source({.process_index = index,
                          .pattern = LoadPattern::handler_call,
                          .operations_per_second = std::chrono::duration<double>(28) / burst_duration,
                          .payload_bytes = 100,
                          .target_index = 0,
                          .added_handler_cost = 5ms});
    }
    cluster.run_for(burst_duration);
    cluster.remove_sources();
    cluster.run_for(3700ms);
  }
  const LoadResults results = cluster.take_results();
  fmt::print("{} completed, {} refused\n", results.waits.size(), results.refused_count);
  return results.refused_count;
}

// Bug 882.
TEST(AdmissionTest, RepeatedBurstsBelowTheCapacityRefuseNoCall) {
  EXPECT_EQ(count_refusals_in_bursts(28ms), 0);
}

// A backlog that still grows after one target delay looks like a sudden overload.
TEST(AdmissionKnownIssueTest, LongerBurstsBelowTheCapacityRefuseNoCall) {
  const std::size_t refused_count = count_refusals_in_bursts(400ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
}

// Bug 811. Each group needs more messages than a waiting sender may queue at first.
TEST(AdmissionTest, WaitingSenderStallsOnlyOnceForAReceiverThatConfirmsWholeGroups) {
  for (const std::size_t group_size : {100, 200, 1000}) {
    for (const Duration commit_time : {1ms, 100ms, 600ms}) {
      SCOPED_TRACE(fmt::format("group_size {}, commit_time {} ms", group_size, commit_time / 1ms));
      LoadOptions options = make_options(2);
      options.worker_kind = WorkerKind::group_commit;
      options.min_group_size = group_size;
      options.worker_time = commit_time;
      LoadCluster cluster(1, options);
      cluster.add_source({.process_index = 1,
                          .pattern = LoadPattern::worker_message,
                          .concurrency = group_size,
                          .payload_bytes = 100,
                          .target_index = 0,
                          .operation_count = 10 * group_size,
                          .is_waiting = true});
      cluster.run_for(3s + 10 * (commit_time + 20ms));
      EXPECT_EQ(cluster.take_results().waits.size(), 10 * group_size);
    }
  }
}

// The worker may be waiting for a whole batch. It has handled 1,000 messages a second.
TEST(AdmissionTest, StallRaisesTheLimitOfAWaitingSenderMoreSlowlyThanItsEarlierRate) {
  LoadCluster cluster(1, make_options(2));
  const LoadSource source{.process_index = 1,
                          .pattern = LoadPattern::worker_message,
                          .concurrency = SIZE_MAX,
                          .payload_bytes = 100,
                          .target_index = 0,
                          .is_waiting = true};
  cluster.add_source(source);
  cluster.run_for(3s);
  cluster.block_workers(20s);
  cluster.run_for(10s);
  EXPECT_GE(cluster.count_unfinished_operations(), 3000);
  EXPECT_LE(cluster.count_unfinished_operations(), 6000);
}

// Daemon 1 starts calls that a parallel worker answers quickly. Returns how many of the other daemons' calls
// are refused. With Duration::max(), the worker answers none of those.
std::size_t count_refusals_beside_fast_calls(double fast_rate, Duration fast_time, std::size_t slow_count,
                                             double slow_rate, Duration slow_time) {
  LoadOptions options = make_options(2 + slow_count);
  options.worker_kind = WorkerKind::parallel;
  LoadCluster cluster(1, options);
  if (slow_time == Duration::max()) cluster.hang_requests("daemon.2");
  LoadSource source{.process_index = 1,
                    .stream_index = 1,
                    .pattern = LoadPattern::worker_call,
                    .operations_per_second = fast_rate,
                    .payload_bytes = 100,
                    .target_index = 0,
                    .worker_time = fast_time};
  cluster.add_source(source);
  cluster.run_for(1s);
  source.stream_index = 0;
  source.operations_per_second = slow_rate;
  source.worker_time = slow_time;
  for (source.process_index = 2; source.process_index < options.daemon_count; ++source.process_index)
    cluster.add_source(source);
  cluster.run_for(14s);
  EXPECT_EQ(cluster.take_results(1).refused_count, 0);
  return cluster.take_results().refused_count;
}

// Bug 812.
TEST(AdmissionTest, StoppedSessionIsNotRefusedBesideAWorkerInUse) {
  for (const auto& [fast_rate, fast_time] : {std::pair(50, 50ms), {200, 50ms}, {50, 200ms}, {10, 500ms}}) {
    EXPECT_EQ(count_refusals_beside_fast_calls(fast_rate, fast_time, 1, 200, Duration::max()), 0)
        << "fast_rate " << fast_rate << ", fast_time " << fast_time / 1ms << " ms";
  }
}

// Bug 813.
TEST(AdmissionTest, SlowParallelCallsAreNotRefusedBesideFastOnes) {
  for (const auto& [fast_rate, fast_time] : {std::pair(50, 20ms), {400, 20ms}, {50, 200ms}}) {
    for (const auto& [slow_rate, slow_time] : {std::pair(10, 1500ms), {10, 1000ms}, {50, 500ms}}) {
      EXPECT_EQ(count_refusals_beside_fast_calls(fast_rate, fast_time, 20, slow_rate, slow_time), 0)
          << "fast_rate " << fast_rate << ", fast_time " << fast_time / 1ms << " ms, slow_time "
          << slow_time / 1ms << " ms";
    }
  }
}

// Each session has both kinds of call.
TEST(AdmissionTest, SlowParallelCallsAreNotRefusedAmongFastOnesOfTheirSession) {
  LoadOptions options = make_options(21);
  options.worker_kind = WorkerKind::parallel;
  LoadCluster cluster(1, options);
  for (const auto& [rate, worker_time] : {std::pair(3.0, 20ms), {10.0, 1500ms}}) {
    for (std::size_t index = 1; index < options.daemon_count; ++index) {
      cluster.add_source({.process_index = index,
                          .pattern = LoadPattern::worker_call,
                          .operations_per_second = rate,
                          .payload_bytes = 100,
                          .target_index = 0,
                          .worker_time = worker_time});
    }
    cluster.run_for(5s);
  }
  EXPECT_EQ(cluster.take_results().refused_count, 0);
}

// Daemon 1 has a parallel worker of its own, and the others offer a serial worker five times its capacity.
// Returns the results of the first and of the others, whose waits count from second 15.
std::pair<LoadResults, LoadResults> flood_one_of_two_workers(std::size_t flood_count, Duration fast_time) {
  LoadOptions options = make_options(2 + flood_count);
  options.worker_time = 10ms;
  LoadCluster cluster(1, options);
  LoadSource source{.process_index = 1,
                    .pattern = LoadPattern::worker_call,
                    .operations_per_second = 200,
                    .payload_bytes = 100,
                    .target_index = 0,
                    .worker_time = fast_time};
  cluster.add_source(source);
  cluster.run_for(1s);
  source.stream_index = 1;
  source.operations_per_second = 500.0 / static_cast<double>(flood_count);
  source.worker_time.reset();
  for (source.process_index = 2; source.process_index < options.daemon_count; ++source.process_index)
    cluster.add_source(source);
  cluster.run_for(14s);
  std::ignore = cluster.take_results(1);
  cluster.run_for(15s);
  return {cluster.take_results(), cluster.take_results(1)};
}

// Bug 825.
TEST(AdmissionTest, FloodOfOneWorkerRefusesNoCallForAnother) {
  EXPECT_EQ(flood_one_of_two_workers(10, 100ms).first.refused_count, 0);
  EXPECT_EQ(flood_one_of_two_workers(40, 20ms).first.refused_count, 0);
}

// The other worker's calls overtake the queue, as in bug 798.
TEST(AdmissionKnownIssueTest, CallsForAnotherWorkerHideNoOverload) {
  const std::int64_t p99_ms = flood_one_of_two_workers(10, 100ms).second.get_wait_percentile(99) / 1ms;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ms, kMaxAdmittedP99Ms), "p99_ms");
}

// Bug 816. max_requests_in_progress makes the capacity 64 calls a second, and more only while none completes.
TEST(AdmissionTest, OverloadOfASlowParallelWorkerIsRefusedAfterItsFirstAnswers) {
  for (const double rate : {130, 200, 500}) {
    LoadOptions options = make_options(2);
    options.worker_kind = WorkerKind::parallel;
    options.worker_time = 1s;
    options.worker_time_range_percent = 0;
    LoadCluster cluster(1, options);
    cluster.add_source({.process_index = 1,
                        .pattern = LoadPattern::worker_call,
                        .operations_per_second = rate,
                        .payload_bytes = 100,
                        .target_index = 0});
    cluster.run_for(40s);
    const LoadResults results = cluster.take_results();
    fmt::print("rate {}: {} completed, longest wait {} ms\n", rate, results.waits.size(),
               results.get_wait_percentile(100) / 1ms);
    EXPECT_GE(results.waits.size(), 0.9 * 64 * 39) << rate;
    EXPECT_LE(results.get_wait_percentile(100) / 1ms, 5000) << rate;
  }
}

// Bug 805. The limit grows fourfold during the stall, because the peer's rate is unknown.
TEST(AdmissionKnownIssueTest, SendWaitLoopKeepsWaitsShortAfterALongStall) {
  LoadOptions options = make_options(2);
  options.worker_time = 1ms;
  LoadCluster cluster(1, options);
  cluster.block_workers(8s);
  cluster.add_source({.process_index = 1,
                      .pattern = LoadPattern::worker_message,
                      .concurrency = SIZE_MAX,
                      .payload_bytes = 100,
                      .target_index = 0,
                      .is_waiting = true});
  const std::int64_t p99_ms = measure_p99_ms(cluster, 15s, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ms, kMaxAdmittedP99Ms), "p99_ms");
}

// Bug 798. The fast calls overtake the worker's queue, and raise the measured rate.
TEST(AdmissionKnownIssueTest, FastCallsHideNoOverloadOfAWorker) {
  constexpr std::size_t kTenantCount = 100;
  LoadCluster cluster(1, make_tenant_options(kTenantCount, 2));
  cluster.add_source({.process_index = 1,
                      .stream_index = 1,
                      .pattern = LoadPattern::handler_call,
                      .operations_per_second = 500});
  for (std::size_t index = 2; index < 2 + kTenantCount; ++index)
    cluster.add_source({.process_index = index,
                        .pattern = LoadPattern::worker_call,
                        .operations_per_second = 4,
                        .target_index = 0});
  const std::int64_t p99_ms = measure_p99_ms(cluster, 8s, 5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ms, kMaxAdmittedP99Ms), "p99_ms");
}

// The clients together offer `load_factor` times the capacity of the worker.
void add_client_calls(LoadCluster& cluster, const LoadOptions& options, double load_factor,
                      std::size_t payload_bytes) {
  const double capacity = std::chrono::duration<double>(1) / options.worker_time;
  for (std::size_t index = 1; index <= options.client_names.size(); ++index) {
    cluster.add_source(
        {.process_index = index,
         .pattern = LoadPattern::worker_call,
         .operations_per_second = load_factor * capacity / static_cast<double>(options.client_names.size()),
         .payload_bytes = payload_bytes});
  }
}

// Bug 854. Most requests wait for credit at their senders.
TEST(AdmissionTest, OverloadByTenantsThatWaitForCreditKeepsWaitsShort) {
  LoadOptions options = make_tenant_options(100);
  options.limit_bytes = 32 << 20;
  LoadCluster cluster(1, options);
  add_client_calls(cluster, options, 2, 64 << 10);
  EXPECT_LE(measure_p99_ms(cluster, 10s, 5s), kMaxAdmittedP99Ms);
}

TEST(AdmissionTest, OverloadByOneTenantWhoseSessionsWaitForCreditKeepsWaitsShort) {
  LoadOptions options = make_tenant_options(0);
  options.client_names.assign(100, "client.0");
  options.limit_bytes = 32 << 20;
  LoadCluster cluster(1, options);
  add_client_calls(cluster, options, 2, 64 << 10);
  EXPECT_LE(measure_p99_ms(cluster, 10s, 5s), kMaxAdmittedP99Ms);
}

// The inbox often holds too few of these calls to tell their queue from parallel work.
TEST(AdmissionKnownIssueTest, OverloadOfASlowWorkerByCallsThatWaitForCreditKeepsWaitsShort) {
  LoadOptions options = make_tenant_options(20);
  options.worker_time = 200ms;
  LoadCluster cluster(1, options);
  add_client_calls(cluster, options, 2, 4000 << 10);
  const std::int64_t p99_ms = measure_p99_ms(cluster, 3s, 27s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ms, kMaxAdmittedP99Ms), "p99_ms");
}

// The announced count grows while this backlog drains.
TEST(AdmissionTest, StallRefusesNoCallThatWaitsForCredit) {
  LoadOptions options = make_tenant_options(100);
  options.worker_time = 10ms;
  LoadCluster cluster(1, options);
  add_client_calls(cluster, options, 0.8, 512 << 10);
  cluster.run_for(4s);
  cluster.block_workers(2s);
  cluster.run_for(12s);
  EXPECT_EQ(cluster.take_results().refused_count, 0);
}

// All senders offer the same load, together twice the capacity. The last `unlimited_count` obey no limit, as
// those of release 0.5.0. They have no window either. Returns the results of the others and of those.
std::pair<LoadResults, LoadResults> overload_beside_unlimited_senders(LoadOptions options,
                                                                      std::size_t unlimited_count) {
  const std::size_t sender_count = options.daemon_count + options.client_names.size() - 1;
  options.worker_time = 5ms;
  options.first_unlimited_index = 1 + sender_count - unlimited_count;
  LoadCluster cluster(1, options);
  for (std::size_t index = 1; index <= sender_count; ++index) {
    cluster.add_source({.process_index = index,
                        .stream_index = index >= options.first_unlimited_index ? 1U : 0U,
                        .pattern = LoadPattern::worker_call,
                        .operations_per_second = 400 / static_cast<double>(sender_count),
                        .target_index = 0});
  }
  cluster.run_for(20s);
  return {cluster.take_results(), cluster.take_results(1)};
}

// Bug 855.
TEST(AdmissionTest, DaemonsKeepTheirShareBesideSendersThatObeyNoLimit) {
  const auto [limited, unlimited] = overload_beside_unlimited_senders(make_options(41), 20);
  EXPECT_GE(limited.waits.size(), unlimited.waits.size() / 2);
}

TEST(AdmissionTest, TenantsKeepTheirShareBesideSendersThatTakeNoTurns) {
  const auto [limited, unlimited] = overload_beside_unlimited_senders(make_tenant_options(300), 150);
  EXPECT_GE(limited.waits.size(), unlimited.waits.size() / 2);
}

TEST(AdmissionTest, FewSendersThatObeyNoLimitLeaveWaitsShort) {
  const LoadResults limited = overload_beside_unlimited_senders(make_options(41), 10).first;
  EXPECT_LE(limited.get_wait_percentile(99) / 1ms, kMaxAdmittedP99Ms);
}

// 100 tenants offer twice the capacity, and 100 that obey no limit `unlimited_load` times. Returns the p99 of
// the first, or with `stream_index` 1 of the others.
std::int64_t measure_p99_beside_unlimited_tenants(double unlimited_load, std::size_t stream_index) {
  LoadOptions options = make_tenant_options(200);
  options.first_unlimited_index = 101;
  LoadCluster cluster(1, options);
  for (std::size_t index = 1; index <= options.client_names.size(); ++index) {
    const bool is_unlimited = index >= options.first_unlimited_index;
    cluster.add_source({.process_index = index,
                        .stream_index = is_unlimited ? 1U : 0U,
                        .pattern = LoadPattern::worker_call,
                        .operations_per_second = is_unlimited ? 2 * unlimited_load : 4});
  }
  cluster.run_for(15s);
  std::ignore = cluster.take_results(stream_index);
  cluster.run_for(10s);
  const LoadResults results = cluster.take_results(stream_index);
  EXPECT_FALSE(results.waits.empty());
  fmt::print("p99 {} ms\n", results.get_wait_percentile(99) / 1ms);
  return results.get_wait_percentile(99) / 1ms;
}

// Bug 891.
TEST(AdmissionTest, UnlimitedTenantsBelowTheCapacityLeaveWaitsShort) {
  EXPECT_LE(measure_p99_beside_unlimited_tenants(0.7, 0), kMaxAdmittedP99Ms);
}

// Bug 898.
TEST(AdmissionKnownIssueTest, UnlimitedTenantsNearTheCapacityKeepWaitsShort) {
  const std::int64_t p99_ms = measure_p99_beside_unlimited_tenants(0.9, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ms, kMaxAdmittedP99Ms), "p99_ms");
}

// Daemon 2 offers twice the capacity of daemon 0, through the handler of daemon 1.
TEST(AdmissionKnownIssueTest, ForwardedPlainMessagesKeepWaitsShort) {
  LoadCluster cluster(1, make_options(3));
  cluster.set_handler_cost(0, 1ms);
  cluster.add_source({.process_index = 2,
                      .pattern = LoadPattern::forwarded_message,
                      .operations_per_second = 2000,
                      .payload_bytes = 100,
                      .target_index = 1});
  const std::int64_t p99_ms = measure_p99_ms(cluster, 5s, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ms, kMaxAdmittedP99Ms), "p99_ms");
}

// Bug 793. No release follows the overload.
TEST(AdmissionTest, LimitOfAnEndedOverloadRefusesNoLaterSender) {
  constexpr std::size_t kTenantCount = 100;
  LoadOptions options = make_options(1);
  options.worker_time = 2ms;
  for (std::size_t index = 0; index <= kTenantCount; ++index)
    options.client_names.push_back(fmt::format("client.{}", index));
  LoadCluster cluster(1, options);
  for (std::size_t index = 1; index <= kTenantCount; ++index)
    cluster.add_source(
        {.process_index = index, .pattern = LoadPattern::worker_call, .operations_per_second = 10});
  cluster.run_for(3s);
  cluster.remove_sources();
  cluster.run_for(5s);
  ASSERT_GT(cluster.take_results().refused_count, 0);
  cluster.block_workers(3s);
  cluster.add_source(
      {.process_index = kTenantCount + 1, .pattern = LoadPattern::worker_call, .operations_per_second = 50});
  cluster.run_for(4s);
  EXPECT_EQ(cluster.take_results().refused_count, 0);
}

}  // namespace
}  // namespace seqlink::session::simulation
