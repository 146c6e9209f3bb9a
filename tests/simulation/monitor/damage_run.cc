#include "simulation/monitor/damage_run.h"

#include <fmt/core.h>

#include <numeric>

#include "simulation/monitor/disk_damage.h"
#include "simulation/monitor/node_workload.h"

namespace seqlink::monitor_simulation {
namespace {

using namespace std::chrono_literals;
using consensus::LogIndex;

constexpr int kRoundCount = 3;
constexpr std::size_t kWholeLogBytes = std::size_t{1} << 30;

class DamageRun {
 public:
  DamageRun(Cluster& cluster, NodeWorkload& workload) : cluster_(cluster), workload_(workload) {
    std::iota(ids_.begin(), ids_.end(), 0);
  }

  // Returns whether another round can follow.
  bool run_round() {
    require_progress(cluster_, workload_);
    write_beside_lagging_monitors();
    if (has_violation()) return false;
    damage_disks();
    const std::vector<std::string> readable_values =
        list_readable_values(Databases::all, /*omits_doubtful=*/true);
    const std::vector<std::string> stored_values =
        list_readable_values(Databases::stores, /*omits_doubtful=*/true);
    const bool is_repair_expected = can_repair_itself();
    restart_with_crashes();
    const bool is_repaired = wait_for_repair(is_repair_expected ? 60s : 10s);
    if (is_repaired) {
      require_values(values_);
      if (!run_until([this] { return !has_archive(); }, 30s))
        random_.report_violation("unrepaired_disk: an archive remains");
    } else if (is_repair_expected) {
      random_.report_violation("unrepaired_disk: the intact parts of the disks hold every write");
    } else {
      give_up_lost_writes(stored_values);
    }
    const std::vector<std::string> kept_values =
        list_readable_values(Databases::all, /*omits_doubtful=*/false);
    for (const std::string& value : readable_values) {
      if (!std::ranges::binary_search(kept_values, value))
        random_.report_violation(
            fmt::format("last_copy: no disk holds {}, which survived the damage", value));
    }
    return is_repaired && !has_violation();
  }

 private:
  [[nodiscard]] bool has_violation() const { return !random_.get_violation().empty(); }
  monitor::MemoryDisk& get_disk(MonitorId id) { return workload_.get_process(id).get_disk(); }
  monitor::Node& get_node(MonitorId id) { return workload_.get_process(id).get_node(); }

  bool has_discarded_entry(MonitorId id, monitor::DatabaseId log_id) {
    const monitor::MemoryDiskImage image = get_disk(id).get_durable_image();
    if (!image.databases.contains(log_id)) return false;
    return std::ranges::any_of(
        list_log_positions(image.databases.at(log_id)),
        [this](consensus::Position position) { return !cluster_.checker.is_committed(position); });
  }

  bool has_archive() {
    return std::ranges::any_of(ids_, [this](MonitorId id) {
      if (archive_keepers_[id]) return false;
      const auto superblock = monitor::Volume::read_owned_superblock(get_disk(id), std::nullopt);
      if (!superblock) return true;
      std::size_t expected_count = ids_.size() == 1 && superblock->has_checkpoint() ? 3 : 2;
      // A monitor cannot tell an entry that a leader has discarded from one that a rollback has lost.
      for (const monitor::proto::Archive& archive : superblock->archives()) {
        if (has_discarded_entry(id, {archive.log_database()}))
          expected_count += 1 + static_cast<std::size_t>(archive.store_databases_size());
      }
      return get_disk(id).list_databases()->size() > expected_count;
    });
  }

  void write_values(int count) {
    for (; count > 0; --count) {
      const std::string& value = values_.emplace_back(fmt::format("<value {:04}>", values_.size()));
      workload_.submit_put(cluster_, fmt::format("unique{}", values_.size()), value);
      if (random_.draw_chance(200)) workload_.submit_boot(cluster_);
      if (!workload_.wait_for_responses(cluster_))
        return random_.report_violation("no_progress: a write got no answer");
    }
  }

  void write_beside_lagging_monitors() {
    write_values(random_.draw_choice({1, 10, 30}));
    images_.clear();
    for (const MonitorId id : ids_) images_.push_back(get_disk(id).get_durable_image());
    MonitorSet lagging;
    for (std::size_t count = (ids_.size() - 1) / 2; count > 0 && random_.draw_chance(800); --count) {
      const MonitorId id = random_.draw_below(ids_.size());
      cluster_.network.partition_monitors(lagging.set(id));
      if (random_.draw_chance(500)) cluster_.kill_monitor(id);
      write_values(random_.draw_choice({1, 5, 20}));
    }
    write_values(random_.draw_choice({0, 3}));
    random_.run_for(random_.draw_choice({0ms, 300ms, 300ms}));
  }

