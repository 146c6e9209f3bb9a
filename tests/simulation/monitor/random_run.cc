#include "simulation/monitor/random_run.h"

#include <fmt/core.h>

namespace seqlink::monitor_simulation {
namespace {

using namespace std::chrono_literals;
using consensus::MessageType;
using consensus::Role;

constexpr int kPhaseCount = 60;

// Small limits, so that a run of some hundred entries reaches backpressure, trimming and sync.
ClusterSettings draw_settings(Scheduler& random) {
  constexpr std::size_t kEntry = consensus::kEntryOverheadBytes;
  ClusterSettings settings{.tick_interval = 40ms,
                           .max_disk_latency = random.draw_choice({1ms, 3ms, 15ms}),
                           .disk_stall_per_mille = random.draw_choice({0, 0, 10, 50}),
                           .sync_chunk_bytes = random.draw_choice<std::size_t>({1, 200, 4096}),
                           .sync_window_chunks = random.draw_choice<std::uint64_t>({2, 8})};
  consensus::Config& config = settings.consensus;
  config.monitor_count = random.draw_chance(10) ? 1 : random.draw_choice<MonitorId>({3, 3, 4, 5, 5, 5, 5, 5});
  config.max_stale_disks = random.draw_choice<std::uint32_t>({0, 1, 1, 1, 2});
  config.election_timeout = 400ms;
  config.strict_recovery_timeout = random.draw_choice({0ms, 0ms, 300ms});
  config.copy_timeout = 600ms;
  config.max_message_bytes = random.draw_choice<std::size_t>({1, 3, 100}) * kEntry;
  config.max_inflight_bytes = random.draw_choice<std::size_t>({2, 8, 100}) * kEntry;
  config.max_pending_bytes = random.draw_choice<std::size_t>({6, 100}) * kEntry;
  config.max_apply_bytes = random.draw_choice<std::size_t>({2, 100}) * kEntry;
  config.cache_bytes = random.draw_choice<std::size_t>({0, 4, 100}) * kEntry;
  config.retained_log_bytes = random.draw_choice<std::size_t>({0, 4, 16, 1000}) * kEntry;
  config.max_retained_log_bytes =
      config.retained_log_bytes + random.draw_choice<std::size_t>({0, 8, 1000}) * kEntry;
  return settings;
}

// Each phase lets one group of monitors communicate, until a timeout or until a chosen kind of message
// arrives. The next fault often hits that message's sender. This reaches sequences such as "acknowledge, lose
// the disk, recover from the others" far more often than independent faults do.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, Workload& workload)
      : cluster_(cluster), random_(cluster.scheduler), workload_(workload) {
    cluster_.network.conditions = {.max_latency = random_.draw_choice({1ms, 2ms, 10ms}),
                                   .loss_per_mille = random_.draw_choice({0, 0, 0, 20, 100}),
                                   .reorder_per_mille = random_.draw_choice({0, 0, 50}),
                                   .duplicate_per_mille = random_.draw_choice({0, 0, 30})};
    // Any number of empty disks is safe if none is stale.
    if (random_.draw_chance(30)) {
      damaged_limit_ = monitor_count_;
      stale_limit_ = 0;
    }
  }

  void run_phase() {
    const MonitorId focus = choose_focus();
    inject_fault(focus);
    const MonitorSet group = partition_around(focus);
    if (random_.draw_chance(disconnect_rate_)) report_disconnects(group);
    Network& network = cluster_.network;
    network.held_kinds.reset();
    while (random_.draw_chance(hold_rate_)) network.held_kinds.set(draw_kind());
    if (random_.draw_chance(drop_rate_)) network.drop_held_packets();
    network.release_packets(random_.draw_choice({0, 500, 1000, 1000}));
    run_until_trigger();
    const MonitorId id = random_.draw_below(monitor_count_);
    if (random_.draw_chance(400)) cluster_.save_disk_image(id);
    cluster_.resume_monitor(id);
  }

