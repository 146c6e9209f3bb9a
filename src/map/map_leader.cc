#include "map/map_leader.h"

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "common/result.h"
#include "map/blocklist_operations.h"
#include "map/daemon_requests.h"
#include "map/requested_states.h"
#include "map/timing.h"
#include "seqlink/lease.h"

namespace seqlink::map {
namespace {

constexpr Duration kProposalRetryInterval = std::chrono::seconds(1);
// An evaluation takes time linear in the cluster's size, and urgent statuses must not fill its thread.
constexpr Duration kUrgentEvaluationIntervalPerDaemon = std::chrono::microseconds(10);
// A daemon may have returned while this monitor, or only its evaluation, was paused.
constexpr Duration kMaxVerdictAge = kStatusInterval;

void log_change(const MapEntry& entry, std::string_view evidence) {
  const std::string flag =
      entry.is_unresponsive ? fmt::format(", unresponsive ({})", to_string(entry.unresponsive_cause)) : "";
  const auto describe_change = [&] {
    return fmt::format("map epoch {}: {} (host {}, {}, incarnation {}) is {}, cause {}{}{}{}{}",
                       entry.changed_epoch.value, entry.name, entry.host, to_string(entry.address),
                       entry.incarnation.value, entry.is_removed ? "removed" : get_display_state(entry),
                       get_display_cause(entry), flag, entry.is_slow ? ", slow" : "",
                       evidence.empty() ? "" : ": ", evidence);
  };
  // Separate call sites have separate rate limits, so a storm of one kind does not hide the others.
  if (entry.state == DaemonState::retired) {
    SEQLINK_LOG(warning, "{}", describe_change());
    return;
  }
  if (entry.state == DaemonState::down || entry.is_stalled) {
    SEQLINK_LOG(warning, "{}", describe_change());
    return;
  }
  if (entry.is_slow || has_probe_flag(entry)) {
    SEQLINK_LOG(warning, "{}", describe_change());
    return;
  }
  SEQLINK_LOG(info, "{}", describe_change());
}

bool is_value_change(const proto::AdminRequest& request) {
  return request.operation() == proto::AdminRequest::CHANGE_VALUE;
}

// What the calls of one proposal have been told about values and clients, which its epoch must show.
class AnsweredKeys {
 public:
  // An epoch identifies one version of a value, so its next change waits for the next proposal. Any number of
  // fences of one client share an epoch, and so do removals.
  [[nodiscard]] bool has_conflict(const proto::AdminRequest& request) const {
    if (is_value_change(request)) return value_keys_.contains(request.key());
    const auto& opposite_ids = request.duration_ms() == 0 ? fenced_ids_ : removed_ids_;
    return !opposite_ids.empty() &&
           std::ranges::any_of(list_client_ids(request), [&](auto id) { return opposite_ids.contains(id); });
  }

  void add_request(const proto::AdminRequest& request) {
    if (is_value_change(request)) value_keys_.insert(request.key());
    for (const std::string_view id : list_client_ids(request))
      (request.duration_ms() == 0 ? removed_ids_ : fenced_ids_).emplace(id);
  }

