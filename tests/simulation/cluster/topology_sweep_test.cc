// One constant cut in a random topology: 1 to 6 unequal zones, 2 to 100 hosts, and 1 to 200 peers.
// SEQLINK_FIRST_SEED and SEQLINK_SEED_COUNT select other seeds, and SEQLINK_MAX_HOST_COUNT the largest size.
//
// Besides the World's checks, at each epoch:
// - No more daemons are unavailable than the fault has hit, and never a majority.
// - Each of them has lost its paths to a quarter of its peers' hosts, or its zone has lost all to another
// one.
// - No mark-down or flag ends, and nobody becomes stalled more than twice.
//
// A cut that includes monitors can hide a daemon: neither it nor any daemon that it reaches on another host
// has a monitor. That equals a power loss, so it may be flagged until it has found another monitor, unless a
// majority then is.
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "map/daemon_requests.h"
#include "simulation/cluster/scenario_fixture.h"

namespace seqlink::cluster::simulation {
namespace {

using Hosts = std::vector<std::size_t>;

constexpr std::uint64_t kShardCount = 4;
constexpr std::uint64_t kDefaultSeedCount = 120;
constexpr std::uint64_t kDefaultMaxHostCount = 24;
constexpr std::size_t kMaxDaemonCount = 201;
// An idle session that nobody observes is silent after 26 s, and witnesses are held for 10 s.
constexpr Duration kFaultDuration = 50s;
constexpr Duration kPauseDuration = 4s;
// From the leader's request for indirect probes to the commit of the flag, with the first status to a new
// monitor.
constexpr Duration kFlagDelay = 500ms;

struct Cut {
  Hosts faulty_hosts;
  Hosts other_hosts;
  std::vector<std::size_t> paused_daemons;  // From 1 s before the cut.
  bool has_leader_change = false;
  bool includes_monitors = false;  // Both lists are zones, and the monitors in those are cut apart too.
};

class CutRun {
 public:
  CutRun(std::uint64_t seed, const Topology& topology, Cut cut)
      : topology_(topology), cut_(std::move(cut)), world_(seed, topology) {}

  // Returns the first violation.
  std::optional<std::string> run_cut() {
    environment_.write_trace("zones of {} hosts, {} in a rack, with {} daemons, {}% peers, {}% traffic",
                             topology_.zone_host_counts, topology_.hosts_per_rack, topology_.daemons_per_host,
                             topology_.peer_percent, topology_.traffic_percent);
    world_.start_all_daemons();
    world_.require_convergence();
    world_.run_for(map::kWitnessHoldTime);
    for (const std::size_t index : cut_.paused_daemons) world_.pause_daemon(index, kPauseDuration);
    world_.run_for(1s);
    environment_.write_trace("hosts {} are cut from {}, and daemons {} paused", cut_.faulty_hosts,
                             cut_.other_hosts, cut_.paused_daemons);
    world_.cut_host_groups_apart(cut_.faulty_hosts, cut_.other_hosts, kFaultDuration);
    if (cut_.includes_monitors) {
      world_.cut_zone_monitors_apart(topology_.find_zone(cut_.faulty_hosts.front()).value(),
                                     topology_.find_zone(cut_.other_hosts.front()).value(), kFaultDuration);
    }
    start_time_ = environment_.get_time();
    if (cut_.has_leader_change) {
      world_.schedule_action(environment_.draw_duration(12s, kFaultDuration - 5s), [this] {
        world_.restart_monitor(world_.get_monitors().get_leader().value(), 1s);
      });
    }
    std::size_t checked_count = world_.get_monitors().get_history().size();
    world_.run_until(
        [&] {
          if (cut_.includes_monitors) record_hidden_daemons();
          const auto& history = world_.get_monitors().get_history();
          for (; checked_count < history.size(); ++checked_count)
            check_epoch(history[checked_count - 1], history[checked_count]);
          return false;
        },
        kFaultDuration - kStep);
    for (const auto& [name, entry] : world_.get_map().get_entries()) {
      if (entry.state != DaemonState::up) down_daemons_.insert(parse_name_index(name));
    }
    for (const std::size_t index : hidden_flags_) {
      environment_.require_invariant(
          has_lost_many_hosts(index) || has_lost_zone_link(topology_.find_zone(get_host(index)).value()),
          "healthy daemon.{} stays flagged", index);
    }
    world_.require_convergence();
    return environment_.get_violation();
  }

