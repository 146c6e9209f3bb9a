#include "queue_messenger.h"

#include <fmt/core.h>

#include <cstdio>
#include <ranges>
#include <set>

#include "common/result.h"
#include "receive_tickets.h"

namespace seqlink::python {
namespace {

// Ctrl-C and asyncio.timeout are cancellations too, so a cancelled block must end soon.
constexpr double kCancelledFlushTimeoutSeconds = 2;

// Guarded by the GIL.
std::set<QueueMessenger*>& get_existing_messengers() {
  static auto& messengers = *new std::set<QueueMessenger*>;
  return messengers;
}

void check_max_count(std::size_t max_count) {
  if (max_count == 0) raise_error({ErrorCode::invalid_argument, "max_count 0 must be at least 1"});
}

// The max_count for the retry after `events` are revoked. A periodic signal handler revokes every batch whose
// conversion takes longer than its interval, so a retry with the same size might never finish.
std::size_t get_retry_max_count(const std::vector<Event>& events) { return (events.size() + 1) / 2; }

void print_losses(const std::string& text) { std::fputs(fmt::format("seqlink: {}\n", text).c_str(), stderr); }

void emit_warning(const std::string& text) {
  // During finalization, sys.stderr may be None, and the interpreter then discards a warning.
  if (Py_IsInitialized() == 0) {
    print_losses(text);
    return;
  }
  // Without a registry, so that a repeated loss with the same text is shown again.
  if (PyErr_WarnExplicit(PyExc_RuntimeWarning, text.c_str(), "seqlink", 0, "seqlink", nullptr) != 0)
    PyErr_WriteUnraisable(nullptr);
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

bool is_cancellation(const py::object& exception) {
  const py::dict modules = py::module_::import("sys").attr("modules");
  return modules.contains("asyncio") && py::isinstance(exception, modules["asyncio"].attr("CancelledError"));
}

void register_worker_exit_handler() {
  PyObject* modules = PySys_GetObject("modules");
  if (modules == nullptr || !py::handle(modules).contains("multiprocessing.util")) return;
  load_submodule("seqlink._multiprocessing")
      .attr("register_exit_handler")(py::cpp_function(&QueueMessenger::close_remaining_messengers));
}

}  // namespace

QueueMessenger::QueueMessenger(MessengerConfig config, bool confirm_on_receive,
                               std::optional<double> flush_timeout_seconds)
    : confirm_on_receive_(confirm_on_receive),
      flush_timeout_seconds_(flush_timeout_seconds),
      queue_(std::make_shared<EventQueue>(config)) {
  start_messenger([&](Handlers handlers) -> Result<std::shared_ptr<Messenger>> {
    auto messenger = Messenger::create(std::move(config), std::move(handlers));
    SEQLINK_RETURN_IF_ERROR(messenger);
    return std::shared_ptr<Messenger>(std::move(*messenger));
  });
}

QueueMessenger::QueueMessenger(const ProcessConfig& config, bool confirm_on_receive,
                               std::optional<double> flush_timeout_seconds)
    : confirm_on_receive_(confirm_on_receive),
      flush_timeout_seconds_(flush_timeout_seconds),
      queue_(std::make_shared<EventQueue>(config.messenger)) {
  start_messenger([&](Handlers handlers) -> Result<std::shared_ptr<Messenger>> {
    auto client = ClusterClient::create(config, std::move(handlers));
    SEQLINK_RETURN_IF_ERROR(client);
    cluster_client_ = std::move(*client);
    return std::shared_ptr<Messenger>(cluster_client_, &cluster_client_->get_messenger());
  });
}

void QueueMessenger::start_messenger(
    const std::function<Result<std::shared_ptr<Messenger>>(Handlers)>& create_messenger) {
  if (flush_timeout_seconds_) std::ignore = convert_seconds("flush_timeout", *flush_timeout_seconds_);
  register_worker_exit_handler();
  set_owner_to_caller();
  Handlers handlers = make_handlers(queue_);
  messenger_ = get_value_or_raise(call_without_gil([&] { return create_messenger(std::move(handlers)); }));
  get_existing_messengers().insert(this);
}

void QueueMessenger::shut_down_messenger() const {
  if (cluster_client_) return cluster_client_->shutdown();
  messenger_->shutdown();
}

QueueMessenger::~QueueMessenger() {
  get_existing_messengers().erase(this);
  if (fork_detector_.is_in_child()) {
    leak_object(std::move(queue_));
    return;
  }
  if (cluster_client_) {
    const GilRelease release;  // It waits for the revocations of its dropped leases.
    cluster_client_->shutdown();
  } else {
    shut_down_messenger();
  }
  if (has_exited_context_) return;
  if (const std::string losses = describe_losses(); !losses.empty()) emit_warning(losses);
}

void QueueMessenger::close_remaining_messengers() {
  for (const QueueMessenger* self : get_existing_messengers()) {
    if (self->fork_detector_.is_in_child() || self->has_exited_context_) continue;
    self->shut_down_messenger();
    if (const std::string losses = self->describe_losses(); !losses.empty()) print_losses(losses);
  }
}

std::string QueueMessenger::describe_losses() const {
  const auto resets = queue_->list_unreported_resets();
  std::string text = resets.empty() ? "" : describe_returned_messages(resets);
  if (const std::size_t message_count = queue_->count_confirmed_messages(); message_count > 0) {
    text += fmt::format(
        "{}the messenger closed with {} confirmed messages that an interrupted receive has "
        "left in its queue",
        text.empty() ? "" : "; ", message_count);
  }
  return text;
}

QueueSession QueueMessenger::open_session(const std::string& peer_name) {
  get_value_or_raise(fork_detector_.check_process("open_session"));
  revoke_popped_events();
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
  const py::list events = wait_for_events("receive", 1, timeout);
  if (events.empty()) return py::none();
  return events[0];
}

py::list QueueMessenger::receive_events(std::size_t max_count, std::optional<double> timeout) {
  return wait_for_events("receive_batch", max_count, timeout);
}

py::list QueueMessenger::wait_for_events(const char* operation, std::size_t max_count,
                                         std::optional<double> timeout) {
  get_value_or_raise(fork_detector_.check_process(operation));
  check_max_count(max_count);
  const CallSite call_site(CallSite::Callee::wrapped);
  ReceiveTicket ticket = renew_ticket();
  py::list objects;
  // Events are popped with the GIL held, so no other thread takes a later one before these are restored.
  const auto try_take = [&] {
    for (;; ticket = renew_ticket()) {  // A signal handler's receive has replaced the ticket.
      call_site.check_not_awaited(operation);
      std::vector<Event> events;
      if (!pop_events(events, max_count, ticket)) return false;
      max_count = get_retry_max_count(events);
      objects = take_events(call_site, {ticket, {}}, std::move(events));
      if (!objects.empty()) return true;
    }
  };
  if (!try_take() && timeout != 0.0)
    retry_until_timeout(
        timeout, [&](Duration wait_timeout) { queue_->wait_for_event(wait_timeout); }, try_take);
  return objects;
}

bool QueueMessenger::pop_events(std::vector<Event>& events, std::size_t max_count,
                                const ReceiveTicket& ticket) {
  revoke_popped_events();
  return queue_->pop_events(events, queue_->limit_returned_bytes(*messenger_, max_count), ticket);
}

void QueueMessenger::revoke_popped_events() {
  if (std::vector<Event>* events = std::exchange(revocable_events_, nullptr))
    queue_->restore_events(std::exchange(*events, {}));
}

ReceiveTicket QueueMessenger::renew_ticket() {
  revoke_popped_events();  // Otherwise this would end the hold of a result that no receive has returned.
  WithdrawalHolds& holds = queue_->get_withdrawal_holds();
  // `done` may let another thread run, which changes hold_owners_.
  for (const HoldOwner& owner : std::vector(hold_owners_)) {
    std::erase_if(*owner.tickets, [&](const auto& entry) { return !holds.is_hold_assigned(entry.first); });
    const py::object job = owner.job();
    if (!job.is_none() && !job.attr("done")().cast<bool>()) continue;
    for (const auto& [call_id, ticket] : *owner.tickets) holds.release_holds(ticket.lock());
    std::erase_if(hold_owners_, [&](const HoldOwner& other) { return other.tickets == owner.tickets; });
  }
  return renew_receive_ticket(queue_);
}

void QueueMessenger::record_hold_owner(const CallSite& call_site, const Caller& caller,
                                       std::uint64_t call_id) {
  const py::object running_job = call_site.find_calling_job();
  const py::object& job = caller.job ? caller.job : running_job;
  if (!job.is(running_job)) queue_->get_withdrawal_holds().mark_detached(call_id);
  if (job.is_none()) return;
  const auto owner =
      std::ranges::find_if(hold_owners_, [&](const HoldOwner& other) { return other.job().is(job); });
  if (owner != hold_owners_.end()) {
    owner->tickets->insert_or_assign(call_id, caller.ticket);
    return;
  }
  const auto tickets = std::make_shared<HoldOwner::Tickets>(HoldOwner::Tickets{{call_id, caller.ticket}});
  // The callbacks of a job can run after its waiter has continued, so renew_ticket also asks it.
  hold_owners_.push_back({py::weakref(job), tickets});
  job.attr("add_done_callback")(
      py::cpp_function([weak_queue = std::weak_ptr(queue_), tickets](py::handle ended_job) {
        // The methods `result` and `exception` would mark an exception as retrieved.
        const bool has_returned_nothing = !ended_job.attr("cancelled")().cast<bool>() &&
                                          ended_job.attr("_exception").is_none() &&
                                          ended_job.attr("_result").is_none();
        const auto queue = weak_queue.lock();
        if (!queue) return;
        for (const auto& [held_call_id, ticket] : *tickets)
          queue->get_withdrawal_holds().end_owner(held_call_id, ticket.lock(), has_returned_nothing);
      }));
}

py::capsule QueueMessenger::start_receive() {
  get_value_or_raise(fork_detector_.check_process("receive_async"));
  return make_capsule(Caller{renew_ticket(), CallSite(CallSite::Callee::native).find_calling_job()});
}

py::list QueueMessenger::try_receive_events(std::size_t max_count, const py::capsule& caller_capsule) {
  get_value_or_raise(fork_detector_.check_process("receive_async"));
  check_max_count(max_count);
  const CallSite call_site(CallSite::Callee::wrapped);
  const auto& caller = get_capsule_value<Caller>(caller_capsule);
  for (;;) {
    std::vector<Event> events;
    if (!pop_events(events, max_count, caller.ticket)) return py::list();
    max_count = get_retry_max_count(events);
    py::list objects = take_events(call_site, caller, std::move(events));
    if (!objects.empty()) return objects;
  }
}

py::list QueueMessenger::take_events(const CallSite& call_site, const Caller& caller,
                                     std::vector<Event> events) {
  if (events.empty()) raise_error({ErrorCode::shutting_down, "the messenger is closed"});
  py::list objects;
  try {
    std::vector<const PyObject*> addresses;
    for (const Event& event : events) {
      const py::object object = py::cast(event);
      objects.append(object);
      addresses.push_back(object.ptr());
    }
    const auto* result = std::get_if<std::shared_ptr<QueuedCallResult>>(&events.front());
    if (result != nullptr && (*result)->is_withdrawn)
      record_hold_owner(call_site, caller, (*result)->call_id);
    // A confirmation cannot be undone, so no signal handler may run after this.
    revoke_popped_events();
    revocable_events_ = &events;
    const int signal_status = PyErr_CheckSignals();
    revocable_events_ = nullptr;  // Only the main thread runs handlers, so no other call has it set now.
    if (signal_status != 0) throw py::error_already_set();
    if (events.empty()) return py::list();
    // A list destroys its last item first, which keeps the order.
    call_site.protect_results(std::move(addresses), [weak_queue = std::weak_ptr(queue_)](py::handle object) {
      if (const auto queue = weak_queue.lock()) queue->restore_events({object.cast<Event>()});
    });
  } catch (...) {
    queue_->restore_events(std::move(events));
    throw;
  }
  if (!confirm_on_receive_) return objects;
  // In reverse order, so that each channel's confirmation advances once for the whole batch.
  for (const Event& event : events | std::views::reverse) {
    if (QueuedDelivery* delivery = get_delivery(event)) {
      delivery->confirmation.confirm();
      delivery->is_confirmed_by_receive = true;
    }
  }
  return objects;
}

void QueueMessenger::add_wakeup_descriptor(int descriptor) {
  get_value_or_raise(fork_detector_.check_process("receive_async"));
  queue_->add_wakeup_descriptor(descriptor);
}

void QueueMessenger::remove_wakeup_descriptor(int descriptor) {
  if (!fork_detector_.is_in_child()) queue_->remove_wakeup_descriptor(descriptor);
}

void QueueMessenger::set_owner_to_caller() {
  if (!fork_detector_.is_in_child()) queue_->get_unreported_sends().set_owner_id(get_caller_id());
}

void QueueMessenger::close() {
  if (fork_detector_.is_in_child()) return;
  const GilRelease release;
  shut_down_messenger();
  queue_->close();
}

// A session that fails to flush returns its messages in a reset notice, at the latest in close.
void QueueMessenger::flush_before_exit(const py::object& exception) {
  if (fork_detector_.is_in_child()) return;
  std::optional<double> timeout = flush_timeout_seconds_;
  if (is_cancellation(exception)) {
    timeout = std::min(timeout.value_or(kCancelledFlushTimeoutSeconds), kCancelledFlushTimeoutSeconds);
  } else if (!is_normal_exit(exception)) {
    return;
  }
  const bool is_normal = is_normal_exit(exception);  // A cancelled task may not have handled its withdrawal.
  if (is_normal) release_holds_of_caller(queue_, nullptr);
  std::vector<Session> sessions = queue_->list_sessions_to_flush();
  for (const Session& session : sessions) session.request_confirmation();
  retry_until_timeout(timeout, [&](Duration wait_timeout) {
    if (is_normal) queue_->get_withdrawal_holds().release_read_holds(nullptr, nullptr);
    for (; !sessions.empty(); sessions.pop_back()) {
      const auto result = sessions.back().flush(wait_timeout);
      if (!result && result.error() == ErrorCode::timed_out) return false;
    }
    return true;
  });
}

void QueueMessenger::finish_exit(const py::object& exception, bool is_interrupted) {
  if (fork_detector_.is_in_child()) return;
  close();
  has_exited_context_ = true;
  const std::string losses = describe_losses();
  if (losses.empty()) return;
  const auto resets = queue_->list_unreported_resets();
  if (!resets.empty() && !is_interrupted && is_normal_exit(exception)) {
    // asyncio discards the exception of a job whose await is cancelled.
    const py::object future = find_future_awaiting_caller();
    if (future && future.attr("cancelled")().cast<bool>()) emit_warning(losses);
    raise_unconfirmed_messages_error(losses, py::cast(resets));
  }
  // The note alone is invisible on SystemExit, on CancelledError and on an exception that is caught.
  emit_warning(losses);
  if (py::hasattr(exception, "add_note")) exception.attr("add_note")(losses);
}

void QueueMessenger::exit_context(const py::object& exception) {
  try {
    flush_before_exit(exception);
  } catch (const py::error_already_set& interruption) {
    finish_exit(interruption.value(), /*is_interrupted=*/true);
    throw;
  }
  finish_exit(exception, /*is_interrupted=*/false);
}

}  // namespace seqlink::python
