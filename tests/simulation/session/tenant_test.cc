// One daemon with a worker, a tenant with many sessions, and a tenant with one.
#include <gtest/gtest.h>

#include "simulation/session/load_cluster.h"

namespace seqlink::session::simulation {
namespace {

class TenantTest : public testing::Test {
 protected:
  static constexpr std::size_t kNoisyCount = 30;
  static constexpr std::size_t kNoisyStream = 0;
  static constexpr std::size_t kQuietStream = 1;

  void start_cluster(WorkerKind worker_kind, Duration worker_time, std::size_t noisy_concurrency,
                     std::size_t quiet_concurrency, std::size_t payload_bytes = 64) {
    options_.client_names.assign(kNoisyCount, "client.noisy");
    options_.client_names.emplace_back("client.quiet");
    options_.worker_kind = worker_kind;
    options_.worker_time = worker_time;
    cluster_.emplace(1, options_);
    for (std::size_t index = 0; index <= kNoisyCount; ++index) {
      cluster_->add_source({.process_index = 1 + index,
                            .stream_index = index < kNoisyCount ? kNoisyStream : kQuietStream,
                            .pattern = LoadPattern::worker_call,
                            .concurrency = index < kNoisyCount ? noisy_concurrency : quiet_concurrency,
                            .payload_bytes = payload_bytes});
    }
  }

  void measure_load(Duration warmup, Duration duration) {
    for (const Duration phase : {warmup, duration}) {
      cluster_->run_for(phase);
      noisy_ = cluster_->take_results(kNoisyStream);
      quiet_ = cluster_->take_results(kQuietStream);
    }
    fmt::print("noisy: {} completed; quiet: {} completed, p99 {} us\n", noisy_.waits.size(),
               quiet_.waits.size(), quiet_.get_wait_percentile(99) / 1us);
    EXPECT_EQ(noisy_.served_sessions.size(), kNoisyCount);
  }
  [[nodiscard]] std::size_t count_completions() const { return noisy_.waits.size() + quiet_.waits.size(); }

  LoadOptions options_{.daemon_count = 1, .record_cost = 2us, .handler_cost = 2us};
  std::optional<LoadCluster> cluster_;
  LoadResults noisy_;
  LoadResults quiet_;
};

TEST_F(TenantTest, QuietTenantDoesNotQueueBeforeAFifoWorker) {
  start_cluster(WorkerKind::fifo, 250us, 128, 1);
  measure_load(1s, 2s);
  EXPECT_LE(quiet_.get_wait_percentile(99) / 1ms, 20);
  EXPECT_GE(count_completions(), 2s / 250us * 98 / 100);
}

// A slowdown can hide the effect of a halving, as if the requests ran in parallel.
TEST_F(TenantTest, BriefSlowdownsOfAFifoWorkerLeaveNoLongQueue) {
  start_cluster(WorkerKind::fifo, 250us, 128, 1);
  cluster_->run_for(1s);
  for (const Duration worker_time : {500us, 1000us, 2000us, 4000us, 250us}) {
    cluster_->set_worker_time(worker_time);
    cluster_->run_for(32 * worker_time);
  }
  measure_load(500ms, 1s);
  EXPECT_LE(quiet_.get_wait_percentile(99) / 1ms, 10);
}

TEST_F(TenantTest, PlainMessagesOfOneTenantDoNotFillAWorkersQueue) {
  start_cluster(WorkerKind::fifo, 250us, 1, 1);
  for (std::size_t index = 0; index < kNoisyCount; ++index) {
    cluster_->add_source(
        {.process_index = 1 + index, .pattern = LoadPattern::worker_message, .operations_per_second = 300});
  }
  cluster_->run_for(3s);
  std::ignore = cluster_->take_results(kQuietStream);
  cluster_->run_for(2s);
  EXPECT_LE(cluster_->take_results(kQuietStream).get_wait_percentile(99) / 1ms, 20);
  EXPECT_GT(cluster_->take_results(kNoisyStream).refused_count, 0);
}

TEST_F(TenantTest, BusyTenantsGetEqualSharesWhateverTheirSessionCounts) {
  start_cluster(WorkerKind::fifo, 250us, 128, 128);
  measure_load(1s, 2s);
  EXPECT_GE(quiet_.waits.size(), count_completions() * 45 / 100);
  EXPECT_LE(quiet_.waits.size(), count_completions() * 55 / 100);
}

TEST_F(TenantTest, ChangedWeightsDivideTheWorker) {
  start_cluster(WorkerKind::fifo, 250us, 128, 128);
  for (const auto& [noisy_weight, quiet_weight] : {std::pair(1U, 3U), std::pair(9U, 1U)}) {
    cluster_->set_tenant_limits(
        0, {{"client.*", {.weight = noisy_weight}}, {"client.quiet", {.weight = quiet_weight}}});
    measure_load(1s, 2s);
    EXPECT_NEAR(static_cast<double>(quiet_.waits.size()) / static_cast<double>(count_completions()),
                static_cast<double>(quiet_weight) / (noisy_weight + quiet_weight), 0.03);
  }
}

// One message from each noisy session would fill the inbox.
TEST_F(TenantTest, HungRequestsOfOneTenantLeaveMemoryForAnother) {
  options_.limit_bytes = 16 << 20;
  start_cluster(WorkerKind::parallel, 20ms, 4, 1, 512 << 10);
  cluster_->hang_requests("client.noisy");
  cluster_->run_for(20s);
  std::ignore = cluster_->take_results(kQuietStream);
  cluster_->run_for(1s);
  EXPECT_GE(cluster_->take_results(kQuietStream).waits.size(), 30);
}

// The limits and sizes are 1/64 of the defaults.
TEST_F(TenantTest, LargeWriteDoesNotWaitForTheCreditOfEveryNoisySession) {
  options_.limit_bytes = 16 << 20;
  start_cluster(WorkerKind::tenant_round_robin, 5ms, 16, 1, 16 << 10);
  measure_load(5s, 5s);
  EXPECT_LE(quiet_.get_wait_percentile(99) / 1ms, 4 * 5);
  EXPECT_GE(count_completions(), 5s / 5ms * 95 / 100);
}

TEST_F(TenantTest, SlowParallelRequestsAreNoQueue) {
  start_cluster(WorkerKind::parallel, 100ms, 32, 1);
  measure_load(3s, 3s);
  EXPECT_GE(count_completions(), kNoisyCount * 32 * (3s / 100ms) * 90 / 100);
}

TEST_F(TenantTest, GroupCommitGetsEveryRequest) {
  for (const Duration interval : {Duration(40ms), Duration(1s)}) {
    start_cluster(WorkerKind::group_commit, interval, 32, 1);
    measure_load(20 * interval, 10 * interval);
    EXPECT_GE(count_completions(), kNoisyCount * 32 * 9);
  }
}

}  // namespace
}  // namespace seqlink::session::simulation