  // At the end of the cut.
  [[nodiscard]] const std::set<std::size_t>& get_down_daemons() const { return down_daemons_; }

 private:
  [[nodiscard]] std::size_t get_host(std::size_t index) const { return index / topology_.daemons_per_host; }

  bool is_cut(std::size_t first, std::size_t second) {
    return !environment_.can_send(world_.get_slot(first).machine, world_.get_slot(second).machine);
  }

  bool has_lost_many_hosts(std::size_t index) {
    std::set<std::size_t> hosts;
    std::set<std::size_t> lost_hosts;
    for (const std::size_t peer : world_.get_slot(index).peer_indexes) {
      if (get_host(peer) != get_host(index)) hosts.insert(get_host(peer));
      if (is_cut(index, peer)) lost_hosts.insert(get_host(peer));
    }
    return !lost_hosts.empty() && 4 * lost_hosts.size() >= hosts.size();
  }

  bool has_lost_zone_link(std::size_t zone) {
    std::map<std::size_t, bool> has_working_path;
    for (const std::size_t index : make_indexes(world_.get_daemon_count())) {
      if (topology_.find_zone(get_host(index)) != zone) continue;
      for (const std::size_t peer : world_.get_slot(index).peer_indexes)
        has_working_path[topology_.find_zone(get_host(peer)).value()] |= !is_cut(index, peer);
    }
    return std::ranges::any_of(has_working_path,
                               [&](const auto& link) { return link.first != zone && !link.second; });
  }

  bool has_route_to_leader(std::size_t index) {
    const std::optional<Machine> leader = world_.get_monitors().get_leader();
    return leader && std::ranges::any_of(world_.get_process(index).list_monitors(), [&](Machine monitor) {
             return environment_.can_connect(world_.get_slot(index).machine, monitor) &&
                    environment_.can_connect(monitor, *leader);
           });
  }

  void record_hidden_daemons() {
    std::vector<std::size_t> routed_daemons;
    std::vector<std::size_t> other_daemons;
    for (const std::size_t index : make_indexes(world_.get_daemon_count()))
      (has_route_to_leader(index) ? routed_daemons : other_daemons).push_back(index);
    for (const std::size_t index : other_daemons) {
      if (std::ranges::all_of(routed_daemons, [&](std::size_t other) {
            return is_cut(index, other) || get_host(other) == get_host(index);
          }))
        hidden_times_[index] = environment_.get_time();
    }
  }

  void check_epoch(const map::DaemonMap& previous, const map::DaemonMap& current) {
    const Duration age = environment_.get_time() - start_time_;
    std::size_t unavailable_count = 0;
    std::size_t hidden_count = 0;
    for (const auto& [name, entry] : current.get_entries()) {
      const std::size_t index = parse_name_index(name);
      const map::MapEntry& before = *previous.find_entry(name);
      environment_.require_invariant(before.state == DaemonState::up || entry.state != DaemonState::up,
                                     "{} was marked up during the cut", name);
      if (entry.is_stalled && !before.is_stalled)
        environment_.require_invariant(++stall_counts_[index] <= 2, "{} became stalled again", name);
      const bool has_flag_of_pause = entry.state == DaemonState::up &&
                                     std::ranges::count(cut_.paused_daemons, index) > 0 &&
                                     age < kPauseDuration + 2 * map::kMaxReconnectTime;
      if (is_available(before) && !is_available(entry) &&
          environment_.get_time() - hidden_times_[index] <= kFlagDelay)
        hidden_flags_.insert(index);
      if (entry.state != DaemonState::up) hidden_flags_.erase(index);
      const bool has_hidden_flag = hidden_flags_.contains(index);
      if (is_available(entry)) hidden_flags_.erase(index);
      environment_.require_invariant(
          is_available(before) || !is_available(entry) || has_flag_of_pause || has_hidden_flag,
          "the flag of {} ended during the cut", name);
      hidden_count += hidden_flags_.count(index);
      if (is_available(entry) || has_flag_of_pause || has_hidden_flag) continue;
      ++unavailable_count;
      environment_.require_invariant(!is_available(before) || has_lost_many_hosts(index) ||
                                         has_lost_zone_link(topology_.find_zone(get_host(index)).value()),
                                     "healthy {} is {}", name,
                                     entry.state == DaemonState::up ? "flagged" : "down");
    }
    const std::size_t limit =
        std::min(cut_.faulty_hosts.size() * topology_.daemons_per_host, world_.get_daemon_count() / 2);
    environment_.require_invariant(unavailable_count <= limit, "{} of {} daemons are unavailable, over {}",
                                   unavailable_count, world_.get_daemon_count(), limit);
    environment_.require_invariant(2 * (unavailable_count + hidden_count) <= world_.get_daemon_count(),
                                   "a majority is unavailable with the {} hidden daemons", hidden_count);
  }

