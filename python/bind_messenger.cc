#include <fmt/core.h>

#include <ranges>

#include "event_queue.h"
#include "support.h"

namespace seqlink::python {
namespace {

using py::literals::operator""_a;

// A Messenger whose handlers only fill a queue.
class QueueMessenger {
 public:
  QueueMessenger(MessengerConfig config, bool confirm_on_receive) : confirm_on_receive_(confirm_on_receive) {
    Handlers handlers{
        .on_message = [this](Delivery& delivery) { queue_.push_delivery(delivery); },
        .on_reset = [this](const Session& session,
                           ResetNotice& notice) { queue_.push_reset(session, std::move(notice)); }};
    messenger_ = get_value_or_raise(
        call_without_gil([&] { return Messenger::create(std::move(config), std::move(handlers)); }));
  }

  [[nodiscard]] Messenger& get_messenger() const { return *messenger_; }

  [[nodiscard]] Session open_session(const std::string& peer_name) {
    return get_value_or_raise(queue_.open_session(*messenger_, peer_name));
  }

  py::list receive_events(std::size_t max_count, std::optional<double> timeout) {
    if (max_count == 0) raise_error({ErrorCode::invalid_argument, "max_count 0 must be at least 1"});
    std::vector<Event> events;
    const auto try_pop = [&](Duration wait_timeout) {
      return queue_.pop_events(events, max_count, wait_timeout);
    };
    if (!try_pop(Duration::zero()) && !retry_until_timeout(timeout, try_pop)) return py::list();
    if (events.empty()) raise_error({ErrorCode::shutting_down, "the messenger is closed"});

    // In reverse order, so that each channel's confirmation advances once for the whole batch.
    for (Event& event : events | std::views::reverse) {
      auto* delivery = std::get_if<QueuedDelivery>(&event);
      if (delivery != nullptr && confirm_on_receive_) delivery->confirmation.confirm();
    }

    py::list objects;
    for (Event& event : events) {
      if (auto* delivery = std::get_if<QueuedDelivery>(&event)) {
        objects.append(std::move(*delivery));
      } else {
        objects.append(std::move(std::get<std::unique_ptr<SessionReset>>(event)));
      }
    }
    return objects;
  }

  void close() {
    const GilRelease release;
    messenger_->shutdown();
    queue_.close();
  }

