// Quotas, the event log and slow calls.
#include <algorithm>

#include "client/quota_table.h"
#include "closable_client.h"
#include "seqlink/slow_call.h"

namespace seqlink::python {
namespace {

using py::literals::operator""_a;
using Self = const ClosableClient&;

double to_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }
double to_timestamp(EventTime time) { return std::chrono::duration<double>(time.time_since_epoch()).count(); }

void set_quota(Self self, std::string name, const py::kwargs& limits) {
  Quota quota{.name = std::move(name)};
  for (const auto& [key, value] : limits) {
    const auto limit_name = key.cast<std::string>();
    const auto* field = std::ranges::find(client::kQuotaFields, limit_name, &client::QuotaField::name);
    if (field == client::kQuotaFields.end())
      throw py::type_error("set_quota() got an unexpected keyword argument '" + limit_name + "'");
    try {
      quota.*field->member = value.cast<std::optional<std::uint64_t>>();
    } catch (const py::cast_error&) {
      throw py::type_error(limit_name + " must be None or an unsigned 64-bit integer, got " +
                           std::string(py::repr(value)));
    }
  }
  self.call_client([&](MonitorClient& client) { return client.set_quota(quota); });
}

EventKind parse_event_kind(const std::string& name) {
  std::string known_names;
  for (int index = 0; index < kEventKindCount; ++index) {
    const auto kind = static_cast<EventKind>(index);
    if (to_string(kind) == name) return kind;
    known_names.append(index == 0 ? "" : ", ").append(to_string(kind));
  }
  throw py::value_error("kind must be one of " + known_names + ", got " + name);
}

EventList list_events(Self self, double min_time, std::uint64_t after_number,
                      const std::optional<std::string>& kind, std::string subject) {
  constexpr double kMaxTimestamp = 1e12;
  if (!(min_time >= 0 && min_time <= kMaxTimestamp))
    throw py::value_error("min_time must be seconds since 1970, got " + std::to_string(min_time));
  const EventFilter filter{
      .min_time =
          EventTime(std::chrono::round<std::chrono::microseconds>(std::chrono::duration<double>(min_time))),
      .after_number = after_number,
      .kind = kind ? std::optional(parse_event_kind(*kind)) : std::nullopt,
      .subject = std::move(subject)};
  return self.call_client([&](MonitorClient& client) { return client.list_events(filter); });
}

void bind_types(py::module_& module) {
  py::class_<Quota> quota_class(module, "Quota");
  quota_class.def_readonly("name", &Quota::name);
  for (const client::QuotaField& field : client::kQuotaFields)
    quota_class.def_readonly(field.name, field.member);
  py::class_<QuotaUsage>(module, "QuotaUsage")
      .def_readonly("name", &QuotaUsage::name)
      .def_readonly("stored_bytes", &QuotaUsage::stored_bytes)
      .def_readonly("result_bytes", &QuotaUsage::result_bytes)
      .def_readonly("lease_count", &QuotaUsage::lease_count)
      .def_readonly("watch_count", &QuotaUsage::watch_count)
      .def_readonly("limits", &QuotaUsage::limits);
  py::class_<QuotaList>(module, "QuotaList")
      .def_property_readonly("quotas", [](const QuotaList& self) { return self.quotas; })
      .def_property_readonly("usages", [](const QuotaList& self) { return self.usages; });

  py::class_<ClusterEvent>(module, "ClusterEvent")
      .def_readonly("number", &ClusterEvent::number)
      .def_property_readonly("time", [](const ClusterEvent& self) { return to_timestamp(self.time); })
      .def_property_readonly("kind", [](const ClusterEvent& self) { return to_string(self.kind); })
      .def_readonly("subjects", &ClusterEvent::subjects)
      .def_readonly("change", &ClusterEvent::change)
      .def_readonly("cause", &ClusterEvent::cause)
      .def_readonly("actor", &ClusterEvent::actor)
      .def_readonly("details", &ClusterEvent::details)
      .def_property_readonly("map_epoch", [](const ClusterEvent& self) { return self.map_epoch.value; });
  py::class_<EventList>(module, "EventList")
      .def_readonly("events", &EventList::events)
      .def_property_readonly("discarded_time", [](const EventList& self) {
        return self.discarded_time ? std::optional(to_timestamp(*self.discarded_time)) : std::nullopt;
      });

  py::class_<SlowCall>(module, "SlowCall")
      .def_readonly("peer_name", &SlowCall::peer_name)
      .def_readonly("is_incoming", &SlowCall::is_incoming)
      .def_readonly("channel", &SlowCall::channel)
      .def_readonly("result", &SlowCall::result)
      .def_property_readonly(
          "start_time", [](const SlowCall& self) { return to_seconds(self.start_time.time_since_epoch()); })
      .def_property_readonly("total_time",
                             [](const SlowCall& self) { return to_seconds(self.get_total_time()); })
      .def_property_readonly("slowest_stage",
                             [](const SlowCall& self) { return to_string(self.get_slowest_stage()); })
      .def_property_readonly("stage_times", [](const SlowCall& self) {
        std::map<std::string_view, double> times;
        for (std::size_t index = 0; index < kCallStageCount; ++index)
          times[to_string(static_cast<CallStage>(index))] = to_seconds(self.stage_times[index]);
        return times;
      });
  for (const char* name : {"SlowCall", "Quota", "QuotaUsage", "QuotaList", "ClusterEvent", "EventList"})
    add_representation(module.attr(name));
}

}  // namespace

void bind_operation_calls(py::module_& module, py::class_<ClosableClient>& client_class) {
  bind_types(module);
  client_class.def("set_quota", &set_quota, "name"_a)
      .def(
          "remove_quota",
          [](Self self, const std::string& name) {
            self.call_client([&](MonitorClient& client) { return client.remove_quota(name); });
          },
          "name"_a)
      .def("list_quotas",
           [](Self self) {
             return self.call_client([](MonitorClient& client) { return client.list_quotas(); });
           })
      .def("list_events", &list_events, py::kw_only(), "min_time"_a = 0.0, "after_number"_a = 0,
           "kind"_a = py::none(), "subject"_a = "");
}

}  // namespace seqlink::python
