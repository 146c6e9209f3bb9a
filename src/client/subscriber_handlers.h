// What the map's subscriber gets from the messenger that carries the sessions with the monitors.
#pragma once

#include <functional>

#include "seqlink/messenger.h"

namespace seqlink::client {

// They run on that messenger's dispatch thread, with no lock held.
struct SubscriberHandlers {
  std::function<void(const Delivery&)> on_message;  // Messages of the map, and directories.
  std::function<void(const Session&, bool is_connected)> on_connection_change;  // Also for a reset.
};

}  // namespace seqlink::client
