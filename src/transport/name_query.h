// Asks a listener for its name, without a handshake. The answer is not authenticated: it detects a wrong
// address, not an attacker. See docs/reference/transport-security.md#name-query.
#pragma once

#include <string>
#include <string_view>

namespace seqlink::transport {

inline constexpr std::string_view kNameQuery = "seqlink name?\n";
inline constexpr std::string_view kNameAnswerPrefix = "seqlink name ";

[[nodiscard]] inline std::string make_name_answer(std::string_view name) {
  return std::string(kNameAnswerPrefix).append(name).append("\n");
}

}  // namespace seqlink::transport
