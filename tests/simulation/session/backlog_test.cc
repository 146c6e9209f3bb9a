// Messages that are deferred for stuck or slow peers must not stop the others.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

// The limits and sizes are 1/64 of the defaults. The last daemon is a healthy client of the primary, the one
// before it a replica, and the first ones are readers. Only the first has the link of the options.
class BacklogTest : public testing::Test {
 protected:
  static constexpr std::size_t kLimitBytes = 16 << 20;
  static constexpr std::size_t kReadBytes = kLimitBytes / 64;
  static constexpr std::size_t kReaderCount = 10;
  static constexpr std::size_t kPrimaryIndex = kReaderCount;
  static constexpr std::size_t kReplicaIndex = kReaderCount + 1;
  static constexpr std::size_t kWriterIndex = kReaderCount + 2;
  static constexpr Duration kMaxWait = 1s;

  // A request without a payload is a read.
  void start_cluster() {
    simulation_.emplace(1, options_);
    get_calls(kPrimaryIndex).choose_replica = [this](const SessionRecord&) -> Link& {
      return get_process(kPrimaryIndex).get_link(get_process(kReplicaIndex).name);
    };
    get_calls(kPrimaryIndex).worker_time = 5ms;
    for (std::size_t index = 0; index < options_.daemon_count; ++index) {
      get_calls(index).choose_reply_bytes = [](std::size_t request_bytes) {
        return request_bytes == 0 ? kReadBytes : 0;
      };
      if (index != kPrimaryIndex) send_request(index, 1, 0);
    }
    simulation_->run_for(3s);
  }
  Process& get_process(std::size_t index) { return simulation_->get_process(index); }
  CallWorkload& get_calls(std::size_t index) { return get_process(index).application.get_calls(); }
  void send_request(std::size_t index, std::size_t payload_bytes, std::uint32_t replica_count) {
    get_calls(index).send_request(get_process(index).get_link(get_process(kPrimaryIndex).name), payload_bytes,
                                  replica_count);
  }
  // With a replica, the primary replies in the callback of its call, and otherwise on its worker.
  void send_reads(std::size_t index, std::uint32_t replica_count) {
    for (int count = 0; count < 64; ++count) send_request(index, 0, replica_count);
    simulation_->run_for(2ms);
  }
  // Each reader has a link of its own.
  void start_limited_readers(std::size_t reader_count, std::size_t bytes_per_second, int read_count,
                             std::uint32_t replica_count) {
    options_.limited_downlink_count = reader_count;
    options_.downlink_bytes_per_second = bytes_per_second;
    options_.socket_buffer_bytes = 16 << 10;
    start_cluster();
    ASSERT_LE(measure_writes(100ms, 100, replica_count) / 1ms, kMaxWait / 1ms);
    for (std::size_t index = 0; index < reader_count; ++index) {
      for (int count = 0; count < read_count; ++count) send_request(index, 0, replica_count);
    }
  }
  // Sends one write after another, and returns the longest wait for a reply.
  Duration measure_writes(Duration duration, std::size_t payload_bytes, std::uint32_t replica_count) {
    CallWorkload& calls = get_calls(kWriterIndex);
    Duration max_wait{};
    for (Duration time{}; time < duration;) {
      const std::size_t reply_count = calls.get_reply_count();
      send_request(kWriterIndex, payload_bytes, replica_count);
      Duration wait{};
      for (; wait <= kMaxWait && calls.get_reply_count() == reply_count; wait += 20ms)
        simulation_->run_for(20ms);
      max_wait = std::max(max_wait, wait);
      time += wait;
    }
    return max_wait;
  }

  Options options_{.daemon_count = kWriterIndex + 1,
                   .limit_bytes = kLimitBytes,
                   .max_message_bytes = kLimitBytes / 16,
                   .latency = 100us,
                   .record_bytes = 16 << 10,
                   .send_interval = 1'000'000h,
                   .has_calls = true};
  std::optional<Simulation> simulation_;
};

