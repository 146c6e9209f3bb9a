// What one tenant's sessions, limits and faults cost the others at a daemon. Each expected failure has an
// ordinary test of the same scenario without its trigger.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/session/load_cluster.h"

namespace seqlink::session::simulation {
namespace {

constexpr std::size_t kNoisyStream = 0;
constexpr std::size_t kQuietStream = 1;
constexpr std::int64_t kMaxQuietP99Ms = 50;

// Process 0 is the daemon, 1 is client.quiet, and the others have one session each of client.noisy.
LoadOptions make_options(std::size_t noisy_count) {
  LoadOptions options{.daemon_count = 1, .record_cost = 2us, .handler_cost = 2us};
  options.client_names.assign(1 + noisy_count, "client.noisy");
  options.client_names[0] = "client.quiet";
  return options;
}

// The same, but each of the others is a tenant.
LoadOptions make_options_with_tenants(std::size_t tenant_count) {
  LoadOptions options = make_options(tenant_count);
  for (std::size_t index = 1; index <= tenant_count; ++index)
    options.client_names[index] += std::to_string(index);
  return options;
}

void add_noisy_sources(LoadCluster& cluster, std::size_t noisy_count, LoadSource source) {
  for (source.process_index = 2; source.process_index < 2 + noisy_count; ++source.process_index)
    cluster.add_source(source);
}

void add_quiet_source(LoadCluster& cluster, LoadSource source) {
  source.process_index = 1;
  source.stream_index = kQuietStream;
  cluster.add_source(source);
}

void run_warmup(LoadCluster& cluster, Duration duration) {
  cluster.run_for(duration);
  for (const std::size_t stream_index : {kNoisyStream, kQuietStream})
    std::ignore = cluster.take_results(stream_index);
}

// The result is huge if no call completes.
std::int64_t measure_quiet_p99_ms(LoadCluster& cluster, Duration duration) {
  cluster.run_for(duration);
  const std::int64_t p99_ms = cluster.take_results(kQuietStream).get_wait_percentile(99) / 1ms;
  fmt::print("quiet p99 {} ms\n", p99_ms);
  return p99_ms;
}

std::size_t measure_quiet_share_percent(LoadCluster& cluster, Duration duration) {
  cluster.run_for(duration);
  const std::size_t quiet_count = cluster.take_results(kQuietStream).waits.size();
  const std::size_t total_count = quiet_count + cluster.take_results(kNoisyStream).waits.size();
  fmt::print("quiet: {} of {} completed\n", quiet_count, total_count);
  return 100 * quiet_count / std::max<std::size_t>(total_count, 1);
}

// From 2 s after the end of the stall.
std::int64_t measure_quiet_p99_after_stall(Duration stall_duration) {
  constexpr std::size_t kNoisyCount = 100;
  LoadCluster cluster(1, make_options(kNoisyCount));
  add_quiet_source(cluster, {.pattern = LoadPattern::worker_call, .operations_per_second = 20});
  cluster.run_for(1s);
  add_noisy_sources(cluster, kNoisyCount,
                    {.pattern = LoadPattern::worker_call, .concurrency = 64, .payload_bytes = 100});
  cluster.run_for(3s);
  cluster.block_workers(stall_duration);
  run_warmup(cluster, stall_duration + 2s);
  const std::int64_t p99_ms = measure_quiet_p99_ms(cluster, 2s);
  EXPECT_GE(cluster.take_results(kNoisyStream).waits.size(), 1900);
  return p99_ms;
}

TEST(TenantIsolationTest, QuietTenantIsIsolatedWithoutAStall) {
  EXPECT_LE(measure_quiet_p99_after_stall(0s), kMaxQuietP99Ms);
}

// Bug 696.
TEST(TenantIsolationTest, QuietTenantIsIsolatedAgainAfterAStallOfTheWorker) {
  for (const Duration stall_duration : {700ms, 2000ms})
    EXPECT_LE(measure_quiet_p99_after_stall(stall_duration), kMaxQuietP99Ms) << stall_duration / 1ms << " ms";
}

// Each request takes 200 ms, which is longer than a stall of a fast worker.
std::int64_t measure_quiet_p99_before_slow_worker(Duration warmup, Duration flood_delay = 1s) {
  constexpr std::size_t kNoisyCount = 30;
  LoadOptions options = make_options(kNoisyCount);
  options.worker_time = 200ms;
  LoadCluster cluster(1, options);
  add_quiet_source(cluster, {.pattern = LoadPattern::worker_call, .concurrency = 1});
  cluster.run_for(flood_delay);
  add_noisy_sources(cluster, kNoisyCount,
                    {.pattern = LoadPattern::worker_call, .concurrency = 64, .payload_bytes = 100});
  run_warmup(cluster, warmup);
  return measure_quiet_p99_ms(cluster, 60s);
}

// The limit varies between its minimum and twice that, and a call also waits for itself.
constexpr std::int64_t kMaxSlowWorkerP99Ms = 3 * flow::ConcurrencyLimit::kMinLimit * 200;

TEST(TenantIsolationTest, SlowWorkerGetsAShortQueue) {
  EXPECT_LE(measure_quiet_p99_before_slow_worker(120s), kMaxSlowWorkerP99Ms);
}

// The limit starts at ConcurrencyLimit::kInitialLimit, and each halving needs a pass through the queue.
TEST(TenantIsolationKnownIssueTest, SlowWorkerGetsAShortQueueFromTheStart) {
  const std::int64_t p99_ms = measure_quiet_p99_before_slow_worker(2s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ms, kMaxSlowWorkerP99Ms), "p99_ms");
}

// The scheduler limits a channel only after a worker's first release.
TEST(TenantIsolationKnownIssueTest, SlowWorkerGetsAShortQueueBeforeItsFirstRelease) {
  const std::int64_t p99_ms = measure_quiet_p99_before_slow_worker(2s, /*flood_delay=*/0s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(p99_ms, kMaxSlowWorkerP99Ms), "p99_ms");
}

// 48 calls are outstanding, and each takes about 100 ms. The result is the lowest of eight seeds.
std::size_t measure_parallel_throughput_percent(int range_percent) {
  constexpr std::size_t kSessionCount = 16;
  constexpr std::size_t kConcurrency = 3;
  constexpr int kRoundCount = 16;
  std::size_t min_percent = 100;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    LoadOptions options = make_options(kSessionCount);
    options.worker_kind = WorkerKind::parallel;
    options.worker_time = 100ms;
    options.worker_time_range_percent = range_percent;
    LoadCluster cluster(seed, options);
    add_noisy_sources(
        cluster, kSessionCount,
        {.pattern = LoadPattern::worker_call, .concurrency = kConcurrency, .payload_bytes = 100});
    run_warmup(cluster, 8 * options.worker_time);
    cluster.run_for(kRoundCount * options.worker_time);
    const std::size_t count = cluster.take_results(kNoisyStream).waits.size();
    min_percent = std::min(min_percent, 100 * count / (kRoundCount * kSessionCount * kConcurrency));
  }
  fmt::print("{}% of the possible throughput\n", min_percent);
  return min_percent;
}

