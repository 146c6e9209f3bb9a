// Network faults with both ends alive: dead and lossy paths, a firewall that forgets, and short outages.
#include <gmock/gmock.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

using testing::IsEmpty;

constexpr std::size_t kDaemonCount = 12;
constexpr std::size_t kClientCount = 4;
constexpr std::size_t kMessagesPerRound = (kDaemonCount + kClientCount - 1) * kDaemonCount;

// In each round, every process sends one message to every other daemon. The parameter is the seed.
class PathTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  void start_cluster(Options options = {}) {
    options.daemon_count = kDaemonCount;
    options.client_count = kClientCount;
    options.latency = 200us;
    options.has_calls = true;  // Otherwise the messages have random call tags, and some count as replies.
    options.send_interval = 1'000'000h;
    simulation = std::make_unique<Simulation>(GetParam(), options);
    network = &simulation->get_process(0).world.network;
    simulation->run_for(1s);
    start_round();
    simulation->run_for(10s);
    connect_count_ = network->get_connect_count();
  }
  void TearDown() override { EXPECT_THAT(simulation->finish_run().notices, IsEmpty()); }

  void start_round() {
    for (std::size_t index = 0; index < kDaemonCount + kClientCount; ++index) {
      Process& process = simulation->get_process(index);
      for (const std::string& name : process.world.daemon_names) {
        if (name == process.name || process.is_paused()) continue;
        process.application.send_message(process.get_link(name), 0, 100);
        ++sent_count_;
      }
    }
  }
  // Returns the time until all messages are delivered, except `remaining_count`.
  Duration wait_for_deliveries(std::size_t remaining_count = 0) const {
    Duration time{};
    for (; time < 20s && simulation->get_statistics().deliveries + remaining_count < sent_count_; time += 1ms)
      simulation->run_for(1ms);
    return time;
  }
  // Returns the time in which 99% of a round's messages are delivered.
  Duration measure_round() {
    start_round();
    const Duration time = wait_for_deliveries(kMessagesPerRound / 100);
    simulation->run_for(100ms);
    return time;
  }

  [[nodiscard]] std::size_t count_new_connects() const {
    return network->get_connect_count() - connect_count_;
  }
  [[nodiscard]] std::size_t sum_over_links(std::size_t Link::* counter) const {
    std::size_t sum = 0;
    for (std::size_t index = 0; index < kDaemonCount + kClientCount; ++index) {
      for (const Link* link : simulation->get_process(index).list_links()) sum += link->*counter;
    }
    return sum;
  }

  std::unique_ptr<Simulation> simulation;
  Network* network = nullptr;

 private:
  std::size_t sent_count_ = 0;
  std::size_t connect_count_ = 0;
};

TEST_P(PathTest, DeadPathDelaysMessagesBy50MsOnceAndIsReported) {
  start_cluster();
  for (const unsigned path_count : {16U, 8U, 4U}) {
    const std::size_t reported_count = sum_over_links(&Link::bad_path_count);
    network->set_bad_path({path_count, 100});
    EXPECT_THAT(measure_round(), testing::AllOf(testing::Ge(20ms), testing::Le(50ms))) << path_count;
    EXPECT_LE(measure_round(), 2ms) << path_count;
    EXPECT_GT(sum_over_links(&Link::bad_path_count), reported_count);
    simulation->run_for(10s);
  }
}

TEST_P(PathTest, ConnectionsLeaveALossyPath) {
  start_cluster();
  network->set_bad_path({8, 30});
  for (int round = 0; round < 100; ++round) EXPECT_LE(measure_round(), 130ms) << "round " << round;
  EXPECT_LE(measure_round(), 10ms);
}

TEST_P(PathTest, FirewallThatForgetsItsConnectionsDelaysMessagesBy25Ms) {
  start_cluster();
  network->flush_firewall();
  start_round();
  EXPECT_LE(wait_for_deliveries(), 25ms);
}

TEST_P(PathTest, MessagesFollowAnOutageWithinAQuarterOfItsLength) {
  start_cluster();
  for (const Duration outage : {200ms, 500ms, 1500ms}) {
    network->set_bad_path({1, 100});
    start_round();
    simulation->run_for(outage);
    network->set_bad_path({});
    EXPECT_LE(wait_for_deliveries(), outage / 4 + 5ms) << outage / 1ms << " ms";
    simulation->run_for(10s);
  }
}

TEST_P(PathTest, EachRecentReplacementQuadruplesTheWaitForTheNext) {
  start_cluster();
  Process& client = simulation->get_process(kDaemonCount);
  const auto measure_replacement = [&] {
    network->flush_firewall();
    const std::uint64_t delivery_count = simulation->get_statistics().deliveries;
    client.application.send_message(client.get_link("daemon.0"), 0, 100);
    Duration time{};
    for (; time < 20s && simulation->get_statistics().deliveries == delivery_count; time += 1ms)
      simulation->run_for(1ms);
    simulation->run_for(100ms);
    return time;
  };
  for (const Duration timeout : {20ms, 80ms, 320ms, 1280ms})
    EXPECT_THAT(measure_replacement(), testing::AllOf(testing::Ge(timeout), testing::Le(timeout + 5ms)));
  simulation->run_for(4 * MessengerConfig().connection_timeout);
  EXPECT_LE(measure_replacement(), 25ms);
}

TEST_P(PathTest, PausedPeerCausesNoDial) {
  start_cluster();
  simulation->get_process(0).pause_process();
  for (int round = 0; round < 10; ++round) {
    start_round();
    simulation->run_for(100ms);
  }
  EXPECT_EQ(count_new_connects(), 0U);
}

TEST_P(PathTest, PeersThatDelayTheirAcksCauseNoDialAndStillLeaveADeadPath) {
  start_cluster({.slow_ack_node_count = kDaemonCount / 2});
  for (int round = 0; round < 10; ++round) measure_round();
  EXPECT_EQ(count_new_connects(), 0U);
  network->set_bad_path({8, 100});
  EXPECT_LE(measure_round(), 90ms);
}

TEST_P(PathTest, DelaySpikeReplacesNoConnection) {
  start_cluster();
  const std::size_t connection_count = simulation->get_statistics().activations;
  network->set_added_latency(150ms);
  EXPECT_LE(measure_round(), 152ms);
  simulation->run_for(1s);
  EXPECT_GT(count_new_connects(), 0U);
  EXPECT_EQ(simulation->get_statistics().activations, connection_count);
}

TEST_P(PathTest, IdleSessionsOfDaemonsTakeAtMostOneSampleForTheirRoundTrip) {
  start_cluster();
  const Link& link = simulation->get_process(0).get_link("daemon.1");
  const std::size_t sample_count = link.sample_count;
  simulation->run_for(60s);
  EXPECT_LE(link.sample_count, sample_count + 1);
}

INSTANTIATE_TEST_SUITE_P(Seed, PathTest, testing::Values(1, 2, 3), testing::PrintToStringParamName());

}  // namespace
}  // namespace seqlink::session::simulation