  void damage_disks() {
    conditions_.clear();
    const int damage_rate = random_.draw_choice({400, 700, 1000});
    const int stop_rate = random_.draw_choice({300, 1000});
    for (const MonitorId id : ids_) {
      if (random_.draw_chance(stop_rate)) cluster_.kill_monitor(id);
      if (!cluster_.is_running(id) && random_.draw_chance(300)) cluster_.reboot_machine(id);
      const DiskCondition& condition = conditions_.emplace_back(
          damage_disk(get_disk(id), random_, random_.draw_chance(damage_rate),
                      cluster_.is_running(id) ? std::nullopt : std::optional(images_[id])));
      if (condition.may_keep_archive) archive_keepers_.set(id);
      if (!random_.trace) continue;
      random_.trace(
          fmt::format("disk {}: may_abstain {}, store_index {}, log_start_index {}, settled_index {}", id,
                      condition.may_abstain, format_index(condition.store_index),
                      format_index(condition.log_start_index), condition.settled_index.value));
    }
    cluster_.network.drop_held_packets();
    cluster_.network.heal_partitions();
  }

  static std::string format_index(std::optional<LogIndex> index) {
    return index ? std::to_string(index->value) : "none";
  }

  // With `omits_doubtful`, a store with any damage does not count, nor the log's copy of its damaged record,
  // nor an attempt that never committed, which a monitor cannot know to be a copy of a later one.
  std::vector<std::string> list_readable_values(Databases databases, bool omits_doubtful) {
    const auto is_entry_counted = [&](consensus::Position position) {
      return !omits_doubtful || cluster_.checker.is_committed(position);
    };
    std::set<std::string> readable;
    for (const MonitorId id : ids_) {
      if (omits_doubtful && databases == Databases::stores && !conditions_[id].store_index) continue;
      const monitor::MemoryDiskImage image = get_disk(id).get_durable_image();
      for (const std::string& value : values_) {
        if (omits_doubtful && conditions_[id].damaged_value.value_or("").ends_with(value)) continue;
        if (has_readable_copy(image, value, databases, is_entry_counted)) readable.insert(value);
      }
    }
    return {readable.begin(), readable.end()};
  }

  [[nodiscard]] bool can_repair_itself() const {
    if (2 * std::ranges::count(conditions_, true, &DiskCondition::may_abstain) >= std::ssize(ids_))
      return false;
    // The only member has a second copy of each record, in its log or its checkpoint.
    if (ids_.size() == 1 && !conditions_[0].has_log_damage && !conditions_[0].has_checkpoint_damage)
      return true;
    const LogIndex commit_index = cluster_.checker.get_commit_index();
    return std::ranges::any_of(conditions_, [&](const DiskCondition& condition) {
      const bool has_latent_damage = condition.damaged_value.has_value();
      LogIndex store_index;
      for (const DiskCondition& other : conditions_) {
        store_index = std::max(store_index, other.store_index.value_or(LogIndex{}));
      }
      return condition.log_start_index && *condition.log_start_index <= store_index &&
             condition.settled_index == commit_index &&
             (!has_latent_damage || cluster_.settings.consensus.retained_log_bytes == kWholeLogBytes);
    });
  }

  // A start can end at any of its writes.
  void start_monitor(MonitorId id, const monitor::RepairOptions& options = {}) {
    cluster_.kill_monitor(id);
    monitor::MemoryDisk& disk = get_disk(id);
    while (true) {
      if (random_.draw_chance(600)) disk.limit_write_count(random_.draw_below(8));
      const auto metadata =
          monitor::Volume::open(disk, workload_.get_process(id).get_disk_owner(),
                                monitor::OpenMode::read_write, options)
              .and_then([](const auto& volume) { return volume->get_log().read_metadata(); });
      disk.crash();
      if (!metadata && metadata.error().code == ErrorCode::io_error) continue;
      if (!metadata || metadata->is_abstaining || !metadata->is_initialized || conditions_[id].may_abstain)
        cluster_.checker.observe_start(id, Damage::empty);
      return cluster_.restart_monitor(id);
    }
  }

  // A supervisor starts each monitor that has stopped. `condition` runs while all of them run.
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    for (const TimePoint deadline = random_.get_time() + timeout; !has_violation(); random_.run_for(50ms)) {
      for (const MonitorId id : ids_) {
        while (!cluster_.is_running(id) && !has_violation()) start_monitor(id);
      }
      if (has_violation()) break;
      if (condition()) return true;
      if (random_.get_time() >= deadline) break;
    }
    return false;
  }

  void restart_with_crashes() {
    for (int count = random_.draw_choice({0, 3, 10}); count > 0 && run_until([] { return true; }, 0s);
         --count) {
      workload_.submit_boot(cluster_);
      random_.run_until([step_count = random_.draw_below(600)]() mutable { return step_count-- == 0; }, 3s);
      cluster_.kill_monitor(random_.draw_below(ids_.size()));
    }
  }

  bool wait_for_repair(Duration timeout) {
    const int load_rate = random_.draw_choice({0, 500});
    const TimePoint verified_time = random_.get_time() + 2 * *cluster_.settings.disk_verification_interval;
    const auto is_repaired = [this](MonitorId id) {
      const monitor::DiskRepair& repair = get_node(id).get_disk_repair();
      return repair.describe_damage().empty() && !repair.is_unverified() && cluster_.get_status(id).leader;
    };
    return run_until(
        [&] {
          if (random_.get_time() >= verified_time && std::ranges::all_of(ids_, is_repaired)) return true;
          if (random_.draw_chance(load_rate)) workload_.submit_boot(cluster_);
          return false;
        },
        timeout);
  }