TEST(TenantIsolationTest, ParallelWorkerWithEqualRequestTimesStaysBusy) {
  EXPECT_GE(measure_parallel_throughput_percent(1), 75);
}

// Bug 853.
TEST(TenantIsolationKnownIssueTest, ParallelWorkerWithVaryingRequestTimesStaysBusy) {
  const std::size_t throughput_percent = measure_parallel_throughput_percent(100);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(throughput_percent, 75), "throughput_percent");
}

// The other tenants offer twice the capacity of 100 calls a second, and the quiet one under half of its
// share. The result is the sum over ten seeds.
std::size_t count_refusals_of_quiet_tenant(std::size_t tenant_count) {
  std::size_t refused_count = 0;
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    LoadOptions options = make_options_with_tenants(tenant_count);
    options.worker_time = 10ms;
    LoadCluster cluster(seed, options);
    add_quiet_source(cluster, {.pattern = LoadPattern::worker_call, .operations_per_second = 3});
    add_noisy_sources(cluster, tenant_count,
                      {.pattern = LoadPattern::worker_call,
                       .operations_per_second = 200.0 / static_cast<double>(tenant_count)});
    cluster.run_for(15s);
    refused_count += cluster.take_results(kQuietStream).refused_count;
  }
  fmt::print("{} calls of the quiet tenant refused\n", refused_count);
  return refused_count;
}

