// An ECDSA key on P-256, for SHA-256. Immutable, so any thread may use it. The caller holds an OpenSslScope.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <vector>

#include "wire/frames.h"

struct ec_key_st;

namespace seqlink::transport {

class P256Key {
 public:
  // These two also return nothing if an allocation fails. `point` (SEC 1) must be on the curve.
  [[nodiscard]] static std::optional<P256Key> import_public_key(wire::Bytes point);
  // Precondition: `key` is a private key on P-256.
  [[nodiscard]] static std::optional<P256Key> import_private_key(const EVP_PKEY* key);

  // Signatures are in DER. The result is empty after a failure.
  [[nodiscard]] std::vector<std::byte> sign_message(wire::Bytes message) const;
  [[nodiscard]] bool verify_signature(wire::Bytes message, wire::Bytes signature) const;

 private:
  struct Deleter {
    void operator()(ec_key_st* key) const;
  };

  P256Key();

  std::unique_ptr<ec_key_st, Deleter> key_;
};

}  // namespace seqlink::transport
