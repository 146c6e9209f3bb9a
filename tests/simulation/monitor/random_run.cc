#include "simulation/monitor/random_run.h"

#include <fmt/core.h>

#include "simulation/monitor/fault_injector.h"
#include "simulation/monitor/node_workload.h"
#include "simulation/monitor/slow_disk_faults.h"

namespace seqlink::monitor_simulation {
namespace {

using namespace std::chrono_literals;

constexpr int kPhaseCount = 50;
constexpr int kSequencePerMille = 40;

// Small limits, so that a run of some hundred entries reaches backpressure, trimming and sync.
ClusterSettings draw_settings(Scheduler& random) {
  constexpr std::size_t kEntry = consensus::kEntryOverheadBytes;
  ClusterSettings settings{.tick_interval = 40ms,
                           .max_disk_latency = random.draw_choice({1ms, 3ms, 15ms}),
                           .disk_stall_per_mille = random.draw_choice({0, 0, 10, 50}),
                           .sync_chunk_bytes = random.draw_choice<std::size_t>({1, 200, 4096}),
                           .sync_window_chunks = random.draw_choice<std::uint64_t>({2, 8}),
                           .extends_log_limit = true};
  // At one byte for each disk task or half round trip, no sync could keep up with the clients' writes.
  if (settings.sync_chunk_bytes == 1) {
    settings.sync_latency_divisor = 48;
    settings.sync_window_chunks *= 48;
  }
  // Most writes are then staged, or all.
  if (settings.sync_chunk_bytes == 200)
    settings.max_inline_entry_bytes = settings.sync_window_chunks == 2 ? 0 : 64;
  consensus::Config& config = settings.consensus;
  settings.monitor_count =
      random.draw_chance(10) ? 1 : random.draw_choice<MonitorId>({3, 3, 4, 5, 5, 5, 5, 5});
  config.max_stale_disks = random.draw_choice<std::uint32_t>({0, 1, 4, 4, 4});
  if (random.draw_chance(400)) {
    settings.spare_count = random.draw_choice<MonitorId>({1, 2});
    settings.min_voter_count =
        std::min(settings.monitor_count, random.draw_choice<MonitorId>({1, 3, 3, 3, 3, 5, 5}));
  } else {
    settings.is_list_initialized = random.draw_chance(700);
  }
  settings.second_machine_count =
      std::min(settings.monitor_count, random.draw_choice<MonitorId>({0, 0, 0, 1, 2}));
  if (random.draw_chance(300)) settings.wall_start_time = {};
  config.election_timeout = 300ms;
  config.copy_timeout = 600ms;
  config.max_message_bytes = random.draw_choice<std::size_t>({1, 3, 100}) * kEntry;
  config.max_inflight_bytes = random.draw_choice<std::size_t>({2, 8, 100}) * kEntry;
  config.max_pending_bytes = random.draw_choice<std::size_t>({6, 100}) * kEntry;
  config.max_apply_bytes = random.draw_choice<std::size_t>({2, 100}) * kEntry;
  config.cache_bytes = random.draw_choice<std::size_t>({0, 4, 100}) * kEntry;
  config.retained_log_bytes = random.draw_choice<std::size_t>({0, 4, 16, 1000}) * kEntry;
  config.max_retained_log_bytes =
      config.retained_log_bytes + random.draw_choice<std::size_t>({0, 8, 1000}) * kEntry;
  config.window_entries = random.draw_choice<std::uint64_t>({1, 2, 4, 4, 16});
  settings.is_earlier_release = random.draw_chance(250);
  settings.has_log_id = !settings.is_list_initialized || !random.draw_chance(250);
  settings.has_one_source = settings.has_log_id && random.draw_chance(750);
  return settings;
}

// The leader can still send, but receives nothing.
void require_failover_after_one_way_cut(Cluster& cluster) {
  const std::optional<MonitorId> leader = cluster.find_leader();
  if (!leader || cluster.checker.get_members().voters.count() < 2) return;
  const consensus::Term term = cluster.get_status(*leader).term;
  for (MonitorId id = 0; id < cluster.get_machine_count(); ++id) cluster.network.set_link(id, *leader, false);
  cluster.scheduler.run_for(3 * cluster.settings.consensus.election_timeout);
  for (MonitorId id = 0; id < cluster.get_machine_count(); ++id) {
    if (!cluster.is_running(id) || cluster.get_monitor_id(id) == cluster.get_monitor_id(*leader)) continue;
    if (cluster.get_status(id).term == term &&
        cluster.get_status(id).leader == cluster.get_monitor_id(*leader))
      cluster.scheduler.report_violation(
          fmt::format("slow_failover: monitor {} still follows an isolated leader", id));
  }
}

void inject_disk_delays(Cluster& cluster, Workload& workload) {
  Scheduler& scheduler = cluster.scheduler;
  if (scheduler.draw_chance(300))
    return require_commit_after_disk_stall(cluster, workload, scheduler.draw_choice({3s, 12s}));
  require_election_on_slow_disks(cluster, workload, scheduler.draw_choice({1s, 4s}), consensus::kMaxMonitors);
}

}  // namespace

std::unique_ptr<Workload> create_workload(std::string_view subject) {
  if (subject == "core") return create_core_workload();
  auto workload = std::make_unique<NodeWorkload>();
  workload->rolling_upgrade.is_random = true;
  if (subject == "fence") workload->fences.emplace();
  return workload;
}

void require_progress(Cluster& cluster, Workload& workload, Duration timeout) {
  Scheduler& scheduler = cluster.scheduler;
  const TimePoint deadline = scheduler.get_time() + timeout;
  const consensus::LogIndex index = cluster.checker.get_commit_index().get_next();
  while (scheduler.get_violation().empty() && !cluster.has_converged(index)) {
    if (scheduler.get_time() >= deadline) {
      return scheduler.report_violation(
          fmt::format("no_progress: not every monitor applied index {}", index.value));
    }
    workload.submit_operation(cluster);
    scheduler.run_for(100ms);
  }
  if (scheduler.get_violation().empty()) workload.verify_history(cluster);
}

void enable_trace(Scheduler& scheduler) {
  scheduler.trace = [&scheduler, start_time = scheduler.get_time()](const std::string& text) {
    fmt::print("{:9.4f} {}\n", std::chrono::duration<double>(scheduler.get_time() - start_time).count(),
               text);
  };
}

RunResult run_random_schedule(std::uint64_t seed, Workload& workload, bool is_traced) {
  Scheduler settings_random(~seed);
  Cluster cluster(seed, draw_settings(settings_random), workload);
  Scheduler& scheduler = cluster.scheduler;
  if (is_traced) enable_trace(scheduler);
  FaultInjector injector(cluster, workload);
  if (scheduler.draw_chance(900)) scheduler.run_for(cluster.settings.has_one_source ? 700ms : 400ms);
  for (int phase = 0; phase < kPhaseCount && scheduler.get_violation().empty(); ++phase) {
    if (scheduler.draw_chance(kSequencePerMille)) injector.run_lost_reply_sequence();
    injector.run_phase();
  }
  if (scheduler.trace) scheduler.trace("faults end");
  if (scheduler.get_violation().empty() && injector.end_faults()) {
    require_progress(cluster, workload);
    if (scheduler.get_violation().empty() && scheduler.draw_chance(200)) {
      require_failover_after_one_way_cut(cluster);
    } else if (scheduler.get_violation().empty() && scheduler.draw_chance(250)) {
      inject_disk_delays(cluster, workload);
    }
  }
  return {scheduler.get_violation(), cluster.checker.coverage, cluster.network.get_fingerprint()};
}

}  // namespace seqlink::monitor_simulation
