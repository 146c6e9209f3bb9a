// Requests that wait for paused replicas hold the inbox of their primary.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

// The first daemon is a primary, the second one a healthy replica, and the others are replicas that pause.
// Client 0 writes to the healthy replica, and each other client to one of the others.
class PausedReplicasTest : public testing::Test {
 protected:
  static constexpr std::size_t kLimitBytes = 1 << 20;
  static constexpr std::size_t kPayloadBytes = kLimitBytes / 16;
  static constexpr Duration kMaxWait = 1s;

  // Each replica gets one small write.
  void start_cluster(std::size_t paused_count, std::size_t send_limit_factor) {
    options_.daemon_count = 2 + paused_count;
    options_.client_count = 1 + paused_count;
    options_.stuck_daemon_count = paused_count;
    options_.send_limit_factor = send_limit_factor;
    simulation_.emplace(1, options_);
    get_primary().application.get_calls().choose_replica = [this](const SessionRecord& session) -> Link& {
      const auto& client = static_cast<const Process&>(*session.message_counterpart->link->process);
      const std::size_t index = client.get_node_index() - options_.daemon_count;
      return get_primary().get_link(
          get_primary().world.daemon_names[1 + (index > 0 ? index : std::exchange(first_client_target_, 0))]);
    };
    for (std::size_t index = 0; index < options_.client_count; ++index) send_write(index, 0);
    simulation_->run_for(5s);
  }
  Process& get_primary() { return simulation_->get_process(0); }
  CallWorkload& get_calls(std::size_t client_index) {
    return simulation_->get_process(options_.daemon_count + client_index).application.get_calls();
  }
  void send_write(std::size_t client_index, std::size_t payload_bytes = kPayloadBytes) {
    Process& client = simulation_->get_process(options_.daemon_count + client_index);
    get_calls(client_index).send_request(client.get_link(get_primary().name), payload_bytes, 1);
  }
  // Each replica pauses just before its write, so the primary accepts that write.
  void pause_replicas_in_turn() {
    for (std::size_t index = 1; index < options_.client_count; ++index) {
      simulation_->stop_process(1 + index, StopKind::pause);
      send_write(index);
      simulation_->run_for(700ms);
    }
  }
  // Returns the time until the reply, or a time above `timeout`.
  Duration measure_healthy_write(Duration timeout = kMaxWait) {
    const std::size_t reply_count = get_calls(0).get_reply_count();
    send_write(0);
    Duration wait{};
    for (; wait <= timeout && get_calls(0).get_reply_count() == reply_count; wait += 10ms)
      simulation_->run_for(10ms);
    return wait;
  }

  Options options_{.limit_bytes = kLimitBytes,
                   .max_message_bytes = kPayloadBytes,
                   .latency = 100us,
                   .record_bytes = wire::kMaxRecordFrameBytes,
                   .send_interval = 1'000'000h,
                   .has_calls = true};
  std::optional<Simulation> simulation_;
  std::size_t first_client_target_ = 0;  // The replica of client 0's next write. 0 is the healthy one.
};

TEST_F(PausedReplicasTest, ClientWithAStalledWriteStillWritesToAHealthyReplica) {
  start_cluster(/*paused_count=*/8, /*send_limit_factor=*/1);
  simulation_->stop_process(2, StopKind::pause);
  first_client_target_ = 1;
  send_write(0);
  simulation_->run_for(1s);
  pause_replicas_in_turn();
  ASSERT_GT(get_primary().inbox_budget.get_used_bytes(), 8 * kPayloadBytes);
  for (int count = 0; count < 5; ++count) EXPECT_LE(measure_healthy_write() / 1ms, kMaxWait / 1ms);
  simulation_->finish_run();
}

