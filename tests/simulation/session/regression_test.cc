// Situations in which a session was once reset for a deadlock, although it could still move. Each must end
// with every message delivered and no notice.
#include <gmock/gmock.h>

#include <numeric>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

constexpr std::size_t kMaxMessageBytes = 8 << 10;

// Three daemons whose handlers forward around a ring, and which offer more than their queues hold.
Options make_ring_options() {
  return {.daemon_count = 3,
          .limit_bytes = 128 << 10,
          .max_message_bytes = kMaxMessageBytes,
          .send_interval = 20ms,
          .payload_bytes = kMaxMessageBytes,
          .has_fixed_size = true,
          .forward_percent = 100,
          .forwarding = Forwarding::ring};
}

class FalseDeadlockTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static void expect_deliveries(Simulation& simulation, Duration interval, int interval_count) {
    for (int count = 0; count < interval_count; ++count) {
      const std::uint64_t deliveries = simulation.get_statistics().deliveries;
      simulation.run_for(interval);
      ASSERT_GT(simulation.get_statistics().deliveries, deliveries) << "interval " << count;
    }
  }

  static Statistics finish_without_reset(Simulation& simulation) {
    Statistics statistics = simulation.finish_run();
    EXPECT_GT(statistics.refusals, 0U);
    EXPECT_THAT(statistics.notices, testing::IsEmpty());
    return statistics;
  }
};

// Two senders each held part of the credit that one message needed.
TEST_P(FalseDeadlockTest, SendersCompeteForAnInboxThatHoldsFewMessages) {
  Options options = make_ring_options();
  options.daemon_count = 6;
  options.limit_bytes = 8 * kMaxMessageBytes;
  options.forwarding = Forwarding::any_peer;
  options.channel_count = 2;
  options.token_percent = 30;
  Simulation simulation(GetParam(), options);
  expect_deliveries(simulation, 10s, 3);
  finish_without_reset(simulation);
}

TEST_P(FalseDeadlockTest, ConsumerIsSlowOnAChannelBesideTheRing) {
  Options options = make_ring_options();
  options.channel_count = 3;
  Simulation simulation(GetParam(), options);
  simulation.run_for(2s);
  Process& consumer = simulation.get_process(1);
  consumer.application.pause_delivery(consumer.get_link(simulation.get_process(0).name), 2, 20s);
  expect_deliveries(simulation, 2s, 10);
  EXPECT_GT(simulation.get_process(0).get_link(consumer.name).queued_bytes[2], 0U);
  finish_without_reset(simulation);
}

TEST_P(FalseDeadlockTest, OneMessageOfTheRingTakesFiveSecondsToArrive) {
  Options options = make_ring_options();
  options.record_bytes = options.socket_buffer_bytes = 512;
  options.downlink_bytes_per_second = kMaxMessageBytes / 5;
  options.limit_bytes = 8 * kMaxMessageBytes;
  Simulation simulation(GetParam(), options);
  expect_deliveries(simulation, 15s, 4);
  finish_without_reset(simulation);
}

TEST_P(FalseDeadlockTest, QueuesOfTheRingWaitForAReplayOnASlowLink) {
  Options options = make_ring_options();
  options.channel_count = 3;
  options.uplink_bytes_per_second = 4 * kMaxMessageBytes;
  Simulation simulation(GetParam(), options);
  simulation.run_for(2s);
  // Only a message that the partition interrupts is replayed.
  Network& network = simulation.get_process(0).world.network;
  const auto has_message_on_link = [&](const Link* link) {
    const ConnectionId connection = link->peer.get_active_connection();
    if (connection.value == 0) return false;
    const TcpSample sample = network.sample_tcp(network.get_socket(connection));
    return sample.written_bytes - sample.acked_bytes >= kMaxMessageBytes;
  };
  for (Duration time{}; std::ranges::none_of(simulation.get_process(0).list_links(), has_message_on_link);
       time += 1ms) {
    ASSERT_LT(time, 10s);
    simulation.run_for(1ms);
  }
  simulation.set_isolated(0, true);
  simulation.run_for(15s);
  simulation.set_isolated(0, false);
  simulation.run_for(10s);
  expect_deliveries(simulation, 5s, 4);
  EXPECT_GT(finish_without_reset(simulation).replays, 0U);
}

TEST_P(FalseDeadlockTest, SilentPeersOutsideTheRingHoldItsMemory) {
  Options options = make_ring_options();
  options.absent_peer_count = 4;
  Simulation simulation(GetParam(), options);
  expect_deliveries(simulation, 2s, 15);
  std::size_t held_bytes = 0;
  for (const Link* link : simulation.get_process(0).list_links()) {
    if (link->peer_name.starts_with("absent."))
      held_bytes += std::reduce(link->queued_bytes.begin(), link->queued_bytes.end());
  }
  EXPECT_GT(held_bytes, options.limit_bytes / 8);
  EXPECT_THAT(simulation.get_statistics().notices, testing::IsEmpty());
  // The run ends when the application closes the sessions of those peers.
  EXPECT_THAT(simulation.finish_run().notices, testing::Each(testing::Key(ResetReason::local_close)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FalseDeadlockTest, testing::Range<std::uint64_t>(1, 5));

}  // namespace
}  // namespace seqlink::session::simulation