TEST(TenantIsolationTest, OverloadByThreeTenantsRefusesNoQuietOne) {
  EXPECT_EQ(count_refusals_of_quiet_tenant(3), 0);
}

// Bug 852.
TEST(TenantIsolationKnownIssueTest, OverloadByFourteenTenantsRefusesNoQuietOne) {
  const std::size_t refused_count = count_refusals_of_quiet_tenant(14);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
}

// Bug 756.
TEST(TenantIsolationTest, SlowParallelWorkerStaysBusy) {
  constexpr std::size_t kSessionCount = 16;
  constexpr std::size_t kConcurrency = 50;
  constexpr int kRoundCount = 8;
  for (const Duration worker_time : {500ms, 1000ms}) {
    for (const int range_percent : {1, 20, 100}) {
      LoadOptions options = make_options(kSessionCount);
      options.worker_kind = WorkerKind::parallel;
      options.worker_time = worker_time;
      options.worker_time_range_percent = range_percent;
      LoadCluster cluster(1, options);
      // The scheduler limits a channel only after a worker's first release.
      add_quiet_source(cluster,
                       {.pattern = LoadPattern::worker_call, .concurrency = 1, .operation_count = 1});
      cluster.run_for(2 * worker_time);
      add_noisy_sources(
          cluster, kSessionCount,
          {.pattern = LoadPattern::worker_call, .concurrency = kConcurrency, .payload_bytes = 100});
      run_warmup(cluster, kRoundCount * worker_time);
      cluster.run_for(kRoundCount * worker_time);
      EXPECT_GE(cluster.take_results(kNoisyStream).waits.size(),
                kRoundCount * kSessionCount * kConcurrency * 3 / 4)
          << worker_time / 1ms << " ms, range " << range_percent << "%";
    }
  }
}

// 6,400 requests are outstanding at a worker for 1,000 a second, which then finishes no more of them.
std::size_t count_dispatched_hung_requests(Duration stall_time, Duration duration) {
  constexpr std::size_t kNoisyCount = 100;
  LoadCluster cluster(1, make_options(kNoisyCount));
  add_noisy_sources(cluster, kNoisyCount,
                    {.pattern = LoadPattern::worker_call, .concurrency = 64, .payload_bytes = 100});
  cluster.run_for(3s);
  cluster.hang_requests("client.noisy", stall_time);
  cluster.run_for(duration);
  return cluster.get_tenant_status(0, "client.noisy").dispatched_count;
}

TEST(TenantIsolationTest, WorkerThatWaitsForMoreRequestsGetsThem) {
  EXPECT_EQ(count_dispatched_hung_requests({}, 15s), 6400);
}

TEST(TenantIsolationTest, RequestsThatWaitForAStalledPeerAreNotLimited) {
  EXPECT_EQ(count_dispatched_hung_requests(flow::kProbeTimeout, 100ms), 6400);
}

