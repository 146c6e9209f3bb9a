// Session, and the events that Messenger.receive returns.
#include <fmt/core.h>

#include <atomic>

#include "event_queue.h"
#include "support.h"

namespace seqlink::python {
namespace {

using py::literals::operator""_a;

template <typename T>
void raise_if_error(const char* operation, const Session& session, const Expected<T, ErrorCode>& result) {
  if (result) return;
  raise_error({result.error(), fmt::format("{} on the session with {}: {}", operation,
                                           session.get_peer_name(), to_string(result.error()))});
}

void check_size(const char* parameter, const BufferView& view, std::size_t max_bytes) {
  if (view.get_bytes().size() <= max_bytes) return;
  raise_error({ErrorCode::invalid_argument, fmt::format("{} of {} bytes exceeds {} bytes", parameter,
                                                        view.get_bytes().size(), max_bytes)});
}

Message make_message(py::handle payload, py::handle header, py::handle metadata, int channel) {
  const BufferView header_view(header);
  const BufferView metadata_view(metadata);
  check_size("header", header_view, MessageHeader::kMaxBytes);
  check_size("metadata", metadata_view, kMaxMetadataBytes);
  return {Payload::copy_from(BufferView(payload).get_bytes()), MessageHeader(header_view.get_bytes()),
          convert_channel(channel), Payload::copy_from(metadata_view.get_bytes())};
}

// Returns `channel`, or by default the one above the delivery's.
int get_higher_channel(const QueuedDelivery& delivery, std::optional<int> channel) {
  if (channel && *channel <= delivery.message.channel) {
    raise_error({ErrorCode::invalid_argument, fmt::format("channel {} is not above the delivery's channel {}",
                                                          *channel, delivery.message.channel)});
  }
  return channel.value_or(delivery.message.channel + 1);
}

std::uint64_t allocate_call_id() {
  static std::atomic<std::uint64_t> last_call_id = 0;
  return ++last_call_id;
}

std::uint64_t send_message(const QueueSession& session, py::handle payload, py::handle header,
                           py::handle metadata, int channel, std::optional<double> timeout) {
  const Message message = make_message(payload, header, metadata, channel);
  SendResult result = session.send(message);
  if (!result && result.error() == ErrorCode::would_block && timeout != 0.0) {
    retry_until_timeout(timeout, [&](Duration wait_timeout) {
      result = session.send_wait(message, wait_timeout);
      return result || result.error() != ErrorCode::timed_out;
    });
  }
  raise_if_error("send", session, result);
  return result->value;
}

void flush_session(const QueueSession& session, std::optional<double> timeout) {
  Expected<void, ErrorCode> result;
  retry_until_timeout(timeout, [&](Duration wait_timeout) {
    result = session.flush(wait_timeout);
    return result || result.error() != ErrorCode::timed_out;
  });
  raise_if_error("flush", session, result);
}

// `timeout` covers the wait for queue space, and then the wait for the reply.
void send_request(const QueueSession& session, const Message& request, double timeout,
                  const CallCallback& callback) {
  const TimePoint deadline = Clock::now() + convert_seconds("timeout", timeout);
  Expected<void, ErrorCode> result;
  const auto try_call = [&] {
    result = session.call(request, deadline - Clock::now(), callback);
    return result || result.error() != ErrorCode::would_block;
  };
  const auto try_call_or_wait = [&, queue = session.queue.lock()](Duration wait_timeout) {
    const std::uint64_t writable_count = queue->get_writable_count();
    if (try_call()) return true;
    queue->wait_for_writable(writable_count, wait_timeout);
    return false;
  };
  // Without a queue the messenger has shut down, so the first attempt is final.
  if (!try_call() && !retry_until_timeout(timeout, try_call_or_wait))
    result = tl::unexpected(ErrorCode::timed_out);
  raise_if_error("call", session, result);
}

std::uint64_t start_call(const QueueSession& session, py::handle payload, py::handle header,
                         py::handle metadata, int channel, double timeout) {
  const std::uint64_t call_id = allocate_call_id();
  send_request(session, make_message(payload, header, metadata, channel), timeout,
               make_call_callback(call_id, session, session.queue, /*confirms_reply=*/false));
  return call_id;
}

std::shared_ptr<QueuedDelivery> run_call(const QueueSession& session, py::handle payload, py::handle header,
                                         py::handle metadata, int channel, double timeout) {
  // The reply is confirmed on arrival, so that a call that KeyboardInterrupt ends does not reset the session.
  const auto result_queue = std::make_shared<EventQueue>();
  send_request(session, make_message(payload, header, metadata, channel), timeout,
               make_call_callback(0, session, result_queue, /*confirms_reply=*/true));
  std::vector<Event> events;
  retry_until_timeout(
      std::nullopt, [&](Duration wait_timeout) { result_queue->wait_for_event(wait_timeout); },
      [&] { return result_queue->pop_events(events, 1); });
  const QueuedCallResult& result = *std::get<std::shared_ptr<QueuedCallResult>>(events.front());
  if (!result.reply) raise_if_error<void>("call", session, tl::unexpected(result.error));
  return result.reply;
}

void send_or_defer(const QueuedDelivery& delivery, const QueueSession& target, py::handle payload,
                   py::handle header, py::handle metadata, std::optional<int> channel) {
  const Message message = make_message(payload, header, metadata, get_higher_channel(delivery, channel));
  raise_if_error("send_or_defer", target, delivery.confirmation.send_or_defer(target, message));
}

std::uint64_t call_or_defer(const QueuedDelivery& delivery, const QueueSession& target, py::handle payload,
                            py::handle header, py::handle metadata, std::optional<int> channel,
                            double timeout) {
  const Message request = make_message(payload, header, metadata, get_higher_channel(delivery, channel));
  const std::uint64_t call_id = allocate_call_id();
  raise_if_error("call_or_defer", target,
                 delivery.confirmation.call_or_defer(
                     target, request, convert_seconds("timeout", timeout),
                     make_call_callback(call_id, target, target.queue, /*confirms_reply=*/false)));
  return call_id;
}

void send_reply(const QueuedDelivery& delivery, py::handle payload, py::handle header, py::handle metadata,
                std::optional<int> channel) {
  const Message message = make_message(payload, header, metadata, get_higher_channel(delivery, channel));
  raise_if_error("reply", delivery.session, delivery.confirmation.reply(message));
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
  return python_class;
}

void bind_events(py::module_& module) {
  using Self = const QueuedDelivery&;
  const py::arg_v header = "header"_a = py::bytes();
  const py::arg_v metadata = "metadata"_a = py::bytes();
  const py::arg_v channel = "channel"_a = py::none();
  add_message_properties(
      EventClass<QueuedDelivery>(module, "Delivery", py::buffer_protocol(), py::dynamic_attr()))
      .def_buffer([](Self self) {
        const Payload& payload = self.message.payload;
        return py::buffer_info(reinterpret_cast<const std::uint8_t*>(payload.data()),
                               static_cast<py::ssize_t>(payload.size()));
      })
      .def_property_readonly("session", [](Self self) { return self.session; })
      .def_property_readonly("peer_incarnation", [](Self self) { return self.peer_incarnation.value; })
      .def_property_readonly("is_call", [](Self self) { return self.confirmation.is_call(); })
      .def("confirm", [](Self self) { self.confirmation.confirm(); })
      .def("send_or_defer", &send_or_defer, "target"_a, "payload"_a, py::kw_only(), header, metadata, channel)
      .def("call_or_defer", &call_or_defer, "target"_a, "payload"_a, py::kw_only(), header, metadata, channel,
           "timeout"_a)
      .def("reply", &send_reply, "payload"_a, py::kw_only(), header, metadata, channel);

  add_message_properties(py::class_<UnconfirmedMessage>(module, "UnconfirmedMessage", py::dynamic_attr()))
      .def_property_readonly("is_maybe_delivered", [](const UnconfirmedMessage& self) {
        return self.state == DeliveryState::maybe_delivered;
      });

  EventClass<SessionReset> reset_class(module, "ResetNotice", py::dynamic_attr());
  reset_class.def_property_readonly("session", [](const SessionReset& self) { return self.session; })
      .def_property_readonly("reason",
                             [](const SessionReset& self) { return to_string(self.notice.reason); });
  add_cached_property(reset_class, "unconfirmed", [](const SessionReset& self) {
    std::vector<UnconfirmedMessage> messages;
    for (const auto& channel_notice : self.notice.channels)
      messages.insert(messages.end(), channel_notice.unconfirmed.begin(), channel_notice.unconfirmed.end());
    return messages;
  });

  EventClass<QueuedCallResult> result_class(module, "CallResult", py::dynamic_attr());
  result_class.def_readonly("call_id", &QueuedCallResult::call_id)
      .def_property_readonly("session", [](const QueuedCallResult& self) { return self.session; })
      .def_property_readonly("error", [](const QueuedCallResult& self) {
        return self.reply ? std::nullopt : std::optional(to_string(self.error));
      });
  add_cached_property(result_class, "reply", &QueuedCallResult::reply);

  EventClass<Timer>(module, "Timer").def("cancel", [](const Timer& self) { return self.task.cancel(); });
}

}  // namespace

Channel convert_channel(int channel) {
  if (channel < 0 || channel >= kChannelCount) {
    raise_error(
        {ErrorCode::invalid_argument, fmt::format("channel {} is not in 0..{}", channel, kChannelCount - 1)});
  }
  return static_cast<Channel>(channel);
}

void bind_session(py::module_& module) {
  py::class_<SessionStatus>(module, "SessionStatus")
      .def_readonly("peer_name", &SessionStatus::peer_name)
      .def_property_readonly("state",
                             [](const SessionStatus& self) { return to_string(self.connection.state); })
      .def_property_readonly("connection_count",
                             [](const SessionStatus& self) { return self.connection.connection_count; })
      .def_readonly("queued_messages", &SessionStatus::queued_messages)
      .def_readonly("queued_bytes", &SessionStatus::queued_bytes)
      .def_readonly("inbox_bytes", &SessionStatus::inbox_bytes)
      .def_readonly("send_credit_bytes", &SessionStatus::send_credit_bytes)
      .def_property_readonly("round_trip_seconds",
                             [](const SessionStatus& self) {
                               return std::chrono::duration<double>(self.round_trip_time).count();
                             })
      .def_readonly("last_connection_error", &SessionStatus::last_connection_error);

  const py::arg_v header = "header"_a = py::bytes();
  const py::arg_v metadata = "metadata"_a = py::bytes();
  py::class_<QueueSession>(module, "Session")
      .def("send", &send_message, "payload"_a, py::kw_only(), header, metadata, "channel"_a = 0,
           "timeout"_a = py::none())
      .def("call", &run_call, "payload"_a, py::kw_only(), header, metadata, "channel"_a = 0, "timeout"_a)
      .def("start_call", &start_call, "payload"_a, py::kw_only(), header, metadata, "channel"_a = 0,
           "timeout"_a)
      .def("flush", &flush_session, "timeout"_a = py::none())
      .def("close", &Session::close)
      .def("abort_connection", &Session::abort_connection)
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
      .def_property_readonly("is_reset", &Session::is_reset)
      .def("__hash__", &Session::get_id)
      .def(
          "__eq__", [](const QueueSession& self, const QueueSession& other) { return self == other; },
          py::is_operator());
  bind_events(module);
}

}  // namespace seqlink::python
