// How the node follows role changes, and what it says about them in its status and its log.
#include <fmt/format.h>

#include <algorithm>

#include "monitor/node.h"
#include "seqlink/version.h"

namespace seqlink::monitor {
namespace {

using consensus::Role;

constexpr auto kWaitLogInterval = std::chrono::seconds(2);
constexpr auto kRollbackReportLifetime = std::chrono::minutes(5);
constexpr auto kRollbackStoreInterval = std::chrono::seconds(1);

std::uint64_t count_microseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::microseconds>(duration).count();
}

}  // namespace

bool Node::is_leader() const { return handled_status_.role == Role::leader && !is_stopped(); }

// Runs after every input to the replica, so that no request outlives the term in which it was accepted.
void Node::handle_role_change() {
  const consensus::ReplicaStatus status = replica_->get_status();
  const bool has_changed = status.role != handled_status_.role || status.term != handled_status_.term ||
                           status.leader != handled_status_.leader;
  if (has_changed) log_role_change(status);
  const bool was_fenced = std::exchange(handled_status_, status).is_fenced;
  if (status.is_fenced && !was_fenced) environment_.write_log(LogLevel::error, describe_wait(status));
  stop_if_given_up(status);
  if (has_changed) {
    cross_check_.discard_leader_state();
    membership_service_->fail_pending_requests();
    client_service_->fail_pending_requests();
    if (status.role == Role::leader) ++counters_.won_election_count;
  }
  // The boots of a new cluster's first daemons would have no events.
  if (status.role == Role::leader && has_current_map() && !is_enabling_events())
    map_leader_term_ = status.term;
  const bool is_serving = status.leader && (status.role != Role::leader || map_leader_term_ == status.term) &&
                          !status.is_syncing && !disk_repair_.is_apply_paused() && !is_stopped();
  map_service_.set_leader(is_serving ? std::string_view(directory_->get_name(*status.leader)) : "",
                          status.term.value, environment_.get_time());
}

void Node::log_role_change(const consensus::ReplicaStatus& status) {
  const consensus::ReplicaStatus& previous = handled_status_;
  const auto write_line = [&](const std::string& text) {
    environment_.write_log(LogLevel::info, fmt::format("term {}: {}", status.term.value, text));
  };
  if (previous.role == Role::recovering && status.role != Role::recovering) {
    write_line(fmt::format("recovery is complete at last_index {}", status.last_position.index.value));
  }
  if (previous.role == Role::leader && status.stalled_term == previous.term) {
    environment_.write_log(LogLevel::warning, "resigning: this monitor's disk does not respond");
  }
  if (previous.role == Role::leader) {
    write_line(status.term == previous.term
                   ? "stepping down, because it has resigned or no majority has answered"
                   : "stepping down, because another monitor has a later term");
  }
  if (status.role == Role::leader) {
    write_line("elected as leader");
  } else if (status.leader) {
    write_line("following " + directory_->get_name(*status.leader));
  } else if (disconnected_leader_ && status.role != previous.role && status.role != Role::follower) {
    write_line(fmt::format("election: {}, because the connection to leader {} closed", to_string(status.role),
                           directory_->get_name(*disconnected_leader_)));
  } else if (status.role != previous.role && status.role != Role::follower) {
    write_line(fmt::format("election: {}, because {}", to_string(status.role),
                           last_followed_leader_ ? "leader " + directory_->get_name(*last_followed_leader_) +
                                                       " is silent or has resigned"
                                                 : "no leader was heard within election_timeout"));
  }
  if (!status.leader) return;
  disconnected_leader_.reset();
  last_followed_leader_ = status.role == Role::leader ? std::nullopt : status.leader;
}