// The noisy session has 10 s of the worker's time in the inbox.
std::int64_t measure_quiet_p99_beside_backlog(bool closes_session) {
  LoadCluster cluster(1, make_options(1));
  add_quiet_source(cluster, {.pattern = LoadPattern::worker_call, .operations_per_second = 20});
  cluster.run_for(1s);
  add_noisy_sources(cluster, 1,
                    {.pattern = LoadPattern::worker_message,
                     .concurrency = SIZE_MAX,
                     .payload_bytes = 100,
                     .operation_count = 12'000});
  run_warmup(cluster, 2s);
  EXPECT_GE(cluster.get_tenant_status(0, "client.noisy").waiting_count, 9000);
  if (closes_session) cluster.close_client_sessions(2);
  return measure_quiet_p99_ms(cluster, 12s);
}

TEST(TenantIsolationTest, BacklogOfAnOpenSessionDelaysNoOtherTenant) {
  EXPECT_LE(measure_quiet_p99_beside_backlog(false), kMaxQuietP99Ms);
}

// Bug 697.
TEST(TenantIsolationTest, BacklogOfAClosedSessionDelaysNoOtherTenant) {
  EXPECT_LE(measure_quiet_p99_beside_backlog(true), kMaxQuietP99Ms);
}

TEST(TenantIsolationTest, ClosedSessionDoesNotPassMaxRequests) {
  LoadCluster cluster(1, make_options(1));
  cluster.set_tenant_limits(0, {{"client.noisy", {.max_requests = 0}}});
  add_noisy_sources(cluster, 1,
                    {.pattern = LoadPattern::worker_message, .concurrency = 10, .operation_count = 10});
  cluster.run_for(1s);
  ASSERT_GT(cluster.get_tenant_status(0, "client.noisy").waiting_count, 0);
  cluster.close_client_sessions(2);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.take_results(kNoisyStream).waits.size(), 0);
}

// Two processes in turn keep max_requests large reads outstanding, and end. A third then keeps as many
// calls outstanding. The limits and sizes are 1/64 of the defaults.
std::size_t count_rejections_of_successor(void (LoadCluster::*end_client)(std::size_t)) {
  constexpr std::size_t kMaxRequests = 64;
  LoadOptions options = make_options(3);
  options.limit_bytes = 16 << 20;
  options.worker_time = 5ms;
  LoadCluster cluster(1, options);
  cluster.set_tenant_limits(0, {{"client.noisy", {.max_requests = kMaxRequests}}});
  add_quiet_source(cluster, {.pattern = LoadPattern::worker_call, .operations_per_second = 20});
  for (const std::size_t index : {2, 3}) {
    cluster.add_source({.process_index = index,
                        .pattern = LoadPattern::worker_call,
                        .concurrency = kMaxRequests,
                        .payload_bytes = 100,
                        .reply_bytes = 64 << 10});
    cluster.run_for(2s);
    (cluster.*end_client)(index);
    run_warmup(cluster, 2s);
  }
  cluster.add_source({.process_index = 4,
                      .pattern = LoadPattern::worker_call,
                      .concurrency = kMaxRequests,
                      .payload_bytes = 100});
  cluster.run_for(1s);
  const LoadResults results = cluster.take_results(kNoisyStream);
  EXPECT_GT(results.waits.size() + results.rejected_count, 0);
  return results.rejected_count;
}

TEST(TenantIsolationTest, ClosedClientsKeepNoneOfMaxRequests) {
  EXPECT_EQ(count_rejections_of_successor(&LoadCluster::close_client_sessions), 0);
}

// Bug 698.
TEST(TenantIsolationTest, KilledClientsKeepNoneOfMaxRequests) {
  EXPECT_EQ(count_rejections_of_successor(&LoadCluster::kill_client), 0);
}

// One session of a tenant sends 36 s of the worker's time at once, and another sends two messages a second.
std::int64_t measure_wait_of_second_session_ms(TenantLimits limits) {
  LoadOptions options = make_options(1);
  options.client_names[0] = "client.noisy";
  options.worker_time = 30ms;
  LoadCluster cluster(1, options);
  cluster.set_tenant_limits(0, {{"client.noisy", limits}});
  add_quiet_source(cluster, {.pattern = LoadPattern::worker_message, .operations_per_second = 2});
  cluster.run_for(2s);
  add_noisy_sources(cluster, 1,
                    {.pattern = LoadPattern::worker_message,
                     .concurrency = SIZE_MAX,
                     .payload_bytes = 100,
                     .operation_count = 1200});
  const std::int64_t p99_ms = measure_quiet_p99_ms(cluster, 48s);
  EXPECT_EQ(cluster.take_results(kNoisyStream).waits.size(), 1200);
  return p99_ms;
}

TEST(TenantIsolationTest, SessionsOfATenantTakeTurnsWithoutALimit) {
  EXPECT_LE(measure_wait_of_second_session_ms({}), 6000);
}

// Bug 699.
TEST(TenantIsolationTest, SessionsOfATenantTakeTurnsAtMaxRequests) {
  EXPECT_LE(measure_wait_of_second_session_ms({.max_requests = 16}), 6000);
}

// The limits and sizes are 1/64 of the defaults.
constexpr std::size_t kMaxRequestBytes = 256 << 10;

std::size_t measure_inbox_bytes_of_limited_tenant(std::size_t session_count) {
  LoadOptions options = make_options(session_count);
  options.limit_bytes = 16 << 20;
  options.worker_time = 20ms;
  LoadCluster cluster(1, options);
  cluster.set_tenant_limits(0, {{"client.noisy", {.max_request_bytes = kMaxRequestBytes}}});
  add_noisy_sources(cluster, session_count,
                    {.pattern = LoadPattern::worker_message, .concurrency = 4, .payload_bytes = 64 << 10});
  std::size_t max_inbox_bytes = 0;
  for (int sample_index = 0; sample_index < 4; ++sample_index) {
    cluster.run_for(1s);
    max_inbox_bytes =
        std::max<std::size_t>(max_inbox_bytes, cluster.get_tenant_status(0, "client.noisy").inbox_bytes);
  }
  fmt::print("the tenant holds up to {} KiB\n", max_inbox_bytes >> 10);
  EXPECT_GE(max_inbox_bytes, kMaxRequestBytes);
  return max_inbox_bytes;
}

TEST(TenantIsolationTest, MaxRequestBytesBoundsTwoSessions) {
  EXPECT_LE(measure_inbox_bytes_of_limited_tenant(2), 4 * kMaxRequestBytes);
}

// Bug 700.
TEST(TenantIsolationTest, MaxRequestBytesBoundsManySessions) {
  EXPECT_LE(measure_inbox_bytes_of_limited_tenant(100), 4 * kMaxRequestBytes);
}

// A call gets its credit although the plain messages of its tenant wait for theirs.
TEST(TenantIsolationTest, LargeCallOfASuspendedTenantIsRejected) {
  LoadOptions options = make_options(1);
  options.client_names[0] = "client.noisy";
  LoadCluster cluster(1, options);
  cluster.set_tenant_limits(0, {{"client.noisy", {.max_requests = 0}}});
  LoadSource source{.pattern = LoadPattern::worker_message,
                    .concurrency = 1,
                    .payload_bytes = 1 << 20,
                    .operation_count = 1};
  add_noisy_sources(cluster, 1, source);
  cluster.run_for(1s);
  source.pattern = LoadPattern::worker_call;
  add_quiet_source(cluster, source);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.take_results(kQuietStream).rejected_count, 1);
  EXPECT_EQ(cluster.get_tenant_status(0, "client.noisy").inbox_bytes, 0);

  cluster.set_tenant_limits(0, {{"client.noisy", {.max_requests = 1}}});
  cluster.run_for(100ms);
  EXPECT_EQ(cluster.take_results(kNoisyStream).waits.size(), 1);
}

