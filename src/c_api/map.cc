// The process's copy of the map, and its history.
#include <fmt/format.h>

#include <deque>

#include "c_api/context.h"
#include "c_api/handlers.h"

using namespace seqlink;
using namespace seqlink::c_api;

namespace {

// A view points into itself.
struct Immovable {
  Immovable() = default;
  Immovable(const Immovable&) = delete;
  Immovable& operator=(const Immovable&) = delete;
};

struct DaemonView : seqlink_daemon, Immovable {
  explicit DaemonView(DaemonInfo source) : info(std::move(source)) {
    for (const auto& [key, value] : info.labels) {
      key_pointers.push_back(key.c_str());
      value_pointers.push_back(value.c_str());
    }
    static_cast<seqlink_daemon&>(*this) = {.name = info.name.c_str(),
                                           .host = info.host.c_str(),
                                           .address = address_text.c_str(),
                                           .state = state_name.c_str(),
                                           .cause = cause_name.c_str(),
                                           .incarnation = info.incarnation.value,
                                           .state_epoch = info.state_epoch.value,
                                           .label_keys = key_pointers.data(),
                                           .label_values = value_pointers.data(),
                                           .label_count = info.labels.size(),
                                           .is_available = seqlink::is_available(info),
                                           .is_unresponsive = info.is_unresponsive,
                                           .is_slow = info.is_slow,
                                           .is_stalled = info.is_stalled,
                                           .is_held = info.is_held};
  }

  const DaemonInfo info;
  const std::string address_text = to_string(info.address);
  const std::string state_name{to_string(info.state)};
  const std::string cause_name{to_string(info.cause)};
  std::vector<const char*> key_pointers;
  std::vector<const char*> value_pointers;
};

struct MapValueView : seqlink_entry, Immovable {
  explicit MapValueView(MapValue source) : map_value(std::move(source)) {
    key = view_bytes(map_value.key);
    value = map_value.value ? view_bytes(*map_value.value) : seqlink_bytes{};
    version = map_value.epoch.value;
    exists = map_value.value.has_value();
  }

  const MapValue map_value;
};

struct MapView : seqlink_map, Immovable {
  explicit MapView(DaemonList list)
      : removed_names(std::move(list.removed_daemons)), blocklist_entries(std::move(list.blocklist)) {
    for (DaemonInfo& daemon : list.daemons)
      daemon_pointers.push_back(&daemon_views.emplace_back(std::move(daemon)));
    for (MapValue& value : list.values) value_pointers.push_back(&value_views.emplace_back(std::move(value)));
    for (const std::string& name : removed_names) removed_name_pointers.push_back(name.c_str());
    for (const BlocklistEntry& entry : blocklist_entries) {
      const auto duration_ms = static_cast<std::uint64_t>(entry.duration / std::chrono::milliseconds(1));
      blocklist_views.push_back({entry.client_id.c_str(), duration_ms, entry.epoch.value});
    }
    blocklist_pointers = list_pointers<seqlink_blocklist_entry>(blocklist_views);
    static_cast<seqlink_map&>(*this) = {.epoch = list.epoch.value,
                                        .daemons = daemon_pointers.data(),
                                        .daemon_count = daemon_pointers.size(),
                                        .values = value_pointers.data(),
                                        .value_count = value_pointers.size(),
                                        .removed_daemons = removed_name_pointers.data(),
                                        .removed_daemon_count = removed_name_pointers.size(),
                                        .blocklist = blocklist_pointers.data(),
                                        .blocklist_count = blocklist_pointers.size()};
  }

  const std::vector<std::string> removed_names;
  const std::vector<BlocklistEntry> blocklist_entries;
  std::vector<seqlink_blocklist_entry> blocklist_views;
  std::vector<const seqlink_blocklist_entry*> blocklist_pointers;
  std::deque<DaemonView> daemon_views;
  std::deque<MapValueView> value_views;
  std::vector<const seqlink_daemon*> daemon_pointers;
  std::vector<const seqlink_entry*> value_pointers;
  std::vector<const char*> removed_name_pointers;
};

// A forked child cannot read the map, and an empty one would be a wrong answer.
const seqlink_context& require_own_context(const seqlink_context* context) {
  take_or_throw(require_pointer(context, "context").fork_detector.check_process("the context"));
  return *context;
}

}  // namespace

