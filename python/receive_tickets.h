// Keeps each caller's latest ReceiveTicket in a context variable, so that a ticket belongs to one thread or
// asyncio task, follows it through asyncio.to_thread, and ends with it. Every function needs the GIL.
#pragma once

#include "event_queue.h"
#include "support.h"

namespace seqlink::python {

// Returns null if the caller has not received from `queue`.
[[nodiscard]] ReceiveTicket get_receive_ticket(const std::shared_ptr<EventQueue>& queue);

// The caller has read the result of a withdrawn call. The tasks that it starts later share that.
void mark_result_read(const std::shared_ptr<EventQueue>& queue, std::uint64_t call_id);
// WithdrawalHolds::release_read_holds for the caller.
void release_holds_of_caller(const std::shared_ptr<EventQueue>& queue, const Session* session);

// Ends the holds of the caller's previous receive from `queue`, and gives it a new ticket.
[[nodiscard]] ReceiveTicket renew_receive_ticket(const std::shared_ptr<EventQueue>& queue);

}  // namespace seqlink::python