// The parameter is the replica count of each read and write.
class ReadBacklogTest : public BacklogTest, public testing::WithParamInterface<std::uint32_t> {};

TEST_P(ReadBacklogTest, OnePausedReaderStopsNoWrite) {
  start_cluster();
  send_reads(0, GetParam());
  simulation_->stop_process(0, StopKind::pause);
  EXPECT_LE(measure_writes(3s, 100, GetParam()) / 1ms, kMaxWait / 1ms);
  EXPECT_LE(measure_writes(200ms, options_.max_message_bytes, 1) / 1ms, kMaxWait / 1ms);
  EXPECT_LT(get_process(kPrimaryIndex).send_budget.get_used_bytes(), kLimitBytes / 4 * 3);
  simulation_->finish_run();
}

TEST_P(ReadBacklogTest, ReadersThatPauseInTurnStopNoSmallWrite) {
  start_cluster();
  for (std::size_t index = 0; index < kReaderCount; ++index) {
    send_reads(index, GetParam());
    simulation_->stop_process(index, StopKind::pause);
    simulation_->run_for(400ms);  // The worker needs 320 ms for these reads, even without a fault.
    EXPECT_LE(measure_writes(2s, 100, GetParam()) / 1ms, kMaxWait / 1ms) << "reader " << index;
  }
  simulation_->finish_run();
}

TEST_P(ReadBacklogTest, OneSlowReaderStopsNoWrite) {
  options_.downlink_bytes_per_second = kReadBytes / 2;
  options_.socket_buffer_bytes = 16 << 10;
  start_cluster();
  send_reads(0, GetParam());
  EXPECT_LE(measure_writes(20s, 100, GetParam()) / 1ms, kMaxWait / 1ms);
  EXPECT_GT(get_calls(0).get_reply_count(), 5U);
  simulation_->run_for(120s);
  EXPECT_TRUE(simulation_->finish_run().notices.empty());
}

// A small send must not move the deferred replies beyond the window. See
// journal/bug-068-send-starves-behind-deferrals.md.
TEST_P(ReadBacklogTest, SmallSendsToASlowReaderStopNoWrite) {
  constexpr Channel kReplyChannel = 3;
  start_limited_readers(/*reader_count=*/1, kReadBytes / 2, /*read_count=*/0, GetParam());
  Process& primary = get_process(kPrimaryIndex);
  for (int round = 0; round < 8; ++round) {
    for (int count = 0; count < 10; ++count) send_request(0, 0, GetParam());
    simulation_->run_for(200ms);
    primary.application.send_message(primary.get_link(get_process(0).name), kReplyChannel, 100);
  }
  simulation_->run_for(2s);
  EXPECT_LE(measure_writes(5s, options_.max_message_bytes, 1) / 1ms, kMaxWait / 1ms);
  EXPECT_LT(primary.send_budget.get_peak_bytes(), kLimitBytes / 4 * 3);
  simulation_->run_for(200s);
  simulation_->finish_run();
}

// Each backlog stays under 2/3 of its bound, but together they fill the watermark.
TEST_P(ReadBacklogTest, SeveralSlowReadersStopNoWrite) {
  constexpr std::size_t kSlowReaderCount = 5;
  start_limited_readers(kSlowReaderCount, kReadBytes / 2, /*read_count=*/15, GetParam());
  EXPECT_LE(measure_writes(20s, 100, GetParam()) / 1ms, kMaxWait / 1ms);
  for (std::size_t index = 0; index < kSlowReaderCount; ++index)
    EXPECT_GT(get_calls(index).get_reply_count(), 5U) << "reader " << index;
  EXPECT_TRUE(simulation_->finish_run().notices.empty());
}

TEST_P(ReadBacklogTest, SlowReadersBelowTheWatermarkGetEveryReply) {
  start_limited_readers(/*reader_count=*/3, kReadBytes / 2, /*read_count=*/15, GetParam());
  EXPECT_LE(measure_writes(40s, 100, GetParam()) / 1ms, kMaxWait / 1ms);
  EXPECT_EQ(simulation_->finish_run().rejected_calls, 0U);
}

