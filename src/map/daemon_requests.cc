#include "map/daemon_requests.h"

#include <algorithm>

namespace seqlink::map {
namespace {

using proto::DaemonStatus;

// Above kMaxFreeIncarnation, a boot may advance by only kMaxIncarnationStep, so every name keeps a successor.
constexpr std::uint64_t kMaxFreeIncarnation = (std::uint64_t{1} << 63) + (std::uint64_t{1} << 31);
constexpr std::uint64_t kMaxIncarnationStep = std::uint64_t{1} << 16;

Address get_address(const DaemonStatus& status) {
  return {status.ip(), static_cast<std::uint16_t>(status.port())};
}

void add_superseded_boot(MapEntry& entry, std::uint64_t boot_nonce, Incarnation incarnation) {
  constexpr std::size_t kMaxSupersededBootCount = 4;
  entry.superseded_boots.push_back(boot_nonce + incarnation.value);
  if (entry.superseded_boots.size() > kMaxSupersededBootCount)
    entry.superseded_boots.erase(entry.superseded_boots.begin());
}

std::optional<MapEntry> make_boot_entry(const DaemonMap& map, const DaemonStatus& status) {
  const std::uint64_t floor = map.get_boot_floor(status.name()).value;
  if (status.incarnation() <= floor ||
      status.incarnation() > std::max(kMaxFreeIncarnation, floor + kMaxIncarnationStep))
    return std::nullopt;
  const MapEpoch epoch = map.get_epoch().get_next();
  MapEntry entry{{.name = status.name(),
                  .host = status.host(),
                  .address = get_address(status),
                  .incarnation = {status.incarnation()},
                  .state_epoch = epoch},
                 status.boot_nonce(),
                 epoch};
  apply_metadata(status.metadata(), entry);
  entry.boot_start_time_us = status.boot_start_time_us();
  entry.supports_flags = true;
  if (status.is_connecting()) set_unresponsive(entry, UnresponsiveCause::connecting);
  const MapEntry* previous = map.find_entry(status.name());
  if (previous == nullptr) return entry;
  // A delayed request, or one from a stale map, must not undo a later boot or retirement.
  if (status.map_epoch() < previous->changed_epoch.value ||
      has_superseded_boot(*previous, entry.boot_nonce, entry.incarnation))
    return std::nullopt;
  if (status.is_older_boot() && !has_process_ended(*previous)) {
    // The later process may be dead. Its recovery or its retirement decides, and the daemon repeats its
    // request.
    if (previous->cause == StateCause::silence || previous->cause == StateCause::peer_reports)
      return std::nullopt;
    MapEntry kept_entry = *previous;
    add_superseded_boot(kept_entry, entry.boot_nonce, entry.incarnation);
    kept_entry.changed_epoch = epoch;
    return kept_entry;
  }
  entry.superseded_boots = previous->superseded_boots;
  if (previous->boot_nonce != entry.boot_nonce)
    add_superseded_boot(entry, previous->boot_nonce, previous->incarnation);
  entry.is_held = previous->is_held;
  if (entry.is_held) return change_state(entry, DaemonState::down, StateCause::hold, epoch);
  // The fault that retired this process may persist, and a new incarnation is no evidence of its end.
  if (previous->cause == StateCause::down_timeout && previous->boot_nonce == entry.boot_nonce)
    return change_state(entry, DaemonState::down, StateCause::boot, epoch);
  return entry;
}

// The sender has seen an epoch that `map` does not have. If this leader merely lags, the proposal is stale
// and changes nothing. So an entry that commits proves that the monitors have lost committed epochs.
std::optional<MapEntry> make_history_lost_entry(const MapEntry& current, const DaemonStatus& status,
                                                MapEpoch epoch) {
  const bool is_recorded =
      current.cause == StateCause::history_lost && current.boot_nonce == status.boot_nonce();
  if (is_recorded || status.incarnation() < current.incarnation.value ||
      status.incarnation() > kMaxFreeIncarnation)
    return std::nullopt;
  MapEntry entry = change_state(current, DaemonState::retired, StateCause::history_lost, epoch);
  entry.incarnation = {status.incarnation()};
  entry.boot_nonce = status.boot_nonce();
  return entry;
}

}  // namespace

void set_unresponsive(MapEntry& entry, std::optional<UnresponsiveCause> cause) {
  entry.is_unresponsive = cause.has_value();
  entry.unresponsive_cause = cause.value_or(UnresponsiveCause{});
}

bool is_connecting(const DaemonInfo& daemon) {
  return daemon.is_unresponsive && daemon.unresponsive_cause == UnresponsiveCause::connecting;
}

MapEntry change_state(MapEntry entry, DaemonState state, StateCause cause, MapEpoch epoch) {
  if (entry.state != state) entry.state_epoch = epoch;
  entry.state = state;
  entry.cause = cause;
  entry.is_stalled = false;
  entry.stall_cause = {};
  entry.stalled_peers.clear();
  if (state != DaemonState::up) set_unresponsive(entry, std::nullopt);
  entry.is_slow &= state == DaemonState::up;
  entry.changed_epoch = epoch;
  return entry;
}

bool has_process_ended(const MapEntry& entry) {
  return entry.cause == StateCause::crash || entry.cause == StateCause::shutdown ||
         entry.cause == StateCause::down_timeout;
}

bool has_superseded_boot(const MapEntry& entry, std::uint64_t boot_nonce, Incarnation incarnation) {
  return std::ranges::count(entry.superseded_boots, boot_nonce + incarnation.value) > 0;
}

bool is_suspected(const MapEntry& entry) {
  return entry.state == DaemonState::down && entry.cause != StateCause::administrator;
}

std::optional<MapEntry> make_requested_entry(const DaemonMap& map, const DaemonStatus& status) {
  const MapEpoch epoch = map.get_epoch().get_next();
  const MapEntry* current = map.find_entry(status.name());
  if (status.has_other_history() || status.map_epoch() >= epoch.value)
    return current == nullptr ? std::nullopt : make_history_lost_entry(*current, status, epoch);
  if (status.request() == DaemonStatus::BOOT) return make_boot_entry(map, status);
  if (current == nullptr || !is_status_of_entry(status, *current) || current->state == DaemonState::retired)
    return std::nullopt;
  const bool is_up = current->state == DaemonState::up;
  // Also if it is down, so that its earlier request to be marked up no longer counts.
  if (status.request() == DaemonStatus::MARK_DOWN && (is_up || current->cause != StateCause::shutdown))
    return change_state(*current, DaemonState::down, StateCause::shutdown, epoch);
  // A delayed status must not undo a later change.
  if (status.map_epoch() < current->changed_epoch.value) return std::nullopt;

  const bool has_connected = is_connecting(*current) && !status.is_connecting();
  if (status.ip().empty() && status.request() != DaemonStatus::MARK_UP && !has_connected) return std::nullopt;
  MapEntry entry = *current;
  if (has_connected) set_unresponsive(entry, std::nullopt);
  if (!status.ip().empty()) entry.address = get_address(status);
  if (!is_up && status.request() == DaemonStatus::MARK_UP && !is_suspected(entry) && !entry.is_held) {
    if (status.is_connecting()) set_unresponsive(entry, UnresponsiveCause::connecting);
    return change_state(entry, DaemonState::up, StateCause::recovery, epoch);
  }
  if (entry == *current) return std::nullopt;
  entry.changed_epoch = epoch;
  return entry;
}

}  // namespace seqlink::map