  // Returns whether the availability rule promises progress. Some monitors stay down if it allows that.
  bool end_faults() {
    cluster_.observe_delivery = nullptr;
    cluster_.settings.disk_stall_per_mille = 0;
    cluster_.network.conditions = {};
    cluster_.settings.max_disk_latency = 2ms;
    cluster_.network.held_kinds.reset();
    cluster_.network.heal_partitions();
    cluster_.network.release_packets();
    MonitorSet down;
    for (MonitorId id = 0; id < monitor_count_; ++id) {
      cluster_.resume_monitor(id);
      const bool was_disk_full = full_disks_[id];
      cluster_.set_disk_full(id, false);
      if (!cluster_.is_running(id) || was_disk_full) cluster_.restart_monitor(id);
      down[id] = random_.draw_chance(200);
    }
    if (!is_progress_expected(down)) down.reset();
    for (MonitorId id = 0; id < monitor_count_; ++id) {
      if (down[id]) cluster_.kill_monitor(id);
    }
    return is_progress_expected(down);
  }

 private:
  [[nodiscard]] bool is_progress_expected(MonitorSet down) const {
    std::size_t empty_count = 0;
    std::size_t restarted_count = 0;
    for (MonitorId id = 0; id < monitor_count_; ++id) {
      if (down[id] || cluster_.get_status(id).role != Role::recovering) continue;
      ++(cluster_.get_status(id).is_initialized ? restarted_count : empty_count);
    }
    if (down.none()) return empty_count <= tolerated_count_;
    const std::size_t stale_count =
        std::min<std::size_t>(restarted_count, cluster_.settings.consensus.max_stale_disks);
    return down.count() + empty_count + stale_count <= tolerated_count_;
  }

  PacketKind draw_kind() {
    if (random_.draw_chance(120))
      return random_.draw_choice({kSyncRequestKind, kSyncManifestKind, kSyncChunkKind});
    return get_kind(random_.draw_choice(
        {MessageType::probe_reply, MessageType::probe_reply, MessageType::copy, MessageType::copy_reply,
         MessageType::confirm, MessageType::confirm_reply, MessageType::vote, MessageType::vote_reply,
         MessageType::append, MessageType::append_reply}));
  }

  MonitorId choose_focus() {
    if (trigger_ && random_.draw_chance(800))
      return random_.draw_chance(700) ? trigger_->sender : trigger_->recipient;
    const MonitorId first = random_.draw_below(monitor_count_);
    // Serving recovering monitors first keeps the fault budget available for new damage.
    for (MonitorId offset = 0; offset < monitor_count_; ++offset) {
      const MonitorId id = (first + offset) % monitor_count_;
      const bool is_voter = cluster_.is_running(id) && cluster_.get_status(id).role != Role::recovering;
      if (!is_voter && random_.draw_chance(400)) return id;
    }
    return first;
  }

  void inject_fault(MonitorId id) {
    if (!cluster_.is_running(id)) {
      if (random_.draw_chance(800)) cluster_.set_disk_full(id, false);
      return restart_within_budget(id);
    }
    if (!random_.draw_chance(trigger_ ? 2 * fault_rate_ : fault_rate_)) return;
    const std::uint32_t choice = random_.draw_below(100);
    if (choice < 8) return cluster_.kill_monitor(id);
    if (choice < 16) return cluster_.pause_monitor(id);
    if (choice < 20) {
      full_disks_.set(id);
      return cluster_.set_disk_full(id, true);
    }
    if (choice >= 23) return restart_within_budget(id);
    for (MonitorId other = 0; other < monitor_count_; ++other) cluster_.kill_monitor(other);
    for (MonitorId offset = 0; offset < monitor_count_; ++offset)
      restart_within_budget((id + offset) % monitor_count_);
  }

  void restart_within_budget(MonitorId id) {
    Damage damage =
        random_.draw_choice({Damage::none, Damage::empty, Damage::empty, Damage::stale, Damage::stale});
    MonitorId damaged_count = 1;
    MonitorId stale_count = damage == Damage::stale ? 1 : 0;
    for (MonitorId peer = 0; peer < monitor_count_; ++peer) {
      if (peer != id && cluster_.checker.get_damage(peer) != Damage::none) ++damaged_count;
      if (peer != id && cluster_.checker.get_damage(peer) == Damage::stale) ++stale_count;
    }
    if (damaged_count > damaged_limit_ || stale_count > stale_limit_) damage = Damage::none;
    const std::size_t image_count = cluster_.get_image_count(id);
    const std::size_t age = random_.draw_below(random_.draw_chance(500) ? 1 : image_count);
    cluster_.restart_monitor(id, damage, image_count - 1 - age);
  }