std::vector<std::string> Node::list_awaited_monitors(const consensus::ReplicaStatus& status) const {
  std::vector<std::string> names;
  if (is_stopped() || status.is_syncing || status.leader) return names;
  if (status.role == Role::recovering) {
    for (const consensus::MonitorId id : replica_->get_awaited_monitors(environment_.get_time())) {
      names.push_back(directory_->get_name(id));
    }
    return names;
  }
  for (const std::string& name : replica_->get_membership().list_names()) {
    if (name == config_.name) continue;
    if (!has_recent_announcement(name) || !peers_.at(name).announcement.can_provide()) names.push_back(name);
  }
  return names;
}

std::string Node::describe_wait(const consensus::ReplicaStatus& status) const {
  if (failure_) return "storage error: " + failure_->message;
  if (!divergence_.empty()) return divergence_ + "; delete the data directory of the monitor that is wrong";
  if (status.is_fenced)
    return fmt::format("another process has replaced this one as {}; stop this one", config_.name);
  if (describe_state(status) == "nonmember") return directory_->describe_exclusion();
  const SyncProgress progress = requester_.get_progress();
  const std::string last_error = progress.last_error.empty() ? "" : "; " + progress.last_error;
  if (status.is_syncing || progress.manifest) {
    if (!progress.manifest) return "looking for a monitor that provides its store" + last_error;
    const Digest& digest = progress.manifest->digest;
    return fmt::format("copying the store from {}: {} of {} bytes", progress.provider,
                       progress.copied.byte_count, digest.byte_count);
  }
  if (status.copy_provider) return "copying the log from " + directory_->get_name(*status.copy_provider);
  if (disk_repair_.is_apply_paused() && status.leader)
    return "it applies no entry until its damaged store is replaced" + last_error;
  if (latency_.is_disk_stalled() && !disk_repair_.is_apply_paused()) return "its disk does not respond";
  if (status.leader) return "";
  const std::vector<std::string> awaited = list_awaited_monitors(status);
  const std::string names = awaited.empty() ? "" : fmt::format("; waiting for {}", fmt::join(awaited, ", "));
  if (const std::string conflict = directory_->describe_log_conflict(); !conflict.empty())
    return conflict + names;
  if (status.role != Role::recovering) return "no leader is elected" + names;

  if (awaited.empty() && !disk_repair_.may_extend_log(status.last_position))
    return "`seqlink-monitor reinstate` has dropped an entry that no monitor's store has applied";
  if (status.needs_list_confirmation) {
    return fmt::format("no disk stores a member list, so an operator must confirm [{}]{}",
                       fmt::join(replica_->get_membership().list_names(), ", "), names);
  }
  return fmt::format("recovery needs replies from enough monitors with initialized disks{}{}",
                     status.is_initialized || !disk_repair_.describe_damage().empty()
                         ? ""
                         : " (this monitor's disk is empty)",
                     names);
}

std::string_view Node::describe_state(const consensus::ReplicaStatus& status) const {
  if (is_stopped()) return "failed";
  if (status.is_syncing) return "syncing";
  if (!status.copy_provider && !directory_->describe_exclusion().empty()) return "nonmember";
  if (status.role == Role::follower && !replica_->get_membership().has_voter(config_.consensus.id))
    return "learner";
  return to_string(status.role == Role::pre_candidate ? Role::candidate : status.role);
}

void Node::record_rollback_reports() {
  const std::uint64_t count = client_service_->get_counters().cluster_behind_count;
  if (std::exchange(rollback_report_count_, count) == count) return;
  const auto wall_time_us = static_cast<std::uint64_t>(
      std::max<std::int64_t>(environment_.get_wall_time().time_since_epoch().count(), 0));
  adopt_rollback_report(std::max(rollback_report_id_ + 1, wall_time_us), kRollbackReportLifetime);
}

// Each report_id counts once, because every exchange would otherwise add the link's delay to `remaining`.
void Node::adopt_rollback_report(std::uint64_t report_id, Duration remaining) {
  if (report_id <= rollback_report_id_) return;
  rollback_report_id_ = report_id;
  rollback_report_sender_.clear();
  remaining = std::min<Duration>(remaining, kRollbackReportLifetime);
  const TimePoint expiry_time = environment_.get_time() + remaining;
  // The sender has a higher ID for an earlier report, and so would ignore this monitor's.
  if (expiry_time + kRollbackStoreInterval < rollback_expiry_time_) ++rollback_report_id_;
  if (remaining == Duration::zero() || expiry_time <= rollback_expiry_time_) return;
  set_rollback_expiry(remaining);
}