  const Topology topology_;
  const Cut cut_;
  World world_;
  Environment& environment_ = world_.get_environment();
  TimePoint start_time_;
  std::set<std::size_t> down_daemons_;
  std::map<std::size_t, int> stall_counts_;
  std::map<std::size_t, TimePoint> hidden_times_;  // The latest of each daemon.
  std::set<std::size_t> hidden_flags_;             // The daemons that were flagged while they were hidden.
};

Hosts list_zone_hosts(const Topology& topology, std::size_t zone) {
  Hosts hosts = make_indexes(topology.host_count);
  std::erase_if(hosts, [&](std::size_t host) { return topology.find_zone(host) != zone; });
  return hosts;
}

Hosts list_other_hosts(const Topology& topology, const Hosts& excluded_hosts) {
  Hosts hosts = make_indexes(topology.host_count);
  std::erase_if(hosts, [&](std::size_t host) { return std::ranges::count(excluded_hosts, host) > 0; });
  return hosts;
}

Topology draw_topology(Environment& random, std::size_t max_host_count) {
  // The time of a run grows with the square of its size, so most clusters are small.
  const std::size_t limit =
      random.draw_index(32) == 0 ? max_host_count : std::min<std::size_t>(max_host_count, 20);
  Topology topology{.monitor_count = 3, .host_count = 2 + random.draw_index(limit - 1)};
  topology.daemons_per_host =
      1 + random.draw_index(std::min<std::size_t>(3, kMaxDaemonCount / topology.host_count));
  const std::size_t other_count = topology.host_count * topology.daemons_per_host - 1;
  if (random.draw_boolean())
    topology.peer_percent = (100 * (1 + random.draw_index(other_count)) + other_count - 1) / other_count;
  topology.traffic_percent = std::array<std::size_t, 4>{0, 30, 100, 100}.at(random.draw_index(4));
  topology.hosts_per_rack = random.draw_index(4);
  topology.zone_host_counts.assign(1 + random.draw_index(std::min<std::size_t>(6, topology.host_count)), 1);
  const std::size_t zone_count = topology.zone_host_counts.size();
  for (std::size_t count = zone_count; count < topology.host_count; ++count)
    ++topology.zone_host_counts[std::min(random.draw_index(zone_count), random.draw_index(zone_count))];
  if (random.draw_boolean()) std::ranges::reverse(topology.zone_host_counts);
  return topology;
}

// A zone link, one host's paths to some others, or the uplink of adjacent hosts.
Cut draw_cut(Environment& random, const Topology& topology) {
  Cut cut{.has_leader_change = random.draw_index(4) == 0};
  const std::size_t zone_count = topology.zone_host_counts.size();
  const std::size_t kind = random.draw_index(3);
  if (kind == 0 && zone_count > 1) {
    const std::size_t zone = random.draw_index(zone_count);
    cut.faulty_hosts = list_zone_hosts(topology, zone);
    cut.other_hosts = list_zone_hosts(topology, (zone + 1 + random.draw_index(zone_count - 1)) % zone_count);
    if (cut.faulty_hosts.size() > cut.other_hosts.size()) std::swap(cut.faulty_hosts, cut.other_hosts);
    const std::size_t paused_count =
        random.draw_boolean() ? 0 : random.draw_index(cut.other_hosts.size() / 2 + 1);
    for (const std::size_t offset : make_indexes(paused_count * topology.daemons_per_host))
      cut.paused_daemons.push_back(cut.other_hosts.front() * topology.daemons_per_host + offset);
    return cut;
  }
  const std::size_t host_count = kind == 1 ? 1 : 1 + random.draw_index(topology.host_count / 2);
  const std::size_t first_host = random.draw_index(topology.host_count - host_count + 1);
  for (const std::size_t offset : make_indexes(host_count)) cut.faulty_hosts.push_back(first_host + offset);
  cut.other_hosts = list_other_hosts(topology, cut.faulty_hosts);
  const std::size_t lost_percent = kind == 1 ? 5 + random.draw_index(60) : 100;
  std::erase_if(cut.other_hosts, [&](std::size_t) { return random.draw_index(100) >= lost_percent; });
  return cut;
}

// Monitor n is in zone n, also if that has no daemon. So the third monitor reaches every machine.
Cut draw_cut_with_monitors(Environment& random, Topology& topology) {
  if (topology.zone_host_counts.size() == 1) {
    const std::size_t host_count = 1 + random.draw_index(topology.host_count - 1);
    topology.zone_host_counts = {host_count, topology.host_count - host_count};
  }
  const std::size_t zone_count = topology.zone_host_counts.size();
  const std::size_t zone = random.draw_index(std::min(zone_count, topology.monitor_count));
  Cut cut{
      .faulty_hosts = list_zone_hosts(topology, zone),
      .other_hosts = list_zone_hosts(topology, (zone + 1 + random.draw_index(zone_count - 1)) % zone_count),
      .includes_monitors = true};
  if (cut.faulty_hosts.size() > cut.other_hosts.size()) std::swap(cut.faulty_hosts, cut.other_hosts);
  return cut;
}

using CutGenerator = std::function<Cut(Environment&, Topology&)>;

void run_sweep(std::uint64_t shard_index, const CutGenerator& generate_cut) {
  const std::uint64_t first_seed = read_setting("SEQLINK_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_setting("SEQLINK_SEED_COUNT", kDefaultSeedCount);
  const std::uint64_t max_host_count = read_setting("SEQLINK_MAX_HOST_COUNT", kDefaultMaxHostCount);
  std::size_t down_count = 0;
  for (std::uint64_t seed = first_seed + shard_index; seed < first_seed + seed_count; seed += kShardCount) {
    Environment random(~seed);
    Topology topology = draw_topology(random, max_host_count);
    const Cut cut = generate_cut(random, topology);
    CutRun run(seed, topology, cut);
    if (const auto violation = run.run_cut()) {
      ADD_FAILURE() << "seed " << seed << " " << *violation
                    << "\nreplay: SEQLINK_LOG=info SEQLINK_SEED_COUNT=1 SEQLINK_FIRST_SEED=" << seed
                    << " SEQLINK_MAX_HOST_COUNT=" << max_host_count << " cluster_simulation_test";
    }
    down_count += run.get_down_daemons().size();
  }
  EXPECT_TRUE(down_count > 0 || seed_count < kDefaultSeedCount) << "no run reached a mark-down";
}

class TopologySweepTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(TopologySweepTest, VerdictsAboutAConstantCutAreMinimalAndStable) { run_sweep(GetParam(), draw_cut); }

TEST_P(TopologySweepTest, ZoneCutThatIncludesMonitorsHasMinimalAndStableVerdicts) {
  run_sweep(GetParam(), draw_cut_with_monitors);
}

INSTANTIATE_TEST_SUITE_P(Shards, TopologySweepTest, testing::Range<std::uint64_t>(0, kShardCount));

std::optional<std::string> replay_seed(std::uint64_t seed, std::size_t max_host_count = 100,
                                       const CutGenerator& generate_cut = draw_cut) {
  Environment random(~seed);
  Topology topology = draw_topology(random, max_host_count);
  const Cut cut = generate_cut(random, topology);
  return CutRun(seed, topology, cut).run_cut();
}

// A daemon whose bad paths its stalled peers explain loses its monitor.
TEST(ConstantCutTest, ChangeOfTheLeaderFlagsNoDaemonForItsOldBadPaths) {
  for (const std::uint64_t seed : {20857, 21438, 22442}) EXPECT_EQ(replay_seed(seed), std::nullopt) << seed;
}

// Each mark-down in the kept zone removes bad paths from the evidence for the flags.
TEST(ConstantCutTest, FlagsOfAZoneOutlastAMarkDownInTheOtherZone) {
  for (const std::uint64_t seed : {21974, 31754}) EXPECT_EQ(replay_seed(seed), std::nullopt) << seed;
}

// Half of that zone is down, so its remaining bad paths prove no cut to the new leader.
TEST(ConstantCutTest, FlagsOfAZoneOutlastAChangeOfTheLeader) { EXPECT_EQ(replay_seed(108798), std::nullopt); }

// The flags give a second link of that zone the lower threshold.
TEST(ConstantCutTest, FlagsOfAZoneOutlastTheSuspicionOfAnotherLink) {
  for (const std::uint64_t seed : {200224, 200680}) EXPECT_EQ(replay_seed(seed), std::nullopt) << seed;
}

// The daemons that are still up on the smaller side each have bad paths to only one host.
TEST(ConstantCutTest, RestOfACutOffGroupIsNoWitness) { EXPECT_EQ(replay_seed(410595), std::nullopt); }

TEST(ConstantCutTest, MarkDownsOutlastTheZoneCutsThatTheyReveal) {
  EXPECT_EQ(replay_seed(603331, 24), std::nullopt);
}

// The first report to the new leader is of a flagged daemon that has no session across the cut.
TEST(ConstantCutTest, NewLeaderCollectsReportsBeforeItEndsTheFlagsOfAZone) {
  EXPECT_EQ(replay_seed(600478, 24), std::nullopt);
}

TEST(ConstantCutTest, FlagOfAZonesLastDaemonOutlastsTheMarkDownOfTheOthers) {
  EXPECT_EQ(replay_seed(701564), std::nullopt);
}

// The isolated zone has 27 of 57 daemons, and 14 of them are down. The small zone has 6.
TEST(ConstantCutTest, SmallZoneDoesNotYieldToTheRestOfAnIsolatedOne) {
  EXPECT_EQ(replay_seed(701469), std::nullopt);
}

// The cut runs through a zone. Its daemons that are already down are no witnesses against another zone.
TEST(ConstantCutTest, CutThroughAZoneMarksDownOnlyItsSmallerSide) {
  EXPECT_EQ(replay_seed(62143, 24), std::nullopt);
}

// The daemon has cut paths, and is not stalled when the leader changes.
TEST(ConstantCutTest, ChangeOfTheLeaderFlagsNoDaemonWhoseCutPathsCauseNoStall) {
  EXPECT_EQ(replay_seed(60675, 24), std::nullopt);
  for (const std::uint64_t seed : {105273, 107111, 110293})
    EXPECT_EQ(replay_seed(seed), std::nullopt) << seed;
}

// The zone's one host that is not cut off has no session with the other zone.
TEST(ConstantCutTest, CutThroughAZoneWithFewSessionsFlagsNoOtherZone) {
  for (const std::uint64_t seed : {413780, 906186}) EXPECT_EQ(replay_seed(seed), std::nullopt) << seed;
}

// The sessions are idle, so only their silence shows that the larger zone has lost its other link too.
TEST(ConstantCutTest, SmallZoneIsNotFlaggedForItsLinkToAnIsolatedIdleOne) {
  EXPECT_EQ(replay_seed(2102261, 24), std::nullopt);
}

// The isolated zone has too few sessions with the other two to show that it has lost those links too.
TEST(ConstantCutTest, ZoneDoesNotYieldToAnIsolatedOne) {
  for (const std::uint64_t seed : {3000113, 3009503}) EXPECT_EQ(replay_seed(seed), std::nullopt) << seed;
}

// Each mark-down changes the vertex cover of the remaining bad paths.
TEST(ConstantCutTest, MarkDownsOfOtherDaemonsEndNoStall) {
  EXPECT_EQ(replay_seed(807752, 24), std::nullopt);
  EXPECT_EQ(replay_seed(203842), std::nullopt);
}

// Most daemons of its zone have lost the same monitor.
TEST(ConstantCutTest, DaemonThatFewOthersWithAMonitorReachIsNotFlagged) {
  EXPECT_EQ(replay_seed(700724, 100, draw_cut_with_monitors), std::nullopt);
}

TEST(ConstantCutTest, DaemonThatHasFoundAMonitorSinceItsLatestQueryIsNotFlagged) {
  EXPECT_EQ(replay_seed(1000528, 100, draw_cut_with_monitors), std::nullopt);
}

TEST(ConstantCutTest, DaemonThatOnlyFlaggedOnesWithAMonitorReachIsNotFlagged) {
  EXPECT_EQ(replay_seed(2006675, 24, draw_cut_with_monitors), std::nullopt);
}

TEST(ConstantCutTest, DaemonThatFindsAMonitorAsTheLimitOnFlagsEndsIsNotFlagged) {
  EXPECT_EQ(replay_seed(4008109, 100, draw_cut_with_monitors), std::nullopt);
}

// See journal/bug-820-cut-daemon-without-monitor-is-flagged.md for these three.
TEST(ConstantCutKnownIssueTest, FlagDoesNotEndDuringACutWithMonitors) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(replay_seed(4021989, 100, draw_cut_with_monitors), std::nullopt),
                          "the flag of daemon.16 ended");
}

TEST(ConstantCutKnownIssueTest, DaemonWithoutAMonitorIsNotFlaggedWithTheCutOffRestOfItsRack) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(replay_seed(4009419, 100, draw_cut_with_monitors), std::nullopt),
                          "the flag of daemon.6 ended");
}

