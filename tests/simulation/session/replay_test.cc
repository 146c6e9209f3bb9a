// The replay after a long outage of a daemon whose link has about twice the capacity of its steady load.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/session/simulation.h"

namespace seqlink::session::simulation {
namespace {

constexpr std::size_t kDaemonCount = 24;
constexpr std::size_t kLinkBytesPerSecond = 600'000;
constexpr Duration kOutageDuration = 20s;

enum class Direction { none, uplink, downlink, both };
enum class Outage { partition, pause };

Options make_options(Direction limited) {
  const auto get_capacity = [limited](Direction direction) {
    return limited == direction || limited == Direction::both ? kLinkBytesPerSecond : 0;
  };
  // Each daemon sends and receives about 300 kB/s. A socket takes as much as TCP's initial window at a large
  // MTU.
  return {.daemon_count = kDaemonCount,
          .limit_bytes = MessengerConfig().send_queue_limit_bytes,
          .record_bytes = wire::kMaxRecordFrameBytes,
          .socket_buffer_bytes = 600'000,
          .uplink_bytes_per_second = get_capacity(Direction::uplink),
          .downlink_bytes_per_second = get_capacity(Direction::downlink),
          .send_interval = 30ms,
          .payload_bytes = 32 << 10};
}

std::size_t count_disconnected_sessions(const Process& process) {
  return std::ranges::count_if(process.list_links(), [](const Link* link) {
    return link->current_session->connection.state == ConnectionState::disconnected;
  });
}

// The bytes that the first daemon and its peers have queued for each other.
std::size_t sum_backlog_bytes(Simulation& simulation) {
  Process& limited = simulation.get_process(0);
  std::size_t bytes = limited.queued_bytes;
  for (std::size_t index = 1; index < kDaemonCount; ++index)
    bytes += simulation.get_process(index).get_link(limited.name).queued_bytes[0];
  return bytes;
}

class ReplayTest : public testing::TestWithParam<std::tuple<Direction, Outage, std::uint64_t>> {};

TEST_P(ReplayTest, BacklogDrainsWithoutDelayingReconnects) {
  const auto [direction, outage, seed] = GetParam();
  Simulation simulation(seed, make_options(direction));
  Process& limited = simulation.get_process(0);
  simulation.run_for(5s);
  outage == Outage::pause ? limited.pause_process() : simulation.set_isolated(0, true);
  simulation.run_for(kOutageDuration);
  const std::size_t backlog_bytes = sum_backlog_bytes(simulation);
  ASSERT_GT(backlog_bytes, 8 * kLinkBytesPerSecond);
  outage == Outage::pause ? limited.resume_process() : simulation.set_isolated(0, false);

  // The link has capacity to spare for the backlog in about 22 s.
  simulation.run_for(MessengerConfig().handshake_timeout);
  for (Duration time = MessengerConfig().handshake_timeout; time < 35s; time += 1s) {
    ASSERT_EQ(count_disconnected_sessions(limited), 0U) << "second " << time / 1s;
    simulation.run_for(1s);
  }
  EXPECT_LT(limited.world.network.get_max_link_delay(), 1500ms);
  EXPECT_LT(sum_backlog_bytes(simulation), backlog_bytes / 10);
  EXPECT_THAT(simulation.finish_run().notices, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Link, ReplayTest,
                         testing::Combine(testing::Values(Direction::uplink, Direction::downlink,
                                                          Direction::both),
                                          testing::Values(Outage::partition, Outage::pause),
                                          testing::Values<std::uint64_t>(1, 2)));

// The queue holds 48 kB, and there are 23 connections. Returns the number of dropped records.
std::size_t check_replay_over_shallow_queue(DropRule drop_rule, std::uint64_t seed) {
  Options options = make_options(Direction::uplink);
  options.max_link_delay = 80ms;
  options.payload_bytes /= 4;
  options.send_interval /= 4;
  Simulation simulation(seed, options);
  Process& limited = simulation.get_process(0);
  limited.world.network.set_drop_rule(drop_rule);
  simulation.set_isolated(0, true);
  simulation.run_for(kOutageDuration);
  const std::size_t backlog_bytes = sum_backlog_bytes(simulation);
  simulation.set_isolated(0, false);
  simulation.run_for(MessengerConfig().handshake_timeout);
  const std::uint64_t activation_count = simulation.get_statistics().activations;
  simulation.run_for(35s);
  EXPECT_EQ(simulation.get_statistics().activations, activation_count);
  EXPECT_LT(limited.queued_bytes, backlog_bytes / 10);
  const std::size_t drop_count = limited.world.network.get_drop_count();
  EXPECT_THAT(simulation.finish_run().notices, testing::IsEmpty());
  return drop_count;
}

class ReplayLossTest : public testing::TestWithParam<std::tuple<DropRule, std::uint64_t>> {};

TEST_P(ReplayLossTest, ShallowQueueLosesFewRecordsAndNoConnection) {
  const auto [drop_rule, seed] = GetParam();
  // Acks and keepalives are dropped too by the second rule.
  const std::size_t max_drop_count = drop_rule == DropRule::record_must_fit ? 1500 : 2500;
  EXPECT_THAT(check_replay_over_shallow_queue(drop_rule, seed),
              testing::AllOf(testing::Gt(0), testing::Lt(max_drop_count)));
}

INSTANTIATE_TEST_SUITE_P(RuleAndSeed, ReplayLossTest,
                         testing::Combine(testing::Values(DropRule::record_must_fit,
                                                          DropRule::queue_is_overfull),
                                          testing::Range<std::uint64_t>(1, 4)));

class ReplayLossSeedTest : public testing::TestWithParam<std::uint64_t> {};

// A connection is lost only if one record is dropped several times in a row, which few seeds show.
TEST_P(ReplayLossSeedTest, ShallowQueueLosesNoConnection) {
  EXPECT_GT(check_replay_over_shallow_queue(DropRule::record_must_fit, GetParam()), 0U);
}

INSTANTIATE_TEST_SUITE_P(Seed, ReplayLossSeedTest, testing::Range<std::uint64_t>(4, 97),
                         testing::PrintToStringParamName());

TEST(ReplayProgressTest, RandomLossOnAnIdleLinkDoesNotKeepTheBacklogGrowing) {
  Options options = make_options(Direction::uplink);
  options.uplink_bytes_per_second *= 100;
  options.latency = 20ms;
  options.send_interval /= 4;
  Simulation simulation(1, options);
  Process& lossy = simulation.get_process(0);
  lossy.world.network.set_loss_percent(5);
  simulation.run_for(2s);
  simulation.set_isolated(0, true);
  simulation.run_for(7s);
  const std::size_t backlog_bytes = lossy.queued_bytes;
  simulation.set_isolated(0, false);
  simulation.run_for(20s);
  EXPECT_LT(lossy.queued_bytes, backlog_bytes / 3);
  EXPECT_THAT(simulation.finish_run().notices, testing::IsEmpty());
}

TEST(ReplayProgressTest, ReceiverThatWaitsForACpuDoesNotSlowTheReplay) {
  Options options = make_options(Direction::none);
  options.daemon_count = 2;
  options.send_interval = 1'000'000h;
  Simulation simulation(1, options);
  Process& sender = simulation.get_process(0);
  Process& receiver = simulation.get_process(1);
  Link& link = sender.get_link(receiver.name);
  simulation.set_isolated(0, true);
  for (int count = 0; count < 20; ++count) sender.application.send_message(link, 0, 10'000);
  simulation.run_for(kOutageDuration);
  simulation.set_isolated(0, false);
  while (link.current_session->connection.state != ConnectionState::replaying) simulation.run_for(100us);
  receiver.pause_process();
  simulation.run_for(50ms);
  EXPECT_EQ(link.current_session->connection.state, ConnectionState::connected);
  EXPECT_THAT(simulation.finish_run().notices, testing::IsEmpty());
}

TEST(ReplayProgressTest, ChannelWithoutCreditDoesNotDelayTheOthersAfterAnOutage) {
  Options options = make_options(Direction::none);
  options.daemon_count = 3;
  options.limit_bytes = 8 << 20;
  options.send_interval = 1'000'000h;
  Simulation simulation(1, options);
  Process& sender = simulation.get_process(0);
  Process& receiver = simulation.get_process(1);
  Link& link = sender.get_link(receiver.name);
  // The third daemon fills the inbox first, so the sender's backlog gets no credit.
  for (Process* source : {&simulation.get_process(2), &sender}) {
    receiver.application.pause_delivery(receiver.get_link(source->name), 1h);
    for (int count = 0; count < 100; ++count) {
      source->application.send_message(source->get_link(receiver.name), 0, 100'000);
      simulation.run_for(20ms);
    }
  }
  receiver.pause_process();
  simulation.run_for(7s);
  receiver.resume_process();
  simulation.run_for(5s);
  ASSERT_EQ(link.current_session->connection.state, ConnectionState::replaying);
  for (int count = 0; count < 100; ++count) {
    const std::uint64_t delivery_count = simulation.get_statistics().deliveries;
    sender.application.send_message(link, 1, 1000);
    simulation.run_for(20 * options.latency);
    ASSERT_EQ(simulation.get_statistics().deliveries, delivery_count + 1) << "message " << count;
  }
}

TEST(ReplayProgressTest, PeersThatStopDuringTheirReplayDoNotDelayTheOthers) {
  Options options = make_options(Direction::none);
  options.latency = 10ms;
  Simulation simulation(1, options);
  Process& sender = simulation.get_process(0);
  simulation.set_isolated(0, true);
  // Each backlog exceeds the first credit, so no replay to a stopped peer can finish.
  simulation.run_for(3 * kOutageDuration);
  simulation.set_isolated(0, false);
  // Every second peer stops as soon as the sender has begun to replay to it.
  for (Duration time = 0s; time < 5s; time += 1ms) {
    simulation.run_for(1ms);
    for (std::size_t index = 1; index < kDaemonCount; index += 2) {
      Process& peer = simulation.get_process(index);
      if (sender.get_link(peer.name).current_session->connection.state == ConnectionState::replaying)
        peer.pause_process();
    }
  }
  for (std::size_t index = 1; index < kDaemonCount; ++index) {
    const Process& peer = simulation.get_process(index);
    EXPECT_EQ(peer.is_paused(), index % 2 == 1);
    EXPECT_EQ(sender.get_link(peer.name).current_session->connection.state,
              peer.is_paused() ? ConnectionState::replaying : ConnectionState::connected)
        << peer.name;
  }
  EXPECT_THAT(simulation.finish_run().notices, testing::IsEmpty());
}

// Returns how long after a partition the first of two daemons has written its backlog.
Duration measure_replay_duration(Options options) {
  options.daemon_count = 2;
  Simulation simulation(1, options);
  simulation.run_for(5s);
  simulation.set_isolated(0, true);
  simulation.run_for(kOutageDuration);
  simulation.set_isolated(0, false);
  const SessionRecord& session = *simulation.get_process(0).get_link("daemon.1").current_session;
  Duration duration{};
  for (; session.connection.state != ConnectionState::connected && duration < 5min; duration += 1s)
    simulation.run_for(1s);
  EXPECT_THAT(simulation.finish_run().notices, testing::IsEmpty());
  return duration;
}

TEST(ReplayProgressTest, LongPathDoesNotCountAsCongested) {
  Options options = make_options(Direction::none);
  options.latency = 200ms;
  EXPECT_LT(measure_replay_duration(options), 15s);
}

TEST(ReplayProgressTest, PathThatHasBecomeLongerDoesNotCountAsCongested) {
  Options options = make_options(Direction::none);
  options.daemon_count = 2;
  Simulation simulation(1, options);
  Process& sender = simulation.get_process(0);
  simulation.run_for(5s);
  simulation.set_isolated(0, true);
  simulation.run_for(7s);
  const std::size_t backlog_bytes = sender.queued_bytes;
  sender.world.network.set_added_latency(125ms);
  simulation.set_isolated(0, false);
  simulation.run_for(15s);
  EXPECT_EQ(sender.get_link("daemon.1").current_session->connection.state, ConnectionState::connected);
  EXPECT_LT(sender.queued_bytes, backlog_bytes / 2);
  EXPECT_THAT(simulation.finish_run().notices, testing::IsEmpty());
}

// Each direction takes `handshake_latency` longer for the reconnect after a partition, and then each of
// `replay_latencies` in turn for 500 ms.
void check_replay_on_longer_path(Duration handshake_latency, const std::vector<Duration>& replay_latencies) {
  Options options = make_options(Direction::none);
  options.daemon_count = 2;
  Simulation simulation(1, options);
  Process& sender = simulation.get_process(0);
  simulation.run_for(5s);
  simulation.set_isolated(0, true);
  simulation.run_for(7s);
  const std::size_t backlog_bytes = sender.queued_bytes;
  sender.world.network.set_added_latency(handshake_latency);
  simulation.set_isolated(0, false);
  const ConnectionChange& connection = sender.get_link("daemon.1").current_session->connection;
  for (Duration time{}; connection.state != ConnectionState::replaying && time < 10s; time += 100us)
    simulation.run_for(100us);
  ASSERT_EQ(connection.state, ConnectionState::replaying);
  const std::uint64_t connection_count = connection.connection_count;
  for (std::size_t index = 0; index < 30; ++index) {
    sender.world.network.set_added_latency(replay_latencies[index % replay_latencies.size()]);
    simulation.run_for(500ms);
  }
  EXPECT_EQ(connection.connection_count, connection_count);
  EXPECT_EQ(connection.state, ConnectionState::connected);
  EXPECT_LT(sender.queued_bytes, backlog_bytes / 2);
  EXPECT_THAT(simulation.finish_run().notices, testing::IsEmpty());
}

TEST(ReplayProgressTest, PathThatBecomesLongerAfterTheHandshakeDoesNotCountAsCongested) {
  check_replay_on_longer_path(0ms, {125ms});
}

TEST(ReplayProgressTest, LongerPathWithADelayedHandshakeDoesNotCountAsCongested) {
  check_replay_on_longer_path(125ms, {125ms});
  check_replay_on_longer_path(400ms, {125ms});
}

// The round trip rises by more than the allowed queueing delay.
TEST(ReplayProgressTest, MuchLongerPathWithAVaryingDelayCatchesUp) {
  check_replay_on_longer_path(250ms, {250ms});
  check_replay_on_longer_path(110ms, {110ms, 250ms, 250ms});
}

// Bug 774.
TEST(ReplayProgressTest, PathThatBecomesMuchLongerAfterTheHandshakeCatchesUp) {
  check_replay_on_longer_path(0ms, {250ms});
}

// Returns the bytes that one of two daemons has queued after their round trip has been longer by each of
// `delays` for 90 s.
std::size_t measure_backlog_after_added_delays(const std::vector<Duration>& delays,
                                               bool follows_outage = false) {
  Options options = make_options(Direction::none);
  options.daemon_count = 2;
  options.send_interval *= 4;
  options.target_queueing_delay = {};
  Simulation simulation(1, options);
  Process& sender = simulation.get_process(0);
  simulation.run_for(5s);
  simulation.set_isolated(0, follows_outage);
  simulation.run_for(follows_outage ? 7s : 0s);
  simulation.set_isolated(0, false);
  for (const Duration delay : delays) {
    sender.world.network.set_added_latency(delay / 2);
    simulation.run_for(90s);
  }
  const std::size_t backlog_bytes = sender.queued_bytes;
  EXPECT_EQ(sender.get_link("daemon.1").current_session->connection.connection_count,
            follows_outage ? 2U : 1U);
  EXPECT_THAT(simulation.finish_run().notices, testing::IsEmpty());
  return backlog_bytes;
}

// The load is about 75 kB/s.
TEST(ReplayProgressTest, PathThatBecomesLongerWithoutAnOutageCarriesItsLoad) {
  for (const Duration delay : {500ms, 700ms, 900ms, 1100ms, 1300ms, 1500ms, 2000ms}) {
    SCOPED_TRACE(testing::Message() << delay / 1ms << " ms");
    EXPECT_LT(measure_backlog_after_added_delays({delay}), 600'000U);
  }
}

// Bug 782.
TEST(ReplayProgressTest, PathThatBecomesLongerTwiceCarriesItsLoad) {
  for (const Duration delay : {800ms, 900ms, 1000ms, 1090ms}) {
    SCOPED_TRACE(testing::Message() << delay / 1ms << " ms");
    EXPECT_LT(measure_backlog_after_added_delays({700ms, delay}), 600'000U);
    EXPECT_LT(measure_backlog_after_added_delays({700ms, delay}, /*follows_outage=*/true), 600'000U);
  }
}

// Returns the deliveries from `start` to `end` after the round trip has risen by `delay`, as a fraction of
// those before the rise. An `outage` precedes the rise. Each of two daemons sends about 300 kB/s.
double measure_rate_after_added_delay(Duration delay, Duration start, Duration end, Duration outage = {}) {
  Options options = make_options(Direction::none);
  options.daemon_count = 2;
  options.payload_bytes /= 8;
  options.send_interval /= 8;
  Simulation simulation(1, options);
  const auto measure_rate = [&](Duration duration) {
    const std::uint64_t delivery_count = simulation.get_statistics().deliveries;
    simulation.run_for(duration);
    return static_cast<double>(simulation.get_statistics().deliveries - delivery_count) /
           std::chrono::duration<double>(duration).count();
  };
  const double initial_rate = measure_rate(5s);
  simulation.set_isolated(0, outage > 0s);
  simulation.run_for(outage);
  simulation.set_isolated(0, false);
  simulation.get_process(0).world.network.set_added_latency(delay / 2);
  simulation.run_for(start);
  const double rate = measure_rate(end - start);
  EXPECT_THAT(simulation.finish_run().notices, testing::IsEmpty());
  return rate / initial_rate;
}

// Bugs 794 and 799.
TEST(ReplayProgressTest, BusySessionKeepsItsRateWhenItsPathBecomesLonger) {
  EXPECT_GT(measure_rate_after_added_delay(600ms, 2s, 10s), 0.8);
  EXPECT_GT(measure_rate_after_added_delay(1s, 2s, 10s), 0.5);
}

// An outage starts the replay's limit, which takes the longer path for a queue.
TEST(ReplayKnownIssueTest, BusySessionKeepsItsRateOnAPathThatHasBecomeLongerDuringAnOutage) {
  ASSERT_GT(measure_rate_after_added_delay(300ms, 5s, 15s, /*outage=*/7s), 0.8);
  const double rate_fraction = measure_rate_after_added_delay(1s, 5s, 15s, /*outage=*/7s);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(rate_fraction, 0.5), "rate_fraction");
}

// Returns the time from the first to the last delivery of 8 MB, on an idle link that loses 2% of its records.
Duration measure_lossy_transfer(Duration round_trip_time, bool follows_outage, std::uint64_t seed) {
  constexpr std::uint64_t kMessageCount = 500;
  Simulation simulation(seed, {.limit_bytes = MessengerConfig().send_queue_limit_bytes,
                               .latency = round_trip_time * 2 / 3,
                               .record_bytes = 1500,
                               .socket_buffer_bytes = 600'000,
                               .uplink_bytes_per_second = 2'000'000,
                               .send_interval = 1'000'000h});
  Process& sender = simulation.get_process(0);
  Link& link = sender.get_link("daemon.1");
  sender.application.send_message(link, 0, 100);
  simulation.run_for(3s);
  sender.world.network.set_loss_percent(2);
  simulation.set_isolated(0, follows_outage);
  for (std::uint64_t count = 0; count < kMessageCount; ++count)
    sender.application.send_message(link, 0, 16'000);
  simulation.run_for(follows_outage ? 8s : 0s);
  simulation.set_isolated(0, false);
  Duration duration{};
  for (Duration time{}; simulation.get_statistics().deliveries <= kMessageCount && time < 5min;
       time += 10ms) {
    simulation.run_for(10ms);
    if (simulation.get_statistics().deliveries > 1) duration += 10ms;
  }
  EXPECT_EQ(simulation.get_statistics().deliveries, kMessageCount + 1);
  return duration;
}

TEST(ReplayProgressTest, BacklogOnALossyPathDrainsAlmostAsFastAsWithoutAnOutage) {
  for (const Duration round_trip_time : {2ms, 20ms, 80ms}) {
    std::array<Duration, 2> durations{};
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
      for (const bool follows_outage : {false, true})
        durations[follows_outage ? 1 : 0] += measure_lossy_transfer(round_trip_time, follows_outage, seed);
    }
    EXPECT_LT(durations[1] * 8 / 10, durations[0]) << round_trip_time / 1ms << " ms";
  }
}

struct DisconnectedCounts {
  std::size_t before_cut = 0;
  std::size_t after_10_seconds = 0;
};

DisconnectedCounts cut_loaded_link(std::size_t uplink_bytes_per_second, Duration target_queueing_delay,
                                   std::uint64_t seed = 1) {
  Options options = make_options(Direction::uplink);
  options.uplink_bytes_per_second = uplink_bytes_per_second;
  options.target_queueing_delay = target_queueing_delay;
  Simulation simulation(seed, options);
  simulation.run_for(20s);
  DisconnectedCounts counts{.before_cut = count_disconnected_sessions(simulation.get_process(0))};
  simulation.cut_all_connections();
  simulation.run_for(10s);
  counts.after_10_seconds = count_disconnected_sessions(simulation.get_process(0));
  EXPECT_THAT(simulation.finish_run().notices, testing::IsEmpty());
  return counts;
}

// AdmissionKeepsEverySessionConnected has the strict bound for the time before the cut.
TEST(OverloadedLinkTest, AdmissionLetsSessionsReconnectWithin10Seconds) {
  std::size_t early_count = 0;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    const auto counts =
        cut_loaded_link(kLinkBytesPerSecond / 3, MessengerConfig().target_queueing_delay, seed);
    early_count += counts.before_cut;
    EXPECT_EQ(counts.after_10_seconds, 0U) << "seed " << seed;
  }
  EXPECT_LE(early_count, 4U);
}

// Of the first of 16 seeds that has any, on a link with a third of the capacity.
std::size_t count_disconnects_before_cut(Duration target_queueing_delay) {
  std::size_t count = 0;
  for (std::uint64_t seed = 1; seed <= 16 && count == 0; ++seed)
    count = cut_loaded_link(kLinkBytesPerSecond / 3, target_queueing_delay, seed).before_cut;
  return count;
}

// A session has seconds of this link's time in flight before admission has enough messages for a sample.
TEST(OverloadedLinkKnownIssueTest, AdmissionKeepsEverySessionConnected) {
  const std::size_t disconnected_count =
      count_disconnects_before_cut(MessengerConfig().target_queueing_delay);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(disconnected_count, 0U), "disconnected_count");
}

TEST(OverloadedLinkKnownIssueTest, EverySessionStaysConnectedWithoutAdmission) {
  const std::size_t disconnected_count = count_disconnects_before_cut({});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(disconnected_count, 0U), "disconnected_count");
}

// Each connection could take the queue of the others for a standing delay, and add its own to it.
TEST(OverloadedLinkTest, QueueDoesNotGrowWithTheDurationOfTheOverload) {
  Options options = make_options(Direction::uplink);
  options.daemon_count = 8;
  options.uplink_bytes_per_second /= 3;
  options.target_queueing_delay = {};
  Simulation simulation(1, options);
  Network& network = simulation.get_process(0).world.network;
  // Only an outage starts the limit.
  simulation.set_isolated(0, true);
  simulation.run_for(7s);
  simulation.set_isolated(0, false);
  simulation.run_for(15s);
  for (Duration time = 15s; time < 400s; time += 1s) {
    simulation.run_for(1s);
    ASSERT_LT(network.enqueue_on_link(0, 1, 0), 1500ms) << "second " << time / 1s;
  }
  EXPECT_THAT(simulation.finish_run().notices, testing::IsEmpty());
}

// Each daemon sends about 130 messages a second.
Options make_packet_limit_options(std::size_t packets_per_second) {
  Options options = make_options(Direction::uplink);
  options.packet_overhead_bytes = 1'000'000;
  options.uplink_bytes_per_second = packets_per_second * options.packet_overhead_bytes;
  options.send_interval /= 4;
  options.payload_bytes /= 4;
  options.target_queueing_delay = {};
  return options;
}

// The link cannot carry the keepalives of 23 connections, and then fills with their handshakes.
TEST(OverloadedLinkKnownIssueTest, LinkWithVeryFewPacketsForEachConnectionKeepsItsSessions) {
  Simulation simulation(1, make_packet_limit_options(8));
  simulation.run_for(30s);
  const std::size_t disconnected_count = count_disconnected_sessions(simulation.get_process(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(disconnected_count, 0U), "disconnected_count");
}

// Bug 773.
TEST(OverloadedLinkKnownIssueTest, LinkAtItsPacketRateKeepsItsSessions) {
  Simulation simulation(1, make_packet_limit_options(60));
  simulation.run_for(30s);
  const auto failed_count = std::ranges::count_if(
      simulation.get_process(0).list_links(),
      [](const Link* link) { return link->current_session->connection.connection_count != 1; });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failed_count, 0), "failed_count");
}

TEST(OverloadedLinkKnownIssueTest, LinkAtItsPacketRateReconnectsItsSessionsAfterAPartition) {
  Simulation simulation(2, make_packet_limit_options(60));
  simulation.run_for(30s);
  simulation.set_isolated(0, true);
  simulation.run_for(kOutageDuration);
  simulation.set_isolated(0, false);
  simulation.run_for(10s);
  const std::size_t late_count = count_disconnected_sessions(simulation.get_process(0));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_count, 0U), "late_count");
}

// Bug 522. The load is about four times the link's capacity.
TEST(OverloadedLinkTest, LimitAppliesToTheReplayAfterAShortOutage) {
  Simulation simulation(1, {.limit_bytes = MessengerConfig().send_queue_limit_bytes,
                            .socket_buffer_bytes = 8 << 10,
                            .uplink_bytes_per_second = 1'000'000,
                            .send_interval = 1ms,
                            .payload_bytes = 4096,
                            .has_fixed_size = true});
  const auto measure_peak_bytes = [&] {
    std::size_t peak_bytes = 0;
    for (int step = 0; step < 100; ++step) {
      simulation.run_for(10ms);
      peak_bytes = std::max(peak_bytes, simulation.get_process(0).queued_bytes);
    }
    return peak_bytes;
  };
  simulation.run_for(4s);
  const std::size_t steady_bytes = measure_peak_bytes();
  simulation.cut_all_connections();
  // The outage itself refuses nothing, and lasts for under 100 messages.
  EXPECT_LE(measure_peak_bytes(), steady_bytes + 100 * flow::get_message_cost(4096));
  EXPECT_GT(simulation.finish_run().overload_refusals, 0U);
}

// Bug 581. Two daemons send at the same low rate, so the blocked one's inbox grows as fast as it sends.
TEST(BlockedHandlerTest, OtherThreadsAreNotRefused) {
  std::uint64_t refusal_count = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Simulation simulation(seed, {.limit_bytes = MessengerConfig().send_queue_limit_bytes,
                                 .send_interval = 100ms,
                                 .payload_bytes = 25'000});
    simulation.run_for(2s);
    simulation.get_process(0).application.block_handler(16s);
    simulation.run_for(15s);
    refusal_count += simulation.get_statistics().overload_refusals;
  }
  EXPECT_EQ(refusal_count, 0U);
}

// Admission does not limit what handlers send, or a session with release 0.4.0. The link's queue is
// unlimited, so handshakes could time out in it.
TEST(OverloadedLinkKnownIssueTest, SessionsReconnectWithin10Seconds) {
  const DisconnectedCounts normal_counts = cut_loaded_link(kLinkBytesPerSecond, {});
  ASSERT_EQ(normal_counts.before_cut + normal_counts.after_10_seconds, 0U);
  const DisconnectedCounts counts = cut_loaded_link(kLinkBytesPerSecond / 3, {});
  const std::size_t late_count = counts.after_10_seconds;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_count, 0U), "late_count");
}

// Bug 775. The link needs about 280 s for the backlog.
TEST(ReplayProgressTest, VeryLongReplayLetsSessionsReconnectWithin10Seconds) {
  Options options = make_options(Direction::uplink);
  options.daemon_count = 12;
  options.uplink_bytes_per_second /= 4;
  options.send_interval *= 4;
  Simulation simulation(1, options);
  simulation.run_for(5s);
  simulation.set_isolated(0, true);
  simulation.run_for(280s);
  simulation.set_isolated(0, false);
  simulation.run_for(10s);
  ASSERT_EQ(count_disconnected_sessions(simulation.get_process(0)), 0U);
  simulation.run_for(130s);
  simulation.cut_all_connections();
  simulation.run_for(10s);
  EXPECT_EQ(count_disconnected_sessions(simulation.get_process(0)), 0U);
}

TEST(ReplayProgressTest, VerySlowLinkStillCatchesUp) {
  // The load is about 15 kB/s.
  Options options = make_options(Direction::none);
  options.uplink_bytes_per_second = 32'000;
  options.send_interval = 600ms;
  EXPECT_LT(measure_replay_duration(options), 40s);
}

}  // namespace
}  // namespace seqlink::session::simulation
