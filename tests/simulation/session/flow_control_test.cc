// Isolation from stuck peers, fairness among sessions, and channel weights.
#include <gmock/gmock.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

using testing::IsEmpty;

Options make_overload_options(std::size_t daemon_count) {
  return {.daemon_count = daemon_count,
          .limit_bytes = 256 << 10,
          .max_message_bytes = 16 << 10,
          .record_bytes = wire::kMaxRecordFrameBytes,
          .send_interval = 1ms,
          .payload_bytes = 16 << 10,
          .has_fixed_size = true,
          .fault_phase = 100ms};
}

class StuckPeerTest
    : public testing::TestWithParam<std::tuple<StopKind, std::size_t, Channel, std::uint64_t>> {};

TEST_P(StuckPeerTest, OthersKeepDeliveringWhenHalfOfTheDaemonsStopAtOnce) {
  Options options = make_overload_options(20);
  std::uint64_t seed = 0;
  std::tie(options.stop_kind, options.payload_bytes, options.channel_count, seed) = GetParam();
  options.stuck_daemon_count = 10;
  Simulation simulation(seed, options);
  simulation.run_for(options.fault_phase);
  simulation.check_isolation();
  EXPECT_THAT(simulation.finish_run().notices, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(KindAndSize, StuckPeerTest,
                         testing::Combine(testing::Values(StopKind::pause, StopKind::partition,
                                                          StopKind::pause_delivery),
                                          testing::Values(1 << 10, 16 << 10), testing::Values(1, 4),
                                          testing::Values<std::uint64_t>(1, 84, 92)));

// Daemons stop one after another, and take ever smaller messages until nothing more is accepted.
TEST(FlowControlTest, SmallMessagesFlowWhenStuckDaemonsHoldAllTheyCan) {
  constexpr std::size_t kDaemonCount = 40;
  constexpr std::size_t kMaxMessageBytes = 1 << 20;
  Simulation simulation(1, {.daemon_count = kDaemonCount,
                            .limit_bytes = 16 * kMaxMessageBytes,
                            .max_message_bytes = kMaxMessageBytes,
                            .record_bytes = wire::kMaxRecordFrameBytes,
                            .send_interval = 1'000'000h});
  Process& sender = simulation.get_process(0);
  const auto send_message = [&](std::size_t index, std::size_t payload_bytes) {
    const std::size_t queued_bytes = sender.queued_bytes;
    sender.application.send_message(sender.get_link(simulation.get_process(index).name), 0, payload_bytes);
    return sender.queued_bytes - queued_bytes;
  };
  for (std::size_t index = 1; index < kDaemonCount; ++index) send_message(index, 0);
  simulation.run_for(3s);
  for (std::size_t index = 2; index < kDaemonCount; ++index) {
    simulation.get_process(index).pause_process();
    for (std::size_t payload_bytes = kMaxMessageBytes; payload_bytes > 0; payload_bytes /= 2) {
      while (send_message(index, payload_bytes) > 0) {
      }
    }
    simulation.run_for(750ms);
  }
  ASSERT_GT(sender.queued_bytes, 11 * kMaxMessageBytes);
  for (int count = 0; count < 10; ++count) {
    const std::uint64_t delivery_count = simulation.get_statistics().deliveries;
    ASSERT_GT(send_message(1, 1000), 0U);
    simulation.run_for(1s);
    ASSERT_EQ(simulation.get_statistics().deliveries, delivery_count + 1);
  }
}

TEST(FlowControlTest, EveryPairOfAnOverloadedMeshIsServed) {
  constexpr std::size_t kDaemonCount = 12;
  Options options = make_overload_options(kDaemonCount);
  options.send_interval = 200us;
  options.burst_count = 1;
  Simulation simulation(1, options);
  simulation.run_for(2s);
  std::vector<std::size_t> counts;
  for (std::size_t index = 0; index < kDaemonCount; ++index) {
    for (const Link* link : simulation.get_process(index).list_links())
      counts.push_back(link->current_session->streams[0].dispatched_count);
  }
  EXPECT_GT(simulation.get_statistics().refusals, 3 * simulation.get_statistics().deliveries);
  EXPECT_GT(2 * std::ranges::min(counts), std::ranges::max(counts));
  EXPECT_THAT(simulation.finish_run().notices, IsEmpty());
}

// Queues 400 messages on each of the channels 0 and 1, whose weights are 1 and 3.
class ChannelWeightTest : public testing::Test {
 protected:
  void queue_messages() {
    for (int index = 0; index < 800; ++index) sender.application.send_message(link, index / 400, 100);
  }
  // Runs until half of the messages are dispatched, and returns how many of those are on channel 1.
  std::size_t count_heavy_channel_messages() {
    while (simulation.get_statistics().deliveries < 400) simulation.run_for(10us);
    return link.current_session->streams[1].dispatched_count;
  }

  Simulation simulation{1,
                        {.limit_bytes = MessengerConfig().inbox_limit_bytes,
                         .record_bytes = 1024,
                         .socket_buffer_bytes = 256,
                         .uplink_bytes_per_second = 100'000,
                         .send_interval = 1'000'000h,
                         .channel_weights = {1, 3, 1, 1, 1, 1, 1, 1}}};
  Process& sender = simulation.get_process(0);
  Process& receiver = simulation.get_process(1);
  Link& link = sender.get_link(receiver.name);
};

TEST_F(ChannelWeightTest, BusyChannelsShareAConnectionByWeight) {
  sender.application.send_message(link, 1, 0);  // A channel gets its standing credit at its first use.
  simulation.run_for(1s);
  queue_messages();
  EXPECT_NEAR(count_heavy_channel_messages(), 300, 10);
}

TEST_F(ChannelWeightTest, BusyChannelsShareDispatchByWeight) {
  receiver.application.pause_all_deliveries();
  queue_messages();
  simulation.run_for(3s);
  receiver.application.stop_faults();
  EXPECT_NEAR(count_heavy_channel_messages(), 300, 10);
}

}  // namespace
}  // namespace seqlink::session::simulation
