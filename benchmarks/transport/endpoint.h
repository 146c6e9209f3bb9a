// One end of a new connection, over which the dialer sends one message and the acceptor answers it.
#pragma once

#include <array>
#include <memory>

#include "common/file.h"
#include "transport/secret.h"

namespace seqlink::transport {

inline constexpr std::array<std::byte, 256> kMessage{std::byte{1}, std::byte{2}, std::byte{3}};

class Endpoint {
 public:
  virtual ~Endpoint() = default;
  // Reads what the peer has sent, and sends the next flight. Returns true once the peer's message has arrived
  // and the record keys exist.
  [[nodiscard]] virtual bool run_step() = 0;
};

// TLS 1.3 with a pre-shared key and early data, through OpenSSL's public API. The handshake replaces `key`.
// The library does not use this design, which costs several times more CPU time than transport::SecretChain.
// It is the choice where a policy allows only standard handshakes. See journal/fast-reconnect.md.
[[nodiscard]] std::unique_ptr<Endpoint> create_early_data_endpoint(Secret& key, FileDescriptor socket,
                                                                   bool is_dialer);

}  // namespace seqlink::transport
