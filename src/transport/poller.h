// Level-triggered epoll with a wake-up. One thread at a time waits or calls wake_waiter_at; every other
// function is thread-safe.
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
  // For a waiter that polls get_descriptor: makes that readable at `deadline`.
  void wake_waiter_at(TimePoint deadline);
  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }
  // Returns at `deadline` at the latest, however many signals arrive. The result is valid until the next
  // call.
  [[nodiscard]] std::span<const epoll_event> wait_for_events_until(TimePoint deadline);
  [[nodiscard]] std::span<const epoll_event> wait_for_events(Duration timeout);

 private:
  void set_timer(TimePoint deadline);

  FileDescriptor epoll_;
  FileDescriptor wake_event_;
  // Unlike a timeout argument, a timer stays armed across the waits that share a deadline, and has no slack.
  FileDescriptor timer_;
  TimePoint timer_deadline_;
  std::array<epoll_event, 256> events_{};
};

}  // namespace seqlink::transport
