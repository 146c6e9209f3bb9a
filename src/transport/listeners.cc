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
  listeners_.push_back({std::move(*socket), role, *bound_address});
  return bound_address;
}

void Listeners::close_sockets(TimePoint max_close_at) {
  std::erase_if(listeners_, [&](const Listener& listener) {
    if (listener.close_at <= max_close_at) poller_.remove_descriptor(listener.socket.get());
    return listener.close_at <= max_close_at;
  });
}

void Listeners::schedule_close(Listener& listener) {
  // After a rebind, peers dial the old port until they learn the new one.
  constexpr Duration kReplacedListenerLifetime = std::chrono::seconds(2);
  const bool is_needed = listener.role != Role::replaced || listener.address.port == published_port_;
  listener.close_at =
      is_needed ? TimePoint::max() : std::min(listener.close_at, Clock::now() + kReplacedListenerLifetime);
  if (!is_needed) poller_.wake_waiter();
}

Result<Address> Listeners::replace_listener(const Address& address) {
  const MutexLock lock(mutex_);
  const bool is_open = std::ranges::any_of(listeners_, [&](const Listener& listener) {
    return listener.role == Role::replaced && listener.address.port == address.port;
  });
  Result<Address> bound_address = is_open ? address : open_socket(address, Role::primary);
  SEQLINK_RETURN_IF_ERROR(bound_address);
  for (Listener& listener : listeners_) {
    if (listener.role == Role::additional) continue;
    listener.role = listener.address.port == bound_address->port ? Role::primary : Role::replaced;
    schedule_close(listener);
  }
  return bound_address;
}

void Listeners::set_published_port(std::uint16_t port) {
  const MutexLock lock(mutex_);
  if (std::exchange(published_port_, port) == port) return;
  for (Listener& listener : listeners_) schedule_close(listener);
}

Result<Address> Listeners::add_listener(const Address& address) {
  const MutexLock lock(mutex_);
  return open_socket(address, Role::additional);
}

void Listeners::close_listeners() {
  const MutexLock lock(mutex_);
  is_closed_ = true;
  close_sockets(TimePoint::max());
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
  close_sockets(now);
  TimePoint deadline = TimePoint::max();
  for (const Listener& listener : listeners_) deadline = std::min(deadline, listener.close_at);
  return deadline;
}

}  // namespace seqlink::transport
