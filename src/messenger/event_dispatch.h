// Converts a session event into a call of the application's handler.
#pragma once

#include "seqlink/messenger.h"
#include "session/peer.h"

namespace seqlink::detail {

// The message whose handler is running on the calling thread, or null.
[[nodiscard]] PendingDelivery* get_running_delivery();
// For a handler of the library that runs application code. Returns the previous one, which it must restore.
PendingDelivery* exchange_running_delivery(PendingDelivery* delivery);

// Runs on the dispatch thread of the event's link, with no library lock held.
void dispatch_event(const Handlers& handlers, session::Event& event);

}  // namespace seqlink::detail
