#include "seqlink/types.h"

#include <fmt/core.h>
#include <netdb.h>

#include <array>
#include <charconv>
#include <memory>

namespace seqlink {

Result<Address> parse_address(std::string_view text) {
  const auto make_address_error = [&](std::string_view cause) {
    return make_error(ErrorCode::invalid_argument, fmt::format("address \"{}\": {}", text, cause));
  };
  const std::size_t colon_index = text.rfind(':');
  if (colon_index == std::string_view::npos) return make_address_error("expected HOST:PORT");
  std::uint16_t port = 0;
  const auto [port_end, port_error] = std::from_chars(text.begin() + colon_index + 1, text.end(), port);
  if (port_error != std::errc{} || port_end != text.end()) {
    return make_address_error("the port must be a number from 0 to 65535");
  }
  std::string host(text.substr(0, colon_index));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);

  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &results)) {
    return make_address_error(::gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)> owner(results, &::freeaddrinfo);
  std::array<char, NI_MAXHOST> ip{};
  if (const int error = ::getnameinfo(results->ai_addr, results->ai_addrlen, ip.data(), ip.size(), nullptr, 0,
                                      NI_NUMERICHOST)) {
    return make_address_error(::gai_strerror(error));
  }
  return Address{ip.data(), port};
}

std::string to_string(const Address& address) {
  if (address.ip.find(':') != std::string::npos) return fmt::format("[{}]:{}", address.ip, address.port);
  return fmt::format("{}:{}", address.ip, address.port);
}

Result<void> validate_name(std::string_view name) {
  constexpr std::size_t kMaxNameBytes = 64;  // The limit of an X.509 common name.
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-";
  if (!name.empty() && name.size() <= kMaxNameBytes &&
      name.find_first_not_of(kAllowed) == std::string_view::npos) {
    return {};
  }
  return make_error(
      ErrorCode::invalid_argument,
      fmt::format("name \"{:.80}\" must have 1 to {} characters from A-Z, a-z, 0-9, '.', '_' and '-'", name,
                  kMaxNameBytes));
}

std::string_view get_certificate_name(std::string_view peer_name) {
  return peer_name.substr(0, peer_name.find('#'));
}

}  // namespace seqlink
