// A process's listening sockets. Thread-safe; its mutex is a leaf lock.
#pragma once

#include <vector>

#include "common/mutex.h"
#include "transport/poller.h"

namespace seqlink::transport {

class Listeners {
 public:
  // `poller` reports a waiting connection with this object as the context.
  explicit Listeners(const Poller& poller) : poller_(poller) {}

  // These two listen on `address`, and return it with the actual port. A wildcard address accepts both IPv4
  // and IPv6. The listener that replace_listener replaces accepts for 2 s more.
  [[nodiscard]] Result<Address> replace_listener(const Address& address);
  [[nodiscard]] Result<Address> add_listener(const Address& address);
  // A replaced listener on this port stays open. Its 2 s begin when another port is set.
  void set_published_port(std::uint16_t port);
  // Later calls of those fail with shutting_down.
  void close_listeners();

  // Appends up to `max_count` connections to `sockets`. Listeners take turns to go first.
  [[nodiscard]] Result<void> accept_connections(std::size_t max_count, std::vector<FileDescriptor>& sockets);
  // While this is false, connections wait in the kernel's backlog and cause no event.
  void set_accepting(bool is_accepting);
  // Returns the next deadline.
  [[nodiscard]] TimePoint close_replaced_listener(TimePoint now);

 private:
  enum class Role { primary, replaced, additional };
  struct Listener {
    FileDescriptor socket;
    Role role;
    Address address;
    TimePoint close_at = TimePoint::max();
  };

  [[nodiscard]] Result<Address> open_socket(const Address& address, Role role)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void schedule_close(Listener& listener) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void close_sockets(TimePoint max_close_at) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const Poller& poller_;
  Mutex mutex_;
  std::vector<Listener> listeners_ ABSL_GUARDED_BY(mutex_);
  std::uint16_t published_port_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_accepting_ ABSL_GUARDED_BY(mutex_) = true;
  bool is_closed_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace seqlink::transport
