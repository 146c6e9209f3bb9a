#include "seqlink/types.h"

#include <fmt/core.h>

namespace seqlink {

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

PeerRole get_peer_role(std::string_view peer_name) {
  if (peer_name.starts_with("monitor.")) return PeerRole::monitor;
  if (peer_name.starts_with("admin.")) return PeerRole::admin;
  return peer_name.starts_with("client.") ? PeerRole::client : PeerRole::daemon;
}

}  // namespace seqlink
