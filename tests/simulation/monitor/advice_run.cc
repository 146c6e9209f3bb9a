#include "simulation/monitor/advice_run.h"

#include <fmt/core.h>

#include "cli/cluster_status.h"
#include "common/assert.h"
#include "monitor/offline/archive_commands.h"
#include "simulation/monitor/damage_run.h"
#include "simulation/monitor/disk_damage.h"

namespace seqlink::monitor_simulation {
namespace {

using namespace std::chrono_literals;

constexpr int kRoundCount = 2;
constexpr int kMaxAdviceCount = 15;

// The fields on which the advice depends.
MonitorStatus convert_status(const client::proto::MonitorStatus& status) {
  return {.name = status.name(),
          .state = status.state(),
          .wait_reason = status.wait_reason(),
          .waiting_for = {status.waiting_for().begin(), status.waiting_for().end()},
          .leader_name = status.leader_name(),
          .commit_index = status.commit_index(),
          .applied_index = status.applied_index(),
          .max_feature_version = status.max_feature_version(),
          .sync_provider = status.sync_provider(),
          .sync_total_keys = status.sync_total_keys(),
          .is_disk_initialized = status.is_disk_initialized(),
          .is_disk_abstaining = status.is_disk_abstaining(),
          .log_base_index = status.log_base_index(),
          .last_log_term = status.last_log_term(),
          .last_log_index = status.last_log_index(),
          .voter_names = {status.voter_names().begin(), status.voter_names().end()},
          .is_disk_unverified = status.is_disk_unverified(),
          .disk_damage = status.disk_damage(),
          .is_store_behind_log = status.is_store_behind_log(),
          .archive_names = {status.archive_names().begin(), status.archive_names().end()},
          .has_unreadable_record = status.has_unreadable_record(),
          .has_blocking_entry = status.has_blocking_entry()};
}

class AdviceRun {
 public:
  AdviceRun(Cluster& cluster, NodeWorkload& workload) : cluster_(cluster), workload_(workload) {}

  // Returns whether another round can follow.
  bool run_round() {
    require_progress(cluster_, workload_);
    for (MonitorId id = 0; id < cluster_.get_machine_count(); ++id)
      images_[id] = get_disk(id).get_durable_image();
    write_values(random_.draw_choice({1, 10, 30}));
    for (int count = random_.draw_choice({0, 2, 2, 4}); count > 0 && !has_violation(); --count)
      change_members();
    write_beside_lagging_monitors();
    if (has_violation()) return false;
    damage_disks();
    for (int count = random_.draw_choice({0, 2, 5}); count > 0 && !has_violation(); --count)
      advise_in_partition();
    cluster_.network.heal_partitions();
    if (!advise_until_repaired()) return false;
    require_stored_values(cluster_, workload_, list_members(), values_);
    return !has_violation();
  }

 private:
  [[nodiscard]] bool has_violation() const { return !random_.get_violation().empty(); }
  monitor::MemoryDisk& get_disk(MonitorId id) { return workload_.get_process(id).get_disk(); }
  monitor::Node& get_node(MonitorId id) { return workload_.get_process(id).get_node(); }

  [[nodiscard]] std::vector<MonitorId> list_members() const {
    std::vector<MonitorId> ids;
    for (MonitorId id = 0; id < cluster_.get_machine_count(); ++id) {
      if (members_[id]) ids.push_back(id);
    }
    return ids;
  }

  MonitorId draw_member() { return list_members().at(random_.draw_below(members_.count())); }

  void write_values(int count) {
    for (; count > 0 && !has_violation(); --count) {
      const std::string& value = values_.emplace_back(fmt::format("<value {:04}>", ++value_count_));
      workload_.submit_put(cluster_, fmt::format("unique{}", value_count_), value);
      if (!workload_.wait_for_responses(cluster_))
        random_.report_violation("no_progress: a write got no answer");
    }
  }

  // Adds or removes one monitor, and waits until every member has stored the new list as committed.
  void change_members() {
    const MonitorId id = random_.draw_below(cluster_.get_machine_count());
    if (members_ == MonitorSet().set(id)) return;
    const bool is_added = members_.flip(id)[id];
    for (const MonitorId member : list_members()) cluster_.edit_configured_list(member, members_);
    if (is_added) cluster_.restart_monitor(id, Damage::empty);
    // A log that loses its end cannot regain the history that its erased predecessor held.
    if (is_added && cluster_.checker.has_given_up_entries()) images_[id] = get_disk(id).get_durable_image();
    for (int count = 0; cluster_.checker.get_members().voters != members_ && !has_violation(); ++count) {
      if (count == 200) return random_.report_violation("no_progress: the member list does not change");
      if (const auto leader = cluster_.find_leader();
          leader && cluster_.checker.get_members().all[id] != is_added)
        cluster_.deliver_input(*leader,
                               [&] { cluster_.get_process(*leader).change_membership(id, is_added); });
      random_.run_for(200ms);
    }
    if (!is_added) cluster_.retire_machine(id);
    write_values(random_.draw_choice({1, 5}));
    require_progress(cluster_, workload_);
    random_.run_for(500ms);
  }

