#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

#include "bench/workload/failure_domain.h"
#include "bench/workload/fault_plan.h"
#include "bench/workload/traffic_plan.h"

namespace seqlink::bench {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

Workload make_workload(std::uint32_t daemon_count, std::uint32_t peers_per_daemon) {
  return {.duration = 10s,
          .cluster = {.daemon_count = daemon_count, .peers_per_daemon = peers_per_daemon},
          .traffic = {{.fanout = 2,
                       .rate_per_daemon = 100,
                       .source_count = daemon_count,
                       .target_count = daemon_count,
                       .stop_time = 10s}}};
}

TEST(TopologyTest, IsSymmetricAndRegularForEverySmallSize) {
  for (std::uint32_t daemon_count = 2; daemon_count < 20; ++daemon_count) {
    for (std::uint32_t peer_count = 1; peer_count < daemon_count; ++peer_count) {
      const Topology topology(make_workload(daemon_count, peer_count).cluster, daemon_count);
      std::set<std::pair<std::uint32_t, std::uint32_t>> edges;
      for (std::uint32_t daemon = 0; daemon < daemon_count; ++daemon) {
        ASSERT_EQ(topology.get_peers(daemon).size(), topology.get_peer_count(daemon));
        ASSERT_LE(topology.get_peer_count(daemon), peer_count);
        for (const std::uint32_t peer : topology.get_peers(daemon)) {
          ASSERT_NE(peer, daemon);
          ASSERT_TRUE(edges.emplace(daemon, peer).second);
          ASSERT_THAT(topology.get_peers(peer), testing::Contains(daemon));
        }
      }
      ASSERT_EQ(edges.size(), 2 * topology.get_session_count());
    }
  }
}

TEST(TopologyTest, DependsOnlyOnTheSeed) {
  const ClusterSpec cluster = make_workload(400, 20).cluster;
  EXPECT_EQ(Topology(cluster, 1).get_peers(0), Topology(cluster, 1).get_peers(0));
  EXPECT_NE(Topology(cluster, 1).get_peers(0), Topology(cluster, 2).get_peers(0));
}

TEST(TrafficPlanTest, SkewKeepsTheMeanRateOverSources) {
  Workload workload = make_workload(50, 10);
  workload.traffic[0].source_count = 16;
  workload.traffic[0].daemon_skew = 0.5;
  const Topology topology(workload.cluster, workload.seed);
  std::vector<double> rates;
  for (std::uint32_t daemon = 0; daemon < 50; ++daemon) {
    if (const auto plan = TrafficPlan(workload, topology, 0).get_source_plan(daemon))
      rates.push_back(plan->operations_per_second);
  }
  ASSERT_EQ(rates.size(), 16);
  EXPECT_NEAR(std::reduce(rates.begin(), rates.end()), 1600, 1e-6);
  EXPECT_NEAR(std::ranges::max(rates) / std::ranges::min(rates), 4, 1e-9);
}

TEST(TrafficPlanTest, IncastSourcesHaveFanoutTargetPeers) {
  Workload workload = make_workload(100, 30);
  workload.traffic[0].target_count = 4;
  const Topology topology(workload.cluster, workload.seed);
  const TrafficPlan plan(workload, topology, 0);
  std::set<std::uint32_t> targets;
  for (std::uint32_t daemon = 0; daemon < 100; ++daemon) {
    const std::optional<SourcePlan> source = plan.get_source_plan(daemon);
    if (!source) continue;
    EXPECT_GE(source->ranked_peer_indexes.size(), 2);
    for (const std::uint32_t peer_index : source->ranked_peer_indexes)
      targets.insert(topology.get_peers(daemon)[peer_index]);
  }
  EXPECT_EQ(targets.size(), 4);
  EXPECT_LT(plan.get_source_count(), 100);
}

TEST(TrafficPlanTest, BurstMultipliesTheRateInItsPartOfEachPeriod) {
  const TrafficSpec traffic{.stop_time = 10s, .burst = BurstSpec{.period = 1s, .duty = 0.1, .factor = 5}};
  Random random(1, SeedDomain::arrivals);
  double burst_count = 0;
  double base_count = 0;
  for (Duration time = -10s; (time = draw_next_arrival(traffic, 10000, time, random)) != Duration::max();) {
    ++((time + 10s) % 1s < 100ms ? burst_count : base_count);
  }
  EXPECT_NEAR(burst_count, 100000, 2000);
  EXPECT_NEAR(base_count, 180000, 2000);
  EXPECT_EQ(draw_next_arrival(traffic, 0, 0s, random), Duration::max());
}

TEST(FaultPlanTest, RepetitionsAreOrderedAndEndWithTheRun) {
  Workload workload = make_workload(8, 4);
  workload.faults = {{.start_time = 2s, .repeat_period = 4s}, {.start_time = 3s}};
  std::vector<Duration> times;
  for (const FaultOccurrence& fault : list_fault_occurrences(workload))
    times.push_back(fault.spec.start_time);
  EXPECT_THAT(times, ElementsAre(2s, 3s, 6s));
}

TEST(FaultPlanTest, RollingFaultHitsEachTargetOnce) {
  Workload workload = make_workload(5, 2);
  workload.faults = {{.kind = FaultKind::shutdown, .count = 2, .repeat_period = 1s, .is_rolling = true}};
  std::vector<std::vector<std::uint32_t>> targets;
  for (const FaultOccurrence& occurrence : list_fault_occurrences(workload))
    targets.push_back(occurrence.daemons);
  EXPECT_THAT(targets, ElementsAre(ElementsAre(0, 1), ElementsAre(2, 3), ElementsAre(4)));
}

TEST(FaultPlanTest, FractionRoundsUp) {
  FaultTargetSelector selector(make_workload(100, 4));
  EXPECT_EQ(selector.select_targets({1, {.fraction = 0.07}}).size(), 7);
  EXPECT_EQ(selector.select_targets({2, {.fraction = 0.071}}).size(), 8);
}

TEST(FaultPlanTest, DrawsOnlyRunningTargets) {
  FaultTargetSelector selector(make_workload(10, 4));
  EXPECT_EQ(selector.select_targets({1, {.kind = FaultKind::kill, .count = 3}}).size(), 3);
  EXPECT_EQ(selector.select_targets({2, {.kind = FaultKind::restart, .count = 2, .duration = 2s}}).size(), 2);
  EXPECT_EQ(
      selector.select_targets({3, {.start_time = 1s, .kind = FaultKind::mark_down, .count = 10}}).size(), 5);
  EXPECT_EQ(
      selector.select_targets({4, {.start_time = 2s, .kind = FaultKind::mark_down, .count = 10}}).size(), 7);
}

TEST(FaultPlanTest, HostTargetHitsEveryDaemonOfTheHost) {
  FaultTargetSelector selector(make_workload(48, 4));
  const std::vector<std::uint32_t> targets =
      selector.select_targets({1, {.target = FaultTarget::hosts, .count = 1}});
  ASSERT_EQ(targets.size(), 12);
  EXPECT_EQ(targets.front() / 12, targets.back() / 12);
}

TEST(FailureDomainTest, EveryZoneHasDaemonsAndContainsItsMonitorsRacks) {
  for (std::uint32_t daemon_count = 2; daemon_count < 60; ++daemon_count) {
    ClusterSpec cluster{.daemon_count = daemon_count, .daemons_per_host = 2, .hosts_per_rack = 3};
    for (cluster.zone_count = 1; cluster.zone_count <= cluster.get_rack_count(); ++cluster.zone_count) {
      std::set<std::uint32_t> zones;
      for (std::uint32_t daemon = 0; daemon < daemon_count; ++daemon)
        zones.insert(get_daemon_domain(cluster, FaultTarget::zones, daemon));
      ASSERT_EQ(zones.size(), cluster.zone_count);
      ASSERT_EQ(count_domains(cluster, FaultTarget::zones), cluster.zone_count);
      for (std::uint32_t monitor = 0; monitor < kMaxMonitorCount; ++monitor) {
        const std::uint32_t first_daemon =
            6 * get_monitor_domain(cluster, FaultTarget::racks, monitor).value();
        ASSERT_LT(first_daemon, daemon_count);
        ASSERT_EQ(get_daemon_domain(cluster, FaultTarget::zones, first_daemon),
                  get_monitor_domain(cluster, FaultTarget::zones, monitor));
      }
    }
  }
}

TEST(FaultPlanTest, ZoneTargetHitsItsDaemonsAndMonitorsAndTheLeaderAsConfigured) {
  Workload workload = make_workload(144, 4);
  workload.cluster.hosts_per_rack = 2;
  workload.cluster.zone_count = 3;
  workload.cluster.monitor_count = 6;
  workload.faults = {{.target = FaultTarget::zones, .count = 1}, {.target = FaultTarget::racks, .count = 1}};
  EXPECT_EQ(list_fault_occurrences(workload)[1].daemons.size(), 24);
  FaultOccurrence fault = list_fault_occurrences(workload)[0];
  ASSERT_EQ(fault.daemons.size(), 48);
  const std::uint32_t zone = fault.daemons.front() / 48;
  EXPECT_EQ(fault.daemons.back() / 48, zone);

  const auto select_monitors = [&](std::optional<bool> includes_leader, std::uint32_t leader) {
    fault.spec.includes_leader = includes_leader;
    return FaultTargetSelector(workload).select_accompanying_monitors(fault, std::span(&leader, 1));
  };
  EXPECT_THAT(select_monitors(std::nullopt, zone + 1), ElementsAre(zone, zone + 3));
  EXPECT_THAT(select_monitors(true, zone + 1), ElementsAre(zone, zone + 1, zone + 3));
  EXPECT_THAT(select_monitors(false, zone), ElementsAre(zone + 3));
  fault.spec.kind = FaultKind::mark_down;
  EXPECT_THAT(select_monitors(std::nullopt, zone), ElementsAre());
}

TEST(FaultPlanTest, RoleTargetHitsOnlyMonitorsInThatRole) {
  FaultTargetSelector selector(make_workload(8, 4));
  const FaultOccurrence fault{1, {.target = FaultTarget::leader, .count = 5}};
  EXPECT_THAT(selector.select_targets(fault, std::vector<std::uint32_t>{3}), ElementsAre(3));
  EXPECT_THAT(selector.select_targets(fault), ElementsAre());
}

TEST(FaultPlanTest, ExactlyOneSideClosesEachSession) {
  int closing_count = 0;
  for (std::uint32_t peer = 1; peer <= 200; ++peer) {
    EXPECT_NE(is_closing_side(1, 1, 0, peer), is_closing_side(1, 1, peer, 0));
    closing_count += is_closing_side(1, 1, 0, peer) ? 1 : 0;
  }
  EXPECT_NEAR(closing_count, 100, 30);
}

}  // namespace
}  // namespace seqlink::bench