// The first client stops once its request for credit is on its way.
TEST(TenantIsolationTest, PausedClientKeepsNoCreditFromItsTenant) {
  LoadOptions options = make_options(1);
  options.client_names[0] = "client.noisy";
  LoadCluster cluster(1, options);
  cluster.set_round_trip_time(20ms);
  cluster.set_tenant_limits(0, {{"client.noisy", {.max_requests = 1}}});
  const LoadSource source{.pattern = LoadPattern::worker_message,
                          .concurrency = 1,
                          .payload_bytes = 1 << 20,
                          .operation_count = 1};
  add_noisy_sources(cluster, 1, source);
  cluster.run_for(5ms);
  cluster.pause_loop(2, 5s);
  cluster.run_for(100ms);
  add_quiet_source(cluster, source);
  EXPECT_LE(measure_quiet_p99_ms(cluster, 2s), 1000);
  EXPECT_EQ(cluster.take_results(kNoisyStream).waits.size(), 0);
}

// 60 tenants with that limit each send one large plain message, and a tenant without a limit then makes a
// large call. The limits and sizes are 1/64 of the defaults.
bool is_call_served_beside_limited_tenants(std::uint64_t max_requests, bool kills_clients) {
  constexpr std::size_t kTenantCount = 60;
  LoadOptions options = make_options_with_tenants(kTenantCount);
  options.limit_bytes = 16 << 20;
  LoadCluster cluster(1, options);
  cluster.set_tenant_limits(0, {{"client.noisy*", {.max_requests = max_requests}}});
  add_noisy_sources(cluster, kTenantCount,
                    {.pattern = LoadPattern::worker_message,
                     .concurrency = 1,
                     .payload_bytes = 256 << 10,
                     .operation_count = 1});
  cluster.run_for(20s);
  for (std::size_t index = 0; kills_clients && index < kTenantCount; ++index) cluster.kill_client(2 + index);
  cluster.run_for(2s);
  add_quiet_source(cluster, {.pattern = LoadPattern::worker_call,
                             .concurrency = 1,
                             .payload_bytes = 512 << 10,
                             .operation_count = 1});
  cluster.run_for(5s);
  return cluster.take_results(kQuietStream).waits.size() == 1;
}

