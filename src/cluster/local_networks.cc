#include "cluster/local_networks.h"

#include <arpa/inet.h>
#include <ifaddrs.h>

#include <algorithm>
#include <functional>
#include <memory>

namespace seqlink::cluster {
namespace {

constexpr Duration kSubnetLifetime = std::chrono::seconds(30);
constexpr std::size_t kIpv4PrefixBytes = 3;
constexpr std::size_t kIpv6PrefixBytes = 8;

template <typename IpAddress>
std::string copy_bytes(const IpAddress& address) {
  return {reinterpret_cast<const char*>(&address), sizeof(address)};
}

// Each of these two is empty for anything but an IP address.
std::string get_ip_bytes(const sockaddr* address) {
  if (address == nullptr) return {};
  if (address->sa_family == AF_INET)
    return copy_bytes(reinterpret_cast<const sockaddr_in*>(address)->sin_addr);
  return address->sa_family == AF_INET6
             ? copy_bytes(reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr)
             : "";
}

std::string parse_ip_bytes(const std::string& ip) {
  if (in_addr address{}; ::inet_pton(AF_INET, ip.c_str(), &address) == 1) return copy_bytes(address);
  in6_addr address{};
  if (::inet_pton(AF_INET6, ip.c_str(), &address) != 1) return {};
  return copy_bytes(address).substr(IN6_IS_ADDR_V4MAPPED(&address) ? sizeof(in6_addr) - sizeof(in_addr) : 0);
}

// Precondition: both have the same size.
std::string apply_mask(std::string bytes, const std::string& mask) {
  std::ranges::transform(bytes, mask, bytes.begin(), std::bit_and<char>());
  return bytes;
}

}  // namespace

// After a failure, the previous subnets stay.
void LocalNetworks::read_subnets() {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return;
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> owner(first, &::freeifaddrs);
  subnets_.clear();
  for (const ifaddrs* item = first; item != nullptr; item = item->ifa_next) {
    const std::string bytes = get_ip_bytes(item->ifa_addr);
    const std::string mask = get_ip_bytes(item->ifa_netmask);
    if (!bytes.empty() && bytes.size() == mask.size()) subnets_.push_back({apply_mask(bytes, mask), mask});
  }
  std::ranges::sort(subnets_, std::greater(), &Subnet::mask);  // The longest prefix decides the route.
}

std::string LocalNetworks::find_network(const std::string& ip, TimePoint now) {
  if (now >= expiry_time_) {
    expiry_time_ = now + kSubnetLifetime;
    read_subnets();
  }
  const std::string bytes = parse_ip_bytes(ip);
  for (const Subnet& subnet : subnets_) {
    if (subnet.mask.size() == bytes.size() && apply_mask(bytes, subnet.mask) == subnet.prefix)
      return "local " + subnet.prefix;
  }
  return bytes.substr(0, bytes.size() == sizeof(in_addr) ? kIpv4PrefixBytes : kIpv6PrefixBytes);
}

}  // namespace seqlink::cluster
