// Scripted runs with calls.
#include <gtest/gtest.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

Options make_call_options() {
  return {.limit_bytes = 1 << 20,
          .max_message_bytes = 16 << 10,
          .send_interval = 1000h,
          .payload_bytes = 64,
          .has_calls = true};
}

// Keeps `depth` calls of daemon.0 to daemon.1 open for `duration`.
void run_client(Simulation& simulation, std::size_t depth, std::size_t payload_bytes, Duration duration) {
  Process& client = simulation.get_process(0);
  CallWorkload& calls = client.application.get_calls();
  for (Duration time{}; time < duration; time += 5ms) {
    for (std::size_t count = calls.get_open_call_count(); count < depth; ++count)
      calls.send_request(client.get_link("daemon.1"), payload_bytes);
    simulation.run_for(5ms);
  }
}

TEST(SessionCallTest, UnconfirmedRequestDoesNotSlowTheOtherCalls) {
  const auto count_replies = [](bool holds_request) {
    Simulation simulation(1, make_call_options());
    if (holds_request) simulation.get_process(1).application.get_calls().hold_requests(1);
    for (int round = 0; round < 3; ++round) {
      run_client(simulation, holds_request ? 5 : 4, 4 << 10, 10s);
      simulation.cut_all_connections();
    }
    return simulation.finish_run().replied_calls;
  };
  const std::uint64_t expected_count = count_replies(false);
  EXPECT_GT(expected_count, 5000U);
  EXPECT_GT(count_replies(true), expected_count * 9 / 10);
}

TEST(SessionCallTest, RequestsOfADeadClientThatWaitForMemoryAreNoStuckWork) {
  Options options = make_call_options();
  options.max_message_bytes = 64 << 10;
  options.daemon_count = 9;
  options.client_count = 1;
  Simulation simulation(1, options);
  Process& server = simulation.get_process(0);
  Process& client = simulation.get_process(options.daemon_count);
  client.application.send_message(client.get_link(server.name), 0, 16);
  simulation.run_for(1s);
  ASSERT_EQ(server.list_links().size(), 1U);
  Link& link = *server.list_links().front();
  simulation.stop_daemons(8, StopKind::pause_delivery);
  for (int count = 0; count < 600 && !server.send_budget.is_short(); ++count) {
    server.application.send_message(server.get_link("daemon." + std::to_string(1 + count % 8)), 0,
                                    options.max_message_bytes);
    simulation.run_for(100ms);
  }
  ASSERT_TRUE(server.send_budget.is_short());
  // The pause keeps the request in the inbox until the client has stopped answering.
  server.application.pause_delivery(link, 0, 15s);
  client.application.get_calls().send_request(client.get_link(server.name), 16);
  simulation.run_for(1s);
  simulation.set_isolated(options.daemon_count, true);
  simulation.run_for(20s);
  const Peer& peer = link.peer;
  ASSERT_NE(peer.get_current_session(), nullptr);
  const SessionStatus status = peer.get_status(*peer.get_current_session(), link.get_time());
  ASSERT_GT(status.inbox_bytes, 0U);
  EXPECT_EQ(status.oldest_work_number, 0U);
}

TEST(SessionCallTest, RefusalsCountAsCongestionOnlyIfTheConnectionIsTheBottleneck) {
  for (const bool is_link_slow : {true, false}) {
    Options options = make_call_options();
    options.limit_bytes = 64 << 20;
    options.downlink_bytes_per_second = is_link_slow ? 100'000 : 0;
    Simulation simulation(1, options);
    if (!is_link_slow) simulation.get_process(0).application.get_calls().worker_time = 40ms;
    Process& sender = simulation.get_process(1);
    Link& link = sender.get_link("daemon.0");
    for (int count = 0; count < 2000; ++count) {
      sender.application.get_calls().send_request(link, 4096);
      simulation.run_for(10ms);
    }
    MessengerMetrics metrics;
    link.peer.add_metrics(metrics);
    ASSERT_GT(metrics.overload_refusal_count, 500U) << is_link_slow;
    const SessionStatus status = link.peer.get_status(*link.peer.get_current_session(), link.get_time());
    EXPECT_EQ(status.congestion_refusal_count > metrics.overload_refusal_count / 10, is_link_slow)
        << status.congestion_refusal_count << " of " << metrics.overload_refusal_count;
  }
}

// The held requests add up to twice a window, as when one of a client's replicas is stuck.
TEST(SessionCallTest, OvertakenRequestsDoNotFillTheWindow) {
  Options options = make_call_options();
  options.limit_bytes = 8 << 20;
  options.worker_percent = 100;
  Simulation simulation(1, options);
  Process& client = simulation.get_process(0);
  Process& server = simulation.get_process(1);
  for (std::size_t round = 1; round <= 80; ++round) {
    server.application.get_calls().hold_requests(1);
    for (int count = 0; count < 2; ++count)
      client.application.get_calls().send_request(client.get_link(server.name), 16 << 10);
    simulation.run_for(50ms);
    ASSERT_EQ(simulation.get_statistics().replied_calls, round);
  }
  simulation.finish_run();
}