TEST(TenantIsolationTest, LimitedTenantsLeaveMemoryForAnother) {
  EXPECT_TRUE(is_call_served_beside_limited_tenants(1, /*kills_clients=*/false));
}

// Bug 700.
TEST(TenantIsolationTest, SuspendedTenantsLeaveMemoryForAnother) {
  EXPECT_TRUE(is_call_served_beside_limited_tenants(0, /*kills_clients=*/false));
}

// Bug 700.
TEST(TenantIsolationTest, KilledClientsOfSuspendedTenantsLeaveMemoryForAnother) {
  EXPECT_TRUE(is_call_served_beside_limited_tenants(0, /*kills_clients=*/true));
}

// Each session keeps 16 calls outstanding, and the handler answers one in 1 ms.
std::size_t measure_share_of_handler_percent(std::size_t noisy_count) {
  LoadOptions options = make_options(noisy_count);
  options.has_tenant_turns = true;
  LoadCluster cluster(1, options);
  cluster.set_handler_cost(0, 1ms);
  const LoadSource source{.pattern = LoadPattern::handler_call, .concurrency = 16, .payload_bytes = 100};
  add_quiet_source(cluster, source);
  add_noisy_sources(cluster, noisy_count, source);
  run_warmup(cluster, 2s);
  return measure_quiet_share_percent(cluster, 4s);
}

TEST(TenantIsolationTest, TenantsWithOneSessionShareAHandlerEqually) {
  EXPECT_GE(measure_share_of_handler_percent(1), 40);
}

// Bug 701.
TEST(TenantIsolationTest, TenantsShareAHandlerEquallyWhateverTheirSessionCounts) {
  EXPECT_GE(measure_share_of_handler_percent(30), 40);
}

// Bug 801. The tenants offer twice the capacity, and those without a backlog overtake the others.
TEST(TenantIsolationTest, OvertakenBacklogsCountAsAnOverload) {
  for (const LoadPattern pattern : {LoadPattern::handler_call, LoadPattern::worker_call}) {
    for (const std::size_t tenant_count : {30, 50}) {
      LoadOptions options = make_options_with_tenants(tenant_count);
      options.has_tenant_turns = true;
      options.worker_time = 5ms;
      LoadCluster cluster(1, options);
      add_noisy_sources(cluster, tenant_count,
                        {.pattern = pattern,
                         .operations_per_second = 400.0 / static_cast<double>(tenant_count),
                         .payload_bytes = 100,
                         .added_handler_cost = pattern == LoadPattern::handler_call ? 5ms : 0ms});
      run_warmup(cluster, 2s);
      const TimePoint start_time = cluster.get_time();
      cluster.run_for(10s);
      const LoadResults results = cluster.take_results(kNoisyStream);
      EXPECT_GE(results.waits.size(), 0.9 * (10s / 5ms)) << tenant_count << " tenants";
      EXPECT_LE(results.get_wait_percentile(99, start_time) / 1ms, 1000) << tenant_count << " tenants";
    }
  }
}

