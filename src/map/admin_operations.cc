#include "map/admin_operations.h"

#include <fmt/core.h>

#include <set>

#include "common/result.h"
#include "map/daemon_requests.h"

namespace seqlink::map {
namespace {

using proto::AdminRequest;

constexpr int kMaxAdminNames = 10'000;

bool is_settings_change(const AdminRequest& request) {
  return request.operation() == AdminRequest::SET_TIMERS ||
         request.operation() == AdminRequest::START_MAINTENANCE ||
         request.operation() == AdminRequest::END_MAINTENANCE;
}

MapEntry apply_daemon_operation(MapEntry entry, AdminRequest::Operation operation, MapEpoch epoch) {
  if (operation == AdminRequest::RETIRE) {
    return is_retired_by_administrator(entry)
               ? entry
               : change_state(entry, DaemonState::retired, StateCause::administrator, epoch);
  }
  if (operation == AdminRequest::MARK_DOWN) {
    return entry.state == DaemonState::up
               ? change_state(entry, DaemonState::down, StateCause::administrator, epoch)
               : entry;
  }
  const bool is_held = operation == AdminRequest::HOLD;
  if (entry.is_held == is_held) return entry;
  entry.is_held = is_held;
  entry.changed_epoch = epoch;
  if (entry.state != DaemonState::up) return entry;
  return change_state(entry, DaemonState::down, StateCause::hold, epoch);
}

Result<void> apply_settings_operation(const DaemonMap& map, const AdminRequest& request,
                                      ClusterSettings& settings) {
  if (request.operation() == AdminRequest::SET_TIMERS) {
    for (const proto::Timer& timer : request.timers()) SEQLINK_RETURN_IF_ERROR(apply_timer(timer, settings));
    return {};
  }
  const bool is_start = request.operation() == AdminRequest::START_MAINTENANCE;
  if (request.names().empty()) settings.is_in_maintenance = is_start;
  std::set<std::string> known_hosts = settings.maintenance_hosts;
  for (const auto& [name, entry] : map.get_entries()) known_hosts.insert(entry.host);
  for (const std::string& host : request.names()) {
    if (!known_hosts.contains(host)) {
      return make_error(
          ErrorCode::not_found,
          fmt::format("host \"{:.80}\" has no daemon in the map at epoch {}", host, map.get_epoch().value));
    }
    if (is_start) {
      settings.maintenance_hosts.insert(host);
    } else {
      settings.maintenance_hosts.erase(host);
    }
  }
  return {};
}

}  // namespace

Result<void> validate_admin_change(std::string_view peer_name, const AdminRequest& request) {
  if (!peer_name.starts_with(kAdminPrefix)) {
    return make_error(ErrorCode::permission_denied,
                      fmt::format("{} may not change the map: the name must start with \"{}\"",
                                  get_certificate_name(peer_name), kAdminPrefix));
  }
  if ((request.names().empty() && !is_settings_change(request)) || request.names_size() > kMaxAdminNames) {
    return make_error(ErrorCode::invalid_argument, fmt::format("the request has {} names, expected 1 to {}",
                                                               request.names_size(), kMaxAdminNames));
  }
  if (request.abandoned_request_ids_size() > kMaxAbandonedRequestCount) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the request has {} abandoned_request_ids, expected at most {}",
                                  request.abandoned_request_ids_size(), kMaxAbandonedRequestCount));
  }
  ClusterSettings settings;
  for (const proto::Timer& timer : request.timers()) SEQLINK_RETURN_IF_ERROR(apply_timer(timer, settings));
  return {};
}

Result<bool> add_admin_changes(const DaemonMap& map, std::string_view peer_name, const AdminRequest& request,
                               EpochChanges& changes) {
  const MapEpoch epoch = map.get_epoch().get_next();
  if (is_settings_change(request)) {
    const ClusterRecord current = changes.cluster_record.value_or(map.get_cluster_record());
    ClusterSettings settings = current.settings;
    SEQLINK_RETURN_IF_ERROR(apply_settings_operation(map, request, settings));
    if (settings == current.settings) return false;
    changes.cluster_record = {std::move(settings), current.incarnation_floor, epoch};
    return true;
  }
  SEQLINK_RETURN_IF_ERROR(list_records(map, request));
  bool has_change = false;
  for (const std::string& name : request.names()) {
    const auto changed = changes.daemons.find(name);
    const MapEntry& current =
        changed == changes.daemons.end() ? *map.find_entry(name) : changed->second.entry;
    MapEntry entry = apply_daemon_operation(current, request.operation(), epoch);
    if (entry == current) continue;
    changes.daemons[name] = {std::move(entry), fmt::format("requested by {}", peer_name)};
    has_change = true;
  }
  return has_change;
}

Result<proto::AdminReply> list_records(const DaemonMap& map, const AdminRequest& request) {
  proto::AdminReply reply;
  reply.set_epoch(map.get_epoch().value);
  reply.set_cluster_record(encode_cluster_record(map.get_cluster_record()));
  if (is_settings_change(request)) return reply;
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

}  // namespace seqlink::map