  void require_values(const std::vector<std::string>& values) {
    require_stored_values(cluster_, workload_, ids_, values);
  }

  // The operator does what `seqlink status` advises.
  void give_up_lost_writes(const std::vector<std::string>& stored_values) {
    if (has_violation()) return;
    cluster_.checker.allow_loss();
    for (const MonitorId id : ids_) {
      if (cluster_.is_running(id) && get_node(id).get_disk_repair().is_store_behind_log())
        start_monitor(id, {.may_leave_store_behind = false});
    }
    run_until([] { return false; }, 3s);
    if (has_violation()) return;
    // The most recent log may belong to a store with a record that has no copy.
    const bool is_progress_expected =
        std::ranges::none_of(
            ids_, [this](MonitorId id) { return get_node(id).get_disk_repair().is_store_damaged(); }) &&
        std::ranges::any_of(
            ids_, [this](MonitorId id) { return cluster_.get_status(id).last_position.index.value > 0; });
    cluster_.force_recovery(ids_);
    if (wait_for_repair(20s)) return require_values(stored_values);
    // A disk with entries that may have been confirmed stops its monitor. Checker::check_conflict has
    // verified that.
    std::size_t wiped_count = 0;
    for (const MonitorId id : ids_) {
      if (has_violation() || !workload_.get_process(id).has_conflict()) continue;
      cluster_.restart_monitor(id, Damage::empty);
      ++wiped_count;
      if (wait_for_repair(20s)) return require_values(stored_values);
    }
    // Empty disks count toward no quorum.
    if (2 * wiped_count >= ids_.size() && !has_violation()) {
      cluster_.force_recovery(ids_);
      if (wait_for_repair(20s)) return require_values(stored_values);
    }
    if (is_progress_expected) random_.report_violation("no_progress: the forced recovery did not end");
  }

  Cluster& cluster_;
  NodeWorkload& workload_;
  Scheduler& random_ = cluster_.scheduler;
  std::vector<MonitorId> ids_ = std::vector<MonitorId>(cluster_.get_machine_count());
  std::vector<std::string> values_;               // Confirmed, each under a key of its own. Ascending.
  std::vector<monitor::MemoryDiskImage> images_;  // From before the last writes.
  std::vector<DiskCondition> conditions_;
  MonitorSet archive_keepers_;
};

}  // namespace

ClusterSettings draw_damage_settings(Scheduler& random) {
  constexpr std::size_t kEntry = consensus::kEntryOverheadBytes;
  ClusterSettings settings{.monitor_count = random.draw_choice<MonitorId>({1, 2, 3, 3, 3, 3, 5, 5}),
                           .tick_interval = 40ms,
                           .max_disk_latency = random.draw_choice({1ms, 15ms}),
                           .sync_chunk_bytes = random.draw_choice<std::size_t>({200, 4096}),
                           .extends_log_limit = true,
                           .disk_verification_interval = 2s};
  consensus::Config& config = settings.consensus;
  config.election_timeout = 300ms;
  config.copy_timeout = 600ms;
  config.max_message_bytes = random.draw_choice<std::size_t>({3, 100}) * kEntry;
  config.max_apply_bytes = random.draw_choice<std::size_t>({2, 100}) * kEntry;
  config.cache_bytes = random.draw_choice<std::size_t>({0, 100}) * kEntry;
  config.retained_log_bytes =
      random.draw_choice<std::size_t>({8 * kEntry, 60 * kEntry, 200 * kEntry, kWholeLogBytes});
  config.window_entries = random.draw_choice<std::uint64_t>({2, 16});
  return settings;
}

void require_stored_values(Cluster& cluster, NodeWorkload& workload, const std::vector<MonitorId>& ids,
                           const std::vector<std::string>& values) {
  require_progress(cluster, workload);
  for (const MonitorId id : ids) {
    if (!cluster.scheduler.get_violation().empty()) return;
    std::string contents;
    const auto add_value = [&](std::string_view, std::string_view value) {
      contents += value;
      return true;
    };
    workload.get_process(id).get_node().get_store()->create_snapshot()->scan_records("", add_value).value();
    for (const std::string& value : values) {
      if (contents.find(value) == std::string::npos)
        return cluster.scheduler.report_violation(fmt::format("lost_write: monitor {} lacks {}", id, value));
    }
  }
}

RunResult run_damage_schedule(std::uint64_t seed, bool is_traced) {
  Scheduler settings_random(~seed);
  NodeWorkload workload;
  Cluster cluster(seed, draw_damage_settings(settings_random), workload);
  if (is_traced) enable_trace(cluster.scheduler);
  DamageRun run(cluster, workload);
  for (int round = 0; round < kRoundCount && run.run_round();) ++round;
  return {cluster.scheduler.get_violation(), cluster.checker.coverage, cluster.network.get_fingerprint()};
}

}  // namespace seqlink::monitor_simulation