  // A follower that lacks only its link to the leader can still copy the store of another.
  void write_beside_lagging_monitors() {
    const std::optional<MonitorId> leader = cluster_.find_leader();
    for (std::size_t count = (members_.count() - 1) / 2; leader && count > 0; --count) {
      const MonitorId id = draw_member();
      if (id == leader) continue;
      cluster_.network.set_link(id, *leader, false);
      cluster_.network.set_link(*leader, id, false);
      if (random_.draw_chance(300)) cluster_.kill_monitor(id);
      write_values(random_.draw_choice({1, 5, 20}));
    }
    random_.run_for(300ms);
  }

  void damage_disks() {
    const int damage_rate = random_.draw_choice({400, 700, 1000});
    const int stop_rate = random_.draw_choice({0, 300, 1000});
    for (const MonitorId id : list_members()) {
      if (random_.draw_chance(stop_rate)) cluster_.kill_monitor(id);
      if (!cluster_.is_running(id) && random_.draw_chance(300)) cluster_.reboot_machine(id);
      const std::string superblock = get_disk(id).read_superblock_copy()->value();
      const DiskCondition condition =
          damage_disk(get_disk(id), random_, random_.draw_chance(damage_rate),
                      cluster_.is_running(id) ? std::nullopt : std::optional(images_[id]));
      // Without it, a disk that has also lost its log holds no member list.
      SEQLINK_ASSERT(get_disk(id).write_superblock_copy(superblock).has_value());
      may_abstain_[id] = condition.may_abstain;
    }
    erased_ = {};
    cluster_.network.drop_held_packets();
    random_.run_for(random_.draw_choice({0s, 4s}));
    const int loss_rate = random_.draw_choice({0, 0, 500});
    for (const MonitorId id : list_members()) {
      if (random_.draw_chance(loss_rate)) erase_disk(id);
    }
  }

  void erase_disk(MonitorId id) {
    erased_.set(id);
    cluster_.restart_monitor(id, Damage::empty);
  }

  void start_monitor(MonitorId id) {
    const auto metadata = monitor::Volume::open(get_disk(id), workload_.get_process(id).get_disk_owner(),
                                                monitor::OpenMode::read_write)
                              .and_then([](const auto& volume) { return volume->get_log().read_metadata(); });
    if (!metadata || metadata->is_abstaining || !metadata->is_initialized || may_abstain_[id])
      cluster_.checker.observe_abstention(id);
    cluster_.restart_monitor(id);
    if (!cluster_.is_running(id) || erased_[id] || !metadata) return;
    if (get_node(id).get_replica().get_membership().members != Cluster::make_membership(members_).members)
      random_.report_violation(
          fmt::format("reverted_list: monitor {} starts with an earlier member list", id));
  }

  // A supervisor restarts each of `ids` that stops.
  void run_monitors(MonitorSet ids, Duration duration) {
    for (const TimePoint end = random_.get_time() + duration; random_.get_time() < end && !has_violation();) {
      for (const MonitorId id : list_members()) {
        if (ids[id] && !cluster_.is_running(id)) start_monitor(id);
      }
      random_.run_for(100ms);
    }
  }

  cli::ClusterStatus collect_status(MonitorSet reachable) {
    const auto no_leader = make_error(ErrorCode::unavailable, "no monitor leads");
    cli::ClusterStatus status{.members = no_leader, .daemons = no_leader};
    for (const MonitorId id : list_members()) {
      if (!reachable[id] || !cluster_.is_running(id)) {
        status.monitors.push_back({.name = Cluster::make_member(id).name, .state = "unreachable"});
        continue;
      }
      status.monitors.push_back(convert_status(get_node(id).get_status()));
      if (get_node(id).is_leader() && !cluster_.get_status(id).is_isolated &&
          !get_node(id).get_disk_repair().is_apply_paused())
        status.members = MonitorMemberList{};
    }
    return status;
  }

  void accept_loss() {
    cluster_.checker.allow_loss();
    values_.clear();
  }

