// The library has one set of fork handlers, which it registers twice. The registration at load time covers a
// fork during the library's first use. The one at that use orders them outside the application's earlier
// handlers, which may lock its allocator: the library's handlers free memory and wait for threads that
// allocate.
#pragma once

namespace seqlink {

struct ForkHandlers {
  void (*prepare_fork)();
  void (*finish_fork_in_parent)();
  void (*finish_fork_in_child)();
};

// `handlers` must have static storage duration. They run while fork holds no other lock of the library.
void set_outer_fork_handlers(const ForkHandlers& handlers);

// Call it before taking a lock for which fork waits.
void register_fork_handlers_at_first_use();

}  // namespace seqlink