TEST(ConstantCutKnownIssueTest, IdleDaemonWithFewPeersAndWithoutAMonitorIsNotFlagged) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(replay_seed(4100761, 24, draw_cut_with_monitors), std::nullopt),
                          "healthy daemon.9 is flagged");
}

// A zone is flagged for its link to one zone, before the idle sessions show that the cut is wider.
TEST(ConstantCutTest, FlagsOnOneSideAndMarkDownsOnTheOtherAreNoMajority) {
  EXPECT_EQ(replay_seed(3248251), std::nullopt);
}

// Each host has one daemon.
void expect_down_hosts(const Topology& topology, const Cut& cut, const Hosts& expected_hosts) {
  CutRun run(1, topology, cut);
  EXPECT_EQ(run.run_cut(), std::nullopt);
  EXPECT_EQ(run.get_down_daemons(), std::set(expected_hosts.begin(), expected_hosts.end()));
}

Topology make_zones(const std::vector<std::size_t>& host_counts) {
  return {.monitor_count = 3,
          .host_count = std::reduce(host_counts.begin(), host_counts.end()),
          .daemons_per_host = 1,
          .zone_host_counts = host_counts};
}

TEST(ConstantCutTest, SmallerZoneYieldsAlthoughDaemonsOfTheLargerOneAreFlagged) {
  const Topology topology = make_zones({7, 5});
  const Hosts smaller_zone = list_zone_hosts(topology, 1);
  expect_down_hosts(topology, {smaller_zone, list_zone_hosts(topology, 0), {1, 2, 3}}, smaller_zone);
}