TEST_F(PausedReplicasTest, ClientWithAStalledWriteWaitsOneTimeoutForReplicasThatPauseTogether) {
  start_cluster(/*paused_count=*/8, /*send_limit_factor=*/1);
  for (std::size_t index = 1; index < options_.client_count; ++index) {
    simulation_->stop_process(1 + index, StopKind::pause);
    send_write(index);
  }
  first_client_target_ = 1;
  send_write(0);
  for (int count = 0; count < 5; ++count) EXPECT_LE(measure_healthy_write() / 1ms, kMaxWait / 1ms);
  simulation_->finish_run();
}

TEST_F(PausedReplicasTest, MoreStalledRequestsThanTheInboxHoldsDoNotStopAHealthyWrite) {
  start_cluster(/*paused_count=*/40, /*send_limit_factor=*/8);
  pause_replicas_in_turn();
  for (int count = 0; count < 5; ++count) EXPECT_LE(measure_healthy_write() / 1ms, kMaxWait / 1ms);
  simulation_->finish_run();
  EXPECT_LE(get_primary().inbox_budget.get_peak_bytes(), kLimitBytes);
  EXPECT_EQ(get_primary().send_budget.get_used_bytes(), 0U);
}

TEST_F(PausedReplicasTest, SmallForwardsOfLargeRequestsDoNotStopAHealthyWrite) {
  start_cluster(/*paused_count=*/16, /*send_limit_factor=*/1);
  get_primary().application.get_calls().forward_bytes = 0;
  pause_replicas_in_turn();
  for (int count = 0; count < 5; ++count) EXPECT_LE(measure_healthy_write() / 1ms, kMaxWait / 1ms);
  simulation_->finish_run();
}

TEST_F(PausedReplicasTest, CallsOutlastAPauseWhileNoSenderWaitsForTheInbox) {
  start_cluster(/*paused_count=*/8, /*send_limit_factor=*/1);
  pause_replicas_in_turn();
  simulation_->run_for(10s);
  EXPECT_EQ(simulation_->finish_run().rejected_calls, 0U);
}

TEST_F(PausedReplicasTest, CallsToAReplicaThatAnswersOnceASecondGetTheirReplies) {
  start_cluster(/*paused_count=*/20, /*send_limit_factor=*/1);
  get_primary().application.get_calls().forward_bytes = 0;
  get_primary().application.get_calls().choose_replica = [this](const SessionRecord&) -> Link& {
    return get_primary().get_link(simulation_->get_process(1).name);
  };
  simulation_->get_process(1).application.get_calls().worker_time = 1s;
  for (std::size_t index = 0; index < options_.client_count; ++index) send_write(index);
  simulation_->run_for(30s);
  EXPECT_EQ(simulation_->get_statistics().rejected_calls, 0U);
  simulation_->finish_run();
}

TEST_F(PausedReplicasTest, IdleReplicasThatPauseTogetherCostOneTimeout) {
  start_cluster(/*paused_count=*/20, /*send_limit_factor=*/8);
  for (std::size_t index = 1; index < options_.client_count; ++index) {
    simulation_->stop_process(1 + index, StopKind::pause);
    send_write(index);
  }
  simulation_->run_for(10ms);
  for (int count = 0; count < 5; ++count) EXPECT_LE(measure_healthy_write() / 1ms, kMaxWait / 1ms);
  simulation_->finish_run();
}

// The first client's first write is a long poll, so its replica confirms nothing for seconds. The parameter
// is the size of that request.
class LongPollTest : public PausedReplicasTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(LongPollTest, LaterCallToThatReplicaGetsItsReplyWhilePausedOnesFillTheInbox) {
  start_cluster(/*paused_count=*/20, /*send_limit_factor=*/1);
  get_primary().application.get_calls().forward_bytes = 0;
  CallWorkload& replica_calls = simulation_->get_process(1).application.get_calls();
  replica_calls.hold_requests(1);
  replica_calls.worker_time = 1200ms;
  send_write(0, GetParam());
  simulation_->run_for(5s);
  const std::size_t reply_count = get_calls(0).get_reply_count();
  send_write(0, kPayloadBytes / 16);
  simulation_->run_for(10ms);
  for (std::size_t index = 1; index < options_.client_count; ++index) {
    simulation_->stop_process(1 + index, StopKind::pause);
    send_write(index);
  }
  simulation_->run_for(3s);
  EXPECT_GT(simulation_->get_statistics().rejected_calls, 0U);
  EXPECT_EQ(get_calls(0).get_reply_count(), reply_count + 1);
  simulation_->finish_run();
}

