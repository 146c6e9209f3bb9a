// The sending functions of Session and Delivery, which wait without the GIL. seqlink/__init__.pyi documents
// them.
#pragma once

#include "event_queue.h"
#include "support.h"

namespace seqlink::python {

// Copies each bytes-like object, but shares the payload of a Delivery.
[[nodiscard]] Message make_message(py::handle payload, py::handle header, py::handle metadata, int channel,
                                   MapEpoch min_map_epoch);
// Returns `channel`, or by default the one above the delivery's.
[[nodiscard]] int get_higher_channel(const QueuedDelivery& delivery, std::optional<int> channel);

std::uint64_t send_message(const QueueSession& session, const Message& message,
                           std::optional<double> timeout);
void flush_session(const QueueSession& session, std::optional<double> timeout);
std::uint64_t start_call(const QueueSession& session, const Message& request, double timeout);
std::shared_ptr<QueuedDelivery> run_call(const QueueSession& session, const Message& request, double timeout);

void send_or_defer(const QueuedDelivery& delivery, const QueueSession& target, const Message& message,
                   std::optional<double> timeout);
std::uint64_t call_or_defer(const QueuedDelivery& delivery, const QueueSession& target,
                            const Message& request, double timeout);
bool send_reply(const QueuedDelivery& delivery, py::handle payload, py::handle header, py::handle metadata,
                std::optional<int> channel, std::uint64_t min_map_epoch, std::optional<double> timeout);
bool reject_call(const QueuedDelivery& delivery, std::string_view error_name);

}  // namespace seqlink::python
