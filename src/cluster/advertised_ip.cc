#include "cluster/advertised_ip.h"

#include <fmt/core.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <optional>

#include "common/file.h"
#include "transport/socket.h"

namespace seqlink::cluster {
namespace {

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
  const auto source = transport::get_local_address(socket.get());
  return source ? std::optional(source->ip) : std::nullopt;
}

// The route to one of this machine's own addresses has that address as its source.
bool is_on_other_machine(const Address& address) {
  if (is_loopback_ip(address.ip)) return false;
  const auto source_ip = find_source_ip(address);
  return source_ip && *source_ip != address.ip && !is_loopback_ip(*source_ip);
}

// The name of the interface of each local IP address.
std::map<std::string, std::string> list_interfaces() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return {};
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(first, &::freeifaddrs);
  std::map<std::string, std::string> interfaces;
  for (const ifaddrs* item = first; item != nullptr; item = item->ifa_next) {
    std::array<char, NI_MAXHOST> ip{};
    if (item->ifa_addr == nullptr || ::getnameinfo(item->ifa_addr, sizeof(sockaddr_in6), ip.data(), ip.size(),
                                                   nullptr, 0, NI_NUMERICHOST) != 0)
      continue;
    const std::string_view label = item->ifa_name;  // That of an alias has a suffix, as in "eth0:1".
    interfaces[ip.data()] = label.substr(0, label.find(':'));
  }
  return interfaces;
}

}  // namespace

std::string choose_monitor_source_ip(const std::string& listen_ip, const std::vector<Address>& monitors) {
  if (transport::is_wildcard_ip(listen_ip) || is_loopback_ip(listen_ip)) return listen_ip;
  std::map<std::string, std::string> interfaces = list_interfaces();
  const auto is_on_listening_interface = [&](const Address& monitor) {
    const auto source_ip = find_source_ip(monitor);
    return source_ip && interfaces.contains(listen_ip) && interfaces[*source_ip] == interfaces[listen_ip];
  };
  return std::ranges::any_of(monitors, is_on_listening_interface) ? listen_ip : "0.0.0.0";
}

Result<std::string> choose_advertised_ip(const std::string& configured_ip, const std::string& current_ip,
                                         const std::vector<Address>& monitors) {
  if (!transport::is_wildcard_ip(configured_ip)) {
    if (!is_loopback_ip(configured_ip) || configured_ip == current_ip ||
        !std::ranges::all_of(monitors, is_on_other_machine))
      return configured_ip;
    if (!monitors.empty()) {
      return make_error(ErrorCode::invalid_argument,
                        fmt::format("advertised_ip or listen_address is the loopback address {}, but the "
                                    "monitors are on other machines, such as {}",
                                    configured_ip, monitors.front().ip));
    }
  }
  std::optional<std::string> chosen_ip;
  for (const Address& monitor : monitors) {
    std::optional<std::string> source_ip = find_source_ip(monitor);
    if (source_ip == current_ip && !is_loopback_ip(current_ip)) return current_ip;
    if (source_ip && (!chosen_ip || is_loopback_ip(*chosen_ip))) chosen_ip = std::move(source_ip);
  }
  // A monitor on this machine says nothing about the address that other machines need.
  const bool has_only_local_route = chosen_ip && is_loopback_ip(*chosen_ip) &&
                                    (!std::ranges::all_of(monitors, is_loopback_ip, &Address::ip) ||
                                     (!current_ip.empty() && !is_loopback_ip(current_ip)));
  if (chosen_ip && !has_only_local_route) return *chosen_ip;
  return make_error(ErrorCode::unavailable, "no route leads to a monitor, so advertised_ip is unknown");
}

}  // namespace seqlink::cluster