// Small writes, so that they fill no window and none is withdrawn.
TEST(SessionCallTest, RunsOfWritesForAStuckReplicaDoNotDelayTheSessionsOtherWrites) {
  constexpr std::size_t kRunLength = 1000;
  for (const StopKind kind : {StopKind::pause, StopKind::partition, StopKind::pause_delivery}) {
    Options options = make_call_options();
    options.daemon_count = 4;
    options.limit_bytes = 1 << 30;
    Simulation simulation(1, options);
    Process& primary = simulation.get_process(1);
    std::size_t write_count = 0;
    primary.application.get_calls().choose_replica = [&](const SessionRecord&) -> Link& {
      return primary.get_link(++write_count % kRunLength == 0 ? "daemon.2" : "daemon.3");
    };
    simulation.stop_daemons(1, kind);
    Process& client = simulation.get_process(0);
    CallWorkload& calls = client.application.get_calls();
    for (std::size_t round = 1; round <= 3; ++round) {
      for (std::size_t count = 0; count < kRunLength; ++count)
        calls.send_request(client.get_link(primary.name), 0, 1);
      simulation.run_for(round == 1 ? 900ms : 200ms);
      ASSERT_EQ(calls.get_reply_count(), round) << "stop kind " << static_cast<int>(kind);
    }
    simulation.finish_run();
  }
}

// The session's window holds one of these writes.
TEST(SessionCallTest, LargeWritesForAStuckReplicaDoNotSlowTheSessionsOtherWrites) {
  Options options = make_call_options();
  options.daemon_count = 5;
  options.record_bytes = wire::kMaxRecordFrameBytes;
  Simulation simulation(1, options);
  Process& primary = simulation.get_process(1);
  std::size_t write_count = 0;
  primary.application.get_calls().choose_replica = [&](const SessionRecord&) -> Link& {
    return primary.get_link(++write_count % 2 == 0 ? "daemon.2"
                            : write_count % 4 == 1 ? "daemon.3"
                                                   : "daemon.4");
  };
  simulation.stop_daemons(2, StopKind::pause);
  Process& client = simulation.get_process(0);
  CallWorkload& calls = client.application.get_calls();
  const auto count_replies = [&](std::size_t pair_count) {
    const std::size_t previous_count = calls.get_reply_count();
    for (std::size_t count = 0; count < 2 * pair_count; ++count) {
      calls.send_request(client.get_link(primary.name), 16 << 10, 1);
      simulation.run_for(25ms);
    }
    return calls.get_reply_count() - previous_count;
  };
  count_replies(30);
  EXPECT_GE(count_replies(40), 38U);
  simulation.finish_run();
}

// Other clients stop reading all the time. The reader needs a round trip of 300 ms for each reply, and its
// wait for memory is no stall.
TEST(SessionCallTest, EvictionsDoNotEndTheSessionOfASlowReader) {
  constexpr std::size_t kClientCount = 40;
  constexpr std::size_t kReadCount = 4;
  for (std::size_t reader_index = 0; reader_index < kClientCount; ++reader_index) {
    Simulation simulation(1, {.client_count = kClientCount,
                              .limit_bytes = 1 << 20,
                              .max_message_bytes = 64 << 10,
                              .latency = 150ms,
                              .record_bytes = wire::kMaxRecordFrameBytes,
                              .send_interval = 1'000'000h,
                              .payload_bytes = 64 << 10,
                              .has_fixed_size = true,
                              .has_calls = true});
    const auto get_client = [&](std::size_t index) -> Process& { return simulation.get_process(2 + index); };
    const auto send_reads = [&](std::size_t index, std::size_t count) {
      for (; count > 0; --count)
        get_client(index).application.get_calls().send_request(get_client(index).get_link("daemon.0"), 0);
    };
    for (std::size_t index = 0; index < kClientCount; ++index) {
      send_reads(index, 1);
      simulation.run_for(500ms);
    }
    simulation.run_for(10s);
    for (std::size_t index = 0; index < kClientCount; ++index) {
      send_reads(index, kReadCount);
      if (index != reader_index) get_client(index).application.pause_all_deliveries();
      simulation.run_for(100ms);
    }
    simulation.run_for(20s);
    EXPECT_GT(simulation.get_statistics().notices.count(ResetReason::evicted), 0U);
    EXPECT_EQ(get_client(reader_index).application.get_calls().get_reply_count(), 1 + kReadCount)
        << "reader_index " << reader_index;
  }
}

TEST(SessionCallTest, OneSessionDoesNotFillAWorkersQueue) {
  Options options = make_call_options();
  options.limit_bytes = 64 << 20;
  options.worker_percent = 100;
  Simulation simulation(1, options);
  run_client(simulation, 2000, 0, 5s);
  EXPECT_EQ(simulation.get_process(1).application.get_calls().get_peak_worker_queue_length(),
            MessengerConfig().max_requests_in_progress);
  EXPECT_GT(simulation.finish_run().replied_calls, 4000U);
}

TEST(SessionCallTest, RequestsThatStayUnconfirmedDoNotUseUpTheLimit) {
  Options options = make_call_options();
  options.limit_bytes = 64 << 20;
  Simulation simulation(1, options);
  CallWorkload& server = simulation.get_process(1).application.get_calls();
  constexpr std::size_t kHeldCount = 200;
  server.hold_requests(kHeldCount);
  run_client(simulation, kHeldCount + 1, 0, 2s);
  EXPECT_GT(simulation.get_statistics().replied_calls, 10U);
  simulation.finish_run();
}

}  // namespace
}  // namespace seqlink::session::simulation