MapChangeHandler c_api::make_map_change_handler(const seqlink_options& options) {
  if (options.on_map_change == nullptr) return {};
  return [options](const DaemonList& changes) {
    const MapView view(changes);
    options.on_map_change(options.user_data, &view);
  };
}

uint64_t seqlink_get_map_epoch(const seqlink_context* context) {
  if (context == nullptr) return 0;
  return context->visit_process([](const auto& process) { return process.get_map_epoch().value; });
}

seqlink_status seqlink_copy_map(const seqlink_context* context, seqlink_map** map) {
  return run_function(__func__, [&] {
    seqlink_map*& output = require_pointer(map, "map");
    output = new MapView(require_own_context(context).visit_process(
        [](const auto& process) { return process.list_daemons(); }));
  });
}

seqlink_status seqlink_find_daemon(const seqlink_context* context, const char* name,
                                   seqlink_daemon** daemon) {
  return run_function(__func__, [&]() -> Result<void> {
    seqlink_daemon*& output = require_pointer(daemon, "daemon");
    require_pointer(name, "name");
    std::optional<DaemonInfo> info = require_own_context(context).visit_process(
        [&](const auto& process) { return process.find_daemon(name); });
    if (!info)
      return make_error(ErrorCode::not_found,
                        fmt::format("the map has no daemon {:?}", std::string_view(name)));
    output = new DaemonView(std::move(*info));
    return {};
  });
}

seqlink_status seqlink_find_map_value(const seqlink_context* context, seqlink_bytes key,
                                      seqlink_entry** value) {
  return run_function(__func__, [&]() -> Result<void> {
    seqlink_entry*& output = require_pointer(value, "value");
    const std::string text = copy_bytes(key, "key", kMaxKeyBytes);
    std::optional<MapValue> found = require_own_context(context).visit_process(
        [&](const auto& process) { return process.find_map_value(text); });
    if (!found) return make_error(ErrorCode::not_found, fmt::format("the map has no value {:?}", text));
    output = new MapValueView(std::move(*found));
    return {};
  });
}

bool seqlink_is_blocklisted(const seqlink_context* context, const char* client_id) {
  return context != nullptr && client_id != nullptr &&
         context->visit_process([&](const auto& process) { return process.is_blocklisted(client_id); });
}

seqlink_status seqlink_list_map_changes(seqlink_context* context, uint64_t after_epoch,
                                        seqlink_history_callback callback, void* user_data) {
  return run_function(__func__, [&, function_name = __func__] {
    require_pointer(callback, "callback");
    const auto list_changes = [=](MonitorClient&) {
      return context->visit_process([&](const auto& process) {
        return process.list_map_changes({after_epoch}, context->get_request_timeout());
      });
    };
    const auto report_changes = [=](Result<std::vector<MapChange>>& changes) {
      if (!changes) return callback(user_data, record_error(function_name, changes.error()), nullptr, 0);
      std::deque<MapView> views;
      for (MapChange& change : *changes) {
        views.emplace_back(DaemonList{.epoch = change.epoch,
                                      .daemons = std::move(change.daemons),
                                      .values = std::move(change.values),
                                      .removed_daemons = std::move(change.removed_daemons),
                                      .blocklist = std::move(change.blocklist)});
      }
      callback(user_data, SEQLINK_OK, list_pointers<seqlink_map>(views).data(), views.size());
    };
    require_pointer(context, "context").start_blocking_request(list_changes, report_changes);
  });
}

void seqlink_free_map(seqlink_map* map) { delete static_cast<MapView*>(map); }

void seqlink_free_daemon(seqlink_daemon* daemon) { delete static_cast<DaemonView*>(daemon); }

void seqlink_free_map_value(seqlink_entry* value) { delete static_cast<MapValueView*>(value); }
