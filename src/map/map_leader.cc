#include "map/map_leader.h"

#include <algorithm>
#include <utility>

#include "common/log.h"
#include "map/timing.h"

namespace seqlink::map {
namespace {

constexpr Duration kProposalRetryInterval = std::chrono::seconds(1);
// Every epoch wakes every daemon, so the interval between epochs grows with the cluster: the whole cluster
// receives at most 10,000 updates a second. The first change after an idle interval does not wait.
constexpr Duration kMinEpochInterval = std::chrono::milliseconds(40);
constexpr Duration kEpochIntervalPerDaemon = std::chrono::microseconds(100);

Address get_address(const proto::DaemonStatus& status) {
  return {status.ip(), static_cast<std::uint16_t>(status.port())};
}

MapEntry enter_state(MapEntry entry, DaemonState state, StateCause cause, MapEpoch epoch) {
  entry.state = state;
  entry.cause = cause;
  entry.is_stalled = false;
  entry.state_epoch = epoch;
  entry.changed_epoch = epoch;
  return entry;
}

void log_change(const MapEntry& entry, std::string_view evidence) {
  const auto describe_change = [&] {
    return fmt::format("map epoch {}: {} (host {}, {}, incarnation {}) is {}, cause {}{}{}",
                       entry.changed_epoch.value, entry.name, entry.host, to_string(entry.address),
                       entry.incarnation.value, get_display_state(entry), to_string(entry.cause),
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
  SEQLINK_LOG(info, "{}", describe_change());
}

}  // namespace

Result<proto::AdminReply> list_records(const DaemonMap& map, const proto::AdminRequest& request) {
  proto::AdminReply reply;
  reply.set_epoch(map.get_epoch().value);
  if (request.names().empty()) {
    for (const auto& [name, entry] : map.get_entries()) reply.add_records(encode_record(entry));
  }
  for (const std::string_view name :
       std::set<std::string_view>(request.names().begin(), request.names().end())) {
    const MapEntry* entry = map.find_entry(name);
    if (entry == nullptr) {
      return make_error(ErrorCode::not_found,
                        fmt::format("daemon \"{:.80}\" is not in the map at epoch {}", name, reply.epoch()));
    }
    reply.add_records(encode_record(*entry));
  }
  return reply;
}

MapLeader::MapLeader(const DaemonMap& map, MapHost& host, TimePoint now)
    : map_(map), host_(host), detector_(map, now), next_evaluation_time_(now), next_proposal_time_(now) {}

void MapLeader::handle_status(const proto::DaemonStatus& status, TimePoint now) {
  detector_.record_status(status, now);
  if (get_requested_entry(status)) requests_[status.name()] = status;
}

std::optional<MapEntry> MapLeader::get_requested_entry(const proto::DaemonStatus& status) const {
  const MapEpoch epoch = map_.get_epoch().get_next();
  const MapEntry* current = map_.find_entry(status.name());
  if (status.request() == proto::DaemonStatus::BOOT) {
    if (current != nullptr && Incarnation{status.incarnation()} <= get_boot_floor(*current))
      return std::nullopt;
    return enter_state(
        {{status.name(), status.host(), get_address(status), {status.incarnation()}}, status.boot_nonce()},
        DaemonState::up, StateCause::boot, epoch);
  }
  if (current == nullptr || !is_status_of_entry(status, *current)) return std::nullopt;

  // A delayed request must not undo a later mark-down.
  if (current->state == DaemonState::down && status.request() == proto::DaemonStatus::MARK_UP &&
      status.map_epoch() >= current->state_epoch.value) {
    MapEntry entry = enter_state(*current, DaemonState::up, StateCause::recovery, epoch);
    entry.address = get_address(status);
    return entry;
  }
  if (current->state == DaemonState::retired) return std::nullopt;
  const bool is_up = current->state == DaemonState::up;
  if (is_up && status.request() == proto::DaemonStatus::MARK_DOWN) {
    return enter_state(*current, DaemonState::down, StateCause::shutdown, epoch);
  }
  const bool is_stalled = is_up && status.is_stalled();
  const bool has_new_address = !status.ip().empty() && status.map_epoch() >= current->changed_epoch.value &&
                               get_address(status) != current->address;
  if (is_stalled == current->is_stalled && !has_new_address) return std::nullopt;
  MapEntry entry = *current;
  entry.is_stalled = is_stalled;
  if (has_new_address) entry.address = get_address(status);
  entry.changed_epoch = epoch;
  return entry;
}

void MapLeader::enqueue_admin_request(std::string_view peer_name, proto::AdminRequest request,
                                      AdminCallback callback) {
  admin_calls_.push_back({std::string(peer_name), std::move(request), std::move(callback)});
}

void MapLeader::handle_tick(TimePoint now) {
  if (now >= next_evaluation_time_) {
    next_evaluation_time_ = now + kEvaluationInterval;
    verdicts_ = detector_.evaluate_daemons(now);
  }
  if (proposal_) {
    if (now < proposal_->retry_time) return;
    proposal_->retry_time = now + kProposalRetryInterval;
    host_.propose_map_command(proposal_->command);
    return;
  }
  const bool has_work = !requests_.empty() || !verdicts_.empty() || !admin_calls_.empty();
  if (has_work && now >= next_proposal_time_) start_proposal(now);
}

void MapLeader::add_state_change(const MapEntry& current, DaemonState state, StateCause cause,
                                 std::string evidence, Changes& changes) const {
  changes[current.name] = {enter_state(current, state, cause, map_.get_epoch().get_next()),
                           std::move(evidence)};
}

void MapLeader::add_admin_changes(AdminCall& call, Changes& changes) const {
  call.error.reset();
  if (const auto records = list_records(map_, call.request); !records) {
    call.error = records.error();
    return;
  }
  const DaemonState state =
      call.request.operation() == proto::AdminRequest::RETIRE ? DaemonState::retired : DaemonState::down;
  for (const std::string& name : call.request.names()) {
    const auto changed = changes.find(name);
    const MapEntry& current = changed == changes.end() ? *map_.find_entry(name) : changed->second.entry;
    if (current.state >= state) continue;
    add_state_change(current, state, StateCause::administrator, "requested by " + call.peer_name, changes);
  }
}

void MapLeader::start_proposal(TimePoint now) {
  Proposal proposal{.base_epoch = map_.get_epoch(),
                    .retry_time = now + kProposalRetryInterval,
                    .admin_calls = std::exchange(admin_calls_, {})};
  std::set<std::string_view> admin_names;
  for (AdminCall& call : proposal.admin_calls) {
    add_admin_changes(call, proposal.changes);
    admin_names.insert(call.request.names().begin(), call.request.names().end());
  }
  // The epoch that answers an administrator must show the requested state, even if the daemon already had it.
  // So that daemon's own request waits for the next epoch.
  std::erase_if(requests_, [&](const auto& request) {
    if (admin_names.contains(request.first)) return false;
    if (auto entry = get_requested_entry(request.second))
      proposal.changes[request.first] = {std::move(*entry)};
    return true;
  });
  for (Verdict& verdict : std::exchange(verdicts_, {})) {
    const MapEntry& current = *map_.find_entry(verdict.name);
    if (current.state_epoch != verdict.state_epoch || proposal.changes.contains(verdict.name)) continue;
    add_state_change(current, verdict.state, verdict.cause, std::move(verdict.evidence), proposal.changes);
  }
  // An administrator's request that changes nothing is still proposed, with no record. That creates no epoch,
  // and shows that the answer was computed from the current map.
  if (proposal.changes.empty() && proposal.admin_calls.empty()) return;

  proto::MapMessage body;
  body.mutable_update()->set_base_epoch(proposal.base_epoch.value);
  body.mutable_update()->set_epoch(proposal.base_epoch.get_next().value);
  for (const auto& [name, change] : proposal.changes)
    body.mutable_update()->add_records(encode_record(change.entry));
  proposal.command = encode_map_message(std::move(body)).payload.get_text();

  const auto daemon_count = static_cast<Duration::rep>(map_.get_entries().size() + proposal.changes.size());
  next_proposal_time_ = now + std::max(kMinEpochInterval, kEpochIntervalPerDaemon * daemon_count);
  proposal_ = std::move(proposal);
  host_.propose_map_command(proposal_->command);
}

void MapLeader::handle_applied_command(std::string_view command) {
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
  for (const auto& [name, change] : proposal.changes) log_change(change.entry, change.evidence);
  for (const AdminCall& call : proposal.admin_calls) {
    call.callback(call.error ? tl::make_unexpected(*call.error) : list_records(map_, call.request));
  }
}

void MapLeader::fail_admin_requests() {
  if (proposal_) {
    for (const AdminCall& call : std::exchange(proposal_->admin_calls, {})) {
      call.callback(
          make_error(ErrorCode::outcome_unknown, "the leader changed before the map change committed"));
    }
  }
  for (const AdminCall& call : std::exchange(admin_calls_, {})) {
    call.callback(
        make_error(ErrorCode::unavailable, "the leader changed before the map change was proposed"));
  }
}

}  // namespace seqlink::map
