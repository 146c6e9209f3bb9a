// The library has one set of fork handlers, which it registers three times. The registration at load time
// covers a fork during the library's first use. Those at that use and at the first messenger order them
// outside the application's earlier handlers, which may lock its allocator: the library's handlers free
// memory and wait for threads that allocate.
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
// A program can use the library, for example to set the log level, before it sets up its allocator.
void register_fork_handlers_at_first_messenger();

}  // namespace seqlink