  MonitorSet partition_around(MonitorId focus) {
    const bool is_recovering =
        cluster_.is_running(focus) && cluster_.get_status(focus).role == Role::recovering;
    const int offset =
        is_recovering ? random_.draw_choice({-1, 0, 1, 1, 1}) : random_.draw_choice({-1, 0, 0, 1});
    std::size_t size = static_cast<int>(monitor_count_ - tolerated_count_) + offset;
    if (size > monitor_count_ || random_.draw_chance(heal_rate_)) size = monitor_count_;
    MonitorSet group;
    group.set(focus);
    const std::optional<MonitorId> leader = cluster_.find_leader();
    if (leader && random_.draw_chance(300)) group.set(*leader);
    while (group.count() < size) group.set(random_.draw_below(monitor_count_));
    cluster_.network.partition_monitors(group);
    for (int count = random_.draw_choice({0, 0, 0, 2, 5}); count > 0; --count) {
      const MonitorId sender = random_.draw_below(monitor_count_);
      const MonitorId recipient = random_.draw_below(monitor_count_);
      cluster_.network.set_link(sender, recipient, group[sender] != group[recipient]);
    }
    if (random_.trace) random_.trace("group " + group.to_string());
    return group;
  }

  void report_disconnects(MonitorSet group) {
    for (MonitorId observer = 0; observer < monitor_count_; ++observer) {
      if (!group[observer] || !cluster_.is_running(observer)) continue;
      const std::optional<MonitorId> leader = cluster_.get_status(observer).leader;
      if (leader && (!group[*leader] || random_.draw_chance(100)))
        cluster_.report_disconnect(observer, *leader);
    }
  }

  void run_until_trigger() {
    trigger_.reset();
    const PacketKind kind = random_.draw_chance(trigger_rate_) ? draw_kind() : kOtherKind + 1;
    cluster_.observe_delivery = [this, kind,
                                 count = 1 + random_.draw_below(3)](const Packet& packet) mutable {
      if (packet.kind == kind && --count == 0) trigger_ = packet;
    };
    const Duration duration = random_.draw_choice({30ms, 120ms, 120ms, 250ms, 250ms, 700ms});
    for (int count = random_.draw_choice({0, 1, 1, 3, operation_count_}); count > 0; --count) {
      random_.schedule_after(random_.draw_duration(duration / 2),
                             [this] { workload_.submit_operation(cluster_); });
    }
    random_.run_until([this] { return trigger_.has_value(); }, duration);
  }

  Cluster& cluster_;
  Scheduler& random_;
  Workload& workload_;
  MonitorId monitor_count_ = cluster_.get_monitor_count();
  MonitorId tolerated_count_ = (monitor_count_ - 1) / 2;
  MonitorId damaged_limit_ = tolerated_count_;
  MonitorId stale_limit_ = std::min(tolerated_count_, cluster_.settings.consensus.max_stale_disks);
  // Each run draws its own rates, per mille of phases, so that seeds stress different interleavings.
  int fault_rate_ = random_.draw_choice({50, 150, 300});
  int trigger_rate_ = random_.draw_choice({200, 500, 800});
  int hold_rate_ = random_.draw_choice({0, 150, 350});
  int drop_rate_ = random_.draw_choice({30, 150, 600});
  int heal_rate_ = random_.draw_choice({30, 150, 400});
  int disconnect_rate_ = random_.draw_choice({100, 500, 900});
  int operation_count_ = random_.draw_choice({2, 6, 20});
  std::optional<Packet> trigger_;  // The packet that ended the last phase.
  MonitorSet full_disks_;
};

}  // namespace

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

RunResult run_random_schedule(std::uint64_t seed, Workload& workload, bool is_traced) {
  Scheduler settings_random(~seed);
  Cluster cluster(seed, draw_settings(settings_random), workload);
  Scheduler& scheduler = cluster.scheduler;
  if (is_traced) {
    scheduler.trace = [&scheduler, start_time = scheduler.get_time()](const std::string& text) {
      fmt::print("{:9.4f} {}\n", std::chrono::duration<double>(scheduler.get_time() - start_time).count(),
                 text);
    };
  }
  FaultInjector injector(cluster, workload);
  if (scheduler.draw_chance(900)) scheduler.run_for(400ms);
  for (int phase = 0; phase < kPhaseCount && scheduler.get_violation().empty(); ++phase) injector.run_phase();
  if (scheduler.trace) scheduler.trace("faults end");
  if (scheduler.get_violation().empty() && injector.end_faults()) require_progress(cluster, workload);
  return {scheduler.get_violation(), cluster.checker.coverage, cluster.network.get_fingerprint()};
}

}  // namespace seqlink::monitor_simulation
