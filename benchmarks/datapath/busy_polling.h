// Busy polling for every back end alike. On loopback, a sender pays for waking the receiver's thread, which
// it would not on a network. So this program replaces the C library's epoll_wait and epoll_pwait2.
#pragma once

namespace seqlink::datapath {

// From now on, the threads of this process poll for events instead of sleeping. They must share one core.
[[noreturn]] void run_busy_polling();

}  // namespace seqlink::datapath