// A tenant of weight 20 keeps 64 calls outstanding, beside 20 tenants of weight 1. Its share is half.
std::size_t measure_share_of_weight_percent(std::size_t session_count, std::size_t noisy_concurrency = 8) {
  constexpr std::size_t kTenantCount = 20;
  LoadOptions options = make_options_with_tenants(kTenantCount);
  options.client_names.insert(options.client_names.end(), session_count, "client.gold");
  options.worker_time = 4ms;
  options.worker_count = 8;
  LoadCluster cluster(1, options);
  cluster.set_tenant_limits(0, {{"client.gold", {.weight = kTenantCount}}});
  add_noisy_sources(
      cluster, kTenantCount,
      {.pattern = LoadPattern::worker_call, .concurrency = noisy_concurrency, .payload_bytes = 100});
  for (std::size_t index = 0; index < session_count; ++index) {
    cluster.add_source({.process_index = 2 + kTenantCount + index,
                        .stream_index = kQuietStream,
                        .pattern = LoadPattern::worker_call,
                        .concurrency = 64 / session_count,
                        .payload_bytes = 100});
  }
  run_warmup(cluster, 2s);
  return measure_quiet_share_percent(cluster, 2s);
}

TEST(TenantIsolationTest, TenantWithManySessionsGetsItsWeight) {
  EXPECT_GE(measure_share_of_weight_percent(32), 40);
}

// Bug 701. With one call outstanding, the other tenants never wait for a turn.
TEST(TenantIsolationTest, TenantWithOneSessionGetsItsWeight) {
  for (const std::size_t noisy_concurrency : {1, 2, 8}) {
    const std::size_t share_percent = measure_share_of_weight_percent(1, noisy_concurrency);
    EXPECT_GE(share_percent, 40) << "noisy_concurrency " << noisy_concurrency;
    EXPECT_LE(share_percent, 60) << "noisy_concurrency " << noisy_concurrency;
  }
}

// Tenants with the weights 3 and 1 each offer a FIFO worker 1.5 times its capacity. A daemon takes
// `daemon_load` of it on another channel. Returns the first tenant's share of the tenants' calls, over 16
// seeds.
std::size_t measure_share_beside_daemon_percent(Duration worker_time, double daemon_load,
                                                Channel noisy_channel = 0) {
  std::size_t gold_count = 0;
  std::size_t total_count = 0;
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    LoadOptions options = make_options(1);
    options.daemon_count = 2;
    options.client_names[0] = "client.gold";
    options.worker_time = worker_time;
    LoadCluster cluster(seed, options);
    cluster.set_tenant_limits(0, {{"client.gold", {.weight = 3}}});
    const auto add_calls = [&](std::size_t index, Channel channel, double load) {
      cluster.add_source({.process_index = index,
                          .stream_index = index,
                          .pattern = LoadPattern::worker_call,
                          .operations_per_second = load * (std::chrono::duration<double>(1) / worker_time),
                          .payload_bytes = 100,
                          .channel = channel,
                          .target_index = 0});
    };
    add_calls(1, 1, daemon_load);
    add_calls(2, 0, 1.5);
    add_calls(3, noisy_channel, 1.5);
    cluster.run_for(10s);
    for (const std::size_t index : {2, 3}) std::ignore = cluster.take_results(index);
    cluster.run_for(20s);
    const std::size_t count = cluster.take_results(2).waits.size();
    gold_count += count;
    total_count += count + cluster.take_results(3).waits.size();
  }
  fmt::print("gold: {} of {} completed\n", gold_count, total_count);
  return 100 * gold_count / total_count;
}

// The share by weight is 75%.
constexpr std::size_t kMinGoldSharePercent = 68;

// Bug 876.
TEST(TenantIsolationTest, WeightsHoldBesideCallsOfADaemon) {
  EXPECT_GE(measure_share_beside_daemon_percent(6ms, 0.4), kMinGoldSharePercent);
}

// Admission gives each tenant the same backlog limit, and the worker's queue holds most of it.
TEST(TenantIsolationKnownIssueTest, WeightsHoldAtASlowWorkerBesideCallsOfADaemon) {
  const std::size_t share_percent = measure_share_beside_daemon_percent(20ms, 0.4);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(share_percent, kMinGoldSharePercent), "share_percent");
}

// Each channel has a scheduler of its own.
TEST(TenantIsolationKnownIssueTest, WeightsHoldAcrossChannelsThatShareAWorker) {
  const std::size_t share_percent = measure_share_beside_daemon_percent(6ms, 0.01, /*noisy_channel=*/1);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(share_percent, kMinGoldSharePercent), "share_percent");
}

}  // namespace
}  // namespace seqlink::session::simulation
