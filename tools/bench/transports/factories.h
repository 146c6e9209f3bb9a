// The comparison transports that need a library. Each is built only if its library is installed. Call these
// functions on the main thread.
#pragma once

#include "bench/daemon/transport.h"

namespace seqlink::bench {

[[nodiscard]] std::unique_ptr<Transport> create_grpc_transport(const TransportConfig& config,
                                                               TransportHandler& handler);
[[nodiscard]] std::unique_ptr<Transport> create_zeromq_transport(const TransportConfig& config,
                                                                 TransportHandler& handler);

}  // namespace seqlink::bench
