// Session, and the events that Messenger.receive returns.
#include "call_site.h"
#include "receive_tickets.h"
#include "sending.h"

namespace seqlink::python {
namespace {

using py::literals::operator""_a;

// Gives `function`, which takes a Message, the Python parameters payload, header, metadata, channel and
// min_map_epoch.
template <typename Value, typename Timeout>
auto expand_message(Value (*function)(const QueueSession&, const Message&, Timeout)) {
  return [function](const QueueSession& self, py::handle payload, py::handle header, py::handle metadata,
                    int channel, std::uint64_t min_map_epoch, Timeout timeout) {
    return function(self, make_message(payload, header, metadata, channel, {min_map_epoch}), timeout);
  };
}

template <typename Value, typename Timeout>
auto expand_message(Value (*function)(const QueuedDelivery&, const QueueSession&, const Message&, Timeout)) {
  return [function](const QueuedDelivery& self, const QueueSession& target, py::handle payload,
                    py::handle header, py::handle metadata, std::optional<int> channel,
                    std::uint64_t min_map_epoch, Timeout timeout) {
    return function(
        self, target,
        make_message(payload, header, metadata, get_higher_channel(self, channel), {min_map_epoch}), timeout);
  };
}

// steady_clock and time.monotonic both read CLOCK_MONOTONIC.
std::optional<double> get_deadline_seconds(const QueuedDelivery& delivery) {
  const TimePoint deadline = delivery.confirmation.get_deadline();
  if (deadline == TimePoint::max()) return std::nullopt;
  return std::chrono::duration<double>(deadline.time_since_epoch()).count();
}

template <typename T>
using EventClass = py::class_<T, std::shared_ptr<T>>;

// Adds the properties of the member `message`.
template <typename T, typename... Options>
py::class_<T, Options...> add_message_properties(py::class_<T, Options...> python_class) {
  python_class.def_property_readonly("sequence", [](const T& self) { return self.sequence.value; });
  add_bytes_property(python_class, "payload", [](const T& self) { return self.message.payload.get_text(); });
  python_class
      .def_property_readonly("header",
                             [](const T& self) { return make_bytes(self.message.header.get_bytes()); })
      .def_property_readonly("channel", [](const T& self) { return self.message.channel; });
  add_bytes_property(python_class, "metadata",
                     [](const T& self) { return self.message.metadata.get_text(); });
  python_class.def_property_readonly("min_map_epoch",
                                     [](const T& self) { return self.message.min_map_epoch.value; });
  return python_class;
}

void bind_events(py::module_& module) {
  using Self = const QueuedDelivery&;
  const py::arg_v header = "header"_a = py::bytes();
  const py::arg_v metadata = "metadata"_a = py::bytes();
  const py::arg_v channel = "channel"_a = py::none();
  const py::arg_v min_map_epoch = "min_map_epoch"_a = 0;
  add_message_properties(EventClass<QueuedDelivery>(module, "Delivery", py::buffer_protocol(),
                                                    py::dynamic_attr(), detect_discarded_results()))
      .def_buffer([](Self self) {
        const Payload& payload = self.message.payload;
        return py::buffer_info(reinterpret_cast<const std::uint8_t*>(payload.data()),
                               static_cast<py::ssize_t>(payload.size()));
      })
      .def_property_readonly("session", [](Self self) { return self.session; })
      .def_property_readonly("peer_incarnation", [](Self self) { return self.peer_incarnation.value; })
      .def_property_readonly("is_call", [](Self self) { return self.confirmation.is_call(); })
      .def_property_readonly("is_fenced", [](Self self) { return self.confirmation.is_fenced(); })
      .def_property_readonly("deadline", &get_deadline_seconds)
      .def("confirm", [](Self self) { self.confirmation.confirm(); })
      .def("send_or_defer", expand_message(send_or_defer), "target"_a, "payload"_a, py::kw_only(), header,
           metadata, channel, min_map_epoch, "timeout"_a = py::none())
      .def("call_or_defer", expand_message(call_or_defer), "target"_a, "payload"_a, py::kw_only(), header,
           metadata, channel, min_map_epoch, "timeout"_a)
      .def("reply", &send_reply, "payload"_a, py::kw_only(), header, metadata, channel, min_map_epoch,
           "timeout"_a = py::none())
      .def("reject", &reject_call, "error"_a = "unavailable");

  add_message_properties(py::class_<UnconfirmedMessage>(module, "UnconfirmedMessage", py::dynamic_attr(),
                                                        untrack_before_destruction()))
      .def_property_readonly("is_maybe_delivered", [](const UnconfirmedMessage& self) {
        return self.state == DeliveryState::maybe_delivered;
      });

  EventClass<SessionReset> reset_class(module, "ResetNotice", py::dynamic_attr(), detect_discarded_results());
  reset_class.def_property_readonly("session", [](const SessionReset& self) { return self.session; })
      .def_property_readonly("reason",
                             [](const SessionReset& self) { return to_string(self.notice.reason); });
  add_cached_property(reset_class, "unconfirmed", [](const SessionReset& self) {
    std::vector<UnconfirmedMessage> messages;
    for (const auto& channel_notice : self.notice.channels)
      messages.insert(messages.end(), channel_notice.unconfirmed.begin(), channel_notice.unconfirmed.end());
    return messages;
  });

  EventClass<QueuedCallResult> result_class(module, "CallResult", py::dynamic_attr(),
                                            detect_discarded_results());
  const auto mark_as_read = [](auto get_value) {
    return [get_value](const QueuedCallResult& self) {
      if (const auto queue = self.is_withdrawn ? self.session.queue.lock() : nullptr)
        mark_result_read(queue, self.call_id);
      return std::invoke(get_value, self);
    };
  };
  const auto add_result_property = [&](const char* name, auto get_value) {
    result_class.def_property_readonly(name, mark_as_read(get_value));
  };
  add_result_property("call_id", &QueuedCallResult::call_id);
  add_result_property("is_never_sent", &QueuedCallResult::is_never_sent);
  add_result_property("is_rejected", &QueuedCallResult::is_rejected);
  add_result_property("rejection_reason", [](const QueuedCallResult& self) {
    return py::bytes(self.rejection_reason).attr("decode")("utf-8", "replace");
  });
  add_result_property("session", &QueuedCallResult::session);
  add_result_property("error", [](const QueuedCallResult& self) {
    return self.reply ? std::nullopt : std::optional(to_string(self.error));
  });
  add_cached_property(result_class, "reply", mark_as_read(&QueuedCallResult::reply));

  EventClass<Timer>(module, "Timer", detect_discarded_results()).def("cancel", [](const Timer& self) {
    return self.task.cancel();
  });
}

}  // namespace

void bind_session(py::module_& module) {
  py::class_<SessionStatus>(module, "SessionStatus")
      .def_readonly("peer_name", &SessionStatus::peer_name)
      .def_property_readonly("state",
                             [](const SessionStatus& self) { return to_string(self.connection.state); })
      .def_property_readonly("connection_count",
                             [](const SessionStatus& self) { return self.connection.connection_count; })
      .def_readonly("queued_messages", &SessionStatus::queued_messages)
      .def_readonly("queued_bytes", &SessionStatus::queued_bytes)
      .def_readonly("unwritten_messages", &SessionStatus::unwritten_messages)
      .def_readonly("congestion_refusal_count", &SessionStatus::congestion_refusal_count)
      .def_readonly("deferred_messages", &SessionStatus::deferred_messages)
      .def_readonly("deferred_bytes", &SessionStatus::deferred_bytes)
      .def_readonly("inbox_bytes", &SessionStatus::inbox_bytes)
      .def_readonly("send_credit_bytes", &SessionStatus::send_credit_bytes)
      .def_property_readonly("round_trip_seconds",
                             [](const SessionStatus& self) {
                               return std::chrono::duration<double>(self.round_trip_time).count();
                             })
      .def_readonly("last_connection_error", &SessionStatus::last_connection_error);

  const py::arg_v header = "header"_a = py::bytes();
  const py::arg_v metadata = "metadata"_a = py::bytes();
  const py::arg_v min_map_epoch = "min_map_epoch"_a = 0;
  py::class_<QueueSession>(module, "Session")
      .def("send", expand_message(send_message), "payload"_a, py::kw_only(), header, metadata,
           "channel"_a = 0, min_map_epoch, "timeout"_a = py::none())
      .def("call", expand_message(run_call), "payload"_a, py::kw_only(), header, metadata, "channel"_a = 0,
           min_map_epoch, "timeout"_a)
      .def("start_call", expand_message(start_call), "payload"_a, py::kw_only(), header, metadata,
           "channel"_a = 0, min_map_epoch, "timeout"_a)
      .def("flush", &flush_session, "timeout"_a = py::none())
      .def("close", &Session::close)
      .def("abort_connection", &Session::abort_connection)
      .def(
          "is_overloaded",
          [](const QueueSession& self, int channel) { return self.is_overloaded(convert_channel(channel)); },
          "channel"_a = 0)
      .def("get_status", &Session::get_status)
      .def(
          "get_confirmed_sequence",
          [](const QueueSession& self, int channel) {
            return self.get_confirmed_sequence(convert_channel(channel)).value;
          },
          "channel"_a = 0)
      .def_property_readonly("peer_name", &Session::get_peer_name)
      .def_property_readonly("peer_role",
                             [](const QueueSession& self) { return to_string(self.get_peer_role()); })
      .def_property_readonly("peer_client_id", &Session::get_peer_client_id)
      .def_property_readonly("is_fenced", &Session::is_fenced)
      .def_property_readonly("is_reset", &Session::is_reset)
      .def("__hash__", &Session::get_id)
      .def(
          "__eq__", [](const QueueSession& self, const QueueSession& other) { return self == other; },
          py::is_operator());
  bind_events(module);
}

}  // namespace seqlink::python
