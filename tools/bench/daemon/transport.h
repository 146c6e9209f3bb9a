// What the load daemon needs from a messaging layer. The seqlink messenger and each comparison transport
// implement it in an executable of their own, whose main calls run_load_daemon.
//
// A peer is named by its `peer_index`: its position in TransportConfig::peers. Dispatch threads run every
// TransportHandler call, with no transport lock held, and calls for one peer never overlap. The first one
// runs the scheduled tasks. Only the messenger can have more than one.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "seqlink/error.h"
#include "seqlink/message.h"
#include "seqlink/types.h"

namespace seqlink::bench {

struct TransportPeer {
  std::uint32_t daemon_index = 0;
  std::string name;
  Address address;  // The peer may not be listening yet.
};

struct TransportConfig {
  std::uint32_t daemon_index = 0;
  std::string name;
  Address listen_address;                  // Outgoing connections use the same IP address as their source.
  std::vector<TransportPeer> peers;        // Sorted by daemon_index. The peer relation is symmetric.
  std::size_t send_queue_limit_bytes = 0;  // Over all peers.
  bool has_sender_threads = false;         // If false, send is called only on the dispatch thread.
};

class TransportHandler {
 public:
  virtual ~TransportHandler() = default;

  // Messages can now be sent to the peer. The load starts once every daemon has reported every peer.
  virtual void handle_connected(std::uint32_t peer_index) = 0;
  // `message` has the header, payload and channel that the peer sent.
  virtual void handle_message(std::uint32_t peer_index, const Message& message) = 0;
  // A send to the peer that returned would_block is now likely to be accepted.
  virtual void handle_writable(std::uint32_t peer_index) = 0;
};

enum class SendStatus {
  accepted,
  would_block,    // handle_writable follows.
  session_reset,  // The comparison transports return it for a lost connection.
};

class Transport {
 public:
  virtual ~Transport() = default;

  // Listens, connects to every peer and starts the dispatch thread. Called once, before any other function.
  [[nodiscard]] virtual Result<void> start() = 0;

  // Never blocks or calls the handler. Calls for one peer never overlap. Messages to one peer on one
  // channel must arrive in order.
  [[nodiscard]] virtual SendStatus send(std::uint32_t peer_index, const Message& message) = 0;

  // Runs `task` on the dispatch thread, at or after `time`. Safe from any thread.
  virtual void schedule_task(TimePoint time, std::function<void()> task) = 0;

  // Called on the main thread. No handler call or task runs after it returns.
  virtual void stop() = 0;
};

// `handler` outlives the transport.
using TransportFactory =
    std::function<std::unique_ptr<Transport>(const TransportConfig& config, TransportHandler& handler)>;

// The whole of a comparison daemon's main. Returns the exit status.
[[nodiscard]] int run_load_daemon(int argc, char** argv, const TransportFactory& create_transport);

}  // namespace seqlink::bench
