#include "bind_map.h"

#include "queue_messenger.h"
#include "seqlink/daemon_admin.h"

namespace seqlink::python {
namespace {

using py::literals::operator""_a;
using OptionalEpoch = std::optional<std::uint64_t>;

constexpr double kDefaultHistoryTimeoutSeconds = 10;

// A type of its own gives it a Python class of its own.
struct QueueClusterClient : QueueMessenger {
  using QueueMessenger::QueueMessenger;
};

std::optional<MapEpoch> to_epoch(OptionalEpoch number) {
  return number ? std::optional(MapEpoch{*number}) : std::nullopt;
}

template <typename T>
py::class_<T> bind_class_with_epoch(py::module_& module, const char* name) {
  py::class_<T> python_class(module, name, py::dynamic_attr(), untrack_before_destruction());
  python_class.def_property_readonly("epoch", [](const T& self) { return self.epoch.value; });
  return python_class;
}

void bind_types(py::module_& module) {
  auto value_class = bind_class_with_epoch<MapValue>(module, "MapValue");
  value_class.def_readonly("key", &MapValue::key);
  add_cached_property(value_class, "value",
                      [](const MapValue& self) { return std::optional<py::bytes>(self.value); });

  bind_class_with_epoch<MapValueResult>(module, "MapValueResult")
      .def_readonly("is_applied", &MapValueResult::is_applied)
      .def("__bool__", [](const MapValueResult& self) { return self.is_applied; });

  const auto get_seconds = [](Duration BlocklistEntry::* member) {
    return
        [member](const BlocklistEntry& self) { return std::chrono::duration<double>(self.*member).count(); };
  };
  bind_class_with_epoch<BlocklistEntry>(module, "BlocklistEntry")
      .def_readonly("client_id", &BlocklistEntry::client_id)
      .def_property_readonly("duration", get_seconds(&BlocklistEntry::duration))
      .def_property_readonly("remaining_time", get_seconds(&BlocklistEntry::remaining_time));

  auto map_class = bind_class_with_epoch<DaemonList>(module, "ClusterMap");
  add_cached_property(map_class, "daemons", &DaemonList::daemons);
  add_cached_property(map_class, "values", &DaemonList::values);
  add_cached_property(map_class, "blocklist", &DaemonList::blocklist);

  auto change_class = bind_class_with_epoch<MapChange>(module, "MapChange");
  add_cached_property(change_class, "daemons", &MapChange::daemons);
  add_cached_property(change_class, "removed_daemons", &MapChange::removed_daemons);
  add_cached_property(change_class, "values", &MapChange::values);
  add_cached_property(change_class, "blocklist", &MapChange::blocklist);

  for (const char* name : {"BlocklistEntry", "ClusterMap", "MapChange", "MapValue", "MapValueResult"})
    add_representation(module.attr(name));
}

void bind_monitor_calls(py::class_<ClosableClient>& python_class) {
  using Self = const ClosableClient&;
  python_class
      .def(
          "set_map_value",
          [](Self self, std::string key, std::optional<std::string> value, OptionalEpoch map_epoch,
             OptionalEpoch value_epoch) {
            return self.call_client([&](MonitorClient& client) {
              return client.set_map_value(std::move(key), std::move(value),
                                          {to_epoch(map_epoch), to_epoch(value_epoch)});
            });
          },
          "key"_a, "value"_a, py::kw_only(), "expected_map_epoch"_a = py::none(),
          "expected_value_epoch"_a = py::none())
      .def(
          "get_map_value",
          [](Self self, std::string key) {
            return self.call_client(
                [&](MonitorClient& client) { return client.get_map_value(std::move(key)); });
          },
          "key"_a)
      .def("get_map",
           [](Self self) {
             return self.call_client([](MonitorClient& client) { return client.list_daemons(); });
           })
      .def(
          "list_map_changes",
          [](Self self, OptionalEpoch after_epoch) {
            return self.call_client(
                [&](MonitorClient& client) { return client.list_map_changes(to_epoch(after_epoch)); });
          },
          "after_epoch"_a = py::none())
      .def(
          "remove_daemons",
          [](Self self, const std::vector<std::string>& names) {
            return self
                .call_client([&](MonitorClient& client) { return DaemonAdmin(client).remove_daemons(names); })
                .value;
          },
          "names"_a);
}

void bind_blocklist_calls(py::class_<ClosableClient>& python_class) {
  using Self = const ClosableClient&;
  python_class
      .def(
          "blocklist_client",
          [](Self self, const ClientId& client_id, double duration_seconds) {
            const Duration duration = convert_seconds("duration", duration_seconds);
            return self
                .call_client(
                    [&](MonitorClient& client) { return client.blocklist_client(client_id, duration); })
                .value;
          },
          "client_id"_a, "duration"_a = std::chrono::duration<double>(kDefaultBlocklistDuration).count())
      .def(
          "unblocklist_client",
          [](Self self, const ClientId& client_id) {
            return self
                .call_client([&](MonitorClient& client) { return client.unblocklist_client(client_id); })
                .value;
          },
          "client_id"_a)
      .def("list_blocklist",
           [](Self self) {
             return self.call_client([](MonitorClient& client) { return client.list_blocklist(); });
           })
      .def_property_readonly("client_id", [](Self self) {
        return self.call_client(
            [](MonitorClient& client) { return Result<ClientId>(client.get_client_id()); });
      });
}

void wait_for_map(const QueueClusterClient& self, std::optional<double> timeout_seconds,
                  std::uint64_t min_epoch) {
  const ClusterClient& client = self.get_cluster_client();
  Result<void> result;
  retry_until_timeout(timeout_seconds, [&](Duration timeout) {
    result = client.wait_for_map_epoch({min_epoch}, timeout);
    return result || result.error().code != ErrorCode::timed_out;
  });
  get_value_or_raise(result);
}

void bind_cluster_client(py::module_& module) {
  using Self = const QueueClusterClient&;
  const auto create_client = [](const std::filesystem::path& config_path, bool confirm_on_receive,
                                std::optional<double> flush_timeout, std::uint64_t client_index) {
    ProcessConfig config =
        get_value_or_raise(call_without_gil([&] { return load_process_config(config_path); }));
    config.messenger.client_index = client_index;
    return std::make_unique<QueueClusterClient>(config, confirm_on_receive, flush_timeout);
  };
  py::class_<QueueClusterClient, QueueMessenger>(module, "ClusterClient")
      .def(py::init(create_client), "config_path"_a, py::kw_only(), "confirm_on_receive"_a = true,
           "flush_timeout"_a = kDefaultFlushTimeoutSeconds, "client_index"_a = 0)
      .def("wait_for_map", &wait_for_map, "timeout"_a = py::none(), py::kw_only(), "min_epoch"_a = 0)
      .def(
          "get_monitor_client", [](Self self) { return ClosableClient(self.share_monitor_client()); },
          py::keep_alive<0, 1>())
      .def("get_map_epoch", [](Self self) { return self.get_cluster_client().get_map_epoch().value; })
      .def("get_map",
           [](Self self) {
             const ClusterClient& client = self.get_cluster_client();
             return call_without_gil([&] { return client.list_daemons(); });
           })
      .def(
          "find_daemon",
          [](Self self, std::string_view name) { return self.get_cluster_client().find_daemon(name); },
          "name"_a)
      .def(
          "is_blocklisted",
          [](Self self, std::string_view client_id) {
            return self.get_cluster_client().is_blocklisted(client_id);
          },
          "client_id"_a)
      .def(
          "find_map_value",
          [](Self self, std::string_view key) { return self.get_cluster_client().find_map_value(key); },
          "key"_a)
      .def(
          "list_map_changes",
          [](Self self, std::uint64_t after_epoch, double timeout_seconds) {
            const Duration timeout = convert_seconds("timeout", timeout_seconds);
            const ClusterClient& client = self.get_cluster_client();
            return get_value_or_raise(
                call_without_gil([&] { return client.list_map_changes({after_epoch}, timeout); }));
          },
          "after_epoch"_a, "timeout"_a = kDefaultHistoryTimeoutSeconds);
}

}  // namespace

void bind_map(py::module_& module, py::class_<ClosableClient>& monitor_client) {
  bind_types(module);
  bind_monitor_calls(monitor_client);
  bind_blocklist_calls(monitor_client);
  bind_cluster_client(module);
}

}  // namespace seqlink::python
