// Asks a listener for its name, without a handshake. The answer is not authenticated: it detects a wrong
// address, not an attacker. See docs/reference/transport-security.md#name-query.
#pragma once

#include <string>
#include <string_view>

namespace seqlink::transport {

inline constexpr std::string_view kNameQuery = "seqlink name?\n";
inline constexpr std::string_view kNameAnswerPrefix = "seqlink name ";

// A process that has not joined must not pass for the incarnation in the map, which may be dead.
[[nodiscard]] inline std::string make_name_answer(std::string_view name, bool is_joined = true) {
  return std::string(kNameAnswerPrefix).append(name).append(is_joined ? "\n" : " (not joined)\n");
}

}  // namespace seqlink::transport
