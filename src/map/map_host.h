// What the map service needs from the monitor that hosts it. No function may call back into the service.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "seqlink/error.h"
#include "seqlink/message.h"

namespace seqlink::map {

// One change to the map's key family in the replicated store.
struct StoreWrite {
  std::string key;
  std::optional<std::string> value;  // Empty: delete the key.
};

// Calls `visit` with each key and value of the map's key family, in any order.
using StoreVisitor = std::function<void(std::string_view key, std::string_view value)>;
using StoreScanner = std::function<Result<void>(const StoreVisitor& visit)>;

class MapHost {
 public:
  virtual ~MapHost() = default;

  // Queues `message` on the open session with a daemon or a monitor. Returns false if there is no session
  // or it refused the message.
  virtual bool send_map_message(const std::string& peer_name, const Message& message) = 0;

  // Appends `command` to the replicated log. It may be lost: the service proposes again.
  virtual void propose_map_command(std::string command) = 0;
};

}  // namespace seqlink::map