INSTANTIATE_TEST_SUITE_P(RequestBytes, LongPollTest, testing::Values(0U, 4096U));

// The third daemon answers probes and takes its messages. Every client but the first writes to it.
class HungReplicaTest : public PausedReplicasTest {
 protected:
  void SetUp() override {
    start_cluster(/*paused_count=*/20, /*send_limit_factor=*/1);
    CallWorkload& primary_calls = get_primary().application.get_calls();
    primary_calls.forward_bytes = 0;
    primary_calls.choose_replica = [this](const SessionRecord& session) -> Link& {
      const auto& client = static_cast<const Process&>(*session.message_counterpart->link->process);
      const bool is_healthy = client.get_node_index() == options_.daemon_count;
      return get_primary().get_link(get_primary().world.daemon_names[is_healthy ? 1 : 2]);
    };
    ASSERT_LE(measure_healthy_write() / 1ms, kMaxWait / 1ms);
  }
  CallWorkload& get_replica_calls() { return simulation_->get_process(2).application.get_calls(); }
  // Each of those clients keeps one write open.
  void send_replica_writes() {
    for (std::size_t index = 1; index < options_.client_count; ++index) {
      if (get_calls(index).get_open_call_count() == 0) send_write(index);
    }
  }
  // Returns the longest wait of consecutive healthy writes, while the other clients retry.
  Duration measure_healthy_writes(Duration duration) {
    Duration max_wait{};
    for (Duration time{}; time < duration;) {
      send_replica_writes();
      const Duration wait = measure_healthy_write(duration);
      max_wait = std::max(max_wait, wait);
      time += wait;
    }
    return max_wait;
  }
};

TEST_F(HungReplicaTest, ReplicaWhoseWorkersHangDoesNotStopAHealthyWrite) {
  get_replica_calls().hold_requests(options_.client_count - 1);
  send_replica_writes();
  simulation_->run_for(3s);
  EXPECT_LE(measure_healthy_write() / 1ms, kMaxWait / 1ms);
  get_replica_calls().hold_requests(0);
  simulation_->finish_run();
}

TEST_F(HungReplicaTest, HealthyWritesWaitOneCallTimeoutFromTheStartOfTheHang) {
  get_replica_calls().hold_requests(SIZE_MAX);
  EXPECT_LE(measure_healthy_writes(15s) / 1ms, 1600);
  get_replica_calls().hold_requests(0);
  simulation_->finish_run();
}

TEST_F(HungReplicaTest, CallsOutlastAHangWhileNoSenderWaitsForTheInbox) {
  get_replica_calls().hold_requests(4);
  for (std::size_t index = 1; index <= 4; ++index) send_write(index);
  simulation_->run_for(20s);
  EXPECT_EQ(simulation_->get_statistics().rejected_calls, 0U);
  simulation_->finish_run();
}

TEST_F(HungReplicaTest, CallsToAReplicaThatIsKnownToBeSlowGetTheirReplies) {
  get_replica_calls().worker_time = 3s;
  send_write(1);
  simulation_->run_for(3100ms);
  send_replica_writes();
  simulation_->run_for(70s);
  EXPECT_EQ(simulation_->get_statistics().rejected_calls, 0U);
  simulation_->finish_run();
}

using HungReplicaKnownIssueTest = HungReplicaTest;

// For its first second, this run equals CallsToAReplicaThatAnswersOnceASecondGetTheirReplies.
TEST_F(HungReplicaKnownIssueTest, HealthyWritesWaitOneSecondFromTheStartOfTheHang) {
  get_replica_calls().hold_requests(SIZE_MAX);
  const Duration max_wait = measure_healthy_writes(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_wait / 1ms, kMaxWait / 1ms) << "a write waits for the hung replica",
                          "a write waits for the hung replica");
  get_replica_calls().hold_requests(0);
  simulation_->finish_run();
}

