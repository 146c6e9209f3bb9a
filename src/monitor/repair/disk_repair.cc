#include "monitor/repair/disk_repair.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/result.h"
#include "monitor/repair/archive.h"
#include "monitor/state/log_replay.h"

namespace seqlink::monitor {
namespace {

using consensus::LogIndex;
using Successor = DiskRepairHost::Successor;

// Several announcement intervals.
constexpr Duration kOfferLifetime = std::chrono::seconds(1);
constexpr Duration kStoreRetryInterval = std::chrono::seconds(2);
constexpr Duration kFirstResignationDelay = std::chrono::seconds(3);
constexpr int kMaxResignationDoublings = 10;
// The command that has started a long verification times out, and the operator repeats it.
constexpr Duration kMaxRemovalVerificationAge = std::chrono::minutes(10);
constexpr Duration kArchiveCheckInterval = std::chrono::seconds(10);

Result<SyncedStore> build_store_from_log(Volume& volume, LogIndex last_index, bool needs_checkpoint) {
  const Result<NumberedDatabase> staging = volume.create_staging_store();
  SEQLINK_RETURN_IF_ERROR(staging);
  Database& store = *staging->database;
  const Result<StoreState> state =
      (needs_checkpoint ? load_checkpoint(volume, store) : Result<void>{})
          .and_then([&] {
            return replay_entries(volume.get_log(), store, last_index).map_error(mark_as_log_error);
          })
          .and_then([&] { return store.sync_writes(); })
          .and_then([&] { return read_store_state(*store.create_snapshot()); });
  if (state) return SyncedStore{*staging, *state};
  SEQLINK_RETURN_IF_ERROR(volume.remove_staging_store(staging->id));
  return tl::make_unexpected(state.error());
}

}  // namespace

void DiskRepair::handle_tick(consensus::Replica& replica, const StoreProgress& progress) {
  verifier_.handle_tick();
  std::erase_if(offers_,
                [now = environment_.get_time()](const auto& item) { return now >= item.second.expiry_time; });
  const VolumeDamage& damage = verifier_.get_damage();
  const bool is_damaged = damage.superblock || damage.log || damage.checkpoint || is_store_damaged();
  has_found_damage_ |= is_damaged;
  if (damage.superblock) repair_superblock();
  if (damage.checkpoint) checkpoints_.handle_damage();
  checkpoints_.handle_tick(replica, progress.state, is_store_damaged() || is_unverified());
  if (!damage.log && failed_replay_time_ < verifier_.get_last_result_time()) failed_replay_time_.reset();
  // The log's damage can precede the checkpoint, which only an attempt shows.
  can_rebuild_store_ = (!damage.log && replica.get_status().base.index == LogIndex{}) ||
                       (!failed_replay_time_ && checkpoints_.can_rebuild_store(replica, progress.state));
  lacks_rebuild_space_ = !failed_replay_time_ && !can_rebuild_store_ && checkpoints_.is_usable(replica);
  repair_store(replica, progress);
  repair_log(replica, progress);
  const consensus::ReplicaStatus status = replica.get_status();
  completer_.handle_tick(replica, damaged_peers_);
  if (should_fetch_entries(status))
    completer_.search_provider(replica, damaged_peers_, progress.state.applied);
  // A peer that offers an intact store may not have verified it yet.
  may_be_only_source_ = !status.leader && replica.get_membership().members.size() > 1;
  is_verified_as_source_ &= may_be_only_source_;
  log_base_index_ = status.base.index;
  if (is_scan_due()) scan_damaged_store();
  if (status.role == consensus::Role::recovering) return;
  has_dropped_blocking_entry_ = false;
  if (!std::exchange(loss_, "").empty()) {
    environment_.run_task(
        Lane::maintenance, [&volume = volume_] { return volume.store_loss(""); },
        [this](const Result<void>& result) {
          if (!result) host_.handle_storage_error(result.error());
        });
  }
  if (!status.leader || progress.state.applied.term != status.term || is_store_damaged() || is_unverified())
    return;
  checkpoints_.advance_checkpoint(replica, progress.state);
  if (!is_damaged) delete_superseded_archives(progress.state);
}

void DiskRepair::handle_announcement(consensus::MonitorId sender, const proto::Announcement& announcement) {
  // This disk may now be the last intact one, and damage often has a common cause.
  if (announcement.damage_id() == 0) {
    damaged_peers_.erase(sender);
  } else if (damaged_peers_.insert(sender).second) {
    verifier_.start_verification(VerificationPriority::urgent);
  }
  // A forced recovery would need a copy of this store, whose last verification can be an hour old.
  if (may_be_only_source_ && announcement.state().applied_index() < log_base_index_.value &&
      !std::exchange(is_verified_as_source_, true) && !verifier_.is_unverified())
    verifier_.repeat_verification();
  offers_.erase(sender);
  if (!announcement.can_provide()) return;
  offers_[sender] = {decode_store_state(announcement.state()).applied, announcement.damage_id() != 0,
                     environment_.get_time() + kOfferLifetime};
}

bool DiskRepair::should_fetch_entries(const consensus::ReplicaStatus& status) const {
  return is_store_behind_log() && store_step_ == StoreStep::idle && !verifier_.get_damage().store &&
         !can_rebuild_store_ && !status.is_syncing && !choose_provider(status, status.base.index);
}

void DiskRepair::handle_fetched_entries(const consensus::Replica& replica,
                                        std::vector<consensus::Entry> entries) {
  if (completer_.is_running()) return completer_.handle_entries(std::move(entries));
  const consensus::ReplicaStatus status = replica.get_status();
  if (!should_fetch_entries(status)) return;
  store_step_ = StoreStep::copying;
  pause_time_ = environment_.get_time();
  completer_.start_completion(std::move(entries), status.base);
}

void DiskRepair::handle_failed_transfer(const Error& error) {
  has_failed_transfer_ = true;
  handle_failed_read(error);
}

void DiskRepair::handle_failed_apply(const Error& error) {
  store_condition_ = StoreCondition::blocked;
  apply_error_ = error.message;
  handle_failed_read(error);
}

bool DiskRepair::verify_for_removal(LogIndex list_index) {
  const bool is_outdated =
      !verifier_.is_unverified() &&
      environment_.get_time() - verifier_.get_last_result_time() > kMaxRemovalVerificationAge;
  if (std::exchange(verified_list_index_, list_index) != list_index || is_outdated)
    verifier_.repeat_verification();
  return !verifier_.is_unverified();
}

bool DiskRepair::may_extend_log(consensus::Position last) const {
  return !has_dropped_blocking_entry_ ||
         std::ranges::any_of(offers_, [last](const auto& item) { return item.second.applied > last; });
}

bool DiskRepair::has_intact_peer() const {
  return std::ranges::any_of(offers_, [](const auto& item) { return !item.second.is_damaged; });
}

Result<void> DiskRepair::record_loss(const std::string& reason) {
  if (!loss_.empty()) return {};
  loss_ = reason;
  return volume_.store_loss(reason);
}

std::string DiskRepair::describe_damage() const {
  const std::string advice = is_store_damaged() && lacks_rebuild_space_
                                 ? "; free more space than the store's size, and the monitor rebuilds it"
                                 : "";
  if (is_store_behind_log()) return volume_.get_initial_damage() + advice;
  if (is_apply_blocked()) return apply_error_ + advice;
  return loss_.empty() ? verifier_.describe_damage() + advice : loss_;
}

// A forced recovery may need a copy of this store. That fails unless the damage is only in overwritten
// records.
bool DiskRepair::is_scan_due() const {
  return may_be_only_source_ && verifier_.get_damage().store && scan_step_ == ScanStep::idle &&
         !has_failed_transfer_;
}

void DiskRepair::scan_damaged_store() {
  scan_step_ = ScanStep::running;
  environment_.run_task(
      Lane::provide, [&volume = volume_] { return compute_digest(*volume.get_store()->create_snapshot()); },
      [this](const Result<Digest>& digest) {
        if (scan_step_ != ScanStep::running) return;  // The store was replaced.
        scan_step_ = ScanStep::complete;
        has_failed_transfer_ |= !digest && digest.error().code == ErrorCode::corrupt_data;
      });
}

// Keeping the log for a verification takes space, so it is worth that only if the log can then repair the
// store.
void DiskRepair::handle_failed_checkpoint(const Error& error) {
  if (log_base_index_ == LogIndex{} || error.code == ErrorCode::corrupt_data) verifier_.repeat_verification();
}

void DiskRepair::handle_replaced_checkpoint() {
  if (verifier_.get_damage().checkpoint) verifier_.handle_replaced_component(&VolumeDamage::checkpoint);
}

void DiskRepair::repair_superblock() {
  if (std::exchange(is_writing_superblock_, true)) return;
  environment_.run_task(
      Lane::maintenance, [&volume = volume_] { return volume.rewrite_superblock(); },
      [this](const Result<void>& result) {
        is_writing_superblock_ = false;
        if (!result) return host_.handle_storage_error(result.error());
        environment_.write_log(LogLevel::warning, "repair: wrote the superblock again");
        verifier_.handle_replaced_component(&VolumeDamage::superblock);
      });
}

void DiskRepair::repair_store(const consensus::Replica& replica, const StoreProgress& progress) {
  const TimePoint now = environment_.get_time();
  // A monitor can also win an election while it copies a store.
  if (is_store_damaged()) host_.resign_for_damage(Successor::intact_voter);
  if (store_step_ == StoreStep::idle && should_replace_store(replica, progress.submitted_index)) {
    store_step_ = StoreStep::choosing_source;
    pause_time_ = now;
  }
  if (store_step_ != StoreStep::choosing_source) return;
  if (now >= pause_time_ + kOfferLifetime) return finish_store_replacement(false);
  if (progress.is_busy) return;
  const consensus::ReplicaStatus status = replica.get_status();
  const bool needs_checkpoint = status.base.index != LogIndex{} || verifier_.get_damage().log;
  if (get_rebuild_limit() >= progress.submitted_index)
    return rebuild_store(progress.submitted_index, needs_checkpoint);
  const std::optional<consensus::MonitorId> provider = choose_provider(status, progress.submitted_index);
  if (!provider) return;
  store_step_ = StoreStep::copying;
  last_provider_ = provider;
  environment_.write_log(LogLevel::warning, fmt::format("repair: copying a store at index {} or later",
                                                        progress.submitted_index.value));
  host_.copy_store({.provider = *provider,
                    .minimum_index = progress.submitted_index,
                    .term = status.term,
                    .forks = replica.get_membership().forks,
                    .log_id = status.log_identity.id});
}

bool DiskRepair::should_replace_store(const consensus::Replica& replica, LogIndex minimum_index) {
  if (!is_store_damaged()) return false;
  const consensus::ReplicaStatus status = replica.get_status();
  const bool is_leader = status.role == consensus::Role::leader;
  const TimePoint now = environment_.get_time();
  // The log of another damaged monitor may reach further back, to the store of a lagging one.
  if (!is_leader || !is_apply_blocked()) {
    resignation_time_.reset();
  } else if (!resignation_time_) {
    resignation_time_ =
        now + kFirstResignationDelay * (1 << std::min(resignation_count_++, kMaxResignationDoublings));
  } else if (now >= *resignation_time_) {
    host_.resign_for_damage(Successor::any_voter);
  }
  if (now < next_attempt_time_) return false;
  if (get_rebuild_limit()) return true;
  // A copy can take minutes, and no other voter could serve the clients meanwhile.
  if (is_leader && !is_apply_blocked()) return false;
  // Under load, an announcement reaches minimum_index only after the pause.
  const bool has_applying_peer = std::ranges::any_of(offers_, [&](const auto& item) {
    return !item.second.is_damaged && item.second.applied.term == status.term;
  });
  return (has_applying_peer && !is_apply_blocked()) || choose_provider(status, minimum_index);
}

// The last index to which this monitor's own log can rebuild a store.
std::optional<LogIndex> DiskRepair::get_rebuild_limit() const {
  if (!can_rebuild_store_) return std::nullopt;
  return volume_.get_log().read_metadata().value_or(consensus::LogMetadata{}).settled_index;
}

std::optional<consensus::MonitorId> DiskRepair::choose_provider(const consensus::ReplicaStatus& status,
                                                                LogIndex minimum_index) const {
  std::vector<consensus::MonitorId> ids;
  for (const auto& [id, offer] : offers_) {
    if (offer.applied.index >= minimum_index &&
        get_history_id(offer.applied.term) == get_history_id(status.last_position.term))
      ids.push_back(id);
  }
  if (ids.empty()) return std::nullopt;
  // The damage of a provider may be only in overwritten records.
  return std::ranges::max(ids, {}, [&](consensus::MonitorId id) {
    return std::tuple(!offers_.at(id).is_damaged, id != last_provider_, id != status.leader);
  });
}

void DiskRepair::rebuild_store(LogIndex last_index, bool needs_checkpoint) {
  store_step_ = StoreStep::copying;
  environment_.write_log(LogLevel::warning,
                         fmt::format("repair: rebuilding the store from {}the log through index {}",
                                     needs_checkpoint ? "the checkpoint and " : "", last_index.value));
  environment_.run_task(
      Lane::stage,
      [&volume = volume_, last_index, needs_checkpoint] {
        return build_store_from_log(volume, last_index, needs_checkpoint);
      },
      [this, needs_checkpoint](Result<SyncedStore> store) {
        if (store) return host_.complete_sync(std::move(*store));
        // Each attempt pauses the store, which still serves its readable keys.
        if (needs_checkpoint && store.error().code == ErrorCode::corrupt_data) {
          if (is_log_error(store.error())) {
            failed_replay_time_ = environment_.get_time();
          } else {
            checkpoints_.handle_damage();
          }
        }
        environment_.write_log(LogLevel::warning,
                               "repair: rebuilding the store failed: " + store.error().message);
        finish_store_replacement(false);
      });
}

std::optional<proto::Archive> DiskRepair::plan_store_archive(const consensus::ReplicaStatus& status) const {
  if (!is_store_damaged()) return std::nullopt;
  const consensus::AppliedState bound{.position = status.last_position, .log_id = status.log_identity.id};
  return describe_archive(nullptr, bound, describe_damage()).value();
}

void DiskRepair::finish_store_replacement(bool is_replaced) {
  if (std::exchange(store_step_, StoreStep::idle) != StoreStep::idle)
    next_attempt_time_ = environment_.get_time() + kStoreRetryInterval;
  if (!is_replaced) return;
  store_condition_ = StoreCondition::applying;
  has_failed_transfer_ = false;
  failed_replay_time_.reset();
  scan_step_ = ScanStep::idle;
  resignation_count_ = 0;
  checkpoints_.handle_replaced_store();
  verifier_.handle_replaced_component(&VolumeDamage::store);
}

void DiskRepair::repair_log(consensus::Replica& replica, const StoreProgress& progress) {
  if (log_step_ == LogStep::idle && verifier_.get_damage().log) {
    // The store's unflushed batches may be the last copy of the damaged entries.
    host_.flush_store();
    log_step_ = LogStep::running_task;
    return environment_.run_task(
        Lane::log, [&log = volume_.get_log()] { return log.retire_files(); },
        [this](const Result<LogIndex>& index) {
          if (!index) return host_.handle_storage_error(index.error());
          trim_index_ = *index;
          log_step_ = LogStep::trimming;
        });
  }
  if (log_step_ != LogStep::trimming || progress.state.applied.index < trim_index_) return;
  if (progress.flushed_index < trim_index_) return host_.flush_store();
  // The log's readable entries may be the last copy of a damaged record.
  if (is_store_damaged() || is_unverified()) return;
  replica.trim_log_through(trim_index_);
  const LogIndex base_index = volume_.get_log().read_metadata().value_or(consensus::LogMetadata{}).base.index;
  if (base_index < trim_index_) return;
  log_step_ = LogStep::running_task;
  environment_.run_task(
      Lane::maintenance,
      [&log = volume_.get_log(), base_index] { return log.discard_trimmed_entries(base_index); },
      [this](const Result<void>& result) {
        if (!result) return host_.handle_storage_error(result.error());
        log_step_ = LogStep::idle;
        environment_.write_log(LogLevel::warning,
                               "repair: deleted the damaged files of the log, whose entries the store holds");
        verifier_.handle_replaced_component(&VolumeDamage::log);
      });
}

void DiskRepair::delete_superseded_archives(const StoreState& state) {
  if (environment_.get_time() < next_archive_time_ || volume_.list_archive_names().empty()) return;
  next_archive_time_ = TimePoint::max();
  environment_.run_task(
      Lane::maintenance, [&volume = volume_, state] { return volume.delete_superseded_archives(state); },
      [this](const Result<std::vector<DatabaseId>>& names) {
        if (!names) return host_.handle_storage_error(names.error());
        next_archive_time_ = environment_.get_time() + kArchiveCheckInterval;
        for (const DatabaseId name : *names) {
          environment_.write_log(
              LogLevel::info,
              fmt::format("deleted archive {}, because its history has committed past it", name.value));
        }
      });
}

}  // namespace seqlink::monitor
