// Makes the sockets that show a crash close first when the process dies. Safe from any thread.
//
// Linux releases a dead process's files from the highest descriptor down. Each close wakes a peer, so 200
// connections take 5 ms of CPU time, and ten times as long on a busy machine. A listener and a monitor
// connection have low descriptors: until the end, redials were accepted, and the monitors saw no close.
// Nothing but the speed of crash detection depends on this order. See journal/path-attribution.md.
#pragma once

#include "common/file.h"

namespace seqlink::transport {

// Returns `listener` with a high descriptor, or unchanged if none is free. The first call in a process grows
// its descriptor table, which can take milliseconds.
[[nodiscard]] FileDescriptor raise_listener_descriptor(FileDescriptor listener);

// Returns a high duplicate of `socket`, which must be closed with it. Returns none if none is free, or if the
// process has had no listener.
[[nodiscard]] FileDescriptor duplicate_for_early_close(int socket);

}  // namespace seqlink::transport
