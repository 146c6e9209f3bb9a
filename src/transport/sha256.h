// SHA-256 and HMAC-SHA-256. They allocate nothing and use no global state, so they need no OpenSslScope.
#pragma once

#include <openssl/sha.h>

#include <initializer_list>

#include "transport/secret.h"

namespace seqlink::transport {

using Sha256Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

class Sha256 {
 public:
  Sha256();
  void add_bytes(wire::Bytes bytes);
  // Of the bytes so far. More may follow.
  [[nodiscard]] Sha256Digest compute_digest() const;

 private:
  SHA256_CTX state_{};
};

[[nodiscard]] Sha256Digest compute_sha256(wire::Bytes bytes);

// RFC 2104, of the concatenation of `parts`.
[[nodiscard]] Secret compute_hmac(const Secret& key, std::initializer_list<wire::Bytes> parts);

}  // namespace seqlink::transport