 private:
  std::set<std::string, std::less<>> value_keys_;
  std::set<std::string, std::less<>> fenced_ids_;
  std::set<std::string, std::less<>> removed_ids_;
};

}  // namespace

MapLeader::MapLeader(const MapStore& store, MapHost& host, std::uint64_t term, TimePoint now)
    : store_(store),
      map_(store.get_map()),
      host_(host),
      inherited_reservation_(store.get_reserved_epoch()),
      detector_(map_, host, now),
      unresponsive_detector_(map_, term, now),
      boot_order_(now),
      last_evaluation_time_(now - kEvaluationInterval),
      cluster_pacer_(now),
      tenant_pacer_(now),
      settings_(map_.get_settings()),
      applied_epoch_(map_.get_epoch()) {}

bool MapLeader::has_revoked_key(const proto::DaemonStatus& status) const {
  return std::ranges::any_of(status.key_fingerprints(),
                             [this](const std::string& key) { return host_.is_key_revoked(key); });
}

void MapLeader::handle_status(proto::DaemonStatus message, TimePoint now) {
  if (has_revoked_key(message)) return;
  const auto shared_status = std::make_shared<const proto::DaemonStatus>(std::move(message));
  const proto::DaemonStatus& status = *shared_status;
  detector_.record_status(shared_status, now);
  unresponsive_detector_.record_status(shared_status);
  bad_paths_.record_status(status);
  has_urgent_status_ |= is_urgent_status(status);
  has_refusal_ |= !status.refusing_peers().empty();
  const std::int64_t start_time_us = BootOrder::estimate_start_time_us(status, host_.get_wall_time_us());
  const BootOrder::Rank rank = boot_order_.record_status(map_, status, now, start_time_us);
  if (rank == BootOrder::Rank::undecided || !make_requested_entry(map_, status)) return;
  proto::DaemonStatus request = status;
  request.set_is_older_boot(rank == BootOrder::Rank::older);
  request.set_boot_start_time_us(status.is_late() ? 0 : start_time_us);
  requests_[status.name()] = std::move(request);
}

// Unlike the other requests, these can come from any client with a grant. Values are large, and fences are
// many after a failed rack, so neither kind counts against the other's limit.
bool MapLeader::is_queue_full(const proto::AdminRequest& request) const {
  constexpr std::size_t kMaxWaitingValueCallCount = 64;
  constexpr std::size_t kMaxWaitingBlocklistCallCount = 1024;
  std::size_t call_count = 0;
  std::size_t client_count = 0;
  for (const AdminCall& call : admin_calls_) {
    if (is_value_change(call.request) != is_value_change(request)) continue;
    ++call_count;
    client_count += static_cast<std::size_t>(call.request.client_ids_size());
  }
  return call_count >=
             (is_value_change(request) ? kMaxWaitingValueCallCount : kMaxWaitingBlocklistCallCount) ||
         client_count >= kMaxBlocklistEntryCount;
}

void MapLeader::enqueue_admin_request(std::string_view peer_name, proto::AdminRequest request,
                                      AdminCallback callback) {
  if (is_grantable_change(request) && is_queue_full(request)) {
    return callback(
        make_error(ErrorCode::would_block, fmt::format("{} map changes are waiting", admin_calls_.size())));
  }
  admin_calls_.push_back({std::string(peer_name), std::move(request), std::move(callback)});
}

void MapLeader::start_evaluation_if_due(TimePoint now) {
  const Duration urgent_interval = kUrgentEvaluationIntervalPerDaemon * std::ssize(map_.get_entries());
  const Duration elapsed = now - last_evaluation_time_;
  const bool is_urgent =
      has_urgent_status_ || (has_refusal_ && result_.is_awaiting_refusal) || now >= result_.crash_step_time;
  const bool is_due = elapsed >= kEvaluationInterval || (is_urgent && elapsed >= urgent_interval);
  if (!is_due || detector_.is_evaluating()) return;
  last_evaluation_time_ = now;
  has_urgent_status_ = has_refusal_ = false;
  detector_.set_probed_links(unresponsive_detector_.get_probed_links());
  detector_.start_evaluation(now);
}

bool MapLeader::handle_tick(TimePoint now) {
  start_evaluation_if_due(now);
  std::optional<DetectorResult> result = detector_.poll_result();
  if (result) {
    result_ = std::move(*result);
    unresponsive_detector_.set_heard_flagged_daemons(std::exchange(result_.heard_flagged_names, {}));
    unresponsive_detector_.set_silent_links(std::exchange(result_.suspected_links, {}));
  }
  const bool is_outdated = now - result_.start_time > kMaxVerdictAge;
  if (is_outdated) result_.verdicts.clear();
  if (is_outdated || result_.map_epoch < std::max(daemon_epoch_, settings_epoch_))
    result_.slow_verdicts.clear();
  advance_proposal(now);
  return result.has_value();
}

// A lost proposal must not flag a daemon, or mark it down, after the evidence against it has ended.
bool MapLeader::are_proposed_verdicts_current() const {
  const auto is_proposed = [&](const FlagVerdict& verdict) {
    return verdict.is_adverse() && proposal_->flagged_entries.contains(verdict.entry);
  };
  if (std::ranges::count_if(unresponsive_detector_.get_verdicts(), is_proposed) <
      std::ssize(proposal_->flagged_entries))
    return false;
  std::set<std::pair<std::string_view, DaemonState>> current;
  for (const Verdict& verdict : result_.verdicts) current.emplace(verdict.name, verdict.state);
  return std::ranges::all_of(proposal_->adverse_verdicts, [&](const auto& verdict) {
    return current.contains({verdict.first, verdict.second});
  });
}

void MapLeader::advance_proposal(TimePoint now) {
  if (proposal_) {
    if (now < proposal_->retry_time) return;
    if (are_proposed_verdicts_current()) {
      proposal_->retry_time = now + kProposalRetryInterval;
      host_.propose_map_change(proposal_->command, proposal_->events);
      return;
    }
    fail_proposed_calls("the map change was withdrawn before it committed");
    withdrawn_proposal_ = std::exchange(proposal_, std::nullopt);
  }
  const std::span<const FlagVerdict> flag_verdicts = unresponsive_detector_.get_verdicts();
  const auto tenant_call_count =
      std::ranges::count_if(admin_calls_, is_grantable_change, &AdminCall::request);
  const bool has_cluster_work = !requests_.empty() || !flag_verdicts.empty() ||
                                !result_.slow_verdicts.empty() || !result_.verdicts.empty() ||
                                std::ssize(admin_calls_) > tenant_call_count;
  const bool has_tenant_work = tenant_call_count > 0 || !expired_entries_.empty();
  // Writes wait for these. The interval of the evaluations paces them, and each needs an earlier boot.
  const bool has_crash = std::ranges::count(result_.verdicts, StateCause::crash, &Verdict::cause) > 0;
  const bool has_new_flag =
      std::ranges::any_of(flag_verdicts, &FlagVerdict::is_adverse) && now >= next_flag_time_;
  if (has_new_flag)
    next_flag_time_ = now + kUrgentEvaluationIntervalPerDaemon * std::ssize(map_.get_entries());
  // A large value or thousands of fences would delay such an epoch on its way to the subscribers.
  const bool is_urgent = has_crash || has_new_flag;
  const Shares shares{.is_for_cluster = is_urgent || (has_cluster_work && cluster_pacer_.is_epoch_due(now)),
                      .is_for_tenants = !is_urgent && has_tenant_work && tenant_pacer_.is_epoch_due(now)};
  if (shares.is_for_cluster || shares.is_for_tenants) start_proposal(shares, now);
}

void MapLeader::add_flag_verdicts(const std::set<std::string_view>& admin_names, Proposal& proposal) const {
  for (const FlagVerdict& verdict : unresponsive_detector_.get_verdicts()) {
    const std::string& name = verdict.entry->name;
    if (admin_names.contains(name) || proposal.changes.daemons.contains(name)) continue;
    MapEntry entry = *verdict.entry;
    entry.changed_epoch = map_.get_epoch().get_next();
    set_unresponsive(
        entry, verdict.is_adverse() ? std::optional(UnresponsiveCause::unanswered_probes) : std::nullopt);
    proposal.changes.daemons[name] = {std::move(entry), verdict.evidence};
    if (verdict.is_adverse()) proposal.flagged_entries.insert(verdict.entry);
  }
  for (const SlowVerdict& verdict : result_.slow_verdicts) {
    if (admin_names.contains(verdict.name)) continue;
    MapEntry entry = *map_.find_entry(verdict.name);
    entry.changed_epoch = map_.get_epoch().get_next();
    entry.is_slow = verdict.is_slow;
    proposal.changes.daemons.insert({verdict.name, {std::move(entry), verdict.evidence}});
  }
}

void MapLeader::start_proposal(Shares shares, TimePoint now) {
  Proposal proposal{.base_epoch = map_.get_epoch(), .retry_time = now + kProposalRetryInterval};
  const MapEpoch epoch = proposal.base_epoch.get_next();
  auto& changes = proposal.changes.daemons;
  std::set<std::string_view> admin_names;
  add_admin_calls(shares, proposal);
  if (shares.is_for_tenants) add_expiries(proposal);
  for (const AdminCall& call : proposal.admin_calls)
    admin_names.insert(call.request.names().begin(), call.request.names().end());
  // The epoch that answers an administrator must show the requested state, even if the daemon already had it.
  // So that daemon's own request waits for the next epoch.
  std::erase_if(requests_, [&](const auto& request) {
    if (has_revoked_key(request.second)) return true;
    if (admin_names.contains(request.first)) return false;
    auto entry = make_requested_entry(map_, request.second);
    if (entry && is_boot_excluded(map_, proposal.changes, *entry)) {
      SEQLINK_LOG(warning, "{} cannot boot while the blocklist has entries; upgrade it to release 0.6.0",
                  request.first);
    } else if (entry) {
      changes[request.first] = {std::move(*entry)};
    }
    return true;
  });
  for (Verdict& verdict : std::exchange(result_.verdicts, {})) {
    const MapEntry& current = *map_.find_entry(verdict.name);
    if (std::max(current.changed_epoch, settings_epoch_) > verdict.map_epoch ||
        proposal.changes.cluster_record)
      continue;
    if (changes.contains(verdict.name) || admin_names.contains(verdict.name)) continue;
    MapEntry entry = change_state(current, verdict.state, verdict.cause, epoch);
    if (verdict.state != DaemonState::up) proposal.adverse_verdicts.emplace(verdict.name, verdict.state);
    if (verdict.is_connecting) set_unresponsive(entry, UnresponsiveCause::connecting);
    entry.is_stalled = verdict.stall_cause.has_value();
    entry.stall_cause = verdict.stall_cause.value_or(StallCause{});
    entry.stalled_peers = std::move(verdict.stalled_peers);
    changes[verdict.name] = {std::move(entry), std::move(verdict.evidence)};
  }
  add_flag_verdicts(admin_names, proposal);
  add_reservation(proposal);
  // An administrator's request that changes nothing is still proposed, with no record. That creates no epoch,
  // and shows that the answer was computed from the current map.
  if (!proposal.changes.has_records() && proposal.admin_calls.empty() && !proposal.reserves_next_epoch)
    return;
  add_daemon_events(map_, proposal.changes, admin_names, proposal.events);
  // Only the command of an epoch is retained, and an epoch needs a record.
  if (!proposal.changes.has_records() && !proposal.changes.request_ids.empty())
    proposal.changes.cluster_record.emplace(map_.get_cluster_record()).changed_epoch = epoch;

  proto::MapMessage body;
  body.mutable_request_ids()->Add(proposal.changes.request_ids.begin(), proposal.changes.request_ids.end());
  body.set_reserves_next_epoch(proposal.reserves_next_epoch);
  body.set_has_unique_values(host_.are_epoch_reservations_enabled() && !proposal.changes.values.empty());
  proto::MapUpdate& update = *body.mutable_update();
  update.set_base_epoch(proposal.base_epoch.value);
  update.set_epoch(epoch.value);
  for (const auto& [name, change] : changes) update.add_records(encode_record(change.entry));
  for (const auto& [key, value] : proposal.changes.values)
    update.add_value_records(encode_value_record(value));
  for (const auto& [id, change] : proposal.changes.blocklist)
    update.add_blocklist_records(encode_blocklist_record(change));
  if (proposal.changes.cluster_record)
    update.set_cluster_record(encode_cluster_record(*proposal.changes.cluster_record));
  // Only an entry that was appended after an administrator's call shows that the map was current during it.
  // An earlier proposal can have the same update if that creates no epoch, or was withdrawn. Earlier terms'
  // commands are applied before this leader starts.
  if (!proposal.changes.has_records() || (withdrawn_proposal_ && !proposal.admin_calls.empty()))
    body.set_proposal_number(++last_proposal_number_);
  proposal.command = encode_map_message(std::move(body)).payload.get_text();

  if (proposal.changes.has_records()) {
    const std::size_t daemon_count = map_.get_entries().size() + changes.size();
    if (shares.is_for_cluster) cluster_pacer_.record_epoch(daemon_count, now);
    if (shares.is_for_tenants) tenant_pacer_.record_epoch(daemon_count, now);
  }
  proposal_ = std::move(proposal);
  host_.propose_map_change(proposal_->command, proposal_->events);
}

void MapLeader::add_expiries(Proposal& proposal) {
  const MapEpoch epoch = map_.get_epoch().get_next();
  std::vector<std::string_view> client_ids;
  for (const BlocklistEntry& expired : std::exchange(expired_entries_, {})) {
    const BlocklistEntry* entry = map_.get_blocklist().find_entry(expired.client_id);
    if (entry == nullptr || *entry != expired || proposal.changes.blocklist.contains(entry->client_id))
      continue;
    proposal.changes.blocklist[entry->client_id] = {.client_id = entry->client_id, .epoch = epoch};
    client_ids.push_back(entry->client_id);
  }
  add_expiry_events(epoch, client_ids, proposal.events);
}

bool MapLeader::is_fence_proposed(std::string_view peer_name) const {
  const auto has_fence = [&](const std::optional<Proposal>& proposal) {
    return proposal && !check_not_fenced(map_.get_blocklist(), proposal->changes.blocklist, peer_name);
  };
  return has_fence(proposal_) || has_fence(withdrawn_proposal_);
}

void MapLeader::add_admin_calls(Shares shares, Proposal& proposal) {
  const auto is_take_over = [](const AdminCall& call) {
    return call.request.operation() == proto::AdminRequest::TAKE_OVER;
  };
  const Result<void> support = shares.is_for_tenants && std::ranges::any_of(admin_calls_, is_take_over)
                                   ? check_take_over_support(map_)
                                   : Result<void>();
  AnsweredKeys answered_keys;
  RequestedStates requested_states;
  for (AdminCall& call : std::exchange(admin_calls_, {})) {
    const proto::AdminRequest& request = call.request;
    if (is_grantable_change(request) && !shares.is_for_tenants) {
      admin_calls_.push_back(std::move(call));
      continue;
    }
    const bool may_change = (request.request_id() == 0 || request.has_prepared_epoch()) &&
                            are_conditions_met(map_, proposal.changes, request);
    // Every subscriber gets an epoch's fences, and the monitors keep them for kRetainedEpochCount epochs.
    const bool is_epoch_full =
        is_blocklist_change(request) &&
        proposal.changes.blocklist.size() + list_client_ids(request).size() > kMaxTakeOverLockCount;
    if (is_epoch_full || proposal.changes.values.contains(request.key()) ||
        ((may_change || is_blocklist_change(request)) && answered_keys.has_conflict(request)) ||
        (may_change && (needs_reservation(request) || requested_states.has_conflict(request)))) {
      requested_states.add_postponed_request(request);
      admin_calls_.push_back(std::move(call));
      continue;
    }
    call.outcome = is_take_over(call) && !support ? tl::make_unexpected(support.error())
                                                  : add_admin_call(call, proposal.changes);
    if (call.outcome && call.outcome->has_change) {
      add_request_events(map_.get_epoch().get_next(), proposal.changes, call.peer_name, call.request,
                         proposal.events);
    }
    if (call.outcome && !call.outcome->is_prepared && !call.outcome->earlier_epoch) {
      answered_keys.add_request(request);
      requested_states.add_request(request);
    }
    proposal.admin_calls.push_back(std::move(call));
  }
}

// Precondition: `request` is no first request, and its conditions are met.
bool MapLeader::needs_reservation(const proto::AdminRequest& request) const {
  if (!is_value_change(request) || !host_.are_epoch_reservations_enabled()) return false;
  const MapEpoch epoch = map_.get_epoch().get_next();
  if (store_.get_reserved_epoch() == epoch && epoch != inherited_reservation_) return false;
  // A copy of a request that has applied changes nothing.
  const std::uint64_t id = request.request_id();
  return id == 0 || !store_.find_request_epoch(id, map_.get_epoch()).value_or(std::nullopt);
}

// Precondition: `proposal` has all of its other changes.
void MapLeader::add_reservation(Proposal& proposal) const {
  if (!host_.are_epoch_reservations_enabled()) return;
  // The loser of a race would leave its reservation unused, and the next leader would create an empty epoch.
  const auto may_change_value = [&changes = proposal.changes](const AdminCall& call) {
    const proto::AdminRequest& request = call.request;
    return is_value_change(request) && !(request.has_expected_map_epoch() && changes.has_records()) &&
           !(request.has_expected_value_epoch() && changes.values.contains(request.key()));
  };
  const auto is_prepared = [&](const AdminCall& call) {
    return may_change_value(call) && call.outcome && call.outcome->is_prepared;
  };
  const bool has_waiting_value = std::ranges::any_of(admin_calls_, may_change_value);
  proposal.reserves_next_epoch = has_waiting_value || std::ranges::any_of(proposal.admin_calls, is_prepared);
  const MapEpoch epoch = map_.get_epoch().get_next();
  // An epoch needs a record.
  if (has_waiting_value && epoch == inherited_reservation_ && !proposal.changes.has_records())
    proposal.changes.cluster_record.emplace(map_.get_cluster_record()).changed_epoch = epoch;
}

Result<AdminOutcome> MapLeader::add_admin_call(const AdminCall& call, EpochChanges& changes) const {
  const proto::AdminRequest& request = call.request;
  if (request.operation() == proto::AdminRequest::CANCEL) {
    for (const std::uint64_t id : request.abandoned_request_ids()) {
      if (!store_.find_request_epoch(id, map_.get_epoch()).value_or(std::nullopt))
        changes.request_ids.insert(id);
    }
    return AdminOutcome{};
  }
  const std::uint64_t id = request.request_id();
  SEQLINK_RETURN_IF_ERROR(check_not_fenced(map_.get_blocklist(), changes.blocklist, call.peer_name));
  if (id != 0 && !request.has_prepared_epoch()) {
    if (!are_conditions_met(map_, changes, request)) return AdminOutcome{.has_failed_condition = true};
    // The second request decides on the limit of the blocklist again, so hundreds of calls need no copies.
    EpochChanges trial_changes = is_blocklist_change(request) ? EpochChanges() : changes;
    return add_admin_changes(map_, call.peer_name, request, trial_changes).map([&](bool has_change) {
      return AdminOutcome{.is_prepared = has_change || !request.abandoned_request_ids().empty()};
    });
  }
  if (id != 0) {
    const auto earlier_epoch = store_.find_request_epoch(id, {request.prepared_epoch()});
    SEQLINK_RETURN_IF_ERROR(earlier_epoch);
    if (*earlier_epoch && !is_value_change(request))
      return AdminOutcome{.earlier_epoch = store_.find_last_repetition(**earlier_epoch)};
    if (*earlier_epoch || changes.request_ids.contains(id))
      return AdminOutcome{.earlier_epoch = *earlier_epoch};
  }
  // A failure needs no record, because a condition that has held at prepared_epoch fails permanently: epochs
  // only grow, no lease returns, and a value that has existed since then does not count as absent.
  if (!are_conditions_met(map_, changes, request) ||
      !std::ranges::all_of(request.lease_ids(), std::bind_front(&MapHost::has_lease, &host_)) ||
      (request.has_expected_value_epoch() && request.has_prepared_epoch() &&
       store_.is_value_deleted_after(request.key(), {request.prepared_epoch()})))
    return AdminOutcome{.has_failed_condition = true};
  const Result<bool> has_change = add_admin_changes(map_, call.peer_name, request, changes);
  SEQLINK_RETURN_IF_ERROR(has_change);
  if (id != 0) changes.request_ids.insert(id);
  changes.request_ids.insert(request.abandoned_request_ids().begin(), request.abandoned_request_ids().end());
  return AdminOutcome{.has_change = *has_change};
}

Result<proto::AdminReply> MapLeader::make_admin_reply(const AdminCall& call) const {
  if (!call.outcome && is_blocklist_change(call.request)) {
    const auto& [code, message] = call.outcome.error();
    proto::AdminReply refusal;
    if (code == ErrorCode::unavailable) refusal.set_upgrade_refusal(message);
    if (code == ErrorCode::resource_exhausted) refusal.set_limit_refusal(message);
    if (refusal.ByteSizeLong() > 0) return refusal;
  }
  SEQLINK_RETURN_IF_ERROR(call.outcome);
  Result<proto::AdminReply> reply = list_records(map_, call.request);
  SEQLINK_RETURN_IF_ERROR(reply);
  reply->set_is_prepared(call.outcome->is_prepared);
  reply->set_has_failed_condition(call.outcome->has_failed_condition);
  if (call.outcome->earlier_epoch) reply->set_epoch(call.outcome->earlier_epoch->value);
  return reply;
}

// A tenant's epoch voids no verdict, also if it repeats the cluster record for lack of another.
void MapLeader::record_changed_epochs() {
  if (!map_.list_changed_entries(std::exchange(applied_epoch_, map_.get_epoch())).empty())
    daemon_epoch_ = map_.get_epoch();
  if (std::exchange(settings_, map_.get_settings()) != map_.get_settings())
    settings_epoch_ = map_.get_epoch();
}

void MapLeader::handle_applied_command(std::string_view command) {
  record_changed_epochs();
  if (withdrawn_proposal_ && map_.get_epoch() != withdrawn_proposal_->base_epoch) {
    if (command == withdrawn_proposal_->command) log_changes(withdrawn_proposal_->changes);
    withdrawn_proposal_.reset();
  }
  if (!proposal_) return;
  const bool is_own_command = command == proposal_->command;
  if (!is_own_command && map_.get_epoch() == proposal_->base_epoch) return;
  Proposal proposal = *std::exchange(proposal_, std::nullopt);
  if (!is_own_command) {
    // An earlier leader's command took the epoch. The daemons repeat their requests by themselves.
    admin_calls_.insert(admin_calls_.begin(), std::make_move_iterator(proposal.admin_calls.begin()),
                        std::make_move_iterator(proposal.admin_calls.end()));
    return;
  }
  log_changes(proposal.changes);
  for (const AdminCall& call : proposal.admin_calls) call.callback(make_admin_reply(call));
}

void MapLeader::log_changes(const EpochChanges& changes) const {
  for (const auto& [name, change] : changes.daemons) log_change(change.entry, change.evidence);
  for (const auto& [key, value] : changes.values)
    SEQLINK_LOG(info, "map epoch {}: the value {} is {}", value.epoch.value, key,
                value.value ? "set" : "deleted");
  for (const auto& [id, change] : changes.blocklist) {
    SEQLINK_LOG(warning, "map epoch {}: the client {} is {}", change.epoch.value, id,
                is_removal(change)
                    ? "no longer blocklisted"
                    : fmt::format("blocklisted for {} s", change.duration / std::chrono::seconds(1)));
  }
  if (changes.cluster_record) {
    SEQLINK_LOG(warning, "map epoch {}: the cluster settings are {}", map_.get_epoch().value,
                describe_settings(map_.get_settings()));
  }
}

void MapLeader::fail_proposed_calls(const std::string& cause) {
  for (const AdminCall& call : std::exchange(proposal_->admin_calls, {}))
    call.callback(make_error(ErrorCode::outcome_unknown, cause));
}

void MapLeader::fail_admin_requests() {
  if (proposal_) fail_proposed_calls("the leader changed before the map change committed");
  for (const AdminCall& call : std::exchange(admin_calls_, {})) {
    call.callback(
        make_error(ErrorCode::unavailable, "the leader changed before the map change was proposed"));
  }
}

}  // namespace seqlink::map
