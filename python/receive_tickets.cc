#include "receive_tickets.h"

namespace seqlink::python {
namespace {

struct CallerState {
  ReceiveTicket ticket;
  ReadMarks read_marks;  // Since that receive.
};

// Immutable once stored, because a new task shares the values of its parent's context.
using TicketTable = std::map<std::weak_ptr<EventQueue>, CallerState, std::owner_less<>>;

PyObject* get_context_variable() {
  // Has no guard that a fork could leave locked: the allocation can run a finalizer that releases the GIL.
  static PyObject* variable = nullptr;
  if (variable != nullptr) return variable;
  auto created = py::reinterpret_steal<py::object>(PyContextVar_New("seqlink_receive_tickets", nullptr));
  if (!created) throw py::error_already_set();
  if (variable == nullptr) variable = created.release().ptr();
  return variable;
}

TicketTable read_tickets() {
  PyObject* value = nullptr;
  if (PyContextVar_Get(get_context_variable(), nullptr, &value) != 0) throw py::error_already_set();
  if (value == nullptr) return {};
  return get_capsule_value<TicketTable>(py::reinterpret_steal<py::capsule>(value));
}

void write_tickets(TicketTable tickets) {
  std::erase_if(tickets, [](const auto& entry) { return entry.first.expired(); });
  const auto token = py::reinterpret_steal<py::object>(
      PyContextVar_Set(get_context_variable(), make_capsule(std::move(tickets)).ptr()));
  if (!token) throw py::error_already_set();
}

}  // namespace

ReceiveTicket get_receive_ticket(const std::shared_ptr<EventQueue>& queue) {
  return read_tickets()[queue].ticket;
}

void mark_result_read(const std::shared_ptr<EventQueue>& queue, std::uint64_t call_id) {
  WithdrawalHolds& holds = queue->get_withdrawal_holds();
  TicketTable tickets = read_tickets();
  CallerState& caller = tickets[queue];
  const auto [mark, is_new] = caller.read_marks.try_emplace(call_id, std::make_shared<char>());
  holds.mark_read(call_id, caller.ticket, mark->second);
  if (!is_new) return;
  std::erase_if(caller.read_marks, [&](const auto& entry) { return !holds.is_hold_assigned(entry.first); });
  write_tickets(std::move(tickets));
}

void release_holds_of_caller(const std::shared_ptr<EventQueue>& queue, const Session* session) {
  const CallerState caller = read_tickets()[queue];
  queue->get_withdrawal_holds().release_read_holds(caller.ticket, session, caller.read_marks);
}

ReceiveTicket renew_receive_ticket(const std::shared_ptr<EventQueue>& queue) {
  TicketTable tickets = read_tickets();
  ReceiveTicket ticket = std::make_shared<char>();
  queue->get_withdrawal_holds().release_holds(std::exchange(tickets[queue], {ticket}).ticket);
  queue->get_withdrawal_holds().record_receive(ticket);
  write_tickets(std::move(tickets));
  return ticket;
}

}  // namespace seqlink::python
