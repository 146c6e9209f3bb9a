// Asks a listener for its name, without a handshake. The answer is not authenticated: it detects a wrong
// address or an unusable certificate, not an attacker. See docs/reference/transport-security.md#name-query.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "seqlink/credentials.h"

namespace seqlink::transport {

inline constexpr std::string_view kNameQuery = "seqlink name?\n";
inline constexpr std::string_view kNameAnswerPrefix = "seqlink name ";
// Also asks for the listener's certificates. Any padding and a newline follow.
inline constexpr std::string_view kKeyQueryPrefix = "seqlink keys?";
// It exceeds a jumbo frame, and fits in a new socket's buffer.
inline constexpr std::size_t kMaxKeyQueryBytes = 10'000;

// A process that has not joined must not pass for the incarnation in the map, which may be dead.
[[nodiscard]] inline std::string make_name_answer(std::string_view name, bool is_joined = true) {
  return std::string(kNameAnswerPrefix).append(name).append(is_joined ? "\n" : " (not joined)\n");
}

// Pads the query to `size_bytes`, or to kMaxKeyQueryBytes if that is less.
[[nodiscard]] std::string make_key_query(std::size_t size_bytes);
// What follows the name in the answer to a key query: a line for each certificate.
[[nodiscard]] std::string encode_key_lines(const std::vector<CertificateInfo>& chain);
// Whether a handshake would accept that chain at `wall_time`. False for a malformed line.
[[nodiscard]] bool are_keys_trusted(std::string_view key_lines,
                                    const std::vector<CertificateInfo>& trusted_certificates,
                                    const std::set<std::string>& revoked_keys,
                                    std::chrono::sys_seconds wall_time);

}  // namespace seqlink::transport