// The adopted announcement may have been queued for minutes, so its sender's later ones can shorten the
// report. No other sender's can, because two monitors may give one ID to different reports.
void Node::handle_announced_report(const std::string& sender_name, std::uint64_t report_id,
                                   Duration remaining) {
  const TimePoint previous_expiry_time = rollback_expiry_time_;
  const TimePoint expiry_time = environment_.get_time() + remaining;
  if (sender_name == rollback_report_sender_ && report_id >= rollback_report_id_ &&
      expiry_time <= previous_expiry_time) {
    rollback_report_id_ = report_id;
    if (expiry_time + kRollbackStoreInterval < previous_expiry_time) set_rollback_expiry(remaining);
    return;
  }
  adopt_rollback_report(report_id, remaining);
  if (rollback_expiry_time_ != previous_expiry_time) rollback_report_sender_ = sender_name;
}

void Node::set_rollback_expiry(Duration remaining) {
  rollback_expiry_time_ = environment_.get_time() + remaining;
  rollback_report_time_us_ =
      environment_.get_wall_time().time_since_epoch().count() -
      std::chrono::floor<std::chrono::microseconds>(kRollbackReportLifetime - remaining).count();
}

void Node::load_rollback_report() {
  const std::int64_t time_us = volume_->get_superblock().rollback_report_time_us();
  if (time_us <= 0) return;
  const Duration age = std::clamp<std::chrono::microseconds>(
      environment_.get_wall_time().time_since_epoch() - std::chrono::microseconds(time_us), {},
      kRollbackReportLifetime);
  adopt_rollback_report(static_cast<std::uint64_t>(time_us), kRollbackReportLifetime - age);
  rollback_report_time_us_ = stored_rollback_report_time_us_ = time_us;
}

void Node::store_rollback_report_if_due() {
  if (rollback_report_time_us_ == stored_rollback_report_time_us_ ||
      environment_.get_time() < next_rollback_store_time_) {
    return;
  }
  next_rollback_store_time_ = environment_.get_time() + kRollbackStoreInterval;
  stored_rollback_report_time_us_ = rollback_report_time_us_;
  run_maintenance([&volume = *volume_, time_us = rollback_report_time_us_] {
    return volume.store_rollback_report_time(time_us);
  });
}

void Node::log_wait_reason() {
  if (environment_.get_time() < next_wait_log_time_) return;
  next_wait_log_time_ = environment_.get_time() + kWaitLogInterval;
  const std::string reason = describe_wait(replica_->get_status());
  if (reason == std::exchange(logged_wait_reason_, reason) || reason.empty()) return;
  environment_.write_log(LogLevel::info, "not serving: " + reason);
}

