// X25519 (RFC 7748). Thread-safe. The caller holds an OpenSslScope.
#pragma once

#include <optional>

#include "transport/secret.h"

namespace seqlink::transport {

using X25519Point = std::array<unsigned char, 32>;
inline constexpr X25519Point kX25519BasePoint{9};

// Returns nothing if `point` has a low order, so that the result would be 0, or if an allocation fails.
[[nodiscard]] std::optional<Secret> compute_x25519(const Secret& private_key, const X25519Point& point);

}  // namespace seqlink::transport