TEST(ConstantCutTest, LargerZoneReturnsOnceItIsTheMajorityAgain) {
  const Topology topology = make_zones({7, 5});
  World world(1, topology);
  const auto list_down_hosts = [&] {
    Hosts hosts = make_indexes(topology.host_count);
    std::erase_if(hosts, [&](std::size_t host) { return world.get_entry(host).state == DaemonState::up; });
    return hosts;
  };
  world.start_all_daemons();
  world.run_for(15s);
  for (const std::size_t index : make_indexes(3)) world.pause_daemon(index, 40s);
  world.run_for(10s);
  world.cut_host_groups_apart(list_zone_hosts(topology, 0), list_zone_hosts(topology, 1), 2min);
  world.run_for(29s);
  EXPECT_EQ(list_down_hosts(), list_zone_hosts(topology, 0));
  world.run_for(20s);
  EXPECT_EQ(list_down_hosts(), list_zone_hosts(topology, 1));
  EXPECT_EQ(world.get_environment().get_violation(), std::nullopt);
}

TEST(ConstantCutTest, LargerZoneIsFlaggedIfCrashesHaveMadeItTheMinority) {
  const Topology topology = make_zones({5, 4});
  World world(1, topology);
  const auto list_unavailable_hosts = [&] {
    Hosts hosts = make_indexes(topology.host_count);
    std::erase_if(hosts, [&](std::size_t host) { return is_available(world.get_entry(host)); });
    return hosts;
  };
  world.start_all_daemons();
  world.run_for(15s);
  for (const std::size_t index : make_indexes(2)) world.kill_daemon(index);
  world.run_for(4s);
  world.cut_host_groups_apart(list_zone_hosts(topology, 0), list_zone_hosts(topology, 1), 1min);
  world.run_for(3s);
  const Hosts larger_zone = list_zone_hosts(topology, 0);
  EXPECT_FALSE(world.run_until([&] { return list_unavailable_hosts() != larger_zone; }, 40s));
  EXPECT_EQ(world.get_environment().get_violation(), std::nullopt);
}