// Each daemon stops while the primary's worker has its request. Another message fills its window, so the
// reply is deferred. That keeps the request unconfirmed, and pauses its channel.
class DeferredReplyTest : public PausedReplicasTest, public testing::WithParamInterface<StopKind> {
 protected:
  static constexpr Channel kReplyChannel = 3;

  void start_primary_with_worker(std::size_t paused_count) {
    start_cluster(paused_count, /*send_limit_factor=*/8);
    CallWorkload& primary_calls = get_primary().application.get_calls();
    primary_calls.worker_time = 100ms;
    primary_calls.choose_reply_bytes = [](std::size_t) { return kPayloadBytes; };
    ASSERT_LE(measure_healthy_write() / 1ms, kMaxWait / 1ms);
  }
  void send_request(Process& daemon, std::size_t payload_bytes) {
    daemon.application.get_calls().send_request(daemon.get_link(get_primary().name), payload_bytes);
  }
  void expect_prompt_healthy_write() {
    ASSERT_GT(get_primary().send_budget.get_deferred_bytes(), 0U);
    ASSERT_LT(get_primary().send_budget.get_used_bytes(), options_.get_send_limit_bytes() / 4 * 3);
    EXPECT_LE(measure_healthy_write() / 1ms, kMaxWait / 1ms);
  }
};

TEST_P(DeferredReplyTest, RequestsOfStoppedDaemonsDoNotStopAHealthyWriteAndStayUnconfirmed) {
  start_primary_with_worker(/*paused_count=*/24);
  for (std::size_t index = 2; index < options_.daemon_count; ++index) {
    Process& daemon = simulation_->get_process(index);
    send_request(daemon, kPayloadBytes);
    simulation_->run_for(80ms);
    simulation_->stop_process(index, GetParam());
    get_primary().application.send_message(get_primary().get_link(daemon.name), kReplyChannel, kPayloadBytes);
    simulation_->run_for(1s);
  }
  expect_prompt_healthy_write();
  for (const Link* link : get_primary().list_links()) {
    const SessionRecord& session = *link->current_session;
    if (session.streams[kReplyChannel].deferred.empty()) continue;
    EXPECT_EQ(session.channels.find_channel(0)->receiver.get_held_count(), 1U) << link->peer_name;
  }
  EXPECT_TRUE(simulation_->finish_run().notices.empty());
}

// The limit on requests in progress, and then the pause, keep the large request from its dispatch.
TEST_P(DeferredReplyTest, UndispatchedRequestsOfStoppedDaemonsDoNotStopAHealthyWrite) {
  options_.max_requests_in_progress = 1;
  options_.limit_bytes = 2 * kLimitBytes;  // The standing bytes then cover an empty request.
  start_primary_with_worker(/*paused_count=*/32);
  for (std::size_t index = 2; index < options_.daemon_count; ++index) {
    Process& daemon = simulation_->get_process(index);
    Link& link = get_primary().get_link(daemon.name);
    daemon.application.pause_delivery(daemon.get_link(get_primary().name), kReplyChannel, 1h);
    for (int count = 0; count < 50; ++count)
      get_primary().application.send_message(link, kReplyChannel, kPayloadBytes);
    send_request(daemon, 0);
    simulation_->run_for(80ms);
    send_request(daemon, kPayloadBytes);
    simulation_->run_for(50ms);
    simulation_->stop_process(index, GetParam());
    simulation_->run_for(1s);
  }
  expect_prompt_healthy_write();
  EXPECT_TRUE(simulation_->finish_run().notices.empty());
}

INSTANTIATE_TEST_SUITE_P(StopKinds, DeferredReplyTest,
                         testing::Values(StopKind::pause, StopKind::partition, StopKind::pause_delivery));

}  // namespace
}  // namespace seqlink::session::simulation
