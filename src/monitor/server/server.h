// A running monitor: a Node on a messenger, a RocksDB disk and background threads.
//
// The node runs on the messenger's dispatch threads under one mutex. Its disk writes run on the lanes, so
// none of them delays a heartbeat or an election.
#pragma once

#include "monitor/server/server_config.h"

namespace seqlink::monitor {

class Server {
 public:
  // `on_failure` runs at most once, on a dispatch thread, when the monitor can no longer continue.
  [[nodiscard]] static Result<std::unique_ptr<Server>> create(const ServerConfig& config,
                                                              std::function<void()> on_failure);
  virtual ~Server() = default;

  // Closes every session, stops the threads and flushes the store. Returns the failure, if there was one:
  // session_reset if another process has replaced this one.
  [[nodiscard]] virtual Result<void> stop_server() = 0;
};

}  // namespace seqlink::monitor
