// The messaging layers that a trial can measure.
#pragma once

#include <filesystem>
#include <memory>

#include "payloads.h"

namespace seqlink::datapath {

// The parent process creates it, without starting a thread. Its children each call one kind of function.
class BackendDriver {
 public:
  virtual ~BackendDriver() = default;

  // Returns once the peer listens. A process can have many peers.
  virtual void start_peer(std::uint32_t peer_index) = 0;
  // Connects to every peer, counts them in SharedState::connected_peer_count, and starts the writes.
  virtual void start_daemon() = 0;
};

[[nodiscard]] std::unique_ptr<BackendDriver> create_messenger_driver(
    const TrialContext& context, const std::filesystem::path& data_directory);
[[nodiscard]] std::unique_ptr<BackendDriver> create_tcp_driver(const TrialContext& context);
// For ZeroMQ and gRPC.
[[nodiscard]] std::unique_ptr<BackendDriver> create_library_driver(const TrialContext& context);

}  // namespace seqlink::datapath
