// The successor of EC_KEY, EVP_PKEY, calls the same functions. But it looks the algorithms up by name for
// each signature, and builds the curve again for each key. See journal/own-tls-handshake.md.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "transport/p256_key.h"

#include <openssl/core_names.h>
#include <openssl/ec.h>

#include "transport/openssl.h"
#include "transport/sha256.h"
#include "transport/tls_provider.h"

namespace seqlink::transport {

void P256Key::Deleter::operator()(EC_KEY* key) const {
  if (const OpenSslScope scope; scope) EC_KEY_free(key);
}

P256Key::P256Key() : key_(EC_KEY_new_ex(get_tls_library_context(), nullptr)) {
  if (key_ && EC_KEY_set_group(key_.get(), get_p256_group()) != 1) key_.reset();
}

std::optional<P256Key> P256Key::import_public_key(wire::Bytes point) {
  P256Key result;
  // The first byte 0 would be the point at infinity.
  if (!result.key_ || point.empty() || point[0] == std::byte{0} ||
      EC_KEY_oct2key(result.key_.get(), get_unsigned_data(point), point.size(), nullptr) != 1)
    return std::nullopt;
  return result;
}

std::optional<P256Key> P256Key::import_private_key(const EVP_PKEY* key) {
  P256Key result;
  BIGNUM* scalar = nullptr;
  const bool has_succeeded = result.key_ &&
                             EVP_PKEY_get_bn_param(key, OSSL_PKEY_PARAM_PRIV_KEY, &scalar) == 1 &&
                             EC_KEY_set_private_key(result.key_.get(), scalar) == 1;
  BN_clear_free(scalar);
  if (!has_succeeded) return std::nullopt;
  return result;
}

std::vector<std::byte> P256Key::sign_message(wire::Bytes message) const {
  constexpr std::size_t kMaxSignatureBytes = 72;  // A sequence of two integers of 33 bytes.
  const Sha256Digest digest = compute_sha256(message);
  std::vector<std::byte> signature(kMaxSignatureBytes);
  unsigned size = 0;
  const int status = ECDSA_sign(0, digest.data(), digest.size(),
                                reinterpret_cast<unsigned char*>(signature.data()), &size, key_.get());
  // If an allocation fails in the encoding, OpenSSL 3.0 reports a success with a size of -1.
  signature.resize(status == 1 && size <= kMaxSignatureBytes ? size : 0);
  return signature;
}

bool P256Key::verify_signature(wire::Bytes message, wire::Bytes signature) const {
  const Sha256Digest digest = compute_sha256(message);
  return ECDSA_verify(0, digest.data(), digest.size(), get_unsigned_data(signature),
                      static_cast<int>(signature.size()), key_.get()) == 1;
}

}  // namespace seqlink::transport
