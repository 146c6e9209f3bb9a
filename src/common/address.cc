#include "common/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <optional>

#include "common/result.h"
#include "common/thread.h"

namespace seqlink {
namespace {

constexpr std::size_t kMaxHostNameBytes = 254;  // With a final dot.

tl::unexpected<Error> make_address_error(std::string_view text, std::string_view cause) {
  return make_error(ErrorCode::invalid_argument, fmt::format("address \"{:.300}\": {}", text, cause));
}

// Returns the canonical text of an IP literal.
std::optional<std::string> normalize_ip(const std::string& text) {
  if (text.find('\0') != std::string::npos) return std::nullopt;
  for (const int family : {AF_INET, AF_INET6}) {
    in6_addr binary{};
    std::array<char, INET6_ADDRSTRLEN> canonical{};
    if (::inet_pton(family, text.c_str(), &binary) != 1) continue;
    return ::inet_ntop(family, &binary, canonical.data(), canonical.size());
  }
  return std::nullopt;
}

Result<Address> resolve_address(const Address& address) {
  const auto ips = resolve_host(address.ip);
  if (!ips) return make_address_error(to_string(address), ips.error().message);
  return Address{ips->front(), address.port};
}

}  // namespace

bool is_host_name(const std::string& text) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-";
  in_addr number{};
  return text.size() <= kMaxHostNameBytes && text.find_first_not_of(kAllowed) == std::string::npos &&
         text.find_first_not_of("0123456789.") != std::string::npos &&
         ::inet_aton(text.c_str(), &number) == 0;
}

Result<Address> parse_host_port(std::string_view text) {
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) return make_address_error(text, "expected HOST:PORT");
  std::uint16_t port = 0;
  const auto [port_end, port_error] = std::from_chars(text.begin() + colon_index + 1, text.end(), port);
  if (port_error != std::errc{} || port_end != text.end()) {
    return make_address_error(text, "the port must be a number from 0 to 65535");
  }
  std::string host(text.substr(0, colon_index));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (auto ip = normalize_ip(host)) return Address{std::move(*ip), port};
  if (is_host_name(host)) return Address{std::move(host), port};
  return make_address_error(
      text, "expected a host name, an IPv6 address, or four decimal numbers up to 255 without leading zeros");
}

Result<Address> parse_address(std::string_view text) {
  return parse_host_port(text).and_then(resolve_address);
}

Result<std::vector<std::string>> resolve_host(const std::string& host) {
  if (auto ip = normalize_ip(host)) return std::vector{std::move(*ip)};
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &results)) {
    return make_error(ErrorCode::unavailable, ::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(results, &::freeaddrinfo);
  std::vector<std::string> ips;
  for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
    std::array<char, NI_MAXHOST> ip{};
    if (const int error = ::getnameinfo(result->ai_addr, result->ai_addrlen, ip.data(), ip.size(), nullptr, 0,
                                        NI_NUMERICHOST)) {
      return make_error(ErrorCode::unavailable, ::gai_strerror(error));
    }
    if (std::ranges::find(ips, ip.data()) == ips.end()) ips.emplace_back(ip.data());
  }
  return ips;
}

Result<Address> resolve_any_address(const std::vector<Address>& addresses) {
  const auto literal = std::ranges::find_if_not(addresses, is_host_name, &Address::ip);
  if (literal != addresses.end()) return *literal;
  struct Lookups {
    std::mutex mutex;
    std::condition_variable changed;
    std::size_t finished_count = 0;
    Result<Address> result = make_error(ErrorCode::invalid_argument, "there is no address to resolve");
  };
  const auto lookups = std::make_shared<Lookups>();
  for (const Address& address : addresses) {
    // getaddrinfo cannot be cancelled, so the slower lookups finish on their own.
    auto thread = create_library_thread("seqlink-resolve", [lookups, address] {
      Result<Address> result = resolve_address(address);
      const std::lock_guard lock(lookups->mutex);
      if (!lookups->result) lookups->result = std::move(result);
      ++lookups->finished_count;
      lookups->changed.notify_one();
    });
    SEQLINK_RETURN_IF_ERROR(thread);
    thread->detach();
  }
  std::unique_lock lock(lookups->mutex);
  lookups->changed.wait(lock, [&] { return lookups->result || lookups->finished_count == addresses.size(); });
  return lookups->result;
}

}  // namespace seqlink
