// Seeded random faults. SEQLINK_FIRST_SEED and SEQLINK_SEED_COUNT select other seeds than the default ones.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "simulation/cluster/world.h"

namespace seqlink::cluster::simulation {
namespace {

using map::proto::AdminRequest;

constexpr std::uint64_t kShardCount = 8;
constexpr std::uint64_t kDefaultSeedCount = 2000;
constexpr std::size_t kMaxFailureCount = 10;  // In one shard.

class RandomRun {
 public:
  explicit RandomRun(std::uint64_t seed) : topology_(draw_topology(seed)), world_(seed, topology_) {}

  World& run_faults() {
    environment_.write_trace("{} monitors, and {} hosts of {} daemons with {}% peers and {}% traffic",
                             topology_.monitor_count, topology_.host_count, topology_.daemons_per_host,
                             topology_.peer_percent, topology_.traffic_percent);
    if (environment_.draw_index(4) == 0) {
      // The model's confirmations are up to 2 s apart on a healthy path.
      const Duration close_timeout = environment_.draw_duration(2500ms, 9s);
      const Duration reopen_delay = environment_.draw_duration({}, 1s);
      environment_.write_trace("sessions close after {} ms, for {} ms", close_timeout / 1ms,
                               reopen_delay / 1ms);
      for (std::size_t index = 0; index < world_.get_daemon_count(); ++index) {
        world_.get_slot(index).close_timeout = close_timeout;
        world_.get_slot(index).reopen_delay = reopen_delay;
      }
    }
    for (std::size_t index = 0; index < world_.get_daemon_count(); ++index)
      world_.get_slot(index).has_port_proxy =
          (index + topology_.monitor_count + topology_.host_count) % 4 == 0;
    world_.start_all_daemons();
    if (environment_.draw_index(4) != 0) world_.require_convergence();
    // A run has only some kinds of fault, so that the stricter checks stay in force.
    const bool has_monitor_faults = environment_.draw_boolean();
    const bool has_network_faults = environment_.draw_index(4) != 0;
    for (std::size_t count = 1 + environment_.draw_index(10); count > 0; --count) {
      const std::size_t kind = environment_.draw_index(3);
      if (kind == 0 && has_monitor_faults) {
        inject_monitor_fault();
      } else if (kind == 1 && has_network_faults) {
        inject_network_fault();
      } else {
        inject_daemon_fault();
      }
      world_.run_for(environment_.draw_duration({}, environment_.draw_boolean() ? 200ms : 12s));
    }
    world_.run_for(fault_end_time_ - environment_.get_time() + kStep);
    const auto is_converged = [&] {
      boot_retired_daemons();
      return !world_.find_unconverged_daemon();
    };
    if (!world_.run_until(is_converged, kLivenessBound)) {
      environment_.require_invariant(false, "10 s after the last fault, {}",
                                     world_.find_unconverged_daemon().value_or(""));
    }
    world_.run_for(12s);
    return world_;
  }

 private:
  static Topology draw_topology(std::uint64_t seed) {
    Environment environment(~seed);
    constexpr std::array<std::size_t, 4> kMonitorCounts{1, 3, 5, 5};
    constexpr std::array<std::size_t, 4> kPeerPercents{0, 40, 100, 100};
    constexpr std::array<std::size_t, 4> kTrafficPercents{0, 30, 100, 100};
    // In a large cluster, only some peers observe a daemon closely.
    const std::size_t min_host_count = environment.draw_index(16) == 0 ? 8 : 1;
    return {.monitor_count = kMonitorCounts.at(environment.draw_index(4)),
            .host_count = min_host_count + environment.draw_index(6),
            .daemons_per_host = 1 + environment.draw_index(3),
            .peer_percent = kPeerPercents.at(environment.draw_index(4)),
            .hosts_per_rack = environment.draw_index(3),
            .traffic_percent = kTrafficPercents.at(environment.draw_index(4)),
            .has_client_network = environment.draw_boolean()};
  }

  Duration draw_fault_duration() {
    constexpr std::array<Duration, 6> kLimits{1s, 5s, 12s, 12s, 30s, 90s};
    const Duration limit = kLimits.at(environment_.draw_index(kLimits.size()));
    const Duration duration = environment_.draw_duration(limit / 3, limit);
    fault_end_time_ = std::max(fault_end_time_, environment_.get_time() + duration);
    return duration;
  }

  void write_trace(std::string_view fault, Duration duration) const {
    environment_.write_trace("{} for {} ms", fault, duration / 1ms);
  }

  Scope draw_scope() { return static_cast<Scope>(environment_.draw_index(3)); }

