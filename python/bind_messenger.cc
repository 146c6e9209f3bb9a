#include <fmt/core.h>

#include <ranges>

#include "common/fork.h"
#include "event_queue.h"
#include "support.h"

namespace seqlink::python {
namespace {

using py::literals::operator""_a;

void confirm_event(const Event& event) {
  if (const auto* delivery = std::get_if<QueuedDelivery>(&event)) delivery->confirmation.confirm();
  const auto* result = std::get_if<std::unique_ptr<QueuedCallResult>>(&event);
  if (result != nullptr && (*result)->reply) (*result)->reply->confirmation.confirm();
}

// A Messenger whose handlers only fill a queue.
class QueueMessenger {
 public:
  QueueMessenger(MessengerConfig config, bool confirm_on_receive) : confirm_on_receive_(confirm_on_receive) {
    Handlers handlers{
        .on_message = [this](Delivery& delivery) { queue_->push_event(QueuedDelivery(delivery, queue_)); },
        .on_reset =
            [this](const Session& session, ResetNotice& notice) {
              queue_->push_event(
                  std::make_unique<SessionReset>(SessionReset{{session, queue_}, std::move(notice)}));
            },
        .on_writable = [this](const Session&) { queue_->record_writable(); }};
    messenger_ = get_value_or_raise(
        call_without_gil([&] { return Messenger::create(std::move(config), std::move(handlers)); }));
  }

  ~QueueMessenger() {
    if (fork_detector_.is_in_child()) leak_object(std::move(queue_));
  }

  [[nodiscard]] Messenger& get_messenger() const { return *messenger_; }

  [[nodiscard]] QueueSession open_session(const std::string& peer_name) {
    get_value_or_raise(fork_detector_.check_process("open_session"));
    return {get_value_or_raise(queue_->open_session(*messenger_, peer_name)), queue_};
  }

  std::shared_ptr<Timer> start_timer(double delay) {
    get_value_or_raise(fork_detector_.check_process("start_timer"));
    auto timer = std::make_shared<Timer>();
    timer->task = messenger_->schedule_task(Clock::now() + convert_seconds("delay", delay),
                                            [this, timer] { queue_->push_event(timer); });
    return timer;
  }

  py::list receive_events(std::size_t max_count, std::optional<double> timeout) {
    get_value_or_raise(fork_detector_.check_process("receive"));
    if (max_count == 0) raise_error({ErrorCode::invalid_argument, "max_count 0 must be at least 1"});
    std::vector<Event> events;
    const auto try_pop = [&](Duration wait_timeout) {
      return queue_->pop_events(events, max_count, wait_timeout);
    };
    if (!try_pop(Duration::zero()) && !retry_until_timeout(timeout, try_pop)) return py::list();
    if (events.empty()) raise_error({ErrorCode::shutting_down, "the messenger is closed"});

    if (confirm_on_receive_) {
      // In reverse order, so that each channel's confirmation advances once for the whole batch.
      for (const Event& event : events | std::views::reverse) confirm_event(event);
    }

    py::list objects;
    for (Event& event : events) std::visit([&](auto& value) { objects.append(std::move(value)); }, event);
    return objects;
  }

  void close() {
    if (fork_detector_.is_in_child()) return;
    const GilRelease release;
    messenger_->shutdown();
    queue_->close();
  }

 private:
  bool confirm_on_receive_;
  ForkDetector fork_detector_;
  std::shared_ptr<EventQueue> queue_ = std::make_shared<EventQueue>();
  std::unique_ptr<Messenger> messenger_;  // Destroyed first, because its handlers use queue_->
};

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
    std::vector<std::size_t> channel_max_message_bytes) {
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
  return std::make_unique<QueueMessenger>(std::move(config), confirm_on_receive);
}

}  // namespace

void bind_messenger(py::module_& module) {
  bind_session(module);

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
           "channel_max_message_bytes"_a = py::tuple())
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
