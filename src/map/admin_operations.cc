#include "map/admin_operations.h"

#include <fmt/core.h>

#include <set>

#include "common/result.h"
#include "map/blocklist_operations.h"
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
  if (operation == AdminRequest::REMOVE) {
    entry.is_removed = true;
    entry.is_held = false;
    entry.changed_epoch = epoch;
    return entry;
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

Result<bool> add_value_change(const DaemonMap& map, const AdminRequest& request, EpochChanges& changes) {
  if (!request.has_value() && map.get_values().find_value(request.key()) == nullptr) return false;
  std::map<std::string_view, std::size_t> sizes;
  for (const ValuesByKey* values : {&map.get_values().get_values_by_key(), &std::as_const(changes.values)}) {
    for (const auto& [key, value] : *values) {
      sizes.erase(key);
      if (value.value) sizes[key] = value.value->size();
    }
  }
  sizes[request.key()] = request.value().size();
  std::size_t byte_count = 0;
  for (const auto& [key, size] : sizes) byte_count += size;
  if (sizes.size() > kMaxMapValueCount || byte_count > kMaxMapValueBytes) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("with {}, the map would have {} values of {} bytes, expected at most {} of {} bytes",
                    request.key(), sizes.size(), byte_count, kMaxMapValueCount, kMaxMapValueBytes));
  }
  changes.values[request.key()] = {request.key(),
                                   request.has_value() ? std::optional(request.value()) : std::nullopt,
                                   map.get_epoch().get_next()};
  return true;
}

// Precondition: `map` has the daemon.
const MapEntry& get_latest_entry(const DaemonMap& map, const EpochChanges& changes, std::string_view name) {
  const auto changed = changes.daemons.find(name);
  return changed == changes.daemons.end() ? *map.find_entry(name) : changed->second.entry;
}

Result<void> check_daemon(const DaemonMap& map, const EpochChanges& changes,
                          AdminRequest::Operation operation, std::string_view name) {
  if (map.find_entry(name) == nullptr || get_latest_entry(map, changes, name).is_removed) {
    return make_error(ErrorCode::not_found, fmt::format("daemon \"{:.80}\" is not in the map at epoch {}",
                                                        name, map.get_epoch().value));
  }
  if (operation != AdminRequest::REMOVE || is_retired_by_administrator(get_latest_entry(map, changes, name)))
    return {};
  return make_error(ErrorCode::invalid_argument,
                    fmt::format("{0} is still expected to run; first use `seqlink daemon retire {0}`", name));
}

}  // namespace

bool is_read_request(const AdminRequest& request) {
  return request.operation() == AdminRequest::LIST || request.operation() == AdminRequest::READ_EPOCH ||
         request.operation() == AdminRequest::READ_VALUE ||
         request.operation() == AdminRequest::READ_HISTORY ||
         request.operation() == AdminRequest::READ_BLOCKLIST;
}

std::vector<std::string> list_grant_keys(const AdminRequest& request) {
  if (request.operation() == AdminRequest::CANCEL) return {request.key()};
  if (request.operation() == AdminRequest::CHANGE_VALUE)
    return {std::string(kValueGrantPrefix) + request.key()};
  std::vector<std::string> keys;
  for (const std::string_view id : list_client_ids(request))
    keys.push_back(fmt::format("{}{}", kBlocklistGrantPrefix, id));
  if (keys.empty()) keys.emplace_back(kBlocklistGrantPrefix);
  return keys;
}

bool needs_map_features(const AdminRequest& request) {
  return is_grantable_change(request) || request.operation() == AdminRequest::REMOVE;
}

bool are_conditions_met(const DaemonMap& map, const EpochChanges& changes, const AdminRequest& request) {
  if (request.has_expected_map_epoch() &&
      (request.expected_map_epoch() != map.get_epoch().value || changes.has_records()))
    return false;
  const MapValue* value = map.get_values().find_value(request.key());
  return !request.has_expected_value_epoch() ||
         request.expected_value_epoch() == (value == nullptr ? 0 : value->epoch.value);
}

