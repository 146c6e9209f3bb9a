// Key material and its derivation. Usable at any time during the exit of the process.
#pragma once

#include <array>
#include <cstring>
#include <span>
#include <string_view>

#include "wire/frames.h"

namespace seqlink::transport {

// 256 bits that are erased when they are destroyed.
struct Secret : std::array<unsigned char, 32> {
  ~Secret() { ::explicit_bzero(data(), size()); }
};

// The first variable of each function in which work on secrets starts. At its end, it erases the thread's
// vector registers and the stack below that function. Copies of a Secret pass through both, and a signal or
// the first call of a function in a shared library saves the registers on the stack.
class SecretScope {
 public:
  SecretScope() = default;
  SecretScope(const SecretScope&) = delete;
  SecretScope& operator=(const SecretScope&) = delete;
  ~SecretScope();
};

// The last member of a movable class with secrets. It does the same after each move.
struct SecretMoveGuard {
  SecretMoveGuard() = default;
  SecretMoveGuard(SecretMoveGuard&& /*other*/) noexcept { const SecretScope scope; }
  SecretMoveGuard& operator=(SecretMoveGuard&& /*other*/) noexcept {
    const SecretScope scope;
    return *this;
  }
};

// The object representation of a struct without padding.
template <typename T>
[[nodiscard]] wire::Bytes get_object_bytes(const T& object) {
  return std::as_bytes(std::span(&object, 1));
}

template <typename T>
[[nodiscard]] wire::MutableBytes get_writable_object_bytes(T& object) {
  return std::as_writable_bytes(std::span(&object, 1));
}

// HKDF-Expand (RFC 5869) with SHA-256. Its `info` is `label` followed by `context`.
void expand_secret(const Secret& secret, std::string_view label, wire::Bytes context,
                   wire::MutableBytes output);

// Returns a struct of byte arrays that expand_secret has filled.
template <typename Output>
[[nodiscard]] Output derive_keys(const Secret& secret, std::string_view label, wire::Bytes context = {}) {
  Output output{};
  expand_secret(secret, label, context, get_writable_object_bytes(output));
  return output;
}

}  // namespace seqlink::transport