// Its link carries the whole send limit in 8 s.
TEST_P(ReadBacklogTest, ReaderThatKeepsUpGetsEveryReply) {
  options_.downlink_bytes_per_second = kLimitBytes / 8;
  start_cluster();
  send_reads(0, GetParam());
  std::ignore = measure_writes(10s, 100, GetParam());
  EXPECT_EQ(simulation_->finish_run().rejected_calls, 0U);
}

TEST_F(BacklogTest, SendGetsItsTurnWhileHandlersKeepDeferring) {
  start_cluster();
  get_calls(kReplicaIndex).worker_time = 5ms;
  Process& primary = get_process(kPrimaryIndex);
  Link& replica_link = primary.get_link(get_process(kReplicaIndex).name);
  get_calls(kPrimaryIndex).forward_bytes = kReadBytes;
  const auto run_writers = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 5ms) {
      for (std::size_t index = 0; index < kReaderCount; ++index) {
        while (get_calls(index).get_open_call_count() < 8) send_request(index, 1, 1);
      }
      simulation_->run_for(5ms);
    }
  };
  for (int round = 0; round < 5; ++round) {
    run_writers(500ms);
    ASSERT_GT(primary.send_budget.get_deferred_bytes(), 0U);
    primary.application.send_message(replica_link, 1, 100);
    run_writers(500ms);
    ASSERT_EQ(primary.application.get_refused_bytes(*replica_link.current_session, 1), 0U)
        << "round " << round;
  }
  simulation_->finish_run();
}

// The clients write through the first daemon, whose worker takes 200 ms for each write.
TEST_F(BacklogTest, SlowReplicaDoesNotDelayTheAdmissionOfOtherWrites) {
  constexpr std::size_t kWriteBytes = kLimitBytes / 256;
  constexpr std::size_t kClientCount = 32;
  options_.client_count = kClientCount;
  start_cluster();
  get_calls(0).worker_time = 200ms;
  Process& primary = get_process(kPrimaryIndex);
  get_calls(kPrimaryIndex).choose_replica = [&](const SessionRecord& session) -> Link& {
    const bool is_writer = session.link->peer_name == get_process(kWriterIndex).name;
    return primary.get_link(get_process(is_writer ? kReplicaIndex : 0).name);
  };
  std::function<void()> send_slow_writes = [&] {
    for (std::size_t index = options_.daemon_count; index < options_.daemon_count + kClientCount; ++index) {
      if (get_calls(index).get_open_call_count() == 0) send_request(index, kWriteBytes, 1);
    }
    if (primary.world.has_faults) primary.schedule_step(20ms, send_slow_writes);
  };
  EXPECT_LE(measure_writes(100ms, kWriteBytes, 1) / 1ms, kMaxWait / 1ms);
  send_slow_writes();
  for (int round = 0; round < 10; ++round) {
    simulation_->run_for(2s);
    EXPECT_LE(measure_writes(100ms, kWriteBytes, 1) / 1ms, kMaxWait / 1ms) << "round " << round;
  }
  simulation_->finish_run();
}

// Each client is killed while the worker has its request, whose reply is then deferred.
TEST_F(BacklogTest, KilledClientsThatHoldTheInboxAreEvicted) {
  options_.client_count = 14;
  options_.send_limit_factor = 3;
  start_cluster();
  get_calls(kPrimaryIndex).worker_time = 400ms;
  get_calls(kPrimaryIndex).choose_reply_bytes = [this](std::size_t) { return options_.max_message_bytes; };
  // A full queue to another peer leaves a disconnected client no room.
  for (int count = 0; count < 40; ++count)
    get_process(kPrimaryIndex)
        .application.send_message(get_process(kPrimaryIndex).get_link("absent.0"), 3,
                                  options_.max_message_bytes);
  for (std::size_t index = 0; index < options_.client_count; ++index) {
    send_request(options_.daemon_count + index, options_.max_message_bytes, 0);
    simulation_->run_for(50ms);
    get_process(options_.daemon_count + index).crash_process(/*is_silent=*/false);
    simulation_->run_for(1s);
  }
  EXPECT_LE(measure_writes(1s, options_.max_message_bytes, 0) / 1ms, kMaxWait / 1ms);
  EXPECT_GT(simulation_->get_statistics().notices.count(ResetReason::evicted), 0U);
  simulation_->finish_run();
}