client::proto::MonitorStatus Node::get_status() const {
  const consensus::ReplicaStatus replica = replica_->get_status();
  client::proto::MonitorStatus status;
  status.set_name(config_.name);
  status.set_cluster_id(config_.cluster_id);
  status.set_version(std::string(kVersion));
  status.set_feature_version(feature_gate_.get_enabled_version().value);
  status.set_max_feature_version(kLatestFeatureVersion.value);
  status.set_state(std::string(describe_state(replica)));
  for (std::string& name : replica_->get_committed_membership().list_names())
    status.add_member_names(std::move(name));
  for (const auto& [id, member] : replica_->get_membership().members) {
    if (member.is_voter) status.add_voter_names(member.name);
    if (environment_.is_monitor_disconnected(member.name)) status.add_disconnected_names(member.name);
  }
  for (std::string& name : directory_->list_configured_names()) status.add_configured_names(std::move(name));
  for (const auto& [id, registration] : replica_->get_metadata().registrations) {
    if (registration.is_confirmed)
      (*status.mutable_confirmed_generations())[id] = registration.generation.value;
  }
  status.set_clock_us(
      std::chrono::floor<std::chrono::microseconds>(environment_.get_time().time_since_epoch()).count());
  status.set_wall_time_us(environment_.get_wall_time().time_since_epoch().count());
  const std::string conflict = directory_->describe_peer_conflict();
  status.set_member_list_mismatch(conflict.empty() ? directory_->describe_configuration_mismatch()
                                                   : conflict);
  status.set_needs_list_confirmation(replica.needs_list_confirmation);
  status.set_is_disk_initialized(replica.is_initialized);
  status.set_is_disk_abstaining(replica.is_abstaining);
  status.set_is_rollback_reported(environment_.get_time() < rollback_expiry_time_);
  status.set_is_disk_unverified(disk_repair_.is_unverified());
  status.set_disk_damage(disk_repair_.describe_damage());
  status.set_has_intact_peer(!status.disk_damage().empty() && disk_repair_.has_intact_peer());
  status.set_has_blocking_entry(disk_repair_.has_blocking_entry());
  status.set_has_unreadable_record(disk_repair_.has_unreadable_record() ||
                                   disk_repair_.has_blocking_entry() ||
                                   disk_repair_.has_dropped_blocking_entry());
  status.set_is_store_behind_log(disk_repair_.is_store_behind_log());
  for (const DatabaseId name : volume_->list_archive_names()) status.add_archive_names(name.value);
  status.set_log_base_index(replica.base.index.value);
  status.set_last_log_term(replica.last_position.term.value);
  status.set_last_log_index(replica.last_position.index.value);
  if (replica.leader && !is_stopped()) status.set_leader_name(directory_->get_name(*replica.leader));
  status.set_term(replica.term.value);
  status.set_commit_index(replica.commit_index.value);
  status.set_applied_index(store_state_.applied.index.value);
  status.set_digest(to_string(store_state_.digest));
  status.set_key_count(store_state_.digest.key_count);
  status.set_store_bytes(store_state_.digest.byte_count);
  if (space_guard_.is_measured()) {
    status.set_available_bytes(space_guard_.get_own_space().available_bytes());
    status.set_space_warning(space_guard_.get_warning());
    status.set_is_full(space_guard_.is_full());
  }
  status.set_map_epoch(map_service_.get_summary().epoch.value);
  status.set_wait_reason(describe_wait(replica));
  // A conflict means that the cluster_id has a second history, so `seqlink status` must not count this
  // monitor.
  if (status.wait_reason().empty()) status.set_wait_reason(conflict);
  for (std::string& name : list_awaited_monitors(replica)) status.add_waiting_for(std::move(name));

  const SyncProgress progress = requester_.get_progress();
  status.set_sync_provider(replica.copy_provider && !replica.is_syncing
                               ? directory_->get_name(*replica.copy_provider)
                               : progress.provider);
  status.set_sync_received_bytes(progress.copied.byte_count);
  status.set_sync_received_keys(progress.copied.key_count);
  if (progress.manifest) status.set_sync_total_keys(progress.manifest->digest.key_count);
  // `seqlink status` then advises no repair of its own. An unreadable store has no key_count.
  if (!progress.manifest && disk_repair_.is_store_damaged() &&
      (disk_repair_.can_rebuild_store() || disk_repair_.lacks_rebuild_space()))
    status.set_sync_total_keys(std::max<std::uint64_t>(store_state_.digest.key_count, 1));
  for (std::string& name : provider_.list_requesters()) status.add_sync_requesters(std::move(name));

  status.set_commit_count(counters_.applied_entry_count);
  status.set_election_count(counters_.won_election_count);
  status.set_completed_sync_count(counters_.sync_count);
  status.set_completed_sync_bytes(counters_.sync_bytes);
  status.set_completed_sync_us(count_microseconds(counters_.sync_time));
  status.set_max_sync_us(count_microseconds(counters_.max_sync_time));
  return status;
}

}  // namespace seqlink::monitor
