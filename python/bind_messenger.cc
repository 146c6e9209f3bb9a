#include <fmt/core.h>

#include "queue_messenger.h"

namespace seqlink::python {
namespace {

using py::literals::operator""_a;

constexpr std::size_t kDefaultBatchCount = 256;

Address parse_address_or_raise(const std::string& text) {
  return get_value_or_raise(call_without_gil([&] { return parse_address(text); }));
}

std::unique_ptr<QueueMessenger> create_messenger(
    std::string name, Credentials credentials, const std::optional<std::filesystem::path>& data_directory,
    const std::string& listen_address,
    const std::optional<std::map<std::string, std::string>>& peer_addresses, std::string_view security,
    bool confirm_on_receive, std::size_t send_queue_limit_bytes, std::size_t inbox_limit_bytes,
    std::size_t max_message_bytes, double session_timeout, bool limit_wakeups,
    const std::optional<std::map<int, std::uint32_t>>& channel_weights, std::size_t payload_alignment_bytes,
    std::vector<std::size_t> channel_max_message_bytes, std::optional<double> flush_timeout,
    std::size_t max_requests_in_progress, double target_queueing_delay) {
  if (security != "encrypted" && security != "crc") {
    raise_error(
        {ErrorCode::invalid_argument, fmt::format("security '{}' is not 'encrypted' or 'crc'", security)});
  }
  MessengerConfig config{.name = std::move(name),
                         .credentials = std::move(credentials),
                         .data_directory = data_directory.value_or(""),
                         .listen_address = parse_address_or_raise(listen_address),
                         .is_client = !data_directory,
                         .security = security == "crc" ? Security::crc : Security::encrypted,
                         .send_queue_limit_bytes = send_queue_limit_bytes,
                         .inbox_limit_bytes = inbox_limit_bytes,
                         .max_message_bytes = max_message_bytes,
                         .session_timeout = convert_seconds("session_timeout", session_timeout)};
  config.limit_wakeups = limit_wakeups;
  config.max_requests_in_progress = max_requests_in_progress;
  config.target_queueing_delay = convert_seconds("target_queueing_delay", target_queueing_delay);
  config.payload_alignment_bytes = payload_alignment_bytes;
  config.channel_max_message_bytes = std::move(channel_max_message_bytes);
  if (channel_weights) {
    for (const auto& [channel, weight] : *channel_weights)
      config.channel_weights[convert_channel(channel)] = weight;
  }
  if (config.is_client && config.listen_address.port != 0) {
    raise_error(
        {ErrorCode::invalid_argument,
         fmt::format("listen_address {} needs a data_directory: a client only dials", listen_address)});
  }
  if (peer_addresses) {
    for (const auto& [peer_name, address] : *peer_addresses) {
      config.peer_addresses[peer_name] = parse_address_or_raise(address);
    }
  }
  return std::make_unique<QueueMessenger>(std::move(config), confirm_on_receive, flush_timeout);
}

void bind_tenants(py::module_& module) {
  using Limit = std::optional<std::uint64_t>;
  py::class_<TenantLimits> limits(module, "TenantLimits");
  limits
      .def(
          py::init([](std::uint32_t weight, Limit max_sessions, Limit max_requests, Limit max_request_bytes) {
            constexpr std::uint64_t kUnlimited = TenantLimits::kUnlimited;
            return TenantLimits{weight, max_sessions.value_or(kUnlimited), max_requests.value_or(kUnlimited),
                                max_request_bytes.value_or(kUnlimited)};
          }),
          py::kw_only(), "weight"_a = 1, "max_sessions"_a = py::none(), "max_requests"_a = py::none(),
          "max_request_bytes"_a = py::none())
      .def_readonly("weight", &TenantLimits::weight);
  for (const auto& [name, member] : {std::pair("max_sessions", &TenantLimits::max_sessions),
                                     std::pair("max_requests", &TenantLimits::max_requests),
                                     std::pair("max_request_bytes", &TenantLimits::max_request_bytes)}) {
    limits.def_property_readonly(name, [limit = member](const TenantLimits& self) {
      return self.*limit == TenantLimits::kUnlimited ? Limit() : self.*limit;
    });
  }
  add_representation(limits);
  add_representation(py::class_<TenantStatus>(module, "TenantStatus")
                         .def_readonly("name", &TenantStatus::name)
                         .def_readonly("limits", &TenantStatus::limits)
                         .def_readonly("session_count", &TenantStatus::session_count)
                         .def_readonly("dispatched_count", &TenantStatus::dispatched_count)
                         .def_readonly("waiting_count", &TenantStatus::waiting_count)
                         .def_readonly("inbox_bytes", &TenantStatus::inbox_bytes)
                         .def_readonly("send_queue_bytes", &TenantStatus::send_queue_bytes)
                         .def_readonly("messages_received", &TenantStatus::messages_received)
                         .def_readonly("payload_bytes_received", &TenantStatus::payload_bytes_received)
                         .def_readonly("limit_refusal_count", &TenantStatus::limit_refusal_count));
}

}  // namespace

void bind_messenger(py::module_& module) {
  bind_session(module);
  bind_tenants(module);

  py::class_<QueueMetrics>(module, "Metrics")
      .def_readonly("messages_accepted", &QueueMetrics::messages_accepted)
      .def_readonly("messages_delivered", &QueueMetrics::messages_delivered)
      .def_readonly("session_resets", &QueueMetrics::session_resets)
      .def_readonly("overload_refusal_count", &QueueMetrics::overload_refusal_count)
      .def_readonly("calls_withdrawn", &QueueMetrics::calls_withdrawn)
      .def_readonly("send_queue_bytes", &QueueMetrics::send_queue_bytes)
      .def_readonly("peak_send_queue_bytes", &QueueMetrics::peak_send_queue_bytes)
      .def_readonly("deferred_bytes", &QueueMetrics::deferred_bytes)
      .def_readonly("inbox_bytes", &QueueMetrics::inbox_bytes)
      .def_readonly("peak_inbox_bytes", &QueueMetrics::peak_inbox_bytes)
      .def_readonly("returned_bytes", &QueueMetrics::returned_bytes);

  using Self = QueueMessenger&;
  const MessengerConfig defaults;
  py::class_<QueueMessenger> messenger(module, "Messenger");
  messenger
      .def(py::init(&create_messenger), "name"_a, "credentials"_a, py::kw_only(),
           "data_directory"_a = py::none(), "listen_address"_a = to_string(defaults.listen_address),
           "peer_addresses"_a = py::none(), "security"_a = "encrypted", "confirm_on_receive"_a = true,
           "send_queue_limit_bytes"_a = defaults.send_queue_limit_bytes,
           "inbox_limit_bytes"_a = defaults.inbox_limit_bytes,
           "max_message_bytes"_a = defaults.max_message_bytes,
           "session_timeout"_a = std::chrono::duration<double>(defaults.session_timeout).count(),
           "limit_wakeups"_a = defaults.limit_wakeups, "channel_weights"_a = py::none(),
           "payload_alignment_bytes"_a = defaults.payload_alignment_bytes,
           "channel_max_message_bytes"_a = py::tuple(), "flush_timeout"_a = kDefaultFlushTimeoutSeconds,
           "max_requests_in_progress"_a = defaults.max_requests_in_progress,
           "target_queueing_delay"_a = std::chrono::duration<double>(defaults.target_queueing_delay).count())
      .def("cancel_call", &QueueMessenger::cancel_call, "call_id"_a)
      .def("get_metrics", &QueueMessenger::get_metrics)
      .def("start_timer", &QueueMessenger::start_timer, "delay"_a)
      .def(
          "get_max_message_bytes",
          [](Self self, int channel) {
            return self.get_messenger().get_max_message_bytes(convert_channel(channel));
          },
          "channel"_a = 0)
      .def("open_session", &QueueMessenger::open_session, "peer_name"_a)
      .def(
          "set_peer_address",
          [](Self self, std::string_view peer_name, const std::string& address) {
            get_value_or_raise(validate_name(peer_name));
            self.get_messenger().update_peer(peer_name, {.address = parse_address_or_raise(address)});
          },
          "peer_name"_a, "address"_a)
      .def("receive", &QueueMessenger::receive_event)
      .def("receive_batch", &QueueMessenger::receive_events)
      .def("receive_async",
           [](const py::object& self) {
             return create_coroutine("receive_async", self, self.cast<Self>().start_receive());
           })
      .def(
          "receive_batch_async",
          [](const py::object& self, std::size_t max_count) {
            return create_coroutine("receive_batch_async", self, max_count,
                                    self.cast<Self>().start_receive());
          },
          "max_count"_a = kDefaultBatchCount)
      .def("_try_receive", &QueueMessenger::try_receive_events)
      .def("_flush_before_exit", &QueueMessenger::flush_before_exit)
      .def("_finish_exit", &QueueMessenger::finish_exit)
      .def("_add_wakeup_descriptor", &QueueMessenger::add_wakeup_descriptor)
      .def("_remove_wakeup_descriptor", &QueueMessenger::remove_wakeup_descriptor)
      .def("__enter__",
           [](py::object self) {
             self.cast<Self>().set_owner_to_caller();
             return self;
           })
      .def("__exit__", [](Self self, py::handle, const py::object& exception,
                          py::handle) { self.exit_context(exception); })
      .def("__aenter__",
           [](const py::object& self) {
             self.cast<Self>().set_owner_to_caller();
             return create_coroutine("enter_messenger", self);
           })
      .def("__aexit__", [](const py::object& self, py::handle, py::handle exception,
                           py::handle) { return create_coroutine("exit_messenger", self, exception); })
      .def("list_sessions", [](Self self) { return self.get_messenger().list_sessions(); })
      .def("list_slow_calls", [](Self self) { return self.get_messenger().list_slow_calls(); })
      .def("list_tenants", [](Self self) { return self.get_messenger().list_tenants(); })
      .def(
          "set_tenant_limits",
          [](Self self, const std::map<std::string, TenantLimits>& limits) {
            get_value_or_raise(self.get_messenger().set_tenant_limits({limits.begin(), limits.end()}));
          },
          "limits"_a)
      .def(
          "replace_credentials",
          [](Self self, const Credentials& credentials) {
            get_value_or_raise(self.replace_credentials(credentials));
          },
          "credentials"_a)
      .def("close", &QueueMessenger::close)
      .def_property_readonly("client_id", [](Self self) { return self.get_messenger().get_client_id(); })
      .def_property_readonly("name", [](Self self) { return self.get_messenger().get_name(); })
      .def_property_readonly("incarnation",
                             [](Self self) { return self.get_messenger().get_incarnation().value; })
      .def_property_readonly("listen_address",
                             [](Self self) { return to_string(self.get_messenger().get_listen_address()); });
  Py_AtExit(&QueueMessenger::close_remaining_messengers);
  protect_result_from_signals(messenger, "_try_receive", "max_count, caller", "max_count, caller");
  protect_result_from_signals(messenger, "receive", "timeout=None", "timeout");
  protect_result_from_signals(messenger, "receive_batch",
                              fmt::format("max_count={}, timeout=None", kDefaultBatchCount),
                              "max_count, timeout");
}

}  // namespace seqlink::python