// The first readers' long backlogs fill the watermark. The last reader's backlog then has no room to become
// long.
TEST_F(BacklogTest, LateSlowReaderStopsNoWrite) {
  constexpr std::size_t kLateIndex = 5;
  start_limited_readers(kLateIndex + 1, kReadBytes / 8, /*read_count=*/0, 0);
  for (std::size_t index = 0; index < kLateIndex; ++index) {
    for (int count = 0; count < 15; ++count) send_request(index, 0, 0);
    simulation_->run_for(300ms);
  }
  simulation_->run_for(3s);
  ASSERT_LE(measure_writes(2s, 100, 0) / 1ms, kMaxWait / 1ms);
  for (int count = 0; count < 15; ++count) send_request(kLateIndex, 0, 0);
  simulation_->run_for(2s);
  EXPECT_LE(measure_writes(3s, 100, 0) / 1ms, kMaxWait / 1ms);
  simulation_->run_for(120s);
  simulation_->finish_run();
}

// Each new backlog counts as draining at first, and must not use that time to fill the rest of the limit.
TEST_F(BacklogTest, SlowReadersThatStartInTurnStopNoWrite) {
  start_limited_readers(kReaderCount, kReadBytes / 8, /*read_count=*/0, 0);
  for (std::size_t index = 0; index < kReaderCount; ++index) {
    for (int count = 0; count < 15; ++count) send_request(index, 0, 0);
    EXPECT_LE(measure_writes(2s, 100, 0) / 1ms, kMaxWait / 1ms) << "reader " << index;
  }
  simulation_->run_for(120s);
  simulation_->finish_run();
}

// The clients answer probes and read nothing. The replies for a few of them fill the send limit, and those
// for the next few fill it again after each eviction.
TEST_F(BacklogTest, ClientsThatDoNotReadShareOneTimeout) {
  options_.client_count = 160;
  start_cluster();
  const std::size_t process_count = options_.daemon_count + options_.client_count;
  for (std::size_t index = options_.daemon_count; index < process_count; ++index) send_request(index, 1, 0);
  simulation_->run_for(3s);
  get_calls(kPrimaryIndex).worker_time = 10us;
  for (std::size_t index = options_.daemon_count; index < process_count; ++index) {
    get_process(index).application.pause_all_deliveries();
    send_reads(index, 0);
  }
  EXPECT_LE(measure_writes(3s, /*payload_bytes=*/0, 0) / 1ms, kMaxWait / 1ms);
  EXPECT_GT(simulation_->get_statistics().notices.count(ResetReason::evicted), 0U);
  simulation_->finish_run();
}

using BacklogKnownIssueTest = BacklogTest;

// Each backlog drains in 3 s, so none is slow, and no reply is refused.
TEST_F(BacklogKnownIssueTest, ManyReadersThatKeepUpStopNoWrite) {
  start_limited_readers(kReaderCount, /*bytes_per_second=*/10 * kReadBytes / 3, /*read_count=*/10, 0);
  const Duration max_wait = measure_writes(10s, 100, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_wait / 1ms, kMaxWait / 1ms) << "a write waits for the readers",
                          "a write waits for the readers");
  EXPECT_EQ(simulation_->finish_run().rejected_calls, 0U);
}