  void inject_daemon_fault() {
    const std::size_t index = environment_.draw_index(world_.get_daemon_count());
    const Duration duration = draw_fault_duration();
    const auto start_daemon = [this, index] {
      world_.get_slot(index).wall_clock_offset = environment_.draw_duration(-1h, 1h);
      world_.start_daemon(index, static_cast<Disk>(environment_.draw_index(3)));
    };
    DaemonProcess* process = &world_.get_process(index);
    const std::size_t kind = environment_.draw_index(11);
    write_trace(fmt::format("fault {} of daemon {}", kind, index), duration);
    switch (kind) {
      case 0:
        world_.kill_daemon(index, environment_.draw_boolean());
        world_.schedule_action(duration, start_daemon);
        break;
      case 1:
        if (duration / 1ms % 2 == 0)  // Half of the pauses leave a backlog.
          world_.get_slot(index).backlog_end_time = environment_.get_time() + duration + 3s;
        if (environment_.draw_index(4) == 0) {
          world_.starve_daemon(index, duration);
        } else {
          world_.pause_daemon(index, duration);
        }
        break;
      case 2:  // The old process stays alive.
        if (environment_.draw_boolean()) world_.pause_daemon(index, duration);
        start_daemon();
        break;
      case 3:
        world_.slow_down_daemon(index, duration);
        process->set_handler_blocked(true);
        process->set_hung(index % 2 == 0);  // A blocked handler alone must not lead to a flag.
        world_.schedule_action(duration, [process] {
          process->set_handler_blocked(false);
          process->set_hung(false);
        });
        break;
      case 4:
        process->step_clock_back(environment_.draw_duration({}, 500ms));
        break;
      case 5:
        world_.send_admin_request(AdminRequest::MARK_DOWN,
                                  {index, environment_.draw_index(world_.get_daemon_count())});
        break;
      case 6:
        if (process->is_running()) process->rebind_listener();
        break;
      case 7:
        world_.abort_connections(index);
        break;
      case 8:
        world_.kill_daemon(index);
        start_daemon();
        break;
      case 9:
        world_.fill_disk(index, duration);
        [[fallthrough]];
      default:
        world_.send_admin_request(AdminRequest::RETIRE, {index});
    }
  }

  HostFault draw_host_fault() {
    HostFault fault{.kind = static_cast<PathFault>(environment_.draw_index(kPathFaultCount)),
                    .direction = static_cast<Direction>(environment_.draw_index(3))};
    const bool is_partial = environment_.draw_index(3) == 0;
    for (std::size_t host_index = 0; is_partial && host_index < topology_.host_count; ++host_index) {
      if (environment_.draw_boolean()) fault.other_hosts.push_back(host_index);
    }
    return fault;
  }

  // Any number of hosts fail, in one way as under a faulty switch, or each in its own.
  void inject_fault_matrix() {
    const bool is_common_fault = environment_.draw_boolean();
    HostFault fault = draw_host_fault();
    Duration duration = draw_fault_duration();
    const std::size_t faulty_percent = 10 + environment_.draw_index(100);
    for (std::size_t host_index = 0; host_index < topology_.host_count; ++host_index) {
      if (environment_.draw_index(100) >= faulty_percent) continue;
      if (!is_common_fault) std::tie(fault, duration) = std::pair{draw_host_fault(), draw_fault_duration()};
      fault.host_index = host_index;
      write_trace(fmt::format("path fault {} of host {} in direction {} with hosts {{{}}}",
                              fmt::underlying(fault.kind), host_index, fmt::underlying(fault.direction),
                              fmt::join(fault.other_hosts, ", ")),
                  duration);
      world_.add_host_fault(fault, duration);
    }
  }

  void inject_network_fault() {
    const std::size_t kind = environment_.draw_index(10);
    if (kind < 4) return inject_fault_matrix();
    const std::size_t index = environment_.draw_index(world_.get_daemon_count());
    const std::size_t host_index = index / topology_.daemons_per_host;
    const Duration duration = draw_fault_duration();
    const Scope scope = draw_scope();
    write_trace(fmt::format("network fault {} of daemon {} or host {}, scope {}", kind, index, host_index,
                            fmt::underlying(scope)),
                duration);
    if (kind == 4) {
      world_.get_slot(index).is_wrong_address_in_use = environment_.draw_boolean();
      world_.make_address_wrong(index, duration);
    } else if (kind == 8) {
      for (std::size_t count = 1 + environment_.draw_index(3); count > 0; --count)
        world_.mute_listeners(environment_.draw_index(world_.get_daemon_count()), duration);
    } else if (kind == 9) {  // The fault matrix seldom has this alone, which no_progress needs.
      world_.add_host_fault({host_index, PathFault::large_packets}, duration);
    } else if (kind == 5) {
      world_.reject_host_dials(host_index, duration);
    } else {
      world_.cut_host(host_index, scope, duration, environment_.draw_boolean());
    }
  }

