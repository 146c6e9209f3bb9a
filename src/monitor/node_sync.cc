// The node's part of a sync: who may provide, which provider to ask, the switch, and the cross-check.
#include <fmt/core.h>

#include <algorithm>

#include "monitor/node.h"

namespace seqlink::monitor {

std::optional<std::string> Node::get_refusal_reason() const {
  if (is_stopped()) return "the monitor has failed";
  if (disk_repair_.has_unreadable_record()) return "the monitor's store is damaged";
  if (replica_->can_provide_copy() && !sync_start_time_) return std::nullopt;
  return replica_->get_status().is_initialized ? "the monitor is itself catching up"
                                               : "the monitor's store is incomplete: its disk was empty";
}

void Node::handle_transfer_read_error(const Error& error) {
  if (error.code != ErrorCode::corrupt_data && !disk_repair_.is_store_damaged())
    return handle_storage_error(error);
  disk_repair_.handle_failed_transfer(error);
  provider_.review_transfers();
}

std::deque<std::string> Node::choose_providers(const consensus::SyncRequest& request) const {
  const std::string& suggested_name = directory_->get_name(request.provider);
  std::deque<std::string> providers;
  for (const auto& [name, peer] : peers_) {
    if (has_recent_announcement(name) && peer.announcement.can_provide() &&
        peer.announcement.state().applied_index() >= request.minimum_index.value) {
      providers.push_back(name);
    }
  }
  // The most recent follower comes first, to spare the leader. A damaged disk comes last.
  std::ranges::stable_sort(providers, std::greater<>(), [this](const std::string& name) {
    const proto::Announcement& announcement = peers_.at(name).announcement;
    return std::tuple(announcement.damage_id() == 0, !announcement.is_leader(),
                      announcement.state().applied_index());
  });
  if (std::ranges::find(providers, suggested_name) == providers.end()) providers.push_back(suggested_name);
  return providers;
}

void Node::start_sync(const consensus::SyncRequest& request) {
  sync_start_time_ = next_announcement_time_ = environment_.get_time();
  is_catching_up_ = true;
  environment_.write_log(
      LogLevel::info,
      fmt::format("sync: starting, because the log of {} no longer reaches back to applied_index "
                  "{}; a store at index {} or later is needed",
                  directory_->get_name(request.provider), submitted_index_.value,
                  request.minimum_index.value));
  provider_.review_transfers();
  waiting_sync_request_ = request;
  // The store never goes back, not even below the entries that Lane::apply has yet to write.
  waiting_sync_request_->minimum_index = std::max({request.minimum_index, submitted_index_, returned_index_});
}

void Node::start_transfer_if_ready() {
  // No batch of the old store may follow the switch.
  if (!waiting_sync_request_ || !waiting_batches_.empty() || disk_repair_.is_copying_store()) return;
  std::deque<std::string> providers = choose_providers(*waiting_sync_request_);
  // After a start or a partition, the leader is often heard before any follower.
  const bool has_follower =
      has_recent_announcement(providers.front()) && !peers_.at(providers.front()).announcement.is_leader();
  if (!has_follower && environment_.get_time() - *sync_start_time_ <= config_.announcement_interval) return;
  requester_.start_sync(std::move(providers), std::exchange(waiting_sync_request_, std::nullopt).value());
}

void Node::copy_store(const consensus::SyncRequest& request) {
  requester_.start_sync({directory_->get_name(request.provider)}, request);
}

void Node::complete_sync(std::optional<SyncedStore> synced) {
  if (is_stopped()) return;
  if (!synced || !disk_repair_.is_copying_store()) return install_store(std::move(synced));
  // The replica has kept running during a repair, and may have entered another history. It stops only now,
  // once Lane::apply has no batch left that a damaged disk could delay.
  const auto store = std::make_shared<SyncedStore>(std::move(*synced));
  environment_.run_task(
      Lane::apply,
      [&database = *store->staging.database] { return read_applied_state(*database.create_snapshot()); },
      [this, store](const Result<consensus::AppliedState>& applied) {
        if (is_stopped()) return;
        if (!applied) return discard_staging_store(std::move(*store), applied.error().message);
        if (!replica_->start_repair_sync(*applied, environment_.get_time()))
          return discard_staging_store(std::move(*store), "the log cannot continue from it");
        if (!sync_start_time_) sync_start_time_ = disk_repair_.get_pause_time();
        handle_role_change();
        provider_.review_transfers();
        install_store(std::move(*store));
      });
}

void Node::discard_staging_store(SyncedStore synced, const std::string& reason) {
  environment_.write_log(LogLevel::warning, fmt::format("repair: discarding the store at index {}: {}",
                                                        synced.state.applied.index.value, reason));
  const DatabaseId id = synced.staging.id;
  environment_.release_in_background(Lane::maintenance, std::move(synced.staging.database));
  run_maintenance([&volume = *volume_, id] { return volume.remove_staging_store(id); });
  install_store(std::nullopt);
}

// Precondition: with a store, the replica is syncing, so it neither leads nor changes its log.
void Node::install_store(std::optional<SyncedStore> synced) {
  const std::optional<StoreState> state = synced ? std::optional(synced->state) : std::nullopt;
  // On Lane::apply even without a store, so that every earlier batch is in store_state_ when the sync ends.
  environment_.run_task(
      Lane::apply,
      [&volume = *volume_, synced = std::move(synced),
       archive =
           disk_repair_.plan_store_archive(replica_->get_status())]() -> Result<consensus::AppliedState> {
        if (!synced) return {};
        return volume.switch_store(synced->staging, archive).and_then([&] {
          return read_applied_state(*volume.get_store()->create_snapshot());
        });
      },
      [this, state](const Result<consensus::AppliedState>& result) {
        if (!result) return handle_storage_error(result.error());
        disk_repair_.finish_store_replacement(state.has_value());
        if (state) adopt_synced_store(*state);
        if (is_stopped()) return;
        // A request of the replica that has waited for a repair ends with it. The replica can repeat it.
        if (std::exchange(sync_start_time_, std::nullopt)) {
          waiting_sync_request_.reset();
          replica_->finish_sync(*result, environment_.get_time());
        }
        if (state) {
          replica_->handle_applied(std::min(state->applied.index, returned_index_));
          replica_->handle_store_durable(state->applied.index);
        }
        handle_role_change();
      });
}

void Node::adopt_synced_store(const StoreState& state) {
  store_state_ = state;
  submitted_index_ = flushed_index_ = state.applied.index;
  std::erase_if(held_entries_,
                [this](const consensus::Entry& entry) { return entry.index <= submitted_index_; });
  const Duration elapsed = environment_.get_time() - sync_start_time_.value();
  ++counters_.sync_count;
  counters_.sync_bytes += state.digest.byte_count;
  counters_.sync_time += elapsed;
  counters_.max_sync_time = std::max(counters_.max_sync_time, elapsed);
  environment_.write_log(
      LogLevel::info, fmt::format("sync: installed the store at index {} after {:.3f} s",
                                  state.applied.index.value, std::chrono::duration<double>(elapsed).count()));
  cross_check_.record_local_state(state);
  review_cross_check();
  const Result<void> loaded = feature_gate_.load_state(*get_store()->create_snapshot())
                                  .and_then([this] { return load_map(); })
                                  .and_then([this] { return client_service_->load_state(); });
  if (!loaded) handle_storage_error(loaded.error());
}

void Node::update_log_retention() {
  std::optional<consensus::LogIndex> index = log_retention_.get_needed_index(environment_.get_time());
  const std::optional<consensus::LogIndex> repair_index = disk_repair_.get_needed_index(*replica_);
  if (repair_index) index = std::min(*repair_index, index.value_or(*repair_index));
  replica_->limit_log_bytes(repair_index ? UINT64_MAX : space_guard_.get_max_log_bytes());
  replica_->retain_log(index, config_.sync.extends_log_limit ? store_state_.digest.byte_count : 0);
}

void Node::send_announcements() {
  if (environment_.get_time() < next_announcement_time_) return;
  next_announcement_time_ = environment_.get_time() + config_.announcement_interval;
  update_log_retention();
  if (space_guard_.is_space_short() || !space_guard_.get_warning().empty()) measure_space();
  proto::Announcement announcement;
  if (space_guard_.is_measured() && !sync_start_time_ && !latency_.is_disk_stalled())
    *announcement.mutable_space() = space_guard_.get_own_space();
  announcement.set_is_catching_up(is_catching_up_ && !is_stopped());
  *announcement.mutable_state() = encode_store_state(store_state_);
  announcement.set_can_provide(!get_refusal_reason());
  announcement.set_origin(replica_->get_metadata().initial_membership.compute_fingerprint());
  announcement.set_is_leader(is_leader());
  announcement.set_serves_forwarded_requests(true);
  announcement.set_rollback_report_id(rollback_report_id_);
  if (const Duration remaining = rollback_expiry_time_ - environment_.get_time();
      remaining > Duration::zero()) {
    announcement.set_rollback_remaining_ms(
        static_cast<std::uint32_t>(std::chrono::floor<std::chrono::milliseconds>(remaining).count()));
  }
  announcement.set_revoked_keys_digest(revocations_.get_digest());
  announcement.set_damage_id(disk_repair_.is_store_damaged() ? 1 : 0);
  for (const auto& [name, peer] : peers_) {
    if (!peer.announcement.is_catching_up() || !has_recent_announcement(name)) continue;
    proto::Announcement::Peer& relayed = *announcement.add_catching_up_peers();
    relayed.set_name(name);
    relayed.set_applied_index(peer.announcement.state().applied_index());
  }
  const Message message = make_peer_message(config_.cluster_id, PeerMessageKind::announcement, announcement);
  for (const std::string& name : directory_->list_contacts()) environment_.send_to_monitor(name, message);
}

bool Node::is_from_other_cluster(const proto::Announcement& announcement) const {
  if (announcement.origin() != 0 &&
      announcement.origin() != replica_->get_metadata().initial_membership.compute_fingerprint()) {
    return true;
  }
  return announcement.state().applied_index() > 0 &&
         handled_status_.log_identity.conflicts_with(
             {consensus::LogState::committed, {announcement.state().log_id()}});
}

void Node::handle_announcement(consensus::MonitorId sender, const proto::Announcement& announcement) {
  const std::string& name = directory_->get_name(sender);
  const bool is_foreign = is_from_other_cluster(announcement);
  // An empty disk has no origin yet, and a stopped monitor may be the one with the wrong log.
  const bool has_history = !replica_->get_metadata().initial_membership.members.empty() && !is_stopped();
  if (directory_->is_member(name) && !(is_foreign && has_history))
    revocations_.handle_digest(name, announcement.revoked_keys_digest());
  // A separately formed cluster must not provide a store.
  if (is_foreign) return;
  if (is_stopped()) return;
  handle_announced_report(name, announcement.rollback_report_id(),
                          std::chrono::milliseconds(announcement.rollback_remaining_ms()));
  peers_[name] = {announcement, environment_.get_time()};
  if (directory_->is_member(name)) disk_repair_.handle_announcement(sender, announcement);
  log_retention_.handle_announcement(config_.name, name, announcement,
                                     environment_.get_time() + config_.sync.retention_timeout);
  if (announcement.can_provide()) requester_.handle_provider_announcement(name);
  if (sender != handled_status_.leader) return;
  disconnected_leader_.reset();
  if (!sync_start_time_ && replica_->get_status().commit_index.value >= announcement.state().applied_index())
    is_catching_up_ = false;
  // An earlier process of the leader's name may have sent a state that was given up.
  const StoreState state = decode_store_state(announcement.state());
  if (get_history_id(state.applied.term) == get_history_id(handled_status_.term))
    cross_check_.record_leader_state(state);
  review_cross_check();
}

bool Node::has_recent_announcement(const std::string& monitor_name) const {
  const auto peer = peers_.find(monitor_name);
  return peer != peers_.end() &&
         environment_.get_time() - peer->second.announcement_time < 5 * config_.announcement_interval;
}

void Node::review_cross_check() {
  if (cross_check_.get_mismatch())
    stop_for_conflict("the cross-check failed: " + *cross_check_.get_mismatch());
}

}  // namespace seqlink::monitor
