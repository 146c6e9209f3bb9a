#include "receive_tickets.h"

namespace seqlink::python {
namespace {

// Immutable once stored, because a new task shares the values of its parent's context.
using TicketTable = std::map<std::weak_ptr<EventQueue>, ReceiveTicket, std::owner_less<>>;

PyObject* get_context_variable() {
  static PyObject* const variable = PyContextVar_New("seqlink_receive_tickets", nullptr);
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

ReceiveTicket get_receive_ticket(const std::shared_ptr<EventQueue>& queue) { return read_tickets()[queue]; }

ReceiveTicket get_or_create_receive_ticket(const std::shared_ptr<EventQueue>& queue) {
  TicketTable tickets = read_tickets();
  const auto [entry, is_new] = tickets.try_emplace(queue, std::make_shared<char>());
  ReceiveTicket ticket = entry->second;
  if (is_new) write_tickets(std::move(tickets));
  return ticket;
}

ReceiveTicket renew_receive_ticket(const std::shared_ptr<EventQueue>& queue) {
  TicketTable tickets = read_tickets();
  ReceiveTicket ticket = std::make_shared<char>();
  queue->get_withdrawal_holds().release_holds(std::exchange(tickets[queue], ticket));
  queue->get_withdrawal_holds().record_receive(ticket);
  write_tickets(std::move(tickets));
  return ticket;
}

}  // namespace seqlink::python
