#include "queue_messenger.h"

#include <fmt/core.h>

#include <ranges>

namespace seqlink::python {
namespace {

void confirm_event(const Event& event) {
  if (const auto* delivery = std::get_if<std::shared_ptr<QueuedDelivery>>(&event))
    (*delivery)->confirmation.confirm();
  const auto* result = std::get_if<std::shared_ptr<QueuedCallResult>>(&event);
  if (result != nullptr && (*result)->reply) (*result)->reply->confirmation.confirm();
}

// Precondition: `resets` is not empty.
std::string describe_returned_messages(const std::vector<std::shared_ptr<SessionReset>>& resets) {
  std::size_t message_count = 0;
  for (const auto& reset : resets) message_count += reset->count_messages();
  return fmt::format(
      "the messenger closed with {} unconfirmed messages in {} sessions, the first with {} ({})",
      message_count, resets.size(), resets.front()->session.get_peer_name(),
      to_string(resets.front()->notice.reason));
}

// sys.exit(0) and a closed generator end a block by an exception that nobody sees.
bool is_normal_exit(const py::object& exception) {
  if (exception.is_none() || py::isinstance(exception, PyExc_GeneratorExit)) return true;
  if (!py::isinstance(exception, PyExc_SystemExit)) return false;
  const py::object code = exception.attr("code");
  return code.is_none() || code.equal(py::int_(0));
}

}  // namespace

QueueMessenger::QueueMessenger(MessengerConfig config, bool confirm_on_receive,
                               std::optional<double> flush_timeout_seconds)
    : confirm_on_receive_(confirm_on_receive), flush_timeout_seconds_(flush_timeout_seconds) {
  if (flush_timeout_seconds) std::ignore = convert_seconds("flush_timeout", *flush_timeout_seconds);
  Handlers handlers = make_handlers(queue_);
  messenger_ = get_value_or_raise(
      call_without_gil([&] { return Messenger::create(std::move(config), std::move(handlers)); }));
}

QueueMessenger::~QueueMessenger() {
  if (fork_detector_.is_in_child()) {
    leak_object(std::move(queue_));
    return;
  }
  messenger_->shutdown();
  const auto resets = queue_->list_unreported_resets();
  if (resets.empty() || has_exited_context_) return;
  if (PyErr_WarnEx(PyExc_RuntimeWarning, describe_returned_messages(resets).c_str(), 1) != 0)
    PyErr_WriteUnraisable(nullptr);
}

QueueSession QueueMessenger::open_session(const std::string& peer_name) {
  get_value_or_raise(fork_detector_.check_process("open_session"));
  return {get_value_or_raise(queue_->open_session(*messenger_, peer_name)), queue_};
}

std::shared_ptr<Timer> QueueMessenger::start_timer(double delay) {
  get_value_or_raise(fork_detector_.check_process("start_timer"));
  auto timer = std::make_shared<Timer>();
  timer->task = messenger_->schedule_task(Clock::now() + convert_seconds("delay", delay),
                                          [this, timer] { queue_->push_event(timer); });
  return timer;
}

bool QueueMessenger::cancel_call(std::uint64_t call_id) {
  get_value_or_raise(fork_detector_.check_process("cancel_call"));
  return queue_->cancel_call(call_id);
}

QueueMetrics QueueMessenger::get_metrics() const {
  get_value_or_raise(fork_detector_.check_process("get_metrics"));
  QueueMetrics metrics{messenger_->get_metrics()};
  for (const auto& reset : queue_->list_resets_with_messages())
    metrics.returned_bytes += reset->count_bytes();
  return metrics;
}

py::object QueueMessenger::receive_event(std::optional<double> timeout) {
  const py::list events = receive_events(1, timeout);
  if (events.empty()) return py::none();
  return events[0];
}

py::list QueueMessenger::receive_events(std::size_t max_count, std::optional<double> timeout) {
  get_value_or_raise(fork_detector_.check_process("receive"));
  if (max_count == 0) raise_error({ErrorCode::invalid_argument, "max_count 0 must be at least 1"});
  std::vector<Event> events;
  // Events are popped with the GIL held, so no other thread takes a later one before these are restored.
  const auto try_pop = [&] { return queue_->pop_events(events, max_count); };
  if (!try_pop() &&
      (timeout == 0.0 ||
       !retry_until_timeout(
           timeout, [&](Duration wait_timeout) { queue_->wait_for_event(wait_timeout); }, try_pop))) {
    return py::list();
  }
  if (events.empty()) raise_error({ErrorCode::shutting_down, "the messenger is closed"});

  // A signal that is pending on return would raise in the caller before it has stored the result.
  try {
    py::list objects(events.size());
    for (std::size_t index = 0; index < events.size(); ++index)
      std::visit([&](const auto& event) { objects[index] = event; }, events[index]);
    run_signal_handlers();
    if (confirm_on_receive_) {
      // In reverse order, so that each channel's confirmation advances once for the whole batch.
      for (const Event& event : events | std::views::reverse) confirm_event(event);
      run_signal_handlers();
    }
    return objects;
  } catch (...) {
    queue_->restore_events(std::move(events));
    throw;
  }
}

void QueueMessenger::add_wakeup_descriptor(int descriptor) {
  get_value_or_raise(fork_detector_.check_process("receive_async"));
  queue_->add_wakeup_descriptor(descriptor);
}

void QueueMessenger::remove_wakeup_descriptor(int descriptor) {
  if (!fork_detector_.is_in_child()) queue_->remove_wakeup_descriptor(descriptor);
}

void QueueMessenger::close() {
  if (fork_detector_.is_in_child()) return;
  const GilRelease release;
  messenger_->shutdown();
  queue_->close();
}

// A session that fails to flush returns its messages in a reset notice, at the latest in close.
void QueueMessenger::flush_sessions() {
  queue_->release_received_withdrawal(nullptr);
  std::vector<Session> sessions = queue_->list_sessions_to_flush();
  for (const Session& session : sessions) session.request_confirmation();
  retry_until_timeout(flush_timeout_seconds_, [&](Duration wait_timeout) {
    for (; !sessions.empty(); sessions.pop_back()) {
      const auto result = sessions.back().flush(wait_timeout);
      if (!result && result.error() == ErrorCode::timed_out) return false;
    }
    return true;
  });
}

void QueueMessenger::exit_context(const py::object& exception) {
  if (fork_detector_.is_in_child()) return;
  std::optional<py::error_already_set> interruption;
  try {
    if (is_normal_exit(exception)) flush_sessions();
  } catch (const py::error_already_set& error) {
    interruption = error;
  }
  close();
  has_exited_context_ = true;

  if (const auto resets = queue_->list_unreported_resets(); !resets.empty()) {
    const std::string description = describe_returned_messages(resets);
    if (!interruption && is_normal_exit(exception))
      raise_unconfirmed_messages_error(description, py::cast(resets));
    const py::object& active_exception = interruption ? interruption->value() : exception;
    if (py::hasattr(active_exception, "add_note")) active_exception.attr("add_note")(description);
  }
  if (interruption) throw std::move(*interruption);
}

}  // namespace seqlink::python