  void inject_monitor_fault() {
    Machine index = environment_.draw_index(topology_.monitor_count);
    if (environment_.draw_boolean()) index = world_.get_monitors().get_leader().value_or(index);
    // A request in flight makes the change of leader matter.
    if (environment_.draw_boolean()) {
      world_.send_admin_request(AdminRequest::MARK_DOWN,
                                {environment_.draw_index(world_.get_daemon_count())});
      world_.run_for(environment_.draw_duration({}, 3 * kStep));
    }
    const Duration duration = draw_fault_duration();
    const bool is_variant = environment_.draw_boolean();
    const std::size_t kind = environment_.draw_index(3);
    const Scope scope = draw_scope();
    write_trace(fmt::format("fault {} of monitor {}, variant {}, scope {}", kind, index, is_variant,
                            fmt::underlying(scope)),
                duration);
    switch (kind) {
      case 0:
        world_.restart_monitor(index, duration, is_variant);
        break;
      case 1:
        world_.pause_monitor(index, duration);
        break;
      default:
        world_.cut_monitor(index, scope, duration, is_variant);
    }
  }

  // The application's part: a retired process boots again unless another process of its name is active.
  void boot_retired_daemons() {
    for (std::size_t index = 0; index < world_.get_daemon_count(); ++index) {
      const auto is_active = [](const auto& process) {
        return process->is_alive() && process->get_state() != MemberState::retired;
      };
      const auto& processes = world_.get_slot(index).processes;
      const auto alive = std::ranges::find_if(processes, &DaemonProcess::is_alive);
      if (alive != processes.end() && std::ranges::none_of(processes, is_active)) (*alive)->boot_again();
    }
  }

  Topology topology_;
  World world_;
  Environment& environment_ = world_.get_environment();
  TimePoint fault_end_time_ = kStartTime;
};

class ClusterSimulationTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(ClusterSimulationTest, KeepsSafetyAndLivenessUnderRandomFaults) {
  const std::uint64_t first_seed = read_setting("SEQLINK_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_setting("SEQLINK_SEED_COUNT", kDefaultSeedCount);
  std::map<StateCause, std::size_t> change_counts{
      {StateCause::recovery, 0},    {StateCause::peer_reports, 0},       {StateCause::silence, 0},
      {StateCause::crash, 0},       {StateCause::administrator, 0},      {StateCause::down_timeout, 0},
      {StateCause::no_progress, 0}, {StateCause::unreachable_address, 0}};
  std::size_t failure_count = 0;
  for (std::uint64_t seed = first_seed + GetParam(); seed < first_seed + seed_count; seed += kShardCount) {
    RandomRun run(seed);
    World& world = run.run_faults();
    if (const auto& violation = world.get_environment().get_violation()) {
      ADD_FAILURE() << "seed " << seed << " " << *violation
                    << "\nreplay: SEQLINK_LOG=info SEQLINK_FIRST_SEED=" << seed
                    << " SEQLINK_SEED_COUNT=1 cluster_simulation_test";
      if (++failure_count == kMaxFailureCount) return;
    }
    for (auto& [cause, count] : change_counts) count += world.count_changes(cause);
  }
  if (seed_count < kDefaultSeedCount) return;
  for (const auto& [cause, count] : change_counts)
    EXPECT_GT(count, 0) << "no run reached " << to_string(cause);
}

INSTANTIATE_TEST_SUITE_P(Shards, ClusterSimulationTest, testing::Range<std::uint64_t>(0, kShardCount));

TEST(ClusterSimulationRegressionTest, SeedsThatFailedInRelease050Pass) {
  for (const std::uint64_t seed : {8007542, 8008354})
    EXPECT_EQ(RandomRun(seed).run_faults().get_environment().get_violation(), std::nullopt) << seed;
}

TEST(ClusterSimulationRegressionTest, ReportOfAWitnessThatPausesRightAfterItIsEvidence) {
  EXPECT_EQ(RandomRun(9305596).run_faults().get_environment().get_violation(), std::nullopt);
}

TEST(ClusterSimulationDeterminismTest, OneSeedGivesOneHistory) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    RandomRun first(seed);
    RandomRun second(seed);
    EXPECT_TRUE(std::ranges::equal(first.run_faults().get_monitors().get_history(),
                                   second.run_faults().get_monitors().get_history(), {},
                                   &map::DaemonMap::get_entries, &map::DaemonMap::get_entries))
        << "seed " << seed;
  }
}

}  // namespace
}  // namespace seqlink::cluster::simulation