// Cuts the link between zones 0 and 1, of which the second is the smaller one.
void expect_prompt_flags_of_second_zone(World& world, const Topology& topology) {
  world.start_all_daemons();
  world.run_for(15s);
  const Hosts hosts = list_zone_hosts(topology, 1);
  world.cut_host_groups_apart(list_zone_hosts(topology, 0), hosts, 1min);
  const auto is_flagged = [&](std::size_t host) { return world.get_entry(host).is_unresponsive; };
  EXPECT_TRUE(world.run_until([&] { return std::ranges::all_of(hosts, is_flagged); }, 3s));
}

TEST(ConstantCutTest, ZoneIsFlaggedAlthoughOnlyItsDaemonsReportTheAnswersToTheirProbes) {
  const Topology topology = make_zones({5, 4, 4});
  World world(1, topology);
  for (const std::size_t host : list_other_hosts(topology, list_zone_hosts(topology, 1)))
    world.get_slot(host).omits_probe_answers = true;
  expect_prompt_flags_of_second_zone(world, topology);
}

TEST(ConstantCutTest, ZoneIsFlaggedAlthoughTheSmallProbesOfADaemonWithoutSessionsPassItsLink) {
  const Topology topology = make_zones({6, 4});
  World world(1, topology);
  constexpr std::size_t kSpareIndex = 5;
  for (const std::size_t host : make_indexes(topology.host_count)) {
    world.get_slot(host).probes_pass_cuts = true;
    std::erase_if(world.get_slot(host).peer_indexes,
                  [&](std::size_t peer) { return std::min(host, peer) == kSpareIndex; });
  }
  expect_prompt_flags_of_second_zone(world, topology);
}

TEST(ConstantCutTest, SmallZoneDoesNotYieldToACutRackOfAnother) {
  const Topology topology = make_zones({12, 4});
  for (const Hosts& rack : {make_indexes(3), make_indexes(5)})
    expect_down_hosts(topology, {rack, list_other_hosts(topology, rack)}, rack);
}

TEST(ConstantCutTest, YieldingZoneStaysDownIfMostOfItsPeersAreInOtherZones) {
  for (const Topology& topology : {make_zones({4, 4, 4, 4, 4}), make_zones({4, 4, 12})}) {
    const Hosts later_zone = list_zone_hosts(topology, 1);
    expect_down_hosts(topology, {later_zone, list_zone_hosts(topology, 0), {}, true}, later_zone);
  }
}

TEST(ConstantCutTest, HostThatIsCutFromASixthOfManyHostsIsNotMarkedDown) {
  expect_down_hosts(make_zones({61}), {{60}, make_indexes(10)}, {});
}

}  // namespace
}  // namespace seqlink::cluster::simulation