Result<void> validate_admin_change(std::string_view peer_name, const AdminRequest& request) {
  if (request.abandoned_request_ids_size() > kMaxAbandonedRequestCount) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("the request has {} abandoned_request_ids, expected at most {}",
                                  request.abandoned_request_ids_size(), kMaxAbandonedRequestCount));
  }
  if (request.operation() == AdminRequest::CANCEL) {
    // It creates an epoch, which the grant of a tenant's own keys must not allow.
    if (request.names().empty() &&
        (request.key().starts_with(kValueGrantPrefix) || request.key().starts_with(kBlocklistGrantPrefix)))
      return {};
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("a cancellation needs no names, and a key that starts with {} or {}",
                                  kValueGrantPrefix, kBlocklistGrantPrefix));
  }
  // The leader postpones its verdicts about the named daemons, and any client with a grant can send these.
  if (is_grantable_change(request) && !request.names().empty()) {
    return make_error(
        ErrorCode::invalid_argument,
        fmt::format("the change of a value or the blocklist has {} names, expected 0", request.names_size()));
  }
  if (request.operation() == AdminRequest::CHANGE_VALUE)
    return validate_value(request.key(), request.value().size());
  if (is_blocklist_change(request)) return validate_blocklist_request(request);
  if (!peer_name.starts_with(kAdminPrefix)) {
    return make_error(ErrorCode::permission_denied,
                      fmt::format("{} may not change the map: the name must start with \"{}\"",
                                  get_certificate_name(peer_name), kAdminPrefix));
  }
  if ((request.names().empty() && !is_settings_change(request)) || request.names_size() > kMaxAdminNames) {
    return make_error(ErrorCode::invalid_argument, fmt::format("the request has {} names, expected 1 to {}",
                                                               request.names_size(), kMaxAdminNames));
  }
  ClusterSettings settings;
  for (const proto::Timer& timer : request.timers()) SEQLINK_RETURN_IF_ERROR(apply_timer(timer, settings));
  return {};
}

Result<bool> add_admin_changes(const DaemonMap& map, std::string_view peer_name, const AdminRequest& request,
                               EpochChanges& changes) {
  const MapEpoch epoch = map.get_epoch().get_next();
  if (request.operation() == AdminRequest::CHANGE_VALUE) return add_value_change(map, request, changes);
  if (is_blocklist_change(request)) return add_blocklist_changes(map, request, changes);
  if (is_settings_change(request)) {
    const ClusterRecord current = changes.cluster_record.value_or(map.get_cluster_record());
    ClusterSettings settings = current.settings;
    SEQLINK_RETURN_IF_ERROR(apply_settings_operation(map, request, settings));
    if (settings == current.settings) return false;
    changes.cluster_record = {std::move(settings), current.incarnation_floor, epoch};
    return true;
  }
  for (const std::string& name : request.names())
    SEQLINK_RETURN_IF_ERROR(check_daemon(map, changes, request.operation(), name));
  bool has_change = false;
  for (const std::string& name : request.names()) {
    const MapEntry& current = get_latest_entry(map, changes, name);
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
  if (request.checks_take_over()) {
    const Result<void> support = check_take_over_support(map);
    reply.set_supports_take_over(support.has_value());
    if (!support) reply.set_upgrade_refusal(support.error().message);
  }
  const bool is_whole_map = request.operation() == AdminRequest::LIST && request.names().empty();
  for (const auto& [key, value] : map.get_values().get_values_by_key()) {
    if (is_whole_map || (request.operation() == AdminRequest::READ_VALUE && key == request.key()))
      reply.add_value_records(encode_value_record(value));
  }
  if (is_whole_map || request.operation() == AdminRequest::READ_BLOCKLIST) {
    for (const auto& [id, entry] : map.get_blocklist().get_entries())
      reply.add_blocklist_records(encode_blocklist_record(entry));
  }
  if (is_settings_change(request) || needs_map_features(request)) return reply;
  if (is_whole_map) {
    for (const auto& [name, entry] : map.get_entries()) {
      if (!entry.is_removed) reply.add_records(encode_record(entry));
    }
  }
  for (const std::string_view name :
       std::set<std::string_view>(request.names().begin(), request.names().end())) {
    // A change has been checked, and a later request of its epoch may have removed the daemon.
    if (is_read_request(request)) SEQLINK_RETURN_IF_ERROR(check_daemon(map, {}, request.operation(), name));
    reply.add_records(encode_record(*map.find_entry(name)));
  }
  return reply;
}

}  // namespace seqlink::map
