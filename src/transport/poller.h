// Level-triggered epoll with a wake-up. One thread at a time waits; every other function is thread-safe.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>

#include "common/file.h"
#include "seqlink/types.h"

namespace seqlink::transport {

class Poller {
 public:
  [[nodiscard]] static Result<Poller> create();

  // `context` must not be null. It is returned in epoll_event::data.ptr.
  [[nodiscard]] Result<void> add_descriptor(int descriptor, std::uint32_t events, void* context) const;
  void modify_descriptor(int descriptor, std::uint32_t events, void* context) const;
  // Closing is not enough: a forked child would keep the registration alive.
  void remove_descriptor(int descriptor) const;

  // Ends the current or the next wait_for_events.
  void wake_waiter() const;
  // The result is valid until the next call.
  [[nodiscard]] std::span<const epoll_event> wait_for_events(Duration timeout);

 private:
  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  std::array<epoll_event, 256> events_{};
};

}  // namespace seqlink::transport
