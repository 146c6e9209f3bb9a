// The OpenSSL library context in which certificates are decoded and verified.
//
// OpenSSL 3.0 searches every key type and decoder for each certificate that it receives. This context has one
// provider, which offers only the default provider's algorithms that a handshake needs.
// Certificates may have ECDSA, Ed25519 or RSA keys. journal/handshake-cost.md has the gains.
#pragma once

#include <openssl/ec.h>

namespace seqlink::transport {

// Thread-safe. The results last as long as the process. All are null if OpenSSL could not be initialized.
[[nodiscard]] OSSL_LIB_CTX* get_tls_library_context();
[[nodiscard]] const EVP_CIPHER* get_aes_gcm_cipher();
[[nodiscard]] const EC_GROUP* get_p256_group();
// Precondition: get_tls_library_context() is not null.
[[nodiscard]] const OSSL_PROVIDER* get_default_provider();

}  // namespace seqlink::transport