  void reinstate_monitor(MonitorId id) {
    cluster_.kill_monitor(id);
    if (members_.count() == 1) accept_loss();
    const auto state =
        monitor::reinstate_disk(get_disk(id), {cluster_.get_wall_time(), random_.draw_random()});
    if (random_.trace)
      random_.trace(fmt::format("reinstate of monitor {}: {}", id, state ? "done" : state.error().message));
    ++cluster_.checker.coverage.reinstate_count;
    if (state && state->applied == consensus::Position{})
      random_.report_violation(fmt::format("empty_prefix: the reinstate of monitor {} keeps no write", id));
    if (!state && state.error().code == ErrorCode::corrupt_data) return erase_disk(id);
    may_abstain_.set(id);
    start_monitor(id);
  }

  // Takes one of the steps that the status advises, if it has any. Returns the text of the status.
  std::string follow_advice(MonitorSet reachable) {
    const cli::ClusterStatus status = collect_status(reachable);
    const cli::Report report = cli::make_status_report(status);
    if (random_.trace) random_.trace(report.text);
    std::vector<std::function<void()>> steps;
    const auto reinstate_names = report.json.value("reinstate_names", std::set<std::string>());
    for (const MonitorStatus& monitor : status.monitors) {
      const MonitorId id = consensus::get_monitor_id(monitor.name);
      if (reinstate_names.contains(monitor.name)) steps.emplace_back([this, id] { reinstate_monitor(id); });
      if (monitor.wait_reason.find("delete the data directory") != std::string::npos ||
          report.text.find(fmt::format("stop {}, move its data directory away", monitor.name)) !=
              std::string::npos)
        steps.emplace_back([this, id] { erase_disk(id); });
    }
    if (report.json.contains("recovery_command")) {
      steps.emplace_back([this, names = cli::plan_recovery(status).value().reachable_names] {
        std::vector<MonitorId> ids;
        std::ranges::transform(names, std::back_inserter(ids), consensus::get_monitor_id);
        accept_loss();
        cluster_.force_recovery(ids);
      });
    }
    if (!steps.empty()) steps.at(random_.draw_below(steps.size()))();
    return report.text;
  }

  void advise_in_partition() {
    const MonitorSet reachable = MonitorSet(random_.draw_random()).set(draw_member());
    cluster_.network.partition_monitors(reachable);
    const MonitorSet started = reachable | MonitorSet(random_.draw_random());
    run_monitors(started, random_.draw_choice({500ms, 3000ms}));
    follow_advice(reachable);
    run_monitors(started, random_.draw_choice({100ms, 2000ms}));
  }

  bool is_repaired() {
    return std::ranges::all_of(list_members(), [this](MonitorId id) {
      return cluster_.is_running(id) && !get_node(id).is_stopped() && cluster_.get_status(id).leader &&
             get_node(id).get_disk_repair().describe_damage().empty() &&
             !get_node(id).get_disk_repair().is_unverified();
    });
  }

  bool advise_until_repaired() {
    std::string text;
    for (int count = 0; count < kMaxAdviceCount && !has_violation(); ++count) {
      run_monitors(members_, 5s);
      if (is_repaired()) return !has_violation();
      text = follow_advice(members_);
      if (count >= 2 && text.find("restore a backup") != std::string::npos) return false;
    }
    random_.report_violation("useless_advice: the outage lasts, with the status\n" + text);
    return false;
  }

  Cluster& cluster_;
  NodeWorkload& workload_;
  Scheduler& random_ = cluster_.scheduler;
  MonitorSet members_ = cluster_.checker.get_members().all;
  MonitorSet may_abstain_;
  MonitorSet erased_;                // Since the last damage.
  std::vector<std::string> values_;  // Confirmed since the operator last accepted a loss.
  std::size_t value_count_ = 0;
  std::map<MonitorId, monitor::MemoryDiskImage> images_;  // From the start of the round.
};

}  // namespace

RunResult run_advice_schedule(std::uint64_t seed, bool is_traced) {
  Scheduler settings_random(~seed);
  ClusterSettings settings = draw_damage_settings(settings_random);
  settings.monitor_count = settings_random.draw_choice<MonitorId>({1, 1, 3, 3, 5});
  settings.spare_count = settings.monitor_count == 1 ? 2 : 0;
  NodeWorkload workload;
  Cluster cluster(seed, settings, workload);
  if (is_traced) enable_trace(cluster.scheduler);
  for (MonitorId id = settings.monitor_count; id < cluster.get_machine_count(); ++id)
    cluster.retire_machine(id);
  AdviceRun run(cluster, workload);
  for (int round = 0; round < kRoundCount && run.run_round();) ++round;
  return {cluster.scheduler.get_violation(), cluster.checker.coverage, cluster.network.get_fingerprint()};
}

}  // namespace seqlink::monitor_simulation