 private:
  bool confirm_on_receive_;
  EventQueue queue_;
  std::unique_ptr<Messenger> messenger_;  // Destroyed first, because its handlers use queue_.
};

Address parse_address_or_raise(const std::string& text) {
  return get_value_or_raise(call_without_gil([&] { return parse_address(text); }));
}

Channel convert_channel(int channel) {
  if (channel < 0 || channel >= kChannelCount) {
    raise_error(
        {ErrorCode::invalid_argument, fmt::format("channel {} is not in 0..{}", channel, kChannelCount - 1)});
  }
  return static_cast<Channel>(channel);
}

[[noreturn]] void raise_session_error(const char* operation, const Session& session, ErrorCode code) {
  raise_error({code, fmt::format("{} on the session with {}: {}", operation, session.get_peer_name(),
                                 to_string(code))});
}

Message make_message(py::handle payload, const py::bytes& header, int channel) {
  const BufferView header_view(header);
  if (header_view.get_bytes().size() > MessageHeader::kMaxBytes) {
    raise_error(
        {ErrorCode::invalid_argument, fmt::format("header of {} bytes exceeds {} bytes",
                                                  header_view.get_bytes().size(), MessageHeader::kMaxBytes)});
  }
  return {Payload::copy_from(BufferView(payload).get_bytes()), MessageHeader(header_view.get_bytes()),
          convert_channel(channel)};
}

std::uint64_t send_message(const Session& session, py::handle payload, const py::bytes& header, int channel,
                           std::optional<double> timeout) {
  const Message message = make_message(payload, header, channel);
  SendResult result = session.send(message);
  if (!result && result.error() == ErrorCode::would_block && timeout != 0.0) {
    retry_until_timeout(timeout, [&](Duration wait_timeout) {
      result = session.send_wait(message, wait_timeout);
      return result || result.error() != ErrorCode::timed_out;
    });
  }
  if (!result) raise_session_error("send", session, result.error());
  return result->value;
}

void flush_session(const Session& session, std::optional<double> timeout) {
  tl::expected<void, ErrorCode> result;
  retry_until_timeout(timeout, [&](Duration wait_timeout) {
    result = session.flush(wait_timeout);
    return result || result.error() != ErrorCode::timed_out;
  });
  if (!result) raise_session_error("flush", session, result.error());
}

// Adds the properties of the member `message`.
template <typename T>
py::class_<T> add_message_properties(py::class_<T> python_class) {
  return python_class.def_property_readonly("sequence", [](const T& self) { return self.sequence.value; })
      .def_property_readonly("payload",
                             [](const T& self) { return make_bytes(self.message.payload.get_bytes()); })
      .def_property_readonly("header",
                             [](const T& self) { return make_bytes(self.message.header.get_bytes()); })
      .def_property_readonly("channel", [](const T& self) { return self.message.channel; });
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

  py::class_<Session>(module, "Session")
      .def("send", &send_message, "payload"_a, py::kw_only(), "header"_a = py::bytes(), "channel"_a = 0,
           "timeout"_a = py::none())
      .def("flush", &flush_session, "timeout"_a = py::none())
      .def("close", &Session::close)
      .def("abort_connection", &Session::abort_connection)
      .def("get_status", &Session::get_status)
      .def(
          "get_confirmed_sequence",
          [](const Session& self, int channel) {
            return self.get_confirmed_sequence(convert_channel(channel)).value;
          },
          "channel"_a = 0)
      .def_property_readonly("peer_name", &Session::get_peer_name)
      .def_property_readonly("is_reset", &Session::is_reset)
      .def("__hash__", &Session::get_id)
      .def(
          "__eq__", [](const Session& self, const Session& other) { return self == other; },
          py::is_operator());
}

void bind_events(py::module_& module) {
  add_message_properties(py::class_<QueuedDelivery>(module, "Delivery"))
      .def_property_readonly("session", [](const QueuedDelivery& self) { return self.session; })
      .def_property_readonly("peer_incarnation",
                             [](const QueuedDelivery& self) { return self.peer_incarnation.value; })
      .def("confirm", [](const QueuedDelivery& self) { self.confirmation.confirm(); });

  add_message_properties(py::class_<UnconfirmedMessage>(module, "UnconfirmedMessage"))
      .def_property_readonly("is_maybe_delivered", [](const UnconfirmedMessage& self) {
        return self.state == DeliveryState::maybe_delivered;
      });

  py::class_<SessionReset>(module, "ResetNotice")
      .def_property_readonly("session", [](const SessionReset& self) { return self.session; })
      .def_property_readonly("reason", [](const SessionReset& self) { return to_string(self.notice.reason); })
      .def_property_readonly("unconfirmed", [](const SessionReset& self) {
        std::vector<UnconfirmedMessage> messages;
        for (const auto& channel : self.notice.channels) {
          messages.insert(messages.end(), channel.unconfirmed.begin(), channel.unconfirmed.end());
        }
        return messages;
      });
}

std::unique_ptr<QueueMessenger> create_messenger(
    std::string name, Credentials credentials, const std::optional<std::filesystem::path>& data_directory,
    const std::string& listen_address,
    const std::optional<std::map<std::string, std::string>>& peer_addresses, std::string_view security,
    bool confirm_on_receive, std::size_t send_queue_limit_bytes, std::size_t inbox_limit_bytes,
    std::size_t max_message_bytes, double session_timeout, bool limit_wakeups) {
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
  return std::make_unique<QueueMessenger>(std::move(config), confirm_on_receive);
}

}  // namespace

void bind_messenger(py::module_& module) {
  bind_session(module);
  bind_events(module);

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
           "limit_wakeups"_a = defaults.limit_wakeups)
      .def("open_session", &QueueMessenger::open_session, "peer_name"_a)
      .def(
          "set_peer_address",
          [](Self self, std::string_view peer_name, const std::string& address) {
            get_value_or_raise(validate_name(peer_name));
            self.get_messenger().update_peer(peer_name, {.address = parse_address_or_raise(address)});
          },
          "peer_name"_a, "address"_a)
      .def(
          "receive",
          [](Self self, std::optional<double> timeout) -> py::object {
            const py::list events = self.receive_events(1, timeout);
            if (events.empty()) return py::none();
            return events[0];
          },
          "timeout"_a = py::none())
      .def("receive_batch", &QueueMessenger::receive_events, "max_count"_a = 256, "timeout"_a = py::none())
      .def("list_sessions", [](Self self) { return self.get_messenger().list_sessions(); })
      .def(
          "replace_credentials",
          [](Self self, const Credentials& credentials) {
            get_value_or_raise(self.get_messenger().replace_credentials(credentials));
          },
          "credentials"_a)
      .def("close", &QueueMessenger::close)
      .def_property_readonly("name", [](Self self) { return self.get_messenger().get_name(); })
      .def_property_readonly("incarnation",
                             [](Self self) { return self.get_messenger().get_incarnation().value; })
      .def_property_readonly("listen_address",
                             [](Self self) { return to_string(self.get_messenger().get_listen_address()); });
  add_context_manager(messenger);
}

}  // namespace seqlink::python
