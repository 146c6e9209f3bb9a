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
  // and IPv6. The listener of the previous replace_listener accepts for 2 s more.
  [[nodiscard]] Result<Address> replace_listener(const Address& address);
  [[nodiscard]] Result<Address> add_listener(const Address& address);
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
  };

  [[nodiscard]] Result<Address> open_socket(const Address& address, Role role)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void close_sockets(Role role) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const Poller& poller_;
  Mutex mutex_;
  std::vector<Listener> listeners_ ABSL_GUARDED_BY(mutex_);
  TimePoint replaced_deadline_ ABSL_GUARDED_BY(mutex_) = TimePoint::max();
  bool is_accepting_ ABSL_GUARDED_BY(mutex_) = true;
  bool is_closed_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace seqlink::transport
