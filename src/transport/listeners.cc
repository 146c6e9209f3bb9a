#include "transport/listeners.h"

#include <sys/socket.h>

#include <algorithm>

#include "common/result.h"
#include "transport/exit_order.h"
#include "transport/socket.h"

namespace seqlink::transport {

Result<Address> Listeners::open_socket(const Address& address, Role role) {
  if (is_closed_) return make_error(ErrorCode::shutting_down, "the messenger has shut down");
  // The default address, 0.0.0.0, must also work on a host that has only IPv6.
  const bool is_dual_stack = is_wildcard_ip(address.ip) && is_ipv6_supported();
  auto socket =
      open_listener(is_dual_stack ? Address{"::", address.port} : address).map(raise_listener_descriptor);
  SEQLINK_RETURN_IF_ERROR(socket);
  auto bound_address = get_local_address(socket->get());
  SEQLINK_RETURN_IF_ERROR(bound_address);
  if (is_dual_stack) bound_address->ip = address.ip;
  set_deferred_accept(*socket);
  SEQLINK_RETURN_IF_ERROR(poller_.add_descriptor(socket->get(), is_accepting_ ? EPOLLIN : 0U, this));
  listeners_.push_back({std::move(*socket), role});
  return bound_address;
}

void Listeners::close_sockets(Role role) {
  std::erase_if(listeners_, [&](const Listener& listener) {
    if (listener.role == role) poller_.remove_descriptor(listener.socket.get());
    return listener.role == role;
  });
}

Result<Address> Listeners::replace_listener(const Address& address) {
  // After a rebind, peers dial the old port until they learn the new one.
  constexpr Duration kReplacedListenerLifetime = std::chrono::seconds(2);
  const MutexLock lock(mutex_);
  close_sockets(Role::replaced);  // It may hold the requested port.
  auto bound_address = open_socket(address, Role::primary);
  SEQLINK_RETURN_IF_ERROR(bound_address);
  if (Listener& oldest = *std::ranges::find(listeners_, Role::primary, &Listener::role);
      &oldest != &listeners_.back()) {
    oldest.role = Role::replaced;
    replaced_deadline_ = Clock::now() + kReplacedListenerLifetime;
    poller_.wake_waiter();
  }
  return bound_address;
}

Result<Address> Listeners::add_listener(const Address& address) {
  const MutexLock lock(mutex_);
  return open_socket(address, Role::additional);
}

void Listeners::close_listeners() {
  const MutexLock lock(mutex_);
  is_closed_ = true;
  for (const Role role : {Role::primary, Role::replaced, Role::additional}) close_sockets(role);
}

Result<void> Listeners::accept_connections(std::size_t max_count, std::vector<FileDescriptor>& sockets) {
  const MutexLock lock(mutex_);
  if (listeners_.size() > 1) std::ranges::rotate(listeners_, listeners_.begin() + 1);
  for (const Listener& listener : listeners_) {
    while (max_count > 0) {
      FileDescriptor socket = FileDescriptor::create_close_on_fork(
          [&] { return ::accept4(listener.socket.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC); });
      if (!socket && (errno == EAGAIN || errno == ECONNABORTED)) break;
      if (!socket) {
        const bool is_at_limit = errno == EMFILE;
        tl::unexpected<Error> error = make_system_error("accept");
        if (is_at_limit) error.value().message += "; raise the descriptor limit (ulimit -n)";
        return error;
      }
      sockets.push_back(std::move(socket));
      --max_count;
    }
  }
  return {};
}

void Listeners::set_accepting(bool is_accepting) {
  const MutexLock lock(mutex_);
  if (std::exchange(is_accepting_, is_accepting) == is_accepting) return;
  for (const Listener& listener : listeners_)
    poller_.modify_descriptor(listener.socket.get(), is_accepting ? EPOLLIN : 0U, this);
}

TimePoint Listeners::close_replaced_listener(TimePoint now) {
  const MutexLock lock(mutex_);
  if (now >= replaced_deadline_) {
    close_sockets(Role::replaced);
    replaced_deadline_ = TimePoint::max();
  }
  return replaced_deadline_;
}

}  // namespace seqlink::transport
