// Keeps each caller's latest ReceiveTicket in a context variable, so that a ticket belongs to one thread or
// asyncio task, follows it through asyncio.to_thread, and ends with it. Every function needs the GIL.
#pragma once

#include "event_queue.h"
#include "support.h"

namespace seqlink::python {

// Returns null if the caller has not received from `queue`.
[[nodiscard]] ReceiveTicket get_receive_ticket(const std::shared_ptr<EventQueue>& queue);
[[nodiscard]] ReceiveTicket get_or_create_receive_ticket(const std::shared_ptr<EventQueue>& queue);

// Ends the holds of the caller's previous receive from `queue`, and gives it a new ticket.
[[nodiscard]] ReceiveTicket renew_receive_ticket(const std::shared_ptr<EventQueue>& queue);

}  // namespace seqlink::python