// The message is within its guaranteed share, on the channel of the deferred replies.
TEST_F(BacklogKnownIssueTest, SmallSendDoesNotWaitForTheBacklogOfASlowReader) {
  constexpr Channel kReplyChannel = 3;
  options_.downlink_bytes_per_second = kReadBytes / 2;
  options_.socket_buffer_bytes = 16 << 10;
  start_cluster();
  for (int count = 0; count < 20; ++count) send_request(0, 0, 0);
  simulation_->run_for(1s);
  Process& primary = get_process(kPrimaryIndex);
  ASSERT_GT(primary.send_budget.get_deferred_bytes(), 0U);
  Link& reader_link = primary.get_link(get_process(0).name);
  primary.application.send_message(reader_link, kReplyChannel, 100);
  simulation_->run_for(10s);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_EQ(primary.application.get_refused_bytes(*reader_link.current_session, kReplyChannel), 0U)
          << "the send waits for the backlog",
      "the send waits for the backlog");
  simulation_->finish_run();
}

// The windows of all senders take the first daemon's link about 12 s.
TEST_F(BacklogTest, AdmissionShortensTheQueuesOfManySendersToOneReceiver) {
  constexpr std::size_t kPayloadBytes = kLimitBytes / 1024;
  options_.downlink_bytes_per_second = 64 * kPayloadBytes;
  options_.socket_buffer_bytes = options_.record_bytes = 4 << 10;
  start_cluster();
  std::size_t max_queued_bytes = 0;
  for (Duration time{}; time < 60s; time += 100ms) {
    std::size_t queued_bytes = 0;
    for (std::size_t index = 1; index <= kReaderCount; ++index) {
      Process& sender = get_process(index);
      for (std::size_t count = time == 0s ? 80 : 4; count > 0; --count)
        sender.application.send_message(sender.get_link(get_process(0).name), 0, kPayloadBytes);
      queued_bytes += sender.queued_bytes;
    }
    simulation_->run_for(100ms);
    if (time > 30s) max_queued_bytes = std::max(max_queued_bytes, queued_bytes);
  }
  EXPECT_LE(max_queued_bytes, 3 * options_.downlink_bytes_per_second);
  simulation_->finish_run();
}

