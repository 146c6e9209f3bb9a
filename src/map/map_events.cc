#include "map/map_events.h"

#include <fmt/format.h>

#include <array>
#include <functional>

#include "map/blocklist_operations.h"
#include "map/daemon_requests.h"

namespace seqlink {

std::string_view to_string(EventKind kind) {
  constexpr std::array<std::string_view, kEventKindCount> kNames{
      "daemon", "settings", "map_value", "blocklist", "monitors", "access", "quota"};
  return kNames.at(static_cast<std::size_t>(kind));
}

}  // namespace seqlink

namespace seqlink::map {
namespace {

using proto::AdminRequest;

constexpr std::size_t kMaxDetailsBytes = 1024;

// `get_host` is for subjects that are daemons.
void append_event(proto::Event event, MapEpoch epoch, const std::vector<std::string_view>& subjects,
                  proto::EventBatch& batch,
                  const std::function<std::string_view(std::string_view name)>& get_host = {}) {
  event.set_map_epoch(epoch.value);
  std::set<std::string_view> hosts;
  for (const std::string_view subject : subjects) {
    if (event.subjects_size() == kMaxSubjectsPerEvent) {
      batch.add_events(event.SerializeAsString());
      event.clear_subjects();
      event.clear_hosts();
      hosts.clear();
    }
    event.add_subjects()->assign(subject);
    if (get_host && hosts.insert(get_host(subject)).second) event.add_hosts()->assign(get_host(subject));
  }
  batch.add_events(event.SerializeAsString());
}

// Precondition: `changes` has each of `names`.
void append_daemon_event(proto::Event event, MapEpoch epoch, const std::vector<std::string_view>& names,
                         const EpochChanges& changes, proto::EventBatch& batch) {
  append_event(std::move(event), epoch, names, batch, [&](std::string_view name) -> std::string_view {
    return changes.daemons.find(name)->second.entry.host;
  });
}

std::string describe_daemon_operation(AdminRequest::Operation operation) {
  switch (operation) {
    case AdminRequest::MARK_DOWN:
      return "down";
    case AdminRequest::RETIRE:
      return "retired";
    case AdminRequest::HOLD:
      return "held";
    case AdminRequest::RELEASE:
      return "released";
    default:
      return "removed";
  }
}

std::string describe_timers(const AdminRequest& request) {
  std::map<std::string_view, std::uint64_t> values_ms;
  for (const proto::Timer& timer : request.timers()) values_ms[timer.name()] = timer.value_ms();
  std::vector<std::string> parts;
  parts.reserve(values_ms.size());
  for (const auto& [name, value_ms] : values_ms) {
    parts.push_back(value_ms == 0 ? fmt::format("{} = default", name)
                                  : fmt::format("{} = {}", name, static_cast<double>(value_ms) / 1000));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

struct Description {
  std::string change;
  std::string_view cause;

  friend auto operator<=>(const Description&, const Description&) = default;
};

// `old` is null for a new name.
Description describe_daemon_change(const MapEntry* old, const MapEntry& entry) {
  if (old == nullptr || old->state_epoch != entry.state_epoch || old->incarnation != entry.incarnation)
    return {std::string(to_string(entry.state)), to_string(entry.cause)};
  std::vector<std::string_view> changes;
  std::string_view cause;
  if (entry.is_unresponsive && (!old->is_unresponsive || is_connecting(*old) != is_connecting(entry))) {
    changes.emplace_back("unresponsive");
    cause = to_string(entry.unresponsive_cause);
  } else if (old->is_unresponsive && !entry.is_unresponsive) {
    changes.emplace_back(is_connecting(*old) ? "connected" : "responsive");
  }
  if (entry.is_stalled && (!old->is_stalled || old->stall_cause != entry.stall_cause ||
                           old->stalled_peers != entry.stalled_peers)) {
    changes.emplace_back("stalled");
    cause = to_string(entry.stall_cause);
  } else if (old->is_stalled && !entry.is_stalled) {
    changes.emplace_back("not stalled");
  }
  if (old->is_slow != entry.is_slow) changes.emplace_back(entry.is_slow ? "slow" : "not slow");
  if (old->address != entry.address) changes.emplace_back("new address");
  return {changes.empty() ? "updated" : fmt::to_string(fmt::join(changes, ", ")), cause};
}

std::string describe_details(const MapEntry* old, const EpochChanges::DaemonChange& change) {
  const MapEntry& entry = change.entry;
  if (old != nullptr && old->incarnation == entry.incarnation && old->address == entry.address)
    return change.evidence.substr(0, kMaxDetailsBytes);
  return fmt::format("host {}, {}, incarnation {}", entry.host, to_string(entry.address),
                     entry.incarnation.value);
}

}  // namespace

proto::Event make_event(EventKind kind, std::string change, std::string_view actor) {
  proto::Event event;
  event.set_kind(static_cast<std::uint32_t>(kind));
  event.set_change(std::move(change));
  event.mutable_actor()->assign(get_certificate_name(actor));
  return event;
}

void add_request_events(MapEpoch epoch, const EpochChanges& changes, std::string_view peer_name,
                        const AdminRequest& request, proto::EventBatch& batch) {
  const std::set<std::string_view> names(request.names().begin(), request.names().end());
  std::vector<std::string_view> subjects(names.begin(), names.end());
  proto::Event event;
  switch (request.operation()) {
    case AdminRequest::SET_TIMERS:
      event = make_event(EventKind::settings, describe_timers(request), peer_name);
      subjects.clear();
      break;
    case AdminRequest::START_MAINTENANCE:
      event = make_event(EventKind::settings, "maintenance started", peer_name);
      break;
    case AdminRequest::END_MAINTENANCE:
      event = make_event(EventKind::settings, "maintenance ended", peer_name);
      break;
    case AdminRequest::CHANGE_VALUE:
      event = make_event(EventKind::map_value, request.has_value() ? "set" : "deleted", peer_name);
      if (request.has_value()) event.set_details(fmt::format("{} bytes", request.value().size()));
      subjects = {request.key()};
      break;
    case AdminRequest::CHANGE_BLOCKLIST:
    case AdminRequest::TAKE_OVER: {
      subjects = list_client_ids(request);
      // An entry that existed can last longer than the request has asked for.
      Duration duration = Duration::max();
      for (const std::string_view id : subjects)
        duration = std::min(duration, changes.blocklist.find(id)->second.duration);
      const bool is_fence = duration != Duration::zero();
      event = make_event(EventKind::blocklist, is_fence ? "added" : "removed", peer_name);
      if (is_fence) event.set_details(fmt::format("for {} s", duration / std::chrono::seconds(1)));
      break;
    }
    default:
      event = make_event(EventKind::daemon, describe_daemon_operation(request.operation()), peer_name);
      std::erase_if(subjects, [&](std::string_view name) { return !changes.daemons.contains(name); });
      return append_daemon_event(std::move(event), epoch, subjects, changes, batch);
  }
  append_event(std::move(event), epoch, subjects, batch);
}

void add_expiry_events(MapEpoch epoch, const std::vector<std::string_view>& client_ids,
                       proto::EventBatch& batch) {
  if (client_ids.empty()) return;
  proto::Event event = make_event(EventKind::blocklist, "removed");
  event.set_cause("expiry");
  append_event(std::move(event), epoch, client_ids, batch);
}

void add_restore_events(const DaemonMap& map, proto::EventBatch& batch) {
  proto::Event event = make_event(EventKind::monitors, "restored");
  event.mutable_cause()->assign(to_string(StateCause::restore));
  append_event(event, map.get_epoch(), {}, batch);
  std::vector<std::string_view> names;
  for (const auto& [name, entry] : map.get_entries()) {
    if (entry.cause == StateCause::restore) names.push_back(name);
  }
  if (names.empty()) return;
  event.set_kind(static_cast<std::uint32_t>(EventKind::daemon));
  event.mutable_change()->assign(to_string(DaemonState::retired));
  append_event(std::move(event), map.get_epoch(), names, batch,
               [&](std::string_view name) -> std::string_view { return map.find_entry(name)->host; });
}

void add_daemon_events(const DaemonMap& map, const EpochChanges& changes,
                       const std::set<std::string_view>& requested_names, proto::EventBatch& batch) {
  std::map<Description, std::vector<std::string_view>> groups;
  for (const auto& [name, change] : changes.daemons) {
    if (!requested_names.contains(name))
      groups[describe_daemon_change(map.find_entry(name), change.entry)].push_back(name);
  }
  for (const auto& [description, names] : groups) {
    proto::Event event = make_event(EventKind::daemon, description.change);
    event.mutable_cause()->assign(description.cause);
    if (names.size() > kMaxDetailedEventCount) {
      append_daemon_event(std::move(event), map.get_epoch().get_next(), names, changes, batch);
      continue;
    }
    for (const std::string_view name : names) {
      event.set_details(describe_details(map.find_entry(name), changes.daemons.find(name)->second));
      append_daemon_event(event, map.get_epoch().get_next(), {name}, changes, batch);
    }
  }
}

}  // namespace seqlink::map
