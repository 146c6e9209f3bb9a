#include "transport/source_selector.h"

#include <ifaddrs.h>
#include <netdb.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <functional>
#include <memory>

#include "transport/socket.h"

namespace seqlink::transport {
namespace {

// A stopped monitor and a firewall both refuse. A dial from the other source can take handshake_timeout, so
// a monitor that is about to start gets several dials first.
constexpr int kMaxRefusalCount = 4;

struct LocalAddress {
  std::string interface_name;
  std::string subnet_prefix;  // In network byte order.
};

// Precondition: `address` is an IPv4 or IPv6 address.
std::string get_ip_bytes(const sockaddr* address) {
  if (address->sa_family == AF_INET)
    return {reinterpret_cast<const char*>(&reinterpret_cast<const sockaddr_in*>(address)->sin_addr),
            sizeof(in_addr)};
  return {reinterpret_cast<const char*>(&reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr),
          sizeof(in6_addr)};
}

// By IP address.
std::map<std::string, LocalAddress> list_local_addresses() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(first, &::freeifaddrs);
  std::map<std::string, LocalAddress> addresses;
  for (const ifaddrs* item = first; item != nullptr; item = item->ifa_next) {
    std::array<char, NI_MAXHOST> ip{};
    if (item->ifa_addr == nullptr || item->ifa_netmask == nullptr ||
        item->ifa_netmask->sa_family != item->ifa_addr->sa_family ||
        ::getnameinfo(item->ifa_addr, sizeof(sockaddr_in6), ip.data(), ip.size(), nullptr, 0,
                      NI_NUMERICHOST) != 0)
      continue;
    std::string prefix = get_ip_bytes(item->ifa_addr);
    std::ranges::transform(prefix, get_ip_bytes(item->ifa_netmask), prefix.begin(), std::bit_and<char>());
    const std::string label = item->ifa_name;  // That of an alias has a suffix, as in "eth0:1".
    addresses[ip.data()] = {label.substr(0, label.find(':')), std::move(prefix)};
  }
  return addresses;
}

}  // namespace

bool is_loopback_ip(std::string_view ip) {
  return ip.starts_with("127.") || ip.starts_with("::ffff:127.") || ip == "::1";
}

// Connecting a datagram socket selects a route and sends nothing.
std::optional<std::string> find_source_ip(const Address& destination) {
  const addrinfo hints{.ai_flags = AI_NUMERICHOST | AI_NUMERICSERV, .ai_socktype = SOCK_DGRAM};
  addrinfo* remote = nullptr;
  if (::getaddrinfo(destination.ip.c_str(), std::to_string(destination.port).c_str(), &hints, &remote) != 0)
    return std::nullopt;
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(remote, &::freeaddrinfo);
  const auto socket = FileDescriptor::create_close_on_fork(
      [&] { return ::socket(remote->ai_family, SOCK_DGRAM | SOCK_CLOEXEC, 0); });
  if (!socket || ::connect(socket.get(), remote->ai_addr, remote->ai_addrlen) != 0) return std::nullopt;
  const auto source = get_local_address(socket.get());
  return source ? std::optional(source->ip) : std::nullopt;
}

std::string SourceSelector::choose_source_ip(const Address& destination) {
  if (is_wildcard_ip(listen_ip_) || is_loopback_ip(listen_ip_)) return listen_ip_;
  const std::optional<std::string> route_ip = find_source_ip(destination);
  // Without a route, only a routing rule for listen_ip_ can lead to the destination.
  if (!route_ip || route_ip == listen_ip_) return listen_ip_;
  const std::map<std::string, LocalAddress> addresses = list_local_addresses();
  const bool shares_interface =
      addresses.contains(listen_ip_) && addresses.contains(*route_ip) &&
      addresses.at(listen_ip_).interface_name == addresses.at(*route_ip).interface_name;
  if (shares_interface && addresses.at(listen_ip_).subnet_prefix == addresses.at(*route_ip).subnet_prefix)
    return listen_ip_;

  const MutexLock lock(mutex_);
  Choice& choice = choices_[to_string(destination)];
  if (choice.route_ip != route_ip) {
    const auto last = last_connected_choices_.find(*route_ip);
    choice = {*route_ip,
              last == last_connected_choices_.end() ? shares_interface : last->second.uses_listen_ip};
  } else if (choice.outcome == Outcome::unanswered || choice.refusal_count >= kMaxRefusalCount) {
    choice.uses_listen_ip = !choice.uses_listen_ip;
    choice.outcome = Outcome::unanswered;
    choice.refusal_count = 0;
  } else if (choice.outcome == Outcome::refused || choice.uses_listen_ip != shares_interface) {
    choice.outcome = Outcome::unanswered;
  }
  return choice.uses_listen_ip ? listen_ip_ : "0.0.0.0";
}

void SourceSelector::record_connect_result(const Address& destination, int socket,
                                           const Result<void>& result) {
  if (!result) {
    record_connect_error(destination, result.error());
    return;
  }
  const MutexLock lock(mutex_);
  const auto found = choices_.find(to_string(destination));
  const Result<Address> source = get_local_address(socket);
  if (found == choices_.end() || !source) return;
  found->second.uses_listen_ip = source->ip != found->second.route_ip;
  found->second.outcome = Outcome::connected;
  found->second.refusal_count = 0;
  found->second.connected_uses_listen_ip = found->second.uses_listen_ip;
  last_connected_choices_[found->second.route_ip] = found->second;
}

void SourceSelector::record_connect_error(const Address& destination, const Error& error) {
  if (error.code != ErrorCode::connection_refused) return;
  const MutexLock lock(mutex_);
  const auto found = choices_.find(to_string(destination));
  if (found == choices_.end() || found->second.outcome != Outcome::unanswered) return;
  Choice& choice = found->second;
  choice.outcome = Outcome::refused;
  if (choice.connected_uses_listen_ip != choice.uses_listen_ip) ++choice.refusal_count;
}

}  // namespace seqlink::transport