// No client stops. The primary's link drops what exceeds a short queue.
TEST(CongestionKnownIssueTest, SaturatedLinkEvictsNoClient) {
  constexpr std::size_t kClientCount = 100;
  Simulation simulation(1, {.client_count = kClientCount,
                            .limit_bytes = 4 << 20,
                            .max_message_bytes = 16 << 10,
                            .uplink_bytes_per_second = 1 << 20,
                            .max_link_delay = 10ms,
                            .send_interval = 1'000'000h,
                            .payload_bytes = 16 << 10,
                            .has_fixed_size = true,
                            .has_calls = true});
  for (Duration time{}; time < 10s; time += 100ms) {
    for (std::size_t index = 0; index < kClientCount; ++index) {
      Process& client = simulation.get_process(2 + index);
      CallWorkload& calls = client.application.get_calls();
      for (std::size_t count = calls.get_open_call_count(); count < 4; ++count)
        calls.send_request(client.get_link("daemon.0"), 0);
    }
    simulation.run_for(100ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(simulation.get_statistics().notices.count(ResetReason::evicted), 0U)
                              << "a healthy client is evicted",
                          "a healthy client is evicted");
}

// Ten clients have short outages in turn, as with packet loss. Others ask for more than the send limit, and
// are cut off. Sparing those because the link seems lossy would stop every dispatch.
TEST(CongestionTest, ClientsThatAreCutOffBesideLossyOnesStopNoRead) {
  constexpr std::size_t kHealthyIndex = 2;
  constexpr std::size_t kFirstLossyIndex = 3;
  constexpr std::size_t kFirstCutIndex = 13;
  constexpr std::size_t kEndIndex = 43;
  constexpr std::size_t kLimitBytes = 16 << 20;
  Simulation simulation(1, {.client_count = kEndIndex - 2,
                            .limit_bytes = kLimitBytes,
                            .max_message_bytes = kLimitBytes / 16,
                            .send_interval = 1'000'000h,
                            .has_calls = true});
  const auto get_calls = [&](std::size_t index) -> CallWorkload& {
    return simulation.get_process(index).application.get_calls();
  };
  const auto send_read = [&](std::size_t index, std::size_t reply_kib) {
    get_calls(index).send_request(simulation.get_process(index).get_link("daemon.0"), reply_kib);
  };
  get_calls(0).choose_reply_bytes = [](std::size_t request_bytes) { return request_bytes << 10; };
  get_calls(0).worker_time = 1ms;
  for (std::size_t index = kHealthyIndex; index < kEndIndex; ++index) send_read(index, 0);
  simulation.run_for(2s);
  for (std::size_t index = kFirstCutIndex; index < kEndIndex; ++index) {
    for (int count = 0; count < 4; ++count) send_read(index, 256);
  }
  simulation.run_for(5ms);
  for (std::size_t index = kFirstCutIndex; index < kEndIndex; ++index)
    simulation.stop_process(index, StopKind::partition);
  Duration wait{};
  for (std::size_t step = 0; step < 100; ++step) {
    for (std::size_t index = kFirstLossyIndex; index < kFirstCutIndex; ++index) {
      const std::size_t phase = (step + index % 2) % 8;
      simulation.set_isolated(index, phase < 7);
      if (phase != 0) continue;
      Process& primary = simulation.get_process(0);
      for (Link* link : primary.list_links()) {
        if (link->current_session != nullptr && link->current_session->message_counterpart != nullptr &&
            link->current_session->message_counterpart->link->process == &simulation.get_process(index))
          primary.application.send_message(*link, 4, 8 << 10);
      }
    }
    if (get_calls(kHealthyIndex).get_open_call_count() == 0) {
      wait = {};
      send_read(kHealthyIndex, 0);
    }
    simulation.run_for(50ms);
    wait += 50ms;
    ASSERT_LE(wait / 1ms, 1000) << "step " << step;
  }
  EXPECT_GT(simulation.get_statistics().notices.count(ResetReason::evicted), 0U);
}

// The parameter is the alignment. The first daemon dispatches nothing, so it keeps every received payload.
class AlignmentTest : public testing::TestWithParam<std::size_t> {};

TEST_P(AlignmentTest, PaddedPayloadsStayWithinTheInboxLimit) {
  constexpr std::size_t kSenderCount = 100;
  const std::size_t alignment_bytes = GetParam();
  const Options options{.daemon_count = 1 + kSenderCount,
                        .limit_bytes = 4096 * alignment_bytes,
                        .max_message_bytes = 2 * alignment_bytes,
                        .payload_alignment_bytes = alignment_bytes,
                        .send_interval = 1'000'000h};
  Simulation simulation(1, options);
  Process& receiver = simulation.get_process(0);
  receiver.application.block_handler(1h);
  for (std::size_t index = 1; index <= kSenderCount; ++index) {
    Process& sender = simulation.get_process(index);
    for (int count = 0; count < 100; ++count)
      sender.application.send_message(sender.get_link(receiver.name), 0, alignment_bytes + 4);
    simulation.run_for(1s);
  }
  std::size_t message_count = 0;
  for (const Link* link : receiver.list_links())
    message_count += link->current_session->channels.find_channel(0)->receiver.get_received().value;
  const std::size_t allocated_bytes = message_count * flow::get_message_cost(2 * alignment_bytes);
  EXPECT_LE(allocated_bytes, options.limit_bytes);
  EXPECT_GT(allocated_bytes, options.limit_bytes / 2);
  simulation.finish_run();
}

INSTANTIATE_TEST_SUITE_P(Alignments, AlignmentTest, testing::Values(512U, 4096U));

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, ReadBacklogTest, testing::Values(0U, 1U));

}  // namespace
}  // namespace seqlink::session::simulation
