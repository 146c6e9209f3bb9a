// Reads a TcpSample from the kernel.
#pragma once

#include "common/tcp_sample.h"

namespace seqlink::transport {

// Its offsets count from the start of the TCP connection, and written_bytes is an estimate. All 0 after an
// error.
[[nodiscard]] TcpSample sample_tcp(int socket);

}  // namespace seqlink::transport
